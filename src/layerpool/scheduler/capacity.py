"""All that the leader tells the scheduler about the pipeline's memory and speed."""

from __future__ import annotations

import math
from dataclasses import dataclass

from layerpool.planner.interface import PipelineTiming


@dataclass(frozen=True, kw_only=True)
class Capacity:
    """Token counts are cache entries per layer."""

    admission_token_count: int = 0  # fit beside the present holdings
    preemption_token_count: float = math.inf  # above it, sequences lose their cache
    max_token_count: int = 0  # of the plan with the most room, without standbys
    admission_limit: int | None = None  # a lower capacity for new requests, during a move
    first_limited_sequence_id: float = math.inf  # the first one admitted under that limit
    timing: PipelineTiming | None = None  # of the decode route; without it, nothing is issued
    prompt_timing: PipelineTiming | None = None
    prefix_pull_token_s: float = math.inf  # 0 if the prompt route's owners have all of the cache
