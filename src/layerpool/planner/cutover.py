"""Keeps a target plan, and decides when the running plan changes on the way to it.

The searches advance by a few steps in each tick, so that they delay no commit. Their results are
scored again on the newest snapshot before they are used.
"""

from __future__ import annotations

import logging
import math
from collections.abc import Callable, Generator
from dataclasses import replace
from enum import Enum

import numpy as np

from layerpool.planner.cost_model import BoolArray, FloatArray, IntArray
from layerpool.planner.holdings import Claim, claim_plan, claim_replicas, fit_claims, rank_moves
from layerpool.planner.interface import Holdings, Routes
from layerpool.planner.parameters import PlannerParameters
from layerpool.planner.replicas import Standbys, create_standby_masks, place_replicas
from layerpool.planner.score import (
    OVERDUE_PRICE,
    RECOVERY_OVERDUE_PRICE,
    VIOLATION_PRICE,
    PlanScorer,
    Reservation,
)
from layerpool.planner.search import Candidate, search_plan
from layerpool.planner.snapshot import Snapshot
from layerpool.planner.starts import apply_ready_moves, create_balanced_plans, repair_plan

URGENT_STEP_FACTOR = 10  # on the steps of a tick, while streams wait for the search
FIRST_PLAN_STEP_FACTOR = 4  # on the steps of a search
ENROLLMENT_INTERVAL_S = 5.0  # after a revision of the first plan, its standbys wait this long
IDLE_HORIZON_S = 3600.0  # while no request waits for the transfers

StepRunner = Callable[[Callable[[], None]], bool]
"""Runs one step of a search and returns True, or returns False if the search has no time left."""

logger = logging.getLogger(__name__)


def run_step_without_limit(run_step: Callable[[], None]) -> bool:
    run_step()
    return True


class Mode(Enum):
    FIXED = "fixed"  # the running plan is valid, and rebalancing is off
    BALANCING = "balancing"  # the running plan is valid, and stays unless another gains enough
    VACATING = "vacating"  # it runs, but uses a leaving node or lacks memory for the cache
    RECOVERING = "recovering"  # it cannot run


