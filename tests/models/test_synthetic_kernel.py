"""Invariance and mutation tests, on stored weights and a fragmented cache as workers have them."""

import tracemalloc

import numpy as np
import pytest

from layerpool.models.checksums import BlobChecksums
from layerpool.models.directory import open_model
from layerpool.models.interface import BLOCK_TOKEN_COUNT, BatchLayout, SamplingParameters
from layerpool.models.reference import generate_reference
from layerpool.models.registry import create_backend
from layerpool.models.synthetic import SyntheticConfig, create_model
from layerpool.models.synthetic.backend import create_derived_layer

LAYER_COUNT = 3
BLOCKS_PER_SEQUENCE = 12
PROMPT_LENGTH = 300
OUTPUT_LENGTH = 40
PROMPTS = np.random.default_rng(0).integers(0, 400, (3, PROMPT_LENGTH))


@pytest.fixture(scope="module", params=[(256, 1024), (21, 85), (64, 8)], ids=str)
def model(request, tmp_path_factory):
    directory = tmp_path_factory.mktemp("model")
    create_model(directory, SyntheticConfig(LAYER_COUNT, 65_537, *request.param))
    return open_model(directory)


class Pipeline:
    def __init__(self, model, change_weights=lambda weights, index: None):
        backend = create_backend(model.manifest, 1)
        self.weights = [model.map_weights(index).copy() for index in range(LAYER_COUNT)]
        self.layers = []
        for index, weights in enumerate(self.weights):
            change_weights(self.weights, index)
            checksums = BlobChecksums(backend.list_row_ranges(index))
            checksums.record_prefix(weights, len(weights))
            self.layers.append(backend.load_layer(index, weights, checksums))
        generator = np.random.default_rng(1)
        blocks = generator.permutation(len(PROMPTS) * BLOCKS_PER_SEQUENCE).astype(np.int32)
        self.block_tables = blocks.reshape(len(PROMPTS), -1)
        shape = (LAYER_COUNT, blocks.size * BLOCK_TOKEN_COUNT, model.manifest.cache_bytes_per_token)
        self.caches = generator.integers(0, 256, shape, np.uint8)  # reused blocks are not zeroed

    def get_slot(self, sequence, position):
        block_number, offset = divmod(position, BLOCK_TOKEN_COUNT)
        return self.block_tables[sequence, block_number] * BLOCK_TOKEN_COUNT + offset

    def run_rows(self, rows):
        """Run (sequence, start position, token ids) rows."""
        sequences, starts, token_ids = zip(*rows, strict=True)
        counts = np.array([len(ids) for ids in token_ids])
        layout = BatchLayout(np.array(starts), counts, self.block_tables[list(sequences)])
        activations = self.layers[0].embed(np.concatenate(token_ids))
        for layer, cache in zip(self.layers, self.caches, strict=True):
            activations.flags.writeable = False
            activations = layer.forward(activations, layout, cache)
        return activations

    def prefill_prompts(self):
        return self.run_rows([(index, 0, prompt[:-1]) for index, prompt in enumerate(PROMPTS)])

    def decode_first_sequence(self):
        token_ids = [PROMPTS[0, -1]]
        for index in range(OUTPUT_LENGTH):
            activations = self.run_rows([(0, PROMPT_LENGTH - 1 + index, token_ids[-1:])])
            token_ids += self.layers[-1].sample(activations, [SamplingParameters(7)], [index])
        return token_ids[1:]


@pytest.fixture
def pipeline(model):
    pipeline = Pipeline(model)
    pipeline.prefill_prompts()
    return pipeline


@pytest.fixture(scope="module")
def expected_token_ids(model):
    request = {"prompt": PROMPTS[0].tolist(), "max_tokens": OUTPUT_LENGTH, "seed": 7}
    return generate_reference(model.path, [{**request, "ignore_eos": True}])[0]


def test_unmodified_pipeline_equals_the_reference(pipeline, expected_token_ids):
    assert pipeline.decode_first_sequence() == expected_token_ids


