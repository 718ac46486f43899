"""The memory model: the size of replicas, and the cache size to plan for."""

from __future__ import annotations

from bisect import bisect_left
from collections.abc import Collection, Iterable

from layerpool.models.interface import ModelManifest
from layerpool.planner.estimation.window import WindowMaximum
from layerpool.planner.interface import PipelineView
from layerpool.planner.parameters import PlannerParameters
from layerpool.protocol.plans import Holding


def get_holding_bytes(manifest: ModelManifest, holding: Holding, token_count: int) -> int:
    """Weights without the cache leave room for the prompts in progress."""
    if not holding.has_cache:
        token_count = min(token_count, manifest.max_prompt_cache_tokens)
    weight_bytes = manifest.layers[holding.layer].size_bytes * holding.has_weights
    return weight_bytes + token_count * manifest.cache_bytes_per_token


def count_cache_capacity(
    manifest: ModelManifest, memory_bytes: int, holdings: Collection[Holding]
) -> int:
    """Return the entries per layer that fit beside the weights; -1 if the weights do not."""
    free_bytes = memory_bytes - sum(get_holding_bytes(manifest, h, 0) for h in holdings)
    entry_count = free_bytes // max(manifest.cache_bytes_per_token, 1)
    cached_count = sum(holding.has_cache for holding in holdings)
    prompt_count = (len(holdings) - cached_count) * manifest.max_prompt_cache_tokens
    return max(
        entry_count // max(len(holdings), 1),
        (entry_count - prompt_count) // max(cached_count, 1),
        -1,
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


def can_serve(
    manifest: ModelManifest, view: PipelineView, nodes: Iterable[str], token_count: int
) -> bool:
    memory_bytes = (view.nodes[node].memory_bytes for node in sort_by_memory(view, nodes))
    return can_hold_model(manifest, memory_bytes, token_count)


def select_usable_nodes(manifest: ModelManifest, view: PipelineView) -> tuple[list[str], bool]:
    """Return the nodes that may own layers, and whether they can hold the model.

    A leaving node is among them only while it owns layers and the others cannot hold the model.
    """
    nodes = sorted(name for name, node in view.nodes.items() if not node.is_leaving)
    if not can_serve(manifest, view, nodes, manifest.min_context_tokens):
        owners = set(view.routes.get_layers())
        nodes = sorted({*nodes, *(owners & view.nodes.keys())})
    return nodes, can_serve(manifest, view, nodes, manifest.min_context_tokens)


def limit_token_count(
    manifest: ModelManifest, view: PipelineView, nodes: list[str], token_count: int
) -> int:
    """Return the largest count up to `token_count` with which `nodes` hold the model."""
    counts = range(token_count, manifest.min_context_tokens, -1)
    if counts and can_serve(manifest, view, nodes, token_count):
        return token_count
    index = bisect_left(counts, True, key=lambda count: can_serve(manifest, view, nodes, count))
    return counts[index] if index < len(counts) else manifest.min_context_tokens


class CacheReserve:
    """The entries per layer to plan for: upwards at once, and downwards after a delay."""

    def __init__(self, manifest: ModelManifest, parameters: PlannerParameters) -> None:
        self.token_count = 0
        self._manifest = manifest
        self._parameters = parameters
        self._desired_counts = WindowMaximum(parameters.load_window_s)
        self._reserved_count = 0.0

    def record_view(self, now_s: float, view: PipelineView, predicted_count: int) -> None:
        manifest, parameters = self._manifest, self._parameters
        desired_count = max(view.desired_cache_token_count, view.cache_token_count)
        peak_count = self._desired_counts.record_value(now_s, desired_count)
        # The reserve moves in steps, so that each new request does not change the holdings.
        headroom = parameters.cache_headroom
        if not 1 + headroom / 4 <= self._reserved_count / max(peak_count, 1) <= 1 + 3 * headroom:
            self._reserved_count = peak_count * (1 + headroom)
        # Beyond that, one context and `predicted_count` get what two copies of the model leave.
        idle_count = max(manifest.max_context_tokens, predicted_count)
        spare_bytes = sum(node.memory_bytes for node in view.nodes.values()) // 2
        spare_bytes -= manifest.weight_bytes
        token_bytes = max(manifest.cache_bytes_per_token * manifest.layer_count, 1)
        idle_count = min(idle_count, spare_bytes // token_bytes)
        self.token_count = max(int(self._reserved_count), idle_count, manifest.min_context_tokens)
