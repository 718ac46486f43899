"""Predicts the throughput of any routes from a snapshot of the estimates and the load."""

from __future__ import annotations

import math
from dataclasses import dataclass, replace
from functools import cached_property
from itertools import accumulate, pairwise
from typing import NamedTuple

from layerpool.planner.interface import PipelineTiming
from layerpool.planner.parameters import PlannerParameters
from layerpool.protocol.measurements import LayerCost
from layerpool.protocol.plans import Stage

Stages = tuple[Stage, ...]

# Node speeds are compared on this microbatch.
MICROBATCH_TOKEN_COUNT = 32
ATTENDED_TOKEN_COUNT = 700  # per token

EXACT_MICROBATCH_COUNT = 4

MIN_HOP_OVERHEAD_S = 0.001
"""The scheduler starts from this latency, and measures the rest."""


class Routes(NamedTuple):
    decode: Stages = ()
    prompt: Stages = ()

    def get_layers(self) -> dict[str, frozenset[int]]:
        """Return the layers that each node owns on either route."""
        layers: dict[str, frozenset[int]] = {}
        for stage in (*self.decode, *self.prompt):
            layers[stage.node] = layers.get(stage.node, frozenset()).union(stage.layers)
        return layers

    def describe(self) -> str:
        return "; prompts on ".join(
            " ".join(f"{s.node}:{s.start_layer}-{s.end_layer - 1}" for s in stages)
            for stages in self
            if stages
        )


class Load(NamedTuple):
    stream_count: float  # at least 1
    prompt_ratio: float  # prompt tokens per generated token
    context_tokens: float  # that a token attends to


