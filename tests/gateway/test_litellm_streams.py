"""LiteLLM reads whole answers, and raises an error for each answer that is cut or has failed."""

import asyncio
import re

import pytest
from msgspec.structs import replace

from layerpool.errors import PromptTooLargeError
from layerpool.gateway.event_stream import KEEP_ALIVE_INTERVAL_S
from tests.gateway.events import read_events
from tests.gateway.fakes import get_expected_text, get_expected_token, wait_until
from tests.gateway.litellm_process import (
    TRANSPORTS,
    LitellmError,
    call_litellm,
    start_litellm_process,
)
from tests.gateway.test_answers import post_body
from tests.gateway.test_third_party_clients import MESSAGES

pytestmark = pytest.mark.multiprocess

TOKEN_COUNT = 500
CHAT_CALL = {"function_name": "completion", "messages": MESSAGES, "max_tokens": TOKEN_COUNT}
CALLS = {  # LiteLLM streams a response only if a router has registered its model
    "openai": CHAT_CALL | {"model": "openai/fake"},
    "hosted_vllm": CHAT_CALL | {"model": "hosted_vllm/fake"},
    "bridge": CHAT_CALL | {"model": "openai/responses/fake", "uses_router": True},
    "responses": {
        "function_name": "responses",
        "model": "openai/fake",
        "uses_router": True,
        "input": "a",
        "max_output_tokens": TOKEN_COUNT,
    },
    "text": {
        "function_name": "text_completion",
        "model": "text-completion-openai/fake",
        "prompt": "a",
        "max_tokens": TOKEN_COUNT,
    },
}
CHAT_APIS = ["openai", "hosted_vllm"]
CUT_ERROR = r"payload is not completed|incomplete chunked read|Connection error"


@pytest.fixture(params=TRANSPORTS)
def transport(request):
    start_litellm_process()
    return request.param


@pytest.fixture
def open_stream(gateway, api_key, transport):
    options = {"url": f"{gateway.url}/v1", "api_key": api_key, "transport": transport}
    return lambda api, **fields: call_litellm(**options, **CALLS[api], stream=True, **fields)


def join_text(chunks, choice_index=0):
    choices = [x for chunk in chunks for x in chunk.get("choices", ())]
    texts = [chunk.get("delta") for chunk in chunks]
    texts += [
        choice["delta"]["content"] if "delta" in choice else choice["text"]
        for choice in choices
        if choice["index"] == choice_index
    ]
    return "".join(filter(None, texts))


@pytest.mark.parametrize("api", CALLS)
async def test_litellm_reads_a_whole_stream(gateway, open_stream, api):
    async with open_stream(api) as stream:
        text = join_text(await stream.read_chunks())
    assert text == get_expected_text(gateway.backend.streams[0].request.sampling.seed, TOKEN_COUNT)


@pytest.mark.parametrize("api", CHAT_APIS)
async def test_litellm_gets_the_usage(gateway, open_stream, api):
    gateway.backend.script = "a" * 39
    async with open_stream(api, stream_options={"include_usage": True}) as stream:
        assert (await stream.read_chunks())[-1]["usage"]["completion_tokens"] == 40


@pytest.mark.parametrize("token_count", [0, 5])
@pytest.mark.parametrize("api", CALLS)
async def test_litellm_raises_an_error_for_an_error_event(gateway, open_stream, api, token_count):
    gateway.backend.token_limit, gateway.backend.failure = token_count, "no memory"
    with pytest.raises(LitellmError, match="no memory"):
        async with open_stream(api) as stream:
            await stream.read_chunks()


@pytest.mark.parametrize("token_count", [0, 5])
@pytest.mark.parametrize("api", CALLS)
async def test_litellm_raises_an_error_for_a_cut_stream(gateway, open_stream, api, token_count):
    gateway.backend.token_limit = token_count
    chunks = []

    async def read_stream():
        async with open_stream(api) as stream:  # the bridge returns at the first token
            chunks.extend(await stream.read_chunks(token_count))
            await stream.read_chunks()

    reader = asyncio.create_task(read_stream())
    await wait_until(lambda: gateway.backend.streams and len(chunks) == token_count)
    await asyncio.sleep(0.1)  # until the status is sent
    await gateway.stop()
    with pytest.raises(LitellmError, match=CUT_ERROR):
        await reader


