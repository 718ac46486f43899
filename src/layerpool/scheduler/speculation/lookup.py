"""Drafts without a model: what followed the last tokens where the context had them before."""

from __future__ import annotations

import sys

from layerpool.protocol.draft_jobs import Proposal
from layerpool.scheduler.sequences import Sequence

MATCH_LENGTHS = (1, 2, 3, 4, 6, 8, 12, 16, 32)
"""A draft token's level is the index of the longest of these that matches before it.

The first token has two further sets of levels: for an earlier match that agrees, or disagrees.
"""
INITIAL_RATIOS = 3 * (0.0, 0.0, 0.5, 0.6, 0.7, 0.8, 0.8, 0.8, 0.9)
"""Of acceptance, by level. Even random tokens have short matches, so those start without drafts."""
_LEVELS = [
    sum(min_length <= length for min_length in MATCH_LENGTHS) - 1
    for length in range(MATCH_LENGTHS[-1] + 1)
]


class NgramLookup:
    """Keeps one character for each token, so that `str.rfind` needs no index."""

    def __init__(self) -> None:
        self._text = ""

    def propose_tokens(self, sequence: Sequence, max_count: int) -> Proposal:
        new_ids = sequence.get_token_ids(len(self._text), sequence.length)
        self._text += "".join([chr(token_id % sys.maxunicode) for token_id in new_ids])
        match_length, end = self._find_longest_match()
        source = sequence.get_token_ids(end, end + max_count) if match_length else []
        token_ids = (source * max_count)[:max_count]  # a match that overlaps the end repeats
        levels = [
            _LEVELS[min(match_length + index, MATCH_LENGTHS[-1])] for index in range(len(token_ids))
        ]
        text = self._text
        if levels and (start := text.rfind(text[-match_length:], 0, end - 1)) >= 0:
            levels[0] += len(MATCH_LENGTHS) * (1 if text[start + match_length] == text[end] else 2)
        return Proposal(len(sequence.output_token_ids), token_ids, levels)

    def _find_longest_match(self) -> tuple[int, int]:
        """Return the length and the end of the last earlier occurrence of the longest suffix."""
        text = self._text
        match_length, end = 0, len(text) - 1
        for length in MATCH_LENGTHS:
            if (start := text.rfind(text[-length:], 0, end)) < 0:
                break
            match_length, end = length, start + length
        return match_length, end
