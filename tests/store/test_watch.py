"""`Store.watch_prefix`, on SQLite and on a real etcd."""

import asyncio
import contextlib
import itertools
from unittest.mock import AsyncMock

import pytest

from layerpool.store import etcd_watch
from layerpool.store.etcd import EtcdStore
from layerpool.store.etcd_client import EtcdClient
from layerpool.store.interface import StoreUnavailableError
from layerpool.store.watch import MAX_WATCH_DELAY_S
from tests.coordinator.cluster import TIMEOUT_S, suspend_processes, wait_until

pytestmark = pytest.mark.multiprocess


class RecordingClient(EtcdClient):
    def __init__(self, cluster, indexes):
        super().__init__(lambda: list(map(cluster.get_url, indexes)), cluster.context)
        self.paths = []
        self.stream_endpoints = []  # of the streams that have sent data
        self.drops_events = False

    async def post(self, endpoint, path, body):
        self.paths.append(path)
        return await super().post(endpoint, path, body)

    async def read_stream(self, endpoint, path, body, handle_data):
        def record_data():
            self.stream_endpoints.append(endpoint)
            if not self.drops_events:
                handle_data()

        await super().read_stream(endpoint, path, body, record_data)


@contextlib.asynccontextmanager
async def open_reader(cluster, indexes=(0,)):
    """Yield a second store's client and its watch of `a/`, once that has a stream."""
    client = RecordingClient(cluster, indexes)
    store = EtcdStore(client, cluster.authority.pool_id)
    try:
        watch = store.watch_prefix("a/")
        await wait_until(lambda: client.stream_endpoints)
        await watch.get_entries()
        yield client, watch
    finally:
        await store.close()


async def wait_for_values(watch, expected):
    """Read only after a notification."""
    async with asyncio.timeout(TIMEOUT_S):
        while True:
            await watch.wait_for_change(2 * TIMEOUT_S)
            entries = await watch.get_entries()
            if {key: entry.value for key, entry in entries.items()} == expected:
                return


async def test_watch_includes_own_commits_at_once(store):
    watch = store.watch_prefix("a/")
    assert await watch.get_entries() == {}
    for index in range(50):
        revision = await store.commit({f"a/{index}": b"1", "b": b"2"}, [f"a/{index - 1}"])
        entries = await watch.get_entries()
        assert entries == {f"a/{index}": (b"1", revision)}
    await store.commit({"b": b"3"})
    assert await watch.get_entries() is entries


async def test_watch_reports_the_end_of_an_idle_lease(store):
    watch = store.watch_prefix("a/")
    await store.commit({"a/leased": b"1"}, lease_id=await store.grant_lease(2))
    assert list(await watch.get_entries()) == ["a/leased"]
    await wait_for_values(watch, {})


async def test_stream_alone_reports_changes_across_a_compaction(cluster, monkeypatch):
    monkeypatch.setattr(etcd_watch, "VERIFICATION_INTERVAL_S", 10 * TIMEOUT_S)
    async with open_reader(cluster) as (_, watch):
        for value in (b"1", bytes(5_000_000), b"3"):
            revision = await cluster.store.commit({"a/key": value})
            await cluster.client.call("kv/compaction", {"revision": revision, "physical": True})
            await wait_for_values(watch, {"a/key": value})
        await cluster.store.commit(deletes=["a/key"])
        await wait_for_values(watch, {})


async def test_verified_watch_reads_no_values(cluster, monkeypatch):
    await cluster.store.commit({"a/1": b"1", "a/2": b"2"})
    await cluster.store.commit({"a/1": b"3"})
    async with open_reader(cluster) as (client, watch):
        monkeypatch.setattr(watch, "_max_age_s", TIMEOUT_S)
        confirmation_times_s = []
        monkeypatch.setattr(watch, "confirm_entries", confirmation_times_s.append)
        client.paths.clear()
        while len(confirmation_times_s) < 3:
            await cluster.store.commit({"b": b"1"})
            assert len(await watch.get_entries()) == 2
        assert set(client.paths) == {"kv/txn"}


async def test_verification_reports_what_a_silent_stream_omits(cluster):
    async with open_reader(cluster) as (client, watch):
        client.drops_events = True
        await cluster.store.commit({"a/1": b"1", "a/2": b"2"})
        await wait_for_values(watch, {"a/1": b"1", "a/2": b"2"})
        await cluster.store.commit(deletes=["a/1"])
        await wait_for_values(watch, {"a/2": b"2"})
        await cluster.store.commit({"a/3": b"3"}, ["a/2"])
        await wait_for_values(watch, {"a/3": b"3"})


@pytest.mark.parametrize("cluster", [3], indirect=True)
async def test_frozen_member_delays_no_change_beyond_the_bound(cluster):
    leader_index = await cluster.find_leader()
    frozen_index = (leader_index + 1) % 3
    writer = EtcdStore(cluster.create_client([leader_index]), cluster.authority.pool_id)
    async with open_reader(cluster, (frozen_index, leader_index)) as (client, watch):
        assert client.stream_endpoints[-1] == cluster.get_url(frozen_index)
        suspend_processes(cluster.get_process_tree(frozen_index))
        revision = await writer.commit({"a/key": b"1"})
        await asyncio.sleep(MAX_WATCH_DELAY_S)
        assert await watch.get_entries() == {"a/key": (b"1", revision)}
        await wait_until(lambda: client.stream_endpoints[-1] == cluster.get_url(leader_index))


@pytest.mark.parametrize("cluster", [3], indirect=True)
async def test_member_without_a_quorum_gives_no_cached_entries(cluster):
    async with open_reader(cluster) as (_, watch):
        suspend_processes([*itertools.chain(*map(cluster.get_process_tree, (1, 2)))])
        await asyncio.sleep(MAX_WATCH_DELAY_S)
        with pytest.raises(StoreUnavailableError):
            await watch.get_entries()


async def test_stream_reconnects_after_a_recovery(cluster):
    async with open_reader(cluster) as (client, watch):
        cluster.kill_nodes(0)
        client.stream_endpoints.clear()
        await cluster.start_voters(0)
        await cluster.store.commit({"a/key": b"1"})
        await wait_for_values(watch, {"a/key": b"1"})
        await wait_until(lambda: client.stream_endpoints)


async def test_unexpected_errors_end_neither_a_read_nor_the_watcher(cluster, monkeypatch):
    monkeypatch.setattr(etcd_watch, "ERROR_RETRY_DELAY_S", 0)
    client = RecordingClient(cluster, [0])
    store = EtcdStore(client, cluster.authority.pool_id)
    async with contextlib.AsyncExitStack() as stack, asyncio.timeout(TIMEOUT_S):
        stack.push_async_callback(store.close)
        with monkeypatch.context() as patch:
            patch.setattr(client, "post", post := AsyncMock(return_value={}))  # a malformed answer
            with pytest.raises(KeyError):
                await store.get("a/1")
            watch = store.watch_prefix("a/")
            await wait_until(lambda: post.call_count > 2)
        await wait_until(lambda: client.stream_endpoints)
        assert not await watch.get_entries()
