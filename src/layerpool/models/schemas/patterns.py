"""Translates a schema's pattern, which describes characters, into a terminal for their JSON."""

from __future__ import annotations

import re
import sys
from array import array
from collections.abc import Callable
from functools import cache, lru_cache

import regex

from layerpool.models.schemas.characters import ALL_CODE_POINTS, CodePointRanges
from layerpool.models.schemas.repetitions import PatternItem, relax_ambiguous_counts

_ESCAPE = r"\\(?:[pPux]\{[^}]*\}|k<[^>]*>|[pPc].|u[0-9a-fA-F]{4}|x[0-9a-fA-F]{2}|[1-9]\d*|.)"
_SURROGATE_PAIR = r"\\u[dD][89abAB]\w\w\\u[dD][c-fC-F]\w\w"
_TOKEN = re.compile(
    r"(?P<quantifier>[*+?]|\{\d+(?:,\d*)?\})[?+]?"
    r"|\(\?(?P<flags>[a-zA-Z-]+)[:)]"
    r"|\((?:\?(?:<?[=!]|[:>]|<[^>]*>))?"
    rf"|\[(?:\\.|[^\]])*\]|{_SURROGATE_PAIR}|{_ESCAPE}|.",
    re.DOTALL,
)
# ECMA-262's classes, which differ from Python's. Each ends with a range.
_CLASS_ESCAPES = {
    r"\d": "0-9",
    r"\D": r"\x00-/:-\U0010ffff",
    r"\w": "_0-9A-Za-z",
    r"\W": r"\x00-/:-@\[-^`{-\U0010ffff",
    r"\s": r"\p{Zs}\u2028\u2029\ufeff\t-\r",
    r"\S": r"\x00-\x08\x0e-\x1f!-\x9f\xa1-\u167f\u1681-\u1fff\u200b-\u2027\u202a-\u202e"
    r"\u2030-\u205e\u2060-\u2fff\u3001-\ufefe\uff00-\U0010ffff",
}


class PatternTranslator:
    """`expression` matches the text between the quotes of each string that contains a match.

    Without `is_exact` it matches more: lookarounds, word boundaries and backreferences are relaxed,
    and with `relaxes_counts` the counts above `MAX_AMBIGUOUS_COUNT`.
    """

    def __init__(
        self,
        pattern: str,
        add_terminal: Callable[[str], str],
        add_characters: Callable[[CodePointRanges], str],
        relaxes_counts: bool,
    ) -> None:
        """`pattern` must be valid. The functions return a terminal's name."""
        self.is_exact = True
        self._add_terminal = add_terminal
        self._add_characters = add_characters
        self._any_text = add_characters(ALL_CODE_POINTS) + "*"
        self._tokens = _TOKEN.finditer(pattern)
        try:
            alternatives = self._parse_group("")
            if relaxes_counts and relax_ambiguous_counts(alternatives):
                self.is_exact = False
            self.expression = self._format_group(alternatives, True, True)
        except regex.error:  # syntax that only the validator's engine has
            self.expression, self.is_exact = self._any_text, False

    def _parse_group(self, flags: str) -> list[list[PatternItem]]:
        alternatives: list[list[PatternItem]] = [[]]
        for token in self._tokens:
            text, items = token[0], alternatives[-1]
            if text == ")":
                break
            if text == "|":
                alternatives.append([])
            elif re.fullmatch(r"\{(0,)?0\}", token["quantifier"] or ""):  # llguidance refuses it
                del items[-1:]
            elif token["quantifier"] and items:
                items[-1] = PatternItem([[items[-1]]]) if items[-1].quantifier else items[-1]
                items[-1].quantifier = token["quantifier"]
            elif token["flags"] and not set(token["flags"]) <= set("isu"):
                raise regex.error(f"the flags {token['flags']} have no translation")
            elif token["flags"] and text.endswith(")"):
                flags += token["flags"]
            elif text in ("(?=", "(?!", "(?<=", "(?<!"):
                self._parse_group(flags)
                self.is_exact = False
            elif text.startswith("("):
                items.append(PatternItem(self._parse_group(flags + (token["flags"] or ""))))
            elif text in (r"\b", r"\B"):
                self.is_exact = False
            elif re.match(r"\\[1-9k]", text):
                items.append(PatternItem([[self._create_item(ALL_CODE_POINTS, "*")]]))
                self.is_exact = False
            elif text in ("^", "$"):
                items.append(PatternItem(text))
            else:
                items.append(self._create_item(_list_code_points(text, flags)))
        return alternatives

    def _create_item(self, code_points: CodePointRanges, quantifier: str = "") -> PatternItem:
        return PatternItem(self._add_characters(code_points), quantifier, code_points)

    def _format_group(
        self, alternatives: list[list[PatternItem]], is_first: bool, is_last: bool
    ) -> str:
        """Any text may precede a pattern's first item and follow its last, except at an anchor."""
        sequences = []
        for items in alternatives:
            parts = []
            for index, item in enumerate(items or [PatternItem('""')]):
                is_start, is_end = is_first and index == 0, is_last and index >= len(items) - 1
                if isinstance(item.content, list) and not item.quantifier:
                    parts.append(self._format_group(item.content, is_start, is_end))
                    continue
                if isinstance(item.content, list):
                    part = self._format_group(item.content, False, False) + item.quantifier
                elif item.content in ("^", "$"):
                    part = '""'
                    is_anchor = is_start if item.content == "^" else is_end
                    self.is_exact &= is_anchor
                else:
                    part = item.content + item.quantifier
                parts += [self._any_text] * (is_start and item.content != "^") + [part]
                parts += [self._any_text] * (is_end and item.content != "$")
            sequences.append(" ".join(parts))
        return self._add_terminal(" | ".join(sequences))


@lru_cache(1024)
def _list_code_points(atom: str, flags: str) -> CodePointRanges:
    """Return what a literal, an escape or a class matches."""
    if len(atom) == 1 and atom != "." and "i" not in flags:
        return ((ord(atom), ord(atom)),)
    if atom == "[^]" or (atom == "." and "s" in flags):
        return ALL_CODE_POINTS
    if atom == ".":
        atom = r"[^\n\r\u2028\u2029]"
    elif not atom.startswith("["):
        atom = f"[{regex.escape(atom) if len(atom) == 1 else atom}]"
    source = re.sub(rf"{_SURROGATE_PAIR}|{_ESCAPE}", _translate_escape, atom)
    matcher = regex.compile(source + "+", regex.IGNORECASE if "i" in flags else 0)
    return tuple((run.start(), run.end() - 1) for run in matcher.finditer(_create_alphabet()))


def _translate_escape(match: re.Match[str]) -> str:
    escape = match[0]
    if re.fullmatch(_SURROGATE_PAIR, escape):
        return bytes.fromhex(escape[2:6] + escape[8:]).decode("utf-16-be")
    if escape[1:3] in ("u{", "x{"):
        return rf"\U{escape[3:-1]:0>8}"
    if escape[1] == "c":
        return rf"\x{ord(escape[2]) % 32:02x}"
    return _CLASS_ESCAPES.get(escape, escape)


@cache
def _create_alphabet() -> str:
    """Return the text in which each character's index is its code point."""
    code_points = array("I", range(sys.maxunicode + 1))
    return code_points.tobytes().decode(f"utf-32-{sys.byteorder[0]}e", "surrogatepass")
