"""Backup and restore. A backup is a SQLite store that also holds the pool's authority."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import os
import secrets
import shutil
import ssl
import sys
import tempfile
import time
from collections.abc import AsyncIterator
from pathlib import Path
from typing import BinaryIO, ClassVar

import msgspec

from layerpool.coordinator.commands import call_local_coordinator
from layerpool.coordinator.identity.access import (
    ENROLLED_COORDINATOR_PREFIX,
    PROBE_TIMEOUT_S,
    RESTORE_KEY,
)
from layerpool.coordinator.membership.node_directory import ENROLLED_WORKER_PREFIX, NODES_KEY
from layerpool.coordinator.state import (
    ACCESS_FILE_NAME,
    POLICY_FILE_NAME,
    SQLITE_FILE_NAME,
    STATE_FILE_NAME,
    CoordinatorState,
    read_coordinator_state,
)
from layerpool.coordinator.storage.control_state import (
    CONTROL_PREFIX,
    COORDINATOR_PREFIX,
    PLAN_PREFIX,
)
from layerpool.coordinator.storage.etcd.peer_list import MEMBER_FILE_NAME
from layerpool.coordinator.storage.lease import LAPSE_MARGIN_S, LEASE_TTL_S
from layerpool.coordinator.storage.policy import POLICY_KEY, PoolPolicy, create_initial_tokens
from layerpool.coordinator.storage.pool_store import (
    NEW_STORE_FILE_NAME,
    RESTORED_STORE_FILE_NAME,
    commit_staged_store,
    list_store_files,
    require_store_path,
)
from layerpool.coordinator.storage.store_copy import copy_entries
from layerpool.coordinator.storage.store_history import HISTORY_KEY, read_history
from layerpool.desktop.disk import DiskError, check_directory
from layerpool.desktop.mounts import check_mounts
from layerpool.desktop.operating_system import lock_data_directory
from layerpool.errors import LayerpoolError
from layerpool.ledger.recovery import record_restoration
from layerpool.security.authority import PoolAuthority, create_pool_authority
from layerpool.security.enrollment import GetAuthorityCertificate
from layerpool.security.files import decode_document, sync_directory, write_private_file
from layerpool.security.rpc import (
    CoordinatorUnavailableError,
    Request,
    RequestRefusedError,
    call_coordinator,
)
from layerpool.store.etcd import EtcdStore
from layerpool.store.etcd_client import CorruptValueError
from layerpool.store.interface import StoreUnavailableError
from layerpool.store.sqlite import RESTORE_REMEDY, SqliteStore, copy_database_files, delete_database
from layerpool.store.validation import MAX_OPERATION_COUNT

AUTHORITY_KEY = "backup/authority"
REFUSAL_FILE_NAME = "restore-refused.v1"
SNAPSHOT_PREFIX = "snapshot-"
SNAPSHOT_MARGIN_BYTES = 50_000_000
SNAPSHOT_TIMEOUT_S = 3600.0
SNAPSHOT_TTL_S = 10.0  # in which the command must open the coordinator's snapshot

logger = logging.getLogger(__name__)


class PrepareBackup(Request):
    """Writes a verified backup into the data directory, and returns its file name."""

    is_cancellable: ClassVar[bool] = True


async def prepare_backup(
    store: SqliteStore | EtcdStore, authority: PoolAuthority, data_directory: Path
) -> str:
    """Handle `PrepareBackup`. The file is deleted even if the command has been killed."""
    async with _create_snapshot(authority, data_directory, "the store") as path:
        if isinstance(store, SqliteStore):
            size_bytes = require_store_path(data_directory).stat().st_size
            check_directory(data_directory, size_bytes + SNAPSHOT_MARGIN_BYTES)
            copy_task = asyncio.create_task(store.write_snapshot(path))
            try:
                await asyncio.shield(copy_task)
            finally:
                await asyncio.wait([copy_task])  # its thread could create the deleted file again
        else:
            path.touch(mode=0o600)  # unlike `SqliteStore`, this creates no missing directory
            async with SqliteStore(path) as snapshot:
                await copy_entries(store.read_pages(), snapshot)
    asyncio.get_running_loop().call_later(SNAPSHOT_TTL_S, _delete_snapshot, path)
    return path.name


async def release_etcd_for_restore(
    source: SqliteStore,
    target: EtcdStore,
    authority: PoolAuthority,
    context: ssl.SSLContext,
    data_directory: Path,
) -> None:
    """Back up the stopped pool in `target` and delete its policy, if `source` was just restored.

    `copy_to_etcd` then replaces the other entries.
    """
    restore_entry = await source.get(RESTORE_KEY)
    if restore_entry is None or (data_directory / ACCESS_FILE_NAME).exists():
        return
    try:
        entry, policy_entry = await target.get(RESTORE_KEY), await target.get(POLICY_KEY)
    except CorruptValueError as error:
        raise LayerpoolError(f"{error}; {_format_manual_deletion(target)}") from error
    if policy_entry is None or (entry and entry.value == restore_entry.value):
        return
    if (await read_history(target))[0].era > (await read_history(source))[0].era:
        raise LayerpoolError(
            f"etcd holds a later restore of this pool than {data_directory}; restore the backup "
            f"again, or, {_format_manual_deletion(target)}"
        )
    if (refusal_path := data_directory / REFUSAL_FILE_NAME).exists():
        raise LayerpoolError(
            "the pool ran on this etcd at an earlier start; to restore it, stop all coordinators "
            f"and delete {refusal_path}"
        )
    if await target.get_prefix(COORDINATOR_PREFIX):
        await asyncio.sleep(LEASE_TTL_S + LAPSE_MARGIN_S)  # it may have been stopped just now
    policy = decode_document(policy_entry.value, PoolPolicy, POLICY_KEY)
    await _check_no_coordinator(target, policy, context, refusal_path)
    try:
        name = await prepare_backup(target, authority, data_directory)
    except LayerpoolError as error:
        raise LayerpoolError(f"{error}; {_format_manual_deletion(target)}") from error
    path = data_directory / f"retained-etcd-{policy_entry.revision}.backup"
    (data_directory / name).replace(path)
    sync_directory(data_directory)
    await _check_no_coordinator(target, policy, context, refusal_path)
    if await target.commit({}, [POLICY_KEY], {POLICY_KEY: policy_entry.revision}):
        logger.warning("the restore replaces the pool's state in etcd, whose backup is %s", path)


async def _check_no_coordinator(
    store: EtcdStore, policy: PoolPolicy, context: ssl.SSLContext, refusal_path: Path
) -> None:
    """Raise `LayerpoolError` if a coordinator of the pool answers or has a lease.

    A coordinator that is cut off from etcd, or waits for a model, runs without a lease.

    A refusal persists. Otherwise a service manager would retry until that coordinator restarts.
    """
    names = set()
    for name, address in policy.coordinators.items():
        with contextlib.suppress(CoordinatorUnavailableError):
            probe = GetAuthorityCertificate()
            await call_coordinator(address, context, probe, str, PROBE_TIMEOUT_S)
            names.add(name)
    keys = await store.get_prefix(COORDINATOR_PREFIX)
    names.update(key.removeprefix(COORDINATOR_PREFIX) for key in keys)
    if text := ", ".join(sorted(names)):
        write_private_file(refusal_path, b"")
        raise LayerpoolError(
            f"the pool runs on this etcd; to restore it, stop coordinator {text} and delete "
            f"{refusal_path}"
        )


def _format_manual_deletion(store: EtcdStore) -> str:
    return f"to give up the pool's state in etcd, run `etcdctl del --prefix {store.key_prefix}`"


def delete_stale_snapshots(data_directory: Path) -> None:
    for path in data_directory.glob(f"{SNAPSHOT_PREFIX}{'[0-9a-f]' * 8}.sqlite*"):
        path.unlink(missing_ok=True)


async def write_backup(data_directory: Path, backup_path: Path) -> None:
    """Back up a running coordinator's pool, or that of a stopped one that uses SQLite."""
    if backup_path.exists():
        raise LayerpoolError(f"{backup_path} exists; name a new file")
    try:
        path = await _request_snapshot(data_directory, backup_path.parent)
        try:
            with path.open("rb") as snapshot:
                _delete_snapshot(path)  # except on Windows
                _publish_file(snapshot, backup_path)
        finally:
            _delete_snapshot(path)
    except OSError as error:
        raise LayerpoolError(f"cannot write {backup_path}: {error}") from error


