"""Predicts the throughput of plans from the estimates and the load.

A plan is an array of node indexes by `[route, layer]`. A batch of plans has one more axis in front.
A plan without a prompt route has its decode owners in both rows.
"""

from __future__ import annotations

from dataclasses import dataclass
from functools import cached_property
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from layerpool.models.interface import YIELD_INTERVAL_S, ModelManifest
from layerpool.planner.estimation.load import Load
from layerpool.planner.interface import PipelineTiming, Routes
from layerpool.planner.parameters import PlannerParameters
from layerpool.planner.topology import Topology
from layerpool.protocol.measurements import LayerCost
from layerpool.protocol.plans import create_stages

FloatArray = NDArray[np.float64]
BoolArray = NDArray[np.bool_]
IntArray = NDArray[np.int64]

MIN_PROMPT_LATENCY_SHARE = 0.5  # the scheduler uses fewer microbatches while prompts wait


class Prediction(NamedTuple):
    """The last axis is the plan."""

    cycle_s: FloatArray  # the time in which each stream generates one token
    smooth_cycle_s: FloatArray  # a longer time, which falls with the load of any busy node
    busy_s: FloatArray  # `[route, node, plan]`: of one cycle
    link_s: FloatArray  # `[outgoing or incoming, node, plan]`: without what standbys receive
    hop_overhead_s: FloatArray  # the decode route's latency in hops and behind prompt chunks
    uplink_s: FloatArray  # `[outgoing or incoming, switch, plan]`: with standbys on one switch
    compute_s: FloatArray  # the cycle if no link were a bottleneck


class NodeSums:
    """Sums values by `[plan, route, layer]` over the layers that each node owns."""

    def __init__(self, plans: IntArray, node_count: int) -> None:
        plan_count = len(plans)
        self._shape = (2, node_count, plan_count)
        self._size = 2 * node_count * plan_count
        rows = plans + np.array([[0], [node_count]])
        self._cells = (rows * plan_count + np.arange(plan_count)[:, None, None]).ravel()
        self._plan_shape = plans.shape

    def sum_values(self, values: FloatArray | BoolArray) -> FloatArray:
        """Return the sums by `[route, node, plan]`."""
        weights = np.broadcast_to(values, self._plan_shape).ravel()
        sums = np.bincount(self._cells, weights, self._size)
        return np.asarray(sums, np.float64).reshape(self._shape)


