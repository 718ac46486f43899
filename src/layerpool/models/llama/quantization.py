"""Rounds weights to 8 or 4 bits. Every machine computes the same bytes."""

from __future__ import annotations

import numpy as np

from layerpool.models.files import ModelError
from layerpool.models.interface import ByteArray
from layerpool.models.llama.kernels import Kernels
from layerpool.models.llama.weights import (
    BLOCK_SIZE,
    GROUP_BLOCK_COUNT,
    FloatArray,
    encode_q4_k,
    encode_q8_0,
    scale_multiples,
)

MAX_WEIGHT_MAGNITUDE = 65504.0  # a larger one could overflow a float16 scale


def quantize_to_q8_0(weights: FloatArray) -> ByteArray:
    blocks = _split_blocks(weights)
    scales = (np.abs(blocks).max(axis=2, keepdims=True) / np.float32(127)).astype(np.float16)
    return encode_q8_0(scales, _round_quotients(blocks, scales, -127, 127).astype(np.int8))


def quantize_to_q4_k(weights: FloatArray, kernels: Kernels) -> ByteArray:
    blocks = _split_blocks(weights)
    row_count, block_count, _ = blocks.shape
    fitted = kernels.fit_blocks(blocks.reshape(-1, BLOCK_SIZE)).reshape(row_count, block_count, 2)
    maxima = np.maximum.reduceat(fitted, np.arange(0, block_count, GROUP_BLOCK_COUNT), axis=1)
    # Rounding up keeps each multiple within a byte, also where a unit is subnormal.
    units = np.nextafter((maxima / np.float32(255)).astype(np.float16), np.float16(np.inf))
    block_units = units.repeat(GROUP_BLOCK_COUNT, axis=1)[:, :block_count]
    multiples = _round_quotients(fitted, block_units, 0, 255).astype(np.uint8)
    parameters = scale_multiples(units, multiples)
    levels = _round_quotients(blocks + parameters[..., 1:], parameters[..., :1], 0, 15)
    return encode_q4_k(units, multiples, levels.astype(np.uint8))


def _split_blocks(weights: FloatArray) -> FloatArray:
    if not -MAX_WEIGHT_MAGNITUDE <= weights.min() <= weights.max() <= MAX_WEIGHT_MAGNITUDE:
        raise ModelError(f"cannot quantize a weight that is NaN or beyond {MAX_WEIGHT_MAGNITUDE:g}")
    return weights.reshape(len(weights), -1, BLOCK_SIZE)


def _round_quotients(
    dividends: FloatArray, divisors: np.typing.NDArray[np.floating], minimum: int, maximum: int
) -> FloatArray:
    """A zero divisor gives zero."""
    nonzero_divisors: FloatArray = np.where(divisors > 0, divisors, np.inf).astype(np.float32)
    quotients = dividends / nonzero_divisors
    np.rint(quotients, out=quotients).clip(minimum, maximum, out=quotients)
    return quotients
