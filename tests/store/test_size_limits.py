"""Large values neither fill a store nor multiply the bytes that its reads transfer."""

import asyncio
import shutil

import msgspec
import pytest

from layerpool.coordinator.storage.store_copy import copy_entries
from layerpool.store.etcd import EtcdStore
from layerpool.store.etcd_client import EtcdClient
from layerpool.store.interface import StoreUnavailableError
from layerpool.store.sqlite import SqliteStore
from tests.coordinator.cluster import Cluster

pytestmark = pytest.mark.multiprocess

VALUE = bytes(1_000_000)
KEYS = [f"large/{index:02}" for index in range(40)]


class MeasuringClient(EtcdClient):
    def __init__(self, cluster):
        super().__init__(lambda: [cluster.get_url(0)], cluster.context)
        cluster.clients.append(self)
        self.delay_s = 0
        self.request_count = self.max_response_bytes = 0

    async def post(self, *arguments):
        self.request_count += 1
        response = await super().post(*arguments)
        await asyncio.sleep(self.delay_s)
        self.max_response_bytes = max(self.max_response_bytes, len(msgspec.json.encode(response)))
        return response


@pytest.fixture
async def cluster(tmp_path):
    cluster = Cluster(tmp_path)
    yield cluster
    await cluster.close()


async def test_reads_of_large_values_are_split_and_not_repeated(cluster):
    await cluster.create_pool(1)
    client = MeasuringClient(cluster)
    store = EtcdStore(client, "test")
    for key in KEYS:
        await store.commit({key: VALUE})
    assert [key async for page in store.read_pages() for key in page] == KEYS
    absent_keys = [f"absent/{index}" for index in range(500)]
    entries = await asyncio.gather(*map(store.get, absent_keys + KEYS))
    assert [entry.value for entry in entries if entry] == [VALUE] * len(KEYS)
    assert client.max_response_bytes < 8 * len(VALUE)

    client.delay_s, client.request_count = 60, 0
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(store.get(KEYS[0]), 0.6)
    assert client.request_count == 1
    await store.close()


async def test_copy_is_consistent_across_a_compaction(cluster, tmp_path):
    await cluster.create_pool(1)
    store = EtcdStore(cluster.client, "test")
    for start in (0, 100, 200):
        await store.commit({f"{start + index:03}": b"old" for index in range(100)})

    async def read_pages_with_compaction():
        pages = store.read_pages()
        yield await anext(pages)
        revision = await store.commit({"000": b"new", "299": b"new", "0": b"new"}, ["001", "298"])
        await cluster.client.call("kv/compaction", {"revision": revision})
        async for page in pages:
            yield page

    async with SqliteStore(tmp_path / "copy.sqlite") as copy:
        await copy_entries(read_pages_with_compaction(), copy)
        actual, expected = await copy.get_prefix(""), await store.get_prefix("")
    assert {k: e.value for k, e in actual.items()} == {k: e.value for k, e in expected.items()}


async def test_sqlite_refuses_requests_before_its_disk_is_full(tmp_path, monkeypatch):
    usage = shutil.disk_usage(tmp_path)._replace(free=10 * len(VALUE))
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    monkeypatch.setattr("layerpool.store.sqlite.MEASUREMENT_INTERVAL_S", 0)
    async with SqliteStore(tmp_path / "store.sqlite") as store:
        with pytest.raises(StoreUnavailableError, match=r"the store is full.*free space"):
            for key in KEYS[:10]:
                store.reserve_space(len(VALUE))
                await store.commit({key: VALUE})
        store.reserve_space(1000)
        await store.commit(deletes=KEYS)
        store.reserve_space(len(VALUE))


async def test_copy_batches_small_values_and_splits_a_failed_batch(cluster, monkeypatch):
    await cluster.create_pool(1)
    client = MeasuringClient(cluster)
    store = EtcdStore(client, "test")
    small_keys = [f"small/{index:04}" for index in range(1000)]
    for start in range(0, len(small_keys), 100):
        await store.commit(dict.fromkeys(small_keys[start : start + 100], b"1"))
    for key in KEYS:
        await store.commit({key: VALUE})
    batch_sizes = []

    async def read_few_large_values(keys, revision, read_keys=store._read_keys):
        batch_sizes.append(len(keys))
        if len({*keys} & {*KEYS}) > 4:
            raise StoreUnavailableError("timeout")
        return await read_keys(keys, revision)

    monkeypatch.setattr(store, "_read_keys", read_few_large_values)
    assert [key async for page in store.read_pages() for key in page] == small_keys + KEYS
    assert len(batch_sizes) < 60
