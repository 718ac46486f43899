"""A valid answer is never masked, and an answer that ends is valid.

The oracle is the jsonschema package, which shares no code with the product's validator.
"""

import contextlib
import json
import re
from decimal import Decimal

import jsonschema
import pytest
from hypothesis import HealthCheck, assume, given, settings
from hypothesis import strategies as st

from layerpool.models.grammar import GrammarError
from tests.models.schemas.matchers import (
    classify_answer,
    create_matcher,
    generate_answer,
    parse_without_duplicates,
)

pytestmark = pytest.mark.multiprocess

PROPERTY_SETTINGS = settings(
    max_examples=250, deadline=None, derandomize=True, suppress_health_check=list(HealthCheck)
)
TEXTS = st.text(
    st.sampled_from('ab "\\/\n\t\x00\x7f<é中\u2028😀') | st.characters(codec="utf-8"), max_size=5
)
KEYS = st.sampled_from(["brand", "brands", "unit", "enum", "format", "title", "$ref", ""]) | TEXTS
INTEGERS = st.integers(-1200, 1200) | st.integers(-(2**70), 2**70)
FLOATS = st.floats(-1e15, 1e15) | st.decimals(-100, 100, places=2).map(float)
PATTERNS = [
    r"^[a-c]{2,4}$", r"^\d+(-\d+)?$", "é|^b$", r'^[^"a]\\/?$', "^(x|😀)+(,|$)", r"^[\w.-]+@\S$",
    r"^[^\x00-\x7f]{1,2}$", "^$|^a.b$",
]  # fmt: skip
FORMAT_VALUES = {
    "date": st.dates().map(str),
    "date-time": st.datetimes().map(lambda value: value.isoformat() + "Z"),
    "time": st.times().map(lambda value: value.isoformat() + "+05:30"),
    "ipv4": st.ip_addresses(v=4).map(str),
    "ipv6": st.ip_addresses(v=6).map(str),
    "uuid": st.uuids().map(str),
    "uri": st.sampled_from(["https://u@example.org:80/a%20b?c=1&d=/#e", "urn:a:b", "file:///a"]),
    "email": st.sampled_from(["a.b+c@example.org", "o'neil@[10.0.0.1]"]),
    "hostname": st.sampled_from(["a", "a-b.example.org"]),
    "duration": st.sampled_from(["P1Y2M", "PT5M", "P2W", "P1DT1H1M"]),
    "int64": TEXTS,
}


@st.composite
def draw_number(draw):
    """A float's neighbours are as interesting as distant bounds."""
    is_integer = draw(st.booleans())
    values = INTEGERS if is_integer else FLOATS | st.integers(-1200, 1200)
    low, value, high = sorted(draw(values) for _ in range(3))
    schema = {"type": "integer" if is_integer else "number"}
    for bound, name in ((low, "Minimum"), (high, "Maximum")):
        bound = draw(st.sampled_from([bound, bound, value, None]))
        if bound is not None:
            is_exclusive = bound != value and draw(st.booleans())
            schema[f"exclusive{name}" if is_exclusive else name.lower()] = bound
    return schema, value


@st.composite
def draw_string(draw):
    kind = draw(st.sampled_from(["length", "pattern", "format"]))
    if kind == "format":
        name = draw(st.sampled_from(list(FORMAT_VALUES)))
        return {"type": "string", "format": name}, draw(FORMAT_VALUES[name])
    schema, value = {"type": "string"}, draw(TEXTS)
    if kind == "pattern":
        schema["pattern"] = pattern = draw(st.sampled_from(PATTERNS))
        alphabet = 'abcx019-_.@,/\\"é😀'
        value = draw(st.from_regex(re.compile(pattern, re.ASCII), alphabet=alphabet))
    if draw(st.booleans()):
        schema |= {"minLength": draw(st.integers(0, len(value))), "maxLength": len(value) + 1}
    return schema, value


@st.composite
def draw_case(draw, depth=0):
    """Return a schema and one of its instances."""
    kinds = ["number", "string", "other"]
    kinds += ["object", "object", "array", "anyOf", "allOf", "enum", "any"] * (depth < 3)
    kind, child = draw(st.sampled_from(kinds)), draw_case(depth + 1)
    if kind in ("number", "string"):
        return draw(draw_number() if kind == "number" else draw_string())
    if kind == "other":
        return {"type": ["boolean", "null"]}, draw(st.sampled_from([True, False, None]))
    if kind == "object":
        members = draw(st.dictionaries(KEYS, child, max_size=4))
        value = {key: item for key, (_, item) in members.items() if draw(st.integers(0, 3))}
        is_closed = draw(st.booleans())
        declared = {
            key: item for key, (item, _) in members.items() if is_closed or draw(st.booleans())
        }
        schema = {"type": "object", "properties": declared, "additionalProperties": not is_closed}
        schema["required"] = [key for key in value if draw(st.booleans())]
        if draw(st.integers(0, 3)) == 0:
            schema |= {"minProperties": len(value), "maxProperties": len(value) + 1}
        return schema, value
    if kind == "array":
        prefix = draw(st.lists(child, max_size=2))
        item_schema, item = draw(child)
        value = [item for _, item in prefix] + [item] * draw(st.integers(0, 2))
        schema = {"type": "array", "items": item_schema}
        if prefix:
            schema["prefixItems"] = [item for item, _ in prefix]
        if draw(st.booleans()):
            schema |= {"minItems": draw(st.integers(0, len(value))), "maxItems": len(value)}
        return schema, value
    (schema, value), (other_schema, other_value) = draw(child), draw(child)
    if kind == "anyOf":
        return {"anyOf": [other_schema, schema]}, value
    if kind == "allOf":
        return {"allOf": [{"anyOf": [other_schema, schema]}, schema]}, value
    return ({"enum": [other_value, value]} if kind == "enum" else {}), value


