"""Managed etcd stays below its quota, recovers from above it, and erases deleted values."""

import asyncio
import contextlib
import shutil
import sys
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from layerpool.coordinator.node import retry_until_available
from layerpool.coordinator.storage.etcd import maintenance
from layerpool.coordinator.storage.etcd.directory import REQUIRED_FREE_BYTES
from layerpool.coordinator.storage.etcd.process import _OPTIONS, get_client_url
from layerpool.gateway.keys.api_keys import ApiKeys
from layerpool.ledger import layout
from layerpool.ledger.retention import Retention
from layerpool.ledger.service import open_ledger
from layerpool.protocol.context_limits import ContextLimits
from layerpool.protocol.ledger import RequestPhase, RequestState
from layerpool.store import capacity
from layerpool.store.interface import StoreUnavailableError
from layerpool.transport.tasks import run_in_background
from tests.coordinator.cluster import TIMEOUT_S, wait_until
from tests.coordinator.command_pool import CommandPool
from tests.coordinator.local_node import LocalNode, list_files_containing

pytestmark = pytest.mark.multiprocess

QUOTA_MB = 20
KEYS = [f"large/{index}" for index in range(QUOTA_MB + 4)]
VALUE = bytes(10**6)
MAIN_SCRIPT = f"""
from layerpool.cli.main import main
from layerpool.coordinator.storage.etcd.process import _OPTIONS
_OPTIONS["quota-backend-bytes"] = {QUOTA_MB * 10**6}
main()
"""


@pytest.fixture
async def local(tmp_path, monkeypatch):
    monkeypatch.setitem(_OPTIONS, "quota-backend-bytes", QUOTA_MB * 10**6)
    local = LocalNode(tmp_path / "c0")
    await local.create_pool()
    yield local
    shutil.rmtree(local.directory, ignore_errors=True)


def has_space(store, size_bytes):
    try:
        store.reserve_space(size_bytes)
    except StoreUnavailableError as error:
        assert "the store is full" in str(error)
        return False
    return True


def test_large_requests_cannot_fill_the_store(local, tmp_path):
    tool = {"type": "function", "name": "f", "description": "x" * 10**6, "parameters": {}}
    small_body = {"input": "Hi", "max_output_tokens": 1}
    large_body = small_body | {"tools": [tool], "tool_choice": "none"}
    shutil.rmtree(local.directory)
    with CommandPool(tmp_path, (sys.executable, "-c", MAIN_SCRIPT)) as pool:
        sizes = ("--layer-count", 4, "--layer-weight-bytes", 4096)
        pool.run_command("model", "create", tmp_path / "model", *sizes)
        pool.start_coordinator(0, tmp_path / "model", "--replicated")
        pool.wait_for_log("c0", "Serving at")
        access = pool.read_access()
        pool.start_worker("desk", "--name", "desk", "--join", access["worker_token"])
        pool.wait_for_status(access["admin_key"])
        for _ in range(QUOTA_MB):
            with pool.open_request("/v1/responses", access["api_key"], large_body) as response:
                content = response.read()
            if response.status != 200:
                break
        assert response.status == 503 and b"the store is full" in content
        pool.send_request("/admin/keys", access["admin_key"], {"name": "user"})


async def test_store_recovers_from_above_its_quota(local, monkeypatch):
    monkeypatch.setattr(maintenance, "COMPACTION_INTERVAL_S", 0)
    async with local.open_node(replicated=True) as node:
        for key in KEYS:
            await node.store.commit({key: VALUE})
        await wait_until(lambda: not has_space(node.store, 0))
    async with local.open_node() as node, asyncio.timeout(TIMEOUT_S):
        await node.member.wait_until_voting()
        with pytest.raises(StoreUnavailableError, match="space exceeded"):
            await node.store.grant_lease(3)
        await node.store.commit(deletes=KEYS)
        await retry_until_available(lambda: node.store.grant_lease(3))
        await wait_until(lambda: has_space(node.store, len(VALUE)))
    await local.check_entries()


