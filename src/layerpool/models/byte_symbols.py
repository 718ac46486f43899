"""The alphabet of byte-level tokenizers."""

from __future__ import annotations


def list_byte_symbols() -> list[str]:
    """Return the character that stands for each byte in a byte-level tokenizer.json."""
    substitutes = map(chr, range(256, 512))
    return [
        symbol if symbol.isprintable() and symbol != " " else next(substitutes)
        for symbol in map(chr, range(256))
    ]
