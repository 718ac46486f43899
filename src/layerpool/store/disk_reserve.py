"""Disk space that a SQLite store keeps for the running requests."""

from __future__ import annotations

import contextlib
import os
from pathlib import Path

RESERVE_FILE_SUFFIX = "-reserve"
RESERVE_BYTES = 6 * 2**20  # exceeds the 4 MB after which SQLite reuses its WAL
BLOCK_BYTES = 2**17  # of random data, since a file system could compress zeros


class DiskReserve:
    """A file that is deleted when the disk is full, so that grants and usage are still stored."""

    def __init__(self, path: Path) -> None:
        self.is_released = False  # no new request may take its space
        self._path = path

    def allocate_space(self, free_bytes: int) -> None:
        """Create the file if it is absent, and leaves as much space free as it takes."""
        if not self._path.exists():
            if free_bytes < 2 * RESERVE_BYTES:
                return
            try:
                with self._path.open("wb") as file:
                    self._path.chmod(0o600)
                    # Only a write shows what the account's disk quota leaves.
                    file.write(os.urandom(BLOCK_BYTES) * (2 * RESERVE_BYTES // BLOCK_BYTES))
                    file.truncate(RESERVE_BYTES)
                    os.fsync(file)
            except OSError:
                with contextlib.suppress(OSError):
                    self._path.unlink()
                return
        self.is_released = False

    def release_space(self) -> bool:
        """Return whether there was a file to delete."""
        try:
            self._path.unlink()
        except OSError:
            return False
        self.is_released = True
        return True
