"""The paged, append-only cache of all layers that a worker holds."""

from __future__ import annotations

import contextlib
import ctypes
import functools
import heapq
import mmap
import queue
import sys
import threading
import weakref
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

import numpy as np

from layerpool.models.interface import BLOCK_TOKEN_COUNT, BatchLayout, ByteArray, IndexArray
from layerpool.protocol.messages import MAX_SEQUENCE_COUNT, TrustedCache

# A huge page fault stalls the event loop for milliseconds on some virtual machines, which only
# pays for large layers.
MIN_HUGE_PAGE_MAPPING_BYTES = 256 * 2**20
MIN_HUGE_PAGE_ENTRY_BYTES = 1024
MADV_POPULATE_WRITE = 23  # Linux 5.14 and later
POPULATE_CHUNK_BYTES = 2 * 2**20  # a call holds the process's memory map lock
RELEASE_CHUNK_BYTES = 16 * 2**20


class _LargeMapping(mmap.mmap):
    """Returns its pages in chunks, on a thread, after its last reference is dropped.

    One `munmap` of a layer takes 0.13 s without huge pages. A CPU quota then freezes the process
    for the excess, and the leader declares it unreachable (journal/real-size.md).
    """

    release_queue: queue.SimpleQueue[_LargeMapping]

    def __del__(self) -> None:
        if not self.closed:
            self.release_queue.put(self)

    def release_pages(self) -> None:
        address = np.frombuffer(self, np.uint8).ctypes.data
        for offset in range(0, len(self), RELEASE_CHUNK_BYTES):
            size_bytes = min(RELEASE_CHUNK_BYTES, len(self) - offset)
            _load_madvise()(address + offset, size_bytes, mmap.MADV_DONTNEED)
        self.close()


@functools.cache
def _start_release_thread() -> queue.SimpleQueue[_LargeMapping]:
    mappings: queue.SimpleQueue[_LargeMapping] = queue.SimpleQueue()

    def release_forever() -> None:
        while True:
            mappings.get().release_pages()

    threading.Thread(target=release_forever, name="page-releaser", daemon=True).start()
    return mappings


@functools.cache
def _load_madvise() -> Callable[[int, int, int], int]:
    """Unlike `mmap.madvise`, this binding releases the GIL."""
    madvise = ctypes.CDLL(None).madvise
    madvise.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]
    return madvise


def map_memory(size_bytes: int) -> mmap.mmap:
    """Return zeroed pages that become resident when written, and are returned when dropped."""
    if sys.platform == "win32":
        return mmap.mmap(-1, size_bytes)
    if sys.platform != "linux" or size_bytes < MIN_HUGE_PAGE_MAPPING_BYTES:
        memory = mmap.mmap(-1, size_bytes, flags=mmap.MAP_PRIVATE)
    else:
        memory = _LargeMapping(-1, size_bytes, flags=mmap.MAP_PRIVATE)
        memory.release_queue = _start_release_thread()
    set_huge_pages(memory, size_bytes >= MIN_HUGE_PAGE_MAPPING_BYTES)
    return memory


def map_array(size_bytes: int) -> tuple[mmap.mmap, ByteArray]:
    """Return the result of `map_memory`, and a view of it."""
    memory = map_memory(size_bytes)
    return memory, np.frombuffer(memory, np.uint8)


def set_huge_pages(memory: mmap.mmap, is_enabled: bool) -> None:
    """Huge pages are filled and unmapped over 10 times faster; see journal/real-size.md."""
    if sys.platform == "linux":
        with contextlib.suppress(OSError):  # the kernel has no transparent huge pages
            memory.madvise(mmap.MADV_HUGEPAGE if is_enabled else mmap.MADV_NOHUGEPAGE)


def create_length_table() -> IndexArray:
    """Return one length per sequence index."""
    return np.zeros(MAX_SEQUENCE_COUNT, np.int64)


@dataclass(frozen=True, eq=False)
class LayerCache:
    memory: mmap.mmap
    entries: ByteArray  # [slot, entry_bytes]
    lengths: IndexArray  # by sequence index: the contiguous prefix that is present
    # By sequence index: the sorted positions `[start, end)` that arrived ahead of that prefix.
    detached_ranges: dict[int, list[tuple[int, int]]] = field(default_factory=dict)


