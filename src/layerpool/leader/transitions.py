"""Moves a pipeline from plan to plan: cutovers, recoveries and their fences. No I/O."""

from __future__ import annotations

import math
from collections.abc import Callable

from layerpool.leader.assignments import AssignmentSender
from layerpool.leader.capacity import PREEMPTION_DELAY_S
from layerpool.leader.epochs import MAX_LIVE_PLAN_COUNT
from layerpool.leader.failure_reasons import restate_failure
from layerpool.leader.failures import FailureDetector
from layerpool.leader.members import Member
from layerpool.leader.sequence_state import SequenceStateSender
from layerpool.leader.term import Phase, Term
from layerpool.planner.interface import Decision
from layerpool.protocol.messages import FenceReport, ProbeRequest, Revocation
from layerpool.protocol.plans import Plan, Stage, create_stages, get_owners
from layerpool.protocol.routes import Route
from layerpool.settings import CutoverMode

COLD_FAILOVER_DELAY_S = 3.0
"""An owner gets this long to return before a failover that needs minutes of replay."""
SUSPECT_OWNER_DELAY_RATIO = 0.5
"""A suspect owner gets this share of the time that a replay of the lost entries would take."""
BARRIER_MICROBATCH_OFFSET = 10_000


def repair_prompt_route(
    decode_stages: tuple[Stage, ...],
    prompt_stages: tuple[Stage, ...],
    holds_layer: Callable[[str, int], bool],
) -> tuple[Stage, ...]:
    """Give each layer that its prompt owner no longer holds to its decode owner.

    The result is empty if it equals `decode_stages`.
    """
    decode_owners = get_owners(decode_stages)
    stages = create_stages(
        name if holds_layer(name, layer) else decode_owners[layer]
        for layer, name in get_owners(prompt_stages).items()
    )
    return stages if stages != decode_stages else ()


