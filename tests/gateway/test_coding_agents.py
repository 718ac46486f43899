"""The requests of Codex CLI 0.183 and opencode 1.19, with shorter texts and fewer tools."""

import json
import re
import tomllib
from pathlib import Path

import pytest

from tests.gateway.events import read_events, read_json
from tests.gateway.test_answers import decode_prompt, post_body, start_scripted  # noqa: F401

pytestmark = pytest.mark.multiprocess


def create_function(name, **properties):
    schema = {"type": "object", "properties": properties, "additionalProperties": False}
    return {"type": "function", "name": name, "strict": False, "parameters": schema}


def create_message(role, *texts):
    content = [{"type": "input_text", "text": text} for text in texts]
    return {"type": "message", "id": "msg_1", "role": role, "content": content}


def format_call(name, arguments):
    return f"<tool_call>\n{json.dumps({'name': name, 'arguments': arguments})}\n</tool_call>"


GOALS = {"type": "namespace", "name": "goals", "description": "About goals."}
GOALS["tools"] = [create_function("get_goal"), create_function("exec_command")]
CODEX_BODY = {
    "model": "default",
    "input": [
        create_message("developer", "Be brief."),
        create_message("developer", "Skills.", "Permissions."),
        create_message("user", "Environment."),
        create_message("user", "Show note.txt"),
    ],
    "tools": [
        create_function("exec_command", cmd={"type": "string"}, yield_time_ms={"type": "number"}),
        GOALS,
        {"type": "web_search", "external_web_access": False},
    ],
    "tool_choice": "auto",
    "parallel_tool_calls": True,
    "reasoning": {"summary": "auto"},
    "store": False,
    "stream": True,
    "include": ["reasoning.encrypted_content"],
    "prompt_cache_key": "thread-1",
    "client_metadata": {"originator": "codex_exec", "turn_id": "turn-1"},
}
TIMEOUT_SCHEMA = {"type": "integer", "exclusiveMinimum": 0}
TIMEOUT_SCHEMA |= {"minimum": -9007199254740991, "maximum": 9007199254740991}
BASH_SCHEMA = {
    "$schema": "https://json-schema.org/draft/2020-12/schema",
    "type": "object",
    "properties": {"command": {"type": "string"}, "timeout": TIMEOUT_SCHEMA},
    "required": ["command"],
}
OPENCODE_BODY = {
    "model": "default",
    "max_tokens": 200,
    "messages": [{"role": "system", "content": "Be brief."}, {"role": "user", "content": "Hi"}],
    "tools": [{"type": "function", "function": {"name": "bash", "parameters": BASH_SCHEMA}}],
    "tool_choice": "auto",
    "stream": True,
    "stream_options": {"include_usage": True},
}


@pytest.mark.parametrize(
    ("namespace", "name"),
    [(None, "exec_command"), ("goals", "get_goal"), ("goals", "exec_command")],
)
async def test_codex_completes_a_turn(start_scripted, session, namespace, name):  # noqa: F811
    qualified_name = f"{namespace}.{name}" if namespace else name
    gateway = await start_scripted(format_call(qualified_name, {}), "byte_level")
    events = await read_events(post_body(session, gateway, **CODEX_BODY))
    prompt = decode_prompt(gateway)
    assert prompt.count(b"About goals.") == 1
    assert b"goals.get_goal" in prompt
    assert b"web_search" not in prompt
    [call] = events[-1]["response"]["output"]
    for item in [call, *(event["item"] for event in events if "item" in event)]:
        assert (item.get("namespace"), item["name"]) == (namespace, name)

    gateway.backend.script = gateway.model.tokenizer.encode("done")
    result = {"type": "function_call_output", "call_id": call["call_id"], "output": "note-1"}
    body = CODEX_BODY | {"input": [*CODEX_BODY["input"], call, result]}
    events = await read_events(post_body(session, gateway, **body))
    assert events[-1]["response"]["output"][0]["content"][0]["text"] == "done"
    assert format_call(qualified_name, {}).encode() in decode_prompt(gateway)
    assert b"note-1" in decode_prompt(gateway)


async def test_tool_choice_selects_a_long_name_in_a_namespace(start_scripted, session):  # noqa: F811
    names = {"namespace": "n" * 64, "name": "f" * 64}
    gateway = await start_scripted(format_call(".".join(names.values()), {}), "byte_level")
    tools = [GOALS | {"name": names["namespace"], "tools": [create_function(names["name"])]}]
    body = {"input": "hi", "tools": tools, "tool_choice": {"type": "function", **names}}
    [call] = (await read_json(post_body(session, gateway, **body)))["output"]
    assert call.items() >= names.items()


@pytest.mark.parametrize(
    ("tools", "parameter"),
    [
        ([{"type": "web_search"}], "tools[0].type"),
        ([GOALS, {"type": "file_search"}], "tools[1].type"),
        ([GOALS | {"name": None}], "tools[0].name"),
        ([GOALS | {"tools": [{"type": "function"}]}], "tools[0].tools[0].name"),
        ([GOALS | {"tools": [GOALS]}], "tools[0].tools[0].type"),
        ([GOALS, create_function("goals.get_goal")], "tools"),
        ([GOALS | {"name": f"n{index}"} for index in range(65)], "tools"),
    ],
)
async def test_unsupported_tools_are_refused(gateway, session, tools, parameter):
    answer = await read_json(post_body(session, gateway, input="hi", tools=tools), 400)
    assert answer["error"]["param"] == parameter


async def test_opencode_completes_a_turn(start_scripted, session):  # noqa: F811
    gateway = await start_scripted(format_call("bash", {"command": "ls"}), "byte_level")
    *chunks, _, _ = await read_events(post_body(session, gateway, **OPENCODE_BODY))
    assert chunks[-1]["choices"][0]["finish_reason"] == "tool_calls"
    deltas = [call for c in chunks for call in c["choices"][0]["delta"].get("tool_calls", [])]
    arguments = "".join(delta["function"]["arguments"] for delta in deltas)
    assert json.loads(arguments) == {"command": "ls"}

    gateway.backend.script = gateway.model.tokenizer.encode("done")
    call = deltas[0] | {"function": {"name": "bash", "arguments": arguments}}
    messages = [
        *OPENCODE_BODY["messages"],
        {"role": "assistant", "content": "", "tool_calls": [call]},
        {"role": "tool", "tool_call_id": call["id"], "content": "note-1"},
    ]
    body = OPENCODE_BODY | {"messages": messages}
    *chunks, _, _ = await read_events(post_body(session, gateway, **body))
    assert "".join(chunk["choices"][0]["delta"]["content"] for chunk in chunks) == "done"
    assert b"note-1" in decode_prompt(gateway)


def test_documented_codex_settings_disable_the_tools_that_the_pool_refuses():
    page = (Path(__file__).parents[2] / "docs/api.md").read_text()
    settings = tomllib.loads(re.findall(r"(?s)# ~/.codex/config.toml(.*?)```", page)[0])
    assert (settings["web_search"], settings["features"]["view_image"]) == ("disabled", False)
