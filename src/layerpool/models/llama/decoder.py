"""Describes a decoder layer's weights to native/decoder.c, which runs its forward pass."""

from __future__ import annotations

import ctypes
import sys
from functools import lru_cache, partial

import numpy as np
from numpy.typing import NDArray

from layerpool.models.checksums import CheckedRows, RowChecksums
from layerpool.models.interface import BLOCK_TOKEN_COUNT, BatchLayout, ByteArray, YieldCallback
from layerpool.models.llama.blobs import Section
from layerpool.models.llama.buffers import PROJECTION_NAMES, create_buffer_layout
from layerpool.models.llama.config import CACHE_TYPES, MAX_HEAD_SIZE, LlamaConfig
from layerpool.models.llama.kernels import Kernels, get_address, read_address
from layerpool.models.llama.matrices import NativeMatrix
from layerpool.models.llama.weights import FloatArray, WeightType, decode_vectors

_EXPERT_SECTION_NAMES = ("router", "expert_gate", "expert_up", "expert_down")
# The three biases are adjacent sections, so `query_bias` is the start of the projection's bias.
_POINTER_NAMES = ("attention_norm", "mlp_norm", "query_bias", "query_norm", "key_norm")
_VECTOR_NAMES = (*_POINTER_NAMES, "key_bias", "value_bias")
_CACHE_LINE_VALUE_COUNT = 16  # native/checksum.h sums whole cache lines
_MAX_PART_COUNT = 3


class _NativeExperts(ctypes.Structure):
    _fields_ = (
        *((name, NativeMatrix) for name in _EXPERT_SECTION_NAMES),
        *((name, ctypes.c_int64) for name in ("active_count", "normalizes_shares")),
    )


class _NativeBatch(ctypes.Structure):
    _fields_ = (
        *((name, ctypes.c_void_p) for name in ("token_rows", "token_positions", "block_tables")),
        *((name, ctypes.c_int64) for name in ("token_count", "table_width")),
    )


class _NativeDecoder(ctypes.Structure):
    _fields_ = (
        *((name, NativeMatrix * _MAX_PART_COUNT) for name in PROJECTION_NAMES),
        ("experts", _NativeExperts),
        *((name, ctypes.c_void_p) for name in (*_POINTER_NAMES, "frequencies", "query_scale")),
        ("vectors", ctypes.c_void_p),
        ("vector_checksum", ctypes.c_uint32),
        ("vector_bytes", ctypes.c_int64),
        *((name, ctypes.c_int64) for name in ("query_head_count", "key_head_count", "head_size")),
        ("epsilon", ctypes.c_float),
        ("cache_type", ctypes.c_int32),
    )


@lru_cache(maxsize=2)  # the layers of a job get the same layout, and one job may preempt another
def _convert_layout(layout: BatchLayout) -> tuple[_NativeBatch, NDArray[np.int32]]:
    """Return the native structure, and an array that it needs."""
    token_count = len(layout.token_rows)
    block_tables = np.ascontiguousarray(layout.block_tables)
    table_width = block_tables.shape[1]
    batch = _NativeBatch(
        get_address(layout.token_rows, np.int64, token_count),
        get_address(layout.token_positions, np.int64, token_count),
        get_address(block_tables, np.int32, len(layout.token_counts), table_width),
        token_count,
        table_width,
    )
    return batch, block_tables


def _join_vectors(
    config: LlamaConfig, sections: dict[Section, CheckedRows]
) -> tuple[CheckedRows, dict[str, int]]:
    """Return the norms, biases and RoPE constants as one row, and the pointers into it."""
    sources: list[tuple[CheckedRows, WeightType]] = []
    offsets, size_bytes = {}, 0
    for section, rows in sections.items():
        if section.name in _VECTOR_NAMES:
            sources.append((rows, section.weight_type))
            if section.name in _POINTER_NAMES:
                offsets[section.name] = size_bytes
            size_bytes += 4 * section.row_size
    values = [*config.rope_frequencies, config.query_scale or 0]
    offsets["frequencies"] = size_bytes
    if config.query_scale is not None:
        offsets["query_scale"] = size_bytes + 4 * (len(values) - 1)
    constants = np.array([values + [0] * (-len(values) % _CACHE_LINE_VALUE_COUNT)], "<f4")
    vectors = decode_vectors([*sources, (CheckedRows.trust_rows(constants.view(np.uint8)), "F32")])
    address = vectors.data.ctypes.data
    return vectors, {name: address + offset for name, offset in offsets.items()}