class PlanTransitions:
    def __init__(
        self,
        term: Term,
        cutover_mode: CutoverMode,
        failures: FailureDetector,
        assignments: AssignmentSender,
        sequence_state: SequenceStateSender,
    ) -> None:
        self.has_enough_memory = True  # False while the members cannot hold the model
        self._term = term
        self._cutover_mode = cutover_mode
        self._failures = failures
        self._assignments = assignments
        self._sequence_state = sequence_state
        self._fence_reports: dict[str, FenceReport] = {}
        self._failure_reason = ""

    def update_plans(self, now_s: float) -> None:
        """Detect failures, settle cutovers, follow the planner and tell the workers."""
        term, failures = self._term, self._failures
        if term.epochs.pending_plan or not term.epochs.live_plans:
            return
        healthy = term.members.update_healthy_members(now_s)
        if term.phase is Phase.RECOVERING and (reason := failures.find_foreign_epoch(healthy)):
            self.renew_plan(now_s, reason)  # the recovery may need that worker to load layers
            return
        if term.phase is not Phase.RECOVERING and (
            failure := failures.find_failure(now_s, healthy)
        ):
            healthy = term.members.update_healthy_members(now_s)  # it may have excluded a node
            if failure.route is Route.PROMPT and not term.epochs.find_failed_owner(
                healthy, Route.DECODE
            ):
                self._revoke_prompt_route(now_s, failure.reason, healthy)
                return
            term.enter_phase(now_s, Phase.RECOVERING)
            self._failure_reason = failure.reason
        if term.phase is Phase.FENCING:  # an owner may load a layer after its fence report
            self._complete_fence(now_s)
        if term.phase is Phase.RUNNING:
            term.epochs.settle_plans(now_s, term.scheduler, healthy, self._assignments.serial)
        if term.phase is not Phase.FENCING and not self._follow_planner(now_s, healthy):
            return
        if term.phase is Phase.RUNNING:
            term.capacity.update_capacity(now_s, healthy)
            term.capacity.update_prefix_pull_time(healthy)
        if not term.epochs.pending_plan:
            for member in term.members.connected.values():
                self._assignments.send_assignment(member, term.phase is not Phase.RECOVERING)

    def renew_plan(self, now_s: float, reason: str) -> None:
        """Revoke all epochs with a plan that keeps the owners of the last one."""
        epochs = self._term.epochs
        plan = epochs.propose_plan(
            epochs.stages,
            epochs.prompt_stages,
            epochs.last_plan.incarnations if epochs.last_plan else {},
            reason,
            None,
            self._term.members.connected.values(),
        )
        self._write_plan(now_s, plan)

    def activate_plan(self, now_s: float, unix_time_s: float) -> None:
        """Make the pending plan live, and start its epoch. It must be durable."""
        plan = self._term.epochs.activate_plan(now_s, unix_time_s)
        self._term.scheduler.start_epoch(
            plan.epoch, plan.first_microbatch_id, bool(plan.prompt_stages)
        )
        self.update_plans(now_s)

    def record_fence_report(self, now_s: float, report: FenceReport) -> None:
        plan = self._term.epochs.live_plans[-1]
        if plan.incarnations.get(report.stamp.node) == report.stamp.incarnation:
            self._fence_reports[report.stamp.node] = report
            self._complete_fence(now_s)

    def _complete_fence(self, now_s: float) -> None:
        """Resume the sequences if every owner has reported, and can run its stages."""
        term, plan = self._term, self._term.epochs.live_plans[-1]
        healthy = term.members.update_healthy_members(now_s)
        is_complete = self._fence_reports.keys() >= plan.incarnations.keys()
        if not is_complete or any(term.epochs.find_failed_owner(healthy, route) for route in Route):
            return
        term.enter_phase(now_s, Phase.RUNNING)
        self._sequence_state.replace_base(Revocation(plan.epoch, plan.leader_incarnation))
        self._failures.reset_stall_deadlines(now_s)
        term.capacity.update_capacity(now_s, healthy)
        reports = self._fence_reports.values()
        decode_lengths, prompt_lengths = (
            sorted(
                (run for report in reports for run in report.lengths[route]), key=lambda run: run[0]
            )
            for route in Route
        )
        term.scheduler.resume_sequences(now_s, decode_lengths, prompt_lengths)

    def _revoke_prompt_route(self, now_s: float, reason: str, healthy: dict[str, Member]) -> None:
        """Write a plan that revokes and repairs the prompt route.

        The decode route keeps running. Its owners take the prompt layers that have none.
        """
        term, plan = self._term, self._term.epochs.live_plans[-1]
        if not term.port.is_lease_valid():
            return

        def holds_layer(name: str, layer: int) -> bool:
            member = healthy.get(name)
            is_same = member is not None and member.incarnation == plan.incarnations[name]
            return is_same and healthy[name].holds_layers([layer])

        stages = repair_prompt_route(plan.stages, plan.prompt_stages, holds_layer)
        term.scheduler.revoke_prompt_route(now_s)
        new_plan = term.epochs.propose_plan(
            plan.stages,
            stages,
            {stage.node: plan.incarnations[stage.node] for stage in plan.stages + stages},
            reason,
            plan.first_microbatch_id,
            term.members.connected.values(),
            min_prompt_microbatch_id=term.scheduler.next_microbatch_id,
        )
        self._write_plan(now_s, new_plan)

    def _follow_planner(self, now_s: float, healthy: dict[str, Member]) -> bool:
        """Return False if the decision is void, because excluded nodes have been admitted."""
        term, is_recovering = self._term, self._term.phase is Phase.RECOVERING
        term.views.stopped_owners = term.members.list_stopped_owners()
        decision = term.placement.decide_placement(now_s, healthy, is_recovering)
        term.capacity.record_decision(decision)
        is_costly = not decision.fits or (is_recovering and decision.loses_cache)
        is_void = is_costly and term.members.end_avoidable_exclusions(now_s)
        self.has_enough_memory = decision.fits or term.members.is_fallback_route_expected(now_s)
        if is_void:
            candidates = term.members.list_candidate_owners()
            self.has_enough_memory |= term.members.can_hold_model(candidates)
            return False
        if is_recovering and decision.loses_cache and self._awaits_suspect_owner(now_s):
            return True  # the preparation of a replay may evict cache that its return would need
        term.reconciler.reconcile_holdings(now_s, decision, healthy, is_recovering)
        self._apply_decision(now_s, decision, healthy)
        if decision.needs_stop and not term.scheduler.admitted and term.port.is_lease_valid():
            term.enter_phase(now_s, Phase.RECOVERING)
            self._failure_reason = decision.reason
        if term.phase is Phase.RECOVERING and now_s - term.phase_start_s > PREEMPTION_DELAY_S:
            term.scheduler.discard_microbatches()  # they keep their sequences' cache allocated
            # Only preemption frees the memory that the lost layers need, if cache fills it.
            if decision.fits:
                term.capacity.update_capacity(now_s, healthy, is_pinned=False)
        return True

    def _awaits_suspect_owner(self, now_s: float) -> bool:
        term = self._term
        tokens_per_s = term.placement.capacity_tokens_per_s or math.inf
        replay_s = term.views.count_lost_entries() / tokens_per_s
        delay_s = SUSPECT_OWNER_DELAY_RATIO * replay_s
        is_longer = delay_s > COLD_FAILOVER_DELAY_S and now_s - term.phase_start_s < delay_s
        return is_longer and term.members.has_suspect_owner()

    def _apply_decision(self, now_s: float, decision: Decision, healthy: dict[str, Member]) -> None:
        term = self._term
        for name, member in healthy.items():
            if name in decision.probe_nodes and not member.report.is_paused:
                term.port.send_to_worker(name, ProbeRequest())
        if not decision.stages or not term.port.is_lease_valid():
            return
        is_recovering = term.phase is Phase.RECOVERING
        first_id: int | None = None
        if is_recovering:
            waited_s = now_s - term.phase_start_s
            if decision.loses_cache and waited_s < COLD_FAILOVER_DELAY_S:
                return
        elif self._cutover_mode == "revoke":
            if not term.scheduler.progress.has_progressed:
                return
        else:
            is_unsettled = len(term.epochs.live_plans) >= MAX_LIVE_PLAN_COUNT
            if is_unsettled or self._failures.awaits_returns(now_s):
                return
            barrier_id = term.scheduler.next_microbatch_id + BARRIER_MICROBATCH_OFFSET
            first_id = barrier_id if self._cutover_mode == "barrier" else 0
        all_stages = decision.stages + decision.prompt_stages
        plan = term.epochs.propose_plan(
            decision.stages,
            decision.prompt_stages,
            {stage.node: healthy[stage.node].incarnation for stage in all_stages},
            restate_failure(self._failure_reason, term.epochs.live_plans, healthy)
            if is_recovering
            else decision.reason,
            first_id,
            term.members.connected.values(),
        )
        self._write_plan(now_s, plan)

    def _write_plan(self, now_s: float, plan: Plan) -> None:
        if plan.is_revocation:
            self._term.enter_phase(now_s, Phase.FENCING)
            self._term.scheduler.discard_microbatches()
            self._fence_reports.clear()
        self._term.port.write_plan(plan)
