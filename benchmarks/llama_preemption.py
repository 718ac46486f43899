"""Measure what `yield_thread` costs one llama layer, and the intervals between its calls.

Example: taskset -c 0 python benchmarks/llama_preemption.py bf16 --threads 1
"""

import argparse
import time
from pathlib import Path

import numpy as np

from layerpool.models.directory import open_model
from layerpool.models.interface import BLOCK_TOKEN_COUNT, BatchLayout
from layerpool.models.llama import create_backend

CHUNKS = [(4, 0), (64, 0), (256, 0), (256, 7900)]  # token count and start position


def report_chunk(layer, entry_bytes, token_count, position, round_count):
    block_count = -(-(position + token_count) // BLOCK_TOKEN_COUNT)
    tables = np.arange(block_count, dtype=np.int32)[None]
    layout = BatchLayout(np.array([position]), np.array([token_count]), tables)
    shape = (block_count * BLOCK_TOKEN_COUNT, entry_bytes // 2)
    cache = np.full(shape, 0.5, np.float16).view(np.uint8)
    inputs = layer.embed(np.arange(token_count))

    def measure_intervals_ms(is_preemptible):
        times_s = [time.perf_counter()]

        def record_time():
            times_s.append(time.perf_counter())

        layer.forward(inputs, layout, cache, record_time if is_preemptible else None)
        record_time()
        return np.diff(times_s) * 1000

    measure_intervals_ms(True)
    rounds = [(measure_intervals_ms(False), measure_intervals_ms(True)) for _ in range(round_count)]
    ratios = np.percentile(
        [preemptible.sum() / plain.sum() for plain, preemptible in rounds], [50, 25, 75]
    )
    intervals_ms = np.percentile(np.concatenate([entry[1] for entry in rounds]), [50, 99, 100])
    print(
        f"{token_count} tokens at {position}: {np.median([entry[0] for entry in rounds]):.1f} ms,",
        "with a callback {:.3f}x (quartiles {:.3f} and {:.3f}),".format(*ratios),
        "interval median {:.1f}, p99 {:.1f}, max {:.1f} ms".format(*intervals_ms),
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model_directory", type=Path)
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=9)
    arguments = parser.parse_args()
    model = open_model(arguments.model_directory)
    backend = create_backend(model.manifest, arguments.threads)
    layer = model.load_layer(backend, 0)
    print(f"{backend.kernels.instruction_set}, {arguments.threads} threads")
    for chunk in CHUNKS:
        report_chunk(layer, model.manifest.cache_bytes_per_token, *chunk, arguments.rounds)


if __name__ == "__main__":
    main()
