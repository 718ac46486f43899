"""Keeps the target plan and its standbys up to date, by searches that run in short slices."""

from __future__ import annotations

import logging
import math
from collections.abc import Callable, Generator

import numpy as np

from layerpool.planner.parameters import PlannerParameters
from layerpool.planner.plan_batch import Routes
from layerpool.planner.replay import ReplaySearch, needs_replay_plan
from layerpool.planner.search import TargetSearch
from layerpool.planner.snapshot import Snapshot
from layerpool.planner.standbys import Standbys, place_standbys

RECOVERY_STEP_FACTOR = 10  # on the search's steps while no commit can be delayed
SETTLED_INTERVAL_FACTOR = 4  # on the time between searches, long after the last change

logger = logging.getLogger(__name__)


StepRunner = Callable[[Callable[[], None]], bool]
"""Runs one step of a search and returns True, or returns False if the search has no time left."""


def run_step_without_limit(run_step: Callable[[], None]) -> bool:
    run_step()
    return True


class TargetTracker:
    """`routes` is the running plan if none is better, and empty while a forced search runs."""

    def __init__(self, parameters: PlannerParameters) -> None:
        self.routes = Routes()
        self.standbys: Standbys = {}
        self.cutover_at_s = -math.inf
        self._parameters = parameters
        self._generator = np.random.default_rng(0)
        self._snapshot: Snapshot | None = None  # the newest one
        self._search: Generator[None, None, None] | None = None
        self._search_key: object = None  # the inputs that the running or last search started from
        self._searched_at_s = -math.inf
        self._is_monotonic = False  # a search chose `routes` after the last event
        self._placement_key: object = None  # the inputs that decided `standbys`

    @property
    def is_searching(self) -> bool:
        return self._search is not None

    def set_routes(self, routes: Routes) -> None:
        """Abandon the running search. The next call of `update_search` starts another."""
        self.routes, self._search, self._search_key = routes, None, None

    def update_search(
        self, now_s: float, snapshot: Snapshot, min_gain: float, has_event: bool, is_settling: bool
    ) -> None:
        """Start a search if the pool has changed or one is due. `min_gain` may be infinite."""
        view, parameters, self._snapshot = snapshot.view, self._parameters, snapshot
        if not snapshot.is_sustainable(self.routes):
            self.routes = Routes() if snapshot.needs_change else snapshot.routes
        modes = (snapshot.needs_change, view.needs_recovery, view.is_rebalancing_enabled)
        key = (snapshot.routes, snapshot.slot_counts, snapshot.usable_nodes, modes)
        # The search is random, so it is repeated most often right after a change.
        interval_s = parameters.search_interval_s
        age_s = now_s - self.cutover_at_s
        if self.routes == snapshot.routes:
            max_factor = 1 if is_settling else SETTLED_INTERVAL_FACTOR
            interval_s = min(age_s / 2, interval_s * max_factor)
        is_due = not self.is_searching and now_s - self._searched_at_s > interval_s
        is_due &= bool(view.stages or not self.routes.decode)  # a first plan is not revised
        self._is_monotonic &= not (has_event or snapshot.needs_change)
        if has_event or key != self._search_key or is_due:
            self._search_key, self._searched_at_s = key, now_s
            self._search = self._run_search(now_s, snapshot, min_gain)

    def advance_search(self, needs_recovery: bool, try_run_step: StepRunner) -> bool:
        """Run a few steps, and return whether that changed the target or ended the search."""
        before = (self.routes, self.is_searching)
        step_count = self._parameters.search_steps_per_tick
        try:
            for _ in range(step_count * (RECOVERY_STEP_FACTOR if needs_recovery else 1)):
                if self._search is None or not try_run_step(self._search.__next__):
                    break
        except StopIteration:
            self._search = None
        except Exception:
            logger.exception("the search for a better plan failed; the running plan stays")
            self._search = None
        return before != (self.routes, self.is_searching)

    def _run_search(
        self, now_s: float, snapshot: Snapshot, min_gain: float
    ) -> Generator[None, None, None]:
        view, target = snapshot.view, snapshot.routes
        replay_plan = Routes()
        if needs_replay_plan(snapshot):
            replay_plan = yield from ReplaySearch(snapshot).find_plan(self.routes)
        if replay_plan.decode:
            target = replay_plan
        elif snapshot.needs_change or min_gain < math.inf:
            search = TargetSearch(snapshot, min_gain, self._generator)
            target = yield from search.find_target(self.routes, self._is_monotonic)
            self._is_monotonic = not snapshot.needs_change
        if target.decode and target not in (self.routes, snapshot.routes):
            logger.info("preparing the plan %s", target.describe())
        if view.stages:  # the first plan waits for its standbys, so that disks can be filled
            self.routes = target
        snapshot = self._snapshot or snapshot
        model = snapshot.model
        is_stable = now_s - self.cutover_at_s > self._parameters.repair_delay_s
        is_stable = (is_stable or not view.running_count) and target == snapshot.routes
        adds_copies = is_stable or not view.stages
        nodes = (snapshot.usable_nodes, snapshot.slot_counts, model.degraded_nodes)
        link_rates = [node.link_bytes_per_s for node in snapshot.view.nodes.values()]
        load = (model.load.stream_count, model.load.prompt_ratio)
        # Under load, only weights that are on the disk fill the spare memory.
        disk_layers = [n.disk_layers for n in snapshot.view.nodes.values() if view.running_count]
        key = (target, nodes, link_rates, load, adds_copies, disk_layers)
        if target.decode and key != self._placement_key:
            self.standbys = yield from place_standbys(snapshot, target, adds_copies)
            self._placement_key = key
        self.routes = target