async def test_requests_expire_above_the_quota(local, monkeypatch):
    """An earlier release has raised etcd's alarm. The ledger that deletes them needs a lease."""
    async with local.open_node(replicated=True) as node:
        for index in range(len(KEYS)):
            request_id = f"resp_{index:032x}"
            state = RequestState(
                format_version=layout.STATE_FORMAT_VERSION,
                key_id="key",
                phase=RequestPhase.COMPLETED,
                record_part_count=1,
                is_background=True,
            )
            puts = dict.fromkeys(layout.list_expiry_keys(request_id, state), b"1")
            puts[layout.get_state_key(request_id, state)] = msgspec.msgpack.encode(state)
            await node.store.commit(puts | {layout.get_record_key(request_id, 0): VALUE})
        await wait_until(lambda: not has_space(node.store, 0))
        with pytest.raises(StoreUnavailableError, match="space exceeded"):
            await node.store.grant_lease(3)
    monkeypatch.undo()
    for module in (capacity, maintenance):
        monkeypatch.setattr(module, "MAX_QUOTA_BYTES", QUOTA_MB * 10**6)
    async with local.open_node() as node, asyncio.timeout(TIMEOUT_S):
        await wait_until(lambda: not has_space(node.store, 0))
        await retry_until_available(lambda: node.store.grant_lease(3))
        pool = Mock(get_day_index=lambda: 1, is_serving=lambda: False)
        pool.get_context_limits = ContextLimits
        keys, retention = ApiKeys(node.store), Retention(0.6, 0.6)
        service = await open_ledger(node.store, {}, lambda: True, keys, pool, "model", retention)
        async with run_in_background(service.run()):
            while await node.store.get_prefix(layout.CONTENT_PREFIX, 1):
                await asyncio.sleep(0.1)


@contextlib.asynccontextmanager
async def open_maintenance(local):
    async with local.open_node(replicated=True) as node:
        url = get_client_url(node.address)
        etcd_maintenance = maintenance.EtcdMaintenance(node.member, url, node.store)
        try:
            yield etcd_maintenance
        finally:
            await etcd_maintenance.close()


async def test_erasure_leaves_the_space_that_a_restart_needs(local, monkeypatch):
    monkeypatch.setattr(maintenance, "PADDING_DELAY_S", 0)
    usage = shutil.disk_usage(local.directory)

    def get_size_bytes():
        return sum(path.stat().st_size for path in local.directory.glob("etcd/member/*/*"))

    async with open_maintenance(local) as etcd_maintenance:
        await etcd_maintenance.erase_deleted_values()  # selects the WAL file to delete
        total_bytes = get_size_bytes() + REQUIRED_FREE_BYTES + 30_000_000
        monkeypatch.setattr(
            shutil, "disk_usage", lambda _: usage._replace(free=total_bytes - get_size_bytes())
        )
        await etcd_maintenance.erase_deleted_values()
        assert shutil.disk_usage(local.directory).free >= REQUIRED_FREE_BYTES


async def test_lone_member_defers_a_long_defragmentation(local, monkeypatch, caplog):
    caplog.set_level("INFO")
    monkeypatch.setattr(maintenance, "COMPACTION_DELAY_S", 0)
    monkeypatch.setattr(maintenance, "MAX_BLOCKING_BYTES", 0)
    monkeypatch.setattr(maintenance.EtcdMaintenance, "_rotate_wal", AsyncMock())
    async with open_maintenance(local) as etcd_maintenance:
        await etcd_maintenance.erase_deleted_values()
        assert "defragmented" not in caplog.text
        monkeypatch.setattr(maintenance, "MAX_BLOCKING_BYTES", QUOTA_MB * 10**6)
        await etcd_maintenance.erase_deleted_values()
        assert "defragmented" in caplog.text


async def test_member_defers_a_long_defragmentation_while_another_is_down(cluster, monkeypatch):
    monkeypatch.setattr(maintenance, "MAX_BLOCKING_BYTES", 0)
    await cluster.create_pool(3)
    member = Mock(process=Mock(directory=cluster.get_directory(0), client_context=cluster.context))
    etcd_maintenance = maintenance.EtcdMaintenance(member, cluster.get_url(0), cluster.store)
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback(etcd_maintenance.close)
        assert await retry_until_available(etcd_maintenance._can_defragment)
        cluster.kill_nodes(2)
        assert not await retry_until_available(etcd_maintenance._can_defragment)


async def test_deleted_value_leaves_the_files_of_an_idle_member(local, monkeypatch):
    assert _OPTIONS["max-wals"] == maintenance.MAX_WAL_COUNT
    assert _OPTIONS["snapshot-count"] + 5000 < maintenance.RETAINED_ENTRY_COUNT
    prompt = b"a deleted prompt "
    async with local.open_node(replicated=True) as node:
        await node.store.commit({"short": prompt, "long": prompt * 10_000})
    monkeypatch.setattr(maintenance, "PADDING_DELAY_S", 0)
    async with local.open_node() as node:
        await retry_until_available(lambda: node.store.commit(deletes=["short", "long"]))
    assert len(list_files_containing(local.directory, prompt)) >= 2  # the database and the WAL

    monkeypatch.setattr(maintenance, "ERASURE_INTERVAL_S", 0)
    async with local.open_node(), asyncio.timeout(3 * TIMEOUT_S):
        monkeypatch.setattr(maintenance, "ERASURE_INTERVAL_S", 3600)  # one erasure must suffice
        while True:
            await asyncio.sleep(2)
            with contextlib.suppress(FileNotFoundError):
                if not await asyncio.to_thread(list_files_containing, local.directory, prompt):
                    break
    await local.check_entries()
