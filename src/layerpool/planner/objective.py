"""The score of a plan: its predicted throughput, less the risk that its failovers are poor."""

from __future__ import annotations

import numpy as np

from layerpool.planner.cost_model import Routes
from layerpool.planner.failover import FailoverModel
from layerpool.planner.partition import BoolArray, FloatArray
from layerpool.planner.routes import Candidate
from layerpool.planner.snapshot import Snapshot

LOSS_NORM_ORDER = 6  # weights the worst failovers most, but leaves a gradient for the others
LOADING_LOSS = 0.95  # of a failover to cache-only replicas, which first load their weights
REPLAY_LOSS = 1.5  # of a failover that loses cache


def _predict_replicas(
    snapshot: Snapshot, routes: Routes, size_ratio: float, is_sweep: bool
) -> BoolArray:
    """Approximate `place_standbys`: in turn, each node grows towards the side with fewer copies.

    `size_ratio` is the size of a standby over that of a layer with its cache. With
    `is_sweep`, the nodes first give second copies from the first layer on, as far as each can.
    """
    layer_count, max_copy_count = snapshot.layer_count, snapshot.model.parameters.max_copy_count
    owned = routes.get_layers()
    held = [set(owned.get(node) or snapshot.cached_layers[node]) for node in snapshot.usable_nodes]
    counts = [0] * layer_count + [max_copy_count]  # the last entry is beyond both ends
    growing = []
    for node, layers in zip(snapshot.usable_nodes, held, strict=True):
        for layer in layers:
            counts[layer] += 1
        slot_count = snapshot.view.nodes[node].memory_bytes / snapshot.typical_layer_bytes
        if node in owned and (spare_count := int((slot_count - len(layers)) / size_ratio)) > 0:
            growing.append((layers, [min(layers) - 1, max(layers) + 1], spare_count))
    for index in sorted(range(len(growing) * is_sweep), key=lambda index: growing[index][1]):
        layers, ends, spare_count = growing[index]
        for side, step in enumerate((-1, 1)):
            while spare_count and counts[ends[side]] < 2:
                layers.add(ends[side])
                counts[ends[side]] += 1
                ends[side] += step
                spare_count -= 1
        growing[index] = (layers, ends, spare_count)
    growing = [entry for entry in growing if entry[2]]
    for limit in (2, max_copy_count):
        active, growing = growing, []
        while active:
            layers, ends, spare_count = active.pop(0)
            side = counts[ends[1]] < counts[ends[0]] or (
                counts[ends[1]] == counts[ends[0]] and spare_count % 2 == 1
            )
            if counts[ends[side]] >= limit:
                growing.append((layers, ends, spare_count))
                continue
            layers.add(ends[side])
            counts[ends[side]] += 1
            ends[side] += 1 if side else -1
            if spare_count > 1:
                active.append((layers, ends, spare_count - 1))
    is_held = np.zeros((len(held), layer_count), np.bool_)
    indexes = [i * layer_count + layer for i, layers in enumerate(held) for layer in layers]
    is_held.put(indexes, True)
    return is_held


def _predict_losses(snapshot: Snapshot, routes: Routes, size_ratio: float) -> FloatArray:
    is_held = _predict_replicas(snapshot, routes, size_ratio, is_sweep=False)
    if is_held.sum(axis=0).min() < 2:
        swept = _predict_replicas(snapshot, routes, size_ratio, is_sweep=True)
        is_held = min(is_held, swept, key=lambda held: (held.sum(axis=0) < 2).sum())
    return FailoverModel(snapshot.model, snapshot.usable_nodes, is_held).compute_losses()


def estimate_risk(snapshot: Snapshot, routes: Routes) -> float:
    """Return a mean over the nodes of the share of throughput that the node's loss would waste."""
    if snapshot.standby_mode != "warm" or len(snapshot.usable_nodes) < 2:
        return 0.0
    losses = _predict_losses(snapshot, routes, 1.0)
    if losses.max() == 1:
        cache_bytes = snapshot.token_count * snapshot.manifest.cache_bytes_per_token
        cache_ratio = max(cache_bytes / snapshot.typical_layer_bytes, 0.01)
        needs_replay = _predict_losses(snapshot, routes, cache_ratio) == 1
        losses = np.where(losses < 1, losses, np.where(needs_replay, REPLAY_LOSS, LOADING_LOSS))
    return float((losses**LOSS_NORM_ORDER).mean() ** (1 / LOSS_NORM_ORDER))


class Objective:
    """Scores plans against the running one.

    The risk is only an estimate, so a plan gets little credit for lowering it, and while a fault
    lasts, throughput comes first. Otherwise a plan pays the full price for raising it.
    """

    def __init__(self, snapshot: Snapshot) -> None:
        self._snapshot = snapshot
        parameters, routes = snapshot.model.parameters, snapshot.routes
        is_running = not snapshot.needs_change
        self._running_risk = estimate_risk(snapshot, routes) if is_running else 0.0
        has_fault = snapshot.model.degraded_nodes or (routes.decode and not is_running)
        self._credit = parameters.risk_credit
        self._price = parameters.risk_credit if has_fault else parameters.risk_price

    def compute_score(self, candidate: Candidate) -> float:
        change = estimate_risk(self._snapshot, candidate.routes) - self._running_risk
        return candidate.value / (1 + change * (self._price if change > 0 else self._credit))

    def score_routes(self, routes: Routes) -> float:
        """Return the score of `routes` once they run."""
        return self.compute_score(Candidate(routes, self._snapshot.model.predict_value(routes), 0))
