"""The contract of `Store`, on SQLite and on a real etcd."""

import asyncio
import sqlite3
import stat

import pytest

from layerpool.errors import LayerpoolError
from layerpool.store.etcd import EtcdStore
from layerpool.store.etcd_client import EtcdClient, EtcdError, create_external_client
from layerpool.store.etcd_log import CorruptLogError, commit_whole_log, read_log_position
from layerpool.store.interface import Entry
from layerpool.store.sqlite import SqliteStore
from layerpool.store.validation import (
    MAX_COMMIT_BYTES,
    MAX_NESTED_CONDITION_COUNT,
    MAX_NESTED_WRITE_COUNT,
    MAX_OPERATION_COUNT,
    CommitTooLargeError,
)

pytestmark = pytest.mark.multiprocess


async def test_commits_are_atomic_and_conditional(store):
    first = await store.commit({"a/2": b"", "a/1": b"\0\xff", "a/é": b"e", "a0": b"x"})
    assert await store.get("a/1") == Entry(b"\0\xff", first)
    assert await store.get("a/") is None
    assert list(await store.get_prefix("a/")) == ["a/1", "a/2", "a/é"]
    assert await store.get_prefix("a/", 2) == {"a/1": (b"\0\xff", first), "a/2": (b"", first)}
    assert await store.commit({"b": b"1"}, ["a/1"], {"a/1": first, "a/2": 0}) is None
    assert await store.get("b") is None
    second = await store.commit({"b": b"1"}, ["a/1"], {"a/1": first, "b": 0})
    assert await store.get("a/1") is None
    assert await store.commit(deletes=["absent"]) > second > first

    commits = [store.commit({"once": b"%d" % index}, (), {"once": 0}) for index in range(300)]
    [(index, revision)] = [item for item in enumerate(await asyncio.gather(*commits)) if item[1]]
    assert await store.get("once") == (b"%d" % index, revision)

    puts = {f"large/{index:03}": bytes(50_000) for index in range(MAX_OPERATION_COUNT)}
    assert await store.commit(puts, expected_revisions=dict.fromkeys(puts, 0))
    assert await store.commit({f"{key}+": b"" for key in puts})
    assert await store.commit({f"last/{index}": b"" for index in range(9)})
    pages = [page async for page in store.read_pages()]
    assert len(pages) > 1
    assert len(await store.get_prefix("", 258)) == 258
    entries = await store.get_prefix("")
    expected_keys = sorted(entries, key=lambda key: entries[key].revision)
    assert [key for page in pages for key in page] == expected_keys
    with pytest.raises(ValueError, match="127 operations"):
        await store.commit(puts, ["b"], dict.fromkeys(puts, 0))


async def test_commit_with_few_conditions_may_exceed_the_operation_limit_of_etcd(store):
    old_keys = [f"old/{index}" for index in range(200)]
    first = await store.commit(dict.fromkeys(old_keys, b"old"))
    conditions = dict.fromkeys(old_keys[:MAX_NESTED_CONDITION_COUNT], first)
    puts = {f"new/{x}": b"%d" % x for x in range(MAX_NESTED_WRITE_COUNT - len(old_keys))}
    assert await store.commit(puts, old_keys, conditions | {old_keys[0]: 0}) is None
    assert await store.get_prefix("") == dict.fromkeys(old_keys, (b"old", first))
    with pytest.raises(ValueError, match=f"limit {MAX_NESTED_WRITE_COUNT}"):
        await store.commit(puts, [*old_keys, "absent"], conditions)
    with pytest.raises(ValueError, match=f"limit {MAX_OPERATION_COUNT}"):
        await store.commit(puts, old_keys, conditions | {"absent": 0})
    second = await store.commit(puts, old_keys, conditions)
    assert await store.get_prefix("") == {key: (value, second) for key, value in puts.items()}


