"""Identifies the prefixes of a token sequence, block by block."""

from __future__ import annotations

import hashlib
from array import array

from layerpool.models.interface import BLOCK_TOKEN_COUNT


def extend_block_hashes(hashes: list[bytes], cache_group: str, token_ids: list[int]) -> None:
    """Append a hash for each whole block of `token_ids`, which follow the blocks of `hashes`.

    A hash depends on `cache_group` and on all tokens up to the end of its block.
    """
    block_hash = hashes[-1] if hashes else hashlib.sha256(cache_group.encode()).digest()
    for end in range(BLOCK_TOKEN_COUNT, len(token_ids) + 1, BLOCK_TOKEN_COUNT):
        block = array("q", token_ids[end - BLOCK_TOKEN_COUNT : end])
        block_hash = hashlib.sha256(block_hash + block.tobytes()).digest()
        hashes.append(block_hash)
