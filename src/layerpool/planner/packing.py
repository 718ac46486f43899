"""Decides whether layers fit into the memory of nodes, with any number of stages for each node.

This is bin packing. Models have few distinct layer sizes, for which dynamic programming is exact.
If there are too many, the closest sizes are rounded up to one, so a result is always feasible.
"""

from __future__ import annotations

import math
from bisect import bisect_left
from collections import Counter
from collections.abc import Collection, Iterable, Sequence
from functools import lru_cache
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from layerpool.models.interface import ModelManifest

MAX_TRANSITION_COUNT = 20_000  # for each node: ten distinct sizes, or two frequent and two others
UNREACHABLE_COUNT = -(2**50)

Sizes = tuple[int, ...]


def pack_layers(
    manifest: ModelManifest,
    memory_bytes: Sequence[int],
    token_count: int,
    excluded_layers: Collection[int] = (),
) -> list[int] | None:
    """Return an index into `memory_bytes` for each layer except `excluded_layers`, or None.

    Each layer needs its weights and the cache of `token_count` tokens. Whether they fit does not
    depend on the order of `memory_bytes`.
    """
    sizes = _get_layer_sizes(manifest, token_count, excluded_layers)
    nodes = sorted(range(len(memory_bytes)), key=lambda node: -memory_bytes[node])[: len(sizes)]
    ranks = _pack_sizes(sizes, tuple(memory_bytes[node] for node in nodes))
    return None if ranks is None else [nodes[rank] for rank in ranks]


def can_hold_model(
    manifest: ModelManifest,
    memory_bytes: Iterable[int],
    token_count: int,
    excluded_layers: Collection[int] = (),
) -> bool:
    return pack_layers(manifest, list(memory_bytes), token_count, excluded_layers) is not None


def select_retained_layers(
    manifest: ModelManifest, memory_bytes: int, layers: Iterable[int], token_count: int
) -> list[int]:
    """Return those of its `layers` that a drained node has memory for, the largest first."""
    sizes, retained = _get_layer_sizes(manifest, token_count, ()), []
    for layer in sorted(layers, key=lambda layer: (-sizes[layer], layer)):
        if sizes[layer] <= memory_bytes:
            memory_bytes -= sizes[layer]
            retained.append(layer)
    return retained


def count_max_tokens(
    manifest: ModelManifest, memory_bytes: Sequence[int], excluded_layers: Collection[int] = ()
) -> int:
    """Return the largest `token_count` for which `can_hold_model` is true, or -1."""

    def is_too_large(token_count: int) -> bool:
        return not can_hold_model(manifest, memory_bytes, token_count, excluded_layers)

    max_count = max(memory_bytes, default=0) // max(manifest.cache_bytes_per_token, 1)
    return bisect_left(range(max_count + 1), True, key=is_too_large) - 1


def count_missing_bytes(
    manifest: ModelManifest,
    memory_bytes: list[int],
    token_count: int,
    excluded_layers: Collection[int] = (),
) -> int:
    """Return the memory of one more node from which on the nodes hold the model; 0 if they do."""
    if can_hold_model(manifest, memory_bytes, token_count, excluded_layers):
        return 0
    sizes = _get_layer_sizes(manifest, token_count, excluded_layers)
    return _count_missing_bytes(sizes, tuple(memory_bytes))


@lru_cache(maxsize=256)
def _count_missing_bytes(sizes: Sizes, capacities: Sizes) -> int:
    def is_sufficient(added_bytes: int) -> bool:  # monotonic, unlike `_pack_contiguously`
        sorted_capacities = tuple(sorted((*capacities, added_bytes), reverse=True))
        return _pack_size_classes(sizes, sorted_capacities[: len(sizes)]) is not None

    return bisect_left(range(len(sizes) * max(sizes)), True, key=is_sufficient)


def _get_layer_sizes(
    manifest: ModelManifest, token_count: int, excluded_layers: Collection[int]
) -> Sizes:
    cache_bytes = token_count * manifest.cache_bytes_per_token
    layers = enumerate(manifest.layers)
    return tuple([file.size_bytes + cache_bytes for i, file in layers if i not in excluded_layers])


