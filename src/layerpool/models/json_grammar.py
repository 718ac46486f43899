"""The rules of a grammar that match the JSON texts of a schema's instances."""

from __future__ import annotations

import json
from dataclasses import dataclass
from typing import Any

from layerpool.errors import LayerpoolError
from layerpool.models.interface import JsonObject

MAX_SCHEMA_BYTES = 65_536  # of all schemas in one request, without their annotations
MAX_SCHEMA_DEPTH = 32
MAX_PATTERN_LENGTH = 1024
MAX_REFERENCE_DEPTH = 600
"""llguidance expands references recursively; a chain of 1,500 overflows a stack of 8 MiB."""

# Forcing a tokenization costs time in proportion to the forced text, without a limit.
_GRAMMAR_OPTIONS = '%llguidance {"no_forcing": true}\n'
# Free whitespace would let a model emit nothing else until `max_tokens`.
_COMPILE_OPTIONS = {"whitespace_flexible": False, "item_separator": ", ", "key_separator": ": "}
_ENFORCED_FORMATS = frozenset(
    {"date", "date-time", "duration", "email", "hostname", "ipv4", "ipv6", "time", "uri", "uuid"}
)
_LITERAL_KEYWORDS = ("const", "enum")


class SchemaError(LayerpoolError):
    """A JSON schema exceeds a limit."""


@dataclass(frozen=True)
class OutputSchema:
    schema: JsonObject
    tool_name: str | None = None  # None for a response format
    is_strict: bool = True


class GrammarBuilder:
    """Joins the caller's Lark rules with those of schemas, named `json_*` and `JSON_*`."""

    def __init__(self) -> None:
        self._rules: dict[str, str] = {}
        self._rule_names: dict[str | None, str] = {}

    def add_schema(self, schema: OutputSchema) -> str:
        """Return the name of a rule for one JSON value, without whitespace before or after it."""
        if (name := self._rule_names.get(schema.tool_name)) is None:
            name = self._rule_names[schema.tool_name] = f"json_{len(self._rules)}"
            self._rules[name] = _format_schema(schema.schema)
        return name

    def format_grammar(self, rules: dict[str, str]) -> str:
        """`rules` maps a name to its expression, and includes `start`."""
        grammar = "\n".join(f"{name}: {body}" for name, body in (rules | self._rules).items())
        if (size_bytes := len(grammar.encode())) > MAX_SCHEMA_BYTES:
            raise SchemaError(
                f"the schemas have {size_bytes} bytes; the limit is {MAX_SCHEMA_BYTES}"
            )
        return _GRAMMAR_OPTIONS + grammar


def _is_annotation(keyword: str, value: Any) -> bool:
    """JSON Schema treats an unknown format as an annotation, where llguidance would refuse it."""
    if not isinstance(value, str):
        return False  # such as a property that has a keyword's name
    is_unknown_format = keyword == "format" and value not in _ENFORCED_FORMATS
    return is_unknown_format or keyword in ("title", "description")


def _format_schema(schema: JsonObject) -> str:
    reference_depths: dict[str, int] = {}

    def strip_annotations(value: Any, depth: int, is_literal: bool) -> Any:
        if depth > MAX_SCHEMA_DEPTH:
            raise SchemaError(f"the schema has more than {MAX_SCHEMA_DEPTH} levels of nesting")
        if isinstance(value, list):
            return [strip_annotations(item, depth + 1, is_literal) for item in value]
        if not isinstance(value, dict):
            return value
        if isinstance(target := value.get("$ref"), str):
            reference_depths[target] = max(reference_depths.get(target, 0), depth)
        patterns = [value.get("pattern")]
        if isinstance(pattern_properties := value.get("patternProperties"), dict):
            patterns += pattern_properties
        if any(isinstance(item, str) and len(item) > MAX_PATTERN_LENGTH for item in patterns):
            raise SchemaError(f"a pattern has more than {MAX_PATTERN_LENGTH} characters")
        return {
            key: strip_annotations(item, depth + 1, is_literal or key in _LITERAL_KEYWORDS)
            for key, item in value.items()
            if is_literal or not _is_annotation(key, item)
        }

    stripped = strip_annotations(schema, 1, is_literal=False) | {"x-guidance": _COMPILE_OPTIONS}
    if (reference_depth := sum(reference_depths.values())) > MAX_REFERENCE_DEPTH:
        raise SchemaError(
            f"the nesting levels of the schema's distinct $ref values add up to {reference_depth}; "
            f"the limit is {MAX_REFERENCE_DEPTH}"
        )
    return "%json " + json.dumps(stripped, ensure_ascii=False, separators=(",", ":"))
