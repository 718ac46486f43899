"""Mixed etcd versions and failed joins. LAYERPOOL_TEST_NEWER_ETCD names a later minor release."""

import os

import pytest

from layerpool.coordinator.storage.etcd.process import find_etcd_binary
from layerpool.coordinator.storage.etcd.recovery import (
    ClusterIdentity,
    History,
    LogCopy,
    MemberReport,
    PeerEntry,
    select_source,
)
from layerpool.security.authority import create_identity
from layerpool.store.etcd_log import LogPosition
from tests.coordinator.cluster import RecordingWriter
from tests.coordinator.test_etcd_version import write_script

pytestmark = pytest.mark.multiprocess

NEWER_BINARY = os.environ.get("LAYERPOOL_TEST_NEWER_ETCD")


async def test_log_outlives_a_failed_join_and_recovers_the_pool(cluster, tmp_path, monkeypatch):
    await cluster.create_pool(3)
    await cluster.store.commit({"key": b"value"})
    await cluster.create_client([2]).call("kv/range", {"key": "AA=="})  # it has that entry
    cluster.kill_nodes(2)
    script = f'[ "$ETCD_INITIAL_CLUSTER_STATE" = existing ] || exec {find_etcd_binary()} "$@"'
    write_script(tmp_path / "etcd-stub", script)  # exits as a learner
    monkeypatch.setenv("LAYERPOOL_ETCD", str(tmp_path / "etcd-stub"))
    cluster.start_node(2)
    await cluster.wait_for_output(2, "the learner exited")

    cluster.kill_nodes(0, 1, 2)
    cluster.start_node(2, lost_coordinators=["c0", "c1"])
    await cluster.wait_for_output(2, "voting\n")
    assert (await cluster.store.get("key")).value == b"value"


@pytest.mark.skipif(NEWER_BINARY is None, reason="needs LAYERPOOL_TEST_NEWER_ETCD")
async def test_older_members_keep_their_logs_until_they_are_upgraded(cluster, monkeypatch):
    def start_newer_node(index):
        with monkeypatch.context() as context:
            context.setenv("LAYERPOOL_ETCD", NEWER_BINARY)
            cluster.start_node(index)

    await cluster.create_pool(3)
    async with RecordingWriter(cluster.store) as writer:
        cluster.kill_nodes(2)
        start_newer_node(2)
        await cluster.wait_for_output(2, "upgrade the older one")
        cluster.save_disk(1)
        cluster.kill_nodes(0)
        await writer.wait_for_writes()
        cluster.kill_nodes(1, 2)
        cluster.replace_disk(1, "old")  # the newer etcd has the newest log
        start_newer_node(2)
        for index in (0, 1):
            cluster.start_node(index)
        for index in (0, 1):
            await cluster.wait_for_output(index, "keeps its log and does not vote")
        for index in (0, 1):
            cluster.kill_nodes(index)
            assert [*cluster.get_directory(index).glob("etcd*/member/wal/*.wal")]
            start_newer_node(index)
            await cluster.wait_for_output(index, "voting\n")
        await writer.check_writes()
    assert await cluster.get_voter_names() == ["c0", "c1", "c2"]


def test_oldest_etcd_recovers_among_equal_logs():
    def create_report(entry_index, version):
        copy = LogCopy(History(ClusterIdentity(0, "token", ()), 1), LogPosition(2, entry_index))
        entry = PeerEntry(create_identity("name", "coordinator", "token"), None)
        return MemberReport(entry, {}, frozenset(), copy.history, False, "stop", copy, version)

    reports = {"a": create_report(9, (3, 4, 23)), "b": create_report(9, (3, 5, 16))}
    assert select_source(reports) == "a"
    assert select_source(reports | {"b": create_report(10, (3, 5, 16))}) == "b"
