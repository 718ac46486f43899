"""Lets the testbed give a worker the disk of a scenario."""

from __future__ import annotations

import io
import os
import threading
import time
from pathlib import Path
from typing import Any, Literal

import msgspec

from layerpool.desktop.state_files import read_state
from layerpool.worker.host import Directory, Host

DISK_PROFILE_VARIABLE = "LAYERPOOL_DISK_PROFILE"
MAX_READ_AHEAD_S = 0.005  # so that a sleep that ends late does not lower the rate


class DiskProfile(msgspec.Struct, frozen=True):
    read_bytes_per_s: float | None = None  # read at the worker's start; None: the real disk's
    is_prefetch_enabled: bool = True


def create_host() -> Host:
    path = os.environ.get(DISK_PROFILE_VARIABLE)
    return ProfiledHost(Path(path)) if path else Host()


class ProfiledHost(Host):
    def __init__(self, profile_path: Path) -> None:
        self._profile_path = profile_path

    def open_directory(self, path: Path) -> Directory:
        bytes_per_s = read_state(self._profile_path, DiskProfile).read_bytes_per_s
        return RateLimitedDirectory(path, bytes_per_s) if bytes_per_s else Directory(path)

    def is_prefetch_enabled(self) -> bool:
        return read_state(self._profile_path, DiskProfile).is_prefetch_enabled


class RateLimitedDirectory(Directory):
    """All reads share `bytes_per_s`, also those from the page cache."""

    def __init__(self, path: Path, bytes_per_s: float) -> None:
        super().__init__(path)
        self._bytes_per_s = bytes_per_s
        self._lock = threading.Lock()
        self._idle_s = 0.0  # the end of the last read

    def open_file(self, name: str, mode: Literal["rb", "wb"]) -> io.BufferedIOBase:
        if mode == "wb":
            return super().open_file(name, mode)
        return _RateLimitedReader(self, io.FileIO(self.path / name))

    def wait_for_read(self, earliest_start_s: float, size_bytes: int) -> None:
        with self._lock:
            start_s = max(self._idle_s, earliest_start_s)
            self._idle_s = end_s = start_s + size_bytes / self._bytes_per_s
        time.sleep(max(end_s - time.monotonic(), 0))


class _RateLimitedReader(io.BufferedReader):
    def __init__(self, directory: RateLimitedDirectory, file: io.FileIO) -> None:
        super().__init__(file)
        self._directory = directory
        self._opened_s = time.monotonic()

    def readinto(self, buffer: Any, /) -> int:
        earliest_start_s = max(time.monotonic() - MAX_READ_AHEAD_S, self._opened_s)
        size_bytes = super().readinto(buffer)
        self._directory.wait_for_read(earliest_start_s, size_bytes)
        return size_bytes
