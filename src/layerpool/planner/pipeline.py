"""The planner of one pipeline: turns measurements and views into decisions.

It keeps a target plan, which may need transfers, and cuts over to the best plan that the warm
replicas allow until the target is reached. The searches for the target and its standbys advance
by a few steps in each call, so that they delay no commit. See journal/objective.md.
"""

from __future__ import annotations

import math
from dataclasses import replace
from statistics import median

from layerpool.models.interface import ModelManifest
from layerpool.planner import recovery
from layerpool.planner.cost_model import CostModel, scale_cost
from layerpool.planner.cutover import CutoverPolicy
from layerpool.planner.estimation import Estimator
from layerpool.planner.interface import Decision, PipelineTiming, PipelineView
from layerpool.planner.load import LoadEstimator
from layerpool.planner.memory import CacheReserve, select_usable_nodes
from layerpool.planner.parameters import PlannerParameters
from layerpool.planner.plan_batch import Routes, Stages
from layerpool.planner.replay import ReplayTracker
from layerpool.planner.snapshot import Snapshot
from layerpool.planner.state import NodeState, decode_state, encode_state
from layerpool.planner.target import StepRunner, TargetTracker, run_step_without_limit
from layerpool.protocol.measurements import ProbeResult, StageSample
from layerpool.settings import StandbyMode

MOVING_INTERVAL_S = 0.5  # between evaluations while the target is not reached
SETTLED_INTERVAL_S = 2.0
MAX_ROUND_TRIP_S = 0.05
TRAFFIC_BOUND_SLOWDOWN = 4.0  # beyond it, a node's traffic takes much of its CPU quota


