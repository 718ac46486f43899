"""The sections of a layer's blob. Each starts on a page boundary."""

from __future__ import annotations

import math
from dataclasses import dataclass

from layerpool.models.checksums import CheckedRows, RowRange
from layerpool.models.llama.config import ROUTER_TENSOR_SUFFIX, LlamaConfig
from layerpool.models.llama.matrices import (
    PANEL_COLUMN_COUNT,
    MatrixFormat,
    PackedMatrix,
    count_panels,
    get_matrix_format,
)
from layerpool.models.llama.weights import WeightType, get_row_bytes

SECTION_ALIGNMENT_BYTES = 4096
EMBEDDING_TENSOR_NAME = "model.embed_tokens.weight"
HEAD_TENSOR_NAME = "lm_head.weight"

Shapes = dict[str, tuple[int, ...]]  # by tensor name


@dataclass(frozen=True, eq=False)
class Section:
    """The rows of one or more checkpoint tensors, concatenated. A vector is one row.

    Tensors of different weight types form consecutive sections of the same name.
    """

    name: str
    tensor_shapes: Shapes
    weight_type: WeightType
    matrix_format: MatrixFormat | None  # None for a vector or a table, whose rows are not packed

    @property
    def row_count(self) -> int:
        return sum(math.prod(shape[:-1]) for shape in self.tensor_shapes.values())

    @property
    def row_size(self) -> int:
        return next(iter(self.tensor_shapes.values()))[-1]

    @property
    def stored_shape(self) -> tuple[int, int]:
        """The number of rows or panels, and the bytes of each."""
        row_bytes = get_row_bytes(self.weight_type, self.row_size)
        if self.matrix_format is None:
            return self.row_count, row_bytes
        return count_panels(self.row_count), PANEL_COLUMN_COUNT * row_bytes

    @property
    def data_bytes(self) -> int:
        return math.prod(self.stored_shape)

    @property
    def padding_bytes(self) -> int:
        return -self.data_bytes % SECTION_ALIGNMENT_BYTES

    def wrap_panels(self, panels: CheckedRows) -> PackedMatrix:
        assert self.matrix_format is not None
        return PackedMatrix(panels, self.row_count, self.row_size, self.matrix_format)


def list_decoder_sections(config: LlamaConfig, layer_index: int) -> list[Section]:
    hidden_size = config.hidden_size
    query_size = config.query_head_count * config.head_size
    key_size = config.key_head_count * config.head_size
    shapes_by_section: dict[str, Shapes] = {
        "attention_norm": {"input_layernorm.weight": (hidden_size,)},
        "query_key_value": {
            "self_attn.q_proj.weight": (query_size, hidden_size),
            "self_attn.k_proj.weight": (key_size, hidden_size),
            "self_attn.v_proj.weight": (key_size, hidden_size),
        },
        "attention_output": {"self_attn.o_proj.weight": (hidden_size, query_size)},
        "mlp_norm": {"post_attention_layernorm.weight": (hidden_size,)},
        **_list_mlp_shapes(config),
    }
    if config.has_projection_bias:
        shapes_by_section["query_bias"] = {"self_attn.q_proj.bias": (query_size,)}
        shapes_by_section["key_bias"] = {"self_attn.k_proj.bias": (key_size,)}
        shapes_by_section["value_bias"] = {"self_attn.v_proj.bias": (key_size,)}
    if config.has_head_norm:
        shapes_by_section["query_norm"] = {"self_attn.q_norm.weight": (config.head_size,)}
        shapes_by_section["key_norm"] = {"self_attn.k_norm.weight": (config.head_size,)}
    return [
        section
        for name, shapes in shapes_by_section.items()
        for section in _create_sections(
            config, name, {f"model.layers.{layer_index}.{key}": shapes[key] for key in shapes}
        )
    ]


def _list_mlp_shapes(config: LlamaConfig) -> dict[str, Shapes]:
    """Return the shapes of a layer's MLP tensors, by section.

    The matrices of all experts are stacked into one tensor, as in GGUF.
    """
    shape = (config.intermediate_size, config.hidden_size)
    if expert_count := config.expert_count:
        return {
            "router": {ROUTER_TENSOR_SUFFIX: (expert_count, config.hidden_size)},
            "expert_gate": {"mlp.experts.gate_proj.weight": (expert_count, *shape)},
            "expert_up": {"mlp.experts.up_proj.weight": (expert_count, *shape)},
            "expert_down": {"mlp.experts.down_proj.weight": (expert_count, *shape[::-1])},
        }
    return {
        "gate_up": {"mlp.gate_proj.weight": shape, "mlp.up_proj.weight": shape},
        "down": {"mlp.down_proj.weight": shape[::-1]},
    }


def list_sections(config: LlamaConfig, layer_index: int) -> list[Section]:
    sections = list_decoder_sections(config, layer_index)
    table_shape = (config.vocabulary_size, config.hidden_size)
    if layer_index == 0:
        sections += _create_sections(config, "embedding", {EMBEDDING_TENSOR_NAME: table_shape})
    if layer_index == config.layer_count - 1:
        norm_shape = (config.hidden_size,)
        sections += _create_sections(config, "final_norm", {"model.norm.weight": norm_shape})
        sections += _create_sections(config, "head", {HEAD_TENSOR_NAME: table_shape})
    return sections


def _create_sections(config: LlamaConfig, name: str, shapes: Shapes) -> list[Section]:
    sections: list[Section] = []
    for tensor_name, shape in shapes.items():
        weight_type = config.get_tensor_type(tensor_name, shape)
        if not sections or sections[-1].weight_type != weight_type:
            is_matrix = len(shape) > 1 and tensor_name != EMBEDDING_TENSOR_NAME
            input_type = "F32" if name == "router" else config.input_type
            matrix_format = get_matrix_format(weight_type, input_type) if is_matrix else None
            sections.append(Section(name, {}, weight_type, matrix_format))
        sections[-1].tensor_shapes[tensor_name] = shape
    return sections


def get_blob_bytes(config: LlamaConfig, layer_index: int) -> int:
    sections = list_sections(config, layer_index)
    return sum(section.data_bytes + section.padding_bytes for section in sections)


def list_row_ranges(config: LlamaConfig, layer_index: int) -> list[RowRange]:
    """Return the rows or panels of each section."""
    row_ranges, offset = [], 0
    for section in list_sections(config, layer_index):
        row_ranges.append(RowRange(offset, *section.stored_shape))
        offset += section.data_bytes + section.padding_bytes
    return row_ranges
