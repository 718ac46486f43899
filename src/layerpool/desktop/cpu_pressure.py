"""Whether the desktop's other programs want the worker's cores (journal/yielding.md).

A slow worker proves nothing: a quota, a hypervisor or another layerpool process slows it too.
"""

import itertools
import math
import re
import sys
import time
from collections.abc import Iterable, Mapping
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple, TypeVar

import psutil

from layerpool.desktop.cgroups import count_throttled_periods

CPU_SAMPLE_INTERVAL_S = 1.0
MIN_FOREIGN_SHARE = 0.25
MAX_IDLE_SHARE = 0.25
MIN_WAIT_RATIO = 0.22  # of the threads' time in the run queue to their CPU time
OWN_WAIT_RATIO = 2.0  # in addition, times layerpool's squared share: its threads delay each other
MIN_WAIT_S = 0.009  # in addition; an idle worker's wake-ups take this long on a free core
MIN_CONTENDED_SAMPLE_COUNT = 2  # in a row; a program's start is shorter than a move of layers
MIN_RECOVERY_S = 30.0
MAX_RECOVERY_S = 960.0
PREMATURE_RETURN_S = 300.0
PROCESS_SCAN_INTERVAL_S = 10.0
YIELDING_SCAN_INTERVAL_S = 60.0  # a scan takes time from the programs that it yields to
TASK_DIRECTORY = Path("/proc/self/task")
STATISTICS_PATH = Path("/proc/stat")

_LAYERPOOL_COMMAND = re.compile(r"(^|[\s/\\'])layerpool(\.exe|(\.\w+)*)(['\s]|$)")

Key = TypeVar("Key")


class YieldState(NamedTuple):
    """Yielding starts within seconds, and ends after `recovery_s` without contention."""

    is_yielding: bool = False
    recovery_s: float = MIN_RECOVERY_S
    contended_count: int = 0  # of the last samples, in a row
    contended_at_s: float = -math.inf
    returned_at_s: float = -math.inf


def update_yield_state(state: YieldState, is_contended: bool, now_s: float) -> YieldState:
    state = state._replace(contended_count=state.contended_count + 1 if is_contended else 0)
    if state.contended_count >= MIN_CONTENDED_SAMPLE_COUNT:
        recovery_s = state.recovery_s
        if not state.is_yielding:
            # The last return was premature, as between the frames of a render.
            is_repeated = now_s - state.returned_at_s < PREMATURE_RETURN_S
            recovery_s = min(2 * recovery_s, MAX_RECOVERY_S) if is_repeated else MIN_RECOVERY_S
        return state._replace(is_yielding=True, recovery_s=recovery_s, contended_at_s=now_s)
    if state.is_yielding and not is_contended and now_s - state.contended_at_s >= state.recovery_s:
        return state._replace(is_yielding=False, returned_at_s=now_s)
    return state


class CpuCounters(NamedTuple):
    """Cumulative times. A core's exclude interrupts and steal time."""

    busy_s: Mapping[int, float]  # by core of the worker's affinity
    idle_s: Mapping[int, float]
    layerpool_s: Mapping[int, float]  # by the id of each layerpool process on those cores
    run_s: Mapping[str, float]  # by thread of the worker; only Linux tells
    wait_s: Mapping[str, float]  # in the run queue, which includes waits for a quota
    throttled_period_count: int


def _sum_increases(previous: Mapping[Key, float], current: Mapping[Key, float]) -> float:
    return sum(max(current[key] - previous[key], 0.0) for key in current.keys() & previous.keys())


def has_contention(previous: CpuCounters, current: CpuCounters) -> bool:
    """Return whether other programs have filled the cores, and have not given way to the worker."""
    busy_s = _sum_increases(previous.busy_s, current.busy_s)
    idle_s = _sum_increases(previous.idle_s, current.idle_s)
    layerpool_s = _sum_increases(previous.layerpool_s, current.layerpool_s)
    total_s = busy_s + idle_s
    if busy_s - layerpool_s <= MIN_FOREIGN_SHARE * total_s or idle_s >= MAX_IDLE_SHARE * total_s:
        return False
    if not (run_s := _sum_increases(previous.run_s, current.run_s)):  # the system does not tell
        return True
    wait_ratio = MIN_WAIT_RATIO + OWN_WAIT_RATIO * (layerpool_s / total_s) ** 2
    is_delayed = _sum_increases(previous.wait_s, current.wait_s) > MIN_WAIT_S + wait_ratio * run_s
    return is_delayed and current.throttled_period_count <= previous.throttled_period_count


def is_layerpool_command(arguments: list[str]) -> bool:
    """Return whether the first four `arguments` are a layerpool command.

    Later arguments can be anything, such as a directory of that name.
    """
    return bool(_LAYERPOOL_COMMAND.search(" ".join(arguments[:4])))


def _get_cores(process: psutil.Process) -> set[int]:
    if sys.platform == "darwin":  # which has no affinity
        return set(range(psutil.cpu_count() or 1))
    return set(process.cpu_affinity())


def _list_online_cores() -> Iterable[int]:
    """Return the numbers of the cores of `psutil.cpu_times`, which omits offline ones on Linux."""
    if sys.platform != "linux":
        return itertools.count()
    return map(int, re.findall(r"(?m)^cpu(\d+) ", STATISTICS_PATH.read_text()))


class CpuMonitor:
    def __init__(self) -> None:
        self.state = YieldState()
        self._process = psutil.Process()
        self._layerpool_processes: list[psutil.Process] = []
        self._scanned_at_s = -math.inf
        self._counters = self._read_counters()

    def record_sample(self) -> None:
        """Call this every `CPU_SAMPLE_INTERVAL_S`. It can block for a scan of all processes."""
        previous, self._counters, now_s = self._counters, self._read_counters(), time.monotonic()
        is_contended = has_contention(previous, self._counters)
        self.state = update_yield_state(self.state, is_contended, now_s)
        interval_s = YIELDING_SCAN_INTERVAL_S if self.state.is_yielding else PROCESS_SCAN_INTERVAL_S
        if is_contended and now_s - self._scanned_at_s > interval_s:
            self._layerpool_processes = [
                process
                for process in psutil.process_iter(["cmdline"])
                if is_layerpool_command(process.info["cmdline"] or [])
            ]
            self._scanned_at_s, self._counters = now_s, self._read_counters()

    def _read_counters(self) -> CpuCounters:
        cores = _get_cores(self._process)
        online_times = zip(_list_online_cores(), psutil.cpu_times(percpu=True), strict=False)
        times = {core: core_times for core, core_times in online_times if core in cores}
        layerpool_s, run_s, wait_s = {}, {}, {}
        for process in (self._process, *self._layerpool_processes):
            with suppress(psutil.Error):
                if _get_cores(process) <= cores:  # the time of any other may be on other cores
                    layerpool_s[process.pid] = sum(process.cpu_times()[:2])
        for path in TASK_DIRECTORY.glob("*"):
            with suppress(OSError, ValueError):  # the thread has ended
                run_ns, wait_ns, _ = map(int, (path / "schedstat").read_bytes().split())
                run_s[path.name], wait_s[path.name] = run_ns / 1e9, wait_ns / 1e9
        return CpuCounters(
            {
                core: core_times.user + core_times.system + getattr(core_times, "nice", 0.0)
                for core, core_times in times.items()
            },
            {
                core: core_times.idle + getattr(core_times, "iowait", 0.0)
                for core, core_times in times.items()
            },
            layerpool_s,
            run_s,
            wait_s,
            count_throttled_periods(),
        )
