"""Predicts the throughput of any routes from a snapshot of the estimates and the load."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import cached_property
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from layerpool.planner.interface import PipelineTiming
from layerpool.planner.parameters import PlannerParameters
from layerpool.planner.plan_batch import (
    FloatArray,
    IntArray,
    PlanBatch,
    Routes,
    Stages,
    create_plan_batch,
)
from layerpool.protocol.measurements import LayerCost

# Node speeds are compared on this microbatch.
MICROBATCH_TOKEN_COUNT = 32
ATTENDED_TOKEN_COUNT = 700  # per token

EXACT_MICROBATCH_COUNT = 4
MIN_FREE_SHARE = 0.03
MIN_FACTOR = 1e-9

MIN_HOP_OVERHEAD_S = 0.001
"""The scheduler starts from this latency, and measures the rest."""


class Load(NamedTuple):
    stream_count: float  # at least 1
    prompt_ratio: float  # prompt tokens per generated token
    context_tokens: float  # that a token attends to


class Prediction(NamedTuple):
    """Each array is indexed by plan."""

    generated_per_s: FloatArray
    offloaded_per_s: FloatArray  # prompt tokens on the prompt route
    prompt_capacity_per_s: FloatArray
    free_shares: FloatArray  # `[node, plan]`: of the node's time, what its decodes leave


class NodeCosts(NamedTuple):
    """Each array is indexed `[node, 1]`."""

    factors: FloatArray  # on the time of a layer
    hop_token_s: FloatArray
    link_factors: FloatArray  # the stage factor that limits a route as much as its activations do
    overhead_s: FloatArray  # latency that a decode stage adds, whatever its size
    blocking_s: FloatArray  # mean wait of a decode for the layer of a prompt that is running


def predict_nominal_duration_s(cost: LayerCost) -> float:
    """Return the time of one layer for the nominal microbatch; always positive."""
    attended_token_count = MICROBATCH_TOKEN_COUNT * ATTENDED_TOKEN_COUNT
    return max(cost.predict_duration_s(MICROBATCH_TOKEN_COUNT, attended_token_count), 1e-7)


def scale_cost(cost: LayerCost, factor: float) -> LayerCost:
    return LayerCost(cost.batch_s * factor, cost.token_s * factor, cost.context_s * factor)


@dataclass(frozen=True)
class CostModel:
    """Layer `l` on node `n` takes `cost * layer_factors[l] * node_factors[n]`."""

    parameters: PlannerParameters
    cost: LayerCost
    load: Load
    layer_factors: tuple[float, ...]
    node_factors: dict[str, float]
    hop_token_s: dict[str, float]  # time of one token's activations on the node's link
    replication_ratio: float  # bytes of one replicated cache entry per byte of activations
    degraded_nodes: frozenset[str] = frozenset()
    round_trip_s: float = 0.0  # typical, between workers

    @cached_property
    def nodes(self) -> list[str]:
        """In the order of the arrays."""
        return list(self.node_factors)

    @cached_property
    def factor_sums(self) -> FloatArray:
        return np.cumsum([0.0, *self.layer_factors])

    @cached_property
    def token_s(self) -> float:
        return max(self.cost.token_s + self.cost.context_s * self.load.context_tokens, 1e-9)

    @cached_property
    def prompt_token_s(self) -> float:
        """Of one layer on the prompt route, with the token's share of the fixed cost."""
        token_s = self.token_s + self.cost.batch_s / self.parameters.prompt_chunk_tokens
        # Few streams tolerate only a short queue of prompts, which leaves the route idle at times.
        queue_length = 3 + self.parameters.queue_tolerance * self.load.stream_count
        return token_s / min(1 - 1 / queue_length, self.parameters.max_utilization)

    @cached_property
    def microbatch_tokens(self) -> float:
        """Of a typical microbatch on the decode route."""
        return max(self.load.stream_count / (len(self.node_factors) / 2 + 1), 1.0)

    @cached_property
    def stall_s(self) -> float:
        """The latency that a throttled stage adds. A short cycle meets a stall only at times."""
        layer_s = self.cost.batch_s + self.token_s * self.microbatch_tokens
        return min(self.parameters.throttle_stall_s, layer_s * sum(self.layer_factors) / 2)

    @cached_property
    def node_costs(self) -> NodeCosts:
        parameters, nodes = self.parameters, self.nodes
        factors = np.array([self.node_factors[node] for node in nodes])[:, None]
        hop_token_s = np.array([self.hop_token_s[node] for node in nodes])[:, None]
        is_degraded = np.array([node in self.degraded_nodes for node in nodes])[:, None]
        token_s = self.token_s + self.cost.batch_s / self.microbatch_tokens
        hop_s = parameters.hop_overhead_s + parameters.hop_round_trip_ratio * self.round_trip_s
        return NodeCosts(
            factors,
            hop_token_s,
            hop_token_s / parameters.link_share / token_s,
            hop_s + self.stall_s * is_degraded,
            factors * self.prompt_token_s * parameters.prompt_chunk_tokens / 2,
        )

    def create_batch(self, plans: Sequence[Routes]) -> PlanBatch:
        return create_plan_batch(self.nodes, plans)

    def get_compute_factors(self, stages: Stages) -> list[float]:
        return [
            sum(self.layer_factors[s.start_layer : s.end_layer]) * self.node_factors.get(s.node, 1)
            for s in stages
        ]

    def get_link_loads(self, lengths: IntArray) -> FloatArray:
        """Return the activations and entries that stages of `lengths` send, in activations."""
        has_hop = (lengths > 0) & (lengths < len(self.layer_factors))
        return (1 + lengths * self.replication_ratio) * has_hop

    def get_timing(self, stages: Stages) -> PipelineTiming:
        factors = self.get_compute_factors(stages)
        links = [self.hop_token_s.get(stage.node, 0.0) for stage in stages]
        hops = [max(pair) for pair in pairwise(links)]
        degraded_count = sum(stage.node in self.degraded_nodes for stage in stages)
        return PipelineTiming(
            cost=self.cost,
            bottleneck_factor=max(factors, default=1.0),
            total_factor=sum(factors) or 1.0,
            slowest_hop_token_s=max(hops, default=0.0),
            total_hop_token_s=sum(hops),
            hop_overhead_s=MIN_HOP_OVERHEAD_S * (len(stages) + 1) + self.stall_s * degraded_count,
            stage_factors=tuple(zip(stages, factors, strict=True)),
        )

    def get_prompt_timing(self, routes: Routes) -> PipelineTiming:
        """Return the timing of the prompt route in the time that the decodes leave."""
        shares = self.predict_routes(routes).free_shares
        factors = self.get_compute_factors(routes.prompt)
        times = [
            factor / shares.item(self.nodes.index(stage.node))
            for factor, stage in zip(factors, routes.prompt, strict=True)
        ]
        timing = self.get_timing(routes.prompt)
        return replace(timing, bottleneck_factor=max(times), total_factor=sum(times))

    def predict_routes(self, routes: Routes) -> Prediction:
        return self.predict_batch(self.create_batch([routes]))

    def predict_value(self, routes: Routes) -> float:
        return self.get_values(self.predict_routes(routes)).item()

    def predict_batch(
        self, batch: PlanBatch, prompt_factors: FloatArray | None = None
    ) -> Prediction:
        """The decode route carries the prompts that exceed the capacity of the prompt route.

        `prompt_factors` stand for prompt routes by their slowest stages over their free shares.
        """
        costs, stream_count = self.node_costs, self.load.stream_count
        batch_s, token_s = max(self.cost.batch_s, 1e-9), self.token_s
        shared_share = self.parameters.shared_decode_share
        computed = (self.factor_sums[batch.ends] - self.factor_sums[batch.starts]) * costs.factors
        factors = np.maximum(computed, costs.link_factors * self.get_link_loads(batch.lengths))
        is_decoding, is_shared = batch.has_stage[0], batch.has_stage.all(axis=0)
        bottleneck = self._get_bottlenecks(factors[0] / np.where(is_shared, shared_share, 1.0))
        total = computed[0].sum(axis=0)
        # A hop takes the time of its slower end, so a slow link counts twice.
        fastest_s = np.where(is_decoding, costs.hop_token_s, costs.hop_token_s.max()).min(axis=0)
        wire_s = ((2 * costs.hop_token_s - fastest_s) * is_decoding).sum(axis=0) - fastest_s
        fixed_s = (costs.overhead_s * is_decoding + costs.blocking_s * is_shared).sum(axis=0)
        fixed_s += total * batch_s

        # At the best microbatch count, the slowest stage is just saturated: its busy time equals
        # the latency of one microbatch, which is a quadratic equation. The rows are without
        # prompts, and with all of them.
        prompt_count = max(self.load.prompt_ratio * stream_count, 1e-6)  # per cycle
        token_counts = np.array([[stream_count], [stream_count + prompt_count]])
        step_s = bottleneck * batch_s
        busy_s = bottleneck * token_s * token_counts
        serial_s = (total * token_s + wire_s) * token_counts
        cycles_s = (busy_s + fixed_s + np.sqrt((busy_s - fixed_s) ** 2 + 4 * step_s * serial_s)) / 2
        counts = np.maximum((cycles_s - busy_s) / step_s, 1.0)
        whole_s = np.minimum(
            busy_s + np.ceil(counts) * step_s, fixed_s + serial_s / np.floor(counts)
        )
        # On a long route, jitter hides that the count is a whole number.
        cycles_s += (whole_s - cycles_s) * np.minimum(EXACT_MICROBATCH_COUNT / counts, 1.0) ** 2
        decode_s, mixed_s = np.maximum(cycles_s, fixed_s + serial_s / stream_count)

        decode_share = np.minimum(stream_count * (batch_s + token_s) / decode_s, 1 / bottleneck)
        free_shares = np.maximum(1 - factors[0] * (decode_share / shared_share), MIN_FREE_SHARE)
        if prompt_factors is None:
            prompt_factors = self._get_bottlenecks(factors[1] / free_shares)
        has_prompt_route = prompt_factors > MIN_FACTOR
        capacity = has_prompt_route / (prompt_factors * self.prompt_token_s)
        slope_s = (mixed_s - decode_s) / prompt_count
        carried_count = np.maximum(prompt_count - capacity * decode_s, 0) / (1 + capacity * slope_s)
        cycle_s = decode_s + slope_s * carried_count
        offloaded_per_s = (prompt_count - carried_count) / cycle_s
        return Prediction(stream_count / cycle_s, offloaded_per_s, capacity, free_shares)

    def get_values(self, prediction: Prediction) -> FloatArray:
        """Return the generated tokens per second, with a bonus for earlier first tokens.

        The bonus is negative for a prompt route that carries less than a quarter of the prompts.
        """
        demand_per_s = prediction.generated_per_s * max(self.load.prompt_ratio, 0.1)
        capacity_ratio = prediction.prompt_capacity_per_s / demand_per_s
        bonus = self.parameters.prompt_capacity_bonus * (1 - 1.25 / (1 + capacity_ratio)) * 2
        return prediction.generated_per_s * (1 + bonus * (capacity_ratio > 0))

    def _get_bottlenecks(self, factors: FloatArray) -> FloatArray:
        """Return a little more than the largest factor, if others are close to it.

        With jitter, each of those is the slowest at times. This also guides the search.
        """
        largest = np.maximum(factors.max(axis=0), MIN_FACTOR)
        powers = factors / largest
        for _ in range(4):
            powers *= powers
        norms = np.maximum(powers.sum(axis=0), 1.0) ** (1 / 16)
        bottlenecks: FloatArray = largest * (1 + self.parameters.contention_ratio * (norms - 1))
        return bottlenecks
