"""The protocol of a coordinator's enrollment port: one request and one response a connection."""

from __future__ import annotations

import asyncio
import ssl
import struct
from typing import Any, ClassVar, TypeVar

import msgspec

from layerpool.errors import LayerpoolError
from layerpool.security.certificates import identify_peer
from layerpool.security.interface import PeerIdentity
from layerpool.settings import Address

PROTOCOL_VERSION = 1
ENROLLMENT_PORT_OFFSET = 1
MAX_REQUEST_BYTES = 64 * 1024
MAX_RESPONSE_BYTES = 4 * 1024 * 1024

_HEADER = struct.Struct(">HI")  # protocol version, payload size

T = TypeVar("T")


class RequestRefusedError(LayerpoolError):
    """An authenticated coordinator refused the request; a retry would fail too."""


class CoordinatorUnavailableError(LayerpoolError):
    """The request may succeed later, or at another coordinator."""


class Request(msgspec.Struct, tag=True):
    """Base class of requests; the class name is the tag on the wire."""

    is_cancellable: ClassVar[bool] = False  # its handler is cancelled if the client disconnects


class Response(msgspec.Struct):
    result: Any = None
    error: str | None = None
    is_retryable: bool = False


def write_message(writer: asyncio.StreamWriter, message: msgspec.Struct) -> None:
    payload = msgspec.msgpack.encode(message)
    writer.write(_HEADER.pack(PROTOCOL_VERSION, len(payload)) + payload)


async def read_payload(reader: asyncio.StreamReader, max_size_bytes: int) -> bytes:
    version, size_bytes = _HEADER.unpack(await reader.readexactly(_HEADER.size))
    if version != PROTOCOL_VERSION:
        raise ValueError(f"enrollment protocol versions differ: {version} and {PROTOCOL_VERSION}")
    if size_bytes > max_size_bytes:
        raise ValueError(f"message has {size_bytes} bytes; the limit is {max_size_bytes}")
    return await reader.readexactly(size_bytes)


def get_peer_identity(writer: asyncio.StreamWriter) -> PeerIdentity | None:
    certificate_der = writer.get_extra_info("ssl_object").getpeercert(True)
    return identify_peer(certificate_der) if certificate_der else None


async def call_coordinator(
    address: Address,
    context: ssl.SSLContext,
    request: Request,
    result_type: type[T],
    timeout_s: float = 10.0,
) -> T:
    """Send `request` to the coordinator whose node port is `address`.

    If `context` verifies certificates, nothing is sent to a peer that has a worker's role.
    """
    is_verified = context.verify_mode == ssl.CERT_REQUIRED
    host, port = address.host, address.port + ENROLLMENT_PORT_OFFSET
    try:
        async with asyncio.timeout(timeout_s):
            reader, writer = await asyncio.open_connection(host, port, ssl=context)
            try:
                peer = get_peer_identity(writer) if is_verified else None
                if is_verified and (peer is None or peer.role != "coordinator"):
                    raise ValueError("the peer's certificate is not a coordinator's")
                write_message(writer, request)
                payload = await read_payload(reader, MAX_RESPONSE_BYTES)
            finally:
                writer.transport.abort()
        response = msgspec.msgpack.decode(payload, type=Response)
        if response.error is None:
            return msgspec.convert(response.result, result_type)
    except (OSError, EOFError, ValueError, msgspec.MsgspecError) as error:
        cause = str(error) or type(error).__name__
        raise CoordinatorUnavailableError(f"{host}:{port}: {cause}") from error
    if response.is_retryable or not is_verified:
        raise CoordinatorUnavailableError(f"{host}:{port}: {response.error}")
    raise RequestRefusedError(response.error)
