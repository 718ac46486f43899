"""Predicts the token gap of any partition from a snapshot of the estimates."""

from __future__ import annotations

import math
from dataclasses import dataclass
from functools import cached_property
from itertools import accumulate, pairwise

from layerpool.planner.interface import PipelineTiming
from layerpool.protocol.measurements import LayerCost
from layerpool.protocol.plans import Stage

Stages = tuple[Stage, ...]

# Plans are compared at a nominal peak load, so that they do not follow the actual load.
MICROBATCH_TOKEN_COUNT = 32  # per node and cycle, decode and prefill together
ATTENDED_TOKEN_COUNT = 700  # per token
HOP_OVERHEAD_S = 0.001
# Once its share is spent, a throttled node is descheduled until the next 100 ms period. That delays
# its reception of a microbatch and its computation.
DEGRADED_STALL_S = 0.12


def predict_nominal_duration_s(cost: LayerCost) -> float:
    """Return the time of one layer for the nominal microbatch; always positive."""
    attended_token_count = MICROBATCH_TOKEN_COUNT * ATTENDED_TOKEN_COUNT
    return max(cost.predict_duration_s(MICROBATCH_TOKEN_COUNT, attended_token_count), 1e-7)


def scale_cost(cost: LayerCost, factor: float) -> LayerCost:
    return LayerCost(cost.batch_s * factor, cost.token_s * factor, cost.context_s * factor)


@dataclass(frozen=True)
class CostModel:
    """Layer `l` on node `n` takes `cost * layer_factors[l] * node_factors[n]`."""

    cost: LayerCost
    layer_factors: tuple[float, ...]
    node_factors: dict[str, float]
    hop_token_s: dict[str, float]  # time of one token's activations on the node's link
    degraded_nodes: frozenset[str] = frozenset()

    @cached_property
    def factor_sums(self) -> list[float]:
        return [0.0, *accumulate(self.layer_factors)]

    @cached_property
    def microbatch_count(self) -> int:
        """The nominal count: one for each node that can own a layer."""
        return max(1, min(len(self.node_factors), len(self.layer_factors)))

    @property
    def peak_token_count(self) -> int:
        return MICROBATCH_TOKEN_COUNT * self.microbatch_count

    def get_stage_factor(self, stage: Stage) -> float:
        layer_sum = self.factor_sums[stage.end_layer] - self.factor_sums[stage.start_layer]
        return layer_sum * self.node_factors.get(stage.node, 1.0)

    def get_overhead_s(self, node: str) -> float:
        """Return the latency that a stage on `node` adds, whatever its size."""
        return HOP_OVERHEAD_S + DEGRADED_STALL_S * (node in self.degraded_nodes)

    def get_timing(self, stages: Stages) -> PipelineTiming:
        factors = [self.get_stage_factor(stage) for stage in stages]
        links = [self.hop_token_s.get(stage.node, 0.0) for stage in stages]
        hops = [max(pair) for pair in pairwise(links)]
        return PipelineTiming(
            cost=self.cost,
            bottleneck_factor=max(factors, default=1.0),
            total_factor=sum(factors) or 1.0,
            slowest_hop_token_s=max(hops, default=0.0),
            total_hop_token_s=sum(hops),
            hop_overhead_s=HOP_OVERHEAD_S + sum(self.get_overhead_s(s.node) for s in stages),
        )

    def predict_cycle_s(self, stages: Stages) -> float:
        """Return the token gap at peak load and the best real-valued microbatch count.

        At that count the slowest stage is just saturated: both arguments of the maximum in
        `PipelineTiming.predict_cycle_s` are equal, which is a quadratic equation.
        """
        timing = self.get_timing(stages)
        token_count, batch_s = self.peak_token_count, self.cost.batch_s
        work_s = self.cost.predict_duration_s(token_count, token_count * ATTENDED_TOKEN_COUNT)
        work_s -= batch_s
        bottleneck_s = timing.bottleneck_factor * work_s
        fixed_s = timing.total_factor * batch_s + timing.hop_overhead_s
        serial_s = timing.total_factor * work_s + token_count * timing.total_hop_token_s
        discriminant = (bottleneck_s - fixed_s) ** 2
        discriminant += 4 * timing.bottleneck_factor * batch_s * serial_s
        cycle_s = (bottleneck_s + fixed_s + math.sqrt(discriminant)) / 2
        return max(cycle_s, token_count * timing.slowest_hop_token_s)
