"""Orders stages so that no activations cross a link that is cut."""

from __future__ import annotations

from collections.abc import Collection, Mapping
from functools import lru_cache
from itertools import accumulate
from typing import NamedTuple

from layerpool.models.interface import ModelManifest

Link = frozenset[str]
"""The names of two nodes."""

MAX_STEP_COUNT_PER_START = 50
"""Beyond one step for each node. The search is for a Hamiltonian path, so it needs a bound."""
MAX_STATE_COUNT = 3000
"""Of the search with several stages for each node. It is exhaustive for small pipelines."""


class _Node(NamedTuple):
    name: str
    memory_bytes: int
    layers: frozenset[int] | range  # that it may own


def find_connected_owners(
    manifest: ModelManifest,
    memory_bytes: Mapping[str, int],
    cut_links: Collection[Link],
    token_count: int,
    drained_layers: Mapping[str, frozenset[int]],
) -> tuple[str, ...]:
    """Return each layer's owner, or nothing if no order of stages is found.

    A node in `drained_layers` gets only those layers.
    """
    cache_bytes = token_count * manifest.cache_bytes_per_token
    sizes = tuple(layer.size_bytes + cache_bytes for layer in manifest.layers)
    if sum(sizes) > sum(memory_bytes.values()):
        return ()
    nodes = tuple(
        _Node(name, size, drained_layers.get(name, range(len(sizes))))
        for name, size in sorted(memory_bytes.items(), key=lambda node: (node[1], node[0]))
    )
    links = frozenset(cut_links)
    return _search_single_stages(sizes, nodes, links) or _search_stages(sizes, nodes, links)


@lru_cache(maxsize=256)
def _search_single_stages(
    sizes: tuple[int, ...], nodes: tuple[_Node, ...], cut_links: frozenset[Link]
) -> tuple[str, ...]:
    """Search depth first. `nodes` are in ascending order of memory; the last is tried first."""
    for first_node in reversed(nodes):
        stack: list[tuple[tuple[str, ...], _Node]] = [((), first_node)]
        for _ in range(len(nodes) + MAX_STEP_COUNT_PER_START):
            if not stack:
                break
            owners, (name, free_bytes, layers) = stack.pop()
            while len(owners) in layers and (free_bytes := free_bytes - sizes[len(owners)]) >= 0:
                owners += (name,)
            if len(owners) == len(sizes):
                return owners
            if name in (used_names := set(owners)):
                stack += [
                    (owners, node)
                    for node in nodes
                    if node.name not in used_names and Link((name, node.name)) not in cut_links
                ]
    return ()


@lru_cache(maxsize=256)
def _search_stages(
    sizes: tuple[int, ...], nodes: tuple[_Node, ...], cut_links: frozenset[Link]
) -> tuple[str, ...]:
    """Search depth first, layer by layer. Nodes with more cut links go first, while they can."""
    indexes = range(len(nodes))
    neighbours = [
        [i for i in indexes if Link((node.name, nodes[i].name)) not in cut_links] for node in nodes
    ]
    min_sizes = list(accumulate(reversed(sizes), min))[::-1]  # from each layer on
    stack: list[tuple[tuple[int, ...], tuple[int, ...]]] = [
        ((), tuple(node.memory_bytes for node in nodes))
    ]
    states: set[tuple[int, tuple[int, ...], tuple[int, ...]]] = set()
    while stack and len(states) < MAX_STATE_COUNT:
        owners, free_bytes = stack.pop()
        if (layer := len(owners)) == len(sizes):
            return tuple(nodes[index].name for index in owners)
        slot_count = sum(size // min_sizes[layer] for size in free_bytes)
        if (state := (layer, owners[-1:], free_bytes)) in states or slot_count < len(sizes) - layer:
            continue
        states.add(state)
        candidates = neighbours[owners[-1]] if owners else indexes
        for index in sorted(candidates, key=lambda i: (-len(neighbours[i]), i in owners[-1:])):
            if layer in nodes[index].layers and (size := free_bytes[index] - sizes[layer]) >= 0:
                stack.append(
                    ((*owners, index), (*free_bytes[:index], size, *free_bytes[index + 1 :]))
                )
    return ()
