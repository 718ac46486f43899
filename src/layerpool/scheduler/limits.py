"""Bounds the token gap that prompts and batch requests may cause, whatever their backlog."""

from __future__ import annotations

import math
from typing import NamedTuple

import numpy as np

from layerpool.scheduler.cycles import DecodeModel, FloatArray, Work
from layerpool.scheduler.demand import Demand

NORMAL_GAP_LIMIT_S = 1.3
"""Leaves a margin below a 3 s pause for detecting a failure and repeating one cycle."""
MAX_GAP_LIMIT_S = 1.8
"""Applies to pools whose decode alone is slow."""
REPLAY_GAP_LIMIT_S = 1.6
GAP_INCREASE_PER_S = 0.1
"""Above `NORMAL_GAP_LIMIT_S`, so that the measured gap can correct the predicted one in time."""
STAGE_WORK_LIMIT_S, MAX_STAGE_WORK_S = 0.7, 0.88
"""Per cycle. A stage that drops to 30% speed then still pauses no stream for 3 s."""
PREFILL_RATIO, MIN_PREFILL_RATIO = 0.5, 0.1
"""Of the time of slow decodes: what prefill may add to it, and what it gets beyond any maximum."""
MAX_PREFILL_GAP_RATIO = 16
"""Prefill then has 94% of the time, so a longer gap would only slow the running streams."""
BATCH_GAP_RATIO = 0.9
"""What batch requests may add to the gap of interactive streams; both keep half of their speed."""
MIN_GAP_RATIO, MAX_GAP_RATIO = 0.05, 3.0
GAP_RATIO_ADAPTATION_S = 1.5


class PrefillLimit(NamedTuple):
    gap_s: float  # as predicted
    token_counts: FloatArray  # in one cycle, by microbatch count


class BatchShare(NamedTuple):
    """What the batch requests get of one cycle."""

    token_count: float
    position: float
    layer_duration_s: float  # that those tokens may add, at any position
    gap_s: float  # as predicted


def get_gap_limit_s(decode_gap_s: float, min_limit_s: float = NORMAL_GAP_LIMIT_S) -> float:
    return min(max((1 + PREFILL_RATIO) * decode_gap_s, min_limit_s), MAX_GAP_LIMIT_S)


def get_stage_work_limit_s(decode_s: float, is_throttled: bool) -> float:
    """Return the limit on the busiest node's work in one cycle.

    `decode_s` is the time for which the decodes alone use the busiest node in each cycle.
    """
    if is_throttled or decode_s > MAX_STAGE_WORK_S:
        return math.inf  # the slowdown has happened, or would pause the streams anyway
    limit_s = min((1 + PREFILL_RATIO) * decode_s, MAX_STAGE_WORK_S)
    return max(limit_s, STAGE_WORK_LIMIT_S, (1 + MIN_PREFILL_RATIO) * decode_s)


