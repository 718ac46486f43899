"""Rounds weights to 8 or 4 bits. Every machine computes the same bytes."""

from __future__ import annotations

import numpy as np

from layerpool.models.files import ModelError
from layerpool.models.interface import ByteArray
from layerpool.models.llama.kernels import Kernels
from layerpool.models.llama.weights import (
    BLOCK_SIZE,
    Q4_8_GROUP_BLOCK_COUNT,
    FloatArray,
    encode_q4_8,
    encode_q8_0,
)

MAX_WEIGHT_MAGNITUDE = 65504.0  # a larger one could overflow a float16 scale
MAX_UNIT_MULTIPLE = 124  # of a Q4_8 group's largest weight; below 127, so that more bases fit


def quantize_to_q8_0(weights: FloatArray) -> ByteArray:
    blocks = _split_blocks(weights)
    scales = (np.abs(blocks).max(axis=2, keepdims=True) / np.float32(127)).astype(np.float16)
    return encode_q8_0(scales, _round_quotients(blocks, scales, -127, 127).astype(np.int8))


def quantize_to_q4_8(weights: FloatArray, importances: FloatArray, kernels: Kernels) -> ByteArray:
    """Minimize each block's squared error, weighted by its columns' positive `importances`."""
    blocks = _split_blocks(weights)
    group_size = Q4_8_GROUP_BLOCK_COUNT * BLOCK_SIZE
    maxima = np.maximum.reduceat(
        np.abs(weights), np.arange(0, weights.shape[1], group_size), axis=1
    )
    # Rounding up keeps each weight within a byte, also where a unit is subnormal.
    units = np.nextafter(
        (maxima / np.float32(MAX_UNIT_MULTIPLE)).astype(np.float16), np.float16(np.inf)
    )
    block_units = units.astype(np.float32).repeat(Q4_8_GROUP_BLOCK_COUNT, axis=1)
    blocks = blocks / block_units[:, : blocks.shape[1], None]
    fitted = kernels.fit_steps(blocks.reshape(weights.shape), importances)
    steps, bases = fitted[..., 0], fitted[..., 1]
    levels = _round_quotients(blocks - bases[..., None], steps[..., None], 0, 15).astype(np.uint8)
    return encode_q4_8(units, steps.astype(np.uint8), bases.astype(np.int8), levels)


def _split_blocks(weights: FloatArray) -> FloatArray:
    if not -MAX_WEIGHT_MAGNITUDE <= weights.min() <= weights.max() <= MAX_WEIGHT_MAGNITUDE:
        raise ModelError(f"cannot quantize a weight that is NaN or beyond {MAX_WEIGHT_MAGNITUDE:g}")
    return weights.reshape(len(weights), -1, BLOCK_SIZE)


def _round_quotients(
    dividends: FloatArray, divisors: np.typing.NDArray[np.floating], minimum: int, maximum: int
) -> FloatArray:
    """Return the quotients, rounded and clipped. A zero divisor gives zero."""
    nonzero_divisors: FloatArray = np.where(divisors > 0, divisors, np.inf).astype(np.float32)
    quotients = dividends / nonzero_divisors
    np.rint(quotients, out=quotients).clip(minimum, maximum, out=quotients)
    return quotients
