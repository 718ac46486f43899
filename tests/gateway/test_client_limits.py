"""Clients whose timeout is shorter than the wait for a status, or that do not reveal it."""

import asyncio
import json
from urllib.parse import urlsplit

import openai
import pytest

from layerpool.errors import PoolUnavailableError
from layerpool.gateway.delayed_response import UNKNOWN_TIMEOUT_IDLE_S
from layerpool.gateway.http import PROXY_RETRY_HEADER
from tests.gateway.fakes import wait_until
from tests.gateway.test_answers import post_body


@pytest.mark.parametrize("is_refused", [False, True])
async def test_python_package_waits_for_the_status_of_a_chained_stream(
    gateway, session, api_key, is_refused
):
    def finish_predecessor():
        gateway.backend.token_limit = 9
        gateway.backend.refusal = PoolUnavailableError("no worker") if is_refused else None

    gateway.backend.token_limit, fields = 1, {"max_output_tokens": 9, "stream": True}
    async with post_body(session, gateway, input="a", **fields) as stream:
        fields["previous_response_id"] = stream.headers["X-Request-Id"]
    await wait_until(lambda: gateway.backend.streams[0].is_closed)
    options = {"base_url": f"{gateway.url}/v1", "api_key": api_key, "max_retries": 0}
    async with openai.AsyncOpenAI(timeout=3, **options) as client:
        asyncio.get_running_loop().call_later(4, finish_predecessor)
        pending = client.responses.create(model="fake", input="b", **fields)
        if is_refused:
            with pytest.raises(openai.InternalServerError, match="no worker"):
                await pending
        else:
            *_, last_event = [event async for event in await pending]
            assert last_event.response.usage.output_tokens == 9


@pytest.mark.parametrize(
    ("headers", "expected_status"),
    [
        ("Connection: keep-alive\r\n", 102),
        (f"Connection: keep-alive\r\n{PROXY_RETRY_HEADER}: true\r\n", 200),
        ("Connection: close\r\n", 200),  # nginx 1.22 with the configuration of 0.3.0
        ("", 200),  # nginx 1.31 with that configuration
    ],
)
async def test_proxy_gets_no_interim_response(gateway, session, api_key, headers, expected_status):
    """nginx takes one for the final response, and then hides a cut and tries no other server."""
    gateway.backend.token_limit, fields = 1, {"max_output_tokens": 9, "stream": True}
    async with post_body(session, gateway, input="a", **fields) as stream:
        fields["previous_response_id"] = stream.headers["X-Request-Id"]
    await wait_until(lambda: gateway.backend.streams[0].is_closed)
    body, url = json.dumps(fields | {"input": "b"}), urlsplit(gateway.url)
    reader, writer = await asyncio.open_connection(url.hostname, url.port)
    writer.write(
        f"POST /v1/responses HTTP/1.1\r\nHost: {url.netloc}\r\nAuthorization: Bearer {api_key}\r\n"
        f"X-Stainless-Lang: python\r\nX-Stainless-Read-Timeout: 0.1\r\n{headers}"
        f"Content-Length: {len(body)}\r\n\r\n{body}".encode()
    )
    await wait_until(lambda: len(gateway.backend.streams) == 2)
    await asyncio.sleep(0.5)
    gateway.backend.token_limit = 9
    status_line = await reader.readline()
    writer.close()
    assert int(status_line.split()[1]) == expected_status


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="a stream's status confirms its save")
async def test_chained_stream_starts_while_its_predecessor_is_completed(gateway, session):
    gateway.backend.token_limit = 1
    async with post_body(session, gateway, input="a", stream=True) as stream:
        response_id = stream.headers["X-Request-Id"]
    await wait_until(lambda: gateway.backend.streams[0].is_closed)
    session.headers.update({"X-Stainless-Lang": "python", "X-Stainless-Read-Timeout": "2"})
    async with asyncio.timeout(2):
        await post_body(session, gateway, input="b", stream=True, previous_response_id=response_id)


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="Node sends no constructor timeout")
async def test_first_attempt_behind_the_proxy_outlasts_a_constructor_timeout(gateway, session):
    gateway.backend.token_limit = 1
    session.headers.update({"X-Stainless-Lang": "js", "X-Proxy-Retries-503": "true"})
    async with asyncio.timeout(2 * UNKNOWN_TIMEOUT_IDLE_S):
        await post_body(session, gateway, prompt="a")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Node sends no constructor timeout")
async def test_default_node_client_gets_the_status_of_a_late_error(start_gateway, session):
    gateway = await start_gateway(stall_timeout_s=3 * UNKNOWN_TIMEOUT_IDLE_S)
    gateway.backend.token_limit = 1
    session.headers["X-Stainless-Lang"] = "js"
    async with post_body(session, gateway, prompt="a") as response:
        assert response.status == 503
