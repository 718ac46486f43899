"""The grammar admits every form of a family's calls, and the parser finds exactly those."""

import json
import zlib
from types import SimpleNamespace

import jsonschema
import msgspec
import numpy as np
import pytest

from layerpool.gateway.openai.answer_parser import AnswerParser
from layerpool.gateway.openai.text import OutputDecoder
from layerpool.models.answer_syntax import create_answer_syntax
from layerpool.models.grammar import GrammarError
from layerpool.models.interface import SamplingParameters
from layerpool.models.output_grammar import MAX_PYTHON_SCHEMA_BYTES
from layerpool.models.sampling import sample_tokens
from layerpool.models.sampling_fields import SamplingFields
from layerpool.models.sequence_sampler import SequenceSampler
from tests.models.tokenizer_files import SPECIAL_TOKENS, create_document, write_tokenizer

pytestmark = pytest.mark.multiprocess

END_TOKEN_ID = SPECIAL_TOKENS.index("</s>")
MARKERS = ["<tool_call>", "</tool_call>", "[TOOL_CALLS]", "[ARGS]", "[CALL_ID]", "<|python_tag|>"]
MARKERS += ["<think>", "</think>"]
CALL_TEMPLATES = {
    "hermes": "<tool_call>{{ call.function | tojson }}",
    "mistral": "[TOOL_CALLS][{{ call.function | tojson }}]",
    "mistral-args": "[TOOL_CALLS]{{ call.function.name }}[ARGS]{}",
    "llama": '{"name": "{{ call.function.name }}", "parameters": {}}',
}


def create_object_schema(**properties):
    keywords = {"required": list(properties), "additionalProperties": False}
    return {"type": "object", "properties": properties, **keywords}


def create_format(schema):
    return {"response_format": {"type": "json_schema", "json_schema": {"schema": schema}}}


SCHEMAS = {
    "add": create_object_schema(a={"enum": ['}"', "é"]}),
    "add_all": create_object_schema(),
}
TOOLS = {"tools": [{"type": "function", "name": k, "parameters": v} for k, v in SCHEMAS.items()]}
JSON_OBJECT = {"response_format": {"type": "json_object"}}
A = '{"a": "}\\""}'
ADD, ADD_ALL = ("add", A), ("add_all", "{}")
HERMES_CALL = f'<tool_call>\n{{"name": "add", "arguments": {A}}}\n</tool_call>'
LLAMA_CALL = f'{{"name": "add", "parameters": {A}}}'
CALLS = [
    ("hermes", HERMES_CALL, [ADD]),
    ("hermes", HERMES_CALL + "\n", [ADD]),
    (
        "hermes",
        f'\n{HERMES_CALL}<tool_call>{{"name":"add_all","arguments":{{}}}}</tool_call>',
        [ADD, ADD_ALL],
    ),
    (
        "hermes",
        f'<tool_call>\n{{"arguments": {A}, "name": "add"}}\n</tool_call>\n{HERMES_CALL}',
        [ADD, ADD],
    ),
    (
        "hermes",
        f'<tool_call>[{{"name": "add", "arguments": {A}}}, '
        '{"arguments": {}, "name": "add_all"}]</tool_call>',
        [ADD, ADD_ALL],
    ),
    ("mistral", f'[TOOL_CALLS] [{{"name": "add", "arguments": {A}}}]', [ADD]),
    (
        "mistral",
        f'[TOOL_CALLS][{{"name": "add", "arguments": {A}, "id": "a1B2c3D4e"}}, '
        '{"name": "add_all", "arguments": {}}]',
        [ADD, ADD_ALL],
    ),
    (
        "mistral-args",
        f"[TOOL_CALLS]add_all[ARGS]{{}}[TOOL_CALLS]add[CALL_ID]a1B2c3D4e[ARGS]{A}",
        [ADD_ALL, ADD],
    ),
    (
        "mistral",
        f'[TOOL_CALLS][{{"arguments": {A}, "name": "add"}}]'
        '[TOOL_CALLS][{"name": "add_all", "arguments": {}}]',
        [ADD, ADD_ALL],
    ),
    ("llama", LLAMA_CALL, [ADD]),
    ("llama", f"{LLAMA_CALL}\n{LLAMA_CALL}", [ADD, ADD]),
    ("llama", f'<|python_tag|>{{"name": "add", "arguments": {A}}}', [ADD]),
    ("llama", f"<|python_tag|><function=add>{A}</function>", [ADD]),
    ("llama", f'\n\n{{"type": "function", "name": "add", "parameters": {A}}}', [ADD]),
    (
        "llama",
        f'<|python_tag|>{{\n    "type": "function",\n    "name": "add",\n    "parameters": {A}\n}}',
        [ADD],
    ),
    ("llama", f'{LLAMA_CALL}; {{"name":"add_all","parameters":{{}}}}', [ADD, ADD_ALL]),
    ("llama", f"<function=add>{A}</function>\n<function=add_all>{{}}</function>", [ADD, ADD_ALL]),
    ("llama", """[add(a='}"')]""", [ADD]),
    ("llama", '[ add_all(), add(a = "}\\"")\n]', [ADD_ALL, ADD]),
    ("llama", """<|python_tag|>[add(a='}"'),add_all()]""", [ADD, ADD_ALL]),
    ("llama", '<|python_tag|>add.call(a="}\\"")', [ADD]),
    ("llama", "<|python_tag|>add_all.call(); add_all.call()", [ADD_ALL, ADD_ALL]),
]


