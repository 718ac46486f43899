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

from layerpool.errors import LayerpoolError
from layerpool.settings import Address

LISTEN_BACKLOG = 8192
MAX_ACCEPT_COUNT = 128  # per iteration
ACCEPT_RETRY_DELAY_S = 1.0

logger = logging.getLogger(__name__)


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


async def accept_connections_forever(
    listener: socket.socket,
    create_protocol: Callable[[], asyncio.Protocol],
    ssl_context: ssl.SSLContext | None,
) -> None:
    loop = asyncio.get_running_loop()
    listener.setblocking(False)

    async def start_protocol(connection: socket.socket) -> None:
        connection.setblocking(False)
        with contextlib.suppress(OSError):  # the TLS handshake failed, and closed the connection
            await loop.connect_accepted_socket(create_protocol, connection, ssl=ssl_context)

    async with asyncio.TaskGroup() as tasks:
        while True:
            try:
                tasks.create_task(start_protocol((await loop.sock_accept(listener))[0]))
                for _ in range(MAX_ACCEPT_COUNT - 1):
                    tasks.create_task(start_protocol(listener.accept()[0]))
            except (BlockingIOError, ConnectionError):
                pass
            except OSError as error:
                logger.warning("cannot accept an HTTP connection: %s", error)
                await asyncio.sleep(ACCEPT_RETRY_DELAY_S)
