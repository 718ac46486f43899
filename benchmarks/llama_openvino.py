"""Compare a pool of one worker, the bare backend and OpenVINO GenAI on the same cores (Linux).

Example: python benchmarks/llama_openvino.py /var/tmp/comparison --cores 2-4 --other-cores 0-1

The first run installs OpenVINO in that directory and converts the models there: 6 GB. The engines
run one after another in each round, on the same prompts. The pool is measured over HTTP, with its
coordinator and this client on `--other-cores`; the others have no HTTP server.
"""

import argparse
import asyncio
import contextlib
import json
import os
import random
import statistics
import subprocess
import sys
import time
from functools import partial
from pathlib import Path

import aiohttp
import numpy as np
import psutil
from llama_pool import parse_core_range, start_pool
from llama_throughput import stream_completion

from layerpool.models.directory import open_model
from layerpool.models.interface import BLOCK_TOKEN_COUNT, BatchLayout, SamplingParameters
from layerpool.models.llama import create_backend, import_checkpoint
from layerpool.models.llama.kernels import INSTRUCTION_SET_VARIABLE

MODELS = {  # the checkpoint, the options of import_checkpoint, and OpenVINO's weight format
    "int4": ("HuggingFaceTB/SmolLM2-1.7B-Instruct", ("F32", "int4"), "int4"),
    "int8": ("HuggingFaceTB/SmolLM2-1.7B-Instruct", ("F32", "int8"), "int8"),
    "bf16-inputs": ("HuggingFaceTB/SmolLM2-360M-Instruct", ("BF16", None), "bf16"),
}
WORKLOADS = {  # streams, prompt tokens and output tokens
    "prompt-512": (1, 512, 1),
    "prompt-4096": (1, 4096, 1),
    "streams-1": (1, 16, 64),
    "streams-16": (16, 16, 32),
}
PEER_SCRIPT = Path(__file__).with_name("openvino_peer.py")
PEER_PACKAGES = ["torch==2.13.0", "transformers==5.15.1", "optimum==2.3.1", "nncf==3.5.0"]
PEER_PACKAGES += ["openvino-genai==2026.5.1.0", "requests", "pillow"]
# By default OpenVINO rounds inputs in groups of 32. Q4_8 has groups of 128.
TUNED_PEER_PROPERTIES = {"DYNAMIC_QUANTIZATION_GROUP_SIZE": 128}
# With oneDNN restricted to AVX2 on a newer processor, bfloat16 and rounded inputs both fail.
AVX2_PEER_PROPERTIES = {"INFERENCE_PRECISION_HINT": "f32", "DYNAMIC_QUANTIZATION_GROUP_SIZE": 0}
BARE_CHUNK_TOKEN_COUNT = 512


def install_peer(directory):
    python, marker = directory / "bin/python", directory / "installed"
    if not marker.exists():
        subprocess.run([sys.executable, "-m", "venv", directory], check=True)
        for arguments in (
            ["install", *PEER_PACKAGES],
            ["install", "--no-deps", "optimum-intel==2.4.1"],  # its torchvision needs CUDA
            ["uninstall", "--yes", "openvino-telemetry"],  # it reports usage to Intel
        ):
            subprocess.run([python, "-m", "pip", "--quiet", *arguments], check=True)
        marker.touch()
    return python


@contextlib.contextmanager
def start_peer(model_name, properties, arguments):
    checkpoint, _, weight_format = MODELS[model_name]
    python = install_peer(arguments.directory / "environment")
    path = arguments.directory / f"openvino-{weight_format}"
    if not (path / "openvino_detokenizer.xml").exists():
        command = [python, PEER_SCRIPT, "export", checkpoint, weight_format, path]
        subprocess.run(command, check=True, stdout=sys.stderr)
    cores = ",".join(map(str, arguments.cores))
    properties_json = json.dumps(properties | {"INFERENCE_NUM_THREADS": arguments.threads})
    command = ["taskset", "-c", cores, python, PEER_SCRIPT, "serve", path, properties_json]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen(command, **pipes) as process:

        def generate_tokens(prompts, output_token_count):
            request = {"prompts": prompts, "output_tokens": output_token_count}
            print(json.dumps(request), file=process.stdin, flush=True)
            return json.loads(process.stdout.readline())

        process.stdout.readline()
        yield generate_tokens


async def stream_completions(server, model_name, prompts, output_token_count):
    body = {"model": model_name, "max_tokens": output_token_count, "temperature": 0}
    body |= {"ignore_eos": True, "stream": True, "stream_options": {"include_usage": True}}
    headers, timeout = {"Authorization": f"Bearer {server.api_key}"}, aiohttp.ClientTimeout()
    async with aiohttp.ClientSession(server.url, headers=headers, timeout=timeout) as session:
        requests = (body | {"prompt": prompt, "return_token_ids": True} for prompt in prompts)
        records = await asyncio.gather(*map(partial(stream_completion, session), requests))
    return [[time_s - record.sent_s for time_s in record.chunk_times_s] for record in records]


