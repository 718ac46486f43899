"""Regular expressions for every JSON spelling of a set of characters."""

from __future__ import annotations

import sys
from collections.abc import Iterator
from functools import lru_cache

CodePointRanges = tuple[tuple[int, int], ...]  # inclusive

ALL_CODE_POINTS: CodePointRanges = ((0, sys.maxunicode),)

NOTHING = "/[a&&b]/"  # matches no text

_BASIC_PLANE = ((0, 0xD7FF), (0xE000, 0xFFFF))
_SUPPLEMENTARY_PLANES = ((0x10000, sys.maxunicode),)
_SHORT_ESCAPES = dict(zip('"\\/\b\f\n\r\t', ['"', r"\\", r"\/", *"bfnrt"], strict=True))


@lru_cache(4096)
def format_character_regex(ranges: CodePointRanges, quote: str, is_python: bool) -> str:
    """Match one character of `ranges`, unescaped or escaped, but no unpaired surrogate.

    `quote` delimits the string. `is_python` adds Python's escapes of `'` and of two hex digits.
    """
    forms = []
    literal = ((0x20, ord(quote) - 1), (ord(quote) + 1, 0x5B), (0x5D, 0xD7FF))
    if unescaped := list(_intersect_ranges(ranges, (*literal, (0xE000, sys.maxunicode)))):
        forms.append(
            "[" + "".join(rf"\x{{{low:x}}}-\x{{{high:x}}}" for low, high in unescaped) + "]"
        )
    escapes = [
        escape
        for character, escape in (_SHORT_ESCAPES | ({"'": "'"} if is_python else {})).items()
        if any(low <= ord(character) <= high for low, high in ranges)
    ]
    for low, high in _intersect_ranges(ranges, ((0, 0xFF),)) if is_python else ():
        escapes.append(f"x{_format_hex_range(low, high, 2)}")
    units = [_format_hex_range(low, high) for low, high in _intersect_ranges(ranges, _BASIC_PLANE)]
    for low, high in _intersect_ranges(ranges, _SUPPLEMENTARY_PLANES):
        for (first, last), (start, end) in _split_range(low - 0x10000, high - 0x10000, 0x400):
            leading = _format_hex_range(0xD800 + first, 0xD800 + last)
            units.append(rf"{leading}\\u{_format_hex_range(0xDC00 + start, 0xDC00 + end)}")
    if units:
        escapes.append(f"u({'|'.join(units)})")
        forms.append(rf"\\({'|'.join(escapes)})")
    return f"/{'|'.join(forms)}/" if forms else NOTHING


def _intersect_ranges(left: CodePointRanges, right: CodePointRanges) -> Iterator[tuple[int, int]]:
    for left_low, left_high in left:
        for right_low, right_high in right:
            if (low := max(left_low, right_low)) <= (high := min(left_high, right_high)):
                yield low, high


def _split_range(low: int, high: int, base: int) -> Iterator[CodePointRanges]:
    """Cover a range by pairs of a range of quotients and a range of remainders."""
    (first, start), (last, end) = divmod(low, base), divmod(high, base)
    if first == last:
        yield (first, last), (start, end)
        return
    if start > 0:
        yield (first, first), (start, base - 1)
        first += 1
    if end < base - 1:
        yield (last, last), (0, end)
        last -= 1
    if first <= last:
        yield (first, last), (0, base - 1)


def _format_hex_range(low: int, high: int, digit_count: int = 4) -> str:
    if digit_count == 0:
        return ""
    forms = []
    for (first, last), (start, end) in _split_range(low, high, 16 ** (digit_count - 1)):
        digits = "0123456789abcdef"[first : last + 1]
        leading = "".join(sorted({*digits, *digits.upper()}))
        forms.append(f"[{leading}]{_format_hex_range(start, end, digit_count - 1)}")
    return forms[0] if len(forms) == 1 else f"({'|'.join(forms)})"
