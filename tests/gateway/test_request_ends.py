"""A request's work and its connection end when they should, and leave a clean log."""

import asyncio
import contextlib
import json
import socket
import time

import aiohttp
import openai
import pytest

from layerpool.errors import PoolUnavailableError
from layerpool.gateway.delayed_response import UNKNOWN_TIMEOUT_IDLE_S
from layerpool.gateway.keys.api_keys import ApiKeys
from layerpool.gateway.openai.text import OutputDecoder
from tests.gateway.conftest import create_session
from tests.gateway.events import read_event, read_json
from tests.gateway.fakes import ByteDetokenizer, wait_until
from tests.gateway.test_answers import post_body
from tests.gateway.test_third_party_clients import MESSAGES, run_node_script


def encode_request(api_key, content, content_length=None):
    return (
        f"POST /v1/completions HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {api_key}\r\n"
        f"Content-Length: {content_length or len(content)}\r\n\r\n{content}"
    ).encode()


async def test_disconnection_stops_every_choice(gateway, session):
    """A new token wakes each choice's reader between 0 and 7 iterations after the disconnection."""
    gateway.backend.token_limit = 0
    for iteration_count in range(8):
        gateway.backend.streams.clear()
        task = asyncio.create_task(read_json(post_body(session, gateway, prompt="a", n=4)))
        await wait_until(lambda: len(gateway.backend.streams) == 4)
        task.cancel()
        for _ in range(iteration_count):
            await asyncio.sleep(0)
        gateway.backend.streams[0].append(97)
        await asyncio.sleep(0.1)
        await wait_until(lambda: all(stream.is_closed for stream in gateway.backend.streams), 5)


@pytest.mark.parametrize("is_background", [False, True])
async def test_tokens_after_a_stop_string_are_not_usage(
    gateway, session, admin_session, is_background
):
    backend = gateway.backend
    gateway.model.tokenizer.stop_strings = ["bc"]
    backend.script, backend.tokens_per_step, backend.token_limit = "abc" * 100, 50, 100
    await read_json(post_body(session, gateway, input="a", background=is_background))
    await wait_until(lambda: backend.streams[0].is_closed)
    keys = (await read_json(admin_session.get(f"{gateway.url}/admin/keys")))["keys"]
    assert sum(key["completion_token_count"] for key in keys) == 3


def test_partial_matches_of_long_stop_strings_are_cheap():
    def measure_time_s(character):
        stops = [character * 255 + "a", *((character + x) * 128 for x in "bcdefghijklmnop")]
        decoder, start_s = OutputDecoder(ByteDetokenizer(), 10**6, (), stops), time.thread_time()
        for _ in range(3000):
            decoder.decode_next(ord("-"))
        return time.thread_time() - start_s

    assert measure_time_s("-") < 15 * measure_time_s("=")


@pytest.mark.parametrize("code", ["pool_unavailable", "daily_token_limit_exceeded"])
async def test_refused_request_does_not_continue_its_previous_response(gateway, store, code):
    limit = None if code == "pool_unavailable" else 50
    key = await ApiKeys(store).create_key("limited", max_tokens_per_day=limit)
    gateway.backend.token_limit = 0
    async with create_session(key) as session:
        async with post_body(session, gateway, input="a", stream=True) as stream:
            response_id = stream.headers["X-Request-Id"]
            await wait_until(lambda: gateway.backend.streams)
        await wait_until(lambda: gateway.backend.streams[0].is_closed)
        gateway.backend.token_limit = 10**9
        await read_json(post_body(session, gateway, input="a", max_output_tokens=50))
        gateway.backend.refusal = None if limit else PoolUnavailableError("no worker")
        pending = post_body(session, gateway, input="b", previous_response_id=response_id)
        assert (await read_json(pending, 429 if limit else 503))["error"]["code"] == code
    assert len(gateway.backend.streams) == 2


@pytest.mark.parametrize("has_logprobs", [False, True])
async def test_client_that_does_not_read_its_answer_is_disconnected(
    start_gateway, api_key, monkeypatch, has_logprobs
):
    monkeypatch.setattr(ByteDetokenizer, "decode_next", lambda self, token_id: "a" * 200_000)
    gateway, loop = await start_gateway(stall_timeout_s=2), asyncio.get_running_loop()
    body = {"prompt": "a", "max_tokens": 100, "logprobs": 20 if has_logprobs else None}
    received_bytes = 0
    with socket.create_connection(("127.0.0.1", gateway.port)) as connection:
        connection.sendall(encode_request(api_key, json.dumps(body)))
        connection.setblocking(False)
        assert b" 200 " in await loop.sock_recv(connection, 100)
        await asyncio.sleep(4)
        with contextlib.suppress(ConnectionResetError):
            while data := await asyncio.wait_for(loop.sock_recv(connection, 2**20), 10):
                received_bytes += len(data)
    assert received_bytes < 20_000_000


@pytest.mark.multiprocess
async def test_node_client_with_a_constructor_timeout_gets_a_longer_answer(gateway, api_key):
    gateway.backend.script, gateway.backend.token_limit = "ok", 1
    arguments = "openai_timeout.cjs", f"{gateway.url}/v1", api_key, "4000"

    async def finish_after_timeout():
        await wait_until(lambda: gateway.backend.streams)
        await asyncio.sleep(4.5)
        gateway.backend.token_limit = 9

    task = asyncio.create_task(finish_after_timeout())
    try:
        assert await asyncio.to_thread(run_node_script, *arguments) == "ok"
    finally:
        task.cancel()
    assert len(gateway.backend.streams) == 1


