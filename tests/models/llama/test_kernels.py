"""Each primitive at the limits of its range, and the handling of invalid arguments."""

import time

import numpy as np
import pytest

from layerpool.models.checksums import CheckedRows
from layerpool.models.interface import BLOCK_TOKEN_COUNT, BatchLayout
from layerpool.models.llama import kernels as kernels_module
from layerpool.models.llama.kernels import KernelError, Kernels, list_instruction_sets
from layerpool.models.llama.matrices import MatrixFormat, PackedMatrix, pack_panels
from layerpool.models.llama.weights import decode_rows

FLOAT_FORMATS = [MatrixFormat.BF16, MatrixFormat.BF16_PAIRS, MatrixFormat.F16, MatrixFormat.F32]


@pytest.fixture(params=list_instruction_sets())
def kernels(request):
    return Kernels(3, request.param)


def attend_with_one_head(kernels, projections, frequencies, layout, cache):
    output = np.empty((len(projections), 2 * len(frequencies)), np.float32)
    arrays = (projections, cache, frequencies, layout.token_rows, layout.token_positions)
    addresses = [array.ctypes.data for array in (*arrays, layout.block_tables, output)]
    sizes = (len(output), len(cache) // BLOCK_TOKEN_COUNT, layout.block_tables.shape[1])
    kernels.call_kernel("attend_tokens", *addresses, *sizes, 1, 1, output.shape[1], 0, None)


def gate_rows(kernels, gates, values):
    inputs, output = np.hstack([gates, values]), np.empty_like(gates)
    kernels.call_kernel("gate_rows", inputs.ctypes.data, output.ctypes.data, *output.shape)
    return output


def store_tokens(kernels, keys, values, frequencies, start_position=0):
    """Run attention with one head and zero queries, and return the new cache entries."""
    token_count, head_size = keys.shape
    block_count = (start_position + token_count) // BLOCK_TOKEN_COUNT + 1
    tables = np.arange(block_count, dtype=np.int32)[None]
    layout = BatchLayout(np.array([start_position]), np.array([token_count]), tables)
    cache = np.zeros((block_count * BLOCK_TOKEN_COUNT, 4 * head_size), np.uint8)
    projections = np.hstack([np.zeros_like(keys), keys, values])
    attend_with_one_head(kernels, projections, frequencies, layout, cache)
    return projections[:, head_size:-head_size], cache[layout.token_slots].view(np.float16)


def create_matrix(weights, matrix_format):
    if matrix_format.weight_type == "BF16":
        values = (weights.view(np.uint32) >> 16).astype(np.uint16)
    else:
        values = weights.astype(np.float16 if matrix_format is MatrixFormat.F16 else np.float32)
    panels = pack_panels(values.view(np.uint8), weights.shape[1], matrix_format)
    return PackedMatrix(CheckedRows.trust_rows(panels), *weights.shape, matrix_format)


def test_multiplication_decodes_every_finite_weight(kernels):
    for matrix_format in (MatrixFormat.BF16, MatrixFormat.F16):
        rows = np.arange(1 << 16, dtype=np.uint16).view(np.uint8)[None]
        weights = decode_rows(rows, matrix_format.weight_type)
        weights = weights[np.isfinite(weights)].reshape(-1, 16)
        matrix = create_matrix(weights, matrix_format)
        actual = kernels.multiply_matrix(np.eye(16, dtype=np.float32), matrix)
        np.testing.assert_array_equal(actual, weights.T)


@pytest.mark.parametrize("matrix_format", FLOAT_FORMATS)
def test_multiplication_is_exact_on_integers_for_each_row_count(kernels, matrix_format):
    generator = np.random.default_rng(0)
    weights = generator.integers(-9, 9, (70, 1040)).astype(np.float32)
    matrix = create_matrix(weights, matrix_format)
    for row_count in [*range(15), 191, 192, 193, 385]:
        inputs = generator.integers(-9, 9, (row_count, 1040)).astype(np.float32)
        addend = generator.integers(-9, 9, (row_count, 70)).astype(np.float32)
        actual = kernels.multiply_matrix(inputs, matrix, addend)
        np.testing.assert_array_equal(actual, addend + inputs @ weights.T)


@pytest.mark.parametrize("matrix_format", FLOAT_FORMATS)
def test_multiplication_matches_portable_code_down_to_subnormal_values(kernels, matrix_format):
    generator = np.random.default_rng(0)
    scales = np.geomspace(1, 1e-44, 200)[:, None]
    inputs, weights = np.float32(generator.normal(size=(2, 200, 64)) * scales)
    matrix = create_matrix(weights, matrix_format)
    expected = Kernels(1, "portable").multiply_matrix(inputs, matrix)
    assert kernels.multiply_matrix(inputs, matrix).tobytes() == expected.tobytes()


def test_multiply_add_rounds_once(kernels):
    """Each exact sum is within 2**-70 of a tie, on which a sum in float64 would land."""
    steps = np.float32(np.arange(1, 33) * 2.0**-23)
    signs = np.float32([1, -1] * 16)
    inputs, weights = np.zeros((2, 32, 16), np.float32)
    inputs[:, 0], inputs[:, 1] = 1, (1 + 2.0**-23) * 2.0**-24
    weights[:, 0], weights[:, 1] = 1 + steps, signs * np.float32(1 - 2.0**-23)
    weights[16:, 1] *= -1
    actual = kernels.multiply_matrix(inputs, create_matrix(weights, MatrixFormat.F32))
    np.testing.assert_array_equal(actual[0], 1 + steps)


def test_silu_matches_float64(kernels):
    gates = np.linspace(-200, 200, 1 << 16, dtype=np.float32)[None]
    actual = gate_rows(kernels, gates, np.ones_like(gates))
    np.testing.assert_allclose(actual, gates / (1 + np.exp(-np.float64(gates))), 3e-7, 1e-32)


def test_cache_rounds_to_nearest_even_and_saturates(kernels):
    exact = np.arange(0x7C00, dtype=np.uint16).view(np.float16).astype(np.float32)
    ties = (exact + np.append(exact[1:], np.float32(1e9))) / 2
    values = np.concatenate([exact, ties, -ties, np.nextafter(ties, 0), np.nextafter(ties, 1e9)])
    values = values.reshape(-1, 256)
    _, entries = store_tokens(kernels, values, values, np.zeros(128, np.float32))
    expected = values.clip(-65504, 65504).astype(np.float16)
    np.testing.assert_array_equal(entries[:, 256:].view(np.uint16), expected.view(np.uint16))


def test_rotation_is_accurate_at_large_positions(kernels):
    frequencies = np.geomspace(1, 1e-6, 8, dtype=np.float32)
    keys = np.tile(np.float32([1] * 8 + [0] * 8), (8, 1))
    rotated, _ = store_tokens(kernels, keys, keys, frequencies, start_position=131000)
    angles = np.float64(np.arange(131000, 131008, dtype=np.float32)[:, None] * frequencies)
    np.testing.assert_allclose(rotated, np.hstack([np.cos(angles), np.sin(angles)]), atol=1e-7)


@pytest.mark.parametrize(("position", "block"), [(0, -1), (0, 1), (32, 0), (-1, 0)])
def test_position_outside_cache_is_refused(position, block):
    layout = BatchLayout(np.array([position]), np.array([1]), np.array([[block]], np.int32))
    cache = np.zeros((BLOCK_TOKEN_COUNT, 64), np.uint8)
    projections, frequencies = np.ones((1, 48), np.float32), np.ones(8, np.float32)
    with pytest.raises(ValueError, match="block_tables"):
        attend_with_one_head(Kernels(1), projections, frequencies, layout, cache)
    assert not cache.any()


def test_wrong_shape_is_refused():
    with pytest.raises(ValueError, match=r"shape \(2, 16\)"):
        Kernels(1).normalize_rows(np.ones((2, 32), np.float32), np.ones(16, np.float32), 1e-5)


def test_unknown_instruction_set_is_refused(monkeypatch):
    monkeypatch.setenv("LAYERPOOL_INSTRUCTION_SET", "mmx")
    with pytest.raises(KernelError, match="LAYERPOOL_INSTRUCTION_SET='mmx'"):
        Kernels(1)


def test_missing_library_error_names_compiler(monkeypatch):
    monkeypatch.setattr("importlib.util.find_spec", lambda name: None)
    with pytest.raises(KernelError, match="install GCC or Clang"):
        kernels_module.load_library.__wrapped__()


def test_idle_threads_use_no_cpu():
    kernels = Kernels(4)
    gate_rows(kernels, *np.ones((2, 64, 4096), np.float32))
    time.sleep(0.3)
    start_s = time.process_time()
    time.sleep(0.3)
    assert time.process_time() - start_s < 0.1
