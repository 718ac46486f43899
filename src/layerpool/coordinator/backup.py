"""Backup and restore. A backup is a SQLite store that also holds the pool's authority."""

from __future__ import annotations

import contextlib
import os
import shutil
import tempfile
from collections.abc import AsyncIterator, Iterator
from pathlib import Path

import msgspec

from layerpool.coordinator.commands import call_local_coordinator
from layerpool.coordinator.policy import POLICY_KEY, PoolPolicy
from layerpool.coordinator.state import (
    SQLITE_FILE_NAME,
    STATE_FILE_NAME,
    CoordinatorState,
    read_coordinator_state,
)
from layerpool.desktop.operating_system import lock_data_directory
from layerpool.errors import LayerpoolError
from layerpool.security.authority import PoolAuthority
from layerpool.security.files import decode_document, sync_directory, write_document
from layerpool.security.rpc import CoordinatorUnavailableError, Request
from layerpool.store.interface import Store
from layerpool.store.sqlite import SqliteStore
from layerpool.store.validation import MAX_COMMIT_BYTES, MAX_OPERATION_COUNT

AUTHORITY_KEY = "backup/authority"
SNAPSHOT_TIMEOUT_S = 3600.0


class WriteSnapshot(Request):
    """Writes a consistent copy of the store, and returns its path on the coordinator's machine."""


async def copy_entries(pages: AsyncIterator[dict[str, bytes]], target: Store) -> None:
    """Write the policy last, so that its presence marks a complete copy."""
    policy: dict[str, bytes] = {}
    puts: dict[str, bytes] = {}
    async for page in pages:
        for key, value in page.items():
            size_bytes = len(value) + sum(map(len, puts.values()))
            if puts and (len(puts) == MAX_OPERATION_COUNT or size_bytes > MAX_COMMIT_BYTES // 16):
                await target.commit(puts)
                puts = {}
            (policy if key == POLICY_KEY else puts)[key] = value
    await target.commit(puts)
    await target.commit(policy)


async def write_backup(data_directory: Path, backup_path: Path) -> None:
    """Back up a running coordinator's pool, or that of a stopped one that uses SQLite."""
    state = read_coordinator_state(data_directory)
    if backup_path.exists():
        raise LayerpoolError(f"{backup_path} exists; name a new file")
    with _stage_file(backup_path) as staged_path:
        try:
            snapshot_path = await call_local_coordinator(
                data_directory, WriteSnapshot(), str, SNAPSHOT_TIMEOUT_S
            )
            shutil.move(snapshot_path, staged_path)
        except CoordinatorUnavailableError:
            if state.store_kind != "sqlite":
                raise
            async with SqliteStore(data_directory / SQLITE_FILE_NAME) as store:
                await store.write_snapshot(staged_path)
        async with SqliteStore(staged_path) as backup:
            await backup.commit({AUTHORITY_KEY: msgspec.json.encode(state.authority)})


async def restore_backup(backup_path: Path, data_directory: Path) -> PoolPolicy:
    """Make `data_directory` the first coordinator of the pool in `backup_path`."""
    with lock_data_directory(data_directory):
        if (data_directory / STATE_FILE_NAME).exists():
            raise LayerpoolError(f"{data_directory} holds a pool; restore into an empty directory")
        with _stage_file(data_directory / SQLITE_FILE_NAME) as staged_path:
            shutil.copyfile(backup_path, staged_path)
            staged_path.chmod(0o600)
            try:
                authority, policy = await _convert_backup_to_store(staged_path)
            except LayerpoolError as error:
                raise LayerpoolError(f"{backup_path} is not a valid backup: {error}") from error
        state = CoordinatorState(authority, "sqlite", is_creator=True)
        write_document(data_directory / STATE_FILE_NAME, state)
    return policy


async def _convert_backup_to_store(path: Path) -> tuple[PoolAuthority, PoolPolicy]:
    async with SqliteStore(path) as store:
        await store.check_integrity()
        authority_entry, policy_entry = await store.get(AUTHORITY_KEY), await store.get(POLICY_KEY)
        if authority_entry is None or policy_entry is None:
            raise LayerpoolError(f"key {AUTHORITY_KEY} or {POLICY_KEY} is missing")
        authority = decode_document(authority_entry.value, PoolAuthority, AUTHORITY_KEY)
        policy = decode_document(policy_entry.value, PoolPolicy, POLICY_KEY)
        policy.coordinators = {}
        await store.commit({POLICY_KEY: msgspec.json.encode(policy)}, [AUTHORITY_KEY])
    return authority, policy


@contextlib.contextmanager
def _stage_file(path: Path) -> Iterator[Path]:
    """Yield a temporary path, which replaces `path` if the block succeeds."""
    try:
        with tempfile.TemporaryDirectory(dir=path.parent, prefix=f".{path.name}.") as directory:
            staged_path = Path(directory) / path.name
            yield staged_path
            with staged_path.open("r+b") as file:
                os.fsync(file.fileno())
            staged_path.replace(path)
        sync_directory(path.parent)
    except OSError as error:
        raise LayerpoolError(f"cannot write {path}: {error}") from error