@pytest.mark.parametrize("retry_count", [0, 1])
async def test_proxy_can_repeat_the_first_attempt_of_a_node_client(gateway, session, retry_count):
    gateway.backend.token_limit = 1
    session.headers.update({"X-Stainless-Lang": "js", "X-Proxy-Retries-503": "true"})
    session.headers["X-Stainless-Retry-Count"] = str(retry_count)
    task = asyncio.ensure_future(post_body(session, gateway, prompt="a"))
    await asyncio.wait([task], timeout=15 if retry_count else 2 * UNKNOWN_TIMEOUT_IDLE_S)
    assert task.done() == bool(retry_count)
    gateway.backend.token_limit = 10**9
    await (await task).json()


async def test_malformed_requests_are_logged_without_their_text(gateway, api_key, caplog):
    content = '{"prompt": "a", "user": "GET confidential"}'
    for data in (
        encode_request(f"{api_key}\r", content),
        encode_request(api_key, content, content.index("GET")),
    ):
        reader, writer = await asyncio.open_connection("127.0.0.1", gateway.port)
        writer.write(data)
        assert b" 400 " in await reader.read()
        writer.close()
    for text in (api_key, "confidential", "Traceback"):
        assert text not in caplog.text
    assert caplog.text.count("malformed HTTP request") == 2


async def test_only_a_refusal_has_the_status_that_the_proxy_retries(gateway, session):
    session.headers["X-Proxy-Retries-503"] = "true"
    gateway.backend.token_limit, gateway.backend.failure = 1, "no memory"
    body = await read_json(post_body(session, gateway, prompt="a"), 500)
    assert body["error"]["code"] == "generation_failed"
    gateway.backend.refusal = PoolUnavailableError("no worker")
    await read_json(post_body(session, gateway, prompt="a"), 503)


@pytest.mark.parametrize("is_refused", [False, True])
async def test_whitespace_covers_the_rest_of_the_previous_response(gateway, session, is_refused):
    gateway.backend.token_limit = 1
    async with post_body(session, gateway, input="a", max_output_tokens=9, stream=True) as stream:
        fields = {"previous_response_id": stream.headers["X-Request-Id"], "max_output_tokens": 2}
    await wait_until(lambda: gateway.backend.streams[0].is_closed)
    session.headers["X-Stainless-Timeout"] = "0.2"
    async with asyncio.timeout(15), post_body(session, gateway, input="b", **fields) as response:
        assert await response.content.readexactly(2) == b"  "
        gateway.backend.token_limit = 9
        if is_refused:
            gateway.backend.refusal = PoolUnavailableError("no worker")
            assert b"pool_unavailable" in await response.content.readline()
            with pytest.raises(aiohttp.ClientPayloadError):
                await response.read()
        else:
            assert (await response.json())["usage"]["output_tokens"] == 2


async def test_proxy_does_not_retry_a_failure_of_the_previous_response(gateway, session):
    session.headers["X-Proxy-Retries-503"] = "true"
    gateway.backend.token_limit = 1
    async with post_body(session, gateway, input="a", stream=True) as stream:
        response_id = stream.headers["X-Request-Id"]
    await wait_until(lambda: gateway.backend.streams[0].is_closed)
    gateway.backend.failure = "no memory"
    pending = post_body(session, gateway, input="b", previous_response_id=response_id)
    assert (await read_json(pending, 500))["error"]["code"] == "generation_failed"


@pytest.mark.parametrize("path", [b"/v1/completions", b"/absent"])
async def test_expect_header_with_invalid_utf8_is_refused(gateway, caplog, path):
    reader, writer = await asyncio.open_connection("127.0.0.1", gateway.port)
    writer.write(b"POST %b HTTP/1.1\r\nHost: localhost\r\nExpect: \xff\r\n\r\n" % path)
    assert b" 417 " in await reader.readline()
    writer.close()
    assert "Traceback" not in caplog.text


async def test_isolated_gateway_refuses_a_resume_without_tokens(gateway, session):
    gateway.backend.token_limit = 1
    async with post_body(session, gateway, prompt="a", stream=True) as stream:
        chunk = await read_event(stream)
    gateway.backend.is_leader_unreachable = lambda: True
    gateway.backend.refusal = PoolUnavailableError("no leader")
    url = f"{gateway.url}/v1/streams/{chunk['id']}"
    async with session.get(f"{url}?starting_after=0") as response:
        assert response.status == 503
    async with session.get(url) as stream:
        assert await read_event(stream) == chunk


async def test_stop_cuts_a_raw_stream_of_the_asynchronous_package(gateway, api_key):
    """A program that resumes after a cut may give up after an error."""
    gateway.backend.token_limit = 1
    async with openai.AsyncOpenAI(base_url=f"{gateway.url}/v1", api_key=api_key) as client:
        response = await client.chat.completions.with_raw_response.create(
            model="fake", messages=MESSAGES, stream=True, max_tokens=9
        )
        stream = response.parse()
        await anext(stream)
        await gateway.stop()
        with pytest.raises(openai.APIConnectionError):
            await anext(stream)
