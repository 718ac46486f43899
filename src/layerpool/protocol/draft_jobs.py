"""What a leader exchanges with the process that runs its draft model."""

from __future__ import annotations

import msgspec

from layerpool.models.interface import SamplingParameters

MAX_MODEL_STREAM_COUNT = 4
MAX_MODEL_CONTEXT_TOKENS = 8192
"""Both bound the draft model's cache. Further streams and longer ones use the lookup."""

CONFIDENCE_LEVEL_COUNT = 10
"""A draft token's level is its probability under the draft model, in this many equal intervals."""


class DraftRequest(msgspec.Struct, frozen=True, array_like=True):
    sequence_id: int
    token_ids: list[int]  # the prompt and the output, or their start if `max_count` is 0
    sampling: SamplingParameters
    token_index: int  # of the first draft token
    max_count: int
    acceptance_ratios: list[float]  # by level
    min_probability: float  # of the acceptance of all its tokens, for the draft to get another one


class DraftJob(msgspec.Struct, frozen=True, array_like=True):
    requests: list[DraftRequest]
    live_ids: list[int]  # the cache of all other sequences is freed


class Proposal(msgspec.Struct, frozen=True, array_like=True):
    """Draft tokens, each with a level that predicts its acceptance."""

    token_index: int
    token_ids: list[int]
    levels: list[int]


class DraftResult(msgspec.Struct, frozen=True, array_like=True):
    proposals: list[Proposal]  # one for each request; none if the process has lost its cache
