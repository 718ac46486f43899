"""The limits in force, from the configuration, the schedule, overrides and memory pressure."""

import asyncio
import logging
import time
from collections.abc import Sequence
from datetime import datetime
from pathlib import Path

import psutil

from layerpool.desktop.config import (
    BYTES_PER_GB,
    WorkerConfig,
    get_configured_caps,
    get_reserved_memory_bytes,
)
from layerpool.desktop.memory_pressure import (
    UNLIMITED_BYTES,
    MemoryCeiling,
    measure_allocatable_bytes,
    update_ceiling,
)
from layerpool.desktop.operating_system import get_local_time
from layerpool.desktop.overrides import Overrides, read_or_recover_overrides, read_overrides
from layerpool.desktop.schedule import ScheduleWindow
from layerpool.errors import LayerpoolError
from layerpool.settings import DEFAULT_PAUSE_TIMEOUT_S, WorkerLimits

OVERRIDES_READ_TIMEOUT_S = 0.1

logger = logging.getLogger(__name__)


def compute_limits(
    caps: WorkerLimits,
    schedule: Sequence[ScheduleWindow],
    overrides: Overrides,
    memory_ceiling_bytes: int,
    local_time: datetime,
    drain_lead_s: float,
) -> WorkerLimits:
    """Overrides replace `caps`; the schedule and `memory_ceiling_bytes` can only tighten them.

    A window's pause and memory cap start `drain_lead_s` early, because layers take time to move.
    """
    memory_bytes = caps.memory_bytes if overrides.memory_bytes is None else overrides.memory_bytes
    disk_bytes = caps.disk_bytes if overrides.disk_bytes is None else overrides.disk_bytes
    cpu_fraction = overrides.cpu_fraction or caps.cpu_fraction
    is_paused_by_owner = caps.is_paused or overrides.is_paused
    pause_timeouts_s = [DEFAULT_PAUSE_TIMEOUT_S] if is_paused_by_owner else []
    for window in schedule:
        if window.is_active(local_time, drain_lead_s):
            if window.paused:
                pause_timeouts_s.append(window.compute_start_delay_s(local_time))
            if window.memory_gb is not None:
                memory_bytes = min(memory_bytes, round(window.memory_gb * BYTES_PER_GB))
            if window.cpu_fraction is not None and window.is_active(local_time):
                cpu_fraction = min(cpu_fraction, window.cpu_fraction)
    memory_bytes = min(memory_bytes, memory_ceiling_bytes)
    return WorkerLimits(
        memory_bytes,
        disk_bytes,
        cpu_fraction,
        is_paused=bool(pause_timeouts_s),
        pause_reason="schedule" if pause_timeouts_s and not is_paused_by_owner else "owner",
        pause_timeout_s=min(pause_timeouts_s, default=DEFAULT_PAUSE_TIMEOUT_S),
    )


def format_limits(limits: WorkerLimits) -> str:
    return (
        f"memory {limits.memory_bytes / BYTES_PER_GB:.2f} GB, "
        f"disk {limits.disk_bytes / BYTES_PER_GB:.2f} GB, CPU fraction {limits.cpu_fraction:g}"
        + (", paused" if limits.is_paused else "")
    )


class LimitSampler:
    """Reads the inputs of `compute_limits` from this machine."""

    def __init__(self, config: WorkerConfig) -> None:
        self._config = config
        self._data_directory = Path(config.data_directory)
        self._caps = get_configured_caps(config)
        self._reserved_bytes = get_reserved_memory_bytes(config)
        self._process = psutil.Process()
        self._ceiling: MemoryCeiling | None = None
        self._overrides = read_or_recover_overrides(self._data_directory)
        self._is_overrides_file_valid = True
        self._refresh_task: asyncio.Task[None] | None = None

    def sample_limits(self) -> WorkerLimits:
        """Blocks while the disk hangs."""
        self._refresh_overrides()
        return self._measure_limits()

    async def poll_limits(self) -> WorkerLimits:
        """Keeps the previous overrides while the disk hangs."""
        if self._refresh_task is None or self._refresh_task.done():
            self._refresh_task = asyncio.create_task(asyncio.to_thread(self._refresh_overrides))
            await asyncio.wait([self._refresh_task], timeout=OVERRIDES_READ_TIMEOUT_S)
        return self._measure_limits()

    def _measure_limits(self) -> WorkerLimits:
        allocatable_bytes = measure_allocatable_bytes(self._process, self._reserved_bytes)
        cap_bytes, now_s = self._compute_limits(UNLIMITED_BYTES).memory_bytes, time.monotonic()
        self._ceiling = update_ceiling(self._ceiling, allocatable_bytes, now_s, cap_bytes)
        return self._compute_limits(self._ceiling.ceiling_bytes)

    def _compute_limits(self, memory_ceiling_bytes: int) -> WorkerLimits:
        return compute_limits(
            self._caps,
            self._config.schedule,
            self._overrides,
            memory_ceiling_bytes,
            get_local_time(),
            self._config.drain_lead_s,
        )

    def _refresh_overrides(self) -> None:
        try:
            self._overrides = read_overrides(self._data_directory)
            self._is_overrides_file_valid = True
        except LayerpoolError as error:
            if self._is_overrides_file_valid:
                logger.warning("keeping the previous overrides: %s", error)
            self._is_overrides_file_valid = False
