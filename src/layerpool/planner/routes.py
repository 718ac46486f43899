"""Finds the best decode and prompt routes for given node positions and a limit on transfers."""

from __future__ import annotations

from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from layerpool.planner.cost_model import Routes, Stages
from layerpool.planner.partition import FloatArray, StageTable, minimize_maximum, minimize_sum
from layerpool.planner.snapshot import LayerSets, Snapshot

# Limits on the slowest stage that are tried, as multiples of the smallest feasible one.
DECODE_LIMIT_RATIOS = np.array([1, 1.025, *1.06 ** np.arange(1, 14), 2.5, 3.2, 5, 1e6])
PROMPT_LIMIT_RATIOS = np.array([1, 1.08, 1.25, 2])
FINALIST_COUNT = 2  # decode routes for which the prompt route is worked out


@dataclass(frozen=True)
class Arrangement:
    """Where each node may have its stages. The positions are in layers; only their order counts."""

    decode_positions: Mapping[str, float]
    prompt_positions: Mapping[str, float]
    decode_shares: Mapping[str, float]  # of a node's time, if it is not 1


@dataclass(frozen=True)
class Constraints:
    """What a node may own. Each mapping has every node that may own anything."""

    ready_s: Mapping[str, FloatArray]  # by layer; infinite if it is excluded
    max_ready_s: float  # for the sum over a node's layers
    retained_layers: LayerSets  # occupy memory in addition to its new stages
    layer_bytes: FloatArray
    copy_price_per_s: float
    allows_prompt_route: bool
    is_immediate: bool = False  # nothing is copied, so `ready_s` holds only prices


class Candidate(NamedTuple):
    routes: Routes
    value: float  # predicted, less the prices of its moves, copies and evictions
    ready_s: float


class _NodeStages(NamedTuple):
    """Arrays are indexed as a `StageTable`, or are prefix sums over the layers."""

    first_end: int
    starts: NDArray[np.int64]
    factors: FloatArray  # infinite if the stage is infeasible
    ready_s: FloatArray
    decode_prices: FloatArray
    prompt_prices: FloatArray
    byte_sums: FloatArray  # without the retained layers
    free_bytes: float


def _sum_prefixes(values: FloatArray) -> FloatArray:
    return np.concatenate(([0.0], np.cumsum(values)))


