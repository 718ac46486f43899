"""Compares the tokens that a draft may gain with those that its time would generate anyway."""

from __future__ import annotations

import math

from layerpool.planner.interface import CacheDemand, PipelineTiming
from layerpool.scheduler.limits import MIN_PREFILL_RATIO, get_gap_limit_s, get_stage_work_limit_s
from layerpool.scheduler.microbatches import IssuedMicrobatch
from layerpool.scheduler.speculation.round_trips import RoundTripFit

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
        self._timing: PipelineTiming | None = None  # while the load is light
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
        is_light = not demand.waiting_count and 0 < demand.running_count <= MAX_STREAM_COUNT
        self.max_count, self._timing = 0, timing if is_light else None
        if not (timing and is_light):
            return
        count = min(microbatch_count, demand.running_count)
        base_factor, added_factor = self._get_fit(demand.running_count // count).compute_factors()

        def predict_times_s(draft_count: int) -> tuple[float, float]:
            """Return the cycle, and the busiest node's part of it."""
            work = [
                n * (1 + draft_count) for n in (demand.running_count, demand.context_token_count)
            ]
            layer_s = timing.cost.predict_duration_s(work[0] / count, work[1] / count)
            return timing.predict_cycle_s(count, *work), count * timing.bottleneck_factor * layer_s

        base_times_s = predict_times_s(0)
        self.cycle_s, stage_s = (max(base_factor * time_s, 1e-9) for time_s in base_times_s)
        self.token_s, stage_token_s = (
            max(added_factor * (time_s - base_s) / MAX_DRAFT_COUNT, 1e-12)
            for time_s, base_s in zip(predict_times_s(MAX_DRAFT_COUNT), base_times_s, strict=True)
        )
        if self.token_s <= MAX_MIN_PROBABILITY * self.cycle_s:
            # The limits of prefill, which keep every pause after a slowdown or a crash below 3 s.
            cycle_s = self.cycle_s
            free_s = max(get_gap_limit_s(cycle_s) - cycle_s, MIN_PREFILL_RATIO * cycle_s)
            stage_free_s = get_stage_work_limit_s(stage_s, timing.is_bottleneck_throttled) - stage_s
            max_count = min(free_s / self.token_s, stage_free_s / stage_token_s, MAX_DRAFT_COUNT)
            self.max_count = max(int(max_count), 0)

    def record_round_trip(self, batch: IssuedMicrobatch, duration_s: float) -> None:
        """`batch` has had the pipeline to itself."""
        if self._timing and batch.decode_row_count == len(batch.rows):
            token_count, attended_count = len(batch.token_ids), batch.attended_token_count
            known_ratio = 1 - sum(row.draft_count for row in batch.rows) / token_count
            base_s, predicted_s = (
                max(self._timing.predict_cycle_s(1, token_count * r, attended_count * r), 1e-9)
                for r in (known_ratio, 1)
            )
            fit = self._get_fit(len(batch.rows))
            fit.record_round_trip(predicted_s / base_s - 1, duration_s / base_s)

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

    def _get_fit(self, row_count: int) -> RoundTripFit:
        return self._fits.setdefault(row_count.bit_length(), RoundTripFit())
