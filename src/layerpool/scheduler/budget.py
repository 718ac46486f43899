"""Chooses the number of microbatches in flight, and how much prefill each may carry."""

from __future__ import annotations

import math
from dataclasses import dataclass

import numpy as np

from layerpool.planner.interface import PipelineTiming

FREE_PREFILL_GAP_S = 0.5
"""Prefill may always stretch the token gap to this."""
QUEUED_REQUEST_GAP_S = 0.2
"""With few streams, each queued request adds this: their load is mostly prefill."""
DECODE_GAP_RATIOS = (1.3, 1.7)
"""Few and many streams: the gap of their decodes over that of a single stream."""
NORMAL_GAP_LIMIT_S = 1.3
"""Leaves room below a 3 s pause for detecting a failure and repeating one cycle."""
MAX_GAP_LIMIT_S = 2.2
"""Applies to pools whose decode alone is slow."""
REPLAY_GAP_LIMIT_S = 1.8

TARGET_WAITING_RATIO = 0.016
MIN_TARGET_WAITING_COUNT = 3
MIN_PREFILL_FACTOR, MAX_PREFILL_FACTOR = 0.75, 1.3
TARGET_WAIT_S = 18.0
LONG_WAIT_S = 35.0
MIN_GAP_RATIO, MAX_GAP_RATIO = 0.05, 3.0
GAP_RATIO_ADAPTATION_S = 1.5
LATENCY_GAIN = 2.5
MAX_LATENCY_WEIGHT = 1.15
RATIO_ADAPTATION_S = 60.0


@dataclass
class Demand:
    running_count: int = 0
    running_token_count: int = 0  # their cached tokens
    waiting_count: int = 0
    prefill_token_count: int = 0  # not committed yet
    prefill_attended_count: float = 0.0
    longest_wait_s: float = 0.0
    replay_token_count: int = 0  # part of `prefill_token_count`


@dataclass(frozen=True)
class Budget:
    microbatch_count: int = 1
    decode_row_count: int = 1  # per microbatch
    layer_duration_s: float = 0.0  # prefill fills a microbatch up to this; 0 allows none
    predicted_gap_s: float = 0.0


class BudgetPolicy:
    """Keeps the prefill rate near its mean, because a large microbatch delays those behind it."""

    def __init__(self) -> None:
        self._prefill_ratio = 1.0  # learned prefill tokens per decode token
        self._microbatch_count = 1
        self._gap_ratio = 1.0  # measured over predicted

    def record_round_trip(self, duration_s: float, budget: Budget) -> None:
        """Correct the gap limits for what the timing misses, such as an undetected slowdown."""
        ratio = duration_s / max(budget.predicted_gap_s, 1e-6)
        ratio = min(max(ratio, MIN_GAP_RATIO), MAX_GAP_RATIO)
        weight = min(duration_s / budget.microbatch_count / GAP_RATIO_ADAPTATION_S, 0.5)
        self._gap_ratio += weight * (ratio - self._gap_ratio)

    def compute_budget(
        self, timing: PipelineTiming, demand: Demand, elapsed_s: float, allows_prefill: bool
    ) -> Budget:
        running_count = demand.running_count
        position = demand.prefill_attended_count / max(demand.prefill_token_count, 1)

        def predict_gap_s(prefill_count: float) -> float:
            attended_count = demand.running_token_count + prefill_count * position
            return self._gap_ratio * self._minimize_gap_s(
                timing, running_count + prefill_count, attended_count
            )

        def find_prefill_count(gap_s: float) -> float:
            low, high = 0.0, float(demand.prefill_token_count)
            if predict_gap_s(high) <= gap_s:
                return high
            while high - low > max(1.0, 0.01 * high):
                middle = (low + high) / 2
                low, high = (middle, high) if predict_gap_s(middle) <= gap_s else (low, middle)
            return low

        prefill_count = 0.0
        single_gap_s = self._gap_ratio * timing.predict_cycle_s(1, 1, 0)
        if demand.prefill_token_count and (allows_prefill or not running_count):
            decode_gap_s = predict_gap_s(0)
            limit_s = min(max(1.5 * decode_gap_s, NORMAL_GAP_LIMIT_S), MAX_GAP_LIMIT_S)
            prefill_count = find_prefill_count(max(limit_s, 1.5 * single_gap_s))
            if running_count:
                weight = float(np.interp(decode_gap_s / single_gap_s, DECODE_GAP_RATIOS, (1, 0)))
                queue_gap_s = weight * QUEUED_REQUEST_GAP_S * (demand.waiting_count - 1)
                free_count = find_prefill_count(FREE_PREFILL_GAP_S + queue_gap_s)
                smooth_count = self._update_smooth_count(
                    demand, free_count, prefill_count, elapsed_s * (not demand.replay_token_count)
                )
                prefill_count = min(prefill_count, max(free_count, smooth_count))
            prefill_count = max(prefill_count, float(not running_count))
        if demand.replay_token_count:
            replay_gap_s = REPLAY_GAP_LIMIT_S if allows_prefill else NORMAL_GAP_LIMIT_S
            replay_gap_s = max(replay_gap_s, 1.5 * single_gap_s)
            replay_count = min(find_prefill_count(replay_gap_s), demand.replay_token_count)
            prefill_count = max(prefill_count, replay_count)

        gap_s = predict_gap_s(prefill_count) / self._gap_ratio
        count = self._microbatch_count
        duration_s = timing.cost.predict_duration_s(
            (running_count + prefill_count) / count,
            (demand.running_token_count + prefill_count * position) / count,
        )
        # Prefill evens out the microbatches, so with it a spare row keeps decodes from waiting.
        spare_count = int(prefill_count >= 4 * count)
        decode_row_count = max(1, math.ceil(running_count / count) + spare_count)
        return Budget(count, decode_row_count, duration_s if prefill_count else 0.0, gap_s)

    def _update_smooth_count(
        self, demand: Demand, free_count: float, max_count: float, elapsed_s: float
    ) -> float:
        target_count = max(TARGET_WAITING_RATIO * demand.running_count, MIN_TARGET_WAITING_COUNT)
        pressure = demand.waiting_count / target_count
        factor = math.sqrt(max(pressure, demand.longest_wait_s / TARGET_WAIT_S))
        factor = min(max(factor, MIN_PREFILL_FACTOR), MAX_PREFILL_FACTOR)
        count = self._prefill_ratio * demand.running_count * factor
        if (count > free_count) if factor < 1 else (count < max_count):
            self._prefill_ratio *= factor ** (min(elapsed_s, 1.0) / RATIO_ADAPTATION_S)
        return count * max(1.0, pressure / 3, demand.longest_wait_s / LONG_WAIT_S) ** 2

    def _minimize_gap_s(
        self, timing: PipelineTiming, token_count: float, attended_count: float
    ) -> float:
        """Descend from the previous count to the one with the shortest gap; return that gap.

        A gap above the prediction means that jitter and busy links add latency, and the slowest
        stage idles. One more microbatch costs much less than that, so latency is weighted up.
        """
        weight = min(max(1 + LATENCY_GAIN * (self._gap_ratio - 1), 1.0), MAX_LATENCY_WEIGHT)

        def get_score(count: int) -> float:
            return timing.predict_cycle_s(count, token_count, attended_count, weight)

        max_count = max(1, int(token_count))
        count = min(self._microbatch_count, max_count)
        score = get_score(count)
        for step in (1, -1):
            while (
                1 <= count + step <= max_count and (next_score := get_score(count + step)) < score
            ):
                count, score = count + step, next_score
        self._microbatch_count = count
        return timing.predict_cycle_s(count, token_count, attended_count)
