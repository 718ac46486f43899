"""Which coordinators must save a new one before it votes."""

from types import SimpleNamespace

import pytest

from layerpool.coordinator.config import CoordinatorConfig
from layerpool.coordinator.storage.etcd.peer_list import GetCopyReport, PeerList
from layerpool.coordinator.storage.etcd.recovery import (
    ClusterIdentity,
    History,
    MemberReport,
    PeerEntry,
)
from layerpool.coordinator.storage.policy import PolicyCache
from layerpool.security.authority import create_identity
from layerpool.settings import Address
from layerpool.store.etcd_client import EtcdError


async def test_any_majority_enrolls_a_new_coordinator(tmp_path, monkeypatch):
    peers = {
        name: PeerEntry(create_identity(name, "coordinator", "token"), Address(name, 7400))
        for name in ("c0", "c1", "c2", "c3")
    }
    entry, config = peers.pop("c3"), CoordinatorConfig("c3", str(tmp_path))
    credentials = SimpleNamespace(identity=entry.identity)
    policies = PolicyCache(tmp_path / "policy.json")
    peer_list = PeerList(config, entry.address, credentials, policies, None, [])
    history = History(ClusterIdentity(0, "token", ()), 1)
    live_report = MemberReport(peers["c0"], peers, frozenset(), history, True, None, None)
    failing_names = {"c0"}

    async def call_peer(address, request, *arguments):
        if isinstance(request, GetCopyReport):
            return live_report
        return None if address.host in failing_names else address.host

    monkeypatch.setattr(peer_list, "call_peer", call_peer)
    await peer_list.request_enrollment(live_report)
    failing_names.add("c1")
    with pytest.raises(EtcdError, match="only 1 coordinators"):
        await peer_list.request_enrollment(live_report)


async def test_joiner_learns_of_a_coordinator_that_enrolled_during_its_wait(tmp_path, monkeypatch):
    entries = [
        PeerEntry(create_identity(name, "coordinator", "token"), Address(name, 7400))
        for name in ("c0", "c1", "c2")
    ]
    config, credentials = (
        CoordinatorConfig("c2", str(tmp_path)),
        SimpleNamespace(identity=entries[2].identity),
    )
    policies = PolicyCache(tmp_path / "policy.json")
    peer_list = PeerList(config, entries[2].address, credentials, policies, None, [])
    history = History(ClusterIdentity(0, "token", ()), 1)
    enrolled_hosts = set()

    def create_report(peer_count):
        peers = {entry.identity.name: entry for entry in entries[:peer_count]}
        return MemberReport(entries[0], peers, frozenset(), history, True, None, None)

    async def call_peer(address, request, *arguments):
        if isinstance(request, GetCopyReport):
            return create_report(2)
        enrolled_hosts.add(address.host)
        return address.host

    monkeypatch.setattr(peer_list, "call_peer", call_peer)
    await peer_list.request_enrollment(create_report(1))
    assert enrolled_hosts == peer_list.file.peers.keys() == {"c0", "c1"}


async def test_replaced_coordinator_with_an_outdated_quorum_is_no_holder(tmp_path, monkeypatch):
    """Right after a suspension, it still reports the quorum that it had before."""
    entry, previous, successor = (
        PeerEntry(create_identity(name, "coordinator", "token"), Address(name, port))
        for name, port in [("c0", 7400), ("c1", 7400), ("c1", 7410)]
    )
    config = CoordinatorConfig("c0", str(tmp_path))
    credentials, beacon = SimpleNamespace(identity=entry.identity), SimpleNamespace(senders=[])
    policies = PolicyCache(tmp_path / "policy.json")
    peer_list = PeerList(config, entry.address, credentials, policies, beacon, [previous.address])
    await peer_list.enroll_peer(successor, join_count=2)
    history = History(ClusterIdentity(0, "token", ()), 1)
    own = MemberReport(entry, {"c0": entry, "c1": successor}, frozenset(), history, False, "", None)

    async def call_peer(address, *arguments):
        peers, counts = {"c0": entry, "c1": previous}, {"c1": 1}
        if address == previous.address:
            arguments = (previous, peers, frozenset(), history, True, None, None)
            return MemberReport(*arguments, join_counts=counts)

    monkeypatch.setattr(peer_list, "call_peer", call_peer)
    assert not await peer_list.poll_peers(own)
    assert peer_list.file.peers["c1"] == successor
