"""Faults of coordinators with real etcd members. Every acknowledged write must survive."""

import asyncio
import ssl

import psutil
import pytest

from layerpool.coordinator.commands import call_local_coordinator
from layerpool.coordinator.identity.access import RevokeNode
from layerpool.coordinator.storage.etcd.member import LAG_TIMEOUT_S, QUORUM_LOSS_TIMEOUT_S
from layerpool.security.authority import create_identity
from layerpool.security.credentials import issue_credentials
from layerpool.store.etcd import EtcdStore
from layerpool.store.etcd_client import EtcdClient, EtcdError
from layerpool.store.interface import StoreUnavailableError
from tests.coordinator.cluster import RecordingWriter, suspend_processes, wait_until

ALL_NAMES = ["c0", "c1", "c2"]


async def test_member_rejoins_with_kept_old_or_empty_disk(cluster):
    cluster.etcd_options = {"snapshot-count": 100}
    await cluster.create_pool(3)
    assert await cluster.get_voter_names() == ALL_NAMES
    cluster.save_disk(1)
    async with RecordingWriter(cluster.store) as writer:
        # The token names only the first coordinator, which learns of the others from beacons.
        for index, disk in [(0, "empty"), (1, "old"), (2, "kept")]:
            cluster.kill_nodes(index)
            await writer.wait_for_writes()
            cluster.replace_disk(index, disk)
            await cluster.start_voters(index)
            await writer.check_writes(
                EtcdStore(cluster.create_client([index]), cluster.authority.pool_id)
            )
            assert await cluster.get_voter_names() == ALL_NAMES


async def test_lagging_member_is_replaced_unless_the_quorum_needs_it(cluster):
    await cluster.create_pool(3)
    flag_path, processes = cluster.get_directory(2) / "reads-blocked", cluster.get_process_tree(2)
    async with RecordingWriter(cluster.store) as writer:
        cluster.kill_nodes(1)
        flag_path.touch()
        await asyncio.sleep(QUORUM_LOSS_TIMEOUT_S + LAG_TIMEOUT_S + 3)
        assert cluster.get_process_tree(2) == processes
        await cluster.start_voters(1)
        await cluster.wait_for_output(2, "does not catch up")
        flag_path.unlink()
        await wait_until(lambda: cluster.read_log(2).count("caught up and votes") == 2)
        await writer.check_writes(EtcdStore(cluster.create_client([2]), cluster.authority.pool_id))
    assert await cluster.get_voter_names() == ALL_NAMES


async def test_old_disk_does_not_form_a_quorum_with_a_lagging_member(cluster):
    await cluster.create_pool(3)
    cluster.save_disk(1)
    async with RecordingWriter(cluster.store) as writer:
        cluster.kill_nodes(0)
        await writer.wait_for_writes()
        await writer.wait_for_writes()
        cluster.kill_nodes(1, 2)
        cluster.replace_disk(1, "old")  # only c2 now holds the latest writes
        cluster.start_node(0)
        cluster.start_node(1)
        for index in (0, 1):
            await cluster.wait_for_output(index, "waiting for coordinators: c2")
        with pytest.raises(StoreUnavailableError):
            await cluster.store.get("key")
        await cluster.start_voters(2)
        for index in (0, 1):
            await cluster.wait_for_output(index, "voting\n")
        await writer.check_writes()
        assert await cluster.get_voter_names() == ALL_NAMES


async def test_pool_recovers_from_the_loss_of_all_or_most_members(cluster):
    cluster.etcd_options = {"snapshot-count": 100}
    await cluster.create_pool(3)
    async with RecordingWriter(cluster.store) as writer:
        for indexes, disk in [((0, 1, 2), "kept"), ((0, 1), "empty")]:
            cluster.kill_nodes(*indexes)
            for index in indexes:
                cluster.replace_disk(index, disk)
            await cluster.start_voters(*indexes)
            await writer.check_writes()
        while await cluster.get_voter_names() != ALL_NAMES:  # the survivor may rejoin last
            await writer.wait_for_writes()


async def test_write_just_before_all_members_die_survives(cluster):
    """Its commit index is on no disk yet, and the members have not flushed their databases."""
    await cluster.create_pool(3)
    processes = [process for index in range(3) for process in cluster.get_process_tree(index)]
    revision = await cluster.store.commit({"last": b"value"})
    for process in reversed(processes):
        process.kill()
    cluster.kill_nodes(0, 1, 2)
    await cluster.start_voters(0, 1, 2)
    assert await cluster.store.get("last") == (b"value", revision)


