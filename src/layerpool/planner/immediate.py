"""The best plan from the replicas that exist. This is the only search that a failover waits for."""

from __future__ import annotations

from collections.abc import Mapping

import numpy as np

from layerpool.planner.annealing import Annealer
from layerpool.planner.evaluation import Candidate, Constraints, PlanEvaluator
from layerpool.planner.memory import get_layer_bytes
from layerpool.planner.plan_batch import FloatArray, Routes
from layerpool.planner.positions import (
    arrange_by_order,
    arrange_by_replicas,
    arrange_by_routes,
    search_complete_order,
)
from layerpool.planner.routes import RouteSolver
from layerpool.planner.snapshot import LayerSets, Snapshot

OBSTACLE_PRICE = 100.0  # of a layer that blocks a transfer: more than any loss of throughput


def find_immediate_plan(
    snapshot: Snapshot,
    available_layers: LayerSets,
    token_count: int,
    prices: Mapping[str, FloatArray] | None = None,
    prompt_layers: LayerSets | None = None,
) -> Candidate | None:
    """Return the best plan in which each node decodes only its `available_layers`.

    Its prompts run on its `prompt_layers`; by default, on any that it has loaded. `prices` are by
    node and layer, as fractions of the throughput; by default, those of a decode owner's lag.
    """
    lag_price, weights_s, cache_s = snapshot.model.parameters.lag_price_per_s, {}, {}
    for node, layers in available_layers.items():
        if prompt_layers or node in snapshot.usable_nodes:
            loaded = (prompt_layers or snapshot.loaded_layers)[node]
        else:
            loaded = layers
        lag_prices = 0.0 if prices else lag_price * snapshot.lags_s[node]
        weights_s[node] = np.where(
            snapshot.create_mask(loaded), prices[node] if prices else 0.0, np.inf
        )
        cache_s[node] = np.where(snapshot.create_mask(layers), lag_prices, np.inf)
    layer_bytes = get_layer_bytes(snapshot.manifest, token_count)
    # Until a cutover settles, a new prompt layer's cache needs room beside the old layers.
    view, owned = snapshot.view, snapshot.owned_layers
    retained = {
        node: view.pinned_layers.get(node, frozenset()).union(owned.get(node, ()))
        for node in available_layers
        if not view.needs_recovery
    }
    allows_prompt_route = snapshot.standby_mode == "warm"
    constraints = Constraints(
        weights_s, cache_s, np.inf, retained, layer_bytes, 1.0, allows_prompt_route
    )
    evaluator = PlanEvaluator(snapshot, constraints)
    solver, current = RouteSolver(evaluator), snapshot.routes
    by_replicas = arrange_by_replicas(snapshot, available_layers)
    found = solver.find_routes(arrange_by_routes(current, by_replicas))
    found += solver.find_routes(by_replicas)
    if not found:
        slot_counts = snapshot.count_slots(token_count)
        order = search_complete_order(available_layers, slot_counts, snapshot.layer_count)
        found = solver.find_routes(arrange_by_order(order, by_replicas)) if order else []
    if not found:
        return None
    annealer = Annealer(evaluator, np.random.default_rng(0))
    plans = [candidate.routes for candidate in found]
    start = annealer.add_plans(plans)
    if allows_prompt_route and current.prompt:
        start = annealer.add_plans([current, *(plan for plan in plans if plan.prompt)])
    for _ in annealer.run_annealing(start, snapshot.model.parameters.immediate_steps_per_node):
        pass
    return Candidate(annealer.routes, annealer.best_value)


def _has_room(snapshot: Snapshot, node: str, layers: frozenset[int]) -> bool:
    return bool(snapshot.layer_bytes[list(layers)].sum() <= snapshot.view.nodes[node].memory_bytes)


def _list_blocked_nodes(snapshot: Snapshot, target: Routes) -> list[str]:
    owned = snapshot.owned_layers
    return [
        node
        for node, layers in target.get_layers().items()
        if not layers <= owned.get(node, layers)
        and not _has_room(snapshot, node, layers | owned[node])
    ]


def is_blocked(snapshot: Snapshot, target: Routes) -> bool:
    """Return whether some node cannot hold its owned and its `target` layers together."""
    return bool(_list_blocked_nodes(snapshot, target))


def find_unblocking_step(snapshot: Snapshot, target: Routes) -> Routes:
    """Return the best warm plan that frees the memory which the transfers to `target` need.

    If the layers must pass through several full nodes, it frees what it can. The result is empty
    if it can free nothing.
    """
    blocked_nodes = _list_blocked_nodes(snapshot, target)
    if not blocked_nodes:
        return Routes()
    expected, owned = target.get_layers(), snapshot.owned_layers
    # A blocked node keeps the surplus layers that fit, and gives up the farthest ones.
    obstacles: dict[str, set[int]] = {}
    for node in blocked_nodes:
        center = sum(expected[node]) / len(expected[node])
        decoded = {i for s in snapshot.routes.decode if s.node == node for i in s.layers}
        surplus = sorted(
            owned[node] - expected[node], key=lambda i: (i not in decoded, abs(i - center))
        )
        spare_count = max(snapshot.slot_counts[node] - len(expected[node]), 0)
        obstacles[node] = set(surplus[min(spare_count, len(surplus) - 1) :])

    def count_obstacles(routes: Routes) -> int:
        return sum(len(held & obstacles.get(n, set())) for n, held in routes.get_layers().items())

    available = {}
    for node in sorted({*snapshot.usable_nodes, *owned}):
        kept = snapshot.loaded_layers[node] if node in snapshot.usable_nodes else owned[node]
        is_tight = node in expected and not _has_room(snapshot, node, kept | expected[node])
        available[node] = (
            kept & (expected[node] | owned.get(node, frozenset())) if is_tight else kept
        )
    prices = {
        node: np.where(snapshot.create_mask(obstacles.get(node, ())), OBSTACLE_PRICE, 0.0)
        for node in available
    }
    token_count = min(max(snapshot.count_capacity(snapshot.routes), 0), snapshot.token_count)
    warm = {node: layers & snapshot.warm_layers[node] for node, layers in available.items()}
    step = find_immediate_plan(snapshot, warm, token_count, prices, available)
    is_closer = step and count_obstacles(step.routes) < count_obstacles(snapshot.routes)
    return step.routes if step and is_closer else Routes()
