"""Decides when the running plan changes on the way to the target, and what is held meanwhile."""

from __future__ import annotations

from dataclasses import replace

import numpy as np

from layerpool.planner.holdings import Claim, claim_plan, claim_replicas, fit_claims, rank_moves
from layerpool.planner.interface import Holdings, Routes
from layerpool.planner.objectives import create_step_scorer
from layerpool.planner.starts import apply_ready_moves
from layerpool.planner.target import Mode, Target
from layerpool.planner.waits import awaits_copies, find_copy_sources

ENROLLMENT_INTERVAL_S = 5.0  # after a revision of the first plan, its standbys wait this long


def select_cutover(target: Target, step: Routes) -> Routes:
    """Return the target if it is ready, `step` if it gains enough, or an empty plan."""
    snapshot, running, plan = target.snapshot, target.snapshot.view.routes, target.plan
    is_evacuating = snapshot.is_usable[plan].all() and not snapshot.is_usable[snapshot.plan].all()

    def can_cut_over(routes: Routes) -> bool:
        owners = snapshot.model.encode_routes(routes)
        count = (
            snapshot.evacuation_capacity
            if snapshot.is_evacuating(owners)
            else snapshot.min_capacity
        )
        return snapshot.is_ready(owners) and snapshot.count_capacity(owners) >= count

    if target.saves_cache:  # each move counts, at any score
        routes = _select_ready_part(target)
        if routes != running and can_cut_over(routes):
            return routes
    if is_evacuating and can_cut_over(target.routes) and not target.is_outdated:
        return target.routes  # the target frees every leaving node, whatever its score
    scorer = create_step_scorer(target)
    running_score = scorer.score_routes(running)
    # A cutover that has not settled still holds the memory of the layers that it moved.
    min_gain = snapshot.model.parameters.overlap_gain if snapshot.view.pinned_holdings else 0.0
    step_gain = _get_step_gain(target, step)
    for routes, margin in ((target.routes, min_gain), (step, max(min_gain, step_gain))):
        is_candidate = routes != running and can_cut_over(routes)
        if is_candidate and scorer.score_routes(routes) > running_score + margin:
            return routes
    return Routes()


def _select_ready_part(target: Target) -> Routes:
    """Return the running plan with the moves of `target` that need no further transfer."""
    snapshot = target.snapshot
    if snapshot.is_ready(target.plan):
        return target.routes
    plan = apply_ready_moves(snapshot, target.plan)
    if snapshot.standby_mode != "warm":  # only then may the routes differ
        plan[1] = plan[0]
    return snapshot.model.decode_plan(plan, bool(snapshot.view.prompt_stages))


def _get_step_gain(target: Target, step: Routes) -> float:
    """Return the minimum gain that `step` must have.

    A step towards the target needs less, since the noise of the estimates did not select it.
    """
    snapshot = target.snapshot
    plan = snapshot.model.encode_routes(step)
    is_moved = plan != snapshot.plan
    ratio = (is_moved & (plan == target.plan)).sum() / max(is_moved.sum(), 1)
    return float(np.interp(ratio, (0, 1), (target.min_gain, snapshot.model.parameters.step_gain)))


def select_failover(target: Target, is_searching: bool) -> Routes:
    """Return the plan with which a recovery resumes, or an empty plan while it waits."""
    snapshot, running = target.snapshot, target.snapshot.view.routes
    if target.is_exchanging and target.is_outdated:
        return Routes()
    if (
        not target.is_exchanging
        and snapshot.is_ready(snapshot.plan)
        and snapshot.running_capacity >= snapshot.view.demand.used_token_count
    ):
        target.routes = running
        return running
    # Only a search on the present copies may give a cache up.
    is_ready = snapshot.is_ready(target.plan, needs_cache=target.is_outdated)
    if not is_ready or (is_searching and not running.decode):
        return Routes()
    return Routes() if awaits_copies(target) else target.routes


