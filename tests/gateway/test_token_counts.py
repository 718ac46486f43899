"""`/tokenize`, `/detokenize` and `/v1/responses/input_tokens`."""

import asyncio
import threading

import aiohttp
import msgspec
import pytest

from layerpool.gateway.bodies import MAX_BODY_BYTES, MAX_NESTING_DEPTH
from tests.gateway.conftest import create_session
from tests.gateway.events import read_json
from tests.gateway.fakes import wait_until
from tests.gateway.test_answers import (
    FUNCTION,
    MESSAGES,
    create_client,
    post_body,
    start_scripted,  # noqa: F401
)

pytestmark = pytest.mark.multiprocess

TOOLS = [{"type": "function", **FUNCTION}]
BODIES = {
    "tokenize": {"prompt": "a"},
    "detokenize": {"tokens": [1]},
    "v1/responses/input_tokens": {"input": "a"},
}


@pytest.mark.parametrize("family", ["byte_level", "byte_fallback"])
@pytest.mark.parametrize(
    "body",
    [
        {"prompt": "a €<|im_end|>"},
        {"messages": [{"role": "system", "content": "<|im_end|>"}, *MESSAGES]},
        {"messages": MESSAGES, "tools": TOOLS, "temperature": 0.5},
    ],
)
async def test_tokens_are_those_of_a_request(start_scripted, session, family, body):  # noqa: F811
    gateway = await start_scripted("b", family)
    result = await read_json(session.post(f"{gateway.url}/tokenize", json=body))
    assert not gateway.backend.streams
    usage = (await read_json(post_body(session, gateway, **body)))["usage"]
    token_ids = gateway.backend.streams[-1].request.prompt_token_ids
    assert result == {"count": usage["prompt_tokens"], "max_model_len": 2000, "tokens": token_ids}


@pytest.mark.parametrize("text", ["", "a €\n b", "a<|im_end|>", "€" * 600])
async def test_detokenize_restores_the_text(start_scripted, session, text):  # noqa: F811
    gateway = await start_scripted("b", "byte_level")
    body = {"prompt": text, "add_special_tokens": False}
    tokens = (await read_json(session.post(f"{gateway.url}/tokenize", json=body)))["tokens"]
    result = await read_json(session.post(f"{gateway.url}/detokenize", json={"tokens": tokens}))
    assert result == {"prompt": text}


async def test_input_tokens_equal_the_usage(start_scripted, api_key):  # noqa: F811
    gateway = await start_scripted("b", "byte_level")
    options = {"model": "fake", "input": "hi", "instructions": "Be brief.", "tools": TOOLS}
    async with create_client(gateway, api_key) as client:
        for _ in range(2):
            count = await client.responses.input_tokens.count(**options)
            response = await client.responses.create(**options)
            assert count.object == "response.input_tokens"
            assert count.input_tokens == response.usage.input_tokens
            options["previous_response_id"] = response.id


async def test_count_generates_no_rest_of_a_previous_response(gateway, session):
    gateway.backend.token_limit = 0
    stream = await session.post(f"{gateway.url}/v1/responses", json={"input": "a", "stream": True})
    await wait_until(lambda: gateway.backend.streams)
    stream.close()
    await wait_until(lambda: gateway.backend.streams[0].is_closed)
    gateway.backend.token_limit = 2000
    body = {"input": "b", "previous_response_id": stream.headers["X-Request-Id"]}
    url = f"{gateway.url}/v1/responses/input_tokens"
    error = (await read_json(session.post(url, json=body), 400))["error"]
    assert error["param"] == "previous_response_id" and "is unfinished" in error["message"]
    assert len(gateway.backend.streams) == 1


async def test_tokens_beyond_the_context_are_decoded_up_to_a_size(
    start_scripted,  # noqa: F811
    session,
    monkeypatch,
):
    gateway, text = await start_scripted("b", "byte_level"), "€" * 3000
    body = {"prompt": text, "add_special_tokens": False, "return_token_strs": False}
    body["continue_final_message"] = False
    tokens = (await read_json(session.post(f"{gateway.url}/tokenize", json=body)))["tokens"]
    assert len(tokens) > gateway.model.manifest.max_context_tokens
    url, body = f"{gateway.url}/detokenize", {"tokens": tokens}
    assert await read_json(session.post(url, json=body)) == {"prompt": text}
    monkeypatch.setattr("layerpool.gateway.endpoints.tokenization.MAX_TEXT_BYTES", 8999)
    assert (await read_json(session.post(url, json=body), 400))["error"]["param"] == "tokens"


