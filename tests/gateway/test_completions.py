import asyncio
import io
import socket
import threading

import pytest

from layerpool.errors import PoolOverloadedError, PoolUnavailableError
from layerpool.gateway.bodies import MAX_BODY_BYTES
from tests.gateway.events import join_text, read_event, read_events, read_json
from tests.gateway.fakes import END_TOKEN_ID, FakeModel, get_expected_text, wait_until
from tests.gateway.stored_requests import (
    read_state,
)

MESSAGES = [{"role": "user", "content": "hi"}]


@pytest.fixture
def post(gateway, session):
    def post_body(**body):
        path = "chat/completions" if "messages" in body else "completions"
        return session.post(f"{gateway.url}/v1/{path}", json={"model": "fake", **body})

    return post_body


async def test_stream_has_one_chunk_per_token(gateway, post):
    gateway.backend.tokens_per_step = 3
    options = {"return_token_ids": True, "stream_options": {"include_usage": True}}
    *chunks, usage, end = await read_events(post(prompt="ab", max_tokens=8, stream=True, **options))
    choices = [chunk["choices"][0] for chunk in chunks]
    expected = get_expected_text(chunks[0]["seed"], 8)
    assert [choice["text"] for choice in choices] == list(expected)
    assert [choice["token_ids"] for choice in choices] == [[ord(letter)] for letter in expected]
    assert [choice["token_index"] for choice in choices] == list(range(8))
    assert [choice["finish_reason"] for choice in choices] == [None] * 7 + ["length"]
    assert [choice.get("prompt_token_ids") for choice in choices] == [[97, 98]] + [None] * 7
    assert all(chunk["usage"] is None for chunk in chunks)
    counts = {"prompt_tokens": 2, "completion_tokens": 8, "total_tokens": 10}
    assert usage["usage"] == counts | {"prompt_tokens_details": {"cached_tokens": 0}}
    assert (usage["choices"], end) == ([], "[DONE]")


async def test_chat_joins_content_parts_and_stops_at_the_end_token(gateway, post):
    gateway.backend.script = "ok"
    parts = [{"type": "text", "text": "a"}, {"type": "text", "text": "b"}]
    messages = [{"role": "developer", "content": "s"}, {"role": "user", "content": parts}]
    body = await read_json(post(messages=messages, return_token_ids=True))
    assert bytes(body["prompt_token_ids"]) == b"system: s\nuser: a\nb\n"
    choice = body["choices"][0]
    assert choice["message"] == {"role": "assistant", "content": "ok"}
    assert (choice["finish_reason"], choice["token_ids"]) == ("stop", [111, 107, END_TOKEN_ID])


@pytest.mark.parametrize(
    ("limits", "expected_count"),
    [({"max_tokens": 3}, 3), ({"max_completion_tokens": 4}, 4), ({}, 2000 - len("user: hi\n"))],
)
async def test_token_limits(gateway, post, limits, expected_count):
    gateway.backend.script, gateway.backend.tokens_per_step = "x", 100
    body = await read_json(post(messages=MESSAGES, ignore_eos=True, **limits))
    assert body["usage"]["completion_tokens"] == expected_count
    assert body["choices"][0]["finish_reason"] == "length"


@pytest.mark.parametrize("prompt", ["ab", ["ab"], [97, 98], [[97, 98]]])
async def test_prompt_forms(gateway, post, prompt):
    await read_json(post(prompt=prompt, max_tokens=1))
    assert gateway.backend.streams[0].request.prompt_token_ids == [97, 98]


async def test_stop_string_ends_the_computation(gateway, post):
    gateway.backend.script, gateway.backend.token_limit = "a ST, b STOP c", 13
    events = await read_events(post(prompt="x", stop=["STOP"], stream=True))
    body = await read_json(post(prompt="x", stop="STOP"))
    assert join_text(events) == body["choices"][0]["text"] == "a ST, b "
    assert body["usage"]["completion_tokens"] == 12
    assert all(stream.is_closed for stream in gateway.backend.streams)


async def test_neutral_and_null_parameters_are_accepted(post):
    neutral = {"n": 1, "logprobs": False, "presence_penalty": 0.0, "tools": [], "user": "u"}
    neutral["prompt_cache_options"] = {"mode": "implicit"}
    body = await read_json(post(messages=MESSAGES, max_tokens=1, top_p=None, stop=None, **neutral))
    assert body["usage"]["completion_tokens"] == 1


