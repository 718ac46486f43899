"""Synthetic weights: each 64-bit word is a hash of the seed, the layer and the word's index."""

from __future__ import annotations

from collections.abc import Iterator
from typing import Protocol

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from layerpool.models.checksums import CheckedRows
from layerpool.models.files import CHUNK_BYTES

WordArray = NDArray[np.uint64]

WORD_BYTES = 8
COUNTER_STEP = np.uint64(0x9E3779B97F4A7C15)  # 2**64 / golden ratio, odd
_MIX_MULTIPLIER = np.uint64(0xD6E8FEB86659FD93)
_MIX_SHIFT = np.uint64(32)


def count_words(size_bytes: int) -> int:
    return -(-size_bytes // WORD_BYTES)


def derive_words(label: str, word_count: int) -> WordArray:
    """Return pseudorandom odd constants that depend on `label` alone."""
    content = blake3(label.encode()).digest(word_count * WORD_BYTES)
    return np.frombuffer(content, np.uint64) | np.uint64(1)


def mix_words(words: WordArray, scratch: WordArray | None = None) -> WordArray:
    """Apply a bijective hash to each of `words` in place, and return them."""
    shifted = np.right_shift(words, _MIX_SHIFT, out=scratch)
    words ^= shifted
    words *= _MIX_MULTIPLIER
    words ^= np.right_shift(words, _MIX_SHIFT, out=shifted)
    return words


def _derive_first_counter(seed: int, layer_index: int) -> np.uint64:
    return np.uint64(derive_words(f"weights {seed} {layer_index}", 1)[0])


def generate_weights(
    seed: int, layer_index: int, offset: int, size_bytes: int
) -> Iterator[memoryview]:
    """Yield a byte range of a layer's blob, in chunks that fit the processor's L2 cache."""
    end = offset + size_bytes
    first_word = offset // WORD_BYTES
    chunk_word_count = min(CHUNK_BYTES // WORD_BYTES, count_words(end) - first_word + 1)
    counters = np.arange(first_word, first_word + chunk_word_count, dtype=np.uint64) * COUNTER_STEP
    counters += _derive_first_counter(seed, layer_index)
    chunk_step = np.uint64(chunk_word_count * int(COUNTER_STEP) % 2**64)
    scratch = np.empty_like(counters)  # a temporary per chunk would page-fault on each allocation
    for start in range(first_word * WORD_BYTES, end, chunk_word_count * WORD_BYTES):
        chunk = mix_words(counters.copy(), scratch).view(np.uint8).data
        yield chunk[max(offset - start, 0) : end - start]
        counters += chunk_step


class WeightRows(Protocol):
    """A layer's blob as a matrix whose rows have the size of one activation."""

    def read_rows(self, row_indexes: WordArray) -> WordArray:
        """Return a new `[len(row_indexes), word]` array."""


class StoredRows:
    """Reads checked rows from a blob in memory, as workers do."""

    def __init__(self, rows: CheckedRows) -> None:
        self._rows = rows

    def read_rows(self, row_indexes: WordArray) -> WordArray:
        return self._rows.read_rows(row_indexes.view(np.int64)).view(np.uint64)


class DerivedRows:
    """Computes rows from the seed, for the reference run and the probe layer."""

    def __init__(self, seed: int, layer_index: int, row_word_count: int) -> None:
        self._row_step = np.uint64(row_word_count * int(COUNTER_STEP) % 2**64)
        self._first_row_counters = np.arange(row_word_count, dtype=np.uint64) * COUNTER_STEP
        self._first_row_counters += _derive_first_counter(seed, layer_index)

    def read_rows(self, row_indexes: WordArray) -> WordArray:
        return mix_words((row_indexes * self._row_step)[:, None] + self._first_row_counters)
