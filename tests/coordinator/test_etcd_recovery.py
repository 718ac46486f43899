"""Second faults during and after a recovery or a join, on real etcd members."""

import asyncio
import contextlib
import itertools
import json
import re
import shutil
import signal

import msgspec
import pytest

from layerpool.coordinator.administration.backup import restore_backup, write_backup
from layerpool.coordinator.commands import call_local_coordinator
from layerpool.coordinator.identity.access import CreateToken, RevokeNode
from layerpool.coordinator.storage.etcd.member import CHECK_INTERVAL_S, PEER_POLL_INTERVAL_S
from layerpool.coordinator.storage.etcd.peer_list import MEMBER_FILE_NAME, MemberFile
from layerpool.coordinator.storage.etcd.process import find_etcd_binary
from layerpool.coordinator.storage.policy import POLICY_KEY, PoolPolicy
from layerpool.errors import LayerpoolError
from layerpool.security.files import read_document
from layerpool.security.rpc import CoordinatorUnavailableError
from tests.coordinator.cluster import flip_database_bit, suspend_processes, wait_until
from tests.coordinator.test_etcd_version import write_script


async def write_through_node(cluster, index):
    """Return whether the coordinator's own store client acknowledges a write."""
    try:
        await call_local_coordinator(cluster.get_directory(index), CreateToken("worker", "x"), str)
    except CoordinatorUnavailableError:
        return False
    return True


@contextlib.contextmanager
def wrap_learner(tmp_path, command):
    """Nodes that start in the block run the shell `command` before etcd starts as a learner."""
    script = f'[ "$ETCD_INITIAL_CLUSTER_STATE" = existing ] && {{ {command}; }}\n'
    write_script(tmp_path / "etcd-wrapper", f'{script}exec {find_etcd_binary()} "$@"')
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("LAYERPOOL_ETCD", str(tmp_path / "etcd-wrapper"))
        yield


def read_peers(cluster, index):
    return read_document(cluster.get_directory(index) / MEMBER_FILE_NAME, MemberFile).peers


async def commit_on_all_members(cluster, entries):
    await cluster.store.commit(entries)
    for index in cluster.processes:
        client = cluster.create_client([index])
        await client.call("kv/range", {"key": "AA=="})
        await client.call("maintenance/hash", {})  # flushes the database


async def test_source_of_a_recovery_acknowledges_nothing_alone(cluster, tmp_path):
    await cluster.create_pool(3)
    cluster.kill_nodes(0, 1, 2)
    with wrap_learner(tmp_path, f"[ -e {tmp_path}/allowed ] || exit 1"):
        for index in range(3):
            cluster.start_node(index)
    await wait_until(lambda: "the learner exited" in cluster.format_logs(), cluster.format_logs)
    [source] = [index for index in range(3) if "recovering etcd" in cluster.read_log(index)]
    assert not await write_through_node(cluster, source)
    (tmp_path / "allowed").touch()
    await cluster.wait_for_output(source, "voting\n")
    assert await write_through_node(cluster, source)


async def test_log_from_before_a_restore_never_wins(cluster, tmp_path):
    await cluster.create_pool(2)
    cluster.kill_nodes(0, 1)
    await cluster.start_voters(0, 1)  # raises the generation
    await write_backup(cluster.get_directory(0), tmp_path / "pool.backup")
    cluster.kill_nodes(0, 1)
    cluster.replace_disk(0, "empty")
    await restore_backup(tmp_path / "pool.backup", cluster.get_directory(0))
    await cluster.start_voters(0)
    await cluster.store.commit({"key": b"after the restore"})
    cluster.start_node(1)
    await cluster.wait_for_output(1, "this coordinator")  # reports the conflict
    cluster.kill_nodes(0)
    await cluster.start_voters(0)
    assert await cluster.store.get("key") is not None
    assert list(cluster.get_directory(1).glob("etcd/member/wal/*.wal"))


async def test_lost_coordinator_option_applies_to_one_recovery(cluster):
    await cluster.create_pool(2)
    cluster.kill_nodes(0, 1)
    cluster.start_node(0, lost_coordinators=["c1"])
    await cluster.wait_for_output(0, "voting\n")
    cluster.replace_disk(1, "empty")
    await cluster.start_voters(1)
    cluster.kill_nodes(1)
    await cluster.wait_for_output(0, "waiting for coordinators: c1")
    cluster.kill_nodes(0)
    cluster.start_node(0, lost_coordinators=["c1"])  # as from a service unit that still has it
    await cluster.wait_for_output(0, "ignoring --lost-coordinator c1")
    assert not await write_through_node(cluster, 0)


