"""Divides the temporary buffer of a decoder layer's forward pass."""

from __future__ import annotations

import ctypes
import itertools

from layerpool.models.llama.config import LlamaConfig

PROJECTION_NAMES = ("query_key_value", "attention_output", "gate_up", "down")
_VALUE_BYTES = 4


class BufferLayout(ctypes.Structure):
    """The offset of each projection's input and of their outputs, in float32 values."""

    _fields_ = tuple(
        (name, ctypes.c_int64)
        for name in (*PROJECTION_NAMES, "outputs", "size", "chunk_size", "expert_row_count")
    )


def create_buffer_layout(config: LlamaConfig, token_count: int, max_bytes: int) -> BufferLayout:
    """Return the layout of a layer's work buffer for `token_count` tokens.

    Only the input of the experts, which is as large as the activations, exceeds `max_bytes`.
    """
    hidden_size, intermediate_size = config.hidden_size, config.intermediate_size
    query_size = config.query_head_count * config.head_size
    output_size = query_size + 2 * config.key_head_count * config.head_size
    max_size = max_bytes // _VALUE_BYTES
    if config.expert_count:
        input_sizes = [hidden_size, query_size, 0, 0]
    else:
        input_sizes = [hidden_size, query_size, hidden_size, intermediate_size]
        output_size = max(output_size, 2 * intermediate_size)
    max_chunk_size = max(max_size // (sum(input_sizes) + output_size), 1)
    chunk_count = max(-(-token_count // max_chunk_size), 1)
    chunk_size = max(-(-token_count // chunk_count), 1)
    sizes = [chunk_size * size for size in (*input_sizes, output_size)]
    expert_row_count = 0
    if config.expert_count:
        row_size = 3 * intermediate_size + hidden_size
        selection_count = token_count * config.active_expert_count
        expert_row_count = max(min(selection_count, (max_size - sum(sizes[:2])) // row_size), 1)
        sizes[2], sizes[4] = token_count * hidden_size, max(sizes[4], expert_row_count * row_size)
    return BufferLayout(*itertools.accumulate(sizes, initial=0), chunk_size, expert_row_count)
