"""The history's file. A thread of its own does all I/O, and repairs the file if it is damaged."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import math
import shutil
import sqlite3
from collections.abc import Callable
from pathlib import Path
from typing import Concatenate, ParamSpec, TypeVar

import msgspec

from layerpool.environment import create_thread_pool, get_time_s
from layerpool.errors import LayerpoolError
from layerpool.history import tables

HISTORY_FILE_NAME = "history.v1.sqlite"
COMMIT_INTERVAL_S = 5.0  # each commit writes the same pages again
CLOSE_TIMEOUT_S = 1.0
PAGE_BYTES = 1024
MIN_FREE_BYTES = 50 * 10**6  # the store needs the last free space more

_DISK_ERROR_NAMES = ("FULL", "IOERR", "CANTOPEN", "READONLY", "PERM", "BUSY", "NOMEM", "PROTOCOL")
_READ_ERRORS = (sqlite3.Error, msgspec.ValidationError, UnicodeDecodeError)
_ROW_DECODERS = {
    "runs": tables.decode_run,
    "samples": tables.decode_sample,
    "events": tables.decode_event,
}

logger = logging.getLogger(__name__)

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")


class HistoryUnavailableError(LayerpoolError):
    """The history's file cannot be read or written now. The pool serves without it."""


class HistoryDatabase:
    def __init__(self, data_directory: Path) -> None:
        self.loss_count = 0  # errors that may have discarded earlier writes
        self.error_message: str | None = None  # until the next commit
        self._path = data_directory / HISTORY_FILE_NAME
        self._thread = create_thread_pool("history")
        self._connection: sqlite3.Connection | None = None
        self._committed_s = -math.inf

    async def run_function(
        self,
        function: Callable[Concatenate[sqlite3.Connection, Parameters], Result],
        *arguments: Parameters.args,
        **options: Parameters.kwargs,
    ) -> Result:
        """Raise `HistoryUnavailableError` after an error of the disk."""
        return await asyncio.get_running_loop().run_in_executor(
            self._thread,
            self._run_with_repair,
            lambda connection: function(connection, *arguments, **options),
        )

    async def close(self) -> None:
        future = asyncio.get_running_loop().run_in_executor(self._thread, self._close_connection)
        self._thread.shutdown(wait=False)
        await asyncio.wait([future], timeout=CLOSE_TIMEOUT_S)

    def _run_with_repair(self, function: Callable[[sqlite3.Connection], Result]) -> Result:
        try:
            try:
                return self._run_transaction(function)
            except _READ_ERRORS as error:
                if _is_disk_error(error):
                    raise
                damage = str(error)
            self._repair_file(damage)  # only now, since a cursor in the traceback locks the file
            return self._run_transaction(function)
        except (*_READ_ERRORS, OSError) as error:
            message = f"cannot use the history in {self._path}: {error}"
            if self.error_message is None:
                logger.warning("%s", message)
            self.error_message, self._committed_s = message, -math.inf
            self.loss_count += 1
            if self._connection:
                with contextlib.suppress(sqlite3.Error):
                    self._connection.rollback()
            raise HistoryUnavailableError(message) from None

    def _run_transaction(self, function: Callable[[sqlite3.Connection], Result]) -> Result:
        connection = self._connection = self._connection or _open_file(self._path)
        result = function(connection)
        if connection.in_transaction and get_time_s() - self._committed_s >= COMMIT_INTERVAL_S:
            if shutil.disk_usage(self._path.parent).free < MIN_FREE_BYTES:
                raise OSError(f"its disk has less than {MIN_FREE_BYTES // 10**6} MB free")
            connection.commit()
            self._committed_s, self.error_message = get_time_s(), None
        return result

    def _close_connection(self) -> None:
        if connection := self._connection:
            self._connection = None
            with contextlib.suppress(sqlite3.Error), contextlib.closing(connection):
                connection.commit()

    def _repair_file(self, damage: str) -> None:
        """Keep the rows that are readable. The other coordinators supply the rest."""
        self._close_connection()
        self.loss_count += 1
        damaged_path = self._path.with_suffix(".damaged")
        for suffix in ("-shm", "-wal", ""):
            Path(f"{damaged_path}{suffix}").unlink(missing_ok=True)
            with contextlib.suppress(FileNotFoundError):
                Path(f"{self._path}{suffix}").rename(f"{damaged_path}{suffix}")
        self._connection = connection = _open_file(self._path)
        with contextlib.closing(sqlite3.connect(damaged_path)) as damaged:
            _copy_readable_rows(damaged, connection)
        connection.execute("UPDATE runs SET sequence = 0")
        connection.commit()
        logger.warning(
            "%s was damaged (%s); copied its readable rows, and kept the file as %s",
            self._path,
            damage,
            damaged_path.name,
        )


def _is_disk_error(error: Exception) -> bool:
    name = getattr(error, "sqlite_errorname", None) or ""
    return name.removeprefix("SQLITE_").startswith(_DISK_ERROR_NAMES)


def _open_file(path: Path) -> sqlite3.Connection:
    with contextlib.ExitStack() as stack:
        path.touch(mode=0o600)  # it has the names of API keys
        connection = stack.enter_context(contextlib.closing(sqlite3.connect(path)))
        connection.executescript(
            f"PRAGMA page_size = {PAGE_BYTES}; PRAGMA locking_mode = EXCLUSIVE; "
            "PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL; "
            f"PRAGMA temp_store = MEMORY; PRAGMA journal_size_limit = {2**21}; {tables.SCHEMA}"
        )
        [result] = connection.execute("PRAGMA quick_check(1)").fetchone()
        if result != "ok":
            raise sqlite3.DatabaseError(result.splitlines()[-1])
        stack.pop_all()
    return connection


def _copy_readable_rows(source: sqlite3.Connection, destination: sqlite3.Connection) -> None:
    """Copy the intact rows of a damaged database.

    A scan ends at the first damaged page, so each table is read from both of its ends.
    """
    scans = [("runs", "ORDER BY run_id"), ("events", "ORDER BY rowid")]
    scans += [
        ("samples", f"WHERE resolution_s = {resolution_s} ORDER BY start_s")
        for resolution_s in tables.RETENTIONS_S
    ]
    for table, clauses in scans:
        column_count = len(destination.execute(f"SELECT * FROM {table} LIMIT 0").description)
        for direction in ("ASC", "DESC"):
            rows = []
            with contextlib.suppress(*_READ_ERRORS):
                source.execute("PRAGMA writable_schema = ON")  # accepts a truncated file
                for row in source.execute(f"SELECT * FROM {table} {clauses} {direction}"):
                    with contextlib.suppress(msgspec.ValidationError):
                        msgspec.convert(row[0], int)
                        _ROW_DECODERS[table](row)
                        rows.append(row)
            tables.replace_rows(
                destination, table, [row for row in rows if len(row) == column_count]
            )
