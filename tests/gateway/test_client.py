import asyncio
from types import SimpleNamespace

import pytest
from aiohttp import test_utils, web

from layerpool.client import (
    SILENCE_TIMEOUT_S,
    AsyncClient,
    RefusedError,
    StreamError,
    StreamLostError,
)
from layerpool.errors import PoolOverloadedError, PoolUnavailableError
from layerpool.store.sqlite import SqliteStore
from tests.gateway.fakes import find_free_port, get_expected_text, wait_until

BODY = {"prompt": "hello", "max_tokens": 30, "seed": 5}


def check_chunks(chunks):
    assert [chunk["choices"][0]["token_index"] for chunk in chunks] == list(range(30))
    assert "".join(chunk["choices"][0]["text"] for chunk in chunks) == get_expected_text(5, 30)


async def collect(stream):
    return [chunk async for chunk in stream]


@pytest.mark.parametrize("token_count", [0, 10])
async def test_resumes_when_a_gateway_stops(start_gateway, api_key, token_count):
    first, second = await start_gateway(), await start_gateway()
    first.backend.token_limit = token_count
    async with AsyncClient([first.url, second.url], api_key) as client:
        stream = client.stream_completion(BODY | {"stream_options": {"include_usage": True}})
        reader = asyncio.create_task(collect(stream))
        await wait_until(lambda: stream.current_url == first.url)
        await wait_until(lambda: len(first.backend.streams[0].token_ids) == token_count)
        await first.stop()
        *chunks, usage_chunk = await reader
    check_chunks(chunks)
    assert usage_chunk["usage"]["completion_tokens"] == 30
    assert (stream.current_url, stream.resume_count) == (second.url, 1)


async def test_resumes_when_a_connection_is_silent(start_gateway, api_key, monkeypatch):
    monkeypatch.setattr("layerpool.gateway.event_stream.KEEP_ALIVE_INTERVAL_S", 600)
    first, second = await start_gateway(), await start_gateway()
    first.backend.token_limit = 10
    async with AsyncClient([first.url, second.url], api_key) as client:
        stream = client.stream_completion(BODY)
        check_chunks(await collect(stream))
    assert stream.current_url == second.url
    await wait_until(lambda: first.backend.streams[0].is_closed)


async def test_reader_that_pauses_keeps_its_connection(gateway, api_key):
    async with AsyncClient(gateway.url, api_key) as client:
        stream = client.stream_completion(BODY)
        first_chunk = await anext(stream)
        await asyncio.sleep(SILENCE_TIMEOUT_S + 0.3)
        check_chunks([first_chunk, *await collect(stream)])
    assert stream.resume_count == 0


async def test_skips_unreachable_frozen_and_unavailable_coordinators(start_gateway, api_key):
    unavailable, healthy = await start_gateway(), await start_gateway()
    unavailable.backend.refusal = PoolUnavailableError("no memory")
    writers = []
    frozen = await asyncio.start_server(lambda _, writer: writers.append(writer), "127.0.0.1", 0)
    ports = [find_free_port(), frozen.sockets[0].getsockname()[1], unavailable.port, healthy.port]
    urls = [f"http://127.0.0.1:{port}" for port in ports]
    async with frozen, AsyncClient(urls, api_key) as client:
        for _ in range(3):
            check_chunks(await collect(client.stream_completion(BODY)))
        assert len(writers) == 1
        writers[0].close()


@pytest.mark.parametrize(
    ("refusal", "status"),
    [(PoolUnavailableError("cause"), 503), (PoolOverloadedError("cause"), 429)],
)
async def test_reports_refusal(gateway, api_key, refusal, status):
    gateway.backend.refusal = refusal
    async with AsyncClient(
        [gateway.url, f"http://127.0.0.1:{find_free_port()}"], api_key
    ) as client:
        with pytest.raises(RefusedError, match="cause") as error:
            await collect(client.stream_completion(BODY))
    assert error.value.status == status


