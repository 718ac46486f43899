"""The rules by which coordinators recover etcd without a quorum. No I/O."""

from __future__ import annotations

from collections.abc import Collection, Mapping

import msgspec

from layerpool.security.interface import PeerIdentity
from layerpool.settings import Address
from layerpool.store.etcd_log import LogPosition


class RosterEntry(msgspec.Struct, frozen=True):
    identity: PeerIdentity
    address: Address


class Lineage(msgspec.Struct, frozen=True):
    """Identifies the latest creation or recovery of the cluster."""

    generation: int
    lineage_id: str
    participants: tuple[str, ...]  # the coordinators whose logs were compared


class MemberReport(msgspec.Struct, frozen=True):
    entry: RosterEntry
    roster: dict[str, RosterEntry]
    lineage: Lineage | None  # None unless the member's disk is that of a voter
    has_quorum: bool  # as a voter, at the latest check
    stop_id: str | None  # set while etcd is stopped; differs between stops
    position: LogPosition | None  # of a stopped voter's log


def select_newest_member(reports: Mapping[str, MemberReport]) -> str | None:
    """Return the member whose log holds every acknowledged write that any of the logs holds."""
    candidates = [
        (report.lineage.generation, report.position, name)
        for name, report in reports.items()
        if report.lineage is not None and report.position is not None
    ]
    return max(candidates)[2] if candidates else None


def get_stop_ids(
    reports: Mapping[str, MemberReport], required_names: Collection[str]
) -> dict[str, str] | None:
    """Return None unless all members have reported and are stopped.

    Two successive polls with equal results prove that all were stopped at one instant.
    """
    stop_ids = {name: report.stop_id for name, report in reports.items() if report.stop_id}
    is_complete = len(stop_ids) == len(reports) and all(name in reports for name in required_names)
    return stop_ids if is_complete else None


def is_log_superseded(name: str, own_lineage: Lineage | None, live_lineage: Lineage) -> bool:
    """Whether the live cluster has every acknowledged write in the log of member `name`."""
    return own_lineage in (None, live_lineage) or name in live_lineage.participants
