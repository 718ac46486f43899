"""The frequencies of rotary position embedding (RoPE), with each supported scaling.

Decimal arithmetic gives the same digits on every system, unlike libm's pow and log.
"""

from __future__ import annotations

import math
import struct
from decimal import Context, Decimal
from typing import Annotated, Literal

import msgspec

from layerpool.models.files import ModelError

_Positive = Annotated[float, msgspec.Meta(gt=0, le=1e30)]
_Multiplier = Annotated[float, msgspec.Meta(ge=0, le=1000)]


class RopeSettings(msgspec.Struct, forbid_unknown_fields=True):
    rope_theta: Annotated[float, msgspec.Meta(ge=1)]
    rope_type: Literal["default", "linear", "llama3", "yarn"] = "default"
    partial_rotary_factor: Annotated[float, msgspec.Meta(ge=1, le=1)] = 1
    factor: Annotated[float, msgspec.Meta(ge=1, le=1 << 24)] | None = None
    original_max_position_embeddings: Annotated[int, msgspec.Meta(gt=0, le=1 << 24)] | None = None
    # Of llama3.
    low_freq_factor: _Positive | None = None
    high_freq_factor: _Positive | None = None
    # Of yarn.
    beta_fast: _Positive | None = None
    beta_slow: _Positive | None = None
    truncate: bool = True
    attention_factor: _Multiplier | None = None
    mscale: _Multiplier | None = None
    mscale_all_dim: _Multiplier | None = None
    attn_factor: float | None = None  # ignored, as in transformers
    finetuned: bool = False  # the same

    @property
    def extended_token_count(self) -> int:
        """YaRN's context. A config.json to which it was added keeps `max_position_embeddings`."""
        if self.rope_type != "yarn":
            return 0
        return min(int((self.original_max_position_embeddings or 0) * (self.factor or 1)), 1 << 24)

    def compute_frequencies(self, head_size: int) -> tuple[float, ...]:
        """Return the radians per position of each pair of a head."""
        return tuple(self._compute_frequency(index, head_size) for index in range(head_size // 2))

    def compute_query_scale(self) -> float | None:
        """Return YaRN's factor for attention scores, or None for another RoPE type.

        YaRN multiplies queries and keys by its attention factor. Scores get the square.
        """
        if self.rope_type != "yarn":
            return None
        growth = 0.1 * _compute_logarithm(max(self.factor or 1, 1))
        if self.attention_factor is not None:
            factor = self.attention_factor
        elif self.mscale and self.mscale_all_dim:
            factor = (1 + growth * self.mscale) / (1 + growth * self.mscale_all_dim)
        else:
            factor = 1 + growth
        return _round_to_float32(factor * factor)

    def _compute_frequency(self, pair_index: int, head_size: int) -> float:
        context = Context(prec=40)
        exponent = context.divide(-2 * pair_index, head_size)
        frequency = float(context.power(Decimal(self.rope_theta), exponent))
        if self.rope_type != "default":
            if self.factor is None:
                raise ModelError(f"rope_type {self.rope_type!r} requires factor")
            share = 0.0  # of the unscaled frequency
            if self.rope_type == "llama3":
                share = self._compute_llama3_share(frequency)
            elif self.rope_type == "yarn":
                share = self._compute_yarn_share(pair_index, head_size)
            frequency = share * frequency + (1 - share) * frequency / self.factor
        return _round_to_float32(frequency)

    def _compute_llama3_share(self, frequency: float) -> float:
        """Interpolate by the number of full rotations within the original context length."""
        low, high = self.low_freq_factor, self.high_freq_factor
        token_count = self.original_max_position_embeddings
        if token_count is None or low is None or high is None or low >= high:
            raise ModelError(
                "rope_type 'llama3' requires original_max_position_embeddings "
                "and low_freq_factor < high_freq_factor"
            )
        return min(1.0, max(0.0, (token_count * frequency / math.tau - low) / (high - low)))

    def _compute_yarn_share(self, pair_index: int, head_size: int) -> float:
        """Interpolate between the pairs that rotate `beta_fast` and `beta_slow` times."""
        token_count = self.original_max_position_embeddings
        rotation_counts = self.beta_fast or 32, self.beta_slow or 1
        if token_count is None or self.rope_theta == 1 or rotation_counts[0] < rotation_counts[1]:
            raise ModelError(
                "rope_type 'yarn' requires original_max_position_embeddings, "
                "rope_theta > 1 and beta_slow <= beta_fast"
            )
        pairs_per_logarithm = head_size / 2 / _compute_logarithm(self.rope_theta)
        low, high = (
            pairs_per_logarithm * _compute_logarithm(token_count / math.tau / rotation_count)
            for rotation_count in rotation_counts
        )
        if self.truncate:
            low, high = math.floor(low), math.ceil(high)
        low, high = max(low, 0), min(high, head_size - 1)
        return 1 - min(1.0, max(0.0, (pair_index - low) / (high - low or 0.001)))


def _compute_logarithm(value: float) -> float:
    return float(Context(prec=40).ln(Decimal(value)))


def _round_to_float32(value: float) -> float:
    return float(struct.unpack("f", struct.pack("f", value))[0])
