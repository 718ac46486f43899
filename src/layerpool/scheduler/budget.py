"""Chooses the number of microbatches in flight, and how much prefill each may carry."""

from __future__ import annotations

import math
from dataclasses import dataclass, replace

import numpy as np

from layerpool.planner.interface import PipelineTiming
from layerpool.scheduler.sequences import Sequence

NORMAL_GAP_LIMIT_S = 1.3
"""Leaves a margin below a 3 s pause for detecting a failure and repeating one cycle."""
STAGE_WORK_LIMIT_S = 0.78
"""Per cycle. A stage that drops to 30% speed then still pauses no stream for 3 s."""
MAX_GAP_LIMIT_S = 1.8
"""Applies to pools whose decode alone is slow."""
REPLAY_GAP_LIMIT_S = 1.6
GAP_INCREASE_PER_S = 0.1
"""Above `NORMAL_GAP_LIMIT_S`, so that the measured gap can correct the predicted one in time."""

RUNNING_STREAM_COUNTS, RUNNING_STREAM_WEIGHTS = (30, 400), (0.3, 0.8)
"""The cost of delaying a running stream, relative to that of delaying a first token.

Few streams leave capacity to spare, so a first token matters more then.
"""
PREFILL_DECAY_CYCLE_COUNT = 100
"""Only a rise of the gap idles stages, so it falls slowly while prompts are waiting."""
MAX_PREFILL_GAP_RATIO = 16
"""Prefill then has 94% of the time, so a longer gap would only slow the running streams."""
MIN_GAP_RATIO, MAX_GAP_RATIO = 0.05, 3.0
GAP_RATIO_ADAPTATION_S = 1.5
MAX_COUNT_RATIO = 1.3  # of the microbatches over the count with the shortest predicted gap
BATCH_GAP_RATIO = 0.9
"""What batch requests may add to the gap of interactive streams; both keep half of their speed."""
MIN_BATCH_GAP_RATIO = 0.1


@dataclass
class Demand:
    running_count: int = 0
    running_token_count: int = 0  # their cached tokens
    prefixed_token_count: int = 0  # the part of those in sequences that reuse a prefix
    waiting_count: int = 0
    prefill_token_count: int = 0  # not committed yet
    prefill_attended_count: float = 0.0
    replay_token_count: int = 0  # part of `prefill_token_count`

    @property
    def prefill_position(self) -> float:
        return self.prefill_attended_count / max(self.prefill_token_count, 1)

    def add_prefill(self, sequence: Sequence, start: int) -> None:
        length = sequence.length
        self.waiting_count += 1
        self.prefill_token_count += length - start
        self.prefill_attended_count += (length**2 - start**2) / 2
        if sequence.is_replay:
            self.replay_token_count += length - start

    def add_demand(self, other: Demand, prefill_ratio: float = 1.0) -> None:
        self.running_count += other.running_count
        self.running_token_count += other.running_token_count
        self.prefixed_token_count += other.prefixed_token_count
        self.waiting_count += math.ceil(other.waiting_count * prefill_ratio)
        self.prefill_token_count += math.ceil(other.prefill_token_count * prefill_ratio)
        self.prefill_attended_count += other.prefill_attended_count * prefill_ratio
        self.replay_token_count += math.ceil(other.replay_token_count * prefill_ratio)


@dataclass(frozen=True)
class Budget:
    microbatch_count: int = 1
    decode_row_count: int = 1  # per microbatch
    layer_duration_s: float = 0.0  # prefill fills a microbatch up to this; 0 allows none
    predicted_gap_s: float = 0.0
    batch_token_count: float | None = None  # per microbatch; None: batch rows count as any other
    batch_duration_s: float = 0.0  # that those tokens may add to one layer, at any position


def compute_prefill_duration_s(
    timing: PipelineTiming, demand: Demand, backlog_s: float, decode_gap_s: float
) -> float:
    """Return the prefill time `g` per cycle that minimizes the weighted delay of all requests.

    The backlog takes `backlog_s / g` cycles, each of which delays the waiting requests by
    `decode_gap_s`. Raising the gap by `g` idles the later stages once, which delays every request.
    """
    idle_ratio = max(1 - timing.bottleneck_factor / timing.total_factor, 1e-6)
    stream_weight = np.interp(demand.running_count, RUNNING_STREAM_COUNTS, RUNNING_STREAM_WEIGHTS)
    weight = idle_ratio + stream_weight * demand.running_count / demand.waiting_count
    return math.sqrt(backlog_s * decode_gap_s / weight)


