"""Time one layer of a large model's shape, with random weights, against this core's peak rate.

Example: taskset -c 2 python benchmarks/llama_layer.py llama-70b Q4_K Q4_8 --tokens 1 16 256

The weight types and the peak loop run alternately on one thread, and are timed in CPU time.
`LAYERPOOL_INSTRUCTION_SET` selects the kernels, and a suffix such as `:F16` the cache type.
It needs x86-64 and a C compiler.
"""

import argparse
import ctypes
import subprocess
import tempfile
import time
from dataclasses import replace
from pathlib import Path

import numpy as np

from layerpool.models.checksums import CheckedRows
from layerpool.models.interface import BLOCK_TOKEN_COUNT, BatchLayout
from layerpool.models.llama.blobs import list_decoder_sections
from layerpool.models.llama.config import LlamaConfig
from layerpool.models.llama.kernels import Kernels
from layerpool.models.llama.layer import LlamaLayer
from layerpool.models.llama.matrices import PANEL_COLUMN_COUNT
from layerpool.models.llama.random_weights import generate_section

SIZE_NAMES = ("hidden_size", "intermediate_size", "query_head_count", "key_head_count", "head_size")
SIZE_NAMES += ("expert_count", "active_expert_count")
SHAPES = {
    "smollm2-360m": (960, 2560, 15, 5, 64, 0, 0),
    "smollm2-1.7b": (2048, 8192, 32, 32, 64, 0, 0),
    "llama-8b": (4096, 14336, 32, 8, 128, 0, 0),
    "llama-70b": (8192, 28672, 64, 8, 128, 0, 0),
    "qwen3-30b-a3b": (2048, 768, 32, 4, 128, 128, 8),
    "qwen3-235b-a22b": (4096, 1536, 64, 4, 128, 128, 8),
}
PEAK_ITERATION_COUNT = 5_000_000


def load_peak_loops():
    with tempfile.TemporaryDirectory() as directory:
        source, path = Path(__file__).with_name("peak_rates.c"), f"{directory}/peak_rates.so"
        subprocess.run(["cc", "-O2", "-shared", source, "-o", path], check=True)
        return ctypes.CDLL(path)


def select_peak_loop(library, instruction_set, weight_type):
    has_extension = instruction_set in ("avx2_vnni", "avx512_bf16")
    name = "fma"
    if weight_type.startswith("Q"):
        name = "vnni" if has_extension else "bytes"
    elif weight_type.startswith("BF16_PAIRS") and instruction_set == "avx512_bf16":
        name = "bfloat16"
    function = getattr(library, f"run_{name}_{512 if '512' in instruction_set else 256}")
    function.restype = ctypes.c_int64
    return function


def generate_rows(section):
    """A large matrix repeats one panel's values, at addresses of its own."""
    if section.matrix_format is None or section.name == "router":
        return CheckedRows.trust_rows(generate_section(section))
    shapes = {"panel": (PANEL_COLUMN_COUNT, section.row_size)}
    panel = generate_section(replace(section, tensor_shapes=shapes))
    data = np.empty(section.data_bytes + 64, np.uint8)
    rows = data[-data.ctypes.data % 64 :][: section.data_bytes].reshape(section.stored_shape)
    rows[:] = panel
    return CheckedRows.trust_rows(rows)


