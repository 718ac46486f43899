"""Accepts all pending HTTP connections in each iteration of the event loop.

uvloop's server accepts one per iteration. An iteration that writes thousands of tokens takes tens
of milliseconds, so a busy gateway would accept about 20 connections a second (journal/gateway.md).
"""

from __future__ import annotations

import asyncio
import contextlib
import logging
import socket
import ssl
from collections.abc import Callable, Iterator
from typing import NamedTuple

from aiohttp import web
from aiohttp.typedefs import Handler

from layerpool.errors import LayerpoolError
from layerpool.settings import Address

LISTEN_BACKLOG = 8192
MAX_ACCEPT_COUNT = 128  # per iteration
MAX_HANDSHAKE_COUNT = 8  # per iteration; each takes up to 4 ms (journal/https.md)
ACCEPT_RETRY_DELAY_S = 1.0
ANONYMOUS_TIMEOUT_S = 10.0  # from the accept to the first request with a valid key
MAX_ANONYMOUS_COUNT = 8192  # beyond it, the oldest connection without a key is closed
MIN_PEEK_DELAY_S = 0.001
MAX_PEEK_DELAY_S = 0.5
TLS_HANDSHAKE_BYTE = b"\x16"

logger = logging.getLogger(__name__)


class _AnonymousConnection(NamedTuple):
    task: asyncio.Task[None]
    is_authenticated: asyncio.Event


@contextlib.contextmanager
def open_listeners(address: Address) -> Iterator[list[socket.socket]]:
    """Listen on every IP address of `address.host`."""
    with contextlib.ExitStack() as stack:
        try:
            listeners = [
                stack.enter_context(
                    socket.create_server(socket_address, family=family, backlog=LISTEN_BACKLOG)
                )
                for family, _, _, _, socket_address in set(
                    socket.getaddrinfo(*address, type=socket.SOCK_STREAM)
                )
            ]
        except OSError as error:
            raise LayerpoolError(f"cannot listen for HTTP on {address}: {error}") from error
        yield listeners


class HandshakeQueue:
    """Starts a few TLS handshakes in each iteration of the event loop, the newest first.

    In a backlog the oldest clients have given up, and a handshake with them would be wasted.
    """

    def __init__(self) -> None:
        self._waiters: list[asyncio.Future[None]] = []

    async def wait_for_turn(self) -> None:
        loop = asyncio.get_running_loop()
        if not self._waiters:
            loop.call_soon(self._release_waiters)
        self._waiters.append(loop.create_future())
        await self._waiters[-1]

    def _release_waiters(self) -> None:
        for waiter in self._waiters[-MAX_HANDSHAKE_COUNT:]:
            if not waiter.cancelled():
                waiter.set_result(None)
        del self._waiters[-MAX_HANDSHAKE_COUNT:]
        if self._waiters:
            asyncio.get_running_loop().call_soon(self._release_waiters)


class Connections:
    """Starts the protocol of each connection, and closes those that present no valid key in time.

    One port serves both HTTPS and HTTP, so that a plain request can be answered in plain text.
    """

    def __init__(self, ssl_context: ssl.SSLContext | None) -> None:
        self._ssl_context = ssl_context
        self._handshakes = HandshakeQueue()
        self._anonymous: dict[object, _AnonymousConnection] = {}  # by protocol, oldest first

    async def accept_forever(
        self, listener: socket.socket, create_protocol: Callable[[], asyncio.Protocol]
    ) -> None:
        loop = asyncio.get_running_loop()
        listener.setblocking(False)
        async with asyncio.TaskGroup() as tasks:
            while True:
                try:
                    connection, _ = await loop.sock_accept(listener)
                    tasks.create_task(self._start_protocol(connection, create_protocol()))
                    for _ in range(MAX_ACCEPT_COUNT - 1):
                        connection, _ = listener.accept()
                        tasks.create_task(self._start_protocol(connection, create_protocol()))
                    await asyncio.sleep(0)
                except (BlockingIOError, ConnectionError):
                    pass
                except OSError as error:
                    logger.warning("cannot accept an HTTP connection: %s", error)
                    await asyncio.sleep(ACCEPT_RETRY_DELAY_S)

    def mark_authenticated(self, request: web.Request) -> None:
        if connection := self._anonymous.pop(request.protocol, None):
            connection.is_authenticated.set()

    @web.middleware
    async def close_anonymous(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        """Announce the close in the response, so that no later request races with the timeout."""
        response = await handler(request)
        if request.protocol in self._anonymous:
            response.force_close()
        return response

    async def _start_protocol(self, connection: socket.socket, protocol: asyncio.Protocol) -> None:
        if len(self._anonymous) >= MAX_ANONYMOUS_COUNT:
            self._anonymous.pop(next(iter(self._anonymous))).task.cancel()
        task = asyncio.current_task()
        assert task is not None
        is_authenticated = asyncio.Event()
        self._anonymous[protocol] = _AnonymousConnection(task, is_authenticated)
        close_connection = connection.close
        try:
            with contextlib.suppress(OSError):  # the timeout, a reset or a failed TLS handshake
                async with asyncio.timeout(ANONYMOUS_TIMEOUT_S):
                    is_tls = await _peek_first_byte(connection) == TLS_HANDSHAKE_BYTE
                    if is_tls:
                        await self._handshakes.wait_for_turn()
                    ssl_context = self._ssl_context if is_tls else None
                    transport = await _create_transport(connection, protocol, ssl_context)
                    close_connection = transport.abort
                    await is_authenticated.wait()
        finally:
            self._anonymous.pop(protocol, None)
            if not is_authenticated.is_set():
                close_connection()


async def _create_transport(
    connection: socket.socket, protocol: asyncio.Protocol, ssl_context: ssl.SSLContext | None
) -> asyncio.Transport:
    try:
        transport, _ = await asyncio.get_running_loop().connect_accepted_socket(
            lambda: protocol, connection, ssl=ssl_context
        )
    except asyncio.CancelledError:
        # uvloop closes the transport without notifying `protocol`, whose handler may be running.
        if isinstance(protocol, web.RequestHandler) and protocol.transport is not None:
            protocol.connection_lost(None)
        raise
    return transport


async def _peek_first_byte(connection: socket.socket) -> bytes:
    """Poll, since Windows' event loop cannot wait for data without consuming it."""
    connection.setblocking(False)
    delay_s = MIN_PEEK_DELAY_S
    while True:
        with contextlib.suppress(BlockingIOError):
            return connection.recv(1, socket.MSG_PEEK)
        await asyncio.sleep(delay_s)
        delay_s = min(2 * delay_s, MAX_PEEK_DELAY_S)
