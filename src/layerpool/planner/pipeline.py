"""The planner of one pipeline: turns measurements and views into decisions.

It keeps a target plan, which may need transfers, and cuts over to the best plan that the warm
replicas allow until the target is reached. The searches for the target and its standbys advance
by a few steps in each call, so that they delay no commit. See journal/objective.md.
"""

from __future__ import annotations

import logging
import math
import random
from collections.abc import Generator
from dataclasses import replace
from statistics import median

from layerpool.models.interface import ModelManifest
from layerpool.planner import recovery
from layerpool.planner.cost_model import CostModel, Routes, Stages, scale_cost
from layerpool.planner.estimation import Estimator
from layerpool.planner.holdings import Holdings, compose_holdings
from layerpool.planner.immediate import find_immediate_plan, find_unblocking_step, is_blocked
from layerpool.planner.interface import Decision, PipelineTiming, PipelineView
from layerpool.planner.load import LoadEstimator
from layerpool.planner.memory import CacheReserve, select_usable_nodes
from layerpool.planner.objective import Objective
from layerpool.planner.parameters import PlannerParameters
from layerpool.planner.search import TargetSearch
from layerpool.planner.snapshot import Snapshot, is_reachable
from layerpool.planner.standbys import Standbys, place_standbys
from layerpool.planner.state import NodeState, decode_state, encode_state
from layerpool.protocol.measurements import ProbeResult, StageSample
from layerpool.settings import StandbyMode

MOVING_INTERVAL_S = 0.5  # between evaluations while the target is not reached
SETTLED_INTERVAL_S = 2.0
MAX_ROUND_TRIP_S = 0.05
TRAFFIC_BOUND_SLOWDOWN = 4.0
MAX_LAG_S = 0.6  # for which a cutover that can wait may pause the streams
RECOVERY_STEP_FACTOR = 10  # on the search's steps while no commit can be delayed

logger = logging.getLogger(__name__)


