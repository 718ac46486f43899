"""Selects the sizes for which the requests' weighted delay is least.

The cost is the token gap times the running streams, plus each backlog's drain time times its
requests, plus a chunk's transit. A growing backlog therefore gets fewer decode microbatches, which
leaves shared nodes more time, then larger chunks, and at last a part of the decode route.
journal/route-division.md has the measurements behind the weights.
"""

from __future__ import annotations

import math
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

from layerpool.planner.interface import PipelineTiming
from layerpool.protocol.measurements import LayerCost
from layerpool.scheduler.cycles import Cycles, DecodeModel, FloatArray, PromptModel, Work
from layerpool.scheduler.demand import Demand

RUNNING_STREAM_COUNTS, RUNNING_STREAM_WEIGHTS = (30, 400), (0.3, 0.8)
"""The cost of delaying a running stream, relative to that of delaying a first token.

Few streams leave capacity to spare, so a first token matters more then.
"""
PROMPT_BACKLOG_WEIGHT = 0.3  # a queue keeps the prompt route busy through the gaps between prompts
TRANSIT_WEIGHT = 1 / 300  # relative to a token gap, since each request has one transit
OVERFLOW_RATE_WEIGHT = 0.3  # each rise and fall of the gap idles stages
MIN_OVERFLOW_RATIO = 1.3  # to the prefill that only the decode route can compute
BACKLOG_DECAY_S = 8.0
MERGE_PAYBACK_S = 20.0
"""A lower count makes streams wait for the next microbatch, and must gain that within this time."""
MAX_MERGE_GAP_S = 2.4
"""Of the streams that then wait, unless the present gap is longer. A pause of 3 s is too long."""
LONG_DRAIN_S = 20.0
"""A backlog of this duration counts twice, since the long prompts wait for all of it."""
CHUNK_TOKEN_COUNTS = np.geomspace(8, 512, 13)
MIN_CHUNK_COST_RATIO, MAX_MIN_CHUNK_TOKENS = 2.0, 32
"""The smallest chunk's token cost over its fixed cost, unless that takes more tokens."""
MAX_TRANSIT_S = 6.0
"""Of one chunk through the prompt route. It delays the settling of cutovers."""


class Sizes(NamedTuple):
    microbatch_count: int
    prefill_count: float  # on the decode route, in one cycle
    has_overflow: bool = False
    chunk_token_count: float = 0.0
    prompt_timing: PipelineTiming | None = None


def count_min_chunk_tokens(cost: LayerCost) -> float:
    count = MIN_CHUNK_COST_RATIO * cost.batch_s / max(cost.token_s, 1e-12)
    return float(max(min(count, MAX_MIN_CHUNK_TOKENS), CHUNK_TOKEN_COUNTS[0]))


class BacklogAverage:
    """Keeps single prompts from changing the gap, each rise of which idles the later stages."""

    def __init__(self) -> None:
        self._waiting_count = self.token_count = 0.0

    def update_weight(self, elapsed_s: float, demand: Demand) -> float:
        """Return the waiting requests times their tokens: over a rate, the sum of their delays."""
        weight = 1 - math.exp(-elapsed_s / BACKLOG_DECAY_S)
        self._waiting_count += weight * (demand.waiting_count - self._waiting_count)
        self.token_count += weight * (demand.prefill_token_count - self.token_count)
        return self._waiting_count * self.token_count


