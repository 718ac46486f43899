"""Limits the time that all pipelines of a coordinator spend on ticks and searches on its loop.

That loop also renews the lease, commits tokens and serves the clients. The searches get what those
leave of `MAX_LOOP_UTILIZATION`, or of `BURST_LOOP_UTILIZATION` after a quieter time, so that the
first searches after a fault are fast. See journal/coordinator-load.md.
"""

from __future__ import annotations

import math
from collections.abc import Callable

from layerpool.environment import get_thread_time_s, get_time_s, time_search_step
from layerpool.leader.pipeline import TICK_INTERVAL_S

MAX_LOOP_UTILIZATION = 0.55
BURST_LOOP_UTILIZATION = 0.75
MAX_BURST_S = 3.0  # of the loop's time above `MAX_LOOP_UTILIZATION`
MIN_SEARCH_SHARE = 0.1  # a saturated coordinator's pipelines must still recover and rebalance
MAX_SLICE_S = 0.03  # of one tick; a step's excess is subtracted from later ticks' credit
MAX_TICK_DELAY_S = 0.05  # beyond it, the loop is saturated or its process is short of CPU time
MAX_TICKS_PER_S = 15.0  # of all running pipelines together; a tick takes about 4 ms
MAX_TICK_INTERVAL_S = 0.25  # half of the planner's interval between evaluations
MEASUREMENT_INTERVAL_S = 0.5
RECOVERY_WEIGHT = 4.0  # of a pipeline that serves nothing until its search ends


class SearchBudget:
    def __init__(self) -> None:
        self.weights: dict[SearchAccount, float] = {}  # 0 for a pipeline that does not search
        self.search_s = 0.0  # since the last measurement
        self._share = MIN_SEARCH_SHARE
        self._burst_s = MAX_BURST_S  # what is left of it; negative after an excess
        self._measured_s = get_time_s()
        self._thread_s = get_thread_time_s()

    def compute_share(self, account: SearchAccount, is_late: bool) -> float:
        """Return the share of the time that `account` may search."""
        if (elapsed_s := get_time_s() - self._measured_s) >= MEASUREMENT_INTERVAL_S:
            thread_s = get_thread_time_s()
            busy_s = thread_s - self._thread_s
            burst_s = self._burst_s + MAX_LOOP_UTILIZATION * elapsed_s - busy_s
            self._burst_s = min(max(burst_s, -MEASUREMENT_INTERVAL_S), MAX_BURST_S)
            limit = min(MAX_LOOP_UTILIZATION + self._burst_s / elapsed_s, BURST_LOOP_UTILIZATION)
            utilization = max(busy_s - self.search_s, 0.0) / elapsed_s
            self._share = max(limit - utilization, MIN_SEARCH_SHARE)
            self._measured_s += elapsed_s
            self._thread_s, self.search_s = thread_s, 0.0
        weight = self.weights.get(account, 0.0)
        ratio = weight / sum(self.weights.values()) if weight else 1.0
        return ratio * (MIN_SEARCH_SHARE if is_late else self._share)


class SearchAccount:
    """One pipeline's token bucket of search time."""

    def __init__(self, budget: SearchBudget) -> None:
        self.cell_count = 0  # the pipeline's nodes times its layers
        self._budget = budget
        self._credit_s = 0.0
        self._refilled_s = -math.inf

    def get_tick_interval_s(self, is_running: bool) -> float:
        """Return the interval between a pipeline's ticks.

        Tokens wait for no tick of a running pipeline, so those share `MAX_TICKS_PER_S`.
        """
        interval_s = len(self._budget.weights) / MAX_TICKS_PER_S if is_running else 0.0
        return min(max(interval_s, TICK_INTERVAL_S), MAX_TICK_INTERVAL_S)

    def add_credit(self, tick_delay_s: float, is_searching: bool, is_recovering: bool) -> None:
        """Call this before each tick."""
        now_s, budget = get_time_s(), self._budget
        budget.weights[self] = is_searching * (RECOVERY_WEIGHT if is_recovering else 1.0)
        share = budget.compute_share(self, tick_delay_s > MAX_TICK_DELAY_S)
        self._credit_s = min(self._credit_s + share * (now_s - self._refilled_s), MAX_SLICE_S)
        self._refilled_s = now_s

    def try_run_step(self, run_step: Callable[[], None]) -> bool:
        """Return False, without calling `run_step`, if no credit is left."""
        if self._credit_s <= 0:
            return False
        duration_s = time_search_step(run_step, self.cell_count)
        self._credit_s -= duration_s
        self._budget.search_s += duration_s
        return True

    def close(self) -> None:
        self._budget.weights.pop(self, None)
