"""Chooses the order of the nodes, which decides who can take over whose layers."""

from __future__ import annotations

from collections.abc import Mapping, Sequence, Set
from itertools import combinations
from statistics import median

from layerpool.planner.cost_model import Stages

MAX_SEARCH_STEP_COUNT = 20_000
MAX_SWAP_NODE_COUNT = 40
STAGE_GROWTH_RATIO = 1.25  # of each stage, during overlapping faults


def _arrange_peak(ascending: Sequence[str]) -> list[str]:
    """Return the nodes with the first ones at both ends and the last one in the middle."""
    return [*ascending[1::2], *reversed(ascending[::2])]


def _arrange_two_peaks(ascending: Sequence[str]) -> list[str]:
    """Return the nodes with the last ones near the quartiles, far from each other and the ends."""
    return _arrange_peak(ascending[::2]) + _arrange_peak(ascending[1::2])


def _interleave_nodes(outer: Sequence[str], inner: Sequence[str]) -> list[str]:
    """Spread `inner` evenly between the first and the last node of `outer`."""
    positions = {node: index / max(len(outer) - 1, 1) for index, node in enumerate(outer)}
    positions |= {node: (index + 0.5) / len(inner) for index, node in enumerate(inner)}
    return sorted(positions, key=positions.__getitem__)


def _pop_neighbour(
    nodes: list[str], end_size: float, sizes: Mapping[str, float], spare: Mapping[str, float]
) -> str:
    """Remove the first node that can run `end_size` layers in half of its `spare` slots.

    If none can, remove the one that can run the most.
    """
    node = max(nodes, key=lambda node: min(sizes[node], spare[node] / 2, end_size))
    nodes.remove(node)
    return node


def design_order(sizes: Mapping[str, float], slot_counts: Mapping[str, int]) -> list[str]:
    """Alternate nodes with few and with many spare slots.

    `sizes` is each node's expected layer count, and `slot_counts` the layers that its memory
    holds. A fault shifts every stage boundary except the two ends, so the nodes with the fewest
    spare slots go there; the next ones go to the middle, where an end's fault shifts less. But an
    end has one neighbour only: where a typical neighbour cannot hold a large stage in addition to
    its own, the smallest stages go to the ends.
    """
    spare = {node: slot_counts[node] - STAGE_GROWTH_RATIO * size for node, size in sizes.items()}
    by_spare = sorted(sizes, key=lambda node: (spare[node], node))
    if len(by_spare) < 3:
        return by_spare
    count = len(by_spare) // 2 + 1
    flexible = sorted(by_spare[count:], key=sizes.__getitem__)
    if median(spare[node] for node in flexible) >= STAGE_GROWTH_RATIO * max(sizes.values()):
        last, first, *tight = by_spare[:count]
        before_last = _pop_neighbour(flexible, sizes[last], sizes, spare)
        second = [_pop_neighbour(flexible, sizes[first], sizes, spare)] if flexible else []
        inner = _interleave_nodes(_arrange_two_peaks(flexible), _arrange_peak(tight[::-1]))
        middle = [*second, *inner, before_last]
    else:
        last, first, *by_size = sorted(sizes, key=lambda n: (sizes[n], -slot_counts[n], n))
        small_count = (len(by_size) - 1) // 2
        large, small = by_size[small_count:], by_size[:small_count][::-1]
        middle = _interleave_nodes(_arrange_two_peaks(large), _arrange_two_peaks(small))
    return _reduce_deficit([first, *middle, last], sizes, slot_counts)


def _reduce_deficit(
    order: list[str], sizes: Mapping[str, float], slot_counts: Mapping[str, int]
) -> list[str]:
    """Swap nodes while that lets neighbours hold more of each other's layers."""
    spare = {node: slot_counts[node] - sizes[node] for node in order}

    def compute_deficit() -> float:
        deficit = 0.0
        free = [0.0, *(spare[node] for node in order), 0.0]
        for index, node in enumerate(order):
            remainder = max(sizes[node] - free[index], 0.0)
            deficit += max(remainder - free[index + 2], 0.0)
            free[index + 2] = max(free[index + 2] - remainder, 0.0)
        return deficit

    deficit = compute_deficit()
    if len(order) > MAX_SWAP_NODE_COUNT:
        return order
    for left, right in sorted(combinations(range(len(order)), 2), key=lambda p: p[1] - p[0]):
        if deficit == 0:
            break
        order[left], order[right] = order[right], order[left]
        if (swapped_deficit := compute_deficit()) < deficit - 1e-6:
            deficit = swapped_deficit
        else:
            order[left], order[right] = order[right], order[left]
    return order


