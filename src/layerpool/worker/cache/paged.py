"""A paged, append-only cache of several layers."""

from __future__ import annotations

import heapq
import math
import mmap
from bisect import bisect_left, bisect_right
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from itertools import chain, repeat

import numpy as np

from layerpool.models.checksums import ROW_CHECKSUM_BYTES, RowChecksumFunction, RowChecksums
from layerpool.models.interface import BLOCK_TOKEN_COUNT, BatchLayout, ByteArray, IndexArray
from layerpool.protocol.messages import MAX_SEQUENCE_COUNT, Prefix, TrustedCache
from layerpool.worker.cache.drafts import DraftTable
from layerpool.worker.pages import CacheMemory, create_cache_memory, map_array

MIN_HUGE_PAGE_ENTRY_BYTES = 1024
MIN_SPARE_BLOCK_COUNT = 128
BLOCK_INDEX_BYTES = 4
GROWTH_RATIO = 1.5
MAX_UNPOPULATED_BYTES = 32 * 2**20
"""Of a layer that accepts copies. A huge page's fault takes up to 12 ms on a virtual machine."""


class CacheInUseError(Exception):
    """The layers' memory must grow, which has to wait until no job uses it."""


@dataclass(eq=False)
class LayerCache:
    memory: CacheMemory
    entries: ByteArray  # [slot, entry_bytes]; replaced when the memory is resized
    lengths: IndexArray  # by sequence index: the contiguous prefix that is present
    fenced_lengths: IndexArray  # the part of it that the last fence kept, and nothing replaces
    # By sequence index: the sorted positions `[start, end)` that arrived ahead of that prefix.
    detached_ranges: dict[int, list[tuple[int, int]]] = field(default_factory=dict)
    checksums: RowChecksums | None = None  # [slot]; replaced with `entries`
    is_corrupt: bool = False  # a job failed a checksum here, so no job may pass until the fence
    populated_block_count: int = 0  # the pages of the used blocks below it have been made resident

    def write_entries(self, slots: IndexArray, entries: ByteArray, checksums: RowChecksums) -> None:
        self.entries[slots] = entries
        if self.checksums is not None:
            self.checksums[slots] = checksums


