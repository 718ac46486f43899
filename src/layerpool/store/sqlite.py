"""The embedded store of a pool with one coordinator."""

from __future__ import annotations

import asyncio
import contextlib
import itertools
import logging
import math
import os
import shutil
import sqlite3
import time
import zlib
from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

from layerpool.errors import LayerpoolError
from layerpool.store.capacity import MEASUREMENT_INTERVAL_S, StoreCapacity
from layerpool.store.disk_reserve import RESERVE_BYTES, RESERVE_FILE_SUFFIX, DiskReserve
from layerpool.store.interface import (
    NO_CLAIMS,
    DamagedValueError,
    Entry,
    Page,
    SpaceClaims,
    SpaceUse,
    StoreUnavailableError,
)
from layerpool.store.revision_file import REVISION_FILE_SUFFIX, RevisionFile
from layerpool.store.validation import (
    EMPTY_MAPPING,
    MAX_OPERATION_COUNT,
    get_prefix_end,
    validate_commit,
)
from layerpool.store.wal_drain import DRAINING_FILE_SUFFIX, finish_drain
from layerpool.store.watch import Watch, WatchSet

SCHEMA_VERSION = 2
MAX_COPY_ATTEMPT_COUNT = 5
WAL_HEADER_BYTES = 32
WAL_PAGE_COUNT, LOW_DISK_WAL_PAGE_COUNT = 1000, 32  # between two checkpoints
OPERATION_TIMEOUT_S = 5.0
WAL_TRUNCATION_INTERVAL_S = 60.0
ERROR_LOG_INTERVAL_S = 10.0

_SCHEMA = f"""
BEGIN;
CREATE TABLE entries (
    key BLOB PRIMARY KEY, revision INTEGER NOT NULL, lease_id INTEGER NOT NULL, value BLOB NOT NULL,
    checksum INTEGER NOT NULL DEFAULT 0
);
CREATE INDEX leased_entries ON entries (lease_id) WHERE lease_id != 0;
CREATE TABLE counters (revision INTEGER NOT NULL);
INSERT INTO counters VALUES (0);
PRAGMA user_version = {SCHEMA_VERSION};
COMMIT;
"""
_MIGRATION_FROM_VERSION_1 = """
BEGIN;
ALTER TABLE entries ADD COLUMN checksum INTEGER NOT NULL DEFAULT 0;
UPDATE entries SET checksum = compute_checksum(key, value, revision);
PRAGMA user_version = 2;
COMMIT;
"""

RESTORE_REMEDY = "move the data directory away, and run `layerpool restore --replace` with a backup"
_FULL_DISK_CODES = sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR_WRITE  # the second at a user's quota
_REMEDIES = {  # by primary result code
    sqlite3.SQLITE_BUSY: "another process is using it",
    sqlite3.SQLITE_FULL: "free space on that disk",
    sqlite3.SQLITE_IOERR: "free space on that disk if it is full; otherwise check it for faults",
    sqlite3.SQLITE_READONLY: "make the file and its directory writable for this account",
    sqlite3.SQLITE_CANTOPEN: "make the file and its directory writable for this account",
    sqlite3.SQLITE_CORRUPT: RESTORE_REMEDY,
    sqlite3.SQLITE_NOTADB: RESTORE_REMEDY,
}

logger = logging.getLogger(__name__)

T = TypeVar("T")


class _ChecksumError(sqlite3.DatabaseError):
    pass


@dataclass
class _Operation:
    function: Callable[[], Any]
    is_write: bool
    future: asyncio.Future[Any]
    result: Any = None
    error: Exception | None = None


@dataclass
class _Lease:
    ttl_s: int
    deadline_s: float