class PipelinePlanner:
    def __init__(
        self,
        manifest: ModelManifest,
        standby_mode: StandbyMode,
        parameters: PlannerParameters | None = None,
    ) -> None:
        self._manifest = manifest
        self._standby_mode = standby_mode
        self._parameters = parameters = parameters or PlannerParameters()
        self._estimator = Estimator(manifest)
        self._load = LoadEstimator(parameters)
        self._reserve = CacheReserve(manifest, parameters)
        self._generator = random.Random(0)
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
        self._changed_at_s = -math.inf  # of the last cutover

        self._target = Routes()
        self._standbys: Standbys = {}
        self._placement_key: object = None  # the inputs that decided the standbys
        self._search: Generator[None, None, None] | None = None
        self._is_target_current = False  # the running search, if any, only places standbys
        self._search_key: object = None
        self._searched_at_s = -math.inf
        self._step_key: object = None  # the inputs of the last immediate search
        self._forced_since_s = math.inf  # since when the running plan has had to change
        self._progress = (math.inf, 0.0)  # a recovery's remaining transfers, and their last change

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
        return self._search is not None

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
        self._estimator.update_scale(now_s)
        self._load.record_view(now_s, view)
        self._reserve.record_view(now_s, view)
        self._advance_search(view)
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
        if self._load.stream_count != self._stream_count:
            self._stream_count = self._load.stream_count
            events.append(f"The load is {self._stream_count} streams")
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
            self._cause = event
            is_load_event = event.startswith("The load")
            duration_s = (
                self._parameters.calibration_s if is_load_event else self._parameters.settling_s
            )
            self._settled_at_s = max(self._settled_at_s, now_s + duration_s)
        if not fits:
            self._target, self._search, self._search_key = Routes(), None, None
            return Decision(False, dict.fromkeys(view.nodes, ()))
        is_forced = view.needs_recovery or not snapshot.is_sustainable(snapshot.routes)
        self._forced_since_s = min(self._forced_since_s, now_s) if is_forced else math.inf
        if not snapshot.is_sustainable(self._target):
            self._target = Routes() if is_forced else snapshot.routes
        self._start_search(now_s, snapshot, event, is_forced)
        loses_cache = False
        if view.needs_recovery:
            cutover, loses_cache = self._plan_recovery(now_s, snapshot)
            lost_nodes = sorted(snapshot.owned_layers.keys() - view.nodes.keys())
            reason = f"Lost {', '.join(lost_nodes)}" if lost_nodes else "Resumed"
            reason = reason if view.stages else "First plan"
        else:
            self._progress = (math.inf, now_s)
            cutover = self._plan_cutover(now_s, snapshot, event, is_forced)
            reason = event or self._describe_cutover(now_s, snapshot, cutover)
        is_moving = is_forced or self._target != snapshot.routes
        self._evaluate_at_s = now_s + (MOVING_INTERVAL_S if is_moving else SETTLED_INTERVAL_S)
        holdings = self._plan_holdings(now_s, snapshot, cutover)
        if not cutover.decode:
            return Decision(True, holdings)
        self._changed_at_s = now_s
        return Decision(True, holdings, cutover.decode, reason, loses_cache, (), cutover.prompt)

    def _describe_cutover(self, now_s: float, snapshot: Snapshot, cutover: Routes) -> str:
        if not cutover.decode:
            return ""
        cause = self._cause if now_s < self._settled_at_s else "Measurements changed"
        if snapshot.count_capacity(snapshot.routes) < snapshot.token_count:
            cause = "The cache needs more memory"
        before, after = map(snapshot.model.predict_routes, (snapshot.routes, cutover))
        gain = after.generated_per_s / before.generated_per_s - 1
        return f"{cause}: rebalanced for {gain:+.1%} throughput"

    # The search for the target and its standbys.

    def _get_min_gain(self, now_s: float) -> float:
        parameters = self._parameters
        is_calibrating = self._estimator.sampled_duration_s < parameters.calibration_s
        noise_gain = parameters.noise_gain_ratio * self._estimator.get_noise()
        is_settling = is_calibrating or now_s < self._settled_at_s
        return parameters.min_gain + noise_gain / (4 if is_settling else 1)

    def _start_search(self, now_s: float, snapshot: Snapshot, event: str, is_forced: bool) -> None:
        view = snapshot.view
        modes = (is_forced, view.needs_recovery, view.is_rebalancing_enabled)
        key = (snapshot.routes, snapshot.slot_counts, snapshot.usable_nodes, modes)
        is_recent = now_s < max(
            self._settled_at_s, self._changed_at_s + 2 * self._parameters.repair_delay_s
        )
        is_active = is_forced or is_recent or self._target != snapshot.routes
        interval_s = self._parameters.search_interval_s * (1 if is_active else 4)
        is_due = self._search is None and now_s - self._searched_at_s > interval_s
        if (
            event
            or key != self._search_key
            or (is_due and (view.stages or not self._target.decode))
        ):
            self._search_key, self._searched_at_s = key, now_s
            self._is_target_current = False
            self._search = self._run_search(snapshot, now_s, is_forced)

    def _run_search(
        self, snapshot: Snapshot, now_s: float, is_forced: bool
    ) -> Generator[None, None, None]:
        view = snapshot.view
        target = snapshot.routes
        is_settling = now_s < self._settled_at_s
        has_cause = is_settling or (view.running_count and self._load.stream_count)
        if is_forced or (view.is_rebalancing_enabled and has_cause):
            search = TargetSearch(snapshot, self._get_min_gain(now_s), self._generator)
            target = yield from search.find_target(self._target)
        if view.stages:  # the first plan waits for its standbys, so that disks can be filled
            self._set_target(target)
        snapshot = self._snapshot or snapshot
        model = snapshot.model
        is_calm = (
            not view.running_count or now_s - self._changed_at_s > self._parameters.repair_delay_s
        )
        adds_copies = not view.stages or (is_calm and target == snapshot.routes)
        nodes = (snapshot.usable_nodes, snapshot.slot_counts, model.degraded_nodes)
        link_rates = [node.link_bytes_per_s for node in snapshot.view.nodes.values()]
        key = (target, nodes, link_rates, model.load[:2], adds_copies)
        if target.decode and key != self._placement_key:
            self._standbys = yield from place_standbys(snapshot, target, adds_copies)
            self._placement_key = key
        self._set_target(target)

    def _set_target(self, target: Routes) -> None:
        if self._snapshot and target not in (self._target, self._snapshot.routes):
            logger.info("preparing the plan %s", target.describe())
        self._target, self._is_target_current, self._evaluate_at_s = target, True, -math.inf

    def _advance_search(self, view: PipelineView) -> None:
        step_count = self._parameters.search_steps_per_tick
        try:
            for _ in range(step_count * (RECOVERY_STEP_FACTOR if view.needs_recovery else 1)):
                if self._search is not None:
                    next(self._search)
        except StopIteration:
            self._search = None
        except Exception:
            logger.exception("the search for a better plan failed; the running plan stays")
            self._search = None

    # Cutovers.

    def _plan_cutover(
        self, now_s: float, snapshot: Snapshot, event: str, is_forced: bool
    ) -> Routes:
        """Return the plan to change to without an interruption; empty if the plan stays."""
        view, current, target = snapshot.view, snapshot.routes, self._target
        if not is_forced and not view.is_rebalancing_enabled:
            return Routes()

        objective = Objective(snapshot)
        is_ready = target != current and is_reachable(target, snapshot.warm_layers)
        if is_ready and not (event or is_forced) and snapshot.get_lag_s(target) > MAX_LAG_S:
            return Routes()
        if (
            is_ready
            and not event
            and (is_forced or objective.score_routes(target) > objective.score_routes(current))
        ):
            return target
        parameters = self._parameters
        is_paused = any(view.nodes[node].is_paused for node in snapshot.owned_layers)
        timeout_s = parameters.pause_timeout_s if is_paused else parameters.drain_timeout_s
        is_overdue = now_s - self._forced_since_s > timeout_s
        step_key = (current, target, snapshot.warm_layers, is_forced, is_overdue)
        if not event and (target == current or step_key == self._step_key):
            return Routes()
        self._step_key = step_key
        if not event and (unblocking := find_unblocking_step(snapshot, target)).decode:
            predict_value = snapshot.model.predict_value
            min_value = predict_value(Routes(current.decode)) * (
                1 - self._parameters.vacate_tolerance
            )
            if is_forced or predict_value(unblocking) >= min_value:
                return unblocking
        warm = {node: snapshot.warm_layers[node] for node in snapshot.usable_nodes}
        step = find_immediate_plan(snapshot, warm, snapshot.token_count)
        min_ratio = 1 + self._get_min_gain(now_s)
        if is_forced and step:
            is_leaving = not snapshot.owned_layers.keys() <= warm.keys()
            is_urgent = is_overdue and is_leaving
            is_urgent |= snapshot.count_capacity(current) < view.cache_token_count
            min_ratio = 0.0 if is_urgent else 1 - self._parameters.vacate_tolerance
        elif is_forced:
            if not event:
                return Routes()
            # A slow node must be relieved even while another one cannot be vacated.
            warm |= {n: held for n, held in snapshot.owned_layers.items() if n not in warm}
            step = find_immediate_plan(snapshot, warm, max(snapshot.count_capacity(current), 0))
        if step and not (event or is_forced):  # the transfers to the target must go on
            view = replace(view, stages=step.routes.decode, prompt_stages=step.routes.prompt)
            is_late = snapshot.get_lag_s(step.routes) > MAX_LAG_S
            if is_late or is_blocked(replace(snapshot, view=view), target):
                step, self._step_key = None, None if is_late else step_key
        if step and objective.compute_score(step) > min_ratio * objective.score_routes(current):
            self._adopt_step(snapshot, step.routes)
            return step.routes
        return Routes()

    def _adopt_step(self, snapshot: Snapshot, routes: Routes) -> None:
        """Keep the target only if it is better than the plan that is about to run."""
        target, predict_value = self._target, snapshot.model.predict_value
        is_stale = not target.decode or predict_value(target) <= predict_value(routes)
        if is_stale and snapshot.is_sustainable(routes):
            self._target = routes
        self._search = None

    def _plan_recovery(self, now_s: float, snapshot: Snapshot) -> tuple[Routes, bool]:
        """Return the plan to run now, if any, and whether it loses cache."""
        target = self._target
        if not snapshot.view.stages:
            if self._search is None and is_reachable(target, snapshot.loaded_layers):
                return target, not is_reachable(target, snapshot.warm_layers)
            return Routes(), False
        if (failover := recovery.find_warm_failover(snapshot)).decode:
            self._target, self._search, self._search_key = failover, None, None
            return failover, False
        remaining_s = sum(
            snapshot.ready_s[node][list(layers)].sum()
            for node, layers in target.get_layers().items()
        )
        if remaining_s != self._progress[0] or not (self._is_target_current or target.decode):
            self._progress = (remaining_s, now_s)
        # Copying the surviving cache, or loading the weights beside it, is faster than a replay.
        parameters = self._parameters
        is_loading = not is_reachable(target, snapshot.loaded_layers)
        timeout_s = parameters.loading_timeout_s if is_loading else parameters.return_timeout_s
        if snapshot.copy_counts.all() and now_s - self._progress[1] < timeout_s:
            return Routes(), False
        failover = recovery.find_cold_failover(snapshot)
        return failover, bool(failover.decode)

    def _plan_holdings(self, now_s: float, snapshot: Snapshot, cutover: Routes) -> Holdings:
        view = snapshot.view
        # Old replicas stay warm until their replacements are.
        is_incomplete = (
            self._search is not None
            or self._target != snapshot.routes
            or any(
                holding.has_cache and holding.layer not in snapshot.cached_layers[node]
                for node, held in self._decision.holdings.items()
                if node in view.nodes
                for holding in held
            )
        )
        keeps_cache = view.needs_recovery or (self._standby_mode == "warm" and is_incomplete)
        holdings = compose_holdings(
            snapshot,
            cutover,
            self._target,
            self._standbys,
            keeps_surplus_cache=keeps_cache,
            keeps_only_copies=view.needs_recovery
            and now_s - self._progress[1] < self._parameters.loading_timeout_s,
            releases_owned=view.needs_recovery
            and now_s - self._forced_since_s >= self._parameters.return_timeout_s,
        )
        return holdings