class CutoverPolicy:
    def __init__(self, parameters: PlannerParameters) -> None:
        self.target = Routes()  # the running plan if none is better; empty until one is found
        self.mode = Mode.RECOVERING
        self._parameters = parameters
        self._generator = np.random.default_rng(0)
        self._standbys: Standbys = []
        self._step = Routes()  # the best plan without transfers that the last search found
        self._search: Generator[None, None, None] | None = None
        self._search_count = 0
        self._has_new_event = False  # the target is older than the last event
        self._snapshot: Snapshot | None = None
        self._now_s = self._min_gain = 0.0
        self._changed_at_s = 0.0  # when the mode or the pool last changed
        self._leaving_since_s: dict[str, float] = {}
        self._stalled_names: set[str] = set()  # leaving nodes that wait for no better owner
        self._transferred_at_s = 0.0  # when a transfer last advanced, or the pool changed
        self._missing_bytes = math.inf  # of the target and its second copies
        self._progress_at_s = 0.0  # when that last fell
        self._may_evict = False  # the target takes memory from second copies
        self._abandoned_at_s = -math.inf  # when a target last made no progress
        self._revised_at_s = -math.inf  # when one target last replaced another

    @property
    def is_searching(self) -> bool:
        return self._search is not None

    @property
    def snapshot(self) -> Snapshot:
        assert self._snapshot is not None
        return self._snapshot

    def set_snapshot(
        self, now_s: float, snapshot: Snapshot, min_gain: float, has_event: bool
    ) -> None:
        """An event, or a change of the mode or the running plan, restarts the search."""
        previous, self._snapshot = self._snapshot, snapshot
        self._now_s, self._min_gain = now_s, min_gain
        self._leaving_since_s = {
            node.name: self._leaving_since_s.get(node.name, now_s)
            for node in snapshot.nodes
            if node.is_leaving
        }
        previous_mode, self.mode = self.mode, _get_mode(snapshot)
        if has_event or self.mode is not previous_mode:
            self._changed_at_s = self._progress_at_s = self._transferred_at_s = now_s
            self._step, self._has_new_event = Routes(), True
            self.start_search()
        elif previous and previous.view.routes != snapshot.view.routes:
            self.start_search()
        if not self.target.get_layers().keys() <= snapshot.view.nodes.keys():
            self.target = Routes()
        self._record_progress()

    def _record_progress(self) -> None:
        """A target that waits for memory takes it from second copies, or is given up."""
        snapshot, view = self.snapshot, self.snapshot.view
        is_decode, is_prompt = snapshot.get_owner_masks(snapshot.model.encode_routes(self.target))
        missing_bytes = (
            snapshot.missing_weight_bytes + ~snapshot.is_loaded * snapshot.weight_bytes
        )[is_decode | is_prompt].sum()
        is_second = create_standby_masks(snapshot, self._standbys)[0] & (not view.needs_recovery)
        missing_bytes += snapshot.missing_cache_bytes[is_decode | is_second].sum()
        # The backlog of a cache that is not being copied grows, which is no progress.
        has_progress = missing_bytes < self._missing_bytes - snapshot.weight_bytes.mean() / 50
        if has_progress or self.target == view.routes or view.pinned_holdings:
            self._progress_at_s = self._now_s
        if has_progress:
            self._transferred_at_s = self._now_s
        self._stalled_names.intersection_update(self._leaving_since_s)
        if self._now_s - self._transferred_at_s > 3 * self._parameters.return_timeout_s:
            self._stalled_names.update(self._leaving_since_s)
        if has_progress or missing_bytes > self._missing_bytes:
            self._missing_bytes = missing_bytes
        if self.target == view.routes:
            self._may_evict = False
        elif view.needs_recovery or self.has_overdue_owner():
            self._may_evict = True
        elif self._now_s - self._progress_at_s > 3 * self._parameters.return_timeout_s:
            self._progress_at_s = self._now_s
            is_futile = self._may_evict and self.mode is Mode.BALANCING
            self._may_evict = self._is_target_urgent() and not is_futile
            if not self._may_evict:
                self.target, self._abandoned_at_s = view.routes, self._now_s
        else:
            self._may_evict &= self._is_target_urgent()
            self._may_evict |= self._is_target_critical()

    def start_search(self) -> None:
        self._search = self._run_searches()

    def advance_search(self, try_run_step: StepRunner) -> bool:
        """Run a few steps, and return whether that has produced a result."""
        before = (self.target, self._step, self.is_searching)
        is_urgent = self.mode is Mode.RECOVERING or self._has_new_event
        step_count = self._parameters.search_steps_per_tick * (
            URGENT_STEP_FACTOR if is_urgent else 1
        )
        try:
            for _ in range(step_count):
                if self._search is None or not try_run_step(self._search.__next__):
                    break
                if before[:2] != (self.target, self._step):
                    break
        except StopIteration:
            self._search = None
        except Exception:
            logger.exception("the search for a better plan failed; the running plan stays")
            self._search = None
        return before != (self.target, self._step, self.is_searching)

    def select_cutover(self) -> Routes:
        """Return the plan to run now, or an empty one."""
        snapshot, step, self._step = self.snapshot, self._step, Routes()
        running = snapshot.view.routes
        if self.mode is Mode.RECOVERING:
            return self._select_failover()
        plan = snapshot.model.encode_routes(self.target)
        is_left = snapshot.is_usable[plan].all() and not snapshot.is_usable[snapshot.plan].all()
        if is_left and snapshot.is_ready(plan) and not self._has_new_event:
            return self.target  # no better owner is to be expected
        scorer = self._create_step_scorer()
        running_score = scorer.score_routes(running)
        # A cutover that has not settled still holds the memory of the layers that it moved.
        min_gain = self._parameters.overlap_gain if snapshot.view.pinned_holdings else 0.0
        for routes, margin in ((self.target, min_gain), (step, max(min_gain, self._min_gain))):
            is_valid = routes != running and snapshot.is_ready(snapshot.model.encode_routes(routes))
            if is_valid and scorer.score_routes(routes) > running_score + margin:
                return routes
        return Routes()

    def select_holdings(self, cutover: Routes) -> Holdings:
        snapshot, view, model = self.snapshot, self.snapshot.view, self.snapshot.model
        target_plan = model.encode_routes(self.target)
        running = claim_plan(snapshot, snapshot.plan, is_urgent=True, is_required=True)
        pins = [view.pinned_holdings.get(name, ()) for name in model.nodes]
        claims = [
            claim_plan(snapshot, model.encode_routes(cutover), is_urgent=True, is_required=True),
            Claim(
                snapshot.create_mask([h.layer for h in held] for held in pins),
                snapshot.create_mask([h.layer for h in held if h.has_cache] for held in pins),
                is_urgent=True,
                is_required=True,
            ),
        ]
        if self.mode is not Mode.RECOVERING:
            is_urgent = self._is_target_urgent()
            target = claim_plan(snapshot, target_plan, is_urgent, is_required=False)
            target = replace(target, ranks=rank_moves(snapshot, target_plan))
            claims.append(running)
        else:
            # The lost owners may return, so a replay does not evict anything at first.
            is_waiting = not self.target.decode or (
                not snapshot.is_cached[target_plan[0], np.arange(target_plan.shape[1])].all()
                and self._now_s - self._changed_at_s < self._parameters.return_timeout_s
            )
            target = claim_plan(snapshot, target_plan, is_urgent=True, is_required=not is_waiting)
            kept = Claim(running.has_weights & snapshot.is_loaded, running.has_cache, True)
            is_only_copy = snapshot.is_cached & (snapshot.is_cached.sum(axis=0) == 1)
            only_copies = Claim(np.zeros_like(is_only_copy), is_only_copy, is_urgent=True)
            claims += [only_copies, kept] if is_waiting else [target, only_copies, kept]
        if not view.stages and self._now_s - self._revised_at_s < ENROLLMENT_INTERVAL_S:
            return fit_claims(snapshot, claims)  # the next node would move the standbys again
        is_moving = self.is_searching or self.target != view.routes
        max_ratio = self._parameters.drain_copy_timeout_s / self._parameters.drain_timeout_s
        is_held = self._get_leaving_ratios() <= max_ratio
        is_held &= [not node.is_paused for node in snapshot.nodes]
        # A prompt layer can stay on its decode owner, which costs less than a missing second copy.
        is_evicting = target.has_cache if self.mode is Mode.BALANCING else target.has_weights
        claims += claim_replicas(
            snapshot,
            target,
            self._standbys,
            is_held,
            is_moving,
            is_evicting & self._may_evict,
            is_repair_urgent=not self._is_target_critical(),
        )
        return fit_claims(snapshot, claims)

    def _select_failover(self) -> Routes:
        """Copying a cache that survives is faster than a replay, for as long as it advances."""
        snapshot, running = self.snapshot, self.snapshot.view.routes
        if (
            snapshot.is_ready(snapshot.plan)
            and snapshot.count_capacity() >= snapshot.view.cache_token_count
        ):
            self.target = running
            return running
        plan = snapshot.model.encode_routes(self.target)
        if not snapshot.is_ready(plan, needs_cache=False) or (
            self.is_searching and not running.decode
        ):
            return Routes()
        is_copying = (
            self._create_target_scorer().ready_s[0, plan[0], np.arange(plan.shape[1])].any()
        )
        is_stalled = self._now_s - self._progress_at_s > self._parameters.return_timeout_s
        return self.target if is_stalled or not is_copying else Routes()

    def _get_gain(self) -> float:
        """Return the share of throughput that the target adds to the running plan."""
        snapshot = self.snapshot
        if not (self.target.decode and snapshot.prediction):
            return 0.0
        cycle_s = snapshot.model.predict_routes(self.target).cycle_s
        return math.log(snapshot.prediction.cycle_s / cycle_s)

    def _is_target_critical(self) -> bool:
        """Such a target goes before second copies, in memory and on the links."""
        return self._get_gain() > self._parameters.critical_gain

    def _is_target_urgent(self) -> bool:
        """Decode layers may leave a throttled node in several small steps, each of them urgent."""
        if self.mode is Mode.VACATING:
            return True
        if self.snapshot.has_throttled_owner:
            return self._get_gain() > self._parameters.overlap_gain
        return self._get_gain() > self._parameters.urgent_gain

    def has_overdue_owner(self) -> bool:
        """Whether a node that should have left owns layers, although the others can hold them."""
        snapshot = self.snapshot
        is_overdue = self._find_overdue_nodes() & ~snapshot.is_usable
        return self.mode is Mode.VACATING and bool(is_overdue[snapshot.plan].any())

    def _find_overdue_nodes(self) -> BoolArray:
        is_stalled = [name in self._stalled_names for name in self.snapshot.model.nodes]
        return (self._get_leaving_ratios() > 1) | is_stalled

    def _get_leaving_ratios(self) -> FloatArray:
        """Return the share of its timeout that each node has used; 0 unless it is leaving."""
        parameters = self._parameters
        return np.array(
            [
                (self._now_s - self._leaving_since_s.get(node.name, self._now_s))
                / (parameters.pause_timeout_s if node.is_paused else parameters.drain_timeout_s)
                for node in self.snapshot.nodes
            ]
        )

    # Scorers.

    def _get_leaving_prices(self, initial_price: float | FloatArray) -> FloatArray:
        overdue_price = RECOVERY_OVERDUE_PRICE if self.mode is Mode.RECOVERING else OVERDUE_PRICE
        prices = np.where(self._find_overdue_nodes(), overdue_price, initial_price)
        return prices * ~self.snapshot.is_usable

    def _create_step_scorer(self) -> PlanScorer:
        """A step may cost some throughput if it frees memory that the target waits for."""
        snapshot, parameters = self.snapshot, self._parameters
        reservations = []
        if self.target.decode and not self._has_new_event:
            target = claim_plan(snapshot, snapshot.model.encode_routes(self.target), False, False)
            has_cache = target.has_cache | snapshot.select_second_copies(0.5 * target.has_cache)
            is_stalled = self._now_s - self._progress_at_s > parameters.return_timeout_s
            price = parameters.leaving_price if is_stalled else parameters.relocation_price
            if self.has_overdue_owner():
                price, has_cache = OVERDUE_PRICE / 10, target.has_cache
            sizes = snapshot.get_replica_bytes(target.has_weights, has_cache)
            reservations.append(Reservation(sizes, max(price, self._get_gain() / 10)))
        # A leaving node's layers do not go to their standbys while better owners may become ready.
        prices = parameters.min_gain * self._get_leaving_ratios() ** 3
        return PlanScorer(snapshot, 0.0, reservations, self._get_leaving_prices(prices))

    def _create_target_scorer(self) -> PlanScorer:
        snapshot, view, parameters = self.snapshot, self.snapshot.view, self._parameters
        is_decode, is_prompt = snapshot.get_owner_masks(snapshot.plan)
        has_copy = is_decode | snapshot.select_second_copies()
        horizon_s = parameters.horizon_s
        if self.mode is Mode.RECOVERING:
            is_only_copy = snapshot.is_cached & (snapshot.is_cached.sum(axis=0) == 1)
            reservations = [
                Reservation(is_only_copy * snapshot.cache_bytes, parameters.leaving_price)
            ]
            horizon_s = parameters.recovery_horizon_s
        else:
            # Decode layers cannot leave before the cutover. Second copies and prompt layers can.
            is_blocked = self._now_s - self._abandoned_at_s < parameters.settling_s
            relocation_price = (
                parameters.leaving_price if is_blocked else parameters.copy_relocation_price
            )
            # An overdue drain may need a chain of moves, each into the memory that the last freed.
            chain_price = OVERDUE_PRICE / 10 if self.has_overdue_owner() else VIOLATION_PRICE
            reservations = [
                Reservation(snapshot.get_replica_bytes(has_weights, has_cache), price)
                for has_weights, has_cache, price in (
                    (is_decode, is_decode, chain_price),
                    (is_decode, has_copy, relocation_price),
                    (is_decode | is_prompt, has_copy, parameters.relocation_price),
                )
            ]
        is_replay = snapshot.model.layer_factors[1, -1] < snapshot.model.layer_factors[0, -1]
        if (
            is_replay
            or self.mode is Mode.VACATING
            or snapshot.lost_end_layer
            or snapshot.has_throttled_owner
        ):
            horizon_s = parameters.slowdown_horizon_s
        if not view.stages or not (view.running_count or view.needs_recovery):
            horizon_s = IDLE_HORIZON_S
        leaving_prices = self._get_leaving_prices(parameters.leaving_price)
        return PlanScorer(snapshot, horizon_s, reservations, leaving_prices)

    # Searches.

    def _run_searches(self) -> Generator[None, None, None]:
        """Search for a step, then for the target, and place the target's standbys."""
        self._search_count += 1
        if self.mode in (Mode.BALANCING, Mode.VACATING) and (
            self._has_new_event or self.target != self.snapshot.view.routes
        ):
            yield from self._search_step()
        self._has_new_event &= self.mode is Mode.RECOVERING
        if self.mode is Mode.FIXED:
            self.target = self.snapshot.view.routes
        elif self.snapshot.view.stages or self._has_new_event or not self.target.decode:
            yield from self._search_target()  # a first plan is revised only after an event
        self._has_new_event = False
        if self.target.decode:
            self._standbys = yield from place_replicas(self.snapshot, self.target, self._standbys)

    def _search_step(self) -> Generator[None, None, None]:
        snapshot, scorer = self.snapshot, self._create_step_scorer()
        ready_plan = apply_ready_moves(snapshot, snapshot.model.encode_routes(self.target))
        starts = [snapshot.plan, ready_plan, np.array([ready_plan[0], snapshot.plan[1]])]
        self._step = (yield from self._search_routes(scorer, starts, 0.5)).routes
        yield

    def _search_target(self) -> Generator[None, None, None]:
        snapshot, scorer = self.snapshot, self._create_target_scorer()
        running, model = snapshot.view.routes, snapshot.model
        starts = [model.encode_routes(routes) for routes in (running, self.target) if routes.decode]
        starts = [repair_plan(scorer, plan) for plan in starts]
        step_factor = 1.0 if running.decode else FIRST_PLAN_STEP_FACTOR
        balanced_plans = create_balanced_plans(snapshot, snapshot.standby_mode == "warm")
        if self.mode is Mode.RECOVERING and not snapshot.lost_end_layer and starts:
            step_factor = 0.3
        elif self._search_count % 3 == 0 and not snapshot.has_throttled_owner:
            starts = []  # a distant plan starts with a lower score, and would never be drawn
        found = yield from self._search_routes(scorer, starts + balanced_plans, step_factor)

        # An incumbent stays unless it is clearly worse, so that its transfers are not in vain.
        scorer, target = self._create_target_scorer(), self.target
        min_gain = 0.0 if self.mode is Mode.RECOVERING and running.decode else self._min_gain
        running_score = scorer.score_routes(running)
        candidates = [
            (scorer.score_routes(target) + min_gain / 2, target),
            (running_score + min_gain * (target == running or not target.decode), running),
            (scorer.score_routes(found.routes), found.routes),
        ]
        if target != running and candidates[0][0] - min_gain / 2 < running_score:
            candidates[:2] = [(running_score + min_gain, running)]
        score, routes = max(candidates, key=lambda candidate: candidate[0])
        self.target = routes if score > -math.inf else Routes()
        if self.target not in (target, running):
            logger.info("preparing the plan %s", self.target.describe())
            self._revised_at_s = self._now_s if target.decode else -math.inf
        yield

    def _search_routes(
        self, scorer: PlanScorer, starts: list[IntArray], step_factor: float
    ) -> Generator[None, None, Candidate]:
        """Search with and without a prompt route; the running plan's kind gets more steps."""
        snapshot = scorer.snapshot
        step_count = step_factor * self._parameters.search_steps_per_node * len(snapshot.nodes)
        is_preferred = bool(snapshot.view.prompt_stages) or not snapshot.view.stages
        candidates = []
        for has_prompt_route in (False, True)[: 1 + (snapshot.standby_mode == "warm")]:
            count = int(step_count if has_prompt_route or not is_preferred else step_count / 6) + 2
            search = search_plan(scorer, starts, has_prompt_route, count, self._generator)
            candidates.append((yield from search))
        return max(candidates, key=lambda candidate: candidate.score)


def _get_mode(snapshot: Snapshot) -> Mode:
    view = snapshot.view
    if view.needs_recovery:
        return Mode.RECOVERING
    min_count = min(snapshot.token_count, view.desired_cache_token_count)
    if not snapshot.is_usable[snapshot.plan].all() or snapshot.count_capacity() < min_count:
        return Mode.VACATING
    return Mode.BALANCING if view.is_rebalancing_enabled else Mode.FIXED
