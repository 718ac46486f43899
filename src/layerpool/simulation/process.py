"""A simulated process: an asyncio event loop, its threads and its share of the processor."""

from __future__ import annotations

import asyncio
import contextvars
import functools
import random
from collections import deque
from collections.abc import Callable, Coroutine
from concurrent.futures import Executor, Future
from heapq import heappush
from typing import Any, Protocol, TypeVar, cast

import greenlet

from layerpool.errors import LayerpoolError
from layerpool.simulation.clock import Clock, Handle
from layerpool.testbed.faults.throttle import PERIOD_US

QUOTA_PERIOD_S = PERIOD_US / 1e6
MAX_TIME_SLICE_S = 0.005  # a thread under a quota is charged at least this often
MIN_TIME_SLICE_S = 0.0002
THREAD_START_DELAY_S = 0.0002

Result = TypeVar("Result")


class Socket(Protocol):
    def disconnect(self, notifies_peer: bool) -> None: ...


class SocketFactory(Protocol):
    async def connect(
        self, process: Process, protocol_factory: Callable[[], Any], host: str
    ) -> tuple[Any, Any]: ...

    def listen(self, process: Process, protocol_factory: Callable[[], Any], port: int) -> Any: ...


class Process:
    """Implements the part of `asyncio.AbstractEventLoop` that the product uses.

    A killed process unwinds its tasks, but has no more effect on the network or the store.
    """

    def __init__(
        self,
        clock: Clock,
        name: str,
        generator: random.Random,
        network: SocketFactory,
        clock_offset_s: float = 0.0,
    ) -> None:
        self.clock = clock
        self.name = name
        self.generator = generator
        self.clock_offset_s = clock_offset_s
        self.is_alive = True
        self.is_frozen = False  # by SIGSTOP
        self.is_suspended = False  # frozen, or out of quota
        self.suspended_handles: list[Handle] = []
        self.sockets: dict[Socket, None] = {}
        self.thread: Thread | None = None  # the running one; None in the event loop
        self.threads: dict[Thread, None] = {}
        self.cpu_s = 0.0
        self.loop_cpu_s = 0.0
        self.quota_s: float | None = None  # CPU time of all threads in one period
        self._period_end_s = clock.now_s - clock_offset_s % QUOTA_PERIOD_S
        self._period_cpu_s = 0.0
        self._is_out_of_quota = False
        self._network = network
        self._tasks: dict[asyncio.Task[Any], None] = {}
        self._kernel = _Kernel(name)

    # Control from outside.

    def set_frozen(self, is_frozen: bool) -> None:
        self.is_frozen = is_frozen
        self._update_suspension()

    def kill(self, resets_connections: bool = True) -> None:
        """Without `resets_connections` it is a power loss, which peers notice by timeout."""
        for socket in list(self.sockets):
            socket.disconnect(notifies_peer=resets_connections)
        self.is_alive = False
        self.set_frozen(False)
        for task in list(self._tasks):
            task.cancel()
        for thread in self.threads:
            self.call_soon(thread.resume)

    def _update_suspension(self) -> None:
        self.is_suspended = self.is_alive and (self.is_frozen or self._is_out_of_quota)
        if not self.is_suspended:
            # They are older than the callbacks that `call_soon` has queued in this instant.
            self.clock.ready.extendleft(reversed(self.suspended_handles))
            self.suspended_handles.clear()

    # CPU time.

    def charge_cpu(self, cpu_s: float) -> None:
        """As under a cgroup quota, the whole process stops until later periods repay an excess."""
        self.cpu_s += cpu_s
        if (quota_s := self.quota_s) is None:
            return
        if (late_s := self.clock.now_s - self._period_end_s) >= 0:
            period_count = late_s // QUOTA_PERIOD_S + 1
            self._period_end_s += period_count * QUOTA_PERIOD_S
            self._period_cpu_s = max(self._period_cpu_s - period_count * quota_s, 0.0)
        self._period_cpu_s += cpu_s
        if self._period_cpu_s >= quota_s and not self._is_out_of_quota:
            self._is_out_of_quota = self.is_suspended = self.is_alive
            end_s = self._period_end_s + (self._period_cpu_s // quota_s - 1) * QUOTA_PERIOD_S
            handle = Handle(self._kernel, self._refill_quota, ())
            heappush(self.clock.timers, (end_s + 1e-9, next(self.clock.tiebreakers), handle))

    def _refill_quota(self) -> None:
        self._is_out_of_quota = False
        self.charge_cpu(0.0)
        self._update_suspension()

    def get_time_slice_s(self) -> float:
        remaining_s = (self.quota_s or 0.0) - self._period_cpu_s
        return min(max(remaining_s, MIN_TIME_SLICE_S), MAX_TIME_SLICE_S)

    # The event loop.

    @property
    def loop(self) -> asyncio.AbstractEventLoop:
        return cast("asyncio.AbstractEventLoop", self)

    def time(self) -> float:
        return self.clock.now_s

    def get_debug(self) -> bool:
        return False

    def is_closed(self) -> bool:
        return False

    def call_soon(
        self, callback: Callable[..., object], *arguments: Any, context: object = None
    ) -> Handle:
        handle = Handle(self, callback, arguments)
        self.clock.ready.append(handle)
        return handle

    call_soon_threadsafe = call_soon

    def call_at(
        self, when: float, callback: Callable[..., object], *arguments: Any, context: object = None
    ) -> Handle:
        handle, clock = Handle(self, callback, arguments), self.clock
        heappush(clock.timers, (when, next(clock.tiebreakers), handle))
        return handle

    def call_later(
        self, delay: float, callback: Callable[..., object], *arguments: Any, context: object = None
    ) -> Handle:
        handle, clock = Handle(self, callback, arguments), self.clock
        heappush(clock.timers, (clock.now_s + delay, next(clock.tiebreakers), handle))
        return handle

    def create_future(self) -> asyncio.Future[Any]:
        return asyncio.Future(loop=self)  # type: ignore[arg-type]

    def create_task(
        self, coro: Coroutine[Any, Any, Result], *, name: object = None, context: object = None
    ) -> asyncio.Task[Result]:
        task = asyncio.Task(coro, loop=self.loop)
        self._tasks[task] = None
        task.add_done_callback(self._finish_task)
        if not self.is_alive:
            task.cancel()
        return task

    def run_in_executor(
        self, executor: Executor | None, function: Callable[..., Result], *arguments: Any
    ) -> asyncio.Future[Result]:
        thread_pool = executor if isinstance(executor, ThreadPool) else ThreadPool(self)
        future = self.create_future()
        thread_pool.add_call(future, functools.partial(function, *arguments))
        return future

    async def create_connection(
        self, protocol_factory: Callable[[], Any], host: str, port: int, **options: object
    ) -> tuple[Any, Any]:
        return await self._network.connect(self, protocol_factory, host)

    async def create_server(
        self, protocol_factory: Callable[[], Any], host: str, port: int, **options: object
    ) -> Any:
        return self._network.listen(self, protocol_factory, port)

    def call_exception_handler(self, context: dict[str, Any]) -> None:
        error = context.get("exception")
        if self.is_alive and isinstance(error, Exception) and "future" not in context:
            self.clock.record_error(error)

    def _finish_task(self, task: asyncio.Task[Any]) -> None:
        del self._tasks[task]
        error = None if task.cancelled() else task.exception()
        if error and self.is_alive and not isinstance(error, LayerpoolError | OSError | EOFError):
            self.clock.record_error(error)


class _Kernel:
    """Owns the timers that fire while their process is suspended."""

    def __init__(self, name: str) -> None:
        self.name = name
        self.is_suspended = False
        self.suspended_handles: list[Handle] = []


class Thread:
    """Runs `function` in a greenlet, so that it can block in virtual time."""

    def __init__(self, process: Process, function: Callable[[], object]) -> None:
        self.process = process
        self.cpu_s = 0.0
        self._greenlet = greenlet.greenlet(function)
        self._greenlet.gr_context = contextvars.copy_context()
        process.threads[self] = None
        process.call_later(THREAD_START_DELAY_S, self.resume)

    def resume(self) -> None:
        """Run until the thread blocks. Only the event loop may call this."""
        process, coroutine = self.process, self._greenlet
        if coroutine.dead:
            return
        process.thread, coroutine.parent = self, greenlet.getcurrent()
        if process.is_alive:
            coroutine.switch()
        else:
            coroutine.throw()
        process.thread = None
        if coroutine.dead:
            del process.threads[self]

    def block(self) -> None:
        """Return after the next `resume`."""
        parent = self._greenlet.parent
        assert parent is not None
        parent.switch()

    def sleep(self, duration_s: float) -> None:
        self.process.call_later(duration_s, self.resume)
        self.block()

    def spend_cpu(self, cpu_s: float, wait_s: float = 0.0) -> None:
        """Each thread has a core, but all share their process's quota. `wait_s` is not charged."""
        process = self.process
        self.cpu_s += cpu_s
        while cpu_s > 0:
            slice_s = cpu_s if process.quota_s is None else min(cpu_s, process.get_time_slice_s())
            self.sleep(slice_s + wait_s)
            process.charge_cpu(slice_s)
            cpu_s, wait_s = cpu_s - slice_s, 0.0


class ThreadPool(Executor):
    """Runs its calls in order, on a thread that exists while there are any."""

    def __init__(self, process: Process) -> None:
        self._process = process
        self._calls: deque[tuple[Future[Any] | asyncio.Future[Any], Callable[[], Any]]] = deque()

    def submit(
        self, function: Callable[..., Result], /, *arguments: Any, **options: Any
    ) -> Future[Result]:
        future: Future[Result] = Future()
        self.add_call(future, functools.partial(function, *arguments, **options))
        return future

    def add_call(self, future: Future[Any] | asyncio.Future[Any], call: Callable[[], Any]) -> None:
        self._calls.append((future, call))
        if len(self._calls) == 1:
            Thread(self._process, self._run_calls)

    def _run_calls(self) -> None:
        while self._calls:
            future, call = self._calls[0]
            try:
                result = None if future.done() else call()
                if not future.done():
                    future.set_result(result)
            except Exception as error:
                if not future.done():
                    future.set_exception(error)
            self._calls.popleft()


class ThreadQueue:
    """Implements `BlockingQueue`, for one consumer."""

    def __init__(self, process: Process) -> None:
        self._process = process
        self._items: deque[Any] = deque()
        self._consumer: Thread | None = None

    def put(self, item: Any) -> None:
        self._items.append(item)
        if self._consumer:
            self._process.call_soon(self._consumer.resume)
            self._consumer = None

    def get(self) -> Any:
        if not self._items:
            self._consumer = self._process.thread
            assert self._consumer is not None, "the event loop must not block"
            self._consumer.block()
        return self._items.popleft()

    def empty(self) -> bool:
        return not self._items