@pytest.mark.parametrize("api", CHAT_APIS)
@pytest.mark.parametrize("is_memory_short", [False, True])
async def test_litellm_recognizes_a_context_error(gateway, open_stream, api, is_memory_short):
    """Its `context_window_fallbacks` depend on that."""
    if is_memory_short:
        gateway.backend.refusal = PromptTooLargeError("the pool's memory holds 5 tokens")
    else:
        gateway.model.manifest = replace(gateway.model.manifest, max_context_tokens=5)
    with pytest.raises(LitellmError, match="ContextWindowExceededError"):
        async with open_stream(api):
            pass


LOGPROBS = {"logprobs": True, "top_logprobs": 5}
# Both opening events repeat the `metadata`, so the first 16 KiB end inside the second.
LARGE_METADATA = {"metadata": {str(index): "é" * 350 for index in range(16)}}


@pytest.mark.parametrize(
    ("api", "fields"),
    [
        *(pytest.param(api, {}, id=api) for api in CALLS),
        *(pytest.param(api, LOGPROBS, id=f"{api}-logprobs") for api in CHAT_APIS),
        pytest.param("responses", LARGE_METADATA, id="responses-large_event"),
    ],
)
async def test_lagging_litellm_raises_an_error_for_a_cut_stream(gateway, open_stream, api, fields):
    """The client has read only its first 16 KiB when the connection closes, as after a kill."""
    gateway.backend.token_limit = int(api == "bridge")
    async with open_stream(api, **fields) as stream:
        gateway.backend.token_limit = 30 if fields else 100
        await asyncio.sleep(0.5)
        await stream.read_chunks(1)
        await gateway.stop()
        await asyncio.sleep(0.1)
        with pytest.raises(LitellmError, match=CUT_ERROR):
            await stream.read_chunks()


async def test_litellm_raises_an_error_for_a_cut_emulated_stream(gateway, api_key, transport):
    """No router has registered `openai/default`, so LiteLLM requests the whole response."""

    async def read_stream():
        arguments = (f"{gateway.url}/v1", api_key, "openai/default", "responses", transport)
        async with call_litellm(*arguments, input="a", stream=True) as stream:
            await stream.read_chunks()

    gateway.backend.token_limit = 5
    reader = asyncio.create_task(read_stream())
    await wait_until(lambda: gateway.backend.streams and gateway.backend.streams[0].token_ids)
    await gateway.stop()
    with pytest.raises(LitellmError, match=r"disconnected|Cannot connect|Connection"):
        await reader


@pytest.mark.parametrize("outcome", ["complete", "error", "cut"])
@pytest.mark.parametrize("api", [*CHAT_APIS, "text"])
async def test_litellm_reads_past_the_first_finished_choice(gateway, open_stream, api, outcome):
    gateway.backend.token_limit = 5
    async with open_stream(api, n=2, seed=1) as stream:
        reader = asyncio.create_task(stream.read_chunks())
        await wait_until(lambda: [len(x.token_ids) for x in gateway.backend.streams] == [5, 5])
        first, second = gateway.backend.streams
        for index in range(5, TOKEN_COUNT):
            first.append(get_expected_token(1, index))
        await asyncio.sleep(2 * KEEP_ALIVE_INTERVAL_S)
        if outcome == "complete":
            gateway.backend.token_limit = TOKEN_COUNT
            chunks = await reader
            texts = [join_text(chunks, index) for index in (0, 1)]
            assert texts == [get_expected_text(seed, TOKEN_COUNT) for seed in (1, 2)]
            choices = [choice for chunk in chunks for choice in chunk["choices"]]
            reasons = {x["index"]: x["finish_reason"] for x in choices if x["finish_reason"]}
            assert reasons == {0: "length", 1: "length"}
            return
        if outcome == "error":
            second.fail("no memory")
        else:
            await gateway.stop()
        with pytest.raises(LitellmError, match="no memory" if outcome == "error" else CUT_ERROR):
            await reader


