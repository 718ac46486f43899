"""The planner of one pipeline: turns measurements and views into decisions.

It keeps a target plan, which may need transfers, and cuts over to the best plan that the warm
copies allow until the target is reached. See journal/planner.md.
"""

from __future__ import annotations

import math
from collections.abc import Generator
from dataclasses import replace
from statistics import median

from layerpool.models.interface import ModelManifest
from layerpool.planner import policy
from layerpool.planner.cost_model import CostModel, Stages, scale_cost
from layerpool.planner.estimation import DEGRADED_MARGIN, Estimator
from layerpool.planner.holdings import Holdings, compose_holdings
from layerpool.planner.interface import Decision, PipelineTiming, PipelineView
from layerpool.planner.memory import CacheReserve, can_hold_model, limit_token_count
from layerpool.planner.node_order import insert_node, merge_order
from layerpool.planner.order_search import sort_by_position
from layerpool.planner.policy import Target
from layerpool.planner.snapshot import Snapshot
from layerpool.planner.standbys import StandbyPlacement, Standbys
from layerpool.planner.state import NodeState, decode_state, encode_state
from layerpool.protocol.measurements import ProbeResult, StageSample
from layerpool.settings import StandbyMode

MOVING_INTERVAL_S = 0.5  # between evaluations while the target is not reached
SETTLED_INTERVAL_S = 2.0
STEP_INTERVAL_S = 10.0  # between searches for a step while the warm copies do not change
CALIBRATION_TIMES_S = (5.0, 14.0, 40.0)  # of samples; the plan made from probes is revised then
SETTLING_DURATION_S = 240.0  # after a fault or a join, smaller gains are pursued for this long
SMALL_GAIN = 0.007
ROUTINE_GAIN = 0.02
NOISE_GAIN_RATIO = 0.9  # gain required in addition, per unit of speed noise
UNCALIBRATED_GAIN = 0.5  # before the first calibration
SHARP_GAIN_RATIO = 1.1
TARGET_TIMEOUT_S = 100.0  # a target that is not reached yet is revised after this time
EVICTION_TIMEOUT_S = 7.0  # owned weights beyond a node's memory are released after this time
RETURN_TIMEOUT_S = 4.0  # a rebuild evicts no owned layer before this, as the owner may return
STALL_TIMEOUT_S = 3.0  # a recovery stops waiting for cache copies that make no progress
PLACEMENT_INTERVAL_S = 900.0
PLACEMENT_STEP_COUNT = 6  # dynamic programs per call of `compute_decision`
FIRST_STEP_COUNT = 20  # the same before the first plan, which waits for its standbys
MAX_ABSENT_NODE_COUNT = 100  # whose index in the node order is remembered


