"""Describes a decoder layer's weights to native/decoder.c, which runs its forward pass."""

from __future__ import annotations

import ctypes
import sys
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from layerpool.models.checksums import CheckedRows
from layerpool.models.interface import BLOCK_TOKEN_COUNT, BatchLayout, ByteArray, YieldCallback
from layerpool.models.llama.blobs import Section
from layerpool.models.llama.config import MAX_HEAD_SIZE, LlamaConfig
from layerpool.models.llama.kernels import Kernels, get_address, read_address
from layerpool.models.llama.matrices import NativeMatrix
from layerpool.models.llama.weights import FloatArray, WeightType, decode_vectors

PROJECTION_NAMES = ("query_key_value", "attention_output", "gate_up", "down")
# The three biases are adjacent sections, so `query_bias` is the start of the projection's bias.
_POINTER_NAMES = ("attention_norm", "mlp_norm", "query_bias", "query_norm", "key_norm")
_VECTOR_NAMES = (*_POINTER_NAMES, "key_bias", "value_bias")
_CACHE_LINE_VALUE_COUNT = 16  # native/checksum.h sums whole cache lines
_MAX_PART_COUNT = 3
_INDEX_BYTES = 8


class _NativeDecoder(ctypes.Structure):
    _fields_ = (
        *((name, NativeMatrix * _MAX_PART_COUNT) for name in PROJECTION_NAMES),
        *((name, ctypes.c_void_p) for name in (*_POINTER_NAMES, "frequencies", "vectors")),
        ("vector_checksum", ctypes.c_uint64),
        ("vector_bytes", ctypes.c_int64),
        *((name, ctypes.c_int64) for name in ("query_head_count", "key_head_count", "head_size")),
        ("epsilon", ctypes.c_float),
    )


@lru_cache(maxsize=2)  # the layers of a job get the same layout, and one job may preempt another
def _convert_layout(layout: BatchLayout) -> tuple[tuple[int, ...], NDArray[np.int32]]:
    """Return the arguments of `run_decoder` from `token_rows` on, and an array that they need."""
    token_count = len(layout.token_rows)
    block_tables = np.ascontiguousarray(layout.block_tables)
    table_width = block_tables.shape[1]
    arguments = (
        get_address(layout.token_rows, np.int64, token_count),
        get_address(layout.token_positions, np.int64, token_count),
        get_address(block_tables, np.int32, len(layout.token_counts), table_width),
        token_count,
        table_width,
    )
    return arguments, block_tables


def _join_vectors(
    config: LlamaConfig, sections: dict[Section, CheckedRows]
) -> tuple[CheckedRows, dict[str, int]]:
    """Return the norms, biases and RoPE frequencies as one row, and the pointers into it."""
    sources: list[tuple[CheckedRows, WeightType]] = []
    offsets, size_bytes = {}, 0
    for section, rows in sections.items():
        if section.name in _VECTOR_NAMES:
            sources.append((rows, section.weight_type))
            if section.name in _POINTER_NAMES:
                offsets[section.name] = size_bytes
            size_bytes += 4 * section.row_size
    offsets["frequencies"], frequency_count = size_bytes, config.head_size // 2
    frequencies = np.zeros((1, frequency_count + -frequency_count % _CACHE_LINE_VALUE_COUNT), "<f4")
    frequencies[0, :frequency_count] = config.rope_frequencies
    vectors = decode_vectors(
        [*sources, (CheckedRows.trust_rows(frequencies.view(np.uint8)), "F32")]
    )
    address = vectors.data.ctypes.data
    return vectors, {name: address + offset for name, offset in offsets.items()}


class Decoder:
    def __init__(
        self, config: LlamaConfig, kernels: Kernels, sections: dict[Section, CheckedRows]
    ) -> None:
        head_size, query_head_count = config.head_size, config.query_head_count
        if head_size % 16 or head_size > MAX_HEAD_SIZE or query_head_count % config.key_head_count:
            raise ValueError(f"unsupported {head_size=} or {query_head_count=}")
        self._kernels = kernels
        self._activation_bytes = config.activation_bytes
        self._cache_entry_bytes = config.cache_bytes_per_token
        self._sections = sections  # the native structure holds only addresses
        self._vectors, addresses = _join_vectors(config, sections)
        self._native = _NativeDecoder(
            query_head_count=query_head_count,
            key_head_count=config.key_head_count,
            head_size=head_size,
            epsilon=config.normalization_epsilon,
            vectors=self._vectors.data.ctypes.data,
            vector_checksum=int(self._vectors.checksums[0]),
            vector_bytes=self._vectors.data.nbytes,
            **addresses,
        )
        self._input_sizes, output_sizes = [], []
        for name in PROJECTION_NAMES:
            parts = [key.wrap_panels(data) for key, data in sections.items() if key.name == name]
            getattr(self._native, name)[: len(parts)] = [part.native for part in parts]
            self._input_sizes.append(parts[0].depth)
            output_sizes.append(sum(part.column_count for part in parts))
        self._buffer_size = sum(self._input_sizes) + max(output_sizes)  # per token

    def run_forward(
        self,
        activations: ByteArray,
        layout: BatchLayout,
        cache: ByteArray,
        yield_thread: YieldCallback | None = None,
        max_buffer_bytes: int = sys.maxsize,
    ) -> tuple[ByteArray, FloatArray]:
        """Write `cache`, and return the new residual stream and the buffer of native/decoder.c.

        The tokens are computed in chunks whose buffer has at most `max_buffer_bytes`.
        The weights of the previous layer have evicted the interpreter from the processor's caches,
        so each call of numpy here costs microseconds (journal/quantization.md).
        """
        if not cache.flags.writeable:
            raise ValueError("cache is read-only")
        layout_arguments, _block_tables = _convert_layout(layout)
        token_count = len(layout.token_rows)
        shape = (token_count, self._activation_bytes)
        output = np.empty(shape, np.uint8)
        chunk_size = max(min(token_count, max_buffer_bytes // (4 * self._buffer_size)), 1)
        buffer = np.empty(chunk_size * self._buffer_size, np.float32)
        rows_address, positions_address, tables_address, _, table_width = layout_arguments
        input_address = get_address(activations, np.uint8, *shape)
        for start in range(0, token_count, chunk_size):
            arguments = (
                ctypes.addressof(self._native),
                input_address + start * self._activation_bytes,
                read_address(output) + start * self._activation_bytes,
                read_address(buffer),
                get_address(cache, np.uint8, len(cache), self._cache_entry_bytes),
                rows_address + start * _INDEX_BYTES,
                positions_address + start * _INDEX_BYTES,
                tables_address,
                min(chunk_size, token_count - start),
                len(cache) // BLOCK_TOKEN_COUNT,
                table_width,
            )
            if yield_thread:
                self._kernels.call_preemptible_kernel(
                    "run_preemptible_decoder", yield_thread, *arguments
                )
            else:
                self._kernels.call_kernel("run_decoder", *arguments)
        return output, buffer

    def split_inputs(self, buffer: FloatArray) -> dict[str, FloatArray]:
        """Return the `[token, depth]` inputs of each projection from `run_forward`'s buffer."""
        token_count = len(buffer) // self._buffer_size
        inputs = np.split(buffer, token_count * np.cumsum(self._input_sizes))[:-1]
        return {
            name: values.reshape(token_count, -1)
            for name, values in zip(PROJECTION_NAMES, inputs, strict=True)
        }
