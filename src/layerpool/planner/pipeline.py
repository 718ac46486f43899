"""The planner of one pipeline: turns measurements and views into decisions."""

from __future__ import annotations

import math
from collections.abc import Collection, Mapping
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from layerpool.models.interface import ModelManifest
from layerpool.planner.capacity_floor import CapacityFloor
from layerpool.planner.cost_model import CostModel
from layerpool.planner.cut_links import Link, find_connected_owners
from layerpool.planner.cutover import select_cutover, select_failover, select_holdings
from layerpool.planner.estimation.layer_costs import scale_cost
from layerpool.planner.estimation.load import LoadEstimator
from layerpool.planner.estimation.network import NetworkEstimator
from layerpool.planner.estimation.speeds import Estimator
from layerpool.planner.estimation.state import NodeState, decode_state, encode_state
from layerpool.planner.interface import Decision, PipelineTiming, PipelineView, Routes
from layerpool.planner.memory import (
    CacheReserve,
    can_serve,
    count_pipeline_capacity,
    limit_token_count,
    select_usable_nodes,
)
from layerpool.planner.parameters import PlannerParameters
from layerpool.planner.protection import CacheProtection
from layerpool.planner.replanning import Replanner, StepRunner, run_step_without_limit
from layerpool.planner.snapshot import Snapshot
from layerpool.planner.target import Mode, Target
from layerpool.protocol.measurements import ProbeResult, StageSample
from layerpool.protocol.status import DrainObstacle
from layerpool.settings import StandbyMode

EVALUATION_INTERVAL_S = 0.5
MAX_PROBE_BIAS = 2.0  # of a throttled node's probed speed over its speed under traffic
MAX_OVERHEAD_RATIO = 0.4  # of a throttled node's CPU quota, for its traffic
REPLAY_SKIP_FACTOR = 12.0  # by which the layers past the last lost one have fewer prompt tokens
MIN_REPLAY_RATIO = 0.05  # of the cache; the usual plans return while the rest is replayed
MAX_IDLE_COPY_S = 3.0  # after which the links of an evacuating plan's copies are tested
EXCHANGE_REASON = "Desktops with full memory exchanged layers"


class _MemberState(NamedTuple):
    """A change of it is an event."""

    memory_bytes: int
    is_leaving: bool
    has_slow_port: bool
    switch: str
    is_yielding: bool


