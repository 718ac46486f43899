"""Applies the desktop's limits to a running worker, and drains it before exit."""

import asyncio
import dataclasses
import logging
import signal
import time
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Protocol

from layerpool.desktop.limits import format_limits
from layerpool.desktop.operating_system import SleepInhibitor
from layerpool.settings import WorkerLimits

SAMPLE_INTERVAL_S = 0.5
DRAIN_POLL_INTERVAL_S = 0.05

logger = logging.getLogger(__name__)


class SupervisedWorker(Protocol):
    @property
    def owns_layers(self) -> bool: ...

    @property
    def is_busy(self) -> bool: ...

    def set_limits(self, limits: WorkerLimits) -> None: ...


class ShutdownRequest:
    """The first request asks for a drain, the second for an immediate exit."""

    def __init__(self) -> None:
        self.requested = asyncio.Event()
        self.is_forced = False

    def record_request(self) -> None:
        self.is_forced = self.requested.is_set()
        self.requested.set()


@contextmanager
def handle_termination_signals() -> Iterator[ShutdownRequest]:
    loop = asyncio.get_running_loop()
    shutdown = ShutdownRequest()
    # loop.add_signal_handler does not exist on Windows.
    previous_handlers = {
        number: signal.signal(number, lambda *_: loop.call_soon_threadsafe(shutdown.record_request))
        for number in (signal.SIGINT, signal.SIGTERM)
    }
    try:
        yield shutdown
    finally:
        for number, handler in previous_handlers.items():
            signal.signal(number, handler)


async def apply_limits_until_shutdown(
    worker: SupervisedWorker,
    poll_limits: Callable[[], Awaitable[WorkerLimits]],
    shutdown: ShutdownRequest,
    keep_awake: bool,
) -> None:
    inhibitor = SleepInhibitor()
    logged_text = ""
    try:
        while not shutdown.requested.is_set():
            limits = await poll_limits()
            if format_limits(limits) != logged_text:
                logger.info("limits: %s", logged_text := format_limits(limits))
            worker.set_limits(limits)
            inhibitor.set_active(keep_awake and worker.owns_layers and worker.is_busy)
            with suppress(TimeoutError):
                await asyncio.wait_for(shutdown.requested.wait(), SAMPLE_INTERVAL_S)
    finally:
        inhibitor.set_active(False)


def _add_shutdown_pause(limits: WorkerLimits, timeout_s: float) -> WorkerLimits:
    if limits.is_paused:
        return dataclasses.replace(limits, pause_timeout_s=min(limits.pause_timeout_s, timeout_s))
    return dataclasses.replace(
        limits, is_paused=True, pause_reason="shutdown", pause_timeout_s=timeout_s
    )


async def drain_worker(
    worker: SupervisedWorker,
    poll_limits: Callable[[], Awaitable[WorkerLimits]],
    shutdown: ShutdownRequest,
    timeout_s: float,
) -> None:
    """Pause `worker`, without saving the pause, and wait for its layers to move to other nodes.

    The desktop's limits keep applying meanwhile.
    """
    logger.info("draining for at most %g s; a second signal exits immediately", timeout_s)
    start_s = next_sample_s = time.monotonic()
    while True:
        if time.monotonic() >= next_sample_s:
            worker.set_limits(_add_shutdown_pause(await poll_limits(), timeout_s))
            next_sample_s = time.monotonic() + SAMPLE_INTERVAL_S
        if not worker.owns_layers:
            logger.info("drained in %.2f s", time.monotonic() - start_s)
            return
        if shutdown.is_forced or time.monotonic() - start_s >= timeout_s:
            logger.warning("exiting before the drain has finished; the pool recovers the layers")
            return
        await asyncio.sleep(DRAIN_POLL_INTERVAL_S)