class SqliteStore:
    """Implements `Store`. Concurrent commits share one transaction and its fsyncs.

    The file is locked for the lifetime of the object. Leases end when it is opened again.
    """

    def __init__(self, path: Path, has_reserve: bool = False) -> None:
        self._path = path
        self._reserve = DiskReserve(_add_suffix(path, RESERVE_FILE_SUFFIX)) if has_reserve else None
        self._connection = _open_database(path)
        self._revision_file = RevisionFile(path)
        self._file_status = path.stat()
        if self._reserve:  # now, so that it delays no operation
            self._reserve.allocate_space(shutil.disk_usage(path.parent).free)
        self._next_error_log_s = 0.0
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="sqlite")
        self._pending: list[_Operation] = []
        self._flush_task: asyncio.Task[None] | None = None
        self._leases: dict[int, _Lease] = {}
        self._ended_lease_ids: set[int] = set()  # their keys are not yet deleted
        self._lease_ids = itertools.count(time.time_ns())
        self._is_closed = False
        self._watches = WatchSet()
        self._capacity = StoreCapacity("free space on the coordinator's disk")
        self._next_measurement_s = 0.0
        self._is_disk_low = False
        self._wal_truncation_s = time.monotonic()

    async def __aenter__(self) -> SqliteStore:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()

    async def get(self, key: str) -> Entry | None:
        encoded_key = key.encode()
        return (await self._read_range(encoded_key, encoded_key + b"\0", 1)).get(key)

    async def get_prefix(self, prefix: str, limit: int = 0) -> dict[str, Entry]:
        return await self._read_range(prefix.encode(), get_prefix_end(prefix), limit)

    async def list_revisions(self, prefix: str, limit: int = 0) -> dict[str, int]:
        def read_revisions() -> dict[str, int]:
            rows = self._connection.execute(
                "SELECT key, revision FROM entries WHERE key >= ? AND key < ? ORDER BY key LIMIT ?",
                (prefix.encode(), get_prefix_end(prefix), limit or -1),
            )
            return {key.decode(errors="replace"): revision for key, revision in rows}

        return await self._submit_operation(read_revisions, is_write=False)

    def watch_prefix(self, prefix: str) -> Watch:
        return self._watches.add_watch(Watch(prefix, self.get_prefix, max_age_s=math.inf))

    async def read_pages(self) -> AsyncIterator[Page]:
        """Yield all values in the order of their writes. There must be no concurrent commits."""
        query = "SELECT key FROM entries ORDER BY revision, key"
        rows = await self._run_without_timeout(
            lambda: self._connection.execute(query).fetchall(), "failed"
        )
        for (key,) in rows:
            yield {
                entry_key: entry.value
                for entry_key, entry in (await self._read_range(key, key + b"\0", 1)).items()
            }

    async def write_snapshot(self, path: Path) -> None:
        """Copy the store to a new file, in steps between which other operations proceed."""

        def copy_database() -> None:
            path.touch(mode=0o600, exist_ok=False)
            with contextlib.closing(sqlite3.connect(path)) as target:
                self._connection.backup(target, pages=256, sleep=0.005)

        # SQLite applies this connection's commits to the pages that it has already copied.
        try:
            await asyncio.to_thread(copy_database)
        except (OSError, sqlite3.Error) as error:
            raise LayerpoolError(f"cannot copy store {self._path} to {path}: {error}") from error

    async def check_integrity(self) -> None:
        """Read the whole file. SQLite verifies its structure, and the checksums its values."""

        def check_database() -> None:
            _check_structure(self._connection)
            query = "SELECT key, value, revision, checksum FROM entries"
            for row in self._connection.execute(query):
                _check_row(*row)
            query = "SELECT coalesce(max(revision), 0) FROM entries"
            if self._connection.execute(query).fetchone()[0] > _read_revision(self._connection):
                raise sqlite3.DatabaseError(f"its revision counter is too low; {RESTORE_REMEDY}")

        await self._run_without_timeout(check_database, "is corrupt")

    async def checkpoint_wal(self) -> None:
        """Make the main file complete and durable. `close` would ignore a failure to do so."""
        statement = "PRAGMA wal_checkpoint(TRUNCATE)"
        await self._run_without_timeout(
            lambda: self._connection.execute(statement).fetchall(), "failed"
        )

    async def commit(
        self,
        puts: Mapping[str, bytes] = EMPTY_MAPPING,
        deletes: Sequence[str] = (),
        expected_revisions: Mapping[str, int] = EMPTY_MAPPING,
        lease_id: int = 0,
    ) -> int | None:
        validate_commit(puts, deletes, expected_revisions)
        encoded_puts = [(key.encode(), bytes(value)) for key, value in puts.items()]
        encoded_deletes = [key.encode() for key in deletes]
        conditions = [(key.encode(), revision) for key, revision in expected_revisions.items()]

        def apply_commit() -> int | None:
            execute = self._connection.execute
            if lease_id and lease_id not in self._leases:
                return None
            for key, expected_revision in conditions:
                row = execute("SELECT revision FROM entries WHERE key = ?", (key,)).fetchone()
                if (row[0] if row else 0) != expected_revision:
                    return None
            execute("UPDATE counters SET revision = revision + 1")
            revision: int = execute("SELECT revision FROM counters").fetchone()[0]
            # Each statement waits for the GIL, but has at most 999 parameters before SQLite 3.32.
            for start in range(0, len(encoded_puts), MAX_OPERATION_COUNT):
                group = encoded_puts[start : start + MAX_OPERATION_COUNT]
                placeholders = ", ".join(["(?, ?, ?, ?, ?)"] * len(group))
                rows = (
                    (key, revision, lease_id, value, _compute_checksum(key, value, revision))
                    for key, value in group
                )
                execute(
                    f"INSERT OR REPLACE INTO entries VALUES {placeholders}",
                    [column for row in rows for column in row],
                )
            if encoded_deletes:
                placeholders = ", ".join("?" * len(encoded_deletes))
                execute(f"DELETE FROM entries WHERE key IN ({placeholders})", encoded_deletes)
            return revision

        # Reads run after the writes that were submitted before them, so they include this one.
        self._watches.invalidate_keys([*puts, *deletes])
        return await self._submit_operation(apply_commit, is_write=True)

    def reserve_space(
        self, size_bytes: int, use: SpaceUse = "request", claims: SpaceClaims = NO_CLAIMS
    ) -> None:
        is_output = use in ("background_output", "stream_output")
        if self._reserve and self._reserve.is_released and not is_output:
            raise StoreUnavailableError(self._describe_full_disk())
        self._capacity.reserve_space(size_bytes, use, claims)

    async def grant_lease(self, ttl_s: int) -> int:
        lease_id = next(self._lease_ids)
        self._leases[lease_id] = _Lease(ttl_s, time.monotonic() + ttl_s)
        self._check_lease_expiry(lease_id)
        return lease_id

    async def renew_lease(self, lease_id: int) -> bool:
        self._expire_leases()
        lease = self._leases.get(lease_id)
        if lease is not None:
            lease.deadline_s = time.monotonic() + lease.ttl_s
        return lease is not None

    async def revoke_lease(self, lease_id: int) -> None:
        if lease_id in self._leases:
            self._end_lease(lease_id)
        await self._submit_operation(lambda: None, is_write=True)

    async def close(self) -> None:
        if self._is_closed:
            return
        self._is_closed = True
        if self._flush_task is not None:
            await self._flush_task
        await asyncio.wrap_future(self._executor.submit(self._close_files))
        self._executor.shutdown()

    def _close_files(self) -> None:
        if self._reserve:
            self._reserve.release_space()
        self._connection.close()
        with contextlib.suppress(OSError):
            self._revision_file.close()
            if not _add_suffix(self._path, "-wal").exists():  # the main file has every commit
                self._revision_file.path.unlink()

    async def _run_without_timeout(self, function: Callable[[], T], failure: str) -> T:
        try:
            return await asyncio.wrap_future(self._executor.submit(function))
        except sqlite3.Error as error:
            message = f"store {self._path} {failure}: {_describe_error(error)}"
            raise LayerpoolError(message) from error

    async def _read_range(self, start: bytes, end: bytes, limit: int) -> dict[str, Entry]:
        def read_entries() -> dict[str, Entry]:
            rows = self._connection.execute(
                "SELECT key, value, revision, checksum FROM entries "
                "WHERE key >= ? AND key < ? ORDER BY key LIMIT ?",
                (start, end, limit or -1),
            ).fetchall()
            for row in rows:
                _check_row(*row)
            return {key.decode(): Entry(value, revision) for key, value, revision, _ in rows}

        return await self._submit_operation(read_entries, is_write=False)

    async def _submit_operation(self, function: Callable[[], T], is_write: bool) -> T:
        if self._is_closed:
            raise StoreUnavailableError(f"store {self._path} is closed")
        future: asyncio.Future[T] = asyncio.get_running_loop().create_future()
        self._pending.append(_Operation(function, is_write, future))
        if self._flush_task is None or self._flush_task.done():
            self._flush_task = asyncio.create_task(self._flush_pending())
        try:
            async with asyncio.timeout(OPERATION_TIMEOUT_S):
                return await future
        except TimeoutError:
            raise StoreUnavailableError(
                f"store {self._path} did not answer within {OPERATION_TIMEOUT_S} s"
            ) from None

    def _expire_leases(self) -> None:
        now_s = time.monotonic()
        for lease_id in [key for key, lease in self._leases.items() if lease.deadline_s <= now_s]:
            self._end_lease(lease_id)

    def _end_lease(self, lease_id: int) -> None:
        """End a lease, and invalidate all watches. The next operation deletes its keys."""
        del self._leases[lease_id]
        self._ended_lease_ids.add(lease_id)
        self._watches.invalidate_watches()

    def _check_lease_expiry(self, lease_id: int) -> None:
        """Repeat this check at the lease's deadline, so that watches see the end of an idle one."""
        self._expire_leases()
        if lease := self._leases.get(lease_id):
            delay_s = lease.deadline_s - time.monotonic()
            asyncio.get_running_loop().call_later(delay_s, self._check_lease_expiry, lease_id)

    async def _flush_pending(self) -> None:
        while self._pending:
            batch = [operation for operation in self._pending if not operation.future.done()]
            self._pending = []
            self._expire_leases()
            ended_lease_ids = set(self._ended_lease_ids)
            job = self._executor.submit(self._execute_batch, batch, ended_lease_ids)
            if await asyncio.wrap_future(job) and ended_lease_ids:
                self._ended_lease_ids -= ended_lease_ids
                self._watches.invalidate_watches()  # an earlier deletion may have failed
            for operation in batch:
                if operation.future.done():
                    continue
                if operation.error is None:
                    operation.future.set_result(operation.result)
                else:
                    message = f"store {self._path} failed: {_describe_error(operation.error)}"
                    if time.monotonic() >= self._next_error_log_s:
                        self._next_error_log_s = time.monotonic() + ERROR_LOG_INTERVAL_S
                        logger.error("%s", message)
                    is_damaged = isinstance(operation.error, _ChecksumError)
                    error_type = DamagedValueError if is_damaged else StoreUnavailableError
                    operation.future.set_exception(error_type(message))

    def _execute_batch(self, batch: list[_Operation], ended_lease_ids: set[int]) -> bool:
        """Return whether the writes succeeded. Reads run afterwards, also on a full disk."""
        writes = [operation for operation in batch if operation.is_write]
        is_committed = True
        try:
            if writes or ended_lease_ids:
                self._check_file_exists()
                self._commit_with_reserve(writes, ended_lease_ids)
                if revision := max((operation.result or 0 for operation in writes), default=0):
                    self._revision_file.write_revision(revision)
        except (sqlite3.Error, OSError) as error:
            is_committed = False
            for operation in writes:
                operation.error = error
        for operation in batch:
            if not operation.is_write:
                try:
                    operation.result = operation.function()
                except sqlite3.Error as error:
                    operation.error = error
        if time.monotonic() - self._wal_truncation_s >= WAL_TRUNCATION_INTERVAL_S:
            self._truncate_wal()
        if time.monotonic() >= self._next_measurement_s:
            self._measure_capacity()
        return is_committed

    def _commit_with_reserve(self, writes: list[_Operation], ended_lease_ids: set[int]) -> None:
        """On a full disk, retry with the space of the reserve and the WAL, and with fewer pages."""
        try:
            return self._commit_writes(writes, ended_lease_ids)
        except sqlite3.OperationalError as error:
            if error.sqlite_errorcode not in _FULL_DISK_CODES:
                raise
        if self._reserve and self._reserve.release_space():
            logger.error("%s", self._describe_full_disk())
        self._truncate_wal()
        self._limit_wal(True)
        self._commit_writes(writes, ended_lease_ids)

    def _limit_wal(self, is_disk_low: bool) -> None:
        """On a low disk, keep the WAL from taking the space that its own checkpoint needs.

        To overwrite a deleted value, the WAL would need space of the same size.
        """
        if is_disk_low != self._is_disk_low:
            page_count = LOW_DISK_WAL_PAGE_COUNT if is_disk_low else WAL_PAGE_COUNT
            self._connection.execute(f"PRAGMA wal_autocheckpoint = {page_count}")
            self._connection.execute(f"PRAGMA secure_delete = {'FAST' if is_disk_low else 'ON'}")
            self._is_disk_low = is_disk_low

    def _commit_writes(self, writes: list[_Operation], ended_lease_ids: set[int]) -> None:
        with self._connection:
            self._connection.execute("BEGIN IMMEDIATE")
            self._connection.executemany(
                "DELETE FROM entries WHERE lease_id != 0 AND lease_id = ?",
                [(lease_id,) for lease_id in ended_lease_ids],
            )
            for operation in writes:
                operation.result = operation.function()

    def _describe_full_disk(self) -> str:
        remedy = _REMEDIES[sqlite3.SQLITE_FULL]
        return f"store {self._path} takes no new requests: its disk is full; {remedy}"

    def _measure_capacity(self) -> None:
        """Measure the store's size and quota.

        The quota is the size that the file could reach on its disk. After a failed write, the
        disk's free space may be beyond the account's quota.
        """
        self._next_measurement_s = time.monotonic() + MEASUREMENT_INTERVAL_S
        with contextlib.suppress(OSError, sqlite3.Error):  # commits report these
            page_bytes, page_count, free_page_count = (
                self._connection.execute(f"PRAGMA {name}").fetchone()[0]
                for name in ("page_size", "page_count", "freelist_count")
            )
            free_bytes = shutil.disk_usage(self._path.parent).free
            if self._reserve:
                self._reserve.allocate_space(free_bytes)
                free_bytes = 0 if self._reserve.is_released else free_bytes
            self._limit_wal(free_bytes < RESERVE_BYTES)
            quota_bytes = max(page_count * page_bytes + free_bytes, RESERVE_BYTES)
            used_bytes = (page_count - free_page_count) * page_bytes
            self._capacity.record_measurement(used_bytes, quota_bytes)

    def _check_file_exists(self) -> None:
        """Raise `sqlite3.OperationalError` if the path no longer names the open file.

        SQLite would acknowledge writes to a deleted file, which a restart then loses.
        """
        with contextlib.suppress(OSError):
            if os.path.samestat(self._path.stat(), self._file_status):
                return
        raise sqlite3.OperationalError(
            "the file was deleted, moved or replaced; move it back, or stop the coordinator and "
            "run `layerpool restore --replace` with a backup"
        )

    def _truncate_wal(self) -> None:
        """Erase deleted values. An automatic checkpoint needs 1,000 pages, and keeps the WAL."""
        self._wal_truncation_s = time.monotonic()
        with contextlib.suppress(sqlite3.Error):  # the next interval retries
            self._connection.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchall()


