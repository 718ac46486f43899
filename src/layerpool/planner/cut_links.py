"""Orders stages so that no activations cross a link that is cut."""

from __future__ import annotations

from collections.abc import Collection, Mapping
from functools import lru_cache

from layerpool.models.interface import ModelManifest

Link = frozenset[str]
"""The names of two nodes."""

MAX_STEP_COUNT_PER_START = 50
"""Beyond one step for each node. The search is for a Hamiltonian path, so it needs a bound."""


def find_connected_owners(
    manifest: ModelManifest,
    memory_bytes: Mapping[str, int],
    cut_links: Collection[Link],
    token_count: int,
) -> tuple[str, ...]:
    """Return each layer's owner, with one stage for each node, or nothing if no order is found."""
    cache_bytes = token_count * manifest.cache_bytes_per_token
    sizes = tuple(layer.size_bytes + cache_bytes for layer in manifest.layers)
    nodes = tuple(sorted(memory_bytes.items(), key=lambda node: (node[1], node[0])))
    if sum(sizes) > sum(memory_bytes.values()):
        return ()
    return _search_owners(sizes, nodes, frozenset(cut_links))


@lru_cache(maxsize=64)
def _search_owners(
    sizes: tuple[int, ...], nodes: tuple[tuple[str, int], ...], cut_links: frozenset[Link]
) -> tuple[str, ...]:
    """Search depth first. `nodes` are in ascending order of memory; the last is tried first."""
    for first_node in reversed(nodes):
        stack: list[tuple[tuple[str, ...], tuple[str, int]]] = [((), first_node)]
        for _ in range(len(nodes) + MAX_STEP_COUNT_PER_START):
            if not stack:
                break
            owners, (name, free_bytes) = stack.pop()
            while len(owners) < len(sizes) and (free_bytes := free_bytes - sizes[len(owners)]) >= 0:
                owners += (name,)
            if len(owners) == len(sizes):
                return owners
            if name in (used_names := set(owners)):
                stack += [
                    (owners, node)
                    for node in nodes
                    if node[0] not in used_names and Link((name, node[0])) not in cut_links
                ]
    return ()
