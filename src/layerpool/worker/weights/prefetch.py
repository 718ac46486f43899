"""Which layers a worker keeps on its disk. No I/O."""

from __future__ import annotations

import zlib
from collections.abc import Collection, Sequence

from layerpool.protocol.plans import Holding

CACHE_ONLY_RANK = -1
LOADED_RANK = 0


def rank_layers(node: str, holdings: Collection[Holding], layer_count: int) -> dict[int, int]:
    """Return the rank of every layer, in ascending order: the lowest is the most useful on disk.

    A cache-only holding needs its file to take over, and a loaded layer only after a restart. Any
    other layer's rank is its distance from the holdings, since stages grow at their ends. Workers
    without holdings start from different layers.
    """
    ranks = {h.layer: LOADED_RANK if h.has_weights else CACHE_ONLY_RANK for h in holdings}
    if not ranks:
        first_layer = zlib.crc32(node.encode()) % layer_count
        return {(first_layer + offset) % layer_count: offset + 1 for offset in range(layer_count)}
    for layer in set(range(layer_count)) - ranks.keys():
        ranks[layer] = min(abs(layer - holding.layer) for holding in holdings)
    return dict(sorted(ranks.items(), key=lambda item: (item[1], item[0])))


def select_disk_layers(
    node: str, holdings: Collection[Holding], layer_sizes: Sequence[int], limit_bytes: int
) -> list[int]:
    """Return the layers that fill an empty disk while `holdings` do not change, in order."""
    layers = []
    for layer in rank_layers(node, holdings, len(layer_sizes)):
        limit_bytes -= layer_sizes[layer]
        if limit_bytes < 0:
            break
        layers.append(layer)
    return layers


def get_max_kept_rank(new_rank: int) -> int:
    """Return the highest rank that a layer of `new_rank` does not replace.

    The margin for prefetched layers keeps a boundary that moves back and forth from causing
    transfers.
    """
    return new_rank if new_rank <= LOADED_RANK else 2 * new_rank + 2


def select_evictions(
    ranks: dict[int, int], file_sizes: dict[int, int], excess_bytes: int, max_kept_rank: float
) -> list[int] | None:
    """Return the least useful files that free `excess_bytes`, or None if too few may go."""
    layers = []
    for layer in filter(file_sizes.__contains__, reversed(ranks)):
        if excess_bytes <= 0 or ranks[layer] <= max_kept_rank:
            break
        layers.append(layer)
        excess_bytes -= file_sizes[layer]
    return layers if excess_bytes <= 0 else None
