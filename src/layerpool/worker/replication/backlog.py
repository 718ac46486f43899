"""What a follower lacks of a layer's cache, and which parts it has requested. No I/O."""

from __future__ import annotations

import copy
from collections.abc import Callable, Iterator

from layerpool.models.interface import IndexArray
from layerpool.protocol.messages import CacheSegment
from layerpool.worker.cache.paged import PagedCache

MAX_GAP_RATIO = 0.02


class Backlog:
    """The prefixes that one source had of `layer`, where they exceed the follower's."""

    def __init__(
        self,
        cache: PagedCache,
        layer: int,
        sequence_ids: IndexArray,
        indexes: IndexArray,
        lengths: IndexArray,
    ) -> None:
        """`indexes` is the result of `cache.find_indexes(sequence_ids)`."""
        self.cache = cache
        self.layer = layer
        missing_counts = lengths - cache.get_lengths(layer, indexes)
        rows = (missing_counts > 0).nonzero()[0]
        self.lengths = dict(zip(sequence_ids[rows].tolist(), lengths[rows].tolist(), strict=True))
        self._unselected_lengths = self.lengths
        self.had_missing_entries = bool(self.lengths)  # `lengths` shrinks as entries arrive
        self.source_entry_count = int(lengths.sum())
        # A gap in a warm replica, as opposed to a copy of the layer.
        self.is_gap = bool(missing_counts[rows].sum() <= MAX_GAP_RATIO * self.source_entry_count)

    def select_sequences(self, max_lengths: dict[int, int]) -> Backlog:
        selection = copy.copy(self)
        selection.lengths = {
            key: min(self.lengths[key], length)
            for key, length in max_lengths.items()
            if key in self.lengths
        }
        return selection

    def truncate_sequence(self, sequence_id: int, length: int) -> None:
        """Limit a sequence's backlog to the source's `length`, in later selections too."""
        for lengths in (self.lengths, self._unselected_lengths):
            if sequence_id in lengths:
                lengths[sequence_id] = min(lengths[sequence_id], length)


class PullTracker:
    """Divides the missing entries among concurrent pulls, whatever their sources."""

    def __init__(self, is_live: Callable[[int], bool]) -> None:
        self._is_live = is_live
        self._requested: dict[tuple[int, int], list[tuple[int, int]]] = {}  # by layer and sequence

    def is_complete(self, backlog: Backlog) -> bool:
        return next(self._find_incomplete_sequences(backlog), None) is None

    def has_unrequested_entries(self, backlog: Backlog) -> bool:
        return any(self._find_missing_ranges(backlog))

    def start_pull(self, backlog: Backlog, max_entry_count: int) -> CacheSegment:
        """Return missing entries that no pull has requested. `finish_pull` must follow."""
        segment = CacheSegment([backlog.layer], [], [], [])
        for sequence_id, start, end in self._find_missing_ranges(backlog):
            count = min(end - start, max_entry_count)
            segment.sequence_ids.append(sequence_id)
            segment.start_positions.append(start)
            segment.token_counts.append(count)
            ranges = self._requested.setdefault((backlog.layer, sequence_id), [])
            ranges.append((start, start + count))
            if not (max_entry_count := max_entry_count - count):
                break
        return segment

    def finish_pull(self, segment: CacheSegment) -> None:
        rows = zip(segment.sequence_ids, segment.start_positions, segment.token_counts, strict=True)
        for sequence_id, start, count in rows:
            key = (segment.layers[0], sequence_id)
            self._requested[key].remove((start, start + count))
            if not self._requested[key]:
                del self._requested[key]

    def _find_incomplete_sequences(
        self, backlog: Backlog
    ) -> Iterator[tuple[int, int, list[tuple[int, int]]]]:
        """Yield each id with its expected length and its present ranges, and forget the others."""
        cache = backlog.cache
        if not (layer_cache := cache.layers.get(backlog.layer)):
            backlog.lengths.clear()
            return
        for sequence_id, length in backlog.lengths.copy().items():
            if sequence_id in cache.max_lengths:
                length = min(length, cache.max_lengths[sequence_id])
            index = cache.indexes.get(sequence_id, -1)
            present_length = int(layer_cache.lengths[index]) if index >= 0 else 0
            if present_length >= length or not self._is_live(sequence_id):
                del backlog.lengths[sequence_id]
                continue
            # A range that this worker's own job has reached is merged by pulling it again.
            ranges = (
                detached_range
                for detached_range in layer_cache.detached_ranges.get(index, ())
                if detached_range[0] > present_length
            )
            yield sequence_id, length, [(0, present_length), *ranges]

    def _find_missing_ranges(self, backlog: Backlog) -> Iterator[tuple[int, int, int]]:
        """Yield the id, start and end of each sequence's first unrequested missing range."""
        for sequence_id, length, ranges in self._find_incomplete_sequences(backlog):
            ranges += self._requested.get((backlog.layer, sequence_id), ())
            position = 0
            for start, end in sorted(ranges):
                if start > position:
                    length = min(length, start)
                    break
                position = max(position, end)
            if position < length:
                yield sequence_id, position, length
