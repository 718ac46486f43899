"""The leader of one pipeline: passes each event to its parts. No I/O; time is a parameter."""

from __future__ import annotations

import copy
import math
from collections.abc import Callable, Collection, Iterable

from layerpool.leader.assignments import AssignmentSender
from layerpool.leader.capacity import CapacityTracker
from layerpool.leader.context_limit import ContextLimit
from layerpool.leader.dispatch import MicrobatchDispatcher
from layerpool.leader.epochs import EpochManager
from layerpool.leader.failures import FailureDetector
from layerpool.leader.logprobs import LogprobTable
from layerpool.leader.members import Member, MemberTable
from layerpool.leader.parameters import ParameterTable
from layerpool.leader.placement import PlannerAdapter
from layerpool.leader.reconciler import Reconciler
from layerpool.leader.reports import record_measurements, update_member_state
from layerpool.leader.requests import RequestTable
from layerpool.leader.sequence_state import SequenceStateSender
from layerpool.leader.takeover import Takeover
from layerpool.leader.term import Phase, PipelinePort, Term
from layerpool.leader.transitions import PlanTransitions
from layerpool.leader.views import ViewTable
from layerpool.models.interface import ModelManifest
from layerpool.planner.replanning import StepRunner
from layerpool.protocol import epochs
from layerpool.protocol.draft_jobs import DraftResult
from layerpool.protocol.epochs import Stamp, Verdict
from layerpool.protocol.messages import (
    FenceReport,
    MemberHealth,
    MemberStatus,
    MicrobatchResult,
    PeerTestResult,
    PrefixReport,
    SequenceLog,
    WorkerReport,
)
from layerpool.protocol.plans import Plan
from layerpool.protocol.requests import GenerationRequest
from layerpool.protocol.routes import Route
from layerpool.protocol.sampler_jobs import SamplerCommand, SamplerResult
from layerpool.protocol.status import Cutover, PipelineLoad, PipelineState, PipelineStatus
from layerpool.protocol.switches import SwitchMap
from layerpool.scheduler.scheduler import Scheduler
from layerpool.settings import Address, PoolSettings

TICK_INTERVAL_S = 0.1
MAX_TICK_DELAY_S = 0.25

WorkerMessage = MicrobatchResult | PrefixReport | FenceReport | SequenceLog