class Prediction(NamedTuple):
    generated_per_s: float
    offloaded_per_s: float  # prompt tokens on the prompt route
    prompt_capacity_per_s: float
    decode_share: float  # of a node's time that decodes take, per unit of its stage factor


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
    def factor_sums(self) -> list[float]:
        return [0.0, *accumulate(self.layer_factors)]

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
        return min(self.parameters.throttle_stall_s, layer_s * self.factor_sums[-1] / 2)

    def get_compute_factor(self, stage: Stage) -> float:
        layer_sum = self.factor_sums[stage.end_layer] - self.factor_sums[stage.start_layer]
        return layer_sum * self.node_factors.get(stage.node, 1.0)

    def get_link_factor(self, node: str) -> float:
        """Return the stage factor that limits a route as much as the activations on the link."""
        token_s = self.token_s + self.cost.batch_s / self.microbatch_tokens
        return self.hop_token_s[node] / self.parameters.link_share / token_s

    def get_stage_factor(self, stage: Stage) -> float:
        """Return the factor of the stage's computation, or of its link if that is slower."""
        layer_count = stage.end_layer - stage.start_layer
        if layer_count == len(self.layer_factors):
            return self.get_compute_factor(stage)
        link_factor = self.get_link_factor(stage.node) * (1 + layer_count * self.replication_ratio)
        return max(self.get_compute_factor(stage), link_factor)

    def get_overhead_s(self, node: str) -> float:
        """Return the latency that a decode stage on `node` adds, whatever its size."""
        is_degraded = node in self.degraded_nodes
        network_s = self.parameters.hop_round_trip_ratio * self.round_trip_s
        return self.parameters.hop_overhead_s + network_s + self.stall_s * is_degraded

    def get_blocking_s(self, node: str) -> float:
        """Return the mean wait of a decode for the layer of a prompt that `node` is computing."""
        chunk_s = self.prompt_token_s * self.parameters.prompt_chunk_tokens
        return chunk_s * self.node_factors[node] / 2

    def get_free_share(self, stage_factor: float, decode_share: float) -> float:
        """Return the share of a node's time that its decode stage leaves for prompts."""
        return max(1 - stage_factor * decode_share / self.parameters.shared_decode_share, 0.03)

    def get_timing(self, stages: Stages) -> PipelineTiming:
        factors = [self.get_compute_factor(stage) for stage in stages]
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
        decode_share = self.predict_routes(routes).decode_share
        factors = {stage.node: self.get_stage_factor(stage) for stage in routes.decode}
        times = [
            self.get_compute_factor(stage)
            / self.get_free_share(factors.get(stage.node, 0.0), decode_share)
            for stage in routes.prompt
        ]
        timing = self.get_timing(routes.prompt)
        return replace(timing, bottleneck_factor=max(times), total_factor=sum(times))

    def predict_routes(self, routes: Routes, prompt_factor: float | None = None) -> Prediction:
        """The decode route carries the prompts that exceed the capacity of the prompt route.

        `prompt_factor` stands for a prompt route by its slowest stage over its free share.
        """
        stream_count, batch_s = self.load.stream_count, max(self.cost.batch_s, 1e-9)
        factors = {stage.node: self.get_stage_factor(stage) for stage in routes.decode}
        shared_nodes = [stage.node for stage in routes.prompt if stage.node in factors]
        shared_factors = (factors[n] / self.parameters.shared_decode_share for n in shared_nodes)
        bottleneck = max([*factors.values(), *shared_factors])
        total = sum(map(self.get_compute_factor, routes.decode))
        wire_s = sum(map(max, pairwise(map(self.hop_token_s.__getitem__, factors))))
        fixed_s = total * batch_s + sum(map(self.get_overhead_s, factors))
        fixed_s += sum(map(self.get_blocking_s, shared_nodes))

        def predict_cycle_s(token_count: float) -> float:
            # At the best microbatch count, the slowest stage is just saturated: its busy time
            # equals the latency of one microbatch, which is a quadratic equation.
            busy_s = bottleneck * self.token_s * token_count
            serial_s = (total * self.token_s + wire_s) * token_count
            root_s = math.sqrt((busy_s - fixed_s) ** 2 + 4 * bottleneck * batch_s * serial_s)
            cycle_s = (busy_s + fixed_s + root_s) / 2
            count = max((cycle_s - busy_s) / (bottleneck * batch_s), 1.0)
            whole_s = min(
                busy_s + math.ceil(count) * bottleneck * batch_s,
                fixed_s + serial_s / math.floor(count),
            )
            # On a long route, jitter hides that the count is a whole number.
            cycle_s += (whole_s - cycle_s) * min(EXACT_MICROBATCH_COUNT / count, 1.0) ** 2
            return max(cycle_s, fixed_s + serial_s / stream_count)

        decode_s = predict_cycle_s(stream_count)
        decode_share = min(stream_count * (batch_s + self.token_s) / decode_s, 1 / bottleneck)
        if routes.prompt:
            prompt_factor = max(
                self.get_stage_factor(stage)
                / self.get_free_share(factors.get(stage.node, 0.0), decode_share)
                for stage in routes.prompt
            )
        capacity = 1 / (prompt_factor * self.prompt_token_s) if prompt_factor else 0.0
        prompt_count = max(self.load.prompt_ratio * stream_count, 1e-6)  # per cycle
        slope_s = (predict_cycle_s(stream_count + prompt_count) - decode_s) / prompt_count
        carried_count = max(prompt_count - capacity * decode_s, 0.0) / (1 + capacity * slope_s)
        cycle_s = decode_s + slope_s * carried_count
        offloaded_per_s = (prompt_count - carried_count) / cycle_s
        return Prediction(stream_count / cycle_s, offloaded_per_s, capacity, decode_share)

    def predict_value(self, routes: Routes, prompt_factor: float | None = None) -> float:
        """Return the generated tokens per second, with a bonus for earlier first tokens.

        The bonus is negative for a prompt route that carries less than a quarter of the prompts.
        """
        prediction = self.predict_routes(routes, prompt_factor)
        if not prediction.prompt_capacity_per_s:
            return prediction.generated_per_s
        demand_per_s = prediction.generated_per_s * max(self.load.prompt_ratio, 0.1)
        capacity_ratio = prediction.prompt_capacity_per_s / demand_per_s
        bonus = self.parameters.prompt_capacity_bonus * (1 - 1.25 / (1 + capacity_ratio)) * 2
        return prediction.generated_per_s * (1 + bonus)