class ScriptedModel:
    """A tokenizer whose `MARKERS` are special tokens, added tokens, or spelled out."""

    def __init__(self, directory, tool_format, marker_kind="special", family="byte_fallback"):
        document = create_document(family)
        vocabulary = document["model"]["vocab"]
        vocabulary["<unused>"] = vocabulary.pop("[TOOL_CALLS]")
        entries = [token for token in document["added_tokens"] if token["content"] not in MARKERS]
        entries = [token for token in entries if token["special"]]
        for index, content in enumerate(MARKERS * (marker_kind != "text"), len(vocabulary)):
            fields = {"id": index, "content": content, "special": marker_kind == "special"}
            entries.append(entries[0] | fields)
        document |= {"added_tokens": entries, "normalizer": None}
        if family == "byte_fallback":
            document["normalizer"] = {"type": "Replace", "pattern": {"String": " "}, "content": "▁"}
        template = "{# </think> #}{{ tools }}{% for m in messages %}{% for call in m.tool_calls %}"
        template += CALL_TEMPLATES[tool_format] + "{% endfor %}{% endfor %}"
        self.tokenizer = write_tokenizer(directory, document, chat_template=template)
        self.manifest = SimpleNamespace(
            vocabulary_size=len(vocabulary) + len(MARKERS), end_token_ids=(END_TOKEN_ID,)
        )
        assert self.tokenizer.tool_format == tool_format

    def start_request(self, fields, prompt="x", seed=0):
        self._prompt = self.tokenizer.encode(prompt)
        fields = msgspec.convert(fields, SamplingFields)
        reasoning = self.tokenizer.detect_reasoning(self._prompt)
        options = fields.create_sampling_options(self, reasoning)
        syntax = create_answer_syntax(self.tokenizer, fields.create_answer_rules(reasoning))
        self._syntax = msgspec.msgpack.decode(msgspec.msgpack.encode(syntax), type=type(syntax))
        parameters = SamplingParameters(seed)
        self._sampler = SequenceSampler(self, parameters, options, self._prompt, (END_TOKEN_ID,))

    def find_forbidden_suffix(self, token_ids):
        """Return the text from the first token that the grammar forbids, or None."""
        for index, token_id in enumerate(token_ids):
            mask = self._sampler.create_parameters(token_ids[:index]).row_options.allowed_mask
            if not zlib.decompress(mask)[token_id // 8] >> token_id % 8 & 1:
                return b"".join(map(self.tokenizer.decode_bytes, token_ids[index:])).decode()
        return None

    def encode_answer(self, text):
        return [*self.tokenizer.encode(text), END_TOKEN_ID]

    def answer_with(self, text, fields, prompt="x"):
        self.start_request(fields, prompt)
        token_ids = self.encode_answer(text)
        assert self.find_forbidden_suffix(token_ids) is None
        return self.parse_answer(token_ids)

    def answer_randomly(self, fields, seed, prefix=""):
        self.start_request(fields, seed=seed)
        output = self.tokenizer.encode(prefix)
        logits = np.zeros((1, self.manifest.vocabulary_size), np.float32)
        logits[0, END_TOKEN_ID] = 1
        while output[-1:] != [END_TOKEN_ID]:
            output += sample_tokens(
                logits, [self._sampler.create_parameters(output)], [len(output)]
            )
        return self.parse_answer(output)

    def parse_answer(self, token_ids):
        """Return reasoning, content and calls, which must not depend on how the text is split."""
        detokenizer = self.tokenizer.create_detokenizer(self._prompt)
        marker_ids = self._syntax.marker_token_ids
        decoder = OutputDecoder(detokenizer, 10**6, (END_TOKEN_ID,), [], {}, marker_ids)
        pieces = list(map(decoder.decode_next, token_ids))
        results = []
        for texts in (pieces, ["".join(pieces)], list("".join(pieces))):
            parser = AnswerParser("id", self._syntax)
            parts = [*(parser.parse_next(t, False) for t in texts), parser.parse_next("", True)]
            arguments = "".join(delta.arguments for part in parts for delta in part.calls)
            assert arguments == "".join(call.arguments for call in parser.calls)
            assert all(call.is_complete for call in parser.calls)
            texts = ["".join(getattr(p, name) for p in parts) for name in ("reasoning", "content")]
            results.append((*texts, [(call.name, call.arguments) for call in parser.calls]))
        assert results[0] == results[1] == results[2]
        return results[0]


each_marker_kind = pytest.mark.parametrize("marker_kind", ["special", "added", "text"])
each_tool_format = pytest.mark.parametrize("tool_format", CALL_TEMPLATES)


@each_marker_kind
@pytest.mark.parametrize(("tool_format", "text", "calls"), CALLS)
def test_each_form_is_a_call_in_each_mode(tmp_path, marker_kind, tool_format, text, calls):
    model = ScriptedModel(tmp_path, tool_format, marker_kind)
    other_format = create_format(create_object_schema(total={"type": "integer"}))
    for fields in (
        TOOLS,
        TOOLS | {"tool_choice": "required"},
        TOOLS | JSON_OBJECT,
        TOOLS | other_format,
    ):
        assert model.answer_with(text, fields) == ("", "", calls)
        reasoning = f"é {text.strip()} no"
        expected_calls = model.answer_with(f"<think>\n{reasoning}\n</think>\n{text}", fields)[1:]
        assert expected_calls == ("", calls)
    if len(calls) > 1:
        model.start_request(TOOLS | {"parallel_tool_calls": False})
        assert model.find_forbidden_suffix(model.encode_answer(text))


@each_marker_kind
@pytest.mark.parametrize(
    ("tool_format", "text"),
    [
        ("hermes", HERMES_CALL),
        ("mistral", f'[TOOL_CALLS][{{"name": "add", "arguments": {A}}}]'),
        ("mistral-args", f"[TOOL_CALLS]add[ARGS]{A}"),
        ("llama", f"<|python_tag|>{LLAMA_CALL}"),
        ("llama", """<|python_tag|>add.call(a='}"')"""),
    ],
)
@pytest.mark.parametrize("content", ['a <tool {"name": "ana"} [ 青', "[a](b) ", '{"name": "a"}'])
def test_call_follows_text(tmp_path, marker_kind, tool_format, text, content):
    model = ScriptedModel(tmp_path, tool_format, marker_kind)
    assert model.answer_with(content + text, TOOLS) == ("", content, [ADD])


@pytest.mark.parametrize(
    ("tool_format", "text"),
    [
        ("mistral", f'Send [{{"name": "add", "arguments": {A}}}] to call it.'),
        ("mistral", f' [{{"name": "add", "arguments": {A}}}]'),
        ("llama", f"A call is {LLAMA_CALL}, for example."),
        ("llama", f'{{"step": {LLAMA_CALL}}}'),
        ("llama", '{"name": "ana", "parameters": {"b": 1}}'),
        ("llama", '{"name": "add", "age": 3}'),
        ("llama", "[address(a=1)]"),
        ("llama", "[add](https://example.com)"),
        ("llama", "Write [add_all()] or add_all.call()."),
        ("llama", "add_all.call()"),
        ("hermes", "[add_all()]"),
        ("hermes", f'{{"name": "add", "arguments": {A}}}'),
        ("hermes", "Calls start with <tool_call> and end with </tool_call>."),
        ("hermes", "Reasoning starts with <think> and ends with </think>."),
    ],
)
def test_text_that_quotes_a_call_is_content(tmp_path, tool_format, text):
    model = ScriptedModel(tmp_path, tool_format, "added" if "<" in text else "special")
    assert model.answer_with(text, TOOLS) == ("", text, [])


@each_tool_format
@pytest.mark.parametrize(
    "value",
    [
        {"step": {"name": "add", "parameters": {"b": True}}},
        {"name": "add", "parameters": {"b": True}},
        {"name": "add", "parameters": {"a": "é"}, "reason": "x"},
        {"name": "add", "parameters": "é"},
        {"name": "ana", "age": 3},
        {"type": "fruit"},
        {"text": '<tool_call>{"name": "add", "arguments": {}} [TOOL_CALLS]add[ARGS]{}'},
    ],
)
def test_json_answer_is_not_a_call(tmp_path, tool_format, value):
    model, text = (
        ScriptedModel(tmp_path, tool_format, "added"),
        json.dumps(value, ensure_ascii=False),
    )
    exact_format = create_format(
        create_object_schema(**{k: {"const": v} for k, v in value.items()})
    )
    for response_format in (JSON_OBJECT, exact_format):
        assert model.answer_with(text, TOOLS | response_format) == ("", text, [])


def create_tool(schema):
    return {"tools": [{"type": "function", "name": "f", "parameters": schema}]}


@pytest.mark.parametrize(
    "arguments",
    [
        {"a": 1, "b": -2.5e-07, "c": 2**70},
        {"a": True, "b": None, "None": [False, [], {}]},
        {"text": 'it\'s "x=1"), True \\ \n \x00 é 青 😀', "other": "it's", "empty": ""},
        {"a": {"b=": {"True": ["c", 1]}}, "user-id": 7},
        {},
    ],
)
def test_python_arguments_become_json(tmp_path, arguments):
    model = ScriptedModel(tmp_path, "llama")
    types = {int: "integer", float: "number", str: "string", bool: "boolean"}
    typed = {k: {"type": types[type(v)]} if type(v) in types else {} for k, v in arguments.items()}
    exact = {key: {"const": value} for key, value in arguments.items()}
    for schema in ({"type": "object"}, create_object_schema(**typed), {"properties": exact}):
        for format_value in (repr, json.dumps):
            keywords = ", ".join(f"{k}={format_value(v)}" for k, v in reversed(arguments.items()))
            _, content, calls = model.answer_with(f"[f({keywords})]", create_tool(schema))
            assert (content, [json.loads(text) for _, text in calls]) == ("", [arguments])


@pytest.mark.parametrize(
    ("keywords", "forbidden"),
    [
        ("", ")"),
        ("a='1'", "'1')"),
        ("a=1, a=1", "a=1)"),
        ("a=1, c=1", "c=1)"),
        ("a=1, b='AB1'", "1')"),
        ("1", "1)"),
    ],
)
def test_python_arguments_follow_the_schema(tmp_path, keywords, forbidden):
    model = ScriptedModel(tmp_path, "llama")
    schema = create_object_schema(a={"type": "integer"}, b={"pattern": "^[A-Z]+$"})
    model.start_request(create_tool(schema | {"required": ["a"]}))
    suffix = model.find_forbidden_suffix(model.encode_answer(f"[f({keywords})]"))
    assert suffix.replace("▁", " ").lstrip() == f"{forbidden}]</s>"


def test_python_call_is_text_beside_large_schemas(tmp_path):
    fields = create_tool({"description": "a" * MAX_PYTHON_SCHEMA_BYTES})
    assert ScriptedModel(tmp_path, "llama").answer_with("[f(a=1)]", fields) == ("", "[f(a=1)]", [])


def test_python_arguments_are_validated(tmp_path):
    model = ScriptedModel(tmp_path, "llama")
    with pytest.raises(GrammarError, match="function 'f': invalid answer"):
        model.answer_with(
            "[f(a=[1, 1])]", create_tool({"properties": {"a": {"uniqueItems": True}}})
        )


@pytest.mark.parametrize("text", ["[true, false]", '[\n  "add(a=1)"\n]', "[]"])
def test_json_array_is_not_a_python_call(tmp_path, text):
    model = ScriptedModel(tmp_path, "llama")
    fields = create_tool({"type": "object"}) | create_format({"type": "array"})
    assert model.answer_with(text, fields) == ("", text, [])
    assert model.answer_with("[f(a=1)]", fields) == ("", "", [("f", '{"a": 1}')])


def test_instance_of_a_schema_with_the_members_of_a_call_is_an_answer(tmp_path):
    model = ScriptedModel(tmp_path, "llama")
    schema = create_object_schema(name={"const": "add"}, parameters={"type": "object"})
    fields = TOOLS | create_format(schema)
    assert model.answer_with(LLAMA_CALL, fields) == ("", LLAMA_CALL, [])
    assert model.answer_with(f"<|python_tag|>{LLAMA_CALL}", fields) == ("", "", [ADD])
    assert model.answer_with('{"name": "add_all", "parameters": {}}', fields) == ("", "", [ADD_ALL])


@each_marker_kind
@pytest.mark.parametrize(("prompt", "start"), [("x", "<think>\n"), ("x<think>\n", "")])
def test_rules_apply_after_the_reasoning(tmp_path, marker_kind, prompt, start):
    model = ScriptedModel(tmp_path, "hermes", marker_kind)
    for fields, answer in ((JSON_OBJECT, '{"total": 42}'), (TOOLS, "Hello.")):
        text = f"{start}Six {{ times.\n</think>\n\n{answer}"
        assert model.answer_with(text, fields, prompt) == ("Six { times.", answer, [])
    assert model.answer_with(f"{start}Six", TOOLS, prompt) == ("Six", "", [])
    for text, forbidden in ((f"{start}Six", "</s>"), (f"{start}Six</think>Hi", "Hi</s>")):
        model.start_request(JSON_OBJECT, prompt)
        assert model.find_forbidden_suffix(model.encode_answer(text)) == forbidden


def test_prompt_that_ends_the_reasoning_disables_it(tmp_path):
    model = ScriptedModel(tmp_path, "hermes", "added")
    model.start_request(JSON_OBJECT, "x<think>\n\n</think>\n\n")
    assert model.find_forbidden_suffix(model.encode_answer("<think>")) == "<think></s>"


@each_marker_kind
@each_tool_format
@pytest.mark.parametrize("family", ["byte_level", "byte_fallback"])
def test_random_answer_is_an_instance_or_valid_calls(tmp_path, marker_kind, tool_format, family):
    model, call_counts = ScriptedModel(tmp_path, tool_format, marker_kind, family), set()
    schema = create_object_schema(name={"enum": ["add", "x"]}, parameters={"enum": [{}, {"b": 1}]})
    for seed in range(40):
        fields = TOOLS | ({"tool_choice": "required"} if seed % 2 else create_format(schema))
        prefix = "<think></think>" + '{"name": "' * (seed % 4 == 0)
        _, content, calls = model.answer_randomly(fields, seed, prefix)
        call_counts.add(min(len(calls), 2))
        if calls or seed % 2:
            assert calls and content == ""
        else:
            jsonschema.validate(json.loads(content), schema)
        for name, arguments in calls:
            jsonschema.validate(json.loads(arguments), SCHEMAS[name])
    assert call_counts == {0, 1, 2}
    fields = TOOLS | {"tool_choice": {"type": "function", "name": "add_all"}}
    assert [name for name, _ in model.answer_randomly(fields, 0, "<think></think>")[2]] == [
        "add_all"
    ]


@each_tool_format
def test_largest_tool_count_is_accepted(tmp_path, tool_format):
    parameters = create_object_schema(a={"enum": ['}"']}, b={"type": "integer"})
    parameters["required"] = ["a"]
    names = ["add", *(f"function_{index}" for index in range(127))]
    fields = {"tools": [{"type": "function", "name": n, "parameters": parameters} for n in names]}
    model = ScriptedModel(tmp_path, tool_format, "added")
    for _, text, calls in (case for case in CALLS if case[0] == tool_format):
        if ADD_ALL not in calls:
            assert model.answer_with(text, fields)[2] == calls
