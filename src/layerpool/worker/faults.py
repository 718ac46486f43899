"""The record of a worker's memory faults, which outlasts its process."""

from __future__ import annotations

import logging
from pathlib import Path

import msgspec

from layerpool.desktop.state_files import read_state
from layerpool.environment import get_unix_time_s
from layerpool.errors import LayerpoolError
from layerpool.protocol.messages import MAX_CACHE_FAULT_COUNT, MAX_WEIGHT_FAULT_COUNT
from layerpool.worker.host import Host

FAULT_FILE_NAME = "memory-faults.v1.json"
FAULT_RETENTION_S = 24 * 3600.0
CACHE_FAULT_MERGE_INTERVAL_S = 10.0  # one fault can change the cache of several layers

logger = logging.getLogger(__name__)


class _FaultTimes(msgspec.Struct):
    """Unix times, oldest first."""

    weights: list[float] = []
    cache: list[float] = []


def _select_recent_times(times_s: list[float], interval_s: float) -> list[float]:
    return [time_s for time_s in times_s if abs(get_unix_time_s() - time_s) < interval_s]


class FaultRecord:
    """A restart ends an exclusion, but keeps so many faults that the next one renews it."""

    def __init__(self, host: Host, data_directory: Path) -> None:
        self._host = host
        self._path = data_directory / FAULT_FILE_NAME
        self._times = _FaultTimes()
        try:
            saved = read_state(self._path, _FaultTimes)
        except LayerpoolError as error:
            logger.warning("ignoring the saved memory faults: %s", error)
        else:
            self._times.weights = saved.weights[-MAX_WEIGHT_FAULT_COUNT:]
            self._times.cache = saved.cache[-MAX_CACHE_FAULT_COUNT:]

    def count_weight_faults(self) -> int:
        return len(_select_recent_times(self._times.weights, FAULT_RETENTION_S))

    def count_cache_faults(self) -> int:
        return len(_select_recent_times(self._times.cache, FAULT_RETENTION_S))

    def record_weight_fault(self) -> None:
        self._append_time(self._times.weights)

    def record_cache_fault(self) -> None:
        if not _select_recent_times(self._times.cache, CACHE_FAULT_MERGE_INTERVAL_S):
            self._append_time(self._times.cache)

    def _append_time(self, times_s: list[float]) -> None:
        times_s[:] = [*_select_recent_times(times_s, FAULT_RETENTION_S), get_unix_time_s()]
        self._host.write_state(self._path, msgspec.to_builtins(self._times))
