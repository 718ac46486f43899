"""The parts of a process's set-up that differ between operating systems."""

import asyncio
import ctypes
import logging
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Coroutine, Iterator
from contextlib import contextmanager, suppress
from datetime import datetime
from pathlib import Path
from typing import Any

from filelock import FileLock, Timeout

from layerpool.desktop.disk import DiskError, describe_disk_error, is_disk_error
from layerpool.errors import LayerpoolError

logger = logging.getLogger(__name__)

LOCK_FILE_NAME = "worker.lock"
_PR_SET_PDEATHSIG = 1
_ES_CONTINUOUS = 0x80000000
_ES_SYSTEM_REQUIRED = 0x00000001
_MACOS_INHIBIT_COMMAND = ("caffeinate", "-i")
_LINUX_INHIBIT_COMMAND = (
    "systemd-inhibit",
    "--what=sleep",  # for a list, logind checks another polkit action than inhibit-block-sleep
    "--who=layerpool",
    "--why=Serving model layers",
)


def run_event_loop(coroutine: Coroutine[Any, Any, None]) -> None:
    """Use uvloop where it exists."""
    if sys.platform == "win32":
        asyncio.run(coroutine)
    else:
        import uvloop

        uvloop.run(coroutine)


def get_local_time() -> datetime:
    """Use the system's present time zone; the C library would keep that of the process's start."""
    if sys.platform == "win32":
        ctypes.cdll.ucrtbase._tzset()
    else:
        time.tzset()
    return datetime.now()


def raise_descriptor_limit(max_count: int) -> None:
    """Raise the soft limit on open files to `max_count`, as far as the hard limit allows."""
    if sys.platform != "win32":
        import resource

        soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
        limit = max_count if hard_limit == resource.RLIM_INFINITY else min(hard_limit, max_count)
        if 0 <= soft_limit < limit:
            with suppress(ValueError, OSError):  # macOS has a lower maximum than it reports
                resource.setrlimit(resource.RLIMIT_NOFILE, (limit, hard_limit))


def create_parent_death_hook() -> Callable[[], None] | None:
    """Return, on Linux, a function that makes a child receive SIGKILL when this process dies."""
    if sys.platform != "linux":
        return None
    prctl, parent_pid = ctypes.CDLL(None).prctl, os.getpid()

    def set_parent_death_signal() -> None:
        prctl(_PR_SET_PDEATHSIG, int(signal.SIGKILL))
        if os.getppid() != parent_pid:
            os._exit(1)

    return set_parent_death_signal


@contextmanager
def lock_data_directory(data_directory: Path) -> Iterator[None]:
    """Create `data_directory` and hold its lock, which the kernel releases after a crash.

    A disk error that ends the block, also in a task group, becomes a `DiskError`.
    """
    lock = FileLock(data_directory / LOCK_FILE_NAME, mode=0o600)
    try:
        data_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        lock.acquire(timeout=2.0)  # a killed predecessor may still be releasing its memory
    except Timeout as error:
        raise LayerpoolError(
            f"data directory {data_directory} is in use by another process"
        ) from error
    except OSError as error:
        error.filename = data_directory
        cause = describe_disk_error(error, data_directory)
        raise DiskError(f"cannot use data directory {cause}") from error
    try:
        yield
    except (OSError, ExceptionGroup) as error:
        first_error: Exception = error
        while isinstance(first_error, ExceptionGroup):
            first_error = first_error.exceptions[0]
        if not (isinstance(first_error, OSError) and is_disk_error(first_error)):
            raise
        raise DiskError(describe_disk_error(first_error, data_directory)) from error
    finally:
        lock.release()


class SleepInhibitor:
    """Prevents suspension while active. After a failure it logs a warning and stays inactive."""

    def __init__(self) -> None:
        self._process: subprocess.Popen[bytes] | None = None
        self._has_failed = False

    def set_active(self, is_active: bool) -> None:
        if sys.platform == "win32":
            flags = _ES_CONTINUOUS | (_ES_SYSTEM_REQUIRED if is_active else 0)
            ctypes.windll.kernel32.SetThreadExecutionState(ctypes.c_uint(flags))
        elif self._process is None:
            if is_active and not self._has_failed:
                self._start_process()
        elif self._process.poll() is not None:
            self._record_failure(
                f"the inhibitor exited with status {self._process.returncode}; under systemd, use "
                "the unit of `layerpool service worker --keep-awake`, which has a polkit rule"
            )
            self._stop_process(self._process)
        elif not is_active:
            self._stop_process(self._process)

    def _start_process(self) -> None:
        command = _MACOS_INHIBIT_COMMAND if sys.platform == "darwin" else _LINUX_INHIBIT_COMMAND
        try:
            # `cat` exits when the pipe closes, so the inhibition ends even if the worker is killed.
            self._process = subprocess.Popen([*command, "cat"], stdin=subprocess.PIPE)
        except OSError as error:
            self._record_failure(f"cannot run {command[0]}: {error.strerror}")

    def _stop_process(self, process: subprocess.Popen[bytes]) -> None:
        process.terminate()
        process.communicate()
        self._process = None

    def _record_failure(self, reason: str) -> None:
        self._has_failed = True
        logger.warning("keep_awake has no effect: %s", reason)
