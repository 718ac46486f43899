"""The timing of the decode route while replayed rows leave it before its last layer."""

from __future__ import annotations

from collections import defaultdict
from dataclasses import replace

from layerpool.planner.interface import PipelineTiming
from layerpool.scheduler.budget import Budget
from layerpool.scheduler.sequences import Sequence


def get_replay_timing(
    timing: PipelineTiming, pending: list[Sequence], budget: Budget, layer_count: int
) -> PipelineTiming:
    """Count the layers past the replays' exit only with the rows that reach them.

    `budget` is the previous one, from which the share of the decode rows in a microbatch follows.
    """
    replays = [sequence for sequence in pending if sequence.is_replay]
    partial = [sequence for sequence in replays if sequence.has_early_exit]
    if not partial or not budget.layer_duration_s:
        return timing
    exit_layer = max(s.get_exit_layer(s.prompt_route_end, layer_count) for s in partial)
    partial_ratio = sum(s.unissued_count for s in partial) / sum(s.unissued_count for s in replays)
    decode_s = timing.cost.predict_duration_s(budget.decode_row_count, 0)
    skipped_ratio = partial_ratio * max(1 - decode_s / budget.layer_duration_s, 0.0)
    node_factors: dict[str, float] = defaultdict(float)
    for stage, factor in timing.stage_factors:
        later_ratio = sum(layer >= exit_layer for layer in stage.layers) / len(stage.layers)
        node_factors[stage.node] += factor * (1 - skipped_ratio * later_ratio)
    factors = node_factors.values()
    total_factor = sum(factors) or timing.total_factor
    return replace(
        timing,
        bottleneck_factor=max(factors, default=timing.bottleneck_factor),
        total_factor=total_factor,
        total_hop_token_s=timing.total_hop_token_s * total_factor / timing.total_factor,
    )
