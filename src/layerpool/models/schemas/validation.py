"""Creates validators, and reduces schemas to a canonical form, with jsonschema-rs."""

from __future__ import annotations

import contextlib
import copy
import json
import re
from collections import Counter
from collections.abc import Callable, Iterator, Sized
from functools import partial
from typing import Any

import jsonschema_rs
from jsonschema_rs import CanonicalSchema, canonical

from layerpool.errors import LayerpoolError
from layerpool.models.schemas.documents import (
    Schema,
    iterate_subschemas,
    list_subschemas,
    restore_word_boundaries,
)

MAX_CONDITION_COUNT = 4  # each can double the branches of the canonical form
MAX_BACKTRACK_COUNT = 20_000_000  # of one match

# `offline` keeps a `$ref` from opening a file or a URL.
_OPTIONS: dict[str, Any] = {"validate_formats": True, "offline": True}
_RESERVED_LABEL_PATTERN = re.compile(r"(?<![^.@])[0-9A-Za-z][-0-9A-Za-z]--[-0-9A-Za-z]*(?!.*@)")
# A schema without these keywords accepts at least the same values.
_CONDITIONAL_KEYWORDS = (
    *("not", "if", "then", "else", "contains", "dependencies", "dependentRequired"),
    *("dependentSchemas", "unevaluatedItems", "unevaluatedProperties", "$dynamicRef"),
)


class InvalidSchemaError(LayerpoolError):
    """A schema is malformed, or has no instance."""


class _PatternKeyword:
    """Gives one `pattern` its own validator, because a validator has one regex engine."""

    def __init__(self, parent_schema: Any, value: Any, schema_path: list[str | int]) -> None:
        self._validator = create_validator({"pattern": value})

    def validate(self, instance: Any) -> None:
        try:
            if isinstance(instance, str):
                self._validator.validate(json.dumps(instance))
        except jsonschema_rs.ValidationError as error:
            raise ValueError(error.message) from None


def _check_labels(validator: jsonschema_rs.Validator, text: str) -> bool:
    """jsonschema-rs allows `--` after a label's second character only in a lowercase `xn--`."""
    return validator.is_valid(_RESERVED_LABEL_PATTERN.sub(_rewrite_label, text))


def _rewrite_label(match: re.Match[str]) -> str:
    """Return a label that jsonschema-rs accepts exactly if the matched one is valid."""
    label = match[0].lower()
    if not label.startswith("xn--"):
        return f"{label[:2]}a{label[3:]}"
    with contextlib.suppress(UnicodeError):
        if label[4:].encode().decode("punycode")[2:4] == "--":  # RFC 5891, section 4.2.3.1
            return "-"
    return label


_FORMAT_VALIDATORS = {
    name: jsonschema_rs.validator_for({"format": name}, **_OPTIONS)
    for name in ("email", "hostname")
}
_FORMAT_CHECKS: dict[str, Callable[..., bool]] = {
    name: partial(_check_labels, validator) for name, validator in _FORMAT_VALIDATORS.items()
}


def create_validator(schema: Any) -> jsonschema_rs.JsonTextValidator:
    options: dict[str, Any] = _OPTIONS | {"formats": _FORMAT_CHECKS}
    # Only the linear-time engine has ECMA-262's word boundaries, but it has no lookarounds.
    if (restored := restore_word_boundaries(schema)) != schema:
        with contextlib.suppress(ValueError, jsonschema_rs.ReferencingError):
            return jsonschema_rs.JsonTextValidator(
                restored, pattern_options=jsonschema_rs.RegexOptions(), **options
            )
    options["pattern_options"] = jsonschema_rs.FancyRegexOptions(
        backtrack_limit=MAX_BACKTRACK_COUNT
    )
    try:
        validator = jsonschema_rs.JsonTextValidator(schema, **options)
    except (ValueError, jsonschema_rs.ReferencingError) as error:
        raise InvalidSchemaError(_describe_error(error)) from None
    if restored == schema or schema.keys() == {"pattern"}:
        return validator
    return jsonschema_rs.JsonTextValidator(schema, keywords={"pattern": _PatternKeyword}, **options)


