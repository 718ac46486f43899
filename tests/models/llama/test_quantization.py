"""The quantized encodings, their rounding, and the kernels that multiply by them."""

import gguf
import numpy as np
import pytest

from layerpool.models.checksums import CheckedRows
from layerpool.models.files import ModelError
from layerpool.models.llama import import_checkpoint
from layerpool.models.llama.conversion import LayerConverter
from layerpool.models.llama.kernels import INSTRUCTION_SET_VARIABLE, Kernels, list_instruction_sets
from layerpool.models.llama.matrices import MatrixFormat, PackedMatrix, pack_panels
from layerpool.models.llama.quantization import quantize_to_q4_8, quantize_to_q8_0
from layerpool.models.llama.weights import (
    QUANTIZED_TYPES,
    decode_rows,
    encode_q4_8,
    list_field_sizes,
)
from tests.models.llama.checkpoints import (
    QUANTIZABLE_SETTINGS,
    generate_tensors,
    run_sequences,
    select_architecture,
    write_checkpoint,
)

DEPTH = 1056  # two depth blocks, and a partial group of Q4_K and of Q4_8


@pytest.fixture(params=list_instruction_sets())
def kernels(request):
    return Kernels(3, request.param)


def generate_rows(weight_type, row_count, scale):
    """Return random rows whose first two have the extreme levels. Q4_K's multiples are below 4."""
    sizes = np.array(list_field_sizes(weight_type, DEPTH))
    byte_sizes = sizes.repeat(sizes)
    rows = np.random.default_rng(0).integers(0, 256, (row_count, len(byte_sizes)), np.uint8)
    rows[0], rows[1] = 0xFF, 0x80
    rows[:, byte_sizes == 1] &= 3
    if weight_type == "Q4_8":  # its steps and bases must keep each weight within a byte
        generator, shape = np.random.default_rng(0), (row_count, DEPTH // 32)
        steps = generator.integers(0, 18, shape)
        steps[:2] = 17
        bases = generator.integers(-128, 128 - 15 * steps).astype(np.int8)
        levels = generator.integers(0, 16, (*shape, 32), np.uint8)
        levels[0, :28], levels[1, :28] = 15, 0  # more would exceed the integers of float32
        units = np.broadcast_to(np.float16(scale), (row_count, -(-DEPTH // 128))).copy()
        return encode_q4_8(units, steps.astype(np.uint8), bases, levels)
    scales = np.broadcast_to(np.float16(scale), (row_count, (sizes == 2).sum()))
    rows[:, byte_sizes == 2] = scales.copy().view(np.uint8)
    return rows


def round_to_4_bits(weights, kernels, importances=1):
    rows = quantize_to_q4_8(weights, np.full(DEPTH, importances, np.float32), kernels)
    return decode_rows(rows, "Q4_8")


def create_matrix(rows, weight_type):
    matrix_format = MatrixFormat[weight_type]
    panels = CheckedRows.trust_rows(pack_panels(rows, DEPTH, matrix_format))
    return PackedMatrix(panels, len(rows), DEPTH, matrix_format)


@pytest.mark.parametrize("weight_type", QUANTIZED_TYPES)
def test_multiplication_is_exact_on_integers_for_each_row_count(kernels, weight_type):
    rows = generate_rows(weight_type, 70, [[1], [0.5]] * 35)
    matrix, weights = create_matrix(rows, weight_type), decode_rows(rows, weight_type)
    generator = np.random.default_rng(0)
    for row_count in [*range(15), 191, 192, 193, 385]:
        inputs = generator.integers(-127, 128, (row_count, DEPTH)).astype(np.float32)
        inputs[:, ::32] = 127  # each block's scale is 1
        inputs[:1], inputs[1:2] = 127, -127
        addend = generator.integers(-9, 9, (row_count, 70)).astype(np.float32)
        expected = addend + np.float64(inputs) @ np.float64(weights).T
        np.testing.assert_array_equal(kernels.multiply_matrix(inputs, matrix, addend), expected)


@pytest.mark.parametrize("weight_type", QUANTIZED_TYPES)
def test_multiplication_matches_portable_code_down_to_subnormal_values(kernels, weight_type):
    rows = generate_rows(weight_type, 70, np.geomspace(1, 1e-8, 70)[:, None])
    matrix = create_matrix(rows, weight_type)
    scales = np.geomspace(1e20, 1e-46, 100)[:, None]
    inputs = np.float32(np.random.default_rng(0).normal(size=(100, DEPTH)) * scales)
    expected = Kernels(1, "portable").multiply_matrix(inputs, matrix)
    assert np.isfinite(expected).all()
    assert kernels.multiply_matrix(inputs, matrix).tobytes() == expected.tobytes()


def test_decoding_equals_the_gguf_package():
    for weight_type in ("Q8_0", "Q4_0"):
        rows = generate_rows(weight_type, 8, np.linspace(-1, 1, 8)[:, None])
        expected = gguf.dequantize(rows, gguf.GGMLQuantizationType[weight_type])
        np.testing.assert_array_equal(decode_rows(rows, weight_type), expected)


@pytest.mark.parametrize("scale", [1e-3, 0.02, 1, 5000])
def test_rounding_error_is_near_that_of_an_optimal_uniform_quantizer(scale):
    weights = np.float32(np.random.default_rng(0).normal(0, scale, (40, DEPTH)))
    errors = decode_rows(quantize_to_q8_0(weights), "Q8_0") - weights
    assert errors.std() < 0.006 * scale
    errors = round_to_4_bits(weights, Kernels(1)) - weights
    assert errors.std() < 0.072 * scale  # the full range of each block gives 0.078


def test_constant_and_one_sided_blocks_are_rounded_closely():
    ramp = np.linspace(0.5, 1, DEPTH)
    weights = np.float32([ramp * 0, ramp * 0 + 1, ramp * 0 - 1, ramp, -ramp, ramp > 0.999])
    actual = round_to_4_bits(weights, Kernels(1))
    np.testing.assert_allclose(actual, weights, atol=0.04)
    np.testing.assert_allclose(decode_rows(quantize_to_q8_0(weights), "Q8_0"), weights, atol=0.005)


def test_important_columns_are_rounded_more_closely():
    weights = np.float32(np.random.default_rng(0).normal(size=(40, DEPTH)))
    importances = np.where(np.arange(DEPTH) % 32, 1, 1e6)
    errors = round_to_4_bits(weights, Kernels(1), importances) - weights
    assert errors[:, ::32].std() < 0.01 < errors.std() < 0.1


def test_rounding_does_not_depend_on_threads_or_instruction_set(kernels):
    weights = np.float32(np.random.default_rng(0).standard_t(3, (41, DEPTH)))
    expected = round_to_4_bits(weights, Kernels(1, "portable"))
    np.testing.assert_array_equal(round_to_4_bits(weights, kernels), expected)


@pytest.mark.parametrize("value", [np.nan, np.inf, -1e9])
def test_weight_without_an_encoding_is_refused(value):
    with pytest.raises(ModelError, match="NaN or beyond 65504"):
        quantize_to_q8_0(np.float32([[value] + [0] * 31]))


def write_checkpoint_with_outliers(directory):
    """In each matrix's input, every 16th channel is 16 times as large, with weights as small."""
    settings = QUANTIZABLE_SETTINGS | select_architecture("Qwen2")
    tensors = generate_tensors(settings)
    for name, tensor in tensors.items():
        if "layernorm" in name or "v_proj" in name or "up_proj" in name:
            tensor[::16] *= 16
        if name.endswith("_proj.weight"):
            tensor[:, ::16] /= 16
    return write_checkpoint(directory, settings, tensors)


@pytest.mark.parametrize("quantization", ["int8", "int4"])
def test_calibration_reduces_the_error_from_outlier_channels(tmp_path, monkeypatch, quantization):
    source = write_checkpoint_with_outliers(tmp_path / "checkpoint")

    def compute_logits(directory_name, quantization):
        import_checkpoint(source, tmp_path / directory_name, quantization=quantization)
        return run_sequences(tmp_path / directory_name, [np.arange(60) * 37 % 301])[0][0]

    expected = compute_logits("exact", None)
    calibrated_error = (compute_logits("calibrated", quantization) - expected).std()
    monkeypatch.setattr(LayerConverter, "_rounds_every_matrix", lambda converter: False)
    assert calibrated_error < 0.6 * (compute_logits("plain", quantization) - expected).std()


def test_every_machine_imports_the_same_model(tmp_path, monkeypatch):
    source = write_checkpoint_with_outliers(tmp_path / "checkpoint")
    digests = set()
    for name in list_instruction_sets():
        monkeypatch.setenv(INSTRUCTION_SET_VARIABLE, name)
        digests.add(import_checkpoint(source, tmp_path / name, quantization="int4").digest)
    assert len(digests) == 1
