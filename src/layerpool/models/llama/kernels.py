"""Bindings to the fixed-order primitives in native/. ctypes releases the GIL during each call."""

from __future__ import annotations

import ctypes
import importlib.util
import os
import threading
import weakref
from functools import cache
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from layerpool.errors import LayerpoolError
from layerpool.models.interface import BLOCK_TOKEN_COUNT, BatchLayout, ByteArray
from layerpool.models.llama.config import MAX_HEAD_SIZE
from layerpool.models.llama.matrices import PackedMatrix
from layerpool.models.llama.weights import BLOCK_SIZE, FloatArray

INSTRUCTION_SET_VARIABLE = "LAYERPOOL_INSTRUCTION_SET"
INSTRUCTION_SETS = ("avx512_bf16", "avx512", "avx2_vnni", "avx2", "neon", "portable")
MAX_THREAD_COUNT = 1024

_STATUS_OUT_OF_MEMORY = 1
_STATUS_INVALID_BLOCK = 2
_EmptyBuffer = ctypes.c_char * 0


class KernelError(LayerpoolError):
    """The kernel library is missing, or cannot run with the requested settings."""


@cache
def load_library() -> ctypes.CDLL:
    specification = importlib.util.find_spec("layerpool.models.llama._native")
    if specification is None or specification.origin is None:
        raise KernelError(
            "the llama backend's kernel library was not built; "
            "install GCC or Clang and reinstall layerpool, or install a binary wheel"
        )
    try:
        library = ctypes.CDLL(specification.origin)
        _declare_functions(library)
    except (OSError, AttributeError) as error:
        raise KernelError(
            f"cannot load the llama backend's kernel library; reinstall layerpool: {error}"
        ) from error
    return library


def _declare_functions(library: ctypes.CDLL) -> None:
    pointer, integer = ctypes.c_void_p, ctypes.c_int64
    library.supports_instruction_set.argtypes = [ctypes.c_char_p]
    library.create_context.argtypes = [ctypes.c_char_p, integer]
    library.create_context.restype = pointer
    library.destroy_context.argtypes = [pointer]
    library.destroy_context.restype = None
    library.multiply_matrix.argtypes = [pointer] * 5 + [integer] * 5
    library.normalize_rows.argtypes = [pointer] * 4 + [integer] * 2 + [ctypes.c_float]
    library.gate_rows.argtypes = [pointer] * 3 + [integer] * 2
    library.attend_tokens.argtypes = [pointer] * 8 + [integer] * 6
    library.fit_blocks.argtypes = [pointer] * 3 + [integer]


def list_instruction_sets() -> list[str]:
    """Return the instruction sets that this processor supports, fastest first."""
    library = load_library()
    return [name for name in INSTRUCTION_SETS if library.supports_instruction_set(name.encode())]


def _get_address(array: NDArray[Any], dtype: DTypeLike, *shape: int) -> int:
    if array.dtype != dtype or array.shape != shape or not array.flags.c_contiguous:
        raise ValueError(
            f"expected a contiguous {np.dtype(dtype)} array of shape {shape}; "
            f"got {array.dtype} of shape {array.shape} with strides {array.strides}"
        )
    return _get_data_address(array)


def _get_data_address(array: NDArray[Any]) -> int:
    """`array.ctypes` is several times slower, and a layer needs about 25 addresses."""
    if array.flags.writeable:
        return ctypes.addressof(_EmptyBuffer.from_buffer(array))  # type: ignore[arg-type]
    return array.ctypes.data


def _require_vector_multiple(name: str, size: int) -> None:
    if size <= 0 or size % 16:
        raise ValueError(f"{name}={size} is not a positive multiple of 16")