@lru_cache(maxsize=2048)
def _pack_sizes(sizes: Sizes, capacities: Sizes) -> Sizes | None:
    """`capacities` are in descending order."""
    ranks = _pack_contiguously(sizes, capacities)
    if ranks is None and sum(sizes) <= sum(capacities):
        return _pack_size_classes(sizes, capacities)
    return ranks


def _pack_contiguously(sizes: Sizes, capacities: Sizes) -> Sizes | None:
    """Try one stage for each node. The two largest nodes get the end layers, the largest ones."""
    ranks: list[int] = []
    for position in range(len(capacities)):
        rank = (position + 1) % len(capacities)
        free_bytes = capacities[rank]
        while len(ranks) < len(sizes) and (free_bytes := free_bytes - sizes[len(ranks)]) >= 0:
            ranks.append(rank)
    return tuple(ranks) if len(ranks) == len(sizes) else None


class _Transitions(NamedTuple):
    """A state is a number of layers of each size class. The pairs are sorted by their sum."""

    counts: NDArray[np.int64]  # by `[state, class]`
    previous_states: NDArray[np.int64]  # by pair: what the earlier nodes hold
    added_states: NDArray[np.int64]  # by pair: what the next node adds
    offsets: NDArray[np.int64]  # by state: its first pair; the last element is the pair count


@lru_cache(maxsize=16)
def _create_transitions(class_counts: Sizes) -> _Transitions:
    counts = np.array(list(np.ndindex(*(count + 1 for count in class_counts))), np.int64)
    states, added_states = np.nonzero((counts[:, None] >= counts).all(axis=2))
    offsets = states.searchsorted(np.arange(len(counts) + 1))
    return _Transitions(counts, states - added_states, added_states, offsets)


@lru_cache(maxsize=64)
def _round_sizes(sizes: Sizes) -> Sizes:
    """Round up the sizes that add the fewest bytes, until `MAX_TRANSITION_COUNT` is met."""
    while True:
        counts = Counter(sizes)
        pair_counts = (math.comb(count + 2, 2) for count in sorted(counts.values())[:-1])
        if math.prod(pair_counts) <= MAX_TRANSITION_COUNT:
            return sizes
        smaller, larger = min(
            pairwise(sorted(counts)), key=lambda pair: counts[pair[0]] * (pair[1] - pair[0])
        )
        sizes = tuple(larger if size == smaller else size for size in sizes)


def _pack_size_classes(sizes: Sizes, capacities: Sizes) -> Sizes | None:
    """For each state of the other classes, maximize the layers of the most frequent size."""
    min_size = min(sizes)  # subtracted, so that all token counts share one cached result
    sizes = tuple(size + min_size for size in _round_sizes(tuple(s - min_size for s in sizes)))
    (common_size, common_count), *classes = Counter(sizes).most_common()
    class_sizes = np.array([size for size, _ in classes], np.int64)
    counts, previous_states, added_states, offsets = _create_transitions(
        tuple(count for _, count in classes)
    )
    state_bytes = counts @ class_sizes
    max_counts = np.where(np.arange(len(counts)), UNREACHABLE_COUNT, 0)
    steps = []
    for capacity in capacities:
        free_bytes = capacity - state_bytes
        common_counts = np.where(free_bytes < 0, UNREACHABLE_COUNT, free_bytes // common_size)
        totals = max_counts[previous_states] + common_counts[added_states]
        max_counts = np.maximum.reduceat(totals, offsets[:-1])
        steps.append((totals, common_counts))
        if max_counts[-1] >= common_count:
            break
    else:
        return None
    state, slots = len(counts) - 1, []
    for totals, common_counts in reversed(steps):
        pair = offsets[state] + totals[offsets[state] : offsets[state + 1]].argmax()
        state, added_state = previous_states[pair], added_states[pair]
        slot_counts = dict(zip(class_sizes.tolist(), counts[added_state].tolist(), strict=True))
        slots.append(slot_counts | {common_size: int(common_counts[added_state])})
    return _fill_slots(sizes, slots[::-1])


def _fill_slots(sizes: Sizes, slots: list[dict[int, int]]) -> Sizes:
    """`slots` has each node's layer counts by size. A stage continues while its node has a slot."""
    rank, ranks = 0, []
    for size in sizes:
        while not slots[rank][size]:
            rank = (rank + 1) % len(slots)
        slots[rank][size] -= 1
        ranks.append(rank)
    return tuple(ranks)
