"""The prices and the horizon with which plans are scored in each mode."""

from __future__ import annotations

import numpy as np

from layerpool.planner.cost_model import FloatArray
from layerpool.planner.holdings import claim_plan
from layerpool.planner.score import VIOLATION_PRICE, PlanScorer, Reservation
from layerpool.planner.shifts import is_shift
from layerpool.planner.target import Mode, Target

OVERDUE_PRICE = 100.0  # of a layer on a node past its drain timeout; above any loss of throughput
OVERDUE_MEMORY_PRICE = 10.0  # of a layer's worth of memory that such a layer waits for
SHIFT_STEP_PRICE = 0.3  # the same for a shift; a step may lose that much until the next one
RECOVERY_OVERDUE_PRICE = 1.0  # instead while all streams wait, which is worse than a late drain
EXCHANGE_OVERDUE_PRICE = VIOLATION_PRICE / 2  # instead if the pipeline has stopped for the drain
SURVIVING_COPY_PRICE = 0.3  # of a cache without which the lost owners' return ends no replay
MAX_LEAVING_RATIO = 1.3  # of a timeout; from there on, a layer's wait costs no more
IDLE_HORIZON_S = 3600.0  # while no request waits for the transfers


def create_step_scorer(target: Target) -> PlanScorer:
    """Return the scorer of the next step towards `target`.

    A step may cost some throughput if it frees memory that the target waits for.
    """
    snapshot, parameters = target.snapshot, target.snapshot.model.parameters
    is_decode = snapshot.get_owner_masks(snapshot.plan)[0]  # held until the cutover has settled
    running_bytes = snapshot.get_replica_bytes(is_decode, is_decode)
    reservations = [Reservation(running_bytes, parameters.leaving_price)]
    if target.routes.decode and not target.is_outdated:
        claim = claim_plan(snapshot, target.plan, is_urgent=False, is_required=False)
        has_cache = claim.has_cache | snapshot.select_second_copies(0.5 * claim.has_cache)
        price = parameters.leaving_price if target.is_stalled else parameters.relocation_price
        if target.is_move_overdue():
            price, has_cache = OVERDUE_MEMORY_PRICE, claim.has_cache
        elif is_shift(snapshot, target.plan):
            price, has_cache = SHIFT_STEP_PRICE, claim.has_cache
        sizes = snapshot.get_replica_bytes(claim.has_weights, has_cache)
        reservations.append(Reservation(sizes, max(price, target.predict_gain() / 10)))
    # A leaving node's layers do not go to their standbys while better owners may become ready.
    prices = parameters.min_gain * target.get_leaving_ratios() ** 3
    return PlanScorer(snapshot, 0.0, reservations, _get_leaving_prices(target, prices))


def create_target_scorer(target: Target) -> PlanScorer:
    """Return the scorer of candidate targets.

    The more a delay costs, the shorter the horizon, and the nearer the best plan.
    """
    snapshot = target.snapshot
    view, parameters = snapshot.view, snapshot.model.parameters
    is_decode, is_prompt = snapshot.get_owner_masks(snapshot.plan)
    has_copy = is_decode | snapshot.select_second_copies()
    horizon_s = parameters.horizon_s
    if target.mode is Mode.RECOVERING:
        last_copy_bytes = np.where(snapshot.is_last_copy, snapshot.cache_bytes, 0.0)
        price = SURVIVING_COPY_PRICE if snapshot.lost_end_layer else parameters.leaving_price
        reservations = [Reservation(last_copy_bytes, price)]
        horizon_s = parameters.recovery_horizon_s
    else:
        # Decode layers cannot leave before the cutover. Second copies and prompt layers can.
        is_blocked = target.now_s - target.abandoned_at_s < parameters.settling_s
        relocation_price = (
            parameters.leaving_price if is_blocked else parameters.copy_relocation_price
        )
        # An overdue drain may need a chain of moves, each into the memory that the last freed.
        chain_price = OVERDUE_MEMORY_PRICE if target.is_move_overdue() else VIOLATION_PRICE
        spare_bytes = snapshot.cache_bytes * (1 - snapshot.move_capacity / snapshot.token_count)
        get_bytes = snapshot.get_replica_bytes
        reservations = [
            Reservation(
                get_bytes(is_decode, is_decode), chain_price, spare_bytes * is_decode.sum(axis=1)
            ),
            Reservation(get_bytes(is_decode, has_copy), relocation_price),
            Reservation(get_bytes(is_decode | is_prompt, has_copy), parameters.relocation_price),
        ]
    if snapshot.model.is_replay or target.mode is Mode.VACATING or snapshot.lost_end_layer:
        horizon_s = parameters.transition_horizon_s
    elif snapshot.has_impaired_owner:
        horizon_s = parameters.slowdown_horizon_s
    if not view.stages or not (view.demand.running_count or view.needs_recovery):
        horizon_s = IDLE_HORIZON_S
    leaving_price = parameters.leaving_price
    if target.mode is Mode.VACATING:  # in a small pool, one layer can be worth more than that
        leaving_price = max(leaving_price, 1 / snapshot.is_usable.sum())
    leaving_prices = _get_leaving_prices(target, leaving_price)
    # The horizon counts only a plan's longest wait, which may be that of another node's layer.
    ratios = np.minimum(target.get_leaving_ratios(), MAX_LEAVING_RATIO) * ~snapshot.is_usable
    wait_prices = parameters.leaving_wait_price_per_s * ratios**6 @ np.array([is_decode, is_prompt])
    return PlanScorer(
        snapshot, horizon_s, reservations, leaving_prices, target.min_gain, wait_prices
    )


def _get_leaving_prices(target: Target, initial_price: float | FloatArray) -> FloatArray:
    overdue_price = RECOVERY_OVERDUE_PRICE if target.mode is Mode.RECOVERING else OVERDUE_PRICE
    if target.is_exchanging:
        overdue_price = EXCHANGE_OVERDUE_PRICE
    prices = np.where(target.find_overdue_nodes(), overdue_price, initial_price)
    return prices * ~target.snapshot.is_usable
