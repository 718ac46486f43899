"""The memory model: the size of replicas, and the cache size to plan for."""

from __future__ import annotations

from collections.abc import Collection, Iterable

import numpy as np
from numpy.typing import NDArray

from layerpool.models.interface import ModelManifest
from layerpool.planner.interface import PipelineView
from layerpool.planner.parameters import PlannerParameters
from layerpool.planner.plan_batch import Routes
from layerpool.protocol.plans import Holding

GROWTH_RATIO = 1.02  # reserved beyond the desired count, so that each new request does not replan
SHRINK_RATIO = 0.92
SHRINK_DELAY_S = 60.0


def get_layer_bytes(manifest: ModelManifest, token_count: int) -> NDArray[np.float64]:
    """Return the size of each layer with a cache of `token_count` entries."""
    sizes = np.array([layer.size_bytes for layer in manifest.layers], dtype=np.float64)
    return sizes + token_count * manifest.cache_bytes_per_token


def get_holding_bytes(manifest: ModelManifest, holding: Holding, token_count: int) -> int:
    weight_bytes = manifest.layers[holding.layer].size_bytes * holding.has_weights
    return weight_bytes + token_count * manifest.cache_bytes_per_token * holding.has_cache


def count_cache_capacity(
    manifest: ModelManifest, memory_bytes: int, holdings: Collection[Holding]
) -> int:
    """Return the entries per layer that fit beside the weights; -1 if the weights do not."""
    free_bytes = memory_bytes - sum(get_holding_bytes(manifest, h, 0) for h in holdings)
    token_bytes = sum(holding.has_cache for holding in holdings) * manifest.cache_bytes_per_token
    return max(free_bytes // max(token_bytes, 1), -1)


def count_route_capacity(manifest: ModelManifest, view: PipelineView, routes: Routes) -> int:
    """Return the entries per layer that the owners in `view` have room for; 0 without any."""
    return min(
        (
            count_cache_capacity(manifest, view.nodes[name].memory_bytes, [*map(Holding, layers)])
            for name, layers in routes.get_layers().items()
            if name in view.nodes
        ),
        default=0,
    )


def can_hold_model(manifest: ModelManifest, memory_bytes: Iterable[int], token_count: int) -> bool:
    """Return whether contiguous stages fit into nodes of `memory_bytes`, in that order."""
    cache_bytes = token_count * manifest.cache_bytes_per_token
    layer = 0
    for free_bytes in memory_bytes:
        while (free_bytes := free_bytes - manifest.layers[layer].size_bytes - cache_bytes) >= 0:
            layer += 1
            if layer == manifest.layer_count:
                return True
    return False


def sort_by_memory(view: PipelineView, nodes: Iterable[str]) -> list[str]:
    """Return the order that is most likely to hold the model: its end layers are the largest."""
    ranked = sorted(nodes, key=lambda node: (-view.nodes[node].memory_bytes, node))
    return ranked[1:] + ranked[:1]


def _can_serve(
    manifest: ModelManifest, view: PipelineView, nodes: Iterable[str], token_count: int
) -> bool:
    memory_bytes = (view.nodes[node].memory_bytes for node in sort_by_memory(view, nodes))
    return can_hold_model(manifest, memory_bytes, token_count)


def select_usable_nodes(manifest: ModelManifest, view: PipelineView) -> tuple[list[str], bool]:
    """Return the nodes that may own layers, and whether they can hold the model.

    A leaving node is among them only while it owns layers and the others cannot hold the model.
    """
    nodes = sorted(name for name, node in view.nodes.items() if not node.is_leaving)
    if not _can_serve(manifest, view, nodes, manifest.min_context_tokens):
        owners = {stage.node for stage in (*view.stages, *view.prompt_stages)}
        nodes = sorted({*nodes, *(owners & view.nodes.keys())})
    return nodes, _can_serve(manifest, view, nodes, manifest.min_context_tokens)


class CacheReserve:
    """The entries per layer to plan for: upwards at once, and downwards after a delay."""

    def __init__(self, manifest: ModelManifest, parameters: PlannerParameters) -> None:
        self.token_count = 0
        self._manifest = manifest
        self._parameters = parameters
        self._weight_bytes = manifest.weight_bytes
        self._desired_count = 0
        self._used_at_s = 0.0
        self._capacity = 0  # of the running plan
        self._sufficient_at_s = 0.0  # when that capacity last kept few requests waiting
        self._is_capacity_sufficient = True

    def record_view(self, now_s: float, view: PipelineView) -> None:
        manifest, parameters = self._manifest, self._parameters
        desired_count = max(view.desired_cache_token_count, view.cache_token_count)
        if desired_count >= SHRINK_RATIO * self._desired_count:
            self._used_at_s = now_s
        if desired_count > self._desired_count or now_s - self._used_at_s > SHRINK_DELAY_S:
            self._desired_count = int(desired_count * GROWTH_RATIO)
        memory_bytes = sum(node.memory_bytes for node in view.nodes.values())
        spare_bytes = memory_bytes / parameters.idle_copy_count - self._weight_bytes
        token_bytes = max(manifest.cache_bytes_per_token * manifest.layer_count, 1)
        peak_count = parameters.nominal_cache_tokens_per_node * len(view.nodes)
        idle_count = min(max(peak_count, manifest.max_context_tokens), spare_bytes // token_bytes)
        self.token_count = max(self._desired_count, int(idle_count), manifest.min_context_tokens)

        tolerance = parameters.queue_tolerance
        is_full = view.cache_token_count >= (1 - tolerance) * self._capacity
        if not is_full or view.waiting_count <= tolerance / 2 * view.running_count:
            self._sufficient_at_s = now_s
        self._is_capacity_sufficient = now_s - self._sufficient_at_s < SHRINK_DELAY_S

    def limit_token_count(self, view: PipelineView, nodes: list[str]) -> int:
        """Return the largest count up to `token_count` that fits into `nodes`.

        Slightly less than `token_count` is enough if the running plan has room for no more:
        a few waiting requests cost less than a layer less on each node.
        """
        manifest = self._manifest
        self._capacity = capacity = count_route_capacity(
            manifest, view, Routes(view.stages, view.prompt_stages)
        )
        low, high = manifest.min_context_tokens, self.token_count
        # Below one context, a single request may need the rest, and would never be admitted.
        min_capacity = max(SHRINK_RATIO * high, min(high, manifest.max_context_tokens))
        if self._is_capacity_sufficient and capacity >= min_capacity:
            high = max(min(high, capacity), low)
        if _can_serve(manifest, view, nodes, high):
            return high
        while high - low > 1:
            middle = (low + high) // 2
            low, high = (
                (middle, high) if _can_serve(manifest, view, nodes, middle) else (low, middle)
            )
        return low


def fit_holdings(
    manifest: ModelManifest,
    memory_bytes: int,
    token_count: int,
    required: Iterable[Holding],
    candidates: Iterable[Holding],
) -> tuple[Holding, ...]:
    """Return `required`, then each candidate that fits.

    A later candidate for a layer adds its weights or its cache to the earlier one.
    """
    holdings = {holding.layer: holding for holding in required}
    memory_bytes -= sum(get_holding_bytes(manifest, h, token_count) for h in holdings.values())
    for candidate in candidates:
        size_bytes = 0
        if previous := holdings.get(candidate.layer):
            size_bytes -= get_holding_bytes(manifest, previous, token_count)
            candidate = Holding(
                candidate.layer,
                previous.has_cache or candidate.has_cache,
                previous.is_urgent or candidate.is_urgent,
                previous.has_weights or candidate.has_weights,
            )
        size_bytes += get_holding_bytes(manifest, candidate, token_count)
        if size_bytes <= memory_bytes:
            memory_bytes -= size_bytes
            holdings[candidate.layer] = candidate
    return tuple(holdings.values())
