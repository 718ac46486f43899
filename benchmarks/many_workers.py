"""Loads real coordinators with many cheap workers and streams on one machine.

The model, the desktops, their switches and the API keys are those of company-floors.toml. Prompts
are short, links are unlimited, memory is ample, and layers sleep instead of computing, so only the
coordinators' figures count. With several coordinators, the first pipeline's leader is then killed.
"""

from __future__ import annotations

import argparse
import asyncio
import contextlib
import gc
import multiprocessing
import random
import re
from collections import Counter
from itertools import pairwise
from pathlib import Path

import aiohttp
import msgspec
import numpy as np
import psutil
import uvloop
from cheap_workers import NAME_PREFIX, run_workers

from layerpool.client import AsyncClient
from layerpool.environment import get_time_s
from layerpool.models.reference import verify_streams
from layerpool.settings import Address, PoolSettings
from layerpool.testbed.hosts.launcher import interrupt_on_termination, raise_file_limit
from layerpool.testbed.hosts.model_cache import get_cached_model
from layerpool.testbed.hosts.pool import LocalPool
from layerpool.testbed.hosts.spec import PoolSpec, WorkerSpec, scale_memory
from layerpool.testbed.load.clients import LoadGenerator
from layerpool.testbed.load.workload import Workload
from layerpool.testbed.reports.records import StreamRecord, write_lines
from layerpool.testbed.scenario import LengthDistribution, read_scenario

SCENARIO = read_scenario(Path(__file__).parent / "scenarios" / "company-floors.toml")
SCALE = 512
WEIGHT_SCALE = 16  # divides the weights further, since one machine copies them for all workers
PROMPT_TOKENS = LengthDistribution(median=4, sigma=0.5, max=16)
START_TIMEOUT_S = 600.0
SETTLING_S = 15.0
PROGRESS_INTERVAL_S = 10.0
LOG_EVENTS = {
    "lease expiries": "the lease has expired",
    "failovers": " is unreachable| has reconnected",
    "exclusions": "excluding ",
    "epochs": " epoch ",
}


class ShortPromptWorkload(Workload):
    def draw_steady_state_lengths(self, generator: random.Random) -> tuple[int, int]:
        """Omit the context that a stream has generated so far, whose prefill takes minutes."""
        return self.draw_lengths(generator)[0], super().draw_steady_state_lengths(generator)[1]


def create_model(layer_count: int, token_cost_ratio: float) -> Path:
    """Keep the model's total cache size and cost. A worker's CPU time grows with `layer_count`."""
    model, ratio = SCENARIO.model, SCENARIO.model.layer_count / layer_count
    table = msgspec.structs.replace(
        model,
        layer_count=layer_count,
        layer_weight_bytes=round(model.layer_weight_bytes * ratio / WEIGHT_SCALE),
        cache_bytes_per_token=round(model.cache_bytes_per_token * ratio),
        batch_cost_ms=model.batch_cost_ms * ratio,
        token_cost_ms=model.token_cost_ms * ratio * token_cost_ratio,
        context_cost_ms=model.context_cost_ms * ratio * token_cost_ratio,
        layer_cost_factors={},
    )
    return get_cached_model(table, SCALE)


def start_workers(
    pool: LocalPool, options: argparse.Namespace, stack: contextlib.ExitStack
) -> dict[str, psutil.Process]:
    nodes, specs, processes = SCENARIO.expand_nodes(), [], {}
    for index in range(options.worker_count):
        node = nodes[index * len(nodes) // options.worker_count]
        memory_bytes = scale_memory(node.memory_gb, SCALE)
        speed = node.speed / options.cost_factor
        specs.append(WorkerSpec(f"{NAME_PREFIX}{index}", memory_bytes, speed, switch=node.switch))
    endpoints = [pool.network.endpoints[name] for name in pool.spec.coordinator_names]
    addresses = tuple(Address(endpoint.address, endpoint.pool_port) for endpoint in endpoints)
    for index in range(options.process_count):
        name, group = f"workers-{index}", specs[index :: options.process_count]
        arguments = group, pool.get_data_directory(name), pool.get_cluster().worker_token, addresses
        process = multiprocessing.get_context("spawn").Process(target=run_workers, args=arguments)
        process.start()
        stack.callback(process.kill)
        processes[name] = psutil.Process(process.pid)
    return processes


def list_coordinator_processes(pool: LocalPool) -> dict[str, psutil.Process]:
    processes = {}
    for name in pool.spec.coordinator_names:
        processes[name] = psutil.Process(pool.get_pid(name))
        processes |= {f"{name}/{child.name()}": child for child in processes[name].children()}
    return processes


def count_log_events(pool: LocalPool) -> Counter[str]:
    text = "".join(pool.get_log_path(name).read_text() for name in pool.spec.coordinator_names)
    return Counter({label: len(re.findall(pattern, text)) for label, pattern in LOG_EVENTS.items()})


async def measure_phase(
    title: str, pool: LocalPool, processes: dict[str, psutil.Process], duration_s: float
) -> tuple[float, float]:
    """Print each process's CPU use and the logged events. Return the start and end times."""
    start_s, first_counts = get_time_s(), count_log_events(pool)
    first_cpu_s = {name: sum(process.cpu_times()[:2]) for name, process in processes.items()}
    print(f"{title}:", flush=True)
    await asyncio.sleep(duration_s)
    for name, process in processes.items():
        core_count = (sum(process.cpu_times()[:2]) - first_cpu_s[name]) / (get_time_s() - start_s)
        print(f"  {name}: {core_count:.2f} cores, {process.memory_info().rss // 10**6} MB")
    counts = count_log_events(pool) - first_counts
    print("  " + ", ".join(f"{counts[label]} {label}" for label in LOG_EVENTS), flush=True)
    return start_s, get_time_s()


async def generate_load(
    pool: LocalPool, processes: dict[str, psutil.Process], options: argparse.Namespace
) -> tuple[list[StreamRecord], dict[str, tuple[float, float]]]:
    """Return the streams, and the start and end time of each phase."""
    manifest, urls, phases = pool.model.manifest, pool.urls, {}
    table = msgspec.structs.replace(
        SCENARIO.load, prompt_tokens=PROMPT_TOKENS, slow_reader_fraction=0.0
    )
    workload = ShortPromptWorkload(
        table, manifest.max_context_tokens, manifest.vocabulary_size, SCENARIO.seed
    )
    keys = [pool.admin.create_key(f"key-{index}") for index in range(table.api_key_count)]
    session = aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0))
    async with session, asyncio.TaskGroup() as tasks:
        clients = [
            AsyncClient(random.Random(index).sample(urls, len(urls)), key, session)
            for index, key in enumerate(keys)
        ]
        load = LoadGenerator(clients, manifest.name, workload, tasks)
        load.start_closed_loop(options.stream_count)
        async with asyncio.timeout(START_TIMEOUT_S):
            while load.started_client_count < options.stream_count:
                await asyncio.sleep(PROGRESS_INTERVAL_S)
                counts = load.started_client_count, load.count_running_streams()
                print(f"{counts[0]} clients started, {counts[1]} streams run", flush=True)
        await asyncio.sleep(SETTLING_S)
        phases["Healthy"] = await measure_phase("Healthy", pool, processes, options.duration_s)
        if len(urls) > 1:
            leader = (await asyncio.to_thread(pool.admin.get_status)).pipelines[0].leader
            await asyncio.to_thread(pool.kill_host, leader)
            survivors = {k: v for k, v in processes.items() if k.partition("/")[0] != leader}
            title = f"After the kill of {leader}"
            phases[title] = await measure_phase(title, pool, survivors, options.duration_s)
        await load.cancel_requests()
    return list(load.iterate_records(0.0)), phases


