"""Reads and writes the cache entries that workers exchange. No I/O."""

from __future__ import annotations

from collections.abc import Callable, Collection, Iterable, Iterator
from functools import reduce
from itertools import chain, compress

import numpy as np
from msgspec.structs import replace

from layerpool.models.checksums import RowChecksumFunction, RowChecksums
from layerpool.models.interface import ByteArray, IndexArray
from layerpool.protocol.messages import CacheSegment
from layerpool.transport.frames import Buffer, ProtocolError
from layerpool.transport.link import MAX_CHUNK_BYTES
from layerpool.worker.cache.paged import CacheInUseError, LayerCache, PagedCache

LENGTH_TYPE = np.dtype("<i4")
CHECKSUM_TYPE = np.dtype("<u4")


def count_segment_entries(segment: CacheSegment) -> int:
    return len(segment.layers) * sum(segment.token_counts)


def select_rows(segment: CacheSegment, is_selected: Collection[bool]) -> CacheSegment:
    columns = (segment.sequence_ids, segment.start_positions, segment.token_counts)
    sequence_ids, starts, counts = (list(compress(column, is_selected)) for column in columns)
    return CacheSegment(segment.layers, sequence_ids, starts, counts)


def split_segment(segment: CacheSegment, entry_bytes: int) -> Iterator[CacheSegment]:
    """Divide the tokens, in order, into parts whose copies stay within `MAX_CHUNK_BYTES`."""
    max_count = max(MAX_CHUNK_BYTES // (len(segment.layers) * entry_bytes), 1)
    if sum(segment.token_counts) <= max_count:
        yield segment
        return
    part, free_count = CacheSegment(segment.layers, [], [], []), max_count
    rows = zip(segment.sequence_ids, segment.start_positions, segment.token_counts, strict=True)
    for sequence_id, start, token_count in rows:
        end = start + token_count
        while start < end:
            if not free_count:
                yield part
                part, free_count = CacheSegment(segment.layers, [], [], []), max_count
            count = min(end - start, free_count)
            part.sequence_ids.append(sequence_id)
            part.start_positions.append(start)
            part.token_counts.append(count)
            start, free_count = start + count, free_count - count
    yield part


def merge_segments(segments: Iterable[CacheSegment]) -> list[CacheSegment]:
    """Join the rows of segments with the same layers. A segment's cost is mostly fixed."""
    merged: list[CacheSegment] = []
    open_segments: dict[tuple[int, ...], tuple[CacheSegment, set[int]]] = {}
    for segment in segments:
        entry = open_segments.get(tuple(segment.layers))
        if entry is None or not entry[1].isdisjoint(segment.sequence_ids):
            entry = (CacheSegment(segment.layers, [], [], []), set())
            open_segments[tuple(segment.layers)] = entry
            merged.append(entry[0])
        entry[0].sequence_ids.extend(segment.sequence_ids)
        entry[0].start_positions.extend(segment.start_positions)
        entry[0].token_counts.extend(segment.token_counts)
        entry[1].update(segment.sequence_ids)
    return merged


def read_segments(
    cache: PagedCache, segments: Iterable[CacheSegment]
) -> tuple[list[CacheSegment], list[ByteArray]]:
    """Copy the entries of `segments` and their checksums. Omit what `cache` lacks.

    A row ends at its sequence's maximum length, if it has one.
    """
    present_segments, arrays = [], []
    for segment in segments:
        layers = [layer for layer in segment.layers if layer in cache.layers]
        if not layers:
            continue
        indexes = cache.find_indexes(segment.sequence_ids)
        starts = np.array(segment.start_positions, np.int64)
        counts = np.array(segment.token_counts, np.int64)
        if not cache.max_lengths.keys().isdisjoint(segment.sequence_ids):
            ends = zip(segment.sequence_ids, (starts + counts).tolist(), strict=True)
            counts = [min(end, cache.max_lengths.get(key, end)) for key, end in ends] - starts
            segment = replace(segment, token_counts=counts.tolist())
        lengths = reduce(np.minimum, [cache.layers[layer].lengths[indexes] for layer in layers])
        is_present = (indexes >= 0) & (counts > 0) & (starts + counts <= lengths)
        if present_count := np.count_nonzero(is_present):
            if present_count < len(indexes):
                segment = select_rows(segment, is_present)
                indexes, starts, counts = (array[is_present] for array in (indexes, starts, counts))
            slots = cache.get_slots(indexes, starts, counts)
            tables = (cache.layers[key].checksums for key in layers)
            checksums = b"".join(table[slots].data for table in tables if table is not None)
            present_segments.append(replace(segment, layers=layers, checksums=checksums))
            arrays += [cache.layers[key].entries.take(slots, axis=0) for key in layers]
    return present_segments, arrays


def find_corrupt_layers(
    compute_checksums: RowChecksumFunction, segments: list[CacheSegment], arrays: list[ByteArray]
) -> set[int]:
    """Return the layers of which a result of `read_segments` has a changed entry."""
    corrupt_layers, remaining_arrays = set(), iter(arrays)
    for segment in segments:
        for layer, expected in zip(segment.layers, _decode_checksums(segment), strict=True):
            if compute_checksums(next(remaining_arrays)).tobytes() != expected.tobytes():
                corrupt_layers.add(layer)
    return corrupt_layers


def _decode_checksums(segment: CacheSegment) -> RowChecksums:
    """Return `[layer, token]`."""
    expected_bytes = count_segment_entries(segment) * CHECKSUM_TYPE.itemsize
    if (size_bytes := len(segment.checksums)) != expected_bytes:
        raise ProtocolError(f"got {size_bytes} bytes of checksums, expected {expected_bytes}")
    return np.frombuffer(segment.checksums, CHECKSUM_TYPE).reshape(len(segment.layers), -1)


def apply_segments(
    cache: PagedCache,
    segments: list[CacheSegment],
    payload: Buffer,
    is_live: Callable[[int], bool],
    accepts_copies: Callable[[int], bool] = lambda layer: True,
) -> None:
    """Store the entries of live sequences, in any order. A present prefix is never replaced.

    The entries of a layer that accepts no copies are dropped; the follower pulls them later.
    """
    expected_bytes = sum(map(count_segment_entries, segments)) * cache.entry_bytes
    if len(payload) != expected_bytes:
        raise ProtocolError(f"cache update has {len(payload)} bytes, expected {expected_bytes}")
    remaining = np.frombuffer(payload, np.uint8).reshape(-1, cache.entry_bytes)
    for segment in segments:
        size = count_segment_entries(segment)
        layer_entries = remaining[:size].reshape(len(segment.layers), -1, cache.entry_bytes)
        remaining = remaining[size:]
        live_rows = [
            is_live(key) and start < cache.max_lengths.get(key, start + 1)
            for key, start in zip(segment.sequence_ids, segment.start_positions, strict=True)
        ]
        if not any(live_rows) or cache.layers.keys().isdisjoint(segment.layers):
            continue
        checksums = np.empty(layer_entries.shape[:2], CHECKSUM_TYPE)
        if cache.compute_checksums:
            checksums = _decode_checksums(segment)
        if not all(live_rows):
            is_live_token = np.repeat(live_rows, segment.token_counts)
            layer_entries, checksums = layer_entries[:, is_live_token], checksums[:, is_live_token]
            segment = select_rows(segment, live_rows)
        indexes = cache.get_indexes(segment.sequence_ids)
        starts = np.array(segment.start_positions, np.int64)
        try:
            layout = cache.create_layout(indexes, starts, np.array(segment.token_counts, np.int64))
        except CacheInUseError:
            continue  # the follower finds the gap, and pulls it
        ends = starts + layout.token_counts
        for layer, entries, sums in zip(segment.layers, layer_entries, checksums, strict=True):
            if not (layer_cache := cache.layers.get(layer)) or not accepts_copies(layer):
                continue
            lengths = layer_cache.lengths[indexes]
            if not layer_cache.detached_ranges and starts.tobytes() == lengths.tobytes():
                layer_cache.write_entries(layout.token_slots, entries, sums)
                layer_cache.lengths[indexes] = ends
                continue
            if (starts < lengths).any():
                is_new = layout.token_positions >= lengths[layout.token_rows]
                layer_cache.write_entries(layout.token_slots[is_new], entries[is_new], sums[is_new])
            else:
                layer_cache.write_entries(layout.token_slots, entries, sums)
            for row in zip(indexes.tolist(), segment.start_positions, ends.tolist(), strict=True):
                _add_range(layer_cache, *row)
        cache.enforce_max_lengths(cache.max_lengths.keys() & segment.sequence_ids)


def _add_range(layer_cache: LayerCache, index: int, start: int, end: int) -> None:
    merged = [(0, int(layer_cache.lengths[index]))]
    for start_position, end_position in sorted(
        [*layer_cache.detached_ranges.pop(index, ()), (start, end)]
    ):
        if start_position <= merged[-1][1]:
            merged[-1] = (merged[-1][0], max(merged[-1][1], end_position))
        else:
            merged.append((start_position, end_position))
    layer_cache.lengths[index] = merged[0][1]
    if len(merged) > 1:
        layer_cache.detached_ranges[index] = merged[1:]


def encode_lengths(
    caches: Iterable[PagedCache], layers: Collection[int]
) -> tuple[list[int], dict[int, bytes]]:
    """Return sequence ids and, for each of `layers` that `caches` have, their lengths."""
    caches = [cache for cache in caches if not cache.layers.keys().isdisjoint(layers)]
    sequence_ids = list(dict.fromkeys(chain.from_iterable(cache.indexes for cache in caches)))
    lengths = {}
    for cache in caches:
        indexes = cache.find_indexes(sequence_ids)
        for layer in filter(cache.layers.__contains__, layers):
            lengths[layer] = cache.get_lengths(layer, indexes).astype(LENGTH_TYPE).tobytes()
    return sequence_ids, lengths


def decode_lengths(data: bytes, sequence_count: int) -> IndexArray:
    if len(data) != sequence_count * LENGTH_TYPE.itemsize:
        raise ProtocolError(f"got {len(data)} bytes for the lengths of {sequence_count} sequences")
    return np.frombuffer(data, LENGTH_TYPE).astype(np.int64)
