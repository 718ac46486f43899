"""Derives the order of the nodes from their stages and replicas."""

from __future__ import annotations

import math
from collections.abc import Mapping, Set
from itertools import cycle, groupby

from layerpool.planner.plan_batch import Routes, Stages
from layerpool.planner.routes import Arrangement
from layerpool.planner.snapshot import LayerSets, Snapshot

GOLDEN_RATIO = (math.sqrt(5) - 1) / 2  # its multiples spread evenly over a circle
MAX_SEARCH_STEP_COUNT = 20_000


def get_longest_run(layers: Set[int]) -> range:
    groups = groupby(enumerate(sorted(layers)), lambda item: item[1] - item[0])
    run = max(([layer for _, layer in group] for _, group in groups), key=len)
    return range(run[0], run[-1] + 1)


def _get_centers(stages: Stages) -> dict[str, float]:
    return {stage.node: (stage.start_layer + stage.end_layer) / 2 for stage in stages}


def list_congested_positions(snapshot: Snapshot) -> list[float]:
    """Return the centers of the decode stages: the lost ones first, then the slowest."""
    stages = snapshot.routes.decode
    factors = dict(zip(stages, snapshot.model.get_compute_factors(stages), strict=True))
    ranked = sorted(stages, key=lambda s: (s.node in snapshot.usable_nodes, -factors[s]))
    return list(_get_centers(tuple(ranked)).values())


def arrange_by_replicas(snapshot: Snapshot, layers: LayerSets) -> Arrangement:
    """Position each node at its longest run of `layers`, or of its other replicas.

    A node without any goes where the load is highest. In a new pipeline, the nodes with the most
    memory are spread evenly, so that every layer is within reach of one.
    """
    nodes, layer_count = snapshot.view.nodes, snapshot.layer_count
    spread = [layer_count * ((0.2 + index * GOLDEN_RATIO) % 1) for index in range(len(nodes))]
    free_positions = cycle(list_congested_positions(snapshot) or spread)
    positions = {}
    for name in sorted(nodes, key=lambda name: (-nodes[name].memory_bytes, name)):
        held = layers.get(name) or nodes[name].loaded_layers or nodes[name].disk_layers
        if held and (len(held) < layer_count or nodes[name].loaded_layers):
            run = get_longest_run(held)
            positions[name] = (run.start + run.stop) / 2
        else:
            positions[name] = next(free_positions)
    return Arrangement(positions, positions)


def arrange_by_routes(routes: Routes, base: Arrangement) -> Arrangement:
    """Position each owner at its stages, and the other nodes as in `base`."""
    decode, prompt = map(_get_centers, routes)
    return Arrangement(
        {**base.decode_positions, **prompt, **decode},
        {**base.prompt_positions, **decode, **prompt},
    )


def arrange_by_order(order: list[str], base: Arrangement) -> Arrangement:
    positions = {**base.decode_positions, **{node: -1 / (i + 1) for i, node in enumerate(order)}}
    return Arrangement(positions, positions)


def search_complete_order(
    layers: Mapping[str, Set[int]], slot_counts: Mapping[str, int], layer_count: int
) -> list[str]:
    """Return any order in which the nodes run the whole model, each with one run of its `layers`.

    A depth-first search. Each node takes its longest run, which never excludes a solution. The
    result is empty if there is no such order, or none within MAX_SEARCH_STEP_COUNT steps.
    """
    holders = [[n for n in layers if layer in layers[n]] for layer in range(layer_count)]
    if not all(holders):
        return []
    last_layers = {node: max(held, default=-1) for node, held in layers.items()}
    visited: set[tuple[int, frozenset[str]]] = set()
    stack: list[tuple[int, tuple[str, ...]]] = [(0, ())]
    while stack and len(visited) < MAX_SEARCH_STEP_COUNT:
        start, path = stack.pop()
        if start == layer_count:
            return list(path)
        used = frozenset(node for node in path if last_layers[node] >= start)
        if (start, used) in visited:
            continue
        visited.add((start, used))
        branches = []
        for node in holders[start]:
            end = start
            while end in layers[node] and end - start < slot_counts[node]:
                end += 1
            if end > start and node not in used:
                branches.append((end, (*path, node)))
        stack += sorted(branches, key=lambda branch: -last_layers[branch[1][-1]])
    return []
