"""Searches for a step, for the target and for its standbys.

The searches advance by a few steps in each tick, so that they delay no commit. Their results are
scored again on the newest snapshot before they are used.
"""

from __future__ import annotations

import logging
import math
from collections.abc import Callable, Generator

import numpy as np

from layerpool.planner.cost_model import IntArray
from layerpool.planner.interface import Routes
from layerpool.planner.objectives import create_step_scorer, create_target_scorer
from layerpool.planner.parameters import PlannerParameters
from layerpool.planner.replicas import place_replicas
from layerpool.planner.score import PlanScorer
from layerpool.planner.search import Candidate, search_plan
from layerpool.planner.starts import (
    apply_ready_moves,
    create_balanced_plans,
    evacuate_slow_nodes,
    repair_plan,
    spread_prompt_layers,
)
from layerpool.planner.target import Mode, Target

MIN_MOVING_INTERVAL_S = 8.0  # between two searches for a target, while one is pending
MAX_SEARCH_INTERVAL_S = 30.0  # reached long after the last change
URGENT_STEP_FACTOR = 10  # on the steps of a tick, while streams wait for the search
# On the steps of a search, as compared with one for a target.
FIRST_PLAN_STEP_FACTOR = 4.0
STEP_FACTOR = 1.0  # a part of the target may gain only with a chain of further moves
FIRST_STEP_FACTOR = 0.5  # right after an event, when the target's search waits for it
FAILOVER_STEP_FACTOR = 0.3
QUICK_STEP_FACTOR = 0.03  # before that after a slowdown, so that it fits into one tick

StepRunner = Callable[[Callable[[], None]], bool]
"""Runs one step of a search and returns True, or returns False if the search has no time left."""

logger = logging.getLogger(__name__)


def run_step_without_limit(run_step: Callable[[], None]) -> bool:
    run_step()
    return True


