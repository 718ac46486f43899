"""Places standbys by contingency: what would the other nodes need if this one failed?

The first pass gives every layer a second copy that fits into a contiguous plan. Each later pass
tightens the limit on that plan's slowest stage, so the worst contingency improves first. A node
that slows down needs the same copies as one that fails. See journal/standby-placement.md.
"""

from __future__ import annotations

from collections.abc import Generator, Mapping
from copy import deepcopy
from dataclasses import dataclass, field, replace

import numpy as np

from layerpool.planner.cost_model import Stages
from layerpool.planner.partition import (
    FORBIDDEN,
    FloatArray,
    find_min_bottleneck,
    minimize_sum,
    sum_stages,
    tabulate_times,
)
from layerpool.planner.snapshot import Snapshot, get_layers
from layerpool.protocol.plans import Holding

STANDBYS_PER_LAYER = 1.5  # bounds the traffic of cache replication
LIMIT_RATIOS = (1.6, 1.3, 1.15, 1.07)  # of the slowest stage, to the best without the failed node
MAX_LINK_SHARE = 0.5  # of a node's link, for the cache of its standbys at peak load
EXISTING_COPY_COST = 0.05  # a new copy costs 1 more
BALANCE_WEIGHT = 0.02
MAX_DEPTH = 3
DEPTH_RESERVE = 0.25  # standbys per layer that are not spent on new copies for depth alone


@dataclass(frozen=True)
class Standbys:
    holdings: dict[str, list[Holding]] = field(default_factory=dict)  # most important first
    cover: dict[str, frozenset[int]] = field(default_factory=dict)  # enough for any one failover


def get_distance(layer: int, layers: range) -> int:
    return max(layers.start - layer, layer - layers.stop + 1, 0)


