"""The limits in force, from the desktop's and the pool's settings and from the desktop's use."""

import asyncio
import dataclasses
import logging
import math
import time
from collections.abc import Callable, Sequence
from datetime import datetime
from pathlib import Path

import psutil

from layerpool.desktop.config import (
    BYTES_PER_GB,
    BYTES_PER_MBIT,
    WorkerConfig,
    get_configured_caps,
    get_reserved_memory_bytes,
)
from layerpool.desktop.cpu_pressure import CPU_SAMPLE_INTERVAL_S, CpuMonitor
from layerpool.desktop.memory_pressure import (
    UNLIMITED_BYTES,
    MemoryCeiling,
    measure_allocatable_bytes,
    update_ceiling,
)
from layerpool.desktop.operating_system import get_local_time
from layerpool.desktop.overrides import Overrides, read_or_recover_overrides, read_overrides
from layerpool.desktop.pool_limits import PoolLimits, decode_pool_limits
from layerpool.desktop.schedule import ScheduleWindow, compute_pause_end_s
from layerpool.desktop.user_activity import ACTIVITY_POLL_INTERVAL_S, ActivityMonitor
from layerpool.errors import LayerpoolError
from layerpool.settings import DEFAULT_PAUSE_TIMEOUT_S, PauseReason, WorkerLimits

OVERRIDES_READ_TIMEOUT_S = 0.1
NO_POOL_LIMITS = PoolLimits()

logger = logging.getLogger(__name__)


def _lower_cap(cap: float, value: float | None, unit: float = 1) -> float:
    return cap if value is None else min(cap, value * unit)


def compute_limits(
    caps: WorkerLimits,
    schedule: Sequence[ScheduleWindow],
    overrides: Overrides,
    memory_ceiling_bytes: int,
    local_time: datetime,
    drain_lead_s: float,
    pool_limits: PoolLimits = NO_POOL_LIMITS,
    is_in_use: bool = False,
) -> WorkerLimits:
    """Return the limits that apply at `local_time`.

    Overrides replace `caps`. All other inputs can only tighten them.

    A window's pause and memory cap start `drain_lead_s` early, because layers take time to move.
    """
    memory_bytes: float = (
        caps.memory_bytes if overrides.memory_bytes is None else overrides.memory_bytes
    )
    full_bytes = max(memory_bytes, caps.memory_bytes)
    disk_bytes = caps.disk_bytes if overrides.disk_bytes is None else overrides.disk_bytes
    cpu_fraction = overrides.cpu_fraction or caps.cpu_fraction
    network_rate = overrides.network_bytes_per_s or caps.network_bytes_per_s
    schedule = [*schedule, *pool_limits.schedule]
    due_windows = [window for window in schedule if window.is_active(local_time, drain_lead_s)]
    sources: list[PoolLimits | ScheduleWindow] = [pool_limits, *due_windows]
    for source in sources:
        memory_bytes = _lower_cap(memory_bytes, source.memory_gb, BYTES_PER_GB)
        if isinstance(source, PoolLimits) or source.is_active(local_time):
            cpu_fraction = _lower_cap(cpu_fraction, source.cpu_fraction)
            network_rate = _lower_cap(network_rate, source.network_mbit_s, BYTES_PER_MBIT)
    timeouts_s: dict[PauseReason, float] = {}  # the first reason is reported
    if caps.is_paused or overrides.is_paused:
        timeouts_s["owner"] = DEFAULT_PAUSE_TIMEOUT_S
    if is_in_use:
        timeouts_s["in_use"] = DEFAULT_PAUSE_TIMEOUT_S
    pause_end_s = None
    if delays_s := [
        window.compute_start_delay_s(local_time) for window in due_windows if window.paused
    ]:
        timeouts_s["schedule"] = min(delays_s)
        if "owner" not in timeouts_s:
            pause_end_s = compute_pause_end_s(schedule, local_time, drain_lead_s)
    memory_bytes = min(round(memory_bytes), memory_ceiling_bytes)
    return WorkerLimits(
        memory_bytes,
        round(_lower_cap(disk_bytes, pool_limits.disk_gb, BYTES_PER_GB)),
        cpu_fraction,
        is_paused=bool(timeouts_s),
        pause_reason=next(iter(timeouts_s), "owner"),
        pause_timeout_s=min(timeouts_s.values(), default=DEFAULT_PAUSE_TIMEOUT_S),
        pause_end_unix_time_s=pause_end_s,
        network_bytes_per_s=network_rate,
        withheld_memory_bytes=round(full_bytes) - memory_bytes,
    )


