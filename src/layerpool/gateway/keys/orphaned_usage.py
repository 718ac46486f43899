"""Counts the tokens that a leader has sent to a gateway which then failed.

That gateway may not have saved them. A save adds only what exceeds a request's stored counts, so
each token still counts once.
"""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import Awaitable, Callable

from layerpool.gateway.backend import PoolBackend
from layerpool.gateway.http import ApiError
from layerpool.gateway.keys.usage_store import has_uncounted_tokens
from layerpool.protocol.messages import TokenRun
from layerpool.store.interface import Store, StoreUnavailableError

POLL_INTERVAL_S = 0.5
MAX_CONCURRENT_READ_COUNT = 8  # the resumes after the same failure need the store too


async def count_orphaned_outputs_forever(
    backend: PoolBackend, store: Store, count_output: Callable[[TokenRun], Awaitable[None]]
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
