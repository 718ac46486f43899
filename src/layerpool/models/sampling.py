"""Token sampling that is bit-identical on every processor.

Floating-point work is limited to comparisons and exactly rounded elementwise operations. The
exponential is an integer table, and all sums are integer sums.
"""

from __future__ import annotations

import hashlib
import math
import struct
from collections.abc import Sequence
from functools import cache

import numpy as np
from numpy.typing import NDArray

from layerpool.models.interface import SamplingParameters

Logits = NDArray[np.float32]

_WEIGHT_BITS = 40  # the largest logit has weight 2**40, so int64 sums hold 2**22 tokens
_FRACTION_BITS = 12  # log2 of a weight is rounded to 2**-12: a relative error below 0.017%
_ZERO_WEIGHT_EXPONENT = float((_WEIGHT_BITS + 1) << _FRACTION_BITS)
_EXPONENT_SCALE = 1.4426950408889634 * (1 << _FRACTION_BITS)  # log2(e) in fixed point
_MIN_TEMPERATURE = 1e-30  # keeps the reciprocal finite


def sample_tokens(
    logits: Logits, parameters: Sequence[SamplingParameters], token_indexes: Sequence[int]
) -> list[int]:
    """Draw a token id from each row of `logits[row, vocabulary]`, independently of the others.

    Temperature 0 is greedy. Otherwise temperature applies first, then `top_k`, then `top_p`.
    Among equal logits the lowest token id ranks first.
    """
    logits = np.fmax(logits, np.finfo(np.float32).min)  # NaN and -inf rank last
    token_ids = logits.argmax(axis=1)
    rows = [row for row, item in enumerate(parameters) if item.temperature > 0]
    if rows:
        weights = _compute_weights(logits[rows], [parameters[row].temperature for row in rows])
        for row, row_weights in zip(rows, weights, strict=True):
            if parameters[row].top_k > 0 or parameters[row].top_p < 1:
                _truncate_weights(row_weights, logits[row], parameters[row])
        cumulative = np.cumsum(weights, axis=1, out=weights)
        targets = [
            _draw_uint64(parameters[row].seed, token_indexes[row]) * total >> 64
            for row, total in zip(rows, cumulative[:, -1].tolist(), strict=True)
        ]
        token_ids[rows] = (cumulative > np.array(targets)[:, None]).argmax(axis=1)
    result: list[int] = token_ids.tolist()
    return result


def _draw_uint64(seed: int, token_index: int) -> int:
    message = struct.pack("<QQ", seed % 2**64, token_index)
    return int.from_bytes(hashlib.blake2b(message, digest_size=8).digest(), "little")


@cache
def _build_power_table() -> NDArray[np.int64]:
    """Return `2 ** (_WEIGHT_BITS - index / 2 ** _FRACTION_BITS)` for one octave."""
    precision_bits = 128
    ratio = 1 << (precision_bits - 1)
    for _ in range(_FRACTION_BITS):
        ratio = math.isqrt(ratio << precision_bits)
    powers = [1 << precision_bits]
    while len(powers) < 1 << _FRACTION_BITS:
        powers.append(powers[-1] * ratio >> precision_bits)
    return np.array([power >> (precision_bits - _WEIGHT_BITS) for power in powers], np.int64)


def _compute_weights(logits: Logits, temperatures: list[float]) -> NDArray[np.int64]:
    """Return `exp((logit - max) / temperature)` in fixed point."""
    scales = [_EXPONENT_SCALE / max(temperature, _MIN_TEMPERATURE) for temperature in temperatures]
    distances = np.minimum(logits, np.finfo(np.float32).max).astype(np.float64)
    np.subtract(distances.max(axis=1, keepdims=True), distances, out=distances)
    distances *= np.array(scales)[:, None]
    exponents = np.minimum(distances, _ZERO_WEIGHT_EXPONENT, out=distances).astype(np.int64)
    weights: NDArray[np.int64] = _build_power_table().take(exponents & ((1 << _FRACTION_BITS) - 1))
    exponents >>= _FRACTION_BITS
    weights >>= exponents
    return weights


def _truncate_weights(
    weights: NDArray[np.int64], logits: Logits, parameters: SamplingParameters
) -> None:
    """Zero the `weights` of the tokens outside `top_k` and `top_p`."""
    ranked_logits = np.sort(logits)[::-1][: parameters.top_k if parameters.top_k > 0 else None]
    kept_count = len(ranked_logits)
    if parameters.top_p < 1:
        cumulative = _compute_weights(ranked_logits[None], [parameters.temperature])[0].cumsum()
        numerator, denominator = parameters.top_p.as_integer_ratio()
        required_weight = -(-int(cumulative[-1]) * numerator // denominator)
        kept_count = int(cumulative.searchsorted(required_weight)) + 1
    threshold = ranked_logits[kept_count - 1]
    is_kept = logits > threshold
    tie_count = kept_count - np.count_nonzero(is_kept)
    is_kept[np.flatnonzero(logits == threshold)[:tie_count]] = True
    weights *= is_kept
