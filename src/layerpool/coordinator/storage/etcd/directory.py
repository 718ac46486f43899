"""Inspects an etcd member's data, and replaces it so that an interruption loses nothing."""

from __future__ import annotations

import contextlib
import itertools
import logging
import os
import shutil
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from layerpool.coordinator.storage.etcd.recovery import ClusterIdentity, History, LogCopy
from layerpool.desktop.disk import check_directory
from layerpool.errors import LayerpoolError
from layerpool.security.files import Document, read_document, sync_directory, write_document
from layerpool.store.etcd_database import CorruptDatabaseError, DatabaseSummary, read_database
from layerpool.store.etcd_log import (
    CorruptLogError,
    delete_obsolete_log_files,
    fork_log,
    list_log_files,
    read_log_tail,
)

REQUIRED_FREE_BYTES = 150_000_000  # etcd preallocates two log files of 64 MB
WAL_SEGMENT_BYTES = 64_000_000
GROWTH_BYTES = REQUIRED_FREE_BYTES - 2 * WAL_SEGMENT_BYTES  # of the database, during a start
HISTORY_FILE_NAME = "history.json"
# etcd may apply an entry before it has logged it. A recovery's own entries cover this many.
MAX_UNLOGGED_ENTRY_COUNT = 2
COPY_BLOCK_BYTES = 2**20

logger = logging.getLogger(__name__)


class HistoryFile(Document):
    """It is inside the etcd directory, so one rename replaces the log and its history."""

    history: History


class Inspection(NamedTuple):
    copy: LogCopy | None = None  # None without a log, or if its history is unknown
    database: DatabaseSummary | None = None
    damage: str | None = None