class TimedLayer:
    def __init__(self, shape_name, weight_type, kernels):
        sizes = dict(zip(SIZE_NAMES, SHAPES[shape_name], strict=True))
        weight_type, _, cache_type = weight_type.partition(":")
        self.config = LlamaConfig(
            format_version=3,
            weight_type=weight_type.removesuffix("_PAIRS"),
            input_type="BF16" if weight_type == "BF16_PAIRS" else "F32",
            cache_type=cache_type or ("I16" if weight_type in ("Q4_8", "BF16_PAIRS") else "F16"),
            layer_count=1,
            vocabulary_size=1,
            normalization_epsilon=1e-5,
            rope_frequencies=tuple(np.geomspace(1, 1e-6, sizes["head_size"] // 2)),
            has_head_norm=True,  # keeps the scores of random weights in a usual range
            **sizes,
        )
        self.sections = list_decoder_sections(self.config, 0)
        self.layer = LlamaLayer(self.config, kernels, {s: generate_rows(s) for s in self.sections})
        self.generator = np.random.default_rng(0)

    def count_operations(self, token_count):
        """Of the matrices alone."""
        ratio = self.config.active_expert_count / max(self.config.expert_count, 1)
        return (
            2
            * token_count
            * sum(
                s.row_count * s.row_size * (ratio if s.name.startswith("expert") else 1)
                for s in self.sections
            )
        )

    def time_forward_s(self, layout, cache, checksums):
        shape = (len(layout.token_rows), self.config.hidden_size)
        # The inputs dominate the residual stream, so that each token selects its own experts.
        activations = 1e6 * self.generator.standard_normal(shape, np.float32)
        start_s = time.thread_time()
        self.layer.forward(activations.view(np.uint8), layout, cache, None, checksums)
        return time.thread_time() - start_s


def create_batch(kernels, config, token_count, position, is_decode):
    row_count, length = (token_count, 1) if is_decode else (1, token_count)
    block_count = row_count * -(-(position + length) // BLOCK_TOKEN_COUNT)
    tables = np.arange(block_count, dtype=np.int32).reshape(row_count, -1)
    shape = (block_count * BLOCK_TOKEN_COUNT, config.cache_bytes_per_token // 2)
    layout = BatchLayout(np.full(row_count, position), np.full(row_count, length), tables)
    cache = np.full(shape, 0.5, np.float16).view(np.uint8)
    cache[:, config.key_head_count * (4 * config.head_size + 8) :] = 0  # the padding of I16
    return layout, cache, kernels.compute_row_checksums(cache)


def measure_peak_rate(loop):
    start_s = time.thread_time()
    return loop(PEAK_ITERATION_COUNT) / (time.thread_time() - start_s)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("shape", choices=SHAPES)
    parser.add_argument("weight_types", nargs="+", help="such as Q4_8, BF16_PAIRS or Q4_8:F16")
    parser.add_argument("--tokens", type=int, nargs="+", default=[1, 16, 256])
    parser.add_argument("--position", type=int, default=0, help="of the first token")
    parser.add_argument("--decode", action="store_true", help="one token of each sequence")
    parser.add_argument("--rounds", type=int, default=5)
    arguments = parser.parse_args()
    kernels, library = Kernels(1), load_peak_loops()
    layers = {name: TimedLayer(arguments.shape, name, kernels) for name in arguments.weight_types}
    for token_count in arguments.tokens:
        batches = {
            name: create_batch(
                kernels, layer.config, token_count, arguments.position, arguments.decode
            )
            for name, layer in layers.items()
        }
        rounds = {name: [] for name in layers}
        for _ in range(arguments.rounds):
            for name, layer in layers.items():
                loop = select_peak_loop(library, kernels.instruction_set, name)
                rate = measure_peak_rate(loop)
                duration_s = layer.time_forward_s(*batches[name])
                rate = max(rate, measure_peak_rate(loop))
                share = layer.count_operations(token_count) / duration_s / rate
                rounds[name].append((1e3 * duration_s, 100 * share, rate / 1e9))
        for name, values in rounds.items():
            lowest, median, highest = np.percentile(values, [0, 50, 100], axis=0)
            print(
                f"{kernels.instruction_set}, {name}, {token_count} tokens: "
                f"{median[0]:.2f} ms ({lowest[0]:.2f} to {highest[0]:.2f}), "
                f"{median[1]:.0f}% ({lowest[1]:.0f} to {highest[1]:.0f}) of {median[2]:.0f} GOP/s",
                flush=True,
            )


if __name__ == "__main__":
    main()