class PagedCache:
    """All layers share one block table, so a microbatch is laid out once for a whole stage.

    Each layer maps memory for the blocks in use and a margin, up to `max_layer_bytes`.
    `max_context_tokens` only sizes the first block table: another coordinator, or an earlier one,
    may have admitted a longer sequence.
    """

    def __init__(
        self,
        entry_bytes: int,
        max_context_tokens: int,
        max_layer_bytes: int,
        create_memory: Callable[[int, int], CacheMemory] = create_cache_memory,
        compute_checksums: RowChecksumFunction | None = None,
    ) -> None:
        self.compute_checksums = compute_checksums
        self.is_in_use: Callable[[], bool] = lambda: False  # whether a job may access the entries
        # The entries of a sequence that running jobs access.
        self.get_accessed_length: Callable[[int], int] = lambda sequence_id: 0
        self._create_memory = create_memory
        self._limits = (max_context_tokens, max_layer_bytes)
        self.entry_bytes = entry_bytes
        self.layers: dict[int, LayerCache] = {}
        self.indexes: dict[int, int] = {}  # sequence id -> sequence index
        self.max_lengths: dict[int, int] = {}  # by sequence id; whole blocks
        self.drafts = DraftTable(self.indexes)
        blocks_per_sequence = -(-max_context_tokens // BLOCK_TOKEN_COUNT)
        self._block_bytes = entry_bytes * BLOCK_TOKEN_COUNT
        self._max_block_count = max_layer_bytes // self._block_bytes
        self._block_counts: IndexArray = np.zeros(MAX_SEQUENCE_COUNT, np.int64)
        self._map_block_tables(blocks_per_sequence)
        self._free_indexes = list(range(MAX_SEQUENCE_COUNT))
        self._free_blocks: list[int] = []  # a heap: reusing low blocks keeps few pages resident
        self._resident_free_blocks: set[int] = set()
        self._next_block = 0
        self._required_block_count = 0  # by a layout that had to wait
        self._mapped_block_count = self._get_target_block_count()
        self.uses_huge_pages = entry_bytes >= MIN_HUGE_PAGE_ENTRY_BYTES
        self._has_memory_for_huge_pages = True
        self.is_trimming = False
        self.trim_count = 0  # of the calls that returned pages to the system
        self.index_limit = 1  # no sequence index has reached it

    @property
    def used_block_count(self) -> int:
        return self._next_block - len(self._free_blocks)

    @property
    def block_limit(self) -> int:
        """No block in use has reached this index."""
        return self._next_block

    @property
    def running_sequence_count(self) -> int:
        """Without the sequences that remain only as prefixes."""
        return len(self.indexes.keys() - self.max_lengths.keys())

    @property
    def resident_bytes_per_layer(self) -> int:
        return (self.used_block_count + len(self._resident_free_blocks)) * self._block_bytes

    @property
    def trimmable_bytes(self) -> int:
        """The size of the free blocks that are still resident, in all layers."""
        return len(self._resident_free_blocks) * self.total_block_bytes

    @property
    def total_block_bytes(self) -> int:
        """The size of one block in all layers."""
        return len(self.layers) * self._block_bytes

    @property
    def needs_resize(self) -> bool:
        """While it is set, no job may start beside another, so that the memory becomes unused."""
        mapped_count, target_count = self._mapped_block_count, self._get_target_block_count()
        min_count = self._next_block + self._next_block // 8 + MIN_SPARE_BLOCK_COUNT
        min_count = min(max(min_count, self._required_block_count), self._max_block_count)
        return not min_count <= mapped_count <= 2 * target_count

    def create_empty_copy(self) -> PagedCache:
        return PagedCache(
            self.entry_bytes, *self._limits, self._create_memory, self.compute_checksums
        )

    def get_lengths(self, layer: int, indexes: IndexArray) -> IndexArray:
        """Return the prefixes that `layer` has. `indexes` is a result of `find_indexes`."""
        return self.layers[layer].lengths[indexes] * (indexes >= 0)

    def is_populated(self, layer_cache: LayerCache) -> bool:
        """Return whether scattered writes to the layer cause only a few page faults."""
        unpopulated_count = self._next_block - layer_cache.populated_block_count
        return unpopulated_count * self._block_bytes <= MAX_UNPOPULATED_BYTES

    def count_entries(self, layer: int) -> int:
        return int(self.layers[layer].lengths[: self.index_limit].sum())

    def add_layer(self, layer: int) -> None:
        memory = self._create_memory(
            self._mapped_block_count * self._block_bytes, self._max_block_count * self._block_bytes
        )
        memory.set_huge_pages(self.uses_huge_pages)
        lengths = np.zeros(len(self._block_counts), np.int64)
        self.layers[layer] = LayerCache(memory, self._get_entries(memory), lengths, lengths.copy())
        self._resize_checksums(self.layers[layer])

    def find_indexes(self, sequence_ids: Iterable[int]) -> IndexArray:
        """Return the index of each sequence, or -1 if it is not registered."""
        return np.fromiter(map(self.indexes.get, sequence_ids, repeat(-1)), np.int64)

    def get_indexes(self, sequence_ids: Iterable[int]) -> IndexArray:
        """Return the index of each sequence, and register those that are new."""
        indexes = []
        for sequence_id in sequence_ids:
            index = self.indexes.get(sequence_id)
            if index is None:
                if not self._free_indexes:
                    self._extend_sequence_tables()
                index = self.indexes[sequence_id] = heapq.heappop(self._free_indexes)
                self.index_limit = max(self.index_limit, index + 1)
            indexes.append(index)
        return np.array(indexes, np.int64)

    def create_layout(
        self, indexes: IndexArray, start_positions: IndexArray, token_counts: IndexArray
    ) -> BatchLayout:
        """Allocate any missing blocks, and map the positions to slots.

        An allocation may replace each layer's `entries`, or raise `CacheInUseError`.
        """
        block_counts = (start_positions + token_counts + BLOCK_TOKEN_COUNT - 1) // BLOCK_TOKEN_COUNT
        missing_counts = block_counts - self._block_counts[indexes]
        rows = (missing_counts > 0).nonzero()[0]
        if len(rows):
            self._reserve_blocks(int(missing_counts[rows].sum()))
            self._reserve_columns(int(block_counts.max()))
        for row in rows.tolist():
            index = indexes[row]
            for column in range(self._block_counts[index], block_counts[row]):
                self._block_tables[index, column] = self._allocate_block()
            self._block_counts[index] = block_counts[row]
        tables = self._block_tables[indexes, : max(block_counts.tolist())]
        return BatchLayout(start_positions, token_counts, tables)

    def has_prefixes(self, prefixes: list[Prefix], layers: Iterable[int]) -> bool:
        sequence_ids, lengths = zip(*set(chain.from_iterable(prefixes)), strict=True)
        indexes, min_lengths = self.find_indexes(sequence_ids), np.array(lengths, np.int64)
        return indexes.min() >= 0 and all(
            (self.layers[layer].lengths[indexes] >= min_lengths).all() for layer in layers
        )

    def prepend_prefixes(
        self, layout: BatchLayout, start_positions: IndexArray, prefixes: list[Prefix]
    ) -> BatchLayout:
        """Return `layout` at `start_positions`, with the blocks of each row's prefix first."""
        column_count = -(-int((start_positions + layout.token_counts).max()) // BLOCK_TOKEN_COUNT)
        tables = np.zeros((len(prefixes), column_count), np.int32)
        for table, own_blocks, prefix in zip(tables, layout.block_tables, prefixes, strict=True):
            column = 0
            for sequence_id, length in prefix:
                blocks = self._block_tables[
                    self.indexes[sequence_id], : length // BLOCK_TOKEN_COUNT
                ]
                table[column : column + len(blocks)] = blocks
                column += len(blocks)
            table[column : column + len(own_blocks)] = own_blocks[: column_count - column]
        return BatchLayout(start_positions, layout.token_counts, tables)

    def get_slots(
        self, indexes: IndexArray, start_positions: IndexArray, token_counts: IndexArray
    ) -> IndexArray:
        """Return the `token_slots` of a layout whose blocks are allocated."""
        layout = BatchLayout(start_positions, token_counts, self._block_tables)
        return layout.get_slots(indexes.repeat(token_counts), layout.token_positions)

    def release_sequences(self, sequence_ids: Iterable[int]) -> list[int]:
        """Free the sequences' blocks, and return their former indexes."""
        indexes = [self.indexes.pop(sequence_id) for sequence_id in sequence_ids]
        for index in indexes:
            self._free_last_blocks(index, 0)
            heapq.heappush(self._free_indexes, index)
        for layer_cache in self.layers.values():
            layer_cache.lengths[indexes] = layer_cache.fenced_lengths[indexes] = 0
            for index in indexes if layer_cache.detached_ranges else ():
                layer_cache.detached_ranges.pop(index, None)
        return indexes

    def set_max_lengths(self, max_lengths: dict[int, int]) -> None:
        previous, self.max_lengths = self.max_lengths, max_lengths
        self.enforce_max_lengths(key for key, _ in max_lengths.items() - previous.items())

    def enforce_max_lengths(self, sequence_ids: Iterable[int]) -> None:
        """Free the blocks beyond the `max_lengths` of those sequences that have one."""
        for sequence_id in sequence_ids:
            if sequence_id in self.max_lengths and sequence_id in self.indexes:
                self.truncate_extent(sequence_id, self.max_lengths[sequence_id])

    def truncate_extent(self, sequence_id: int, kept_length: int) -> None:
        """Free the blocks that hold none of the sequence's first `kept_length` entries.

        Those that a job accesses stay, since another sequence would get them at once.
        """
        index, block_count = self.indexes[sequence_id], -(-kept_length // BLOCK_TOKEN_COUNT)
        if self._block_counts[index] <= block_count:
            return
        if self.get_accessed_length(sequence_id) > block_count * BLOCK_TOKEN_COUNT:
            return
        self._free_last_blocks(index, block_count)
        max_length = block_count * BLOCK_TOKEN_COUNT
        for layer_cache in self.layers.values():
            for lengths in (layer_cache.lengths, layer_cache.fenced_lengths):
                lengths[index] = min(lengths[index], max_length)
            ranges = layer_cache.detached_ranges.pop(index, ())
            if kept := [
                (start, min(end, max_length)) for start, end in ranges if start < max_length
            ]:
                layer_cache.detached_ranges[index] = kept

    def truncate_sequences(self, trusted: list[TrustedCache]) -> None:
        """Keep only the trusted prefixes, and release every other sequence."""
        self.max_lengths = {}
        self.drafts.remove_all_drafts()
        trusted = [entry for entry in trusted if entry.sequence_id in self.indexes]
        self.release_sequences(self.indexes.keys() - {entry.sequence_id for entry in trusted})
        indexes = self.get_indexes(entry.sequence_id for entry in trusted)
        max_fenced_lengths = np.array([entry.max_fenced_length for entry in trusted], np.int64)
        for layer, layer_cache in self.layers.items():
            limits = np.array([entry.get_length(layer) for entry in trusted], np.int64)
            fenced_lengths = np.minimum(layer_cache.fenced_lengths[indexes], max_fenced_lengths)
            lengths = np.minimum(layer_cache.lengths[indexes], np.maximum(limits, fenced_lengths))
            layer_cache.lengths[indexes] = layer_cache.fenced_lengths[indexes] = lengths
            layer_cache.detached_ranges.clear()
            layer_cache.is_corrupt = False
        for entry in trusted:  # a new leader does not count the blocks of uncommitted entries
            self.truncate_extent(entry.sequence_id, entry.max_length)

    def trim_memory(self, max_free_block_count: int, max_bytes: float = math.inf) -> None:
        """Return the pages of all free blocks to the system if there are more than the given count.

        One call returns about `max_bytes`. While `is_trimming`, further calls continue.
        """
        self.is_trimming |= len(self._resident_free_blocks) > max_free_block_count
        if self.is_trimming and self._resident_free_blocks:
            self._set_huge_pages(False)  # they would make the returned blocks resident again
            max_count = max_bytes / max(self.total_block_bytes, 1)
            count = max(int(min(max_count, len(self._resident_free_blocks))), 1)
            self._release_blocks(sorted(self._resident_free_blocks)[-count:])
        else:
            self._set_huge_pages(len(self._resident_free_blocks) == len(self._free_blocks))
        self.is_trimming &= bool(self._resident_free_blocks)
        if not self.is_trimming:
            self.resize_memory()

    def allow_huge_pages(self, is_allowed: bool) -> None:
        """Disable huge pages at once, or let `trim_memory` enable them again."""
        self._has_memory_for_huge_pages = is_allowed
        self._set_huge_pages(self.uses_huge_pages)

    def _release_blocks(self, sorted_blocks: list[int]) -> None:
        """Release the pages of `sorted_blocks`, including those shared with other free blocks."""
        self.trim_count += 1
        self._resident_free_blocks.difference_update(sorted_blocks)
        self._free_blocks.sort()  # it remains a heap
        margin = -(-mmap.PAGESIZE // self._block_bytes)
        first_index = bisect_left(self._free_blocks, sorted_blocks[0] - margin)
        end_index = bisect_right(self._free_blocks, sorted_blocks[-1] + margin)
        blocks = np.array(self._free_blocks[first_index:end_index], np.int64)
        for start, end in self._get_page_ranges(blocks):
            for layer_cache in self.layers.values():
                layer_cache.memory.release_range(start, end)
        while (
            self._free_blocks
            and self._free_blocks[-1] == self._next_block - 1
            and self._free_blocks[-1] not in self._resident_free_blocks
        ):
            self._next_block = self._free_blocks.pop()
        for cache in self.layers.values():
            cache.populated_block_count = min(cache.populated_block_count, self._next_block)

    def release_trimmed_pages(self, layer_cache: LayerCache) -> None:
        """Return the layer's pages that do not count as resident, in case they were populated."""
        blocks = np.array(sorted(set(self._free_blocks) - self._resident_free_blocks), np.int64)
        blocks = np.append(blocks, np.arange(self._next_block, self._mapped_block_count))
        for start, end in self._get_page_ranges(blocks):
            layer_cache.memory.release_range(start, end)

    def release_entry_pages(self, layer: int, index: int, start: int, end: int) -> None:
        """Discard a sequence's entries in the blocks from position `start`'s until `end`'s.

        The lengths stay, so `layer` must be removed afterwards.
        """
        blocks = self._block_tables[index, start // BLOCK_TOKEN_COUNT : end // BLOCK_TOKEN_COUNT]
        for byte_range in self._get_page_ranges(np.sort(blocks).astype(np.int64)):
            self.layers[layer].memory.release_range(*byte_range)

    def resize_memory(self) -> None:
        if self.needs_resize and not self.is_in_use():
            self._mapped_block_count = self._get_target_block_count()
            self._required_block_count = 0
            for layer_cache in self.layers.values():
                del layer_cache.entries
                layer_cache.memory.resize(self._mapped_block_count * self._block_bytes)
                layer_cache.entries = self._get_entries(layer_cache.memory)
                self._resize_checksums(layer_cache)

    def _resize_checksums(self, layer_cache: LayerCache) -> None:
        if self.compute_checksums:
            previous, size = layer_cache.checksums, self._next_block * BLOCK_TOKEN_COUNT
            size_bytes = len(layer_cache.entries) * ROW_CHECKSUM_BYTES
            memory = map_array(size_bytes, has_huge_pages=False)
            layer_cache.checksums = memory.view(np.uint32)
            if previous is not None:
                layer_cache.checksums[:size] = previous[:size]

    def prepare_free_blocks(self, block_count: int) -> list[tuple[int, int]]:
        """Count the next blocks to be allocated as resident, and return their pages to populate."""
        while len(self._free_blocks) < block_count and self._next_block < self._mapped_block_count:
            heapq.heappush(self._free_blocks, self._next_block)
            self._next_block += 1
        blocks = set(heapq.nsmallest(block_count, self._free_blocks)) - self._resident_free_blocks
        self._resident_free_blocks |= blocks
        return self._get_page_ranges(np.array(sorted(blocks), np.int64)) if blocks else []

    def get_resident_page_ranges(self, start_block: int = 0) -> list[tuple[int, int]]:
        is_used = np.ones(self._next_block, np.bool_)
        is_used[list(set(self._free_blocks) - self._resident_free_blocks)] = False
        return self._get_page_ranges(is_used[start_block:].nonzero()[0] + start_block)

    def _get_page_ranges(self, sorted_blocks: IndexArray) -> list[tuple[int, int]]:
        """Return the byte ranges of the pages that lie wholly inside `sorted_blocks`."""
        first_blocks = sorted_blocks[np.diff(sorted_blocks, prepend=-2) > 1]
        last_blocks = sorted_blocks[np.diff(sorted_blocks, append=self._max_block_count + 1) > 1]
        starts = -(-first_blocks * self._block_bytes // mmap.PAGESIZE) * mmap.PAGESIZE
        ends = (last_blocks + 1) * self._block_bytes // mmap.PAGESIZE * mmap.PAGESIZE
        return list(zip(starts[starts < ends].tolist(), ends[starts < ends].tolist(), strict=True))

    def _set_huge_pages(self, is_enabled: bool) -> None:
        """Without huge pages, the resident pages are exactly those that the blocks count."""
        is_enabled &= self._has_memory_for_huge_pages
        is_enabled &= self.entry_bytes >= MIN_HUGE_PAGE_ENTRY_BYTES
        if is_enabled != self.uses_huge_pages:
            self.uses_huge_pages = is_enabled
            tail_blocks = np.arange(self._next_block, self._mapped_block_count)
            tail_ranges = [] if is_enabled else self._get_page_ranges(tail_blocks)
            for layer_cache in self.layers.values():
                layer_cache.memory.set_huge_pages(is_enabled)
                for start, end in tail_ranges:  # the rest of the last huge page
                    layer_cache.memory.release_range(start, end)

    def _get_entries(self, memory: CacheMemory) -> ByteArray:
        size_bytes = self._mapped_block_count * self._block_bytes
        return memory.get_array()[:size_bytes].reshape(-1, self.entry_bytes)

    def _get_target_block_count(self) -> int:
        block_count = int(GROWTH_RATIO * max(self._next_block, self._required_block_count))
        return min(block_count + 2 * MIN_SPARE_BLOCK_COUNT, self._max_block_count)

    def _reserve_columns(self, column_count: int) -> None:
        if column_count > self._block_tables.shape[1]:
            self._resize_block_tables(2 * column_count)

    def _extend_sequence_tables(self) -> None:
        """Double the number of sequence indexes.

        New sequences can arrive from peers long before the `LiveSequences` that frees others.
        """
        row_count = len(self._block_counts)
        self._free_indexes += range(row_count, 2 * row_count)
        self._block_counts = np.pad(self._block_counts, (0, row_count))
        for layer_cache in self.layers.values():
            layer_cache.lengths = np.pad(layer_cache.lengths, (0, row_count))
            layer_cache.fenced_lengths = np.pad(layer_cache.fenced_lengths, (0, row_count))
        self._resize_block_tables(self._block_tables.shape[1])

    def _resize_block_tables(self, column_count: int) -> None:
        tables = self._block_tables
        self._map_block_tables(column_count)
        for index, count in enumerate(self._block_counts[: self.index_limit].tolist()):
            if count:
                self._block_tables[index, :count] = tables[index, :count]

    def _map_block_tables(self, column_count: int) -> None:
        """A row has space for a whole context, so only the pages of its used part are resident."""
        size_bytes = len(self._block_counts) * column_count * BLOCK_INDEX_BYTES
        self._table_memory = create_cache_memory(size_bytes, size_bytes)
        self._table_memory.set_huge_pages(False)
        array = self._table_memory.get_array()[:size_bytes]
        self._block_tables = array.view(np.int32).reshape(-1, column_count)

    def _reserve_blocks(self, block_count: int) -> None:
        required_count = self.used_block_count + block_count
        if required_count > self._max_block_count:
            raise MemoryError(f"the cache is full at {self._max_block_count} blocks per layer")
        if required_count > self._mapped_block_count:
            self._required_block_count = max(self._required_block_count, required_count)
        self.resize_memory()
        if required_count > self._mapped_block_count:
            raise CacheInUseError

    def _free_last_blocks(self, index: int, kept_count: int) -> None:
        self.drafts.remove_draft(index)
        blocks = self._block_tables[index, kept_count : self._block_counts[index]].tolist()
        self._resident_free_blocks.update(blocks)
        for block in blocks:
            heapq.heappush(self._free_blocks, block)
        start = (int(index) * self._block_tables.shape[1] + kept_count) * BLOCK_INDEX_BYTES
        first_page = -(-start // mmap.PAGESIZE)
        end_page = (start + len(blocks) * BLOCK_INDEX_BYTES) // mmap.PAGESIZE
        if first_page < end_page:
            self._table_memory.release_range(first_page * mmap.PAGESIZE, end_page * mmap.PAGESIZE)
        self._block_counts[index] = kept_count

    def _allocate_block(self) -> int:
        if self._free_blocks:
            block = heapq.heappop(self._free_blocks)
            self._resident_free_blocks.discard(block)
            return block
        self._next_block += 1
        return self._next_block - 1
