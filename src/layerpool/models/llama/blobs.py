"""The sections of a layer's blob. Each holds 16-bit weights and starts on a page boundary."""

from __future__ import annotations

import math
from dataclasses import dataclass

from layerpool.models.files import ModelError
from layerpool.models.interface import ByteArray
from layerpool.models.llama.config import LlamaConfig
from layerpool.models.llama.matrices import PANEL_COLUMN_COUNT, WordArray, count_panels

SECTION_ALIGNMENT_BYTES = 4096
EMBEDDING_TENSOR_NAME = "model.embed_tokens.weight"
HEAD_TENSOR_NAME = "lm_head.weight"


@dataclass(frozen=True, eq=False)
class Section:
    """The rows of one or more checkpoint tensors, concatenated."""

    name: str
    tensor_shapes: dict[str, tuple[int, ...]]
    is_packed: bool = False

    @property
    def logical_shape(self) -> tuple[int, ...]:
        shapes = list(self.tensor_shapes.values())
        return (sum(shape[0] for shape in shapes), *shapes[0][1:])

    @property
    def stored_shape(self) -> tuple[int, ...]:
        if not self.is_packed:
            return self.logical_shape
        column_count, depth = self.logical_shape
        return count_panels(column_count), depth, PANEL_COLUMN_COUNT

    @property
    def data_bytes(self) -> int:
        return 2 * math.prod(self.stored_shape)

    @property
    def padding_bytes(self) -> int:
        return -self.data_bytes % SECTION_ALIGNMENT_BYTES


def list_decoder_sections(config: LlamaConfig, layer_index: int) -> list[Section]:
    hidden_size, intermediate_size = config.hidden_size, config.intermediate_size
    query_size = config.query_head_count * config.head_size
    key_size = config.key_head_count * config.head_size
    shapes_by_section: dict[str, dict[str, tuple[int, ...]]] = {
        "attention_norm": {"input_layernorm": (hidden_size,)},
        "query_key_value": {
            "self_attn.q_proj": (query_size, hidden_size),
            "self_attn.k_proj": (key_size, hidden_size),
            "self_attn.v_proj": (key_size, hidden_size),
        },
        "attention_output": {"self_attn.o_proj": (hidden_size, query_size)},
        "mlp_norm": {"post_attention_layernorm": (hidden_size,)},
        "gate_up": {
            "mlp.gate_proj": (intermediate_size, hidden_size),
            "mlp.up_proj": (intermediate_size, hidden_size),
        },
        "down": {"mlp.down_proj": (hidden_size, intermediate_size)},
    }
    return [
        Section(
            name,
            {f"model.layers.{layer_index}.{key}.weight": shape for key, shape in shapes.items()},
            is_packed=not name.endswith("_norm"),
        )
        for name, shapes in shapes_by_section.items()
    ]


def list_sections(config: LlamaConfig, layer_index: int) -> list[Section]:
    sections = list_decoder_sections(config, layer_index)
    table_shape = (config.vocabulary_size, config.hidden_size)
    if layer_index == 0:
        sections.append(Section("embedding", {EMBEDDING_TENSOR_NAME: table_shape}))
    if layer_index == config.layer_count - 1:
        sections.append(Section("final_norm", {"model.norm.weight": (config.hidden_size,)}))
        sections.append(Section("head", {HEAD_TENSOR_NAME: table_shape}, is_packed=True))
    return sections


def split_blob(config: LlamaConfig, layer_index: int, blob: ByteArray) -> dict[Section, WordArray]:
    """Return a view of each section."""
    sections = list_sections(config, layer_index)
    expected_bytes = sum(section.data_bytes + section.padding_bytes for section in sections)
    if blob.nbytes != expected_bytes:
        raise ModelError(f"layer {layer_index} has {blob.nbytes} bytes; expected {expected_bytes}")
    views = {}
    for section in sections:
        views[section] = blob[: section.data_bytes].view("<u2").reshape(section.stored_shape)
        blob = blob[section.data_bytes + section.padding_bytes :]
    return views
