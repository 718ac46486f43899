"""The rules by which coordinators recover etcd without a quorum, and rejoin it. No I/O."""

from __future__ import annotations

from collections.abc import Collection, Mapping

import msgspec

from layerpool.protocol.messages import RevokedCertificates
from layerpool.security.authority import get_token_id
from layerpool.security.interface import PeerIdentity
from layerpool.settings import Address
from layerpool.store.etcd_log import LogPosition

MAX_ANCESTOR_COUNT = 200


class PeerEntry(msgspec.Struct, frozen=True):
    identity: PeerIdentity
    address: Address


class ClusterIdentity(msgspec.Struct, frozen=True):
    """Identifies one creation or recovery of the cluster. Raft orders the logs within it."""

    generation: int
    cluster_token: str = msgspec.field(name="lineage_id")
    participants: tuple[str, ...]  # the coordinators whose logs were compared


class Ancestor(msgspec.Struct, frozen=True):
    """A cluster that a recovery has continued."""

    cluster: ClusterIdentity
    position: LogPosition  # of the source's log; later entries are not in the new cluster
    # By name: the cluster token of each copy that was no candidate, because it was damaged.
    damaged_copies: dict[str, str]


class History(msgspec.Struct, frozen=True):
    cluster: ClusterIdentity
    origin_id: int  # etcd's cluster id before the first recovery that `ancestors` has recorded
    ancestors: tuple[Ancestor, ...] = ()  # oldest first; a migrated history has none
    creator_id: str = ""  # the certificate id of the coordinator that moved the pool to etcd

    def list_clusters(self) -> list[ClusterIdentity]:
        return [*(ancestor.cluster for ancestor in self.ancestors), self.cluster]


class LogCopy(msgspec.Struct, frozen=True):
    """What the etcd directory of a stopped member holds."""

    history: History
    position: LogPosition | None  # None if the log is unreadable
    is_damaged: bool = False


class MemberReport(msgspec.Struct, frozen=True):
    entry: PeerEntry
    peers: dict[str, PeerEntry]  # the enrolled and the lost coordinators
    lost_ids: frozenset[str]  # the certificate ids of the lost ones
    history: History | None  # None if the member has no log
    has_quorum: bool  # of etcd's present voters, at the latest check
    stop_id: str | None  # set while etcd is stopped; differs between stops
    copy: LogCopy | None  # of a stopped member
    etcd_version: tuple[int, ...] = ()  # of its binary
    failure_count: int = 0  # successive failed starts, other than joins
    revoked_certificates: RevokedCertificates = RevokedCertificates()
    is_verified: bool = False  # `copy` was selected for a recovery, and no database contradicts it
    join_counts: dict[str, int] = {}  # as in `MemberFile`
    lacks_space: bool = False  # for a copy of its data, while it is stopped

    def get_enrolled_names(self) -> set[str]:
        return {
            name
            for name, peer in self.peers.items()
            if peer.identity.certificate_id not in self.lost_ids
        }


def is_majority(names: Collection[str], enrolled_names: Collection[str]) -> bool:
    return 2 * sum(name in names for name in enrolled_names) > len(enrolled_names)


def is_later_revocation_list(later: RevokedCertificates, earlier: RevokedCertificates) -> bool:
    """Return whether `later` has every token and every revocation of `earlier`."""
    return later.token_ids[: len(earlier.token_ids)] == earlier.token_ids and all(
        later.token_counts.get(name, 0) >= count for name, count in earlier.token_counts.items()
    )


def is_enrolled_again(
    identity: PeerIdentity, own: RevokedCertificates, other: RevokedCertificates
) -> bool:
    """Return whether `other` has the revocation in `own`, and a later token that `own` lacks."""
    token_id, token_count = get_token_id(identity), own.token_counts[identity.name]
    return (
        token_id not in own.token_ids
        and other.token_ids[:token_count] == own.token_ids[:token_count]
        and other.token_counts.get(identity.name, 0) >= token_count
        and not other.is_revoked(identity.name, token_id)
    )


