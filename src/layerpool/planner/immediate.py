"""The best plan from the replicas that exist. This is the only search that a failover waits for."""

from __future__ import annotations

from collections.abc import Mapping
from dataclasses import replace

import numpy as np

from layerpool.planner.cost_model import Routes
from layerpool.planner.memory import get_layer_bytes
from layerpool.planner.partition import FloatArray
from layerpool.planner.positions import (
    arrange_by_order,
    arrange_by_replicas,
    arrange_by_routes,
    search_complete_order,
)
from layerpool.planner.routes import Arrangement, Candidate, Constraints, RouteSolver
from layerpool.planner.snapshot import LayerSets, Snapshot

RESERVATION_ROUND_COUNT = 2


def reserve_prompt_time(
    snapshot: Snapshot, routes: Routes, arrangement: Arrangement, rate_ratio: float
) -> Arrangement:
    """Keep decodes from the time that the prompt route needs to be `rate_ratio` times as fast."""
    model = snapshot.model
    token_rate = rate_ratio * model.predict_routes(routes).prompt_capacity_per_s
    shares = {
        stage.node: max(1 - token_rate * model.prompt_token_s * model.get_stage_factor(stage), 0.2)
        for stage in routes.prompt
    }
    return replace(arrangement, decode_shares=shares)


def find_immediate_plan(
    snapshot: Snapshot,
    available_layers: LayerSets,
    token_count: int,
    prices: Mapping[str, FloatArray] | None = None,
) -> Candidate | None:
    """Return the best plan in which each node owns only its `available_layers`.

    `prices` are by node and layer, as fractions of the throughput.
    """
    layer_bytes = get_layer_bytes(snapshot.manifest, token_count)
    ready_s = {
        node: np.where(snapshot.create_mask(layers), prices[node] if prices else 0.0, np.inf)
        for node, layers in available_layers.items()
    }
    allows_prompt_route = snapshot.standby_mode == "warm"
    solver = RouteSolver(
        snapshot, Constraints(ready_s, np.inf, {}, layer_bytes, 1.0, allows_prompt_route)
    )
    by_replicas = arrange_by_replicas(snapshot, available_layers)
    arrangements = [arrange_by_routes(snapshot.routes, by_replicas), by_replicas]
    found = [(plan, a) for a in arrangements if (plan := solver.find_routes(a))]
    if not found:
        slot_counts = snapshot.count_slots(token_count)
        order = search_complete_order(available_layers, slot_counts, snapshot.layer_count)
        return solver.find_routes(arrange_by_order(order, by_replicas)) if order else None
    best, arrangement = max(found, key=lambda item: item[0].value)
    for _ in range(RESERVATION_ROUND_COUNT if best.routes.prompt else 0):
        plan = solver.find_routes(reserve_prompt_time(snapshot, best.routes, arrangement, 1.3))
        if not plan or plan.value <= best.value:
            break
        best = plan
    return best


def find_unblocking_step(snapshot: Snapshot, target: Routes) -> Routes:
    """Return the warm plan closest to a `target` that full memory keeps from being copied.

    The layers that it gives up make room for the next transfers. The result is empty while the
    transfers can proceed, and if no plan is closer than the running one.
    """
    expected, owned = target.get_layers(), snapshot.owned_layers
    is_blocked = False
    for node, layers in expected.items():
        held = owned.get(node, frozenset()) | (layers & snapshot.warm_layers[node])
        free_bytes = snapshot.view.nodes[node].memory_bytes - snapshot.layer_bytes[list(held)].sum()
        if missing := list(layers - held):
            if snapshot.layer_bytes[missing].min() <= free_bytes:
                return Routes()
            is_blocked = True

    def count_mismatches(routes: Routes) -> int:
        return sum(
            len(held.difference(expected.get(n, ()))) for n, held in routes.get_layers().items()
        )

    available = {node: snapshot.warm_layers[node] for node in {*expected, *owned}}
    prices = {
        node: np.where(snapshot.create_mask(expected.get(node, ())), 0.0, 1.0) for node in available
    }
    step = find_immediate_plan(snapshot, available, 0, prices) if is_blocked else None
    is_closer = step and count_mismatches(step.routes) < count_mismatches(snapshot.routes)
    return step.routes if step and is_closer else Routes()