async def test_keys_end_with_their_lease(store):
    renewed, expiring = await store.grant_lease(5), await store.grant_lease(1)
    await store.commit({"renewed": b""}, lease_id=renewed)
    await store.commit({"expiring": b""}, lease_id=expiring)
    while await store.get("expiring"):
        assert await store.renew_lease(renewed)
        await asyncio.sleep(0.1)
    assert not await store.renew_lease(expiring)
    assert await store.commit({"late": b""}, lease_id=expiring) is None
    assert list(await store.get_prefix("")) == ["renewed"]
    await store.revoke_lease(renewed)
    await store.revoke_lease(renewed)
    assert await store.get_prefix("") == {}


async def test_sqlite_is_private_exclusive_and_versioned(tmp_path):
    path = tmp_path / "store.sqlite"
    async with SqliteStore(path) as store:
        revision = await store.commit({"durable": b"1"})
        lease_id = await store.grant_lease(60)
        await store.commit({"leased": b"1"}, lease_id=lease_id)
        assert {stat.S_IMODE(file.stat().st_mode) for file in tmp_path.iterdir()} == {0o600}
        with pytest.raises(LayerpoolError, match="another process"):
            SqliteStore(path)
    async with SqliteStore(path) as store:
        assert await store.get_prefix("") == {"durable": (b"1", revision)}
        assert not await store.renew_lease(lease_id)
        for index in range(50):
            await store.commit({f"{index}": bytes(500_000)}, [f"{index - 1}"])
    assert path.stat().st_size < 2_000_000
    connection = sqlite3.connect(path)
    connection.execute("PRAGMA user_version = 9")
    connection.close()
    with pytest.raises(LayerpoolError, match="version is 9; expected 2"):
        SqliteStore(path)


async def test_sqlite_erases_deleted_values_from_its_files(tmp_path, monkeypatch):
    async with SqliteStore(tmp_path / "store.sqlite") as store:
        await store.commit({"short": b"prompt", "long": b"prompt" * 10_000, "kept": b"1"})
        await store.commit(deletes=["short", "long"])
        monkeypatch.setattr("layerpool.store.sqlite.WAL_TRUNCATION_INTERVAL_S", 0)
        assert list(await store.get_prefix("")) == ["kept"]
        assert not [path.name for path in tmp_path.iterdir() if b"prompt" in path.read_bytes()]
        assert store._connection.execute("PRAGMA fullfsync").fetchone() == (1,)


async def test_sqlite_snapshot_is_consistent_during_commits(tmp_path, monkeypatch):
    monkeypatch.setattr("layerpool.store.sqlite.WAL_TRUNCATION_INTERVAL_S", 0)
    async with SqliteStore(tmp_path / "store.sqlite") as store:
        for start in (0, 50):
            await store.commit({f"m{start + index}": bytes(100_000) for index in range(50)})
        await store.commit({"a": b"", "z": b""})
        snapshot_task = asyncio.create_task(store.write_snapshot(tmp_path / "snapshot.sqlite"))
        while not snapshot_task.done():
            await store.commit({"a": bytes(5000), "z": bytes(5000)})
        await snapshot_task
    async with SqliteStore(tmp_path / "snapshot.sqlite") as snapshot:
        await snapshot.check_integrity()
        assert len(await snapshot.get_prefix("")) == 102
        assert await snapshot.get("a") == await snapshot.get("z")


async def test_repeated_etcd_attempts_apply_a_commit_once(cluster):
    requests = []

    class ResponseLosingClient(EtcdClient):
        async def post(self, endpoint, path, body):
            response = await super().post(endpoint, path, body)
            if body not in requests:
                requests.append(body)
                raise EtcdError("the response was lost")
            return response

    client = ResponseLosingClient(lambda: [cluster.get_url(0)], cluster.context)
    cluster.clients.append(client)
    store = EtcdStore(client, cluster.authority.pool_id)
    revision = await store.commit({"key": b"1"}, expected_revisions={"key": 0})
    assert await cluster.store.get("key") == (b"1", revision)
    assert await store.commit({"key": b"2"}, expected_revisions={"key": 0}) is None
    await store.commit({"key": b"3"})
    await cluster.store.commit(deletes=["key"])
    for request in requests:  # as from a frozen member that resumes
        await cluster.client.call("kv/txn", request)
    assert await cluster.store.get("key") is None


