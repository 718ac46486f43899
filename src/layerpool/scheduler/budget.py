"""Turns the demand into the number and the sizes of both routes' microbatches."""

from __future__ import annotations

from dataclasses import dataclass, replace

import numpy as np

from layerpool.planner.interface import PipelineTiming
from layerpool.scheduler.cycles import DecodeModel, PromptModel, Work
from layerpool.scheduler.delays import PROMPT_BACKLOG_WEIGHT, BacklogAverage, DelayCost, Sizes
from layerpool.scheduler.demand import Demand, TierDemand
from layerpool.scheduler.limits import NORMAL_GAP_LIMIT_S, BatchShare, GapLimits

PREFILL_RATIOS = np.array([0.0, *np.geomspace(1 / 200, 1, 24)])
"""The alternatives for the decode route's prefill, as shares of the most that the limits allow."""


@dataclass(frozen=True)
class Budget:
    microbatch_count: int = 1
    decode_row_count: float = 1.0  # per microbatch, of rows at `decode_position`
    layer_duration_s: float = 0.0  # prefill fills a microbatch up to this; 0 allows none
    predicted_gap_s: float = 0.0
    batch_token_count: float | None = None  # per microbatch; None: batch rows count as any other
    batch_duration_s: float = 0.0  # that those tokens may add to one layer, at any position
    overflow_rate: float = 0.0  # tokens a second, of prompts that the prompt route accepts too
    chunk_token_count: float = 0.0  # of long prompts on the prompt route
    prompt_timing: PipelineTiming | None = None  # in the time that the decode route leaves
    decode_position: float = 0.0  # the mean of the running streams


class BudgetPolicy:
    """Spreads prefill over many cycles, because a large microbatch delays those behind it."""

    def __init__(self) -> None:
        self._limits = GapLimits()
        self._microbatch_count = 1
        self._decode_backlog, self._prompt_backlog = BacklogAverage(), BacklogAverage()

    def record_round_trip(self, duration_s: float, budget: Budget) -> None:
        self._limits.record_round_trip(duration_s, budget.predicted_gap_s, budget.microbatch_count)

    def compute_budget(
        self,
        timing: PipelineTiming,
        prompt_timing: PipelineTiming | None,
        demand: TierDemand,
        batch_demand: TierDemand,
        elapsed_s: float,
        allows_prefill: bool,
    ) -> Budget:
        """Return the budget of the next microbatches.

        `batch_demand` gets only what it can have without halving the speed of `demand`.
        """
        cost = self._create_cost(timing, prompt_timing, demand, batch_demand, elapsed_s)
        model, running_count = cost.decode_model, demand.decode.running_count
        decodes = Work(running_count, demand.decode.running_token_count)
        limit = self._limits.limit_prefill(
            model, decodes, cost.prefill, batch_demand.waiting_count > 0, elapsed_s, allows_prefill
        )
        counts = np.minimum(limit.token_counts, demand.max_decode_prefill_count)
        sizes = cost.select_sizes(
            decodes, counts * PREFILL_RATIOS if counts.any() else counts, limit.gap_s
        )
        prefill_count = sizes.prefill_count
        if prefill_count:  # less than one token per microbatch would round to none
            prefill_count = max(prefill_count, min(sizes.microbatch_count, running_count), 1)
        work = decodes.add_tokens(prefill_count, cost.prefill.prefill_position)
        share = BatchShare(0.0, 0.0, 0.0, 0.0)
        if batch_demand.decode.running_count or batch_demand.decode.prefill_token_count:
            share = self._limits.compute_batch_share(model, decodes, work, batch_demand.decode)
            total = work.add_tokens(share.token_count, share.position)
            cost = replace(cost, decode_weight=0.0)
            total_sizes = cost.select_sizes(total, 0 * counts, share.gap_s)
            sizes = total_sizes._replace(has_overflow=sizes.has_overflow)
        self._microbatch_count = sizes.microbatch_count
        return _create_budget(timing, sizes, decodes, work, share)

    def _create_cost(
        self,
        timing: PipelineTiming,
        prompt_timing: PipelineTiming | None,
        demand: TierDemand,
        batch_demand: TierDemand,
        elapsed_s: float,
    ) -> DelayCost:
        own, backlog = demand.decode, Demand.sum_demands(demand.prompt, batch_demand.prompt)
        decode_weight = self._decode_backlog.update_weight(elapsed_s, own)
        decode_weight = max(decode_weight, own.waiting_count * own.prefill_token_count)
        prompt_weight = self._prompt_backlog.update_weight(elapsed_s, backlog)
        replay_weight = own.running_count + 1  # a paused stream counts as much as all running ones
        token_count = own.running_count + demand.max_decode_prefill_count
        token_count += batch_demand.decode.running_count + batch_demand.decode.prefill_token_count
        position = backlog.prefill_position
        return DelayCost(
            decode_model=DecodeModel(timing, token_count),
            prompt_model=PromptModel(timing, prompt_timing, position) if prompt_timing else None,
            running_count=own.running_count,
            microbatch_count=self._microbatch_count,
            prefill=Demand.sum_demands(own, demand.prompt),
            decode_weight=bool(own.prefill_token_count) * decode_weight
            + replay_weight * own.replay_token_count,
            prompt_weight=PROMPT_BACKLOG_WEIGHT * prompt_weight
            + replay_weight * demand.prompt.replay_token_count,
            prompt_token_count=self._prompt_backlog.token_count,
        )


def _create_budget(
    timing: PipelineTiming, sizes: Sizes, decodes: Work, work: Work, share: BatchShare
) -> Budget:
    """Return the budget of a cycle with the selected `sizes`.

    `work` has the decodes and the prefill of one cycle, without those of batch requests.
    """
    total = work.add_tokens(share.token_count, share.position)
    count, running_count = sizes.microbatch_count, decodes.token_count
    if timing.prefers_one_microbatch(count, *total):
        count = 1
    gap_s, prefill_count = timing.predict_cycle_s(count, *total), work.token_count - running_count
    duration_s = timing.cost.predict_duration_s(*(value / count for value in work))
    # A spare row keeps a decode from waiting for the next microbatch. That costs little if
    # prefill evens out the microbatches, and avoids a pause if the gap is long.
    spare_count = int(prefill_count >= 4 * count or gap_s > NORMAL_GAP_LIMIT_S)
    return Budget(
        count,
        running_count / count + spare_count,
        duration_s if prefill_count else 0.0,
        gap_s,
        share.token_count / count if share.token_count else None,
        share.layer_duration_s / count,
        prefill_count / gap_s if sizes.has_overflow else 0.0,
        sizes.chunk_token_count,
        sizes.prompt_timing,
        decodes.attended_count / max(running_count, 1),
    )
