"""Parameters that clients send by default, and the reasoning effort."""

import pytest

from tests.gateway.events import read_json
from tests.gateway.test_answers import (
    MESSAGES,
    decode_prompt,
    post_body,
    start_scripted,  # noqa: F401
)
from tests.models.tokenizer_files import CHATML

CHAT = {"messages": MESSAGES, "max_tokens": 5, "seed": 1}
MCP_FUNCTION = {"name": "a", "inputSchema": {"type": "object"}}
RESPONSE = {"input": "hi", "max_output_tokens": 5, "seed": 1}
SWITCH_TEMPLATE = (
    CHATML + "{{ reasoning_effort }}{% if enable_thinking is false %}<think></think>{% endif %}"
)


def create_effort_body(api, effort):
    if api == "chat":
        return CHAT | {"reasoning_effort": effort}
    return RESPONSE | {"reasoning": {"effort": effort}}


@pytest.mark.parametrize(
    ("body", "fields"),
    [
        (CHAT, {"verbosity": "medium"}),
        (CHAT, {"reasoning_effort": "none"}),
        (CHAT, {"reasoning_effort": "high"}),
        (CHAT, {"prediction": {"type": "content", "content": "a"}}),
        (RESPONSE, {"text": {"verbosity": "medium"}}),
        (RESPONSE, {"reasoning": {"effort": None, "summary": None}}),
        (RESPONSE, {"reasoning": {"effort": "medium", "summary": "auto", "context": "auto"}}),
        (RESPONSE, {"include": ["reasoning.encrypted_content"], "store": False}),
        (RESPONSE, {"truncation": "auto", "max_tool_calls": 3, "context_management": []}),
    ],
)
async def test_neutral_value_changes_no_generation(gateway, session, body, fields):
    for extra_fields in ({}, fields):
        await read_json(post_body(session, gateway, **body, **extra_fields))
    first, second = (stream.request for stream in gateway.backend.streams)
    for name in ("prompt_token_ids", "max_tokens", "sampling", "sampling_options"):
        assert getattr(first, name) == getattr(second, name)


@pytest.mark.parametrize(
    ("body", "parameter"),
    [
        (CHAT | {"verbosity": "low"}, "verbosity"),
        ({"messages": [{"role": "user", "content": "a", "images": ["b"]}]}, "messages[0].images"),
        (CHAT | {"tools": [{"type": "function", "function": MCP_FUNCTION}]}, "tools[0].function"),
        (CHAT | {"reasoning_effort": "some"}, "reasoning_effort"),
        (RESPONSE | {"reasoning": {"summary": "detailed"}}, "reasoning.summary"),
        (RESPONSE | {"truncation": "auto", "input": "a" * 2000}, "input"),
    ],
)
async def test_value_that_cannot_be_applied_is_refused(gateway, session, body, parameter):
    assert (await read_json(post_body(session, gateway, **body), 400))["error"][
        "param"
    ] == parameter


@pytest.mark.parametrize("api", ["chat", "response"])
async def test_template_gets_the_reasoning_effort(start_scripted, session, api):  # noqa: F811
    gateway = await start_scripted("42", "byte_level", chat_template=SWITCH_TEMPLATE)
    for effort, variables, expected_suffix in [
        (None, {}, b"assistant\n"),
        ("high", {}, b"assistant\nhigh"),
        ("none", {}, b"assistant\nnone<think></think>"),
        ("high", {"enable_thinking": False}, b"assistant\nhigh<think></think>"),
    ]:
        body = create_effort_body(api, effort) | {"chat_template_kwargs": variables}
        await read_json(post_body(session, gateway, **body))
        assert decode_prompt(gateway).endswith(expected_suffix)


@pytest.mark.parametrize("api", ["chat", "response"])
async def test_no_effort_ends_a_block_that_the_model_could_begin(start_scripted, session, api):  # noqa: F811
    gateway = await start_scripted(
        "42", "byte_level", chat_template=CHATML + "{# <think></think> #}"
    )
    for effort, expected_suffix in ("low", b"assistant\n"), ("none", b"<think>\n\n</think>\n\n"):
        await read_json(post_body(session, gateway, **create_effort_body(api, effort)))
        assert decode_prompt(gateway).endswith(expected_suffix)


@pytest.mark.parametrize("api", ["chat", "response"])
async def test_model_that_always_reasons_refuses_no_effort(start_scripted, session, api):  # noqa: F811
    gateway = await start_scripted("42", "byte_level", chat_template=CHATML + "<think>\n")
    await read_json(post_body(session, gateway, **create_effort_body(api, "low")))
    answer = await read_json(post_body(session, gateway, **create_effort_body(api, "none")), 400)
    assert answer["error"]["param"] == ("reasoning_effort" if api == "chat" else "reasoning.effort")
