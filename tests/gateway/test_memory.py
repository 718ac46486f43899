import asyncio
import gc
import weakref
from types import SimpleNamespace

import pytest

from layerpool.gateway import memory
from layerpool.transport.tasks import run_in_background


class ReferenceCycle:
    def __init__(self):
        self.target = self


@pytest.mark.parametrize(("connection_count", "is_collected"), [(10, True), (5000, False)])
async def test_timer_collects_old_garbage_only_with_few_connections(
    monkeypatch, connection_count, is_collected
):
    monkeypatch.setattr(memory, "HEAP_TRIM_INTERVAL_S", 0)
    is_trimmed = asyncio.Event()
    monkeypatch.setattr(memory, "trim_heap", is_trimmed.set)
    cycle = ReferenceCycle()
    reference = weakref.ref(cycle)
    gc.collect()  # moves `cycle` to the oldest generation
    del cycle
    server = SimpleNamespace(connections=[None] * connection_count)
    async with run_in_background(memory.reclaim_memory_forever(server)):
        await is_trimmed.wait()
    assert (reference() is None) == is_collected
