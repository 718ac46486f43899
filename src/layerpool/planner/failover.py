"""Bounds the throughput that a set of replicas leaves after the loss of each node.

Work can go to any replica of a layer. So a range of layers is as fast as the nodes that hold any
of it (Hall's condition), and the pipeline is as fast as its slowest range.
"""

from __future__ import annotations

from collections.abc import Sequence

import numpy as np

from layerpool.planner.cost_model import CostModel
from layerpool.planner.plan_batch import BoolArray, FloatArray

MAX_RANGE_NODE_COUNT = 6  # longer ranges, in typical stages, hardly notice one node
MIN_SUPPLY_RATIO = 0.25  # of its fair share; a range with less counts as having this
CONGESTION_EXPONENT = 6  # makes the sum over the ranges follow the worst ones


class FailoverModel:
    """Ranges are indexed `[first layer, length - 1]`; `is_held` is indexed `[node, layer]`."""

    def __init__(self, model: CostModel, nodes: Sequence[str], is_held: BoolArray) -> None:
        layer_count = len(model.layer_factors)
        length_count = min(-(-MAX_RANGE_NODE_COUNT * layer_count // len(nodes)), layer_count)
        self._starts = np.arange(layer_count)[:, None]
        self._ends = np.minimum(self._starts + np.arange(1, length_count + 1), layer_count)
        self._is_distinct = self._starts + np.arange(1, length_count + 1) <= layer_count
        factor_sums = np.array(model.factor_sums, np.float32)
        self._demands = (factor_sums[self._ends] - factor_sums[self._starts]) / factor_sums[-1]
        speeds = np.array([1 / model.node_factors[node] for node in nodes], np.float32)
        self.speeds = speeds / speeds.sum()
        counts = np.zeros((len(nodes), layer_count + 1), np.int16)
        np.cumsum(is_held, axis=1, out=counts[:, 1:])
        overlaps = counts[:, self._ends] > counts[:, self._starts]
        self._supplies = overlaps * self.speeds[:, None, None]

    def add_replica(self, node_index: int, layer: int) -> None:
        contains_layer = (self._starts <= layer) & (layer < self._ends)
        self._supplies[node_index, contains_layer] = self.speeds[node_index]

    def compute_losses(self) -> FloatArray:
        """Return for each node the share of the remaining speed that its loss leaves unusable."""
        ratios = self._compute_supply_ratios().min(axis=(1, 2))
        losses: FloatArray = 1 - np.clip(ratios / np.maximum(1 - self.speeds, 1e-6), 0, 1)
        return losses

    def compute_gains(self) -> FloatArray:
        """Return, by node and layer, how much that replica would relieve the congested ranges."""
        ratios = np.maximum(self._compute_supply_ratios(), MIN_SUPPLY_RATIO)
        slopes = np.reciprocal(ratios) ** (CONGESTION_EXPONENT + 1) / self._demands
        # A node relieves the ranges that it does not reach yet, after every loss but its own.
        reliefs = (slopes.sum(axis=0) - slopes) * (self._supplies == 0) * self._is_distinct
        tails: FloatArray = np.cumsum(reliefs[:, :, ::-1], axis=2)[:, :, ::-1]
        gains: FloatArray = np.zeros(tails.shape[:2])
        for offset in range(tails.shape[2]):
            gains[:, offset:] += tails[:, : gains.shape[1] - offset, offset]
        gains *= self.speeds[:, None]
        return gains

    def _compute_supply_ratios(self) -> FloatArray:
        ratios: FloatArray = (self._supplies.sum(axis=0) - self._supplies) / self._demands
        return ratios
