"""A leader's view of its workers: their heartbeats, and who may own layers. No I/O."""

from __future__ import annotations

import logging
import math
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass, field
from enum import Enum

from layerpool.planner.cut_links import Link
from layerpool.protocol.messages import MemberHealth, WorkerReport
from layerpool.protocol.plans import Holding
from layerpool.settings import Address

UNASSIGNED_TIMEOUT_S = 2.0
"""A worker that does not follow this leader yet reports less often."""

MAX_PAUSE_S = 3.0
MAX_FREEZE_TIMEOUT_S = 1.3
"""An owner's freeze of a second costs less than a failover and the move back."""

EXCLUSION_DURATIONS_S = (0.0, 10.0, 20.0, 40.0, 80.0, 120.0)
"""By the number of a node's failures in a row."""

FAILURE_RETENTION_S = 60.0
"""A node's failures are forgotten once it has been in service for this long."""

MAX_SUSPECT_DURATION_S = 90.0
"""A worker that stays silent for this long is unreachable, whatever its host does."""

FALLBACK_ADMISSION_S = 0.5
"""Requests are admitted for this long while an order of stages around a cut link is tested."""

FROZEN_JOB_DURATION_S = 0.6  # the rest of a prompt chunk that a freeze has interrupted

logger = logging.getLogger(__name__)


class Liveness(Enum):
    """Only a responsive member may own layers. The others keep their holdings."""

    RESPONSIVE = "responsive"
    # Its heartbeats have timed out, but its host acknowledges packets: the process exists, and is
    # stopped, swapping or starved. Its connection stays open, and a replay waits longer for it.
    SUSPECT = "suspect"
    UNREACHABLE = "unreachable"  # its heartbeats have timed out, and it is not suspect


class SentLayers:
    """The layers of which a member's assignments have one content: the weights, or the cache."""

    def __init__(self) -> None:
        self._layers: set[int] = set()  # in the last assignment
        self._removal_serials: dict[int, int] = {}  # by layer

    def record_layers(self, layers: set[int], serial: int) -> None:
        self._removal_serials |= dict.fromkeys(self._layers - layers, serial)
        self._layers = layers

    def get_removed_layers(self, serial: int) -> set[int]:
        """Return those that an assignment after `serial` has removed, even if they are back."""
        return {layer for layer, removal in self._removal_serials.items() if removal > serial}


@dataclass(eq=False)
class Member:
    """One control connection of one worker process."""

    name: str
    incarnation: int
    address: Address
    report: WorkerReport
    last_report_s: float
    last_overdue_s: float = -math.inf  # when a heartbeat was last overdue
    last_output_s: float = -math.inf  # when another member last reported a microbatch from it
    last_full_link_s: float = -math.inf  # when it last reported that
    has_frozen: bool = False  # by its own clock, since the last update of the table
    is_following: bool = False  # it has accepted an assignment of this leader
    liveness: Liveness = Liveness.RESPONSIVE
    has_valid_cache: bool = False
    required_freed_count: int = 0
    # Only the `Reconciler` writes these three.
    holdings: tuple[Holding, ...] | None = None  # None: it keeps what it reports
    catch_up_deadline_s: float = -math.inf  # after a return, it keeps its holdings until then
    returned_s: float = -math.inf
    sent_state: object = None
    sent_serial: int = 0
    sent_epoch: int = 0
    sent_revocation_epoch: int = 0
    probe_index: int = 0
    last_freeze_s: float = -math.inf  # when it reported the end of one
    sleep_s: float = 0.0  # of its last report; a higher value is another sleep
    sent_weights: SentLayers = field(default_factory=SentLayers)
    sent_caches: SentLayers = field(default_factory=SentLayers)

    def record_sent_holdings(self, holdings: tuple[Holding, ...]) -> None:
        serial = self.sent_serial
        self.sent_weights.record_layers(
            {holding.layer for holding in holdings if holding.has_weights}, serial
        )
        self.sent_caches.record_layers(
            {holding.layer for holding in holdings if holding.has_cache}, serial
        )

    def has_acknowledged(self, epoch: int) -> bool:
        stamp = self.report.stamp
        return self.is_following and stamp is not None and stamp.epoch >= epoch

    def holds_layers(self, layers: Iterable[int]) -> bool:
        """Return whether it has reported the weights and either cache of each of `layers`."""
        report = self.report
        cached_layers = report.prompt_cache_layers.union(report.cached_token_counts)
        return (cached_layers & report.loaded_layers).issuperset(layers)

    @property
    def has_timed_out(self) -> bool:
        return self.liveness is not Liveness.RESPONSIVE

    @property
    def evicted_caches(self) -> set[int]:
        """The layers whose replica an assignment has removed since its last report."""
        return self.sent_caches.get_removed_layers(self.report.assignment_serial)

    @property
    def evicted_layers(self) -> set[int]:
        """The same for the weights or the replica."""
        serial = self.report.assignment_serial
        return self.sent_weights.get_removed_layers(serial) | self.evicted_caches

    @property
    def has_frozen_recently(self) -> bool:
        """Its samples may include the freeze, which is not a slowdown."""
        return self.last_report_s - self.last_freeze_s < FROZEN_JOB_DURATION_S


