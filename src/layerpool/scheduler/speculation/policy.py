"""Compares the tokens that a draft may gain with those that its time would generate anyway."""

from __future__ import annotations

import math

import numpy as np

from layerpool.planner.interface import CacheDemand, PipelineTiming
from layerpool.scheduler.cycles import FloatArray
from layerpool.scheduler.limits import MIN_PREFILL_RATIO, get_gap_limit_s, get_stage_work_limit_s
from layerpool.scheduler.microbatches import IssuedMicrobatch
from layerpool.scheduler.speculation.round_trips import RoundTripFit

MAX_DRAFT_COUNT = 8
MAX_STREAM_COUNT = 32
"""More streams share the fixed cost of a microbatch already, and lookups would load the leader."""
MAX_MIN_PROBABILITY = 0.8  # a higher one leaves too little for the errors of the predictions
MAX_PRIOR_RATIO = 0.3
"""Of one stream's draft token. A higher prediction could prevent the drafts that refute it."""
MIN_MARGIN, MARGIN_RATIO = 0.04, 0.2
"""Of the lookup, whose acceptance was learned from other kinds of text too."""
AVERAGED_CYCLE_COUNT = 30


class DraftPolicy:
    """Assumes that all running streams draft alike."""

    def __init__(self) -> None:
        self.max_count = 0  # of one draft; 0 while the pool is busy
        self.cycle_s = math.inf  # without drafts
        self.token_s = 0.0  # that one more token of each stream's draft adds to the cycle
        self._fits: dict[int, RoundTripFit] = {}  # by the bit length of a microbatch's row count
        self._mean_token_count = 1.0  # that a cycle adds to a stream
        self._mean_cycle_ratio = 1.0  # of that cycle's time to `cycle_s`

    @property
    def tokens_per_s(self) -> float:
        """Of one stream, with the recent drafts."""
        return max(self._mean_token_count / self._mean_cycle_ratio, 1.0) / self.cycle_s

    def update_costs(
        self, timing: PipelineTiming | None, demand: CacheDemand, microbatch_count: int
    ) -> None:
        self.max_count, stream_count = 0, demand.running_count
        if not timing or demand.waiting_count or not 0 < stream_count <= MAX_STREAM_COUNT:
            return
        count, cost = min(microbatch_count, stream_count), timing.cost
        position = demand.context_token_count / stream_count

        def predict_times_s(draft_count: int) -> FloatArray:
            """Return the cycle, its part on the busiest node, and a lone microbatch's latency."""
            size = stream_count * (1 + draft_count) / count
            cycle_s = timing.predict_cycle_s(count, count * size, count * size * position)
            layer_s = cost.predict_duration_s(size, size * position)
            latency_s = timing.predict_cycle_s(1, size, size * position)
            return np.array([cycle_s, count * timing.bottleneck_factor * layer_s, latency_s])

        base_s = np.maximum(predict_times_s(0), 1e-9)
        added_s = np.maximum((predict_times_s(MAX_DRAFT_COUNT) - base_s) / MAX_DRAFT_COUNT, 1e-12)
        predicted_ratio = added_s[-1] / base_s[-1]
        prior_ratio = min(predicted_ratio, MAX_PRIOR_RATIO if stream_count == 1 else 1.0)
        added_s *= (
            self._get_fit(stream_count // count).estimate_ratio(prior_ratio) / predicted_ratio
        )
        self.cycle_s, stage_s, _ = base_s.tolist()
        self.token_s, stage_token_s, _ = added_s.tolist()
        if self.token_s <= MAX_MIN_PROBABILITY * self.cycle_s:
            # The limits of prefill, which keep every pause after a slowdown or a crash below 3 s.
            cycle_s = self.cycle_s
            free_s = max(get_gap_limit_s(cycle_s) - cycle_s, MIN_PREFILL_RATIO * cycle_s)
            stage_free_s = get_stage_work_limit_s(stage_s, timing.is_bottleneck_throttled) - stage_s
            max_count = min(free_s / self.token_s, stage_free_s / stage_token_s, MAX_DRAFT_COUNT)
            self.max_count = max(int(max_count), 0)

    def record_round_trip(self, batch: IssuedMicrobatch, duration_s: float) -> None:
        """Record a round trip for the cost fit, if `batch` consists of a few decode rows.

        `batch` has a row of every admitted sequence, so it has queued nowhere.
        """
        if 0 < batch.decode_row_count == len(batch.rows) <= MAX_STREAM_COUNT:
            draft_count = len(batch.token_ids) / len(batch.rows) - 1
            self._get_fit(len(batch.rows)).record_round_trip(draft_count, duration_s)

    def select_tokens(self, probabilities: list[float], has_margin: bool) -> tuple[int, float]:
        """Return how many tokens of a proposal are worth their time, and their gain in tokens."""
        cost = self.tokens_per_s * self.token_s
        margin = MIN_MARGIN + MARGIN_RATIO * self.token_s / self.cycle_s if has_margin else 0.0
        gains = [probability - cost for probability in probabilities if probability > cost + margin]
        return len(gains), sum(gains)

    def record_cycle(self, token_count: int, draft_count: int, wait_s: float) -> None:
        """Update the moving averages of a cycle's tokens and duration.

        A stream has waited `wait_s` for a draft of `draft_count`, and got `token_count`.
        """
        cycle_ratio = 1 + (draft_count * self.token_s + wait_s) / self.cycle_s
        self._mean_token_count += (token_count - self._mean_token_count) / AVERAGED_CYCLE_COUNT
        self._mean_cycle_ratio += (cycle_ratio - self._mean_cycle_ratio) / AVERAGED_CYCLE_COUNT

    def _get_fit(self, row_count: int) -> RoundTripFit:
        return self._fits.setdefault(row_count.bit_length(), RoundTripFit())
