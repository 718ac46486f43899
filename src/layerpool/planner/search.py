"""The search for the plan that is worth its transfers.

A plan's gain is its score, less the prices of its moves and copies, over the running plan's score.
The gain is discounted by the plan's time to ready.
"""

from __future__ import annotations

import math
from collections.abc import Generator
from dataclasses import replace
from functools import partial
from typing import NamedTuple

import numpy as np

from layerpool.planner.annealing import Annealer
from layerpool.planner.evaluation import Constraints, Evaluation, PlanEvaluator
from layerpool.planner.immediate import find_unblocking_step, is_blocked
from layerpool.planner.memory import sort_by_memory
from layerpool.planner.objective import Objective
from layerpool.planner.plan_batch import FloatArray, PlanBatch, Routes
from layerpool.planner.positions import (
    arrange_by_order,
    arrange_by_replicas,
    arrange_by_routes,
    search_complete_order,
)
from layerpool.planner.routes import Arrangement, RouteSolver
from layerpool.planner.snapshot import LayerSets, Snapshot

COPY_COUNTS = (0.0, 0.6, 1.2, 2.4, math.inf)  # limits on the layers that a node sends or receives
REPLAY_COPY_COUNT = 20.0  # a layer whose cache a recovery loses needlessly costs as many copies
FIRST_PLAN_STEP_FACTOR = 20  # times the steps of another search
INCUMBENT_PREFERENCE = 2.0  # on the gain of the target whose transfers are running


class _Result(NamedTuple):
    gain: float  # discounted; the running plan has 0
    score: float
    routes: Routes


def _price_lost_cache(snapshot: Snapshot) -> dict[str, FloatArray]:
    """Only owners supply cache, so a layer without one must go to a node that has its cache."""
    has_source = snapshot.create_mask(
        layer
        for node, layers in snapshot.owned_layers.items()
        for layer in layers & snapshot.cached_layers.get(node, frozenset())
    )
    is_lost = snapshot.copy_counts == 0
    times_s = {}
    for node in snapshot.usable_nodes:
        is_missing = ~has_source & ~snapshot.create_mask(snapshot.cached_layers[node])
        replay_s = REPLAY_COPY_COUNT * snapshot.copy_duration_s * (not is_lost.any())
        times_s[node] = snapshot.cache_s[node] + replay_s * is_missing
    return times_s


def _get_horizon_s(snapshot: Snapshot) -> float:
    view, parameters = snapshot.view, snapshot.model.parameters
    if not view.stages:
        stored_layers = {i for n in view.nodes.values() for i in n.disk_layers | n.loaded_layers}
        needs_origin = len(stored_layers) < snapshot.layer_count  # which then decides the time
        return parameters.idle_horizon_s if needs_origin else parameters.horizon_s
    if not view.cache_token_count and not view.needs_recovery:
        return parameters.idle_horizon_s
    if snapshot.needs_change or snapshot.model.degraded_nodes:
        return parameters.horizon_s
    return parameters.lasting_horizon_s