class PipelinePlanner:
    def __init__(self, manifest: ModelManifest, standby_mode: StandbyMode) -> None:
        self._manifest = manifest
        self._standby_mode = standby_mode
        self._estimator = Estimator(manifest)
        self._reserve = CacheReserve(manifest)
        self._imported_nodes: dict[str, NodeState] = {}
        self._link_rates: dict[str, float] = {}
        self._order: list[str] = []  # includes absent nodes, which return to their index
        self._target = Target((), "")
        self._is_blocked = False  # memory does not allow the target's transfers all at once
        self._standbys = Standbys()
        self._placement: Generator[None, None, Standbys] | None = None
        self._placement_key: object = None
        self._placed_at_s = -math.inf
        self._decision = Decision(fits=False, holdings={})
        self._members: dict[str, tuple[int, bool]] = {}
        self._event_count = 0
        self._view_key: object = None
        self._step_key: object = None  # the inputs of the last search that found no step
        self._evaluate_at_s = -math.inf
        self._revised_at_s = -math.inf
        self._settled_at_s = -math.inf
        self._settling_cause = ""
        self._calibration_count = 0
        self._release_at_s = math.inf  # from then on, owned layers compete for memory
        self._recovery_progress = (math.inf, 0.0)  # remaining transfers, and when they changed

    def record_probe(self, now_s: float, node: str, result: ProbeResult) -> None:
        self._estimator.record_probe(now_s, node, result)
        self._apply_imported_nodes(now_s)

    def record_samples(self, now_s: float, node: str, samples: list[StageSample]) -> None:
        self._estimator.record_samples(now_s, node, samples)

    def remove_node(self, node: str) -> None:
        self._estimator.nodes.pop(node, None)
        self._imported_nodes.pop(node, None)
        self._members.pop(node, None)
        self._view_key = None

    def get_timing(self, stages: Stages) -> PipelineTiming:
        return self._create_model(degraded_margin=1.0).get_timing(stages)

    def get_speeds(self) -> dict[str, float]:
        factors = self._create_model(degraded_margin=1.0).node_factors
        return {node: 1 / factor for node, factor in factors.items()}

    def is_degraded(self, node: str) -> bool:
        return node in self._estimator.nodes and self._estimator.nodes[node].is_degraded

    def export_state(self) -> bytes:
        return encode_state(self._estimator, self._order, self._imported_nodes)

    def import_state(self, now_s: float, data: bytes) -> None:
        """Adopt the result of `export_state`. Raise LayerpoolError if `data` is not one."""
        state = decode_state(data, self._manifest.layer_count)
        self._order = state.order
        state.restore_estimator(self._estimator)
        self._calibration_count = sum(t <= state.sampled_duration_s for t in CALIBRATION_TIMES_S)
        self._imported_nodes = dict(state.nodes)
        self._apply_imported_nodes(now_s)
        self._view_key = None

    def compute_decision(self, now_s: float, view: PipelineView) -> Decision:
        self._estimator.update_scale(now_s)
        members = {name: (node.memory_bytes, node.is_leaving) for name, node in view.nodes.items()}
        token_count = self._reserve.update_token_count(
            now_s,
            max(view.desired_cache_token_count, view.cache_token_count),
            sum(memory_bytes for memory_bytes, _ in members.values()),
        )
        view_key = (
            members,
            view.stages,
            view.needs_recovery,
            dict(view.pinned_layers),
            view.is_rebalancing_enabled,
            token_count,
            self._estimator.event_count,
            view.needs_recovery and [node.loaded_layers for node in view.nodes.values()],
        )
        if view_key != self._view_key or now_s >= self._evaluate_at_s:
            self._view_key = view_key
            decision = self._evaluate_view(now_s, view, members, token_count)
            self._decision = replace(decision, stages=None, reason="", loses_cache=False)
        else:
            self._advance_placement(PLACEMENT_STEP_COUNT if view.stages else FIRST_STEP_COUNT)
            decision = self._decision
        if view.running_count and view.is_rebalancing_enabled and not view.needs_recovery:
            due_nodes = self._estimator.select_probe_nodes(now_s)
            if probe_nodes := tuple(node for node in due_nodes if node in view.nodes):
                return replace(decision, probe_nodes=probe_nodes)
        return decision

    def _apply_imported_nodes(self, now_s: float) -> None:
        for node in self._imported_nodes.keys() & self._estimator.nodes.keys():
            self._imported_nodes.pop(node).restore_estimate(now_s, self._estimator.nodes[node])

    def _create_model(self, degraded_margin: float) -> CostModel:
        estimator = self._estimator
        fastest_s = min((estimate.layer_s for estimate in estimator.nodes.values()), default=1e-3)
        measured_rates = [rate for rate in self._link_rates.values() if rate > 0]
        typical_rate = median(measured_rates) if measured_rates else math.inf
        return CostModel(
            cost=scale_cost(estimator.shape, fastest_s * estimator.scale),
            layer_factors=tuple(estimator.layer_factors),
            node_factors={
                node: estimate.layer_s
                / fastest_s
                * (degraded_margin if estimate.is_degraded else 1)
                for node, estimate in estimator.nodes.items()
            },
            hop_token_s={
                node: self._manifest.activation_bytes / (self._link_rates.get(node) or typical_rate)
                for node in estimator.nodes
            },
            degraded_nodes=frozenset(filter(self.is_degraded, estimator.nodes)),
        )

    def _create_snapshot(self, view: PipelineView, token_count: int) -> Snapshot:
        self._link_rates = {name: node.link_bytes_per_s for name, node in view.nodes.items()}
        model = self._create_model(DEGRADED_MARGIN)
        self._update_order(view, model)
        order = [node for node in self._order if node in view.nodes]
        usable_nodes = [node for node in order if not view.nodes[node].is_leaving]
        memory_bytes = [view.nodes[node].memory_bytes for node in usable_nodes]
        if not can_hold_model(self._manifest, memory_bytes, self._manifest.max_context_tokens):
            usable_nodes, memory_bytes = order, [view.nodes[node].memory_bytes for node in order]
        token_count = limit_token_count(self._manifest, memory_bytes, token_count)
        holdings = {node: {h.layer for h in held} for node, held in self._decision.holdings.items()}
        return Snapshot(
            self._manifest,
            view,
            model,
            order,
            usable_nodes,
            token_count,
            holdings,
            self._standbys.cover,
        )

    def _update_order(self, view: PipelineView, model: CostModel) -> None:
        owners = [stage.node for stage in view.stages]
        if not self._target.stages or not set(owners) <= set(self._order):
            self._order = merge_order(self._order, owners)
        speeds = {node: 1 / model.node_factors[node] for node in view.nodes}
        for node in sorted(view.nodes.keys() - set(self._order), key=lambda n: (-speeds[n], n)):
            held_layers = view.nodes[node].loaded_layers or view.nodes[node].disk_layers
            self._order = insert_node(self._order, node, held_layers, view.stages, speeds)
        if len(self._order) > len(view.nodes) + len(owners) + MAX_ABSENT_NODE_COUNT:
            self._order = [node for node in self._order if node in view.nodes or node in owners]

    def _set_target(self, stages: Stages, reason: str) -> None:
        if stages != self._target.stages:
            self._is_blocked = False
        self._target = Target(stages, reason)
        self._order = merge_order(self._order, [stage.node for stage in stages])

    def _describe_event(self, members: dict[str, tuple[int, bool]]) -> str:
        """Return what changed since the last evaluation, or an empty string."""
        previous, self._members = self._members, members
        events = []
        if self._estimator.event_count != self._event_count:
            self._event_count = self._estimator.event_count
            events.append(self._estimator.last_event)
        for node, (memory_bytes, is_leaving) in members.items() if previous else ():
            if node not in previous or (previous[node][1] and not is_leaving):
                events.append(f"{node} joined")
            elif is_leaving and not previous[node][1]:
                events.append(f"{node} is leaving")
            elif abs(memory_bytes - previous[node][0]) > 0.05 * memory_bytes:
                events.append(f"{node} now lends {memory_bytes / 1e9:.3g} GB")
        return events[0] if events else ""

    def _evaluate_view(
        self,
        now_s: float,
        view: PipelineView,
        members: dict[str, tuple[int, bool]],
        token_count: int,
    ) -> Decision:
        if not view.stages or any(stage.node not in view.nodes for stage in view.stages):
            view = replace(view, needs_recovery=True)
        event = self._describe_event(members)
        if event and view.stages:
            self._settled_at_s, self._settling_cause = now_s + SETTLING_DURATION_S, event
        snapshot = self._create_snapshot(view, token_count)
        loses_cache = False
        if view.needs_recovery:
            cutover, loses_cache = self._plan_recovery(now_s, snapshot, event)
        else:
            self._recovery_progress = (math.inf, now_s)
            cutover = self._plan_rebalancing(now_s, snapshot, event)
        if cutover == view.stages and not view.needs_recovery:
            cutover = ()
        snapshot = self._create_snapshot(view, token_count) if cutover else snapshot
        holdings = self._plan_holdings(now_s, snapshot, cutover)
        is_moving = view.needs_recovery or self._target.stages != view.stages
        self._evaluate_at_s = now_s + (MOVING_INTERVAL_S if is_moving else SETTLED_INTERVAL_S)
        return Decision(
            fits=bool(self._target.stages),
            holdings=holdings,
            stages=cutover or None,
            reason=self._target.reason if cutover else "",
            loses_cache=loses_cache,
        )

    def _plan_recovery(self, now_s: float, snapshot: Snapshot, event: str) -> tuple[Stages, bool]:
        """Return the plan to run now, if any, and whether it loses cache."""
        view = snapshot.view
        is_stale = bool(event) or not snapshot.is_sustainable(self._target.stages)
        if not view.stages:
            if is_stale:
                self._order = merge_order(self._order, policy.design_first_order(snapshot))
                self._set_target(policy.find_first_plan(snapshot, self._order), "First plan")
            if self._placement is not None and not is_stale:
                return (), False  # the first plan includes its standbys
            if not policy.is_reachable(self._target.stages, snapshot.loaded_layers):
                return (), False
            is_warm = policy.is_reachable(self._target.stages, snapshot.warm_layers)
            return self._target.stages, not is_warm

        lost_nodes = [stage.node for stage in view.stages if stage.node not in view.nodes]
        reason = f"Lost {', '.join(lost_nodes)}" if lost_nodes else "Resumed after an interruption"
        if lost_nodes:
            self._settled_at_s, self._settling_cause = now_s + SETTLING_DURATION_S, reason
        if not lost_nodes and policy.is_reachable(view.stages, snapshot.warm_layers):
            is_running_plan_valid = not snapshot.exceeds_memory(
                view.stages, self._manifest.max_context_tokens
            )
            failover = view.stages if is_running_plan_valid else policy.find_failover(snapshot)
        else:
            failover = policy.find_failover(snapshot)
        if failover:
            self._set_target(failover, reason)
            self._revised_at_s, self._recovery_progress = -math.inf, (math.inf, now_s)
            return failover, False
        if is_stale or self._recovery_progress[0] == math.inf:
            self._set_target(policy.find_rebuild_plan(snapshot, self._order), reason)
        target = self._target.stages
        if not target:
            return (), False
        remaining = sum(
            view.nodes[stage.node].cache_backlogs.get(layer, view.cache_token_count)
            for stage in target
            for layer in stage.layers
        )
        if remaining != self._recovery_progress[0]:
            self._recovery_progress = (remaining, now_s)
        surviving_layers = frozenset().union(*snapshot.warm_layers.values())
        is_copying = now_s - self._recovery_progress[1] < STALL_TIMEOUT_S
        if is_copying and len(surviving_layers) == self._manifest.layer_count:
            return (), False  # copying the surviving cache is much faster than a replay
        failover = policy.find_cold_failover(snapshot, target)
        self._order = merge_order(self._order, [stage.node for stage in failover])
        return failover, bool(failover)

    def _revise_target(self, now_s: float, snapshot: Snapshot, event: str) -> Stages:
        """Return the target, replaced if that is due and gains enough."""
        view, target = snapshot.view, self._target.stages or snapshot.view.stages
        if not view.is_rebalancing_enabled:
            target = view.stages if snapshot.is_sustainable(view.stages) else target
        sampled_s = self._estimator.sampled_duration_s
        calibration_count = sum(time_s <= sampled_s for time_s in CALIBRATION_TIMES_S)
        is_calibrating = calibration_count > self._calibration_count
        self._calibration_count = calibration_count
        is_valid = not event and snapshot.is_sustainable(target)
        interval_s = SETTLED_INTERVAL_S if target == view.stages else TARGET_TIMEOUT_S
        if is_valid and not is_calibrating and now_s - self._revised_at_s < interval_s:
            return target
        self._revised_at_s = now_s
        noise_gain = NOISE_GAIN_RATIO * self._estimator.get_noise()
        is_settling = now_s < self._settled_at_s
        if not view.is_rebalancing_enabled:
            min_gain = math.inf
        elif event or is_calibrating or is_settling:
            min_gain = SMALL_GAIN + noise_gain / 6
        else:
            min_gain = ROUTINE_GAIN + noise_gain if calibration_count else UNCALIBRATED_GAIN
        # The last calibration only uses standbys, so that the plan is final when it ends.
        is_final = is_calibrating and calibration_count == len(CALIBRATION_TIMES_S)
        may_copy = not (is_final and is_valid and target == view.stages and not is_settling)
        if is_final and may_copy and is_valid:
            return target
        return policy.revise_target(snapshot, min_gain, may_copy)

    def _plan_rebalancing(self, now_s: float, snapshot: Snapshot, event: str) -> Stages:
        """Revise the target, and return the plan to cut over to, if any."""
        view, previous = snapshot.view, self._target
        predict_cycle_s = snapshot.model.predict_cycle_s
        is_forced = not snapshot.is_sustainable(view.stages)
        if event and view.is_rebalancing_enabled and not is_forced:
            # Relieve a slow node first; the next evaluation plans the transfers.
            step = policy.find_step(snapshot, ())
            if step and predict_cycle_s(view.stages) > SHARP_GAIN_RATIO * predict_cycle_s(step):
                self._set_target(step, event)
                self._revised_at_s = -math.inf
                return step
        target = self._revise_target(now_s, snapshot, event)
        if not target:
            self._set_target((), "")
            return ()
        gain = predict_cycle_s(view.stages) / predict_cycle_s(target) - 1
        if gain < 0 and not is_forced:
            target = view.stages  # the transfers no longer pay
        if event or target != previous.stages:
            cause = "The cache needs more memory" if is_forced else "Measurements changed"
            cause = self._settling_cause if now_s < self._settled_at_s else cause
            reason = event or f"{cause}: rebalanced for {gain:+.1%} throughput"
            self._set_target(target, reason)
        if target == view.stages:
            return ()
        step_key = (self._view_key, target, snapshot.warm_layers, now_s // STEP_INTERVAL_S)
        if not self._is_blocked and (is_forced or step_key != self._step_key):
            self._step_key = step_key
            if step := policy.find_step(snapshot, target):
                self._step_key = None
                return step
        if self._is_blocked or self._is_waiting_for_memory(snapshot):
            self._is_blocked = True
            return policy.find_unblocking_step(snapshot, target)
        return ()

    def _is_waiting_for_memory(self, snapshot: Snapshot) -> bool:
        """Return whether some node cannot hold its owned and its target layers together."""
        return any(
            snapshot.layer_bytes[
                list({*stage.layers, *snapshot.owned_layers.get(stage.node, ())})
            ].sum()
            > snapshot.memory_bytes[stage.node]
            for stage in self._target.stages
        ) and all(
            holding.layer in snapshot.warm_layers[stage.node]
            for stage in self._target.stages
            for holding in self._decision.holdings.get(stage.node, ())
            if holding.has_cache and holding.layer in stage.layers
        )

    def _advance_placement(self, step_count: float) -> None:
        try:
            while self._placement is not None and step_count > 0:
                next(self._placement)
                step_count -= 1
        except StopIteration as finished:
            self._standbys, self._placement = finished.value, None
            self._evaluate_at_s = -math.inf

    def _plan_holdings(self, now_s: float, snapshot: Snapshot, cutover: Stages) -> Holdings:
        view, target = snapshot.view, self._target.stages
        degraded = {node: e for node, e in self._estimator.nodes.items() if e.healthy_layer_s}
        is_settling = now_s < self._settled_at_s
        slot_counts = snapshot.count_slots(snapshot.token_count)
        key = (target, self._members, slot_counts, set(degraded), is_settling)
        is_due = key != self._placement_key or now_s - self._placed_at_s > PLACEMENT_INTERVAL_S
        if is_due and self._standby_mode != "off" and snapshot.is_sustainable(target):
            self._placement_key, self._placed_at_s = key, now_s
            healthy_factors = {
                node: snapshot.model.node_factors[node]
                * (estimate.healthy_layer_s or 0.0)
                / (estimate.layer_s * DEGRADED_MARGIN)
                for node, estimate in degraded.items()
            }
            order = [node for node in self._order if node in snapshot.usable_nodes]
            order = sort_by_position(order, target, snapshot.stored_layers)
            snapshot = replace(snapshot, usable_nodes=order)
            has_cache = self._standby_mode == "warm"
            placement = StandbyPlacement(snapshot, target, has_cache, is_settling)
            self._placement = placement.place_standbys(healthy_factors)

        # Old copies stay warm until their replacements are, so that no layer loses its cover.
        is_incomplete = self._placement is not None or any(
            holding.has_cache
            and holding.layer not in snapshot.warm_layers.get(node, {holding.layer})
            for node, held in self._decision.holdings.items()
            for holding in held
        )
        if view.needs_recovery:
            self._release_at_s = min(self._release_at_s, now_s + RETURN_TIMEOUT_S)
        elif not cutover and snapshot.exceeds_memory(view.stages, 0):
            self._release_at_s = min(self._release_at_s, now_s + EVICTION_TIMEOUT_S)
        else:
            self._release_at_s = math.inf
        return compose_holdings(
            snapshot,
            cutover,
            target,
            self._standbys,
            self._standby_mode,
            keeps_surplus_cache=view.needs_recovery
            or (self._standby_mode == "warm" and (is_incomplete or target != view.stages)),
            releases_owned=now_s >= self._release_at_s,
        )
