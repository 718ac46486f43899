"""Collects the rules and terminals of a grammar, and writes the terminals of JSON strings."""

from __future__ import annotations

import json
from collections.abc import Callable, Iterable
from functools import partial

from jsonschema_rs import canonical

from layerpool.models.schemas.characters import (
    ALL_CODE_POINTS,
    CodePointRanges,
    format_character_regex,
)
from layerpool.models.schemas.formats import FORMAT_PATTERNS, RARE_FORMAT_PATTERNS
from layerpool.models.schemas.patterns import PatternTranslator
from layerpool.models.schemas.python_syntax import PYTHON_CONSTANTS

MAX_REPEAT_COUNT = 2**31 - 1  # llguidance's limit, and far above any context length

_CharacterAdder = Callable[[CodePointRanges], str]  # returns the terminal for one character


def format_repeat(min_count: int, max_count: int | None) -> str:
    is_unlimited = max_count is None or max_count >= MAX_REPEAT_COUNT
    return f"{{{min(min_count, MAX_REPEAT_COUNT - 1)},{'' if is_unlimited else max_count}}}"


class Definitions:
    """Equal terminals share a name. With `is_python`, Python's literals match too."""

    def __init__(self, version: int, is_python: bool = False) -> None:
        self.version = version  # see `SCHEMA_VERSION`
        self.lines: list[str] = []
        self._is_python = is_python
        self._prefix = "python" if is_python else "json"
        self._rule_count = 0
        self._format_terminals: dict[str, str] = {}
        self._terminal_names: dict[str, str] = {}

    def create_rule_name(self) -> str:
        self._rule_count += 1
        return f"{self._prefix}_rule_{self._rule_count}"

    def add_rule(self, expression: str) -> str:
        name = self.create_rule_name()
        self.lines.append(f"{name}: {expression}")
        return name

    def add_terminal(self, expression: str) -> str:
        if (name := self._terminal_names.get(expression)) is None:
            name = f"{self._prefix.upper()}_T{len(self._terminal_names)}"
            self._terminal_names[expression] = name
            self.lines.append(f"{name}: {expression}")
        return name

    def format_constant(self, value: bool | None) -> str:
        name = json.dumps(value)
        return f'"{name}" | "{PYTHON_CONSTANTS[name]}"' if self._is_python else f'"{name}"'

    def add_literals(self, texts: Iterable[str]) -> str:
        """Match each spelling of each of `texts`, which must not be empty."""
        texts = list(texts)
        return self._add_quoted(
            lambda add: (" ".join(add(((ord(c), ord(c)),)) for c in text) for text in texts)
        )

    def add_any_string(self, min_length: int = 0, max_length: int | None = None) -> str:
        if max_length == 0:
            return self.add_literals([""])
        repeat = format_repeat(min_length, max_length)
        return self._add_quoted(lambda add: [add(ALL_CODE_POINTS) + repeat])

    def add_pattern(self, pattern: str) -> tuple[str, bool]:
        """Return the terminal, and whether it matches only the strings that `pattern` does."""
        translators = []
        relaxes_counts = self.version > 1 and pattern not in FORMAT_PATTERNS.values()

        def translate_pattern(add_characters: _CharacterAdder) -> list[str]:
            translators.append(
                PatternTranslator(pattern, self.add_terminal, add_characters, relaxes_counts)
            )
            return [translators[-1].expression]

        return self._add_quoted(translate_pattern), translators[0].is_exact

    def _add_quoted(self, format_contents: Callable[[_CharacterAdder], Iterable[str]]) -> str:
        """Match each of the contents between each kind of quotes."""
        forms = (
            f"{json.dumps(quote)} {content} {json.dumps(quote)}"
            for quote in ("\"'" if self._is_python else '"')
            for content in format_contents(partial(self._add_characters, quote))
        )
        return self.add_terminal(" | ".join(forms))

    def _add_characters(self, quote: str, ranges: CodePointRanges) -> str:
        return self.add_terminal(format_character_regex(ranges, quote, self._is_python))

    def format_pattern_exclusions(self, patterns: Iterable[str]) -> list[str]:
        """The complement of a relaxed pattern would exclude valid strings."""
        return [f"~{name}" for name, is_exact in map(self.add_pattern, patterns) if is_exact]

    def _add_format(self, name: str) -> str:
        terminal = self.add_pattern(FORMAT_PATTERNS.get(name, ""))[0]
        if self.version == 1 or name not in RARE_FORMAT_PATTERNS:
            return terminal
        if name not in self._format_terminals:
            parts = (self.add_pattern(pattern)[0] for pattern in RARE_FORMAT_PATTERNS[name])
            self._format_terminals[name] = self.add_terminal(f"{terminal} | {' & '.join(parts)}")
        return self._format_terminals[name]

    def add_string(self, view: canonical.StringView) -> str:
        parts = [self.add_pattern(pattern)[0] for pattern in view.patterns]
        parts += map(self._add_format, view.formats)
        if not parts or view.min_length or view.max_length is not None:
            parts.append(self.add_any_string(view.min_length or 0, view.max_length))
        parts += self.format_pattern_exclusions(view.excluded_patterns)
        if view.excluded:
            parts.append("~" + self.add_literals(view.excluded))
        return parts[0] if len(parts) == 1 else self.add_terminal(" & ".join(parts))
