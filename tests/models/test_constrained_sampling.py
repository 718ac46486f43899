"""A grammar must leave valid choices, stop tokens and a request's schemas in effect."""

import msgspec
import numpy as np
import pytest

from layerpool.models.directory import open_model
from layerpool.models.interface import SamplingParameters
from layerpool.models.reference import generate_reference, verify_streams
from layerpool.models.sampling import sample_tokens
from layerpool.models.sampling_fields import FieldError, SamplingFields
from layerpool.models.sequence_sampler import SequenceSampler
from tests.models.test_answer_formats import (
    END_TOKEN_ID,
    HERMES_CALL,
    JSON_OBJECT,
    TOOLS,
    ScriptedModel,
    create_format,
)

pytestmark = pytest.mark.multiprocess

REQUIRED_TOOLS = TOOLS | {"tool_choice": "required"}


def select_token(model, fields, prefix, ranking):
    """Return the greedy choice after `prefix` of a model that prefers the texts in `ranking`."""
    tokenizer, fields = model.tokenizer, msgspec.convert(fields, SamplingFields)
    prompt = tokenizer.encode("x")
    options = fields.create_sampling_options(model, tokenizer.detect_reasoning(prompt))
    final_ids = (END_TOKEN_ID, *fields.stop_token_ids)
    sampler = SequenceSampler(model, SamplingParameters(0, 0), options, prompt, final_ids)
    texts = {tokenizer.encode(text)[0]: text for text in ranking}
    logits = np.zeros((1, model.manifest.vocabulary_size), np.float32)
    logits[0, list(texts)] = range(len(texts), 0, -1)
    [token_id] = sample_tokens(logits, [sampler.create_parameters(tokenizer.encode(prefix))], [0])
    return texts.get(token_id)


@pytest.mark.parametrize(
    ("schema", "prefix", "ranking", "expected"),
    [
        ({"type": "string"}, '"C:\\', "U\\n", "\\"),
        ({"enum": ["a\\", "a\n"]}, '"a\\', "U\\n", "\\"),
        ({"enum": ['a"', "ab"]}, '"a', "U\\b", "\\"),
        ({"enum": ["aé", "ab"]}, '"a', "U\\b", "\\"),
        ({"type": "string", "pattern": "^[a-z\n]+$"}, '"a', "\n\\b", "\\"),
        ({"enum": ["ab"]}, '"a', "U\\b", "b"),
        ({"enum": ["\\b"]}, '"\\\\', "U\\b", "b"),
    ],
)
def test_only_a_redundant_escape_is_avoided(tmp_path, schema, prefix, ranking, expected):
    model = ScriptedModel(tmp_path, "hermes")
    assert select_token(model, create_format(schema), prefix, ranking) == expected


@pytest.mark.parametrize("marker_kind", ["special", "added"])
@pytest.mark.parametrize("fields", [TOOLS, REQUIRED_TOOLS], ids=["auto", "required"])
def test_stop_token_ends_a_complete_call(tmp_path, marker_kind, fields):
    model, tag = ScriptedModel(tmp_path, "hermes", marker_kind), "</tool_call>"
    fields = fields | {"stop_token_ids": model.tokenizer.encode(tag)}
    assert select_token(model, fields, HERMES_CALL.removesuffix(tag), [tag]) == tag
    fields["tools"] = [{"type": "function", "name": "add", "parameters": {"type": "object"}}]
    assert select_token(model, fields, HERMES_CALL.partition("}")[0], [tag, "a"]) == "a"


@pytest.mark.parametrize("marker_kind", ["special", "added"])
@pytest.mark.parametrize(
    ("fields", "text"), [(JSON_OBJECT, "</think>"), (REQUIRED_TOOLS, "<tool_call>"), (TOOLS, ",")]
)
def test_stop_token_that_would_cut_json_is_refused(tmp_path, marker_kind, fields, text):
    model = ScriptedModel(tmp_path, "hermes", marker_kind)
    with pytest.raises(FieldError, match=f"^stop_token_ids: .*'{text}'"):
        model.start_request(fields | {"stop_token_ids": model.tokenizer.encode(text)})


def test_schema_beside_json_object_is_enforced(tmp_path):
    fields = {"response_format": {"type": "json_object", "schema": {"required": ["name"]}}}
    assert select_token(ScriptedModel(tmp_path, "hermes"), fields, "{", '}"') == '"'


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("response_format", {"type": "json_object", "schema": {"type": "array"}}),
        ("response_format", {"type": "text", "schema": {"type": "array"}}),
        ("response_format", {"schema": {"type": "array"}} | create_format({})["response_format"]),
        ("tools", [{"type": "function", "name": "a", "parameters": {"type": "array"}}]),
        ("tools", [{"type": "function", "function": {"name": "a"}, "parameters": {"const": {}}}]),
    ],
)
def test_schema_that_cannot_apply_is_refused(tmp_path, name, value):
    with pytest.raises(FieldError, match=f"^{name}: "):
        ScriptedModel(tmp_path, "hermes").start_request({name: value})


def test_verification_refuses_a_token_after_a_violation(tiny_model_path):
    [end_token_id] = open_model(tiny_model_path).manifest.end_token_ids
    schema = {"type": "string", "pattern": "^a$"}
    plain_request = {"prompt": [97], "max_tokens": 60, "temperature": 0}
    request = plain_request | {"logit_bias": {str(end_token_id): 100}}
    [token_ids] = generate_reference(tiny_model_path, [request | create_format(schema)])
    continuation = plain_request | {"prompt": [97, *token_ids[:-1]], "max_tokens": 1}
    token_ids[-1:] = generate_reference(tiny_model_path, [continuation])[0]
    stream = request | create_format(schema | {"pattern": "^(?!a)a$"}) | {"token_ids": token_ids}
    assert verify_streams(tiny_model_path, [stream]) == [len(token_ids) - 1]
