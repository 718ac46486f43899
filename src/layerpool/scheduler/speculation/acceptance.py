"""Learns how often proposed tokens are right. A proposal need not be computed for that."""

from __future__ import annotations

from collections.abc import Iterable
from itertools import accumulate
from operator import mul

from layerpool.protocol.draft_jobs import Proposal

PRIOR_TOKEN_COUNT = 3  # the weight of a level's initial ratio
AVERAGED_TOKEN_COUNT = 100  # of each level


class AcceptanceTable:
    """By level: the share of tokens that were right, among those whose predecessors were."""

    def __init__(self, initial_ratios: Iterable[float]) -> None:
        self.ratios = list(initial_ratios)
        self._counts = [PRIOR_TOKEN_COUNT] * len(self.ratios)

    def record_outcome(self, proposal: Proposal, output_token_ids: list[int]) -> None:
        """Ignore the tokens that the output has not reached."""
        actual_ids = output_token_ids[proposal.token_index :]
        for level, token_id, actual_id in zip(
            proposal.levels, proposal.token_ids, actual_ids, strict=False
        ):
            self._counts[level] = min(self._counts[level] + 1, AVERAGED_TOKEN_COUNT)
            self.ratios[level] += ((token_id == actual_id) - self.ratios[level]) / self._counts[
                level
            ]
            if token_id != actual_id:
                return

    def predict_probabilities(self, proposal: Proposal) -> list[float]:
        """Return, for each token, the probability that it and all before it are right."""
        return list(accumulate((self.ratios[level] for level in proposal.levels), mul))
