"""Starts, moves, backups and restores never accept a damaged, missing or foreign store."""

import asyncio
import contextlib
import errno
import json
import os
import shutil
import threading
import time
from unittest.mock import AsyncMock

import msgspec
import pytest
from msgspec.structs import replace

from layerpool.coordinator.administration.backup import restore_backup, write_backup
from layerpool.coordinator.commands import call_local_coordinator
from layerpool.coordinator.identity.access import (
    AccessListing,
    CreateToken,
    ListAccess,
    RevokeNode,
)
from layerpool.coordinator.node import open_node
from layerpool.coordinator.state import read_coordinator_state
from layerpool.coordinator.storage import policy
from layerpool.coordinator.storage.control_state import COORDINATOR_PREFIX
from layerpool.coordinator.storage.etcd import peer_list
from layerpool.coordinator.storage.lease import Lease
from layerpool.coordinator.storage.policy import ModelIdentity
from layerpool.coordinator.storage.store_history import HISTORY_KEY
from layerpool.desktop.state_files import write_state_in_background
from layerpool.errors import LayerpoolError
from layerpool.migrations.runner import has_current_schema
from layerpool.migrations.schema import SCHEMA_KEY
from layerpool.security.enrollment import load_or_enroll
from layerpool.security.files import write_document
from layerpool.store.etcd import EtcdStore
from layerpool.store.etcd_client import encode_base64
from layerpool.store.interface import StoreUnavailableError
from layerpool.store.validation import get_prefix_end
from layerpool.transport.tasks import run_in_background
from tests.coordinator.cluster import wait_until
from tests.coordinator.local_node import PROMPT, LocalNode, list_files_containing
from tests.store.damage import damage_value

PAGE_BYTES = 4096


@pytest.fixture
async def local(tmp_path):
    local = LocalNode(tmp_path / "pool")
    await local.create_pool()
    yield local
    shutil.rmtree(local.directory, ignore_errors=True)


def damage_store(path, damage):
    content = bytearray(path.read_bytes())
    offset = content.index(PROMPT * 50)
    if damage == "missing":
        path.unlink()
        return
    if damage == "empty":
        content.clear()
    elif damage == "bit":
        content[offset] ^= 1
    else:
        start = offset - offset % PAGE_BYTES
        content[start : start + PAGE_BYTES] = bytes(PAGE_BYTES)
    path.write_bytes(content)


async def replace_with_backup(local, backup_path):
    shutil.rmtree(local.directory)
    await restore_backup(backup_path, local.directory)


@pytest.mark.multiprocess
async def test_sqlite_store_is_kept_until_etcd_survives_a_restart(local, monkeypatch):
    has_store_by_write = []

    def write_slowly(path, document):
        if not document.is_new_cluster and not has_store_by_write:
            time.sleep(2)
            has_store_by_write.append((local.directory / "store.sqlite").exists())
        write_document(path, document)

    monkeypatch.setattr(peer_list, "write_document", write_slowly)
    async with local.open_node(replicated=True):
        await wait_until(lambda: has_store_by_write)
    assert has_store_by_write == [True]
    await local.check_entries()


async def test_pool_stays_on_sqlite_if_etcd_never_answers(local, tmp_path, caplog):
    endpoints = [f"http://127.0.0.1:{local.config.port + 2}"]
    start = asyncio.create_task(local.check_entries(etcd_endpoints=endpoints))
    await wait_until(lambda: "waiting for the store" in caplog.text)
    start.cancel()
    await asyncio.wait([start])
    await write_backup(local.directory, tmp_path / "pool.backup")
    await local.check_entries()


@pytest.fixture
async def etcd_options(cluster):
    await cluster.create_pool(1)
    return {
        "etcd_endpoints": [cluster.get_url(0)],
        "etcd_authority": str(cluster.get_directory(0) / "etcd-ca.pem"),
        "etcd_certificate": str(cluster.get_directory(0) / "etcd.pem"),
    }


