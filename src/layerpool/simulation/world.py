"""The clock, the network and the store that the machines of one simulation share."""

from __future__ import annotations

import contextlib
import logging
import random
from collections.abc import Callable, Iterator

from layerpool.environment import ENVIRONMENT, Environment
from layerpool.simulation.clock import Clock
from layerpool.simulation.hardware import Hardware
from layerpool.simulation.network import Network
from layerpool.simulation.process import Process, Thread, ThreadPool, ThreadQueue
from layerpool.simulation.store import StoreServer

START_UNIX_TIME_S = 1_000_000_000.0


class World(Environment):
    """As an `Environment`, it answers for the process whose callback is running."""

    def __init__(self, seed: int, hardware: Hardware, has_payload_bytes: bool) -> None:
        self.seed = seed
        self.hardware = hardware
        self.clock = Clock()
        self.network = Network(self.clock, seed, hardware, has_payload_bytes)
        self.store = StoreServer(self.clock)
        self.driver = self.network.driver  # runs clients and faults, and never fails

    @property
    def process(self) -> Process:
        return self.clock.owner or self.driver  # type: ignore[return-value]

    @property
    def thread(self) -> Thread:
        thread = self.process.thread
        assert thread is not None, "the event loop must not block"
        return thread

    @contextlib.contextmanager
    def activate(self, record_log: Callable[[str], None]) -> Iterator[None]:
        """Become the environment, and pass the log messages of live processes to `record_log`."""
        logger, handler = logging.getLogger("layerpool"), _LogHandler(self, record_log)
        with contextlib.ExitStack() as stack:
            stack.callback(ENVIRONMENT.reset, ENVIRONMENT.set(self))
            stack.callback(logger.setLevel, logger.level)
            stack.callback(setattr, logger, "propagate", logger.propagate)
            stack.callback(logger.removeHandler, handler)
            logger.addHandler(handler)
            logger.setLevel(logging.INFO)
            logger.propagate = False
            yield

    def get_time_s(self) -> float:
        return self.clock.now_s + self.process.clock_offset_s

    get_boot_time_s = get_time_s

    def get_unix_time_s(self) -> float:
        return START_UNIX_TIME_S + self.clock.now_s

    def get_thread_time_s(self) -> float:
        process = self.process
        return process.thread.cpu_s if process.thread else process.loop_cpu_s

    def get_process_time_s(self) -> float:
        return self.process.cpu_s

    def time_search_step(self, run_step: Callable[[], None], cell_count: int) -> float:
        """Charge the step to the event loop. As with a frame's cost, no callback is delayed."""
        run_step()
        cpu_s = self.hardware.search_step_cpu_s + cell_count * self.hardware.search_cell_cpu_s
        self.process.loop_cpu_s += cpu_s
        self.process.charge_cpu(cpu_s)
        return cpu_s

    def get_random(self) -> random.Random:
        return self.process.generator

    def sleep(self, duration_s: float) -> None:
        self.thread.sleep(duration_s)

    def start_thread(self, function: Callable[[], object], name: str) -> None:
        Thread(self.process, function)

    def create_queue(self) -> ThreadQueue:
        return ThreadQueue(self.process)

    def create_thread_pool(self, name: str) -> ThreadPool:
        return ThreadPool(self.process)


class _LogHandler(logging.Handler):
    def __init__(self, world: World, record_log: Callable[[str], None]) -> None:
        super().__init__()
        self._world = world
        self._record_log = record_log

    def emit(self, record: logging.LogRecord) -> None:
        if (process := self._world.process).is_alive:
            self._record_log(f"{process.name}: {self.format(record)}")
