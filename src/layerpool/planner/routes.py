"""Finds decode and prompt routes for given node positions, by dynamic programming.

It always finds a route that exists in that order. It fixes the decode route before the prompt
route, so the annealing can usually improve the pair.
"""

from __future__ import annotations

from collections.abc import Iterator, Mapping
from typing import NamedTuple

import numpy as np

from layerpool.planner.evaluation import Candidate, PlanEvaluator
from layerpool.planner.partition import StageTable, minimize_maximum, minimize_sum
from layerpool.planner.plan_batch import BoolArray, FloatArray, IntArray, PlanBatch, Routes, Stages

# Limits on the slowest stage that are tried, as multiples of the smallest feasible one.
DECODE_LIMIT_RATIOS = np.array([1, 1.025, *1.06 ** np.arange(1, 14), 2.5, 3.2, 5, 1e6])
PROMPT_LIMIT_RATIOS = np.array([1, 1.25])
DECODE_CANDIDATE_COUNT = 2  # decode routes for which a prompt route is computed


class Arrangement(NamedTuple):
    """Where each node may have its stages. The positions are in layers; only their order counts."""

    decode_positions: Mapping[str, float]
    prompt_positions: Mapping[str, float]


class _NodeStages(NamedTuple):
    """Arrays are indexed as a `StageTable`."""

    node_index: int
    first_end: int
    starts: IntArray
    factors: FloatArray  # infinite if the stage is infeasible
    can_decode: BoolArray
    decode_prices: FloatArray
    prompt_prices: FloatArray


