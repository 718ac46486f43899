"""The tiles of a prompt chunk give the bits that one query at a time gives."""

import numpy as np
import pytest

from layerpool.models.interface import BLOCK_TOKEN_COUNT, BatchLayout
from layerpool.models.llama.config import CACHE_TYPES
from layerpool.models.llama.kernels import Kernels, list_instruction_sets

TOKEN_COUNT = 340
BLOCK_TABLES = np.arange(11, dtype=np.int32)[None, ::-1].copy()


def attend_in_chunks(kernels, projections, head_counts, ends, cache_type, max_frequency=1):
    head_size = projections.shape[2]
    projections = projections.copy()
    frequencies = max_frequency * np.geomspace(1, 1e-4, head_size // 2, dtype="f4")
    output = np.empty((TOKEN_COUNT, head_counts[0], head_size), np.float32)
    scale_size = -(-head_counts[1] // 8) * 32 * (cache_type == "I16")
    shape = (BLOCK_TABLES.size * BLOCK_TOKEN_COUNT, 2 * head_counts[1] * head_size + scale_size)
    cache = np.full(shape, np.nan, np.float16)
    for start, end in zip([0, *ends[:-1]], ends, strict=True):
        layout = BatchLayout(np.array([start]), np.array([end - start]), BLOCK_TABLES)
        arrays = (projections[start:], cache, frequencies, layout.token_rows)
        arrays += (layout.token_positions, BLOCK_TABLES, output[start:])
        sizes = (end - start, BLOCK_TABLES.size, BLOCK_TABLES.size, *head_counts, head_size)
        sizes += (CACHE_TYPES.index(cache_type), None)
        kernels.call_kernel("attend_tokens", *(array.ctypes.data for array in arrays), *sizes)
    return output


@pytest.mark.parametrize("cache_type", CACHE_TYPES)
@pytest.mark.parametrize("head_size", [48, 64, 128])
@pytest.mark.parametrize("group_size", [1, 3, 7, 50])
def test_chunks_and_instruction_sets_change_no_bit(head_size, group_size, cache_type):
    key_head_count = 1 if group_size > 3 else 3
    shape = (TOKEN_COUNT, (group_size + 2) * key_head_count, head_size)
    scales = np.geomspace(0.1, 8, TOKEN_COUNT)[:, None, None]  # up to the limit of exp
    projections = np.float32(np.random.default_rng(0).normal(size=shape) * scales)
    projections[-1] = np.nan  # must not reach an earlier token

    # With a key-value head of its own, a query of one token never takes part in a tile.
    queries, entries = np.split(projections, [group_size * key_head_count], axis=1)
    separate = np.hstack([queries, entries.repeat(group_size, axis=1)])
    head_counts = (queries.shape[1], queries.shape[1])
    ends = range(1, TOKEN_COUNT + 1)
    expected = attend_in_chunks(Kernels(1), separate, head_counts, ends, cache_type)[:-1]
    assert np.isfinite(expected).all()

    for name in list_instruction_sets()[: -1 if group_size > 1 else None]:  # portable is slow
        for ends in ([TOKEN_COUNT], [1, 14, 21, 85, 263, 264, 266, TOKEN_COUNT]):
            head_counts = (queries.shape[1], key_head_count)
            actual = attend_in_chunks(Kernels(3, name), projections, head_counts, ends, cache_type)
            assert actual[:-1].tobytes() == expected.tobytes(), (name, ends)
            assert np.isnan(actual[-1]).all()


def attend_in_float64(projections):
    queries, keys, values = projections.astype(np.float64).transpose(1, 0, 2)
    scores = np.where(np.tri(TOKEN_COUNT), queries @ keys.T / np.sqrt(keys.shape[1]), -np.inf)
    weights = np.exp(scores - scores.max(axis=1, keepdims=True))
    return weights @ values / weights.sum(axis=1, keepdims=True)


def create_projections(case, head_size):
    generator = np.random.default_rng(1)
    projections = generator.normal(size=(TOKEN_COUNT, 3, head_size))
    queries, keys, values = projections.transpose(1, 0, 2)
    if case == "peaked":
        queries *= 6
    elif case == "key_bias":  # as in Qwen2
        keys[:, 3] += 100
        queries[:, 3] *= 0.1
    elif case == "sink":  # the first token gets most of the weight, and has no value
        queries[:, 0], keys[0, 0], values[0] = 4, 2 * np.sqrt(head_size), 0
    elif case == "uneven_values":
        values *= 10 ** generator.uniform(-3, 3, (TOKEN_COUNT, 1))
    return np.float32(projections)


@pytest.mark.parametrize("head_size", [16, 64, 80, 128, 256])
@pytest.mark.parametrize("case", ["normal", "peaked", "key_bias", "sink", "uneven_values"])
def test_integer_cache_is_about_as_accurate_as_float16(case, head_size):
    projections = create_projections(case, head_size)
    expected, errors = attend_in_float64(projections), {}
    for cache_type in CACHE_TYPES:
        actual = attend_in_chunks(Kernels(1), projections, (1, 1), [TOKEN_COUNT], cache_type, 0)
        errors[cache_type] = np.linalg.norm(actual[:, 0] - expected) / np.linalg.norm(expected)
    assert errors["I16"] < min(3 * errors["F16"], 0.002)


@pytest.mark.parametrize("name", list_instruction_sets())
@pytest.mark.parametrize("magnitude", [0, 1e-30, 1, 1.44, 60000, np.inf])
def test_integer_sums_do_not_overflow(name, magnitude):
    """Equal queries, keys and values give the largest dot products, weights and levels."""
    projections = np.full((TOKEN_COUNT, 3, 128), min(magnitude, 1e38), np.float32)
    ends = [TOKEN_COUNT - 1, TOKEN_COUNT]
    actual = attend_in_chunks(Kernels(1, name), projections, (1, 1), ends, "I16", 0)
    if magnitude < 2:
        np.testing.assert_allclose(actual, magnitude, rtol=3e-4, atol=1e-10)
    else:
        np.testing.assert_allclose(actual, min(magnitude, 65504), rtol=3e-4)


@pytest.mark.parametrize("cache_type", CACHE_TYPES)
@pytest.mark.parametrize("workspace_bytes", [1, 60_000, 200_000])
def test_small_workspace_changes_no_bit(monkeypatch, cache_type, workspace_bytes):
    """These sizes allow one task at a time, fewer tasks than threads, and one gathered head."""
    projections = np.float32(np.random.default_rng(0).normal(size=(TOKEN_COUNT, 18, 64)))
    arguments = (projections, (12, 3), [1, 14, 263, 264, TOKEN_COUNT], cache_type)
    monkeypatch.setattr("layerpool.models.llama.kernels.MIN_WORKSPACE_BYTES", workspace_bytes)
    kernels = Kernels(3)
    kernels.set_spare_memory(0)
    expected = attend_in_chunks(Kernels(1), *arguments)
    assert attend_in_chunks(kernels, *arguments).tobytes() == expected.tobytes()