def is_related(first: MemberReport, second: MemberReport) -> bool:
    """Return whether the two members share a history.

    A restore separates them: it renews the cluster and its creator.
    """
    if not (first.peers and second.peers):  # an empty disk
        return True
    first_ids, second_ids = (
        {peer.identity.certificate_id for peer in report.peers.values()}
        for report in (first, second)
    )
    if first.history and second.history:
        common_clusters = set(first.history.list_clusters()) & set(second.history.list_clusters())
        if common_clusters or first.history.origin_id == second.history.origin_id:
            return True
        # Two origins with one creator: its disk was rolled back to before the move to etcd.
        first_ids = {first.history.creator_id} if first.history.creator_id else first_ids
        second_ids = {second.history.creator_id} if second.history.creator_id else second_ids
    return not first_ids.isdisjoint(second_ids)


def is_log_contained(name: str, copy: LogCopy, history: History) -> bool:
    """Return whether the newest log of `history` has each acknowledged write of `name`'s copy."""
    if copy.position is None:
        return False
    cluster = copy.history.cluster
    for ancestor in history.ancestors:
        if cluster == ancestor.cluster:
            return copy.position <= ancestor.position
    # Of the oldest known recovery, only participants are known.
    root = history.list_clusters()[0]
    is_earlier = cluster.generation < root.generation and name in root.participants
    has_same_origin = copy.history.origin_id == history.origin_id
    return cluster == history.cluster or (is_earlier and has_same_origin)


def is_log_superseded(name: str, copy: LogCopy, history: History) -> bool:
    """Return whether `history` contains the copy of `name`, or a recovery found it damaged."""
    token = copy.history.cluster.cluster_token
    return is_log_contained(name, copy, history) or any(
        ancestor.damaged_copies.get(name) == token for ancestor in history.ancestors
    )


def can_join(own: MemberReport, live: MemberReport) -> bool:
    """Return whether the stopped member `own` may replace its copy by that of `live`'s cluster."""
    assert live.history is not None
    copy, identity = own.copy, own.entry.identity
    if copy is None or copy.is_damaged or copy.history.cluster == live.history.cluster:
        return True
    is_lost = identity.certificate_id in live.lost_ids
    return not is_lost and is_log_superseded(identity.name, copy, live.history)


def select_source(reports: Mapping[str, MemberReport]) -> str | None:
    """Return the member whose copy has every acknowledged write that any intact copy has.

    Return None if no copy is intact, or if histories have diverged and none of them prevails.
    Among equal logs the oldest etcd wins: the cluster takes its version, which all others can join.
    """
    copies = get_intact_copies(reports)

    def is_covered(name: str, source_name: str) -> bool:
        copy, source = copies[name], copies[source_name]
        assert copy.position is not None and source.position is not None
        cluster = copy.history.cluster
        if cluster == source.history.cluster:
            return copy.position <= source.position
        # Without ancestors, a member that a recovery has left out can have a higher generation.
        is_left_out = cluster.generation > 0 and source_name not in cluster.participants
        if is_left_out and not source.history.ancestors:
            holder_names = [key for key in copies if copies[key].history == source.history]
            if not is_majority(holder_names, reports):
                return False
        return is_log_superseded(name, copy, source.history)

    def get_opposed_names(source_name: str) -> set[str]:
        """Return the enrolled members whose copies that of `source_name` does not cover."""
        names = reports[source_name].get_enrolled_names() & copies.keys()
        return {name for name in names if not is_covered(name, source_name)}

    def is_abandoned(name: str, other_name: str) -> bool:
        """Return whether `other_name` recovered without `name`, and nothing contradicts that."""
        is_ancestor = copies[name].history.cluster in copies[other_name].history.list_clusters()
        is_lost = reports[name].entry.identity.certificate_id in reports[other_name].lost_ids
        return is_lost and is_ancestor and not get_opposed_names(other_name)

    def is_viable(source_name: str) -> bool:
        """Return whether a majority could accept the history of `source_name`.

        No majority outvotes a history that the operator has chosen with --lost-coordinator.
        """
        names = reports[source_name].get_enrolled_names()
        has_majority = is_majority(names - get_opposed_names(source_name), names)
        return has_majority or bool(reports[source_name].lost_ids)

    newest_names = [
        name
        for name in copies
        if not any(is_covered(name, other) and not is_covered(other, name) for other in copies)
    ]
    current_names = [
        name
        for name in newest_names
        if not any(is_abandoned(name, other) for other in newest_names)
    ]
    for names in (newest_names, current_names, list(filter(is_viable, current_names))):
        if names and all(is_covered(name, other) for name in names for other in names):
            return max(names, key=lambda name: _get_preference(name, reports))
    return None


