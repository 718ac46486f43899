"""Decides whether the live plans can still run. No I/O."""

from __future__ import annotations

from layerpool.leader.exclusions import ExclusionPolicy
from layerpool.leader.members import Member
from layerpool.leader.stalls import StallDetector
from layerpool.leader.term import Phase, Term
from layerpool.protocol.routes import Route, get_route_stages

FENCE_TIMEOUT_S = 30.0
SETTLE_TIMEOUT_S = 30.0


class FailureDetector:
    def __init__(self, term: Term) -> None:
        self.exclusions = ExclusionPolicy(term.members, term.port.send_to_worker)
        self._term = term
        self._stalls = {route: StallDetector(route) for route in Route}

    def reset_stall_deadlines(self, now_s: float) -> None:
        for detector in self._stalls.values():
            detector.reset_deadline(now_s)

    def find_failure(self, now_s: float, healthy: dict[str, Member]) -> str | None:
        """Return the reason why the live plans must be revoked, if there is one."""
        term, epochs = self._term, self._term.epochs
        plan = epochs.live_plans[-1]
        if not plan.stages:
            return "first plan"
        if reason := epochs.find_failed_owner(healthy):
            return term.members.explain_absence(plan.incarnations) or reason
        if reason := self.find_foreign_epoch(healthy):
            return reason
        age_s = now_s - epochs.last_change_s
        if term.phase is Phase.FENCING:
            return "an owner did not answer the fence" if age_s > FENCE_TIMEOUT_S else None
        is_settling = len(epochs.live_plans) > 1
        if is_settling and age_s > SETTLE_TIMEOUT_S:
            return "a cutover did not settle"
        suspects: list[str] = []
        for route, detector in self._stalls.items():
            oldest_id = term.scheduler.get_oldest_awaited_id(route)
            routes = (get_route_stages(p, route) for p in reversed(epochs.live_plans))
            stages = next(filter(None, routes), ())
            suspects = suspects or detector.find_suspects(
                now_s, oldest_id, stages, healthy, is_settling
            )
        return self.exclusions.diagnose_stall(now_s, suspects, healthy)

    def find_foreign_epoch(self, healthy: dict[str, Member]) -> str | None:
        """Describe a worker that refuses this leader's plans, as after a restore of the store."""
        plan = self._term.epochs.live_plans[-1]
        for member in healthy.values():
            stamp = member.report.stamp
            is_foreign = stamp and stamp.pipeline_id == plan.pipeline_id and not member.is_following
            if stamp and is_foreign and stamp.epoch >= plan.revocation_epoch:
                return f"{member.name} is at epoch {stamp.epoch} of another leader"
        return None