class BudgetPolicy:
    """Spreads prefill over many cycles, because a large microbatch delays those behind it."""

    def __init__(self) -> None:
        self._prefill_s = 0.0  # that prefill may add to the gap
        self._microbatch_count = 1
        self._gap_ratio = 1.0  # measured over predicted

    def record_round_trip(self, duration_s: float, budget: Budget) -> None:
        """Correct the gap limits for what the timing misses, such as an undetected slowdown."""
        ratio = duration_s / max(budget.predicted_gap_s, 1e-6)
        ratio = min(max(ratio, MIN_GAP_RATIO), MAX_GAP_RATIO)
        weight = min(duration_s / budget.microbatch_count / GAP_RATIO_ADAPTATION_S, 0.5)
        self._gap_ratio += weight * (ratio - self._gap_ratio)

    def compute_budget(
        self,
        timing: PipelineTiming,
        demand: Demand,
        batch_demand: Demand,
        elapsed_s: float,
        allows_prefill: bool,
    ) -> Budget:
        """`batch_demand` gets only what it can have without halving the speed of `demand`."""
        running_count, position = demand.running_count, demand.prefill_position
        prefill_count = self._compute_prefill_count(timing, demand, elapsed_s, allows_prefill)
        token_count = running_count + prefill_count
        attended_count = demand.running_token_count + prefill_count * position
        batch_count = batch_position = batch_duration_s = 0.0
        if max_count := batch_demand.running_count + batch_demand.prefill_token_count:
            batch_position = batch_demand.prefill_position
            if batch_demand.running_count:
                batch_position = batch_demand.running_token_count / batch_demand.running_count
            # `hop_overhead_s` has allowances that a stream alone does not incur. With it, batch
            # requests would get a multiple of a gap that is longer than the actual one.
            compute_timing = replace(timing, hop_overhead_s=0.0)
            overhead_s = self._gap_ratio * timing.hop_overhead_s
            decode_gap_s = self._predict_gap_s(
                compute_timing, max(running_count, 1), demand.running_token_count
            )
            limit_s = self._get_gap_limit_s(decode_gap_s + overhead_s) - overhead_s
            gap_s = max(
                min((1 + BATCH_GAP_RATIO) * decode_gap_s, limit_s),
                self._predict_gap_s(compute_timing, token_count, attended_count)
                + MIN_BATCH_GAP_RATIO * decode_gap_s,
            )
            # A token at a later position counts as several at `batch_position`.
            cost = timing.cost
            token_s = max(cost.token_s + cost.context_s * batch_position, 1e-12)
            prefill_token_s = cost.token_s + cost.context_s * batch_demand.prefill_position
            equivalent_count = self._find_token_count(
                compute_timing,
                token_count,
                attended_count,
                math.ceil(max_count * max(prefill_token_s / token_s, 1.0)),
                batch_position,
                gap_s,
            )
            equivalent_count = max(equivalent_count, 1)
            batch_count = min(equivalent_count, max_count)
            batch_duration_s = equivalent_count * token_s
        total_count = token_count + batch_count
        total_attended_count = attended_count + batch_count * batch_position
        self._minimize_gap_s(timing, total_count, total_attended_count)

        # What the timing misses is mostly latency, which further microbatches fill. At a throttled
        # bottleneck it is the wait for CPU quota instead, of which they would use more.
        max_ratio = 1.0 if timing.is_bottleneck_throttled else MAX_COUNT_RATIO
        count = round(self._microbatch_count * min(max(self._gap_ratio, 1.0), max_ratio))
        count = max(min(count, int(total_count)), 1)
        if timing.prefers_one_microbatch(count, total_count, total_attended_count):
            count = 1
        duration_s = timing.cost.predict_duration_s(token_count / count, attended_count / count)
        # Prefill evens out the microbatches, so with it a spare row keeps decodes from waiting.
        spare_count = int(prefill_count >= 4 * count)
        return Budget(
            count,
            max(1, math.ceil(running_count / count) + spare_count),
            duration_s if prefill_count else 0.0,
            timing.predict_cycle_s(count, total_count, total_attended_count),
            batch_count / count if batch_count else None,
            batch_duration_s / count,
        )

    def _compute_prefill_count(
        self, timing: PipelineTiming, demand: Demand, elapsed_s: float, allows_prefill: bool
    ) -> float:
        """Return the number of prompt and replay tokens in one cycle."""
        running_count, attended_count = demand.running_count, demand.running_token_count
        max_count, position = demand.prefill_token_count, demand.prefill_position

        def find_prefill_count(gap_s: float) -> float:
            return self._find_token_count(
                timing, running_count, attended_count, max_count, position, gap_s
            )

        prefill_count = 0.0
        single_gap_s = self._gap_ratio * timing.predict_cycle_s(1, 1, 0)
        if max_count and (allows_prefill or not running_count):
            decode_gap_s = self._predict_gap_s(timing, running_count, attended_count)
            limit_s = max(self._get_gap_limit_s(decode_gap_s), 1.5 * single_gap_s)
            full_gap_s = self._predict_gap_s(
                timing, running_count + max_count, attended_count + max_count * position
            )
            backlog_s = max(full_gap_s - decode_gap_s, 0.0)
            limit_s = min(
                limit_s,
                max(
                    NORMAL_GAP_LIMIT_S, 1.5 * single_gap_s, decode_gap_s + max(self._prefill_s, 0.0)
                )
                + GAP_INCREASE_PER_S * min(elapsed_s, 1.0),
            )
            self._prefill_s = max(
                self._prefill_s * math.exp(-elapsed_s / decode_gap_s / PREFILL_DECAY_CYCLE_COUNT),
                compute_prefill_duration_s(timing, demand, backlog_s, decode_gap_s),
            )
            if running_count:  # however long it is, one prompt at most doubles the gap
                ratio = min(1 + demand.waiting_count, MAX_PREFILL_GAP_RATIO)
                limit_s = min(limit_s, ratio * decode_gap_s)
            self._prefill_s = min(self._prefill_s, limit_s - decode_gap_s)
            prefill_count = find_prefill_count(decode_gap_s + self._prefill_s)
            if self._prefill_s > 0:  # less than one token per microbatch would round to none
                prefill_count = max(prefill_count, min(self._microbatch_count, running_count), 1)
        else:
            self._prefill_s = 0.0
        if demand.replay_token_count:
            replay_gap_s = REPLAY_GAP_LIMIT_S if allows_prefill else NORMAL_GAP_LIMIT_S
            replay_gap_s = max(replay_gap_s, 1.5 * single_gap_s)
            replay_count = min(find_prefill_count(replay_gap_s), demand.replay_token_count)
            prefill_count = max(prefill_count, replay_count)
        return prefill_count

    def _get_gap_limit_s(self, decode_gap_s: float) -> float:
        """What the measured gap adds to the predicted one is latency, which no slowdown scales."""
        limit_s = min(STAGE_WORK_LIMIT_S * max(self._gap_ratio, 1.0), NORMAL_GAP_LIMIT_S)
        return min(max(1.5 * decode_gap_s, limit_s), MAX_GAP_LIMIT_S)

    def _predict_gap_s(
        self, timing: PipelineTiming, token_count: float, attended_count: float
    ) -> float:
        return self._gap_ratio * self._minimize_gap_s(timing, token_count, attended_count)

    def _find_token_count(
        self,
        timing: PipelineTiming,
        base_count: float,
        base_attended_count: float,
        max_count: int,
        position: float,
        gap_s: float,
    ) -> float:
        """Return how many of `max_count` further tokens at `position` fit in a gap of `gap_s`."""

        def fits_in_gap(count: float) -> bool:
            attended_count = base_attended_count + count * position
            return self._predict_gap_s(timing, base_count + count, attended_count) <= gap_s

        low, high = 0.0, float(max_count)
        if fits_in_gap(high):
            return high
        while high - low > max(0.25, 0.01 * high):
            middle = (low + high) / 2
            low, high = (middle, high) if fits_in_gap(middle) else (low, middle)
        return low

    def _minimize_gap_s(
        self, timing: PipelineTiming, token_count: float, attended_count: float
    ) -> float:
        """Descend from the previous count to the one with the shortest gap; return that gap."""

        def predict_gap_s(count: int) -> float:
            return timing.predict_cycle_s(count, token_count, attended_count)

        max_count = max(1, int(token_count))
        count = min(self._microbatch_count, max_count)
        gap_s = predict_gap_s(count)
        for step in (1, -1):
            while (
                1 <= count + step <= max_count and (next_s := predict_gap_s(count + step)) < gap_s
            ):
                count, gap_s = count + step, next_s
        self._microbatch_count = count
        return gap_s
