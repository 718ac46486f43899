"""A model directory whose file system stops answering."""

import asyncio
import threading
from types import SimpleNamespace

from layerpool.coordinator.model_files import layer_files


async def test_hanging_scan_withdraws_the_layers_without_blocking_the_event_loop(monkeypatch):
    monkeypatch.setattr(layer_files, "SCAN_TIMEOUT_S", 0.05)
    is_answering = threading.Event()
    is_answering.set()
    model = SimpleNamespace(
        manifest=SimpleNamespace(layer_count=3),
        has_weights=False,
        list_missing_layers=lambda: [1] if is_answering.wait(60) else [],
    )
    monitor = layer_files.LayerFileMonitor(model)

    async def wait_for_missing_layers(expected_layers):
        async with asyncio.timeout(30):
            while monitor.missing_layers != expected_layers:
                await asyncio.sleep(0.01)

    is_answering.clear()
    task = asyncio.create_task(monitor.scan_forever())
    await wait_for_missing_layers({0, 1, 2})
    is_answering.set()
    await wait_for_missing_layers({1})
    task.cancel()
