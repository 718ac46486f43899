"""Tracks and bounds the cache entries that the owners of the prompt route must hold."""

from __future__ import annotations

import math
from collections.abc import Iterable

from layerpool.models.interface import BLOCK_TOKEN_COUNT
from layerpool.protocol.messages import Prefix
from layerpool.scheduler.sequences import Sequence

RETENTION_S = 0.4
"""After a handover, in which the prompt owners push the last entries to the standbys."""
RELEASE_TRANSIT_S = 0.15
"""After that, in which the workers learn of the release; its entries still count."""


def _get_extent_lengths(sequence: Sequence) -> Prefix:
    return (*sequence.prefix, (sequence.sequence_id, sequence.length - sequence.prefix_length))


def _count_entries(lengths: dict[int, int]) -> int:
    return sum(-(-length // BLOCK_TOKEN_COUNT) for length in lengths.values()) * BLOCK_TOKEN_COUNT


class PromptCacheLedger:
    """A sequence counts in full, with the prefix that it reads, from its first chunk on."""

    def __init__(self, max_token_count: int) -> None:
        self._max_token_count = max_token_count
        self._needed_s: dict[tuple[int, int], float] = {}  # the last time, by extent and length

    def has_capacity_for(self, sequence: Sequence) -> bool:
        """Whether the prompt route may compute a chunk of `sequence`. One sequence always fits."""
        if sequence.needs_handover or not self._needed_s:
            return True
        lengths = self._collect_lengths(-math.inf)
        for sequence_id, length in _get_extent_lengths(sequence):
            lengths[sequence_id] = max(lengths.get(sequence_id, 0), length)
        return _count_entries(lengths) <= self._max_token_count

    def record_sequence(self, now_s: float, sequence: Sequence) -> None:
        self._needed_s.update(dict.fromkeys(_get_extent_lengths(sequence), now_s))

    def update_lengths(
        self, now_s: float, admitted: Iterable[Sequence], row_extents: Iterable[Prefix]
    ) -> dict[int, int]:
        """Return the lengths that prompt owners keep, by sequence id.

        `row_extents` has the `Row.extent_lengths` of the prompt route's rows in flight.
        """
        for sequence in admitted:
            if sequence.needs_handover:
                self.record_sequence(now_s, sequence)
        for extent_lengths in row_extents:
            self._needed_s.update(dict.fromkeys(extent_lengths, now_s))
        min_time_s = now_s - RETENTION_S - RELEASE_TRANSIT_S
        self._needed_s = {k: time_s for k, time_s in self._needed_s.items() if time_s > min_time_s}
        return self._collect_lengths(now_s - RETENTION_S)

    def _collect_lengths(self, min_time_s: float) -> dict[int, int]:
        """Return the longest length of each extent that was needed after `min_time_s`."""
        return dict(sorted(key for key, time_s in self._needed_s.items() if time_s > min_time_s))
