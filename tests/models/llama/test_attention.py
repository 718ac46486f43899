"""The tiles of a prompt chunk give the bits that one query at a time gives."""

import numpy as np
import pytest

from layerpool.models.interface import BLOCK_TOKEN_COUNT, BatchLayout
from layerpool.models.llama.kernels import Kernels, list_instruction_sets

TOKEN_COUNT = 340
BLOCK_TABLES = np.arange(11, dtype=np.int32)[None, ::-1].copy()


def attend_in_chunks(kernels, projections, head_counts, ends):
    head_size = projections.shape[2]
    projections, frequencies = projections.copy(), np.geomspace(1, 1e-4, head_size // 2, dtype="f4")
    output = np.empty((TOKEN_COUNT, head_counts[0], head_size), np.float32)
    shape = (BLOCK_TABLES.size * BLOCK_TOKEN_COUNT, 2 * head_counts[1] * head_size)
    cache = np.full(shape, np.nan, np.float16)
    for start, end in zip([0, *ends[:-1]], ends, strict=True):
        layout = BatchLayout(np.array([start]), np.array([end - start]), BLOCK_TABLES)
        arrays = (projections[start:], cache, frequencies, layout.token_rows)
        arrays += (layout.token_positions, BLOCK_TABLES, output[start:])
        sizes = (end - start, BLOCK_TABLES.size, BLOCK_TABLES.size, *head_counts, head_size)
        kernels.call_kernel("attend_tokens", *(array.ctypes.data for array in arrays), *sizes)
    return output


@pytest.mark.parametrize("head_size", [48, 64, 128])
@pytest.mark.parametrize("group_size", [1, 3, 7, 50])
def test_chunks_and_instruction_sets_change_no_bit(head_size, group_size):
    key_head_count = 1 if group_size > 3 else 3
    shape = (TOKEN_COUNT, (group_size + 2) * key_head_count, head_size)
    scales = np.geomspace(0.1, 8, TOKEN_COUNT)[:, None, None]  # up to the limit of exp
    projections = np.float32(np.random.default_rng(0).normal(size=shape) * scales)
    projections[-1] = np.nan  # must not reach an earlier token

    # With a key-value head of its own, a query of one token never takes part in a tile.
    queries, entries = np.split(projections, [group_size * key_head_count], axis=1)
    separate = np.hstack([queries, entries.repeat(group_size, axis=1)])
    head_counts = (queries.shape[1], queries.shape[1])
    expected = attend_in_chunks(Kernels(1), separate, head_counts, range(1, TOKEN_COUNT + 1))[:-1]
    assert np.isfinite(expected).all()

    for name in list_instruction_sets()[: -1 if group_size > 1 else None]:  # portable is slow
        for ends in ([TOKEN_COUNT], [1, 14, 21, 85, 263, 264, 266, TOKEN_COUNT]):
            head_counts = (queries.shape[1], key_head_count)
            actual = attend_in_chunks(Kernels(3, name), projections, head_counts, ends)
            assert actual[:-1].tobytes() == expected.tobytes(), (name, ends)
