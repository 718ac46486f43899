"""The virtual clock, which runs the callbacks of all simulated processes."""

from __future__ import annotations

import asyncio
import heapq
import itertools
import math
from collections import deque
from collections.abc import Callable
from typing import Any, Protocol

MAX_STEPS_PER_INSTANT = 200_000


class InvariantError(AssertionError):
    """The message starts with the name of the violated invariant."""


class CallbackOwner(Protocol):
    """An event loop. While it `is_suspended`, its due callbacks go to `suspended_handles`."""

    name: str
    is_suspended: bool
    suspended_handles: list[Handle]


class Handle:
    __slots__ = ("arguments", "callback", "owner")

    def __init__(
        self, owner: CallbackOwner, callback: Callable[..., object], arguments: tuple[Any, ...]
    ) -> None:
        self.owner = owner
        self.callback: Callable[..., object] | None = callback
        self.arguments = arguments

    def cancel(self) -> None:
        self.callback, self.arguments = None, ()


class Clock:
    """Runs callbacks in order of time, and then of creation."""

    def __init__(self) -> None:
        self.now_s = 0.0
        self.step_count = 0
        self.error: BaseException | None = None
        self.after_step: Callable[[], None] | None = None  # for faults that wait for a state
        self.ready: deque[Handle] = deque()
        self.timers: list[tuple[float, int, Handle]] = []
        self.tiebreakers = itertools.count()
        self.owner: CallbackOwner | None = None  # of the running callback

    def fail(self, invariant: str, description: str) -> None:
        self.record_error(InvariantError(f"{invariant}: {description} at {self.now_s:.3f} s"))

    def record_error(self, error: BaseException) -> None:
        self.error = self.error or error

    def run_until(self, end_s: float) -> None:
        """Raise the first error that is recorded meanwhile."""
        ready, timers, pop_timer = self.ready, self.timers, heapq.heappop
        outer_loop, max_step_count = asyncio._get_running_loop(), math.inf
        self.owner = None
        try:
            while self.error is None:
                if ready:
                    handle = ready.popleft()
                elif timers and timers[0][0] <= end_s:
                    time_s, _, handle = pop_timer(timers)
                    if time_s > self.now_s:
                        self.now_s = time_s
                        max_step_count = self.step_count + MAX_STEPS_PER_INSTANT
                else:
                    self.now_s = max(self.now_s, end_s)
                    return
                if (callback := handle.callback) is None:
                    continue
                owner = handle.owner
                if owner.is_suspended:
                    owner.suspended_handles.append(handle)
                    continue
                if owner is not self.owner:
                    self.owner = owner
                    asyncio._set_running_loop(owner)  # type: ignore[arg-type]
                callback(*handle.arguments)
                self.step_count += 1
                if self.after_step:
                    self.after_step()
                if self.step_count > max_step_count:
                    self.fail("livelock", f"{owner.name} does not let the clock advance")
            raise self.error
        finally:
            self.owner = None
            asyncio._set_running_loop(outer_loop)
