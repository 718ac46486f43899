"""Keeps the most useful weight files on a worker's disk, within its limit."""

from __future__ import annotations

import asyncio
import math
from collections.abc import Callable, Collection

from layerpool.environment import create_thread_pool, get_time_s
from layerpool.models.interface import ByteArray
from layerpool.protocol.plans import Holding
from layerpool.worker.weights.download import Download
from layerpool.worker.weights.files import WeightFiles, WeightFileWriter
from layerpool.worker.weights.prefetch import (
    LOADED_RANK,
    get_max_kept_rank,
    rank_layers,
    select_evictions,
)
from layerpool.worker.weights.scrubber import WeightScrubber

# Free space of the file system that a new file must leave.
HELD_LAYER_RESERVE_BYTES = 500 * 10**6
PREFETCH_RESERVE_BYTES = 10 * 10**9
MIN_FREE_BYTES = 5 * 10**9  # below it, prefetched files are deleted
PREFETCH_DELAY_S = 10.0  # after the holdings change
MAX_BUSY_PREFETCH_RANK = 3  # prefetching all layers under load costs 2% of the throughput
BUSY_PREFETCH_INTERVAL_S = 300.0  # before each layer beyond that rank; a new holding restarts it
SCAN_INTERVAL_S = 10.0


class WeightDisk:
    """Runs on the event loop. One thread does all writing, in order."""

    def __init__(self, node: str, files: WeightFiles) -> None:
        self.limit_bytes = 0
        self.files = files
        self.downloads: dict[int, Download] = {}
        self._node = node
        self._thread = create_thread_pool("weight-writer")
        self._holdings: set[Holding] = set()
        self._ranks = rank_layers(node, (), len(files.layer_files))
        self._changed_s = get_time_s()
        self._prefetch_start_s = -math.inf  # of the last one
        self._scanned_s = get_time_s()
        self._stored_layer: int | None = None  # being written from memory

    def set_holdings(self, holdings: Collection[Holding]) -> None:
        holdings = {Holding(holding.layer, has_weights=holding.has_weights) for holding in holdings}
        if holdings != self._holdings:
            dropped_layers = {holding.layer for holding in self._holdings}
            dropped_layers -= {holding.layer for holding in holdings}
            self._holdings, self._changed_s = holdings, get_time_s()
            self._ranks = rank_layers(self._node, holdings, len(self._ranks))
            for layer in dropped_layers:
                self.discard_download(layer)

    def accepts_layer(self, layer: int) -> bool:
        """Return whether a file for `layer` is missing, and has space."""
        if layer in self.files.layers or layer == self._stored_layer or not self.files.is_writable:
            return False
        return layer in self.downloads or self._select_evictions(layer) is not None

    def select_prefetch_layer(
        self, is_available: Callable[[int], bool], is_busy: bool
    ) -> int | None:
        if get_time_s() - self._changed_s < PREFETCH_DELAY_S:
            return None
        stable_s = get_time_s() - max(self._changed_s, self._prefetch_start_s)
        is_limited = is_busy and stable_s < BUSY_PREFETCH_INTERVAL_S
        for layer in (*self.downloads, *self._ranks):
            is_resumed = layer in self.downloads and self._prefetch_start_s > self._changed_s
            max_rank = MAX_BUSY_PREFETCH_RANK if is_limited and not is_resumed else math.inf
            is_missing = (
                LOADED_RANK < self._ranks[layer] <= max_rank and layer not in self.files.layers
            )
            if is_missing and is_available(layer):
                return layer if self.accepts_layer(layer) else None
        return None

    def get_download(self, layer: int) -> Download:
        """Resume or start a download to the disk. Requires `accepts_layer(layer)`."""
        if layer not in self.downloads:
            self._delete_layers(self._select_evictions(layer))
            if self._ranks[layer] > LOADED_RANK:  # one incomplete prefetch is enough
                self._discard_prefetches()
                self._prefetch_start_s = get_time_s()
            writer = WeightFileWriter(self.files, layer)
            self.downloads[layer] = Download(self._get_size(layer), writer, self._thread)
        return self.downloads[layer]

    def discard_download(self, layer: int) -> None:
        if download := self.downloads.pop(layer, None):
            self._thread.submit(download.sink.discard)

    async def scan_directory(self) -> None:
        self._scanned_s = get_time_s()
        await asyncio.to_thread(self.files.scan_directory)
        for layer in self.downloads.keys() & self.files.layers:
            self.discard_download(layer)

    async def enforce_limits(self) -> None:
        if get_time_s() - self._scanned_s > SCAN_INTERVAL_S:
            await self.scan_directory()
            if self.files.free_bytes < PREFETCH_RESERVE_BYTES:
                self._discard_prefetches()
            sizes = self._get_file_sizes()
            prefetched_bytes = sum(
                size_bytes for key, size_bytes in sizes.items() if self._ranks[key] > LOADED_RANK
            )
            excess_bytes = min(MIN_FREE_BYTES - self.files.free_bytes, prefetched_bytes)
            self._delete_layers(select_evictions(self._ranks, sizes, excess_bytes, LOADED_RANK))
        if self._get_used_bytes() > self.limit_bytes:
            for layer in list(self.downloads):
                self.discard_download(layer)
            sizes = self._get_file_sizes()
            excess_bytes = sum(sizes.values()) - self.limit_bytes
            self._delete_layers(select_evictions(self._ranks, sizes, excess_bytes, -math.inf))

    async def store_layer(self, layer: int, scrubber: WeightScrubber) -> None:
        """Write loaded weights, unless they are released or change. Requires `accepts_layer`."""
        self.discard_download(layer)
        self._delete_layers(self._select_evictions(layer))
        loop, writer = asyncio.get_running_loop(), WeightFileWriter(self.files, layer)
        self._stored_layer = layer

        async def write_chunk(offset: int, data: ByteArray) -> None:
            await loop.run_in_executor(self._thread, writer.write_range, offset, data)

        try:
            if await scrubber.verify_layer(layer, write_chunk):
                await loop.run_in_executor(self._thread, writer.finish, False)
        finally:
            self._thread.submit(writer.discard)
            self._stored_layer = None

    def _discard_prefetches(self) -> None:
        for layer in [key for key in self.downloads if self._ranks[key] > LOADED_RANK]:
            self.discard_download(layer)

    def _select_evictions(self, layer: int) -> list[int] | None:
        rank = self._ranks[layer]
        reserve_bytes = PREFETCH_RESERVE_BYTES if rank > LOADED_RANK else HELD_LAYER_RESERVE_BYTES
        free_bytes = min(
            self.limit_bytes - self._get_used_bytes(),
            self.files.free_bytes - reserve_bytes - self._get_incomplete_bytes(),
        )
        excess_bytes = self._get_size(layer) - free_bytes
        return select_evictions(
            self._ranks, self._get_file_sizes(), excess_bytes, get_max_kept_rank(rank)
        )

    def _delete_layers(self, layers: list[int] | None) -> None:
        for layer in layers or ():
            self.files.layers -= {layer}
            self.files.free_bytes += self._get_size(layer)
            self._thread.submit(self.files.delete_layer, layer)

    def _get_size(self, layer: int) -> int:
        return self.files.layer_files[layer].size_bytes

    def _get_file_sizes(self) -> dict[int, int]:
        return {layer: self._get_size(layer) for layer in self.files.layers}

    def _get_incomplete_bytes(self) -> int:
        layers = {*self.downloads, self._stored_layer} - self.files.layers
        return sum(self._get_size(layer) for layer in layers if layer is not None)

    def _get_used_bytes(self) -> int:
        return sum(self._get_file_sizes().values()) + self._get_incomplete_bytes()
