"""Tests whether this worker can connect to other workers and exchange data with them."""

from __future__ import annotations

import asyncio
import os
from collections.abc import Callable

from layerpool.protocol.messages import Echo, PeerTestRequest, PeerTestResult
from layerpool.transport.connection import CONNECTION_ERRORS, Connection, PeerRefusedError
from layerpool.transport.endpoint import Endpoint

ECHO_BYTES = 16 * 2**10
"""Several full packets, so that a path that drops only those fails too."""


async def serve_echo(connection: Connection) -> None:
    await connection.receive_expected(Echo)
    connection.send(Echo(), [bytes(ECHO_BYTES)])
    await connection.receive()  # closing first would discard the unsent answer


async def run_peer_test(
    endpoint: Endpoint, request: PeerTestRequest, send_result: Callable[[PeerTestResult], None]
) -> None:
    """Acknowledge with a result for this worker itself; then send each peer's once it is known."""

    async def test_peer(name: str) -> None:
        error_text = ""
        try:
            async with (
                asyncio.timeout(request.timeout_s),
                endpoint.connect(request.addresses[name], "echo", "worker") as connection,
            ):
                if connection.peer.name != name:
                    raise PeerRefusedError(f"{connection.peer.name} answers there")
                connection.send(Echo(), [bytes(ECHO_BYTES)])
                await connection.receive_expected(Echo)
        except CONNECTION_ERRORS as error:
            error_text = _describe_error(error)
        send_result(PeerTestResult(request.test_id, name, error_text))

    send_result(PeerTestResult(request.test_id, endpoint.name, ""))
    await asyncio.gather(*map(test_peer, request.addresses))


def _describe_error(error: Exception) -> str:
    if isinstance(error, TimeoutError):
        return "timed out"
    if isinstance(error, ConnectionError) and error.errno:
        return os.strerror(error.errno)
    return str(error) or type(error).__name__