@pytest.mark.parametrize("max_chunk_length", [1, 7, 100])
def test_results_are_independent_of_batch_and_chunking(model, max_chunk_length):
    whole, chunked = Pipeline(model), Pipeline(model)
    expected = whole.prefill_prompts().reshape(len(PROMPTS), PROMPT_LENGTH - 1, -1)
    generator = np.random.default_rng(max_chunk_length)
    positions = np.zeros(len(PROMPTS), np.int64)
    while len(pending := np.flatnonzero(positions < PROMPT_LENGTH - 1)):
        rows, expected_rows = [], []
        for index in generator.permutation(pending)[: generator.integers(1, 4)]:
            start = positions[index]
            end = min(start + generator.integers(max_chunk_length) + 1, PROMPT_LENGTH - 1)
            rows.append((index, start, PROMPTS[index, start:end]))
            expected_rows.append(expected[index, start:end])
            positions[index] = end
        assert np.array_equal(chunked.run_rows(rows), np.concatenate(expected_rows))
    assert np.array_equal(chunked.caches, whole.caches)


@pytest.mark.parametrize("layer_index", range(LAYER_COUNT))
@pytest.mark.parametrize("offset", [0, 28_672, 61_440])
def test_wrong_weight_block_changes_the_tokens(model, expected_token_ids, layer_index, offset):
    def replace_block(weights, index):  # before the checksums are recorded
        if index == layer_index:
            weights[index][offset : offset + 4096] = weights[index - 1][offset : offset + 4096]

    pipeline = Pipeline(model, replace_block)
    pipeline.prefill_prompts()
    actual = pipeline.decode_first_sequence()
    assert actual != expected_token_ids


@pytest.mark.parametrize("layer_index", range(LAYER_COUNT))
@pytest.mark.parametrize("position", [0, 1, 37, 150, PROMPT_LENGTH - 2])
@pytest.mark.parametrize("mutation", ["lost", "shifted", "foreign_sequence", "foreign_layer"])
def test_wrong_cache_entry_changes_the_tokens(
    pipeline, expected_token_ids, layer_index, position, mutation
):
    cache = pipeline.caches[layer_index]
    slot = pipeline.get_slot(0, position)
    cache[slot] = {
        "lost": 0,
        "shifted": cache[pipeline.get_slot(0, abs(position - 1))],
        "foreign_sequence": cache[pipeline.get_slot(1, position)],
        "foreign_layer": pipeline.caches[layer_index - 1, slot],
    }[mutation]
    assert pipeline.decode_first_sequence() != expected_token_ids


def test_last_byte_of_the_previous_entry_changes_the_tokens(pipeline, expected_token_ids):
    pipeline.caches[1, pipeline.get_slot(0, PROMPT_LENGTH - 2), -1] ^= 0x80
    assert pipeline.decode_first_sequence() != expected_token_ids


def test_skipped_layer_changes_the_tokens(pipeline, expected_token_ids):
    del pipeline.layers[1]
    pipeline.caches = pipeline.caches[[0, 2]]
    assert pipeline.decode_first_sequence() != expected_token_ids


def test_known_answer_equals_the_recorded_value(model):
    known_answer = create_backend(model.manifest, 1).compute_known_answer()
    assert known_answer == model.manifest.known_answer
    assert known_answer.startswith("30696f513c1ef36f")


def test_large_entries_are_computed_in_chunks_that_change_no_bit():
    config, token_count = SyntheticConfig(cache_bytes_per_token=2**15), 32 * BLOCK_TOKEN_COUNT
    layer, tables = create_derived_layer(config, 0), np.arange(32, dtype=np.int32)[None]
    cache, expected_cache = np.zeros((2, token_count, config.cache_bytes_per_token), np.uint8)
    inputs = layer.embed(np.arange(token_count))
    tracemalloc.start()
    try:
        layout = BatchLayout(np.array([0]), np.array([token_count]), tables)
        outputs = layer.forward(inputs, layout, cache)
        assert tracemalloc.get_traced_memory()[1] < cache.nbytes / 2
    finally:
        tracemalloc.stop()
    for position in range(token_count):
        layout = BatchLayout(np.array([position]), np.array([1]), tables)
        expected = layer.forward(inputs[[position]], layout, expected_cache)
        assert (outputs[position] == expected).all()
    assert np.array_equal(cache, expected_cache)