class EtcdDirectory:
    """While `PATH.previous` exists, it is the member's log and `path` is an incomplete copy."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._previous_path = path.with_suffix(".previous")
        self._discarded_path = path.with_suffix(".discarded")

    def get_log_path(self) -> Path:
        return self._previous_path if self._previous_path.exists() else self._path

    def inspect_data(self, default_cluster: ClusterIdentity | None = None) -> Inspection:
        """Return the member's log copy and database state, or the damage that was found.

        `default_cluster` is for a downloaded log, which has no history file.
        """
        history, position = None, None
        try:
            file = read_document(self._path / HISTORY_FILE_NAME, HistoryFile)
        except LayerpoolError as error:
            if error.__cause__ is None:  # intact, but written by another release
                raise
            return Inspection(damage=str(error))
        try:
            history = file.history if file else None
            tail = read_log_tail(self._path)
            if (position := tail.position) is None:
                if history is None:
                    return Inspection()
                raise CorruptLogError(f"{self._path} has no log entry")
            if history is None:
                if default_cluster is None:
                    return Inspection(damage=f"{self._path} has no {HISTORY_FILE_NAME}")
                history = History(default_cluster, tail.cluster_id)
            database = read_database(self._path, tail.recent_requests)
            if database.applied_index > position.entry_index + MAX_UNLOGGED_ENTRY_COUNT:
                raise CorruptLogError(
                    f"the log in {self._path} ends at entry {position.entry_index}, but the "
                    f"database has applied entry {database.applied_index}"
                )
        except (CorruptLogError, CorruptDatabaseError) as error:
            copy = LogCopy(history, position, is_damaged=True) if history else None
            return Inspection(copy, None, str(error))
        return Inspection(LogCopy(history, position), database)

    def check_free_space(self, required_bytes: int = REQUIRED_FREE_BYTES) -> None:
        """Raise `DiskError` unless a replacement has `required_bytes`. etcd must be stopped."""
        self._delete_preallocated_files()
        check_directory(self._path.parent, required_bytes)

    def has_space_for_copy(self) -> bool:
        copy_bytes = sum(list_files(self._path).values())
        return self._count_free_bytes() >= copy_bytes + WAL_SEGMENT_BYTES + GROWTH_BYTES

    def trim_log(self) -> None:
        """Delete the files that the stopped etcd does not need, if a recovery lacks space."""
        if not self.has_space_for_copy():
            self._delete_preallocated_files()
            with contextlib.suppress(CorruptLogError):  # `inspect_data` decides on damage
                delete_obsolete_log_files(self._path)

    def discard_for_space(self, required_bytes: int) -> bool:
        """Delete the data if only that frees `required_bytes`. Return whether it was deleted."""
        missing_bytes = required_bytes - self._count_free_bytes()
        if not 0 < missing_bytes <= sum(list_files(self._path).values()):
            return False
        self._rename_directory(self._path, self._discarded_path)
        _delete_directory(self._discarded_path)
        return True

    @contextlib.contextmanager
    def keep_growth_space(self) -> Iterator[None]:
        """Keep a starting etcd from preallocating its next log file in the database's last space.

        Without that file, it runs until its present one is full, and then rejoins.
        """
        path = self._path / "member/wal/0.tmp"
        if shutil.disk_usage(self._path).free < WAL_SEGMENT_BYTES + GROWTH_BYTES:
            path.mkdir()  # so etcd cannot open a file of that name
        try:
            yield
        finally:
            if path.is_dir():
                path.rmdir()

    def begin_replacement(self) -> None:
        self._path.mkdir(mode=0o700, exist_ok=True)
        self._delete_preallocated_files()
        self._rename_directory(self._path, self._previous_path)

    def begin_recovery(self) -> None:
        """Begin a replacement by a copy of the data, on which etcd can start alone."""
        self.begin_replacement()
        for source in sorted([self._previous_path, *self._previous_path.rglob("*")]):
            target = self._path / source.relative_to(self._previous_path)
            if source.is_dir():
                target.mkdir(mode=0o700)
            else:
                _copy_sparse_file(source, target)
        fork_log(self._path)

    def commit_replacement(self, history: History, is_contained: bool) -> None:
        """Keep the previous log under another name, unless it `is_contained` in the new one."""
        if not self._previous_path.exists():
            return
        for path in self._path.rglob("*"):
            with contextlib.suppress(FileNotFoundError):  # etcd is running
                sync_directory(path)
        write_document(self._path / HISTORY_FILE_NAME, HistoryFile(history))
        if is_contained or not list_log_files(self._previous_path):
            self._rename_directory(self._previous_path, self._discarded_path)
            _delete_directory(self._discarded_path)
            return
        paths = (self._path.with_suffix(f".retained-{number}") for number in itertools.count(1))
        retained_path = next(path for path in paths if not path.exists())
        self._rename_directory(self._previous_path, retained_path)
        logger.warning(
            "the previous etcd data is damaged or differs from the pool's, and is now in %s; "
            "delete that directory once you have checked the pool's API keys",
            retained_path,
        )

    def abort_replacement(self) -> None:
        """Restore the previous log, if a replacement is unfinished."""
        _delete_directory(self._discarded_path)
        if self._previous_path.exists():
            _delete_directory(self._path)
            self._rename_directory(self._previous_path, self._path)

    def _count_free_bytes(self) -> int:
        """Include the preallocated files, which a replacement deletes."""
        sizes = (path.stat().st_size for path in self._path.glob("member/wal/*.tmp"))
        return shutil.disk_usage(self._path.parent).free + sum(sizes)

    def _delete_preallocated_files(self) -> None:
        for path in self._path.glob("member/wal/*.tmp"):
            path.unlink()

    def _rename_directory(self, source: Path, target: Path) -> None:
        source.rename(target)
        sync_directory(target.parent)


def list_files(directory: Path) -> dict[str, int]:
    """Return the size of each of etcd's own files, by its path relative to `directory`."""
    paths = (path for path in directory.glob("member/*/*") if path.suffix != ".tmp")
    return {path.relative_to(directory).as_posix(): path.stat().st_size for path in paths}


def _copy_sparse_file(source: Path, target: Path) -> None:
    """Skip blocks of zeros, of which a preallocated log file mostly consists."""
    with source.open("rb") as reader, target.open("wb") as writer:
        while block := reader.read(COPY_BLOCK_BYTES):
            if block == bytes(len(block)):
                writer.seek(len(block), os.SEEK_CUR)
            else:
                writer.write(block)
        writer.truncate()


def _delete_directory(path: Path) -> None:
    with contextlib.suppress(FileNotFoundError):
        shutil.rmtree(path)