@pytest.mark.parametrize("damage", ["flipped bit", "zeroed meta pages"])
async def test_damaged_database_is_replaced_in_a_recovery(cluster, damage):
    cluster.etcd_options = {"snapshot-count": 5}  # so that a learner receives the database
    await cluster.create_pool(3)
    await cluster.store.commit({"key": b"original"})
    for index in range(12):
        await commit_on_all_members(cluster, {"other": b"%d" % index})
    cluster.kill_nodes(0, 1, 2)
    directory = cluster.get_directory(2) / "etcd"  # the source among equal logs
    if damage == "flipped bit":
        flip_database_bit(directory, b"original")
    else:
        with (directory / "member/snap/db").open("r+b") as file:
            file.write(bytes(8192))
    await cluster.start_voters(0, 1, 2)
    assert (await cluster.store.get("key")).value == b"original"
    assert not list(cluster.directory.glob("*/etcd.retained-*"))


async def test_rejoin_does_not_copy_the_damaged_database_of_the_leader(cluster):
    cluster.etcd_options = {"snapshot-count": 5}
    await cluster.create_pool(3)
    await cluster.store.commit({"key": b"original"})
    for index in range(12):
        await commit_on_all_members(cluster, {"other": b"%d" % index})
    cluster.kill_nodes(0, 1, 2)
    await cluster.start_voters(0, 1, 2)  # the entry of the key is now in no member's memory
    leader = await cluster.find_leader()
    follower = (leader + 1) % 3
    flip_database_bit(cluster.get_directory(leader) / "etcd", b"original")
    cluster.kill_nodes(follower)
    await cluster.start_voters(follower)
    assert b"original" in (cluster.get_directory(follower) / "etcd/member/snap/db").read_bytes()


async def test_suspended_learner_is_replaced(cluster, tmp_path):
    await cluster.create_pool(1)
    with wrap_learner(tmp_path, f"mkdir {tmp_path}/suspended 2>/dev/null && kill -STOP $$"):
        await cluster.start_voters(1)
    assert (tmp_path / "suspended").exists()


async def test_failed_join_blocks_no_restart_and_can_be_revoked(cluster, tmp_path):
    await cluster.create_pool(1)
    with wrap_learner(tmp_path, "exit 1"):
        cluster.start_node(1)
    await cluster.wait_for_output(1, "the learner exited")
    cluster.kill_nodes(0, 1)
    await cluster.start_voters(0)
    assert await call_local_coordinator(cluster.get_directory(0), RevokeNode("c1"), bool)


async def test_lone_coordinator_serves_after_a_second_dies_before_its_first_vote(cluster):
    await cluster.create_pool(1)
    for step_count in itertools.count(1):
        cluster.start_node(1, kill_step_count=step_count)
        await wait_until(lambda: cluster.processes[1].poll())
        if "c1" in read_peers(cluster, 0):
            break
    async with asyncio.timeout(30):
        while not await write_through_node(cluster, 0):
            pass
    await cluster.start_voters(1)
    cluster.kill_nodes(1)  # it has voted, so it counts again
    assert not await write_through_node(cluster, 0)


async def test_coordinator_with_unreadable_disk_is_named_and_can_be_left_out(cluster):
    await cluster.create_pool(2)
    cluster.kill_nodes(0, 1)
    [path] = cluster.get_directory(1).glob("etcd/member/wal/*.wal")
    path.unlink()
    path.mkdir()  # each read raises an OSError
    cluster.start_node(0)
    cluster.start_node(1)
    await cluster.wait_for_output(0, "waiting for coordinators: c1, whose")
    cluster.kill_nodes(0)
    cluster.start_node(0, lost_coordinators=["c1"])
    await cluster.wait_for_output(0, "voting\n")


def start_node_without_space(cluster, index, tmp_path):
    start_failing_node(cluster, index, tmp_path, "no space left on device")


def start_failing_node(cluster, index, tmp_path, message):
    error = json.dumps({"level": "fatal", "msg": message})
    script = f"[ $# = 1 ] && exec {find_etcd_binary()} --version; echo '{error}' >&2"
    write_script(tmp_path / "etcd-stub", script)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("LAYERPOOL_ETCD", str(tmp_path / "etcd-stub"))
        cluster.start_node(index)


async def test_member_that_cannot_start_yields_to_an_equal_log(cluster, tmp_path):
    await cluster.create_pool(3)
    await commit_on_all_members(cluster, {"key": b"value"})
    cluster.kill_nodes(0, 1, 2)
    start_node_without_space(cluster, 2, tmp_path)
    await cluster.start_voters(0, 1)
    assert (await cluster.store.get("key")).value == b"value"