async def test_reports_explicit_error(gateway, api_key):
    gateway.backend.token_limit, gateway.backend.failure = 3, "out of memory"
    chunks = []
    async with AsyncClient(gateway.url, api_key) as client:
        with pytest.raises(StreamError, match="out of memory"):
            async for chunk in client.stream_chat({"messages": [{"role": "user", "content": "x"}]}):
                chunks.append(chunk)
    assert len(chunks) == 3


async def test_reports_loss_after_the_resume_timeout(gateway, api_key):
    gateway.backend.token_limit = 1
    async with AsyncClient(gateway.url, api_key, resume_timeout_s=0.3) as client:
        stream = client.stream_completion(BODY)
        await anext(stream)
        await gateway.stop()
        with pytest.raises(StreamLostError, match=r"within 0\.3 s"):
            await anext(stream)


async def test_reports_loss_if_every_connection_ends_without_data():
    async def answer_empty(request):
        return web.Response(headers={"X-Request-Id": "cmpl-1"})

    application = web.Application()
    application.router.add_route("*", "/{path:.*}", answer_empty)
    async with (
        test_utils.TestServer(application) as server,
        AsyncClient(str(server.make_url("")), "key", resume_timeout_s=0.3) as client,
    ):
        stream = client.stream_completion(BODY)
        with pytest.raises(StreamLostError):
            await collect(stream)
    assert stream.resume_count < 20


async def test_reports_loss_if_the_request_is_unknown(start_gateway, store, api_key, tmp_path):
    other_store = SqliteStore(tmp_path / "other.db")
    keys = await store.get_prefix("keys/")
    await other_store.commit({key: entry.value for key, entry in keys.items()})
    first, second = await start_gateway(), await start_gateway(other_store)
    first.backend.token_limit = 1
    async with AsyncClient([first.url, second.url], api_key) as client:
        stream = client.stream_completion(BODY)
        await anext(stream)
        await first.stop()
        with pytest.raises(StreamLostError, match="404"):
            await anext(stream)
    await other_store.close()


async def test_aclose_stops_the_computation(gateway, api_key):
    gateway.backend.token_limit = 5
    async with AsyncClient(gateway.url, api_key) as client:
        stream = client.stream_completion(BODY)
        await anext(stream)
        await stream.aclose()
        await wait_until(lambda: gateway.backend.streams[0].is_closed)


@pytest.mark.parametrize(
    ("status_delays_s", "expected_timeouts_s"),
    [
        ([0.5, 0.5], [2.5, 2.5]),
        ([4, 4, 4], [2.5, 5, 10, 10]),
        ([2, 0.5, 0.5], [2.5, 6, 2.5]),
        ([25, 0.5], [2.5, 5, 10, 20, 30, 10]),
    ],
)
async def test_timeouts_of_new_requests_follow_a_slow_pool(
    gateway, api_key, monkeypatch, status_delays_s, expected_timeouts_s
):
    """Each request's status takes its delay on the client's clock, through any URL."""

    async def send_delayed_request(url, path, body, timeout_factor):
        timeouts_s.append(timeout_factor * SILENCE_TIMEOUT_S)
        clock.now_s += min(delay_s, timeouts_s[-1])
        if delay_s > timeouts_s[-1]:
            raise TimeoutError
        return await send_request(url, path, body, 100)

    timeouts_s, clock = [], SimpleNamespace(now_s=0.0, monotonic=lambda: clock.now_s)
    monkeypatch.setattr("layerpool.client.time", clock)
    async with AsyncClient([gateway.url] * 5, api_key) as client:
        send_request, client._send_request = client._send_request, send_delayed_request
        for delay_s in status_delays_s:  # noqa: B007
            check_chunks(await collect(client.stream_completion(BODY)))
    assert timeouts_s == pytest.approx(expected_timeouts_s)
