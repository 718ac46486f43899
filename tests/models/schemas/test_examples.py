"""Answers and schemas that a grammar has changed, let through or refused."""

import calendar
import json

import pytest

from layerpool.models.grammar import GrammarError
from layerpool.models.schemas.containers import MAX_UNDECLARED_KEY_COUNT
from tests.models.schemas.matchers import (
    END_TOKEN_ID,
    classify_answer,
    create_matcher,
    generate_answer,
    get_compiler,
    list_allowed_ids,
    parse_without_duplicates,
)

pytestmark = pytest.mark.multiprocess

STRING, INTEGER = {"type": "string"}, {"type": "integer"}
LARGE = 2**53 + 1
INT64 = INTEGER | {"minimum": -(2**63), "maximum": 2**63 - 1}
ITEM = {"type": "object", "properties": {"brand": STRING, "unit": STRING, "note": {}}}
DEFINITIONS = {
    "$defs": {
        "color": {"enum": ["red", "blue"]},
        "cat": {"properties": {"kind": {"const": "cat"}, "age": INTEGER}, "required": ["kind"]},
        "dog": {"properties": {"kind": {"const": "dog"}}, "required": ["kind"]},
        "node": {"type": "object", "properties": {"next": {"$ref": "#/$defs/node"}, "n": INTEGER}},
    }
}


def refer_to(name):
    return {"$ref": f"#/$defs/{name}"}


