"""A layer's temporary arrays must not grow with the microbatch, and chunks must change no bit."""

import tracemalloc

import numpy as np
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
