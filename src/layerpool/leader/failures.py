"""Decides whether the live plans can still run. No I/O."""

from __future__ import annotations

from collections.abc import Collection, Mapping
from typing import NamedTuple

from layerpool.leader.exclusions import ExclusionPolicy
from layerpool.leader.members import Member
from layerpool.leader.returned_cache import SurvivingCache
from layerpool.leader.stalls import StallDetector
from layerpool.leader.term import Phase, Term
from layerpool.planner.cut_links import Link
from layerpool.protocol.routes import Lane, Route, get_route_stages

FENCE_TIMEOUT_S = 30.0
SETTLE_TIMEOUT_S = 30.0
PROMPT_SETTLE_TIMEOUT_S = 20.0
"""Shorter, since a revocation of the prompt route alone may let the cutover settle."""
RETURN_DURATION_S = 1.5
"""In which the desktops of one switch reconnect and report their caches."""


class Failure(NamedTuple):
    reason: str
    route: Route = Route.DECODE  # a failure of the decode route revokes both


class FailureDetector:
    def __init__(self, term: Term) -> None:
        self.exclusions = ExclusionPolicy(term.members, term.port.send_to_worker, self._find_owners)
        term.placement.planner.cut_links = term.members.cut_links.keys()  # a live view
        self._term = term
        self._stalls = {lane: StallDetector(lane) for lane in Lane}
        self._counted_members: set[Member] = set()  # whose cache the replay already uses

    def _find_owners(
        self, memory_bytes: Mapping[str, int], cut_links: Collection[Link]
    ) -> tuple[str, ...]:
        owners = self._term.placement.planner.find_connected_owners(memory_bytes, cut_links)
        # Without a weight source, an exchange of layers would release the only copy of some.
        needs_exchange = any(
            link.issubset(owners) and link not in self._term.members.cut_links for link in cut_links
        )
        return () if needs_exchange and not self._term.views.can_reload_layers() else owners

    def reset_stall_deadlines(self, now_s: float) -> None:
        for detector in self._stalls.values():
            detector.reset_deadline(now_s)

    def find_failure(self, now_s: float, healthy: dict[str, Member]) -> Failure | None:
        """Return why a route of the live plans must be revoked, the decode route first."""
        term, epochs = self._term, self._term.epochs
        plan, is_fencing = epochs.live_plans[-1], term.phase is Phase.FENCING
        if not plan.stages:
            return Failure("first plan")
        for member in term.members.connected.values():
            if member.report.needs_fence and member.has_acknowledged(plan.revocation_epoch):
                return Failure(f"{member.name} had a memory fault")
        for route in Route:
            if reason := epochs.find_failed_owner(healthy, route):
                names = dict.fromkeys(stage.node for stage in get_route_stages(plan, route))
                reason = term.members.explain_absence(names) or reason
                return Failure(reason, Route.DECODE if is_fencing else route)
        if reason := self.find_foreign_epoch(healthy):
            return Failure(reason)
        if is_fencing:
            is_overdue = now_s - epochs.last_change_s > FENCE_TIMEOUT_S
            return Failure("an owner did not answer the fence") if is_overdue else None
        age_s = now_s - epochs.settlement.progress_s if epochs.settlement else 0.0
        if age_s > SETTLE_TIMEOUT_S:
            return Failure("a cutover did not settle")
        if age_s > PROMPT_SETTLE_TIMEOUT_S and epochs.live_plans[0].prompt_stages:
            return Failure("a cutover did not settle", Route.PROMPT)
        return self._find_stall(now_s, healthy) or self._find_returned_cache(now_s, healthy)

    def awaits_returns(self, now_s: float) -> bool:
        """Return whether members are returning during a replay. A cutover would delay its end."""
        members = self._term.members.connected.values()
        is_replaying = self._term.scheduler.demand.replay_token_count > 0
        return is_replaying and any(
            now_s - member.returned_s < RETURN_DURATION_S for member in members
        )

    def _find_returned_cache(self, now_s: float, healthy: dict[str, Member]) -> Failure | None:
        """Return a failure that causes a fence, if a returned cache shortens the replay.

        Each return of a member can end a replay once, so that no miscount repeats a fence.
        """
        members = [member for member in healthy.values() if member.has_valid_cache]
        self._counted_members.intersection_update(members)
        if not self._term.scheduler.demand.replay_token_count:
            self._counted_members.update(members)
        returned = [member for member in members if member not in self._counted_members]
        if not returned or self.awaits_returns(now_s):
            return None
        if not SurvivingCache(self._term.scheduler, members).shortens_replay:
            return None
        self._counted_members.update(members)
        return Failure(f"{returned[0].name} has returned with its cache")

    def _find_stall(self, now_s: float, healthy: dict[str, Member]) -> Failure | None:
        plans = self._term.epochs.live_plans
        for lane, detector in self._stalls.items():
            oldest_id, route = self._term.scheduler.get_oldest_awaited_id(lane), lane.route
            stages = next(
                filter(None, (get_route_stages(plan, route) for plan in reversed(plans))), ()
            )
            if suspects := detector.find_suspects(
                now_s, oldest_id, stages, healthy, len(plans) > 1
            ):
                break
        reason = self.exclusions.diagnose_stall(now_s, suspects, healthy)
        return Failure(reason, route) if reason else None

    def find_foreign_epoch(self, healthy: dict[str, Member]) -> str | None:
        """Describe a worker that refuses this leader's plans, as after a restore of the store."""
        plan = self._term.epochs.live_plans[-1]
        for member in healthy.values():
            stamp = member.report.stamp
            is_foreign = stamp and stamp.pipeline_id == plan.pipeline_id and not member.is_following
            if stamp and is_foreign and stamp.epoch >= plan.revocation_epoch:
                return f"{member.name} is at epoch {stamp.epoch} of another leader"
        return None
