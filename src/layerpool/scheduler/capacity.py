"""All that the leader tells the scheduler about the pipeline's memory and speed."""

from __future__ import annotations

import math
from collections import defaultdict
from dataclasses import dataclass

from layerpool.planner.interface import PipelineTiming


@dataclass(frozen=True, kw_only=True)
class Capacity:
    """Token counts are cache entries per layer."""

    admission_token_count: int = 0  # fit beside the present holdings
    preemption_token_count: float = math.inf  # above it, sequences lose their cache
    max_token_count: int = 0  # of the plan with the most space, without standbys
    admission_limit: int | None = None  # a lower capacity for new requests, during a move
    first_limited_sequence_id: float = math.inf  # the first one admitted under that limit
    timing: PipelineTiming | None = None  # of the decode route; without it, nothing is issued
    prompt_timing: PipelineTiming | None = None
    prefix_pull_token_s: float = math.inf  # 0 if the prompt route's owners have all of the cache
    max_prompt_token_count: float = math.inf  # in flight; all may queue at one slow stage

    @property
    def tokens_per_s(self) -> float:
        """What both routes compute together, without the microbatches' fixed cost."""
        timings = [timing for timing in (self.timing, self.prompt_timing) if timing]
        if not timings:
            return 0.0
        shares: dict[str, float] = defaultdict(float)  # of each node's time, with both routes full
        for timing in timings:
            for stage, factor in timing.stage_factors:
                shares[stage.node] += factor / timing.bottleneck_factor
        rate = sum(
            1 / max(timing.cost.token_s * timing.bottleneck_factor, 1e-9) for timing in timings
        )
        return rate / max([1.0, *shares.values()])