class TargetSearch:
    """Anneals the plans of the dynamic program, at several limits on the transfers."""

    def __init__(self, snapshot: Snapshot, min_gain: float, generator: np.random.Generator) -> None:
        self._snapshot = snapshot
        self._objective = Objective(snapshot)
        self._min_gain = min_gain
        self._generator = generator
        self._horizon_s = _get_horizon_s(snapshot)
        view, parameters = snapshot.view, snapshot.model.parameters
        # The running plan serves while a node is vacated, so a good plan is worth waiting for.
        is_vacating = snapshot.needs_change and not view.needs_recovery
        self._discount_s = max(self._horizon_s, parameters.vacating_horizon_s * is_vacating)
        self._base_score = 0.0
        if not snapshot.needs_change:
            self._base_score = self._objective.score_routes(snapshot.routes)
        self._constraints = Constraints(
            {node: snapshot.weights_s[node] for node in snapshot.usable_nodes},
            _price_lost_cache(snapshot)
            if view.needs_recovery and view.stages
            else snapshot.cache_s,
            math.inf,
            self._get_retained_layers(snapshot.routes),
            snapshot.layer_bytes,
            parameters.copy_price_per_s * parameters.horizon_s / self._horizon_s,
            snapshot.standby_mode == "warm" and not (view.stages and view.needs_recovery),
        )

    def find_target(self, incumbent: Routes, is_monotonic: bool) -> Generator[None, None, Routes]:
        """Return the plan to aim for; the running one if none gains enough, or none if none fits.

        With `is_monotonic`, no worse plan replaces `incumbent`, however soon it is ready: that
        could undo a step that freed memory. Yields after each step of a few milliseconds.
        """
        snapshot, constraints = self._snapshot, self._constraints
        view, current = snapshot.view, snapshot.routes
        base = arrange_by_replicas(snapshot, snapshot.cached_layers)
        arrangements = [arrange_by_routes(current, base)]
        if snapshot.needs_change:
            arrangements.append(arrange_by_order(sort_by_memory(view, snapshot.usable_nodes), base))
        if view.needs_recovery:  # the surviving caches may fit only another order
            cached = {node: snapshot.cached_layers[node] for node in snapshot.usable_nodes}
            if order := search_complete_order(cached, snapshot.slot_counts, snapshot.layer_count):
                arrangements.append(arrange_by_order(order, base))
        starts = [routes for routes in (current, incumbent) if routes.decode]
        copy_counts = COPY_COUNTS if view.stages else COPY_COUNTS[-2:]
        results = yield from self._search_limits(constraints, arrangements, starts, copy_counts)
        retained_layers = self._get_retained_layers(Routes(current.decode))
        transit = replace(constraints, retained_layers=retained_layers)
        if current.prompt and not view.needs_recovery and self._is_memory_short():
            # The prompt route may give up memory first, and be slower during the transfers.
            starts += [result.routes for result in results]
            results += yield from self._search_limits(transit, [], starts, COPY_COUNTS[2::2])
        if snapshot.needs_change and not results:
            # The layers must pass through nodes whose memory is full, in several cutovers. Only
            # the running order can shift in steps.
            transit = replace(constraints, retained_layers={}, allows_prompt_route=False)
            evaluator = PlanEvaluator(snapshot, transit)
            plans = (c for a in arrangements for c in RouteSolver(evaluator).find_routes(a))
            return next((candidate.routes for candidate in plans), Routes())
        min_score = (1 + self._min_gain) * self._base_score if self._base_score else 0.0
        results = [result for result in results if result.gain > 0 and result.score > min_score]
        if incumbent.decode and incumbent != current:
            evaluator = PlanEvaluator(snapshot, transit)
            result = self._create_result(evaluator, incumbent)
            if result and 3 * (result.score - self._base_score) > min_score - self._base_score:
                if is_monotonic and result.gain > 0:
                    results = [other for other in results if other.score > result.score]
                results.append(result._replace(gain=result.gain * INCUMBENT_PREFERENCE))
        default = _Result(0.0, 0.0, Routes() if snapshot.needs_change else current)
        return max([default, *results], key=lambda result: result.gain).routes

    def _get_retained_layers(self, routes: Routes) -> LayerSets:
        """An owner keeps its layers until the cutover, so they need memory beside the new ones."""
        snapshot = self._snapshot
        return {
            node: layers
            for node, layers in routes.get_layers().items()
            if node in snapshot.usable_nodes and not snapshot.view.needs_recovery
            if snapshot.layer_bytes[list(layers)].sum() <= snapshot.view.nodes[node].memory_bytes
        }

    def _is_memory_short(self) -> bool:
        slot_counts = self._snapshot.slot_counts
        retained = self._constraints.retained_layers
        return any(len(layers) + 1 >= slot_counts[node] for node, layers in retained.items())

    def _search_limits(
        self,
        constraints: Constraints,
        arrangements: list[Arrangement],
        starts: list[Routes],
        copy_counts: tuple[float, ...],
    ) -> Generator[None, None, list[_Result]]:
        """Each limit starts from the best of `starts`, the dynamic program and the lower limits."""
        snapshot, results = self._snapshot, list[_Result]()
        for copy_count in copy_counts:
            max_ready_s = copy_count * max(snapshot.copy_duration_s, 1e-9)
            evaluator = PlanEvaluator(snapshot, replace(constraints, max_ready_s=max_ready_s))
            solver = RouteSolver(evaluator)
            plans = [result.routes for result in results]
            for arrangement in arrangements:
                yield
                plans += [candidate.routes for candidate in solver.find_routes(arrangement)]
            if arrangements and not plans:
                continue
            plans += [plan for plan in starts if constraints.allows_prompt_route or not plan.prompt]
            routes = yield from self._anneal_plans(evaluator, plans)
            if routes.decode and (result := self._create_result(evaluator, routes)):
                results.append(result)
        return results

    def _anneal_plans(
        self, evaluator: PlanEvaluator, plans: list[Routes]
    ) -> Generator[None, None, Routes]:
        """A walk neither adds the prompt route nor removes it, so there is one of each kind."""
        annealer = Annealer(evaluator, self._generator, partial(self._rescore_plans, evaluator))
        step_count = self._snapshot.model.parameters.annealing_steps_per_node
        step_count *= 1 if self._snapshot.view.stages else FIRST_PLAN_STEP_FACTOR
        one_route_plans = [plan for plan in plans if not plan.prompt]
        two_route_plans = [plan for plan in plans if plan.prompt]
        if one_route_plans:
            start = annealer.add_plans(one_route_plans)
            yield from annealer.run_annealing(start, step_count / (4 if two_route_plans else 1))
            stages = annealer.routes.decode
            if evaluator.constraints.allows_prompt_route and stages and not two_route_plans:
                two_route_plans = [Routes(stages, stages)]
        if two_route_plans:
            yield from annealer.run_annealing(annealer.add_plans(two_route_plans), step_count)
        return annealer.routes

    def _rescore_plans(
        self, evaluator: PlanEvaluator, batch: PlanBatch, evaluation: Evaluation
    ) -> tuple[Evaluation, FloatArray]:
        scores = self._objective.compute_scores(batch, evaluation.values)
        ready_s = evaluator.predict_ready_s(batch)
        gains = scores - self._base_score
        gains *= np.where(gains > 0, self._discount_s / (self._discount_s + ready_s), 1)
        # `max_ready_s` is a constraint for a receiver, and only a penalty for a source.
        late_s = np.maximum(ready_s - evaluator.constraints.max_ready_s, 0)
        penalized = scores * (1 - 0.01 * np.minimum(late_s / self._snapshot.copy_duration_s, 50))
        return evaluation._replace(values=penalized), gains

    def _create_result(self, evaluator: PlanEvaluator, routes: Routes) -> _Result | None:
        snapshot = self._snapshot
        if not routes.get_layers().keys() <= set(snapshot.usable_nodes):
            return None
        if not (candidate := evaluator.select_best([routes])):
            return None
        score = self._objective.score_routes(routes, candidate.value)
        ready_s = evaluator.predict_ready_s(snapshot.model.create_batch([routes])).item()
        gain = score - self._base_score
        if gain > 0 and not snapshot.view.needs_recovery and is_blocked(snapshot, routes):
            step = find_unblocking_step(snapshot, routes)
            values = map(snapshot.model.predict_value, (snapshot.routes, step))
            loss = next(values) - next(values) if step.decode else math.inf
            gain -= max(loss, 0) * max(ready_s, 1e-9) / self._horizon_s
            gain = max(gain, 1e-9) if snapshot.needs_change else gain
        return _Result(gain * self._discount_s / (self._discount_s + ready_s), score, routes)
