"""Compare streams without speculation, with the lookup, and with a draft model (Linux).

Example: python benchmarks/speculation.py models/smollm2-1.7b --draft-model models/smollm2-135m \\
    --workers 0 1 2 --other-cores 3

Three pools share the cores, and take turns with each prompt. No worker holds half of the model.
Each round has other prompts. A rate excludes the first token. All pools must return equal tokens.
"""

import argparse
import asyncio
import contextlib
import json
import os
import statistics
import time
import tomllib
from collections import defaultdict
from pathlib import Path

import aiohttp
from estimate_accuracy import read_core_times_s, start_pool
from llama_pool import NO_SPECULATION, pin_process

from layerpool.models.directory import open_model
from layerpool.settings import RUNTIME_ALLOWANCE_BYTES

PROMPTS = tomllib.loads(Path(__file__).with_name("speculation_prompts.toml").read_text())
WORKER_MODEL_SHARE = 0.49


async def stream_answer(session, pool, body):
    """Return the token ids, and the time from the first to the last."""
    headers, token_ids, times_s = {"Authorization": f"Bearer {pool.api_key}"}, [], []
    url = f"{pool.urls[0]}/v1/chat/completions"
    async with session.post(url, json=body, headers=headers, raise_for_status=True) as response:
        async for line in response.content:
            choice = json.loads(line[6:])["choices"][0] if line.startswith(b"data: {") else {}
            if choice.get("token_ids"):
                token_ids += choice["token_ids"]
                times_s.append(time.perf_counter())
    return token_ids, times_s[-1] - times_s[0]


async def measure_streams(pool, prompt, seed, arguments):
    """Return the outputs of concurrent streams, and the mean rate of one."""
    body = {
        "model": pool.model.manifest.name,
        "messages": [{"role": "user", "content": prompt}],
        "max_tokens": arguments.output_tokens,
        "temperature": arguments.temperature,
        "stream": True,
        "return_token_ids": True,
    } | arguments.body
    async with aiohttp.ClientSession(timeout=aiohttp.ClientTimeout()) as session:
        bodies = [body | {"seed": seed + 100 * index} for index in range(arguments.streams)]
        results = await asyncio.gather(*(stream_answer(session, pool, b) for b in bodies))
    outputs, durations_s = zip(*results, strict=True)
    return outputs, sum(len(output) - 1 for output in outputs) / sum(durations_s)


def count_drafts(pool):
    [pipeline] = pool.get_status().pipelines
    return pipeline.drafted_token_count, pipeline.accepted_token_count


def run_rounds(pools, arguments):
    """Return the rates by kind of prompt and pool."""
    rates, names = defaultdict(list), list(pools)
    for index in range(arguments.first_round, arguments.first_round + arguments.rounds):
        names.append(names.pop(0))
        for kind, prompts in PROMPTS.items():
            counts = {name: count_drafts(pool) for name, pool in pools.items()}
            prompt = prompts[index % len(prompts)]
            results = [
                asyncio.run(measure_streams(pools[n], prompt, index, arguments)) for n in names
            ]
            for name, (outputs, rate) in zip(names, results, strict=True):
                rates[kind, name].append(rate)
                drafted, accepted = map(int.__sub__, count_drafts(pools[name]), counts[name])
                line = {"round": index, "kind": kind, "pool": name, "tokens_per_s": round(rate, 2)}
                line |= {"tokens": sum(map(len, outputs)), "drafted": drafted, "accepted": accepted}
                [pipeline] = pools[name].get_status().pipelines
                line |= {"epoch": pipeline.epoch, "stages": len(pipeline.stages)}
                print(json.dumps(line), flush=True)
            if any(outputs != results[0][0] for outputs, _ in results):
                raise SystemExit(f"the pools' tokens differ in round {index}: {results}")
    return rates


def print_summary(rates, names):
    for name in names:
        all_ratios = []
        for kind in PROMPTS:
            ratios = list(map(float.__truediv__, rates[kind, name], rates[kind, "off"]))
            all_ratios += ratios
            print(f"{name} over off, {kind}: {', '.join(f'{ratio:.2f}' for ratio in ratios)}")
        print(f"{name} over off, geometric mean: {statistics.geometric_mean(all_ratios):.2f}")
    print("All pools returned the same tokens.")


def parse_arguments():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("model", type=lambda text: Path(text).absolute())
    parser.add_argument("--draft-model", type=lambda text: Path(text).absolute())
    parser.add_argument("--workers", nargs="+", required=True, help="each one's cores, as 0,1")
    parser.add_argument("--other-cores", type=int, nargs="+", required=True)
    parser.add_argument("--output-tokens", type=int, default=96)
    parser.add_argument("--temperature", type=float, default=0.0)
    parser.add_argument("--body", type=json.loads, default={}, help="further request fields")
    parser.add_argument("--streams", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--first-round", type=int, default=0, help="3 to 5 were used for tuning")
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    options = {"off": NO_SPECULATION, "lookup": ()}
    if arguments.draft_model:
        options["draft model"] = ("--draft-model", str(arguments.draft_model))
    manifest = open_model(arguments.model).manifest
    share = WORKER_MODEL_SHARE * 3 / len(arguments.workers)
    memory_bytes = RUNTIME_ALLOWANCE_BYTES + int(share * manifest.weight_bytes)
    pin_process(os.getpid(), arguments.other_cores)
    with contextlib.ExitStack() as stack:
        pools = {
            name: stack.enter_context(
                start_pool(arguments.model, arguments.workers, memory_bytes, values)
            )
            for name, values in options.items()
        }
        for pool in pools.values():
            asyncio.run(measure_streams(pool, "Say hello in one sentence.", 0, arguments))
        start_steal_s, start_total_s = read_core_times_s(arguments.workers)
        rates = run_rounds(pools, arguments)
        steal_s, total_s = read_core_times_s(arguments.workers)
    print_summary(rates, list(options)[1:])
    print(f"steal {(steal_s - start_steal_s) / (total_s - start_total_s):.1%}")


if __name__ == "__main__":
    main()