class PipelinePlanner:
    def __init__(
        self,
        manifest: ModelManifest,
        standby_mode: StandbyMode,
        parameters: PlannerParameters | None = None,
    ) -> None:
        self.try_run_step: StepRunner = run_step_without_limit
        self._manifest = manifest
        self._standby_mode = standby_mode
        self._parameters = parameters = parameters or PlannerParameters()
        self._estimator = Estimator(manifest)
        self._load = LoadEstimator(parameters)
        self._reserve = CacheReserve(manifest, parameters)
        self._target = TargetTracker(parameters)
        self._cutovers = CutoverPolicy(parameters, self._target)
        self._replay = ReplayTracker()
        self._imported_nodes: dict[str, NodeState] = {}
        self._link_rates: dict[str, float] = {}
        self._round_trip_s = 0.0
        self._slowest_layer_s: dict[str, float] = {}  # of each degraded node, in this slowdown
        self._snapshot: Snapshot | None = None
        self._decision = Decision(fits=False, holdings={})
        self._view_key: object = None
        self._evaluate_at_s = -math.inf

        # What changed last, and until when small gains are pursued because of it.
        self._members: dict[str, tuple[int, bool]] = {}
        self._event_count = 0
        self._stream_count: int | None = None
        self._cause = ""
        self._settled_at_s = -math.inf

    def record_probe(self, now_s: float, node: str, result: ProbeResult) -> None:
        self._estimator.record_probe(now_s, node, result)
        self._apply_imported_nodes(now_s)

    def record_samples(self, now_s: float, node: str, samples: list[StageSample]) -> None:
        self._estimator.record_samples(now_s, node, samples)

    def remove_node(self, node: str) -> None:
        self._estimator.nodes.pop(node, None)
        self._imported_nodes.pop(node, None)
        self._view_key = None

    def get_timing(self, stages: Stages) -> PipelineTiming:
        return self._create_model(is_cautious=False).get_timing(stages)

    def get_prompt_timing(self, routes: Routes) -> PipelineTiming | None:
        if not routes.prompt or not routes.get_layers().keys() <= self._estimator.nodes.keys():
            return None
        return self._create_model(is_cautious=False).get_prompt_timing(routes)

    def get_speeds(self) -> dict[str, float]:
        factors = self._create_model(is_cautious=False).node_factors
        return {node: 1 / factor for node, factor in factors.items()}

    def is_degraded(self, node: str) -> bool:
        return node in self._estimator.nodes and self._estimator.nodes[node].is_degraded

    def is_searching(self) -> bool:
        """Whether the holdings may still change without any change of the pool."""
        return self._target.is_searching

    def survives_loss(self, node: str) -> bool | None:
        snapshot = self._snapshot
        return recovery.survives_loss(snapshot, node) if snapshot and snapshot.view.stages else None

    def export_state(self) -> bytes:
        return encode_state(self._estimator, self._imported_nodes)

    def import_state(self, now_s: float, data: bytes) -> None:
        """Adopt the result of `export_state`. Raise LayerpoolError if `data` is not one."""
        state = decode_state(data, self._manifest.layer_count)
        state.restore_estimator(self._estimator)
        self._imported_nodes = dict(state.nodes)
        self._apply_imported_nodes(now_s)
        self._view_key = None

    def compute_decision(self, now_s: float, view: PipelineView) -> Decision:
        if not view.stages or any(
            stage.node not in view.nodes for stage in (*view.stages, *view.prompt_stages)
        ):
            view = replace(view, needs_recovery=True)
        view = self._replay.update_view(view, any(map(self.is_degraded, view.nodes)))
        self._estimator.update_scale(now_s)
        self._load.record_view(now_s, view)
        self._reserve.record_view(now_s, view)
        if self._target.advance_search(view.needs_recovery, self.try_run_step):
            self._evaluate_at_s = -math.inf
        members = {name: (node.memory_bytes, node.is_leaving) for name, node in view.nodes.items()}
        view_key = (
            members,
            view.stages,
            view.prompt_stages,
            view.needs_recovery,
            view.pinned_layers,
            view.is_rebalancing_enabled,
            self._reserve.token_count,
            self._estimator.event_count,
            view.needs_recovery and [node.loaded_layers for node in view.nodes.values()],
        )
        decision = self._decision
        if view_key != self._view_key or now_s >= self._evaluate_at_s:
            self._view_key = view_key
            decision = self._evaluate_view(now_s, view, self._describe_event(members))
            self._decision = Decision(decision.fits, decision.holdings)
        if view.running_count and view.is_rebalancing_enabled and not view.needs_recovery:
            due_nodes = self._estimator.select_probe_nodes(now_s)
            if probe_nodes := tuple(node for node in due_nodes if node in view.nodes):
                return replace(decision, probe_nodes=probe_nodes)
        return decision

    def _apply_imported_nodes(self, now_s: float) -> None:
        for node in self._imported_nodes.keys() & self._estimator.nodes.keys():
            self._imported_nodes.pop(node).restore_estimate(now_s, self._estimator.nodes[node])

    def _get_cautious_layer_s(self, node: str) -> float:
        """A throttled node probes faster without layers than it runs with their traffic."""
        estimate = self._estimator.nodes[node]
        if not estimate.is_degraded:
            return estimate.layer_s
        slowest_s = max(self._slowest_layer_s.get(node, 0.0), estimate.layer_s)
        # Traffic takes a fixed part of its quota, so a node with a small one slows down further.
        slowdown = slowest_s / (estimate.healthy_layer_s or slowest_s)
        slowest_s *= min(max(slowdown / TRAFFIC_BOUND_SLOWDOWN, 1), 2)
        return min(slowest_s, 4 * estimate.layer_s) * self._parameters.throttle_margin

    def _create_model(self, is_cautious: bool) -> CostModel:
        estimator, manifest = self._estimator, self._manifest
        fastest_s = min((estimate.layer_s for estimate in estimator.nodes.values()), default=1e-3)
        measured_rates = [rate for rate in self._link_rates.values() if rate > 0]
        typical_rate = median(measured_rates) if measured_rates else math.inf
        entry_bytes = manifest.cache_bytes_per_token * (self._standby_mode == "warm")
        return CostModel(
            parameters=self._parameters,
            cost=scale_cost(estimator.shape, fastest_s * estimator.scale),
            load=self._load.get_load(len(estimator.nodes)),
            layer_factors=tuple(estimator.layer_factors),
            node_factors={
                node: (self._get_cautious_layer_s(node) if is_cautious else estimate.layer_s)
                / fastest_s
                for node, estimate in estimator.nodes.items()
            },
            hop_token_s={
                node: manifest.activation_bytes / (self._link_rates.get(node) or typical_rate)
                for node in estimator.nodes
            },
            replication_ratio=entry_bytes / max(manifest.activation_bytes, 1),
            degraded_nodes=frozenset(filter(self.is_degraded, estimator.nodes)),
            round_trip_s=self._round_trip_s,
        )

    def _describe_event(self, members: dict[str, tuple[int, bool]]) -> str:
        """Return what changed since the last evaluation, or an empty string."""
        previous, self._members = self._members, members
        events = [f"{node} left" for node in previous if node not in members]
        if self._estimator.event_count != self._event_count:
            self._event_count = self._estimator.event_count
            events.append(self._estimator.last_event)
        for node, (memory_bytes, is_leaving) in members.items() if previous else ():
            if node not in previous or (previous[node][1] and not is_leaving):
                events.append(f"{node} joined")
            elif is_leaving and not previous[node][1]:
                events.append(f"{node} is leaving")
            elif abs(memory_bytes - previous[node][0]) > 0.05 * memory_bytes:
                events.append(f"{node} now has a memory limit of {memory_bytes / 1e9:.3g} GB")
        return events[0] if events else ""

    def _evaluate_view(self, now_s: float, view: PipelineView, event: str) -> Decision:
        self._link_rates = {name: node.link_bytes_per_s for name, node in view.nodes.items()}
        round_trips_s = [node.round_trip_s for node in view.nodes.values() if node.round_trip_s]
        self._round_trip_s = min(median(round_trips_s or [0.0]), MAX_ROUND_TRIP_S)
        self._slowest_layer_s = {
            node: max(estimate.layer_s, self._slowest_layer_s.get(node, 0.0))
            for node, estimate in self._estimator.nodes.items()
            if estimate.is_degraded
        }
        usable_nodes, fits = select_usable_nodes(self._manifest, view)
        self._snapshot = snapshot = Snapshot(
            self._manifest,
            view,
            self._create_model(is_cautious=True),
            self._standby_mode,
            usable_nodes,
            self._reserve.limit_token_count(view, usable_nodes),
        )
        if event and view.stages:
            self._cause, self._settled_at_s = event, now_s + self._parameters.settling_s
        elif self._load.stream_count != self._stream_count:
            event = f"The load is {self._load.stream_count} streams"
            self._cause = self._cause if now_s < self._settled_at_s else event
            self._settled_at_s = max(self._settled_at_s, now_s + self._parameters.calibration_s)
        self._stream_count = self._load.stream_count
        if not fits:
            self._target.set_routes(Routes())
            return Decision(False, dict.fromkeys(view.nodes, ()))
        min_gain, is_settling = self._get_min_gain(now_s), now_s < self._settled_at_s
        has_cause = is_settling or (view.running_count and self._stream_count)
        has_cause = has_cause and not view.replay_end_layer
        search_gain = min_gain if view.is_rebalancing_enabled and has_cause else math.inf
        self._target.update_search(now_s, snapshot, search_gain, bool(event), is_settling)
        cutover, loses_cache = self._cutovers.select_cutover(now_s, snapshot, min_gain, bool(event))
        is_moving = snapshot.needs_change or self._target.routes != snapshot.routes
        self._evaluate_at_s = now_s + (MOVING_INTERVAL_S if is_moving else SETTLED_INTERVAL_S)
        holdings = self._cutovers.select_holdings(now_s, snapshot, cutover, self._decision.holdings)
        if not cutover.decode:
            return Decision(True, holdings, loses_cache=loses_cache)
        if cutover == self._target.routes:
            self._replay.record_plan(snapshot, cutover.decode)
        self._target.cutover_at_s = now_s
        reason = self._describe_cutover(now_s, snapshot, cutover, event)
        return Decision(True, holdings, cutover.decode, reason, loses_cache, (), cutover.prompt)

    def _describe_cutover(
        self, now_s: float, snapshot: Snapshot, cutover: Routes, event: str
    ) -> str:
        if not snapshot.view.stages:
            return "First plan"
        if snapshot.view.needs_recovery:
            lost_nodes = sorted(snapshot.owned_layers.keys() - snapshot.view.nodes.keys())
            return f"Lost {', '.join(lost_nodes)}" if lost_nodes else "Resumed"
        if event:
            return event
        if snapshot.view.replay_end_layer and not snapshot.needs_change:
            return "Rebalanced for the replay"
        cause = self._cause if now_s < self._settled_at_s else "Measurements changed"
        if snapshot.count_capacity(snapshot.routes) < snapshot.token_count:
            cause = "The cache needs more memory"
        before, after = map(snapshot.model.predict_routes, (snapshot.routes, cutover))
        gain = (after.generated_per_s / before.generated_per_s).item() - 1
        return f"{cause}: rebalanced for {gain:+.1%} throughput"

    def _get_min_gain(self, now_s: float) -> float:
        parameters = self._parameters
        is_calibrating = self._estimator.sampled_duration_s < parameters.calibration_s
        noise_gain = parameters.noise_gain_ratio * self._estimator.get_noise()
        is_settling = is_calibrating or now_s < self._settled_at_s
        return parameters.min_gain + noise_gain / (4 if is_settling else 1)
