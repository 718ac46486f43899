"""Valid answers that reach the limits of llguidance's lexer, or that its rules have masked."""

import contextlib
import hashlib
import itertools
import json
import random
from decimal import Decimal
from functools import cache

import pytest

from layerpool.models import json_grammar
from layerpool.models.grammar import GrammarCompiler, GrammarError
from layerpool.models.json_grammar import GrammarBuilder, OutputSchema
from tests.models.schemas.matchers import END_TOKEN_ID, classify_answer, get_compiler

pytestmark = pytest.mark.multiprocess

STRING, INTEGER = {"type": "string"}, {"type": "integer"}
WORDS = [f" w{index:03}".encode() for index in range(100)]
WORDS += [bytes(item) for size in (2, 4, 6) for item in itertools.product(b"a. ", repeat=size)]
WORD_IDS = range(END_TOKEN_ID + 1, END_TOKEN_ID + 1 + len(WORDS))


@cache
def get_word_compiler():
    tokens = [*(bytes([value]) for value in range(256)), b"</s>", *WORDS]
    return GrammarCompiler(tokens, [END_TOKEN_ID])


def create_word_matcher(schema):
    builder = GrammarBuilder()
    grammar = builder.format_grammar({"start": builder.add_schema(OutputSchema(schema))})
    return get_word_compiler().create_matcher(grammar, [END_TOKEN_ID])


def create_string_ids(word_count, seed=0):
    return [*b'"A', *random.Random(seed).choices(WORD_IDS, k=word_count), *b'."']


