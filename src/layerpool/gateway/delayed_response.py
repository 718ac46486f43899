"""Sends a JSON body that may take longer than the client's timeout.

The openai SDKs abandon a silent request after their timeout and send it again, so an answer that
takes longer would never arrive. Whitespace before the body restarts that timeout. It also fixes
the status at 200, so it starts as late as possible, and only for these clients.
"""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine
from typing import Any, TypeVar

from aiohttp import HttpVersion11, web
from aiohttp.typedefs import Handler

from layerpool.environment import get_time_s
from layerpool.gateway.http import PROXY_RETRY_HEADER
from layerpool.gateway.lazy_json import encode_pieces, split_json

MAX_IDLE_S = 240.0  # Node's fetch waits 300 s for the headers
MIN_IDLE_S = 0.05
UNKNOWN_TIMEOUT_IDLE_S = 1.0  # Node's package sends no header for its constructor's `timeout`
MAX_WHITESPACE_INTERVAL_S = 15.0
MAX_WRITE_BYTES = 2**16  # each write has its own timeout

WRITE_TIMEOUT_S = web.AppKey("write_timeout_s", float)

T = TypeVar("T")

_STARTED_RESPONSE = web.RequestKey("started_response", web.StreamResponse)
_WHITESPACE_DUE_S = web.RequestKey("whitespace_due_s", float)
_ID_HEADER = "X-Request-Id"
_SDK_HEADER = "X-Stainless-Lang"
_RETRY_COUNT_HEADER = "X-Stainless-Retry-Count"
_TIMEOUT_HEADERS = ("X-Stainless-Read-Timeout", "X-Stainless-Timeout")


@web.middleware
async def end_started_response(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Turn an error after the status 200 into a cut. Must precede `convert_errors`."""
    try:
        response = await handler(request)
        if _STARTED_RESPONSE not in request or request[_STARTED_RESPONSE] is response:
            return response
        # A complete body would be taken for an answer; a cut one raises an exception.
        assert isinstance(response, web.Response) and isinstance(response.body, bytes)
        await _write_data(request, response.body + b"\n")
        if request.transport is not None:
            request.transport.close()
    except ConnectionError:
        if _STARTED_RESPONSE not in request:
            raise
    return request[_STARTED_RESPONSE]


def is_sdk_request(request: web.Request) -> bool:
    return _SDK_HEADER in request.headers


async def wait_with_whitespace(
    request: web.Request, work: Coroutine[Any, Any, T], request_id: str | None = None
) -> T:
    """Return the result of `work`. The request must then end with `send_json_when_ready`."""

    async def send_whitespace() -> None:
        await start_response(request, request_id)
        await _write_data(request, b" ")

    return await _wait_with_keep_alive(request, work, send_whitespace)


async def wait_with_interim_responses(request: web.Request, work: Coroutine[Any, Any, T]) -> T:
    """Return the result of `work`, and leave the status open.

    An interim response restarts the timeout of Python's package, but not that of Node's.
    nginx takes it for the final response, and then neither retries the request nor relays a cut.
    """

    async def send_interim_response() -> None:
        if request.transport is not None:
            request.transport.write(b"HTTP/1.1 102 Processing\r\n\r\n")

    # The package sends this hop-by-hop header, and nginx does not forward it.
    is_direct = request.headers.get("Connection", "").lower() == "keep-alive"
    is_direct &= PROXY_RETRY_HEADER not in request.headers
    is_supported = is_direct and request.version >= HttpVersion11
    if request.headers.get(_SDK_HEADER) != "python" or not is_supported:
        return await work
    return await _wait_with_keep_alive(request, work, send_interim_response)


async def _wait_with_keep_alive(
    request: web.Request,
    work: Coroutine[Any, Any, T],
    send_keep_alive: Callable[[], Awaitable[None]],
) -> T:
    task = asyncio.create_task(work)
    try:
        if (idle_s := _get_max_idle_s(request)) is not None:
            due_s = request.setdefault(_WHITESPACE_DUE_S, get_time_s() + idle_s)
            while not (await asyncio.wait([task], timeout=max(due_s - get_time_s(), 0)))[0]:
                await send_keep_alive()
                due_s = get_time_s() + min(idle_s, MAX_WHITESPACE_INTERVAL_S)
                request[_WHITESPACE_DUE_S] = due_s
        return await task
    finally:
        task.cancel()


async def send_json_when_ready(
    request: web.Request, request_id: str, body: Coroutine[Any, Any, object]
) -> web.StreamResponse:
    return await send_json(
        request, await wait_with_whitespace(request, body, request_id), request_id
    )


async def send_json(
    request: web.Request, body: object, request_id: str | None = None
) -> web.StreamResponse:
    """Return once at most `MAX_WRITE_BYTES` of `body` are left to write."""
    pieces = split_json(body)
    content = pieces[0] if len(pieces) == 1 and isinstance(pieces[0], bytes) else None
    if content is not None and len(content) <= MAX_WRITE_BYTES and _STARTED_RESPONSE not in request:
        headers = {_ID_HEADER: request_id} if request_id else {}
        return web.Response(body=content, headers=headers, content_type="application/json")
    await start_response(request, request_id, None if content is None else len(content))
    async for data in encode_pieces(pieces):
        await _write_data(request, data)
    return request[_STARTED_RESPONSE]


async def start_response(
    request: web.Request, request_id: str | None, content_length: int | None = None
) -> None:
    """Send the status 200, unless it was sent."""
    if _STARTED_RESPONSE not in request:
        headers = {"X-Accel-Buffering": "no"} | ({_ID_HEADER: request_id} if request_id else {})
        response = request[_STARTED_RESPONSE] = web.StreamResponse(headers=headers)
        response.content_type, response.content_length = "application/json", content_length
        await response.prepare(request)


@contextlib.asynccontextmanager
async def limit_write_time(request: web.Request, timeout_s: float) -> AsyncIterator[None]:
    """Disconnect the client after `timeout_s`, and raise `ConnectionError`."""
    try:
        async with asyncio.timeout(timeout_s):
            yield
    except TimeoutError:
        if request.transport is not None:
            request.transport.abort()
        raise ConnectionAbortedError(f"the client has not read within {timeout_s:g} s") from None


async def _write_data(request: web.Request, data: bytes) -> None:
    """Disconnect a client that has stopped reading, and raise `ConnectionError`."""
    for start in range(0, len(data), MAX_WRITE_BYTES):
        async with limit_write_time(request, request.app[WRITE_TIMEOUT_S]):
            await request[_STARTED_RESPONSE].write(data[start : start + MAX_WRITE_BYTES])


def _get_max_idle_s(request: web.Request) -> float | None:
    for name in _TIMEOUT_HEADERS:
        with contextlib.suppress(KeyError, ValueError):
            return max(MIN_IDLE_S, min(MAX_IDLE_S, float(request.headers[name]) / 2))
    # The proxy can repeat a request after a coordinator's failure only before its status.
    is_first_attempt = request.headers.get(_RETRY_COUNT_HEADER, "0") == "0"
    needs_failover = is_first_attempt and PROXY_RETRY_HEADER in request.headers
    if request.headers.get(_SDK_HEADER) == "js" and not needs_failover:
        return UNKNOWN_TIMEOUT_IDLE_S
    return MAX_IDLE_S if is_sdk_request(request) else None