async def test_pool_with_another_model_stays_on_sqlite(local):
    """The error's remedy is `change-model`, which needs a running coordinator on etcd."""
    config = replace(local.config, replicated=True)
    with pytest.raises(LayerpoolError, match="change-model"):
        async with open_node(config, ModelIdentity("later", "other")):
            pass
    assert read_coordinator_state(local.directory).store_kind == "sqlite"
    await local.check_entries()


async def test_existing_etcd_is_not_converted_while_an_earlier_release_runs(
    local, etcd_options, cluster, caplog, monkeypatch
):
    """The restarted coordinator does not wait for the store at its start."""
    async with local.open_node(**etcd_options) as node:
        store = EtcdStore(cluster.client, node.state.authority.pool_id)
    lease_key = f"{COORDINATOR_PREFIX}c1"
    await store.commit({lease_key: b'["127.0.0.1",1]'}, [SCHEMA_KEY])
    entries = await store.get_prefix("")
    async with local.open_node(**etcd_options):
        await wait_until(lambda: "upgrade coordinator c1" in caplog.text)
        failing_read = AsyncMock(side_effect=StoreUnavailableError("etcd restarts"))
        with monkeypatch.context() as patch:
            patch.setattr("layerpool.migrations.runner.read_schema_version", failing_read)
            await wait_until(lambda: failing_read.called)
        await asyncio.sleep(2)
        assert await store.get(policy.POLICY_KEY) == entries[policy.POLICY_KEY]
        assert await store.get(SCHEMA_KEY) is None
        await store.commit(deletes=[lease_key])
        async with asyncio.timeout(30):
            while not await has_current_schema(store):
                await asyncio.sleep(0.1)
    await local.check_entries(**etcd_options)


async def test_restore_into_own_etcd_replaces_only_a_stopped_pool(local, etcd_options, tmp_path):
    restored = LocalNode(tmp_path / "restored")
    async with local.open_node(**etcd_options) as node:
        await write_backup(local.directory, tmp_path / "pool.backup")
        await restore_backup(tmp_path / "pool.backup", restored.directory)
        await node.store.commit({"test/later": b"1"}, ["test/001"])
        lease = Lease(node.store, f"{COORDINATOR_PREFIX}c0", node.address)
        async with run_in_background(lease.maintain_forever()):
            await wait_until(lambda: lease.lease_id)
            with pytest.raises(LayerpoolError, match="stop coordinator c0"):
                await restored.check_entries(**etcd_options)
    (restored.directory / "restore-refused.v1").unlink()
    await restored.check_entries(**etcd_options)
    [retained_path] = restored.directory.glob("retained-etcd-*.backup")
    await replace_with_backup(local, retained_path)
    async with local.open_node() as node:
        assert await node.store.get("test/later") is not None


async def test_earlier_restore_replaces_no_later_one_in_etcd(local, etcd_options, tmp_path):
    await write_backup(local.directory, tmp_path / "pool.backup")
    earlier, later = LocalNode(tmp_path / "earlier"), LocalNode(tmp_path / "later")
    for restored in (earlier, later):
        await restore_backup(tmp_path / "pool.backup", restored.directory)
    await later.check_entries(**etcd_options)
    with pytest.raises(LayerpoolError, match="holds a later restore"):
        await earlier.check_entries(**etcd_options)


async def test_coordinator_notices_that_an_existing_etcd_was_rolled_back(local, etcd_options):
    async with local.open_node(**etcd_options) as node:
        await node.guard.require_current_store()
        entry = await node.store.get(HISTORY_KEY)
        await node.guard.record_access_change()
        await node.store.commit({HISTORY_KEY: entry.value})
    await asyncio.wrap_future(write_state_in_background(local.directory / "last-write", 0))
    async with local.open_node(**etcd_options) as node:
        await node.guard.wait_until_read()
        with pytest.raises(StoreUnavailableError, match="outdated"):
            await node.guard.require_current_store()


