"""Inputs and outputs of the planner."""

from __future__ import annotations

from dataclasses import dataclass, field, replace
from typing import NamedTuple

from layerpool.protocol.measurements import LayerCost
from layerpool.protocol.plans import Holding, Stage

Stages = tuple[Stage, ...]
Holdings = dict[str, tuple[Holding, ...]]

MAX_GAP_LOSS_RATIO = 1.05  # of one microbatch, if a slowdown is no quota and delays every job


class Routes(NamedTuple):
    decode: Stages = ()
    prompt: Stages = ()  # empty if the decode route computes the prompts too

    def get_layers(self) -> dict[str, frozenset[int]]:
        """Return the layers that each node owns on either route."""
        layers: dict[str, frozenset[int]] = {}
        for stage in (*self.decode, *self.prompt):
            layers[stage.node] = layers.get(stage.node, frozenset()).union(stage.layers)
        return layers

    def describe(self) -> str:
        return "; prompts on ".join(
            " ".join(f"{stage.node}:{stage.start_layer}-{stage.end_layer - 1}" for stage in stages)
            for stages in self
            if stages
        )


@dataclass(frozen=True)
class NodeView:
    """A live member of a pipeline."""

    name: str
    memory_bytes: int  # for weights and cache
    link_bytes_per_s: float  # measured; 0 until the first measurement
    is_leaving: bool  # drained, paused or promised to another pipeline
    loaded_layers: frozenset[int]  # weights in memory
    disk_layers: frozenset[int]  # weights on disk
    cache_backlogs: dict[int, int]  # layer -> cache entries that it lacks; absent: all
    received_weight_bytes: dict[int, int] = field(default_factory=dict)  # of running downloads
    disk_bytes_per_s: float = 0.0  # measured; 0 until the first read
    round_trip_s: float = 0.0  # to other workers; 0 until the first measurement
    failure_domain: str = ""
    is_paused: bool = False  # paused by the desktop's user, so it stops computing soon
    is_stop_imminent: bool = False  # its pause leaves no time to wait for running streams
    is_drained: bool = False  # by an administrator; it is also `is_leaving`
    surviving_layers: frozenset[int] = (
        frozenset()
    )  # its cache has entries that a replay still lacks
    switch: str = ""  # shared by the nodes behind one uplink; empty: at the network's core
    uplink_bytes_per_s: float = 0.0  # of `switch`, each way; 0: as fast as a typical port
    is_yielding: bool = False  # other programs want its CPU


@dataclass(frozen=True, kw_only=True)
class CacheDemand:
    """What a scheduler's sequences need, at one instant. Token counts are entries per layer."""

    used_token_count: int = 0  # without retained blocks
    desired_token_count: int = 0  # with headroom and queued requests
    growth_token_count: int = 0  # that the admitted streams may add to the cache
    expected_growth_token_count: int = 0  # less, if recent streams ended before `max_tokens`
    imminent_growth_token_count: int = 0  # the part of that which every plan needs space for
    max_waiting_token_count: int = 0  # the cache that the longest waiting request needs
    running_count: int = 0
    context_token_count: int = 0  # of the running streams; each counts the blocks that they share
    waiting_count: int = 0  # sequences that wait for admission or for their prefill
    replay_token_count: int = 0  # that paused streams must recompute
    reused_ratio: float = 0.0  # of the recent prompt tokens: the share that was in the cache
    is_cache_full: bool = False  # requests have waited for memory for `FULL_CACHE_DELAY_S`
    has_detached_sequences: bool = True  # no stream count has them; assumed until the first count

    @property
    def required_token_count(self) -> int:
        """The entries that must remain for the admitted streams when a node leaves."""
        return self.used_token_count + self.growth_token_count

    @property
    def imminent_token_count(self) -> int:
        """The entries without which a running stream is about to lose its cache."""
        return self.used_token_count + self.imminent_growth_token_count


class StartedMove(NamedTuple):
    """A copy for a future owner, of which bytes have crossed the link of `node`."""

    node: str
    layer: int
    is_cache: bool  # for the decode route; otherwise the weights, for either route


