"""Compare pools of one and four workers and llama.cpp servers over HTTP, on pinned cores (Linux).

Example: python benchmarks/llama_pool.py --model f32=models/smollm2 --cores 0-15 \\
    --gguf smollm2.gguf --llama-server native=/usr/local/bin/llama-server

All configurations run at the same time on disjoint cores, and repeat their rounds for
`--duration-s`. The single-node servers exchange their cores after each round. The cores that remain
run the coordinators and the clients. Each run prints a JSON line, and a summary follows. Within a
round, every pool of one model must generate the same text.
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import os
import socket
import statistics
import subprocess
import tempfile
import time
import urllib.request
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import psutil
from llama_throughput import run_benchmark

from layerpool.testbed.hosts.model_cache import link_or_copy
from layerpool.testbed.hosts.pool import LocalPool
from layerpool.testbed.hosts.spec import PoolSpec, WorkerSpec
from layerpool.testbed.options import PoolOptions, ThrottleMethod
from layerpool.testbed.reports.monitor import is_settled

PIPELINE_WORKER_COUNT = 4
THROTTLE_FACTOR = 0.3
WARM_UP_SEED_OFFSET = 1000
SERVER_START_TIMEOUT_S = 120
NO_SPECULATION = ("--no-speculation",)  # the answers to random prompts repeat themselves


@dataclass
class Server:
    name: str
    url: str
    api_key: str | None = None
    pid: int | None = None  # of the process that computes, on a single-node server
    pool: LocalPool | None = None


def pin_process(pid, cores):
    parent = psutil.Process(pid)
    for process in [parent, *parent.children(recursive=True)]:
        for thread in process.threads():
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(thread.id, cores)


@contextlib.contextmanager
def start_pool(name, model_path, core_sets, arguments):
    workers = tuple(WorkerSpec(f"desk-{index}") for index in range(len(core_sets)))
    options = PoolOptions(
        thread_count=arguments.threads,
        pipeline_count=1,
        standby_mode=arguments.standby_mode,
        throttle_method=ThrottleMethod.SIGNAL,  # stops all threads, whatever their count
    )
    with tempfile.TemporaryDirectory() as directory:
        spec = PoolSpec(model_path, workers, options=options, coordinator_arguments=NO_SPECULATION)
        pool = LocalPool(spec, Path(directory))
        for worker in workers:
            layer_directory = pool.get_data_directory(worker.name) / "layers"
            layer_directory.mkdir(parents=True)
            for path in model_path.glob("layers/*.bin"):
                link_or_copy(path, layer_directory / path.name)
        with pool:
            for worker, cores in zip(workers, core_sets, strict=True):
                pin_process(pool.get_pid(worker.name), cores)
            pool.wait_until(lambda: is_settled(pool.get_status()), "the standbys")
            pool.wait_until_ready()
            yield Server(name, pool.urls[0], pool.api_key, pool.get_pid("desk-0"), pool)


@contextlib.contextmanager
def start_llama_server(name, program, cores, arguments):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    command = [
        *("taskset", "-c", ",".join(map(str, cores)), program, "-m", arguments.gguf),
        *("-t", len(cores), "-np", arguments.streams, "-c", 256 * arguments.streams),
        *("--cache-ram", 0, "--host", "127.0.0.1", "--port", port),
    ]
    process = subprocess.Popen(
        list(map(str, command)), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    try:
        url, deadline_s = f"http://127.0.0.1:{port}", time.monotonic() + SERVER_START_TIMEOUT_S
        while not is_healthy(url):
            if process.poll() is not None or time.monotonic() > deadline_s:
                raise SystemExit(f"{program} did not start; exit code {process.poll()}")
            time.sleep(0.2)
        yield Server(name, url, pid=process.pid)
    finally:
        process.kill()
        process.wait()


def is_healthy(url):
    with contextlib.suppress(OSError), urllib.request.urlopen(f"{url}/health", timeout=5):
        return True
    return False


def apply_load(server, arguments, seed, **overrides):
    load = vars(arguments) | {"url": server.url, "api_key": server.api_key, "seed": seed}
    timeout_s = arguments.deadline_s - time.monotonic()
    try:
        benchmark = run_benchmark(argparse.Namespace(**load | overrides))
        return asyncio.run(asyncio.wait_for(benchmark, timeout_s))
    except TimeoutError:
        print(f"{server.name}: a run was cancelled after {timeout_s:.0f} s, at --duration-s")
        raise


def read_busy_times(server):
    nodes = server.pool.get_status().nodes if server.pool else []
    return {n.name: n.statistics["busy_s"] for n in nodes if "busy_s" in n.statistics}


def measure_server(server, condition, arguments, round_index):
    before_s = read_busy_times(server)
    result = {"server": server.name, "condition": condition, "round": round_index}
    result |= apply_load(server, arguments, round_index)
    if server.pool:
        time.sleep(0.5)  # the counters arrive with the next report
        after_s, status = read_busy_times(server), server.pool.get_status()
        result["stages"] = [
            f"{stage.node} {len(stage.layers)} layers, "
            f"{(after_s[stage.node] - before_s[stage.node]) / result['duration_s']:.0%} busy"
            for stage in status.pipelines[0].stages
        ]
        result["epoch"] = status.pipelines[0].epoch
    print(json.dumps(result), flush=True)
    return result


def iterate_rounds(deadline_s):
    """Yield round indexes while at least half a round fits before `deadline_s`."""
    for round_index in itertools.count():
        start_s = time.monotonic()
        yield round_index
        if time.monotonic() + (time.monotonic() - start_s) / 2 > deadline_s:
            return


def run_single_nodes(launchers, core_sets, arguments):
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(len(launchers)) as executor:
        servers = list(executor.map(lambda f, c: stack.enter_context(f(c)), launchers, core_sets))

        def run_round(index, round_index):
            pin_process(servers[index].pid, core_sets[(index + round_index) % len(servers)])
            if round_index == 0:
                apply_load(
                    servers[index], arguments, -1, streams=1, prompt_tokens=1, output_tokens=1
                )
            return measure_server(servers[index], "single", arguments, round_index)

        for round_index in iterate_rounds(arguments.deadline_s):
            yield from executor.map(run_round, range(len(servers)), itertools.repeat(round_index))


def run_pipelines(name, model_path, core_sets, arguments):
    """Each round starts a new pool, and throttles another stage."""
    for round_index in iterate_rounds(arguments.deadline_s):
        with start_pool(name, model_path, core_sets, arguments) as server:
            pool, warm_up_seed = server.pool, WARM_UP_SEED_OFFSET + round_index
            apply_load(server, arguments, warm_up_seed)
            yield measure_server(server, "four", arguments, round_index)
            stages = pool.get_status().pipelines[0].stages
            pool.admin.set_rebalancing(False)
            pool.throttle_host(stages[(round_index + 1) % len(stages)].node, THROTTLE_FACTOR)
            yield measure_server(server, "throttled, fixed", arguments, round_index)
            pool.admin.set_rebalancing(True)
            for condition in ("throttled, moving", "throttled, rebalanced"):
                yield measure_server(server, condition, arguments, round_index)


def collect_results(iterator):
    results = []
    with contextlib.suppress(TimeoutError):
        for result in iterator:
            results.append(result)
    return results


def print_summary(results, model_names):
    rates, digests = defaultdict(list), defaultdict(set)
    for result in results:
        rates[result["server"], result["condition"]].append(result["output_tokens_per_s"])
        if result["server"] in model_names:
            digests[result["server"], result["round"]].add(result["text_digest"])
    for (name, condition), values in rates.items():
        runs = ", ".join(f"{value:.1f}" for value in values)
        print(f"{name}, {condition}: median {statistics.median(values):.1f} tokens/s ({runs})")
    if different := [key for key, values in digests.items() if len(values) > 1]:
        raise SystemExit(f"pools generated different texts in (model, round) {different}")
    print("In each round, all pools of a model generated the same text.")


def parse_named_path(text):
    name, path = text.split("=", 1)
    return name, Path(path).absolute()


def parse_core_range(text):
    first, last = map(int, text.split("-"))
    return range(first, last + 1)


def parse_arguments():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    named_paths = {"type": parse_named_path, "action": "append", "default": []}
    parser.add_argument("--model", metavar="NAME=DIRECTORY", required=True, **named_paths)
    parser.add_argument("--llama-server", metavar="NAME=PROGRAM", **named_paths)
    parser.add_argument(
        "--slow-llama-server",
        metavar="NAME=PROGRAM",
        help="keeps its cores, so that no other server waits for it",
        **named_paths,
    )
    parser.add_argument("--gguf", type=Path, help="the same weights, for llama.cpp")
    parser.add_argument("--cores", type=parse_core_range, required=True, metavar="FIRST-LAST")
    parser.add_argument("--threads", type=int, default=2, help="cores per worker or server")
    parser.add_argument("--duration-s", type=float, default=480)
    parser.add_argument("--standby-mode")
    parser.add_argument("--streams", type=int, default=64)
    parser.add_argument("--requests-per-stream", type=int, default=1)
    parser.add_argument("--prompt-tokens", type=int, default=16)
    parser.add_argument("--output-tokens", type=int, default=48)
    parser.add_argument("--temperature", type=float, default=0.0)
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    arguments.deadline_s = time.monotonic() + arguments.duration_s
    free_cores = list(arguments.cores)

    def allocate_cores(set_count):
        if len(free_cores) <= set_count * arguments.threads:
            raise SystemExit("--cores is too small for these servers, a coordinator and clients")
        return [[free_cores.pop(0) for _ in range(arguments.threads)] for _ in range(set_count)]

    def bind_llama_server(name, program):
        return lambda cores: start_llama_server(name, program, cores, arguments)

    def bind_pool(name, path):
        return lambda cores: start_pool(name, path, [cores], arguments)

    groups = [[bind_pool(*model) for model in arguments.model]]
    groups[0] += [bind_llama_server(*server) for server in arguments.llama_server]
    groups += [[bind_llama_server(*server)] for server in arguments.slow_llama_server]
    tasks = [(run_pipelines, *m, allocate_cores(PIPELINE_WORKER_COUNT)) for m in arguments.model]
    tasks += [(run_single_nodes, group, allocate_cores(len(group))) for group in groups]
    os.sched_setaffinity(0, free_cores)
    with ThreadPoolExecutor(len(tasks)) as executor:
        futures = [executor.submit(collect_results, run(*task, arguments)) for run, *task in tasks]
        results = [result for future in futures for result in future.result()]
    print_summary(results, dict(arguments.model))


if __name__ == "__main__":
    main()
