"""Bindings to the fixed-order primitives in native/. ctypes releases the GIL during each call."""

from __future__ import annotations

import ctypes
import importlib.util
import os
import sys
import threading
import weakref
from functools import cache
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from layerpool.errors import LayerpoolError
from layerpool.models.checksums import CorruptCacheError, CorruptWeightsError, RowChecksums
from layerpool.models.interface import YIELD_INTERVAL_S, ByteArray, YieldCallback
from layerpool.models.llama.matrices import PackedMatrix
from layerpool.models.llama.weights import BLOCK_SIZE, FloatArray

INSTRUCTION_SET_VARIABLE = "LAYERPOOL_INSTRUCTION_SET"
INSTRUCTION_SETS = ("avx512_bf16", "avx512", "avx2_vnni", "avx2", "neon", "portable")
MAX_THREAD_COUNT = 1024
MIN_WORKSPACE_BYTES = 24 * 2**20  # a part of the worker's `RUNTIME_ALLOWANCE_BYTES`

_STATUS_OUT_OF_MEMORY = 1
_STATUS_INVALID_BLOCK = 2
_STATUS_CORRUPT_WEIGHTS = 3
_STATUS_CORRUPT_CACHE = 4
_NativeCallback = ctypes.CFUNCTYPE(None)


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
    library.get_instruction_set.argtypes = [pointer]
    library.get_instruction_set.restype = pointer
    library.compute_row_checksums.argtypes = [pointer] * 3 + [integer] * 2
    library.compute_row_checksums.restype = None
    library.limit_workspace.argtypes = [pointer, integer]
    library.limit_workspace.restype = None
    library.destroy_context.argtypes = [pointer]
    library.destroy_context.restype = None
    library.multiply_matrix.argtypes = [pointer] * 5 + [integer] * 2
    library.normalize_rows.argtypes = [pointer] * 4 + [integer] * 2 + [ctypes.c_float]
    library.gate_rows.argtypes = [pointer] * 3 + [integer] * 2
    library.attend_tokens.argtypes = [pointer] * 8 + [integer] * 7 + [pointer]
    library.run_layer.argtypes = [pointer] * 9 + [integer]
    library.run_preemptible_layer.argtypes = [
        *library.run_layer.argtypes,
        _NativeCallback,
        integer,
    ]
    library.fit_steps.argtypes = [pointer] * 4 + [integer] * 2


def list_instruction_sets() -> list[str]:
    """Return the instruction sets that this processor supports, fastest first."""
    library = load_library()
    return [name for name in INSTRUCTION_SETS if library.supports_instruction_set(name.encode())]


def read_address(array: NDArray[Any]) -> int:
    """Return the address of the data of `array`.

    `array` must be contiguous. The buffer protocol is several times faster than `.ctypes`.
    """
    if array.size and array.flags.writeable:
        return ctypes.addressof(ctypes.c_char.from_buffer(array))  # type: ignore[arg-type]
    return array.ctypes.data


