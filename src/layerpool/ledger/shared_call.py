"""Serializes a store operation without a queue of timeouts."""

from __future__ import annotations

import asyncio
from collections.abc import Awaitable, Callable


class SharedCall:
    """Runs `function` once at a time, for all callers that arrived before the run began.

    An error also fails the callers that wait for the next run, so none waits for two timeouts.
    """

    def __init__(self, function: Callable[[], Awaitable[None]]) -> None:
        self._function = function
        self._waiters: list[asyncio.Future[Exception | None]] = []
        self._task: asyncio.Task[None] | None = None

    async def run_function(self) -> None:
        """Return after a run that began after this call. A cancellation does not end the run."""
        self._waiters.append(waiter := asyncio.get_running_loop().create_future())
        if self._task is None or self._task.done():
            self._task = asyncio.create_task(self._serve_waiters())
        if error := await waiter:
            raise error

    async def _serve_waiters(self) -> None:
        while waiters := [waiter for waiter in self._waiters if not waiter.done()]:
            self._waiters, result = [], None
            try:
                await self._function()
            except Exception as error:
                waiters, self._waiters, result = waiters + self._waiters, [], error
            for waiter in waiters:
                if not waiter.done():
                    waiter.set_result(result)