class RouteSolver:
    def __init__(self, snapshot: Snapshot, constraints: Constraints) -> None:
        self._snapshot = snapshot
        self._model = model = snapshot.model
        self._constraints = constraints
        self.is_unlimited = constraints.max_ready_s == np.inf
        # The share of throughput that one second of latency on the decode route costs.
        layer_s = model.cost.batch_s + model.token_s * model.microbatch_tokens
        speeds = [1 / model.node_factors[node] for node in constraints.ready_s] or [1.0]
        cycle_s = layer_s * model.factor_sums[-1] / max(speeds)
        self._latency_price = max(model.cost.batch_s / layer_s, 0.05) / cycle_s
        self._factor_price = self._latency_price * layer_s
        self._move_price = model.parameters.move_price / snapshot.layer_count
        self._current_layers = [{s.node: s.layers for s in stages} for stages in snapshot.routes]
        self._nodes = {
            node: stages for node in constraints.ready_s if (stages := self._list_stages(node))
        }

    def evaluate_routes(self, routes: Routes) -> Candidate | None:
        """Return None if `routes` violates the constraints, except the one on the ready time."""
        snapshot, constraints = self._snapshot, self._constraints
        price = max_ready_s = 0.0
        layers_by_node = routes.get_layers()
        for node, layers in layers_by_node.items():
            if node not in constraints.ready_s:
                return None
            ready_s = float(constraints.ready_s[node][list(layers)].sum())
            held = layers | constraints.retained_layers.get(node, frozenset())
            free_bytes = snapshot.view.nodes[node].memory_bytes
            free_bytes -= constraints.layer_bytes[list(held)].sum()
            has_gap = max(layers) - min(layers) >= len(layers) and not constraints.is_immediate
            if ready_s == np.inf or free_bytes < 0 or (has_gap and ready_s):
                return None
            if ready_s and (standbys := snapshot.last_standbys[node] - held):
                kept_count = free_bytes // constraints.layer_bytes.mean()
                price += self._model.parameters.exposure_price * max(len(standbys) - kept_count, 0)
            price += constraints.copy_price_per_s * ready_s
            max_ready_s = max(max_ready_s, ready_s)
        if snapshot.routes.prompt and not routes.prompt:
            price += self._model.parameters.route_removal_price
        if not constraints.is_immediate:
            max_ready_s = max(max_ready_s, snapshot.predict_upload_s(layers_by_node))
        for stages, current in zip(routes, self._current_layers, strict=True):
            for stage in stages if current else ():
                moved_layers = set(stage.layers).difference(current.get(stage.node, ()))
                price += self._move_price * len(moved_layers)
        return Candidate(routes, self._model.predict_value(routes) / (1 + price), max_ready_s)

    def find_routes(self, arrangement: Arrangement, limit_scale: float = 1.0) -> Candidate | None:
        """`limit_scale` shifts the limits on the decode stages, to try the plans between them."""
        decode_routes = self._find_decode_routes(arrangement, limit_scale)
        candidates = [self.evaluate_routes(Routes(stages)) for stages in decode_routes]
        if decode_routes and self._constraints.allows_prompt_route:
            current = self._snapshot.routes.decode
            if current and current not in decode_routes and self.evaluate_routes(Routes(current)):
                decode_routes.append(current)
            candidates += map(self.evaluate_routes, self._add_prompts(decode_routes, arrangement))
        return max(filter(None, candidates), key=lambda candidate: candidate.value, default=None)

    def _list_stages(self, node: str) -> _NodeStages | None:
        snapshot, model, constraints = self._snapshot, self._model, self._constraints
        is_retained = snapshot.create_mask(constraints.retained_layers.get(node, ()))
        memory_bytes = snapshot.view.nodes[node].memory_bytes
        free_bytes = memory_bytes - float(constraints.layer_bytes[is_retained].sum())
        byte_sums = _sum_prefixes(constraints.layer_bytes * ~is_retained)
        max_length = min(int(memory_bytes // constraints.layer_bytes.min()), snapshot.layer_count)
        lengths = np.arange(1, max_length + 1)[:, None]
        ends = np.arange(snapshot.layer_count + 1)
        starts = np.maximum(ends - lengths, 0)
        is_excluded = constraints.ready_s[node] == np.inf
        excluded_sums = _sum_prefixes(is_excluded.astype(np.float64))
        ready_sums = _sum_prefixes(np.where(is_excluded, 0.0, constraints.ready_s[node]))
        is_feasible = (
            (ends >= lengths)
            & (excluded_sums == excluded_sums[starts])
            & (byte_sums - byte_sums[starts] <= free_bytes)
            & (ready_sums - ready_sums[starts] <= constraints.max_ready_s)
        )
        if not is_feasible.any():
            return None
        feasible_ends = np.flatnonzero(is_feasible.any(axis=0))
        rows = slice(0, np.flatnonzero(is_feasible.any(axis=1))[-1] + 1)
        columns = slice(feasible_ends[0], feasible_ends[-1] + 1)
        starts, lengths = starts[rows, columns], lengths[rows]

        def sum_stages(prefix_sums: FloatArray) -> FloatArray:
            sums: FloatArray = prefix_sums[columns] - prefix_sums[starts]
            return sums

        factors = sum_stages(np.array(model.factor_sums)) * model.node_factors[node]
        link_factors = model.get_link_factor(node) * (1 + lengths * model.replication_ratio)
        ready_s = sum_stages(ready_sums)
        prices = []
        for current in self._current_layers:
            is_owned = snapshot.create_mask(current.get(node, ()))
            move_prices = np.where(is_owned, 0.0, self._move_price * bool(current))
            copy_prices = constraints.copy_price_per_s * ready_s
            prices.append(copy_prices + sum_stages(_sum_prefixes(move_prices)))
        decode_prices, prompt_prices = prices
        latency_s = model.get_overhead_s(node) + model.hop_token_s[node] * model.microbatch_tokens
        decode_prices += self._factor_price * factors + self._latency_price * latency_s
        factors = np.maximum(factors, link_factors * (lengths < snapshot.layer_count))
        factors[~is_feasible[rows, columns]] = np.inf
        prompt_prices += self._move_price / 8 * model.node_factors[node] * lengths
        return _NodeStages(
            columns.start,
            starts,
            factors,
            ready_s,
            decode_prices,
            prompt_prices,
            byte_sums,
            free_bytes,
        )

    def _sort_nodes(self, positions: Mapping[str, float]) -> list[tuple[str, _NodeStages]]:
        return sorted(self._nodes.items(), key=lambda item: (positions[item[0]], item[0]))

    def _find_decode_routes(self, arrangement: Arrangement, limit_scale: float) -> list[Stages]:
        """For each limit on the slowest stage, return the route with the least latency."""
        layer_count = self._snapshot.layer_count
        tables = [
            StageTable(node, stages.first_end, stages.starts, stages.factors[None] / share)
            for node, stages in self._sort_nodes(arrangement.decode_positions)
            if (share := arrangement.decode_shares.get(node, 1.0))
        ]
        bottleneck = minimize_maximum(tables, layer_count)[0]
        if bottleneck == np.inf:
            return []
        limits = bottleneck * DECODE_LIMIT_RATIOS[:, None, None] * (1 + 1e-9)
        limits[1:] *= limit_scale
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
        tables = self._tabulate_prompt_stages(decode_routes, arrangement)
        bottlenecks = minimize_maximum(tables, layer_count).tolist()
        feasible = [index for index, factor in enumerate(bottlenecks) if factor < np.inf]
        feasible.sort(key=lambda i: -model.predict_value(Routes(decode_routes[i]), bottlenecks[i]))
        last_index = len(decode_routes) - 1
        is_current = decode_routes[-1] == self._snapshot.routes.decode and last_index in feasible
        for index in dict.fromkeys(feasible[:FINALIST_COUNT] + [last_index] * is_current):
            limits = bottlenecks[index] * PROMPT_LIMIT_RATIOS[:, None, None] * (1 + 1e-9)
            decoders = {stage.node for stage in decode_routes[index]}
            priced_tables = []
            for table in tables:
                prices = self._nodes[table.node].prompt_prices
                if table.node in decoders:
                    prices = prices + self._latency_price * model.get_blocking_s(table.node)
                is_allowed = table.values[index] <= limits
                priced_tables.append(table._replace(values=np.where(is_allowed, prices, np.inf)))
            for stages in minimize_sum(priced_tables, layer_count):
                yield Routes(decode_routes[index], stages)

    def _tabulate_prompt_stages(
        self, decode_routes: list[Stages], arrangement: Arrangement
    ) -> list[StageTable]:
        """Return each stage's factor over the share of its node that a decode route leaves."""
        model, constraints = self._model, self._constraints
        rows: dict[str, list[tuple[float, ...]]] = {
            node: [(-np.inf, np.inf, 0.0, 0.0, 0.0, 1.0)] * len(decode_routes)
            for node in self._nodes
        }
        for index, route in enumerate(decode_routes):
            decode_share = model.predict_routes(Routes(route)).decode_share
            for stage in route:
                stages = self._nodes[stage.node]
                cell = (len(stage.layers) - 1, stage.end_layer - stages.first_end)
                is_listed = cell[0] < len(stages.starts) and 0 <= cell[1] < stages.starts.shape[1]
                rows[stage.node][index] = (
                    stage.start_layer,
                    stage.end_layer,
                    stages.byte_sums.item(stage.start_layer),
                    stages.byte_sums.item(stage.end_layer),
                    stages.ready_s.item(cell) if is_listed else 0.0,
                    model.get_free_share(model.get_stage_factor(stage), decode_share),
                )
        tables = []
        for node, stages in self._sort_nodes(arrangement.prompt_positions):
            start, end, low, high, ready_s, share = np.array(rows[node]).T[:, :, None, None]
            first, last = stages.byte_sums[stages.starts], stages.byte_sums[stages.first_end :]
            last = last[: stages.starts.shape[1]]
            # The union of two ranges is the smaller of their sum and their hull.
            union_bytes = np.minimum(
                last - first + (high - low), np.maximum(last, high) - np.minimum(first, low)
            )
            is_feasible = union_bytes <= stages.free_bytes
            is_feasible &= stages.ready_s <= constraints.max_ready_s - ready_s
            # Only a node whose layers are contiguous can shift its stages in a failover.
            ends = stages.first_end + np.arange(stages.starts.shape[1])
            has_gap = (stages.starts > end) | (ends < start)
            is_feasible &= ~has_gap | (stages.ready_s + ready_s == 0) | constraints.is_immediate
            values = np.where(is_feasible, stages.factors / share, np.inf)
            tables.append(StageTable(node, stages.first_end, stages.starts, values))
        return tables