def get_address(array: NDArray[Any], dtype: DTypeLike, *shape: int) -> int:
    if array.dtype != dtype or array.shape != shape or not array.flags.c_contiguous:
        raise ValueError(
            f"expected a contiguous {np.dtype(dtype)} array of shape {shape}; "
            f"got {array.dtype} of shape {array.shape} with strides {array.strides}"
        )
    return read_address(array)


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
        self.set_thread_count(thread_count)
        self._library = load_library()
        self._lock = threading.RLock()  # a `YieldCallback` may call kernels
        self._call_depth = 0
        self._workspace_bytes = self._requested_workspace_bytes = sys.maxsize
        self._create_context()
        self._functions = self._library.get_instruction_set(self._context)

    def set_thread_count(self, thread_count: int) -> None:
        """Request `thread_count` threads for later kernels.

        The next call that is not nested in another one replaces the thread pool.
        """
        if not 1 <= thread_count <= MAX_THREAD_COUNT:
            raise KernelError(f"thread_count={thread_count} is outside 1..{MAX_THREAD_COUNT}")
        self._requested_thread_count = thread_count

    def set_spare_memory(self, size_bytes: int) -> None:
        """Implement that method of `Backend`. A running kernel keeps its workspace."""
        step_count = 1 + size_bytes // MIN_WORKSPACE_BYTES  # so that the limit seldom changes
        self._requested_workspace_bytes = step_count * MIN_WORKSPACE_BYTES
        if self._lock.acquire(blocking=False):
            try:
                self._limit_workspace()
            finally:
                self._lock.release()

    def _limit_workspace(self) -> None:
        if self._workspace_bytes != self._requested_workspace_bytes and not self._call_depth:
            self._workspace_bytes = self._requested_workspace_bytes
            self._library.limit_workspace(self._context, self._workspace_bytes)

    def _create_context(self) -> None:
        thread_count = self._requested_thread_count
        context = self._library.create_context(self.instruction_set.encode(), thread_count)
        if not context:
            raise KernelError(f"cannot start {thread_count} kernel threads")
        self._context, self._thread_count = context, thread_count
        self._workspace_bytes = sys.maxsize
        self._destroy_context = weakref.finalize(self, self._library.destroy_context, context)
        self._destroy_context.atexit = False

    def multiply_matrix(
        self, inputs: FloatArray, matrix: PackedMatrix, addend: FloatArray | None = None
    ) -> FloatArray:
        """Return `addend + inputs @ matrix`."""
        row_count, depth = len(inputs), matrix.depth
        output = np.empty((row_count, matrix.column_count), np.float32)
        self.call_kernel(
            "multiply_matrix",
            get_address(inputs, np.float32, row_count, depth),
            ctypes.addressof(matrix.native),
            None if addend is None else get_address(addend, np.float32, *output.shape),
            output.ctypes.data,
            *output.shape,
        )
        return output

    def normalize_rows(self, inputs: FloatArray, scale: FloatArray, epsilon: float) -> FloatArray:
        """Divide each row by its root mean square, and multiply it by `scale`."""
        _require_vector_multiple("column_count", len(scale))
        output = np.empty((len(inputs), len(scale)), np.float32)
        self.call_kernel(
            "normalize_rows",
            get_address(inputs, np.float32, *output.shape),
            get_address(scale, np.float32, len(scale)),
            output.ctypes.data,
            *output.shape,
            epsilon,
        )
        return output

    def fit_steps(self, rows: FloatArray, importances: FloatArray) -> FloatArray:
        """Return each block's integer step and base, for the least error weighted by column."""
        row_count, column_count = len(rows), len(importances)
        if not column_count or column_count % BLOCK_SIZE:
            raise ValueError(f"{column_count=} is not a positive multiple of {BLOCK_SIZE}")
        output = np.empty((row_count, column_count // BLOCK_SIZE, 2), np.float32)
        self.call_kernel(
            "fit_steps",
            get_address(rows, np.float32, row_count, column_count),
            get_address(importances, np.float32, column_count),
            output.ctypes.data,
            row_count,
            column_count,
        )
        return output

    def compute_row_checksums(self, rows: ByteArray) -> RowChecksums:
        """Implement `RowChecksumFunction` as in native/entry_checksum.h, without the lock."""
        row_count, word_count = len(rows), rows.shape[1] // 2
        _require_vector_multiple("word_count", word_count)
        address = get_address(rows, np.uint8, row_count, 2 * word_count)
        checksums = np.empty(row_count, np.uint32)
        self._library.compute_row_checksums(
            self._functions, address, read_address(checksums), row_count, word_count
        )
        return checksums

    def call_preemptible_kernel(
        self, name: str, yield_thread: YieldCallback, *arguments: object
    ) -> None:
        """Call a kernel that periodically calls `yield_thread`.

        An exception cannot unwind C frames, so that of `yield_thread` is raised at the end.
        """
        errors: list[BaseException] = []

        def run_callback() -> None:
            try:
                if not errors:
                    yield_thread()
            except BaseException as error:
                errors.append(error)

        interval_ns = round(YIELD_INTERVAL_S * 1e9)
        self.call_kernel(name, *arguments, _NativeCallback(run_callback), interval_ns)
        if errors:
            raise errors.pop()

    def call_kernel(self, name: str, *arguments: object) -> None:
        with self._lock:
            if self._thread_count != self._requested_thread_count and not self._call_depth:
                destroy_previous_context = self._destroy_context
                self._create_context()
                destroy_previous_context()
            self._limit_workspace()
            self._call_depth += 1
            try:
                status = getattr(self._library, name)(self._context, *arguments)
            finally:
                self._call_depth -= 1
        if status == _STATUS_OUT_OF_MEMORY:
            raise MemoryError(f"cannot allocate the workspace of {name}")
        if status == _STATUS_INVALID_BLOCK:
            raise ValueError("block_tables maps a position to no block of the cache")
        if status == _STATUS_CORRUPT_WEIGHTS:
            raise CorruptWeightsError(f"the weights of {name} fail their checksum")
        if status == _STATUS_CORRUPT_CACHE:
            raise CorruptCacheError(f"a cache entry of {name} fails its checksum")
