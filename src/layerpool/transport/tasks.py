"""Background tasks whose failure stops the process."""

from __future__ import annotations

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine
from typing import Any, NoReturn

from layerpool.environment import get_time_s

TIMER_TICK_S = 0.1
RESTART_DELAY_S = 10.0

logger = logging.getLogger(__name__)


class TaskSet:
    """Unlike `asyncio.TaskGroup`, it can be filled before it runs, and raises the plain error."""

    def __init__(self) -> None:
        self._tasks: set[asyncio.Task[None]] = set()
        self._errors: asyncio.Queue[BaseException] = asyncio.Queue()

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._finish_task)
        return task

    def report_error(self, error: BaseException) -> None:
        self._errors.put_nowait(error)

    async def supervise_tasks(self) -> NoReturn:
        """Wait until a task fails or the caller is cancelled; then cancel all tasks."""
        try:
            raise await self._errors.get()
        finally:
            for task in self._tasks:
                task.cancel()
            await asyncio.gather(*self._tasks, return_exceptions=True)

    def _finish_task(self, task: asyncio.Task[None]) -> None:
        self._tasks.discard(task)
        if not task.cancelled() and (error := task.exception()):
            self.report_error(error)


@contextlib.asynccontextmanager
async def run_in_background(*coroutines: Coroutine[Any, Any, None]) -> AsyncIterator[None]:
    """Cancel `coroutines` at the end of the block. An error in one of them ends the block."""
    async with asyncio.TaskGroup() as task_group:
        tasks = [task_group.create_task(coroutine) for coroutine in coroutines]
        yield
        for task in tasks:
            task.cancel()


async def run_concurrently(
    *coroutines: Coroutine[Any, Any, None], return_when: str = asyncio.FIRST_EXCEPTION
) -> None:
    """Wait as `asyncio.wait` does, cancel the rest, and raise the first error as it is.

    `asyncio.gather` would lose the caller's cancellation if a coroutine fails at the same time.
    """
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    try:
        await asyncio.wait(tasks, return_when=return_when)
        for index in range(len(tasks)):
            if tasks[index].done():
                tasks[index].result()
    finally:
        # An error's traceback refers to this frame, so a remaining task would form a cycle.
        while tasks:
            tasks[-1].add_done_callback(_retrieve_error)
            tasks.pop().cancel()


def _retrieve_error(task: asyncio.Task[None]) -> None:
    """Keep asyncio from logging an error that another error or a cancellation has superseded."""
    if not task.cancelled():
        task.exception()


async def restart_on_error(name: str, run: Callable[[], Awaitable[None]]) -> NoReturn:
    """Run optional work, whose failure must not stop the process."""
    while True:
        try:
            await run()
        except Exception:
            logger.exception("%s has failed, and restarts in %g s", name, RESTART_DELAY_S)
        await asyncio.sleep(RESTART_DELAY_S)


async def wait_for_event(event: asyncio.Event, timeout_s: float) -> bool:
    """Return whether `event` was set within `timeout_s`, and clear it."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(timeout_s):
            await event.wait()
    was_set = event.is_set()
    event.clear()
    return was_set


def align_delay_s(delay_s: float) -> float:
    """Round the end of a periodic delay to a tick, so that a process's timers share one wake-up.

    A wake-up with cold processor caches costs more than most of them (journal/data-path.md).
    """
    now_s, tick_s = get_time_s(), min(delay_s, TIMER_TICK_S)
    return round((now_s + delay_s) / tick_s) * tick_s - now_s
