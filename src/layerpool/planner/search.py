"""The search for the plan that is worth its transfers.

A plan's gain is its score, less the prices of its moves and copies, over the running plan's score.
The gain is discounted by the plan's time to ready.
"""

from __future__ import annotations

import math
import random
from collections.abc import Generator
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from layerpool.planner.cost_model import Routes
from layerpool.planner.immediate import is_blocked
from layerpool.planner.memory import sort_by_memory
from layerpool.planner.mutations import mutate_arrangement, mutate_routes
from layerpool.planner.objective import Objective
from layerpool.planner.partition import FloatArray
from layerpool.planner.positions import (
    arrange_by_order,
    arrange_by_replicas,
    arrange_by_routes,
    search_complete_order,
)
from layerpool.planner.routes import Arrangement, Candidate, Constraints, RouteSolver
from layerpool.planner.snapshot import Snapshot

COPY_COUNTS = (0.0, 0.55, 1.05, 2.1, 4.2, math.inf)  # limits on the layers that a node copies
REPLAY_COPY_COUNT = 20.0  # a layer whose cache a recovery loses needlessly costs as many copies
TEMPERATURE_RATIO = 0.002  # of the throughput, at the start of the annealing
MIN_VALUE_RATIO = 0.95  # of a mutation, to the plan that it changes
MIN_EFFORT_NODE_COUNT = 12  # the effort grows with the nodes, and is cheap for few
NEAR_OPTIMUM_RATIO = 0.88  # below it, the search tries more node orders
TRANSIT_RATIO = 0.75  # below it, a better plan is worth a time without the prompt route
MUTATIONS_PER_STEP = 12
INCUMBENT_PREFERENCE = 2.0  # on the gain of the target whose transfers are running


class _Result(NamedTuple):
    gain: float  # discounted; the running plan has 0
    routes: Routes
    arrangement: Arrangement
    solver: RouteSolver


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
        times_s[node] = snapshot.ready_s[node] + replay_s * is_missing
    return times_s


