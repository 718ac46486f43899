"""What a follower lacks of a layer's cache, and which parts it has requested. No I/O."""

from __future__ import annotations

from collections.abc import Callable, Iterator

from layerpool.models.interface import IndexArray
from layerpool.protocol.messages import CacheSegment
from layerpool.worker.cache import PagedCache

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
        self.layer = layer
        missing_counts = lengths - cache.layers[layer].lengths[indexes] * (indexes >= 0)
        rows = (missing_counts > 0).nonzero()[0]
        self.lengths = dict(zip(sequence_ids[rows].tolist(), lengths[rows].tolist(), strict=True))
        self.source_entry_count = int(lengths.sum())
        # A gap in a warm replica, as opposed to a copy of the layer.
        self.is_gap = bool(missing_counts[rows].sum() <= MAX_GAP_RATIO * self.source_entry_count)


class PullTracker:
    """Divides the missing entries among concurrent pulls, whatever their sources."""

    def __init__(self, cache: PagedCache, is_live: Callable[[int], bool]) -> None:
        self._cache = cache
        self._is_live = is_live
        self._requested: dict[tuple[int, int], list[tuple[int, int]]] = {}  # by layer and sequence

    def is_complete(self, backlog: Backlog) -> bool:
        self._remove_complete_sequences(backlog)
        return not backlog.lengths

    def has_unrequested_entries(self, backlog: Backlog) -> bool:
        return not self.is_complete(backlog) and any(self._find_missing_ranges(backlog))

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

    def _get_present_ranges(self, layer: int, sequence_id: int) -> list[tuple[int, int]]:
        """The first range is the contiguous prefix."""
        layer_cache, index = self._cache.layers[layer], self._cache.indexes.get(sequence_id)
        if index is None:
            return [(0, 0)]
        length = int(layer_cache.lengths[index])
        # A range that this worker's own job has reached is merged by pulling it again.
        return [
            (0, length),
            *(r for r in layer_cache.detached_ranges.get(index, ()) if r[0] > length),
        ]

    def _remove_complete_sequences(self, backlog: Backlog) -> None:
        """Pulls go in the order of `backlog.lengths`, so only its start needs a check."""
        if backlog.layer not in self._cache.layers:
            backlog.lengths.clear()
        while backlog.lengths:
            sequence_id, length = next(iter(backlog.lengths.items()))
            present_length = self._get_present_ranges(backlog.layer, sequence_id)[0][1]
            if present_length < length and self._is_live(sequence_id):
                return
            del backlog.lengths[sequence_id]

    def _find_missing_ranges(self, backlog: Backlog) -> Iterator[tuple[int, int, int]]:
        """Yield the id, start and end of each sequence's first unrequested missing range."""
        if backlog.layer not in self._cache.layers:
            return
        for sequence_id, length in backlog.lengths.items():
            ranges = self._get_present_ranges(backlog.layer, sequence_id)
            ranges += self._requested.get((backlog.layer, sequence_id), ())
            position = 0
            for start, end in sorted(ranges):
                if start > position:
                    length = min(length, start)
                    break
                position = max(position, end)
            if position < length and self._is_live(sequence_id):
                yield sequence_id, position, length
