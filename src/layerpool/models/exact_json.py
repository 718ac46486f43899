"""JSON whose numbers keep their value: one that a float would round becomes a `Decimal`."""

from __future__ import annotations

import json
import math
import re
import secrets
from decimal import Decimal, InvalidOperation
from typing import Any

import msgspec


def parse_number(text: str) -> float | Decimal:
    """Raises `ValueError` if `text` exceeds the range of a float."""
    number = float(text)
    if repr(number) == text:
        return number
    try:
        exact_number = Decimal(text)
    except InvalidOperation:
        raise ValueError("Number out of range") from None
    if math.isinf(number):
        raise ValueError("Number out of range")
    return number if Decimal(repr(number)) == exact_number else exact_number


decode_exact_json = msgspec.json.Decoder(float_hook=parse_number).decode
encode_exact_json = msgspec.json.Encoder(decimal_format="number").encode


def format_exact_json(value: Any, ensure_ascii: bool = False, **options: Any) -> str:
    """Call `json.dumps`, which can write a `Decimal` only as a string, and remove those quotes."""
    marker = secrets.token_hex(16)

    def mark_number(number: object) -> str:
        if not isinstance(number, Decimal):
            raise TypeError(f"Object of type {type(number).__name__} is not JSON serializable")
        return f"{marker}{number}"

    text = json.dumps(value, ensure_ascii=ensure_ascii, default=mark_number, **options)
    return re.sub(f'"{marker}([^"]*)"', r"\1", text) if marker in text else text


class LiteralDecimal(Decimal):
    """For chat templates, which may print a dict or a list with Python's `repr`."""

    __repr__ = Decimal.__str__
