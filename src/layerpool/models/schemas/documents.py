"""Checks a request's JSON schema against the limits, and rewrites it in draft 2020-12."""

from __future__ import annotations

import copy
import math
import re
from collections.abc import Iterator
from decimal import Decimal
from typing import Any
from urllib.parse import quote, unquote

from layerpool.errors import LayerpoolError
from layerpool.models.schemas.formats import FORMAT_PATTERNS

MAX_SCHEMA_DEPTH = 32
MAX_PATTERN_LENGTH = 1024
MAX_FRACTION_DIGIT_COUNT = 400  # a float has up to 324
MAX_REFERENCE_DEPTH = 600
"""llguidance expands rules recursively; a chain of 1,500 overflows a stack of 8 MiB."""

Schema = dict[str, Any]

_ANNOTATIONS = frozenset(
    {"$comment", "$schema", "default", "deprecated", "description", "example", "examples", "title"}
    | {"contentEncoding", "contentMediaType", "contentSchema", "readOnly", "writeOnly"}
)
_SCHEMA_MAP_KEYWORDS = frozenset(
    {"$defs", "definitions", "dependencies", "dependentSchemas", "patternProperties", "properties"}
)
_SCHEMA_KEYWORDS = _SCHEMA_MAP_KEYWORDS | (
    {"allOf", "anyOf", "oneOf", "not", "if", "then", "else"}
    | {"additionalItems", "contains", "items", "prefixItems", "unevaluatedItems"}
    | {"additionalProperties", "propertyNames", "unevaluatedProperties"}
)

_POSIX_CLASSES = {
    "alnum": "0-9A-Za-z", "alpha": "A-Za-z", "digit": "0-9", "lower": "a-z", "upper": "A-Z",
    "punct": r"!-/:-@\[-`{-~", "space": r" \t-\r", "xdigit": "0-9A-Fa-f",
}  # fmt: skip
# A brace or `]` is a literal unless it is part of an escape, a class or a quantifier.
_BRACE_PATTERN = re.compile(
    r"\\[pPux]\{[^}]*\}|\\.|\[(?:\\.|[^\]\\])*\]|\{(?:\d+,?\d*|,\d+)\}|(?P<literal>[{}\]])"
)
# The validator's `\w` is that of ECMA-262, but its `\b` follows Unicode.
_WORD_BOUNDARIES = {
    r"\b": r"(?:(?<=\w)(?!\w)|(?<!\w)(?=\w))",
    r"\B": r"(?:(?<=\w)(?=\w)|(?<!\w)(?!\w))",
}
_ESCAPE_OR_CLASS_PATTERN = re.compile(r"\\.|\[(?:\\.|[^\]\\])*\]")


class SchemaError(LayerpoolError):
    """A JSON schema exceeds a limit."""


def normalize_schema(document: Schema) -> Schema:
    """Return an equivalent schema without unreferenced annotations. Raises `SchemaError`."""
    normalized: Schema = _copy_value(document, depth=1)
    paths = list(_resolve_pointers(normalized))
    referenced_ids = {id(value) for path in paths for value in path}
    roots = [normalized, *(path[-1] for path in paths)]
    for schema in iterate_subschemas(roots):  # a constant can be the target of a `$ref`
        schema.update(
            {key: copy.deepcopy(schema[key]) for key in schema.keys() & {"const", "enum"}}
        )
    _redirect_additional_items(normalized)
    for schema in iterate_subschemas(roots):
        _normalize_keywords(schema, referenced_ids)
    reference_depths: dict[str, int] = {}
    for value, depth in _iterate_objects(normalized, depth=1):
        if isinstance(target := value.get("$ref"), str):
            reference_depths[target] = max(reference_depths.get(target, 0), depth)
    if (reference_depth := sum(reference_depths.values())) > MAX_REFERENCE_DEPTH:
        raise SchemaError(
            f"the nesting levels of the schema's distinct $ref values add up to {reference_depth}; "
            f"the limit is {MAX_REFERENCE_DEPTH}"
        )
    return normalized