async def test_newest_log_on_a_full_disk_is_recovered_by_the_others(cluster, tmp_path):
    await create_unequal_logs(cluster)
    start_node_without_space(cluster, 2, tmp_path)
    cluster.start_node(0)
    cluster.start_node(1)
    await cluster.wait_for_output(2, "no space left on device")
    await asyncio.wait_for(cluster.wait_for_output(0, "voting\n"), 15)
    assert (await cluster.store.get("key")).value == b"value"


async def test_downloaded_log_is_durable_before_a_member_joins(cluster, tmp_path):
    """A joining member may delete its own data, because the executor has the newest log."""
    await create_unequal_logs(cluster)
    for index in (0, 2):
        start_node_without_space(cluster, index, tmp_path / f"c{index}")
    cluster.start_node(1)
    await cluster.wait_for_output(0, "the learner exited")
    cluster.kill_nodes(0, 1, 2)
    cluster.replace_disk(2, "empty")
    await cluster.start_voters(0, 1, 2)
    assert await cluster.store.get("key") is not None


async def create_unequal_logs(cluster):
    """Stop all nodes. Only the log of c2 has the entry of `key`."""
    await cluster.create_pool(3)
    await wait_until(lambda: all(len({f"c{i}", *read_peers(cluster, i)}) == 3 for i in range(3)))
    cluster.save_disk(0)
    cluster.kill_nodes(1)
    await cluster.store.commit({"key": b"value"})
    cluster.kill_nodes(0, 2)
    cluster.replace_disk(0, "old")


async def test_etcd_that_refuses_a_downgrade_discards_no_log(cluster, tmp_path):
    await create_unequal_logs(cluster)
    start_failing_node(cluster, 2, tmp_path, "invalid downgrade; server version is lower")
    await cluster.start_voters(0, 1)
    assert await cluster.store.get("key") is not None


async def test_copied_log_that_etcd_rejects_replaces_no_other_log(cluster, tmp_path):
    await create_unequal_logs(cluster)
    start_node_without_space(cluster, 2, tmp_path)
    await cluster.wait_for_output(2, "waiting for coordinators")
    for index in (0, 1):
        start_failing_node(cluster, index, tmp_path / f"c{index}", "wal: crc mismatch")
    await wait_until(lambda: "crc mismatch" in cluster.format_logs(), cluster.format_logs)
    cluster.kill_nodes(0, 1, 2)
    for index in (0, 1):
        cluster.start_node(index, lost_coordinators=["c2"])
    await cluster.wait_for_output(0, "voting\n")
    assert await cluster.store.get("key") is None  # both still had their own logs


async def test_recovery_finds_two_coordinators_at_new_addresses(cluster):
    await create_unequal_logs(cluster)
    cluster.start_node(0)
    for index in (1, 2):
        cluster.start_node(index, port=cluster.get_port(index + 2))
    for index in range(3):
        await cluster.wait_for_output(index, "voting\n")
    assert (await cluster.store.get("key")).value == b"value"


@pytest.mark.parametrize("is_copy", [False, True])
async def test_replaced_coordinator_stays_out_while_its_successor_responds(cluster, is_copy):
    await cluster.create_pool(3)
    cluster.kill_nodes(2)
    if is_copy:
        shutil.copytree(cluster.get_directory(2), cluster.get_directory(3))
    cluster.start_node(3, name="c2")
    await cluster.wait_for_output(3, "voting\n")
    cluster.start_node(2)
    await cluster.wait_for_output(2, "has the name c2")
    await asyncio.sleep(3 * PEER_POLL_INTERVAL_S)
    cluster.kill_nodes(0)
    assert await write_through_node(cluster, 1)
    assert cluster.read_log(3).count("and votes") == 1
    assert "and votes" not in cluster.read_log(2)
    await cluster.start_voters(0)
    cluster.kill_nodes(3)
    await cluster.wait_for_output(2, "voting\n")


async def test_copy_of_the_newest_log_starts_no_second_recovery(cluster):
    await create_unequal_logs(cluster)
    shutil.copytree(cluster.get_directory(2), cluster.get_directory(3))
    for index in (2, 0):
        cluster.start_node(index)
    await cluster.wait_for_output(0, "waiting for coordinators: c1\n")
    cluster.start_node(3, name="c2")
    await cluster.wait_for_output(3, "waiting for coordinators: c1\n")
    cluster.start_node(1)

    def list_waiting_indexes():
        return [index for index in (2, 3) if "has the name c2" in cluster.read_log(index)]

    await wait_until(list_waiting_indexes, cluster.format_logs)
    cluster.kill_nodes(index := list_waiting_indexes()[0])
    assert "recovering etcd" not in cluster.read_log(index)
    await cluster.wait_for_output(0, "voting\n")
    assert (await cluster.store.get("key")).value == b"value"


