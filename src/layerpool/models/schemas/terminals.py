"""Collects the rules and terminals of a grammar, and writes the terminals of JSON strings."""

from __future__ import annotations

from collections.abc import Iterable

from jsonschema_rs import canonical

from layerpool.models.schemas.characters import (
    ALL_CODE_POINTS,
    CodePointRanges,
    format_character_regex,
)
from layerpool.models.schemas.formats import FORMAT_PATTERNS
from layerpool.models.schemas.patterns import PatternTranslator

MAX_REPEAT_COUNT = 2**31 - 1  # llguidance's limit, and far above any context length

_QUOTE = r'"\""'


def format_repeat(min_count: int, max_count: int | None) -> str:
    is_unlimited = max_count is None or max_count >= MAX_REPEAT_COUNT
    return f"{{{min(min_count, MAX_REPEAT_COUNT - 1)},{'' if is_unlimited else max_count}}}"


class Definitions:
    """Equal terminals share a name."""

    def __init__(self) -> None:
        self.lines: list[str] = []
        self._rule_count = 0
        self._terminal_names: dict[str, str] = {}

    def create_rule_name(self) -> str:
        self._rule_count += 1
        return f"json_rule_{self._rule_count}"

    def add_rule(self, expression: str) -> str:
        name = self.create_rule_name()
        self.lines.append(f"{name}: {expression}")
        return name

    def add_terminal(self, expression: str) -> str:
        if (name := self._terminal_names.get(expression)) is None:
            name = self._terminal_names[expression] = f"JSON_T{len(self._terminal_names)}"
            self.lines.append(f"{name}: {expression}")
        return name

    def add_characters(self, ranges: CodePointRanges) -> str:
        return self.add_terminal(format_character_regex(ranges))

    def add_literals(self, texts: Iterable[str]) -> str:
        """Match each spelling of each of `texts`, which must not be empty."""
        forms = (
            " ".join([_QUOTE, *(self.add_characters(((ord(c), ord(c)),)) for c in text), _QUOTE])
            for text in texts
        )
        return self.add_terminal(" | ".join(forms))

    def add_any_string(self, min_length: int = 0, max_length: int | None = None) -> str:
        if max_length == 0:
            return self.add_literals([""])
        characters = self.add_characters(ALL_CODE_POINTS) + format_repeat(min_length, max_length)
        return self.add_terminal(f"{_QUOTE} {characters} {_QUOTE}")

    def add_pattern(self, pattern: str) -> tuple[str, bool]:
        """Return the terminal, and whether it matches only the strings that `pattern` does."""
        translator = PatternTranslator(pattern, self.add_terminal)
        return self.add_terminal(f"{_QUOTE} {translator.expression} {_QUOTE}"), translator.is_exact

    def format_pattern_exclusions(self, patterns: Iterable[str]) -> list[str]:
        """The complement of a relaxed pattern would exclude valid strings."""
        return [f"~{name}" for name, is_exact in map(self.add_pattern, patterns) if is_exact]

    def add_string(self, view: canonical.StringView) -> str:
        patterns = [*view.patterns, *(FORMAT_PATTERNS.get(name, "") for name in view.formats)]
        parts = [self.add_pattern(pattern)[0] for pattern in patterns]
        if not parts or view.min_length or view.max_length is not None:
            parts.append(self.add_any_string(view.min_length or 0, view.max_length))
        parts += self.format_pattern_exclusions(view.excluded_patterns)
        if view.excluded:
            parts.append("~" + self.add_literals(view.excluded))
        return parts[0] if len(parts) == 1 else self.add_terminal(" & ".join(parts))
