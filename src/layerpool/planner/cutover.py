"""Decides when the running plan changes: on the way to the target, and after a failure."""

from __future__ import annotations

import math
from dataclasses import replace

from layerpool.planner import recovery, replay
from layerpool.planner.holdings import Holdings, compose_holdings
from layerpool.planner.immediate import find_immediate_plan, find_unblocking_step, is_blocked
from layerpool.planner.objective import Objective
from layerpool.planner.parameters import PlannerParameters
from layerpool.planner.plan_batch import Routes
from layerpool.planner.snapshot import Snapshot, is_reachable
from layerpool.planner.target import TargetTracker


class CutoverPolicy:
    def __init__(self, parameters: PlannerParameters, target: TargetTracker) -> None:
        self._parameters = parameters
        self._target = target
        self._step_key: object = None  # the inputs of the last immediate search
        self._forced_since_s = math.inf  # since when the running plan has had to change
        self._remaining_s = math.inf  # of a recovery's transfers
        self._progress_at_s = 0.0  # when that last changed
        self._has_released_layers = False  # of the running plan, in this recovery
        self._awaits_weights = False  # of a layer of the target for which its node has memory

    def select_cutover(
        self, now_s: float, snapshot: Snapshot, min_gain: float, has_event: bool
    ) -> tuple[Routes, bool]:
        """Return the plan to run now, or an empty one, and whether it loses cache."""
        is_forced = snapshot.needs_change
        self._forced_since_s = min(self._forced_since_s, now_s) if is_forced else math.inf
        if snapshot.view.needs_recovery:
            if has_event and not self._has_released_layers:  # more owners may be about to return
                self._forced_since_s = now_s
            return self._select_failover(now_s, snapshot)
        self._remaining_s, self._progress_at_s = math.inf, now_s
        if not is_forced and not snapshot.view.is_rebalancing_enabled:
            return Routes(), False
        if not is_forced and snapshot.view.replay_end_layer:
            target = self._target.routes
            is_due = target != snapshot.routes and snapshot.is_ready(target)
            is_due = is_due and snapshot.get_lag_s(target) <= self._parameters.max_lag_s
            return target if is_due else Routes(), False
        return self._select_step(now_s, snapshot, min_gain, has_event), False

    def select_holdings(
        self, now_s: float, snapshot: Snapshot, cutover: Routes, previous: Holdings
    ) -> Holdings:
        view, target, parameters = snapshot.view, self._target, self._parameters
        # Old replicas stay warm until their replacements are.
        is_incomplete = target.is_searching or target.routes != snapshot.routes
        is_incomplete |= bool(view.replay_end_layer)
        is_incomplete |= any(
            holding.has_cache and holding.layer not in cached_layers
            for node, cached_layers in snapshot.cached_layers.items()
            for holding in previous.get(node, ())
        )
        self._awaits_weights = any(
            h.has_weights and h.layer in layers - snapshot.loaded_layers.get(node, layers)
            for node, layers in target.routes.get_layers().items()
            for h in previous.get(node, ())
        )
        may_return = now_s - self._forced_since_s < parameters.return_timeout_s
        self._has_released_layers = view.needs_recovery and not may_return
        return compose_holdings(
            snapshot,
            cutover,
            target.routes,
            target.standbys,
            keeps_surplus_cache=view.needs_recovery
            or (snapshot.standby_mode == "warm" and is_incomplete),
            releases_owned=self._has_released_layers,
            keeps_only_copies=view.needs_recovery and self._is_loading(now_s),
        )

    def _is_loading(self, now_s: float) -> bool:
        """Whether a recovery's transfers may still advance. The only copies can block them."""
        parameters = self._parameters
        start_s = max(self._progress_at_s, self._forced_since_s + parameters.return_timeout_s)
        if self._awaits_weights:
            return now_s - start_s < parameters.loading_timeout_s
        return now_s - start_s < parameters.return_timeout_s

    def _select_step(
        self, now_s: float, snapshot: Snapshot, min_gain: float, has_event: bool
    ) -> Routes:
        """After an event, the target is outdated, and only the warm replicas count."""
        view, parameters = snapshot.view, self._parameters
        current, target, is_forced = snapshot.routes, self._target.routes, snapshot.needs_change
        if target == current and not has_event:
            return Routes()
        can_wait = not (has_event or is_forced)
        if can_wait and now_s - self._target.cutover_at_s < parameters.cutover_interval_s:
            return Routes()
        objective = Objective(snapshot)
        # The caches of new prompt layers need memory from the cutover on.
        has_room = is_reachable(target, snapshot.warm_layers) or not is_blocked(snapshot, target)
        if not has_event and snapshot.is_ready(target) and has_room:
            if can_wait and snapshot.get_lag_s(target) > parameters.max_lag_s:
                return Routes()
            if is_forced or objective.score_routes(target) > objective.score_routes(current):
                return target
        is_paused = any(view.nodes[node].is_paused for node in snapshot.owned_layers)
        timeout_s = parameters.pause_timeout_s if is_paused else parameters.drain_timeout_s
        is_overdue = now_s - self._forced_since_s > timeout_s
        replicas = (snapshot.warm_layers, snapshot.loaded_layers)
        step_key = (current, target, replicas, is_forced, is_overdue)
        if step_key == self._step_key and not has_event:
            return Routes()
        self._step_key = step_key
        predict_value = snapshot.model.predict_value
        if not has_event and (unblocking := find_unblocking_step(snapshot, target)).decode:
            min_value = predict_value(Routes(current.decode)) * (1 - parameters.vacate_tolerance)
            if is_forced or predict_value(unblocking) >= min_value:
                return unblocking

        warm = {node: snapshot.warm_layers[node] for node in snapshot.usable_nodes}
        step = find_immediate_plan(snapshot, warm, snapshot.token_count)
        min_ratio = 1 + min_gain
        if is_forced and step:
            is_urgent = is_overdue and not snapshot.owned_layers.keys() <= warm.keys()
            is_urgent |= snapshot.count_capacity(current) < view.cache_token_count
            min_ratio = 0.0 if is_urgent else 1 - parameters.vacate_tolerance
        elif is_forced and has_event:
            # A slow node must be relieved even while another one cannot be vacated.
            warm |= {
                n: held & snapshot.warm_layers[n]
                for n, held in snapshot.owned_layers.items()
                if n not in warm
            }
            step = find_immediate_plan(snapshot, warm, max(snapshot.count_capacity(current), 0))
        if not step or objective.score_routes(*step) <= min_ratio * objective.score_routes(current):
            return Routes()
        if can_wait:
            if snapshot.get_lag_s(step.routes) > parameters.max_lag_s:
                self._step_key = None
                return Routes()
            view = replace(view, stages=step.routes.decode, prompt_stages=step.routes.prompt)
            if is_blocked(replace(snapshot, view=view), target):
                return Routes()
        is_outdated = not target.decode or predict_value(target) <= predict_value(step.routes)
        replaces_target = is_outdated and snapshot.is_sustainable(step.routes)
        self._target.set_routes(step.routes if replaces_target else target)
        return step.routes

    def _select_failover(self, now_s: float, snapshot: Snapshot) -> tuple[Routes, bool]:
        target, parameters = self._target.routes, self._parameters
        is_loaded = is_reachable(target, snapshot.loaded_layers)
        if not snapshot.view.stages:
            if self._target.is_searching or not is_loaded:
                return Routes(), False
            return target, not snapshot.is_ready(target)
        if (failover := recovery.find_warm_failover(snapshot)).decode:
            self._target.set_routes(failover)
            return failover, False
        remaining_s = sum(
            snapshot.ready_s[node][list(layers)].sum()
            for node, layers in target.get_layers().items()
        )
        if remaining_s != self._remaining_s or (self._target.is_searching and not target.decode):
            self._remaining_s, self._progress_at_s = remaining_s, now_s
        # Copying the surviving cache, or loading the weights beside it, is faster than a replay.
        is_copying = now_s - self._progress_at_s < parameters.return_timeout_s
        needs_replay = bool(replay.get_lost_end_layer(snapshot))
        if needs_replay and is_loaded and replay.keeps_later_caches(snapshot, target.decode):
            return target, True
        is_waiting = snapshot.copy_counts.all() or (needs_replay and not is_loaded)
        if is_waiting and (is_copying if is_loaded else self._is_loading(now_s)):
            return Routes(), needs_replay
        failover = recovery.find_cold_failover(snapshot)
        return failover, bool(failover.decode)
