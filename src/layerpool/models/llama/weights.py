"""The encodings of a row of weights.

A quantized row consists of blocks of 32 weights:

| Type | Block | Weight |
| --- | --- | --- |
| Q8_0 | float16 scale, 32 signed bytes | scale * level |
| Q4_0 | float16 scale, 16 bytes of levels | scale * (level - 8) |
| Q4_K | scale byte, offset byte, 16 bytes of levels | scale * level - offset |
| Q4_8 | 16 bytes of levels | unit * (step * level + base) |

Byte `i` of 4-bit levels holds weight `i` in its low half and weight `i + 16` in its high half.
Q8_0 and Q4_0 are as in GGUF. In Q4_K, each group of up to 8 blocks starts with the float16 units
of its scales and offsets. Unlike GGUF's, these have 8 bits, and the last group can be shorter.

In Q4_8, each group of up to 4 blocks starts with a float16 unit, 4 step bytes and 4 signed base
bytes. `step * level + base` is a signed byte for every level, so a group has one integer dot
product. Q4_K needs four float32 operations for each block.
"""

from __future__ import annotations

from typing import Literal

import numpy as np
from numpy.typing import NDArray

from layerpool.models.checksums import CheckedRows
from layerpool.models.interface import ByteArray

BLOCK_SIZE = 32
GROUP_BLOCK_COUNT = 8
Q4_8_GROUP_BLOCK_COUNT = 4

WeightType = Literal["BF16", "F16", "F32", "Q8_0", "Q4_0", "Q4_K", "Q4_8"]
FloatArray = NDArray[np.float32]

QUANTIZED_TYPES: tuple[WeightType, ...] = ("Q8_0", "Q4_0", "Q4_K", "Q4_8")
_BLOCK_FIELD_SIZES = {
    "Q8_0": [2] + [4] * 8,
    "Q4_0": [2] + [4] * 4,
    "Q4_K": [1, 1] + [4] * 4,
    "Q4_8": [4] * 4,
}
_GROUPS = {  # the number of blocks, and the fields before them
    "Q4_K": (GROUP_BLOCK_COUNT, [2, 2]),
    "Q4_8": (Q4_8_GROUP_BLOCK_COUNT, [2, 4, 4]),
}
_BLOCK_BYTES = {name: sum(sizes) for name, sizes in _BLOCK_FIELD_SIZES.items()}


def get_row_bytes(weight_type: WeightType, weight_count: int) -> int:
    if weight_type not in QUANTIZED_TYPES:
        return weight_count * (4 if weight_type == "F32" else 2)
    block_count = weight_count // BLOCK_SIZE
    group_size, header_sizes = _GROUPS.get(weight_type, (1, []))
    return block_count * _BLOCK_BYTES[weight_type] + -(-block_count // group_size) * sum(
        header_sizes
    )


