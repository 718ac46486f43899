"""Predicts by how much the admitted sequences' cache grows, for which a move leaves space."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Callable, Collection

from layerpool.models.interface import BLOCK_TOKEN_COUNT
from layerpool.scheduler.prefixes import PrefixCache
from layerpool.scheduler.sequences import Sequence

OVERCOMMITTED_GROWTH_TOKENS = 8192
"""Of all sequences together, if no plan has space for their peak."""
OUTPUT_RATIO_WEIGHT = 0.25
"""Of each ended sequence in the moving average of output tokens over `max_tokens`."""
LOOKAHEAD_S = 20.0
"""The time that the planner gets to free space for growth, by dropping copies and moving layers."""
REBALANCING_HORIZON_S = 120.0
"""A move that can be undone leaves space for the growth within this time."""


class GrowthPredictor:
    def __init__(
        self, admitted: dict[int, Sequence], prefixes: PrefixCache, max_context_tokens: int
    ) -> None:
        self._admitted = admitted
        self._prefixes = prefixes
        self._max_context_tokens = max_context_tokens
        # By the bit length of `max_tokens`: small limits are reached more often than large ones.
        self._output_ratios: defaultdict[int, float] = defaultdict(lambda: 1.0)

    def record_end(self, sequence: Sequence) -> None:
        if sequence.request and sequence.output_token_ids:
            ratio = len(sequence.output_token_ids) / sequence.request.max_tokens
            key = sequence.request.max_tokens.bit_length()
            self._output_ratios[key] += OUTPUT_RATIO_WEIGHT * (ratio - self._output_ratios[key])

    def count_protected_growth(
        self, first_limited_sequence_id: float, max_capacity: int, uses_max_tokens: bool
    ) -> int:
        """Return the entries that the admitted sequences may add before they end.

        Those from `first_limited_sequence_id` on were admitted for the memory that a drain leaves,
        and count only with their reserve.

        A peak above `max_capacity` does not count. The streams may end before an expected one,
        though, so that counts up to `max_capacity` unless those with `ignore_eos` exceed it.
        """
        count_growth = self._count_max_growth if uses_max_tokens else self._predict_growth
        sequences = self._admitted.values()
        protected = [
            sequence for sequence in sequences if sequence.sequence_id < first_limited_sequence_id
        ]
        limited_count = sum(
            sequence.growth_token_count
            for sequence in sequences
            if sequence.sequence_id >= first_limited_sequence_id
        )
        total_count = limited_count + sum(map(count_growth, protected))
        min_count = min(total_count, OVERCOMMITTED_GROWTH_TOKENS)
        if total_count == min_count:
            return total_count
        peak_count = self._count_peak_growth(protected, count_growth)
        used_count = self._prefixes.pinned_token_count + sum(
            sequence.cache_token_count for sequence in protected
        )
        free_count = max_capacity - used_count
        if peak_count > free_count:
            certain_count = self._count_peak_growth(
                protected,
                lambda sequence: (
                    count_growth(sequence)
                    if sequence.request and sequence.request.ignore_eos
                    else 0
                ),
            )
            if uses_max_tokens or certain_count > free_count:
                return min_count
        return max(min_count, min(peak_count, free_count) + limited_count)

    def count_expected_growth(self, token_gap_s: float) -> int:
        """Return the growth for which a move that can be undone leaves space."""
        horizon_count = self.count_imminent_growth(token_gap_s, REBALANCING_HORIZON_S)
        total_count = sum(map(self._predict_growth, self._admitted.values()))
        return min(total_count, max(horizon_count, OVERCOMMITTED_GROWTH_TOKENS))

    def count_imminent_growth(self, token_gap_s: float, duration_s: float = LOOKAHEAD_S) -> int:
        """Return the peak of the expected growth within `duration_s`."""
        max_count = int(duration_s / token_gap_s) if token_gap_s else 0
        sequences = [sequence for sequence in self._admitted.values() if sequence.request]
        return self._count_peak_growth(
            sequences, lambda sequence: min(self._predict_growth(sequence), max_count)
        )

    def _predict_growth(self, sequence: Sequence) -> int:
        """Assume that `sequence` uses the same share of `max_tokens` as similar ones did.

        Its output is expected to double at least, which covers one that is far longer than those.
        """
        if sequence.request is None:
            return self._count_max_growth(sequence)
        if sequence.is_detached:
            return 0
        remaining_count = sequence.remaining_token_count
        min_count = min(len(sequence.output_token_ids), remaining_count)
        ratio = self._output_ratios[sequence.request.max_tokens.bit_length()]
        return max(int(ratio * remaining_count), min_count) + BLOCK_TOKEN_COUNT

    def _count_max_growth(self, sequence: Sequence) -> int:
        if sequence.request is None:  # an adopted sequence has no `max_tokens` yet
            return self._max_context_tokens - sequence.length
        return sequence.remaining_token_count + BLOCK_TOKEN_COUNT

    def _count_peak_growth(
        self, sequences: Collection[Sequence], count_growth: Callable[[Sequence], int]
    ) -> int:
        """Return the most cache tokens that `sequences` will add at any one time.

        Interactive streams get one token in each cycle, and free their entries when they end.

        Any other sequence may be slower, so it counts with its final length throughout.
        """
        constant_count, streams = 0, []
        for sequence in sequences:
            growth_count = count_growth(sequence)
            is_delayed = sequence.is_batch or sequence.is_detached or not sequence.is_decoding
            if is_delayed or sequence.sampling_index is not None:  # it waits for a sampler
                constant_count += growth_count
            else:
                shared_count = self._prefixes.extents[sequence.sequence_id].pinned_length
                streams.append((growth_count, sequence.cache_token_count - shared_count))
        peak_count = freed_count = 0
        for index, (growth_count, owned_count) in enumerate(sorted(streams)):
            peak_count = max(peak_count, growth_count * (len(streams) - index) - freed_count)
            freed_count += owned_count
        return constant_count + peak_count
