"""Creates and opens the SQLite store of a data directory. Only a creation starts from nothing."""

from __future__ import annotations

import contextlib
from collections.abc import AsyncIterator
from pathlib import Path

from layerpool.coordinator.state import (
    RESTORE_REMEDY,
    SQLITE_FILE_NAME,
    STATE_FILE_NAME,
    CoordinatorState,
)
from layerpool.coordinator.storage.policy import POLICY_KEY
from layerpool.errors import LayerpoolError
from layerpool.security.files import sync_directory, write_document
from layerpool.store.sqlite import SqliteStore

# A store is staged under one of these names. It belongs to a pool once coordinator.json exists.
NEW_STORE_FILE_NAME = "new-store.sqlite"
RESTORED_STORE_FILE_NAME = "restored-store.sqlite"


def list_store_files(data_directory: Path) -> list[str]:
    """Return the names that hold a store, or a log that would be replayed into one."""
    paths = [
        *data_directory.glob(f"{SQLITE_FILE_NAME}*"),
        *(data_directory / name for name in ("etcd", "etcd.previous")),
    ]
    return sorted(path.name for path in paths if path.exists())


def commit_staged_store(data_directory: Path, state: CoordinatorState) -> None:
    """Write `state`, and make the staged store the current one.

    The staged store must be closed, and its content durable.
    """
    sync_directory(data_directory)
    write_document(data_directory / STATE_FILE_NAME, state)
    rename_staged_store(data_directory)


def rename_staged_store(data_directory: Path) -> None:
    """Finish `commit_staged_store`, which a crash may have interrupted."""
    path = data_directory / SQLITE_FILE_NAME
    for name in (NEW_STORE_FILE_NAME, RESTORED_STORE_FILE_NAME):
        if (data_directory / name).exists() and not path.exists():
            (data_directory / name).rename(path)
            sync_directory(data_directory)


def require_store_path(data_directory: Path) -> Path:
    """Return the store's path. Raise `LayerpoolError` if the file is missing or empty.

    SQLite would turn a missing or empty file into an empty store, and delete its WAL.
    """
    rename_staged_store(data_directory)
    path = data_directory / SQLITE_FILE_NAME
    if not path.exists() or not path.stat().st_size:
        raise LayerpoolError(f"{data_directory} has lost {SQLITE_FILE_NAME}; {RESTORE_REMEDY}")
    return path


@contextlib.asynccontextmanager
async def open_pool_store(data_directory: Path) -> AsyncIterator[SqliteStore]:
    """Raise `LayerpoolError` if the store is missing, empty or corrupt."""
    path = require_store_path(data_directory)
    async with SqliteStore(path, has_reserve=True) as store:
        await store.check_integrity()
        if await store.get(POLICY_KEY) is None:
            raise LayerpoolError(f"{path} has lost its key {POLICY_KEY}; {RESTORE_REMEDY}")
        yield store
