"""A virtual clock, and one asyncio event loop for each simulated process."""

import asyncio
import heapq
import itertools
from collections import deque

from layerpool.errors import LayerpoolError

MAX_STEPS_PER_INSTANT = 200_000
THREAD_DELAY_S = 0.001


class InvariantError(AssertionError):
    """The message starts with the name of the violated invariant."""


class Handle:
    __slots__ = ("arguments", "callback", "process")

    def __init__(self, process, callback, arguments):
        self.process, self.callback, self.arguments = process, callback, arguments

    def cancel(self):
        self.callback = self.arguments = None


class Simulator:
    """Runs the callbacks of all processes in order of time, and then of creation."""

    current = None  # the instance that the patched clocks and executors refer to

    def __init__(self):
        self.now_s = 0.0
        self.step_count = 0
        self.error = None
        self.after_step = None  # a callback for faults that wait for a state
        self.ready = deque()
        self.timers = []
        self.tiebreakers = itertools.count()
        self.process = self.driver = Process(self, "driver", 0.0)
        Simulator.current = self

    def fail(self, invariant, description):
        self.record_error(InvariantError(f"{invariant}: {description} at {self.now_s:.3f} s"))

    def record_error(self, error):
        self.error = self.error or error

    def run_until(self, end_s):
        ready, timers = self.ready, self.timers
        outer_loop, instant_step_count = asyncio._get_running_loop(), self.step_count
        asyncio._set_running_loop(self.process)
        try:
            while self.error is None:
                if ready:
                    handle = ready.popleft()
                elif timers and timers[0][0] <= end_s:
                    time_s, _, handle = heapq.heappop(timers)
                    if time_s > self.now_s:
                        self.now_s, instant_step_count = time_s, self.step_count
                else:
                    self.now_s = end_s
                    return
                if handle.callback is None:
                    continue
                process = handle.process
                if process.is_frozen:
                    process.suspended_handles.append(handle)
                    continue
                if process is not self.process:
                    self.process = process
                    asyncio._set_running_loop(process)
                try:
                    handle.callback(*handle.arguments)
                except asyncio.CancelledError:  # asyncio.streams reads a cancelled handler's result
                    if process.is_alive:
                        raise
                self.step_count += 1
                if self.after_step:
                    self.after_step()
                if self.step_count - instant_step_count > MAX_STEPS_PER_INSTANT:
                    self.fail("livelock", f"{process.name} does not let the clock advance")
            raise self.error
        finally:
            asyncio._set_running_loop(outer_loop)


class Process(asyncio.AbstractEventLoop):
    """A killed process unwinds its tasks, but has no more effect on the network or the store."""

    def __init__(self, simulator, name, clock_offset_s, network=None):
        self.simulator = simulator
        self.name = name
        self.clock_offset_s = clock_offset_s
        self.is_alive = True
        self.is_frozen = False
        self.suspended_handles = []
        self.transports = {}
        self._network = network
        self._tasks = {}

    def freeze(self):
        self.is_frozen = self.is_alive

    def resume(self):
        self.is_frozen = False
        self.simulator.ready.extend(self.suspended_handles)
        self.suspended_handles.clear()

    def kill(self, resets_connections=True):
        """Without `resets_connections` it is a power loss, which peers notice by timeout."""
        for transport in list(self.transports):
            transport.disconnect(notifies_peer=resets_connections)
        self.is_alive = False
        self.resume()
        for task in list(self._tasks):
            task.cancel()

    def time(self):
        return self.simulator.now_s

    def get_debug(self):
        return False

    def is_closed(self):
        return False

    def call_soon(self, callback, *arguments, context=None):
        handle = Handle(self, callback, arguments)
        self.simulator.ready.append(handle)
        return handle

    call_soon_threadsafe = call_soon

    def call_at(self, when, callback, *arguments, context=None):
        handle, simulator = Handle(self, callback, arguments), self.simulator
        heapq.heappush(simulator.timers, (when, next(simulator.tiebreakers), handle))
        return handle

    def call_later(self, delay, callback, *arguments, context=None):
        return self.call_at(self.simulator.now_s + delay, callback, *arguments)

    def create_future(self):
        return asyncio.Future(loop=self)

    def create_task(self, coro, *, name=None, context=None):
        task = asyncio.Task(coro, loop=self)
        self._tasks[task] = None
        task.add_done_callback(self._finish_task)
        if not self.is_alive:
            task.cancel()
        return task

    def run_in_executor(self, executor, func, *arguments):
        future = self.create_future()

        def run_function():
            if not future.done():
                try:
                    future.set_result(func(*arguments))
                except Exception as error:
                    future.set_exception(error)

        self.call_later(THREAD_DELAY_S, run_function)
        return future

    async def create_connection(self, protocol_factory, host, port, **options):
        return await self._network.connect(self, protocol_factory, host)

    async def create_server(self, protocol_factory, host, port, **options):
        return self._network.listen(self, protocol_factory, port)

    def call_exception_handler(self, context):
        error = context.get("exception")
        if self.is_alive and isinstance(error, Exception) and "future" not in context:
            self.simulator.record_error(error)

    def _finish_task(self, task):
        del self._tasks[task]
        error = None if task.cancelled() else task.exception()
        if error and self.is_alive and not isinstance(error, LayerpoolError | OSError | EOFError):
            self.simulator.record_error(error)