async def test_lost_coordinator_is_abandoned_and_revoked(cluster):
    await cluster.create_pool(3)
    async with RecordingWriter(cluster.store) as writer:
        cluster.kill_nodes(0, 1, 2)
        for index in (0, 1):
            cluster.start_node(index, lost_coordinators=["c2"])
        for index in (0, 1):
            await cluster.wait_for_output(index, "voting\n")
        await writer.check_writes()
        cluster.start_node(2)
        await cluster.wait_for_output(2, "recovered etcd without this coordinator's log")
        cluster.kill_nodes(2)

        await call_local_coordinator(cluster.get_directory(0), RevokeNode("c2"), object)
        policy_path = cluster.get_directory(1) / "policy.json"
        await wait_until(lambda: '"c2": 2' in policy_path.read_text())
        cluster.kill_nodes(0, 1)
        await cluster.start_voters(0, 1)
        await writer.check_writes()


async def test_frozen_leader_neither_blocks_nor_falsely_renews_leases(cluster):
    await cluster.create_pool(3)
    store = cluster.store
    leader = await cluster.find_leader()
    others = [index for index in range(3) if index != leader]
    store_at_leader = EtcdStore(cluster.create_client([leader]), cluster.authority.pool_id)
    lease_id = await store.grant_lease(60)
    assert await store_at_leader.renew_lease(lease_id)

    followers = [process for index in others for process in cluster.get_process_tree(index)]
    suspend_processes(followers)
    with pytest.raises(StoreUnavailableError):
        await store_at_leader.renew_lease(lease_id)
    for process in followers:
        process.resume()

    async with RecordingWriter(store) as writer:
        frozen_processes = cluster.get_process_tree(await cluster.find_leader())
        for process in frozen_processes:
            process.suspend()
        await writer.wait_for_writes()
        assert await store.renew_lease(lease_id)
        await store.revoke_lease(lease_id)
        for process in frozen_processes:
            process.resume()
        assert not await store_at_leader.renew_lease(lease_id)
        await writer.check_writes()


async def test_etcd_is_private_restarted_and_ends_with_its_coordinator(cluster, tmp_path):
    await cluster.create_pool(2)
    identity = create_identity("desk", "worker", "token")
    issue_credentials(tmp_path, cluster.authority, identity)
    for has_certificate in (False, True):
        context = ssl.create_default_context(cadata=cluster.authority.etcd.certificate_pem)
        if has_certificate:
            context.load_cert_chain(tmp_path / "node.pem")
        cluster.clients.append(client := EtcdClient(list, context))
        for offset in (2, 3):
            # The TLS alert is "bad certificate" in etcd 3.4, and "unknown ca" in 3.5.
            pattern = r"(?i)certificate|unknown ca|disconnected|reset|pipe"
            with pytest.raises(EtcdError, match=pattern):
                url = f"https://127.0.0.1:{cluster.get_port(0) + offset}"
                await client.post(url, "kv/range", {"key": "AA=="})

    async with RecordingWriter(cluster.store) as writer:
        cluster.get_process_tree(1)[1].kill()
        await asyncio.sleep(0.5)
        await writer.check_writes()

    await wait_until(lambda: len(cluster.get_process_tree(0)) == 2, cluster.format_logs)
    parent, etcd = cluster.get_process_tree(0)
    parent.kill()
    await wait_until(lambda: not etcd.is_running() or etcd.status() == psutil.STATUS_ZOMBIE)


async def test_suspended_etcd_is_replaced_although_the_quorum_needs_it(cluster):
    await cluster.create_pool(2)
    async with RecordingWriter(cluster.store) as writer:
        etcd = cluster.get_process_tree(1)[1]
        etcd.suspend()
        await wait_until(lambda: not etcd.is_running(), cluster.format_logs)
        await writer.check_writes()


async def test_member_with_empty_disk_does_not_found_a_second_pool(cluster):
    await cluster.create_pool(2)
    cluster.kill_nodes(0)
    cluster.replace_disk(0, "empty")
    cluster.start_node(0, join=None)
    await cluster.wait_for_output(0, "pass --join")
    assert not (cluster.get_directory(0) / "coordinator.json").exists()
