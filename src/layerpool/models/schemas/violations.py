"""Describes why a value is invalid, without the errors of each alternative of a union.

jsonschema-rs collects those, and under a recursive union their count is exponential in the depth.
"""

from __future__ import annotations

import jsonschema_rs

from layerpool.models.schemas.documents import Schema, list_subschemas
from layerpool.models.schemas.validation import (
    InvalidSchemaError,
    create_validator,
    format_location,
)

UNLOCATED_VIOLATION = "the value violates its schema"


def describe_violation(schema: Schema, text: str) -> str:
    """`text` is JSON that violates the normalized `schema`, which this function modifies."""
    for subschema in list_subschemas(schema):
        for keyword in ("anyOf", "oneOf"):
            if keyword in subschema and isinstance(subschema.setdefault("allOf", []), list):
                # `if` collects no errors. A normalized schema has no title of its own.
                condition = {keyword: subschema.pop(keyword)}
                subschema["allOf"].append({"if": condition, "else": {"not": {"title": keyword}}})
    try:
        create_validator(schema).validate(text)
    except jsonschema_rs.ValidationError as error:
        problem = error.message
        match getattr(error.kind, "schema", None):
            case {"title": "anyOf"}:
                problem = "the value matches no schema of anyOf"
            case {"title": "oneOf"}:
                problem = "the value does not match exactly one schema of oneOf"
        return f"{format_location(error)}: {problem}"
    except InvalidSchemaError:
        pass  # a `$ref` points into a union
    return UNLOCATED_VIOLATION