@pytest.mark.parametrize(
    ("body", "parameter"),
    [
        ({}, "prompt"),
        ({"prompt": ""}, "prompt"),
        ({"prompt": []}, "prompt"),
        ({"prompt": ["a", 1]}, "prompt"),
        ({"prompt": ["a"] * 65, "n": 2}, "prompt"),
        ({"prompt": [1, "b"]}, "prompt"),
        ({"prompt": [True]}, "prompt"),
        ({"prompt": [257]}, "prompt"),
        ({"prompt": [-1]}, "prompt"),
        ({"prompt": "a" * 2000}, "prompt"),
        ({"prompt": "a" * 100_000}, "prompt"),
        ({"prompt": "a", "max_tokens": 2000}, "max_tokens"),
        ({"prompt": "a", "max_tokens": 0}, "max_tokens"),
        ({"prompt": "a", "max_tokens": "5"}, "max_tokens"),
        ({"prompt": "a", "temperature": -1}, "temperature"),
        ({"prompt": "a", "top_p": -0.1}, "top_p"),
        ({"prompt": "a", "seed": 2**63}, "seed"),
        ({"prompt": "a", "stop": ["x"] * 17}, "stop"),
        ({"prompt": "a", "n": 129}, "n"),
        ({"prompt": "a", "logprobs": 21}, "logprobs"),
        ({"prompt": "a", "frequency_penalty": 2.5}, "frequency_penalty"),
        ({"prompt": "a", "logit_bias": {"a": 1}}, "logit_bias"),
        ({"prompt": "a", "logit_bias": {"257": 1}}, "logit_bias"),
        ({"prompt": "a", "stop_token_ids": [257]}, "stop_token_ids"),
        ({"prompt": "a", "echo": True}, "echo"),
        ({"prompt": "a", "temprature": 1}, "temprature"),
        ({"messages": []}, "messages"),
        ({"messages": [{"role": "tool", "content": "x"}]}, "messages[0].tool_call_id"),
        ({"messages": [{"role": "user", "content": None}]}, "messages[0].content"),
        ({"messages": [{"role": "function", "content": "x"}]}, "messages[0].role"),
        ({"messages": MESSAGES, "top_logprobs": 2}, "top_logprobs"),
        ({"messages": MESSAGES, "tool_choice": "required"}, "tool_choice"),
        (
            {"messages": [{"role": "user", "content": [{"type": "image_url"}]}]},
            "messages[0].content[0].type",
        ),
        ({"messages": MESSAGES, "tools": [{"type": "function"}]}, "tools"),
        ({"messages": MESSAGES, "response_format": {"type": "json_schema"}}, "response_format"),
    ],
)
async def test_bad_request_names_the_parameter(gateway, post, body, parameter):
    error = (await read_json(post(stream=True, **body), 400))["error"]
    assert error["param"] == parameter
    assert error["message"].startswith(parameter)
    assert not gateway.backend.streams


@pytest.mark.parametrize(
    "data",
    [
        b"",
        b"[]",
        b'{"prompt": "\xff"}',
        b'{"prompt": "\\ud800"}',
        b'{"prompt":' + b"[" * 100_000,
        b" " * (MAX_BODY_BYTES + 1),
    ],
    ids=["empty", "array", "not-utf-8", "surrogate", "deep", "large"],
)
async def test_bad_body(gateway, session, data):
    response = session.post(f"{gateway.url}/v1/completions", data=io.BytesIO(data))
    assert (await read_json(response, 400))["error"]["param"] == "body"


async def test_body_with_byte_order_mark(gateway, session):
    data = '{\r\n"prompt": "a", "seed": 1, "max_tokens": 4}\r\n'.encode("utf-8-sig")
    body = await read_json(session.post(f"{gateway.url}/v1/completions", data=data))
    assert body["choices"][0]["text"] == get_expected_text(1, 4)


async def test_models(gateway, session, post):
    models = await read_json(session.get(f"{gateway.url}/v1/models"))
    assert (models["object"], [model["id"] for model in models["data"]]) == ("list", ["fake"])
    assert await read_json(session.get(f"{gateway.url}/v1/models/fake")) == models["data"][0]
    assert "'fake'" in (await read_json(post(prompt="a", model="other"), 404))["error"]["message"]


@pytest.mark.parametrize(
    ("refusal", "status"), [(PoolUnavailableError("x"), 503), (PoolOverloadedError("x"), 429)]
)
async def test_refusal_stores_nothing(gateway, post, store, refusal, status):
    gateway.backend.refusal = refusal
    async with post(prompt="a", stream=True) as response:
        assert (response.status, response.headers["Retry-After"]) == (status, "2")
    assert not await store.get_prefix("requests/cmpl")


async def test_request_is_durable_before_its_status(gateway, post, store):
    gateway.store.commits_allowed.clear()
    pending = asyncio.ensure_future(post(prompt="a", stream=True))
    assert not (await asyncio.wait([pending], timeout=0.3))[0]
    assert not gateway.backend.streams
    gateway.store.commits_allowed.set()
    async with await pending as response:
        assert await read_state(store, response.headers["X-Request-Id"])
    assert gateway.backend.streams[0].pipeline_id == 7