@dataclass(frozen=True)
class PipelineView:
    nodes: dict[str, NodeView]
    stages: tuple[Stage, ...]  # last plan with stages; empty at first; may name absent nodes
    needs_recovery: bool  # `stages` cannot run: an owner is gone, or nothing has run yet
    pinned_holdings: Holdings  # owned in an epoch that has not settled; must stay held
    demand: CacheDemand
    is_rebalancing_enabled: bool  # False: move only for failures, drains and memory
    prompt_stages: tuple[Stage, ...] = ()  # of the same plan as `stages`
    computed_token_count: int = 0  # cumulative, prompts included
    generated_token_count: int = 0  # cumulative
    missing_layers: frozenset[int] = frozenset()  # that no coordinator or origin can supply
    capacity_tokens_per_s: float = 0.0  # that the last running plan could compute; 0 if unknown
    started_moves: tuple[StartedMove, ...] = ()  # until their cutover, or the loss of their memory

    @property
    def has_weight_source(self) -> bool:
        """Whether every layer can be loaded again after its release."""
        return not self.missing_layers.difference(
            *(node.disk_layers for node in self.nodes.values())
        )

    @property
    def drained_layers(self) -> dict[str, frozenset[int]]:
        """For each drained node, the only layers that it may own: those that it decodes now."""
        layers = Routes(self.stages).get_layers()
        return {
            node.name: layers.get(node.name, frozenset())
            for node in self.nodes.values()
            if node.is_drained
        }

    @property
    def routes(self) -> Routes:
        return Routes(self.stages, self.prompt_stages)


@dataclass(frozen=True)
class Decision:
    fits: bool  # whether the nodes' memory can hold the model
    holdings: Holdings  # complete for each node, in transfer order
    stages: tuple[Stage, ...] | None = None  # cut over now; every new owner has the weights
    reason: str = ""
    loses_cache: bool = False  # the recovery needs a long replay; only with `needs_recovery`
    probe_nodes: tuple[str, ...] = ()  # measure their sustained speed now
    prompt_stages: tuple[Stage, ...] = ()  # with `stages`: the new plan's prompt route, if any
    admission_limit: int | None = None  # entries per layer that a pending move leaves for requests
    protected_token_count: int = 0  # entries per layer up to which no stream is preempted
    needs_stop: bool = False  # enter a recovery, in which full nodes can exchange layers
    target: Routes = field(default_factory=Routes)  # the plan that `holdings` lead to, if any


@dataclass(frozen=True)
class PipelineTiming:
    """Predicts the time of a pipeline from the `cost` of one typical layer."""

    cost: LayerCost
    bottleneck_factor: float  # busiest node, as a multiple of the layer's time
    total_factor: float  # sum over the stages
    slowest_hop_token_s: float  # transfer time of one token's activations
    total_hop_token_s: float
    hop_overhead_s: float  # sum over the hops, independent of size
    stage_factors: tuple[tuple[Stage, float], ...] = ()  # the terms of `total_factor`
    is_bottleneck_throttled: bool = False
    throttle_wait_factor: float = 0.0  # the part of `total_factor` that waits for CPU quota
    throttle_stall_s: float = 0.0  # a job with a shorter wait fits into one period of the quota
    collision_ratio: float = 0.0  # of the gap, for the waits between several stages of one node

    def prefers_one_microbatch(
        self, microbatch_count: int, token_count: float, attended_token_count: float
    ) -> bool:
        """Return whether one microbatch has a shorter gap than `microbatch_count` have.

        This applies only to a throttled route.

        `predict_cycle_s` favours several: it omits their collisions, and applies a throttle to the
        latency, although a short job runs at full speed while its node has CPU quota left.
        """
        counts = (token_count, attended_token_count)
        wait_s = self.throttle_wait_factor * self.cost.predict_duration_s(*counts)
        if not 0 < wait_s <= self.throttle_stall_s:
            return False

        def predict_gap_ratio(timing: PipelineTiming) -> float:
            gap_s = timing.predict_cycle_s(microbatch_count, *counts) * (1 + self.collision_ratio)
            return timing.predict_cycle_s(1, *counts) / gap_s

        within_quota = replace(self, total_factor=self.total_factor - self.throttle_wait_factor)
        return predict_gap_ratio(within_quota) < 1 and predict_gap_ratio(self) < MAX_GAP_LOSS_RATIO

    def predict_cycle_s(
        self, microbatch_count: int, token_count: float, attended_token_count: float
    ) -> float:
        """Return the token gap if this work circulates in `microbatch_count` equal parts."""
        tokens = token_count / microbatch_count
        layer_s = self.cost.predict_duration_s(tokens, attended_token_count / microbatch_count)
        slowest_s = max(layer_s * self.bottleneck_factor, tokens * self.slowest_hop_token_s)
        latency_s = layer_s * self.total_factor + tokens * self.total_hop_token_s
        return max(microbatch_count * slowest_s, latency_s + self.hop_overhead_s)


@dataclass(frozen=True)
class PoolNodeView:
    """A live node that is not drained yet, as the division into pipelines sees it."""

    name: str
    cost: LayerCost  # from its last probe, at sustained speed
    memory_bytes: int
    link_bytes_per_s: float
    disk_layers: frozenset[int]
    owns_layers: bool
    switch: str = ""  # as in `NodeView`