def _get_aligned_address(buffer: FloatArray) -> int:
    address = read_address(buffer)
    return address + -address % (4 * _CACHE_LINE_VALUE_COUNT)


class Decoder:
    def __init__(
        self, config: LlamaConfig, kernels: Kernels, sections: dict[Section, CheckedRows]
    ) -> None:
        head_size, query_head_count = config.head_size, config.query_head_count
        if head_size % 16 or head_size > MAX_HEAD_SIZE or query_head_count % config.key_head_count:
            raise ValueError(f"unsupported {head_size=} or {query_head_count=}")
        if config.expert_count and not 0 < config.active_expert_count <= config.expert_count:
            raise ValueError(f"unsupported {config.active_expert_count=}")
        self._kernels = kernels
        self._get_buffer_layout = lru_cache(maxsize=8)(partial(create_buffer_layout, config))
        self._activation_bytes = config.activation_bytes
        self._cache_entry_bytes = config.cache_bytes_per_token
        self._sections = sections  # the native structure holds only addresses
        self._vectors, addresses = _join_vectors(config, sections)
        self._native = _NativeDecoder(
            query_head_count=query_head_count,
            key_head_count=config.key_head_count,
            head_size=head_size,
            cache_type=CACHE_TYPES.index(config.cache_type),
            epsilon=config.normalization_epsilon,
            vectors=self._vectors.data.ctypes.data,
            vector_checksum=int(self._vectors.checksums[0]),
            vector_bytes=self._vectors.data.nbytes,
            **addresses,
        )
        for name in PROJECTION_NAMES:
            parts = [key.wrap_panels(data) for key, data in sections.items() if key.name == name]
            getattr(self._native, name)[: len(parts)] = [part.native for part in parts]
        experts = self._native.experts
        experts.active_count = config.active_expert_count
        experts.normalizes_shares = config.normalizes_expert_shares
        for section, data in sections.items():
            if section.name in _EXPERT_SECTION_NAMES:
                setattr(experts, section.name, section.wrap_panels(data).native)

    def run_forward(
        self,
        activations: ByteArray,
        layout: BatchLayout,
        cache: ByteArray,
        yield_thread: YieldCallback | None = None,
        max_buffer_bytes: int = sys.maxsize,
        checksums: RowChecksums | None = None,
    ) -> tuple[ByteArray, FloatArray]:
        """Write `cache`, and return the new residual stream and the buffer of native/decoder.c.

        The tokens are computed in chunks whose buffer has at most `max_buffer_bytes`.
        The weights of the previous layer have evicted the interpreter from the processor's caches,
        so each call of numpy here costs microseconds (journal/quantization.md).
        """
        if not cache.flags.writeable:
            raise ValueError("cache is read-only")
        batch, _block_tables = _convert_layout(layout)
        shape = (len(layout.token_rows), self._activation_bytes)
        output = np.empty(shape, np.uint8)
        buffer_layout = self._get_buffer_layout(shape[0], max_buffer_bytes)
        buffer = np.empty(buffer_layout.size + _CACHE_LINE_VALUE_COUNT, np.float32)
        arguments = (
            ctypes.addressof(self._native),
            ctypes.addressof(batch),
            ctypes.addressof(buffer_layout),
            _get_aligned_address(buffer),
            get_address(activations, np.uint8, *shape),
            read_address(output),
            get_address(cache, np.uint8, len(cache), self._cache_entry_bytes),
            None if checksums is None else get_address(checksums, np.uint32, len(cache)),
            len(cache) // BLOCK_TOKEN_COUNT,
        )
        if yield_thread:
            self._kernels.call_preemptible_kernel("run_preemptible_layer", yield_thread, *arguments)
        else:
            self._kernels.call_kernel("run_layer", *arguments)
        return output, buffer

    def split_inputs(self, buffer: FloatArray, token_count: int) -> dict[str, FloatArray]:
        """Return the `[token, depth]` inputs of each projection, after a pass of one chunk.

        With experts, `gate_up` has the input of the router, and `down` has a depth of 0.
        """
        layout = self._get_buffer_layout(token_count, sys.maxsize)
        buffer = buffer[(_get_aligned_address(buffer) - read_address(buffer)) // 4 :]
        offsets = [getattr(layout, name) for name in (*PROJECTION_NAMES[1:], "outputs")]
        return {
            name: values.reshape(token_count, -1)
            for name, values in zip(PROJECTION_NAMES, np.split(buffer, offsets)[:-1], strict=True)
        }