class Replanner:
    def __init__(self, target: Target, parameters: PlannerParameters) -> None:
        self.step = Routes()  # the best plan without transfers that the last search found
        self._target = target
        self._parameters = parameters
        self._generator = np.random.default_rng(0)
        self._search: Generator[None, None, None] | None = None
        self._search_count = 0
        self._searched_at_s = -math.inf  # when the last search for a target ended
        self._step_key: object = None  # of the last search for a step

    @property
    def is_searching(self) -> bool:
        return self._search is not None

    def schedule_search(self, has_changed: bool, event_at_s: float) -> None:
        """Start a search for a target or for a step, if one is due.

        The search for a target is random, so it is repeated, most often right after a change.

        The end of a transfer starts only a search for a step, which uses that transfer at once.
        """
        target, step_key = self._target, self._target.get_step_key()
        interval_s = 1 + (target.now_s - max(target.replaced_at_s, event_at_s)) / 2
        if target.is_move_overdue() or target.is_stalled:
            interval_s = 1.0
        elif not target.is_running:
            interval_s = max(interval_s, MIN_MOVING_INTERVAL_S)
        is_due = target.now_s - self._searched_at_s > min(interval_s, MAX_SEARCH_INTERVAL_S)
        has_step = step_key not in (None, self._step_key)
        if has_changed or (is_due and not (self.is_searching or has_step)):
            self.start_search()
        elif has_step and not self.is_searching:
            self.step, self._search = Routes(), self._search_step(STEP_FACTOR)
            self._step_key = step_key

    def start_search(self) -> None:
        self.step, self._search, self._step_key = Routes(), self._run_searches(), None
        self._searched_at_s = self._target.now_s
        if self._target.is_outdated and self._target.snapshot.is_overfull:
            self._move_excess_to_standbys()

    def _move_excess_to_standbys(self) -> None:
        """Select a target without a search, which may outlast the worker's time to its eviction.

        If it keeps the cache and needs no copy of it, only its standbys are still searched for.
        """
        target, snapshot = self._target, self._target.snapshot
        scorer = create_target_scorer(target)
        plan = repair_plan(scorer, repair_plan(scorer, snapshot.plan))  # receivers shed prompts
        self._update_target(snapshot.model.decode_plan(plan, bool(snapshot.view.prompt_stages)))
        is_decode = snapshot.get_owner_masks(target.plan)[0]
        if target.saves_cache and snapshot.is_cached[is_decode].all():
            target.is_outdated, self._search = False, self._search_standbys()

    def advance_search(self, try_run_step: StepRunner) -> bool:
        """Run a few steps, and return whether that has produced a result."""
        target, step_count = self._target, self._parameters.search_steps_per_tick
        before = (target.routes, self.step, self.is_searching)
        if target.mode is Mode.RECOVERING or target.is_outdated:
            step_count *= URGENT_STEP_FACTOR
        try:
            for _ in range(step_count):
                if not (self.is_searching and try_run_step(self._run_step)):
                    break
                if before[:2] != (target.routes, self.step):
                    break
        except Exception:
            logger.exception("the search for a better plan failed; the running plan stays")
            self._search = None
        return before != (target.routes, self.step, self.is_searching)

    def _run_step(self) -> None:
        assert self._search is not None
        try:
            next(self._search)
        except StopIteration:
            self._search = None

    def _run_searches(self) -> Generator[None, None, None]:
        target = self._target
        self._search_count += 1
        # A target that decides whether cache is discarded stays outdated until its search ends.
        if target.mode is not Mode.RECOVERING and not target.snapshot.is_overfull:
            if target.mode is not Mode.FIXED and target.is_outdated:
                if target.snapshot.has_impaired_owner:
                    yield from self._search_step(QUICK_STEP_FACTOR)
                yield from self._search_step(FIRST_STEP_FACTOR)
            target.is_outdated = False
        if target.mode is Mode.FIXED:
            target.routes = target.snapshot.view.routes
        elif target.snapshot.view.stages or target.is_outdated or not target.routes.decode:
            yield from self._search_target()  # a first plan is revised only after an event
        target.is_outdated = False
        yield from self._search_standbys()

    def _search_standbys(self) -> Generator[None, None, None]:
        target = self._target
        if target.routes.decode:
            placement = place_replicas(target.snapshot, target.routes, target.standbys)
            target.standbys = yield from placement
        self._searched_at_s = target.now_s

    def _search_step(self, step_factor: float) -> Generator[None, None, None]:
        snapshot, scorer = self._target.snapshot, create_step_scorer(self._target)
        ready_plan = apply_ready_moves(snapshot, self._target.plan)
        starts = [snapshot.plan, ready_plan, np.array([ready_plan[0], snapshot.plan[1]])]
        starts.append(evacuate_slow_nodes(snapshot))
        self.step = (yield from self._search_routes(scorer, starts, step_factor)).routes
        yield

    def _search_target(self) -> Generator[None, None, None]:
        target = self._target
        snapshot, scorer = target.snapshot, create_target_scorer(target)
        starts = [
            repair_plan(scorer, snapshot.model.encode_routes(routes))
            for routes in (snapshot.view.routes, target.routes)
            if routes.decode
        ]
        if snapshot.prediction and snapshot.view.prompt_stages:
            starts += spread_prompt_layers(snapshot, starts[-1])
        step_factor = 1.0 if snapshot.view.stages else FIRST_PLAN_STEP_FACTOR
        balanced_plans = create_balanced_plans(snapshot)
        if target.mode is Mode.RECOVERING and not snapshot.lost_end_layer and starts:
            step_factor = FAILOVER_STEP_FACTOR
        elif self._search_count % 3 == 0 and not (
            snapshot.has_throttled_owner or snapshot.is_overfull
        ):
            # A distant plan starts with a lower score, and would never be drawn.
            starts, balanced_plans = [], self._draw_plans(balanced_plans)
        found = yield from self._search_routes(scorer, starts + balanced_plans, step_factor)
        self._update_target(found.routes)
        yield

    def _draw_plans(self, plans: list[IntArray]) -> list[IntArray]:
        """Return half of `plans`, since the best start does not always lead to the best plan."""
        return [
            plans[index] for index in self._generator.permutation(len(plans))[: len(plans) // 2 + 1]
        ]

    def _update_target(self, found: Routes) -> None:
        """Select the target among `found`, the incumbent and the running routes.

        An incumbent stays unless it is clearly worse, so that its transfers are not wasted.
        """
        target, scorer = self._target, create_target_scorer(self._target)
        running, incumbent = target.snapshot.view.routes, target.routes
        min_gain = 0.0 if target.mode is Mode.RECOVERING and running.decode else target.min_gain
        if target.snapshot.is_overfull:  # no score counts the reads that the incumbent has begun
            min_gain = self._parameters.critical_gain
        running_score, incumbent_score = map(scorer.score_routes, (running, incumbent))
        kept = (incumbent_score + min_gain, incumbent)
        if incumbent == running or incumbent_score < running_score:
            kept = (running_score + min_gain, running)
        score, routes = max(kept, (scorer.score_routes(found), found), key=lambda pair: pair[0])
        target.routes = routes if score > -math.inf else Routes()
        if target.routes not in (incumbent, running):
            logger.info("preparing the plan %s", target.routes.describe())
            target.revised_at_s = target.now_s if incumbent.decode else -math.inf

    def _search_routes(
        self, scorer: PlanScorer, starts: list[IntArray], step_factor: float
    ) -> Generator[None, None, Candidate]:
        """Search with and without a prompt route; the latter briefly if one is preferred."""
        snapshot = scorer.snapshot
        step_count = step_factor * self._parameters.search_steps_per_node * len(snapshot.nodes)
        prefers_prompt_route = bool(snapshot.view.prompt_stages) or not snapshot.view.stages
        candidates = []
        route_counts = [1, 2]
        if snapshot.has_throttled_owner and snapshot.view.prompt_stages:
            route_counts = [2]  # the chunks of a dropped route would stay on the throttled node
        for route_count in route_counts:
            has_prompt_route = route_count == 2
            is_brief = prefers_prompt_route and not has_prompt_route
            count = int(step_count / 6 if is_brief else step_count) + 2
            search = search_plan(scorer, starts, has_prompt_route, count, self._generator)
            candidates.append((yield from search))
        return max(candidates, key=lambda candidate: candidate.score)