# A schema, its valid answers, the answers that its grammar masks, and those that end in an error.
CASES = {
    "indentation": (
        {"type": "object"},
        ['{\n  "a": [\n    1\n  ]\n}\n', '\n{"a":"\\u00e9\\/"}'],
        ["[]", '{"a":"\\ud800"}'],
        [],
    ),
    "order": (
        ITEM,
        ['{"unit": "kg", "brand": "x"}', '{"x": 1, "unit": "kg"}'],
        ['{"unit": 1}'],
        [],
    ),
    "repeated key": (
        ITEM,
        [],
        ['{"unit": "a", "\\u0075nit": "b"}', '{"\\u0075nit": 1}', '{"note": 1, "note": 2}'],
        ['{"é": 1, "\\u00e9": 2}'],
    ),
    "large enum": (
        {"enum": [LARGE, 2**70 + 1]},
        [f"{LARGE}", f"{2**70 + 1}"],
        [f"{LARGE - 1}", f"{2**70}"],
        [],
    ),
    "large bounds": (
        INTEGER | {"exclusiveMinimum": LARGE, "maximum": LARGE + 2},
        [f"{LARGE + 1}", f"{LARGE + 2}"],
        [f"{LARGE}", f"{LARGE + 3}"],
        [],
    ),
    "int64": (
        INT64,
        [f"{2**63 - 1}", f"{-(2**63)}", "-0", "2.0", "2e1"],
        [f"{2**63}", "1.5", "4.5e1"],
        [],
    ),
    "uint64": (
        INTEGER | {"minimum": 0, "maximum": 2**64 - 1},
        [f"{2**64 - 1}"],
        [f"{2**64}", "-1"],
        [],
    ),
    "double": (
        {"type": "number", "minimum": 5e-324, "maximum": 1.7976931348623157e308},
        ["1e-7", "1E308", "3"],
        ["2e308", "0"],
        [],
    ),
    "multiples": (
        {"type": "number", "multipleOf": 0.05},
        ["0.3", "1.15", "2", "2.0", "-0.150", "0"],
        ["0.31"],
        [],
    ),
    "integer multiples": (INTEGER | {"multipleOf": 7}, ["-14", "700", "7.0"], ["15"], []),
    "large divisor": (
        INTEGER | {"multipleOf": 10**10},
        ["20000000000"],
        ["20000000001"],
        ["20000000001 "],
    ),
    "date-time": (
        STRING | {"format": "date-time"},
        ['"2028-02-29T23:59:60Z"'],
        ['"2027-02-29T00:00:00Z"', '"2027-01-01T10:00:60Z"', '"0000-01-01T10:00:00Z"'],
        [],
    ),
    "unknown format": (
        {"properties": {"enum": STRING | {"format": "path"}, "const": STRING | {"format": "date"}}},
        ['{"enum": "a"}'],
        ['{"const": "a"}'],
        [],
    ),
    "annotation names": (
        {"properties": {"title": INTEGER}, "const": {"title": 1, "format": "a"}},
        ['{"format": "a", "title": 1}'],
        ["{}"],
        [],
    ),
    "set": (
        {"type": "array", "items": STRING, "uniqueItems": True},
        ['["a", "b"]'],
        [],
        ['["a", "\\u0061"]'],
    ),
    "set of enum": (
        DEFINITIONS
        | {"type": "array", "items": refer_to("color"), "uniqueItems": True, "minItems": 1},
        ['["blue", "red"]'],
        ['["red", "red"]', "[]"],
        [],
    ),
    "key enum": (
        DEFINITIONS
        | {"type": "object", "propertyNames": refer_to("color"), "additionalProperties": INTEGER},
        ['{"red": 1}'],
        ['{"a": 1}', '{"red": "a"}', '{"red": 1, "red": 1}'],
        [],
    ),
    "key patterns": (
        {"patternProperties": {"^a": INTEGER, "b$": {"minimum": 5}}, "additionalProperties": False},
        ['{"a": 1, "b": "", "ab": 5}'],
        ['{"c": 1}', '{"a": ""}'],
        ['{"ab": 1}'],
    ),
    "not": ({"not": {"type": "null"}, "x-guidance": {"lenient": True}}, ["1"], ["null"], []),
    "condition": (
        {"if": {"required": ["a"]}, "then": {"required": ["b"]}},
        ['{"a": 1, "b": 2}', "{}"],
        ['{"a": 1}'],
        [],
    ),
    "oneOf": (
        {"oneOf": [INTEGER | {"maximum": 5}, INTEGER | {"minimum": 3}]},
        ["2", "6"],
        ["4"],
        [],
    ),
    "union": (
        DEFINITIONS | {"type": "object", "oneOf": [refer_to("cat"), refer_to("dog")]},
        ['{"age": 1, "kind": "cat"}', '{"age": "", "kind": "dog"}'],
        ['{"age": "", "kind": "cat"}'],
        [],
    ),
    "recursion": (
        DEFINITIONS | {"allOf": [refer_to("node"), {"required": ["n"]}]},
        ['{"next": {"next": {}}, "n": 1}'],
        ["{}", '{"n": 1, "next": {"n": ""}}'],
        [],
    ),
    "root recursion": ({"type": "array", "items": {"$ref": "#"}}, ["[[], [[]]]"], ["[1]"], []),
    "unevaluated": (
        DEFINITIONS | {"anyOf": [refer_to("cat"), refer_to("dog")], "unevaluatedProperties": False},
        ['{"kind": "cat", "age": 1}'],
        ['{"kind": "cat", "x": 1}'],
        [],
    ),
    "contains": ({"type": "array", "contains": {"const": 1}}, ["[2, 1]"], [], ["[2]"]),
    "components": (
        {
            "$ref": "#/components/a",
            "components": {"a": STRING | {"format": "regex", "examples": 1}},
        },
        ['"("'],
        ["1"],
        [],
    ),
    "draft 4": (
        {
            "$schema": "http://json-schema.org/draft-04/schema#",
            "items": [
                {"minimum": 1, "exclusiveMinimum": True, "required": True},
                {"$ref": "#/items/0"},
            ],
            "additionalItems": False,
            "description": None,
        },
        ["[2, 3]"],
        ["[1]", "[2, 1]", "[2, 3, 4]"],
        [],
    ),
    "lookahead": (STRING | {"pattern": r"^(?!a)\w+\b$"}, ['"ba"'], ['"-"'], ['"ab"']),
    "Unicode classes": (
        STRING | {"pattern": r"^\p{Lu}\p{Ll}+\s\S\D\W$"},
        ['"\\u00c9é aa-"'],
        ['"éé aa-"', '"Éé  a-"'],
        [],
    ),
    "other dialects": (
        STRING | {"pattern": r"\A(?P<a>[\w-.]+)\@(?i:x)\z"},
        ['"a-.@X"'],
        ['"a@y"', '"/@x"'],
        [],
    ),
    "POSIX class": (STRING | {"pattern": "^[[:alpha:]_]+$"}, ['"a_"'], ['"a1"'], []),
    "large double": ({"enum": [1e22, 1e-7]}, ["1e22", "1e-07"], ["1e21"], []),
    "inexact double": ({"enum": [1e23]}, [f"{10**23}"], [f"{int(1e23)}"], []),
    "inexact bound": ({"type": "number", "maximum": 1e23}, ["1e23"], [f"{10**23 + 1}"], []),
    "inexact exclusive bound": ({"exclusiveMinimum": 1e23}, [f"{10**23 + 1}"], ["1e23 "], []),
    "literal braces": (
        STRING | {"pattern": r"^{{\p{Ll}{,2}}}[}]]$"},
        ['"{{ab}}}]"', '"{{}}}]"'],
        ['"{{abc}}}]"'],
        [],
    ),
    "unencoded references": (
        {
            "$id": "my schema",
            "$defs": {"Page[é]": INTEGER, "Map<a, b>": STRING},
            "components": {"a b": STRING | {"format": "regex"}},
            "prefixItems": [
                *map(refer_to, ["Page[é]", "Map<a, b>", "Map%3Ca,%20b%3E"]),
                {"$ref": "#/components/a%20b"},
            ],
        },
        ['[1, "", "", "("]'],
        ['[""]', "[1, 1]", '[1, "", 1]'],
        [],
    ),
    "many conditions": (
        {"dependentRequired": {f"a{index}": [f"b{index}"] for index in range(30)}},
        ['{"a1": 1, "b1": 1}'],
        [],
        ['{"a1": 1}'],
    ),
    "empty string": (STRING | {"maxLength": 0}, ['""'], ['"a"'], []),
    "length": (STRING | {"maxLength": 1}, ['"\\ud83d\\ude00"', '"😀"'], ['"ab"'], []),
    "long enum": (
        {"enum": [f"value number {index}" for index in range(3000)]},
        ['"value number 2999"'],
        ['"value number 3000"'],
        [],
    ),
    "long constant": ({"const": "ab" * 30_000}, [], ['"abb'], []),
    "long tuple": (
        {"prefixItems": [INTEGER] * 200, "type": "array"},
        [str([1] * 201)],
        ['[1, ""]'],
        [],
    ),
    "many keys": (
        {"properties": {f"k{index}": INTEGER for index in range(2300)}},
        ['{"k2299": 1, "k0": 2}'],
        ['{"k2299": ""}'],
        [],
    ),
}