def select_holdings(target: Target, cutover: Routes, is_searching: bool) -> Holdings:
    """Return what each node holds for `cutover`, the running plan, the target and its standbys."""
    snapshot, view, model = target.snapshot, target.snapshot.view, target.snapshot.model
    parameters, target_plan = model.parameters, target.plan
    running = claim_plan(snapshot, snapshot.plan, is_urgent=True, is_required=True)
    pins = [view.pinned_holdings.get(name, ()) for name in model.nodes]
    claims = [
        claim_plan(snapshot, model.encode_routes(cutover), is_urgent=True, is_required=True),
        Claim(
            snapshot.create_mask([holding.layer for holding in held] for held in pins),
            snapshot.create_mask(
                [holding.layer for holding in held if holding.has_cache] for held in pins
            ),
            is_urgent=True,
            is_required=True,
        ),
    ]
    if target.mode is not Mode.RECOVERING:
        is_urgent = target.is_urgent() or target.predict_gain() > parameters.urgent_copy_gain
        claim = claim_plan(snapshot, target_plan, is_urgent, is_required=False)
        claim = replace(claim, ranks=rank_moves(snapshot, target_plan))
        if target.is_move_overdue() or target.saves_cache:
            used_count = min(view.demand.used_token_count, snapshot.token_count)
            min_capacity = max(snapshot.min_capacity, used_count, model.manifest.min_context_tokens)
            claim = replace(claim, min_capacity=min_capacity)
        elif snapshot.move_capacity < snapshot.token_count:
            claim = replace(claim, min_capacity=snapshot.move_capacity)
        claims.append(running)
    else:
        claim, recovery_claims = _claim_recovery(target, running)
        claims += recovery_claims
    if not view.stages and target.now_s - target.revised_at_s < ENROLLMENT_INTERVAL_S:
        # No standbys, since the next node would move them again.
        return fit_claims(snapshot, [*claims, claim])
    is_moving = is_searching or not target.is_running
    max_ratio = parameters.drain_copy_timeout_s / parameters.drain_timeout_s
    may_keep_copies = target.get_leaving_ratios() <= max_ratio
    may_keep_copies &= [not node.is_paused for node in snapshot.nodes]
    is_evicting = claim.has_weights
    if target.mode is Mode.BALANCING and not target.lacks_standby_memory:
        # A healthy decode owner can compute the prompts instead.
        is_evicting = claim.has_cache | (is_evicting & model.is_degraded[snapshot.plan[0]])
    claims += claim_replicas(
        snapshot,
        claim,
        target.standbys,
        may_keep_copies,
        is_moving,
        is_evicting & target.may_evict,
        # A leaving owner may be switched off at any time.
        is_guarded=snapshot.is_leaving[snapshot.plan[0]] & (not target.awaits_memory),
        is_repair_urgent=not target.is_critical(),
    )
    return fit_claims(snapshot, claims)


def _claim_recovery(target: Target, running: Claim) -> tuple[Claim, list[Claim]]:
    """Return the claim of a recovery's target, and the claims that go before the standbys."""
    snapshot, plan = target.snapshot, target.plan
    empty_mask = np.zeros_like(snapshot.is_cached)
    claim = claim_plan(snapshot, plan, is_urgent=True, is_required=False)
    kept = [  # the cache first, since a disk has the weights
        Claim(empty_mask, snapshot.is_last_copy, is_urgent=True),
        Claim(empty_mask, running.has_cache, is_urgent=True),
        Claim(running.has_weights & snapshot.is_loaded, empty_mask, is_urgent=True),
    ]
    if target.is_outdated and snapshot.view.stages:  # the next target may need any of them
        return claim, [*kept[:2], Claim(empty_mask, snapshot.is_cached), kept[2]]
    if awaits_copies(target):  # a source's memory goes to the target once its copy is complete
        min_capacity = min(snapshot.count_capacity(plan), snapshot.token_count)
        claim = replace(claim, min_capacity=min_capacity)
        sources = Claim(empty_mask, find_copy_sources(snapshot, claim.has_cache), is_urgent=True)
        return claim, [sources, kept[0], claim, *kept[1:]]
    # The lost owners may return, so a replay does not evict anything at first.
    is_waiting = not target.routes.decode or (
        not snapshot.is_cached[plan[0], np.arange(plan.shape[1])].all()
        and target.now_s - target.changed_at_s < snapshot.model.parameters.return_timeout_s
    )
    if is_waiting and not target.is_exchanging:
        return claim, kept
    claim = replace(claim, is_required=True)
    return claim, [claim, *kept]