def format_limits(limits: WorkerLimits) -> str:
    network_mbit_s = limits.network_bytes_per_s / BYTES_PER_MBIT
    return (
        f"memory {limits.memory_bytes / BYTES_PER_GB:.2f} GB, "
        f"disk {limits.disk_bytes / BYTES_PER_GB:.2f} GB, CPU fraction {limits.cpu_fraction:g}"
        + (f", network {network_mbit_s:g} Mb/s" if network_mbit_s < math.inf else "")
        + (f", paused ({limits.pause_reason})" if limits.is_paused else "")
        + (", yielding to other programs" if limits.is_yielding else "")
    )


async def _repeat_in_thread(function: Callable[[], None], interval_s: float) -> None:
    while True:
        await asyncio.sleep(interval_s)
        await asyncio.to_thread(function)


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
        self._pool_limits = NO_POOL_LIMITS
        self._cpu = CpuMonitor()
        self._activity = ActivityMonitor(config.idle_timeout_s)
        if config.pause_while_in_use:
            self._activity.refresh_state()

    def set_pool_limits(self, content: bytes) -> None:
        """Replace the pool's limits, unless `content` is invalid.

        `content` is from the pool's store. An origin is no desktop, and ignores it.
        """
        try:
            if self._config.origin is None:
                self._pool_limits = decode_pool_limits(content)
        except LayerpoolError as error:
            logger.warning("keeping the previous limits of the pool: %s", error)

    async def monitor_desktop(self) -> None:
        """Keep the inputs current that are slow to read."""
        async with asyncio.TaskGroup() as tasks:
            if self._config.yield_cpu and self._config.origin is None:
                tasks.create_task(_repeat_in_thread(self._cpu.record_sample, CPU_SAMPLE_INTERVAL_S))
            if self._config.pause_while_in_use:
                refresh_state = self._activity.refresh_state
                tasks.create_task(_repeat_in_thread(refresh_state, ACTIVITY_POLL_INTERVAL_S))

    def sample_limits(self) -> WorkerLimits:
        """Read the overrides and return the limits. This blocks while the disk hangs."""
        self._refresh_overrides()
        return self.measure_limits()

    async def poll_limits(self) -> WorkerLimits:
        """Return the limits, with the previous overrides while the disk hangs."""
        if self._refresh_task is None or self._refresh_task.done():
            self._refresh_task = asyncio.create_task(asyncio.to_thread(self._refresh_overrides))
            await asyncio.wait([self._refresh_task], timeout=OVERRIDES_READ_TIMEOUT_S)
        return self.measure_limits()

    def measure_limits(self) -> WorkerLimits:
        """Return the limits, with the overrides that were last read."""
        allocatable_bytes = measure_allocatable_bytes(self._process, self._reserved_bytes)
        cap_bytes, now_s = self._compute_limits(UNLIMITED_BYTES).memory_bytes, time.monotonic()
        self._ceiling = update_ceiling(self._ceiling, allocatable_bytes, now_s, cap_bytes)
        limits = self._compute_limits(self._ceiling.ceiling_bytes)
        return dataclasses.replace(limits, is_yielding=self._cpu.state.is_yielding)

    def _compute_limits(self, memory_ceiling_bytes: int) -> WorkerLimits:
        return compute_limits(
            self._caps,
            self._config.schedule,
            self._overrides,
            memory_ceiling_bytes,
            get_local_time(),
            self._config.drain_lead_s,
            self._pool_limits,
            self._activity.is_in_use,
        )

    def _refresh_overrides(self) -> None:
        try:
            self._overrides = read_overrides(self._data_directory)
            self._is_overrides_file_valid = True
        except LayerpoolError as error:
            if self._is_overrides_file_valid:
                logger.warning("keeping the previous overrides: %s", error)
            self._is_overrides_file_valid = False
