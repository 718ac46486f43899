"""Compares measured durations with the probes' linear cost, for each size of microbatch.

A real kernel is limited by memory bandwidth on few tokens and by arithmetic on many, so a linear
cost errs by a factor that depends on the size. Only durations of one size are comparable.
"""

from __future__ import annotations

from collections.abc import Collection
from dataclasses import dataclass
from statistics import median

from layerpool.planner.estimation.layer_costs import linearize_cost
from layerpool.protocol.measurements import LayerCost, StageSample

AVERAGE_BLOCK_COUNT = 90
LOAD_DECAY = 1 - 1 / 30  # for each block: the pool's mix of sizes is that of about 30 s
MIN_BATCH_COUNT = 1e-100  # a smaller decayed count is about to underflow


def get_size_class(token_count: int) -> int:
    """Return the size class of a microbatch.

    Token counts in one class are less than a factor of 2 apart.
    """
    return token_count.bit_length()


@dataclass
class CostRatio:
    """One node's measured duration over its probe's prediction, in one size class."""

    ratio: float = 1.0
    block_count: int = 0  # terms in `ratio`
    weight: float = 0.0  # recent predicted time
    block_measured_s: float = 0.0
    block_predicted_s: float = 0.0

    def close_block(self) -> float:
        """Add the open block to the average, and return its relative deviation."""
        self.weight = self.weight * LOAD_DECAY + self.block_predicted_s
        if not self.block_predicted_s:
            return 0.0
        deviation = self.block_measured_s / self.block_predicted_s / self.ratio - 1
        self.block_count = min(self.block_count + 1, AVERAGE_BLOCK_COUNT)
        if self.block_count == 1:
            self.ratio, deviation = self.ratio * (1 + deviation), 0.0
        self.ratio *= 1 + min(deviation, 1.0) / self.block_count
        self.discard_block()
        return deviation

    def discard_block(self) -> None:
        self.block_measured_s = self.block_predicted_s = 0.0


@dataclass
class _Load:
    """Decayed sums over the layers that computed a microbatch of one size class."""

    batch_count: float = 0.0
    token_count: float = 0.0
    attended_token_count: float = 0.0

    def predict_parts_s(self, cost: LayerCost) -> tuple[float, float]:
        """Return the fixed and the variable time."""
        fixed_s = cost.batch_s * self.batch_count
        if cost.expert_s and self.batch_count:
            fixed_s += cost.predict_expert_s(self.token_count / self.batch_count) * self.batch_count
        return fixed_s, cost.token_s * self.token_count + cost.context_s * self.attended_token_count


class BatchMix:
    """The sizes that the whole pipeline computes, and the typical node's ratio for each."""

    def __init__(self) -> None:
        self.typical_ratios: dict[int, float] = {}
        self._loads: dict[int, _Load] = {}

    def record_sample(self, sample: StageSample) -> None:
        load = self._loads.setdefault(get_size_class(sample.token_count), _Load())
        layer_count = len(sample.layer_durations_s)
        load.batch_count += layer_count
        load.token_count += layer_count * sample.token_count
        load.attended_token_count += layer_count * sample.attended_token_count

    def close_block(self, node_ratios: Collection[dict[int, CostRatio]]) -> None:
        for size_class, load in self._loads.items():
            load.batch_count *= LOAD_DECAY
            load.token_count *= LOAD_DECAY
            load.attended_token_count *= LOAD_DECAY
            entries = filter(None, (ratios.get(size_class) for ratios in node_ratios))
            if values := [entry.ratio for entry in entries if entry.block_count]:
                self.typical_ratios[size_class] = median(values)

    def predict_duration_s(self, cost: LayerCost) -> float:
        """Return the time of the whole mix at `cost`; 0 before the first sample."""
        return sum(sum(load.predict_parts_s(cost)) for load in self._loads.values())

    def get_relative_ratio(self, ratios: dict[int, CostRatio]) -> float | None:
        """Return a node's ratio over that of the nodes that computed the same sizes."""
        terms = [
            (entry.weight, entry.ratio / self.typical_ratios[size_class])
            for size_class, entry in ratios.items()
            if entry.block_count and size_class in self.typical_ratios
        ]
        total_weight = sum(weight for weight, _ in terms)
        return (
            sum(weight * ratio for weight, ratio in terms) / total_weight if total_weight else None
        )

    def _list_sizes(self, cost: LayerCost) -> list[tuple[float, float]]:
        """Return the mean token count and the time of each size class."""
        return [
            (load.token_count / load.batch_count, sum(load.predict_parts_s(cost)))
            for load in self._loads.values()
            if load.batch_count > MIN_BATCH_COUNT
        ]

    def correct_cost(self, cost: LayerCost) -> LayerCost:
        """Scale the fixed and the variable part of `cost`, to fit the typical ratios.

        Least squares of the relative error. A weak term for equal factors keeps the fit defined
        while all microbatches have one size.
        """
        cost = linearize_cost(cost, self._list_sizes(cost))
        rows = []  # the time at `cost`, its fixed share, and the typical ratio
        for size_class, ratio in self.typical_ratios.items():
            fixed_s, variable_s = self._loads[size_class].predict_parts_s(cost)
            if total_s := fixed_s + variable_s:
                rows.append((total_s, fixed_s / total_s, ratio))
        if not (weight := sum(row[0] for row in rows)):
            return cost
        mean_share = sum(time_s * share for time_s, share, _ in rows) / weight
        mean_ratio = sum(time_s * ratio for time_s, _, ratio in rows) / weight
        variance = sum(time_s * (share - mean_share) ** 2 for time_s, share, _ in rows) / weight
        covariance = (
            sum(duration_s * (share - mean_share) * ratio for duration_s, share, ratio in rows)
            / weight
        )
        slope = covariance / (variance + 0.01)
        variable_factor = max(mean_ratio - slope * mean_share, mean_ratio / 4)
        fixed_factor = max(mean_ratio + slope * (1 - mean_share), mean_ratio / 4)
        return LayerCost(
            cost.batch_s * fixed_factor,
            cost.token_s * variable_factor,
            cost.context_s * variable_factor,
        )