class Kernels:
    """The primitives on one instruction set, with a thread pool and a workspace."""

    def __init__(self, thread_count: int, instruction_set: str | None = None) -> None:
        supported = list_instruction_sets()
        self.instruction_set = (
            instruction_set or os.environ.get(INSTRUCTION_SET_VARIABLE) or supported[0]
        )
        if self.instruction_set not in supported:
            raise KernelError(
                f"{INSTRUCTION_SET_VARIABLE}={self.instruction_set!r} is not available; "
                f"this processor supports {', '.join(supported)}"
            )
        if not 1 <= thread_count <= MAX_THREAD_COUNT:
            raise KernelError(f"thread_count={thread_count} is outside 1..{MAX_THREAD_COUNT}")
        self._library = load_library()
        self._lock = threading.Lock()
        self._context = self._library.create_context(self.instruction_set.encode(), thread_count)
        if not self._context:
            raise KernelError(f"cannot start {thread_count} kernel threads")
        weakref.finalize(self, self._library.destroy_context, self._context).atexit = False

    def multiply_matrix(
        self, inputs: FloatArray, matrix: PackedMatrix, addend: FloatArray | None = None
    ) -> FloatArray:
        """Return `addend + inputs @ matrix`."""
        row_count, depth = len(inputs), matrix.depth
        output = np.empty((row_count, matrix.column_count), np.float32)
        self._call_kernel(
            self._library.multiply_matrix,
            _get_address(inputs, np.float32, row_count, depth),
            matrix.address,
            None if addend is None else _get_address(addend, np.float32, *output.shape),
            _get_data_address(output),
            *output.shape,
            depth,
            len(matrix.panels),
            matrix.matrix_format,
        )
        return output

    def normalize_rows(self, inputs: FloatArray, scale: FloatArray, epsilon: float) -> FloatArray:
        """Divide each row by its root mean square, and multiply it by `scale`."""
        _require_vector_multiple("column_count", len(scale))
        output = np.empty((len(inputs), len(scale)), np.float32)
        self._call_kernel(
            self._library.normalize_rows,
            _get_address(inputs, np.float32, *output.shape),
            _get_address(scale, np.float32, len(scale)),
            _get_data_address(output),
            *output.shape,
            epsilon,
        )
        return output

    def gate_rows(self, inputs: FloatArray) -> FloatArray:
        """Return SiLU of the first half of each row, times the second half."""
        row_count, column_count = len(inputs), inputs.shape[1] // 2
        _require_vector_multiple("column_count", column_count)
        output = np.empty((row_count, column_count), np.float32)
        self._call_kernel(
            self._library.gate_rows,
            _get_address(inputs, np.float32, row_count, 2 * column_count),
            _get_data_address(output),
            *output.shape,
        )
        return output

    def fit_blocks(self, blocks: FloatArray) -> FloatArray:
        """Return each row's `scale` and `offset` for weights of `scale * level - offset`."""
        output = np.empty((len(blocks), 2), np.float32)
        self._call_kernel(
            self._library.fit_blocks,
            _get_address(blocks, np.float32, len(blocks), BLOCK_SIZE),
            _get_data_address(output),
            len(blocks),
        )
        return output

    def attend_tokens(
        self,
        projections: FloatArray,
        frequencies: FloatArray,
        layout: BatchLayout,
        cache: ByteArray,
        query_head_count: int,
        key_head_count: int,
    ) -> FloatArray:
        """Apply RoPE to `projections` in place, write `cache`, and return causal attention.

        A row of `projections` holds a token's query heads, key heads and value heads.
        """
        token_count, head_size = len(layout.token_rows), 2 * len(frequencies)
        _require_vector_multiple("head_size", head_size)
        if head_size > MAX_HEAD_SIZE or query_head_count % key_head_count:
            raise ValueError(f"unsupported {head_size=}, {query_head_count=}, {key_head_count=}")
        if not cache.flags.writeable:
            raise ValueError("cache is read-only")
        projection_size = (query_head_count + 2 * key_head_count) * head_size
        block_tables = np.ascontiguousarray(layout.block_tables)
        table_width = block_tables.shape[1]
        output = np.empty((token_count, query_head_count * head_size), np.float32)
        self._call_kernel(
            self._library.attend_tokens,
            _get_address(projections, np.float32, token_count, projection_size),
            _get_address(cache, np.uint8, len(cache), 4 * key_head_count * head_size),
            _get_address(frequencies, np.float32, head_size // 2),
            _get_address(layout.token_rows, np.int64, token_count),
            _get_address(layout.token_positions, np.int64, token_count),
            _get_address(block_tables, np.int32, len(layout.token_counts), table_width),
            _get_data_address(output),
            token_count,
            len(cache) // BLOCK_TOKEN_COUNT,
            table_width,
            query_head_count,
            key_head_count,
            head_size,
        )
        return output

    def _call_kernel(self, function: Any, *arguments: float | None) -> None:
        with self._lock:
            status = function(self._context, *arguments)
        if status == _STATUS_OUT_OF_MEMORY:
            raise MemoryError(f"cannot allocate the workspace of {function.__name__}")
        if status == _STATUS_INVALID_BLOCK:
            raise ValueError("block_tables maps a position to no block of the cache")
