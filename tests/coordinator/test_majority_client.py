"""The store's client on real members, with the enrolled coordinators that each test states."""

import pytest

from layerpool.coordinator.storage.etcd.admin import EtcdAdmin
from layerpool.coordinator.storage.etcd.majority import MajorityClient
from layerpool.store.etcd import EtcdStore
from layerpool.store.etcd_client import EtcdClient
from layerpool.store.interface import StoreUnavailableError


async def create_store(cluster, enrolled_names):
    """Its view of the members stays as it is now."""
    membership = await EtcdAdmin(cluster.client).get_membership(cluster.get_url(0))
    client = MajorityClient(
        lambda: [cluster.get_url(0)], cluster.context, lambda: membership, lambda: enrolled_names
    )
    cluster.clients.append(client)
    return EtcdStore(client, cluster.authority.pool_id)


async def test_quorum_of_etcd_is_not_enough_while_coordinators_rejoin(cluster):
    await cluster.create_pool(3)
    await cluster.create_client([0]).call("kv/range", {"key": "AA=="})
    store = await create_store(cluster, ["c0", "c1", "c2", "c3", "c4"])
    assert await store.commit({"key": b"on three of five"})
    cluster.kill_nodes(2)
    assert await cluster.store.commit({"key": b"etcd has its quorum"})
    with pytest.raises(StoreUnavailableError, match="only 2 of 5"):
        await store.commit({"key": b"on two of five"})
    with pytest.raises(StoreUnavailableError, match="only 2 of 5"):
        await store.grant_lease(60)


async def test_lone_member_confirms_a_write_by_a_read(cluster, monkeypatch):
    """Before 3.4.21 and 3.5.5, only that read waits until a lone etcd has synced its log."""
    await cluster.create_pool(1)
    store = await create_store(cluster, ["c0"])
    post, paths = EtcdClient.post, []

    async def record_response(client, endpoint, path, *arguments):
        response = await post(client, endpoint, path, *arguments)
        paths.append(path)
        return response

    monkeypatch.setattr(EtcdClient, "post", record_response)
    assert await store.commit({"key": b"value"})
    assert paths[-2:] == ["kv/txn", "kv/range"]


async def test_no_request_reaches_another_cluster_at_a_known_endpoint(cluster):
    await cluster.create_pool(1)
    store = await create_store(cluster, ["c0"])
    assert await store.commit({"key": b"first cluster"})
    cluster.kill_nodes(0)
    await cluster.start_voters(0)
    with pytest.raises(StoreUnavailableError, match="is in etcd cluster"):
        await store.commit({"key": b"second cluster"})
    assert (await cluster.store.get("key")).value == b"first cluster"
