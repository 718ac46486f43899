"""Starts the load of company-floors.toml over HTTPS on five coordinators with saturated loops.

A few cheap workers replace the 300 desktops. A delay in each iteration of the coordinators' event
loops replaces the work that those would cause. Prompts are short, so that no prefill limits
admission, and stop strings give each stored request the size that the scenario's prompts would.
"""

from __future__ import annotations

import argparse
import asyncio
import contextlib
import gc
import random
import ssl
from collections import Counter
from collections.abc import Mapping
from pathlib import Path
from typing import Any
from unittest import mock

import aiohttp
import msgspec
import numpy as np
import uvloop
from many_workers import (
    PROMPT_TOKENS,
    SCALE,
    SCENARIO,
    START_TIMEOUT_S,
    ShortPromptWorkload,
    count_log_events,
    start_workers,
)

from layerpool.client import AsyncClient, ChunkStream
from layerpool.environment import get_time_s
from layerpool.models.reference import verify_streams
from layerpool.security.https import AUTHORITY_FILE_NAME
from layerpool.testbed.hosts.host_commands import HostCommands
from layerpool.testbed.hosts.launcher import interrupt_on_termination, raise_file_limit
from layerpool.testbed.hosts.model_cache import get_cached_model
from layerpool.testbed.hosts.pool import LocalPool
from layerpool.testbed.hosts.spec import PoolSpec
from layerpool.testbed.load.clients import LoadGenerator
from layerpool.testbed.reports.records import StreamRecord

COORDINATOR_SCRIPT = Path(__file__).with_name("busy_coordinator.py")
PROGRESS_INTERVAL_S = 10
MIN_RUNNING_SHARE = 0.95  # the other clients wait for the first token of their next request
VERIFIED_STREAM_COUNT = 200
WARM_UP_CONCURRENCY = 200
STOP_STRINGS = [f"\N{SECTION SIGN}{index:0250}" for index in range(10)]
MODEL = msgspec.structs.replace(
    SCENARIO.model,
    layer_count=2,
    layer_weight_bytes=10**9,
    batch_cost_ms=100.0,
    token_cost_ms=0.002,
    context_cost_ms=0.0,
    layer_cost_factors={},
)


class PaddingClient(AsyncClient):
    def stream_completion(self, body: Mapping[str, Any]) -> ChunkStream:
        return super().stream_completion({**body, "stop": STOP_STRINGS})


async def warm_up_clients(clients: list[PaddingClient], model_name: str, url_count: int) -> None:
    """Let each client verify each coordinator's certificate, as in a scenario's calibration."""

    async def send_request(client: AsyncClient) -> None:
        body = {"model": model_name, "prompt": [1], "max_tokens": 1}
        async with semaphore:
            async for _ in client.stream_completion(body):
                pass

    semaphore = asyncio.Semaphore(WARM_UP_CONCURRENCY)
    await asyncio.gather(*map(send_request, clients * url_count))


async def generate_load(pool: LocalPool, options: argparse.Namespace) -> list[StreamRecord]:
    async def count_connection(*_: object) -> None:
        counts["connections"] += 1

    manifest, counts = pool.model.manifest, Counter[str]()
    urls = [url.replace("http:", "https:") for url in pool.urls]
    table = msgspec.structs.replace(
        SCENARIO.load, prompt_tokens=PROMPT_TOKENS, slow_reader_fraction=0.0
    )
    workload = ShortPromptWorkload(
        table, manifest.max_context_tokens, manifest.vocabulary_size, options.seed
    )
    keys = [pool.admin.create_key(f"key-{index}") for index in range(table.api_key_count)]
    trace = aiohttp.TraceConfig()
    trace.on_connection_create_start.append(count_connection)
    authority_path = pool.get_data_directory(pool.spec.coordinator_names[0]) / AUTHORITY_FILE_NAME
    connector = aiohttp.TCPConnector(limit=0, ssl=ssl.create_default_context(cafile=authority_path))
    session = aiohttp.ClientSession(connector=connector, trace_configs=[trace])
    async with session, asyncio.TaskGroup() as tasks:
        clients = [
            PaddingClient(random.Random(index).sample(urls, len(urls)), key, session)
            for index, key in enumerate(keys)
        ]
        await warm_up_clients(clients, manifest.name, len(urls))
        counts.clear()
        temporary_path = options.output_directory / "delay.tmp"
        temporary_path.write_text(str(options.iteration_delay_s))
        temporary_path.rename(options.output_directory / "delay")
        load, start_s = LoadGenerator(clients, manifest.name, workload, tasks), get_time_s()
        load.start_closed_loop(options.stream_count)
        for elapsed_s in range(1, options.timeout_s + 1):
            await asyncio.sleep(start_s + elapsed_s - get_time_s())
            running_count = load.count_running_streams()
            has_started = running_count >= MIN_RUNNING_SHARE * options.stream_count
            if has_started or elapsed_s % PROGRESS_INTERVAL_S == 0:
                print(
                    f"{elapsed_s} s: {running_count} streams run, {load.token_count} tokens, "
                    f"{counts['connections']} connections",
                    flush=True,
                )
            if has_started:
                break
        await load.cancel_requests()
    return list(load.iterate_records(start_s))


