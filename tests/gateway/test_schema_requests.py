"""Long decimals, a checkpoint's stop strings and ambiguous calls, through the HTTP API."""

import json
import threading

import pytest

from layerpool.gateway.openai import answer_parser
from tests.gateway import test_answers
from tests.gateway.events import read_json
from tests.gateway.test_answers import FUNCTION, MESSAGES, decode_prompt, post_body
from tests.models.test_answer_formats import CALL_TEMPLATES, JSON_OBJECT

pytestmark = pytest.mark.multiprocess

start_scripted = test_answers.start_scripted

LONG_DECIMAL = "999999999999999.9999"
TOOLS = {"tools": [{"type": "function", **FUNCTION}]}
ARGUMENTS = '{"a": "User: b"}'
LLAMA_TEMPLATE = (
    "{{ tools }}{% for m in messages %}{{ m.content }}{% for call in m.tool_calls %}"
    + CALL_TEMPLATES["llama"]
    + "{% endfor %}{% endfor %}"
)


async def post_number(session, gateway, path, body, number=LONG_DECIMAL):
    """Send `number` in place of each string "NUMBER". Returns the status and the text."""
    data = json.dumps(body).replace('"NUMBER"', number)
    async with session.post(f"{gateway.url}/v1/{path}", data=data) as response:
        return response.status, await response.text()


@pytest.mark.parametrize("config", [{}, {"chat_template": LLAMA_TEMPLATE}], ids=["json", "repr"])
@pytest.mark.parametrize("is_streamed", [False, True])
async def test_long_decimal_of_a_schema_is_not_rounded(
    start_scripted, session, config, is_streamed
):
    gateway = await start_scripted("a", "byte_level", **config)
    schema = {"properties": {"a": {"maximum": "NUMBER"}}}
    body = {"input": "hi", "tools": [{"type": "function", "name": "add", "parameters": schema}]}
    status, text = await post_number(session, gateway, "responses", body | {"stream": is_streamed})
    assert status == 200 and f'"maximum":{LONG_DECIMAL}' in text
    assert LONG_DECIMAL in gateway.backend.streams[-1].request.sampling_options.grammar
    assert f": {LONG_DECIMAL}}}".encode() in decode_prompt(gateway)


async def test_long_decimal_of_a_history_is_not_rounded(start_scripted, session):
    gateway = await start_scripted("a", "byte_level")
    arguments = f'{{"a": {LONG_DECIMAL}}}'
    call = {"type": "function_call", "call_id": "1", "name": "add", "arguments": arguments}
    result = {"type": "function_call_output", "call_id": "1", "output": "2"}
    first = await read_json(post_body(session, gateway, input=[*MESSAGES, call, result]))
    await read_json(post_body(session, gateway, input="hi", previous_response_id=first["id"]))
    assert arguments.encode() in decode_prompt(gateway)


@pytest.mark.parametrize(
    ("fields", "number", "expected"),
    [
        ({"temperature": "NUMBER"}, "0.69999999999999996", "text_completion"),
        ({"temperature": "NUMBER"}, "1e999", "invalid_json"),
        ({"temperature": "NUMBER"}, "1e-" + "9" * 30, "invalid_json"),
        ({"user": ["NUMBER"] * 40_000}, "1.5", "request_too_large"),
        (
            {"response_format": {"type": "json_schema", "schema": {"minimum": "NUMBER"}}},
            "1e-999999999",
            "schema_too_large",
        ),
    ],
)
async def test_extreme_numbers(start_scripted, session, fields, number, expected):
    gateway = await start_scripted("a")
    _, text = await post_number(session, gateway, "completions", {"prompt": "a"} | fields, number)
    assert expected in text


@pytest.mark.parametrize(
    ("fields", "text", "expected"),
    [
        (JSON_OBJECT, ARGUMENTS, ARGUMENTS),
        (TOOLS, f'a<tool_call>{{"name": "add", "arguments": {ARGUMENTS}}}</tool_call>', ARGUMENTS),
        (TOOLS, f'<tool_call>{{"arguments": {ARGUMENTS}, "name": "add"}}</tool_call>', ARGUMENTS),
        (TOOLS, ARGUMENTS, '{"a": "'),
        (JSON_OBJECT | {"stop": "User:"}, ARGUMENTS, '{"a": "'),
    ],
)
async def test_checkpoint_stop_string_ends_only_free_text(
    start_scripted, session, fields, text, expected
):
    config = {"stop_strings": ["User:"], "eos_token": "<|im_end|>"}
    gateway = await start_scripted(text + "<|im_end|>", "byte_level", **config)
    [choice] = (await read_json(post_body(session, gateway, messages=MESSAGES, **fields)))[
        "choices"
    ]
    calls = choice["message"].get("tool_calls")
    assert (
        calls[0]["function"]["arguments"] if calls else choice["message"]["content"]
    ) == expected


@pytest.mark.parametrize("body", [{"messages": MESSAGES}, {"input": "hi"}], ids=str)
@pytest.mark.parametrize("is_streamed", [False, True])
async def test_ambiguous_call_is_validated_off_the_event_loop(
    start_scripted, session, monkeypatch, body, is_streamed
):
    threads, find_violation = [], answer_parser.find_violation

    def record_thread(*arguments):
        threads.append(threading.current_thread())
        return find_violation(*arguments)

    monkeypatch.setattr(answer_parser, "find_violation", record_thread)
    text = f'{{"name": "add", "parameters": {ARGUMENTS}}}<|im_end|>'
    config = {"chat_template": LLAMA_TEMPLATE, "eos_token": "<|im_end|>"}
    gateway = await start_scripted(text, "byte_level", **config)
    body = body | TOOLS | JSON_OBJECT | {"stream": is_streamed}
    async with post_body(session, gateway, **body) as response:
        assert f'"arguments":{json.dumps(ARGUMENTS)}' in await response.text()
    assert threads and threading.current_thread() not in threads