def copy_database_files(path: Path, target_path: Path) -> None:
    """Copy a store as a crash would leave it. It may be in use, or on a read-only disk.

    Until the WAL restarts with another header, it has each page that changes in the main file.
    """
    wal_path = _add_suffix(path, "-wal")

    def read_version() -> bytes | int:
        with contextlib.suppress(FileNotFoundError), wal_path.open("rb") as file:
            return file.read(WAL_HEADER_BYTES) or path.stat().st_mtime_ns
        return path.stat().st_mtime_ns

    for _ in range(MAX_COPY_ATTEMPT_COUNT):
        delete_database(target_path)
        version = read_version()
        # The revision must not exceed the WAL's.
        for suffix in (REVISION_FILE_SUFFIX, DRAINING_FILE_SUFFIX, "", "-wal"):
            source, target = _add_suffix(path, suffix), _add_suffix(target_path, suffix)
            if source.exists():
                target.touch(mode=0o600)
                shutil.copyfile(source, target)
        if read_version() == version:
            return
    raise LayerpoolError(f"{path} changed during each of {MAX_COPY_ATTEMPT_COUNT} copies")


def delete_database(path: Path) -> None:
    """Delete the logs first: SQLite would replay them into a later file of that name."""
    own_suffixes = RESERVE_FILE_SUFFIX, REVISION_FILE_SUFFIX, DRAINING_FILE_SUFFIX
    for suffix in (*own_suffixes, "-wal", "-shm", "-journal", ""):
        _add_suffix(path, suffix).unlink(missing_ok=True)


