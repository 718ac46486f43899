"""The memory layout of a weight matrix, as the multiplication kernel reads it."""

from __future__ import annotations

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from layerpool.models.llama.config import WeightType

PANEL_COLUMN_COUNT = 32

FloatArray = NDArray[np.float32]
WordArray = NDArray[np.uint16]  # the bits of bfloat16 or float16 values


@dataclass(frozen=True)
class PackedMatrix:
    """Maps `depth` inputs to `column_count` outputs. Missing panels repeat the stored ones."""

    panels: WordArray  # [panel, depth, PANEL_COLUMN_COUNT]
    column_count: int
    weight_type: WeightType


def count_panels(column_count: int) -> int:
    return -(-column_count // PANEL_COLUMN_COUNT)


def pack_panels(weights: WordArray, weight_type: WeightType) -> WordArray:
    """Convert `weights[column, depth]` to panels, and pad the last panel with zeros.

    In bfloat16, columns `i` and `i + 16` share a 32-bit word, so that one shift and one mask widen
    a vector of words to two vectors of float32.
    """
    column_count, depth = weights.shape
    panels = np.pad(weights, ((0, -column_count % PANEL_COLUMN_COUNT), (0, 0)))
    if weight_type == "BF16":
        panels = panels.reshape(-1, 2, PANEL_COLUMN_COUNT // 2, depth).transpose(0, 3, 2, 1)
    else:
        panels = panels.reshape(-1, PANEL_COLUMN_COUNT, depth).transpose(0, 2, 1)
    return np.ascontiguousarray(panels).reshape(-1, depth, PANEL_COLUMN_COUNT)


def decode_weights(words: WordArray, weight_type: WeightType) -> FloatArray:
    if weight_type == "F16":
        return words.view(np.float16).astype(np.float32)
    return np.left_shift(words, 16, dtype=np.uint32).view(np.float32)
