import asyncio

import pytest

from layerpool.transport.tasks import run_concurrently


async def test_a_cancellation_wins_over_a_simultaneous_error():
    async def cancel_caller_and_fail():
        asyncio.get_running_loop().call_soon(caller.cancel)
        raise EOFError

    caller = asyncio.create_task(run_concurrently(cancel_caller_and_fail(), asyncio.sleep(60)))
    with pytest.raises(asyncio.CancelledError):
        await caller
