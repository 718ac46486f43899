"""Dynamic programs over contiguous partitions for a given node order. A stage may be empty.

Stage tables are indexed `[node, layer count, end layer]`. An infinite entry is infeasible.
"""

from __future__ import annotations

from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from statistics import median  # the first call of numpy's imports numpy.ma, which takes 50 ms

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from layerpool.planner.cost_model import (
    MICROBATCH_TOKEN_COUNT,
    CostModel,
    Stages,
    predict_nominal_duration_s,
)
from layerpool.protocol.plans import Stage

FloatArray = NDArray[np.float64]

FORBIDDEN = 1e6
"""The penalty of a layer that a node must not own."""

# Limits on the slowest stage that are tried, as multiples of the smallest feasible one.
LIMIT_RATIOS = (1, 1.01, 1.025, 1.04, 1.06, 1.08, 1.11, 1.15, 1.2, 1.27, 1.36, 1.5)


@dataclass(frozen=True)
class Partition:
    stages: Stages
    score: float  # cycle time in seconds, multiplied by 1 + penalties


def _get_windows(padded: FloatArray, length_count: int) -> FloatArray:
    """Return a view whose entry `[row, k, e]` is `padded[row, length_count - 1 + e - k]`."""
    return sliding_window_view(padded, padded.shape[1] - length_count + 1, axis=1)[:, ::-1]


def sum_stages(values: FloatArray, max_layer_count: int) -> FloatArray:
    """Return the stage table of the sums of `values[node, layer]`."""
    padded = np.full((len(values), max_layer_count + 1 + values.shape[1]), -np.inf)
    padded[:, max_layer_count] = 0
    np.cumsum(values, axis=1, out=padded[:, max_layer_count + 1 :])
    return padded[:, None, max_layer_count:] - _get_windows(padded, max_layer_count + 1)


def _count_lengths(is_feasible: NDArray[np.bool_]) -> list[int]:
    """Return for each node one more than the length of its longest feasible stage."""
    return list(is_feasible.any(axis=2).sum(axis=1).tolist())


def find_min_bottleneck(times: FloatArray) -> float:
    """Return the least possible maximum of `times` over the stages of a partition."""
    _, length_count, end_count = times.shape
    padded = np.full((1, length_count - 1 + end_count), np.inf)
    best, windows = padded[0, length_count - 1 :], _get_windows(padded, length_count)[0]
    best[0] = 0
    for node_times, count in zip(times, _count_lengths(times < np.inf), strict=True):
        best[:] = np.maximum(windows[:count], node_times[:count]).min(axis=0)
    return float(best[-1])


def minimize_sum(
    order: Sequence[str], times: FloatArray, costs: FloatArray, limits: Sequence[float]
) -> list[tuple[Stages, float]]:
    """For each feasible limit on `times`, return the partition with the least sum of `costs`."""
    _, length_count, end_count = times.shape
    padded = np.full((len(limits), length_count - 1 + end_count), np.inf)
    best, windows = padded[:, length_count - 1 :], _get_windows(padded, length_count)
    best[:, 0] = 0
    bounds = np.minimum(np.array(limits) * (1 + 1e-9), 1e300)[:, None, None]
    tables = []
    for index, count in enumerate(_count_lengths(times <= bounds.max())):
        table = np.where(times[index, :count] <= bounds, costs[index, :count], np.inf)
        table += windows[:, :count]
        table.min(axis=1, out=best)
        tables.append(table)
    results = []
    for row in np.flatnonzero(best[:, -1] < np.inf):
        stages, end = [], end_count - 1
        for node, table in zip(reversed(order), reversed(tables), strict=True):
            if length := int(table[row, :, end].argmin()):
                stages.append(Stage(node, end - length, end))
                end -= length
        results.append((tuple(reversed(stages)), float(best[row, -1])))
    return results


def tabulate_times(
    model: CostModel, order: Sequence[str], layer_bytes: FloatArray, memory_bytes: Iterable[float]
) -> FloatArray:
    """Return stage times in units of `model.cost`; infinite for a stage that exceeds memory.

    A link that would limit the pipeline counts as a stage time with the same effect.
    """
    memory = np.array(list(memory_bytes), dtype=float)
    layer_count = len(layer_bytes)
    max_layer_count = int(min(max(memory.max() // max(layer_bytes.min(), 1), 1), layer_count))
    layer_sums, sizes = sum_stages(np.array([model.layer_factors, layer_bytes]), max_layer_count)
    node_factors = np.array([model.node_factors[node] for node in order])
    times: FloatArray = node_factors[:, None, None] * layer_sums
    link_times = np.array([model.hop_token_s[node] for node in order]) * MICROBATCH_TOKEN_COUNT
    link_times /= predict_nominal_duration_s(model.cost)
    with_hops = times[:, 1:layer_count]
    np.maximum(with_hops, link_times[:, None, None], out=with_hops)
    times[sizes > np.maximum(memory, 0)[:, None, None]] = np.inf
    return times


def optimize_partition(
    model: CostModel,
    order: Sequence[str],
    layer_bytes: FloatArray,
    memory_bytes: dict[str, int],
    get_penalties: Callable[[str], FloatArray],
    convexity: float = 0.0,
    budgets: Sequence[tuple[FloatArray, FloatArray]] = (),
) -> Partition | None:
    """Return the partition with the least score, or None if there is no feasible one.

    `get_penalties(node)` prices each layer on `node` as a fraction of the cycle time. A stage
    whose layers sum to `p` is charged `p + convexity * p**2`. For each pair in `budgets`, a
    stage's sum of `usage[node, layer]` must not exceed `limit[node]`.
    """
    if not order:
        return None
    times = tabulate_times(model, order, layer_bytes, (memory_bytes[node] for node in order))
    penalties = sum_stages(np.array([get_penalties(node) for node in order]), times.shape[1] - 1)
    times[penalties >= FORBIDDEN / 2] = np.inf
    for usage, limit in budgets:
        times[sum_stages(usage, times.shape[1] - 1) > limit[:, None, None] + 1e-6] = np.inf
    length_count = max(_count_lengths(times < np.inf))
    times, penalties = times[:, :length_count], penalties[:, :length_count]
    bottleneck = find_min_bottleneck(times)
    if bottleneck == np.inf:
        return None
    np.clip(penalties, 0, FORBIDDEN, out=penalties)
    penalties += convexity * penalties**2

    # For a given slowest stage, the cycle time grows by about `batch_s` for each layer time of
    # latency. That makes the remaining objective additive.
    layer_s = predict_nominal_duration_s(model.cost)
    latency_weight = model.cost.batch_s / (bottleneck * layer_s * model.microbatch_count)
    hops_s = np.array([model.hop_token_s[node] for node in order]) * MICROBATCH_TOKEN_COUNT
    hops_s = np.maximum(hops_s, 2 * hops_s - median(hops_s))  # a slow link slows two hops
    costs = latency_weight * times + penalties
    overheads_s = np.array([model.get_overhead_s(node) for node in order])
    costs[:, 1:] += (latency_weight * (hops_s + overheads_s) / layer_s)[:, None, None]

    indexes = {node: index for index, node in enumerate(order)}
    limits = [bottleneck * ratio for ratio in LIMIT_RATIOS]
    partitions = []
    for stages in dict(minimize_sum(order, times, costs, limits)):
        penalty = sum(
            penalties.item(indexes[s.node], s.end_layer - s.start_layer, s.end_layer)
            for s in stages
        )
        partitions.append(Partition(stages, model.predict_cycle_s(stages) * (1 + penalty)))
    return min(partitions, key=lambda partition: partition.score)
