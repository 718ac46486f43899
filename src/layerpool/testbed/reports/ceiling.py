"""The throughput of the best contiguous partition if layers moved for free.

It is computed from the scenario's costs, independently of the planner. With m equal microbatches in
a pipeline, one token for every stream takes the longer of m passes through the slowest stage or
link, and one pass through all of them.
"""

from __future__ import annotations

import random
from bisect import bisect_left, bisect_right
from collections.abc import Mapping, Sequence
from itertools import accumulate, pairwise
from typing import NamedTuple

import numpy as np

from layerpool.testbed.load.workload import Workload
from layerpool.testbed.scenario import Scenario

TCP_PAYLOAD_FRACTION = 0.94
PIPELINE_NODE_COUNTS = (8, 12, 24)
LENGTH_SAMPLE_COUNT = 50_000
ORDER_COUNT = 24
STAGE_TIME_RANGE = 1.6  # longer stages than the minimum can win by needing fewer hops
OPEN_LOOP_UTILIZATION = 0.9
MAX_OPEN_LOOP_STREAM_COUNT = 1024


class _Node(NamedTuple):
    speed: float
    memory_bytes: float
    link_bytes_per_ms: float


class Ceiling:
    def __init__(self, scenario: Scenario) -> None:
        self._scenario = scenario
        model = scenario.model
        workload = Workload(scenario.load, model.max_context_tokens, 1, 0)
        generator = workload.create_generator("ceiling")
        lengths = [workload.draw_lengths(generator) for _ in range(LENGTH_SAMPLE_COUNT)]
        prompt, output = np.array(lengths, float).T
        total = prompt + output
        self._mean_output_tokens = float(output.mean())
        self._tokens_per_output_token = float(total.sum() / output.sum())
        self.mean_cached_tokens = float(np.average(prompt + output / 2, weights=output))
        attended_tokens = float(np.average(total / 2, weights=total))
        self._token_ms = model.token_cost_ms + model.context_cost_ms * attended_tokens / 1000
        factors = [model.layer_cost_factors.get(str(i), 1.0) for i in range(model.layer_count)]
        self._cost_sums = list(accumulate(factors, initial=0.0))

    def compute_tokens_per_s(self, speed_factors: Mapping[str, float], stream_count: int) -> float:
        """Return 0 if the model and the caches do not fit."""
        nodes = [
            _Node(speed, node.memory_gb * 1e9, (node.link_mbit_s or 0) * 125 * TCP_PAYLOAD_FRACTION)
            for node in self._scenario.expand_nodes()
            if (speed := node.speed * speed_factors.get(node.name, node.online)) > 0
        ]
        nodes.sort(key=lambda node: -node.speed)
        counts = {1, *(len(nodes) // size for size in PIPELINE_NODE_COUNTS)} - {0}
        if self._scenario.pool.pipeline_count:
            counts = {self._scenario.pool.pipeline_count}
        subsets = [
            [node for node in nodes if node.link_bytes_per_ms >= rate]
            for rate in {node.link_bytes_per_ms for node in nodes}
        ]
        rates = (
            self._compute_pool_rate(s, count, stream_count) for s in subsets for count in counts
        )
        return max(rates, default=0.0)

    def estimate_stream_count(self) -> int:
        """Return the number of concurrent streams; in an open loop, by Little's law."""
        load = self._scenario.load
        if load.concurrency:
            return load.concurrency
        demand = (load.requests_per_hour or 0) / 3600 * self._mean_output_tokens

        def is_sufficient(stream_count: int) -> bool:
            rate = self.compute_tokens_per_s({}, stream_count)
            return not rate or rate * OPEN_LOOP_UTILIZATION >= demand

        return 1 + bisect_left(range(1, MAX_OPEN_LOOP_STREAM_COUNT), True, key=is_sufficient)

    def _compute_pool_rate(
        self, nodes: list[_Node], pipeline_count: int, stream_count: int
    ) -> float:
        streams_per_speed = stream_count / sum(node.speed for node in nodes)
        groups = [nodes[index::pipeline_count] for index in range(pipeline_count)]
        rates = [
            self._compute_pipeline_rate(
                group, streams_per_speed * sum(node.speed for node in group)
            )
            for group in groups
        ]
        return sum(rates) if all(rates) else 0.0

    def _compute_pipeline_rate(self, nodes: list[_Node], stream_count: float) -> float:
        model, cost_sums = self._scenario.model, self._cost_sums
        cache_bytes = stream_count * self.mean_cached_tokens * model.cache_bytes_per_token
        layer_bytes = model.layer_weight_bytes + cache_bytes
        orders = [nodes]
        if model.layer_cost_factors:
            generator = random.Random(0)
            orders += [generator.sample(nodes, len(nodes)) for _ in range(ORDER_COUNT)]
        range_costs = np.unique(np.subtract.outer(cost_sums, cost_sums).round(9))
        limits = np.unique(np.outer(range_costs[range_costs > 0], [1 / n.speed for n in nodes]))
        best_rate, max_limit = 0.0, np.inf
        for limit in limits.tolist():
            if limit > max_limit:
                break
            for order in orders:
                if stages := self._split_layers(order, limit, layer_bytes):
                    max_limit = min(max_limit, limit * STAGE_TIME_RANGE)
                    best_rate = max(best_rate, self._compute_partition_rate(stages, stream_count))
        return best_rate

    def _split_layers(
        self, nodes: list[_Node], limit: float, layer_bytes: float
    ) -> list[tuple[_Node, float]]:
        """Return each stage's node and time in layer units, up to `limit`; empty if infeasible."""
        cost_sums, stages, start = self._cost_sums, [], 0
        for node in nodes:
            end = bisect_right(cost_sums, cost_sums[start] + limit * node.speed + 1e-6) - 1
            end = min(end, start + int(node.memory_bytes / layer_bytes))
            if end > start:
                stages.append((node, (cost_sums[end] - cost_sums[start]) / node.speed))
                start = end
        return stages if start == len(cost_sums) - 1 else []

    def _compute_partition_rate(
        self, stages: Sequence[tuple[_Node, float]], stream_count: float
    ) -> float:
        model = self._scenario.model
        stage_units = [units for _, units in stages]
        link_rates = [node.link_bytes_per_ms for node, _ in stages]
        hop_ms = [model.activation_bytes / min(pair) for pair in pairwise(link_rates)] or [0.0]
        counts = np.arange(1, max(1, min(int(stream_count), 3 * len(stages))) + 1)
        token_counts = stream_count * self._tokens_per_output_token / counts
        unit_ms = model.batch_cost_ms + self._token_ms * token_counts
        bottleneck_ms = np.maximum(unit_ms * max(stage_units), token_counts * max(hop_ms))
        latency_ms = unit_ms * sum(stage_units) + token_counts * sum(hop_ms)
        cycle_ms = float(np.maximum(counts * bottleneck_ms, latency_ms).min())
        return 1000 * stream_count / max(cycle_ms, 1e-6)
