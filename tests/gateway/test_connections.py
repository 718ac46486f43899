"""Connections without a key, and calls from pages of other origins."""

import asyncio
import contextlib

import pytest

from layerpool.gateway import listener
from tests.gateway.events import read_event
from tests.gateway.test_trust import create_settings

ORIGIN = {"Origin": "http://chat.example"}


async def wait_until_closed(reader, writer):
    with contextlib.closing(writer), contextlib.suppress(ConnectionError):
        async with asyncio.timeout(30):
            await reader.read()


@pytest.mark.parametrize(
    "data",
    [
        b"",
        b"\x16\x03\x01",
        b"GET /v1/models HTTP/1.1\r\nHost: a\r\nX-Incomplete: ",
        b"GET /health HTTP/1.1\r\nHost: a\r\n\r\n",
        b"POST /v1/completions HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer wrong\r\n"
        b"Content-Length: 100\r\n\r\n{",
    ],
)
async def test_connection_without_a_key_is_closed(start_gateway, tmp_path, monkeypatch, data):
    gateway = await start_gateway(https=create_settings(tmp_path))
    monkeypatch.setattr(listener, "ANONYMOUS_TIMEOUT_S", 0.3)
    reader, writer = await asyncio.open_connection("127.0.0.1", gateway.port)
    writer.write(data)
    await wait_until_closed(reader, writer)
    assert reader.at_eof() or reader.exception()


async def test_oldest_idle_connection_is_closed_and_streams_stay(gateway, session, monkeypatch):
    monkeypatch.setattr(listener, "ANONYMOUS_TIMEOUT_S", 600)
    monkeypatch.setattr(listener, "MAX_ANONYMOUS_COUNT", 3)
    gateway.backend.token_limit = 0
    body = {"prompt": "a", "stream": True}
    async with session.post(f"{gateway.url}/v1/completions", json=body) as response:
        connections = [await asyncio.open_connection("127.0.0.1", gateway.port) for _ in range(4)]
        await wait_until_closed(*connections[0])
        gateway.backend.token_limit = 1
        assert (await read_event(response))["choices"][0]["token_index"] == 0
    for reader, writer in connections[1:]:
        assert not reader.at_eof()
        writer.close()


async def test_other_origins_may_call_only_the_user_api(gateway, session, admin_session):
    url = f"{gateway.url}/v1/completions"
    preflight = await session.options(url, headers=ORIGIN | {"Authorization": ""})
    assert preflight.status == 204
    assert "Authorization" in preflight.headers["Access-Control-Allow-Headers"]
    for body in ({"prompt": "a", "max_tokens": 1, "stream": True}, {"prompt": 1}):
        async with session.post(url, json=body, headers=ORIGIN) as response:
            assert response.headers["Access-Control-Allow-Origin"] == "*"
    for path in ("/metrics", "/admin/status"):
        async with admin_session.get(gateway.url + path, headers=ORIGIN) as response:
            assert "Access-Control-Allow-Origin" not in response.headers


async def test_handshakes_start_in_batches_newest_first(monkeypatch):
    monkeypatch.setattr(listener, "MAX_HANDSHAKE_COUNT", 2)
    queue, started_indexes = listener.HandshakeQueue(), []

    async def start_handshake(index):
        await queue.wait_for_turn()
        started_indexes.append(index)

    tasks = [asyncio.create_task(start_handshake(index)) for index in range(6)]
    await asyncio.sleep(0)
    tasks[0].cancel()
    await asyncio.wait(tasks)
    await start_handshake(6)
    assert started_indexes == [4, 5, 2, 3, 1, 6]
