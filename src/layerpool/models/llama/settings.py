"""Translates a checkpoint's config.json."""

from __future__ import annotations

from dataclasses import dataclass, field
from typing import Annotated, Any

import msgspec

from layerpool.models.files import ModelError
from layerpool.models.llama.config import (
    FORMAT_VERSIONS,
    MAX_EXPERT_COUNT,
    MAX_HEAD_SIZE,
    LlamaConfig,
)
from layerpool.models.llama.matrices import PANEL_COLUMN_COUNT
from layerpool.models.llama.rope import RopeSettings

_Count = Annotated[int, msgspec.Meta(gt=0, le=1 << 24)]
_Dimension = Annotated[int, msgspec.Meta(gt=0, le=1 << 20, multiple_of=16)]
_ExpertCount = Annotated[int, msgspec.Meta(gt=0, le=MAX_EXPERT_COUNT)]
_Positive = Annotated[float, msgspec.Meta(gt=0)]

# The only supported value of each setting, which is also its default.
_FIXED_SETTINGS = {
    "hidden_act": "silu",
    "attention_bias": False,
    "mlp_bias": False,
    "quantization_config": None,
    "partial_rotary_factor": 1,
    "rope_interleaved": False,
    "auto_map": None,
    "is_causal": True,
    "decoder_sparse_step": 1,
    "mlp_only_layers": [],
}


@dataclass(frozen=True)
class Architecture:
    class_name: str
    default_settings: dict[str, Any] = field(default_factory=dict)  # unlike those of Llama
    default_end_token_id: int | None = None
    has_projection_bias: bool = False
    has_head_norm: bool = False
    has_experts: bool = False


_QWEN_SETTINGS = {
    "num_key_value_heads": 32,
    "max_position_embeddings": 32768,
    "sliding_window": 4096,
    "use_sliding_window": False,
}
_MIXTRAL_SETTINGS = {
    "num_key_value_heads": 8,
    "max_position_embeddings": 131072,
    "rms_norm_eps": 1e-5,
    "rope_theta": 1e6,
    "num_experts": 8,
    "num_experts_per_tok": 2,
}
_QWEN_EXPERT_SETTINGS = _QWEN_SETTINGS | {
    "num_key_value_heads": 4,
    "num_experts": 128,
    "num_experts_per_tok": 8,
    "moe_intermediate_size": 768,
    "intermediate_size": 6144,
}
ARCHITECTURES = {  # by model_type
    "llama": Architecture("LlamaForCausalLM", default_end_token_id=2),
    "mistral": Architecture(
        "MistralForCausalLM",
        {"num_key_value_heads": 8, "max_position_embeddings": 131072, "sliding_window": 4096},
        default_end_token_id=2,
    ),
    "qwen2": Architecture("Qwen2ForCausalLM", _QWEN_SETTINGS, has_projection_bias=True),
    "qwen3": Architecture(
        "Qwen3ForCausalLM", _QWEN_SETTINGS | {"head_dim": 128}, has_head_norm=True
    ),
    "mixtral": Architecture(
        "MixtralForCausalLM", _MIXTRAL_SETTINGS, default_end_token_id=2, has_experts=True
    ),
    "qwen3_moe": Architecture(
        "Qwen3MoeForCausalLM", _QWEN_EXPERT_SETTINGS, has_head_norm=True, has_experts=True
    ),
}


class CheckpointSettings(msgspec.Struct):
    """The supported keys of config.json, with the defaults of Hugging Face transformers."""

    model_type: str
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
    sliding_window: _Count | None = None
    use_sliding_window: bool = True

    @property
    def max_context_tokens(self) -> int:
        """The kernels attend to the whole context, which is exact up to the window's length."""
        rope, token_count = _parse_rope_settings(self), self.max_position_embeddings
        token_count = max(token_count, rope.extended_token_count)
        uses_window = self.use_sliding_window or self.model_type in ("mistral", "mixtral")
        if self.sliding_window and uses_window:
            return min(token_count, self.sliding_window)
        return token_count


class ExpertCheckpointSettings(CheckpointSettings, kw_only=True):
    num_experts: _ExpertCount
    num_local_experts: _ExpertCount | None = None  # has priority
    num_experts_per_tok: _Count
    moe_intermediate_size: _Dimension | None = None
    norm_topk_prob: bool = False