@pytest.mark.parametrize(("is_request_lost", "expected_count"), [(False, 1), (True, 2)])
async def test_values_are_sent_again_only_if_etcd_lacks_them(
    cluster, is_request_lost, expected_count
):
    value, copies = bytes(100_000), []

    class SilentClient(EtcdClient):
        async def post(self, endpoint, path, body):
            if len(str(body)) > len(value):
                copies.append(body)
                if len(copies) == 1:
                    if not is_request_lost:
                        await super().post(endpoint, path, body)
                    await asyncio.Future()
            return await super().post(endpoint, path, body)

    cluster.clients.append(SilentClient(lambda: [cluster.get_url(0)], cluster.context))
    store = EtcdStore(cluster.clients[-1], cluster.authority.pool_id)
    revision = await store.commit({"key": value}, expected_revisions={"key": 0})
    assert await cluster.store.get("key") == (value, revision)
    assert len(copies) == expected_count


async def test_etcd_restarts_after_the_largest_commit(cluster):
    value = b"x" * (MAX_COMMIT_BYTES - len("key"))
    with pytest.raises(CommitTooLargeError, match=f"limit {MAX_COMMIT_BYTES}"):
        await cluster.store.commit({"key": value + b"x"})
    revision = await cluster.store.commit({"key": value})
    cluster.kill_nodes(0)
    await cluster.start_voters(0)
    assert await cluster.store.get("key") == (value, revision)


async def test_etcd_log_tolerates_a_torn_tail_but_not_corruption(cluster):
    await cluster.store.commit({"key": b"value" * 1000})
    last_index = int((await cluster.client.call("maintenance/status", {}))["raftIndex"])
    await cluster.store.commit({"torn": b"torn" * 1000})
    cluster.kill_nodes(0)
    directory = cluster.get_directory(0) / "etcd"
    assert read_log_position(directory).entry_index == last_index + 1
    [path] = directory.glob("member/wal/*.wal")
    content = path.read_bytes()[:100_000]
    path.write_bytes(content[: content.index(b"torntorn") + 100] + bytes(10_000))
    assert read_log_position(directory).entry_index == last_index
    commit_whole_log(directory)
    assert read_log_position(directory).entry_index == last_index
    path.write_bytes(content.replace(b"valuevalue", b"valuevalve", 1))
    with pytest.raises(CorruptLogError, match="invalid record"):
        read_log_position(directory)


async def test_write_is_not_sent_to_another_etcd_cluster(monkeypatch):
    first_url, second_url = "http://127.0.0.1:1", "http://127.0.0.1:2"
    cluster_ids = {first_url: "1", second_url: "2"}

    async def post(self, endpoint, path, *arguments):
        if endpoint not in cluster_ids:
            raise EtcdError("connection refused")
        assert endpoint == first_url or path == "cluster/member/list"
        return {"header": {"cluster_id": cluster_ids[endpoint]}}

    monkeypatch.setattr(EtcdClient, "post", post)
    store = EtcdStore(create_external_client([first_url, second_url], None, None, None), "test")
    await store.grant_lease(3)
    del cluster_ids[first_url]
    with pytest.raises(LayerpoolError, match="is in etcd cluster 2, not in 1"):
        await store.grant_lease(3)
    await store.close()


@pytest.mark.parametrize("endpoint", ["http://192.0.2.1:2379", "127.0.0.1:2379", "https://"])
def test_insecure_or_malformed_etcd_endpoint_is_refused(endpoint):
    with pytest.raises(LayerpoolError, match="must be https"):
        create_external_client([endpoint], None, None, None)