class BareBackend:
    def __init__(self, model, arguments):
        self.manifest, self.arguments = model.manifest, arguments
        backend = create_backend(model.manifest, arguments.threads)
        self.layers = [model.load_layer(backend, i) for i in range(model.manifest.layer_count)]

    def generate_tokens(self, prompts, output_token_count):
        row_count, length = len(prompts), len(prompts[0])
        block_count = row_count * -(-(length + output_token_count) // BLOCK_TOKEN_COUNT)
        tables = np.arange(block_count, dtype=np.int32).reshape(row_count, -1)
        shape = (block_count * BLOCK_TOKEN_COUNT, self.manifest.cache_bytes_per_token)
        caches = [np.full(shape, 0, np.uint8) for _ in self.layers]

        def run_step(token_ids, position):
            counts = np.full(row_count, token_ids.shape[1])
            layout = BatchLayout(np.full(row_count, position), counts, tables)
            activations = self.layers[0].embed(token_ids.ravel())
            for layer, cache in zip(self.layers, caches, strict=True):
                activations = layer.forward(activations, layout, cache)
            rows, parameters = activations[counts.cumsum() - 1], [SamplingParameters(0, 0)]
            return np.array(self.layers[-1].sample(rows, parameters * row_count, [0] * row_count))

        pin_threads(self.arguments.cores)
        start_s = time.perf_counter()
        for start in range(0, length, BARE_CHUNK_TOKEN_COUNT):
            token_ids = run_step(
                np.array(prompts)[:, start : start + BARE_CHUNK_TOKEN_COUNT], start
            )
        times_s = [time.perf_counter() - start_s]
        for position in range(length, length + output_token_count - 1):
            token_ids = run_step(token_ids[:, None], position)
            times_s.append(time.perf_counter() - start_s)
        pin_threads(self.arguments.other_cores)
        return [times_s] * row_count


def pin_threads(cores):
    for thread in psutil.Process().threads():
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(thread.id, cores)


def measure_rate(generate_tokens, workload, seed):
    """Return the prompt's tokens per second, or else the output's after each first token."""
    stream_count, length, output_token_count = WORKLOADS[workload]
    generator = random.Random(f"{workload}/{seed}")
    prompts = [generator.choices(range(300, 30000), k=length) for _ in range(stream_count)]
    times_s = generate_tokens(prompts, output_token_count)
    if output_token_count == 1:
        return length / times_s[0][0]
    return sum((output_token_count - 1) / (row[-1] - row[0]) for row in times_s)


def describe_values(values, digit_count):
    runs = ", ".join(f"{value:.{digit_count}f}" for value in values)
    return f"{statistics.median(values):.{digit_count}f} ({runs})"


def compare_workload(engines, title, workload, arguments):
    rates, start_times = {name: [] for name in engines}, psutil.cpu_times(percpu=True)
    start_s = time.monotonic()
    for round_index in range(arguments.rounds):
        for name, engine in engines.items():
            rates[name].append(measure_rate(engine, workload, round_index))
    end_times = psutil.cpu_times(percpu=True)
    steal_s = statistics.mean(end_times[i].steal - start_times[i].steal for i in arguments.cores)
    print(f"{title}, {workload}: {steal_s / (time.monotonic() - start_s):.1%} steal time")
    for name, values in rates.items():
        ratio = describe_values(np.divide(rates["pool"], values), 2)
        suffix = "" if name == "pool" else f"; the pool over it: {ratio}"
        print(f"  {name}: {describe_values(values, 1)} tokens/s{suffix}", flush=True)


def compare_model(model_name, arguments):
    checkpoint, options, _ = MODELS[model_name]
    path = arguments.directory / f"layerpool-{model_name}"
    if not (path / "manifest.json").exists():
        import_checkpoint(checkpoint, path, *options)
    model = open_model(path)
    with contextlib.ExitStack() as stack:
        properties = AVX2_PEER_PROPERTIES if arguments.avx2 else {}
        peers = {"OpenVINO": stack.enter_context(start_peer(model_name, properties, arguments))}
        if model_name == "int4" and not arguments.avx2:
            tuned_peer = start_peer(model_name, TUNED_PEER_PROPERTIES, arguments)
            peers["OpenVINO with groups of 128"] = stack.enter_context(tuned_peer)
        server = stack.enter_context(start_pool(model_name, path, [arguments.cores], arguments))
        engines = {
            "pool": lambda *load: asyncio.run(
                stream_completions(server, model.manifest.name, *load)
            ),
            "bare backend": BareBackend(model, arguments).generate_tokens,
            **peers,
        }
        for engine in engines.values():
            for workload in ("prompt-512", "streams-1"):
                measure_rate(engine, workload, "warm-up")
        for workload in arguments.workloads:
            compare_workload(engines, model_name, workload, arguments)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=lambda text: Path(text).absolute())
    for name in ("--cores", "--other-cores"):
        parser.add_argument(name, type=parse_core_range, required=True, metavar="FIRST-LAST")
    parser.add_argument("--models", nargs="+", choices=MODELS, default=["int4", "bf16-inputs"])
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=list(WORKLOADS))
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument(
        "--avx2", action="store_true", help="restrict the kernels and oneDNN to AVX2"
    )
    arguments = parser.parse_args()
    arguments.threads, arguments.standby_mode = len(arguments.cores), None
    if arguments.avx2:
        os.environ |= {INSTRUCTION_SET_VARIABLE: "avx2", "ONEDNN_MAX_CPU_ISA": "AVX2"}
    for model_name in arguments.models:
        compare_model(model_name, arguments)


if __name__ == "__main__":
    main()