class RouteSolver:
    def __init__(self, evaluator: PlanEvaluator) -> None:
        self._evaluator = evaluator
        self._snapshot = evaluator.snapshot
        self._model = model = evaluator.snapshot.model
        self._constraints = constraints = evaluator.constraints
        # The share of throughput that one second of latency on the decode route costs.
        layer_s = model.cost.batch_s + model.token_s * model.microbatch_tokens
        speeds = [1 / model.node_factors[node] for node in constraints.weights_s] or [1.0]
        cycle_s = layer_s * sum(model.layer_factors) / max(speeds)
        self._latency_price = max(model.cost.batch_s / layer_s, 0.05) / cycle_s
        self._factor_price = self._latency_price * layer_s
        self._layer_factors = evaluator.sum_spans(np.array(model.layer_factors))
        self._stage_prices = evaluator.sum_spans(evaluator.stage_prices)
        self._cache_s = evaluator.sum_spans(evaluator.cache_s)
        self._can_decode = evaluator.sum_spans(evaluator.is_decode_excluded) == 0
        self._can_decode &= evaluator.weights_s + self._cache_s <= constraints.max_ready_s
        self._nodes = {
            node: stages for node in constraints.weights_s if (stages := self._list_stages(node))
        }

    def find_routes(self, arrangement: Arrangement) -> list[Candidate]:
        """Return the best plan with one route and the best with two, as far as they exist."""
        decode_routes = self._find_decode_routes(arrangement)
        groups = [[Routes(stages) for stages in decode_routes]]
        if decode_routes and self._constraints.allows_prompt_route:
            groups.append(list(self._add_prompts(decode_routes, arrangement)))
        return list(filter(None, map(self._evaluator.select_best, groups)))

    def _list_stages(self, node: str) -> _NodeStages | None:
        model, evaluator = self._model, self._evaluator
        index, costs = model.nodes.index(node), model.node_costs
        lengths = np.arange(len(evaluator.starts))[:, None]
        is_feasible = evaluator.violation_counts[index] == 0
        is_feasible &= evaluator.weights_s[index] <= self._constraints.max_ready_s
        is_feasible &= (lengths > 0) & (np.arange(self._snapshot.layer_count + 1) >= lengths)
        if not is_feasible.any():
            return None
        feasible_ends = np.flatnonzero(is_feasible.any(axis=0))
        rows = slice(1, np.flatnonzero(is_feasible.any(axis=1))[-1] + 1)
        cells = (rows, slice(feasible_ends[0], feasible_ends[-1] + 1))
        factors = self._layer_factors[cells] * costs.factors[index]
        decode_prices, prompt_prices = (
            evaluator.prices[index][cells] + prices[index][cells] for prices in self._stage_prices
        )
        latency_s = costs.overhead_s[index] + costs.hop_token_s[index] * model.microbatch_tokens
        decode_prices += self._factor_price * factors + self._latency_price * latency_s
        link_factors = costs.link_factors[index] * model.get_link_loads(lengths[rows])
        factors = np.where(is_feasible[cells], np.maximum(factors, link_factors), np.inf)
        starts = evaluator.starts[cells]
        can_decode = self._can_decode[index][cells]
        return _NodeStages(
            index, cells[1].start, starts, factors, can_decode, decode_prices, prompt_prices
        )

    def _sort_nodes(self, positions: Mapping[str, float]) -> list[tuple[str, _NodeStages]]:
        return sorted(self._nodes.items(), key=lambda item: (positions[item[0]], item[0]))

    def _find_decode_routes(self, arrangement: Arrangement) -> list[Stages]:
        """For each limit on the slowest stage, return the route with the least latency."""
        layer_count = self._snapshot.layer_count
        tables = [
            StageTable(
                node,
                stages.first_end,
                stages.starts,
                np.where(stages.can_decode, stages.factors, np.inf)[None],
            )
            for node, stages in self._sort_nodes(arrangement.decode_positions)
        ]
        bottleneck = minimize_maximum(tables, layer_count)[0]
        if bottleneck == np.inf:
            return []
        limits = bottleneck * DECODE_LIMIT_RATIOS[:, None, None] * (1 + 1e-9)
        tables = [
            table._replace(
                values=np.where(
                    table.values <= limits, self._nodes[table.node].decode_prices, np.inf
                )
            )
            for table in tables
        ]
        return minimize_sum(tables, layer_count)

    def _add_prompts(
        self, decode_routes: list[Stages], arrangement: Arrangement
    ) -> Iterator[Routes]:
        """Complete the most promising decode routes with prompt routes on what they leave."""
        model, layer_count = self._model, self._snapshot.layer_count
        batch = model.create_batch([Routes(stages) for stages in decode_routes])
        tables = self._tabulate_prompt_stages(batch, arrangement)
        bottlenecks = minimize_maximum(tables, layer_count)
        values = model.get_values(model.predict_batch(batch, bottlenecks))
        ranked = [i for i in np.argsort(-values, kind="stable").tolist() if bottlenecks[i] < np.inf]
        for index in ranked[:DECODE_CANDIDATE_COUNT]:
            limits = bottlenecks[index] * PROMPT_LIMIT_RATIOS[:, None, None] * (1 + 1e-9)
            blocking_s = model.node_costs.blocking_s[:, 0] * batch.has_stage[0, :, index]
            priced_tables = []
            for table in tables:
                stages = self._nodes[table.node]
                prices = stages.prompt_prices + self._latency_price * blocking_s[stages.node_index]
                is_allowed = table.values[index] <= limits
                priced_tables.append(table._replace(values=np.where(is_allowed, prices, np.inf)))
            for prompt_stages in minimize_sum(priced_tables, layer_count):
                yield Routes(decode_routes[index], prompt_stages)

    def _tabulate_prompt_stages(
        self, batch: PlanBatch, arrangement: Arrangement
    ) -> list[StageTable]:
        """Return each stage's factor over the share of its node that a decode route leaves."""
        evaluator = self._evaluator
        free_shares = self._model.predict_batch(batch).free_shares[:, :, None, None]
        tables = []
        for node, stages in self._sort_nodes(arrangement.prompt_positions):
            index = stages.node_index
            start, end = batch.spans[:, index, :, None, None]
            ends = stages.first_end + np.arange(stages.starts.shape[1])
            starts = np.where(start < end, np.minimum(stages.starts, start), stages.starts)
            cells = evaluator.find_cells(np.array(index), starts, np.maximum(ends, end))
            ready_s = evaluator.weights_s.take(cells)
            ready_s += self._cache_s.take(evaluator.find_cells(np.array(index), start, end))
            is_feasible = evaluator.violation_counts.take(cells) == 0
            is_feasible &= (start == end) | ((stages.starts <= end) & (start <= ends))
            is_feasible &= ready_s <= self._constraints.max_ready_s
            values = np.where(is_feasible, stages.factors / free_shares[index], np.inf)
            tables.append(StageTable(node, stages.first_end, stages.starts, values))
        return tables
