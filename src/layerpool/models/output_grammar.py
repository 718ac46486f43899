"""The grammar of an answer, from a request's response format and tools."""

from __future__ import annotations

import json
from dataclasses import dataclass
from typing import Any

from layerpool.errors import LayerpoolError
from layerpool.models.interface import JsonObject, Tokenizer
from layerpool.models.tool_formats import TOOL_CALL_FORMATS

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
class ToolRules:
    schemas: dict[str, JsonObject]  # of the arguments, by the name of each callable tool
    is_required: bool
    allows_parallel_calls: bool


def build_grammar(
    tokenizer: Tokenizer, answer_schema: JsonObject | None, tools: ToolRules | None
) -> str:
    """Requires `answer_schema`, `tools` or both. Raises `SchemaError`."""
    rules = {}
    if answer_schema is not None and not (tools and tools.is_required):
        # The optional space admits the first token of a SentencePiece vocabulary.
        rules["answer"] = f'" "? {_format_schema(answer_schema)}'
    if tools is None:
        rules["start"] = "answer"
    else:
        rules |= _build_tool_rules(tokenizer, tools, has_answer_rule=bool(rules))
    grammar = "\n".join(f"{name}: {expression}" for name, expression in rules.items())
    if (size_bytes := len(grammar.encode())) > MAX_SCHEMA_BYTES:
        raise SchemaError(f"the schemas have {size_bytes} bytes; the limit is {MAX_SCHEMA_BYTES}")
    return _GRAMMAR_OPTIONS + grammar


def _build_tool_rules(
    tokenizer: Tokenizer, tools: ToolRules, has_answer_rule: bool
) -> dict[str, str]:
    call_format = TOOL_CALL_FORMATS[tokenizer.tool_format]

    def format_literal(text: str) -> str:
        """A special token in `text` has no bytes, and is named by its id."""
        for content, token_id in tokenizer.special_token_ids.items():
            if content in text:
                parts = [format_literal(part) for part in text.split(content)]
                return f" <[{token_id}]> ".join(parts)
        return json.dumps(text) if text else ""

    calls = [
        f"{format_literal(name + call_format.arguments_prefix)} {_format_schema(schema)}"
        for name, schema in tools.schemas.items()
    ]
    more_calls = ""
    if tools.allows_parallel_calls and call_format.separator is not None:
        more_calls = f"({format_literal(call_format.separator)} call)*"
    opening, ending = format_literal(call_format.opening), format_literal(call_format.ending)
    rules = {"call": " | ".join(calls), "calls": f"{opening} call {more_calls} {ending}"}
    trigger = format_literal(call_format.trigger)
    if tools.is_required:
        return rules | {"start": f"{trigger} calls"}
    if has_answer_rule:
        return rules | {"start": f"answer | {trigger} calls"}
    rules["TEXT"] = "/(?s:.*)/"
    if not call_format.is_trigger_reserved:  # text becomes a call only with a tool's name
        rules, alternatives = {"TEXT": rules["TEXT"]}, ["TEXT"]
        for index, (name, schema) in enumerate(tools.schemas.items()):
            head = call_format.trigger + call_format.opening + name + call_format.arguments_prefix
            rules[f"preamble_{index}[lazy]"] = f"TEXT {format_literal(head)}"
            alternatives.append(f"preamble_{index} {_format_schema(schema)} {ending}")
        return rules | {"start": " | ".join(alternatives)}
    if call_format.trigger in tokenizer.special_token_ids:
        return rules | {"start": f"TEXT ({trigger} calls)?"}
    return rules | {"start": "TEXT | preamble calls", "preamble[lazy]": f"TEXT {trigger}"}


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
