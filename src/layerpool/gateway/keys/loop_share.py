"""Bounds the time that one API key takes in each iteration of the event loop.

The loop also commits tokens and renews the lease. A key's requests can demand any amount of
encoding at once: through many choices, log probabilities, or readers that start at index 0.
"""

from __future__ import annotations

import asyncio
from collections import deque

ITERATION_BUDGET = 1024
"""For each key. One unit of cost is about 10 µs: a token's chunk, or one log probability."""

REQUEST_COST = 16  # of handling an HTTP request, or of starting a reader
VALUES_PER_COST_UNIT = 128  # token ids that are decoded or encoded in one call


class LoopShares:
    def __init__(self) -> None:
        self._spent_costs: dict[str, int] = {}  # in this iteration, by key id
        self._waiters: dict[str, deque[tuple[asyncio.Future[None], int]]] = {}

    def reserve_time(self, key_id: str, cost: int) -> asyncio.Future[None] | None:
        """Return None if the work may start now, or else a future to await first."""
        if not self._spent_costs:
            asyncio.get_running_loop().call_soon(self._start_iteration)
        spent_cost = self._spent_costs.get(key_id, 0)
        if spent_cost < ITERATION_BUDGET:
            self._spent_costs[key_id] = spent_cost + cost
            return None
        waiter = asyncio.get_running_loop().create_future()
        self._waiters.setdefault(key_id, deque()).append((waiter, cost))
        return waiter

    async def wait_for_time(self, key_id: str, cost: int) -> None:
        if waiter := self.reserve_time(key_id, cost):
            await waiter

    def _start_iteration(self) -> None:
        self._spent_costs = {}
        for key_id, waiters in list(self._waiters.items()):
            spent_cost = 0
            while waiters and spent_cost < ITERATION_BUDGET:
                waiter, cost = waiters.popleft()
                if not waiter.cancelled():
                    waiter.set_result(None)
                    spent_cost += cost
            self._spent_costs[key_id] = spent_cost
            if not waiters:
                del self._waiters[key_id]
        if self._spent_costs:
            asyncio.get_running_loop().call_soon(self._start_iteration)
