"""The arithmetic of a synthetic layer. All sums and products are modulo 2**64."""

from __future__ import annotations

from typing import NamedTuple

import numpy as np

from layerpool.models.checksums import (
    SHORT_CHECKSUM_MODULUS,
    CorruptCacheError,
    RowChecksums,
    compute_short_checksums,
)
from layerpool.models.interface import (
    BatchLayout,
    ByteArray,
    IndexArray,
    SamplingParameters,
    YieldCallback,
)
from layerpool.models.sampling import Logits, sample_tokens
from layerpool.models.synthetic.config import SyntheticConfig
from layerpool.models.synthetic.vocabulary import END_TOKEN_ID, VOCABULARY_SIZE, build_logit_biases
from layerpool.models.synthetic.weights import (
    COUNTER_STEP,
    WORD_BYTES,
    WeightRows,
    WordArray,
    count_words,
    derive_words,
    mix_words,
)

SWEEP_ENTRY_COUNT = 32
"""Evenly spaced cache entries of which each token reads one word."""

END_TOKEN_PERIOD = 256
"""The end token has the largest logit once in this many tokens, on average."""

_MAX_CHUNK_BYTES = 2**20  # of the entries that are written or gathered at once
_HALF_BITS = np.uint32(16)  # of a checksum
_FULL_ENTRY_COUNT = 2  # the previous entry and a pseudorandom earlier one
_SWEEP_STEPS = np.arange(1, SWEEP_ENTRY_COUNT + 1)
_SWEEP_MULTIPLIERS = derive_words("sweep", SWEEP_ENTRY_COUNT)
_LOGIT_MULTIPLIERS = derive_words("logits", VOCABULARY_SIZE)
_LOGIT_BIASES = build_logit_biases()


class _CacheReads(NamedTuple):
    position_hashes: WordArray  # [token]
    full_slots: IndexArray  # [token, _FULL_ENTRY_COUNT]
    sweep_slots: IndexArray  # [token, SWEEP_ENTRY_COUNT]


def _get_cache_reads(layout: BatchLayout) -> _CacheReads:
    """Return the slots that each token reads, cached on `layout` like its own derived arrays.

    The sweep advances by one position per token, so it reads every entry of a sequence about once
    in `position / SWEEP_ENTRY_COUNT` tokens.
    """
    reads: _CacheReads | None = vars(layout).get("synthetic_cache_reads")
    if reads is None:
        positions = layout.token_positions
        hashes = mix_words(positions.astype(np.uint64) * COUNTER_STEP)
        read_positions = np.empty((len(positions), _FULL_ENTRY_COUNT + SWEEP_ENTRY_COUNT), np.int64)
        read_positions[:, 0] = positions - 1
        read_positions[:, 1] = hashes.view(np.int64) % np.maximum(positions, 1)
        strides = positions // SWEEP_ENTRY_COUNT + 1
        read_positions[:, 2:] = positions[:, None] - strides[:, None] * _SWEEP_STEPS
        slots = layout.get_slots(layout.token_rows[:, None], np.maximum(read_positions, 0))
        reads = _CacheReads(
            hashes, slots[:, :_FULL_ENTRY_COUNT].copy(), slots[:, _FULL_ENTRY_COUNT:].copy()
        )
        vars(layout)["synthetic_cache_reads"] = reads
    return reads


def _convert_to_words(rows: ByteArray) -> WordArray:
    """View the last axis of `rows` as words, padded with zeros if necessary."""
    size_bytes = rows.shape[-1]
    if size_bytes % WORD_BYTES:
        padded = np.zeros((*rows.shape[:-1], count_words(size_bytes) * WORD_BYTES), np.uint8)
        padded[..., :size_bytes] = rows
        rows = padded
    return rows.view(np.uint64)


def _convert_to_bytes(rows: WordArray, size_bytes: int) -> ByteArray:
    return np.ascontiguousarray(rows.view(np.uint8)[:, :size_bytes])


def _sum_products(rows: WordArray, multipliers: WordArray) -> WordArray:
    sums: WordArray = np.einsum("ij,j->i", rows, multipliers)
    return sums


def _get_first_words(rows: ByteArray) -> WordArray:
    return rows[:, :WORD_BYTES].view(np.uint64)[:, 0]


def _compute_word_checksums(words: WordArray) -> RowChecksums:
    return (words % np.uint64(SHORT_CHECKSUM_MODULUS)).astype(np.uint32)