class GapLimits:
    """The limits apply to the measured gap."""

    def __init__(self) -> None:
        self._gap_ratio = 1.0  # measured over predicted
        self._max_gap_s = NORMAL_GAP_LIMIT_S

    def record_round_trip(self, duration_s: float, predicted_s: float, count: int) -> None:
        """Correct the limits for what the timing misses, such as an undetected slowdown.

        `count` microbatches were in flight.
        """
        ratio = min(max(duration_s / max(predicted_s, 1e-6), MIN_GAP_RATIO), MAX_GAP_RATIO)
        weight = min(duration_s / count / GAP_RATIO_ADAPTATION_S, 0.5)
        self._gap_ratio += weight * (ratio - self._gap_ratio)

    def limit_prefill(
        self,
        model: DecodeModel,
        decodes: Work,
        prefill: Demand,
        has_batch_prompts: bool,
        elapsed_s: float,
        allows_prefill: bool,
    ) -> PrefillLimit:
        """Return the limits on a cycle's token gap and prefill tokens.

        `prefill` is that of both routes. Without `allows_prefill`, only replays get any.
        """
        timing, ratio, position = model.timing, self._gap_ratio, prefill.prefill_position
        token_counts = np.zeros_like(model.counts)
        if not (prefill.waiting_count or has_batch_prompts):
            self._max_gap_s = NORMAL_GAP_LIMIT_S
            return PrefillLimit(NORMAL_GAP_LIMIT_S / ratio, token_counts)
        cycles = model.predict_cycles(decodes, np.zeros(1), 0.0)
        decode_gap_s = ratio * float(cycles.gap_s.min())
        self._max_gap_s = min(
            max(self._max_gap_s, decode_gap_s) + GAP_INCREASE_PER_S * min(elapsed_s, 1.0),
            get_gap_limit_s(decode_gap_s),
        )
        min_limit_s = (1 + PREFILL_RATIO) * ratio * timing.predict_cycle_s(1, 1, 0)
        gap_s = max(self._max_gap_s, min_limit_s)
        if decodes.token_count:  # however long it is, one prompt at most doubles the gap
            count = prefill.waiting_count or BATCH_GAP_RATIO
            gap_s = min(gap_s, min(1 + count, MAX_PREFILL_GAP_RATIO) * decode_gap_s)
        if allows_prefill or not decodes.token_count:
            decode_s = float(cycles.layer_s[cycles.gap_s.argmin(), 0]) * timing.bottleneck_factor
            speed_ratio = min(ratio, 1.0)  # a longer gap is latency, which no slowdown scales
            stage_s = get_stage_work_limit_s(speed_ratio * decode_s, timing.is_bottleneck_throttled)
            token_counts = model.count_max_tokens(
                decodes, position, gap_s / ratio, stage_s / speed_ratio
            )
        if prefill.replay_token_count:
            replay_gap_s = REPLAY_GAP_LIMIT_S if allows_prefill else NORMAL_GAP_LIMIT_S
            replay_gap_s = max(replay_gap_s, min_limit_s)
            counts = model.count_max_tokens(decodes, position, replay_gap_s / ratio)
            token_counts = np.maximum(token_counts, np.minimum(counts, prefill.replay_token_count))
            gap_s = max(gap_s, replay_gap_s)
        return PrefillLimit(gap_s / ratio, token_counts)

    def compute_batch_share(
        self, model: DecodeModel, decodes: Work, interactive: Work, demand: Demand
    ) -> BatchShare:
        """Return the part of a cycle that batch requests get.

        `interactive` has the `decodes` and the prefill of that tier; `demand` is the other's.
        """
        timing, ratio, position = model.timing, self._gap_ratio, demand.prefill_position
        if demand.running_count:
            position = demand.running_token_count / demand.running_count
        max_count = demand.running_count + demand.prefill_token_count
        decode_gap_s = model.predict_gap_s(decodes._replace(token_count=decodes.token_count or 1))
        # `hop_overhead_s` has allowances that a stream alone does not incur. With it, batch
        # requests would get a multiple of a gap that is longer than the actual one.
        compute_s = max(decode_gap_s - timing.hop_overhead_s, 0.0)
        min_limit_s = min(STAGE_WORK_LIMIT_S * max(ratio, 1.0), NORMAL_GAP_LIMIT_S)
        limit_s = get_gap_limit_s(ratio * decode_gap_s, min_limit_s) / ratio
        gap_s = max(
            min(decode_gap_s + BATCH_GAP_RATIO * compute_s, limit_s),
            model.predict_gap_s(interactive) + MIN_PREFILL_RATIO * compute_s,
        )
        # A token at a later position counts as several at `position`.
        cost = timing.cost
        token_s = max(cost.token_s + cost.context_s * position, 1e-12)
        prefill_token_s = cost.token_s + cost.context_s * demand.prefill_position
        cycles = model.predict_cycles(
            interactive, model.count_max_tokens(interactive, position, gap_s), position
        )
        count = min(
            float(model.count_max_tokens(interactive, position, gap_s / cycles.queue_ratios).max()),
            math.ceil(max_count * max(prefill_token_s / token_s, 1.0)),
        )
        count = max(count, 1)
        return BatchShare(min(count, max_count), position, count * token_s, gap_s)