def parse_settings(document: dict[str, Any]) -> CheckpointSettings:
    """Validate the content of config.json."""
    model_type, architectures = document.get("model_type"), document.get("architectures")
    architecture = ARCHITECTURES.get(str(model_type))
    if architecture is None or architectures not in (None, [architecture.class_name]):
        raise ModelError(
            f"unsupported architecture {architectures!r} with model_type {model_type!r}; "
            f"expected one of {', '.join(item.class_name for item in ARCHITECTURES.values())}"
        )
    for key, expected in _FIXED_SETTINGS.items():
        if document.get(key) not in (None, expected):
            raise ModelError(f"unsupported setting {key}={document[key]!r}; expected {expected!r}")
    settings_type = ExpertCheckpointSettings if architecture.has_experts else CheckpointSettings
    try:
        return msgspec.convert(architecture.default_settings | document, settings_type)
    except msgspec.ValidationError as error:
        raise ModelError(f"unsupported config.json: {error}") from error


def list_end_token_ids(settings: CheckpointSettings, generation_value: object) -> tuple[int, ...]:
    """Combine the `eos_token_id` of config.json with that of generation_config.json."""
    config_value = settings.eos_token_id
    if config_value is msgspec.UNSET:
        default_value = ARCHITECTURES[settings.model_type].default_end_token_id
        config_value = default_value if generation_value is None else None
    token_ids = set()
    for value in (config_value, generation_value):
        for token_id in value if isinstance(value, list) else [] if value is None else [value]:
            if not isinstance(token_id, int) or not 0 <= token_id < settings.vocab_size:
                raise ModelError(f"eos_token_id={value!r} is outside 0..{settings.vocab_size - 1}")
            token_ids.add(token_id)
    return tuple(sorted(token_ids))


def create_config(settings: CheckpointSettings) -> LlamaConfig:
    """Return the config for bfloat16 weights."""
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
    architecture = ARCHITECTURES[settings.model_type]
    config = LlamaConfig(
        format_version=FORMAT_VERSIONS[-1],
        weight_type="BF16",
        input_type="F32",
        layer_count=settings.num_hidden_layers,
        vocabulary_size=settings.vocab_size,
        hidden_size=settings.hidden_size,
        intermediate_size=settings.intermediate_size,
        query_head_count=settings.num_attention_heads,
        key_head_count=key_head_count,
        head_size=head_size,
        normalization_epsilon=settings.rms_norm_eps,
        rope_frequencies=rope.compute_frequencies(head_size),
        query_scale=rope.compute_query_scale(),
        has_projection_bias=architecture.has_projection_bias,
        has_head_norm=architecture.has_head_norm,
    )
    if isinstance(settings, ExpertCheckpointSettings):
        return _add_experts(config, settings)
    return config


def _add_experts(config: LlamaConfig, settings: ExpertCheckpointSettings) -> LlamaConfig:
    is_mixtral = settings.model_type == "mixtral"
    expert_count = settings.num_local_experts or settings.num_experts
    if settings.num_experts_per_tok > expert_count:
        raise ModelError(
            f"num_experts_per_tok={settings.num_experts_per_tok} exceeds the {expert_count} experts"
        )
    size_key = "intermediate_size" if is_mixtral else "moe_intermediate_size"
    for key in ("hidden_size", size_key):
        if not (size := getattr(settings, key)) or size % PANEL_COLUMN_COUNT:
            raise ModelError(
                f"unsupported {key}={size}; experts need a multiple of {PANEL_COLUMN_COUNT}"
            )
    return msgspec.structs.replace(
        config,
        intermediate_size=getattr(settings, size_key),
        expert_count=expert_count,
        active_expert_count=settings.num_experts_per_tok,
        normalizes_expert_shares=is_mixtral or settings.norm_topk_prob,
    )


def _parse_rope_settings(settings: CheckpointSettings) -> RopeSettings:
    values = dict(settings.rope_scaling or settings.rope_parameters or {})
    values.setdefault("rope_type", values.pop("type", "default"))
    values.setdefault("rope_theta", settings.rope_theta)
    if values["rope_type"] in ("llama3", "yarn"):
        # As in transformers, the top-level value has priority over that in the RoPE settings.
        values["original_max_position_embeddings"] = (
            settings.original_max_position_embeddings
            or values.get("original_max_position_embeddings", settings.max_position_embeddings)
        )
    try:
        rope = msgspec.convert(values, RopeSettings)
    except msgspec.ValidationError as error:
        raise ModelError(f"unsupported RoPE settings {values}: {error}") from error
    if rope.rope_type == "yarn" and rope.factor is None and rope.original_max_position_embeddings:
        rope.factor = settings.max_position_embeddings / rope.original_max_position_embeddings
    return rope
