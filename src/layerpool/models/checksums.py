"""Checksums that detect a change in memory, above all of weights after their digest was verified.

A blob consists of rows, each of which a kernel reads as a whole. The checksum of a row is a
weighted sum of its words, as in llama/native/checksum.h. See journal/faulty-memory.md.
Each backend has its own `RowChecksumFunction` for cache entries and activations.
"""

from __future__ import annotations

import functools
import math
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from layerpool.errors import LayerpoolError

Checksums = NDArray[np.uint32] | NDArray[np.uint16]
RowChecksums = NDArray[np.uint32]
RowChecksumFunction = Callable[[NDArray[np.uint8]], RowChecksums]
"""Returns a checksum of each of `[row, byte]`, which is contiguous. Any thread may call it."""

ROW_CHECKSUM_BYTES = 4

FIRST_MULTIPLIER = 40_503
MULTIPLIER_PERIOD_WORD_COUNT = 61 * 32
"""A prime number of cache lines, so that no two words a power of two apart share a multiplier."""

SHORT_CHECKSUM_MODULUS = 65_521
"""The largest 16-bit prime. No flipped bit changes a sum by a multiple of it."""


class CorruptWeightsError(LayerpoolError):
    """Weights differ from their checksum. Nothing that was computed from them may be used."""


class CorruptCacheError(LayerpoolError):
    """A cache entry differs from its checksum. Nothing that was computed from it may be used."""


def compute_short_checksums(rows: NDArray[np.uint8]) -> NDArray[np.uint16]:
    """Sum the words of each of `[row, byte]` times their numbers, modulo `SHORT_CHECKSUM_MODULUS`.

    The numbers differ, so opposite flips of the same bit in two words do not cancel.
    """
    words = rows.view(f"<u{math.gcd(rows.shape[1], 4)}")
    sums: NDArray[np.uint64] = np.einsum("ij,j->i", words, _number_words(words.shape[1]))
    return (sums % np.uint64(SHORT_CHECKSUM_MODULUS)).astype(np.uint16)


@functools.cache
def _number_words(word_count: int) -> NDArray[np.uint64]:
    return np.arange(word_count, dtype=np.uint64) % (SHORT_CHECKSUM_MODULUS - 1) + 1


def compute_checksums(rows: NDArray[np.uint8], is_short: bool = False) -> Checksums:
    """Sum the signed 16-bit words of each of `[row, byte]` times their multipliers, modulo 2**32.

    The multipliers of one period are odd and differ in magnitude, so no two flips there cancel.
    """
    if is_short:
        return compute_short_checksums(rows)
    words = rows.view("<i2")
    sums: NDArray[np.int32] = np.einsum("ij,j->i", words, _create_multipliers(words.shape[1]))
    return sums.view(np.uint32)


@functools.cache
def _create_multipliers(word_count: int) -> NDArray[np.int32]:
    indexes = np.arange(word_count) % MULTIPLIER_PERIOD_WORD_COUNT
    return ((2 * indexes + 1) * FIRST_MULTIPLIER).astype(np.int16).astype(np.int32)


class CheckedRows(NamedTuple):
    data: NDArray[np.uint8]  # [row, byte]
    checksums: Checksums  # [row]

    @classmethod
    def trust_rows(cls, data: NDArray[np.uint8]) -> CheckedRows:
        """Checksum rows that this process has just computed, and that have no digest."""
        return cls(data, compute_checksums(data))

    def read_rows(self, row_indexes: NDArray[np.int64]) -> NDArray[np.uint8]:
        """Return a checked copy, which a later change of `data` does not affect."""
        copy = CheckedRows(self.data.take(row_indexes, axis=0), self.checksums.take(row_indexes))
        copy.check_rows()
        return copy.data

    def check_rows(self) -> None:
        checksums = compute_checksums(self.data, is_short=self.checksums.itemsize == 2)
        if checksums.tobytes() != self.checksums.tobytes():
            raise CorruptWeightsError("a row of weights fails its checksum")


class RowRange(NamedTuple):
    """Consecutive rows of a blob."""

    offset: int
    row_count: int
    row_bytes: int
    has_short_checksums: bool = False  # 16 bits instead of 32, to save memory with very many rows

    def get_rows(self, blob: NDArray[np.uint8]) -> NDArray[np.uint8]:
        end = self.offset + self.row_count * self.row_bytes
        return blob[self.offset : end].reshape(self.row_count, self.row_bytes)


class BlobChecksums:
    """The checksums of a blob's rows, recorded in ascending order while the blob is verified.

    A byte must enter the digest after its row's checksum is recorded. A change before the
    recording then fails the digest, and any later one fails the checksum.
    """

    def __init__(self, row_ranges: Sequence[RowRange]) -> None:
        self._tables = {
            key: np.empty(key.row_count, "u2" if key.has_short_checksums else "u4")
            for key in row_ranges
        }
        self._recorded_bytes = 0

    def record_prefix(self, blob: NDArray[np.uint8], end: int) -> int:
        """Record the new rows of `blob[:end]`. Return the offset up to which it may be hashed."""
        for row_range, table in self._tables.items():
            offset, row_count, row_bytes, is_short = row_range
            start_row, end_row = (
                min(max(limit - offset, 0) // row_bytes, row_count)
                for limit in (self._recorded_bytes, end)
            )
            if start_row < end_row:
                rows = row_range.get_rows(blob)[start_row:end_row]
                table[start_row:end_row] = compute_checksums(rows, is_short)
            if end_row < row_count:
                end = min(end, offset + end_row * row_bytes)
                break
        self._recorded_bytes = end
        return end

    def split_blob(self, blob: NDArray[np.uint8]) -> list[CheckedRows]:
        """Return a view of each row range. `blob` may be another mapping of the recorded bytes."""
        return [CheckedRows(key.get_rows(blob), table) for key, table in self._tables.items()]
