"""One consistent picture of a pipeline, and the searches for partitions on it."""

from __future__ import annotations

from collections.abc import Callable, Iterable, Mapping, Sequence, Set
from dataclasses import dataclass
from functools import cached_property
from statistics import median

import numpy as np

from layerpool.models.interface import ModelManifest
from layerpool.planner.cost_model import CostModel, Stages
from layerpool.planner.interface import PipelineView
from layerpool.planner.memory import get_layer_bytes
from layerpool.planner.node_order import merge_order, search_covering_order
from layerpool.planner.order_search import search_balanced_stages, sort_by_position
from layerpool.planner.partition import (
    FORBIDDEN,
    FloatArray,
    Partition,
    minimize_sum,
    optimize_partition,
    sum_stages,
    tabulate_times,
)

WARM_BACKLOG_FRACTION = 0.02
WARM_BACKLOG_PER_SEQUENCE = 4  # about one second of entries
MIN_WARM_BACKLOG = 256

# Penalties are fractions of the cycle time, for the whole model. They are the payback test: a
# layer is copied only if the plan gains more than the layer's share of the penalty.
TRANSFER_PENALTY = 0.1
TRANSFER_CONVEXITY = 24.0  # a node that must copy 1/24 of the model pays double
MOVE_PENALTY = 0.008
LAG_PENALTY_PER_S = 0.04  # per layer: tokens wait while a new owner pulls what its copy lacks
DISK_TRANSFER_SHARE = 0.2  # of a weight transfer


def get_layers(stages: Stages) -> dict[str, range]:
    return {stage.node: stage.layers for stage in stages}


def get_warm_backlog_limit(cache_token_count: int, running_count: int) -> float:
    """Return how many entries a warm copy of a layer's cache may lack."""
    return max(
        WARM_BACKLOG_FRACTION * cache_token_count,
        WARM_BACKLOG_PER_SEQUENCE * running_count,
        MIN_WARM_BACKLOG,
    )


def find_warm_layers(view: PipelineView) -> dict[str, frozenset[int]]:
    """Return the layers that each node can own without a long replay."""
    limit = get_warm_backlog_limit(view.cache_token_count, view.running_count)
    owned = {} if view.needs_recovery else get_layers(view.stages)
    return {
        name: frozenset(
            layer
            for layer in node.loaded_layers
            if node.cache_backlogs.get(layer, view.cache_token_count) <= limit
            or layer in owned.get(name, ())
        )
        for name, node in view.nodes.items()
    }


