"""Places standbys by contingency: what would the other nodes need if this one failed?

The first pass gives every layer a second copy that fits into a contiguous plan. Each later pass
tightens the limit on that plan's slowest stage, so the worst contingency improves first. A node
that slows down needs the same copies as one that fails. The remaining memory adds depth for
overlapping faults. See journal/standby-placement.md.
"""

from __future__ import annotations

from collections.abc import Generator, Mapping
from copy import deepcopy
from dataclasses import dataclass, field, replace
from typing import NamedTuple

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

STANDBYS_PER_LAYER = 1.5  # for the contingencies
DEPTH_STANDBYS_PER_LAYER = 1.25  # in addition, for overlapping faults
LIMIT_RATIOS = (1.6, 1.3, 1.15, 1.07)  # of the slowest stage, to the best without the failed node
SETTLING_LIMIT_RATIOS = LIMIT_RATIOS[:1]  # soon after a fault, when the stages may move back
REPLACEMENT_OFFSETS = (-2, 2, -3, 3, -4, 4)  # in the node order, from the failed node
MIN_REPLACEMENT_RATIO = 1.15  # tighter limits try only the present node order
MAX_LINK_SHARE = 0.5  # of a node's link, for the cache of its standbys at peak load
MAX_SEND_SHARE = 0.55  # of an owner's link, up to which its layers get standbys for depth
MAX_RETAINED_SEND_SHARE = 0.7  # the same, up to which warm standbys stay warm
RETAINED_BACKLOG_FRACTION = 0.5  # a standby that lags by less keeps its cache
EXISTING_COPY_COST = 0.05  # a new copy costs 1 more
DEGRADED_COPY_COST = 5.0  # factor for a new copy on a degraded node
BALANCE_WEIGHT = 0.02
MAX_WARM_DEPTH = 8  # layers from the node's stage
MAX_WEIGHTS_DEPTH = 10
DEPTH_HYSTERESIS = 4  # layers less after the first plan, so that a small move copies nothing


@dataclass(frozen=True)
class Standbys:
    holdings: dict[str, list[Holding]] = field(default_factory=dict)  # most important first
    cover: dict[str, frozenset[int]] = field(default_factory=dict)  # enough for any one failover


class _DepthCandidate(NamedTuple):
    """Sorts by priority."""

    is_cold: bool
    is_new: bool
    distance: int
    node_index: int
    layer: int
    has_cache: bool


def get_distance(layer: int, layers: range) -> int:
    return max(layers.start - layer, layer - layers.stop + 1, 0)


