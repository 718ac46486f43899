"""The listener on a coordinator's enrollment port."""

from __future__ import annotations

import asyncio
import functools
import logging
import operator
import ssl
from collections.abc import Awaitable, Callable
from typing import Any, Literal, TypeVar

import msgspec

from layerpool.errors import LayerpoolError
from layerpool.security.credentials import NodeCredentials
from layerpool.security.interface import PeerIdentity
from layerpool.security.rpc import (
    ENROLLMENT_PORT_OFFSET,
    MAX_REQUEST_BYTES,
    CoordinatorUnavailableError,
    Request,
    Response,
    get_peer_identity,
    read_payload,
    write_message,
)
from layerpool.settings import Address
from layerpool.store.interface import StoreUnavailableError
from layerpool.transport.tasks import run_concurrently

REQUEST_TIMEOUT_S = 10.0

logger = logging.getLogger(__name__)

Caller = Literal["anyone", "node", "coordinator"]
RequestT = TypeVar("RequestT", bound=Request)


async def _run_until_disconnection(call: Awaitable[object], reader: asyncio.StreamReader) -> object:
    results: list[object] = []

    async def run_call() -> None:
        results.append(await call)

    async def wait_for_disconnection() -> None:
        await reader.read(1)

    try:
        await run_concurrently(
            run_call(), wait_for_disconnection(), return_when=asyncio.FIRST_COMPLETED
        )
    finally:
        await asyncio.sleep(0)  # ends the cancelled read, since a stream allows only one at a time
    if not results:
        raise EOFError("the client has disconnected")
    return results[0]


class RpcServer:
    def __init__(
        self, credentials: NodeCredentials, is_revoked: Callable[[PeerIdentity], bool]
    ) -> None:
        self._context = credentials.create_context(is_server=True)
        self._context.verify_mode = ssl.CERT_OPTIONAL  # an enrolling node has no certificate
        self._is_revoked = is_revoked
        self._handlers: dict[type[Request], tuple[Caller, Callable[..., Awaitable[object]]]] = {}

    def add_handler(
        self,
        request_type: type[RequestT],
        caller: Caller,
        handler: Callable[[RequestT, Any], Awaitable[object]],
    ) -> None:
        """`handler` also receives the caller's `PeerIdentity`, or None if it has no certificate."""
        self._handlers[request_type] = (caller, handler)

    async def start_listener(self, node_address: Address) -> asyncio.Server:
        host, port = node_address.host, node_address.port + ENROLLMENT_PORT_OFFSET
        try:
            return await asyncio.start_server(
                self._serve_connection,
                host,
                port,
                ssl=self._context,
                ssl_handshake_timeout=REQUEST_TIMEOUT_S,
                backlog=1024,
            )
        except OSError as error:
            raise LayerpoolError(f"cannot listen on {host}:{port}: {error.strerror}") from error

    async def _serve_connection(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        try:
            write_message(writer, await self._handle_request(reader, get_peer_identity(writer)))
            async with asyncio.timeout(REQUEST_TIMEOUT_S):
                await reader.read(1)  # the client disconnects once it has the response
        except (OSError, EOFError) as error:
            logger.debug("enrollment connection failed: %r", error)
        except asyncio.CancelledError:
            pass  # at shutdown; Python 3.11 would log a cancelled handler as an error
        finally:
            writer.transport.abort()

    async def _handle_request(
        self, reader: asyncio.StreamReader, peer: PeerIdentity | None
    ) -> Response:
        try:
            async with asyncio.timeout(REQUEST_TIMEOUT_S):
                payload = await read_payload(reader, MAX_REQUEST_BYTES)
            request_types: Any = functools.reduce(operator.or_, self._handlers)
            request = msgspec.msgpack.decode(payload, type=request_types)
            caller, handler = self._handlers[type(request)]
            if caller != "anyone":
                if peer is None or (caller == "coordinator" and peer.role != "coordinator"):
                    raise LayerpoolError(f"{type(request).__name__} needs a {caller} certificate")
                if self._is_revoked(peer):
                    raise LayerpoolError(f"the certificate of node {peer.name} is revoked")
            if not request.is_cancellable:
                return Response(await handler(request, peer))
            return Response(await _run_until_disconnection(handler(request, peer), reader))
        except (StoreUnavailableError, CoordinatorUnavailableError) as error:
            return Response(error=str(error), is_retryable=True)
        except (LayerpoolError, ValueError, RecursionError, msgspec.MsgspecError) as error:
            return Response(error=str(error))
