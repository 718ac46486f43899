"""Serves a real checkpoint on workers with 4, 1 and 1 threads, against the subsets of a drain.

python -m benchmarks.uneven_threads MODEL_DIRECTORY [--window-s 30] [--constant-load-s 660]

`--cores` pins the workers to six cores in this order, and keeps all other processes off them.
"""

from __future__ import annotations

import argparse
import asyncio
import os
import random
import tempfile
from collections.abc import Sequence
from pathlib import Path

from layerpool.client import AsyncClient
from layerpool.testbed.hosts.pool import LocalPool
from layerpool.testbed.hosts.spec import PoolSpec, WorkerSpec

THREAD_COUNTS = {"four": 4, "one-a": 1, "one-b": 1}
DRAINED_SETS = ((), ("one-b",), ("one-a", "one-b"))
STREAM_COUNTS = (1, 16, 64)
SETTLE_DURATION_S = 20.0
MEMORY_BYTES = 16 * 10**9


class UnevenPool(LocalPool):
    worker_cores: Sequence[int] = ()

    def start_host(self, host: str) -> None:
        super().start_host(host)
        if self.worker_cores and host in THREAD_COUNTS:
            names = [name for name, count in THREAD_COUNTS.items() for _ in range(count)]
            pairs = zip(names, self.worker_cores, strict=True)
            os.sched_setaffinity(self.get_pid(host), {core for name, core in pairs if name == host})

    def _get_worker_arguments(self, host: str) -> list[str]:
        thread_count = str(THREAD_COUNTS.get(host, 1))
        return [*super()._get_worker_arguments(host), "--threads", thread_count, "--nice", "0"]


class Load:
    def __init__(self, client: AsyncClient) -> None:
        self.token_count = 0
        self._client = client
        self._generator = random.Random(0)
        self._tasks: list[asyncio.Task[None]] = []

    def set_stream_count(self, count: int) -> None:
        while len(self._tasks) > count:
            self._tasks.pop().cancel()
        while len(self._tasks) < count:
            self._tasks.append(asyncio.create_task(self._run_requests()))

    async def measure_rate(self, duration_s: float) -> float:
        first_count = self.token_count
        await asyncio.sleep(duration_s)
        for task in self._tasks:
            if task.done():
                task.result()
        return (self.token_count - first_count) / duration_s

    async def _run_requests(self) -> None:
        while True:
            request = {
                "prompt": [self._generator.randrange(100, 10_000) for _ in range(16)],
                "max_tokens": self._generator.randint(100, 300),
                "ignore_eos": True,
                "return_token_ids": True,
            }
            async for chunk in self._client.stream_completion(request):
                self.token_count += len(chunk["choices"][0].get("token_ids") or ())


async def print_window(pool: LocalPool, load: Load, label: str, duration_s: float) -> None:
    first_epoch = pool.get_status().pipelines[0].epoch
    rate = await load.measure_rate(duration_s)
    status = pool.get_status()
    pipeline = status.pipelines[0]
    routes = [
        " ".join(f"{stage.node}:{len(stage.layers)}" for stage in stages)
        for stages in (pipeline.stages, pipeline.prompt_stages)
    ]
    reasons = [cutover.reason for cutover in pipeline.cutovers if cutover.epoch > first_epoch]
    speeds = {node.name: round(node.speed, 2) for node in status.nodes if node.speed}
    print(f"{label}: {rate:.1f} tokens/s; {routes}; {speeds}; load {os.getloadavg()[0]:.0f}")
    print(*(f"    cutover: {reason}\n" for reason in reasons), sep="", end="", flush=True)


async def run_benchmark(pool: LocalPool, window_s: float, constant_load_s: float) -> None:
    async with AsyncClient(pool.urls, pool.api_key) as client:
        load = Load(client)
        for stream_count in STREAM_COUNTS if window_s else ():
            load.set_stream_count(stream_count)
            for drained_names in DRAINED_SETS:
                for name in THREAD_COUNTS:
                    pool.drain_host(name, name in drained_names)
                await asyncio.sleep(SETTLE_DURATION_S)
                label = f"{stream_count} streams, drained {list(drained_names)}"
                await print_window(pool, load, label, window_s)
        for name in THREAD_COUNTS:
            pool.drain_host(name, False)
        load.set_stream_count(16)
        for minute in range(int(constant_load_s // 60)):
            await print_window(pool, load, f"16 streams, minute {minute}", 60.0)
        load.set_stream_count(0)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model_directory", type=Path)
    parser.add_argument("--window-s", type=float, default=30.0)
    parser.add_argument("--constant-load-s", type=float, default=660.0)
    parser.add_argument("--cores", type=int, nargs=sum(THREAD_COUNTS.values()), default=())
    arguments = parser.parse_args()
    if arguments.cores:
        UnevenPool.worker_cores = arguments.cores
        os.sched_setaffinity(0, os.sched_getaffinity(0).difference(arguments.cores))
    spec = PoolSpec(
        arguments.model_directory, tuple(WorkerSpec(name, MEMORY_BYTES) for name in THREAD_COUNTS)
    )
    with (
        tempfile.TemporaryDirectory() as directory,
        UnevenPool(spec, Path(directory) / "pool") as pool,
    ):
        pool.wait_until_ready(600.0)
        asyncio.run(run_benchmark(pool, arguments.window_s, arguments.constant_load_s))


if __name__ == "__main__":
    main()