async def test_recovery_takes_no_replaced_coordinator_for_its_successor(cluster):
    await cluster.create_pool(3)
    cluster.kill_nodes(2)
    cluster.start_node(3, name="c2")
    await cluster.wait_for_output(3, "voting\n")
    port = cluster.get_port(3)
    await wait_until(lambda: all(read_peers(cluster, i)["c2"].address.port == port for i in (0, 1)))
    cluster.save_disk(0)
    cluster.kill_nodes(1)
    await cluster.store.commit({"key": b"value"})
    cluster.kill_nodes(0, 3)
    cluster.replace_disk(0, "old")  # only the successor's log has the entry
    for index in range(3):
        cluster.start_node(index)
    await wait_until(
        lambda: all(
            "was replaced" in cluster.read_log(index) or "voting\n" in cluster.read_log(index)
            for index in (0, 1)
        ),
        cluster.format_logs,
    )
    cluster.start_node(3, name="c2")
    await cluster.wait_for_output(0, "voting\n")
    assert await cluster.store.get("key") is not None


@pytest.mark.parametrize("case", ["copy", "later joiner"])
async def test_recovery_waits_for_the_latest_disk_of_a_name(cluster, case):
    """c0 loses its disk, c1 is behind, and the previous machine of c2 keeps running."""
    await cluster.create_pool(3)
    cluster.kill_nodes(2)
    if case == "copy":
        shutil.copytree(cluster.get_directory(2), cluster.get_directory(3))
    cluster.start_node(3, name="c2")
    await cluster.wait_for_output(3, "voting\n")
    if case == "later joiner":
        cluster.kill_nodes(1)
        cluster.replace_disk(1, "empty")
        await cluster.start_voters(1)
    await wait_until(lambda: read_peers(cluster, 1)["c2"].address.port == cluster.get_port(3))
    cluster.kill_nodes(1)
    await cluster.store.commit({"key": b"value"})
    cluster.kill_nodes(0, 3)
    cluster.replace_disk(0, "empty")
    cluster.start_node(2)
    cluster.start_node(1)
    cluster.start_node(0, coordinators=[f"127.0.0.1:{cluster.get_port(1)}"])
    await wait_until(
        lambda: any(text in cluster.read_log(1) for text in ("was replaced", "voting\n")),
        cluster.format_logs,
    )
    await wait_until((cluster.get_directory(0) / MEMBER_FILE_NAME).exists, cluster.format_logs)
    cluster.start_node(3, name="c2")
    await cluster.wait_for_output(1, "voting\n")
    assert await cluster.store.get("key") is not None


async def test_revocation_outlasts_a_deleted_policy_file(cluster):
    await cluster.create_pool(2)
    await revoke_and_erase_node(cluster, 1)
    await asyncio.sleep(3 * PEER_POLL_INTERVAL_S)
    cluster.kill_nodes(0)
    (cluster.get_directory(0) / "policy.json").unlink()
    cluster.start_node(0)
    await wait_until(lambda: re.search("voting\n|waiting for coord", cluster.read_log(0)))
    assert "waiting for coordinators" not in cluster.read_log(0)


async def test_lone_member_needs_no_route_to_its_advertised_address(cluster):
    """Nothing listens at that address, as behind a NAT without hairpinning."""
    cluster.start_node(0, advertise_host="127.0.0.2")
    await wait_until(lambda: re.search("voting\n|only 0 of 1", cluster.read_log(0)))
    assert await write_through_node(cluster, 0)


async def test_stalled_learner_does_not_block_another_join(cluster, tmp_path):
    await cluster.create_pool(1)
    with wrap_learner(tmp_path, f"touch {tmp_path}/started; exec sleep 600"):
        cluster.start_node(1)
    await wait_until((tmp_path / "started").exists)
    cluster.kill_nodes(1)
    first_process = cluster.get_process_tree(0)[0]
    first_process.suspend()  # it would remove the learner of a coordinator that is down
    (cluster.get_directory(1) / "etcd.discarded").touch()  # each start raises an OSError
    cluster.start_node(1)
    await cluster.wait_for_output(1, "the etcd member cannot start")
    first_process.resume()
    await cluster.start_voters(2)
    assert await cluster.get_voter_names() == ["c0", "c2"]