async def test_restore_replaces_no_pool_whose_coordinator_runs_without_a_lease(
    local, etcd_options, tmp_path
):
    restored = LocalNode(tmp_path / "restored")
    async with local.open_node(**etcd_options) as node:
        await write_backup(local.directory, tmp_path / "pool.backup")
        await restore_backup(tmp_path / "pool.backup", restored.directory)
        await node.store.commit({"later": b"1"})
        with pytest.raises(LayerpoolError, match="stop coordinator c0"):
            await restored.check_entries(**etcd_options)
        assert await node.store.get("later") is not None


async def test_retry_of_a_refused_restore_replaces_no_restarting_pool(
    local, etcd_options, tmp_path
):
    restored = LocalNode(tmp_path / "restored")
    async with local.open_node(**etcd_options) as node:
        await write_backup(local.directory, tmp_path / "pool.backup")
        await restore_backup(tmp_path / "pool.backup", restored.directory)
        await node.store.commit({"later": b"1"})
        with pytest.raises(LayerpoolError, match="stop coordinator c0 and delete"):
            await restored.check_entries(**etcd_options)
    with pytest.raises(LayerpoolError, match=r"earlier start.*restore-refused\.v1"):
        await restored.check_entries(**etcd_options)
    async with local.open_node(**etcd_options) as node:
        assert await node.store.get("later") is not None


@pytest.mark.parametrize("is_restored", [False, True])
async def test_old_sqlite_store_and_etcd_are_kept_until_one_is_deleted(
    local, cluster, etcd_options, tmp_path, is_restored
):
    if is_restored:
        await write_backup(local.directory, tmp_path / "pool.backup")
        await replace_with_backup(local, tmp_path / "pool.backup")
    image = LocalNode(shutil.copytree(local.directory, tmp_path / "image"))
    async with local.open_node(**etcd_options) as node:
        await node.store.commit({"test/later": b"1"}, ["test/001"])
    prefix = f"layerpool/{node.state.authority.pool_id}/"
    with pytest.raises(LayerpoolError, match=f"etcdctl del --prefix {prefix}"):
        await image.check_entries(**etcd_options)
    await image.check_entries()

    # Without its policy, the rest is what an interrupted move leaves.
    prefix += "data/security/policy"
    keys = {"key": prefix.encode(), "range_end": get_prefix_end(prefix)}
    await cluster.client.call("kv/deleterange", {k: encode_base64(v) for k, v in keys.items()})
    await image.check_entries(**etcd_options)
    assert not (image.directory / "store.sqlite").exists()


@pytest.mark.parametrize("damage", ["page", "bit", "empty", "missing"])
async def test_damaged_store_neither_starts_nor_backs_up(local, tmp_path, damage):
    damage_store(local.directory / "store.sqlite", damage)
    (local.directory / "policy.json").unlink()
    with pytest.raises(LayerpoolError, match=r"store\.sqlite.*layerpool restore"):
        await write_backup(local.directory, tmp_path / "pool.backup")
    assert not (tmp_path / "pool.backup").exists()
    with pytest.raises(LayerpoolError, match=r"store\.sqlite.*layerpool restore"):
        async with local.open_node():
            pass


async def test_damaged_wal_loses_no_write_silently(local, tmp_path):
    crashed = LocalNode(tmp_path / "crashed")
    async with local.open_node() as node:
        await node.store.commit({"first": b"the first value"})
        await node.store.commit({"second": b"1"})
        shutil.copytree(local.directory, crashed.directory)
    path = crashed.directory / "store.sqlite-wal"
    path.write_bytes(path.read_bytes().replace(b"first value", b"first valte", 1))
    with contextlib.suppress(LayerpoolError):
        async with crashed.open_node() as node:
            entry = await node.store.get("second")
        assert entry is not None


