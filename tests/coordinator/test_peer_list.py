"""Which coordinators must save a new one before it votes."""

from types import SimpleNamespace

import pytest

from layerpool.coordinator.config import CoordinatorConfig
from layerpool.coordinator.etcd.peer_list import PeerList
from layerpool.coordinator.etcd.recovery import ClusterIdentity, History, MemberReport, PeerEntry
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
    peer_list = PeerList(config, entry.address, credentials, None, None, [])
    history = History(ClusterIdentity(0, "token", ()), 1)
    live_report = MemberReport(peers["c0"], peers, frozenset(), history, True, None, None)
    failing_names = {"c0"}

    async def call_peer(address, *arguments):
        return None if address.host in failing_names else address.host

    monkeypatch.setattr(peer_list, "call_peer", call_peer)
    await peer_list.request_enrollment(live_report)
    failing_names.add("c1")
    with pytest.raises(EtcdError, match="only 1 coordinators"):
        await peer_list.request_enrollment(live_report)
