"""The sizes and costs of a synthetic model."""

from __future__ import annotations

import math
import tomllib
from pathlib import Path
from typing import Any

import msgspec

from layerpool.models.files import ModelError
from layerpool.models.synthetic.weights import WORD_BYTES, count_words

_BYTE_SIZE_FIELDS = ("layer_weight_bytes", "cache_bytes_per_token", "activation_bytes")


class SyntheticConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The `[model]` table of a scenario, and the seed of the weights."""

    layer_count: int = 8
    layer_weight_bytes: int = 1_000_000
    cache_bytes_per_token: int = 256
    activation_bytes: int = 1024
    max_context_tokens: int = 8192
    batch_cost_ms: float = 0.0
    token_cost_ms: float = 0.0
    context_cost_ms: float = 0.0  # per 1,000 attended tokens
    layer_cost_factors: dict[int, float] = msgspec.field(default_factory=dict)
    seed: int = 0

    def __post_init__(self) -> None:
        minimums = {
            "layer_count": 1,
            "cache_bytes_per_token": WORD_BYTES,
            "activation_bytes": WORD_BYTES,
            "layer_weight_bytes": count_words(self.activation_bytes) * WORD_BYTES,
            "max_context_tokens": 2,
            "batch_cost_ms": 0,
            "token_cost_ms": 0,
            "context_cost_ms": 0,
        }
        for name, minimum in minimums.items():
            if not minimum <= (value := getattr(self, name)) < math.inf:
                raise ModelError(f"{name} is {value}; expected a finite value >= {minimum}")
        for layer_index, factor in self.layer_cost_factors.items():
            if not (0 <= layer_index < self.layer_count and 0 <= factor < math.inf):
                raise ModelError(
                    f"layer_cost_factors maps layer {layer_index} to {factor}; expected a layer "
                    f"in 0..{self.layer_count - 1} and a finite factor >= 0"
                )

    def divide_byte_sizes(self, scale: int) -> SyntheticConfig:
        sizes = {name: getattr(self, name) // scale for name in _BYTE_SIZE_FIELDS}
        return msgspec.structs.replace(self, **sizes)


def parse_config(table: Any) -> SyntheticConfig:
    try:
        return msgspec.convert(table, SyntheticConfig, str_keys=True)
    except msgspec.ValidationError as error:
        raise ModelError(f"invalid synthetic model configuration: {error}") from error


def read_scenario_config(path: Path) -> SyntheticConfig:
    """Return the `[model]` table of the scenario file `path`."""
    try:
        return parse_config(tomllib.loads(path.read_text("utf-8-sig")).get("model"))
    except (OSError, ValueError, ModelError) as error:
        raise ModelError(f"cannot read the [model] table of {path}: {error}") from error
