"""Observes the pool each second, and writes the result without ever waiting for the disk."""

from __future__ import annotations

import asyncio
import contextlib
import math
from collections.abc import Callable

from layerpool.environment import get_boot_time_s
from layerpool.history.database import HistoryDatabase, HistoryUnavailableError
from layerpool.history.recorder import HistoryRecorder, Observation
from layerpool.history.tables import apply_changes, evict_rows
from layerpool.protocol.history import RunChanges
from layerpool.transport.tasks import run_concurrently

MAX_PENDING_COUNT = 600  # observations that wait for a disk that hangs
EVICTION_INTERVAL_S = 600.0


async def record_forever(database: HistoryDatabase, observe: Callable[[], Observation]) -> None:
    pending: asyncio.Queue[RunChanges] = asyncio.Queue(MAX_PENDING_COUNT)
    await run_concurrently(
        _observe_forever(database, observe, pending), _write_forever(database, pending)
    )


async def _observe_forever(
    database: HistoryDatabase,
    observe: Callable[[], Observation],
    pending: asyncio.Queue[RunChanges],
) -> None:
    """Put one observation a second into `pending`.

    All coordinators observe at the whole seconds of the pool's clock.
    """
    recorder, loss_count, delay_s = HistoryRecorder(), 0, 1.0
    while True:
        await asyncio.sleep(delay_s)
        observation = observe()
        if pending.full() or loss_count != database.loss_count:
            recorder.end_run("write_error")
            loss_count = database.loss_count
        if not pending.full():
            pending.put_nowait(recorder.record_observation(get_boot_time_s(), observation))
        delay_s = round(observation.unix_time_s) + 1 - observation.unix_time_s


async def _write_forever(database: HistoryDatabase, pending: asyncio.Queue[RunChanges]) -> None:
    evicted_s = -math.inf
    while True:
        changes = await pending.get()
        with contextlib.suppress(HistoryUnavailableError):
            if get_boot_time_s() - evicted_s > EVICTION_INTERVAL_S:
                evicted_s = get_boot_time_s()
                await database.run_function(evict_rows, changes.run.end_s)
            await database.run_function(apply_changes, [changes])
