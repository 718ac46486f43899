"""Measure the llama backend without a pool: matrix multiplication, then prefill and decode.

Example: taskset -c 0-7 python benchmarks/llama_kernels.py MODEL_DIRECTORY --threads 8
"""

import argparse
import time
from pathlib import Path

import numpy as np

from layerpool.models.directory import open_model
from layerpool.models.interface import BLOCK_TOKEN_COUNT, BatchLayout, SamplingParameters
from layerpool.models.llama import create_backend
from layerpool.models.llama.blobs import split_blob
from layerpool.models.llama.matrices import PackedMatrix, get_matrix_format

PREFILL_CHUNK_TOKEN_COUNT = 512


def measure_multiplication(backend, blobs, row_counts):
    """Cycle through every matrix of the model, so that the weights come from memory."""
    config = backend.config
    matrices = [
        PackedMatrix(words, section.logical_shape[0], get_matrix_format(config))
        for layer_index, blob in enumerate(blobs)
        for section, words in split_blob(config, layer_index, blob).items()
        if section.is_packed
    ]
    weight_count = sum(matrix.panels.size for matrix in matrices)
    generator = np.random.default_rng(0)
    for row_count in row_counts:
        depths = {matrix.panels.shape[1] for matrix in matrices}
        inputs = {depth: generator.random((row_count, depth), np.float32) for depth in depths}
        durations_s = []
        for _ in range(3):
            start_s = time.perf_counter()
            for matrix in matrices:
                backend.kernels.multiply_matrix(inputs[matrix.panels.shape[1]], matrix)
            durations_s.append(time.perf_counter() - start_s)
        rates = sorted(2 * weight_count / duration_s / 1e9 for duration_s in durations_s)
        print(
            f"multiply, {row_count} rows: {rates[1] * row_count:.0f} GFLOP/s, weights at "
            f"{rates[1]:.1f} GB/s ({rates[0]:.1f} to {rates[2]:.1f})"
        )


def measure_generation(backend, blobs, arguments):
    layers = [backend.load_layer(index, blob) for index, blob in enumerate(blobs)]
    stream_count, prompt_length = arguments.streams, arguments.prompt_tokens
    table_width = -(-(prompt_length + arguments.output_tokens) // BLOCK_TOKEN_COUNT)
    generator = np.random.default_rng(0)
    block_tables = generator.permutation(stream_count * table_width).astype(np.int32)
    block_tables = block_tables.reshape(stream_count, table_width)
    shape = (block_tables.size * BLOCK_TOKEN_COUNT, backend.config.cache_bytes_per_token)
    caches = [np.full(shape, 0, np.uint8) for _ in layers]

    def run_step(microbatch_size, position, token_count):
        for first_row in range(0, stream_count, microbatch_size):
            tables = block_tables[first_row : first_row + microbatch_size]
            row_count = len(tables)
            layout = BatchLayout(
                np.full(row_count, position), np.full(row_count, token_count), tables
            )
            token_ids = generator.integers(
                0, backend.config.vocabulary_size, row_count * token_count
            )
            activations = layers[0].embed(token_ids)
            for layer, cache in zip(layers, caches, strict=True):
                activations = layer.forward(activations, layout, cache)
            parameters = [SamplingParameters(0, arguments.temperature)] * row_count
            layers[-1].sample(
                activations[token_count - 1 :: token_count], parameters, [0] * row_count
            )

    start_s = time.perf_counter()
    run_step(max(1, PREFILL_CHUNK_TOKEN_COUNT // prompt_length), 0, prompt_length)
    print(f"prefill: {stream_count * prompt_length / (time.perf_counter() - start_s):.0f} tokens/s")
    for microbatch_size in arguments.microbatch_sizes:
        start_s = time.perf_counter()
        for index in range(arguments.output_tokens):
            run_step(microbatch_size, prompt_length + index, 1)
        rate = stream_count * arguments.output_tokens / (time.perf_counter() - start_s)
        print(f"decode, microbatches of {microbatch_size}: {rate:.1f} tokens/s")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model_directory", type=Path)
    parser.add_argument("--threads", type=int, default=8)
    parser.add_argument("--row-counts", type=int, nargs="*", default=[1, 4, 8, 16, 64])
    parser.add_argument("--streams", type=int, default=64, help="0 skips prefill and decode")
    parser.add_argument("--microbatch-sizes", type=int, nargs="*", default=[64, 16, 8])
    parser.add_argument("--prompt-tokens", type=int, default=128)
    parser.add_argument("--output-tokens", type=int, default=16)
    parser.add_argument("--temperature", type=float, default=0.0)
    arguments = parser.parse_args()
    model = open_model(arguments.model_directory)
    backend = create_backend(model.manifest, arguments.threads)
    blobs = [model.map_weights(index) for index in range(model.manifest.layer_count)]
    for blob in blobs:
        blob[::4096].sum()  # page faults are not part of the measurement
    print(f"{model.manifest.name}, {backend.kernels.instruction_set}, {arguments.threads} threads")
    measure_multiplication(backend, blobs, arguments.row_counts)
    if arguments.streams:
        measure_generation(backend, blobs, arguments)


if __name__ == "__main__":
    main()