class PipelinePlanner:
    def __init__(
        self,
        manifest: ModelManifest,
        standby_mode: StandbyMode,
        parameters: PlannerParameters | None = None,
    ) -> None:
        self.try_run_step: StepRunner = run_step_without_limit
        self.cut_links: Collection[Link] = ()  # no plan may send anything over them
        self._manifest = manifest
        self._standby_mode = standby_mode
        self._parameters = parameters = parameters or PlannerParameters()
        self._estimator = Estimator(manifest)
        self._load = LoadEstimator(parameters)
        self._network = NetworkEstimator(parameters)
        self._reserve = CacheReserve(manifest, parameters)
        self._floor = CapacityFloor()
        self._floor_key: object = None  # the pool for which `_floor` holds
        self._target = Target(parameters)
        self._protection = CacheProtection()
        self._replanner = Replanner(self._target, parameters)
        self._imported_nodes: dict[str, NodeState] = {}
        self._slowest_layer_s: dict[str, float] = {}  # of each degraded node, in this slowdown
        self._snapshot: Snapshot | None = None
        self._decision = Decision(fits=False, holdings={})
        self._evacuated_capacity: int | None = None
        self._relay_names: list[str] = []  # leaving nodes that alone connect the others
        self._drained_layers: Mapping[str, frozenset[int]] = {}
        self._replay_end_layer = 0  # while the running plan replays the layers below it
        self._view_key: object = None
        self.evaluated_at_s = -math.inf

        # What changed last. For `settling_s` afterwards, small gains are pursued.
        self._members: dict[str, _MemberState] = {}
        self._event_count = 0
        self._cause = ""
        self._event_at_s = -math.inf

    def record_probe(self, now_s: float, node: str, result: ProbeResult) -> None:
        self._estimator.record_probe(now_s, node, result)
        self._apply_imported_nodes(now_s)

    def record_samples(self, now_s: float, node: str, samples: list[StageSample]) -> None:
        self._estimator.record_samples(now_s, node, samples)

    def remove_node(self, node: str) -> None:
        self._estimator.nodes.pop(node, None)
        self._imported_nodes.pop(node, None)
        self._view_key = None

    def get_timings(self, routes: Routes) -> list[PipelineTiming]:
        """Return the timing of each route; nothing if one of their nodes is absent."""
        if not routes.decode or not routes.get_layers().keys() <= self._estimator.nodes.keys():
            return []
        estimates = self._estimator.nodes
        layer_s = {node: estimate.sustained_layer_s for node, estimate in estimates.items()}
        model = self._create_model(layer_s, lost_end_layer=0)
        ratios = [
            (estimates[name].healthy_layer_s or math.inf) / layer_s[name] for name in model.nodes
        ]
        return model.get_timings(routes, np.minimum(ratios, 1.0))

    def predict_duration_s(self, node: str, sample: StageSample) -> float:
        """Return the time of the job of `sample` at the estimated speed of `node`."""
        estimator, start = self._estimator, sample.start_layer
        factor = sum(estimator.layer_factors[start : start + len(sample.layer_durations_s)])
        cost = scale_cost(estimator.shape, factor * estimator.nodes[node].layer_s * estimator.scale)
        return cost.predict_duration_s(sample.token_count, sample.attended_token_count)

    def get_speeds(self) -> dict[str, float]:
        estimates = self._estimator.nodes
        fastest_s = min((estimate.layer_s for estimate in estimates.values()), default=0.0)
        return {node: fastest_s / estimate.layer_s for node, estimate in estimates.items()}

    def get_slowdown(self, node: str) -> float:
        return self._estimator.nodes[node].slowdown

    def is_degraded(self, node: str) -> bool:
        return node in self._estimator.nodes and self._estimator.nodes[node].is_degraded

    def is_searching(self) -> bool:
        """Return whether the holdings may still change without any change of the pool."""
        return self._replanner.is_searching

    def is_moving(self) -> bool:
        """Return whether the planner prepares another plan than the running one."""
        return bool(self._snapshot and not self._target.is_running)

    def is_freeing_memory(self) -> bool:
        """Return whether a pending move may raise the cache's capacity."""
        if self._snapshot is None:
            return True  # requests wait for nodes to return
        is_evacuating = self._target.mode is Mode.EVACUATING and self.is_moving()
        return is_evacuating or (
            self._snapshot.is_plan_undersized and self._snapshot.view.has_weight_source
        )

    def survives_loss(self, node: str) -> bool | None:
        """Return whether the other nodes could continue every stream without a replay."""
        snapshot = self._snapshot
        if not (snapshot and snapshot.view.stages):
            return None
        is_other = snapshot.is_usable & [name != node for name in snapshot.model.nodes]
        names = [snapshot.model.nodes[index] for index in np.flatnonzero(is_other)]
        used_count = min(snapshot.view.demand.used_token_count, snapshot.token_count)
        if self.is_only_relay(node):
            return False
        return bool(snapshot.is_cached[is_other].any(axis=0).all()) and can_serve(
            self._manifest, snapshot.view, names, max(used_count, self._manifest.min_context_tokens)
        )

    def is_only_relay(self, node: str) -> bool:
        """Return whether the other nodes hold the model, but only in plans across a cut link."""
        snapshot = self._snapshot
        if not (snapshot and snapshot.cut_links):
            return False
        view, token_count = snapshot.view, self._manifest.min_context_tokens
        names = view.nodes.keys() - {node}
        fits = can_serve(self._manifest, view, names, token_count)
        return fits and not self._are_connected(view, names, snapshot.cut_links)

    def has_idle_copies(self) -> bool:
        """Return whether layers must leave a node, and no transfer advances."""
        target = self._target
        is_evacuating = self._snapshot is not None and target.mode is Mode.EVACUATING
        return is_evacuating and target.idle_s > MAX_IDLE_COPY_S

    def get_drain_obstacle(self, node: str) -> DrainObstacle | None:
        """Return why a leaving node keeps layers that the others have memory for."""
        if self._snapshot is None or node not in self._snapshot.view.routes.get_layers():
            return None
        if node in self._relay_names:
            return "cut_link"
        if not self._target.is_blocked:
            return None
        return "running_requests" if self._target.is_deadlocked else "weights_missing"

    def find_connected_owners(
        self, memory_bytes: Mapping[str, int], cut_links: Collection[Link]
    ) -> tuple[str, ...]:
        manifest, layers = self._manifest, self._drained_layers
        token_count = manifest.min_context_tokens
        return find_connected_owners(manifest, memory_bytes, cut_links, token_count, layers)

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
        if not view.stages or not view.routes.get_layers().keys() <= view.nodes.keys():
            view = replace(view, needs_recovery=True)
        self._drained_layers = view.drained_layers
        self._estimator.update_scale(now_s)
        self._load.record_view(now_s, view)
        self._network.record_view(now_s, view)
        predicted_count = self._load.predict_cache_token_count(len(view.nodes))
        if self._estimator.event_count != self._event_count:
            self._reserve.reset_hysteresis()
        self._reserve.record_view(now_s, view, predicted_count)
        members = {
            name: _MemberState(
                node.memory_bytes,
                node.is_leaving,
                self._network.has_slow_port(name),
                node.switch,
                node.is_yielding,
            )
            for name, node in view.nodes.items()
        }
        view_key = (
            members,
            view.routes,
            view.needs_recovery,
            view.pinned_holdings,
            frozenset(self.cut_links),
            self._drained_layers,
            view.is_rebalancing_enabled,
            self._reserve.token_count,
            self._estimator.event_count,
            view.needs_recovery and [node.loaded_layers for node in view.nodes.values()],
        )
        is_due = view_key != self._view_key or now_s >= self.evaluated_at_s + EVALUATION_INTERVAL_S
        if is_due:
            self._view_key = view_key
            self._update_snapshot(now_s, view, self._describe_event(members))
        if self._snapshot is None:
            return Decision(False, dict.fromkeys(view.nodes, ()))
        has_result = self._replanner.advance_search(self.try_run_step)
        if has_result and not is_due:
            self._update_snapshot(now_s, view, "")
        decision = self._decision
        if is_due or has_result:
            decision = self._limit_admission(self._decide_cutover(now_s))
            decision = replace(
                decision,
                target=self._target.routes,
                protected_token_count=self._protection.update_token_count(self._target),
            )
            self._decision = Decision(
                True,
                decision.holdings,
                admission_limit=decision.admission_limit,
                protected_token_count=decision.protected_token_count,
                target=decision.target,
            )
        if view.demand.running_count and view.is_rebalancing_enabled and not view.needs_recovery:
            due_nodes = self._estimator.select_probe_nodes(now_s)
            if probe_nodes := tuple(node for node in due_nodes if node in view.nodes):
                return replace(decision, probe_nodes=probe_nodes)
        return decision

    def _apply_imported_nodes(self, now_s: float) -> None:
        for node in self._imported_nodes.keys() & self._estimator.nodes.keys():
            self._imported_nodes.pop(node).restore_estimate(now_s, self._estimator.nodes[node])

    def _create_model(self, layer_s: dict[str, float], lost_end_layer: int) -> CostModel:
        """Return the cost model of the nodes in `layer_s`.

        A `lost_end_layer` of 0 selects the load of the running replay, if there is one.
        """
        estimator, nodes = self._estimator, sorted(layer_s)
        fastest_s = min(layer_s.values())
        load = self._load.get_load(len(nodes))
        layer_factors = np.array([estimator.layer_factors] * 2)
        if replay_end_layer := lost_end_layer or self._replay_end_layer:
            load = self._load.get_replay_load(len(nodes))
            layer_factors[1, replay_end_layer:] /= REPLAY_SKIP_FACTOR
        return CostModel(
            parameters=self._parameters,
            manifest=self._manifest,
            cost=scale_cost(estimator.shape, fastest_s * estimator.scale),
            load=load,
            layer_factors=layer_factors,
            nodes=nodes,
            node_factors=np.array([layer_s[node] / fastest_s for node in nodes]),
            link_rates=np.array([self._network.get_link_rate(node) for node in nodes]),
            has_slow_port=np.array([self._network.has_slow_port(node) for node in nodes]),
            topology=self._network.get_topology(nodes),
            is_degraded=np.array([self.is_degraded(node) for node in nodes]),
            round_trip_s=self._network.round_trip_s,
            standby_count=int(self._standby_mode == "warm" and len(nodes) > 1),
            replay_end_layer=replay_end_layer,
        )

    def _describe_event(self, members: dict[str, _MemberState]) -> str:
        """Return what changed since the last evaluation, or an empty string."""
        previous, self._members = self._members, members
        events = [f"{node} left" for node in previous if node not in members]
        if self._estimator.event_count != self._event_count:
            self._event_count = self._estimator.event_count
            events.append(self._estimator.last_event)
        for node, state in members.items():
            old = previous.get(node)
            if old is None or (old.is_leaving and not state.is_leaving):
                events.append(f"{node} became available to the planner")
            elif state.is_leaving and not old.is_leaving:
                events.append(f"{node} is leaving")
            elif abs((size_bytes := state.memory_bytes) - old.memory_bytes) > 0.05 * size_bytes:
                events.append(f"{node} now has a memory limit of {size_bytes / 1e9:.3g} GB")
            elif (state.has_slow_port, state.switch) != (old.has_slow_port, old.switch):
                events.append(f"{node} has a new link estimate")
            elif state.is_yielding != old.is_yielding:
                events.append(f"Other programs {'use' if state.is_yielding else 'left'} {node}")
        return events[0] if events else self._load.pop_change()

    def _update_snapshot(self, now_s: float, view: PipelineView, event: str) -> None:
        """Set `_snapshot` to None if the nodes cannot hold the model."""
        self.evaluated_at_s, manifest = now_s, self._manifest
        usable_nodes, fits, self._evacuated_capacity = select_usable_nodes(manifest, view)
        if not fits:
            self._snapshot = None
            return
        cut_links = frozenset(link for link in self.cut_links if link <= view.nodes.keys())
        self._relay_names = self._select_relays(view, usable_nodes, cut_links)
        if self._relay_names:
            usable_nodes, self._evacuated_capacity = sorted(usable_nodes + self._relay_names), None
        if event:
            self._cause, self._event_at_s = event, now_s
        # A throttled node probes faster without layers than it runs with their traffic.
        layer_s = {node: self._estimator.nodes[node].layer_s for node in view.nodes}
        self._slowest_layer_s = {
            node: min(
                max(layer_s[node], self._slowest_layer_s.get(node, 0.0)),
                MAX_PROBE_BIAS * layer_s[node],
            )
            for node in filter(self.is_degraded, view.nodes)
        }
        for node, slowest_s in self._slowest_layer_s.items():
            slowdown = self._estimator.nodes[node].slowdown
            overhead_ratio = min(self._parameters.throttle_overhead * slowdown, MAX_OVERHEAD_RATIO)
            layer_s[node] = slowest_s / (1 - overhead_ratio)
        token_count = self._reserve.token_count
        if view.needs_recovery and view.stages:  # the reserve can wait until tokens flow
            token_count = max(view.demand.used_token_count, manifest.min_context_tokens)
            if self._target.needs_stop or self._target.is_exchanging:
                token_count = max(token_count, view.demand.max_waiting_token_count)
        elif view.demand.replay_token_count <= MIN_REPLAY_RATIO * view.demand.used_token_count:
            self._replay_end_layer = 0
        snapshot = Snapshot(
            view,
            self._create_model(layer_s, lost_end_layer=0),
            self._standby_mode,
            np.array([node in usable_nodes for node in sorted(view.nodes)]),
            limit_token_count(manifest, view, usable_nodes, token_count),
            cut_links,
            self._update_capacity_floor(now_s, view),
        )
        if snapshot.lost_end_layer:
            snapshot = replace(snapshot, model=self._create_model(layer_s, snapshot.lost_end_layer))
        has_event, self._snapshot = bool(event) or not self._snapshot, snapshot
        self._target.min_gain = self._get_min_gain(now_s, view)
        has_changed = self._target.record_snapshot(now_s, snapshot, has_event)
        self._replanner.schedule_search(has_changed, self._event_at_s)

    def _update_capacity_floor(self, now_s: float, view: PipelineView) -> int:
        """Update the capacity floor, and return its token count.

        A change of the members or of the throttled nodes ends the floor.
        """
        key = {name: (node.is_leaving, self.is_degraded(name)) for name, node in view.nodes.items()}
        if key != self._floor_key:
            self._floor_key, self._floor = key, CapacityFloor()
        count = self._floor.update_token_count(now_s, view.demand.imminent_token_count)
        reserve = self._reserve
        if reserve.peak_token_count > reserve.token_count and not self._slowest_layer_s:
            count = max(count, reserve.peak_token_count)  # or the next peak would move layers back
        return count

    def _select_relays(
        self, view: PipelineView, usable_nodes: list[str], cut_links: Collection[Link]
    ) -> list[str]:
        """Return the leaving nodes without which every plan crosses a cut link."""
        if not cut_links or self._are_connected(view, usable_nodes, cut_links):
            return []
        relays = view.nodes.keys() - usable_nodes
        for name in sorted(relays):
            if self._are_connected(view, (relays - {name}).union(usable_nodes), cut_links):
                relays.remove(name)
        return sorted(relays)

    def _are_connected(
        self, view: PipelineView, names: Collection[str], cut_links: Collection[Link]
    ) -> bool:
        memory_bytes = {name: view.nodes[name].memory_bytes for name in names}
        return bool(self.find_connected_owners(memory_bytes, cut_links))

    def _decide_cutover(self, now_s: float) -> Decision:
        target, replanner, snapshot = self._target, self._replanner, self._target.snapshot
        step, replanner.step = replanner.step, Routes()
        if target.mode is Mode.RECOVERING:
            cutover = select_failover(target, replanner.is_searching)
        else:
            cutover = select_cutover(target, step)
        holdings = select_holdings(target, cutover, replanner.is_searching)
        if not cutover.decode:
            return Decision(True, holdings, loses_cache=bool(snapshot.lost_end_layer))
        self._replay_end_layer = snapshot.lost_end_layer or self._replay_end_layer
        plan = snapshot.model.encode_routes(cutover)
        if target.mode is Mode.EVACUATING:
            self._floor.record_cutover(now_s, snapshot, plan)
        loses_cache = not snapshot.is_ready(plan)
        reason = self._describe_cutover(now_s, snapshot)
        return Decision(True, holdings, cutover.decode, reason, loses_cache, (), cutover.prompt)

    def _limit_admission(self, decision: Decision) -> Decision:
        """Hold back the requests that would take the memory of a pending move."""
        target, snapshot, limit = self._target, self._target.snapshot, self._evacuated_capacity
        target.record_holdings(decision.holdings, has_cutover=bool(decision.stages))
        if target.is_deadlocked:
            return replace(
                decision, admission_limit=0, needs_stop=target.needs_stop, reason=EXCHANGE_REASON
            )
        if limit is not None and target.is_move_overdue():
            nodes = ((node.memory_bytes, decision.holdings[node.name]) for node in snapshot.nodes)
            if (capacity := count_pipeline_capacity(self._manifest, nodes)) < snapshot.token_count:
                limit = min(limit, capacity)
            if target.routes.decode:  # further cache would make this target invalid again
                min_count = self._manifest.min_context_tokens
                limit = min(limit, max(snapshot.count_capacity(target.plan), min_count))
        return replace(decision, admission_limit=limit)

    def _describe_cutover(self, now_s: float, snapshot: Snapshot) -> str:
        view = snapshot.view
        if not view.stages:
            return "First plan"
        if view.needs_recovery:
            lost_nodes = sorted(view.routes.get_layers().keys() - view.nodes.keys())
            return f"Lost {', '.join(lost_nodes)}" if lost_nodes else "Resumed"
        if self._target.mode is Mode.EVACUATING:
            is_leaving = (
                snapshot.get_owner_masks(snapshot.plan).any(axis=(0, 2)) & ~snapshot.is_usable
            )
            names = [snapshot.model.nodes[index] for index in np.flatnonzero(is_leaving)]
            return f"{names[0]} is leaving" if names else "The cache may need more memory"
        if self._replay_end_layer:
            return "Spreading the replay over more desktops"
        if now_s - self._event_at_s < self._parameters.settling_s:
            return self._cause
        return "The planner found a plan that it predicts to be better"

    def _get_min_gain(self, now_s: float, view: PipelineView) -> float:
        if not view.demand.running_count:  # the load is assumed, and only probes measure the speeds
            return self._parameters.overlap_gain
        parameters = self._parameters
        is_settling = now_s - self._event_at_s < parameters.settling_s
        noise_gain = parameters.noise_gain_ratio * self._estimator.get_noise()
        return parameters.min_gain + noise_gain / (8 if is_settling else 1)
