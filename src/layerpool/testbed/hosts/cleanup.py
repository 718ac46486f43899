"""Releases a pool's operating system resources however its launcher ends, even by SIGKILL.

The launcher sends each resource to a child process, which releases all of them
when its standard input closes. The child runs this file as a script: standard library only.
"""

from __future__ import annotations

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from typing import Literal

ResourceKind = Literal["process_group", "cgroup", "ip_commands", "directory"]
_RELEASE_ORDER = ("process_group", "cgroup", "ip_commands", "directory")
_CGROUP_TIMEOUT_S = 10.0


class CleanupProcess:
    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._process = subprocess.Popen(
            [sys.executable, "-I", "-S", __file__],
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            start_new_session=True,
        )

    def register_resource(self, kind: ResourceKind, value: str) -> None:
        self._send_update(True, kind, value)

    def unregister_resource(self, kind: ResourceKind, value: str) -> None:
        self._send_update(False, kind, value)

    def close(self) -> None:
        """Release every registered resource and wait for completion."""
        assert self._process.stdin is not None
        with self._lock:
            self._process.stdin.close()
        self._process.wait()

    def _send_update(self, is_registered: bool, kind: ResourceKind, value: str) -> None:
        assert self._process.stdin is not None
        with self._lock:
            self._process.stdin.write(json.dumps([is_registered, kind, value]).encode() + b"\n")
            self._process.stdin.flush()


def _release_resource(kind: str, value: str) -> None:
    if kind == "process_group":
        os.killpg(int(value), signal.SIGKILL)
    elif kind == "cgroup":
        deadline_s = time.monotonic() + _CGROUP_TIMEOUT_S
        while os.path.isdir(value) and time.monotonic() < deadline_s:
            try:
                os.rmdir(value)
            except OSError:  # busy until its processes have exited
                time.sleep(0.05)
    elif kind == "ip_commands":
        subprocess.run(["ip", "-force", "-batch", "-"], input=value.encode(), capture_output=True)
    else:
        shutil.rmtree(value, ignore_errors=True)


def _release_at_end_of_input() -> None:
    for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(signal_number, signal.SIG_IGN)
    resources: dict[tuple[str, str], bool] = {}
    for line in sys.stdin:
        with contextlib.suppress(ValueError):  # the launcher was killed in the middle of a line
            is_registered, kind, value = json.loads(line)
            resources[kind, value] = is_registered
    for kind, value in sorted(resources, key=lambda key: _RELEASE_ORDER.index(key[0])):
        if resources[kind, value]:
            with contextlib.suppress(OSError):
                _release_resource(kind, value)


if __name__ == "__main__":
    _release_at_end_of_input()
