"""Compare the estimate of `layerpool model inspect` with a run, on pinned cores (Linux).

Example: python benchmarks/estimate_accuracy.py models/smollm2 --workers 0 1 2 --other-cores 3

Each round estimates a load, runs it, and prints a JSON line with both and the cores' steal time.
The rounds with one stream come first.
"""

import argparse
import asyncio
import contextlib
import json
import os
import random
import statistics
import tempfile
import time
from collections import Counter
from functools import partial
from pathlib import Path

import aiohttp
import msgspec
import psutil
from llama_pool import NO_SPECULATION, pin_process
from llama_throughput import stream_completion

from layerpool.cli.access import PoolAccess
from layerpool.estimate.pool import estimate_pool
from layerpool.estimate.queueing import RequestLoad
from layerpool.models.synthetic import SyntheticConfig, create_model
from layerpool.protocol.capacity import PoolCapacity
from layerpool.testbed.hosts.model_cache import link_or_copy
from layerpool.testbed.hosts.pool import LocalPool
from layerpool.testbed.hosts.spec import PoolSpec, WorkerSpec
from layerpool.testbed.options import PoolOptions
from layerpool.testbed.reports.monitor import is_settled

PERIOD_S = 20  # of the throughputs that show how the pool settles


@contextlib.contextmanager
def start_pool(model_path, worker_texts, memory_bytes=None, coordinator_arguments=NO_SPECULATION):
    """A worker's text is its cores, such as `0,1`, and optionally `:INSTRUCTION_SET`."""
    core_sets, workers = [], []
    for index, text in enumerate(worker_texts):
        cores, _, instruction_set = text.partition(":")
        core_sets.append([int(core) for core in cores.split(",")])
        environment = {"LAYERPOOL_INSTRUCTION_SET": instruction_set} if instruction_set else {}
        workers.append(WorkerSpec(f"desk-{index}", memory_bytes, environment=environment))
    options = PoolOptions(thread_count=len(core_sets[0]), pipeline_count=1)
    spec = PoolSpec(
        model_path, tuple(workers), options=options, coordinator_arguments=coordinator_arguments
    )
    with tempfile.TemporaryDirectory() as directory:
        pool = LocalPool(spec, Path(directory))
        for worker in workers:
            layer_directory = pool.get_data_directory(worker.name) / "layers"
            layer_directory.mkdir(parents=True)
            for path in model_path.glob("layers/*.bin"):
                link_or_copy(path, layer_directory / path.name)
        own_cores = os.sched_getaffinity(0)
        os.sched_setaffinity(0, own_cores.union(*core_sets))  # so that the workers start sooner
        with pool:
            os.sched_setaffinity(0, own_cores)
            worker_cores = dict(zip((worker.name for worker in workers), core_sets, strict=True))
            for host in pool.spec.host_names:
                pin_process(pool.get_pid(host), worker_cores.get(host, own_cores))
            pool.wait_until(lambda: is_settled(pool.get_status()), "the standbys")
            pool.wait_until_ready()
            yield pool