def sort_by_layers(layers: Mapping[str, Set[int]]) -> list[str]:
    """Order the nodes that hold any layer by the median of their layers."""
    return sorted((n for n in layers if layers[n]), key=lambda node: (median(layers[node]), node))


def merge_order(order: Sequence[str], leading: Sequence[str]) -> list[str]:
    """Adopt the order `leading`. Each other node of `order` stays behind its predecessor."""
    followers: dict[str | None, list[str]] = {None: [], **{node: [] for node in leading}}
    predecessor = None
    for node in order:
        if node in followers:
            predecessor = node
        else:
            followers[predecessor].append(node)
    return [*followers[None], *(n for node in leading for n in (node, *followers[node]))]


def insert_node(
    order: Sequence[str],
    node: str,
    held_layers: Set[int],
    stages: Stages,
    speeds: Mapping[str, float],
) -> list[str]:
    """Insert `node` next to the layers that it holds, or else where the load is highest."""
    owned = {stage.node: stage for stage in stages}
    layer_count = stages[-1].end_layer if stages else 0

    def compute_load(index: int) -> float:
        layer_sum = speed_sum = 0.0
        for position in range(max(index - 4, 0), min(index + 4, len(order))):
            weight = 0.6 ** abs(position + 0.5 - index)
            stage = owned.get(order[position])
            layer_sum += weight * len(stage.layers) if stage else 0.0
            speed_sum += weight * speeds.get(order[position], 0.0)
        return layer_sum / (speed_sum + speeds[node])

    if 0 < len(held_layers) <= layer_count // 2:
        center = median(held_layers)
        following = (
            index
            for index, name in enumerate(order)
            if name in owned and owned[name].start_layer + owned[name].end_layer - 1 > 2 * center
        )
        index = next(following, len(order))
    else:
        index = max(range(len(order) + 1), key=compute_load)
    return [*order[:index], node, *order[index:]]


def propose_relocations(
    order: Sequence[str], stages: Stages, speeds: Mapping[str, float]
) -> list[list[str]]:
    """Return orders that move evenly spaced nodes into the largest gap left by absent owners.

    The neighbours of a relocated node hold its layers already, whereas closing a wide gap from
    both sides shifts every boundary by many layers. `speeds` has the usable nodes.
    """
    gaps: list[list[int]] = [[]]
    sizes = {stage.node: len(stage.layers) for stage in stages}
    for index, node in enumerate(order):
        if node in speeds:
            gaps.append([])
        elif node in sizes:
            gaps[-1].append(index)
    gap = max(gaps, key=lambda indexes: sum(sizes[order[index]] for index in indexes))
    if not gap:
        return []
    share = sum(sizes[order[index]] for index in gap) / sum(sizes.values())
    donors = [
        node
        for index, node in enumerate(order)
        if node in speeds and not gap[0] - 2 <= index <= gap[-1] + 2
    ]
    proposals = []
    for count in {max(1, round(share * len(speeds) * ratio)) for ratio in (0.6, 1.0)}:
        if 2 * count > len(donors):
            continue
        for phase in (0, 1):
            starts = (int((index + 0.5) * len(donors) / count) - 1 for index in range(count))
            moved = [donors[start + phase] for start in starts]
            before = [node for node in order[: gap[0]] if node not in moved]
            after = [node for node in order[gap[0] :] if node not in moved]
            proposals.append([*before, *moved, *after])
    return proposals


def search_covering_order(
    layers: Mapping[str, Set[int]], slot_counts: Mapping[str, int], layer_count: int
) -> list[str] | None:
    """Return any order in which nodes cover the model, each with one run of its `layers`.

    A depth-first search. Each node takes its longest run, which never excludes a solution. The
    result is None if there is no cover, or none within MAX_SEARCH_STEP_COUNT steps.
    """
    holders = [[n for n in layers if layer in layers[n]] for layer in range(layer_count)]
    if not all(holders):
        return None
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
    return None
