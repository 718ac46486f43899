"""The backend's part of the manifest."""

from __future__ import annotations

from typing import Literal, get_args

import msgspec

from layerpool.models.llama.weights import QUANTIZED_TYPES, WeightType

FORMAT_VERSIONS = (1, 2, 3)
"""A version defines the blob layout, the cache layout and the order of arithmetic operations.

Each version only adds to the one before, and a model has the lowest version that can express it.
"""

MAX_HEAD_SIZE = 256
MAX_EXPERT_COUNT = 4096
ROUTER_TENSOR_SUFFIX = "mlp.gate.weight"

InputType = Literal["F32", "BF16"]
CacheType = Literal["F16", "I16"]
CACHE_TYPES = get_args(CacheType)  # in the order of native/jobs.h


def is_quantizable(tensor_name: str, shape: tuple[int, ...]) -> bool:
    """Return whether the tensor is a matrix other than a router.

    A router is small, and an error in its output selects another expert.
    """
    return len(shape) > 1 and not tensor_name.endswith(ROUTER_TENSOR_SUFFIX)


class LlamaConfig(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The model's digest hashes this encoding, so a new field needs a default, which is omitted."""

    format_version: int
    weight_type: WeightType  # of most matrices
    input_type: InputType  # of multiplications by unquantized matrices
    layer_count: int
    vocabulary_size: int
    hidden_size: int
    intermediate_size: int  # of one expert, if there are any
    query_head_count: int
    key_head_count: int
    head_size: int
    normalization_epsilon: float
    rope_frequencies: tuple[float, ...]  # radians per position
    tensor_types: dict[str, WeightType] = {}  # the exceptions from `weight_type`, by tensor name
    has_projection_bias: bool = False  # of queries, keys and values
    has_head_norm: bool = False  # of each query head and key head, before RoPE
    query_scale: float | None = None  # the square of YaRN's attention factor
    expert_count: int = 0  # of each layer; 0 in a dense model
    active_expert_count: int = 0  # that each token selects
    normalizes_expert_shares: bool = False  # so that those of a token's experts add up to 1
    cache_type: CacheType = "F16"  # also selects the arithmetic of attention

    def get_tensor_type(self, tensor_name: str, shape: tuple[int, ...]) -> WeightType:
        is_float32 = self.weight_type in QUANTIZED_TYPES and not is_quantizable(tensor_name, shape)
        return self.tensor_types.get(tensor_name, "F32" if is_float32 else self.weight_type)

    @property
    def has_q4_8(self) -> bool:
        return "Q4_8" in (self.weight_type, *self.tensor_types.values())

    @property
    def min_format_version(self) -> int:
        has_new_types = self.has_q4_8 or self.cache_type != "F16"
        if self.expert_count or self.query_scale is not None or has_new_types:
            return 3
        has_extension = self.tensor_types or self.has_projection_bias or self.has_head_norm
        return 2 if has_extension or self.weight_type not in ("BF16", "F16") else 1

    @property
    def activation_bytes(self) -> int:
        return 4 * self.hidden_size  # float32

    @property
    def cache_bytes_per_token(self) -> int:
        """16-bit keys and values. Integers have two float32 scales a head, in whole cache lines."""
        scale_bytes = -(-8 * self.key_head_count // 64) * 64 if self.cache_type == "I16" else 0
        return 2 * 2 * self.key_head_count * self.head_size + scale_bytes
