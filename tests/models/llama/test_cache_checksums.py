"""Attention returns no result of a changed cache entry, on any of its paths."""

import itertools

import numpy as np
import pytest

from layerpool.models.checksums import CorruptCacheError
from layerpool.models.interface import BLOCK_TOKEN_COUNT, BatchLayout
from layerpool.models.llama.config import CACHE_TYPES
from layerpool.models.llama.kernels import Kernels, list_instruction_sets

KEY_HEAD_COUNT = 3
BLOCK_TABLES = np.random.default_rng(0).permutation(20).astype(np.int32).reshape(2, 10)


class Attention:
    """Two sequences, with `length` entries each."""

    def __init__(self, kernels, cache_type, head_size, group_size, length):
        self.kernels, self.length = kernels, length
        self._head_counts = (group_size * KEY_HEAD_COUNT, KEY_HEAD_COUNT)
        self._head_size, self._cache_type = head_size, cache_type
        has_scales = cache_type == "I16"
        self.read_bytes = KEY_HEAD_COUNT * (4 * head_size + 8 * has_scales)
        shape = (
            BLOCK_TABLES.size * BLOCK_TOKEN_COUNT,
            4 * KEY_HEAD_COUNT * head_size + 64 * has_scales,
        )
        self.cache = np.random.default_rng(1).integers(0, 256, shape, np.uint8)
        self.checksums = np.zeros(len(self.cache), np.uint32)
        self.slots = self.attend_tokens(0, length, group_size=1).token_slots.reshape(2, -1)

    def attend_tokens(self, start, token_count, group_size=None):
        head_counts = (KEY_HEAD_COUNT,) * 2 if group_size else self._head_counts
        layout = BatchLayout(np.full(2, start), np.full(2, token_count), BLOCK_TABLES)
        shape = (2 * token_count, head_counts[0] + 2 * KEY_HEAD_COUNT, self._head_size)
        projections = np.random.default_rng(2).standard_normal(shape, np.float32)
        frequencies, output = np.ones(self._head_size // 2, np.float32), np.empty(shape, np.float32)
        arrays = (projections, self.cache, frequencies, layout.token_rows, layout.token_positions)
        addresses = [array.ctypes.data for array in (*arrays, BLOCK_TABLES, output)]
        sizes = (len(output), BLOCK_TABLES.size, BLOCK_TABLES.shape[1], *head_counts)
        sizes += (self._head_size, CACHE_TYPES.index(self._cache_type))
        self.kernels.call_kernel("attend_tokens", *addresses, *sizes, self.checksums.ctypes.data)
        return layout

    def assert_detection(self, token_count, *changes):
        for slot, offset, mask in changes:
            self.cache[slot, offset] ^= mask
        with pytest.raises(CorruptCacheError):
            self.attend_tokens(self.length, token_count)
        for slot, offset, mask in changes:
            self.cache[slot, offset] ^= mask


@pytest.mark.parametrize("instruction_set", list_instruction_sets())
@pytest.mark.parametrize("cache_type", CACHE_TYPES)
@pytest.mark.parametrize("head_size", [48, 64, 128])
def test_each_path_detects_a_flipped_bit(instruction_set, cache_type, head_size):
    """The shapes select single queries, one tile, several tiles or tasks, and gathered heads."""
    generator = np.random.default_rng(3)
    shapes = [(1, 1, 70), (4, 3, 70), (50, 1, 33), (4, 26, 33), (4, 13, 250)]
    if instruction_set == "portable":  # it is slow
        shapes = shapes[:2] if head_size > 48 else shapes[:4]
    for (group_size, token_count, length), thread_count in zip(shapes, itertools.cycle([3, 1])):
        kernels = Kernels(thread_count, instruction_set)
        attention = Attention(kernels, cache_type, head_size, group_size, length)
        slots = attention.slots.ravel()
        changes = [(slots[0], 0), (slots[-1], attention.read_bytes - 1)]
        changes += [(generator.choice(slots), generator.integers(attention.read_bytes))]
        changes += [(slots[length - 1], attention.read_bytes // 2)]
        for slot, offset in changes:
            attention.assert_detection(token_count, (slot, offset, 1 << generator.integers(8)))
        attention.attend_tokens(length, token_count)
        expected = Kernels(1).compute_row_checksums(attention.cache[slots])
        assert np.array_equal(attention.checksums[slots], expected)


@pytest.mark.parametrize("instruction_set", list_instruction_sets())
@pytest.mark.parametrize("cache_type", CACHE_TYPES)
def test_decode_step_covers_every_byte_that_it_reads(instruction_set, cache_type):
    attention = Attention(Kernels(1, instruction_set), cache_type, 16, 1, 3)
    for offset in range(attention.read_bytes):
        attention.assert_detection(1, (attention.slots[1, 1], offset, 1 << offset % 8))


@pytest.mark.parametrize("cache_type", CACHE_TYPES)
def test_opposite_flips_in_two_entries_do_not_cancel(cache_type):
    attention = Attention(Kernels(1), cache_type, 64, 1, 70)
    first_slot, *other_slots = attention.slots[0]
    for slot in other_slots:
        differences = attention.cache[first_slot, :128] ^ attention.cache[slot, :128]
        offset = np.flatnonzero(differences[1::2] & 0x80)[0] * 2 + 1
        attention.assert_detection(1, (first_slot, offset, 0x80), (slot, offset, 0x80))


def test_no_two_flipped_bits_of_a_row_cancel():
    """The checksum is linear, so it suffices that all bits change it by distinct magnitudes."""
    kernels, word_count = Kernels(1), 16384
    multipliers = np.empty(word_count, np.int64)
    for start in range(0, word_count, 1024):
        rows = np.eye(1024, word_count, start, np.uint16).view(np.uint8)
        multipliers[start : start + 1024] = kernels.compute_row_checksums(rows).view(np.int32)
    magnitudes = np.abs(multipliers[:, None] << np.arange(16))
    assert magnitudes.min() > 0 and magnitudes.max() < 2**31
    assert len(np.unique(magnitudes)) == magnitudes.size
