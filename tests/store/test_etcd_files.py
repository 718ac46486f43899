"""The readers of etcd's log and database, on files that etcd wrote."""

import asyncio
import shutil

import pytest

from layerpool.store import etcd_log
from layerpool.store.etcd_database import CorruptDatabaseError, compare_databases, read_database
from layerpool.store.etcd_log import fork_log, read_log_tail
from tests.coordinator.cluster import Cluster, flip_database_bit


@pytest.fixture
async def cluster(tmp_path):
    cluster = Cluster(tmp_path)
    try:
        await cluster.create_pool(1)
        yield cluster
    finally:
        await cluster.close()


async def copy_flushed_directory(cluster, name):
    revision = await cluster.store.commit({"flush": b""})
    while True:
        await asyncio.sleep(0.1)
        cluster.save_disk(0)
        directory = (cluster.directory / "saved-0").rename(cluster.directory / name) / "etcd"
        if read_database(directory, ()).revision >= revision:
            return directory
        shutil.rmtree(directory.parent)


async def test_each_fork_has_a_new_cluster_id_and_valid_checksums(cluster):
    cluster.kill_nodes(0)
    directory = cluster.get_directory(0) / "etcd"
    [path] = directory.glob("member/wal/*.wal")
    path.write_bytes(path.read_bytes()[:200_000])
    cluster_id = read_log_tail(directory).cluster_id
    for _ in range(200):
        fork_log(directory)
        previous_id, cluster_id = cluster_id, read_log_tail(directory).cluster_id
        assert previous_id != cluster_id < 2**64


async def test_log_ends_in_the_previous_file_if_the_last_has_only_a_snapshot(cluster):
    """etcd records a snapshot of an earlier entry, possibly just after it has begun a new file."""
    await cluster.store.commit({"key": b"value"})
    cluster.kill_nodes(0)
    directory = cluster.get_directory(0) / "etcd"
    tail = read_log_tail(directory)
    term, entry_index = position = tail.position
    path = directory / f"member/wal/{1:016x}-{entry_index + 1:016x}.wal"
    path.write_bytes(bytes(4096))
    tail.end_offset = 0
    etcd_log._append_record(path, tail, etcd_log._CRC_RECORD, b"")
    snapshot = etcd_log._encode_fields(entry_index - 2, term)
    etcd_log._append_record(path, tail, etcd_log._SNAPSHOT_RECORD, snapshot)
    assert read_log_tail(directory).position == position
    assert etcd_log.commit_whole_log(directory).position == position


async def test_flipped_bit_is_found_by_the_log_or_by_two_other_databases(cluster):
    await cluster.store.commit({"key": b"original", "deleted": b"1", "changed": b"1"})
    directory = await copy_flushed_directory(cluster, "lagging")
    lagging = read_database(directory, ())
    flip_database_bit(directory, b"original")
    with pytest.raises(CorruptDatabaseError, match="is not in the log"):
        read_database(directory, read_log_tail(directory).recent_requests)

    revision = await cluster.store.commit({"changed": b"2" * 100_000}, ["deleted"])
    await cluster.client.call("kv/compaction", {"revision": revision, "physical": True})
    directory = await copy_flushed_directory(cluster, "compacted")
    requests = read_log_tail(directory).recent_requests
    intact, verified = read_database(directory, ()), read_database(directory, requests)
    assert compare_databases({"a": lagging, "b": intact}) == (set(), set())

    flip_database_bit(directory, b"original")
    damaged = read_database(directory, requests)  # the compaction has deleted the commit's marker
    assert compare_databases({"b": intact, "c": damaged, "d": damaged}) == ({"c", "d"}, set())
    damaged.records = [record._replace(is_corrupt=False) for record in damaged.records]
    assert compare_databases({"a": lagging, "b": intact, "c": damaged}) == ({"c"}, set())
    assert compare_databases({"b": verified, "c": damaged}) == ({"c"}, set())
    assert compare_databases({"b": intact, "c": damaged}) == (set(), {"b", "c"})


async def test_late_retry_of_a_commit_does_not_make_a_database_corrupt(cluster):
    """The log's last file begins after `second`, and holds a repeated attempt of `first`."""
    for key in ("first", "second", "third"):
        await cluster.store.commit({key: b"value"})
    directory = await copy_flushed_directory(cluster, "copy")
    requests = [item for item in read_log_tail(directory).recent_requests if b"second" not in item]
    assert read_database(directory, requests).revision == read_database(directory, ()).revision