def _add_suffix(path: Path, suffix: str) -> Path:
    return path.with_name(path.name + suffix)


def _read_revision(connection: sqlite3.Connection) -> int:
    match connection.execute("SELECT revision FROM counters").fetchall():
        case [(int(revision),)]:
            return revision
    raise sqlite3.DatabaseError(f"its revision counter is invalid; {RESTORE_REMEDY}")


def _check_acknowledged_revision(connection: sqlite3.Connection, path: Path) -> None:
    revision, expected_revision = _read_revision(connection), RevisionFile(path).read_revision()
    if revision < expected_revision:
        raise sqlite3.DatabaseError(
            f"it has lost commits {revision + 1} to {expected_revision}, because its WAL is "
            f"damaged or missing; {RESTORE_REMEDY}; or, to continue without those commits, "
            f"delete *.sqlite{REVISION_FILE_SUFFIX} in the data directory, start the coordinator, "
            "and run `layerpool confirm --replace`"
        )


def _compute_checksum(key: bytes, value: bytes, revision: int) -> int:
    return zlib.crc32(value, zlib.crc32(b"%d %d %b" % (revision, len(key), key)))


def _check_row(key: bytes, value: bytes, revision: int, checksum: int) -> None:
    with contextlib.suppress(TypeError):  # corruption can change the type of a column
        if _compute_checksum(key, value, revision) == checksum:
            return
    raise _ChecksumError(f"an entry does not match its checksum; {RESTORE_REMEDY}")


