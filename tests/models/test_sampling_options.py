"""Penalties, biases, min_p, log probabilities and grammars, against plain reimplementations."""

import json
import random
from collections import Counter
from types import SimpleNamespace

import jsonschema
import msgspec
import numpy as np
import pytest

from layerpool.gateway.tool_calls import AnswerParser, list_call_heads
from layerpool.models.grammar import GrammarError
from layerpool.models.interface import SamplingParameters
from layerpool.models.reference import generate_results, verify_streams
from layerpool.models.sampling import compute_logprobs, sample_tokens
from layerpool.models.sampling_fields import FieldError, SamplingFields
from layerpool.models.sequence_sampler import SequenceSampler
from tests.models.tokenizer_files import FAMILIES, SPECIAL_TOKENS, create_document, write_tokenizer

END_TOKEN_ID = SPECIAL_TOKENS.index("</s>")
SCHEMA = {
    "type": "object",
    "properties": {
        "title": {"type": "string", "maxLength": 6, "description": "text", "format": "path"},
        "kind": {"enum": ["a}", '"b', {"title": "c"}]},
        "sizes": {"type": "array", "items": {"$ref": "#/$defs/size"}, "maxItems": 3},
    },
    "required": ["title", "kind", "sizes"],
    "additionalProperties": False,
    "$defs": {"size": {"type": "integer", "minimum": 1, "maximum": 99}},
}
FORMAT = {"type": "json_schema", "json_schema": {"name": "item", "schema": SCHEMA}}
TOOLS = [
    {"type": "function", "function": {"name": "add", "parameters": SCHEMA}},
    {"type": "function", "function": {"name": "add_all"}},
]
SLOW_SCHEMA = {"allOf": [{"type": "string", "pattern": f"x{index}"} for index in range(1500)]}
TOOL_TEMPLATES = {
    "hermes": "<tool_call>{{ call.function | tojson }}",
    "mistral": "[TOOL_CALLS][{{ call.function | tojson }}]",
    "llama": '{"name": "{{ call.function.name }}", "parameters": {}}',
}


def create_model(directory, family="byte_level", tool_format="hermes"):
    """The vocabulary has more rows than the tokenizer has tokens."""
    template = "{{ tools }}{% for m in messages %}{% for call in m.tool_calls %}"
    template += TOOL_TEMPLATES[tool_format] + "{% endfor %}{% endfor %}"
    document = create_document(family)
    manifest = SimpleNamespace(
        vocabulary_size=len(document["model"]["vocab"]) + 9, end_token_ids=(END_TOKEN_ID,)
    )
    tokenizer = write_tokenizer(directory, document, chat_template=template)
    return SimpleNamespace(manifest=manifest, tokenizer=tokenizer)


def create_sampler(model, fields, parameters, prompt=(9,)):
    options = msgspec.convert(fields, SamplingFields).create_sampling_options(model)
    return SequenceSampler(model, parameters, options, list(prompt), (END_TOKEN_ID,))


def generate_random_answer(model, fields, seed, prefix=""):
    """Sample uniformly after `prefix`. Each mask must equal that of a sampler rebuilt for it."""
    sampler = create_sampler(model, fields, SamplingParameters(seed))
    prompt = model.tokenizer.encode("x")
    output = model.tokenizer.encode("x" + prefix)[len(prompt) :]
    logits = np.zeros((1, model.manifest.vocabulary_size), np.float32)
    logits[0, END_TOKEN_ID] = 1
    while output[-1:] != [END_TOKEN_ID]:
        parameters = sampler.create_parameters(output)
        if random.Random(len(output)).random() < 0.2:
            rebuilt = create_sampler(model, fields, SamplingParameters(seed))
            assert rebuilt.create_parameters(output) == parameters
        output += sample_tokens(logits, [parameters], [len(output)])
    detokenizer = model.tokenizer.create_detokenizer(prompt)
    return [*map(detokenizer.decode_next, output), detokenizer.decode_pending()]


def parse_answer(model, pieces):
    """Return the content and the calls, which must not depend on how the text is split."""
    results = []
    for texts in (pieces, ["".join(pieces)], list("".join(pieces))):
        parser = AnswerParser("id", list_call_heads(model.tokenizer, ["add", "add_all"]))
        parts = [parser.parse_next(text, False) for text in texts] + [parser.parse_next("", True)]
        arguments = "".join(delta.arguments for _, deltas in parts for delta in deltas)
        assert arguments == "".join(call.arguments for call in parser.calls)
        results.append(("".join(content for content, _ in parts), parser.calls))
    assert results[0] == results[1] == results[2]
    for call in parser.calls:
        assert call.is_complete
        schema = SCHEMA if call.name == "add" else {"const": {}}
        jsonschema.validate(json.loads(call.arguments), schema)
    return results[0]