async def test_backup_detects_damage_since_the_start(local, tmp_path, caplog):
    async with local.open_node() as node:
        await node.store.commit({"evicts the page cache": bytes(6_000_000)})
        damage_store(local.directory / "store.sqlite", "page")
        with pytest.raises(LayerpoolError, match="cannot back up"):
            await write_backup(local.directory, tmp_path / "pool.backup")
    assert list_files_containing(tmp_path, PROMPT) == ["store.sqlite"]
    assert "RuntimeError" not in caplog.text


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a backup cannot mark a damaged value"
)
async def test_pool_that_tolerates_a_damaged_value_has_a_backup(local, tmp_path):
    async with local.open_node() as node:
        await node.store.commit({"usage/key-idle": b"{}"})
        await damage_value(node.store, "usage/key-idle")
        with contextlib.suppress(LayerpoolError):
            await write_backup(local.directory, tmp_path / "pool.backup")
    assert (tmp_path / "pool.backup").exists()
    await replace_with_backup(local, tmp_path / "pool.backup")
    await local.check_entries()


@pytest.mark.multiprocess
async def test_killed_backup_command_ends_the_copy(local, tmp_path, monkeypatch):
    has_started = asyncio.Event()

    async def read_endless_pages():
        yield {"test/page": PROMPT}
        has_started.set()
        await asyncio.sleep(600)

    async with local.open_node(replicated=True) as node:
        monkeypatch.setattr(node.store, "read_pages", read_endless_pages)
        async with run_in_background(write_backup(local.directory, tmp_path / "pool.backup")):
            await has_started.wait()
            assert list(local.directory.glob("snapshot-*"))
        await wait_until(lambda: not list(local.directory.glob("snapshot-*")))


async def test_backup_needs_no_write_to_a_disk_that_only_seems_writable(
    local, tmp_path, monkeypatch
):
    """After an error, ext4 refuses each write although its mount still has the option `rw`."""
    open_file = os.open

    def refuse_writes(path, flags, *arguments, **options):
        if str(path).startswith(str(local.directory)) and flags & (os.O_WRONLY | os.O_RDWR):
            raise OSError(errno.EROFS, os.strerror(errno.EROFS))
        return open_file(path, flags, *arguments, **options)

    with monkeypatch.context() as patch:
        patch.setattr(os, "open", refuse_writes)
        await write_backup(local.directory, tmp_path / "saved.backup")
    await replace_with_backup(local, tmp_path / "saved.backup")
    await local.check_entries()


async def test_hanging_disk_does_not_stop_the_refresh_of_the_policy(local, monkeypatch):
    is_disk_usable = threading.Event()

    def write_late(path, document):
        is_disk_usable.wait()
        write_document(path, document)

    async with local.open_node() as node:
        monkeypatch.setattr(policy, "write_document", write_late)
        stored = await node.policies.refresh_policy(node.store)
        try:
            for name in ("first", "second"):
                stored = replace(stored, revoked_nodes={name: 2})
                await node.store.commit({policy.POLICY_KEY: msgspec.json.encode(stored)})
                await wait_until(lambda expected=stored: node.policies.current == expected)
        finally:
            is_disk_usable.set()
        await wait_until(lambda: "second" in (local.directory / "policy.json").read_text())


async def test_policy_follows_a_store_whose_revision_has_gone_back(local, tmp_path):
    """As after a recovery from the only remaining disk, while this coordinator kept running."""
    older = LocalNode(shutil.copytree(local.directory, tmp_path / "older"))
    async with local.open_node() as node:
        for name in "abcdef":
            await node.policies.update_policy(
                node.store, lambda p, name=name: p.revoked_nodes.update({name: 2})
            )
    async with older.open_node() as other:
        await other.policies.update_policy(other.store, lambda p: p.revoked_nodes.update(new=2))
        await node.policies.refresh_policy(other.store)
    assert "new" in node.policies.current.revoked_nodes


async def test_restore_refuses_a_flipped_bit(local, tmp_path):
    await write_backup(local.directory, tmp_path / "pool.backup")
    damage_store(tmp_path / "pool.backup", "bit")
    with pytest.raises(LayerpoolError, match="not a valid backup"):
        await restore_backup(tmp_path / "pool.backup", tmp_path / "restored")


