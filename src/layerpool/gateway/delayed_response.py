"""Sends a JSON body that may take longer than the client's timeout.

The openai SDKs abandon a silent request after their timeout and send it again, so an answer that
takes longer would never arrive. Whitespace before the body restarts that timeout. It also fixes
the status at 200, so it starts as late as possible, and only for these clients.
"""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import Callable, Coroutine
from typing import Any

from aiohttp import web
from msgspec.json import encode as encode_json

from layerpool.gateway.http import PROXY_RETRY_HEADER, ApiError
from layerpool.gateway.lazy_json import encode_pieces, split_json

MAX_SILENCE_S = 240.0  # Node's fetch waits 300 s for the headers
MIN_SILENCE_S = 0.05
UNKNOWN_TIMEOUT_SILENCE_S = 1.0  # Node's package sends no header for its constructor's `timeout`
MAX_WHITESPACE_INTERVAL_S = 15.0
MAX_WRITE_BYTES = 2**16  # each write has its own timeout

WRITE_TIMEOUT_S = web.AppKey("write_timeout_s", float)

_SDK_HEADER = "X-Stainless-Lang"
_RETRY_COUNT_HEADER = "X-Stainless-Retry-Count"
_TIMEOUT_HEADERS = ("X-Stainless-Read-Timeout", "X-Stainless-Timeout")


async def send_json_when_ready(
    request: web.Request,
    request_id: str,
    body: Coroutine[Any, Any, object],
    handle_unsent_id: Callable[[], None] | None = None,
) -> web.StreamResponse:
    """Calls `handle_unsent_id` if an error or a disconnection precedes the `request_id` header."""
    headers, is_id_sent = {"X-Request-Id": request_id}, False
    silence_s = _get_max_silence_s(request)
    task = asyncio.create_task(body)
    try:
        await asyncio.wait([task], timeout=silence_s)
        pieces = split_json(task.result()) if task.done() else []
        is_id_sent = True
        content = pieces[0] if len(pieces) == 1 and isinstance(pieces[0], bytes) else None
        if content is not None and len(content) <= MAX_WRITE_BYTES:
            return web.Response(body=content, headers=headers, content_type="application/json")
        response = web.StreamResponse(headers=headers | {"X-Accel-Buffering": "no"})
        response.content_type = "application/json"
        response.content_length = None if content is None else len(content)
        with contextlib.suppress(ConnectionError):
            await response.prepare(request)
            while not task.done():
                assert silence_s is not None
                await _write_data(request, response, b" ")
                await asyncio.wait([task], timeout=min(silence_s, MAX_WHITESPACE_INTERVAL_S))
            try:
                async for data in encode_pieces(pieces or split_json(task.result())):
                    await _write_data(request, response, data)
            except ApiError as error:
                # A complete body would be taken for an answer; a cut one raises an exception.
                # LiteLLM ignores the cut, so the body is not valid JSON either.
                await _write_data(
                    request, response, encode_json({"error": error.to_json()}) + b"\n{"
                )
                if request.transport is not None:
                    request.transport.close()
        return response
    finally:
        task.cancel()
        if handle_unsent_id and not is_id_sent:
            handle_unsent_id()


async def _write_data(request: web.Request, response: web.StreamResponse, data: bytes) -> None:
    """Disconnect a client that has stopped reading, and raise `ConnectionError`."""
    timeout_s = request.app[WRITE_TIMEOUT_S]
    try:
        for start in range(0, len(data), MAX_WRITE_BYTES):
            async with asyncio.timeout(timeout_s):
                await response.write(data[start : start + MAX_WRITE_BYTES])
    except TimeoutError:
        if request.transport is not None:
            request.transport.abort()
        raise ConnectionAbortedError(f"the client has read nothing for {timeout_s:g} s") from None


def _get_max_silence_s(request: web.Request) -> float | None:
    for name in _TIMEOUT_HEADERS:
        with contextlib.suppress(KeyError, ValueError):
            return max(MIN_SILENCE_S, min(MAX_SILENCE_S, float(request.headers[name]) / 2))
    # The proxy can repeat a request after a coordinator's failure only before its status.
    is_first_attempt = request.headers.get(_RETRY_COUNT_HEADER, "0") == "0"
    needs_failover = is_first_attempt and PROXY_RETRY_HEADER in request.headers
    if request.headers.get(_SDK_HEADER) == "js" and not needs_failover:
        return UNKNOWN_TIMEOUT_SILENCE_S
    return MAX_SILENCE_S if _SDK_HEADER in request.headers else None
