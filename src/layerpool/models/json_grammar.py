"""Embeds JSON schemas in a request's grammar, and expands them into rules for llguidance.

A request stores the schemas, which are far shorter than their rules. `expand_grammar` leaves any
other line unchanged, such as one with llguidance's `%json`.
"""

from __future__ import annotations

import re
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import llguidance

from layerpool.models.exact_json import decode_exact_json, encode_exact_json
from layerpool.models.schemas.containers import PUNCTUATION
from layerpool.models.schemas.documents import Schema, SchemaError, normalize_schema
from layerpool.models.schemas.rules import SchemaTranslator
from layerpool.models.schemas.terminals import Definitions
from layerpool.models.schemas.validation import InvalidSchemaError, create_validator

MAX_SCHEMA_BYTES = 65_536  # of all schemas in one request, without their annotations
# Rules that allow other tokens need a new version, as stored requests must keep theirs.
SCHEMA_VERSION = 2

MASK_LEXER_FUEL = 20_000_000  # about 1 s of CPU time
MAX_MASK_STATE_COUNT = 250_000  # lexer states, of about 500 bytes each
MAX_ROW_ITEM_COUNT = 10_000  # an object's keys, in any order, take one item each

# Forcing a tokenization costs time in proportion to the forced text, without a limit.
_GRAMMAR_OPTIONS = '%llguidance {"no_forcing": true}'
_SCHEMA_LINE_PATTERN = re.compile(r"^(?P<name>\w+): %schema_v(?P<version>[12]) ", re.MULTILINE)
_KEYWORDS_DIRECTIVE = ": %keywords_v1 "  # followed by the name of a schema's rule


@dataclass(frozen=True)
class OutputSchema:
    schema: Schema
    tool_name: str | None = None  # None for a response format


class GrammarBuilder:
    """Joins the caller's Lark rules with those of schemas, named `json_*` and `JSON_*`."""

    def __init__(self) -> None:
        self._lines: list[str] = []
        self._rule_names: dict[str | None, str] = {}
        self._keyword_lines: dict[str, str] = {}  # by rule name

    def add_schema(self, schema: OutputSchema) -> str:
        """Return the name of a rule for one JSON value. Raises `SchemaError`.

        The rule of a response format includes whitespace before and after the value.
        """
        if (name := self._rule_names.get(schema.tool_name)) is None:
            name = self._rule_names[schema.tool_name] = f"json_{len(self._lines)}"
            try:
                fields = [schema.tool_name, normalize_schema(schema.schema)]
            except SchemaError as error:
                raise SchemaError(name_tool(schema.tool_name, str(error))) from None
            text = encode_exact_json(fields).decode()
            self._lines.append(f"{name}: %schema_v{SCHEMA_VERSION} {text}")
        return name

    def add_keywords(self, schema: OutputSchema) -> str:
        """Return the name of a rule for a Python call's keyword arguments and its parenthesis."""
        schema_name = self.add_schema(schema)
        name = f"{schema_name}_keywords"
        self._keyword_lines[name] = name + _KEYWORDS_DIRECTIVE + schema_name
        return name

    def format_grammar(self, rules: dict[str, str]) -> str:
        """Return the grammar's text.

        `rules` maps a name to its expression, and includes `start`.
        """
        if (size_bytes := sum(len(line.encode()) for line in self._lines)) > MAX_SCHEMA_BYTES:
            raise SchemaError(
                f"the schemas have {size_bytes} bytes; the limit is {MAX_SCHEMA_BYTES}"
            )
        lines = [f"{name}: {expression}" for name, expression in rules.items()]
        return "\n".join([_GRAMMAR_OPTIONS, *lines, *self._lines, *self._keyword_lines.values()])


class ValueValidator(NamedTuple):
    tool_name: str | None
    schema_text: str
    is_keywords: bool = False  # the text needs `convert_keywords`


class ExpandedGrammar(NamedTuple):
    source: str  # in llguidance's Lark syntax
    validators: dict[str, ValueValidator]  # by the name of the capture that has the value's text
    version: int  # of the schemas' directive; 0 for `%json`


def expand_grammar(grammar: str) -> ExpandedGrammar:
    """Replace the schemas in `grammar` by their rules. May raise `InvalidSchemaError`."""
    first_schema = _SCHEMA_LINE_PATTERN.search(grammar)
    version = int(first_schema["version"]) if first_schema else 0
    definitions = Definitions(version)
    validators: dict[str, ValueValidator] = {}
    python_definitions = Definitions(version, is_python=True)
    schemas: dict[str, Schema] = {}  # by rule name
    lines = []
    for line in grammar.split("\n"):
        name, directive, schema_name = line.partition(_KEYWORDS_DIRECTIVE)
        if directive and name.isidentifier():
            validators[name] = validators[f"{schema_name}_value"]._replace(is_keywords=True)
            expression = SchemaTranslator(
                python_definitions, schemas[schema_name]
            ).add_keyword_rules()
            lines.append(f"{name}[capture]: {expression}")
            continue
        if (embedded := _parse_schema_line(line)) is None:
            lines.append(line)
            continue
        name, schema = embedded
        schemas[name], capture_name = schema.schema, f"{name}_value"
        try:
            create_validator(schema.schema)  # checks it against the meta-schema
            expression = SchemaTranslator(definitions, schema.schema).add_rules()
        except InvalidSchemaError as error:
            raise InvalidSchemaError(name_tool(schema.tool_name, str(error))) from None
        schema_text = encode_exact_json(schema.schema).decode()
        validators[capture_name] = ValueValidator(schema.tool_name, schema_text)
        padding = "JSON_PADDING?" if schema.tool_name is None else ""
        lines.append(f"{name}: {padding} {capture_name} {padding}")
        lines.append(f"{capture_name}[capture]: {expression}")
    if validators:
        lines += PUNCTUATION + definitions.lines + python_definitions.lines
    return ExpandedGrammar("\n".join(lines), validators, version)


def create_library_matcher(
    tokenizer: llguidance.LLTokenizer, source: str, token_ids: Sequence[int] = ()
) -> llguidance.LLMatcher:
    """Return the state after `token_ids`. The limits grow by what those tokens can need."""
    limits = llguidance.LLParserLimits(
        max_items_in_row=MAX_ROW_ITEM_COUNT,
        initial_lexer_fuel=MASK_LEXER_FUEL * (1 + len(token_ids)),
        step_lexer_fuel=MASK_LEXER_FUEL,
        max_lexer_states=MAX_MASK_STATE_COUNT + len(tokenizer.decode_bytes(list(token_ids))),
        verbose_errors=False,
    )
    matcher = llguidance.LLMatcher(tokenizer, source, log_level=0, limits=limits)
    if token_ids:
        matcher.consume_tokens(list(token_ids))
    return matcher


def split_grammar(grammar: str) -> Iterator[tuple[str | None, str]]:
    """Yield each schema's tool name, and a grammar of that schema alone."""
    for line in grammar.split("\n"):
        if (embedded := _parse_schema_line(line)) is not None:
            name, schema = embedded
            yield schema.tool_name, f"{_GRAMMAR_OPTIONS}\nstart: {name}\n{line}"


def name_tool(tool_name: str | None, problem: str) -> str:
    return problem if tool_name is None else f"function {tool_name!r}: {problem}"


def _parse_schema_line(line: str) -> tuple[str, OutputSchema] | None:
    if (match := _SCHEMA_LINE_PATTERN.match(line)) is None:
        return None
    tool_name, schema = decode_exact_json(line[match.end() :])
    return match["name"], OutputSchema(schema, tool_name)
