"""The memory layout of a weight matrix, as the multiplication kernel reads it."""

from __future__ import annotations

from dataclasses import dataclass
from enum import IntEnum

import numpy as np
from numpy.typing import NDArray

from layerpool.models.llama.config import LlamaConfig, WeightType

PANEL_COLUMN_COUNT = 32
_MIN_PAIR_MAGNITUDE = (127 - 40) << 7  # 2**-40 in bfloat16; see native/multiply.h

FloatArray = NDArray[np.float32]
WordArray = NDArray[np.uint16]  # the bits of bfloat16 or float16 values


class MatrixFormat(IntEnum):
    BFLOAT16 = 0  # columns i and i + 16 share a 32-bit word, which a shift and a mask widen
    FLOAT16 = 1  # columns in ascending order
    BFLOAT16_PAIRS = 2  # adjacent depth indexes share a 32-bit word; inputs become bfloat16


@dataclass(frozen=True)
class PackedMatrix:
    """Maps `depth` inputs to `column_count` outputs. Missing panels repeat the stored ones."""

    panels: WordArray  # [panel, depth, PANEL_COLUMN_COUNT]
    column_count: int
    matrix_format: MatrixFormat


def count_panels(column_count: int) -> int:
    return -(-column_count // PANEL_COLUMN_COUNT)


def get_matrix_format(config: LlamaConfig) -> MatrixFormat:
    if config.weight_type == "F16":
        return MatrixFormat.FLOAT16
    return MatrixFormat.BFLOAT16_PAIRS if config.input_type == "BF16" else MatrixFormat.BFLOAT16


def pack_panels(weights: WordArray, matrix_format: MatrixFormat) -> WordArray:
    """Convert `weights[column, depth]` to panels, and pad the last panel with zeros."""
    column_count, depth = weights.shape
    panels = np.pad(weights, ((0, -column_count % PANEL_COLUMN_COUNT), (0, 0)))
    if matrix_format is MatrixFormat.BFLOAT16:
        panels = panels.reshape(-1, 2, PANEL_COLUMN_COUNT // 2, depth).transpose(0, 3, 2, 1)
    elif matrix_format is MatrixFormat.FLOAT16:
        panels = panels.reshape(-1, PANEL_COLUMN_COUNT, depth).transpose(0, 2, 1)
    else:
        panels[(panels & 0x7FFF) < _MIN_PAIR_MAGNITUDE] = 0
        panels = panels.reshape(-1, PANEL_COLUMN_COUNT, depth // 2, 2).transpose(0, 2, 1, 3)
    return np.ascontiguousarray(panels).reshape(-1, depth, PANEL_COLUMN_COUNT)


def decode_weights(words: WordArray, weight_type: WeightType) -> FloatArray:
    if weight_type == "F16":
        return words.view(np.float16).astype(np.float32)
    return np.left_shift(words, 16, dtype=np.uint32).view(np.float32)
