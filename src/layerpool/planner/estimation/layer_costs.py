"""The nominal microbatch, on which the speeds of nodes are compared."""

from __future__ import annotations

from layerpool.protocol.measurements import LayerCost

MICROBATCH_TOKEN_COUNT = 32
ATTENDED_TOKEN_COUNT = 700  # per token


def predict_nominal_duration_s(cost: LayerCost) -> float:
    """Return the time of one layer for the nominal microbatch; always positive."""
    attended_token_count = MICROBATCH_TOKEN_COUNT * ATTENDED_TOKEN_COUNT
    return max(cost.predict_duration_s(MICROBATCH_TOKEN_COUNT, attended_token_count), 1e-7)


def scale_cost(cost: LayerCost, factor: float) -> LayerCost:
    return LayerCost(cost.batch_s * factor, cost.token_s * factor, cost.context_s * factor)
