"""Writes the rules that match every instance of a schema, in every spelling within the limits.

For most schemas they match nothing else. Where a grammar cannot express a keyword, they match more,
and the validator decides.
"""

from __future__ import annotations

import json
import re
from typing import Any

from jsonschema_rs import CanonicalSchema, canonical

from layerpool.models.schemas.characters import NOTHING
from layerpool.models.schemas.containers import Members, add_sequence, add_unordered_members
from layerpool.models.schemas.documents import Schema, iterate_subschemas
from layerpool.models.schemas.numbers import (
    create_bound,
    format_number_literal,
    format_number_range,
)
from layerpool.models.schemas.python_syntax import KEYWORD_REGEX
from layerpool.models.schemas.terminals import Definitions
from layerpool.models.schemas.validation import canonicalize_schema, create_validator

_ALL_TYPES = ["null", "boolean", "number", "string", "array", "object"]
_STRING_VIEWS = (canonical.StringView, canonical.ConstView, canonical.EnumView)
_KEY_SEPARATORS = {"OBJECT": "JSON_COLON", "KEYWORDS": "JSON_EQUALS"}


class SchemaTranslator:
    def __init__(self, definitions: Definitions, document: Schema) -> None:
        """Raises `InvalidSchemaError`."""
        self._definitions = definitions
        self._root = canonicalize_schema(document, definitions.version)
        self._any_value = self._root.union(canonicalize_schema({}, definitions.version))
        self._rule_names: dict[CanonicalSchema, str | None] = {}
        self._pending: list[tuple[str, list[CanonicalSchema]]] = []
        # The canonical form sorts the properties, and omits those that accept any value.
        self._declared_keys = [
            list(schema["properties"])
            for schema in iterate_subschemas([document])
            if isinstance(schema.get("properties"), dict)
        ]

    def add_rules(self) -> str:
        """Return the expression of the whole schema."""
        root_name = self._get_rule(self._root)
        self._add_pending_rules()
        return root_name or NOTHING

    def add_keyword_rules(self) -> str:
        """Return the expression of an object as a call's keyword arguments, and the parenthesis."""
        forms = []
        for branch in self._list_branches(self._root):
            if isinstance(view := branch.view(), canonical.ObjectView):
                forms += self._format_object(view, "KEYWORDS")
            elif (values := self._list_values(branch)) is not None:
                forms += [
                    self._format_members(v, "KEYWORDS") for v in values if isinstance(v, dict)
                ]
            else:
                forms.append(self._format_any_object("KEYWORDS"))
        self._add_pending_rules()
        return " | ".join(forms) or NOTHING

    def _add_pending_rules(self) -> None:
        while self._pending:
            name, branches = self._pending.pop()
            forms = [form for branch in branches for form in self._format_branch(branch.view())]
            self._definitions.lines.append(f"{name}: {' | '.join(forms) or NOTHING}")

    def _get_rule(self, schema: CanonicalSchema | None) -> str | None:
        """Return None if `schema` has no instance. An absent `schema` accepts any value."""
        schema = self._any_value if schema is None else schema
        if schema not in self._rule_names:
            self._rule_names[schema] = None
            if branches := self._list_branches(schema):
                name = self._rule_names[schema] = self._definitions.create_rule_name()
                self._pending.append((name, branches))
        return self._rule_names[schema]

    def _list_branches(
        self, schema: CanonicalSchema, visited_uris: frozenset[str] = frozenset()
    ) -> list[CanonicalSchema]:
        """Return schemas without a reference or a combinator at the top, that cover `schema`."""
        match schema.view():
            case canonical.FalseView():
                return []
            case canonical.ReferenceView(uri):
                target = self._root.definition(uri)
                if target is None or uri in visited_uris:
                    return [self._any_value]
                return self._list_branches(target, visited_uris | {uri})
            case canonical.AnyOfView(parts) | canonical.OneOfView(parts):
                return [item for part in parts for item in self._list_branches(part, visited_uris)]
            case canonical.AllOfView(parts):
                branches = [self._any_value]
                for part in parts:
                    part_branches = self._list_branches(part, visited_uris)
                    branches = [
                        item
                        for left in branches
                        for right in part_branches
                        for item in self._list_branches(
                            _intersect_schemas(left, right), visited_uris
                        )
                    ]
                return list(dict.fromkeys(branches))
            case canonical.NotView() | canonical.RawView():
                return [self._any_value]
            case canonical.TypedGroupView(_, body):
                return self._list_branches(body, visited_uris)
        return [schema]

    def _format_branch(self, view: canonical.CanonicalViewType) -> list[str]:
        definitions = self._definitions
        match view:
            case canonical.ConstView(value):
                return self._format_values([value])
            case canonical.EnumView(values):
                return self._format_values(values)
            case canonical.StringView():
                return [definitions.add_string(view)]
            case canonical.IntegerView(low, high, divisors):
                bounds = create_bound(low), create_bound(high)
                numbers = format_number_range(*bounds, True, divisors, definitions.version)
                return [definitions.add_terminal(numbers)]
            case canonical.NumberView(low, excludes_low, high, excludes_high, divisors):
                bounds = create_bound(low, excludes_low), create_bound(high, excludes_high)
                numbers = format_number_range(*bounds, False, divisors, definitions.version)
                return [definitions.add_terminal(numbers)]
            case canonical.ArrayView():
                return [self._format_array(view)]
            case canonical.ObjectView():
                return self._format_object(view, "OBJECT")
            case canonical.MultiTypeView(types):
                return list(map(self._format_type, types))
        return list(map(self._format_type, _ALL_TYPES))

    def _format_type(self, type_name: str) -> str:
        definitions = self._definitions
        match type_name:
            case "null":
                return definitions.format_constant(None)
            case "boolean":
                return " | ".join(map(definitions.format_constant, (True, False)))
            case "integer" | "number":
                numbers = format_number_range(
                    None, None, type_name == "integer", [], definitions.version
                )
                return definitions.add_terminal(numbers)
            case "string":
                return definitions.add_any_string()
            case "array":
                return add_sequence(
                    self._definitions, "ARRAY", [], Members(repeatable=[f"{self._get_rule(None)}"])
                )
        return self._format_any_object("OBJECT")

    def _format_any_object(self, kind: str) -> str:
        key = f"/{KEYWORD_REGEX}/" if kind == "KEYWORDS" else self._definitions.add_any_string()
        member = f"{key} {_KEY_SEPARATORS[kind]} {self._get_rule(None)}"
        return add_sequence(self._definitions, kind, [], Members(repeatable=[member]))

    def _format_key(self, key: str, kind: str) -> str:
        """Include the separator before the value."""
        if kind == "KEYWORDS" and re.fullmatch(KEYWORD_REGEX, key):
            return f"{json.dumps(key)} JSON_EQUALS"
        return f"{self._definitions.add_literals([key])} {_KEY_SEPARATORS[kind]}"

    def _format_members(self, value: dict[str, Any], kind: str) -> str:
        required = [
            f"{self._format_key(k, kind)} {self._format_value(v)}" for k, v in value.items()
        ]
        return add_unordered_members(self._definitions, kind, Members(required))

    def _format_values(self, values: list[Any]) -> list[str]:
        """The scalars form one terminal, which is cheaper than a parser item for each."""
        definitions = self._definitions
        forms, scalars = [], []
        if texts := [value for value in values if isinstance(value, str)]:
            scalars.append(definitions.add_literals(texts))
        for value in values:
            if isinstance(value, dict):
                forms.append(self._format_members(value, "OBJECT"))
            elif isinstance(value, list):
                items = list(map(self._format_value, value))
                forms.append(
                    add_sequence(self._definitions, "ARRAY", items, Members(min_count=len(items)))
                )
            elif value is None or isinstance(value, bool):
                scalars.append(definitions.format_constant(value))
            elif not isinstance(value, str):
                scalars.append(format_number_literal(value))
        return [*forms, definitions.add_terminal(" | ".join(scalars))] if scalars else forms

    def _format_value(self, value: Any) -> str:
        return self._definitions.add_rule(self._format_values([value])[0])

    def _list_values(self, schema: CanonicalSchema | None) -> list[Any] | None:
        """Return the instances of `schema`, or None if it does not enumerate them."""
        values = []
        for branch in self._list_branches(self._any_value if schema is None else schema):
            match branch.view():
                case canonical.ConstView(value):
                    values.append(value)
                case canonical.EnumView(branch_values):
                    values += branch_values
                case _:
                    return None
        return list({canonical.json.to_string(value): value for value in values}.values())

    def _format_array(self, view: canonical.ArrayView) -> str:
        members = Members(min_count=view.min_items or 0, max_count=view.max_items)
        is_set = view.distinctness == canonical.Distinctness.ALL_DISTINCT and not view.prefix_items
        if is_set and (values := self._list_values(view.items)) is not None:
            members.optional = list(map(self._format_value, values))
            return add_unordered_members(self._definitions, "ARRAY", members)
        prefix = []
        for item in view.prefix_items:
            if (rule := self._get_rule(item)) is None:
                break
            prefix.append(rule)
        else:
            members.repeatable += filter(None, [self._get_rule(view.items)])
        return add_sequence(self._definitions, "ARRAY", prefix, members)

    def _format_object(self, view: canonical.ObjectView, kind: str) -> list[str]:
        members = Members(min_count=view.min_properties or 0, max_count=view.max_properties)
        required, properties = set(view.required), view.properties
        allowed_keys = self._list_values(view.property_names)
        keys = dict.fromkeys([*properties, *view.required, *(allowed_keys or [])])
        declared_keys = max(
            self._declared_keys, key=lambda item: len(keys.keys() & item), default=[]
        )
        if keys.keys() & declared_keys:
            keys = dict.fromkeys([*declared_keys, *keys])
        names = True if view.property_names is None else view.property_names.to_json_schema()
        name_validator = create_validator(names)
        pattern_validators = [
            (create_validator({"pattern": pattern}), schema)
            for pattern, schema in view.pattern_properties.items()
        ]
        for key in keys:
            text = json.dumps(key)
            schemas = [
                schema for validator, schema in pattern_validators if validator.is_valid(text)
            ]
            schema = properties.get(key, schemas[0] if schemas else view.additional_properties)
            if name_validator.is_valid(text) and (rule := self._get_rule(schema)):
                member = f"{self._format_key(key, kind)} {rule}"
                (members.required if key in required else members.optional).append(member)
            elif key in required:
                return []
        if allowed_keys is None:
            is_object = kind == "OBJECT"
            format_members = (
                self._format_undeclared_members if is_object else self._format_undeclared_keywords
            )
            members.repeatable = format_members(view, list(keys))
        return [add_unordered_members(self._definitions, kind, members)]

    def _format_undeclared_keywords(self, view: canonical.ObjectView, keys: list[str]) -> list[str]:
        """Only the validator applies patterns to these names."""
        exclusions = [f"~{json.dumps(key)}" for key in keys if re.fullmatch(KEYWORD_REGEX, key)]
        name = self._definitions.add_terminal(" & ".join([f"/{KEYWORD_REGEX}/", *exclusions]))
        rules = map(self._get_rule, [*view.pattern_properties.values(), view.additional_properties])
        return [f"{name} JSON_EQUALS {rule}" for rule in dict.fromkeys(rules) if rule]

    def _format_undeclared_members(self, view: canonical.ObjectView, keys: list[str]) -> list[str]:
        definitions = self._definitions
        names = definitions.add_any_string()
        if view.property_names is not None:
            branches = [branch.view() for branch in self._list_branches(view.property_names)]
            if all(isinstance(item, _STRING_VIEWS) for item in branches):
                names = " | ".join(form for item in branches for form in self._format_branch(item))
        restrictions = [f"({names})"]
        if keys:
            restrictions.append("~" + definitions.add_literals(keys))
        groups: list[tuple[list[str], CanonicalSchema | None]] = [
            ([definitions.add_pattern(pattern)[0]], schema)
            for pattern, schema in view.pattern_properties.items()
        ]
        exclusions = definitions.format_pattern_exclusions(view.pattern_properties)
        groups.append((exclusions, view.additional_properties))
        return [
            f"{definitions.add_terminal(' & '.join(restrictions + parts))} JSON_COLON {rule}"
            for parts, schema in groups
            if (rule := self._get_rule(schema))
        ]


def _intersect_schemas(left: CanonicalSchema, right: CanonicalSchema) -> CanonicalSchema:
    """Return `left`, which covers the intersection, if that has no simpler form than `allOf`."""
    try:
        result = left.intersect(right)
    except canonical.CanonicalizationError:
        return left
    return left if isinstance(result.view(), canonical.AllOfView) else result
