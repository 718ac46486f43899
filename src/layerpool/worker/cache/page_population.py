"""Makes the cache's pages resident on a thread, before the event loop writes to them.

One push writes an entry of every stream, each to another huge page. Faulting those in blocked the
event loop, and so the heartbeat, for seconds (journal/slow-is-not-dead.md).
"""

from __future__ import annotations

import asyncio
import weakref
from collections.abc import Callable
from functools import partial

from layerpool.environment import create_thread_pool
from layerpool.worker.cache.paged import LayerCache, PagedCache
from layerpool.worker.host import Host

RETRY_DELAY_S = 0.02


class PagePopulator:
    def __init__(
        self,
        host: Host,
        cache: PagedCache,
        on_writable: Callable[[], None],
        has_memory: Callable[[], bool],
    ) -> None:
        """`on_writable` is called when a layer accepts copies again.

        New blocks wait until `has_memory` returns True.
        """
        self.is_throttled = False  # then the thread leaves most of the CPU quota to the others
        self._host = host
        self._cache = cache
        self._on_writable = on_writable
        self._has_memory = has_memory
        self._retry: asyncio.TimerHandle | None = None
        self._thread = create_thread_pool("page-populator")
        self._pending_layers: weakref.WeakSet[LayerCache] = weakref.WeakSet()

    def populate_new_blocks(self) -> None:
        """Start on each layer's blocks from its `populated_block_count` on, in order."""
        if self._retry:
            self._retry.cancel()
            self._retry = None
        if not self._has_memory():
            loop = asyncio.get_running_loop()
            self._retry = loop.call_later(RETRY_DELAY_S, self.populate_new_blocks)
            return
        cache, ranges_by_start = self._cache, {}
        for layer_cache in cache.layers.values():
            start = layer_cache.populated_block_count
            if start < cache.block_limit and layer_cache not in self._pending_layers:
                if start not in ranges_by_start:
                    ranges_by_start[start] = cache.get_resident_page_ranges(start)
                self._pending_layers.add(layer_cache)
                self._submit_ranges(layer_cache, ranges_by_start[start]).add_done_callback(
                    partial(self._finish_layer, weakref.ref(layer_cache), cache.block_limit)
                )

    def populate_ranges(self, byte_ranges: list[tuple[int, int]]) -> None:
        """Populate `byte_ranges` in every layer."""
        for layer_cache in self._cache.layers.values() if byte_ranges else ():
            self._submit_ranges(layer_cache, byte_ranges)

    def _submit_ranges(
        self, layer_cache: LayerCache, byte_ranges: list[tuple[int, int]]
    ) -> asyncio.Future[None]:
        arguments = (weakref.ref(layer_cache.memory), byte_ranges, self.is_throttled)
        loop = asyncio.get_running_loop()
        future = loop.run_in_executor(self._thread, self._host.populate_pages, *arguments)
        future.add_done_callback(
            partial(self._repeat_trim, weakref.ref(layer_cache), self._cache.trim_count)
        )
        return future

    def _repeat_trim(
        self, reference: weakref.ref[LayerCache], trim_count: int, _: asyncio.Future[None]
    ) -> None:
        """The thread may have populated blocks that the cache trimmed after their submission."""
        cache, layer_cache = self._cache, reference()
        if layer_cache and trim_count != cache.trim_count and layer_cache in cache.layers.values():
            cache.release_trimmed_pages(layer_cache)

    def _finish_layer(
        self, reference: weakref.ref[LayerCache], block_count: int, _: asyncio.Future[None]
    ) -> None:
        if (layer_cache := reference()) is None:
            return
        self._pending_layers.remove(layer_cache)
        was_writable = self._cache.is_populated(layer_cache)
        layer_cache.populated_block_count = min(block_count, self._cache.block_limit)
        if not self._cache.is_populated(layer_cache):
            self.populate_new_blocks()
        elif not was_writable:
            self._on_writable()