@pytest.mark.parametrize("name", CASES)
def test_answers_are_classified(name):
    schema, *groups = CASES[name]
    for expected, texts in zip(["stop", "masked", "error"], groups, strict=True):
        assert {text: classify_answer(schema, text) for text in texts} == dict.fromkeys(
            texts, expected
        )


@pytest.mark.parametrize("year", [1900, 2000, 2024, 2027, 2100, 2400, 4, 100])
def test_february_29_needs_a_leap_year(year):
    result = classify_answer(STRING | {"format": "date"}, f'"{year:04}-02-29"')
    assert result == ("stop" if calendar.isleap(year) else "masked")


@pytest.mark.parametrize("preferred_bytes", [b" \n\t\r", b"\n \t\r", b"\t\r\n "])
def test_model_that_prefers_whitespace_ends(preferred_bytes):
    matcher, remaining_ids, token_count = create_matcher(ITEM), [*b'{"note":[1,2]}'], 0
    while (allowed_ids := list_allowed_ids(matcher)) != [END_TOKEN_ID]:
        is_in_key = remaining_ids[:1] in [[item] for item in b"note"] or remaining_ids[:2] == [
            *b'":'
        ]
        whitespace = [item for item in preferred_bytes if item in allowed_ids and not is_in_key]
        matcher.consume_tokens(whitespace[:1] or [remaining_ids.pop(0)])
        token_count += 1
        assert token_count < 1500
    assert not remaining_ids


def test_required_key_follows_a_limited_number_of_undeclared_ones():
    schema = ITEM | {"required": ["unit"]}
    undeclared = {f"x{index}": 1 for index in range(MAX_UNDECLARED_KEY_COUNT)}
    value = undeclared | {"note": 1, "unit": "kg"} | {f"y{index}": 1 for index in range(300)}
    assert classify_answer(schema, json.dumps(value)) == "stop"
    matcher = create_matcher(schema)
    matcher.consume_tokens([*json.dumps(undeclared)[:-1].encode(), *b', "'])
    assert bytes(list_allowed_ids(matcher)) == b"\\bnu"


@pytest.mark.parametrize(("key_count", "step"), [(60, -1), (150, 1)])
def test_large_object_has_each_required_key_once(key_count, step):
    keys = [f"k{index}" for index in range(key_count)]
    schema = {
        "type": "object",
        "properties": {key: {"const": None} for key in keys},
        "required": keys,
    }
    assert classify_answer(schema, json.dumps(dict.fromkeys(keys[::step]))) == "stop"
    text = generate_answer(schema | {"additionalProperties": False}, 0, max_tokens=20_000)
    assert set(parse_without_duplicates(text)) == set(keys)


def test_matchers_of_one_schema_share_no_limit():
    schema = STRING | {"pattern": "^.*[a-m].{20}$"}
    expected = generate_answer(schema, 0)
    for seed in range(1, 300):
        generate_answer(schema, seed, max_tokens=60)
    assert generate_answer(schema, 0) == expected


def test_grammar_of_release_0_2_0_keeps_its_masks():
    options = {"whitespace_flexible": False, "item_separator": ", ", "key_separator": ": "}
    schema = ITEM | {"required": ["brand", "unit"], "x-guidance": options}
    grammar = f'%llguidance {{"no_forcing": true}}\nstart: " "? %json {json.dumps(schema)}'
    matcher = get_compiler().create_matcher(grammar, [END_TOKEN_ID])
    for token_id in b'{"brand": "':
        assert list_allowed_ids(matcher) == ([*b" {"] if token_id == ord("{") else [token_id])
        assert matcher.compute_fallback_mask(matcher.compute_mask()) is None
        matcher.consume_tokens([token_id])


@pytest.mark.parametrize(
    ("schema", "message"),
    [
        ({"properties": {"a": {"type": "dict"}}}, '/properties/a/type.*"dict"'),
        ({"$ref": "#/missing"}, "/missing"),
        ({"$ref": "other.json"}, "other.json"),
        (ITEM | {"required": ["a"], "properties": {"a": {"enum": []}}}, "no value .*/properties/a"),
    ],
)
def test_refusal_names_its_cause(schema, message):
    with pytest.raises(GrammarError, match=message):
        create_matcher(schema)
