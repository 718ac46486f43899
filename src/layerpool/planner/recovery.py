"""The plans with which a pipeline resumes after the loss of an owner."""

from __future__ import annotations

import numpy as np

from layerpool.planner.immediate import find_immediate_plan
from layerpool.planner.plan_batch import Routes
from layerpool.planner.positions import search_complete_order
from layerpool.planner.snapshot import LayerSets, Snapshot

REPLAY_PRICE = 4.0  # of a replay through the whole model


def _get_used_token_count(snapshot: Snapshot) -> int:
    used_count = max(snapshot.view.cache_token_count, snapshot.manifest.min_context_tokens)
    return min(used_count, snapshot.token_count)


def find_warm_failover(snapshot: Snapshot) -> Routes:
    """Return the best plan that loses no cache, however unbalanced; empty if there is none."""
    warm, routes = snapshot.warm_layers, snapshot.routes
    min_count = snapshot.manifest.min_context_tokens
    if snapshot.is_ready(routes) and snapshot.count_capacity(routes) >= min_count:
        return routes
    usable = {node: warm[node] for node in snapshot.usable_nodes}
    # A leaving node's cache is worth more than its early release.
    owners = {node: warm[node] for node in warm if node in usable or node in snapshot.owned_layers}
    plan = find_immediate_plan(snapshot, usable, snapshot.token_count)
    plan = plan or find_immediate_plan(snapshot, owners, _get_used_token_count(snapshot))
    return plan.routes if plan else Routes()


def find_cold_failover(snapshot: Snapshot) -> Routes:
    """Return the best plan whose weights are loaded; empty if there is none."""
    view, layer_count = snapshot.view, snapshot.layer_count
    # A replay passes through every layer up to the last lost one, whatever cache they hold.
    last_lost_layer = max(np.flatnonzero(snapshot.copy_counts == 0).tolist(), default=-1)
    weights = np.where(np.arange(layer_count) <= last_lost_layer, 0.1, REPLAY_PRICE) / layer_count
    prices = {}
    for node in snapshot.usable_nodes:
        shares = np.ones(layer_count)
        for layer, backlog in view.nodes[node].cache_backlogs.items():
            shares[layer] = min(backlog / max(view.cache_token_count, 1), 1.0)
        prices[node] = weights * shares
    loaded = {node: snapshot.loaded_layers[node] for node in snapshot.usable_nodes}
    plan = find_immediate_plan(snapshot, loaded, snapshot.token_count, prices)
    return plan.routes if plan else Routes()


def survives_loss(snapshot: Snapshot, node: str) -> bool:
    """Return whether the other nodes could continue every stream without a replay."""
    others: LayerSets = {n: snapshot.cached_layers[n] for n in snapshot.usable_nodes if n != node}
    slot_counts = snapshot.count_slots(_get_used_token_count(snapshot))
    return bool(search_complete_order(others, slot_counts, snapshot.layer_count))
