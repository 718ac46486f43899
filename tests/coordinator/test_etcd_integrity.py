"""Damage to the database of a running etcd member is neither returned nor kept."""

import asyncio

import pytest

from layerpool.migrations.schema import SCHEMA_KEY
from layerpool.store.etcd import EtcdStore
from layerpool.store.etcd_client import CorruptValueError, encode_base64
from layerpool.store.etcd_value import decode_value, encode_value
from tests.coordinator.cluster import flip_database_bit, wait_until
from tests.coordinator.test_etcd_recovery import commit_on_all_members


def create_store(cluster, *indexes):
    return EtcdStore(cluster.create_client(indexes), cluster.authority.pool_id)


async def commit_to_database_files(cluster, entries):
    await commit_on_all_members(cluster, entries)
    await commit_on_all_members(cluster, {"later": b"1"})  # etcd 3.5 caches the latest writes


def test_each_flipped_bit_of_a_key_or_value_is_detected():
    record = b"key" + encode_value(b"key", b"value")
    assert decode_value(record[:3], record[3:]) == b"value"
    for index in range(8 * len(record)):
        damaged = (int.from_bytes(record) ^ 1 << index).to_bytes(len(record))
        assert decode_value(damaged[:3], damaged[3:]) is None
    for legacy_value in (b"", b"1", b'{"version": 1}'):
        assert decode_value(b"key", legacy_value) == legacy_value


async def test_corrupt_value_fails_only_its_own_reads(cluster):
    await cluster.create_pool(1)
    await commit_to_database_files(cluster, {"damaged": b"original", "intact": b"1"})
    flip_database_bit(cluster.get_directory(0) / "etcd", b"original")
    reads = map(cluster.store.get, ("damaged", "intact"))
    error, entry = await asyncio.gather(*reads, return_exceptions=True)
    assert isinstance(error, CorruptValueError) and entry.value == b"1"
    with pytest.raises(CorruptValueError, match=r"damaged.*restore a backup"):
        await cluster.store.get_prefix("")


async def test_copy_omits_no_key_that_damage_has_turned_into_another(cluster):
    await cluster.create_pool(1)
    await commit_to_database_files(cluster, {"b-name": b"1", "c-name": b"2"})
    flip_database_bit(cluster.get_directory(0) / "etcd", b"c-name")
    with pytest.raises(CorruptValueError):
        await anext(cluster.store.read_pages())


@pytest.mark.parametrize("node_count", [2, 3])
async def test_damaged_member_is_bypassed_and_replaced(cluster, node_count):
    await cluster.create_pool(node_count)
    await commit_to_database_files(cluster, {"key": b"original"})
    flip_database_bit(cluster.get_directory(1) / "etcd", b"original")
    assert (await create_store(cluster, 1, 0).get("key")).value == b"original"
    await cluster.wait_for_output(1, "the etcd database is damaged")
    await wait_until(lambda: cluster.read_log(1).count("and votes") == 2, cluster.format_logs)
    assert (await create_store(cluster, 1).get("key")).value == b"original"
    assert cluster.format_logs().count("the etcd database is damaged") == 1


async def test_damage_that_no_checksum_covers_is_outvoted(cluster):
    await cluster.create_pool(3)
    put = {"key": encode_base64(b"unchecked"), "value": encode_base64(b"original")}
    await cluster.client.call("kv/put", put)
    await commit_to_database_files(cluster, {"key": b"1"})
    flip_database_bit(cluster.get_directory(1) / "etcd", b"original")
    await wait_until(lambda: cluster.read_log(1).count("and votes") == 2, cluster.format_logs)
    response = await cluster.create_client([1]).call("kv/range", {"key": put["key"]})
    assert response["kvs"][0]["value"] == put["value"]


async def test_api_key_of_an_earlier_release_gets_a_checksum(cluster):
    await cluster.create_pool(1)
    key = f"{cluster.store.key_prefix}data/keys/legacy".encode()
    put = {"key": encode_base64(key), "value": encode_base64(b"original")}
    await cluster.client.call("kv/put", put)
    legacy_entry = await cluster.store.get("keys/legacy")
    assert legacy_entry.value == b"original"
    await cluster.store.commit(deletes=[SCHEMA_KEY])
    cluster.kill_nodes(0)
    await cluster.start_voters(0)
    async with asyncio.timeout(30):
        while (entry := await cluster.store.get("keys/legacy")) == legacy_entry:
            await asyncio.sleep(0.1)
    assert entry.value == b"original"
    await commit_to_database_files(cluster, {"key": b"1"})
    flip_database_bit(cluster.get_directory(0) / "etcd", b"original")
    with pytest.raises(CorruptValueError):
        await cluster.store.get("keys/legacy")
