"""Compares the tokens that a draft may gain with those that its time would generate anyway."""

from __future__ import annotations

import math

from layerpool.planner.interface import CacheDemand, PipelineTiming
from layerpool.scheduler.limits import MIN_PREFILL_RATIO, get_gap_limit_s, get_stage_work_limit_s

MAX_DRAFT_COUNT = 8
MAX_STREAM_COUNT = 32
"""More streams share the fixed cost of a microbatch already, and lookups would load the leader."""
MAX_MIN_PROBABILITY = 0.8  # a higher one leaves too little for the errors of the predictions
AVERAGED_CYCLE_COUNT = 30


class DraftPolicy:
    """Assumes that all running streams draft alike."""

    def __init__(self) -> None:
        self.max_count = 0  # of one draft; 0 while the pool is busy
        self.cycle_s = math.inf  # without drafts
        self.token_s = 0.0  # that one more token of each stream's draft adds to the cycle
        self._mean_token_count = 1.0  # that a cycle adds to a stream
        self._mean_cycle_ratio = 1.0  # of that cycle's time to `cycle_s`

    @property
    def tokens_per_s(self) -> float:
        """Of one stream, with the recent drafts."""
        return max(self._mean_token_count / self._mean_cycle_ratio, 1.0) / self.cycle_s

    def update_costs(
        self, timing: PipelineTiming | None, demand: CacheDemand, microbatch_count: int
    ) -> None:
        self.max_count = 0
        if not timing or demand.waiting_count or not 0 < demand.running_count <= MAX_STREAM_COUNT:
            return
        count = min(microbatch_count, demand.running_count)
        work = demand.running_count, demand.context_token_count
        max_work = [value * (1 + MAX_DRAFT_COUNT) for value in work]
        self.cycle_s = max(timing.predict_cycle_s(count, *work), 1e-9)
        added_s = timing.predict_cycle_s(count, *max_work) - self.cycle_s
        self.token_s = max(added_s / MAX_DRAFT_COUNT, 1e-12)
        if self.token_s > MAX_MIN_PROBABILITY * self.cycle_s:
            return
        # The limits of prefill, which keep every pause after a slowdown or a crash below 3 s.
        stage_s, max_stage_s = (
            count * timing.bottleneck_factor * timing.cost.predict_duration_s(n / count, m / count)
            for n, m in (work, max_work)
        )
        max_added_s = max(
            get_gap_limit_s(self.cycle_s) - self.cycle_s, MIN_PREFILL_RATIO * self.cycle_s
        )
        max_stage_added_s = (
            get_stage_work_limit_s(stage_s, timing.is_bottleneck_throttled) - stage_s
        )
        share = min(
            max_added_s / max(added_s, 1e-12),
            max_stage_added_s / max(max_stage_s - stage_s, 1e-12),
            1.0,
        )
        self.max_count = max(int(MAX_DRAFT_COUNT * share), 0)

    def select_tokens(self, probabilities: list[float]) -> tuple[int, float]:
        """Return how many tokens of a proposal are worth their time, and their gain in tokens."""
        min_probability = self.tokens_per_s * self.token_s
        gains = [p - min_probability for p in probabilities if p > min_probability]
        return len(gains), sum(gains)

    def record_cycle(self, token_count: int, draft_count: int, wait_s: float) -> None:
        """A stream has waited `wait_s` for a draft of `draft_count`, and got `token_count`."""
        cycle_ratio = 1 + (draft_count * self.token_s + wait_s) / self.cycle_s
        self._mean_token_count += (token_count - self._mean_token_count) / AVERAGED_CYCLE_COUNT
        self._mean_cycle_ratio += (cycle_ratio - self._mean_cycle_ratio) / AVERAGED_CYCLE_COUNT
