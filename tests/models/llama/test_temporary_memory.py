"""A layer's temporary arrays must not grow with the microbatch, and chunks must change no bit."""

import tracemalloc

import numpy as np
import psutil
import pytest

from layerpool.models.directory import open_model
from layerpool.models.interface import (
    BLOCK_TOKEN_COUNT,
    BatchLayout,
    RowOptions,
    SamplingParameters,
)
from layerpool.models.llama import create_backend, import_checkpoint
from layerpool.models.sampling import sample_rows
from tests.models.llama.checkpoints import QUANTIZABLE_SETTINGS, generate_tensors, write_checkpoint

MAX_TEMPORARY_BYTES = 32 * 2**20


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    sizes = {"vocab_size": 60_000, "intermediate_size": 4096, "num_hidden_layers": 1}
    settings, directory = QUANTIZABLE_SETTINGS | sizes, tmp_path_factory.mktemp("memory")
    source = write_checkpoint(directory / "checkpoint", settings, generate_tensors(settings))
    import_checkpoint(source, directory / "model")
    return open_model(directory / "model")


@pytest.fixture(scope="module")
def layer(model):
    return model.load_layer(create_backend(model.manifest, 1), 0)


def call_within_limit(function, *arguments):
    tracemalloc.start()
    try:
        result = function(*arguments)
        assert tracemalloc.get_traced_memory()[1] < MAX_TEMPORARY_BYTES
    finally:
        tracemalloc.stop()
    return result


@pytest.mark.parametrize("options", [None, RowOptions(top_logprob_count=2)], ids=["plain", "top"])
def test_sampling_memory_is_bounded(layer, options):
    rows = list(range(200))
    activations = layer.embed(np.array(rows))
    parameters = [
        SamplingParameters(row, row % 4, 0.9 if row % 3 else 1, 0, options if row % 5 else None)
        for row in rows
    ]
    token_ids, logprobs = call_within_limit(sample_rows, layer, activations, parameters, rows)
    for row in rows:
        expected_ids, expected = sample_rows(layer, activations[[row]], [parameters[row]], [row])
        assert ([token_ids[row]], logprobs.get(row)) == (expected_ids, expected.get(0))


def test_forward_memory_is_bounded(model, layer):
    row_count, length = 30, 50
    tables = np.arange(2 * row_count, dtype=np.int32).reshape(row_count, 2)
    layout = BatchLayout(np.zeros(row_count, np.int64), np.full(row_count, length), tables)
    shape = (tables.size * BLOCK_TOKEN_COUNT, model.manifest.cache_bytes_per_token)
    cache, expected_cache = np.zeros(shape, np.uint8), np.zeros(shape, np.uint8)
    inputs = layer.embed(np.arange(row_count * length))
    outputs = call_within_limit(layer.forward, inputs, layout, cache)
    for row in range(row_count):
        row_layout = BatchLayout(np.array([0]), np.array([length]), tables[[row]])
        tokens = slice(row * length, (row + 1) * length)
        assert (layer.forward(inputs[tokens], row_layout, expected_cache) == outputs[tokens]).all()
    assert (cache == expected_cache).all()


def test_workspace_of_a_long_context_follows_the_spare_memory(model):
    backend, process, position = create_backend(model.manifest, 8), psutil.Process(), 2**17
    layer, block_count = model.load_layer(backend, 0), position // BLOCK_TOKEN_COUNT + 8
    tables = np.zeros((1, block_count), np.int32)
    layout = BatchLayout(np.array([position]), np.array([256]), tables)
    cache = np.zeros((BLOCK_TOKEN_COUNT, model.manifest.cache_bytes_per_token), np.uint8)
    inputs, start_bytes = layer.embed(np.arange(256)), process.memory_info().rss
    backend.set_spare_memory(0)
    layer.forward(inputs, layout, cache)
    assert process.memory_info().rss - start_bytes < 2 * MAX_TEMPORARY_BYTES
    backend.set_spare_memory(2**30)
    layer.forward(inputs, layout, cache)
    backend.set_spare_memory(0)
    assert process.memory_info().rss - start_bytes < 2 * MAX_TEMPORARY_BYTES
