"""The syntax tree of a pattern, and the relaxation of the counts that a lexer cannot track.

Where a text can match in several ways, a lexer state holds each possible value of each count.
"""

from __future__ import annotations

from dataclasses import dataclass
from functools import lru_cache

from layerpool.models.schemas.characters import CodePointRanges

MAX_AMBIGUOUS_COUNT = 1000  # the product of nested counts; a mask then takes up to 0.1 s

_BIT_COUNT = 0x10000  # a character set has a bit for each lower code point, and one for all others


@dataclass
class PatternItem:
    content: str | list[list[PatternItem]]  # a Lark expression, an anchor, or alternatives
    quantifier: str = ""
    code_points: CodePointRanges = ()  # of a Lark expression


def relax_ambiguous_counts(alternatives: list[list[PatternItem]]) -> bool:
    """Remove the costly bounds from a pattern's quantifiers. Returns whether it had any."""
    relaxation = _Relaxation()
    relaxation.visit_item(PatternItem(alternatives), competing_bits=-1, is_ambiguous=False)
    return relaxation.has_changed


class _Relaxation:
    def __init__(self) -> None:
        self.has_changed = False
        self._results: dict[tuple[int, int, bool], tuple[int, bool, int]] = {}

    def visit_item(
        self, item: PatternItem, competing_bits: int, is_ambiguous: bool
    ) -> tuple[int, bool, int]:
        """Return both arguments as they are after `item`, and the product of its nested counts.

        `competing_bits` has the characters that an earlier item can also match at this position.
        `is_ambiguous` is whether `item` can start at several positions of one text.
        """
        bits, is_ambiguous, count = self._visit_content(item, competing_bits, is_ambiguous)
        min_count, max_count = _parse_quantifier(item.quantifier)
        if max_count != 1:  # a second iteration competes with the first
            bits, is_ambiguous, count = self._visit_content(item, bits, is_ambiguous)
        if is_ambiguous and count * (max_count or min_count) > MAX_AMBIGUOUS_COUNT:
            if count * min_count > MAX_AMBIGUOUS_COUNT:
                min_count = 1
            item.quantifier, max_count, self.has_changed = f"{{{min_count},}}", None, True
        if min_count != max_count:
            bits |= _compute_first_bits(item)[0]
        if min_count == 0:
            bits |= competing_bits
        return bits, is_ambiguous, count * (max_count or min_count or 1)

    def _visit_content(
        self, item: PatternItem, competing_bits: int, is_ambiguous: bool
    ) -> tuple[int, bool, int]:
        if isinstance(item.content, str):
            return 0, is_ambiguous or bool(competing_bits & _compute_first_bits(item)[0]), 1
        key = id(item), competing_bits, is_ambiguous
        if key not in self._results:  # or each level of nesting would double the time
            all_bits, is_any_ambiguous, max_count = 0, False, 1
            for sequence in item.content:
                bits, is_sequence_ambiguous = competing_bits, is_ambiguous
                for part in sequence:
                    bits, is_sequence_ambiguous, count = self.visit_item(
                        part, bits, is_sequence_ambiguous
                    )
                    max_count = max(max_count, count)
                all_bits |= bits
                is_any_ambiguous |= is_sequence_ambiguous
            self._results[key] = all_bits, is_any_ambiguous, max_count
        return self._results[key]


def _compute_first_bits(item: PatternItem) -> tuple[int, bool]:
    """Return the characters that can start a match of `item`, and whether that can be empty."""
    bits, is_optional = 0, _parse_quantifier(item.quantifier)[0] == 0
    if isinstance(item.content, str):
        bits = _convert_to_bits(item.code_points)
        return bits, is_optional or not bits
    for sequence in item.content:
        for part_bits, is_part_optional in map(_compute_first_bits, sequence):
            bits |= part_bits
            if not is_part_optional:
                break
        else:
            is_optional = True
    return bits, is_optional


@lru_cache(256)
def _convert_to_bits(code_points: CodePointRanges) -> int:
    bits = 0
    for low, high in code_points:
        bits |= (2 << min(high, _BIT_COUNT)) - (1 << min(low, _BIT_COUNT))
    return bits


def _parse_quantifier(quantifier: str) -> tuple[int, int | None]:
    bounds = {"": "1", "?": "0,1", "*": "0,", "+": "1,"}.get(quantifier, quantifier[1:-1])
    counts = bounds.split(",")
    return int(counts[0]), int(counts[-1]) if counts[-1] else None
