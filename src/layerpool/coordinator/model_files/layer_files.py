"""Tracks which layers a coordinator can supply, without file access on the event loop."""

from __future__ import annotations

import asyncio
import math
from collections.abc import Callable
from concurrent.futures import Future
from typing import TypeVar

from layerpool.environment import get_time_s, sleep, start_thread
from layerpool.models.interface import Model

SCAN_INTERVAL_S = 1.0
SCAN_TIMEOUT_S = 5.0

T = TypeVar("T")


async def run_in_daemon_thread(function: Callable[[], T]) -> T:
    """Unlike `asyncio.to_thread`, this lets the process exit while a file system hangs."""
    future: Future[T] = Future()
    future.set_running_or_notify_cancel()

    def run_function() -> None:
        try:
            future.set_result(function())
        except Exception as error:
            future.set_exception(error)

    start_thread(run_function, "model-files")
    return await asyncio.wrap_future(future)


class LayerFileMonitor:
    def __init__(self, model: Model) -> None:
        self._model = model
        self._all_layers = frozenset(range(model.manifest.layer_count))
        self._missing_layers = self._scan_files()
        self._scan_start_s = math.inf  # of the scan in progress
        self._is_cancelled = False

    @property
    def missing_layers(self) -> frozenset[int]:
        """All layers while the file system does not answer."""
        has_timed_out = get_time_s() - self._scan_start_s > SCAN_TIMEOUT_S
        return self._all_layers if has_timed_out else self._missing_layers

    async def scan_forever(self) -> None:
        """Use a daemon thread, since a blocked thread of an executor would delay the exit."""
        start_thread(self._repeat_scans, "layer-files")
        try:
            await asyncio.Event().wait()
        finally:
            self._is_cancelled = True

    def _repeat_scans(self) -> None:
        while not self._is_cancelled:
            self._scan_start_s = get_time_s()
            self._missing_layers, self._scan_start_s = self._scan_files(), math.inf
            sleep(SCAN_INTERVAL_S)

    def _scan_files(self) -> frozenset[int]:
        return frozenset(() if self._model.has_weights else self._model.list_missing_layers())
