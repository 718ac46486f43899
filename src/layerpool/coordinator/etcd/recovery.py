"""The rules by which coordinators recover etcd without a quorum. No I/O."""

from __future__ import annotations

from collections.abc import Collection, Mapping

import msgspec

from layerpool.security.interface import PeerIdentity
from layerpool.settings import Address
from layerpool.store.etcd_log import LogPosition


class PeerEntry(msgspec.Struct, frozen=True):
    identity: PeerIdentity
    address: Address


class ClusterIdentity(msgspec.Struct, frozen=True):
    """Identifies the latest creation or recovery of the cluster."""

    generation: int
    cluster_token: str = msgspec.field(name="lineage_id")
    participants: tuple[str, ...]  # the coordinators whose logs were compared


STORED_FIELD_NAMES = {"peers": "roster", "cluster": "lineage"}


class MemberReport(msgspec.Struct, frozen=True, rename=STORED_FIELD_NAMES):
    entry: PeerEntry
    peers: dict[str, PeerEntry]
    cluster: ClusterIdentity | None  # None unless the member's disk is that of a voter
    has_quorum: bool  # as a voter, at the latest check
    stop_id: str | None  # set while etcd is stopped; differs between stops
    position: LogPosition | None  # of a stopped voter's log
    etcd_version: tuple[int, ...] = ()  # of its binary


def select_newest_member(reports: Mapping[str, MemberReport]) -> str | None:
    """Return the member whose log holds every acknowledged write that any of the logs holds.

    Among equal logs the oldest etcd wins: the cluster takes its version, which all others can join.
    """
    candidates = [
        (report.cluster.generation, report.position, [-part for part in report.etcd_version], name)
        for name, report in reports.items()
        if report.cluster is not None and report.position is not None
    ]
    return max(candidates)[-1] if candidates else None


def get_stop_ids(
    reports: Mapping[str, MemberReport], required_names: Collection[str]
) -> dict[str, str] | None:
    """Return None unless all members have reported and are stopped.

    Two successive polls with equal results prove that all were stopped at one instant.
    """
    stop_ids = {name: report.stop_id for name, report in reports.items() if report.stop_id}
    is_complete = len(stop_ids) == len(reports) and all(name in reports for name in required_names)
    return stop_ids if is_complete else None


def is_log_superseded(
    name: str, own_cluster: ClusterIdentity | None, live_cluster: ClusterIdentity
) -> bool:
    """Whether the live cluster has every acknowledged write in the log of member `name`."""
    return own_cluster in (None, live_cluster) or name in live_cluster.participants
