"""The backend's part of the manifest, and its translation from a checkpoint's config.json."""

from __future__ import annotations

import math
import struct
from decimal import Context, Decimal
from typing import Annotated, Any, Literal

import msgspec

from layerpool.models.files import ModelError

FORMAT_VERSION = 1
"""Covers the blob layout, the cache layout and the order of arithmetic operations."""

MAX_HEAD_SIZE = 256
DEFAULT_END_TOKEN_ID = 2

WeightType = Literal["BF16", "F16"]
InputType = Literal["F32", "BF16"]
_Count = Annotated[int, msgspec.Meta(gt=0, le=1 << 24)]
_Dimension = Annotated[int, msgspec.Meta(gt=0, le=1 << 20, multiple_of=16)]
_Positive = Annotated[float, msgspec.Meta(gt=0)]

# The only supported value of each setting, which is also its default.
_FIXED_SETTINGS = {
    "hidden_act": "silu",
    "attention_bias": False,
    "mlp_bias": False,
    "quantization_config": None,
    "sliding_window": None,
    "partial_rotary_factor": 1,
    "rope_interleaved": False,
    "auto_map": None,
}


class LlamaConfig(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = FORMAT_VERSION
    weight_type: WeightType
    input_type: InputType = "F32"  # of matrix multiplications
    layer_count: int
    vocabulary_size: int
    hidden_size: int
    intermediate_size: int
    query_head_count: int
    key_head_count: int
    head_size: int
    normalization_epsilon: float
    rope_frequencies: tuple[float, ...]  # radians per position

    @property
    def activation_bytes(self) -> int:
        return 4 * self.hidden_size  # float32

    @property
    def cache_bytes_per_token(self) -> int:
        return 2 * 2 * self.key_head_count * self.head_size  # float16 keys and values


class RopeSettings(msgspec.Struct, forbid_unknown_fields=True):
    rope_theta: Annotated[float, msgspec.Meta(ge=1)]
    rope_type: Literal["default", "linear", "llama3"] = "default"
    partial_rotary_factor: Annotated[float, msgspec.Meta(ge=1, le=1)] = 1
    factor: Annotated[float, msgspec.Meta(ge=1)] | None = None
    low_freq_factor: _Positive | None = None
    high_freq_factor: _Positive | None = None
    original_max_position_embeddings: _Count | None = None


class CheckpointSettings(msgspec.Struct):
    """The supported keys of config.json, with the defaults of Hugging Face transformers."""

    vocab_size: _Count
    hidden_size: _Dimension
    intermediate_size: _Dimension
    num_hidden_layers: Annotated[int, msgspec.Meta(gt=0, le=4096)]
    num_attention_heads: _Count
    num_key_value_heads: _Count | None = None
    head_dim: _Count | None = None
    max_position_embeddings: _Count = 2048
    rms_norm_eps: _Positive = 1e-6
    tie_word_embeddings: bool = False
    eos_token_id: int | list[int] | msgspec.UnsetType | None = msgspec.UNSET
    original_max_position_embeddings: _Count | None = None
    rope_theta: float = 10000.0
    rope_scaling: dict[str, Any] | None = None
    rope_parameters: dict[str, Any] | None = None


def parse_settings(document: dict[str, Any]) -> CheckpointSettings:
    """Validate the content of config.json."""
    model_type, architectures = document.get("model_type"), document.get("architectures")
    if model_type != "llama" or architectures not in (None, ["LlamaForCausalLM"]):
        raise ModelError(
            f"unsupported architecture {architectures!r} with model_type {model_type!r}; "
            "expected LlamaForCausalLM with model_type 'llama'"
        )
    for key, expected in _FIXED_SETTINGS.items():
        if document.get(key) not in (None, expected):
            raise ModelError(f"unsupported setting {key}={document[key]!r}; expected {expected!r}")
    try:
        return msgspec.convert(document, CheckpointSettings)
    except msgspec.ValidationError as error:
        raise ModelError(f"unsupported config.json: {error}") from error


def create_config(settings: CheckpointSettings, weight_type: WeightType) -> LlamaConfig:
    head_size = settings.head_dim or settings.hidden_size // settings.num_attention_heads
    if head_size % 16 or not 0 < head_size <= MAX_HEAD_SIZE:
        raise ModelError(
            f"unsupported head_dim={head_size}; expected a multiple of 16 up to {MAX_HEAD_SIZE}"
        )
    key_head_count = settings.num_key_value_heads or settings.num_attention_heads
    if settings.num_attention_heads % key_head_count:
        raise ModelError(
            f"num_key_value_heads={key_head_count} does not divide "
            f"num_attention_heads={settings.num_attention_heads}"
        )
    rope = _parse_rope_settings(settings)
    return LlamaConfig(
        weight_type=weight_type,
        layer_count=settings.num_hidden_layers,
        vocabulary_size=settings.vocab_size,
        hidden_size=settings.hidden_size,
        intermediate_size=settings.intermediate_size,
        query_head_count=settings.num_attention_heads,
        key_head_count=key_head_count,
        head_size=head_size,
        normalization_epsilon=settings.rms_norm_eps,
        rope_frequencies=tuple(
            _compute_frequency(rope, index, head_size) for index in range(0, head_size, 2)
        ),
    )


def _parse_rope_settings(settings: CheckpointSettings) -> RopeSettings:
    values = dict(settings.rope_scaling or settings.rope_parameters or {})
    values.setdefault("rope_type", values.pop("type", "default"))
    values.setdefault("rope_theta", settings.rope_theta)
    if values["rope_type"] == "llama3":
        # As in transformers, the top-level value has priority over that in the RoPE settings.
        values["original_max_position_embeddings"] = (
            settings.original_max_position_embeddings
            or values.get("original_max_position_embeddings", settings.max_position_embeddings)
        )
    try:
        return msgspec.convert(values, RopeSettings)
    except msgspec.ValidationError as error:
        raise ModelError(f"unsupported RoPE settings {values}: {error}") from error


def _compute_frequency(rope: RopeSettings, index: int, head_size: int) -> float:
    # Decimal arithmetic gives the same digits on every system, unlike libm's pow.
    context = Context(prec=40)
    frequency = float(context.power(Decimal(rope.rope_theta), context.divide(-index, head_size)))
    if rope.rope_type != "default":
        if rope.factor is None:
            raise ModelError(f"rope_type {rope.rope_type!r} requires factor")
        share = _compute_unscaled_share(rope, frequency) if rope.rope_type == "llama3" else 0
        frequency = share * frequency + (1 - share) * frequency / rope.factor
    return float(struct.unpack("f", struct.pack("f", frequency))[0])


def _compute_unscaled_share(rope: RopeSettings, frequency: float) -> float:
    """Interpolate by the number of full rotations within the original context length."""
    low, high = rope.low_freq_factor, rope.high_freq_factor
    if rope.original_max_position_embeddings is None or low is None or high is None or low >= high:
        raise ModelError(
            "rope_type 'llama3' requires original_max_position_embeddings "
            "and low_freq_factor < high_freq_factor"
        )
    rotation_count = rope.original_max_position_embeddings * frequency / math.tau
    return min(1.0, max(0.0, (rotation_count - low) / (high - low)))
