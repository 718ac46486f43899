"""Encodes a JSON document in pieces, so that its long arrays never exist in memory at once."""

from __future__ import annotations

from collections.abc import AsyncIterator, Iterable

import msgspec

_PLACEHOLDER = b"\0"  # occurs nowhere else in JSON


class LazyArray:
    """`batches` yields the items in non-empty lists. It is consumed by the first encoding."""

    def __init__(self, batches: AsyncIterator[list[object]]) -> None:
        self.batches = batches


Piece = bytes | LazyArray


def split_json(value: object) -> list[Piece]:
    """Return the encoding of `value`: bytes, alternating with the `LazyArray` objects in it."""
    arrays: list[LazyArray] = []

    def encode_placeholder(array: LazyArray) -> msgspec.Raw:
        arrays.append(array)
        return msgspec.Raw(_PLACEHOLDER)

    encoder = msgspec.json.Encoder(enc_hook=encode_placeholder, decimal_format="number")
    document = encoder.encode(value)
    first_text, *texts = document.split(_PLACEHOLDER)
    pieces: list[Piece] = [first_text]
    for array, text in zip(arrays, texts, strict=True):
        pieces += array, text
    return pieces


async def encode_pieces(pieces: Iterable[Piece]) -> AsyncIterator[bytes]:
    """Yield non-empty data. Adjacent bytes are joined."""
    texts: list[bytes] = []
    for piece in pieces:
        if isinstance(piece, bytes):
            texts.append(piece)
            continue
        separator = b""
        texts.append(b"[")
        async for items in piece.batches:
            yield b"".join([*texts, separator, msgspec.json.encode(items)[1:-1]])
            texts, separator = [], b","
        texts.append(b"]")
    if data := b"".join(texts):
        yield data