def compute_row_checksums(rows: ByteArray) -> RowChecksums:
    """The high 16 bits cover only the first word, which is all that the sweep reads."""
    checksums = _compute_word_checksums(_get_first_words(rows)) << _HALF_BITS
    checksums |= compute_short_checksums(rows)
    return checksums


def _check_entries(actual: RowChecksums, expected: RowChecksums) -> None:
    if actual.tobytes() != expected.tobytes():
        raise CorruptCacheError("a cache entry fails its checksum")


class KernelLayer:
    """Implements `Layer` with no added cost."""

    def __init__(self, config: SyntheticConfig, layer_index: int, weights: WeightRows) -> None:
        activation_word_count = count_words(config.activation_bytes)
        entry_word_count = count_words(config.cache_bytes_per_token)
        self._weights = weights
        self._activation_bytes = config.activation_bytes
        self._entry_bytes = config.cache_bytes_per_token
        self._row_count = np.uint64(
            config.layer_weight_bytes // (activation_word_count * WORD_BYTES)
        )
        self._activation_multipliers = derive_words(f"input {layer_index}", activation_word_count)
        self._entry_multipliers = derive_words("entry", entry_word_count)
        self._context_multipliers = derive_words("context", _FULL_ENTRY_COUNT * entry_word_count)

    def embed(self, token_ids: IndexArray) -> ByteArray:
        hashes = mix_words((token_ids + 1).astype(np.uint64) * COUNTER_STEP)
        rows = self._weights.read_rows(hashes % self._row_count)
        rows ^= hashes[:, None]
        return _convert_to_bytes(rows, self._activation_bytes)

    def forward(
        self,
        activations: ByteArray,
        layout: BatchLayout,
        cache: ByteArray,
        yield_thread: YieldCallback | None = None,
        checksums: RowChecksums | None = None,
    ) -> ByteArray:
        reads = _get_cache_reads(layout)
        inputs = _convert_to_words(activations)
        hashes = _sum_products(inputs, self._activation_multipliers)
        hashes += reads.position_hashes
        outputs = self._weights.read_rows(mix_words(hashes) % self._row_count)
        hashes += _sum_products(outputs, self._activation_multipliers)

        # An entry depends on no other entry of this layer, so a chunk is computed in parallel.
        step = max(_MAX_CHUNK_BYTES // self._entry_bytes, 1)
        chunks = [slice(start, start + step) for start in range(0, len(inputs), step)]
        for chunk in chunks:
            words = hashes[chunk, None] * self._entry_multipliers
            entries = cache[layout.token_slots[chunk]] = _convert_to_bytes(words, self._entry_bytes)
            if checksums is not None:
                checksums[layout.token_slots[chunk]] = compute_row_checksums(entries)

        for chunk in chunks:
            slots = reads.full_slots[chunk].ravel()
            entries = cache[slots]
            words = _convert_to_words(entries).reshape(len(slots) // _FULL_ENTRY_COUNT, -1)
            hashes[chunk] += _sum_products(words, self._context_multipliers)
            if checksums is not None:
                _check_entries(compute_row_checksums(entries), checksums[slots])
        words = _get_first_words(cache)[reads.sweep_slots]
        hashes += _sum_products(words, _SWEEP_MULTIPLIERS)
        if checksums is not None:
            _check_entries(
                _compute_word_checksums(words), checksums[reads.sweep_slots] >> _HALF_BITS
            )
        outputs += inputs
        outputs ^= mix_words(hashes)[:, None]
        return _convert_to_bytes(outputs, self._activation_bytes)

    def sample(
        self, activations: ByteArray, parameters: list[SamplingParameters], token_indexes: list[int]
    ) -> list[int]:
        return sample_tokens(self.compute_logits(activations), parameters, token_indexes)

    @property
    def vocabulary_size(self) -> int:
        return VOCABULARY_SIZE

    def compute_logits(self, activations: ByteArray) -> Logits:
        """Return biases plus noise in [0, 8). Every value is exact in float32."""
        inputs = _convert_to_words(activations)
        hashes = mix_words(_sum_products(inputs, self._activation_multipliers))
        noise = (hashes[:, None] * _LOGIT_MULTIPLIERS) >> np.uint64(48)
        logits = noise.astype(np.uint16).astype(np.float32)
        logits *= np.float32(2**-13)
        logits += _LOGIT_BIASES
        logits[hashes % np.uint64(END_TOKEN_PERIOD) == 0, END_TOKEN_ID] = 32
        return logits
