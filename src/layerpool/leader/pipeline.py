"""The leader of one pipeline: its only commit point. No I/O; time is a parameter."""

from __future__ import annotations

import math
from collections.abc import Collection
from enum import Enum
from typing import Protocol

from layerpool.leader.assignments import AssignmentSender
from layerpool.leader.context_limit import ContextLimit
from layerpool.leader.epochs import MAX_LIVE_PLAN_COUNT, EpochManager
from layerpool.leader.exclusions import ExclusionPolicy
from layerpool.leader.members import Member, MemberTable
from layerpool.leader.placement import PREEMPTION_DELAY_S, PlannerAdapter
from layerpool.leader.requests import RequestTable
from layerpool.leader.sampling import SamplerTable
from layerpool.leader.sequence_log import SequenceLogWriter
from layerpool.leader.stalls import StallDetector
from layerpool.models.interface import ModelManifest
from layerpool.planner.interface import Decision
from layerpool.planner.memory import can_hold_model
from layerpool.protocol import epochs
from layerpool.protocol.epochs import Stamp, Verdict
from layerpool.protocol.messages import (
    Fence,
    FenceReport,
    LiveSequences,
    LogRequest,
    Message,
    Microbatch,
    MicrobatchResult,
    PeerTestResult,
    PrefixQuery,
    PrefixReport,
    ProbeRequest,
    RequestFailure,
    Revocation,
    SequenceLog,
    TokenRun,
    WorkerReport,
)
from layerpool.protocol.plans import Plan
from layerpool.protocol.requests import GenerationRequest
from layerpool.protocol.routes import Route, get_route_stages
from layerpool.protocol.status import PipelineLoad, PipelineState, PipelineStatus
from layerpool.scheduler.scheduler import Scheduler
from layerpool.settings import Address, PoolSettings

TICK_INTERVAL_S = 0.1
MAX_TICK_GAP_S = 0.35
LOG_TIMEOUT_S = 1.5
NEW_LOG_COPY_DELAY_S = 1.0
COLD_FAILOVER_DELAY_S = 3.0
"""An owner gets this long to return before a failover that needs minutes of replay."""
STOPPED_OWNER_DELAY_S = 60.0
"""Instead, if the owner has only stopped computing: the time in which its cache is copied."""
FENCE_TIMEOUT_S = 30.0
SETTLE_TIMEOUT_S = 30.0
BARRIER_MICROBATCH_OFFSET = 10_000

WorkerMessage = MicrobatchResult | PrefixReport | FenceReport | SequenceLog


class Phase(Enum):
    STARTING = "starting"  # waits for the workers and the previous leader's sequence log
    FENCING = "fencing"  # a revocation is being stored, or its owners have not all answered
    RUNNING = "running"
    RECOVERING = "recovering"  # waits for a plan that can run


class PipelinePort(Protocol):
    """The effects of a `PipelineController`. No method may call back into it synchronously."""

    def send_to_worker(self, node: str, message: Message) -> None: ...

    def write_plan(self, plan: Plan) -> None:
        """Store the plan on condition of leadership, then call `handle_plan_written`."""

    def publish_tokens(self, runs: list[TokenRun]) -> None: ...

    def publish_failure(self, failure: RequestFailure) -> None: ...

    def is_lease_valid(self) -> bool: ...


