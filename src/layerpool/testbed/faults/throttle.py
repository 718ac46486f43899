"""Limits a process to a fraction of one core, from outside it."""

from __future__ import annotations

import contextlib
import math
import os
import signal
import sys
from pathlib import Path

import psutil

from layerpool.errors import LayerpoolError
from layerpool.testbed.faults import duty_cycle
from layerpool.testbed.hosts.cleanup import CleanupProcess
from layerpool.testbed.hosts.processes import ProcessGroup
from layerpool.testbed.options import ThrottleMethod

PERIOD_US = 100_000  # the kernel's default quota period; the duty cycle uses it too
CGROUP_ROOT = Path("/sys/fs/cgroup")
NICE_WEIGHT_RATIO = 1.25  # scheduler weight ratio between adjacent nice values


def find_cpu_cgroups() -> tuple[Path, Path] | None:
    """Return this process's CPU cgroup and a writable parent for new ones, if there is one."""
    with contextlib.suppress(OSError):
        for line in Path("/proc/self/cgroup").read_text().splitlines():
            _, controllers, path = line.split(":", 2)
            if "cpu" in controllers.split(","):
                own = parent = CGROUP_ROOT / "cpu" / path.lstrip("/")
            elif not controllers and (CGROUP_ROOT / "cgroup.subtree_control").exists():
                # In v2, only the root may hold both processes and controlled children.
                own, parent = CGROUP_ROOT / path.lstrip("/"), CGROUP_ROOT
                if "cpu" not in (parent / "cgroup.subtree_control").read_text().split():
                    continue
            else:
                continue
            if os.access(parent, os.W_OK):
                return own, parent
    return None


def select_throttle_method(method: ThrottleMethod) -> ThrottleMethod:
    has_cgroups = find_cpu_cgroups() is not None
    if method == ThrottleMethod.CGROUP and not has_cgroups:
        raise LayerpoolError("--throttle-method cgroup needs a writable cgroup CPU controller")
    if method == ThrottleMethod.BUSY and sys.platform != "linux":
        raise LayerpoolError("--throttle-method busy needs Linux")
    if method == ThrottleMethod.AUTO:
        return ThrottleMethod.CGROUP if has_cgroups else ThrottleMethod.SIGNAL
    return method


class Throttle:
    """Applies `factor` to `target` until `remove` is called."""

    def __init__(
        self, method: ThrottleMethod, target: ProcessGroup, factor: float, cleanup: CleanupProcess
    ) -> None:
        self._target = target
        self._cleanup = cleanup
        self._undo = contextlib.ExitStack()
        if method == ThrottleMethod.CGROUP:
            self._apply_quota(factor)
        elif method == ThrottleMethod.SIGNAL:
            self._undo.callback(target.send_signal, signal.SIGCONT)
            self._start_script(
                duty_cycle.__file__, str(target.pid), str(factor), str(PERIOD_US / 1e6)
            )
        else:
            self._start_busy_processes(factor)

    def remove(self) -> None:
        self._undo.close()

    def _start_script(self, *arguments: str) -> ProcessGroup:
        process = ProcessGroup([sys.executable, "-I", "-S", *arguments], self._cleanup)
        self._undo.callback(process.kill)
        return process

    def _apply_quota(self, factor: float) -> None:
        cgroups = find_cpu_cgroups()
        assert cgroups is not None
        own, parent = cgroups
        directory = parent / f"layerpool-{self._target.pid}"
        self._cleanup.register_resource("cgroup", str(directory))
        directory.mkdir(exist_ok=True)
        quota_us = max(1000, round(factor * PERIOD_US))
        if (directory / "cpu.max").exists():
            (directory / "cpu.max").write_text(f"{quota_us} {PERIOD_US}")
        else:
            (directory / "cpu.cfs_period_us").write_text(str(PERIOD_US))
            (directory / "cpu.cfs_quota_us").write_text(str(quota_us))
        self._undo.callback(self._move_target, own)
        self._move_target(directory)

    def _move_target(self, cgroup: Path) -> None:
        for pid in self._target.list_pids():
            with contextlib.suppress(ProcessLookupError):
                (cgroup / "cgroup.procs").write_text(str(pid))

    def _start_busy_processes(self, factor: float) -> None:
        """Pin the target to one core with busy processes of `1 / factor - 1` times its weight."""
        process = psutil.Process(self._target.pid)
        cores = set(process.cpu_affinity())
        core = sorted(cores)[self._target.pid % len(cores)]
        self._undo.callback(self._set_affinity, cores)
        self._set_affinity({core})
        niceness = process.nice()
        weight = 1 / factor - 1
        while weight > 0.02:
            increment = round(-math.log(min(weight, 1.0), NICE_WEIGHT_RATIO))
            busy_process = psutil.Process(self._start_script("-c", "while True: pass").pid)
            busy_process.cpu_affinity([core])
            busy_process.nice(min(19, niceness + increment))
            # With autogrouping, the scheduler weighs sessions instead of processes.
            with contextlib.suppress(OSError):
                Path(f"/proc/{busy_process.pid}/autogroup").write_text(str(increment))
            weight -= 1

    def _set_affinity(self, cores: set[int]) -> None:
        with contextlib.suppress(psutil.NoSuchProcess):
            for thread in psutil.Process(self._target.pid).threads():
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(thread.id, cores)
