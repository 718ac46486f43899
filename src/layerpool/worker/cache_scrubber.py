"""Verifies the cache of standbys, which no kernel reads.

The kernels alone keep results exact. This finds a fault before a failover needs the entries.
"""

from __future__ import annotations

import asyncio

from layerpool.protocol.messages import CacheSegment
from layerpool.worker.cache.updates import split_segment
from layerpool.worker.node import WorkerNode

BYTES_PER_S = 64e6  # about 1% of a core
PASS_INTERVAL_S = 30.0


async def verify_standby_caches_forever(node: WorkerNode) -> None:
    cache = node.cache
    while True:
        await asyncio.sleep(PASS_INTERVAL_S)
        for layer in sorted(cache.layers.keys() - node.owned_layers):
            lengths = node.caches.get_lengths(layer, cache.indexes)
            rows = {key: count for key, count in zip(cache.indexes, lengths, strict=True) if count}
            segment = CacheSegment([layer], list(rows), [0] * len(rows), list(rows.values()))
            for part in split_segment(segment, cache.entry_bytes) if rows else ():
                size_bytes = sum(array.nbytes for array in node.read_checked_entries([part])[1])
                await asyncio.sleep(size_bytes / BYTES_PER_S)