@dataclass(frozen=True, kw_only=True)
class DelayCost:
    decode_model: DecodeModel
    prompt_model: PromptModel | None
    running_count: int
    microbatch_count: int  # so far
    prefill: Demand  # of both routes
    decode_weight: float  # of the backlog that only the decode route can compute
    prompt_weight: float  # of the other backlog
    prompt_token_count: float  # of that backlog

    @property
    def stream_weight(self) -> float:
        weight = np.interp(self.running_count, RUNNING_STREAM_COUNTS, RUNNING_STREAM_WEIGHTS)
        return max(self.running_count, 0.01) * float(weight)

    def select_sizes(self, work: Work, prefill_counts: FloatArray, max_gap_s: float) -> Sizes:
        """Return the microbatch count and the prefill count with the least cost.

        `prefill_counts` has the alternatives by microbatch count, and each cycle has `work`.
        """
        model, timing = self.decode_model, self.decode_model.timing
        cycles = model.predict_cycles(work, prefill_counts, self.prefill.prefill_position)
        gap_weight = self.stream_weight
        if self.decode_weight:  # a rise of the gap idles the later stages, which delays all
            idle_ratio = 1 - timing.bottleneck_factor / timing.total_factor
            gap_weight += idle_ratio * self.prefill.waiting_count
        merge_s = np.where(model.counts < self.microbatch_count, cycles.gap_s / model.counts, 0.0)
        merge_ratios = 1 + merge_s / MERGE_PAYBACK_S
        present_index = min(self.microbatch_count, len(model.counts)) - 1
        max_merge_gap_s = max(MAX_MERGE_GAP_S, cycles.gap_s[present_index, 0])
        is_pause = (model.counts <= present_index) & (cycles.gap_s + merge_s > max_merge_gap_s)
        gap_s = np.where(is_pause, np.inf, cycles.gap_s)
        is_allowed = gap_s <= max(max_gap_s, (merge_ratios * gap_s).min()) + 1e-6
        costs = np.where(is_allowed, gap_weight * merge_ratios * cycles.queued_gap_s, np.inf)
        costs += self.decode_weight / np.maximum(prefill_counts / cycles.queued_gap_s, 1e-6)
        if self.prompt_model:
            return self._select_chunks(self.prompt_model, cycles, prefill_counts, costs)
        row, column = np.unravel_index(costs.argmin(), costs.shape)
        return Sizes(int(row) + 1, float(prefill_counts[row, column]))

    def _predict_prompt_delays(self, token_s: FloatArray) -> FloatArray:
        drain_ratios = self.prompt_token_count * token_s / LONG_DRAIN_S
        return self.prompt_weight * token_s * (1 + drain_ratios**2)

    def _select_chunks(
        self, model: PromptModel, cycles: Cycles, prefill_counts: FloatArray, costs: FloatArray
    ) -> Sizes:
        """Add the prompt route's part to `costs`, along a first axis for the chunk size."""
        bottleneck_factors, total_factors = model.predict_factors(cycles)
        chunk_counts = np.unique(CHUNK_TOKEN_COUNTS.clip(count_min_chunk_tokens(model.timing.cost)))
        transit_s, token_s = model.predict_chunks(
            chunk_counts[:, None, None], bottleneck_factors, total_factors
        )
        costs = costs + TRANSIT_WEIGHT * max(self.stream_weight, 1.0) * transit_s
        costs[1:][transit_s[1:] > MAX_TRANSIT_S] = np.inf
        delays = self._predict_prompt_delays(token_s)
        _, row, column = np.unravel_index((costs + delays).argmin(), costs.shape)
        own_count = prefill_counts[row, column]
        overflow_rates = np.maximum(prefill_counts - own_count, 0.0) / cycles.queued_gap_s
        overflow_rates *= 1.0 if self.prefill.replay_token_count else OVERFLOW_RATE_WEIGHT
        delays = self._predict_prompt_delays(token_s / (1 + overflow_rates * token_s))
        index, row, column = np.unravel_index((costs + delays).argmin(), costs.shape)
        return Sizes(
            int(row) + 1,
            float(prefill_counts[row, column]),
            bool(prefill_counts[row, column] > MIN_OVERFLOW_RATIO * own_count),
            float(chunk_counts[index]),
            replace(
                model.timing,
                bottleneck_factor=float(bottleneck_factors[row, column]),
                total_factor=float(total_factors[row, column]),
            ),
        )