@pytest.mark.parametrize("depth", [MAX_NESTING_DEPTH - 5, 400, 960])
@pytest.mark.parametrize("brackets", [("[", "]"), ('{"a":', "}")])
@pytest.mark.parametrize(
    ("path", "template"),
    [
        ("responses", '{"input":"a","tools":[{"type":"function","name":"f","other":%s}]}'),
        (
            "responses",
            '{"input":"a","tools":[{"type":"function","name":"f","parameters":{"a":%s}}]}',
        ),
        ("responses", '{"input":"a","text":{"format":{"type":"text","other":%s}}}'),
        ("responses/input_tokens", '{"input":"a","chat_template_kwargs":{"a":%s}}'),
        ("chat/completions", '{"messages":[{"role":"user","content":"a"}],"user":%s}'),
    ],
)
async def test_nested_field_gets_an_answer_or_a_400(
    start_scripted,  # noqa: F811
    session,
    path,
    template,
    brackets,
    depth,
):
    gateway = await start_scripted("b", "byte_level")
    body = template % (brackets[0] * depth + '"[{"' + brackets[1] * depth)
    async with session.post(f"{gateway.url}/v1/{path}", data=body) as response:
        assert response.status in (200, 400)
        is_too_deep = "levels of arrays and objects" in await response.text()
    assert is_too_deep == (depth > MAX_NESTING_DEPTH)


async def test_prompt_beyond_the_context_is_counted(gateway, session):
    result = await read_json(session.post(f"{gateway.url}/tokenize", json={"prompt": "a" * 5000}))
    assert result["count"] == 5000


@pytest.mark.parametrize(
    ("path", "body", "parameter"),
    [
        ("tokenize", {}, "prompt"),
        ("tokenize", {"prompt": [1]}, "prompt"),
        ("tokenize", {"prompt": "a" * 64001}, "prompt"),
        ("tokenize", {"prompt": "a", "messages": MESSAGES}, "prompt"),
        ("tokenize", {"messages": MESSAGES, "add_special_tokens": True}, "add_special_tokens"),
        ("detokenize", {"tokens": [-1]}, "tokens"),
        ("detokenize", {"tokens": [2**70]}, "tokens"),
        ("v1/responses/input_tokens", {"input": "a" * 64001}, "input"),
        *((path, {"model": "a" * MAX_BODY_BYTES}, "body") for path in BODIES),
    ],
    ids=lambda value: str(value)[:30],
)
async def test_invalid_body_is_refused(gateway, session, path, body, parameter):
    answer = await read_json(session.post(f"{gateway.url}/{path}", json=body), 400)
    assert answer["error"]["param"] == parameter


@pytest.mark.parametrize("path", BODIES)
async def test_key_and_model_are_checked(gateway, session, path):
    url, body = f"{gateway.url}/{path}", BODIES[path]
    await read_json(session.post(url, json=body | {"model": "other"}), 404)
    async with aiohttp.ClientSession() as anonymous_session:
        await read_json(anonymous_session.post(url, json=body), 401)


@pytest.mark.parametrize("path", BODIES)
async def test_slow_tokenizer_does_not_block_the_loop(gateway, session, path):
    has_started, may_end = threading.Event(), threading.Event()

    def run_blocked(*arguments):
        has_started.set()
        assert may_end.wait(30)
        return []

    gateway.model.tokenizer.encode = gateway.model.tokenizer.decode = run_blocked
    task = asyncio.create_task(read_json(session.post(f"{gateway.url}/{path}", json=BODIES[path])))
    await wait_until(has_started.is_set)
    await read_json(session.get(f"{gateway.url}/v1/models"))
    may_end.set()
    await task


@pytest.mark.parametrize(("stall_timeout_s", "body_timeout_s"), [(0.5, 60), (600, 0.5)])
async def test_client_that_reads_no_answer_is_disconnected(
    start_gateway, api_key, monkeypatch, stall_timeout_s, body_timeout_s
):
    monkeypatch.setattr("layerpool.gateway.endpoints.tokenization.BODY_TIMEOUT_S", body_timeout_s)
    gateway = await start_gateway(stall_timeout_s=stall_timeout_s)
    manifest = gateway.model.manifest
    gateway.model.manifest = msgspec.structs.replace(manifest, max_context_tokens=2**17)
    async with create_session(api_key) as session:
        response = await session.post(f"{gateway.url}/tokenize", json={"prompt": "x" * 4_000_000})
        assert response.status == 200
        await asyncio.sleep(5)
        with pytest.raises(aiohttp.ClientPayloadError):
            await response.read()
