"""Searches for the node order that balances the stages best among the copies that exist.

A node with little memory cannot follow a large shift of the stage boundaries. It can keep its
layers if a node with more copies moves to its other side. See journal/standby-placement.md.
"""

from __future__ import annotations

from collections.abc import Mapping, Sequence, Set
from statistics import median

from layerpool.planner.cost_model import CostModel, Stages
from layerpool.protocol.plans import Stage

BEAM_WIDTH = 3  # partial plans that are kept for each end layer
BISECTION_COUNT = 4
MAX_SKIPPED_LAYER_COUNT = 2  # a stage may be this much shorter than its longest possible one

_Path = tuple[tuple[int, int, int], ...]  # node index, start layer, end layer


def _search_path(
    runs: Sequence[Sequence[tuple[int, int]]],
    last_layers: Sequence[int],
    capacities: Sequence[float],
    factor_sums: Sequence[float],
) -> _Path | None:
    """Return stages within `capacities`, or None if the beam search finds none.

    `runs[layer]` lists each holder of `layer` with the end of its longest stage from there.
    """
    layer_count = len(runs)
    states: list[dict[int, _Path]] = [{} for _ in range(layer_count + 1)]  # by used-node mask
    states[0][0] = ()
    for start, holders in enumerate(runs):
        if not states[start]:
            continue
        # Prefer the partial plans that leave the most capacity, and leave it for later layers.
        values = [
            (1 << index, min(int(capacities[index]), remaining + 1) + 0.02 * remaining)
            for index, _ in holders
            for remaining in [last_layers[index] - start]
        ]
        relevant_mask = sum(1 << index for index, last in enumerate(last_layers) if last >= start)
        paths = {mask & relevant_mask: path for mask, path in states[start].items()}
        masks = sorted(paths, key=lambda mask: sum(value for bit, value in values if mask & bit))
        for index, end in holders:
            while factor_sums[end] - factor_sums[start] > capacities[index]:
                end -= 1
            for mask in masks[:BEAM_WIDTH]:
                if not mask >> index & 1:
                    for stop in range(max(end - MAX_SKIPPED_LAYER_COUNT, start + 1), end + 1):
                        states[stop][mask | 1 << index] = (*paths[mask], (index, start, stop))
    return next(iter(states[-1].values()), None)


def search_balanced_stages(
    model: CostModel,
    layers: Mapping[str, Set[int]],
    slot_counts: Mapping[str, int],
    max_bottleneck: float,
) -> Stages:
    """Return stages of `layers`, in any order, that are faster than `max_bottleneck`; or none."""
    nodes = [node for node, held in layers.items() if held]
    runs: list[list[tuple[int, int]]] = [[] for _ in model.layer_factors]
    for index, node in enumerate(nodes):
        end = 0
        for layer in sorted(layers[node], reverse=True):
            end = end if layer + 1 in layers[node] else layer + 1
            runs[layer].append((index, min(end, layer + slot_counts[node])))
    if not all(runs):
        return ()
    last_layers = [max(layers[node]) for node in nodes]
    factors = [model.node_factors[node] for node in nodes]
    # Rounding down costs each stage part of a layer.
    low = (model.factor_sums[-1] + 0.25 * len(nodes)) / sum(1 / factor for factor in factors)
    high = max_bottleneck
    stages: Stages = ()
    for _ in range(BISECTION_COUNT):
        if high < 1.02 * low:
            break
        limit = (low * low * high) ** (1 / 3) if high > 1.3 * low else (low + high) / 2
        path = _search_path(runs, last_layers, [limit / f for f in factors], model.factor_sums)
        if path is None:
            low = limit
        else:
            stages = tuple(Stage(nodes[index], start, end) for index, start, end in path)
            high = max(map(model.get_stage_factor, stages))
    return stages


def sort_by_position(
    order: Sequence[str], stages: Stages, layers: Mapping[str, Set[int]]
) -> list[str]:
    """Sort `order` by `stages`; other nodes by their `layers`, or else behind their predecessor."""
    positions = {stage.node: (stage.start_layer + stage.end_layer - 1) / 2 for stage in stages}
    position = -1.0
    for node in order:
        held = layers.get(node)
        position = positions.setdefault(node, median(held) if held else position)
    return sorted(order, key=positions.__getitem__)