def list_subschemas(document: Schema) -> list[Schema]:
    """Include those that only a `$ref` identifies as schemas."""
    return list(iterate_subschemas([document, *(path[-1] for path in _resolve_pointers(document))]))


def restore_word_boundaries(document: Schema) -> Schema:
    """Return a copy of the normalized `document` with word boundaries for their lookarounds."""

    def restore_pattern(pattern: str) -> str:
        for boundary, lookarounds in _WORD_BOUNDARIES.items():
            pattern = pattern.replace(lookarounds, f"(?:{boundary})")
        return pattern

    restored = copy.deepcopy(document)
    for schema in list_subschemas(restored):
        if isinstance(pattern := schema.get("pattern"), str):
            schema["pattern"] = restore_pattern(pattern)
        if isinstance(members := schema.get("patternProperties"), dict):
            schema["patternProperties"] = {restore_pattern(k): v for k, v in members.items()}
    return restored


def iterate_subschemas(roots: list[Schema]) -> Iterator[Schema]:
    """Yield each schema object once, before its subschemas. The caller may modify it."""
    pending: list[Any] = roots[::-1]
    visited_ids = set()
    while pending:
        schema = pending.pop()
        if isinstance(schema, list):
            pending += schema
        elif isinstance(schema, dict) and id(schema) not in visited_ids:
            visited_ids.add(id(schema))
            yield schema
            for keyword, value in schema.items():
                if keyword in _SCHEMA_MAP_KEYWORDS and isinstance(value, dict):
                    pending += value.values()
                elif keyword in _SCHEMA_KEYWORDS:
                    pending.append(value)


def _copy_value(value: Any, depth: int) -> Any:
    if depth > MAX_SCHEMA_DEPTH:
        raise SchemaError(f"the schema has more than {MAX_SCHEMA_DEPTH} levels of nesting")
    if isinstance(value, list):
        return [_copy_value(item, depth + 1) for item in value]
    if isinstance(value, dict):
        return {key: _copy_value(item, depth + 1) for key, item in value.items()}
    if isinstance(value, float) and 2**53 < abs(value) < math.inf:
        return int(Decimal(repr(value)))  # the request has 1e23, not 99999999999999991611392
    if isinstance(value, Decimal) and int(value.as_tuple().exponent) < -MAX_FRACTION_DIGIT_COUNT:
        raise SchemaError(f"a number has more than {MAX_FRACTION_DIGIT_COUNT} fractional digits")
    return value


def _iterate_objects(value: Any, depth: int) -> Iterator[tuple[Schema, int]]:
    if isinstance(value, dict):
        yield value, depth
        value = list(value.values())
    if isinstance(value, list):
        for item in value:
            yield from _iterate_objects(item, depth + 1)


def _resolve_pointers(document: Schema) -> Iterator[list[Any]]:
    """Yield the values from `document` to each target of `$ref`.

    A target can be under any keyword, as in OpenAPI's `components`.
    """
    for value, _ in _iterate_objects(document, depth=1):
        if isinstance(pointer := value.get("$ref"), str) and pointer.startswith("#/"):
            path: list[Any] = [document]
            for part in unquote(pointer).split("/")[1:]:
                path.append(_get_member(path[-1], _decode_key(part)))
            if isinstance(path[-1], dict):
                yield path


def _redirect_additional_items(document: Schema) -> None:
    """Make each `$ref` follow the renaming of a tuple's `additionalItems` to `items`."""
    for value, _ in _iterate_objects(document, depth=1):
        if isinstance(pointer := value.get("$ref"), str) and pointer.startswith("#/"):
            parent, parts = document, pointer.split("/")
            for index, part in enumerate(parts[1:], 1):
                if part == "additionalItems" and isinstance(_get_member(parent, "items"), list):
                    parts[index] = "items"
                parent = _get_member(parent, _decode_key(unquote(part)))
            value["$ref"] = "/".join(parts)


