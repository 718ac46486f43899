"""Child processes that cannot outlive their launcher."""

from __future__ import annotations

import contextlib
import os
import signal
import subprocess
from collections.abc import Mapping, Sequence
from pathlib import Path

import psutil

from layerpool.testbed.hosts.cleanup import CleanupProcess


class ProcessGroup:
    """A child process and its descendants, such as a coordinator's etcd member."""

    def __init__(
        self,
        command: Sequence[str],
        cleanup: CleanupProcess,
        log_path: Path = Path(os.devnull),
        environment: Mapping[str, str] | None = None,
    ) -> None:
        with log_path.open("ab") as log_file:
            self._process = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                env=environment,
                start_new_session=True,
            )
        self.pid = self._process.pid
        self._cleanup = cleanup
        self._is_released = False
        cleanup.register_resource("process_group", str(self.pid))

    def get_exit_code(self) -> int | None:
        return self._process.poll()

    def list_pids(self) -> list[int]:
        try:
            children = psutil.Process(self.pid).children(recursive=True)
        except psutil.NoSuchProcess:
            return []
        return [self.pid, *(child.pid for child in children)]

    def send_signal(self, signal_number: int) -> None:
        if not self._is_released:
            # macOS reports EPERM for a group that consists of zombies.
            with contextlib.suppress(ProcessLookupError, PermissionError):
                os.killpg(self.pid, signal_number)

    def kill(self, timeout_s: float = 0.0) -> None:
        """Wait up to `timeout_s` for the process to exit, then kill what remains of its group."""
        with contextlib.suppress(subprocess.TimeoutExpired):
            self._process.wait(max(timeout_s, 0.0))
        self.send_signal(signal.SIGKILL)
        self._process.wait()
        if not self._is_released:
            self._is_released = True
            self._cleanup.unregister_resource("process_group", str(self.pid))