def list_masks(schema, token_ids):
    """Return the masks of an uninterrupted sequence, which must allow `token_ids` and its end."""
    matcher, masks = create_word_matcher(schema), []
    for token_id in [*token_ids, END_TOKEN_ID]:
        masks.append(matcher.compute_mask().tobytes())
        assert masks[-1][token_id // 8] >> token_id % 8 & 1
        if token_id != END_TOKEN_ID:
            matcher.consume_tokens([token_id])
    return masks


def assert_resumes(schema, token_ids, masks, indexes):
    for start in indexes:
        matcher = create_word_matcher(schema)
        matcher.consume_tokens(token_ids[:start])
        for index in range(start, min(start + 3, len(masks))):
            assert matcher.compute_mask().tobytes() == masks[index]
            matcher.consume_tokens(token_ids[index : index + 1])


@pytest.mark.parametrize("pattern", [r"\S", "^[^<>]*$", r"^\S.*\S$", r"^[A-Z].*\.$"])
@pytest.mark.parametrize("fuel", [200_000, None])
def test_long_string_resumes_with_the_same_masks(pattern, fuel, monkeypatch):
    if fuel:
        monkeypatch.setattr(json_grammar, "MASK_LEXER_FUEL", fuel)
    schema, token_ids = STRING | {"pattern": pattern, "maxLength": 20_000}, create_string_ids(2000)
    masks = list_masks(schema, token_ids)
    indexes = [*random.Random(pattern).sample(range(len(token_ids)), 6), len(token_ids)]
    assert_resumes(schema, token_ids, masks, indexes)


@pytest.mark.parametrize("pattern", [r"\S", r"^(\S+\s*){1,200}$"])
@pytest.mark.parametrize("state_count", [1000, 250_000])
def test_sequence_at_the_limits_resumes_at_every_index(pattern, state_count, monkeypatch):
    """The fuel is the least with which the uninterrupted sequence completes."""
    monkeypatch.setattr(json_grammar, "MAX_MASK_STATE_COUNT", state_count)
    schema, token_ids = STRING | {"pattern": pattern, "maxLength": 400}, create_string_ids(25)
    masks = None
    for exponent in range(40):
        monkeypatch.setattr(json_grammar, "MASK_LEXER_FUEL", int(5000 * 1.25**exponent))
        with contextlib.suppress(GrammarError):
            masks = list_masks(schema, token_ids)
            break
    assert masks
    assert_resumes(schema, token_ids, masks, range(len(masks)))


def test_string_outlasts_the_limit_on_lexer_states():
    schema, token_ids = STRING | {"maxLength": 200_000}, create_string_ids(20_000)
    assert_resumes(schema, token_ids, list_masks(schema, token_ids), [19_999])


@pytest.mark.parametrize(
    "pattern",
    [r"^(\S+\s*){1,300}$", ".{1,1000}", ".{20,5000}", r"^(.{1,80}\n?){1,50}$", r"(\S+ *){9,9999}"],
)
def test_ambiguous_count_allows_a_valid_string(pattern):
    token_ids = create_string_ids(120)
    assert len(list_masks(STRING | {"pattern": pattern}, token_ids)) == len(token_ids) + 1


@pytest.mark.parametrize(
    ("pattern", "text", "expected"),
    [
        (r"^\S.{0,1100}\S$", "a" * 1103, "masked"),
        (r"^(\S+\s+){0,1100}\S+$", "a " * 1101 + "a", "masked"),
        (r"^(.{1,500}\n){3}$", "a\n" * 4, "masked"),
        (r"^(\S+\s*){1,3}$", "a " * 4, "masked"),
        (r"^(\S+\s*){1,1100}$", "a " * 1101, "error"),
    ],
    ids=lambda value: value[:30],
)
def test_only_a_large_ambiguous_count_is_left_to_validation(pattern, text, expected):
    assert classify_answer(STRING | {"pattern": pattern}, json.dumps(text)) == expected


@pytest.mark.parametrize("divisor", [100, 250, 512, 1024, 3600, 9999, 50_000, 86_400, 10**8])
@pytest.mark.parametrize(("min_factor", "max_factor"), [(0, 100), (1000, 10**6)])
def test_bounded_multiple_is_enforced(divisor, min_factor, max_factor):
    bounds = {"minimum": min_factor * divisor, "maximum": max_factor * divisor}
    schema, value = INTEGER | bounds | {"multipleOf": divisor}, (min_factor + 7) * divisor
    assert classify_answer(schema, str(value)) == "stop"
    assert classify_answer(schema, str(value + divisor // 2)) != "stop"


@pytest.mark.parametrize(
    ("schema", "valid_texts", "invalid_texts"),
    [
        (
            {"format": "time"},
            ['"01:29:60+01:30"', '"00:59:60.5+01:00"', '"15:59:60-08:00"', '"00:29:60-23:30"'],
            ['"01:29:60+02:30"', '"01:29:60+01:31"', '"15:59:60-07:00"', '"15:58:60-08:00"'],
        ),
        ({"format": "date-time"}, ['"1998-12-31T15:59:60.1-08:00"'], ['"1998-12-31T15:59:60Z"']),
        ({"format": "email"}, [r'"\"\"@a.org"', r'"\"\\\"\"@a.org"', '"a@[ipv6:::1]"'], ['"@a"']),
        (INTEGER | {"minimum": 0}, ["1e308", "2E+15"], ["2e308", "1e-1", "-1e20"]),
        (INTEGER | {"minimum": 10**23}, [f"{10**23}"], ["1e23"]),
        ({"type": "number", "multipleOf": 0.5}, ["1e+308", "5e-1"], ["1e-1", "5e-2"]),
        ({"maximum": Decimal("999999999999999.9999")}, ["999999999999999.9999"], [f"{10**15}"]),
        ({"const": Decimal("0.10000000000000000001")}, ["0.10000000000000000001"], ["0.1"]),
        ({"type": "array", "additionalItems": {"properties": True, "dependencies": 1}}, ["[]"], []),
    ],
)
def test_grammar_masks_only_invalid_answers(schema, valid_texts, invalid_texts):
    expected = dict.fromkeys(valid_texts, "stop") | dict.fromkeys(invalid_texts, "masked")
    assert {text: classify_answer(schema, text) for text in expected} == expected


@pytest.mark.parametrize(
    ("pattern", "text", "is_valid"),
    [
        (r"\bSKU-\d+\b", "型号SKU-12é", True),
        (r"\bSKU", "aSKU", False),
        (r"^é\b", "é", False),
        (r"é\Ba", "éa", False),
        (r"^[\b]\\b$", "\b\\b", True),
    ],
)
def test_only_ascii_forms_words(pattern, text, is_valid):
    assert (classify_answer(STRING | {"pattern": pattern}, json.dumps(text)) == "stop") == is_valid


@pytest.mark.parametrize(("format_name", "prefix"), [("hostname", ""), ("email", "a@")])
@pytest.mark.parametrize(
    ("hostname", "expected"),
    [
        ("Xn--bcher-kva.example", "stop"),
        ("www.XN--BCHER-KVA.example", "stop"),
        ("r3---sn-abc.example", "stop"),
        ("a.ab--cd.example", "stop"),
        ("XN--aa---o47jg78q.example", "error"),
        ("a." * 130 + "example", "error"),
    ],
    ids=lambda value: value[:30],
)
def test_label_may_have_hyphens_after_two_characters(format_name, prefix, hostname, expected):
    assert classify_answer({"format": format_name}, f'"{prefix}{hostname}"') == expected


@pytest.mark.parametrize(
    ("keywords", "pointer"),
    [
        ({"examples": [STRING]}, "#/examples/0"),
        ({"contentSchema": {"properties": {"a": STRING}}}, "#/contentSchema/properties/a"),
        ({"x-types": [STRING | {"pattern": r"\Aa\Z"}]}, "#/x-types/0"),
    ],
)
def test_reference_resolves_under_any_keyword(keywords, pointer):
    assert classify_answer(keywords | {"$ref": pointer}, '"a"') == "stop"
    assert classify_answer(keywords | {"$ref": pointer}, "1") == "masked"


def test_grammar_of_release_0_3_0_keeps_its_masks():
    """That release computed the digest. Each property has other rules in later versions."""
    properties = {
        "a": INTEGER,
        "b": INTEGER | {"multipleOf": 20, "maximum": 1000},
        "c": STRING | {"format": "time"},
        "d": STRING | {"format": "email"},
        "e": STRING | {"pattern": "^(a+ ?){2,1500}$"},
        "f": STRING,
    }
    fields = json.dumps([None, {"type": "object", "properties": properties}])
    grammar = f'%llguidance {{"no_forcing": true}}\nstart: json_0\njson_0: %schema_v1 {fields}'
    matcher, digest = get_compiler().create_matcher(grammar, [END_TOKEN_ID]), hashlib.sha256()
    text = rb'{"a":1e14,"b":400,"c":"10:00:00Z","d":"\"a\"@[IPv6:::1]","e":"a a","f":"C:\\a"}'
    for token_id in text:
        mask = matcher.compute_mask()
        fallback = matcher.compute_fallback_mask(mask)
        digest.update(mask.tobytes() + (b"" if fallback is None else fallback.tobytes()))
        matcher.consume_tokens([token_id])
    assert digest.hexdigest()[:16] == "f6ef8677825a4b86"


@pytest.mark.parametrize(
    ("pattern", "word_count"), [(r".*\bfoo\b", 4000), (r"\B.*\Bo$", 4000), (r".*\bfoo(?!d)", 300)]
)
def test_word_boundary_allows_a_long_string(pattern, word_count):
    text = json.dumps("wérd " * word_count + "\nfoo")
    assert classify_answer(STRING | {"pattern": pattern}, text) == "stop"
    schema = {"patternProperties": {pattern: INTEGER}, "additionalProperties": False}
    assert classify_answer(schema, f"{{{text}:1}}") == "stop"


def test_word_boundary_allows_a_long_string_beside_a_lookaround():
    schema = STRING | {"allOf": [{"pattern": r".*\bfoo\b"}, {"pattern": "^(?!x)"}]}
    assert classify_answer(schema, json.dumps("word " * 4000 + "\nfoo")) == "stop"
    assert classify_answer(schema, '"éfoo"') == "stop"
    assert classify_answer(schema, '"afoo"') == classify_answer(schema, '"x foo"') == "error"


@pytest.mark.parametrize(("format_name", "prefix"), [("hostname", ""), ("email", "a@")])
def test_enumerated_label_may_have_hyphens_after_two_characters(format_name, prefix):
    schema = {"format": format_name, "enum": [f"{prefix}r3---sn.example", "a b"]}
    assert classify_answer(schema, f'"{prefix}r3---sn.example"') == "stop"
    assert classify_answer(schema, '"a b"') == "masked"
    value = schema["enum"][0]
    assert classify_answer({"format": format_name, "const": value}, f'"{value}"') == "stop"
    with pytest.raises(GrammarError, match="no value satisfies"):
        classify_answer({"format": format_name, "const": "a b"}, '"a b"')


def test_reference_into_a_constant_leaves_its_value():
    schema = {"const": {"title": "a"}, "$defs": {"a": {"$ref": "#/const"}}}
    assert classify_answer(schema, '{"title":"a"}') == "stop"
    assert classify_answer(schema, "{}") == "masked"


def test_reference_to_additional_items_resolves():
    schema = {"items": [STRING], "additionalItems": INTEGER}
    schema["properties"] = {"a": {"$ref": "#/additionalItems"}}
    assert classify_answer(schema, '{"a":1}') == classify_answer(schema, '["a",1]') == "stop"
    assert classify_answer(schema, '{"a":"b"}') == "masked"


def test_validator_decides_a_condition_under_any_keyword():
    schema = {"$ref": "#/components/a", "oneOf": [{"type": "object"}, {"type": "array"}]}
    schema["components"] = {"a": {"not": {"enum": [{"a": 1}, True]}, "minProperties": 1}}
    assert classify_answer(schema, '{"b":1}') == "stop"
    assert classify_answer(schema, '{"a":1}') == "error"


def test_validator_decides_overlapping_patterns_of_several_subschemas():
    first = {"patternProperties": {r"^\S+\s\S+$": {"multipleOf": 2}, r"(a)\1": {"minItems": 1}}}
    second = {"patternProperties": {"^(?!b)": {"type": "array"}, "^[^a]": {"minProperties": 2}}}
    schema = {"allOf": [first, second | {"additionalProperties": {"type": "object"}}]}
    assert classify_answer(schema, '{"aa":[1]}') == "stop"
    assert classify_answer(schema, '{"aa":[]}') == "error"


def test_constant_label_may_have_hyphens_under_a_separate_format():
    schema = {"allOf": [{"format": "hostname"}, {"const": "r3---sn.example"}]}
    assert classify_answer(schema, '"r3---sn.example"') == "stop"


@pytest.mark.parametrize(
    ("schema", "valid_text", "invalid_text"),
    [
        (
            {
                "$ref": "#/$defs/a",
                "enum": ["a@r3---b.c", "a@-"],
                "$defs": {"a": {"format": "email"}},
            },
            '"a@r3---b.c"',
            '"a@-"',
        ),
        ({"items": {"format": "hostname"}, "enum": [["r3---b"], ["-"]]}, '["r3---b"]', '["-"]'),
        (
            {"propertyNames": {"format": "hostname"}, "required": ["r3---b"]},
            '{"r3---b":1,"c":2}',
            '{"r3---b":1,"-":2}',
        ),
        (
            {"not": {"format": "hostname"}, "enum": ["r3---b", "-"]},
            '"-"',
            '"r3---b"',
        ),
    ],
)
def test_hyphenated_constant_meets_a_format_anywhere(schema, valid_text, invalid_text):
    assert classify_answer(schema, valid_text) == "stop"
    assert classify_answer(schema, invalid_text) != "stop"
