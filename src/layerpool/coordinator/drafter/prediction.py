"""Predicts the pool's next token from a draft model's logits and the request's random number."""

from __future__ import annotations

import numpy as np

from layerpool.models.interface import SamplingParameters
from layerpool.models.sampling import Logits, draw_uint64

CUMULATIVE_ERROR = 0.1
"""The scale of the difference between both models' cumulative probabilities at one token id."""
MIN_CANDIDATE_RATIO = 0.01  # of the most probable token's weight
MIN_TEMPERATURE = 0.01


def predict_token(
    logits: Logits, sampling: SamplingParameters, token_index: int
) -> tuple[int, float]:
    """Return the token id, and its probability at a temperature of 1.

    The pool's sampler takes the token whose interval of the cumulative distribution has the random
    number. The draft model knows those intervals only roughly, so a long one near that number
    is a better guess than a short one around it. See journal/speculation.md.
    """
    distances = np.nan_to_num(logits - logits.max(), nan=-np.inf)
    token_id = int(distances.argmax())
    if sampling.temperature >= MIN_TEMPERATURE:
        weights = np.exp(np.maximum(distances, -50) / np.float32(sampling.temperature))
        ends = weights.cumsum()
        candidate_ids = np.append(np.flatnonzero(weights >= MIN_CANDIDATE_RATIO), token_id)
        bounds = np.array([ends[candidate_ids] - weights[candidate_ids], ends[candidate_ids]])
        offsets = bounds / max(ends[-1], 1) - draw_uint64(sampling.seed, token_index) / 2**64
        lower_shares, upper_shares = np.tanh(offsets / (2 * CUMULATIVE_ERROR))
        token_id = int(candidate_ids[(upper_shares - lower_shares).argmax()])
    return token_id, float(np.exp(distances[token_id]) / max(np.exp(distances).sum(), 1))