@pytest.mark.parametrize(
    "name", ["store.sqlite", "store.sqlite-wal", "etcd", "policy.json", "etcd-member.json"]
)
async def test_restore_refuses_files_of_another_store(local, tmp_path, name):
    await write_backup(local.directory, tmp_path / "pool.backup")
    path = tmp_path / "restored" / name
    path.parent.mkdir()
    path.write_bytes(b"previous")
    with pytest.raises(LayerpoolError, match=f"{name}.*empty directory"):
        await restore_backup(tmp_path / "pool.backup", path.parent)
    assert path.read_bytes() == b"previous"


async def test_commands_on_a_moved_directory_do_not_reach_its_successor(local, tmp_path):
    await write_backup(local.directory, tmp_path / "first.backup")
    moved_directory = local.directory.rename(tmp_path / "moved")
    await restore_backup(tmp_path / "first.backup", local.directory)
    async with local.open_node() as node:
        await node.store.commit(deletes=["test/001"])
        await write_backup(moved_directory, tmp_path / "moved.backup")
        with pytest.raises(LayerpoolError, match="has another data directory"):
            await call_local_coordinator(moved_directory, CreateToken("worker", ""), str)
    await replace_with_backup(local, tmp_path / "moved.backup")
    await local.check_entries()


async def test_workers_that_enrolled_after_the_backup_can_be_revoked(local, tmp_path):
    await write_backup(local.directory, tmp_path / "pool.backup")
    async with local.open_node():
        token = await call_local_coordinator(local.directory, CreateToken("worker", ""), str)
        workers = [await load_or_enroll(tmp_path / n, n, token) for n in ("connected", "offline")]
    await replace_with_backup(local, tmp_path / "pool.backup")
    async with local.open_node() as node:
        await node.store.commit({"nodes": b'{"nodes": {"connected": {}}}'})
        for worker in workers:
            await call_local_coordinator(local.directory, RevokeNode(worker.identity.name), object)
            assert node.policies.is_revoked(worker.identity)
        listing = await call_local_coordinator(local.directory, ListAccess(), AccessListing)
        assert [worker.name for worker in listing.workers] == ["connected"]


@pytest.mark.parametrize("has_later_token", [False, True])
async def test_backup_restores_under_a_name_that_it_has_revoked(local, tmp_path, has_later_token):
    async with local.open_node() as node:
        await node.policies.update_policy(node.store, lambda p: p.revoked_nodes.update(c1=2))
        if has_later_token:
            await call_local_coordinator(local.directory, CreateToken("coordinator", ""), str)
        previous_policy = node.policies.current
        await write_backup(local.directory, tmp_path / "pool.backup")
    await replace_with_backup(local, tmp_path / "pool.backup")
    async with local.open_node(name="c1") as node:
        assert node.policies.current.revoked_nodes == {"c1": 2}
        assert sum(not t.is_revoked for t in node.policies.current.tokens) == 2 + has_later_token
        # Workers that kept running have that policy.
        assert previous_policy.is_revoked(node.credentials.identity) != has_later_token


@pytest.mark.parametrize("authority", ["nodes", "etcd"])
@pytest.mark.parametrize("field", ["certificate_pem", "key_pem"])
async def test_damaged_pem_is_named_with_its_remedy(local, authority, field):
    path = local.directory / "coordinator.json"
    state = json.loads(path.read_text())
    pem = state["authority"][authority][field]
    # The first characters hold a version that parsers ignore, and the last ones padding bits.
    for index in range(pem.index("\n") + 10, pem.index("\n-----END") - 5):
        damaged_pem = pem[:index] + ("A" if pem[index] != "A" else "z") + pem[index + 1 :]
        state["authority"][authority][field] = damaged_pem
        path.write_text(json.dumps(state))
        with pytest.raises(LayerpoolError, match=r"coordinator\.json is corrupt.*restore"):
            read_coordinator_state(local.directory)
