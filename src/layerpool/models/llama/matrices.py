"""The memory layout of a weight matrix, as the multiplication kernel reads it.

A panel holds the weights of 32 outputs, each a row of the checkpoint's tensor. Except in the
two bfloat16 formats, it is the first field of all 32 rows, then their second field, and so on.
"""

from __future__ import annotations

import ctypes
from dataclasses import dataclass
from enum import IntEnum
from functools import cache, cached_property

import numpy as np

from layerpool.models.checksums import CheckedRows
from layerpool.models.interface import ByteArray, IndexArray
from layerpool.models.llama.config import InputType
from layerpool.models.llama.weights import (
    BLOCK_SIZE,
    QUANTIZED_TYPES,
    WeightType,
    get_row_bytes,
    list_field_sizes,
)

PANEL_COLUMN_COUNT = 32
_MIN_PAIR_MAGNITUDE = (127 - 40) << 7  # 2**-40 in bfloat16; see native/multiply.h


class MatrixFormat(IntEnum):
    BF16 = 0  # columns i and i + 16 share a 32-bit word, which a shift and a mask widen
    F16 = 1
    BF16_PAIRS = 2  # adjacent depth indexes share a 32-bit word; inputs become bfloat16
    F32 = 3
    Q8_0 = 4
    Q4_0 = 5
    Q4_K = 6
    Q4_8 = 7

    @property
    def weight_type(self) -> WeightType:
        return _WEIGHT_TYPES[self]


_WEIGHT_TYPES: tuple[WeightType, ...] = ("BF16", "F16", "BF16", "F32", *QUANTIZED_TYPES)


class NativeMatrix(ctypes.Structure):
    _fields_ = (
        ("panels", ctypes.c_void_p),
        ("checksums", ctypes.c_void_p),
        *((name, ctypes.c_int64) for name in ("column_count", "depth", "panel_count", "format")),
    )


@dataclass(frozen=True)
class PackedMatrix:
    """Maps `depth` inputs to `column_count` outputs. Missing panels repeat the stored ones."""

    panels: CheckedRows  # a row is a panel
    column_count: int
    depth: int
    matrix_format: MatrixFormat

    def __post_init__(self) -> None:
        weight_type = self.matrix_format.weight_type
        depth_multiple = BLOCK_SIZE if weight_type in QUANTIZED_TYPES else 16
        if self.depth <= 0 or self.depth % depth_multiple:
            raise ValueError(f"depth={self.depth} is not a positive multiple of {depth_multiple}")
        panel_bytes = PANEL_COLUMN_COUNT * get_row_bytes(weight_type, self.depth)
        panels = self.panels.data
        if panels.strides != (panel_bytes, 1) or panels.nbytes != max(len(panels), 1) * panel_bytes:
            raise ValueError(
                f"expected contiguous panels of {panel_bytes} bytes; got {panels.shape}"
            )

    @cached_property
    def native(self) -> NativeMatrix:
        sizes = (self.column_count, self.depth, len(self.panels.data))
        return NativeMatrix(
            *(array.ctypes.data for array in self.panels), *sizes, self.matrix_format
        )


def count_panels(column_count: int) -> int:
    return -(-column_count // PANEL_COLUMN_COUNT)


def get_matrix_format(weight_type: WeightType, input_type: InputType) -> MatrixFormat:
    return MatrixFormat.BF16_PAIRS if input_type == "BF16" else MatrixFormat[weight_type]


def pack_panels(rows: ByteArray, depth: int, matrix_format: MatrixFormat) -> ByteArray:
    """Convert encoded `rows` to panels, and pad the last panel with zeros."""
    rows = np.pad(rows, ((0, -len(rows) % PANEL_COLUMN_COUNT), (0, 0)))
    panel_count = count_panels(len(rows))
    if matrix_format.weight_type in QUANTIZED_TYPES:
        order = _compute_byte_order(matrix_format.weight_type, depth)
        return rows.reshape(panel_count, -1).take(order, axis=1)
    values = rows.view("<u4" if matrix_format is MatrixFormat.F32 else "<u2")
    if matrix_format is MatrixFormat.BF16:
        values = values.reshape(-1, 2, PANEL_COLUMN_COUNT // 2, depth).transpose(0, 3, 2, 1)
    elif matrix_format is MatrixFormat.BF16_PAIRS:
        values[(values & 0x7FFF) < _MIN_PAIR_MAGNITUDE] = 0
        values = values.reshape(-1, PANEL_COLUMN_COUNT, depth // 2, 2).transpose(0, 2, 1, 3)
    else:
        values = values.reshape(-1, PANEL_COLUMN_COUNT, depth).transpose(0, 2, 1)
    return np.ascontiguousarray(values).reshape(panel_count, -1).view(np.uint8)


@cache
def _compute_byte_order(weight_type: WeightType, depth: int) -> IndexArray:
    """Return, for each byte of a panel, its index in the concatenation of the panel's rows."""
    field_sizes = list_field_sizes(weight_type, depth)
    field_indexes = np.repeat(np.arange(len(field_sizes)), field_sizes)
    return np.argsort(np.tile(field_indexes, PANEL_COLUMN_COUNT), kind="stable")
