"""The score of a plan: its predicted throughput, less the risk that its failovers are poor."""

from __future__ import annotations

import math

import numpy as np

from layerpool.planner.failover import MAX_RANGE_NODE_COUNT
from layerpool.planner.plan_batch import BoolArray, FloatArray, IntArray, PlanBatch, Routes
from layerpool.planner.snapshot import Snapshot

LOSS_NORM_ORDER = 10  # weights the worst failovers most, but leaves a gradient for the others
END_WEIGHT = 1.3  # of a range at an end of the model, which only one side can relieve
LOADING_RISK = 0.02  # of a layer whose standby is cache-only, and must first load its weights
REPLAY_RISK = 0.05  # in addition, of a layer without any standby
FAULT_EXPOSURE_WEIGHT = 0.3  # on those two, while a fault lasts


class RiskModel:
    """Assumes that each owner spends its spare memory on standbys, equally on both sides.

    Work can go to any replica of a layer, so a range of layers is as fast as the nodes that hold
    any of it (Hall's condition). Arrays are indexed `[node, plan]` or `[layer, plan]`.
    """

    def __init__(self, snapshot: Snapshot) -> None:
        model, views, layer_count = snapshot.model, snapshot.view.nodes, snapshot.layer_count
        is_usable = np.array([[node in snapshot.usable_nodes] for node in model.nodes])
        speeds = is_usable / model.node_costs.factors
        self._speeds = (speeds / speeds.sum()).astype(np.float32)
        memory_bytes = np.array([[views[n].memory_bytes if n in views else 0] for n in model.nodes])
        self._slot_counts = memory_bytes * is_usable / snapshot.typical_layer_bytes
        cache_bytes = snapshot.token_count * snapshot.manifest.cache_bytes_per_token
        self._cache_ratio = max(cache_bytes / snapshot.typical_layer_bytes, 0.01)
        self._layer_count = layer_count
        stage_length = layer_count / len(snapshot.usable_nodes)
        # No node's link carries more standbys than this.
        self._max_spare_count = model.parameters.max_spare_ratio * stage_length
        length_count = min(math.ceil(MAX_RANGE_NODE_COUNT * stage_length), layer_count)
        self._lasts = np.minimum(np.c_[:length_count] + np.arange(layer_count), layer_count - 1)
        sums = model.factor_sums / model.factor_sums[-1]
        demands = sums[self._lasts + 1] - sums[:-1]
        demands[(np.arange(layer_count) == 0) | (self._lasts == layer_count - 1)] *= END_WEIGHT
        self._demands = demands.astype(np.float32)[:, :, None]

    def estimate_risks(self, batch: PlanBatch) -> FloatArray:
        """Return two rows: the risk of poor failovers, and the risk of missing ones.

        The first is a mean over the layers of the share of throughput that a node's loss wastes.
        """
        starts, ends = batch.spans
        spare_counts = np.maximum(self._slot_counts - (ends - starts), 0)
        losses = self._estimate_losses(batch, np.minimum(spare_counts, self._max_spare_count))
        risks = np.zeros((2, starts.shape[1]))
        risks[0] = (losses**LOSS_NORM_ORDER).mean(axis=0) ** (1 / LOSS_NORM_ORDER)
        if (loading_counts := self._count_exposed_layers(batch, spare_counts)).any():
            replay_counts = self._count_exposed_layers(batch, spare_counts / self._cache_ratio)
            risks[1] = LOADING_RISK * np.sqrt(loading_counts) + REPLAY_RISK * np.sqrt(replay_counts)
        return risks

    def _extend_spans(self, batch: PlanBatch, spare_counts: FloatArray) -> IntArray:
        starts, ends = batch.spans
        counts = spare_counts.astype(np.int64) * (starts < ends)
        lengths = np.minimum(ends - starts + counts, self._layer_count)
        starts = np.minimum(np.maximum(starts - counts // 2, 0), self._layer_count - lengths)
        return np.array([starts, starts + lengths])

    def _sum_up_to_layers(self, bounds: IntArray, weights: FloatArray | BoolArray) -> FloatArray:
        """Return for each layer the sum of the `weights` whose `bounds` are at most the layer."""
        plan_count = bounds.shape[1]
        cells = (bounds * plan_count + np.arange(plan_count)).ravel()
        sums = np.bincount(cells, weights.ravel(), (self._layer_count + 1) * plan_count)
        return sums.reshape(-1, plan_count)[:-1].cumsum(axis=0, dtype=np.float32)

    def _estimate_losses(self, batch: PlanBatch, spare_counts: FloatArray) -> FloatArray:
        """Return the loss of the worst range that starts at each layer, without its best node."""
        starts, ends = spans = self._extend_spans(batch, spare_counts)
        speeds = self._speeds * (starts < ends)
        started, ended = (self._sum_up_to_layers(bounds, speeds) for bounds in spans)
        layers = np.arange(self._layer_count, dtype=np.int16)[:, None]
        first, end = spans[:, :, None].astype(np.int16)
        fastest = (((first <= layers) & (layers < end)) * self._speeds[:, None]).max(axis=0)
        lost = fastest[self._lasts]  # `[length - 1, first layer, plan]`
        for index in range(1, len(lost)):
            np.maximum(lost[index], lost[index - 1], out=lost[index])
        supplies = started[self._lasts] - ended - lost
        losses: FloatArray = 1 - (supplies / self._demands).min(axis=0)
        return np.maximum(losses, 0)

    def _count_exposed_layers(self, batch: PlanBatch, spare_counts: FloatArray) -> FloatArray:
        """Count the layers with one copy, less those that the nodes without a stage can hold."""
        starts, ends = spans = self._extend_spans(batch, spare_counts)
        started, ended = (self._sum_up_to_layers(bounds, starts < ends) for bounds in spans)
        idle_counts = (np.floor(spare_counts) * (starts == ends)).sum(axis=0)
        counts: FloatArray = np.maximum((started - ended < 2).sum(axis=0) - idle_counts, 0)
        return counts


class Objective:
    """Scores plans against the running one.

    The risk is only an estimate, so a plan gets little credit for lowering it, and while a fault
    lasts, throughput comes first. Otherwise a plan pays the full price for raising it.
    """

    def __init__(self, snapshot: Snapshot) -> None:
        self._model = model = snapshot.model
        parameters, routes = model.parameters, snapshot.routes
        has_standbys = snapshot.standby_mode == "warm" and len(snapshot.usable_nodes) > 1
        self._risk_model = RiskModel(snapshot) if has_standbys else None
        is_running = not snapshot.needs_change
        self._running_risks = np.zeros((2, 1))
        if self._risk_model and is_running:
            self._running_risks = self._risk_model.estimate_risks(model.create_batch([routes]))
        has_fault = model.degraded_nodes or (routes.decode and not is_running)
        self._credit = parameters.risk_credit
        self._exposure_weight = FAULT_EXPOSURE_WEIGHT if has_fault else 1.0
        self._price = parameters.risk_credit if has_fault else parameters.risk_price

    def compute_scores(self, batch: PlanBatch, values: FloatArray) -> FloatArray:
        if self._risk_model is None:
            return values
        changes, exposures = self._risk_model.estimate_risks(batch) - self._running_risks
        prices = changes * np.where(changes > 0, self._price, self._credit)
        scores: FloatArray = values * np.exp(-prices - exposures * self._exposure_weight)
        return scores

    def score_routes(self, routes: Routes, value: float | None = None) -> float:
        """`value` replaces the value that `routes` has once it runs."""
        values = np.array([value or self._model.predict_value(routes)])
        return self.compute_scores(self._model.create_batch([routes]), values).item()