def _check_structure(connection: sqlite3.Connection) -> None:
    [(result,)] = connection.execute("PRAGMA integrity_check(1)").fetchall()
    if result != "ok":
        raise sqlite3.DatabaseError(f"{' '.join(result.split())}; {RESTORE_REMEDY}")


def _describe_error(error: Exception) -> str:
    if isinstance(error, UnicodeDecodeError):  # SQLite's message quotes the damaged text
        return f"malformed database schema; {RESTORE_REMEDY}"
    remedy = _REMEDIES.get(getattr(error, "sqlite_errorcode", 0) & 0xFF)
    return f"{error}; {remedy}" if remedy else str(error)


def _open_database(path: Path) -> sqlite3.Connection:
    path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    if not path.exists():
        path.touch(mode=0o600)  # SQLite gives the WAL file the same mode
    connection = None
    try:
        finish_drain(path)
        connection = sqlite3.connect(path, timeout=0, isolation_level=None, check_same_thread=False)
        for pragma in (
            "locking_mode = EXCLUSIVE",
            "journal_mode = WAL",
            "synchronous = FULL",
            "fullfsync = ON",  # on macOS, fsync alone leaves a commit in the drive's cache
            "secure_delete = ON",  # overwrites expired prompts
            "journal_size_limit = 16777216",
        ):
            connection.execute(f"PRAGMA {pragma}")
        version = connection.execute("PRAGMA user_version").fetchone()[0]
        if version == 0:
            connection.executescript(_SCHEMA)
        elif version == 1:
            _check_structure(connection)
            connection.create_function("compute_checksum", 3, _compute_checksum)
            connection.executescript(_MIGRATION_FROM_VERSION_1)
        elif version != SCHEMA_VERSION:
            raise sqlite3.DatabaseError(f"schema version is {version}; expected {SCHEMA_VERSION}")
        _check_acknowledged_revision(connection, path)
        connection.execute("DELETE FROM entries WHERE lease_id != 0")
    except (sqlite3.Error, OSError, UnicodeDecodeError) as error:
        if connection is not None:
            connection.close()
        raise LayerpoolError(f"cannot open store {path}: {_describe_error(error)}") from error
    return connection
