"""Counts the tokens that a leader has sent to a gateway which then failed.

That gateway may not have saved them. A save adds only what exceeds a request's stored counts, so
each token still counts once.
"""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import Awaitable, Callable

from layerpool.environment import get_time_s
from layerpool.errors import PoolUnavailableError
from layerpool.gateway.backend import PoolBackend
from layerpool.gateway.http import ApiError
from layerpool.gateway.keys.usage import UsageCounters
from layerpool.gateway.keys.usage_store import has_uncounted_tokens
from layerpool.protocol.messages import TokenRun
from layerpool.store.interface import Store, StoreUnavailableError

POLL_INTERVAL_S = 0.5
MAX_CONCURRENT_READ_COUNT = 8  # the resumes after the same failure need the store too
TAKEOVER_TIMEOUT_S, TAKEOVER_POLL_INTERVAL_S = 4.0, 0.1
CONFIRMATION_TIMEOUT_S = 8.0  # below the admission's `CONFLICT_TIMEOUT_S`


async def wait_for_orphaned_usage(backend: PoolBackend, key_id: str) -> None:
    """Return once every leader has confirmed that it has counted what an exited gateway has sent.

    Raises `PoolUnavailableError` after `CONFIRMATION_TIMEOUT_S`, or the error of an admission of
    `key_id` if the pool admits none.
    """
    await backend.wait_for_silent_workers()
    backend.select_pipeline(key_id)
    start_s = get_time_s()
    # A worker that reports after the takeover may still have a log.
    while not backend.is_ready() and get_time_s() < start_s + TAKEOVER_TIMEOUT_S:
        await asyncio.sleep(TAKEOVER_POLL_INTERVAL_S)
    await asyncio.sleep(2 * POLL_INTERVAL_S)
    since_s = get_time_s() - POLL_INTERVAL_S
    while not backend.has_counted_outputs(since_s):
        if get_time_s() > start_s + CONFIRMATION_TIMEOUT_S:
            raise PoolUnavailableError(
                "a failed coordinator has reserved daily tokens of this API key, and a pipeline's "
                f"leader has not counted its sent tokens within {CONFIRMATION_TIMEOUT_S:g} s"
            )
        await asyncio.sleep(TAKEOVER_POLL_INTERVAL_S)


async def count_orphaned_outputs_forever(
    backend: PoolBackend,
    store: Store,
    usage: UsageCounters,
    count_output: Callable[[TokenRun], Awaitable[None]],
) -> None:
    outputs: list[TokenRun] = []

    async def count_next_outputs() -> None:
        while outputs:
            output = outputs.pop()
            try:
                if await has_uncounted_tokens(store, output.request_id, len(output.token_ids)):
                    with contextlib.suppress(ApiError):  # it has expired, or needs another model
                        await count_output(output)
            except StoreUnavailableError:
                outputs.append(output)
                return

    while True:
        await asyncio.sleep(POLL_INTERVAL_S)
        outputs += backend.pop_orphaned_outputs()
        task_count = min(len(outputs), MAX_CONCURRENT_READ_COUNT)
        await asyncio.gather(*(count_next_outputs() for _ in range(task_count)))
        if not (outputs or usage.has_unsaved_orphans()):
            backend.confirm_orphaned_outputs()
