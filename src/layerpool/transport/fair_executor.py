"""A thread pool in which no caller's backlog delays another caller."""

from __future__ import annotations

import asyncio
from collections.abc import Callable, Hashable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import TypeVar

Result = TypeVar("Result")


@dataclass
class _Flow:
    semaphore: asyncio.Semaphore
    call_count: int = 0  # waiting or running


class FairExecutor:
    """Starts the calls of each flow in order, on at most `flow_thread_count` threads at once."""

    def __init__(self, thread_count: int, name: str, flow_thread_count: int = 1) -> None:
        self._flow_thread_count = flow_thread_count
        self._threads = ThreadPoolExecutor(thread_count, thread_name_prefix=name)
        self._flows: dict[Hashable, _Flow] = {}

    def count_calls(self, flow_id: Hashable) -> int:
        flow = self._flows.get(flow_id)
        return flow.call_count if flow else 0

    async def run_call(self, flow_id: Hashable, function: Callable[[], Result]) -> Result:
        """A cancelled call that has started keeps its flow's turn until `function` returns."""
        flow = self._flows.setdefault(flow_id, _Flow(asyncio.Semaphore(self._flow_thread_count)))
        flow.call_count += 1
        try:
            await flow.semaphore.acquire()
        except asyncio.CancelledError:
            self._remove_call(flow_id)
            raise

        def end_turn(_: object) -> None:
            flow.semaphore.release()
            self._remove_call(flow_id)

        future = asyncio.get_running_loop().run_in_executor(self._threads, function)
        future.add_done_callback(end_turn)
        return await asyncio.shield(future)

    def close(self) -> None:
        self._threads.shutdown(wait=False, cancel_futures=True)

    def _remove_call(self, flow_id: Hashable) -> None:
        self._flows[flow_id].call_count -= 1
        if not self._flows[flow_id].call_count:
            del self._flows[flow_id]