async def restore_backup(
    backup_path: Path, data_directory: Path, is_trial: bool = False
) -> PoolPolicy:
    """Make `data_directory` the first coordinator of the pool in `backup_path`.

    A trial gets a new authority, so no node of that pool accepts it.
    """
    check_mounts(data_directory)
    with lock_data_directory(data_directory):
        staged_path = data_directory / RESTORED_STORE_FILE_NAME
        names = list_store_files(data_directory)
        other_names = (POLICY_FILE_NAME, ACCESS_FILE_NAME, MEMBER_FILE_NAME)
        names += [name for name in other_names if (data_directory / name).exists()]
        if (data_directory / STATE_FILE_NAME).exists() and not staged_path.exists():
            names.append(STATE_FILE_NAME)
        if names:
            raise LayerpoolError(
                f"{data_directory} holds a pool's files ({', '.join(names)}); restore into an "
                "empty directory"
            )
        (data_directory / STATE_FILE_NAME).unlink(missing_ok=True)  # of an interrupted restore
        sync_directory(data_directory)
        delete_database(data_directory / NEW_STORE_FILE_NAME)
        delete_database(staged_path)
        try:
            staged_path.touch(mode=0o600)
            shutil.copyfile(backup_path, staged_path)
            async with SqliteStore(staged_path) as store:
                authority, policy = await _verify_backup(store)
                policy.coordinators = {}
                history = (await read_history(store))[0].start_era(time.time())
                if is_trial:
                    authority = create_pool_authority()
                    await _remove_nodes(store, policy)
                puts = {
                    POLICY_KEY: msgspec.json.encode(policy),
                    HISTORY_KEY: msgspec.json.encode(history),
                    RESTORE_KEY: secrets.token_hex(8).encode(),
                }
                await store.commit(puts, [AUTHORITY_KEY])
                await record_restoration(store)
                await store.checkpoint_wal()
        except (LayerpoolError, OSError) as error:
            delete_database(staged_path)
            if isinstance(error, OSError | StoreUnavailableError):
                raise LayerpoolError(f"cannot restore into {data_directory}: {error}") from error
            cause = str(error).removesuffix(f"; {RESTORE_REMEDY}")
            raise LayerpoolError(f"{backup_path} is not a valid backup: {cause}") from error
        commit_staged_store(data_directory, CoordinatorState(authority, "sqlite", is_creator=True))
    return policy


