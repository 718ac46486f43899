"""The nominal microbatch, on which the speeds of nodes are compared."""

from __future__ import annotations

from collections.abc import Sequence

import numpy as np

from layerpool.protocol.measurements import LayerCost

MICROBATCH_TOKEN_COUNT = 32
ATTENDED_TOKEN_COUNT = 700  # per token


def predict_nominal_duration_s(cost: LayerCost) -> float:
    """Return the time of one layer for the nominal microbatch; always positive."""
    attended_token_count = MICROBATCH_TOKEN_COUNT * ATTENDED_TOKEN_COUNT
    return max(cost.predict_duration_s(MICROBATCH_TOKEN_COUNT, attended_token_count), 1e-7)


def scale_cost(cost: LayerCost, factor: float) -> LayerCost:
    return LayerCost(
        cost.batch_s * factor,
        cost.token_s * factor,
        cost.context_s * factor,
        cost.expert_s * factor,
        cost.active_expert_ratio,
    )


def linearize_cost(cost: LayerCost, sizes: Sequence[tuple[float, float]]) -> LayerCost:
    """Replace the experts' term by a line, with the least squares of the relative error.

    `sizes` has the token count and the weight of each size of microbatch in use. Each counts as a
    smaller and a larger one, so that a single size gives the tangent.
    """
    if not cost.expert_s:
        return cost
    points = [
        (count, cost.predict_expert_s(count), weight / cost.predict_duration_s(count, 0) ** 2)
        for token_count, weight in sizes or [(MICROBATCH_TOKEN_COUNT, 1.0)]
        for count in (token_count / 1.25, token_count * 1.25)
    ]
    counts, durations_s, weights = np.array(points).T
    token_s, batch_s = np.polyfit(counts, durations_s, 1, w=np.sqrt(weights / weights.max()))
    return LayerCost(cost.batch_s + float(batch_s), cost.token_s + float(token_s), cost.context_s)