async def run_load(pool, load, warm_up_s, duration_s):
    """The clients' first requests have uneven lengths, so that they do not stay in step."""
    first_s = time.perf_counter()
    start_s = first_s + warm_up_s
    end_s, records, generator = start_s + duration_s, [], random.Random()

    async def run_client(session, index):
        token_count = max(load.output_tokens * (index + 1) // load.stream_count, 2)
        while time.perf_counter() < end_s:
            body = {
                "model": pool.model.manifest.name,
                "prompt": generator.choices(range(300, 30000), k=load.prompt_tokens),
                "max_tokens": token_count,
                "ignore_eos": True,
                "stream": True,
                "stream_options": {"include_usage": True},
            }
            records.append(await stream_completion(session, body))
            token_count = round(load.output_tokens * generator.uniform(0.7, 1.3))

    async with aiohttp.ClientSession(
        pool.urls[0],
        connector=aiohttp.TCPConnector(limit=0),
        headers={"Authorization": f"Bearer {pool.api_key}"},
    ) as session:
        await asyncio.gather(*(run_client(session, i) for i in range(load.stream_count)))
    if load.stream_count == 1:  # whole requests only, which nothing else affects
        records = [record for record in records if record.chunk_times_s[-1] > start_s]
        start_s, end_s = records[0].sent_s, records[-1].chunk_times_s[-1]
    periods = Counter((t - first_s) // PERIOD_S for r in records for t in r.chunk_times_s)
    times_s = [[t for t in record.chunk_times_s if start_s <= t <= end_s] for record in records]
    times_s = [times for times in times_s if times]
    delays_s = [r.chunk_times_s[0] - r.sent_s for r in records if start_s <= r.sent_s < end_s]
    return {
        "stream_tokens_per_s": sum(len(t) - 1 for t in times_s)
        / sum(t[-1] - t[0] for t in times_s),
        "total_tokens_per_s": sum(map(len, times_s)) / (end_s - start_s),
        "first_token_s": statistics.mean(delays_s),
        "period_tokens_per_s": [
            round(periods[index] / PERIOD_S, 1)
            for index in range(int((end_s - first_s) / PERIOD_S))
        ],
        "request_count": len(delays_s),
        "stages": [
            " ".join(f"{stage.node}:{len(stage.layers)}" for stage in stages)
            for pipeline in pool.get_status().pipelines
            for stages in (pipeline.stages, pipeline.prompt_stages)
        ],
    }


def read_core_times_s(worker_texts):
    cores = [int(core) for text in worker_texts for core in text.partition(":")[0].split(",")]
    times = [psutil.cpu_times(percpu=True)[core] for core in cores]
    return sum(entry.steal for entry in times), sum(map(sum, times))


def run_round(pool, probed_pool, load, durations_s, worker_texts):
    """Estimate right before the run, and after it to show how the machine's speed has changed."""
    start_steal_s, start_total_s = read_core_times_s(worker_texts)
    manifest, access = pool.model.manifest, PoolAccess(probed_pool.urls, probed_pool.admin_key)
    probe_pool = partial(
        access.send_request, "POST", "/admin/probe", msgspec.to_builtins(manifest), 90
    )
    capacity = probe_pool()
    probe_steal_s, probe_total_s = read_core_times_s(worker_texts)
    measured = asyncio.run(run_load(pool, load, *durations_s))
    steal_s, total_s = read_core_times_s(worker_texts)
    later_capacity = probe_pool()
    estimated, later_estimated = (
        msgspec.to_builtins(estimate_pool(manifest, msgspec.convert(x, PoolCapacity), load).loaded)
        for x in (capacity, later_capacity)
    )
    return {
        "model": pool.spec.model_path.name,
        "workers": worker_texts,
        "load": msgspec.to_builtins(load),
        "probe_steal_ratio": (probe_steal_s - start_steal_s) / (probe_total_s - start_total_s),
        "run_steal_ratio": (steal_s - probe_steal_s) / (total_s - probe_total_s),
        "ratios": {key: estimated[key] / measured[key] for key in estimated if key in measured},
        "later_ratios": {
            key: x / measured[key] for key, x in later_estimated.items() if key in measured
        },
        "estimated": estimated,
        "measured": measured,
        "capacities": [capacity, later_capacity],
    }


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("model", type=lambda text: Path(text).absolute())
    parser.add_argument("--workers", nargs="+", required=True, metavar="CORE,CORE[:SET]")
    parser.add_argument("--other-cores", type=int, nargs="+", required=True)
    parser.add_argument("--streams", type=int, default=16)
    parser.add_argument("--prompt-tokens", type=int, default=128)
    parser.add_argument("--output-tokens", type=int, default=64)
    durations = {"type": float, "nargs": 2, "metavar": ("WARM_UP", "WINDOW")}
    parser.add_argument("--single-s", default=(10, 10), **durations)
    parser.add_argument("--loaded-s", default=(120, 60), **durations)
    parser.add_argument(
        "--synthetic", action="store_true", help="estimate on a pool that serves a synthetic model"
    )
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()
    os.sched_setaffinity(0, arguments.other_cores)
    load = RequestLoad(arguments.streams, arguments.prompt_tokens, arguments.output_tokens)
    cases = [(msgspec.structs.replace(load, stream_count=1), arguments.single_s)] * arguments.rounds
    cases += [(load, arguments.loaded_s)] * arguments.rounds
    with contextlib.ExitStack() as stack:
        pool = probed_pool = stack.enter_context(start_pool(arguments.model, arguments.workers))
        if arguments.synthetic:
            directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
            create_model(directory, SyntheticConfig(), "synthetic", True)
            probed_pool = stack.enter_context(start_pool(directory, arguments.workers))
        for case in cases:
            print(json.dumps(run_round(pool, probed_pool, *case, arguments.workers)), flush=True)


if __name__ == "__main__":
    main()
