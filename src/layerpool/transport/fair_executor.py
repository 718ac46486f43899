"""A thread pool in which no caller's backlog delays another caller."""

from __future__ import annotations

import asyncio
import itertools
from collections.abc import Callable, Hashable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from typing import Any, TypeVar

from layerpool.environment import get_time_s

MAX_JOB_TIME_S = 0.005  # after which a job starts no further call

Result = TypeVar("Result")
_Calls = dict[asyncio.Future[Any], Callable[[], Any]]
_Outcome = tuple[Any, Exception | None]


@dataclass
class _Flow:
    waiting_calls: _Calls = field(default_factory=dict)
    started_count: int = 0  # of the calls in jobs
    job_count: int = 0


class FairExecutor:
    """Starts the calls of each flow in order, on at most `flow_thread_count` threads at once.

    A job takes up to `job_call_count` calls of a backlog. Each job costs thread switches and
    several iterations of the event loop, which can exceed the time of a short call.
    """

    def __init__(
        self, thread_count: int, name: str, flow_thread_count: int = 1, job_call_count: int = 1
    ) -> None:
        self._flow_thread_count = flow_thread_count
        self._job_call_count = job_call_count
        self._threads = ThreadPoolExecutor(thread_count, thread_name_prefix=name)
        self._flows: dict[Hashable, _Flow] = {}
        self._is_closed = False

    def count_calls(self, flow_id: Hashable) -> int:
        flow = self._flows.get(flow_id)
        return len(flow.waiting_calls) + flow.started_count if flow else 0

    async def run_call(self, flow_id: Hashable, function: Callable[[], Result]) -> Result:
        """Run `function` on a thread, in the turn of `flow_id`, and return its result.

        A cancelled call that has started keeps its flow's turn until `function` returns.
        """
        flow = self._flows.setdefault(flow_id, _Flow())
        future: asyncio.Future[Result] = asyncio.get_running_loop().create_future()
        flow.waiting_calls[future] = function
        try:
            self._start_jobs(flow_id)
            return await future
        finally:
            flow.waiting_calls.pop(future, None)

    def close(self) -> None:
        for flow in self._flows.values():
            while flow.waiting_calls:
                flow.waiting_calls.popitem()[0].cancel()
        self._threads.shutdown(wait=False, cancel_futures=True)
        self._is_closed = True

    def _start_jobs(self, flow_id: Hashable) -> None:
        flow, loop = self._flows[flow_id], asyncio.get_running_loop()
        while flow.waiting_calls and flow.job_count < self._flow_thread_count:
            futures = list(itertools.islice(flow.waiting_calls, self._job_call_count))
            calls = {future: flow.waiting_calls.pop(future) for future in futures}
            job = loop.run_in_executor(self._threads, _run_functions, list(calls.values()))
            job.add_done_callback(partial(self._end_job, flow_id, calls))
            flow.job_count += 1
            flow.started_count += len(calls)
        if not flow.job_count:
            del self._flows[flow_id]

    def _end_job(
        self, flow_id: Hashable, calls: _Calls, job: asyncio.Future[list[_Outcome]]
    ) -> None:
        flow = self._flows[flow_id]
        flow.job_count -= 1
        flow.started_count -= len(calls)
        outcomes = [] if job.cancelled() else job.result()
        for future, (result, error) in zip(calls, outcomes, strict=False):
            if future.cancelled():
                continue
            if error is None:
                future.set_result(result)
            else:
                future.set_exception(error)
        for future in calls if self._is_closed else ():
            future.cancel()
        if remaining_calls := {key: function for key, function in calls.items() if not key.done()}:
            flow.waiting_calls = remaining_calls | flow.waiting_calls
        self._start_jobs(flow_id)


def _run_functions(functions: list[Callable[[], Any]]) -> list[_Outcome]:
    outcomes: list[_Outcome] = []
    deadline_s = get_time_s() + MAX_JOB_TIME_S
    for function in functions:
        try:
            outcomes.append((function(), None))
        except Exception as error:
            outcomes.append((None, error))
        if get_time_s() > deadline_s:
            break
    return outcomes