def print_summary(records: list[StreamRecord]) -> None:
    waits_s = [r.token_times_s[0] - r.sent_s for r in records if r.token_ids]
    admitted_count = sum(record.request_id is not None for record in records)
    duration_s = max(record.end_s for record in records)
    print(
        f"{admitted_count / duration_s:.1f} admissions/s in {duration_s:.0f} s; first token after "
        f"{np.median(waits_s or [np.nan]):.1f} s, at most {max(waits_s, default=np.nan):.1f} s; "
        f"{sum(record.resume_count for record in records)} resumes"
    )
    print(dict(Counter(record.message[:90] for record in records if record.message)))


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="A new directory for disks and logs.")
    parser.add_argument("--iteration-delay-s", type=float, default=0.05)
    parser.add_argument("--stream-count", type=int, default=5000)
    parser.add_argument("--timeout-s", type=int, default=120)
    parser.add_argument("--seed", type=int, default=SCENARIO.seed)
    parser.set_defaults(worker_count=10, process_count=2, cost_factor=2.0)
    return parser.parse_args()


def run_benchmark(options: argparse.Namespace) -> None:
    def build_busy_command(*arguments: object) -> list[str]:
        command = build_command(*arguments)  # type: ignore[arg-type]
        if "coordinator" in command:
            index = command.index("-m")
            command[index : index + 2] = str(COORDINATOR_SCRIPT), str(delay_path)
        return command

    raise_file_limit()
    gc.disable()  # a collection would delay every client
    options.output_directory.mkdir(parents=True)
    build_command, delay_path = HostCommands.build_command, options.output_directory / "delay"
    spec = PoolSpec(
        get_cached_model(MODEL, SCALE),
        workers=(),
        coordinator_count=5,
        coordinator_arguments=(f"--min-worker-count={options.worker_count}", "--pipeline-count=5"),
    )
    with contextlib.ExitStack() as stack:
        stack.enter_context(mock.patch.object(HostCommands, "build_command", build_busy_command))
        pool = stack.enter_context(LocalPool(spec, options.output_directory))
        start_workers(pool, options, stack)
        pool.wait_until(
            lambda: {p.load.state for p in pool.admin.get_status().pipelines} == {"serving"},
            "every pipeline to serve",
            START_TIMEOUT_S,
        )
        print({name: pool.get_pid(name) for name in spec.coordinator_names}, flush=True)
        first_counts = count_log_events(pool)
        records = uvloop.run(generate_load(pool, options))
        print(dict(count_log_events(pool) - first_counts))
    print_summary(records)
    records = [record for record in records if record.token_ids][:VERIFIED_STREAM_COUNT]
    indexes = verify_streams(spec.model_path, [r.create_reference_request() for r in records])
    wrong_count = sum(index is not None for index in indexes)
    print(f"{len(records)} streams compared, {wrong_count} wrong")
    raise SystemExit(wrong_count > 0)


if __name__ == "__main__":
    with interrupt_on_termination():
        run_benchmark(parse_options())
