"""Token sampling that is bit-identical on every processor.

Floating-point work is limited to comparisons and exactly rounded elementwise operations. The
exponential is an integer table, and all sums are integer sums.
"""

from __future__ import annotations

import hashlib
import math
import struct
import zlib
from collections.abc import Sequence
from functools import cache
from typing import cast

import numpy as np
from numpy.typing import NDArray

from layerpool.models.interface import (
    ByteArray,
    Layer,
    LogitLayer,
    RowOptions,
    SamplingParameters,
    TokenLogprobs,
)

Logits = NDArray[np.float32]

# Both keep a microbatch of any size within the worker's `RUNTIME_ALLOWANCE_BYTES`.
_MAX_LOGIT_COUNT = 4 * 2**20  # computed at once, at 4 bytes each; each time reads the output head
_MAX_SAMPLED_LOGIT_COUNT = 2**17  # sampled at once, at about 50 bytes each

_WEIGHT_BITS = 40  # the largest logit has weight 2**40, so int64 sums hold 2**22 tokens
_FRACTION_BITS = 12  # log2 of a weight is rounded to 2**-12: a relative error below 0.017%
_ZERO_WEIGHT_EXPONENT = float((_WEIGHT_BITS + 1) << _FRACTION_BITS)
_EXPONENT_SCALE = 1.4426950408889634 * (1 << _FRACTION_BITS)  # log2(e) in fixed point
_MIN_TEMPERATURE = 1e-30  # keeps the reciprocal finite
_MIN_LOGPROB = -9999.0  # JSON has no infinity
_LOGPROB_DIGIT_COUNT = 6  # hides the last bits of `exp` and `log`, which differ by processor


def sample_rows(
    layer: Layer,
    activations: ByteArray,
    parameters: list[SamplingParameters],
    token_indexes: list[int],
) -> tuple[list[int], dict[int, TokenLogprobs]]:
    """Return a token id for each row, and by row the log probabilities that are requested."""
    if all(_get_top_count(item) is None for item in parameters):
        return layer.sample(activations, parameters, token_indexes), {}
    return sample_logit_rows(cast(LogitLayer, layer), activations, parameters, token_indexes)


def sample_logit_rows(
    layer: LogitLayer,
    activations: ByteArray,
    parameters: list[SamplingParameters],
    token_indexes: list[int],
) -> tuple[list[int], dict[int, TokenLogprobs]]:
    """Sample like `sample_rows`, in memory that does not grow with the count of rows."""
    token_ids: list[int] = []
    logprobs = {}
    for rows in _split_rows(len(parameters), _MAX_LOGIT_COUNT // layer.vocabulary_size):
        logits = layer.compute_logits(activations[rows])
        token_ids += sample_tokens(logits, parameters[rows], token_indexes[rows])
        for row, item in enumerate(parameters[rows], rows.start):
            if (count := _get_top_count(item)) is not None:
                logprobs[row] = compute_logprobs(logits[row - rows.start], token_ids[row], count)
        del logits
    return token_ids, logprobs


def _get_top_count(parameters: SamplingParameters) -> int | None:
    return parameters.row_options.top_logprob_count if parameters.row_options else None


def _split_rows(row_count: int, max_row_count: int) -> list[slice]:
    step = max(max_row_count, 1)
    return [slice(start, start + step) for start in range(0, row_count, step)]


def compute_logprobs(logits: Logits, token_id: int, top_count: int) -> TokenLogprobs:
    """Describe the model's own distribution, before any sampling parameter applies."""
    finite_logits = np.clip(np.fmax(logits, -1e30), None, 1e30).astype(np.float64)
    distances = finite_logits - finite_logits.max()
    log_total = math.log(np.exp(distances).sum())
    top_ids: list[int] = []
    if top_count := min(top_count, len(logits)):
        candidates = np.flatnonzero(distances >= np.partition(distances, -top_count)[-top_count])
        top_ids = candidates[np.argsort(-distances[candidates], kind="stable")[:top_count]].tolist()
    logprob, *top_logprobs = (
        round(max(distance - log_total, _MIN_LOGPROB), _LOGPROB_DIGIT_COUNT)
        for distance in distances[[token_id, *top_ids]].tolist()
    )
    return TokenLogprobs(logprob, top_ids, top_logprobs)


def sample_tokens(
    logits: Logits, parameters: Sequence[SamplingParameters], token_indexes: Sequence[int]
) -> list[int]:
    """Draw a token id from each row of `logits[row, vocabulary]`, independently of the others.

    The repetition penalty, the biases and the allowed mask apply first, in this order.
    Temperature 0 is greedy. Otherwise temperature applies next, then `top_k`, `top_p` and `min_p`.
    Among equal logits the lowest token id ranks first.
    """
    return [
        token_id
        for rows in _split_rows(len(logits), _MAX_SAMPLED_LOGIT_COUNT // logits.shape[1])
        for token_id in _sample_chunk(logits[rows], parameters[rows], token_indexes[rows])
    ]


def _sample_chunk(
    logits: Logits, parameters: Sequence[SamplingParameters], token_indexes: Sequence[int]
) -> list[int]:
    logits = np.fmax(logits, np.finfo(np.float32).min)  # NaN and -inf rank last
    for row, item in enumerate(parameters):
        if item.row_options is not None:
            _adjust_logits(logits[row], item.row_options)
    token_ids = logits.argmax(axis=1)
    rows = [row for row, item in enumerate(parameters) if item.temperature > 0]
    if rows:
        weights = _compute_weights(logits[rows], [parameters[row].temperature for row in rows])
        for row, row_weights in zip(rows, weights, strict=True):
            if parameters[row].top_k > 0 or parameters[row].top_p < 1:
                _truncate_weights(row_weights, logits[row], parameters[row])
            if (options := parameters[row].row_options) and options.min_p:
                row_weights *= row_weights >= math.ceil(math.ldexp(options.min_p, _WEIGHT_BITS))
        cumulative = np.cumsum(weights, axis=1, out=weights)
        targets = [
            draw_uint64(parameters[row].seed, token_indexes[row]) * total >> 64
            for row, total in zip(rows, cumulative[:, -1].tolist(), strict=True)
        ]
        token_ids[rows] = (cumulative > np.array(targets)[:, None]).argmax(axis=1)
    result: list[int] = token_ids.tolist()
    return result


def _adjust_logits(logits: Logits, options: RowOptions) -> None:
    np.clip(logits, -1e30, 1e30, out=logits)  # no overflow, and above every masked token
    if options.repeated_mask:
        token_ids = np.flatnonzero(_unpack_mask(options.repeated_mask, len(logits)))
        values, penalty = logits[token_ids], np.float32(options.repetition_penalty)
        logits[token_ids] = np.where(values > 0, values / penalty, values * penalty)
    if options.biases:
        token_ids = np.frombuffer(options.biased_token_ids, "<i4")
        np.add.at(logits, token_ids, np.frombuffer(options.biases, "<f4"))
    if options.allowed_mask:
        is_allowed = _unpack_mask(options.allowed_mask, len(logits))
        if options.fallback_mask and not is_allowed[logits.argmax()]:
            is_allowed = _unpack_mask(options.fallback_mask, len(logits))
        logits[is_allowed == 0] = np.finfo(np.float32).min


def _unpack_mask(mask: bytes, token_count: int) -> ByteArray:
    packed_bits = np.frombuffer(zlib.decompress(mask), np.uint8)
    return np.unpackbits(packed_bits, count=token_count, bitorder="little")


def draw_uint64(seed: int, token_index: int) -> int:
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
