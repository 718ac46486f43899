"""Compare the CPU time per generated token of several source trees, on pools of real processes.

All pools of a round run at once, and their coordinators share one core, so a disturbance of the
machine affects all trees alike. Layers are so cheap that the coordinators limit the rate.
Requests share no prefix and use no sampling option. Needs Linux and three cores.

Example: python benchmarks/token_overhead.py old/src src "src --no-prefix-reuse" --cores 0 1 2
"""

import argparse
import asyncio
import contextlib
import json
import math
import os
import random
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import aiohttp

SCENARIO = """
name = "token-overhead"
seed = 1
duration_s = 60
nodes = [{ name = "desk", count = 2, memory_gb = 2, speed = 1.0 }]
network = { link_mbit_s = 1000 }
pool = { coordinator_count = 1, pipeline_count = 1 }

[model]
layer_count = 4
layer_weight_bytes = 1_000_000
cache_bytes_per_token = 16
activation_bytes = 64
max_context_tokens = 4096
batch_cost_ms = 0.2
token_cost_ms = 0.0
context_cost_ms = 0.0

[load]
concurrency = 1
prompt_tokens = { median = 1, sigma = 0, max = 1 }
output_tokens = { median = 1, sigma = 0, max = 1 }
"""
START_TIMEOUT_S = 120.0
PROMPT_TOKEN_COUNTS, OUTPUT_TOKEN_COUNTS = (100, 700), (100, 1000)  # uniform ranges


class MeasuredPool:
    def __init__(self, variant, directory, resources):
        """`variant` is a source directory, followed by options of `layerpool up`."""
        source_directory, *options = variant.split()
        directory.mkdir()
        (scenario_path := directory / "scenario.toml").write_text(SCENARIO)
        self.token_count = 0
        self._cluster_path = directory / "state" / "cluster.json"
        command = [sys.executable, "-m", "layerpool", "up", scenario_path, "--loopback"]
        process = subprocess.Popen(
            [*command, "--state-directory", self._cluster_path.parent, *options],
            env={**os.environ, "PYTHONPATH": str(Path(source_directory).resolve())},
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        self._process = resources.enter_context(process)
        resources.callback(process.terminate)

    def wait_until_ready(self):
        deadline_s = time.monotonic() + START_TIMEOUT_S
        while not self._cluster_path.exists():
            if self._process.poll() is not None or time.monotonic() > deadline_s:
                raise RuntimeError(f"the pool has not written {self._cluster_path}")
            time.sleep(0.1)
        self._cluster = json.loads(self._cluster_path.read_text())
        (self._coordinator,) = self._cluster["coordinators"].values()
        self._worker_pids = [worker["pid"] for worker in self._cluster["workers"].values()]

    def pin_processes(self, cores):
        """The coordinator gets the first core, and the workers share the others."""
        for pid in [self._coordinator["pid"], *self._worker_pids]:
            for thread_id in os.listdir(f"/proc/{pid}/task"):
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(
                        int(thread_id), cores[1:] if pid in self._worker_pids else cores[:1]
                    )

    def read_counters(self):
        """Return the token count, and the CPU seconds of the coordinator and of the workers.

        Those of the workers exclude the compute threads, whose time the scenario prescribes.
        """
        worker_s = sum(map(read_main_thread_time_s, self._worker_pids))
        return self.token_count, read_cpu_time_s(self._coordinator["pid"]), worker_s

    async def run_client(self, session, seed):
        generator = random.Random(seed)
        url = f"{self._coordinator['url']}/v1/completions"
        headers = {"Authorization": f"Bearer {self._cluster['api_key']}"}
        output_ratio = generator.random()  # starts in the middle of a stream
        while True:
            body = {
                "prompt": generator.choices(range(250), k=generator.randint(*PROMPT_TOKEN_COUNTS)),
                "max_tokens": math.ceil(generator.randint(*OUTPUT_TOKEN_COUNTS) * output_ratio),
                "ignore_eos": True,
                "stream": True,
            }
            output_ratio = 1.0
            async with session.post(url, json=body, headers=headers) as response:
                async for data in response.content.iter_any():
                    self.token_count += data.count(b'"token_index"')


def read_cpu_time_s(pid):
    return time.clock_gettime((~pid << 3) | 2)  # the result of clock_getcpuclockid(pid) on Linux


def read_main_thread_time_s(pid):
    return int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) / 1e9


async def measure_pools(pools, arguments):
    """Return, for each pool, its microseconds per token on the coordinator and on the workers."""
    connector = aiohttp.TCPConnector(limit=0)
    async with (
        aiohttp.ClientSession(connector=connector, raise_for_status=True) as session,
        asyncio.TaskGroup() as group,
    ):
        tasks = []
        for seed in range(arguments.streams):
            tasks += [group.create_task(pool.run_client(session, seed)) for pool in pools]
            await asyncio.sleep(arguments.warm_up_s / 2 / arguments.streams)
        await asyncio.sleep(arguments.warm_up_s / 2)
        first_counters = [pool.read_counters() for pool in pools]
        await asyncio.sleep(arguments.window_s)
        last_counters = [pool.read_counters() for pool in pools]
        for task in tasks:
            task.cancel()
    return [
        [(last[role] - first[role]) / (last[0] - first[0]) * 1e6 for role in (1, 2)]
        for first, last in zip(first_counters, last_counters, strict=True)
    ]


def run_round(arguments):
    variants = random.sample(list(enumerate(arguments.variants)), len(arguments.variants))
    os.sched_setaffinity(0, arguments.cores)
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as resources:
        pools = {}
        for index, variant in variants:  # one by one, as each prefers the same HTTP port
            pools[index] = pool = MeasuredPool(variant, Path(directory) / str(index), resources)
            pool.wait_until_ready()
        for pool in pools.values():
            pool.pin_processes(arguments.cores)
        os.sched_setaffinity(0, arguments.cores[1:])
        results = asyncio.run(measure_pools(list(pools.values()), arguments))
    return [result for _, result in sorted(zip(pools, results, strict=True))]


def format_comparison(values, baselines):
    changes = [value / baseline - 1 for value, baseline in zip(values, baselines, strict=True)]
    standard_error = statistics.stdev(changes) / math.sqrt(len(changes))
    mean_change = statistics.mean(changes)
    return f"{statistics.mean(values):.1f} us ({mean_change:+.1%} +- {standard_error:.1%})"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("variants", nargs="+", help="the first is the baseline")
    parser.add_argument("--cores", type=int, nargs="+", default=[0, 1, 2])
    parser.add_argument("--rounds", type=int, default=8)
    parser.add_argument("--streams", type=int, default=400)
    parser.add_argument("--warm-up-s", type=float, default=8.0)
    parser.add_argument("--window-s", type=float, default=20.0)
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # stops the pools
    rounds = []
    for _ in range(arguments.rounds):
        rounds.append(run_round(arguments))
        times = "; ".join(f"{first:.1f}, {second:.1f}" for first, second in rounds[-1])
        print(f"{times}; load average {os.getloadavg()[0]:.0f}", flush=True)
    print("CPU time per token, with its change and the standard error of that:")
    for index, variant in enumerate(arguments.variants):
        coordinator, workers = (
            format_comparison([r[index][role] for r in rounds], [r[0][role] for r in rounds])
            for role in (0, 1)
        )
        print(f"{variant}: coordinator {coordinator}, workers {workers}")


if __name__ == "__main__":
    main()
