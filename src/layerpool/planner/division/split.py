"""Selects nodes that can start a new pipeline from the weights on their own disks."""

from __future__ import annotations

import math
from collections.abc import Callable, Sequence

from layerpool.models.interface import ModelManifest
from layerpool.planner.interface import PoolNodeView

MAX_OVERLOAD_RATIO = 1.5
"""A first stage may exceed its node's share of the layers by this much; later moves even it out."""


def select_stored_route(
    manifest: ModelManifest,
    candidates: Sequence[PoolNodeView],
    layer_shares: dict[str, float],
    is_available: Callable[[str, list[str]], bool],
) -> list[str] | None:
    """Return nodes whose disks hold consecutive stages of the whole model, or None.

    `layer_shares` has each node's layers in a balanced pipeline. `is_available` says whether a node
    can be taken in addition to those that are selected. Of equal stages, the first candidate wins.
    """
    selected: list[str] = []
    layer = 0
    while layer < manifest.layer_count:
        ends = {
            view.name: _find_stage_end(manifest, view, layer, layer_shares[view.name])
            for view in candidates
            if layer in view.disk_layers and view.name not in selected
        }
        # Relative to its share, so that the new pipeline does not get all the fast nodes.
        names = sorted(ends, key=lambda name: -min((ends[name] - layer) / layer_shares[name], 1))
        name = next((n for n in names if ends[n] > layer and is_available(n, selected)), None)
        if name is None:
            return None
        selected.append(name)
        layer = ends[name]
    return selected


def _find_stage_end(manifest: ModelManifest, view: PoolNodeView, start: int, share: float) -> int:
    cache_bytes = manifest.max_context_tokens * manifest.cache_bytes_per_token
    max_end = min(start + math.ceil(MAX_OVERLOAD_RATIO * share), manifest.layer_count)
    free_bytes = view.memory_bytes
    for layer in range(start, max_end):
        free_bytes -= manifest.layers[layer].size_bytes + cache_bytes
        if free_bytes < 0 or layer not in view.disk_layers:
            return layer
    return max_end