class PipelineController:
    def __init__(
        self,
        identity: Stamp,
        manifest: ModelManifest,
        settings: PoolSettings,
        stored_plan: Plan | None,
        port: PipelinePort,
        start_deadline_s: float,
    ) -> None:
        """Epochs start above `identity.epoch`. Members have until `start_deadline_s` to report."""
        self.phase = Phase.STARTING
        self.scheduler = Scheduler(manifest, settings.prefix_reuse)
        self.sampling = SamplerTable()
        self.epochs = EpochManager(identity, stored_plan)
        self.members = MemberTable(
            settings.failure_timeout_s,
            lambda sizes: can_hold_model(manifest, sizes, manifest.min_context_tokens),
            self.epochs.get_pinned_layers,
        )
        self._exclusions = ExclusionPolicy(self.members, port.send_to_worker)
        self.placement = PlannerAdapter(manifest, settings, self.scheduler, self.epochs)
        self._identity = identity
        self._settings = settings
        self._port = port
        self._start_deadline_s = start_deadline_s
        self._member_names: Collection[str] = ()
        self._assignments = AssignmentSender(
            self.epochs,
            self.members,
            self.placement,
            self._create_stamp,
            self._create_fence,
            port.send_to_worker,
        )
        self._log_writer = SequenceLogWriter(self.scheduler)
        self._log_requested_s: float | None = None
        self._stalls = {route: StallDetector(route) for route in Route}
        self._base = Revocation(0, 0)  # the last one under which microbatches were issued
        self._fence_reports: dict[str, FenceReport] = {}
        self._phase_start_s = 0.0
        self._failure_reason = ""
        self._fits = True
        self._context_limit = ContextLimit(manifest)
        self._last_tick_s = math.inf
        self._freed_count = 0  # of sequence ids, as last sent to the workers
        self._max_lengths: dict[int, int] = {}  # likewise
        self._needs_live_sequences = True
        self._requests = RequestTable(
            self.scheduler,
            self.sampling,
            manifest.end_token_ids,
            port.publish_tokens,
            port.publish_failure,
        )

    # Configuration and status.

    def set_members(self, now_s: float, layout_version: int, names: Collection[str]) -> None:
        for member in self.members.connected.values():
            if layout_version != self._assignments.layout_version and not member.is_following:
                member.sent_revocation_epoch = 0  # it may have refused the fence for its version
        self._assignments.layout_version, self._member_names = layout_version, names
        for name in sorted(self.members.connected.keys() - names):
            if self.epochs.live_plans:
                self.members.connected[name].holdings = ()
                self._send_assignment(self.members.connected[name], is_pinned=False)
            self.placement.planner.remove_node(name)
            del self.members.connected[name]

    def get_load(self) -> PipelineLoad:
        scheduler = self.scheduler
        state: PipelineState = "serving"
        if not self._fits:
            state = "insufficient_memory"
        elif self.phase in (Phase.STARTING, Phase.RECOVERING) or not self.epochs.stages:
            state = "loading"
        return PipelineLoad(
            state=state,
            running_count=scheduler.demand.running_count,
            waiting_count=scheduler.demand.waiting_count + len(self._requests.early_requests),
            cache_token_count=scheduler.cache_token_count,
            cache_token_capacity=scheduler.admission_capacity,
            predicted_gap_s=scheduler.budget.predicted_gap_s,
            capacity_tokens_per_s=sum(
                1 / max(timing.cost.token_s * timing.bottleneck_factor, 1e-9)
                for timing in (scheduler.timing, scheduler.prompt_timing)
                if timing
            ),
            max_prompt_token_count=self._context_limit.token_count,
        )

    def get_status(self) -> PipelineStatus:
        return PipelineStatus(
            pipeline_id=self._identity.pipeline_id,
            epoch=self.epochs.last_plan.epoch if self.epochs.last_plan else 0,
            leader=self._identity.node,
            stages=list(self.epochs.stages),
            load=self.get_load(),
            pending_layer_count=self.placement.count_pending_layers(
                self.members.connected.values()
            ),
            generated_token_count=self.scheduler.generated_token_count,
            preemption_count=self.scheduler.preemption_count,
            cutovers=list(self.epochs.cutovers),
            prompt_stages=list(self.epochs.prompt_stages),
        )

    # Requests.

    def attach_request(
        self, now_s: float, request: GenerationRequest, known_token_ids: list[int]
    ) -> None:
        """Publish all tokens past `known_token_ids`, now and as they are committed.

        A request with `sampling_options` needs its entry in `sampling.samplers` first.
        """
        if self.phase is Phase.STARTING:
            self._requests.queue_early_request(request, known_token_ids)
        else:
            self._requests.attach_request(now_s, request, known_token_ids)
            self._advance_microbatches(now_s)

    def detach_request(self, now_s: float, request_id: str, is_gateway_lost: bool = False) -> None:
        self._requests.detach_request(now_s, request_id, is_gateway_lost)

    # Messages from workers.

    def handle_report(
        self, now_s: float, name: str, incarnation: int, address: Address, report: WorkerReport
    ) -> None:
        """Call `handle_disconnect` between the reports of two connections of one name."""
        if name not in self._member_names or report.probe is None:
            return
        member = self.members.connected.get(name)
        if member is None:
            member = self.members.connected[name] = Member(
                name, incarnation, address, report, now_s
            )
        self.members.record_report(now_s, member, report)
        stamp, planner = report.stamp, self.placement.planner
        is_in_pipeline = stamp is not None and stamp.pipeline_id == self._identity.pipeline_id
        member.is_following = (
            is_in_pipeline and report.leader_incarnation == self._identity.incarnation
        )
        if not member.is_following or report.assignment_serial >= member.sent_serial:
            member.has_timed_out = False  # what it reports is no longer from before its silence
        # Until it has freed finished sequences, its entry counts make an outdated cache look full.
        if member.has_timed_out or not member.probe_index:
            member.required_freed_count = self._freed_count
        is_current = report.freed_sequence_count >= member.required_freed_count
        if (
            is_in_pipeline
            and not member.has_timed_out
            and report.revocation_epoch >= self._base.epoch
        ):
            member.has_valid_cache |= is_current
        is_measuring = self.placement.is_rebalancing_enabled
        if report.probe.probe_index != member.probe_index:
            if is_measuring or not member.probe_index:
                planner.record_probe(now_s, name, report.probe)
            member.probe_index = report.probe.probe_index
        if report.samples and is_measuring and not member.has_frozen_recently:
            planner.record_samples(now_s, name, report.samples)

    def handle_disconnect(self, now_s: float, name: str) -> None:
        if self.members.remove_member(now_s, name):
            self.placement.planner.remove_node(name)
            self._update_plans(now_s)

    def handle_peer_test_result(self, name: str, result: PeerTestResult) -> None:
        self._exclusions.record_result(name, result)

    def handle_worker_message(self, now_s: float, message: WorkerMessage) -> None:
        if isinstance(message, SequenceLog):
            member = self.members.connected.get(message.stamp.node)
            is_in_pipeline = message.stamp.pipeline_id == self._identity.pipeline_id
            if self.phase is Phase.STARTING and member and is_in_pipeline:
                self.scheduler.adopt_sequences(now_s, message.entries)
                self._log_writer.adopt_copy(member, message)
                self._base = message.base
                self._finish_start(now_s)
            return
        pending_plan = self.epochs.pending_plan
        if pending_plan and pending_plan.is_revocation:
            return
        layers, route = range(0), Route.DECODE
        if isinstance(message, MicrobatchResult):
            layers, route = range(message.end_layer - 1, message.end_layer), message.route
        elif isinstance(message, PrefixReport):
            layers = message.stage.layers
        verdict = epochs.validate_stamp(
            message.stamp, self._identity.pool_id, self.epochs.live_plans, layers, route
        )
        if verdict is not Verdict.ACCEPT:
            return
        if isinstance(message, MicrobatchResult):
            if message.is_split:
                self.scheduler.split_microbatch(message.microbatch_id)
            self.scheduler.record_result(
                now_s, message.microbatch_id, message.end_layer, message.token_ids, route
            )
            if message.logprobs and (batch := self.scheduler.in_flight.get(message.microbatch_id)):
                self.sampling.record_logprobs(batch, message.logprobs)
        elif isinstance(message, PrefixReport):
            self.scheduler.handovers.record_lengths(now_s, message.stage, message.lengths)
        elif self.phase is Phase.FENCING:
            self._record_fence_report(now_s, message)
        self._advance_microbatches(now_s)

    def handle_plan_written(self, now_s: float, unix_time_s: float) -> None:
        plan = self.epochs.activate_plan(now_s, unix_time_s)
        scheduler = self.scheduler
        scheduler.has_prompt_route = bool(plan.prompt_stages)
        scheduler.next_microbatch_id = max(scheduler.next_microbatch_id, plan.first_microbatch_id)
        scheduler.next_sequence_id = max(scheduler.next_sequence_id, plan.epoch << 32)
        self._update_plans(now_s)
        self._advance_microbatches(now_s)

    def handle_tick(self, now_s: float) -> None:
        """Call this every `TICK_INTERVAL_S`."""
        gap_s, self._last_tick_s = now_s - self._last_tick_s, now_s
        if gap_s > MAX_TICK_GAP_S:
            self.members.extend_deadlines(now_s, gap_s - TICK_INTERVAL_S)
            self._reset_stall_deadlines(now_s)
        if self.phase is Phase.STARTING:
            self._continue_start(now_s)
            return
        self._requests.expire_requests(
            now_s, self._is_capacity_settled(), self.members.explain_exclusion
        )
        if self.phase is not Phase.RUNNING:
            self.scheduler.refresh_budget(now_s)
        else:
            self.members.token_gap_s = self.get_load().predicted_gap_s
        healthy = self.members.update_healthy_members(now_s)
        self._exclusions.update_tests(now_s, healthy)
        self._enforce_context_limit(now_s, healthy)
        self._update_plans(now_s)
        self._advance_microbatches(now_s)
        self._send_sequence_state(now_s)

    def _enforce_context_limit(self, now_s: float, healthy: dict[str, Member]) -> None:
        memory_bytes = (member.report.usable_memory_bytes for member in healthy.values())
        self._context_limit.set_memory(now_s, memory_bytes if self.phase is Phase.RUNNING else None)
        token_count = self._context_limit.get_stable_token_count(now_s)
        if token_count and not self.members.explain_exclusion():  # an exclusion may end soon
            self._requests.fail_longer_requests(now_s, token_count)

    def _is_capacity_settled(self) -> bool:
        """Whether no layer is about to leave a node, which could make room for more cache."""
        if self.phase is not Phase.RUNNING or len(self.epochs.live_plans) > 1:
            return False
        return not any(
            holding.is_urgent and holding.layer not in member.report.owned_layers
            for member in self.members.connected.values()
            if self.members.is_healthy(member)  # any other keeps the holdings of an old decision
            for holding in member.holdings or ()
        )

    # Taking over.

    def _continue_start(self, now_s: float) -> None:
        healthy = self.members.update_healthy_members(now_s)
        if self._log_requested_s is None:
            if now_s < self._start_deadline_s and len(healthy) < len(self._member_names):
                return
            holders = [m for m in healthy.values() if m.has_valid_cache and m.report.log_version[0]]
            if holders:
                newest = max(holders, key=lambda member: member.report.log_version)
                self._port.send_to_worker(newest.name, LogRequest())
                self._log_requested_s = now_s
                return
        elif now_s - self._log_requested_s < LOG_TIMEOUT_S:
            return
        self._finish_start(now_s)

    def _finish_start(self, now_s: float) -> None:
        """Revoke the previous leader's epochs, but keep its owners with their weights and cache."""
        for member in self.members.connected.values():
            member.has_valid_cache &= member.report.revocation_epoch >= self._base.epoch
        self._renew_plan(now_s, f"{self._identity.node} became the leader")
        self._requests.attach_early_requests(now_s)

    # Epochs.

    def _update_plans(self, now_s: float) -> None:
        """Detect failures, settle cutovers, follow the planner and tell the workers."""
        if self.epochs.pending_plan or not self.epochs.live_plans:
            return
        healthy = self.members.update_healthy_members(now_s)
        if self.phase is Phase.RECOVERING and (reason := self._find_foreign_epoch(healthy)):
            self._renew_plan(now_s, reason)  # the recovery may need that worker to load layers
            return
        if self.phase is not Phase.RECOVERING and (reason := self._find_failure(now_s, healthy)):
            self.phase, self._phase_start_s, self._failure_reason = Phase.RECOVERING, now_s, reason
            healthy = self.members.update_healthy_members(now_s)
        if self.phase is Phase.RUNNING:
            self.epochs.settle_plans(self.scheduler, healthy, self._assignments.serial)
        if self.phase is not Phase.FENCING:
            is_recovering = self.phase is Phase.RECOVERING
            decision = self.placement.decide_placement(now_s, healthy, is_recovering)
            self._fits = decision.fits or not is_recovering
            is_costly = is_recovering and (decision.loses_cache or not decision.fits)
            if is_costly and self.members.end_avoidable_exclusions(now_s):
                self._fits = True
                return  # the next tick plans with them
            self._release_drained_members(keeps_stopped_owners=is_recovering and decision.fits)
            self._apply_decision(now_s, decision, healthy)
            is_overdue = now_s - self._phase_start_s > PREEMPTION_DELAY_S
            if self.phase is Phase.RECOVERING and is_overdue:
                self.scheduler.discard_microbatches()  # they keep their sequences' cache allocated
                # Only preemption frees the memory that the lost layers need, if cache fills it.
                if decision.fits:
                    self.placement.update_scheduler(now_s, healthy, is_pinned=False)
        if self.phase is Phase.RUNNING:
            self.placement.update_scheduler(now_s, healthy)
            self.scheduler.prefix_pull_token_s = self.placement.predict_prefix_pull_s(healthy)
        if not self.epochs.pending_plan:
            for member in self.members.connected.values():
                self._send_assignment(member, is_pinned=self.phase is not Phase.RECOVERING)

    def _release_drained_members(self, keeps_stopped_owners: bool) -> None:
        for member in self.members.connected.values():
            is_cache_source = keeps_stopped_owners and member.report.owned_layers
            if self.members.is_drained(member) and not is_cache_source:
                member.holdings = ()

    def _get_cold_failover_delay_s(self) -> float:
        reports = (m.report for m in self.members.connected.values() if not m.has_timed_out)
        is_copying = any(report.is_stopped and report.owned_layers for report in reports)
        return STOPPED_OWNER_DELAY_S if is_copying else COLD_FAILOVER_DELAY_S

    def _find_failure(self, now_s: float, healthy: dict[str, Member]) -> str | None:
        plan = self.epochs.live_plans[-1]
        if not plan.stages:
            return "first plan"
        if reason := self.epochs.find_failed_owner(healthy):
            return self.members.explain_absence(plan.incarnations) or reason
        if reason := self._find_foreign_epoch(healthy):
            return reason
        age_s = now_s - self.epochs.last_change_s
        if self.phase is Phase.FENCING:
            return "an owner did not answer the fence" if age_s > FENCE_TIMEOUT_S else None
        is_settling = len(self.epochs.live_plans) > 1
        if is_settling and age_s > SETTLE_TIMEOUT_S:
            return "a cutover did not settle"
        suspects: list[str] = []
        for route, detector in self._stalls.items():
            oldest_id = self.scheduler.get_oldest_awaited_id(route)
            routes = (get_route_stages(p, route) for p in reversed(self.epochs.live_plans))
            stages = next(filter(None, routes), ())
            suspects = suspects or detector.find_suspects(
                now_s, oldest_id, stages, healthy, is_settling
            )
        return self._exclusions.diagnose_stall(now_s, suspects, healthy)

    def _reset_stall_deadlines(self, now_s: float) -> None:
        for detector in self._stalls.values():
            detector.reset_deadline(now_s)

    def _find_foreign_epoch(self, healthy: dict[str, Member]) -> str | None:
        """Describe a worker that refuses this leader's plans, as after a restore of the store."""
        plan = self.epochs.live_plans[-1]
        for member in healthy.values():
            stamp = member.report.stamp
            is_foreign = stamp and stamp.pipeline_id == plan.pipeline_id and not member.is_following
            if stamp and is_foreign and stamp.epoch >= plan.revocation_epoch:
                return f"{member.name} is at epoch {stamp.epoch} of another leader"
        return None

    def _apply_decision(self, now_s: float, decision: Decision, healthy: dict[str, Member]) -> None:
        for name, member in healthy.items():
            if name in decision.probe_nodes and not member.report.is_paused:
                self._port.send_to_worker(name, ProbeRequest())
        if not decision.stages or not self._port.is_lease_valid():
            return
        is_recovering, mode = self.phase is Phase.RECOVERING, self._settings.cutover_mode
        first_id: int | None = None
        if is_recovering:
            if (
                decision.loses_cache
                and now_s - self._phase_start_s < self._get_cold_failover_delay_s()
            ):
                return
        elif mode != "revoke":
            if len(self.epochs.live_plans) >= MAX_LIVE_PLAN_COUNT:
                return
            barrier_id = self.scheduler.next_microbatch_id + BARRIER_MICROBATCH_OFFSET
            first_id = barrier_id if mode == "barrier" else 0
        all_stages = decision.stages + decision.prompt_stages
        plan = self.epochs.propose_plan(
            decision.stages,
            decision.prompt_stages,
            {stage.node: healthy[stage.node].incarnation for stage in all_stages},
            self._failure_reason if is_recovering else decision.reason,
            first_id,
            self.members.connected.values(),
        )
        self._write_plan(now_s, plan)

    def _renew_plan(self, now_s: float, reason: str) -> None:
        """Revoke all epochs with a plan that keeps the owners of the last one."""
        previous = self.epochs.last_plan
        plan = self.epochs.propose_plan(
            self.epochs.stages,
            self.epochs.prompt_stages,
            previous.incarnations if previous else {},
            reason,
            None,
            self.members.connected.values(),
        )
        self._write_plan(now_s, plan)

    def _write_plan(self, now_s: float, plan: Plan) -> None:
        if plan.is_revocation:
            self.phase, self._phase_start_s = Phase.FENCING, now_s
            self.scheduler.discard_microbatches()
            self._fence_reports.clear()
        self._port.write_plan(plan)

    def _record_fence_report(self, now_s: float, report: FenceReport) -> None:
        plan = self.epochs.live_plans[-1]
        if plan.incarnations.get(report.stamp.node) != report.stamp.incarnation:
            return
        self._fence_reports[report.stamp.node] = report
        healthy = self.members.update_healthy_members(now_s)
        is_complete = self._fence_reports.keys() >= plan.incarnations.keys()
        if not is_complete or self.epochs.find_failed_owner(healthy):
            return
        self.phase, self._phase_start_s = Phase.RUNNING, now_s
        self._base = Revocation(plan.epoch, plan.leader_incarnation)
        self._needs_live_sequences = True
        self._reset_stall_deadlines(now_s)
        self.placement.update_scheduler(now_s, healthy)
        reports = self._fence_reports.values()
        decode_lengths, prompt_lengths = (
            sorted((run for r in reports for run in r.lengths[route]), key=lambda run: run[0])
            for route in Route
        )
        self.scheduler.resume_sequences(now_s, decode_lengths, prompt_lengths)

    # Sending.

    def _create_stamp(self) -> Stamp:
        identity, epoch = self._identity, self.epochs.live_plans[-1].epoch
        return Stamp(
            identity.pool_id, identity.pipeline_id, epoch, identity.node, identity.incarnation
        )

    def _create_fence(self) -> Fence:
        self._needs_live_sequences = True  # a worker forgets them at its fence
        return Fence(self._base, self.scheduler.get_trusted_caches())

    def _send_assignment(self, member: Member, is_pinned: bool) -> None:
        self._assignments.send_assignment(member, is_pinned, self.phase is Phase.RECOVERING)

    def _advance_microbatches(self, now_s: float) -> None:
        """Commit what has returned, and keep the pipeline full. Both need a valid lease."""
        if self.phase in (Phase.STARTING, Phase.FENCING) or not self._port.is_lease_valid():
            return
        runs = self._requests.commit_results(now_s)
        if self.phase is Phase.RUNNING:
            self._advance_handovers(now_s)
        while self.phase is Phase.RUNNING and (batch := self.scheduler.create_microbatch(now_s)):
            if self.sampling.samplers:
                for failure in self.sampling.apply_samplers(batch):
                    self._requests.fail_request(now_s, failure)
            stage = epochs.find_stage(self.epochs.live_plans, batch.microbatch_id, 0, batch.route)
            assert stage is not None
            stamp = self._create_stamp()
            microbatch = Microbatch(
                stamp,
                batch.microbatch_id,
                0,
                batch.rows,
                batch.token_ids,
                route=batch.route,
                decode_row_count=batch.decode_row_count,
                expected_gap_s=batch.budget.predicted_gap_s,
            )
            self._port.send_to_worker(stage.node, microbatch)
        if runs:
            self._requests.publish_runs(runs)

    def _advance_handovers(self, now_s: float) -> None:
        stages = self.epochs.stages
        self.scheduler.complete_handovers(now_s, stages)
        for stage, sequence_ids in self.scheduler.handovers.create_queries(now_s, stages).items():
            query = PrefixQuery(self._create_stamp(), stage, sequence_ids)
            self._port.send_to_worker(stage.node, query)

    def _send_sequence_state(self, now_s: float) -> None:
        if self.phase is Phase.FENCING or not self.epochs.live_plans:
            return
        stamp, members = self._create_stamp(), self.members.connected.values()
        if self.phase is Phase.RUNNING:
            holders = [m for m in members if 0 in m.report.loaded_layers and not m.has_timed_out]
            allows_new_copy = now_s - self._phase_start_s > NEW_LOG_COPY_DELAY_S
            for member, update in self._log_writer.create_updates(
                stamp, self._base, holders, allows_new_copy
            ):
                self._port.send_to_worker(member.name, update)
        capacity = self.scheduler.admission_capacity
        if self.phase is Phase.RECOVERING:  # the lost layers may need the memory at once
            healthy = self.members.update_healthy_members(now_s)
            capacity = self.placement.count_capacity(healthy, is_pinned=False)
        self.scheduler.evict_prefixes(now_s, capacity)
        live_ids = self.scheduler.get_live_sequence_ids()
        max_lengths = self.scheduler.get_max_lengths()
        self._needs_live_sequences |= max_lengths != self._max_lengths
        freed_count = self.scheduler.next_sequence_id - len(live_ids)
        if freed_count != self._freed_count or self._needs_live_sequences:
            self._freed_count, self._needs_live_sequences = freed_count, False
            self._max_lengths, next_id = max_lengths, self.scheduler.next_sequence_id
            message = LiveSequences(stamp, sorted(live_ids), next_id, max_lengths)
            for member in members:
                self._port.send_to_worker(member.name, message)
