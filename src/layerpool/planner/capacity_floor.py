"""Keeps recurring peaks of the cache from moving layers to a throttled node and off it again."""

from __future__ import annotations

import math

from layerpool.planner.cost_model import IntArray
from layerpool.planner.snapshot import Snapshot

MAX_RETURN_INTERVAL_S = 300.0  # rarer peaks are worth a move each
HOLD_DOWN_RATIO = 2.0  # of the longest interval between two returns


class CapacityFloor:
    """The cache entries per layer below which no move for throughput may lower the capacity.

    The floor applies once layers have returned to a throttled node for their memory, left it, and
    returned again. It ends when no peak has needed that memory for the hold-down time.
    """

    def __init__(self) -> None:
        self._exceeded_capacity = 0  # of the plan that the last return replaced
        self._restored_capacity = 0  # of the plan after that return
        self._returned_at_s = self._peak_at_s = -math.inf
        self._hold_down_s = 0.0

    def update_token_count(self, now_s: float, imminent_token_count: int) -> int:
        """Return the floor, or 0 if none applies."""
        if imminent_token_count > self._exceeded_capacity:
            self._peak_at_s = now_s
        return self._exceeded_capacity + 1 if now_s - self._peak_at_s < self._hold_down_s else 0

    def record_cutover(self, now_s: float, snapshot: Snapshot, plan: IntArray) -> None:
        """Record a cutover from a plan that lacks memory to `plan`."""
        is_degraded, capacity = snapshot.model.is_degraded, snapshot.count_capacity(plan)
        is_return = is_degraded[plan].sum() > is_degraded[snapshot.plan].sum()
        if not is_return or capacity <= snapshot.running_capacity:
            return
        interval_s = now_s - self._returned_at_s
        if interval_s > MAX_RETURN_INTERVAL_S:
            self._hold_down_s = 0.0
        elif snapshot.running_capacity < self._restored_capacity:  # else a step of the same return
            self._hold_down_s = max(self._hold_down_s, HOLD_DOWN_RATIO * interval_s)
        self._exceeded_capacity, self._restored_capacity = snapshot.running_capacity, capacity
        self._returned_at_s = self._peak_at_s = now_s
