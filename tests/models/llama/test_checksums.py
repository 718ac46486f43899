"""No kernel returns a result of changed weights, or writes one to the cache."""

import itertools

import numpy as np
import pytest

from layerpool.models.checksums import (
    MULTIPLIER_PERIOD_WORD_COUNT,
    CheckedRows,
    CorruptWeightsError,
)
from layerpool.models.directory import open_model
from layerpool.models.files import ModelError
from layerpool.models.interface import BLOCK_TOKEN_COUNT, BatchLayout
from layerpool.models.llama import create_backend, import_checkpoint
from layerpool.models.llama.blobs import list_sections
from layerpool.models.llama.kernels import Kernels, list_instruction_sets
from layerpool.models.llama.matrices import PANEL_COLUMN_COUNT, MatrixFormat, PackedMatrix
from layerpool.models.llama.weights import get_row_bytes
from layerpool.models.reference import generate_reference
from tests.models.llama.checkpoints import (
    QUANTIZABLE_SETTINGS,
    generate_tensors,
    select_architecture,
    write_checkpoint,
)

DEPTH = 544  # more than one depth block, and a partial group of Q4_K
TOKEN_IDS = np.array([7, 300, 12])
LAYOUT = BatchLayout(np.array([0]), np.array([len(TOKEN_IDS)]), np.zeros((1, 1), np.int32))


@pytest.mark.parametrize("instruction_set", list_instruction_sets())
@pytest.mark.parametrize("matrix_format", MatrixFormat, ids=lambda value: value.name)
def test_multiplication_detects_a_flipped_bit_for_each_row_count(instruction_set, matrix_format):
    generator, kernels = np.random.default_rng(0), Kernels(3, instruction_set)
    panel_bytes = PANEL_COLUMN_COUNT * get_row_bytes(matrix_format.weight_type, DEPTH)
    panels = CheckedRows.trust_rows(generator.integers(0, 256, (5, panel_bytes), np.uint8))
    matrix = PackedMatrix(panels, 5 * PANEL_COLUMN_COUNT - 3, DEPTH, matrix_format)
    data = panels.data.reshape(-1)
    for row_count in [*range(1, 15), 25, 200]:
        inputs = np.ones((row_count, DEPTH), np.float32)
        kernels.multiply_matrix(inputs, matrix)
        for offset in (0, len(data) - 1, *generator.integers(len(data), size=4)):
            mask = 1 << int(generator.integers(8))
            data[offset] ^= mask
            with pytest.raises(CorruptWeightsError):
                kernels.multiply_matrix(inputs, matrix)
            data[offset] ^= mask


@pytest.mark.parametrize(
    "distance_bytes",
    [
        *(2**exponent for exponent in range(1, 14)),
        pytest.param(
            2 * MULTIPLIER_PERIOD_WORD_COUNT,
            marks=pytest.mark.xfail(
                strict=True, raises=pytest.fail.Exception, reason="equal multipliers"
            ),
        ),
    ],
)
def test_opposite_flips_in_one_panel_do_not_cancel(distance_bytes):
    data = np.zeros((1, PANEL_COLUMN_COUNT * get_row_bytes("BF16", DEPTH)), np.uint8)
    data[0, 9] = 0x40
    panels = CheckedRows.trust_rows(data)
    matrix = PackedMatrix(panels, PANEL_COLUMN_COUNT, DEPTH, MatrixFormat.BF16)
    data[0, [9, 9 + distance_bytes]] ^= 0x40
    with pytest.raises(CorruptWeightsError):
        Kernels(1).multiply_matrix(np.ones((1, DEPTH), np.float32), matrix)