def list_field_sizes(weight_type: WeightType, weight_count: int) -> list[int]:
    """Return the byte size of each field of a row. The fields of two bytes are 16-bit floats."""
    if weight_type not in QUANTIZED_TYPES:
        return [get_row_bytes(weight_type, 1)] * weight_count
    group_size, header_sizes = _GROUPS.get(weight_type, (1, []))
    sizes = []
    for block_index in range(weight_count // BLOCK_SIZE):
        if block_index % group_size == 0:
            sizes += header_sizes
        sizes += _BLOCK_FIELD_SIZES[weight_type]
    return sizes


def decode_rows(rows: ByteArray, weight_type: WeightType) -> FloatArray:
    """Convert `[row, byte]` to `[row, weight]`."""
    if weight_type == "BF16":
        bits: NDArray[np.uint32] = np.left_shift(rows.view("<u2"), 16, dtype=np.uint32)
        return bits.view(np.float32)
    if weight_type not in QUANTIZED_TYPES:
        return rows.view("<f4" if weight_type == "F32" else "<f2").astype(np.float32)
    if weight_type == "Q4_K":
        return _decode_q4_k(rows)
    if weight_type == "Q4_8":
        return _decode_q4_8(rows)
    blocks = rows.reshape(len(rows), -1, _BLOCK_BYTES[weight_type])
    levels = blocks[..., 2:].view(np.int8)
    if weight_type == "Q4_0":
        levels = _split_nibbles(blocks[..., 2:]).view(np.int8) - np.int8(8)
    weights: FloatArray = np.multiply(blocks[..., :2].view("<f2"), levels, dtype=np.float32)
    return weights.reshape(len(rows), -1)


def decode_vectors(sources: list[tuple[CheckedRows, WeightType]]) -> CheckedRows:
    """Return one float32 row with the single rows of all `sources`.

    They are checked after the result's checksum is computed, so that no change goes undetected.
    """
    values = np.hstack([decode_rows(rows.data, weight_type) for rows, weight_type in sources])
    vectors = CheckedRows.trust_rows(values.view(np.uint8))
    for rows, _ in sources:
        rows.check_rows()
    return vectors


def encode_q8_0(scales: NDArray[np.float16], levels: NDArray[np.int8]) -> ByteArray:
    """Encode `scales[row, block, 1]` and `levels[row, block, weight]`."""
    return np.dstack([scales.view(np.uint8), levels.view(np.uint8)]).reshape(len(levels), -1)


def encode_q4_k(units: NDArray[np.float16], multiples: ByteArray, levels: ByteArray) -> ByteArray:
    """Encode `units[row, group, 2]`, `multiples[row, block, 2]` and `levels[row, block, weight]`.

    The last axis of `units` and `multiples` holds the scale and the offset.
    """
    blocks = np.dstack([multiples, _join_nibbles(levels)])
    return _join_groups(units.view(np.uint8), blocks, "Q4_K")


def encode_q4_8(
    units: NDArray[np.float16], steps: ByteArray, bases: NDArray[np.int8], levels: ByteArray
) -> ByteArray:
    """Encode Q4_8 rows. `units` is `[row, group]`, and `steps` and `bases` are `[row, block]`."""
    padding = ((0, 0), (0, -levels.shape[1] % Q4_8_GROUP_BLOCK_COUNT))
    fields = (units, np.pad(steps, padding), np.pad(bases, padding))
    headers = np.dstack([field.view(np.uint8).reshape(*units.shape, -1) for field in fields])
    return _join_groups(headers, _join_nibbles(levels), "Q4_8")


def _join_groups(headers: ByteArray, blocks: ByteArray, weight_type: WeightType) -> ByteArray:
    row_count, block_count, _ = blocks.shape
    blocks = np.pad(blocks, ((0, 0), (0, -block_count % _GROUPS[weight_type][0]), (0, 0)))
    groups = np.dstack([headers, blocks.reshape(*headers.shape[:2], -1)])
    return groups.reshape(row_count, -1)[:, : get_row_bytes(weight_type, block_count * BLOCK_SIZE)]


def _split_groups(rows: ByteArray, weight_type: WeightType) -> tuple[ByteArray, ByteArray]:
    """Return `headers[row, group, byte]` and `blocks[row, block, byte]`."""
    (group_size, header_sizes), block_bytes = _GROUPS[weight_type], _BLOCK_BYTES[weight_type]
    header_bytes = sum(header_sizes)
    group_bytes = header_bytes + group_size * block_bytes
    padding_bytes = -rows.shape[1] % group_bytes
    groups = np.pad(rows, ((0, 0), (0, padding_bytes))).reshape(len(rows), -1, group_bytes)
    blocks = groups[..., header_bytes:].reshape(len(rows), -1, block_bytes)
    return groups[..., :header_bytes], blocks[:, : blocks.shape[1] - padding_bytes // block_bytes]


def _scale_multiples(units: NDArray[np.float16], multiples: ByteArray) -> FloatArray:
    """Return the scale and the offset of each Q4_K block, as `[row, block, 2]`."""
    block_units = units.repeat(GROUP_BLOCK_COUNT, axis=1)[:, : multiples.shape[1]]
    return block_units.astype(np.float32) * multiples.astype(np.float32)


def _decode_q4_k(rows: ByteArray) -> FloatArray:
    headers, blocks = _split_groups(rows, "Q4_K")
    parameters = _scale_multiples(headers.view("<f2"), blocks[..., :2])
    weights = parameters[..., :1] * _split_nibbles(blocks[..., 2:]) - parameters[..., 1:]
    return np.asarray(weights, np.float32).reshape(len(rows), -1)


def _decode_q4_8(rows: ByteArray) -> FloatArray:
    headers, blocks = _split_groups(rows, "Q4_8")
    units = headers[..., :2].view("<f2").repeat(Q4_8_GROUP_BLOCK_COUNT, axis=2)
    units, steps, bases = (
        field.reshape(len(rows), -1, 1)[:, : blocks.shape[1]].astype(np.float32)
        for field in (units, headers[..., 2:6], headers[..., 6:].view(np.int8))
    )
    weights: FloatArray = units * (steps * _split_nibbles(blocks) + bases)
    return weights.reshape(len(rows), -1)


def _join_nibbles(levels: ByteArray) -> ByteArray:
    return np.asarray(levels[..., :16] | levels[..., 16:] << 4, np.uint8)


def _split_nibbles(packed: ByteArray) -> ByteArray:
    return np.concatenate([packed & 15, packed >> 4], axis=-1)
