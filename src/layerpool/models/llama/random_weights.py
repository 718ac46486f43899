"""Weights that are equal on every machine, for the known answer and the probe layer."""

from __future__ import annotations

import math

import numpy as np
from blake3 import blake3

from layerpool.models.interface import ByteArray
from layerpool.models.llama.blobs import Section
from layerpool.models.llama.matrices import pack_panels
from layerpool.models.llama.weights import (
    BLOCK_SIZE,
    Q4_8_GROUP_BLOCK_COUNT,
    QUANTIZED_TYPES,
    encode_q4_8,
    list_field_sizes,
)


def generate_section(section: Section) -> ByteArray:
    """Return pseudorandom weights of either sign and of magnitudes around 1 or below."""
    random_bytes = blake3(section.name.encode()).digest(section.data_bytes)
    data = np.frombuffer(random_bytes, np.uint8).reshape(section.stored_shape)
    if section.weight_type not in QUANTIZED_TYPES:
        # In float32, the upper half of each value is a bfloat16.
        minimum, binade_size = (0x3000, 0x400) if section.weight_type == "F16" else (0x3E00, 0x80)
        words = data.view("<u2")
        words = (words & 0x8000) | (minimum + words % (3 * binade_size))
        return np.asarray(words, np.uint16).view(np.uint8)
    if section.weight_type == "Q4_8":
        return _generate_q4_8(section)
    field_sizes = np.array(list_field_sizes(section.weight_type, section.row_size))
    rows = data.reshape(-1, field_sizes.sum()).copy()
    exponent_bytes = {"Q8_0": 0x1C, "Q4_0": 0x2C, "Q4_K": 0x0C}  # of the float16 scales
    rows[:, field_sizes.cumsum()[field_sizes == 2] - 1] = exponent_bytes[section.weight_type]
    if section.matrix_format is None:
        return rows
    return pack_panels(rows, section.row_size, section.matrix_format)


def _generate_q4_8(section: Section) -> ByteArray:
    """Return pseudorandom Q4_8 rows for `section`.

    Steps and bases must keep every level within a signed byte.
    """
    shape = (section.row_count, section.row_size // BLOCK_SIZE, BLOCK_SIZE + 3)
    random_bytes = blake3(section.name.encode()).digest(math.prod(shape))
    blocks = np.frombuffer(random_bytes, np.uint8).reshape(shape)
    steps = blocks[..., -1] % 18
    bases = blocks[..., -2] % (256 - 15 * steps.astype(np.int16)) - 128
    units = (0x1C00 + blocks[:, ::Q4_8_GROUP_BLOCK_COUNT, -3].astype(np.uint16)).view(np.float16)
    levels = np.asarray(blocks[..., :BLOCK_SIZE] & 15, np.uint8)
    rows = encode_q4_8(units, steps, bases.astype(np.int8), levels)
    if section.matrix_format is None:
        return rows
    return pack_panels(rows, section.row_size, section.matrix_format)