async def _remove_nodes(store: SqliteStore, policy: PoolPolicy) -> None:
    """Remove the nodes, their plans and the join tokens, which belong to the previous authority."""
    policy.tokens, policy.revoked_nodes, policy.https_hosts = create_initial_tokens(), {}, {}
    await store.commit({}, [NODES_KEY])
    for prefix in (
        ENROLLED_WORKER_PREFIX,
        ENROLLED_COORDINATOR_PREFIX,
        CONTROL_PREFIX,
        PLAN_PREFIX,
    ):
        while keys := list(await store.get_prefix(prefix, MAX_OPERATION_COUNT)):
            await store.commit({}, keys)


async def _request_snapshot(data_directory: Path, backup_directory: Path) -> Path:
    state = read_coordinator_state(data_directory)
    try:
        return data_directory / await call_local_coordinator(
            data_directory, PrepareBackup(), str, SNAPSHOT_TIMEOUT_S
        )
    except (CoordinatorUnavailableError, RequestRefusedError):  # also for a full or read-only disk
        if state.store_kind != "sqlite" and not (data_directory / SQLITE_FILE_NAME).exists():
            raise
    store_path = require_store_path(data_directory)
    # The next start deletes what a killed command leaves in the data directory.
    directory = data_directory
    try:
        check_directory(directory, store_path.stat().st_size + SNAPSHOT_MARGIN_BYTES)
    except DiskError:
        directory = backup_directory
    async with _create_snapshot(state.authority, directory, store_path) as path:
        copy_database_files(store_path, path)
    return path


@contextlib.asynccontextmanager
async def _create_snapshot(
    authority: PoolAuthority, directory: Path, source: object
) -> AsyncIterator[Path]:
    """Yield a path for a copy of the store, and make that copy a verified backup.

    `source` names the store in error messages.
    """
    path = directory / f"{SNAPSHOT_PREFIX}{secrets.token_hex(4)}.sqlite"
    try:
        yield path
        async with SqliteStore(path) as snapshot:
            await snapshot.commit({AUTHORITY_KEY: msgspec.json.encode(authority)})
            await snapshot.checkpoint_wal()
            await _verify_backup(snapshot)
    except BaseException as error:
        _delete_snapshot(path)
        if isinstance(error, OSError | LayerpoolError):
            raise LayerpoolError(f"cannot back up {source}: {error}") from error
        raise


def _delete_snapshot(path: Path) -> None:
    with contextlib.suppress(OSError):  # the next start tries again
        delete_database(path)


async def _verify_backup(store: SqliteStore) -> tuple[PoolAuthority, PoolPolicy]:
    """Check a backup's integrity, and return its authority and policy.

    This is the only check of its content, both when it is written and when it is restored.
    """
    await store.check_integrity()
    authority_entry, policy_entry = await store.get(AUTHORITY_KEY), await store.get(POLICY_KEY)
    if authority_entry is None or policy_entry is None:
        raise LayerpoolError(f"key {AUTHORITY_KEY} or {POLICY_KEY} is missing")
    authority = decode_document(authority_entry.value, PoolAuthority, AUTHORITY_KEY)
    return authority, decode_document(policy_entry.value, PoolPolicy, POLICY_KEY)


def _publish_file(source: BinaryIO, path: Path) -> None:
    """Copy `source` to the new file `path`, which appears only when it is complete and durable."""

    def copy_content(descriptor: int) -> None:
        with open(descriptor, "wb", closefd=False) as file:
            shutil.copyfileobj(source, file)
        os.fsync(descriptor)

    with contextlib.ExitStack() as stack:
        if (descriptor := _open_anonymous_file(path.parent)) is not None:
            stack.callback(os.close, descriptor)
            copy_content(descriptor)
            # With a directory descriptor, Python calls linkat, which follows the symbolic link.
            os.link(f"/proc/self/fd/{descriptor}", path, src_dir_fd=descriptor)
        else:
            descriptor, name = tempfile.mkstemp(dir=path.parent, prefix=f".{path.name}.")
            stack.callback(Path(name).unlink, missing_ok=True)
            try:
                copy_content(descriptor)
            finally:
                os.close(descriptor)
            os.replace(name, path)
    sync_directory(path.parent)


def _open_anonymous_file(directory: Path) -> int | None:
    """Return a file that a kill deletes, or None if the file system has no such files."""
    if sys.platform == "linux":
        with contextlib.suppress(OSError):
            return os.open(directory, os.O_TMPFILE | os.O_WRONLY, 0o600)
    return None