@pytest.fixture(
    scope="module",
    params=itertools.product(["Qwen2", "Qwen3", "Mixtral"], [None, "int8", "int4"]),
    ids=str,
)
def model_path(request, tmp_path_factory):
    """Qwen2 has biases, and Qwen3 has head norms. The only layer has the embedding and the head."""
    directory = tmp_path_factory.mktemp("checksums")
    architecture, quantization = request.param
    settings = QUANTIZABLE_SETTINGS | select_architecture(architecture) | {"num_hidden_layers": 1}
    if architecture == "Mixtral":  # every token selects both experts; YaRN adds a constant
        settings |= {"num_local_experts": 2, "rope_scaling": {"type": "yarn", "factor": 2}}
    source = write_checkpoint(directory / "source", settings, generate_tensors(settings))
    import_checkpoint(source, directory / "model", quantization=quantization)
    return directory / "model"


class LoadedLayer:
    def __init__(self, model_path):
        model = open_model(model_path)
        self.backend = create_backend(model.manifest, 2)
        self.weights = model.map_weights(0).copy()
        self.checksums = model.verify_layer(self.backend, 0)
        self.reload_layer()

    def reload_layer(self):
        self.layer = self.backend.load_layer(0, self.weights, self.checksums)

    def compute_logits(self, yield_thread=None):
        shape = (BLOCK_TOKEN_COUNT, self.backend.config.cache_bytes_per_token)
        self.cache = np.zeros(shape, np.uint8)
        activations = self.layer.embed(TOKEN_IDS)
        activations = self.layer.forward(activations, LAYOUT, self.cache, yield_thread)
        return self.layer.compute_logits(activations)

    def assert_detection(self, expected_cache, yield_thread=None):
        with pytest.raises(CorruptWeightsError):
            self.compute_logits(yield_thread)
        assert not self.cache.any() or np.array_equal(self.cache, expected_cache)


@pytest.mark.parametrize("yield_thread", [None, lambda: None], ids=["plain", "preemptible"])
def test_flipped_bit_in_each_section_is_detected(model_path, yield_thread):
    loaded = LoadedLayer(model_path)
    expected_logits, expected_cache = loaded.compute_logits(), loaded.cache
    sections = list_sections(loaded.backend.config, 0)
    for section, rows in zip(sections, loaded.checksums.split_blob(loaded.weights), strict=True):
        row_index = TOKEN_IDS[1] if section.name == "embedding" else -1
        rows.data[row_index, -1] ^= 0x40
        if section.row_count == 1:  # the layer reads a decoded copy of each vector
            assert np.array_equal(loaded.compute_logits(yield_thread), expected_logits)
            with pytest.raises(CorruptWeightsError):
                loaded.reload_layer()
        else:
            loaded.assert_detection(expected_cache, yield_thread)
        rows.data[row_index, -1] ^= 0x40
    assert np.array_equal(loaded.compute_logits(yield_thread), expected_logits)


def test_flipped_bit_in_each_decoded_norm_bias_and_frequency_is_detected(model_path):
    loaded = LoadedLayer(model_path)
    loaded.compute_logits()
    expected_cache = loaded.cache
    for vectors in (loaded.layer._decoder._vectors, loaded.layer._final_norm):
        for offset in range(2, vectors.data.size, 4):
            vectors.data[0, offset] ^= 0x10
            loaded.assert_detection(expected_cache)
            vectors.data[0, offset] ^= 0x10


def test_reference_refuses_a_file_that_changes_before_or_after_its_verification(model_path):
    model = open_model(model_path)
    loaded = LoadedLayer(model_path)
    loaded.layer = model.load_layer(loaded.backend, 0)
    loaded.compute_logits()
    (path,) = (model_path / "layers").iterdir()
    content = path.read_bytes()
    offset = loaded.backend.list_row_ranges(0)[1].offset
    with path.open("r+b", buffering=0) as file:
        try:
            file.seek(offset)
            file.write(bytes([content[offset] ^ 1]))
            loaded.assert_detection(loaded.cache)  # through the mapping
            with pytest.raises(ModelError, match=f"{path.name} of layer 0 fails its checksum"):
                generate_reference(model_path, [{"prompt": [1], "max_tokens": 1}])
        finally:
            file.seek(0)
            file.write(content)
