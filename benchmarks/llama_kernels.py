"""Measure the llama backend without a pool: matrix multiplication, prefill and decode.

Several models run alternately, and each figure is the median, minimum and maximum of the rounds.

Example: taskset -c 0-3 python benchmarks/llama_kernels.py bf16 int8 int4 --threads 4
"""

import argparse
import time
from functools import partial
from pathlib import Path

import numpy as np

from layerpool.models.directory import open_model
from layerpool.models.interface import BLOCK_TOKEN_COUNT, BatchLayout, SamplingParameters
from layerpool.models.llama import create_backend
from layerpool.models.llama.blobs import list_sections

PREFILL_CHUNK_TOKEN_COUNT = 512


class Runner:
    """Each `run_` method returns the amounts of work that it did, by unit."""

    def __init__(self, directory, arguments):
        model = open_model(directory)
        self.name, self.arguments = directory.name, arguments
        self.backend = create_backend(model.manifest, arguments.threads)
        config = self.backend.config
        blobs = [model.map_weights(index) for index in range(config.layer_count)]
        checksums = [model.verify_layer(self.backend, index) for index in range(len(blobs))]
        for blob in blobs:
            blob[::4096].sum()  # page faults are not part of the measurement
        self.layers = [
            self.backend.load_layer(index, blob, checksums[index])
            for index, blob in enumerate(blobs)
        ]
        self.matrices = [
            section.wrap_panels(panels)
            for layer_index, blob in enumerate(blobs)
            for section, panels in zip(
                list_sections(config, layer_index),
                checksums[layer_index].split_blob(blob),
                strict=True,
            )
            if section.matrix_format is not None
        ]
        self.generator = np.random.default_rng(0)
        self.sequence_count = max([self.prefill_sequence_count, *arguments.streams])
        width = -(-(arguments.prompt_tokens + arguments.output_tokens) // BLOCK_TOKEN_COUNT)
        blocks = self.generator.permutation(self.sequence_count * width).astype(np.int32)
        self.block_tables = blocks.reshape(self.sequence_count, width)
        shape = (len(blocks) * BLOCK_TOKEN_COUNT, config.cache_bytes_per_token // 2)
        self.caches = [np.full(shape, 0.5, np.float16).view(np.uint8) for _ in self.layers]

    @property
    def prefill_sequence_count(self):
        return max(1, PREFILL_CHUNK_TOKEN_COUNT // self.arguments.prompt_tokens)

    def run_multiplication(self, row_count):
        """Cycle through every matrix of the model, so that the weights come from memory."""
        depths = {matrix.depth for matrix in self.matrices}
        inputs = {depth: self.generator.random((row_count, depth), np.float32) for depth in depths}
        for matrix in self.matrices:
            self.backend.kernels.multiply_matrix(inputs[matrix.depth], matrix)
        weight_count = sum(matrix.depth * matrix.column_count for matrix in self.matrices)
        weight_bytes = sum(matrix.panels.data.nbytes for matrix in self.matrices)
        return {"GB": weight_bytes / 1e9, "GOP": 2 * weight_count * row_count / 1e9}

    def run_prefill(self):
        self._run_step(self.prefill_sequence_count, 0, self.arguments.prompt_tokens)
        return {"tokens": self.prefill_sequence_count * self.arguments.prompt_tokens}

    def run_decode(self, stream_count):
        for index in range(self.arguments.output_tokens):
            self._run_step(stream_count, self.arguments.prompt_tokens + index, 1)
        return {"tokens": stream_count * self.arguments.output_tokens}

    def _run_step(self, row_count, position, token_count):
        tables = self.block_tables[:row_count]
        layout = BatchLayout(np.full(row_count, position), np.full(row_count, token_count), tables)
        vocabulary_size = self.backend.config.vocabulary_size
        token_ids = self.generator.integers(0, vocabulary_size, row_count * token_count)
        activations = self.layers[0].embed(token_ids)
        for layer, cache in zip(self.layers, self.caches, strict=True):
            activations = layer.forward(activations, layout, cache)
        parameters = [SamplingParameters(0, self.arguments.temperature)] * row_count
        last_rows = activations[token_count - 1 :: token_count]
        self.layers[-1].sample(last_rows, parameters, [0] * row_count)


def report_rates(title, runners, run_work, round_count):
    durations_s, amounts = {runner: [] for runner in runners}, {}
    for _ in range(round_count):
        for runner in runners:
            start_s = time.perf_counter()
            amounts[runner] = run_work(runner)
            durations_s[runner].append(time.perf_counter() - start_s)
    for runner in runners:
        median_s, max_s, min_s = np.percentile(durations_s[runner], [50, 100, 0])
        rates = [
            f"{amount / median_s:.1f} {unit}/s ({amount / max_s:.1f} to {amount / min_s:.1f})"
            for unit, amount in amounts[runner].items()
        ]
        ratio = np.median(durations_s[runners[0]]) / median_s
        print(f"{title}, {runner.name}: {', '.join(rates)}, {ratio:.2f}x", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model_directories", type=Path, nargs="+")
    parser.add_argument("--threads", type=int, default=8)
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--row-counts", type=int, nargs="*", default=[1, 8, 64])
    parser.add_argument("--streams", type=int, nargs="*", default=[1, 8, 64])
    parser.add_argument("--prefill", action=argparse.BooleanOptionalAction, default=True)
    parser.add_argument("--prompt-tokens", type=int, default=128)
    parser.add_argument("--output-tokens", type=int, default=16)
    parser.add_argument("--temperature", type=float, default=0.0)
    arguments = parser.parse_args()
    runners = [Runner(directory, arguments) for directory in arguments.model_directories]
    print(f"{runners[0].backend.kernels.instruction_set}, {arguments.threads} threads")
    workloads = {
        **{
            f"multiply {count} rows": partial(Runner.run_multiplication, row_count=count)
            for count in arguments.row_counts
        },
        **{
            f"decode {count} streams": partial(Runner.run_decode, stream_count=count)
            for count in arguments.streams
        },
        **({"prefill": Runner.run_prefill} if arguments.prefill else {}),
    }
    for title, run_work in workloads.items():
        report_rates(title, runners, run_work, arguments.rounds)


if __name__ == "__main__":
    main()