@dataclass(frozen=True)
class CostModel:
    """Layer `l` on node `n` takes `cost * layer_factors[route, l] * node_factors[n]`."""

    parameters: PlannerParameters
    manifest: ModelManifest
    cost: LayerCost
    load: Load
    layer_factors: FloatArray  # a replay's prompts skip the layers past the last lost one
    nodes: list[str]  # in the order of the arrays
    node_factors: FloatArray
    link_rates: FloatArray
    has_slow_port: BoolArray
    topology: Topology
    is_degraded: BoolArray
    round_trip_s: float
    standby_count: int  # that receive each cache entry
    replay_end_layer: int = 0

    @property
    def is_replay(self) -> bool:
        return self.replay_end_layer > 0

    @cached_property
    def token_s(self) -> float:
        return max(self.cost.token_s + self.cost.context_s * self.load.context_tokens, 1e-9)

    @cached_property
    def prompt_token_s(self) -> float:
        """Of one layer on the prompt route, with the token's share of the fixed cost."""
        return self.token_s + self.cost.batch_s / self.parameters.prompt_chunk_tokens

    @cached_property
    def entry_s(self) -> FloatArray:
        """By node: the time of its link for one layer's generated cache entries of one cycle."""
        return self.load.stream_count * self.manifest.cache_bytes_per_token / self.link_rates

    @cached_property
    def push_bytes(self) -> float:
        """That a standby of one layer receives in one cycle, from the owners on both routes."""
        token_count = self.load.stream_count * (1 + self.load.prompt_ratio)
        return token_count * self.manifest.cache_bytes_per_token

    @cached_property
    def hop_overhead_s(self) -> float:
        """The latency that each stage adds, whatever the size."""
        parameters = self.parameters
        return parameters.hop_overhead_s + parameters.hop_round_trip_ratio * self.round_trip_s

    @cached_property
    def stalls_s(self) -> FloatArray:
        """By node: for how long each of its decode stages waits for a throttle's next period."""
        # A stall is limited to half the route's compute time: short cycles often avoid it.
        layer_s = self.cost.batch_s + self.token_s * self.load.stream_count / len(self.nodes)
        stall_s = min(self.parameters.throttle_stall_s, layer_s * self.layer_factors[0].sum() / 2)
        return np.where(self.is_degraded, stall_s, 0.0)

    def encode_routes(self, routes: Routes) -> IntArray:
        """Return the plan of `routes`, with -1 for the layers of absent nodes."""
        indexes = {node: index for index, node in enumerate(self.nodes)}
        plan = np.full((2, self.manifest.layer_count), -1)
        for owners, stages in zip(
            plan, (routes.decode, routes.prompt or routes.decode), strict=True
        ):
            for stage in stages:
                owners[stage.start_layer : stage.end_layer] = indexes.get(stage.node, -1)
        return plan

    def decode_plan(self, plan: IntArray, has_prompt_route: bool) -> Routes:
        rows = plan[: 1 + has_prompt_route].tolist()
        return Routes(*(create_stages(self.nodes[index] for index in row) for row in rows))

    def predict_routes(self, routes: Routes) -> Prediction:
        """Return the prediction for one plan.

        All nodes of `routes` must be present. The result has no axis for the plan.
        """
        plans = self.encode_routes(routes)[None]
        sums = NodeSums(plans, len(self.nodes))
        prediction = self.predict_plans(plans, sums, bool(routes.prompt))
        return Prediction(*(values[..., 0] for values in prediction))

    def predict_plans(self, plans: IntArray, sums: NodeSums, has_prompt_route: bool) -> Prediction:
        """Return the predictions for `plans`.

        Arrays are indexed `[node, plan]`, after the route if they have one.
        """
        parameters, manifest, stream_count = self.parameters, self.manifest, self.load.stream_count
        token_count = stream_count * (1 + self.load.prompt_ratio)  # in one cycle
        decode_count = stream_count if has_prompt_route else token_count
        prompt_count = token_count - decode_count
        node_factors, link_rates = self.node_factors[:, None], self.link_rates[:, None]
        work = sums.sum_values(self.layer_factors) * node_factors
        is_first = np.ones(plans.shape, np.bool_)
        np.not_equal(plans[..., 1:], plans[..., :-1], out=is_first[..., 1:])
        stage_counts = sums.sum_values(is_first)

        # Activations cross the link at both ends of a stage. A cache entry goes to the standbys,
        # and from its prompt owner to its decode owner.
        token_shares = self.layer_factors / self.layer_factors[0]  # below 1 past a replay's end
        hop_s = sums.sum_values(is_first * token_shares)
        hop_s *= stage_counts.sum(axis=1, keepdims=True) > 1
        hop_s *= manifest.activation_bytes / link_rates
        entry_s = manifest.cache_bytes_per_token / link_rates
        remote_s = sums.sum_values((plans[:, :1] != plans[:, 1:]) * token_shares[1]) * entry_s
        outgoing_s = hop_s + sums.sum_values(token_shares) * entry_s * self.standby_count
        link_s = np.array(
            [
                outgoing_s[0] * decode_count + (outgoing_s[1] + remote_s[1]) * prompt_count,
                hop_s[0] * decode_count + (hop_s[1] + remote_s[0]) * prompt_count,
            ]
        )

        # With m microbatches, a node is busy for `m * step_s + busy_s`, and one microbatch has the
        # latency `fixed_s + serial_s / m`. At the best m, both are equal for the busiest node.
        step_s = work[0] * max(self.cost.batch_s, 1e-9)
        prompt_s = work[1] * (self.prompt_token_s * prompt_count)
        busy_s = work[0] * (self.token_s * decode_count) + prompt_s
        # The hop that leaves a slow port is as slow as the one that enters it.
        hops_s = hop_s[0] * (1 + self.has_slow_port[:, None])
        serial_s = (work[0] * self.token_s + hops_s).sum(axis=0) * decode_count
        # A decode waits until the prompt chunk that it finds running yields the thread.
        blocking_s = YIELD_INTERVAL_S / 2 * (prompt_s > 0)
        overhead_s = ((self.hop_overhead_s + blocking_s) * stage_counts[0]).sum(axis=0)
        fixed_s = step_s.sum(axis=0) + overhead_s + self.stalls_s @ stage_counts[0]
        cycles_s = (busy_s + fixed_s + np.sqrt((busy_s - fixed_s) ** 2 + 4 * step_s * serial_s)) / 2
        compute_s = cycles_s.max(axis=0)
        cycles_s = np.maximum(cycles_s, link_s.max(axis=0) / parameters.link_share)
        cycles_s = np.maximum(cycles_s, step_s + busy_s)  # m is at least 1
        uplink_s = self._predict_uplink_s(plans, token_shares * [[decode_count], [prompt_count]])
        cycles_s = np.concatenate([cycles_s, uplink_s.max(axis=0)])
        longest_s = np.maximum(cycles_s.max(axis=0), fixed_s + serial_s / stream_count)

        # With jitter, each nearly saturated node is the slowest at times.
        powers = cycles_s / longest_s
        for _ in range(3):
            powers *= powers
        smooth_norms = np.maximum(powers.sum(axis=0), 1.0) ** (1 / 8)
        norms = np.maximum((powers * powers).sum(axis=0), 1.0) ** (1 / 16)
        contentions = 1 + parameters.contention_ratio * (norms - 1)
        # Prompts fill the idle time that collisions cause.
        decode_shares = 1 - prompt_s / np.maximum(busy_s + step_s * len(self.nodes), 1e-12)
        collision_ratios = self._predict_collision_ratios(work[0], stage_counts[0], decode_shares)
        totals_s = longest_s * contentions * (1 + collision_ratios)
        totals_s += prompt_s.max(axis=0) * min(parameters.queued_prompt_count / stream_count, 1.0)
        # A prompt's last chunk passes each stage in the time that the decodes leave there.
        microbatch_counts = np.maximum(serial_s / (longest_s - fixed_s), 1)
        decode_s = microbatch_counts * step_s + busy_s - prompt_s
        shares = np.maximum(1 - decode_s / longest_s, MIN_PROMPT_LATENCY_SHARE)
        token_s = (work[1] * self.prompt_token_s / shares + hop_s[1]).sum(axis=0)
        totals_s += parameters.first_token_weight * parameters.prompt_chunk_tokens * token_s
        penalties = (
            parameters.decode_stage_penalty,
            parameters.prompt_stage_penalty * has_prompt_route,
        )
        totals_s *= 1 + np.dot(penalties, stage_counts.sum(axis=1))
        totals_s += parameters.uplink_penalty * (uplink_s.max(axis=0) ** 2).sum(axis=0) / longest_s

        return Prediction(
            totals_s,
            totals_s * smooth_norms / contentions,
            np.array([decode_s, prompt_s]),
            link_s,
            overhead_s,
            uplink_s,
            compute_s,
        )

    def _predict_uplink_s(self, plans: IntArray, token_counts: FloatArray) -> FloatArray:
        """Return the time for which one cycle of each plan uses each uplink.

        `token_counts` are those of one cycle, by `[route, layer]`.
        """
        topology, manifest = self.topology, self.manifest
        if not topology.has_uplinks:
            return np.zeros((2, 1, len(plans)))
        hop_bytes = token_counts[:, 1:] * manifest.activation_bytes
        entry_bytes = token_counts[1] * manifest.cache_bytes_per_token * (1 + self.standby_count)
        hop_s = topology.sum_uplink_s(plans[..., :-1], plans[..., 1:], hop_bytes)
        return hop_s + topology.sum_uplink_s(plans[:, 1], plans[:, 0], entry_bytes)

    def _predict_collision_ratios(
        self, work: FloatArray, stage_counts: FloatArray, decode_shares: FloatArray | float = 1.0
    ) -> FloatArray:
        """Return each plan's relative delay from nodes that have several stages.

        Microbatches at different stages of one node delay each other, although it has idle time.

        The first axis of both arrays is the node.
        """
        collisions: FloatArray = (
            (work * decode_shares) ** 2 * (1 - 1 / np.maximum(stage_counts, 1))
        ).sum(axis=0)
        collisions /= work.max(axis=0) * work.sum(axis=0)
        return self.parameters.collision_ratio * collisions

    def get_timings(self, routes: Routes, healthy_ratios: FloatArray) -> list[PipelineTiming]:
        """Return the timing of each route, as if the other route left its nodes all of their time.

        `healthy_ratios` has each node's time without its throttle, over its time with it.
        """
        prediction = self.predict_routes(routes)
        timings = []
        for route, stages in enumerate(filter(None, routes)):
            indexes = [self.nodes.index(stage.node) for stage in stages]
            factors = self.node_factors[indexes] * np.add.reduceat(
                self.layer_factors[route], [stage.start_layer for stage in stages]
            )
            links_s = self.manifest.activation_bytes / self.link_rates[indexes]
            hops_s = [max(pair) for pair in pairwise(links_s.tolist())]
            overhead_s = self.hop_overhead_s * len(stages) if route else prediction.hop_overhead_s
            node_factors = np.bincount(indexes, factors, len(self.nodes))
            if not route:
                node_factors *= np.where(self.is_degraded, self.parameters.throttle_margin, 1.0)
            healthy_factors = factors * healthy_ratios[indexes]
            collision_ratio = self._predict_collision_ratios(
                np.bincount(indexes, healthy_factors).astype(np.float64),
                np.bincount(indexes).astype(np.float64),
            )
            timings.append(
                PipelineTiming(
                    cost=self.cost,
                    bottleneck_factor=float(node_factors.max()),
                    total_factor=float(factors.sum()),
                    slowest_hop_token_s=max(hops_s, default=0.0),
                    total_hop_token_s=sum(hops_s),
                    hop_overhead_s=float(overhead_s),
                    stage_factors=tuple(zip(stages, factors.tolist(), strict=True)),
                    is_bottleneck_throttled=bool(self.is_degraded[node_factors.argmax()]),
                    throttle_wait_factor=float((factors - healthy_factors).sum()),
                    throttle_stall_s=self.parameters.throttle_stall_s,
                    collision_ratio=float(collision_ratio),
                )
            )
        return timings
