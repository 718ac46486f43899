"""The processes of a pool's hosts on this machine, with their throttles and pauses."""

from __future__ import annotations

import signal
import threading
import time
from collections.abc import Collection, Mapping, Sequence
from pathlib import Path

from layerpool.testbed.faults.throttle import Throttle
from layerpool.testbed.hosts.cleanup import CleanupProcess
from layerpool.testbed.hosts.processes import ProcessGroup
from layerpool.testbed.options import ThrottleMethod


class HostSupervisor:
    """Thread-safe. A throttle outlasts a restart of its host; a pause does not."""

    def __init__(self, throttle_method: ThrottleMethod, cleanup: CleanupProcess) -> None:
        self._throttle_method = throttle_method
        self._cleanup = cleanup
        self._processes: dict[str, ProcessGroup] = {}
        self._throttle_factors: dict[str, float] = {}
        self._throttles: dict[str, Throttle] = {}
        self._paused_hosts: set[str] = set()
        self._lock = threading.RLock()

    def start_process(
        self, host: str, command: Sequence[str], log_path: Path, environment: Mapping[str, str]
    ) -> None:
        """No effect if `host` is running."""
        with self._lock:
            if not self.is_running(host):
                self.kill_process(host)  # descendants of an exited process may remain
                self._processes[host] = ProcessGroup(command, self._cleanup, log_path, environment)
                self._apply_cpu_limits(host)

    def kill_process(self, host: str) -> None:
        with self._lock:
            if process := self._processes.pop(host, None):
                process.kill()
                self._paused_hosts.discard(host)
                self._apply_cpu_limits(host)

    def stop_processes(self, graceful_hosts: Collection[str], timeout_s: float) -> None:
        """Give `graceful_hosts` up to `timeout_s` after SIGTERM, and kill the others at once."""
        with self._lock:
            for throttle in self._throttles.values():
                throttle.remove()
            self._throttles.clear()
            for host in self._processes.keys() - graceful_hosts:
                self._processes[host].send_signal(signal.SIGKILL)
            for process in self._processes.values():
                process.send_signal(signal.SIGTERM)
                process.send_signal(signal.SIGCONT)
            deadline_s = time.monotonic() + timeout_s
            while self._processes:
                self._processes.popitem()[1].kill(deadline_s - time.monotonic())

    def is_running(self, host: str) -> bool:
        process = self._processes.get(host)
        return process is not None and process.get_exit_code() is None

    def get_pid(self, host: str) -> int | None:
        return process.pid if (process := self._processes.get(host)) else None

    def collect_exits(self) -> dict[str, int]:
        """Return the exit code of each process that exited by itself since the last call."""
        with self._lock:
            exit_codes = {
                host: exit_code
                for host, process in self._processes.items()
                if (exit_code := process.get_exit_code()) is not None
            }
            for host in exit_codes:
                self.kill_process(host)
            return exit_codes

    def set_throttle(self, host: str, factor: float) -> None:
        with self._lock:
            self._throttle_factors[host] = factor
            self._apply_cpu_limits(host)

    def pause_process(self, host: str) -> None:
        with self._lock:
            self._paused_hosts.add(host)
            self._apply_cpu_limits(host)

    def resume_process(self, host: str) -> None:
        with self._lock:
            self._paused_hosts.discard(host)
            if process := self._processes.get(host):
                process.send_signal(signal.SIGCONT)
            self._apply_cpu_limits(host)

    def _apply_cpu_limits(self, host: str) -> None:
        if throttle := self._throttles.pop(host, None):
            throttle.remove()
        if not self.is_running(host):
            return
        process, factor = self._processes[host], self._throttle_factors.get(host, 1.0)
        if host in self._paused_hosts:
            process.send_signal(signal.SIGSTOP)
        elif factor < 1:
            self._throttles[host] = Throttle(self._throttle_method, process, factor, self._cleanup)