def _decode_key(part: str) -> str:
    return part.replace("~1", "/").replace("~0", "~")


def _get_member(value: Any, key: str) -> Any:
    if isinstance(value, list) and re.fullmatch("[0-9]{1,9}", key) and int(key) < len(value):
        return value[int(key)]
    return value.get(key) if isinstance(value, dict) else None


def _normalize_keywords(schema: Schema, referenced_ids: set[int]) -> None:
    for keyword, value in list(schema.items()):
        is_unknown_format = keyword == "format" and str(value) not in FORMAT_PATTERNS
        is_unset = value is None and keyword != "const"
        is_unused = keyword in _ANNOTATIONS and id(value) not in referenced_ids
        if is_unused or is_unknown_format or is_unset:
            del schema[keyword]
    if isinstance(schema.get("pattern"), str):
        schema["pattern"] = _normalize_pattern(schema["pattern"])
    if isinstance(patterns := schema.get("patternProperties"), dict):
        schema["patternProperties"] = {_normalize_pattern(k): v for k, v in patterns.items()}

    # The remaining forms are those of drafts 3 to 7.
    if isinstance(schema.get("required"), bool):
        del schema["required"]
    for keyword in ("required", "type"):
        if isinstance(names := schema.get(keyword), list) and all(
            isinstance(n, str) for n in names
        ):
            schema[keyword] = list(dict.fromkeys(names))
    for bound, exclusive in (("minimum", "exclusiveMinimum"), ("maximum", "exclusiveMaximum")):
        if isinstance(schema.get(exclusive), bool) and schema.pop(exclusive) and bound in schema:
            schema[exclusive] = schema.pop(bound)
    if isinstance(schema.get("items"), list):
        prefix_items = schema.pop("items")
        if prefix_items:
            schema["prefixItems"] = prefix_items
        schema["items"] = schema.pop("additionalItems", True)
    if isinstance(target := schema.get("$ref"), str):
        schema["$ref"] = re.sub(r"/items(?=/\d+(/|$))", "/prefixItems", target)
    if isinstance(identifier := schema.get("$id"), str) and re.match("#.", identifier):
        del schema["$id"]
        if re.fullmatch(r"#[A-Za-z_][-\w.]*", identifier, re.ASCII):
            schema["$anchor"] = identifier[1:]

    # Generators write type names such as `Page<Item>` without percent-encoding.
    for keyword in ("$ref", "$id"):
        if isinstance(uri := schema.get(keyword), str):
            schema[keyword] = quote(uri, safe="%/:?#@!$&'()*+,;=")


def _normalize_pattern(pattern: str) -> str:
    """Rewrite the syntax that other dialects accept, and ECMA-262's Unicode mode does not."""
    if len(pattern) > MAX_PATTERN_LENGTH:
        raise SchemaError(f"a pattern has more than {MAX_PATTERN_LENGTH} characters")

    def rewrite_escape(match: re.Match[str]) -> str:
        escape = match[0]
        if len(escape) == 3:  # a hyphen after a class, as in [\w-.], is no range
            return escape[:2] + r"\x2d"
        if escape[1] in "!\"#%&',-:;<=>@_`~ ":
            return rf"\x{ord(escape[1]):02x}"
        return {r"\A": "^", r"\Z": "$", r"\z": "$"}.get(escape, escape)

    def rewrite_brace(match: re.Match[str]) -> str:
        if match["literal"]:
            return "\\" + match[0]
        return "{0" + match[0][1:] if match[0].startswith("{,") else match[0]

    for name, characters in _POSIX_CLASSES.items():
        pattern = pattern.replace(f"[:{name}:]", characters)
    pattern = _BRACE_PATTERN.sub(rewrite_brace, pattern)
    pattern = _ESCAPE_OR_CLASS_PATTERN.sub(lambda m: _WORD_BOUNDARIES.get(m[0], m[0]), pattern)
    return re.sub(r"\\[dswDSW]-|\\.", rewrite_escape, pattern).replace("(?P<", "(?<")
