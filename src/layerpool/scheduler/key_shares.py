"""Finds the API keys whose streams would otherwise exclude the requests of all other keys."""

from __future__ import annotations

from collections import Counter
from collections.abc import Iterable

from layerpool.scheduler.sequences import Sequence

DOMINANT_SHARE = 0.45
"""Twice the busiest key's share of ordinary traffic, and less than each of two equal keys has."""

MIN_DOMINANT_SEQUENCE_COUNT = 8
"""Fewer streams are interrupted for another key only after `FEW_STREAMS_TIMEOUT_S`."""

LOW_USAGE_RATIO = 0.5
"""Of the largest key's share. The gap to 1 keeps two keys from displacing each other in turn."""


class KeyShares:
    """The cache that each key's admitted and interrupted sequences need, at one instant."""

    def __init__(
        self, sequences: Iterable[Sequence], pinned_counts: Counter[str], min_sequence_count: int
    ) -> None:
        """`pinned_counts` has, by key, the entries of the prefixes that its sequences pin.

        A dominant key has at least `min_sequence_count` sequences.
        """
        self.pinned_counts = pinned_counts
        self._token_counts = pinned_counts.copy()
        sequence_counts: Counter[str] = Counter()
        for sequence in sequences:
            if not sequence.is_batch and (sequence.is_admitted or sequence.has_started):
                self.add_sequence(sequence)
                sequence_counts[sequence.api_key_id] += 1
        min_token_count = DOMINANT_SHARE * self._token_counts.total()
        self.dominant_key_ids = {
            key_id
            for key_id, token_count in self._token_counts.items()
            if key_id
            and token_count > min_token_count
            and sequence_counts[key_id] >= min_sequence_count
        }

    def add_sequence(self, sequence: Sequence) -> None:
        self._token_counts[sequence.api_key_id] += sequence.reserved_token_count

    def has_low_usage(self, sequence: Sequence) -> bool:
        """Return whether the waiting `sequence` leaves its key far below a dominant key."""
        token_count = self._token_counts[sequence.api_key_id]
        if not sequence.has_started:
            token_count += sequence.reserved_token_count
        max_count = max((self._token_counts[key] for key in self.dominant_key_ids), default=0)
        return token_count <= LOW_USAGE_RATIO * max_count