class StandbyPlacement:
    def __init__(
        self, snapshot: Snapshot, target: Stages, has_cache: bool, is_settling: bool
    ) -> None:
        self._is_settling = is_settling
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
        for index, node in enumerate(self._order):
            if node in snapshot.model.degraded_nodes:
                costs = self._copy_costs[index]
                costs[costs > EXISTING_COPY_COST] *= DEGRADED_COPY_COST
        model, manifest = snapshot.model, snapshot.manifest
        token_rate = model.peak_token_count / model.predict_cycle_s(target)
        cache_ratio = manifest.cache_bytes_per_token / max(manifest.activation_bytes, 1)
        hops_s = np.array([model.hop_token_s[node] for node in self._order])
        self._link_capacities = 1 / np.maximum(token_rate * cache_ratio * hops_s, 1e-9)  # standbys
        self._link_slots = MAX_LINK_SHARE * self._link_capacities

    def place_standbys(
        self, healthy_factors: Mapping[str, float]
    ) -> Generator[None, None, Standbys]:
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
        for ratio in SETTLING_LIMIT_RATIOS if self._is_settling else LIMIT_RATIOS:
            for index, bottleneck in bottlenecks.items():
                for order in self._list_orders(index, ratio):
                    times = self._exclude_node(index)
                    is_added = self._add_plan(times, bottleneck, ratio, order=order)
                    yield
                    if is_added or self._budget <= 0:
                        break
            if healthy_factors and ratio == LIMIT_RATIOS[1]:
                self._prepare_restoration(healthy_factors)
                yield
        self._add_depth()
        return Standbys(self._standbys, cover)

    def _list_orders(self, failed_index: int, ratio: float) -> list[list[int]]:
        """Return the node order, then those in which a node near `failed_index` moves there.

        The nodes that it passes keep their layers, which helps if they have little memory.
        """
        indexes = list(range(len(self._order)))
        orders = [indexes]
        for offset in REPLACEMENT_OFFSETS if ratio >= MIN_REPLACEMENT_RATIO else ():
            if (index := failed_index + offset) in indexes:
                orders.append(indexes.copy())
                orders[-1][failed_index], orders[-1][index] = index, failed_index
        return orders

    def _cover_layers(self, bottlenecks: Mapping[int, float]) -> Generator[None, None, None]:
        """Give every node's layers a second copy, as far as memory allows.

        If an even split between both neighbours leaves gaps, repeat it without the memory that
        the later stages need. If gaps remain, fill the memory of the preceding nodes first: that
        covers the most stages, but with unbalanced plans.
        """
        # Working failovers come first, so that no new copy evicts one of their layers.
        uncovered_indexes = []
        cold_costs = np.where(self._copy_costs > EXISTING_COPY_COST, FORBIDDEN, 0.0)
        for index in sorted(bottlenecks):
            times = self._exclude_node(index)
            if not self._add_plan(times, bottlenecks[index], np.inf, cold_costs):
                uncovered_indexes.append(index)
            yield
        initial = deepcopy((self._standbys, self._is_missing, self._link_slots, self._budget))
        best, best_count = initial, -1
        for following_cost, reserves_memory in ((0.0, False), (0.0, True), (2.0, False)):
            self._standbys, self._is_missing, self._link_slots, self._budget = deepcopy(initial)
            covered_count = 0
            for index in uncovered_indexes:
                node_costs = np.zeros((len(self._order), 1))
                node_costs[index:] = following_cost
                times = self._exclude_node(index)
                reserved_bytes = self._compute_reserved_bytes(index) if reserves_memory else 0.0
                covered_count += self._add_plan(
                    times, bottlenecks[index], np.inf, node_costs, reserved_bytes
                )
                yield
            if covered_count > best_count:
                best = self._standbys, self._is_missing, self._link_slots, self._budget
                best_count = covered_count
            if covered_count == len(uncovered_indexes):
                break
        self._standbys, self._is_missing, self._link_slots, self._budget = best

    def _compute_reserved_bytes(self, index: int) -> FloatArray:
        """Return the memory that the nodes after `index` need on their predecessors."""
        layer_bytes = self._snapshot.layer_bytes.mean()
        free_counts = [*np.maximum(self._get_free_bytes(), 0) // layer_bytes, 0]
        has_one_copy = (1 - self._is_missing).sum(axis=0) == 1
        counts = np.zeros(len(self._order) + 1)
        for later in range(len(self._order) - 1, index, -1):
            layer_count = has_one_copy[list(self._owned.get(self._order[later], ()))].sum()
            remainder = max(layer_count - free_counts[later + 1] + counts[later + 1], 0)
            counts[later - 1] = min(remainder, free_counts[later - 1])
        reserved_bytes: FloatArray = layer_bytes * counts[:-1]
        return reserved_bytes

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
        reserved_bytes: FloatArray | float = 0.0,
        order: list[int] | None = None,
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
        free_bytes = self._get_free_bytes() - reserved_bytes
        is_minor = limit_ratio < SETTLING_LIMIT_RATIOS[-1] and self._snapshot.view.stages
        if is_optional and (self._is_settling or is_minor):
            # Evict no warm copy for a minor gain, or while the end of a fault may need it.
            is_new = self._copy_costs > EXISTING_COPY_COST
            layer_bytes = self._is_missing * self._snapshot.layer_bytes
            unused_bytes = np.maximum(free_bytes - (layer_bytes * ~is_new).sum(axis=1), 0)
            new_sizes = sum_stages(layer_bytes * is_new, max_count)
            times[new_sizes > unused_bytes[:, None, None] + 1] = np.inf
        if is_optional and self._has_cache:
            link_bytes = np.maximum(self._link_slots, 0) * self._snapshot.layer_bytes.mean()
            free_bytes = np.minimum(free_bytes, link_bytes)
        times[sizes > np.maximum(free_bytes, 0)[:, None, None] + 1] = np.inf
        costs = sum_stages(self._is_missing * (self._copy_costs + extra_costs), max_count)
        times[costs >= FORBIDDEN] = np.inf
        costs += BALANCE_WEIGHT * (times / bottleneck) ** 2
        order = order or list(range(len(self._order)))
        nodes = [self._order[index] for index in order]
        for stages, _ in minimize_sum(nodes, times[order], costs[order], [limit]):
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

    def _list_depth_candidates(self) -> list[_DepthCandidate]:
        """Return the copies that exist, and new ones unless a recent fault may end soon."""
        snapshot, candidates, end_layer = self._snapshot, [], 0
        margin = DEPTH_HYSTERESIS if snapshot.view.stages else 0
        max_backlog = RETAINED_BACKLOG_FRACTION * snapshot.view.cache_token_count
        for index, node in enumerate(self._order):
            anchor = self._owned.get(node, range(end_layer, end_layer))
            end_layer = anchor.stop
            held = {*snapshot.holdings.get(node, ()), *snapshot.loaded_layers[node]}
            if self._is_settling:  # a node that rejoined has its layers on disk
                held |= snapshot.stored_layers[node]
            backlogs = snapshot.view.nodes[node].cache_backlogs
            may_copy = not self._is_settling and node not in snapshot.model.degraded_nodes
            for layer in np.flatnonzero(self._is_missing[index]).tolist():
                distance = get_distance(layer, anchor)
                if layer in held or (may_copy and distance <= MAX_WEIGHTS_DEPTH - margin):
                    is_warm = backlogs.get(layer, np.inf) <= max_backlog
                    has_cache = is_warm or (may_copy and distance <= MAX_WARM_DEPTH - margin)
                    candidates.append(
                        _DepthCandidate(
                            not is_warm, layer not in held, distance, index, layer, has_cache
                        )
                    )
        return sorted(candidates)

    def _add_depth(self) -> None:
        """Fill the remaining memory next to each stage; with cache as far as the links allow."""
        layer_bytes, free_bytes = self._snapshot.layer_bytes, self._get_free_bytes()
        # An owner sends the cache of each of its layers to every standby of that layer.
        owners = [self._order.index(stage.node) for stage in self._target for _ in stage.layers]
        standby_counts = (1 - self._is_missing).sum(axis=0) - 1
        send_counts = np.bincount(owners, standby_counts, len(self._order))
        self._budget += int(DEPTH_STANDBYS_PER_LAYER * len(layer_bytes))
        for is_cold, _, _, index, layer, has_cache in self._list_depth_candidates():
            if layer_bytes[layer] > free_bytes[index]:
                continue
            free_bytes[index] -= layer_bytes[layer]
            owner = owners[layer]
            send_share = MAX_SEND_SHARE if is_cold else MAX_RETAINED_SEND_SHARE
            send_slots = send_share * self._link_capacities[owner] - send_counts[owner]
            fits = min(self._link_slots[index], send_slots, self._budget if is_cold else 1) >= 1
            if self._has_cache and has_cache and fits:
                self._add_copy(index, layer, has_cache=True)
                send_counts[owner] += 1
            else:
                self._standbys[self._order[index]].append(Holding(layer, has_cache=False))
