"""Penalties, biases, min_p, log probabilities and grammars, against plain reimplementations."""

import json
import random
from collections import Counter
from types import SimpleNamespace

import jsonschema
import msgspec
import numpy as np
import pytest

from layerpool.models.grammar import GrammarError
from layerpool.models.interface import SamplingParameters
from layerpool.models.reference import generate_results, verify_streams
from layerpool.models.sampling import compute_logprobs, sample_tokens
from layerpool.models.sampling_fields import FieldError, SamplingFields
from layerpool.models.sequence_sampler import SequenceSampler
from tests.models.tokenizer_files import FAMILIES, SPECIAL_TOKENS, create_document, write_tokenizer

pytestmark = pytest.mark.multiprocess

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


@pytest.mark.parametrize(
    ("schema", "cause"),
    [
        (SLOW_SCHEMA, "does not compile within 1 s"),
        ({"type": "dict"}, '#/properties/a/type: "dict" is not valid'),
        ({"pattern": "a" * 2000}, "more than 1024 characters"),
        ({"pattern": "x" * 400 + "("}, "x" * 400),
    ],
    ids=["slow", "invalid", "large", "long cause"],
)
def test_refusal_names_the_tool_and_the_cause(tmp_path, schema, cause):
    tool = {"type": "function", "name": "broken", "parameters": {"properties": {"a": schema}}}
    with pytest.raises(FieldError, match=f"^tools: .*function 'broken': .*{cause}"):
        fields = {"tools": [TOOLS[0], tool, TOOLS[1]]}
        create_sampler(create_model(tmp_path), fields, SamplingParameters(0))


@pytest.mark.parametrize(
    ("prefix", "ranking", "expected"),
    [
        ('{"t', "x\\i", "i"),
        ('{"t', "\\xi", "\\"),
        ('{"title":"', "\n\\i", "\\"),
    ],
)
def test_blocked_model_avoids_escapes_except_in_free_text(tmp_path, prefix, ranking, expected):
    model = create_model(tmp_path)
    sampler = create_sampler(model, {"response_format": FORMAT}, SamplingParameters(0, 0))
    size = model.manifest.vocabulary_size
    token_ids = {model.tokenizer.decode_bytes(index): index for index in range(size)}
    logits = np.zeros((1, size), np.float32)
    logits[0, [token_ids[character.encode()] for character in ranking]] = [3, 2, 1]
    parameters = sampler.create_parameters([token_ids[character.encode()] for character in prefix])
    assert sample_tokens(logits, [parameters], [0]) == [token_ids[expected.encode()]]


@pytest.mark.parametrize(
    "fields",
    [
        {"response_format": FORMAT},
        {"response_format": FORMAT, "frequency_penalty": 0.5, "repetition_penalty": 1.2},
        {"presence_penalty": 1.0, "repetition_penalty": 1.2},
    ],
)
def test_draft_gets_the_parameters_of_its_tokens_and_changes_no_later_ones(tmp_path, fields):
    model, generator = create_model(tmp_path), np.random.default_rng(0)
    size, parameters = model.manifest.vocabulary_size, SamplingParameters(1)
    sampler, output, expected = create_sampler(model, fields, parameters), [], []
    while len(output) < 60 and END_TOKEN_ID not in output:
        expected.append(sampler.create_parameters(output))
        logits = generator.normal(size=(1, size)).astype(np.float32)
        output += sample_tokens(logits, expected[-1:], [len(output)])
    sampler = create_sampler(model, fields, parameters)
    for index in range(len(output) - 4):
        assert sampler.create_parameters(output[:index]) == expected[index]
        draft = [*output[index : index + 3], *generator.integers(size, size=2).tolist()]
        assert sampler.create_draft_parameters(draft)[:3] == expected[index + 1 : index + 4]