class TargetSearch:
    """A randomized local search over the nodes' positions, at several limits on the transfers."""

    def __init__(self, snapshot: Snapshot, min_gain: float, generator: random.Random) -> None:
        self._snapshot = snapshot
        self._objective = Objective(snapshot)
        self._min_gain = min_gain
        self._generator = generator
        view, parameters = snapshot.view, snapshot.model.parameters
        self._is_first = not view.stages
        self._is_forced = snapshot.needs_change
        stored_layers = {i for n in view.nodes.values() for i in n.disk_layers | n.loaded_layers}
        self._horizon_s = parameters.horizon_s
        self._is_cold_start = self._is_first and len(stored_layers) < snapshot.layer_count
        if self._is_cold_start:
            self._horizon_s = parameters.idle_horizon_s  # the origin decides the time
        elif not self._is_first and not view.cache_token_count and not view.needs_recovery:
            self._horizon_s = parameters.idle_horizon_s
        elif not (self._is_first or self._is_forced or snapshot.model.degraded_nodes):
            self._horizon_s = parameters.lasting_horizon_s
        self._base_score = self._interim_loss = 0.0
        if not self._is_forced:
            self._base_score = self._objective.score_routes(snapshot.routes)
            predict_value = snapshot.model.predict_value
            decode_only = Routes(snapshot.routes.decode)
            self._interim_loss = max(predict_value(snapshot.routes) - predict_value(decode_only), 0)
        ready_s = {node: snapshot.ready_s[node] for node in snapshot.usable_nodes}
        # An owner keeps its layers until the cutover, so they need memory beside the new ones.
        retained_layers = {
            node: layers
            for node, layers in snapshot.owned_layers.items()
            if node in ready_s and not view.needs_recovery
            if snapshot.layer_bytes[list(layers)].sum() <= view.nodes[node].memory_bytes
        }
        self._constraints = Constraints(
            _price_lost_cache(snapshot) if view.needs_recovery and view.stages else ready_s,
            math.inf,
            retained_layers,
            snapshot.layer_bytes,
            parameters.copy_price_per_s * parameters.horizon_s / self._horizon_s,
            snapshot.standby_mode == "warm" and (self._is_first or not view.needs_recovery),
        )

    def find_target(self, incumbent: Routes) -> Generator[None, None, Routes]:
        """Return the plan to aim for; the running one if none gains enough, or none if none fits.

        Yields after each dynamic program.
        """
        snapshot = self._snapshot
        base = arrange_by_replicas(snapshot, snapshot.cached_layers)
        arrangement = arrange_by_routes(snapshot.routes, base)
        results = yield from self._solve_all_limits(arrangement)
        optimum_ratio = 0.0 if self._is_forced else self._compare_with_optimum(base)
        if snapshot.view.needs_recovery:  # the surviving caches may fit only another order
            cached = {node: snapshot.cached_layers[node] for node in snapshot.usable_nodes}
            if order := search_complete_order(cached, snapshot.slot_counts, snapshot.layer_count):
                results += yield from self._solve_all_limits(arrange_by_order(order, base))
        elif snapshot.routes.prompt and (self._is_forced or optimum_ratio < TRANSIT_RATIO):
            # The prompt route may give up its memory first, and be missing during the transfers.
            decode_layers = Routes(snapshot.routes.decode).get_layers()
            retained = {
                n: decode_layers[n] for n in self._constraints.retained_layers if n in decode_layers
            }
            self._constraints = replace(self._constraints, retained_layers=retained)
            results += yield from self._solve_all_limits(arrangement, COPY_COUNTS[3::2])
        if self._is_forced and not results:
            # The layers must pass through nodes whose memory is full, in several cutovers.
            self._constraints = replace(
                self._constraints, retained_layers={}, allows_prompt_route=False
            )
            results = yield from self._solve_all_limits(arrangement)
            if results and not snapshot.view.needs_recovery:  # only this order can shift in steps
                return max(results, key=lambda result: result.gain).routes
        if self._is_forced and not results:
            order = sort_by_memory(snapshot.view, snapshot.usable_nodes)
            results = yield from self._solve_all_limits(arrange_by_order(order, base))
        if not results:
            return Routes() if self._is_forced else snapshot.routes
        solver = results[-1].solver
        unlimited_indexes = [i for i, result in enumerate(results) if result.solver.is_unlimited]
        unlimited_indexes = unlimited_indexes or [0]
        if incumbent.decode and (candidate := solver.evaluate_routes(incumbent)):
            gain = self._compute_gain(candidate) * INCUMBENT_PREFERENCE
            if gain > 0:
                results.append(_Result(gain, incumbent, arrange_by_routes(incumbent, base), solver))
        effort = max(len(snapshot.usable_nodes), MIN_EFFORT_NODE_COUNT)
        round_count, mutation_count = effort, 10 * effort
        if self._is_first:
            round_count, mutation_count = 3 * effort, 18 * effort * len(snapshot.usable_nodes)
        elif snapshot.view.needs_recovery:
            round_count, mutation_count = effort // 2, 0
        elif optimum_ratio < NEAR_OPTIMUM_RATIO:
            round_count = max(effort, 4 * MIN_EFFORT_NODE_COUNT)
        seen = list(results)
        for _ in range(round_count):
            # Mostly improve the best result, but give the other limits a chance too.
            ranked = sorted(range(len(results)), key=lambda index: -results[index].gain)
            index = ranked[min(int(self._generator.expovariate(0.7)), len(ranked) - 1)]
            if self._generator.random() < 0.3:  # a node's relocation needs the widest limits
                index = self._generator.choice(unlimited_indexes)
            previous = results[index]
            mutated = mutate_arrangement(
                snapshot, previous.routes, previous.arrangement, self._generator
            )
            result = self._solve(previous.solver, mutated)
            if result and result.gain >= previous.gain:
                results[index] = result
            seen += filter(None, [result])
            yield
        best = max(results, key=lambda result: result.gain)
        if self._is_cold_start:
            # With little memory, the fastest plan may leave no room for standbys in any order.
            starts = [
                best,
                *sorted(seen, key=lambda r: -self._objective.score_routes(r.routes))[:2],
            ]
            for index, start in enumerate(starts):
                starts[index] = yield from self._refine_routes(start, mutation_count // 4)
            best, mutation_count = max(starts, key=lambda result: result.gain), mutation_count // 2
        refined = yield from self._refine_routes(best, mutation_count)
        results = [refined] if self._is_first else [*results, refined]
        if not self._is_forced:
            results = [
                result
                for result in results
                if result.gain > 0 and self._is_worthwhile(result, incumbent)
            ]
        return max(results, key=lambda result: result.gain).routes if results else snapshot.routes

    def _compare_with_optimum(self, arrangement: Arrangement) -> float:
        """Return the running plan's share of the best throughput if layers moved for free."""
        snapshot = self._snapshot
        ready_s = dict.fromkeys(snapshot.usable_nodes, np.zeros(snapshot.layer_count))
        constraints = replace(self._constraints, ready_s=ready_s, retained_layers={})
        optimum = RouteSolver(snapshot, constraints).find_routes(arrangement)
        value = snapshot.model.predict_value(snapshot.routes)
        return value / optimum.value if optimum else 1.0

    def _solve_all_limits(
        self, arrangement: Arrangement, copy_counts: tuple[float, ...] = COPY_COUNTS
    ) -> Generator[None, None, list[_Result]]:
        results = []
        for copy_count in copy_counts:
            max_ready_s = copy_count * max(self._snapshot.copy_duration_s, 1e-9)
            solver = RouteSolver(
                self._snapshot, replace(self._constraints, max_ready_s=max_ready_s)
            )
            yield
            if result := self._solve(solver, arrangement):
                results.append(result)
                yield
        return results

    def _solve(self, solver: RouteSolver, arrangement: Arrangement) -> _Result | None:
        candidate = solver.find_routes(arrangement, self._generator.uniform(1, 1.06))
        if candidate is None:
            return None
        arrangement = arrange_by_routes(candidate.routes, arrangement)
        if self._is_cold_start:
            # The risk of a new pipeline depends on its order, which the annealing changes freely.
            return _Result(candidate.value, candidate.routes, arrangement, solver)
        return _Result(self._compute_gain(candidate), candidate.routes, arrangement, solver)

    def _compute_gain(self, candidate: Candidate) -> float:
        gain = self._objective.compute_score(candidate) - self._base_score
        if self._interim_loss and is_blocked(self._snapshot, candidate.routes):
            gain -= self._interim_loss * candidate.ready_s / self._horizon_s
        return gain * self._horizon_s / (self._horizon_s + candidate.ready_s) if gain > 0 else gain

    def _is_worthwhile(self, result: _Result, incumbent: Routes) -> bool:
        candidate = result.solver.evaluate_routes(result.routes)
        min_gain = self._min_gain / (3 if result.routes == incumbent else 1)
        return candidate is not None and (
            self._objective.compute_score(candidate) > (1 + min_gain) * self._base_score
        )

    def _refine_routes(self, result: _Result, step_count: int) -> Generator[None, None, _Result]:
        """Anneal the routes themselves, since the dynamic programs do not see the risk."""
        start = result.solver.evaluate_routes(result.routes)
        assert start is not None
        snapshot, value = self._snapshot, start.value
        best = current = result._replace(gain=self._compute_gain(start))
        initial_temperature = TEMPERATURE_RATIO * value
        for step in range(step_count):
            temperature = initial_temperature * (1 - step / step_count)
            routes = mutate_routes(snapshot, current.routes, self._generator)
            candidate = None if routes == current.routes else result.solver.evaluate_routes(routes)
            min_gain = current.gain - temperature * self._generator.expovariate(1)
            # Throughput is traded for risk only once the order has nothing more to give.
            is_ordering = self._is_cold_start and step < step_count / 2
            min_value = 0.995 * start.value if is_ordering else MIN_VALUE_RATIO * value
            if candidate and candidate.value < min_value:
                candidate = None  # its risk, which takes longer to estimate, cannot outweigh that
            if candidate and (gain := self._compute_gain(candidate)) >= min_gain:
                current = current._replace(gain=gain, routes=routes)
                value = candidate.value
                best = max(best, current, key=lambda result: result.gain)
            if step % MUTATIONS_PER_STEP == 0:
                yield
        return best
