"""Datagrams by which a coordinator with an empty or old disk learns that its pool exists.

They are unauthenticated hints: the receiver verifies each address by TLS before it relies on it.
Each has a value for its destination, by which a process can prove that it listens at that address.
"""

from __future__ import annotations

import asyncio
import contextlib
import hmac
import secrets
import socket
import struct
from collections.abc import AsyncIterator, Iterable
from typing import Any

from layerpool.errors import LayerpoolError
from layerpool.security.rpc import ENROLLMENT_PORT_OFFSET
from layerpool.settings import Address

BEACON_INTERVAL_S = 0.3
LISTEN_DURATION_S = 1.0
MAX_SENDER_COUNT = 16

_MAGIC = b"layerpool-beacon-2"
_DATAGRAM = struct.Struct(f">{len(_MAGIC)}sH32s")  # magic, the sender's node port, address proof


class Beacon(asyncio.DatagramProtocol):
    def __init__(self, node_port: int) -> None:
        self.senders: list[Address] = []
        self.address_proofs: list[bytes] = []  # the latest ones; changed in place
        self._proof_key = secrets.token_bytes(32)
        self._node_port = node_port
        self._transport: Any = None
        self._start_time_s = asyncio.get_running_loop().time()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = transport

    def datagram_received(self, data: bytes, source: tuple[Any, ...]) -> None:
        if len(data) == _DATAGRAM.size and data.startswith(_MAGIC):
            _, port, proof = _DATAGRAM.unpack(data)
            sender = Address(source[0], port)
            if proof not in self.address_proofs:
                self.address_proofs[:] = [proof, *self.address_proofs][:MAX_SENDER_COUNT]
            if sender not in self.senders and sender.port < 65535:
                self.senders = [sender, *self.senders][:MAX_SENDER_COUNT]

    def compute_address_proof(self, node_address: Address) -> bytes:
        return hmac.digest(self._proof_key, str(node_address).encode(), "sha256")

    async def wait_for_senders(self) -> list[Address]:
        """Return once the socket has been open long enough to hear every running coordinator."""
        elapsed_s = asyncio.get_running_loop().time() - self._start_time_s
        await asyncio.sleep(max(0, LISTEN_DURATION_S - elapsed_s))
        return self.senders

    async def send_datagrams(self, node_addresses: Iterable[Address]) -> None:
        for host, port in node_addresses:
            with contextlib.suppress(OSError, UnicodeError):
                ip_address = await asyncio.to_thread(socket.gethostbyname, host)
                destination = (ip_address, port + ENROLLMENT_PORT_OFFSET)
                proof = self.compute_address_proof(Address(host, port))
                self._transport.sendto(_DATAGRAM.pack(_MAGIC, self._node_port, proof), destination)


@contextlib.asynccontextmanager
async def open_beacon(node_address: Address) -> AsyncIterator[Beacon]:
    host, port = node_address.host, node_address.port + ENROLLMENT_PORT_OFFSET
    try:
        transport, beacon = await asyncio.get_running_loop().create_datagram_endpoint(
            lambda: Beacon(node_address.port), local_addr=(host, port)
        )
    except OSError as error:
        cause = error.strerror or error.__cause__ or error  # uvloop wraps the error of `bind`
        raise LayerpoolError(f"cannot listen on UDP {host}:{port}: {cause}") from error
    try:
        yield beacon
    finally:
        transport.abort()
        await asyncio.sleep(0)  # the socket closes in the next iteration of the event loop