class StandbyPlacement:
    def __init__(self, snapshot: Snapshot, target: Stages, has_cache: bool) -> None:
        self._snapshot, self._target, self._has_cache = snapshot, target, has_cache
        self._order = snapshot.usable_nodes
        self._owned = get_layers(target)
        self._standbys: dict[str, list[Holding]] = {node: [] for node in self._order}
        self._budget = int(STANDBYS_PER_LAYER * snapshot.manifest.layer_count)
        self._memory = np.array([snapshot.memory_bytes[node] for node in self._order], dtype=float)
        self._times = tabulate_times(
            snapshot.model, self._order, snapshot.layer_bytes, self._memory
        )
        self._is_missing = np.array(
            [snapshot.create_mask(self._owned.get(node, ()), 0.0, 1.0) for node in self._order]
        )
        self._copy_costs = EXISTING_COPY_COST + np.array(
            [snapshot.transfer_shares[node] for node in self._order]
        )
        model, manifest = snapshot.model, snapshot.manifest
        token_rate = model.peak_token_count / model.predict_cycle_s(target)
        cache_ratio = manifest.cache_bytes_per_token / max(manifest.activation_bytes, 1)
        hops_s = np.array([model.hop_token_s[node] for node in self._order])
        self._link_slots = MAX_LINK_SHARE / np.maximum(token_rate * cache_ratio * hops_s, 1e-9)

    def run(self, healthy_factors: Mapping[str, float]) -> Generator[None, None, Standbys]:
        """Yield after each dynamic program. `healthy_factors` is for the degraded nodes."""
        by_size = sorted(self._target, key=lambda stage: -len(stage.layers))
        bottlenecks = {}
        for stage in by_size:
            index = self._order.index(stage.node)
            bottlenecks[index] = find_min_bottleneck(self._exclude_node(index))
            yield
        bottlenecks = {index: value for index, value in bottlenecks.items() if value < np.inf}
        yield from self._cover_layers(bottlenecks)
        cover = {
            node: frozenset((*self._owned.get(node, ()), *(holding.layer for holding in holdings)))
            for node, holdings in self._standbys.items()
            if self._has_cache
        }
        if self._snapshot.view.running_count:
            for standbys in self._standbys.values():
                standbys[:] = [Holding(h.layer, h.has_cache, self._has_cache) for h in standbys]
        for ratio in LIMIT_RATIOS:
            for index, bottleneck in bottlenecks.items():
                self._add_plan(self._exclude_node(index), bottleneck, ratio)
                yield
            if healthy_factors and ratio == LIMIT_RATIOS[1]:
                self._prepare_restoration(healthy_factors)
                yield
        self._add_depth()
        return Standbys(self._standbys, cover)

    def _cover_layers(self, bottlenecks: Mapping[int, float]) -> Generator[None, None, None]:
        """Give every node's layers a second copy, as far as memory allows.

        If an even split between both neighbours leaves gaps, fill the memory of the preceding
        nodes first: in pipeline order they have no later use for it.
        """
        # Working failovers come first, so that no new copy evicts one of their layers.
        exposed = []
        cold_costs = np.where(self._copy_costs > EXISTING_COPY_COST, FORBIDDEN, 0.0)
        for index in sorted(bottlenecks):
            if not self._add_plan(
                self._exclude_node(index), bottlenecks[index], np.inf, cold_costs
            ):
                exposed.append(index)
            yield
        initial = deepcopy((self._standbys, self._is_missing, self._link_slots, self._budget))
        best, best_count = initial, -1
        for following_cost in (0.0, 2.0):
            self._standbys, self._is_missing, self._link_slots, self._budget = deepcopy(initial)
            covered_count = 0
            for index in exposed:
                node_costs = np.zeros((len(self._order), 1))
                node_costs[index:] = following_cost
                times = self._exclude_node(index)
                covered_count += self._add_plan(times, bottlenecks[index], np.inf, node_costs)
                yield
            if covered_count > best_count:
                best = self._standbys, self._is_missing, self._link_slots, self._budget
                best_count = covered_count
            if covered_count == len(exposed):
                break
        self._standbys, self._is_missing, self._link_slots, self._budget = best

    def _exclude_node(self, index: int) -> FloatArray:
        times = self._times.copy()
        times[index, 1:] = np.inf
        return times

    def _prepare_restoration(self, healthy_factors: Mapping[str, float]) -> None:
        snapshot = self._snapshot
        factors = {**snapshot.model.node_factors, **healthy_factors}
        model = replace(snapshot.model, node_factors=factors)
        times = tabulate_times(model, self._order, snapshot.layer_bytes, self._memory)
        self._add_plan(times, find_min_bottleneck(times), 1.03)

    def _get_free_bytes(self) -> FloatArray:
        free_bytes: FloatArray = self._memory - (1 - self._is_missing) @ self._snapshot.layer_bytes
        return free_bytes

    def _add_plan(
        self,
        times: FloatArray,
        bottleneck: float,
        limit_ratio: float,
        extra_costs: FloatArray | float = 0.0,
    ) -> bool:
        """Add the cheapest copies that allow a plan within `limit_ratio * bottleneck`.

        Return whether there is such a plan.
        """
        is_optional = limit_ratio < np.inf
        if is_optional and self._budget <= 0:
            return False
        limit = bottleneck * limit_ratio
        max_count = int((times <= min(limit, 1e300)).any(axis=(0, 2)).sum()) - 1
        times = times[:, : max_count + 1]
        sizes = sum_stages(self._is_missing * self._snapshot.layer_bytes, max_count)
        free_bytes = self._get_free_bytes()
        if is_optional and self._has_cache:
            link_bytes = np.maximum(self._link_slots, 0) * self._snapshot.layer_bytes.mean()
            free_bytes = np.minimum(free_bytes, link_bytes)
        times[sizes > np.maximum(free_bytes, 0)[:, None, None] + 1] = np.inf
        costs = sum_stages(self._is_missing * (self._copy_costs + extra_costs), max_count)
        times[costs >= FORBIDDEN] = np.inf
        costs += BALANCE_WEIGHT * (times / bottleneck) ** 2
        for stages, _ in minimize_sum(self._order, times, costs, [limit]):
            copies = [
                (get_distance(layer, self._owned.get(s.node, s.layers)), index, layer)
                for s in stages
                for index in [self._order.index(s.node)]
                for layer in s.layers
                if self._is_missing[index, layer]
            ]
            if not is_optional or len(copies) <= self._budget:
                for _, index, layer in sorted(copies):
                    self._add_copy(index, layer, self._has_cache)
                return True
        return False

    def _add_copy(self, index: int, layer: int, has_cache: bool) -> None:
        self._standbys[self._order[index]].append(Holding(layer, bool(has_cache)))
        self._is_missing[index, layer] = 0
        self._link_slots[index] -= 1
        self._budget -= 1

    def _add_depth(self) -> None:
        """Spend the rest of the budget next to each stage, on existing copies first."""
        layer_bytes = self._snapshot.layer_bytes
        candidates = [
            (self._copy_costs[index, layer] > 0.3, get_distance(layer, owned), index, layer)
            for index, node in enumerate(self._order)
            if (owned := self._owned.get(node))
            for layer in range(owned.start - MAX_DEPTH, owned.stop + MAX_DEPTH)
            if 0 <= layer < len(layer_bytes) and self._is_missing[index, layer]
        ]
        free_bytes = self._get_free_bytes()
        for is_new, _, index, layer in sorted(candidates):
            if is_new and self._budget <= DEPTH_RESERVE * len(layer_bytes):
                break
            if self._budget > 0 and free_bytes[index] > 0:
                fits = layer_bytes[layer] <= free_bytes[index] and self._link_slots[index] >= 1
                self._add_copy(index, layer, self._has_cache and fits)
                free_bytes[index] -= layer_bytes[layer]