def test_request_without_options_has_none(tmp_path):
    fields = {"presence_penalty": 0, "response_format": {"type": "text"}, "tools": TOOLS}
    fields = msgspec.convert(fields | {"tool_choice": "none"}, SamplingFields)
    assert fields.create_sampling_options(create_model(tmp_path)) is None


def test_penalties_and_biases_follow_their_formulas(tmp_path):
    model, generator = create_model(tmp_path), np.random.default_rng(0)
    fields = {"presence_penalty": 0.7, "frequency_penalty": -0.1, "repetition_penalty": 1.4}
    fields["logit_bias"] = {"20": 1.5, "21": -100}
    prompt, output = list(range(100)), []
    sampler = create_sampler(model, fields, SamplingParameters(0, temperature=0), prompt)
    for index in range(400):
        logits = generator.normal(-1, 1, model.manifest.vocabulary_size).astype(np.float32)
        expected, counts = logits.tolist(), Counter(output)
        for token_id in {*prompt, *output}:
            expected[token_id] *= 1.4 if expected[token_id] < 0 else 1 / 1.4
            expected[token_id] -= 0.7 * (token_id in counts) - 0.1 * counts[token_id]
        expected[20] += 1.5
        expected[21] -= 100
        output += sample_tokens(logits[None], [sampler.create_parameters(output)], [index])
        assert output[-1] == np.argmax(expected)


@pytest.mark.parametrize(("min_p", "expected"), [(0.2, {0, 1, 2}), (0.3, {0, 1}), (1, {0})])
def test_min_p_is_relative_to_the_most_probable_token(tmp_path, min_p, expected):
    sampler = create_sampler(create_model(tmp_path), {"min_p": min_p}, SamplingParameters(1))
    logits = np.log(np.array([[8, 4, 2, 1]] * 300, np.float32))
    assert set(sample_tokens(logits, [sampler.create_parameters([])] * 300, range(300))) == expected


def test_logprobs_are_the_log_softmax():
    logits = np.array([*np.log([1, 4, 1, 2]), -np.inf], np.float32)
    result = compute_logprobs(logits, 2, top_count=20)
    assert result.top_token_ids == [1, 3, 0, 2, 4]
    expected = [*np.log([1 / 2, 1 / 4, 1 / 8, 1 / 8]), -9999]
    assert [result.logprob, *result.top_logprobs] == pytest.approx([expected[2], *expected], 1e-5)
    assert compute_logprobs(logits, 1, top_count=0).top_token_ids == []


@pytest.mark.parametrize("family", FAMILIES)
def test_random_answers_match_their_schema(tmp_path, family):
    model = create_model(tmp_path, family)
    for seed in range(15):
        text = "".join(generate_random_answer(model, {"response_format": FORMAT}, seed))
        jsonschema.validate(json.loads(text), SCHEMA)


@pytest.mark.parametrize("family", ["byte_level", "byte_fallback"])
@pytest.mark.parametrize("tool_format", TOOL_TEMPLATES)
def test_required_calls_match_their_schemas(tmp_path, family, tool_format):
    model, call_counts = create_model(tmp_path, family, tool_format), set()
    assert model.tokenizer.tool_format == tool_format
    for seed in range(12):
        pieces = generate_random_answer(model, {"tools": TOOLS, "tool_choice": "required"}, seed)
        content, calls = parse_answer(model, pieces)
        assert content == ""
        call_counts.add(min(len(calls), 2))
    assert call_counts == ({1} if tool_format == "llama" else {1, 2})
    fields = {"tools": TOOLS, "tool_choice": {"type": "function", "function": {"name": "add_all"}}}
    _, calls = parse_answer(model, generate_random_answer(model, fields, 0))
    assert [call.name for call in calls] == ["add_all"]