async def test_unavailable_store_refuses_new_requests(gateway, post):
    await read_json(post(prompt="a", max_tokens=1))
    gateway.store.is_down = True
    assert (await read_json(post(prompt="a"), 503))["error"]["code"] == "store_unavailable"
    gateway.store.is_down = False
    await read_json(post(prompt="a", max_tokens=1))


async def test_burst_of_requests(post):
    requests = [read_json(post(prompt="a", seed=seed, max_tokens=3)) for seed in range(300)]
    texts = [body["choices"][0]["text"] for body in await asyncio.gather(*requests)]
    assert texts == [get_expected_text(seed, 3) for seed in range(300)]


@pytest.mark.parametrize(("is_streaming", "token_count"), [(True, 0), (True, 3), (False, 3)])
async def test_disconnect_closes_the_stream(gateway, post, is_streaming, token_count):
    gateway.backend.token_limit = token_count
    reader = asyncio.create_task(read_events(post(prompt="a", stream=is_streaming)))
    await wait_until(lambda: gateway.backend.streams)
    stream = gateway.backend.streams[0]
    await wait_until(lambda: len(stream.token_ids) == token_count)
    reader.cancel()
    await wait_until(lambda: stream.is_closed)


async def test_silent_stream_gets_keep_alive_comments_then_an_error(start_gateway, session):
    gateway = await start_gateway(stall_timeout_s=2)
    gateway.backend.token_limit = 0
    body = {"prompt": "a", "stream": True}
    async with session.post(f"{gateway.url}/v1/completions", json=body) as response:
        assert await response.content.readline() == b": keep-alive\n"
        assert (await read_event(response))["error"]["code"] == "stream_stalled"
        assert await read_event(response) is None
    assert gateway.backend.streams[0].is_closed


async def test_failure_follows_the_existing_tokens(gateway, post):
    gateway.backend.token_limit, gateway.backend.failure = 2, "no memory"
    *chunks, failure = await read_events(post(prompt="a", seed=1, stream=True))
    assert join_text(chunks) == get_expected_text(1, 2)
    assert failure["error"]["message"] == "no memory"
    assert (await read_json(post(prompt="a"), 503))["error"]["message"] == "no memory"


async def test_tokenizer_does_not_block_other_requests(gateway, post):
    is_started, is_released = threading.Event(), threading.Event()

    def encode_slowly(text, add_special_tokens):
        is_started.set()
        assert is_released.wait(10)
        return [1]

    gateway.model.tokenizer.encode = encode_slowly
    slow_request = asyncio.create_task(read_json(post(prompt="a", max_tokens=1)))
    await wait_until(is_started.is_set)
    await read_json(post(prompt=[1], max_tokens=1))
    is_released.set()
    await slow_request


async def test_reader_that_never_reads_is_suspended_then_dropped(start_gateway, session, api_key):
    gateway = await start_gateway(model=FakeModel(max_context_tokens=10**6), stall_timeout_s=1)
    gateway.backend.script, gateway.backend.tokens_per_step = "x" * 10, 2000
    body = b'{"prompt": "a", "stream": true, "ignore_eos": true, "max_tokens": 100000}'
    loop = asyncio.get_running_loop()
    with socket.socket() as connection:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
        connection.setblocking(False)
        await loop.sock_connect(connection, ("127.0.0.1", gateway.port))
        header = f"POST /v1/completions HTTP/1.0\r\nAuthorization: Bearer {api_key}\r\n"
        await loop.sock_sendall(connection, f"{header}Content-Length: {len(body)}\r\n\r\n".encode())
        await loop.sock_sendall(connection, body)
        await wait_until(lambda: gateway.backend.streams and gateway.backend.streams[0].is_closed)
        other = session.post(f"{gateway.url}/v1/completions", json={"prompt": "a", "max_tokens": 2})
        assert (await read_json(other))["choices"][0]["text"] == "xx"
        await asyncio.sleep(2.5)
        received = bytearray()
        while data := await loop.sock_recv(connection, 2**20):
            received += data
    assert 0 < received.count(b"data: ") < 100_000


async def test_reported_seed_reproduces_a_list_of_prompts(post):
    answer = await read_json(post(prompt=["a", "a"], n=2, max_tokens=8))
    texts = [get_expected_text(answer["seed"] + offset, 8) for offset in (0, 1, 0, 1)]
    assert [choice["text"] for choice in answer["choices"]] == texts
    repeated = await read_json(post(prompt=["a", "a"], n=2, max_tokens=8, seed=answer["seed"]))
    assert repeated["choices"] == answer["choices"]
