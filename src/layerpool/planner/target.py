"""The target plan, and the progress of its transfers."""

from __future__ import annotations

import math
from enum import Enum

import numpy as np

from layerpool.planner.cost_model import BoolArray, FloatArray, IntArray
from layerpool.planner.interface import Holdings, Routes
from layerpool.planner.parameters import PlannerParameters
from layerpool.planner.replicas import Standbys, create_standby_masks
from layerpool.planner.snapshot import Snapshot

MIN_PROGRESS_RATIO = 0.02  # of a layer's weights


class Mode(Enum):
    FIXED = "fixed"  # the running plan is valid, and rebalancing is off
    BALANCING = "balancing"  # the running plan is valid, and stays unless another gains enough
    EVACUATING = "evacuating"  # it runs, but uses a leaving node or lacks memory for the cache
    RECOVERING = "recovering"  # it cannot run


class Target:
    """Searches set `routes` and `standbys`. `record_snapshot` derives everything else."""

    def __init__(self, parameters: PlannerParameters) -> None:
        self.routes = Routes()  # the running plan if none is better; empty until one is found
        self.standbys: Standbys = []
        self.mode = Mode.RECOVERING
        self.is_outdated = False  # `routes` is older than the last event
        self.min_gain = 0.0  # by which another target must be better
        self.may_evict = False  # it takes memory from second copies
        self.is_exchanging = False  # the pipeline has stopped to resolve a deadlock
        self.now_s = 0.0
        self.changed_at_s = 0.0  # when the mode or the pool last changed
        self.abandoned_at_s = -math.inf  # when a target last made no progress
        self.revised_at_s = -math.inf  # when one target last replaced another
        self.replaced_at_s = -math.inf  # when a cutover last called for a new target
        self._parameters = parameters
        self._snapshot: Snapshot | None = None
        self._loses_cache = False  # neither the running plan nor the target has space for it
        self._missing_bytes = math.inf  # of the target and its second copies
        self._transferred_at_s = 0.0  # when that last fell, or the pool changed
        self._progress_at_s = 0.0  # the same, or when the target last had nothing to wait for
        self._blocked_since_s = math.inf  # since when an overdue move has waited only for memory
        self._leaving_since_s: dict[str, float] = {}
        self._stalled_names: set[str] = set()  # leaving nodes that wait for no better owner

    @property
    def snapshot(self) -> Snapshot:
        assert self._snapshot is not None
        return self._snapshot

    @property
    def plan(self) -> IntArray:
        return self.snapshot.model.encode_routes(self.routes)

    @property
    def is_running(self) -> bool:
        return self.routes == self.snapshot.view.routes

    @property
    def saves_cache(self) -> bool:
        """Whether it has space for the cache in use, and the running plan has not."""
        return self.snapshot.is_overfull and self.snapshot.can_hold_cache(self.plan)

    @property
    def is_stalled(self) -> bool:
        """Whether the transfers have made no progress for `return_timeout_s`."""
        return self.now_s - self._progress_at_s > self._parameters.return_timeout_s

    @property
    def is_deadlocked(self) -> bool:
        """Without a weight source, an exchange would release the only copy of some weights."""
        return self.is_blocked and self.snapshot.view.has_weight_source

    @property
    def is_blocked(self) -> bool:
        """Whether an overdue move has had no possible transfer for `stall_timeout_s`."""
        return self.now_s - self._blocked_since_s > self._parameters.stall_timeout_s

    @property
    def awaits_memory(self) -> bool:
        """Whether an overdue move has no possible transfer now."""
        return self._blocked_since_s < math.inf

    @property
    def lacks_standby_memory(self) -> bool:
        """Whether several layers have one copy in any case, so an eviction adds little risk."""
        if self.snapshot.standby_mode != "warm" or not self.standbys:
            return False
        is_exposed = np.asarray(self.snapshot.is_only_copy.any(axis=0))
        is_exposed[list(self.standbys[0])] = False
        return bool(is_exposed.sum() > self._parameters.max_exposure_count)

    @property
    def idle_s(self) -> float:
        """The time since a transfer last advanced, or since the pool changed."""
        return self.now_s - self._transferred_at_s

    @property
    def needs_stop(self) -> bool:
        """Full nodes exchange layers by releasing them first, so no stream may have cache."""
        return self.is_deadlocked and not self.snapshot.view.demand.used_token_count

    def record_holdings(self, holdings: Holdings, has_cutover: bool) -> None:
        """Update `is_deadlocked`. A transfer that has its memory is no deadlock, however slow."""
        snapshot, view = self.snapshot, self.snapshot.view
        is_blocked = self.is_move_overdue() and not (has_cutover or view.pinned_holdings)
        if is_blocked:
            held = [holdings[name] for name in snapshot.model.nodes]
            has_weights = snapshot.create_mask(
                [holding.layer for holding in node_holdings if holding.has_weights]
                for node_holdings in held
            )
            has_cache = snapshot.create_mask(
                [holding.layer for holding in node_holdings if holding.has_cache]
                for node_holdings in held
            )
            is_decode, is_prompt = snapshot.get_owner_masks(self.plan) & has_weights
            is_pending = is_decode & has_cache & ~(snapshot.is_loaded & snapshot.is_cached)
            is_pending &= ~snapshot.is_copy_cut
            is_blocked = not (is_pending | (is_prompt & ~snapshot.is_loaded)).any()
        if not is_blocked:
            self._blocked_since_s = math.inf
        elif not self.is_outdated:
            self._blocked_since_s = min(self._blocked_since_s, self.now_s)

    def record_snapshot(self, now_s: float, snapshot: Snapshot, has_event: bool) -> bool:
        """Return whether an event, a new mode or a new running plan calls for a new search."""
        self._update_exchange(now_s, snapshot)
        previous, self._snapshot, self.now_s = self._snapshot, snapshot, now_s
        self._leaving_since_s = {
            node.name: self._leaving_since_s.get(node.name, now_s)
            for node in snapshot.nodes
            if node.is_leaving
        }
        previous_mode, self.mode = self.mode, _get_mode(snapshot)
        if not self.routes.get_layers().keys() <= snapshot.view.nodes.keys():
            self.routes = Routes()
        loses_cache = snapshot.is_overfull and not self.saves_cache
        has_event |= loses_cache and not self._loses_cache
        self._loses_cache = loses_cache
        if has_changed := has_event or self.mode is not previous_mode:
            self.changed_at_s = self._progress_at_s = self._transferred_at_s = now_s
            self.is_outdated = True
        elif previous and self.mode is Mode.RECOVERING and self._has_lost_cache(previous):
            has_changed = self.is_outdated = True
        if previous and snapshot.token_count < previous.token_count / 2:
            has_changed = True  # more standbys fit
        self._record_progress()
        self._update_eviction()
        has_cutover = bool(previous and previous.view.routes != snapshot.view.routes)
        if has_cutover and (self.is_running or self.mode is not Mode.BALANCING):
            self.replaced_at_s, has_changed = now_s, True
        return has_changed

    def get_step_key(self) -> object:
        """Return a value that changes when a new step may be possible; None without a target."""
        snapshot = self.snapshot
        if self.is_running or self.mode not in (Mode.BALANCING, Mode.EVACUATING):
            return None
        is_decode, is_prompt = snapshot.get_owner_masks(self.plan) & snapshot.is_loaded
        is_ready = np.array([is_decode & snapshot.is_cached, is_prompt])
        is_ready &= ~snapshot.get_owner_masks(snapshot.plan)
        return is_ready.tobytes(), bool(snapshot.view.pinned_holdings)

    def _has_lost_cache(self, previous: Snapshot) -> bool:
        """Return whether a warm copy has gone, on which the search or the target may count.

        The nodes are the same. The target itself evicts the copies that it does not need.
        """
        snapshot = self.snapshot
        is_lost = (previous.is_cached > snapshot.is_cached).any(axis=0)
        is_kept = (snapshot.get_owner_masks(self.plan)[0] & snapshot.is_cached).any(axis=0)
        return bool((is_lost if self.is_outdated else is_lost & ~is_kept).any())

    def _update_exchange(self, now_s: float, snapshot: Snapshot) -> None:
        """Update `is_exchanging`.

        An exchange becomes an ordinary recovery if it loses a node, or makes no progress.
        """
        if self.is_exchanging:
            timeout_s = self._parameters.stall_timeout_s + 2 * snapshot.read_s.max()
            self.is_exchanging = bool(now_s - self._transferred_at_s < timeout_s)
        self.is_exchanging = (
            (self.is_exchanging or self.needs_stop)
            and snapshot.view.needs_recovery
            and snapshot.view.nodes.keys() >= self.snapshot.view.routes.get_layers().keys()
        )

    def _record_progress(self) -> None:
        snapshot, view = self.snapshot, self.snapshot.view
        is_decode, is_prompt = snapshot.get_owner_masks(self.plan)
        weight_bytes = snapshot.missing_weight_bytes + ~snapshot.is_loaded * snapshot.weight_bytes
        is_second = create_standby_masks(snapshot, self.standbys)[0] & (not view.needs_recovery)
        missing_bytes = weight_bytes[is_decode | is_prompt].sum()
        missing_bytes += snapshot.missing_cache_bytes[is_decode | is_second].sum()
        # The backlog of a cache that is not being copied grows, which is no progress.
        min_bytes = MIN_PROGRESS_RATIO * snapshot.weight_bytes.mean()
        has_progress = missing_bytes < self._missing_bytes - min_bytes
        if has_progress or missing_bytes > self._missing_bytes:
            self._missing_bytes = missing_bytes
        if has_progress or self.is_running or view.pinned_holdings:
            self._progress_at_s = self.now_s
        if has_progress:
            self._transferred_at_s = self.now_s
        self._stalled_names.intersection_update(self._leaving_since_s)
        if self.idle_s > self._parameters.stall_timeout_s:
            self._stalled_names.update(self._leaving_since_s)

    def _update_eviction(self) -> None:
        """Update `may_evict`.

        A target that waits for memory takes it from second copies, or is abandoned.
        """
        if self.is_running:
            self.may_evict = False
        elif self.mode is Mode.RECOVERING or self.is_move_overdue() or self._prevents_preemption():
            self.may_evict = True
        elif self.now_s - self._progress_at_s > self._parameters.stall_timeout_s:
            self._progress_at_s = self.now_s
            has_evicted = self.may_evict and self.mode is Mode.BALANCING
            self.may_evict = self.is_urgent() and not has_evicted
            if not self.may_evict:
                self.routes, self.abandoned_at_s = self.snapshot.view.routes, self.now_s
        else:
            self.may_evict = (self.may_evict and self.is_urgent()) or self.is_critical()
            if self.lacks_standby_memory:
                self.may_evict |= self.predict_gain() > self._parameters.urgent_copy_gain

    def _prevents_preemption(self) -> bool:
        snapshot = self.snapshot
        if not self.routes.decode or snapshot.running_capacity >= snapshot.required_capacity:
            return False
        return snapshot.count_capacity(self.plan) > snapshot.running_capacity

    def predict_gain(self) -> float:
        """Return the logarithm of the target's throughput over that of the running plan."""
        snapshot = self.snapshot
        if self.is_running or not (self.routes.decode and snapshot.prediction):
            return 0.0
        cycle_s = snapshot.model.predict_routes(self.routes).cycle_s
        return math.log(snapshot.prediction.cycle_s / cycle_s)

    def is_critical(self) -> bool:
        """Return whether the target's predicted gain exceeds `critical_gain`.

        Such a target goes before second copies, in memory and on the links.
        """
        return self.predict_gain() > self._parameters.critical_gain

    def is_urgent(self) -> bool:
        """Decode layers may leave a throttled node in several small steps, each of them urgent."""
        if self.mode is Mode.EVACUATING:
            return True
        if self.snapshot.has_impaired_owner:
            return self.predict_gain() > self._parameters.overlap_gain
        return self.predict_gain() > self._parameters.urgent_gain

    def is_move_overdue(self) -> bool:
        """Return whether the running plan must be replaced at any cost.

        That cost may be in throughput or in second copies.
        """
        return self.snapshot.is_plan_undersized or self.has_overdue_owner()

    def has_overdue_owner(self) -> bool:
        """Return whether a node that should have left owns layers that the others can hold."""
        snapshot = self.snapshot
        is_overdue = self.find_overdue_nodes() & ~snapshot.is_usable
        return self.mode is Mode.EVACUATING and bool(is_overdue[snapshot.plan].any())

    def find_overdue_nodes(self) -> BoolArray:
        is_stalled = [name in self._stalled_names for name in self.snapshot.model.nodes]
        return (self.get_leaving_ratios() > 1) | is_stalled

    def get_leaving_ratios(self) -> FloatArray:
        """Return the share of its timeout that each node has used; 0 unless it is leaving."""
        parameters = self._parameters
        return np.array(
            [
                (self.now_s - self._leaving_since_s.get(node.name, self.now_s))
                / (parameters.pause_timeout_s if node.is_paused else parameters.drain_timeout_s)
                for node in self.snapshot.nodes
            ]
        )


def _get_mode(snapshot: Snapshot) -> Mode:
    view = snapshot.view
    if view.needs_recovery:
        return Mode.RECOVERING
    min_count = min(snapshot.token_count, view.demand.desired_token_count)
    lacks_memory = snapshot.running_capacity < min_count or snapshot.is_plan_undersized
    if lacks_memory or not snapshot.is_usable[snapshot.plan].all():
        return Mode.EVACUATING
    return Mode.BALANCING if view.is_rebalancing_enabled else Mode.FIXED
