"""Server-sent event connections, with one keep-alive timer for all of them."""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import AsyncGenerator, Callable

from aiohttp import web

from layerpool.environment import get_time_s

KEEP_ALIVE_INTERVAL_S = 1.0
CHECK_INTERVAL_S = 0.25
CHECK_BATCH_SIZE = 128  # keep-alive comments between yields to the event loop
KEEP_ALIVE_COMMENT = b": keep-alive\n\n"

_LINE_FEED = ord("\n")
_HEADERS = {
    "Content-Type": "text/event-stream; charset=utf-8",
    "Cache-Control": "no-store",
    "X-Accel-Buffering": "no",
}


class _Connection:
    __slots__ = ("is_inside_event", "last_write_s", "response", "transport")

    def __init__(self, response: web.StreamResponse, transport: asyncio.Transport) -> None:
        self.response = response
        self.transport = transport
        self.is_inside_event = False  # a large event is written in pieces
        self.last_write_s = get_time_s()

    @property
    def is_idle(self) -> bool:
        """Whether a small event can be written now, and without a suspension."""
        return self.transport.get_write_buffer_size() == 0 and not self.is_inside_event

    async def write_events(self, events: AsyncGenerator[bytes]) -> None:
        async for data in events:
            self.last_write_s, self.is_inside_event = get_time_s(), data[-1] != _LINE_FEED
            await self.response.write(data)


class EventStreams:
    def __init__(self, write_timeout_s: float, is_isolated: Callable[[], bool]) -> None:
        self._is_isolated = is_isolated
        self._write_timeout_s = write_timeout_s
        self._connections: set[_Connection] = set()

    async def send(
        self, request: web.Request, request_id: str, events: AsyncGenerator[bytes]
    ) -> web.StreamResponse:
        """Send the headers at once, then `events`. A full socket buffer suspends the iteration."""
        response = web.StreamResponse(headers={**_HEADERS, "X-Request-Id": request_id})
        transport = request.transport
        if transport is None:
            return response
        connection = _Connection(response, transport)
        try:
            await response.prepare(request)
            self._connections.add(connection)
            # In the handler's task, each token would resume the coroutines of all middlewares.
            await asyncio.create_task(connection.write_events(events))
        except ConnectionError:
            pass
        finally:
            self._connections.discard(connection)
            await events.aclose()
        return response

    async def keep_alive_forever(self) -> None:
        while True:
            await asyncio.sleep(CHECK_INTERVAL_S)
            if self._is_isolated():
                continue  # the silence sends a reconnecting client to another coordinator
            due_s = get_time_s() - KEEP_ALIVE_INTERVAL_S
            idle_connections = [item for item in self._connections if item.last_write_s <= due_s]
            for index, connection in enumerate(idle_connections, 1):
                if connection in self._connections and not connection.transport.is_closing():
                    await self._send_keep_alive(connection)
                if index % CHECK_BATCH_SIZE == 0:
                    await asyncio.sleep(0)

    async def _send_keep_alive(self, connection: _Connection) -> None:
        now_s = get_time_s()
        if connection.is_idle:
            connection.last_write_s = now_s
            with contextlib.suppress(ConnectionError):
                await connection.response.write(KEEP_ALIVE_COMMENT)
        elif now_s - connection.last_write_s > self._write_timeout_s:
            connection.transport.abort()