def check_unique_keys(text: str) -> None:
    """Raise `ValueError` if an object of the JSON `text` repeats a key."""
    json.loads(text, object_pairs_hook=_check_keys, parse_int=str, parse_float=str)


def format_location(error: jsonschema_rs.ValidationError) -> str:
    return f"at #{''.join(f'/{part}' for part in error.instance_path)}"


def canonicalize_schema(schema: Schema, version: int) -> CanonicalSchema:
    """Return a form that accepts each instance of `schema`, and for most schemas no other value.

    `version` is the grammar's; see `SCHEMA_VERSION`.
    """
    if version > 1:
        schema = _exempt_valid_constants(schema)
    try:
        is_tractable = _count_conditions(schema) <= MAX_CONDITION_COUNT
        result = jsonschema_rs.canonicalize(
            schema if is_tractable else _remove_conditions(schema), **_OPTIONS
        )
        for is_last_attempt in (False, True):
            if isinstance(result.view(), canonical.RawView):
                relaxed = _remove_conditions(schema, is_last_attempt)
                result = jsonschema_rs.canonicalize(relaxed, **_OPTIONS)
    except ValueError as error:
        raise InvalidSchemaError(_describe_error(error)) from None
    if isinstance(view := result.view(), canonical.RawView):
        raise InvalidSchemaError(
            f"the keywords at #{view.pointer or ''} are too complex to combine"
        )
    if result.satisfiability() == canonical.Satisfiability.NO:
        pointers = canonical.find_unsatisfiable(schema, **_OPTIONS)
        raise InvalidSchemaError(f"no value satisfies #{max(pointers, key=len, default='')}")
    return result


def _exempt_valid_constants(schema: Schema) -> Schema:
    """The canonical form cannot use `_FORMAT_CHECKS`, so it would drop valid constants and keys.

    Each such format therefore also accepts the valid strings of `schema` that the library refuses.
    """
    result = copy.deepcopy(schema)
    texts = sorted(set(filter(_RESERVED_LABEL_PATTERN.search, _iterate_strings(schema))))
    subschemas = list_subschemas(result)
    for name, validator in _FORMAT_VALIDATORS.items():
        values = [t for t in texts if _check_labels(validator, t) and not validator.is_valid(t)]
        for subschema in subschemas:
            if values and subschema.get("format") == name:
                alternatives = [{"format": subschema.pop("format")}, {"enum": values}]
                subschema["allOf"] = [*subschema.get("allOf", ()), {"anyOf": alternatives}]
    return result


def _iterate_strings(value: Any) -> Iterator[str]:
    if isinstance(value, str):
        yield value
    elif isinstance(value, list | dict):
        for item in [*value, *value.values()] if isinstance(value, dict) else value:
            yield from _iterate_strings(item)


def _count_conditions(schema: Schema) -> int:
    dependencies = ("dependencies", "dependentRequired", "dependentSchemas")
    count = 0
    for subschema in iterate_subschemas([schema]):
        # The meta-schema does not check what is under `additionalItems`.
        values = (subschema.get(keyword) for keyword in dependencies)
        count += ("if" in subschema) + sum(len(v) for v in values if isinstance(v, Sized))
    return count


def _remove_conditions(schema: Schema, is_last_attempt: bool = False) -> Schema:
    """The last attempt includes the targets of `$ref`, and removes `patternProperties` too."""
    relaxed = copy.deepcopy(schema)
    subschemas = list_subschemas(relaxed) if is_last_attempt else iterate_subschemas([relaxed])
    for subschema in subschemas:
        for keyword in _CONDITIONAL_KEYWORDS:
            subschema.pop(keyword, None)
        if is_last_attempt and subschema.pop("patternProperties", None):
            subschema.pop("additionalProperties", None)
        if "oneOf" in subschema:
            subschema.setdefault("anyOf", subschema.pop("oneOf"))
    return relaxed


def _check_keys(members: list[tuple[str, Any]]) -> None:
    for key, count in Counter(key for key, _ in members).items():
        if count > 1:
            raise ValueError(f"an object has the key {json.dumps(key)} {count} times")


def _describe_error(error: Exception) -> str:
    if not isinstance(error, jsonschema_rs.ValidationError):
        return str(error)
    return f"{format_location(error)}: {error.message}"
