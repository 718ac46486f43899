import asyncio
import threading
import time
from functools import partial

import pytest

from layerpool.transport.fair_executor import MAX_JOB_TIME_S, FairExecutor


@pytest.fixture
def executor():
    executor = FairExecutor(2, "test", job_call_count=8)
    yield executor
    executor.close()


async def start_calls(executor, functions):
    tasks = [asyncio.create_task(executor.run_call("flow", function)) for function in functions]
    await asyncio.sleep(0)
    return tasks


async def test_backlog_runs_in_order_and_each_call_gets_its_own_outcome(executor):
    indexes = []

    def run_call(index):
        indexes.append(index)
        if index % 7 == 3:
            time.sleep(2 * MAX_JOB_TIME_S)  # ends the job before its other calls
        if index % 5 == 0:
            raise ValueError(index)
        return index

    tasks = await start_calls(executor, [partial(run_call, index) for index in range(40)])
    assert executor.count_calls("flow") == 40
    outcomes = await asyncio.gather(*tasks, return_exceptions=True)
    assert indexes == [x.args[0] if isinstance(x, ValueError) else x for x in outcomes]
    assert indexes == list(range(40)) and executor.count_calls("flow") == 0
    assert [isinstance(x, ValueError) for x in outcomes] == [i % 5 == 0 for i in range(40)]


async def test_blocked_flow_delays_no_other_and_runs_no_cancelled_call(executor):
    is_released, names = threading.Event(), []
    functions = [
        is_released.wait,
        partial(names.append, "cancelled"),
        partial(names.append, "last"),
    ]
    blocked, cancelled, last = await start_calls(executor, functions)
    blocked.cancel()
    cancelled.cancel()
    await executor.run_call("other", partial(names.append, "other"))
    assert executor.count_calls("flow") == 2
    is_released.set()
    await last
    assert names == ["other", "last"]


async def test_close_cancels_the_waiting_calls(executor):
    is_released = threading.Event()
    tasks = await start_calls(executor, [is_released.wait, int, int])
    executor.close()
    is_released.set()
    await asyncio.wait(tasks)
    assert tasks[1].cancelled() and tasks[2].cancelled()