class Exclusion(Enum):
    """Why a node gets no layers. It keeps its copies, and is tested before it returns."""

    NONE = "none"
    INTERRUPTED = "interrupted"  # froze, slept or disconnected; may run the layers that it owns
    STALLED = "stalled"  # microbatches keep stopping there, although it passes its peer tests
    ISOLATED = "isolated"  # failed a peer test
    FAULTY_MEMORY = "faulty_memory"  # reports repeated memory faults


@dataclass
class FailureRecord:
    """Outlives the connections of its node."""

    failure_count: int = 0  # a failure during an exclusion extends it, and is not counted
    exclusion: Exclusion = Exclusion.NONE
    explanation: str = ""
    exclusion_end_s: float = -math.inf  # the earliest; a peer test must pass after it
    failed_peers: frozenset[str] = frozenset()

    @property
    def is_worse_than_outage(self) -> bool:
        """Whether the node may compute wrong tokens, or has stalled again after its exclusion."""
        keeps_stalling = self.exclusion is Exclusion.STALLED and self.failure_count > 2
        return keeps_stalling or self.exclusion is Exclusion.FAULTY_MEMORY


class MemberTable:
    def __init__(
        self,
        failure_timeout_s: float,
        can_hold_model: Callable[[list[Member]], bool],
        get_pinned_layers: Callable[[Member], frozenset[int]],
        is_planned_owner: Callable[[str], bool],
    ) -> None:
        self.connected: dict[str, Member] = {}
        self.records: dict[str, FailureRecord] = {}
        self.drained_names: Collection[str] = ()  # by an administrator
        self.token_gap_s = 0.0
        self.cut_links: dict[Link, str] = {}  # with explanations; both ends stay in service
        self.fallback_start_s = -math.inf  # of the last shortage with a tested fallback route
        self._failure_timeout_s = failure_timeout_s
        self._can_hold_model = can_hold_model
        self._get_pinned_layers = get_pinned_layers
        self._is_planned_owner = is_planned_owner

    # Heartbeats.

    def record_report(self, now_s: float, member: Member, report: WorkerReport) -> None:
        interval_s = report.sent_s - member.report.sent_s
        if member.is_following and interval_s > self._failure_timeout_s:
            member.has_frozen, member.last_freeze_s = not member.has_timed_out, now_s
        self._record_traffic(now_s, member, report)
        member.report, member.last_report_s = report, now_s
        if report.has_faulty_memory:  # the next fault may hit memory that has no checksum
            explanation = f"{member.name} has faulty memory; test it, and then restart the worker"
            self.exclude_node(now_s, member.name, Exclusion.FAULTY_MEMORY, explanation, min_count=2)
        if report.sleep_s > max(member.sleep_s, MAX_PAUSE_S) and self.is_healthy(member):
            self._record_long_sleep(now_s, member)
        member.sleep_s = report.sleep_s

    def _record_traffic(self, now_s: float, member: Member, report: WorkerReport) -> None:
        """Record which peers have sent microbatches to `member`, and whether its link is full.

        Bytes that arrive show that their sender works, however late its other packets are.
        """
        previous = member.report
        for name, count in report.received_microbatch_counts.items():
            if count > previous.received_microbatch_counts.get(name, 0) and name in self.connected:
                self.connected[name].last_output_s = now_s
        if report.is_link_full:
            member.last_full_link_s = now_s

    def _record_long_sleep(self, now_s: float, member: Member) -> None:
        """Exclude a member that sleeps for long, if the others can hold the model.

        The member hands its layers over. Its samples are too rare for the planner to notice.
        """
        others = (other for other in self.connected.values() if other is not member)
        if self.can_hold_model(filter(self.is_healthy, others)):
            sleep_s = member.report.sleep_s
            explanation = f"{member.name} sleeps for {sleep_s:.0f} s because of its CPU fraction"
            self.exclude_node(now_s, member.name, Exclusion.INTERRUPTED, explanation, min_count=2)

    def remove_member(self, now_s: float, name: str) -> bool:
        """Return whether the node was connected."""
        member = self.connected.pop(name, None)
        if member and member.report.owned_layers and not self.is_draining(member):
            self._record_interruption(now_s, member, "lost its connection")
        return member is not None

    def extend_deadlines(self, now_s: float, duration_s: float) -> None:
        """Extend each member's heartbeat deadline by `duration_s`.

        The leader itself did not run for `duration_s`, which says nothing about workers.
        """
        for member in self.connected.values():
            member.last_report_s += duration_s
            member.last_overdue_s = now_s

    def update_healthy_members(self, now_s: float) -> dict[str, Member]:
        """Return the members that may own layers."""
        members = [member for _, member in sorted(self.connected.items())]
        for member in members:
            if now_s - member.last_report_s > self._get_timeout_s(member) / 2:
                member.last_overdue_s = now_s
        for member in members:
            if member.last_overdue_s == now_s and not member.has_timed_out:
                self._check_timeout(now_s, member)
            if member.has_frozen:
                self._record_freeze(now_s, member)
        return {member.name: member for member in members if self.is_healthy(member)}

    def update_suspects(self, now_s: float, retain_connection: Callable[[str], bool]) -> None:
        """Call this on each tick. `retain_connection` is that of `PipelinePort`."""
        for member in self.connected.values():
            if member.has_timed_out:
                is_recent = now_s - member.last_report_s < MAX_SUSPECT_DURATION_S
                is_suspect = is_recent and retain_connection(member.name)
                member.liveness = Liveness.SUSPECT if is_suspect else Liveness.UNREACHABLE

    def has_suspect_owner(self) -> bool:
        """Return whether an owner has missed its heartbeats and lacks a valid cache.

        An owner that has resumed its heartbeats counts until its cache is validated.
        """
        return any(
            self._get_pinned_layers(member) and not member.has_valid_cache
            for member in self.connected.values()
            if member.liveness is not Liveness.UNREACHABLE
        )

    def _get_timeout_s(self, member: Member) -> float:
        return max(self._failure_timeout_s, UNASSIGNED_TIMEOUT_S * (not member.is_following))

    def _check_timeout(self, now_s: float, member: Member) -> None:
        timeout_s = self._get_timeout_s(member)
        others = [other for other in self.connected.values() if other.last_overdue_s < now_s]
        healthy = filter(self.is_healthy, others)
        # If no failover is possible, waiting saves nothing, and delays the refusal of requests.
        if not self._count_failures(now_s, member.name) and self.can_hold_model(healthy):
            # A failover adds two token gaps: the discarded one, and the first of the new plan.
            spare_s = MAX_PAUSE_S - 2 * self.token_gap_s
            timeout_s = max(timeout_s, min(spare_s, MAX_FREEZE_TIMEOUT_S))
        # A full link can delay the heartbeats of a worker whose microbatches still arrive.
        is_computing = member.last_output_s - member.last_report_s > timeout_s / 2
        if now_s - (member.last_output_s if is_computing else member.last_report_s) > timeout_s:
            member.liveness, member.has_valid_cache = Liveness.UNREACHABLE, False
            self._record_interruption(now_s, member, "stopped sending heartbeats")

    def _record_freeze(self, now_s: float, member: Member) -> None:
        """Count a member's freeze as an interruption.

        A first freeze that ended before its timeout is counted, and has no other effect.
        """
        member.has_frozen = False
        is_first = not self._count_failures(now_s, member.name)
        self._record_interruption(now_s, member, "froze")
        if is_first and self._count_failures(now_s, member.name):
            self.end_exclusion(now_s, member.name)

    def _record_interruption(self, now_s: float, member: Member, description: str) -> None:
        others = [other for other in self.connected.values() if other is not member]
        overdue_count = sum(
            now_s - other.last_overdue_s < self._failure_timeout_s for other in others
        )
        if 2 * overdue_count > len(others):
            return  # the leader's own machine or link is the likely cause
        record = self.records.get(member.name)
        if record and record.exclusion is not Exclusion.NONE:
            self.exclude_node(now_s, member.name, record.exclusion, record.explanation)
        else:
            self.exclude_node(
                now_s, member.name, Exclusion.INTERRUPTED, f"{member.name} {description}"
            )

    # Exclusions.

    def exclude_node(
        self, now_s: float, name: str, exclusion: Exclusion, explanation: str, min_count: int = 1
    ) -> None:
        """Exclude a node, for a duration that grows with its count of failures.

        `min_count` is 2 for a failure that has recurred, or that is certain to.
        """
        failure_count = self._count_failures(now_s, name)
        record = self.records.setdefault(name, FailureRecord())
        record.failure_count = max(failure_count + (record.exclusion is Exclusion.NONE), min_count)
        index = min(record.failure_count, len(EXCLUSION_DURATIONS_S)) - 1
        duration_s = EXCLUSION_DURATIONS_S[index]
        if record.exclusion is not exclusion and (index or exclusion is not Exclusion.INTERRUPTED):
            logger.warning("excluding %r for at least %g s: %s", name, duration_s, explanation)
        record.exclusion, record.explanation = exclusion, explanation
        record.exclusion_end_s = now_s + duration_s

    def end_exclusion(self, now_s: float, name: str) -> None:
        record = self.records[name]
        if record.failure_count > 1 or record.exclusion is not Exclusion.INTERRUPTED:
            logger.info("%r may own layers again", name)
        self.records[name] = FailureRecord(record.failure_count, exclusion_end_s=now_s)

    def end_avoidable_exclusions(self, now_s: float) -> bool:
        """Admit the excluded nodes that can run, and return whether there are any.

        An unreliable node costs less than an outage, or than the replay of a cache that it holds.
        """
        names = [
            member.name
            for member, record in self.list_excluded_members()
            if record.exclusion is not Exclusion.ISOLATED and not record.is_worse_than_outage
        ]
        for name in names:
            self.end_exclusion(now_s, name)
        return bool(names)

    def list_excluded_members(self) -> list[tuple[Member, FailureRecord]]:
        """Return those that send heartbeats."""
        return [
            (member, record)
            for name, record in self.records.items()
            if record.exclusion is not Exclusion.NONE
            if (member := self.connected.get(name)) and not member.has_timed_out
        ]

    def explain_exclusion(self) -> str | None:
        """Say why the memory of one connected node is unavailable, if any node is excluded."""
        for member, record in self.list_excluded_members():
            return f"{member.name} is excluded: {record.explanation}"
        return None

    def get_unreliable_names(self) -> set[str]:
        """Return the owners that have failed repeatedly, and should hand their layers over.

        A node that owns nothing is left out: as a leaving node, it would lose its copies.
        """
        return {
            member.name
            for member, record in self.list_excluded_members()
            if record.failure_count > 1 and self._runs_layers(member)
        }

    def has_unreliable_owner(self) -> bool:
        """Return whether an owner has failed repeatedly.

        One that the pipeline needs is not excluded.
        """
        return any(
            self._count_failures(member.last_report_s, name) > 1 and self._get_pinned_layers(member)
            for name, member in self.connected.items()
        )

    def _count_failures(self, now_s: float, name: str) -> int:
        record = self.records.get(name)
        if record is None:
            return 0
        is_recent = now_s - record.exclusion_end_s < FAILURE_RETENTION_S
        return record.failure_count if is_recent or record.exclusion is not Exclusion.NONE else 0

    def is_isolated(self, name: str) -> bool:
        return name in self.records and self.records[name].exclusion is Exclusion.ISOLATED

    def is_fallback_route_expected(self, now_s: float) -> bool:
        return now_s - self.fallback_start_s < FALLBACK_ADMISSION_S

    # Eligibility.

    def can_hold_model(self, members: Iterable[Member]) -> bool:
        return self._can_hold_model(list(members))

    def list_candidate_owners(self) -> list[Member]:
        """Return the healthy members, and those whose exclusion may end to avoid an outage."""
        return [
            member
            for name, member in self.connected.items()
            if not member.has_timed_out and not self.is_drained(member)
            if name not in self.records or not self.records[name].is_worse_than_outage
        ]

    def is_drained(self, member: Member) -> bool:
        """Return whether the member is out of service until its drain or its pause ends."""
        if not self.is_draining(member):
            return False
        if self._is_drain_pending(member) and not member.report.is_paused:
            return False  # it may load its layers again
        # The planner releases its last copies of a cache once other nodes have them.
        return member.report.is_stopped or not (self._runs_layers(member) or member.holdings)

    def _is_drain_pending(self, member: Member) -> bool:
        """An administrator's drain ends only with a stored plan that does not need the node."""
        return member.name in self.drained_names and self._is_planned_owner(member.name)

    def list_stopped_owners(self) -> list[Member]:
        """Return the owners whose pause has timed out. They can still send their cache."""
        return [
            member
            for member in self.connected.values()
            if member.report.is_stopped and member.has_valid_cache and self._runs_layers(member)
        ]

    def explain_absence(self, names: Collection[str]) -> str | None:
        """Say why one of `names` cannot compute, although it sends heartbeats."""
        for member in filter(None, map(self.connected.get, names)):
            if member.report.is_stopped:
                return f"{member.name} has stopped for its pause"
            if not member.has_timed_out and not self.is_healthy(member):
                return self.describe_health(member.last_report_s, member).explanation or None
        return None

    def describe_health(self, now_s: float, member: Member) -> MemberHealth:
        record = self.records.get(member.name, FailureRecord())
        failure_count = self._count_failures(now_s, member.name)
        is_excluded = record.exclusion is not Exclusion.NONE
        explanation = record.explanation
        if is_excluded and failure_count > 1:
            explanation += f" ({failure_count} failures in a row)"
        elif record.exclusion is Exclusion.INTERRUPTED:  # it returns after one round trip
            is_excluded, explanation = False, ""
        if not (explanation or member.report.error):
            explanation = self._explain_cut_link(member)
        if member.liveness is Liveness.SUSPECT:
            explanation = f"{member.name} sends no heartbeats, but its host acknowledges packets"
        is_cache_source = bool(member.report.owned_layers and member.holdings)  # after its stop
        is_needed = is_cache_source or self._is_drain_pending(member)
        return MemberHealth(
            has_timed_out=member.has_timed_out,
            is_drained=self.is_drained(member) and not is_needed,
            is_excluded=is_excluded,
            is_isolated=record.exclusion is Exclusion.ISOLATED,
            explanation=explanation,
            failure_count=failure_count,
        )

    def _explain_cut_link(self, member: Member) -> str:
        """Return the explanation of a cut link of `member`, or an empty string.

        Each link between two members that are in service is reported for one of them.
        """
        for link, explanation in self.cut_links.items():
            if member.name == min(link) and all(
                name in self.connected and not self.is_drained(self.connected[name])
                for name in link
            ):
                return f"{explanation}, so the order of stages avoids that link"
        return ""

    def is_draining(self, member: Member) -> bool:
        return member.report.is_paused or member.name in self.drained_names

    def _runs_layers(self, member: Member) -> bool:
        report = member.report
        return bool(report.owned_layers or self._get_pinned_layers(member) & report.loaded_layers)

    def is_healthy(self, member: Member) -> bool:
        if member.has_timed_out or self.is_drained(member):
            return False
        record = self.records.get(member.name)
        if record is None or record.exclusion is Exclusion.NONE:
            return True
        return record.exclusion is Exclusion.INTERRUPTED and self._runs_layers(member)