async def revoke_and_erase_node(cluster, index):
    await call_local_coordinator(cluster.get_directory(0), RevokeNode(f"c{index}"), bool)
    while f"c{index}" in await cluster.get_voter_names():
        await asyncio.sleep(0.1)
    cluster.kill_nodes(index)
    cluster.replace_disk(index, "empty")


async def replace_join_token(cluster):
    request = CreateToken("coordinator", "later")
    cluster.token = await call_local_coordinator(cluster.get_directory(0), request, str)


async def test_learner_with_a_revoked_name_is_not_removed(cluster, tmp_path):
    await cluster.create_pool(2)
    await revoke_and_erase_node(cluster, 1)
    await replace_join_token(cluster)
    # The coordinator is suspended to delay its enrollment, as the check of a large store does.
    with wrap_learner(tmp_path, f"mkdir {tmp_path}/suspended 2>/dev/null && kill -STOP $PPID"):
        cluster.start_node(1)
    await wait_until((tmp_path / "suspended").exists)
    await asyncio.sleep(5 * CHECK_INTERVAL_S)
    cluster.get_process_tree(1)[0].resume()
    await cluster.wait_for_output(1, "voting\n")
    assert "the learner was removed" not in cluster.read_log(1)


async def test_recovery_includes_a_coordinator_that_an_old_policy_revokes(cluster):
    await cluster.create_pool(3)
    await revoke_and_erase_node(cluster, 2)
    cluster.save_disk(0)
    await replace_join_token(cluster)
    await cluster.start_voters(2)
    cluster.kill_nodes(1)
    await cluster.store.commit({"key": b"on c0 and c2"})
    cluster.kill_nodes(0, 2)
    cluster.replace_disk(0, "old")
    cluster.start_node(2)
    await cluster.wait_for_output(2, "waiting for coordinators")
    await cluster.start_voters(0, 1)
    assert (await cluster.store.get("key")).value == b"on c0 and c2"


async def test_source_that_cannot_commit_yields_to_an_equal_log(cluster, tmp_path, monkeypatch):
    await cluster.create_pool(3)
    await commit_on_all_members(cluster, {"key": b"value"})
    cluster.kill_nodes(0, 1, 2)
    # A directory in place of history.json makes the commit raise an OSError.
    script = '[ $# = 1 ] || { path="$ETCD_DATA_DIR/history.json"; rm -f "$path"; mkdir "$path"; }'
    write_script(tmp_path / "etcd-wrapper", f'{script}\nexec {find_etcd_binary()} "$@"')
    with monkeypatch.context() as patch:
        patch.setenv("LAYERPOOL_ETCD", str(tmp_path / "etcd-wrapper"))
        cluster.start_node(2)
    await cluster.start_voters(0, 1)
    assert (await cluster.store.get("key")).value == b"value"


async def test_running_member_returns_no_damaged_value(cluster):
    await cluster.create_pool(1)
    await commit_on_all_members(cluster, {"key": b"original"})
    flip_database_bit(cluster.get_directory(0) / "etcd", b"original")
    with contextlib.suppress(LayerpoolError):
        assert (await cluster.store.get("key")).value == b"original"


async def test_source_without_its_history_file_is_joined_by_the_others(cluster):
    await cluster.create_pool(2)
    cluster.kill_nodes(0, 1)
    await cluster.start_voters(0, 1)  # changes etcd's cluster id
    await commit_on_all_members(cluster, {"key": b"value"})
    cluster.kill_nodes(0, 1)
    (cluster.get_directory(1) / "etcd/history.json").unlink()
    await cluster.start_voters(0, 1)
    assert (await cluster.store.get("key")).value == b"value"


async def test_revoked_coordinator_removes_its_member_before_it_exits(cluster):
    await cluster.create_pool(2)
    suspend_processes(cluster.get_process_tree(0)[:1])  # c0's etcd runs, but c0 removes no member
    policy = msgspec.json.decode((await cluster.store.get(POLICY_KEY)).value, type=PoolPolicy)
    policy.revoked_nodes["c1"] = len(policy.tokens)
    await cluster.store.commit({POLICY_KEY: msgspec.json.encode(policy)})
    path = cluster.get_directory(1) / "policy.json"
    await wait_until(lambda: read_document(path, PoolPolicy).revoked_nodes)
    cluster.processes[1].send_signal(signal.SIGINT)
    await wait_until(lambda: cluster.processes[1].poll() is not None)
    assert await cluster.get_voter_names() == ["c0"]