@pytest.mark.parametrize(
    ("tool_format", "trigger"),
    [
        ("hermes", "<tool_call>"),
        ("mistral", "[TOOL_CALLS]"),
        ("llama", '{"name": "add", "parameters": '),
    ],
)
def test_optional_call_follows_free_text(tmp_path, tool_format, trigger):
    model = create_model(tmp_path, tool_format=tool_format)
    fields = {"tools": TOOLS, "parallel_tool_calls": False}
    text = 'a <|turn|> <tool {"name": "ana"} '
    for seed in range(5):
        pieces = generate_random_answer(model, fields, seed, text + trigger)
        content, calls = parse_answer(model, pieces)
        assert (content, len(calls)) == (text, 1)
    pieces = generate_random_answer(model, fields, 0, text)
    assert parse_answer(model, pieces) == ("".join(pieces), [])


def test_answer_is_json_or_a_call_if_both_are_allowed(tmp_path):
    model, has_calls = create_model(tmp_path), set()
    for seed in range(20):
        pieces = generate_random_answer(model, {"tools": TOOLS, "response_format": FORMAT}, seed)
        content, calls = parse_answer(model, pieces)
        has_calls.add(bool(calls))
        if not calls:
            jsonschema.validate(json.loads(content), SCHEMA)
    assert has_calls == {False, True}


def create_reference_chain(length):
    definitions = {str(i): {"items": {"$ref": f"#/$defs/{i + 1}"}} for i in range(length)}
    return {"$ref": "#/$defs/0", "$defs": definitions | {str(length): {"type": "null"}}}


@pytest.mark.parametrize(
    ("schema", "code"),
    [
        ({"enum": list(range(20_000))}, "schema_too_large"),
        (create_reference_chain(1500), "schema_too_large"),
        (json.loads('{"items":' * 40 + "{}" + "}" * 40), "schema_too_large"),
        ({"pattern": "a" * 2000}, "schema_too_large"),
        ({"type": "array", "uniqueItems": True}, "unsupported_schema"),
        ({"not": {"type": "null"}, "x-guidance": {"lenient": True}}, "unsupported_schema"),
        ({"$ref": "#/missing"}, "unsupported_schema"),
        ({"type": "integer", "minimum": 2, "maximum": 1}, "unsupported_schema"),
        ({"type": "string", "pattern": "("}, "unsupported_schema"),
        ({"type": 7}, "unsupported_schema"),
        (SLOW_SCHEMA, "unsupported_schema"),
    ],
    ids=lambda value: str(value)[:40],
)
def test_schema_is_refused(tmp_path, schema, code):
    fields = {"response_format": {"type": "json_schema", "schema": schema}}
    with pytest.raises(FieldError, match=r"^response_format: ") as error:
        create_sampler(create_model(tmp_path), fields, SamplingParameters(0))
    assert error.value.code == code


def test_slow_tool_schema_behind_a_special_token_is_refused(tmp_path):
    tool = {"type": "function", "name": "add", "parameters": {"properties": {"a": SLOW_SCHEMA}}}
    model = create_model(tmp_path, tool_format="mistral")
    with pytest.raises(FieldError, match=r"^tools: .* does not compile within 1 s"):
        create_sampler(model, {"tools": [tool]}, SamplingParameters(0))


@pytest.mark.parametrize(
    "schema",
    [create_reference_chain(140), {"type": "array", "minItems": 10**9, "items": {"const": 1}}],
    ids=["references", "forced text"],
)
def test_extreme_schema_within_the_limits_compiles(tmp_path, schema):
    model = create_model(tmp_path)
    fields = {"response_format": {"type": "json_schema", "schema": schema}}
    sampler = create_sampler(model, fields, SamplingParameters(0))
    assert sampler.create_parameters(model.tokenizer.encode("[")).row_options.allowed_mask
    with pytest.raises(GrammarError):
        sampler.create_parameters(model.tokenizer.encode("[x"))


def test_reference_generates_and_verifies_with_options(tiny_model_path):
    request = {"prompt": "a", "max_tokens": 200, "response_format": FORMAT, "logprobs": 2}
    request |= {"frequency_penalty": 0.3, "repetition_penalty": 1.2, "min_p": 0.001}
    [result] = generate_results(tiny_model_path, [request])
    token_ids = result["token_ids"]
    assert len(result["logprobs"]) == len(token_ids) < 200
    wrong_ids = [*token_ids[:3], ord("#"), *token_ids[4:]]
    streams = [request | {"token_ids": token_ids}, request | {"token_ids": wrong_ids}]
    assert verify_streams(tiny_model_path, streams) == [None, 3]