def spell_string(text, generator, escape_probability):
    parts = []
    for character in text:
        forms = [json.dumps(character, ensure_ascii=False)[1:-1]]
        if generator.random() < escape_probability:
            units = re.findall("....", character.encode("utf-16-be").hex())
            forms = ["".join(rf"\u{case(unit)}" for unit in units) for case in (str, str.upper)]
            forms += [r"\/"] * (character == "/")
        parts.append(generator.choice(forms))
    return f'"{"".join(parts)}"'


def spell_number(value, generator):
    number = Decimal(str(value))
    forms = [json.dumps(value), f"{number:f}"]
    if abs(value) < 1e15:
        scientific = f"{number.normalize():e}"
        forms += [forms[1] + ("0" if "." in forms[1] else ".0")]
        if value and ("." not in scientific or number != number.to_integral_value()):
            forms += [scientific, scientific.upper().replace("+", "")]
    return generator.choice(forms)


def spell_value(value, generator):
    """Write `value` with a random indentation, separators, order of keys and escapes."""
    indent = generator.choice([None, None, "", " ", "  ", "    ", " " * 8, "\t"])
    newline = generator.choice(["\n", "\n", "\r\n", "\n\n", " \n"])
    comma = generator.choice([",", ", ", " , ", "\n, "] if indent is None else [",", " ,"])
    colon = generator.choice([":", ": ", " : ", ":    ", ":\n  "])
    escape_probability = generator.choice([0, 0.3, 1])

    def spell(value, depth):
        if isinstance(value, str):
            return spell_string(value, generator, escape_probability)
        if value is None or isinstance(value, bool):
            return json.dumps(value)
        if isinstance(value, list):
            (start, end), parts = "[]", [spell(item, depth + 1) for item in value]
        elif isinstance(value, dict):
            start, end = "{}"
            parts = [spell(key, 0) + colon + spell(item, depth + 1) for key, item in value.items()]
            generator.shuffle(parts)
        else:
            return spell_number(value, generator)
        if indent is None:
            padding = generator.choice(["", " "])
            return start + padding + comma.join(parts) + padding + end
        body = comma.join(newline + indent * (depth + 1) + part for part in parts)
        return start + body + newline + indent * depth + end

    padding = ["", "", " ", "\n", "\n\n"]
    return generator.choice(padding) + spell(value, 0) + generator.choice(padding)


def is_valid(schema, text):
    """Numbers are compared as the decimals that the texts state."""

    def parse_number(number_text):
        number = Decimal(number_text)
        return int(number) if number == number.to_integral_value() else number

    exact_schema = json.loads(json.dumps(schema), parse_float=parse_number)
    checker = jsonschema.FormatChecker(["date", "ipv4", "ipv6", "uuid"])
    validator = jsonschema.Draft202012Validator(exact_schema, format_checker=checker)
    return validator.is_valid(parse_without_duplicates(text, parse_float=parse_number))


@PROPERTY_SETTINGS
@given(draw_case(), st.randoms(use_true_random=True))
def test_valid_answer_is_unchanged(case, generator):
    schema, value = case
    text = spell_value(value, generator)
    assert is_valid(schema, text)
    assert classify_answer(schema, text) == "stop"
    assert classify_answer({"type": "object"}, f'{{"a":{text.strip()}}}') == "stop"


@PROPERTY_SETTINGS
@given(draw_case(), st.integers(0, 1000))
def test_random_answer_that_ends_is_valid(case, seed):
    schema, text = case[0], None
    create_matcher(schema)
    try:
        text = generate_answer(schema, seed)
    except GrammarError as error:
        # A grammar expresses the rest of these schemas exactly.
        assert re.search(r'has the key|is not a "(hostname|email)"', str(error))
    assume(text is not None)
    assert is_valid(schema, text)


@PROPERTY_SETTINGS
@given(draw_number(), FLOATS | INTEGERS, st.randoms(use_true_random=True))
def test_number_is_masked_exactly_if_it_is_invalid(case, other, generator):
    schema, value = case
    for number in [other, value + 1, value - 1, *list(schema.values())[1:]]:
        text = spell_number(number, generator)
        if not (schema["type"] == "integer" and isinstance(number, float) and abs(number) >= 1e15):
            expected = "stop" if is_valid(schema, text) else "masked"
            assert classify_answer(schema, text + " ") == expected, text


@PROPERTY_SETTINGS
@given(
    st.sampled_from([0.001, 0.01, 0.05, 0.125, 0.25, 0.5, 1.5, 2.5, 3, 20, 1000]),
    st.integers(-300, 300),
    st.sampled_from(["0", "0", "0.1", "0.002", "1"]),
    st.integers(0, 4),
)
def test_multiple_is_accepted_with_any_trailing_zeros(divisor, factor, offset, zero_count):
    step = Decimal(str(divisor))
    value = (step * factor + Decimal(offset)).normalize()
    text = f"{value:.{max(-value.as_tuple().exponent, 0) + zero_count}f} "
    expected = "masked" if value % step else "stop"
    assert classify_answer({"type": "number", "multipleOf": divisor}, text) == expected


@pytest.mark.parametrize("name", FORMAT_VALUES)
def test_random_strings_have_their_format(name):
    schema, texts = {"type": "string", "format": name}, []
    for seed in range(40):
        with contextlib.suppress(GrammarError):
            texts.append(generate_answer(schema, seed))
    # The validator enforces the lengths of an address's parts, which random ones often exceed.
    assert len(texts) >= (10 if name in ("email", "hostname") else 40)
    assert all(is_valid(schema, text) for text in texts)
