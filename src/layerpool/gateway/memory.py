"""Schedules the garbage collection of a coordinator process (journal/soak.md)."""

from __future__ import annotations

import asyncio
import gc

from aiohttp import web

from layerpool.transport.heap import HEAP_TRIM_INTERVAL_S, trim_heap

# At the default of 700, the objects of waiting streams reach the oldest generation and trigger
# full collections, which block the event loop for 0.2 to 0.5 s at 5,000 connections.
GARBAGE_COLLECTION_THRESHOLD = 50_000
MAX_FULL_COLLECTION_CONNECTION_COUNT = 100  # about 20 ms; 500 would take up to 120 ms


async def reclaim_memory_forever(server: web.Server) -> None:
    """Collect on a timer while that is cheap: a light load takes minutes to reach the threshold."""
    gc.set_threshold(GARBAGE_COLLECTION_THRESHOLD)
    while True:
        await asyncio.sleep(HEAP_TRIM_INTERVAL_S)
        if len(server.connections) <= MAX_FULL_COLLECTION_CONNECTION_COUNT:
            gc.collect()
        trim_heap()
