"""Converts the workers' measured curves to the planner's linear costs, for one load."""

from __future__ import annotations

from bisect import bisect_left
from typing import NamedTuple

import numpy as np

from layerpool.planner.cost_model import FloatArray
from layerpool.protocol.capacity import CostCurve, ModelCosts
from layerpool.protocol.measurements import LayerCost

MIN_DURATION_S = 1e-8
MIN_SECANT_TOKEN_COUNT = 4
MAX_FIXED_RATIO = 0.95  # of a layer's time, so that no token is free


class MicrobatchShape(NamedTuple):
    """The typical microbatch of a load. A layer's time is linear only near it."""

    decode_count: float
    decode_position: float
    prompt_count: float
    prompt_position: float

    @property
    def token_count(self) -> float:
        return self.decode_count + self.prompt_count


class PoolCosts(NamedTuple):
    cost: LayerCost  # on the fastest node; `token_s` includes the context
    node_factors: FloatArray
    sampling_factor: float  # the time of sampling over that of a layer


def interpolate_curve(curve: CostCurve, token_count: float) -> float:
    """Continue the last segment beyond the curve's end."""
    index = bisect_left([count for count, _ in curve], token_count)
    index = min(max(index, 1), len(curve) - 1)
    (start_count, start_s), (end_count, end_s) = curve[index - 1], curve[index]
    if token_count > end_count:  # noise must not make further tokens free
        start_s = min(start_s, end_s * (1 + start_count / end_count) / 2)
    return start_s + (end_s - start_s) * (token_count - start_count) / (end_count - start_count)


def predict_layer_s(costs: ModelCosts, shape: MicrobatchShape) -> float:
    context_s = costs.decode_context_s * shape.decode_count * shape.decode_position
    context_s += costs.prompt_context_s * shape.prompt_count * shape.prompt_position
    return max(interpolate_curve(costs.layer_curve, shape.token_count) + context_s, MIN_DURATION_S)


def linearize_costs(node_costs: list[ModelCosts], shape: MicrobatchShape) -> PoolCosts:
    """Return linear costs that approximate `node_costs`, and are exact for `shape`."""
    durations_s = np.array([predict_layer_s(costs, shape) for costs in node_costs])
    fastest_s = float(durations_s.min())
    node_factors = durations_s / fastest_s
    intercepts_s = [_find_intercept_s(costs.layer_curve, shape.token_count) for costs in node_costs]
    batch_s = min(float(np.median(intercepts_s / node_factors)), MAX_FIXED_RATIO * fastest_s)
    cost = LayerCost(batch_s, (fastest_s - batch_s) / shape.token_count, 0.0)
    sampling_s = [
        interpolate_curve(costs.sampling_curve, shape.decode_count) for costs in node_costs
    ]
    sampling_factor = float(np.median(sampling_s / durations_s)) if shape.decode_count else 0.0
    return PoolCosts(cost, node_factors, sampling_factor)


def _find_intercept_s(curve: CostCurve, token_count: float) -> float:
    """Return the fixed cost of the secant from one token, as the pool's speed probes measure it."""
    end_count, start_s = max(2 * token_count, MIN_SECANT_TOKEN_COUNT), interpolate_curve(curve, 1)
    slope_s = max(interpolate_curve(curve, end_count) - start_s, 0.0) / (end_count - 1)
    return max(start_s - slope_s, MIN_DURATION_S)