def describe_streams(records: list[StreamRecord], start_s: float, end_s: float) -> str:
    """A pause that lasts until the end of its stream, or past `end_s`, counts too."""
    gaps_s, pauses_s = [], []
    for record in records:
        intervals = pairwise([*record.token_times_s, record.end_s])
        stream_gaps_s = [
            min(next_s, end_s) - previous_s
            for previous_s, next_s in intervals
            if start_s < next_s and previous_s < end_s
        ]
        gaps_s += stream_gaps_s
        pauses_s.append(max(stream_gaps_s, default=0.0))
    token_count = sum(start_s < time_s <= end_s for r in records for time_s in r.token_times_s)
    return (
        f"{token_count / (end_s - start_s):.0f} tokens/s, median gap {np.median(gaps_s):.2f} s, "
        f"longest pause {max(pauses_s):.2f} s, {sum(s > 8 for s in pauses_s)} streams over 8 s"
    )


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="A new directory for disks and logs.")
    parser.add_argument("--worker-count", type=int, default=300)
    parser.add_argument("--stream-count", type=int, default=5000)
    parser.add_argument("--coordinator-count", type=int, default=5)
    parser.add_argument("--process-count", type=int, default=10, help="For all workers together.")
    parser.add_argument("--layer-count", type=int, default=80, help="Fewer layers are larger.")
    parser.add_argument("--cost-factor", type=float, default=2.0, help="On each layer's time.")
    parser.add_argument(
        "--token-cost-ratio", type=float, default=1.0, help="A lower one starts the streams sooner."
    )
    parser.add_argument("--failure-timeout-s", type=float, default=PoolSettings.failure_timeout_s)
    parser.add_argument("--duration-s", type=float, default=40.0, help="Of each phase.")
    return parser.parse_args()


def run_benchmark(options: argparse.Namespace) -> None:
    raise_file_limit()
    gc.disable()  # a collection would appear as a pause of every stream
    options.output_directory.mkdir(parents=True)
    spec = PoolSpec(
        create_model(options.layer_count, options.token_cost_ratio),
        workers=(),
        coordinator_count=options.coordinator_count,
        coordinator_arguments=(
            f"--min-worker-count={options.worker_count}",
            f"--failure-timeout-s={options.failure_timeout_s}",
        ),
    )
    with contextlib.ExitStack() as stack:
        pool = stack.enter_context(LocalPool(spec, options.output_directory))
        start_s, processes = get_time_s(), start_workers(pool, options, stack)
        pool.wait_until(
            lambda: {p.load.state for p in pool.admin.get_status().pipelines} == {"serving"},
            "every pipeline to serve",
            START_TIMEOUT_S,
        )
        print(f"Serving after {get_time_s() - start_s:.0f} s: {dict(count_log_events(pool))}")
        processes |= list_coordinator_processes(pool) | {"load": psutil.Process()}
        records, phases = uvloop.run(generate_load(pool, processes, options))
    write_lines(options.output_directory / "streams.jsonl", records)
    for title, (start_s, end_s) in phases.items():
        print(f"{title}: {describe_streams(records, start_s, end_s)}")
    print(f"Outcomes: {dict(Counter(record.outcome for record in records))}", flush=True)
    records = [record for record in records if record.token_ids]
    indexes = verify_streams(spec.model_path, [r.create_reference_request() for r in records])
    wrong_count = sum(
        index is not None or record.is_malformed
        for index, record in zip(indexes, records, strict=True)
    )
    print(f"{sum(len(r.token_ids) for r in records)} tokens compared, {wrong_count} wrong streams")
    raise SystemExit(wrong_count > 0)


if __name__ == "__main__":
    with interrupt_on_termination():
        run_benchmark(parse_options())