def populate_pages(reference: weakref.ref[LayerCache], byte_ranges: list[tuple[int, int]]) -> None:
    """Make page-aligned `byte_ranges` resident, without the GIL and without changing a byte.

    Stops if the layer is released or the system refuses; the pages then fault when written.
    """
    if sys.platform == "linux":
        madvise = _load_madvise()
        for start, end in byte_ranges:
            for offset in range(start, end, POPULATE_CHUNK_BYTES):
                size_bytes = min(POPULATE_CHUNK_BYTES, end - offset)
                if (cache := reference()) is None:
                    return
                if madvise(cache.entries.ctypes.data + offset, size_bytes, MADV_POPULATE_WRITE):
                    return
                del cache


class PagedCache:
    """All layers share one block table, so a microbatch is laid out once for a whole stage."""

    def __init__(
        self,
        entry_bytes: int,
        max_context_tokens: int,
        max_layer_bytes: int,
        map_array: Callable[[int], tuple[mmap.mmap, ByteArray]] = map_array,
    ) -> None:
        self._map_array = map_array
        self.entry_bytes = entry_bytes
        self.layers: dict[int, LayerCache] = {}
        self.indexes: dict[int, int] = {}  # sequence id -> sequence index
        blocks_per_sequence = -(-max_context_tokens // BLOCK_TOKEN_COUNT)
        self._block_bytes = entry_bytes * BLOCK_TOKEN_COUNT
        self._max_block_count = min(
            max_layer_bytes // self._block_bytes, MAX_SEQUENCE_COUNT * blocks_per_sequence
        )
        self._block_tables = np.zeros((MAX_SEQUENCE_COUNT, blocks_per_sequence), np.int32)
        self._block_counts = create_length_table()
        self._free_indexes = list(range(MAX_SEQUENCE_COUNT))
        self._free_blocks: list[int] = []  # a heap: reusing low blocks keeps few pages resident
        self._resident_free_blocks: set[int] = set()
        self._next_block = 0
        self._uses_huge_pages = entry_bytes >= MIN_HUGE_PAGE_ENTRY_BYTES
        self.index_limit = 1  # no sequence index has reached it

    @property
    def used_block_count(self) -> int:
        return self._next_block - len(self._free_blocks)

    @property
    def resident_bytes_per_layer(self) -> int:
        return (self.used_block_count + len(self._resident_free_blocks)) * self._block_bytes

    def count_entries(self, layer: int) -> int:
        return int(self.layers[layer].lengths[: self.index_limit].sum())

    def add_layer(self, layer: int) -> None:
        memory, array = self._map_array(self._max_block_count * self._block_bytes)
        set_huge_pages(memory, self._uses_huge_pages)
        entries = array.reshape(-1, self.entry_bytes)
        self.layers[layer] = LayerCache(memory, entries, create_length_table())

    def find_indexes(self, sequence_ids: Iterable[int]) -> IndexArray:
        """Return the index of each sequence, or -1 if it is not registered."""
        return np.array([self.indexes.get(key, -1) for key in sequence_ids], np.int64)

    def get_indexes(self, sequence_ids: Iterable[int]) -> IndexArray:
        """Return the index of each sequence, and register those that are new."""
        indexes = []
        for sequence_id in sequence_ids:
            index = self.indexes.get(sequence_id)
            if index is None:
                index = self.indexes[sequence_id] = heapq.heappop(self._free_indexes)
                self.index_limit = max(self.index_limit, index + 1)
            indexes.append(index)
        return np.array(indexes, np.int64)

    def create_layout(
        self, indexes: IndexArray, start_positions: IndexArray, token_counts: IndexArray
    ) -> BatchLayout:
        """Allocate any missing blocks, and map the positions to slots."""
        block_counts = (start_positions + token_counts + BLOCK_TOKEN_COUNT - 1) // BLOCK_TOKEN_COUNT
        for row in (block_counts > self._block_counts[indexes]).nonzero()[0]:
            index = indexes[row]
            for column in range(self._block_counts[index], block_counts[row]):
                self._block_tables[index, column] = self._allocate_block()
            self._block_counts[index] = block_counts[row]
        tables = self._block_tables[indexes, : block_counts.max()]
        return BatchLayout(start_positions, token_counts, tables)

    def release_sequences(self, sequence_ids: Iterable[int]) -> list[int]:
        """Free the sequences' blocks, and return their former indexes."""
        indexes = [self.indexes.pop(sequence_id) for sequence_id in sequence_ids]
        for index in indexes:
            blocks = self._block_tables[index, : self._block_counts[index]].tolist()
            self._resident_free_blocks.update(blocks)
            for block in blocks:
                heapq.heappush(self._free_blocks, block)
            heapq.heappush(self._free_indexes, index)
        self._block_counts[indexes] = 0
        for layer_cache in self.layers.values():
            layer_cache.lengths[indexes] = 0
            for index in indexes if layer_cache.detached_ranges else ():
                layer_cache.detached_ranges.pop(index, None)
        return indexes

    def truncate_sequences(self, trusted: list[TrustedCache]) -> None:
        """Keep only the trusted prefixes, and release every other sequence."""
        trusted = [entry for entry in trusted if entry.sequence_id in self.indexes]
        self.release_sequences(self.indexes.keys() - {entry.sequence_id for entry in trusted})
        indexes = self.get_indexes(entry.sequence_id for entry in trusted)
        for layer, layer_cache in self.layers.items():
            limits = np.array([entry.get_length(layer) for entry in trusted], np.int64)
            layer_cache.lengths[indexes] = np.minimum(layer_cache.lengths[indexes], limits)
            layer_cache.detached_ranges.clear()

    def trim_memory(self, max_free_block_count: int) -> None:
        """Return the pages of free blocks to the system if there are more than the given count."""
        if len(self._resident_free_blocks) <= max_free_block_count or sys.platform == "win32":
            self._set_huge_pages(len(self._resident_free_blocks) == len(self._free_blocks))
            return
        self._set_huge_pages(False)  # they would make the returned blocks resident again
        self._resident_free_blocks.clear()
        for start, end in self._get_page_ranges(np.sort(self._free_blocks)):
            for layer_cache in self.layers.values():
                layer_cache.memory.madvise(mmap.MADV_DONTNEED, start, end - start)

    def get_used_page_ranges(self) -> list[tuple[int, int]]:
        is_used = np.ones(self._next_block, np.bool_)
        is_used[self._free_blocks] = False
        return self._get_page_ranges(is_used.nonzero()[0])

    def _get_page_ranges(self, sorted_blocks: IndexArray) -> list[tuple[int, int]]:
        """Return the byte ranges of the pages that lie wholly inside `sorted_blocks`."""
        first_blocks = sorted_blocks[np.diff(sorted_blocks, prepend=-2) > 1]
        last_blocks = sorted_blocks[np.diff(sorted_blocks, append=self._next_block + 1) > 1]
        starts = -(-first_blocks * self._block_bytes // mmap.PAGESIZE) * mmap.PAGESIZE
        ends = (last_blocks + 1) * self._block_bytes // mmap.PAGESIZE * mmap.PAGESIZE
        return list(zip(starts[starts < ends].tolist(), ends[starts < ends].tolist(), strict=True))

    def _set_huge_pages(self, is_enabled: bool) -> None:
        is_enabled &= self.entry_bytes >= MIN_HUGE_PAGE_ENTRY_BYTES
        if is_enabled != self._uses_huge_pages:
            self._uses_huge_pages = is_enabled
            for layer_cache in self.layers.values():
                set_huge_pages(layer_cache.memory, is_enabled)

    def _allocate_block(self) -> int:
        if self._free_blocks:
            block = heapq.heappop(self._free_blocks)
            self._resident_free_blocks.discard(block)
            return block
        if self._next_block == self._max_block_count:
            raise MemoryError(f"the cache is full at {self._max_block_count} blocks per layer")
        self._next_block += 1
        return self._next_block - 1
