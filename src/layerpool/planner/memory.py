"""Chooses the cache size to plan for, and fits each node's holdings into its memory."""

from __future__ import annotations

from collections.abc import Collection, Iterable

import numpy as np

from layerpool.models.interface import ModelManifest
from layerpool.planner.partition import FloatArray
from layerpool.protocol.plans import Holding

GROWTH_RATIO = 1.02  # reserved beyond the desired count, so that each new request does not replan
SHRINK_RATIO = 0.92
SHRINK_DELAY_S = 60.0
IDLE_COPY_COUNT = 2.3  # copies of each layer that the reserve for future load leaves room for


def get_layer_bytes(manifest: ModelManifest, token_count: int) -> FloatArray:
    """Return the size of each layer with a cache of `token_count` entries."""
    sizes: FloatArray = np.array([layer.size_bytes for layer in manifest.layers], dtype=float)
    return sizes + token_count * manifest.cache_bytes_per_token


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


def limit_token_count(manifest: ModelManifest, memory_bytes: list[int], token_count: int) -> int:
    """Return the largest count up to `token_count` that fits; at least one full context."""
    if can_hold_model(manifest, memory_bytes, token_count):
        return token_count
    low, high = manifest.max_context_tokens, token_count
    while high - low > 1:
        middle = (low + high) // 2
        low, high = (
            (middle, high) if can_hold_model(manifest, memory_bytes, middle) else (low, middle)
        )
    return low


class CacheReserve:
    """Follows the desired cache size upwards at once, and downwards after a delay."""

    def __init__(self, manifest: ModelManifest) -> None:
        self._manifest = manifest
        self._weight_bytes = manifest.weight_bytes
        self._token_count = 0
        self._used_at_s = 0.0

    def update_token_count(self, now_s: float, desired_token_count: int, memory_bytes: int) -> int:
        """Return the entries per layer to plan for; as large as the weights if memory allows."""
        if desired_token_count >= SHRINK_RATIO * self._token_count:
            self._used_at_s = now_s
        if desired_token_count > self._token_count or now_s - self._used_at_s > SHRINK_DELAY_S:
            self._token_count = int(desired_token_count * GROWTH_RATIO)
        idle_bytes = min(self._weight_bytes, memory_bytes / IDLE_COPY_COUNT - self._weight_bytes)
        token_bytes = max(self._manifest.cache_bytes_per_token * self._manifest.layer_count, 1)
        idle_token_count = int(idle_bytes / token_bytes)
        return max(self._token_count, idle_token_count, self._manifest.max_context_tokens)


def fit_holdings(
    manifest: ModelManifest,
    memory_bytes: int,
    token_count: int,
    required_layers: Collection[int],
    candidates: Iterable[Holding],
) -> tuple[Holding, ...]:
    """Return `required_layers`, then each candidate that fits, without its cache if necessary."""
    cache_bytes = token_count * manifest.cache_bytes_per_token
    holdings = {layer: Holding(layer, is_urgent=True) for layer in sorted(required_layers)}
    free_bytes = memory_bytes - sum(manifest.layers[i].size_bytes + cache_bytes for i in holdings)
    for holding in candidates:
        weight_bytes = manifest.layers[holding.layer].size_bytes
        if holding.layer in holdings or weight_bytes > free_bytes:
            continue
        free_bytes -= weight_bytes
        if holding.has_cache and cache_bytes <= free_bytes:
            free_bytes -= cache_bytes
            holdings[holding.layer] = holding
        else:
            holdings[holding.layer] = Holding(holding.layer, False, holding.is_urgent)
    return tuple(holdings.values())