@dataclass(frozen=True)
class Snapshot:
    manifest: ModelManifest
    view: PipelineView
    model: CostModel
    order: list[str]  # the nodes of `view`
    usable_nodes: list[str]  # `order` without the leaving nodes, unless the model needs them
    token_count: int  # cache entries per layer to leave room for
    holdings: Mapping[str, Set[int]]  # requested so far, perhaps still in transfer
    cover: Mapping[str, Set[int]]  # the copies on which failovers depend

    @cached_property
    def layer_bytes(self) -> FloatArray:
        return get_layer_bytes(self.manifest, self.token_count)

    @cached_property
    def memory_bytes(self) -> dict[str, int]:
        return {name: node.memory_bytes for name, node in self.view.nodes.items()}

    @cached_property
    def owned_layers(self) -> dict[str, range]:
        return get_layers(self.view.stages)

    @cached_property
    def warm_layers(self) -> dict[str, frozenset[int]]:
        return find_warm_layers(self.view)

    @cached_property
    def loaded_layers(self) -> dict[str, frozenset[int]]:
        return {name: node.loaded_layers for name, node in self.view.nodes.items()}

    @cached_property
    def stored_layers(self) -> dict[str, frozenset[int]]:
        """The layers in each node's memory, or on its disk if it has none in memory."""
        return {name: n.loaded_layers or n.disk_layers for name, n in self.view.nodes.items()}

    @cached_property
    def transfer_shares(self) -> dict[str, FloatArray]:
        """For each node and layer, the part of a full copy that remains to be transferred."""
        shares = {}
        for name, node in self.view.nodes.items():
            share = np.ones(self.manifest.layer_count)
            share[list(node.disk_layers)] = 0.5 + DISK_TRANSFER_SHARE / 2
            share[list(self.holdings.get(name, ()))] *= 0.8
            share[list(node.loaded_layers)] = 0.4
            share[list(self.warm_layers[name])] = 0.0
            shares[name] = share
        return shares

    @cached_property
    def best_warm_plan(self) -> Partition | None:
        """The best plan of the usable nodes that needs no transfer, in any order."""
        warm = {node: self.warm_layers[node] for node in self.usable_nodes}
        best = self.find_reachable(warm, self.usable_nodes, searches_orders=True)
        if best is None:
            return best
        bottleneck = max(map(self.model.get_stage_factor, best.stages))
        slot_counts = self.count_slots(self.token_count)
        healthy = {n: held for n, held in warm.items() if n not in self.model.degraded_nodes}
        if any(stage.node not in healthy for stage in best.stages):
            healthy = warm
        if stages := search_balanced_stages(self.model, healthy, slot_counts, bottleneck):
            other = self.find_reachable(warm, sort_by_position(self.usable_nodes, stages, warm))
            if other and other.score < best.score:
                return other
        return best

    def create_mask(self, layers: Iterable[int], inside: float, outside: float) -> FloatArray:
        mask = np.full(self.manifest.layer_count, outside, dtype=float)
        mask[list(layers)] = inside
        return mask

    def count_slots(self, token_count: int) -> dict[str, int]:
        """Return how many typical layers each node holds with `token_count` cache entries."""
        size = float(median(get_layer_bytes(self.manifest, token_count)))
        return {node: int(memory // max(size, 1)) for node, memory in self.memory_bytes.items()}

    def exceeds_memory(self, stages: Stages, token_count: int) -> bool:
        sizes = get_layer_bytes(self.manifest, token_count)
        return any(
            sizes[stage.start_layer : stage.end_layer].sum() > self.memory_bytes.get(stage.node, 0)
            for stage in stages
        )

    def is_sustainable(self, stages: Stages) -> bool:
        """Return whether `stages` uses only usable nodes and leaves room for the cache."""
        has_usable_nodes = bool(stages) and all(s.node in self.usable_nodes for s in stages)
        return has_usable_nodes and not self.exceeds_memory(stages, self.token_count)

    def get_move_penalties(self, node: str) -> FloatArray:
        view, owned = self.view.nodes[node], self.owned_layers.get(node, ())
        penalties = self.create_mask(owned, 0.0, MOVE_PENALTY / self.manifest.layer_count)
        entry_s = self.manifest.cache_bytes_per_token / (view.link_bytes_per_s or np.inf)
        for layer in self.warm_layers[node].difference(owned):
            penalties[layer] += LAG_PENALTY_PER_S * entry_s * view.cache_backlogs.get(layer, 0)
        return penalties

    def find_partition(
        self,
        order: Sequence[str],
        get_penalties: Callable[[str], FloatArray],
        token_count: int | None = None,
    ) -> Partition | None:
        sizes = get_layer_bytes(self.manifest, token_count or self.token_count)
        return optimize_partition(self.model, order, sizes, self.memory_bytes, get_penalties)

    def find_target(
        self,
        order: Sequence[str],
        transfer_penalty: float,
        max_copy_count: float | None = None,
        keeps_cover: bool = False,
    ) -> Partition | None:
        """Return the plan that is best after paying for its transfers.

        A node copies one layer at a time, so several copies to one node cost more than their sum.
        With `max_copy_count`, no node copies more, and each has room for its old and new layers.
        With `keeps_cover`, each also has room for the copies on which failovers depend.
        """
        penalty = transfer_penalty / self.manifest.layer_count

        def get_penalties(node: str) -> FloatArray:
            return penalty * self.transfer_shares[node] + self.get_move_penalties(node)

        nodes = [node for node in order if node in self.usable_nodes]
        budgets = []
        if nodes and max_copy_count is not None:
            shares = np.array([self.transfer_shares[node] for node in nodes])
            budgets.append((shares, np.full(len(nodes), max_copy_count)))
        if nodes and (max_copy_count is not None or keeps_cover):
            cover = self.cover if keeps_cover else {}
            kept = ((*self.owned_layers.get(node, ()), *cover.get(node, ())) for node in nodes)
            is_new = np.array([self.create_mask(layers, 0, 1) for layers in kept])
            memory_bytes = np.array([self.memory_bytes[node] for node in nodes])
            free_bytes = np.maximum(memory_bytes - (1 - is_new) @ self.layer_bytes, 0)
            budgets.append((is_new * self.layer_bytes, free_bytes + 1))
        convexity = TRANSFER_CONVEXITY / transfer_penalty
        return optimize_partition(
            self.model,
            nodes,
            self.layer_bytes,
            self.memory_bytes,
            get_penalties,
            convexity,
            budgets,
        )

    def find_cheapest_warm_plan(self, get_penalties: Callable[[str], FloatArray]) -> Stages:
        """Return the warm plan with the least penalties, however slow; empty if there is none."""
        memory_bytes = (self.memory_bytes[node] for node in self.order)
        sizes = get_layer_bytes(self.manifest, 1)
        times = tabulate_times(self.model, self.order, sizes, memory_bytes)
        penalties = [
            get_penalties(node) + self.create_mask(self.warm_layers[node], 0.0, FORBIDDEN)
            for node in self.order
        ]
        costs = sum_stages(np.array(penalties), times.shape[1] - 1)
        times[costs >= FORBIDDEN / 2] = np.inf
        return next((stages for stages, _ in minimize_sum(self.order, times, costs, [np.inf])), ())

    def find_reachable(
        self,
        available_layers: Mapping[str, Set[int]],
        order: Sequence[str],
        get_penalties: Callable[[str], FloatArray] | None = None,
        token_count: int | None = None,
        searches_orders: bool = False,
    ) -> Partition | None:
        """Return the best plan in which each node of `order` owns only `available_layers`."""

        def get_restricted_penalties(node: str) -> FloatArray:
            penalties = (get_penalties or self.get_move_penalties)(node)
            return penalties + self.create_mask(available_layers[node], 0.0, FORBIDDEN)

        partition = self.find_partition(order, get_restricted_penalties, token_count=token_count)
        if partition is None and searches_orders:
            covering = search_covering_order(
                {node: available_layers[node] for node in order},
                self.count_slots(token_count or self.token_count),
                self.manifest.layer_count,
            )
            if covering is not None:
                order = merge_order(order, covering)
                return self.find_partition(order, get_restricted_penalties, token_count=token_count)
        return partition
