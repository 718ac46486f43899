"""The penalties and the horizon with which plans are scored in each mode."""

from __future__ import annotations

import numpy as np

from layerpool.planner.cost_model import FloatArray
from layerpool.planner.holdings import claim_plan
from layerpool.planner.score import (
    LEAVING_RECEIVER_PENALTY,
    VIOLATION_PENALTY,
    PlanScorer,
    Reservation,
)
from layerpool.planner.shifts import is_shift
from layerpool.planner.target import Mode, Target

OVERDUE_PENALTY = 100.0  # of a layer on a node past its drain timeout; above any loss of throughput
OVERDUE_MEMORY_PENALTY = 10.0  # of a layer's worth of memory that such a layer waits for
SHIFT_STEP_PENALTY = 0.3  # the same for a shift; a step may lose that much until the next one
RECOVERY_OVERDUE_PENALTY = 1.0  # instead while all streams wait, which is worse than a late drain
EXCHANGE_OVERDUE_PENALTY = VIOLATION_PENALTY / 2  # instead if the pipeline has stopped to drain
SURVIVING_COPY_PENALTY = 0.3  # of a cache without which the lost owners' return ends no replay
MAX_LEAVING_RATIO = 1.3  # of a timeout; from there on, a layer's wait costs no more
IDLE_HORIZON_S = 3600.0  # while no request waits for the transfers


def create_step_scorer(target: Target) -> PlanScorer:
    """Return the scorer of the next step towards `target`.

    A step may cost some throughput if it frees memory that the target waits for.
    """
    snapshot, parameters = target.snapshot, target.snapshot.model.parameters
    is_decode = snapshot.get_owner_masks(snapshot.plan)[0]  # held until the cutover has settled
    running_bytes = snapshot.get_replica_bytes(is_decode, is_decode)
    reservations = [Reservation(running_bytes, parameters.leaving_penalty)]
    if target.routes.decode and not target.is_outdated:
        claim = claim_plan(snapshot, target.plan, is_urgent=False, is_required=False)
        has_cache = claim.has_cache | snapshot.select_second_copies(0.5 * claim.has_cache)
        penalty = parameters.leaving_penalty if target.is_stalled else parameters.relocation_penalty
        if target.is_move_overdue():
            penalty, has_cache = OVERDUE_MEMORY_PENALTY, claim.has_cache
        elif is_shift(snapshot, target.plan):
            penalty, has_cache = SHIFT_STEP_PENALTY, claim.has_cache
        sizes = snapshot.get_replica_bytes(claim.has_weights, has_cache)
        reservations.append(Reservation(sizes, max(penalty, target.predict_gain() / 10)))
    # A leaving node's layers do not go to their standbys while better owners may become ready.
    penalties = parameters.min_gain * target.get_leaving_ratios() ** 3
    scorer = PlanScorer(snapshot, 0.0, reservations, _get_leaving_penalties(target, penalties))
    is_target_stable = not (target.is_outdated or target.is_move_overdue())
    if target.mode is Mode.EVACUATING and is_target_stable and not snapshot.has_impaired_owner:
        # No step undoes one that has freed memory for the target, or the two would alternate.
        has_arrived = snapshot.plan[0] == target.plan[0]
        scorer.penalties[0] += LEAVING_RECEIVER_PENALTY * (has_arrived & ~is_decode)
    return scorer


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
        penalty = SURVIVING_COPY_PENALTY if snapshot.lost_end_layer else parameters.leaving_penalty
        reservations = [Reservation(last_copy_bytes, penalty)]
        horizon_s = parameters.recovery_horizon_s
    else:
        # Decode layers cannot leave before the cutover. Second copies and prompt layers can.
        is_blocked = target.now_s - target.abandoned_at_s < parameters.settling_s
        relocation_penalty = (
            parameters.leaving_penalty if is_blocked else parameters.copy_relocation_penalty
        )
        # An overdue drain may need a chain of moves, each into the memory that the last freed.
        chain_penalty = OVERDUE_MEMORY_PENALTY if target.is_move_overdue() else VIOLATION_PENALTY
        spare_bytes = snapshot.cache_bytes * (1 - snapshot.move_capacity / snapshot.token_count)
        get_bytes = snapshot.get_replica_bytes
        reservations = [
            Reservation(
                get_bytes(is_decode, is_decode), chain_penalty, spare_bytes * is_decode.sum(axis=1)
            ),
            Reservation(get_bytes(is_decode, has_copy), relocation_penalty),
            Reservation(get_bytes(is_decode | is_prompt, has_copy), parameters.relocation_penalty),
        ]
    if snapshot.is_overfull:
        horizon_s = parameters.recovery_horizon_s
    elif snapshot.model.is_replay or target.mode is Mode.EVACUATING or snapshot.lost_end_layer:
        horizon_s = parameters.transition_horizon_s
    elif snapshot.has_impaired_owner:
        horizon_s = parameters.slowdown_horizon_s
    if not view.stages or not (view.demand.running_count or view.needs_recovery):
        horizon_s = IDLE_HORIZON_S
    leaving_penalty = parameters.leaving_penalty
    if target.mode is Mode.EVACUATING:  # in a small pool, one layer can be worth more than that
        leaving_penalty = max(leaving_penalty, 1 / snapshot.is_usable.sum())
    leaving_penalties = _get_leaving_penalties(target, leaving_penalty)
    # The horizon counts only a plan's longest wait, which may be that of another node's layer.
    ratios = np.minimum(target.get_leaving_ratios(), MAX_LEAVING_RATIO) * ~snapshot.is_usable
    wait_penalties = (
        parameters.leaving_wait_penalty_per_s * ratios**6 @ np.array([is_decode, is_prompt])
    )
    return PlanScorer(
        snapshot, horizon_s, reservations, leaving_penalties, target.min_gain, wait_penalties
    )


def _get_leaving_penalties(target: Target, initial_penalty: float | FloatArray) -> FloatArray:
    overdue_penalty = (
        RECOVERY_OVERDUE_PENALTY if target.mode is Mode.RECOVERING else OVERDUE_PENALTY
    )
    if target.is_exchanging:
        overdue_penalty = EXCHANGE_OVERDUE_PENALTY
    penalties = np.where(target.find_overdue_nodes(), overdue_penalty, initial_penalty)
    return penalties * ~target.snapshot.is_usable
