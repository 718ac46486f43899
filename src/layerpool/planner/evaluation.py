"""What a plan may own, and the value of plans after the prices of their moves and copies."""

from __future__ import annotations

from collections.abc import Mapping
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from layerpool.planner.plan_batch import BoolArray, FloatArray, IntArray, PlanBatch, Routes
from layerpool.planner.snapshot import LayerSets, Snapshot


@dataclass(frozen=True)
class Constraints:
    """What a node may own. Each mapping has every node that may own anything."""

    ready_s: Mapping[str, FloatArray]  # by layer; infinite if it is excluded
    max_ready_s: float  # for the sum over a node's layers
    retained_layers: LayerSets  # occupy memory in addition to its new stages
    layer_bytes: FloatArray
    copy_price_per_s: float
    allows_prompt_route: bool
    is_immediate: bool = False  # nothing is copied, so `ready_s` holds only prices


class Candidate(NamedTuple):
    routes: Routes
    value: float  # predicted, less the prices of its moves, copies and evictions


class Evaluation(NamedTuple):
    """Each array is indexed by plan."""

    values: FloatArray
    violation_counts: FloatArray  # about the layers that break the constraints; 0 if it is valid


def sum_prefixes(values: FloatArray | BoolArray) -> FloatArray:
    """Return the sums of the first 0, 1, ... entries of the last axis."""
    return np.concatenate([np.zeros((*values.shape[:-1], 1)), values.cumsum(axis=-1)], axis=-1)


class PlanEvaluator:
    """A node must hold every layer from its first to its last, to shift its stages in a failover.

    The tables describe that span. They are indexed `[node, length, end]`, in the model's order.
    """

    def __init__(self, snapshot: Snapshot, constraints: Constraints) -> None:
        self.snapshot = snapshot
        self.constraints = constraints
        model, layer_count, views = snapshot.model, snapshot.layer_count, snapshot.view.nodes
        nodes, layer_bytes = model.nodes, constraints.layer_bytes
        memory_bytes = np.array([views[n].memory_bytes if n in views else 0 for n in nodes])
        # Longer spans are all invalid, and share the last entry.
        self._max_length = min(int(memory_bytes.max() // layer_bytes.min()) + 3, layer_count)
        self.starts = np.maximum(np.arange(layer_count + 1) - np.c_[: self._max_length + 1], 0)

        excluded = np.full(layer_count, np.inf)
        ready_s = np.array([constraints.ready_s.get(node, excluded) for node in nodes])
        self._ready_s = np.where(ready_s == np.inf, 0.0, ready_s)
        is_retained = snapshot.create_masks(constraints.retained_layers)
        free_bytes = (memory_bytes - is_retained @ layer_bytes)[:, None, None]
        free_bytes = free_bytes - self.sum_spans(layer_bytes * ~is_retained)
        free_counts = np.floor((free_bytes + 0.5) / layer_bytes.max())
        self.violation_counts = self.sum_spans(ready_s == np.inf) - np.minimum(free_counts, 0)
        span_s = self.sum_spans(self._ready_s)
        self.prices = constraints.copy_price_per_s * span_s
        if not constraints.is_immediate:
            late_s = np.maximum(span_s - constraints.max_ready_s - 1e-9, 0)
            self.violation_counts += np.ceil(late_s / snapshot.copy_duration_s)
            is_last = snapshot.create_masks(snapshot.last_standbys)
            exposed_counts = is_last.sum(axis=1)[:, None, None] - self.sum_spans(is_last)
            exposed_counts = np.maximum(exposed_counts - np.maximum(free_counts, 0), 0)
            self.prices += model.parameters.exposure_price * exposed_counts * (span_s > 1e-9)
        is_new = [
            ~snapshot.create_masks({s.node: s.layers for s in stages}) & bool(stages)
            for stages in snapshot.routes
        ]
        self.move_prices = model.parameters.move_price / layer_count * np.array(is_new)
        self._move_price_sums = sum_prefixes(self.move_prices)
        self._row_offsets = (layer_count + 1) * np.arange(2 * len(nodes)).reshape(2, -1, 1)

    def sum_spans(self, values: FloatArray | BoolArray) -> FloatArray:
        """Convert the last axis from layers to `[length, end]`."""
        sums = sum_prefixes(values)
        return sums[..., None, :] - sums.take(self.starts, axis=-1)

    def find_cells(self, node_indexes: IntArray, starts: IntArray, ends: IntArray) -> IntArray:
        """Return the flat indexes of these spans in the tables."""
        rows = node_indexes * (self._max_length + 1) + np.minimum(ends - starts, self._max_length)
        return rows * (self.snapshot.layer_count + 1) + ends

    def select_best(self, plans: list[Routes]) -> Candidate | None:
        """Return None if no plan is valid."""
        if not plans:
            return None
        values, violation_counts = self.evaluate_batch(self.snapshot.model.create_batch(plans))
        index = int(np.where(violation_counts, 0, values).argmax())
        return None if violation_counts[index] else Candidate(plans[index], values.item(index))

    def evaluate_batch(self, batch: PlanBatch) -> Evaluation:
        model, sums, offsets = self.snapshot.model, self._move_price_sums, self._row_offsets
        cells = self.find_cells(np.arange(len(model.nodes))[:, None], *batch.spans)
        price = self.prices.take(cells).sum(axis=0)
        price += (sums.take(batch.ends + offsets) - sums.take(batch.starts + offsets)).sum((0, 1))
        if self.snapshot.routes.prompt:
            price += model.parameters.route_removal_price * ~batch.has_stage[1].any(axis=0)
        values = model.get_values(model.predict_batch(batch))
        return Evaluation(values / (1 + price), self.violation_counts.take(cells).sum(axis=0))

    def predict_ready_s(self, batch: PlanBatch) -> FloatArray:
        """Return the time of the busiest receiver or source of each plan's copies."""
        snapshot, layers = self.snapshot, np.arange(self.snapshot.layer_count, dtype=np.int16)
        starts, ends = batch.spans[..., None].astype(np.int16)
        times_s = ((starts <= layers) & (layers < ends)) * self._ready_s[:, None]
        rates = np.array([snapshot.copy_rates.get(node, 0.0) for node in snapshot.model.nodes])
        upload_s = np.einsum("n,npl->pl", rates, times_s) @ snapshot.upload_s_per_byte.T
        ready_s: FloatArray = np.maximum(times_s.sum(axis=2), upload_s.T).max(axis=0)
        return ready_s
