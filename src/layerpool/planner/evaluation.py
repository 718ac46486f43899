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

    # Both are by layer, and infinite if it is excluded. An immediate plan has prices here.
    weights_s: Mapping[str, FloatArray]  # until it can own the layer on the prompt route
    cache_s: Mapping[str, FloatArray]  # in addition, on the decode route
    max_ready_s: float  # for the sum over a node's layers
    retained_layers: LayerSets  # occupy memory beside stages that need any new replica
    layer_bytes: FloatArray
    copy_price_per_s: float
    allows_prompt_route: bool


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
    """A node's two stages must touch, because only then can it shift them in a failover.

    The tables describe the span of both. They are indexed `[node, length, end]`.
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
        times_s = np.array(
            [
                [times.get(node, excluded) for node in nodes]
                for times in (constraints.weights_s, constraints.cache_s)
            ]
        )
        is_excluded, self.is_decode_excluded = times_s == np.inf
        weights_s, self.cache_s = self._times_s = np.where(times_s == np.inf, 0.0, times_s)
        self._transfer_bytes = self._times_s * [[snapshot.copy_rates.get(n, 0.0)] for n in nodes]
        self._transfer_bytes[0] *= ~snapshot.create_masks({n: views[n].disk_layers for n in views})
        is_retained = snapshot.create_masks(constraints.retained_layers)
        is_growing = self.sum_spans(~snapshot.create_masks(snapshot.warm_layers) & ~is_retained) > 0
        retained_bytes = (is_retained @ layer_bytes)[:, None, None]
        retained_bytes = retained_bytes - self.sum_spans(layer_bytes * is_retained)
        free_bytes = memory_bytes[:, None, None] - self.sum_spans(layer_bytes)
        free_bytes = free_bytes - retained_bytes * is_growing
        free_counts = np.floor((free_bytes + 0.5) / layer_bytes.max())
        self.violation_counts = self.sum_spans(is_excluded) - np.minimum(free_counts, 0)
        self.weights_s = self.sum_spans(weights_s)

        parameters, is_last = model.parameters, snapshot.create_masks(snapshot.last_standbys)
        exposed_counts = is_last.sum(axis=1)[:, None, None] - self.sum_spans(is_last)
        exposed_counts = np.maximum(exposed_counts - np.maximum(free_counts, 0), 0)
        self.prices = constraints.copy_price_per_s * self.weights_s
        self.prices += parameters.exposure_price * exposed_counts * is_growing

        is_new = [
            ~snapshot.create_masks({s.node: s.layers for s in stages}) & bool(stages)
            for stages in snapshot.routes
        ]
        self.stage_prices = np.where(is_new, parameters.move_price / layer_count, 0.0)  # by layer
        self.stage_prices[0] += constraints.copy_price_per_s * self.cache_s
        is_followed = snapshot.create_masks(snapshot.followed_layers)
        if snapshot.view.stages:
            self.stage_prices[1] += parameters.cache_copy_price * ~is_followed
            # A node that moves away from its replicas loses them.
            is_near = is_followed.copy()
            is_near[:, 1:] |= is_followed[:, :-1]
            is_near[:, :-1] |= is_followed[:, 1:]
            is_moving = self.sum_spans(is_near) == 0
            is_moving[:, 0] = False
            self.prices += (
                parameters.cache_copy_price * is_followed.sum(1)[:, None, None] * is_moving
            )
        self._price_sums = sum_prefixes(self.stage_prices)
        self._decode_sums = sum_prefixes(np.array([self.cache_s, self.is_decode_excluded]))
        domains = np.array([snapshot.domains.get(node, "") for node in nodes])
        self._colocated_pairs = np.nonzero(
            (domains[:, None] == domains) & ~np.eye(len(nodes), dtype=bool)
        )
        self._row_offsets = (layer_count + 1) * np.arange(2 * len(nodes)).reshape(2, -1, 1)

    def sum_spans(self, values: FloatArray | BoolArray) -> FloatArray:
        """Convert the last axis from layers to `[length, end]`."""
        sums = sum_prefixes(values)
        span_sums: FloatArray = sums[..., None, :] - sums.take(self.starts, axis=-1)
        return span_sums

    def find_cells(self, node_indexes: IntArray, starts: IntArray, ends: IntArray) -> IntArray:
        """Return the flat indexes of these spans in the tables."""
        rows = node_indexes * (self._max_length + 1) + np.minimum(ends - starts, self._max_length)
        cells: IntArray = rows * (self.snapshot.layer_count + 1) + ends
        return cells

    def select_best(self, plans: list[Routes]) -> Candidate | None:
        """Return None if no plan is valid."""
        if not plans:
            return None
        values, violation_counts = self.evaluate_batch(self.snapshot.model.create_batch(plans))
        index = int(np.where(violation_counts, 0, values).argmax())
        return None if violation_counts[index] else Candidate(plans[index], values.item(index))

    def evaluate_batch(self, batch: PlanBatch) -> Evaluation:
        model, sums = self.snapshot.model, self._price_sums
        cells = self._find_plan_cells(batch)
        starts, ends = batch.starts + self._row_offsets, batch.ends + self._row_offsets
        price = self.prices.take(cells).sum(0) + (sums.take(ends) - sums.take(starts)).sum((0, 1))
        if self.snapshot.routes.prompt:
            price += model.parameters.route_removal_price * ~batch.has_stage[1].any(axis=0)
        if self.snapshot.has_domains:
            price += model.parameters.colocation_price * self._count_colocated_layers(batch)
        cache_s, violations = (a.take(ends[0]) - a.take(starts[0]) for a in self._decode_sums)
        violations += self.violation_counts.take(cells)
        violations += batch.spans[1] - batch.spans[0] > batch.lengths.sum(axis=0)
        if self.constraints.max_ready_s < np.inf:
            late_s = self.weights_s.take(cells) + cache_s - (self.constraints.max_ready_s + 1e-9)
            violations += np.ceil(np.maximum(late_s, 0) / self.snapshot.copy_duration_s)
        values = model.get_values(model.predict_batch(batch))
        return Evaluation(values / (1 + price), violations.sum(axis=0))

    def predict_ready_s(self, batch: PlanBatch) -> FloatArray:
        """Return the time of the busiest receiver or source of each plan's copies."""
        layers = np.arange(self.snapshot.layer_count, dtype=np.int16)
        # A node needs the weights of its span, and the cache of its decode stage.
        bounds = np.array([batch.spans, [batch.starts[0], batch.ends[0]]], np.int16)[..., None]
        is_needed = ((bounds[:, 0] <= layers) & (layers < bounds[:, 1])).astype(np.float64)
        download_s = np.einsum("knpl,knl->np", is_needed, self._times_s)
        upload_bytes = np.einsum("knpl,knl->klp", is_needed, self._transfer_bytes)
        upload_s = (self.snapshot.upload_s_per_byte @ upload_bytes).sum(axis=0)
        ready_s: FloatArray = np.maximum(download_s, upload_s).max(axis=0)
        return ready_s

    def _count_colocated_layers(self, batch: PlanBatch) -> IntArray:
        """Count the layers whose two owners are different nodes of one failure domain."""
        first, second = self._colocated_pairs
        starts = np.maximum(batch.starts[0, first], batch.starts[1, second])
        ends = np.minimum(batch.ends[0, first], batch.ends[1, second])
        counts: IntArray = np.maximum(ends - starts, 0).sum(axis=0)
        return counts

    def _find_plan_cells(self, batch: PlanBatch) -> IntArray:
        return self.find_cells(np.arange(len(self.cache_s))[:, None], *batch.spans)