@pytest.mark.parametrize("api", CALLS)
async def test_litellm_raises_an_error_after_the_whitespace(start_gateway, api_key, transport, api):
    gateway = await start_gateway(stall_timeout_s=3)
    gateway.backend.token_limit = 1
    options = {"url": f"{gateway.url}/v1", "api_key": api_key, "transport": transport}
    with pytest.raises(LitellmError, match=f"{CUT_ERROR}|no token"):
        async with call_litellm(**options, **CALLS[api], timeout=4):
            pass


@pytest.mark.parametrize(
    ("user_agent", "is_raw", "choice_count", "is_deferred"),
    [
        ("litellm/1.116.2", False, 2, True),
        ("litellm/1.116.2", False, 1, False),
        ("AsyncOpenAI/Python 2.54.0", True, 2, True),  # as in LiteLLM's `openai/` provider
        ("AsyncOpenAI/Python 2.54.0", False, 2, False),
        ("AsyncOpenAI/Python 3.80.0", True, 2, False),
    ],
)
async def test_finish_reasons_are_deferred_only_for_litellm(
    gateway, session, user_agent, is_raw, choice_count, is_deferred
):
    session.headers["User-Agent"] = user_agent
    session.headers["X-Stainless-Raw-Response"] = str(is_raw).lower()
    body = {"prompt": "a", "max_tokens": 3, "n": choice_count, "stream": True}
    *chunks, _ = await read_events(post_body(session, gateway, **body))
    choices = [(len(x["text"]), x["finish_reason"]) for chunk in chunks for x in chunk["choices"]]
    if is_deferred:
        assert choices == [(1, None)] * 6 + [(0, "length")] * 2
    else:
        assert (len(choices), choices.count((1, "length"))) == (3 * choice_count, choice_count)


@pytest.mark.parametrize("choice_count", [1, 2])
async def test_cut_after_a_finish_reason_hides_nothing(
    gateway, open_stream, monkeypatch, choice_count
):
    async def write_until_finish(connection, events):
        async for data in events:
            for event in data.split(b"\n\n")[:-1]:
                await connection.response.write(event + b"\n\n")
                if b'"finish_reason":"length"' in event:
                    return connection.transport.close()

    monkeypatch.setattr(
        "layerpool.gateway.event_stream._Connection.write_events", write_until_finish
    )
    options = {"n": choice_count, "stream_options": {"include_usage": True}}
    async with open_stream("hosted_vllm", **options) as stream:
        try:
            chunks = await stream.read_chunks()
        except LitellmError as error:  # as without `asyncio`
            assert re.search(CUT_ERROR, str(error))
            return
    choices = [choice for chunk in chunks for choice in chunk["choices"]]
    assert [x["index"] for x in choices if x["finish_reason"]] == [*range(choice_count)]
    assert chunks[-1]["usage"]["completion_tokens"] == choice_count * TOKEN_COUNT


@pytest.mark.parametrize(
    ("path", "body"),
    [
        ("completions", {"prompt": "a", "max_tokens": 1}),
        ("chat/completions", {"messages": MESSAGES, "max_tokens": 1, "stream": True}),
        ("responses", {"input": "a", "max_output_tokens": 1}),
    ],
)
async def test_litellm_that_hides_cuts_is_refused(gateway, session, path, body):
    for version, expected_status in (
        ("1.9.0", 400),
        ("1.93.2", 400),
        ("1.94.0", 200),
        ("2.0", 200),
    ):
        headers = {"User-Agent": f"litellm/{version}"}
        async with session.post(f"{gateway.url}/v1/{path}", json=body, headers=headers) as response:
            assert response.status == expected_status
            assert ("upgrade to LiteLLM" in await response.text()) == (expected_status == 400)
    assert len(gateway.backend.streams) == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/litellm-1-116.md")
async def test_old_litellm_is_refused_with_its_openai_provider(gateway, session):
    """These are the headers of 1.83.0, and also of 1.116.2."""
    session.headers["User-Agent"] = "AsyncOpenAI/Python 3.80.0"
    session.headers["X-Stainless-Raw-Response"] = "true"
    async with post_body(
        session, gateway, messages=MESSAGES, max_tokens=1, stream=True
    ) as response:
        assert response.status == 400
