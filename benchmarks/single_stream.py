"""Compare one stream through a pool of one worker with the bare backend, on the same cores (Linux).

Example: python benchmarks/single_stream.py models/smollm2 --worker-cores 0 1 2 --other-cores 3

The two alternate. The summary has medians, and divides the pool's token gap into the worker's job
and everything else.
"""

import argparse
import asyncio
import os
import statistics
import time
from pathlib import Path

from estimate_accuracy import read_core_times_s, start_pool
from llama_kernels import Runner
from llama_pool import pin_process
from llama_throughput import run_benchmark


def time_bare_token_s(runner, arguments):
    for thread_id in os.listdir("/proc/self/task"):
        os.sched_setaffinity(int(thread_id), arguments.worker_cores)
    start_s = time.perf_counter()
    token_count = runner.run_decode(1)["tokens"]
    return (time.perf_counter() - start_s) / token_count


def time_pool_token_s(pool, arguments, seed):
    """Return the mean token gap, and the mean duration of the worker's jobs."""

    def run_request(output_tokens):
        for thread_id in os.listdir("/proc/self/task"):
            os.sched_setaffinity(int(thread_id), arguments.other_cores)
        load = vars(arguments) | {"url": pool.urls[0], "api_key": pool.api_key, "seed": seed}
        load |= {"streams": 1, "requests_per_stream": 1, "output_tokens": output_tokens}
        return asyncio.run(run_benchmark(argparse.Namespace(**load)))

    def read_busy_s():
        time.sleep(0.25)  # the counter arrives with the next report
        return pool.get_status().nodes[0].statistics["busy_s"]

    run_request(1)  # the next request reuses this prefix
    start_busy_s = read_busy_s()
    result = run_request(arguments.output_tokens)
    gap_s = (result["duration_s"] - result["first_token_median_s"]) / (arguments.output_tokens - 1)
    return gap_s, (read_busy_s() - start_busy_s) / arguments.output_tokens


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("model", type=lambda text: Path(text).absolute())
    parser.add_argument("--worker-cores", type=int, nargs="+", required=True)
    parser.add_argument("--other-cores", type=int, nargs="+", required=True)
    parser.add_argument("--output-tokens", type=int, default=64)
    parser.add_argument("--temperature", type=float, default=0.0)
    parser.add_argument("--rounds", type=int, default=7)
    arguments = parser.parse_args()
    arguments.threads, arguments.streams = len(arguments.worker_cores), [1]
    arguments.prompt_tokens = 33  # one block to reuse, and one token to compute
    workers = [",".join(map(str, arguments.worker_cores))]
    runner = Runner(arguments.model, arguments)
    pin_process(os.getpid(), arguments.other_cores)
    with start_pool(arguments.model, workers) as pool:
        start_steal_s, start_total_s = read_core_times_s(workers)
        rounds = [
            (time_bare_token_s(runner, arguments), *time_pool_token_s(pool, arguments, seed))
            for seed in range(arguments.rounds)
        ]
        steal_s, total_s = read_core_times_s(workers)
    bare_s, gap_s, job_s = map(statistics.median, zip(*rounds, strict=True))
    outside_s = statistics.median(gap_s - job_s for _, gap_s, job_s in rounds)
    ratios = [bare_s / gap_s for bare_s, gap_s, _ in rounds]
    print(
        f"bare {1e3 * bare_s:.2f} ms, pool {1e3 * gap_s:.2f} ms: job {1e3 * job_s:.2f} ms, "
        f"outside {1e3 * outside_s:.2f} ms; pool over bare {statistics.median(ratios):.2f} "
        f"({min(ratios):.2f} to {max(ratios):.2f}); "
        f"steal {(steal_s - start_steal_s) / (total_s - start_total_s):.1%}"
    )


if __name__ == "__main__":
    main()
