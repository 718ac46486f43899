"""The clocks, the threads and the random generator of a process.

A simulation injects its own by setting `ENVIRONMENT`. Its threads block in virtual time, so code
that it runs must not block on a lock, a queue or a sleep of the standard library.
"""

from __future__ import annotations

import queue
import random
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import Executor, ThreadPoolExecutor
from contextvars import ContextVar
from typing import Any, Protocol, TypeVar

Item = TypeVar("Item")


class BlockingQueue(Protocol[Item]):
    """The part of `queue.SimpleQueue` that a simulation provides."""

    def put(self, item: Item) -> None: ...

    def get(self) -> Item: ...

    def empty(self) -> bool: ...


class Environment:
    """The operating system's implementation."""

    def __init__(self) -> None:
        self._generator = random.SystemRandom()

    def get_time_s(self) -> float:
        return time.perf_counter()

    def get_boot_time_s(self) -> float:
        if sys.platform == "linux":
            return time.clock_gettime(time.CLOCK_BOOTTIME)
        if sys.platform == "darwin":
            return time.clock_gettime(time.CLOCK_MONOTONIC)
        return time.monotonic()

    def get_unix_time_s(self) -> float:
        return time.time()

    def get_thread_time_s(self) -> float:
        return time.thread_time()

    def get_process_time_s(self) -> float:
        return time.process_time()

    def time_search_step(self, run_step: Callable[[], None], cell_count: int) -> float:
        start_s = time.perf_counter()
        run_step()
        return time.perf_counter() - start_s

    def get_random(self) -> random.Random:
        return self._generator

    def sleep(self, duration_s: float) -> None:
        time.sleep(duration_s)

    def start_thread(self, function: Callable[[], object], name: str) -> None:
        threading.Thread(target=function, name=name, daemon=True).start()

    def create_queue(self) -> BlockingQueue[Any]:
        return queue.SimpleQueue()

    def create_thread_pool(self, name: str) -> Executor:
        return ThreadPoolExecutor(1, name)


SYSTEM_ENVIRONMENT = Environment()
ENVIRONMENT = ContextVar("environment", default=SYSTEM_ENVIRONMENT)


def get_time_s() -> float:
    """Return a monotonic time."""
    return ENVIRONMENT.get().get_time_s()


def get_boot_time_s() -> float:
    """Return a monotonic time that also advances while the machine is suspended."""
    return ENVIRONMENT.get().get_boot_time_s()


def get_unix_time_s() -> float:
    return ENVIRONMENT.get().get_unix_time_s()


def get_thread_time_s() -> float:
    """Return the CPU time of the calling thread."""
    return ENVIRONMENT.get().get_thread_time_s()


def get_process_time_s() -> float:
    """Return the CPU time of all threads."""
    return ENVIRONMENT.get().get_process_time_s()


def time_search_step(run_step: Callable[[], None], cell_count: int) -> float:
    """Run a step of the planner's search, and return its duration.

    A simulation derives the duration from `cell_count`, the pipeline's nodes times its layers.
    """
    return ENVIRONMENT.get().time_search_step(run_step, cell_count)


def get_random() -> random.Random:
    return ENVIRONMENT.get().get_random()


def sleep(duration_s: float) -> None:
    """Block the calling thread, which must not be the event loop's."""
    ENVIRONMENT.get().sleep(duration_s)


def start_thread(function: Callable[[], object], name: str) -> None:
    """Run `function` on a daemon thread."""
    ENVIRONMENT.get().start_thread(function, name)


def create_queue() -> BlockingQueue[Any]:
    return ENVIRONMENT.get().create_queue()


def create_thread_pool(name: str) -> Executor:
    """Return an executor with one thread, which runs its calls in order."""
    return ENVIRONMENT.get().create_thread_pool(name)