class PipelineController:
    """The coordinator uses only its methods and properties, and none of its parts."""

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
        self.scheduler = Scheduler(manifest, settings.prefix_reuse)
        self.parameters = ParameterTable(identity.pipeline_id, self.scheduler)
        logprobs = LogprobTable()
        self.epochs = EpochManager(identity, stored_plan)
        self.views = views = ViewTable(
            manifest.layer_count, self.scheduler, self.epochs, lambda: self.members.drained_names
        )
        self.placement = PlannerAdapter(
            manifest, settings.standby_mode, self.scheduler, self.epochs, views
        )
        self.members: MemberTable = MemberTable(
            settings.failure_timeout_s,
            self.placement.can_hold_model,
            self.epochs.get_pinned_layers,
            self.epochs.is_planned_owner,
        )
        reconciler = Reconciler(manifest, self.scheduler, self.epochs, self.members, views)
        capacity = CapacityTracker(
            manifest, self.scheduler, self.epochs, views, self.placement.planner, reconciler
        )
        self.term = term = Term(
            identity,
            port,
            self.scheduler,
            self.epochs,
            self.members,
            views,
            self.placement,
            reconciler,
            capacity,
        )
        self._requests = RequestTable(
            self.scheduler,
            logprobs,
            self.parameters,
            manifest.end_token_ids,
            port.publish_tokens,
            port.publish_failure,
        )
        if settings.speculation:
            self.scheduler.speculator.enable_drafts(self._requests.get_draft_limit)
        self._dispatcher = MicrobatchDispatcher(
            term, self._requests, logprobs, self.parameters, settings.draft_model is not None
        )
        self._sequence_state = SequenceStateSender(term)
        self._takeover = Takeover(term, self._sequence_state, start_deadline_s)
        self._assignments = AssignmentSender(term, self._sequence_state.create_fence)
        self._failures = FailureDetector(term)
        self._transitions = PlanTransitions(
            term, settings.cutover_mode, self._failures, self._assignments, self._sequence_state
        )
        self._context_limit = ContextLimit(manifest)
        self._member_names: Collection[str] = ()
        self._last_tick_s = math.inf

    @property
    def phase(self) -> Phase:
        return self.term.phase

    @property
    def max_epoch(self) -> int:
        return self.epochs.max_epoch

    # State that outlives a term.

    def import_planner_state(self, now_s: float, data: bytes) -> None:
        """Raise LayerpoolError if `data` is no result of `export_planner_state`."""
        self.placement.planner.import_state(now_s, data)

    def export_planner_state(self) -> bytes:
        return self.placement.planner.export_state()

    def import_cutovers(self, cutovers: Iterable[Cutover]) -> None:
        self.epochs.cutovers.extend(cutovers)

    def list_cutovers(self) -> list[Cutover]:
        return list(self.epochs.cutovers)

    # Configuration.

    def set_step_runner(self, try_run_step: StepRunner) -> None:
        """Limit the CPU time of the planner's searches."""
        self.placement.planner.try_run_step = try_run_step

    def set_rebalancing(self, is_enabled: bool) -> None:
        self.placement.is_rebalancing_enabled = is_enabled

    def set_missing_layers(self, layers: frozenset[int]) -> None:
        """Record that no coordinator or origin has the files of `layers`."""
        self.views.missing_layers = layers

    def set_switch_map(self, switch_map: SwitchMap) -> None:
        self.views.switch_map = switch_map

    def set_leaving_members(
        self, drained_names: set[str], reassigned_names: Collection[str]
    ) -> None:
        """Set the members that hand over their layers.

        `reassigned_names` go to another pipeline. Failing and spared members leave too.
        """
        self.members.drained_names = drained_names
        unreliable_names = self.members.get_unreliable_names()
        names = drained_names.union(reassigned_names, unreliable_names)
        staying = [
            member
            for name, member in self.members.connected.items()
            if name not in names and not member.report.is_paused and self.members.is_healthy(member)
        ]
        self.views.leaving_nodes = names | self.placement.update_spared_names(staying)

    def set_members(self, now_s: float, layout_version: int, names: Collection[str]) -> None:
        # A former member gets the previous version, which cannot outrank its new pipeline's.
        for name in sorted(self.members.connected.keys() - names):
            if self.epochs.live_plans:
                self.term.reconciler.release_member(self.members.connected[name])
                self._assignments.send_assignment(self.members.connected[name], is_pinned=False)
            self.placement.planner.remove_node(name)
            del self.members.connected[name]
        for member in self.members.connected.values():
            if layout_version != self._assignments.layout_version and not member.is_following:
                member.sent_revocation_epoch = 0  # it may have refused the fence for its version
        self._assignments.layout_version, self._member_names = layout_version, names

    # Status.

    def is_searching(self) -> bool:
        return self.placement.planner.is_searching()

    def list_degraded_names(self) -> list[str]:
        slowdowns = self.placement.slowdowns  # they also apply while rebalancing is off
        return [name for name in self.members.connected if slowdowns.describe_speed(name, 1.0)[1]]

    def describe_health(self, now_s: float) -> dict[str, MemberHealth]:
        members = self.members
        return {
            name: members.describe_health(now_s, member)
            for name, member in members.connected.items()
        }

    def describe_members(self) -> dict[str, MemberStatus]:
        return self.placement.describe_members(self.members.connected.values())

    def get_load(self) -> PipelineLoad:
        demand, capacity = self.scheduler.demand, self.scheduler.capacity
        state: PipelineState = "serving"
        if not self._transitions.has_enough_memory:
            state = "insufficient_memory"
        elif self.phase in (Phase.STARTING, Phase.RECOVERING) or not self.epochs.stages:
            state = "loading"
        return PipelineLoad(
            state=state,
            running_count=demand.running_count,
            waiting_count=demand.waiting_count + len(self._requests.early_requests),
            cache_token_count=demand.used_token_count,
            cache_token_capacity=capacity.admission_token_count,
            predicted_gap_s=self.scheduler.budget.predicted_gap_s,
            capacity_tokens_per_s=capacity.tokens_per_s,
            max_prompt_token_count=self._context_limit.token_count,
            growth_token_count=demand.growth_token_count,
            has_unreliable_owner=self.members.has_unreliable_owner(),
            is_cache_full=demand.is_cache_full,
            has_detached_streams=demand.has_detached_sequences,
        )

    def get_status(self) -> PipelineStatus:
        planner, names = self.placement.planner, sorted(self.members.connected)
        return PipelineStatus(
            pipeline_id=self.term.identity.pipeline_id,
            epoch=self.epochs.last_plan.epoch if self.epochs.last_plan else 0,
            leader=self.term.identity.node,
            stages=list(self.epochs.stages),
            load=self.get_load(),
            pending_layer_count=self.placement.count_pending_layers(
                self.members.connected.values()
            ),
            generated_token_count=self.scheduler.generated_token_count,
            preemption_count=self.scheduler.preemption_count,
            drafted_token_count=self.scheduler.speculator.drafted_token_count,
            accepted_token_count=self.scheduler.speculator.accepted_token_count,
            cutovers=list(self.epochs.cutovers),
            prompt_stages=list(self.epochs.prompt_stages),
            relay_nodes=list(filter(planner.is_only_relay, names)),
            move_counts=copy.copy(self.term.reconciler.moves.counts),
            drain_obstacles={
                name: obstacle
                for name in self.views.leaving_nodes
                if (obstacle := planner.get_drain_obstacle(name))
            },
        )

    # Requests.

    def attach_request(
        self, now_s: float, request: GenerationRequest, known_token_ids: list[int]
    ) -> None:
        """Publish all tokens past `known_token_ids`, now and as they are committed."""
        if self.phase is Phase.STARTING:
            self._requests.queue_early_request(request, known_token_ids)
        else:
            self._requests.attach_request(now_s, request, known_token_ids)
            self._dispatcher.advance_microbatches(now_s)

    def grant_tokens(self, now_s: float, request_id: str, granted_count: int) -> None:
        """Bound the request's output until it is detached. Call this before `attach_request`."""
        if self._requests.grant_tokens(now_s, request_id, granted_count):
            self._dispatcher.advance_microbatches(now_s)

    def detach_request(self, now_s: float, request_id: str, is_gateway_lost: bool = False) -> None:
        self._requests.detach_request(now_s, request_id, is_gateway_lost)

    def limit_backfill(self, now_s: float, request_id: str, first_index: int) -> None:
        self._requests.limit_backfill(now_s, request_id, first_index)

    def send_log_updates(self, now_s: float) -> None:
        """Call this before tokens go to a gateway: if both fail, the next leader has them."""
        self._sequence_state.send_log_updates(now_s)

    def expire_revoked_keys(self, is_key_revoked: Callable[[str], bool]) -> None:
        self.scheduler.expire_revoked_keys(is_key_revoked)

    def release_samplers(self) -> list[SamplerCommand]:
        """Return the commands that end a term."""
        return self.parameters.remove_all_requests()

    def handle_sampler_results(self, now_s: float, results: list[SamplerResult]) -> None:
        for failure in self.parameters.record_results(now_s, results):
            self._requests.fail_request(now_s, failure)
        self._dispatcher.advance_microbatches(now_s)

    def handle_sampler_timeout(self, now_s: float) -> None:
        if self.parameters.awaited_ids:
            self.parameters.awaited_ids.clear()
            self._dispatcher.advance_microbatches(now_s)

    def handle_draft_result(self, now_s: float, result: DraftResult) -> None:
        self._dispatcher.record_drafts(now_s, result)

    # Messages from workers.

    def handle_report(
        self, now_s: float, name: str, incarnation: int, address: Address, report: WorkerReport
    ) -> None:
        """Call `handle_disconnect` between the reports of two connections of one name.

        A worker with a hung job cannot apply a fence, so it times out like a frozen one.
        """
        if name not in self._member_names or report.probe is None or report.has_hung_job:
            return
        member = self.members.connected.get(name)
        if member is None:
            member = self.members.connected[name] = Member(
                name, incarnation, address, report, now_s
            )
        self.members.record_report(now_s, member, report)
        update_member_state(now_s, self.term, member, self._sequence_state.freed_count)
        record_measurements(now_s, self.term, member, report.probe)

    def handle_disconnect(self, now_s: float, name: str) -> None:
        if self.members.remove_member(now_s, name):
            self.placement.planner.remove_node(name)
            self._transitions.update_plans(now_s)

    def handle_peer_test_result(self, name: str, result: PeerTestResult) -> None:
        self._failures.exclusions.record_result(name, result)

    def handle_worker_message(self, now_s: float, message: WorkerMessage) -> None:
        if isinstance(message, SequenceLog):
            if message.stamp.pipeline_id == self.term.identity.pipeline_id:
                self._requests.adopt_cached_counts(message)
                if self._takeover.adopt_log(now_s, message):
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
            message.stamp, self.term.identity.pool_id, self.epochs.live_plans, layers, route
        )
        if verdict is not Verdict.ACCEPT:
            return
        if isinstance(message, MicrobatchResult):
            self._dispatcher.record_result(now_s, message)
        elif isinstance(message, PrefixReport):
            self.scheduler.handovers.record_lengths(now_s, message.stage, message.lengths)
        elif self.phase is Phase.FENCING:
            self._transitions.record_fence_report(now_s, message)
        self._dispatcher.advance_microbatches(now_s)

    def handle_plan_written(self, now_s: float, unix_time_s: float) -> None:
        self._transitions.activate_plan(now_s, unix_time_s)
        self._dispatcher.advance_microbatches(now_s)

    def handle_tick(self, now_s: float, interval_s: float = TICK_INTERVAL_S) -> None:
        """Run the periodic checks and updates.

        This tick was due `interval_s` after the last one.
        """
        delay_s, self._last_tick_s = now_s - self._last_tick_s - interval_s, now_s
        if delay_s > MAX_TICK_DELAY_S:
            self.members.extend_deadlines(now_s, delay_s)
            self._failures.reset_stall_deadlines(now_s)
        if self.phase is Phase.STARTING:
            if not self._takeover.request_log(now_s, len(self._member_names)):
                self._finish_start(now_s)
            return
        self._requests.expire_requests(
            now_s, self._is_capacity_settled(), self.members.explain_exclusion
        )
        if self.phase is not Phase.RUNNING:
            self.scheduler.refresh_budget(now_s)
        else:
            load = self.get_load()
            self.members.token_gap_s = load.predicted_gap_s + self.scheduler.predict_draft_s()
            self.placement.capacity_tokens_per_s = load.capacity_tokens_per_s
        healthy = self.members.update_healthy_members(now_s)
        self.members.update_suspects(now_s, self.term.port.retain_connection)
        self._failures.exclusions.update_tests(now_s, healthy)
        self._failures.exclusions.update_copy_test(now_s, self.placement.list_idle_links(healthy))
        self._enforce_context_limit(now_s, healthy)
        self._transitions.update_plans(now_s)
        self._dispatcher.advance_microbatches(now_s)
        self._sequence_state.send_updates(now_s)

    def _enforce_context_limit(self, now_s: float, healthy: dict[str, Member]) -> None:
        memory_bytes = (member.report.usable_memory_bytes for member in healthy.values())
        self._context_limit.set_memory(now_s, memory_bytes if self.phase is Phase.RUNNING else None)
        token_count = self._context_limit.get_stable_token_count(now_s)
        if token_count and not self.members.explain_exclusion():  # an exclusion may end soon
            self._requests.fail_longer_requests(now_s, token_count)

    def _is_capacity_settled(self) -> bool:
        """Return whether no layer is about to leave a node, which could free cache memory."""
        if self.phase is not Phase.RUNNING or len(self.epochs.live_plans) > 1:
            return False
        return not self.placement.planner.is_freeing_memory()

    def _finish_start(self, now_s: float) -> None:
        """Revoke the previous leader's epochs, but keep its owners with their weights and cache."""
        self._transitions.renew_plan(now_s, f"{self.term.identity.node} became the leader")
        self._requests.attach_early_requests(now_s)
