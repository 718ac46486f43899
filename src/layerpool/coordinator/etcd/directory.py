"""Replaces an etcd member's data so that a failed or interrupted join loses nothing."""

from __future__ import annotations

import contextlib
import shutil
from pathlib import Path

from layerpool.security.files import sync_directory

REQUIRED_FREE_BYTES = 150_000_000  # etcd preallocates two log files of 64 MB


class EtcdDirectory:
    """While `PATH.previous` exists, it is the member's log and `path` is an incomplete copy."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._previous_path = path.with_suffix(".previous")
        self._discarded_path = path.with_suffix(".discarded")

    def begin_replacement(self) -> None:
        self._path.mkdir(mode=0o700, exist_ok=True)
        self._rename_directory(self._path, self._previous_path)

    def commit_replacement(self) -> None:
        self._rename_directory(self._previous_path, self._discarded_path)

    def abort_replacement(self) -> None:
        """Restore the previous log, if a replacement is unfinished."""
        self.delete_discarded_data()
        if self._previous_path.exists():
            _delete_directory(self._path)
            self._rename_directory(self._previous_path, self._path)

    def delete_discarded_data(self) -> None:
        _delete_directory(self._discarded_path)

    def delete_data(self) -> None:
        _delete_directory(self._path)
        sync_directory(self._path.parent)

    def _rename_directory(self, source: Path, target: Path) -> None:
        source.rename(target)
        sync_directory(target.parent)


def _delete_directory(path: Path) -> None:
    with contextlib.suppress(FileNotFoundError):
        shutil.rmtree(path)