def select_executor(source_name: str, reports: Mapping[str, MemberReport]) -> str:
    """Return the member that recovers from the log of `source_name`, which may be unable to."""
    source = reports[source_name]
    if not (source.failure_count and source.is_verified):
        return source_name

    def can_execute(name: str) -> bool:
        report = reports[name]
        has_state = report.copy or report.get_enrolled_names() == source.get_enrolled_names()
        has_space = not report.lacks_space or is_copy_redundant(name, reports)
        return bool(has_state) and has_space and can_join(report, source)

    names = set(filter(can_execute, source.get_enrolled_names() & reports.keys() - {source_name}))
    if not source.lacks_space:
        names = {name for name in names if reports[name].copy} | {source_name}
    names = {name for name in names if not reports[name].lacks_space} or names or {source_name}
    return max(names, key=lambda name: _get_preference(name, reports))


def is_copy_redundant(name: str, reports: Mapping[str, MemberReport]) -> bool:
    """Return whether a majority has all of the intact log of `name`, without that member.

    Of two equal stopped logs only the greater name counts, so they cannot vouch for each other.
    """
    copies = get_intact_copies(reports)
    if (own := copies.get(name)) is None or own.position is None:
        return False

    def has_log(other_name: str) -> bool:
        report, copy = reports[other_name], copies.get(other_name)
        if copy and copy.position and copy.history.cluster == own.history.cluster:
            return (copy.position, other_name) > (own.position, name)
        history = report.history if copy or report.has_quorum else None
        return history is not None and is_log_contained(name, own, history)

    return is_majority(set(filter(has_log, reports)), reports[name].get_enrolled_names())


def _get_preference(name: str, reports: Mapping[str, MemberReport]) -> tuple[int, list[int], str]:
    report = reports[name]
    return -report.failure_count, [-part for part in report.etcd_version], name


def get_intact_copies(reports: Mapping[str, MemberReport]) -> dict[str, LogCopy]:
    return {
        name: report.copy
        for name, report in reports.items()
        if report.copy is not None and not report.copy.is_damaged
    }


def extend_history(source: LogCopy, reports: Mapping[str, MemberReport], token: str) -> History:
    """Return the history of the cluster `token`, which a recovery starts from `source`."""
    assert source.position is not None
    history = source.history
    damaged_copies = {
        name: report.copy.history.cluster.cluster_token
        for name, report in reports.items()
        if report.copy is not None and report.copy.is_damaged
    }
    ancestors = (*history.ancestors, Ancestor(history.cluster, source.position, damaged_copies))
    cluster = ClusterIdentity(history.cluster.generation + 1, token, tuple(sorted(reports)))
    return History(cluster, history.origin_id, ancestors[-MAX_ANCESTOR_COUNT:], history.creator_id)


def select_lost_ids(source: MemberReport, reports: Mapping[str, MemberReport]) -> frozenset[str]:
    """Return the certificate ids that do not count after a recovery from `source`."""
    absent = (peer for name, peer in source.peers.items() if name not in reports)
    previous_ids = source.lost_ids.intersection(
        *(report.lost_ids for report in reports.values() if report.history == source.history)
    )
    return previous_ids.union(peer.identity.certificate_id for peer in absent)


def is_recovery_outdated(own: MemberReport, other: MemberReport) -> bool:
    """Return whether `other` has a log that the recovery of the running `own` has not compared."""
    assert own.history is not None
    identity = other.entry.identity
    if other.history is None or identity.certificate_id in own.lost_ids:
        return False
    if other.has_quorum:
        return other.history.cluster != own.history.cluster
    return identity.name not in own.history.cluster.participants and not can_join(other, own)
