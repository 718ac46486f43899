"""Turns cache differences into updates, and applies them. No I/O."""

from __future__ import annotations

from collections.abc import Callable

import numpy as np

from layerpool.models.interface import ByteArray, IndexArray
from layerpool.protocol.messages import CacheSegment, Subscribe
from layerpool.transport.frames import Buffer
from layerpool.worker.cache import PagedCache, create_length_table
from layerpool.worker.jobs import Job

Entries = tuple[list[CacheSegment], list[ByteArray]]


class Subscription:
    """What an owner has sent to one standby. The difference to its cache is the only queue."""

    def __init__(self, cache: PagedCache, request: Subscribe) -> None:
        self.is_live = True
        self._cache = cache
        self._sent_lengths: dict[int, IndexArray] = {}
        self._pending_rows: list[tuple[IndexArray, IndexArray]] = []  # indexes and token counts
        self._pending_layers: set[int] = set()
        self.pending_entry_count = 0
        is_known = [sequence_id in cache.indexes for sequence_id in request.sequence_ids]
        indexes = cache.get_indexes(i for i in request.sequence_ids if i in cache.indexes)
        for layer, lengths in request.lengths.items():
            self._sent_lengths[layer] = create_length_table()
            self._sent_lengths[layer][indexes] = np.array(lengths, np.int64)[is_known]

    def reset_sequences(self, indexes: list[int]) -> None:
        for sent_lengths in self._sent_lengths.values():
            sent_lengths[indexes] = 0

    def count_backlogs(self) -> dict[int, int]:
        return {
            layer: int(np.maximum(self._get_deficits(layer), 0).sum())
            for layer in self._sent_lengths
            if layer in self._cache.layers
        }

    def record_job(self, job: Job) -> None:
        if layers := self._sent_lengths.keys() & range(job.microbatch.next_layer, job.end_layer):
            self._pending_rows.append((job.sequence_indexes, job.layout.token_counts))
            self._pending_layers |= layers
            self.pending_entry_count += len(layers) * len(job.layout.token_rows)

    def collect_live_entries(self) -> Entries:
        """Take what the recorded jobs added to sequences that the standby had in full."""
        entries: Entries = ([], [])
        if not self._pending_rows:
            return entries
        added_counts = np.bincount(*map(np.concatenate, zip(*self._pending_rows, strict=True)))
        indexes = added_counts.nonzero()[0]
        groups: dict[bytes, tuple[list[int], IndexArray]] = {}
        for layer in sorted(self._pending_layers & self._cache.layers.keys()):
            starts = self._sent_lengths[layer][indexes]
            counts = self._cache.layers[layer].lengths[indexes] - starts
            groups.setdefault(starts.tobytes() + counts.tobytes(), ([], counts))[0].append(layer)
        self._pending_rows, self._pending_layers, self.pending_entry_count = [], set(), 0
        for layers, counts in groups.values():
            rows = (counts > 0) & (counts <= added_counts[indexes])
            self._take_entries(entries, layers, indexes[rows], counts[rows])
        return entries

    def collect_backlog_entries(self, layers: list[int], max_bytes: int) -> Entries:
        entries: Entries = ([], [])
        token_budget = max(1, max_bytes // self._cache.entry_bytes)
        for layer in layers:
            if token_budget and layer in self._sent_lengths and layer in self._cache.layers:
                deficits = self._get_deficits(layer)
                indexes = (deficits > 0).nonzero()[0]
                counts = np.diff(np.minimum(np.cumsum(deficits[indexes]), token_budget), prepend=0)
                self._take_entries(entries, [layer], indexes[counts > 0], counts[counts > 0])
                token_budget -= int(counts.sum())
        return entries

    def _get_deficits(self, layer: int) -> IndexArray:
        limit = self._cache.index_limit
        return self._cache.layers[layer].lengths[:limit] - self._sent_lengths[layer][:limit]

    def _take_entries(
        self, entries: Entries, layers: list[int], indexes: IndexArray, counts: IndexArray
    ) -> None:
        if len(indexes) == 0:
            return
        starts = self._sent_lengths[layers[0]][indexes]
        slots = self._cache.create_layout(indexes, starts, counts).token_slots
        sequence_ids = self._cache.sequence_ids[indexes].tolist()
        entries[0].append(CacheSegment(layers, sequence_ids, starts.tolist(), counts.tolist()))
        for layer in layers:
            entries[1].append(self._cache.layers[layer].entries.take(slots, axis=0))
            self._sent_lengths[layer][indexes] = starts + counts


def apply_segments(
    cache: PagedCache, segments: list[CacheSegment], payload: Buffer, is_live: Callable[[int], bool]
) -> bool:
    """Append the entries of live sequences. Returns False if some would have left a gap."""
    is_contiguous = True
    remaining = np.frombuffer(payload, np.uint8).reshape(-1, cache.entry_bytes)
    for segment in segments:
        starts = np.array(segment.start_positions, np.int64)
        counts = np.array(segment.token_counts, np.int64)
        size = len(segment.layers) * sum(segment.token_counts)
        layer_entries = remaining[:size].reshape(len(segment.layers), -1, cache.entry_bytes)
        remaining = remaining[size:]
        live_rows = [is_live(sequence_id) for sequence_id in segment.sequence_ids]
        if not any(live_rows):
            continue
        if not all(live_rows):
            layer_entries = layer_entries[:, np.repeat(live_rows, counts)]
            starts, counts = starts[live_rows], counts[live_rows]
        indexes = cache.get_indexes(filter(is_live, segment.sequence_ids))
        slots = cache.create_layout(indexes, starts, counts).token_slots
        ends = starts + counts
        for layer, entries in zip(segment.layers, layer_entries, strict=True):
            if layer_cache := cache.layers.get(layer):
                lengths = layer_cache.lengths[indexes]
                if (starts > lengths).any():
                    is_contiguous = False
                else:
                    layer_cache.entries[slots] = entries
                    layer_cache.lengths[indexes] = np.maximum(lengths, ends)
    return is_contiguous
