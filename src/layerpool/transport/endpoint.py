"""Dials and accepts mutually authenticated connections."""

from __future__ import annotations

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Mapping

from layerpool import __version__
from layerpool.environment import get_random
from layerpool.errors import LayerpoolError
from layerpool.protocol.messages import PROTOCOL_VERSION, Channel, Hello, RevokedCertificates
from layerpool.security.authority import get_token_id
from layerpool.security.interface import Credentials, PeerIdentity, Role
from layerpool.settings import Address
from layerpool.transport.connection import CONNECTION_ERRORS, Connection, PeerRefusedError
from layerpool.transport.frame_reader import FrameReader
from layerpool.transport.link import Link
from layerpool.transport.secure_transport import HANDSHAKE_TIMEOUT_S, SecureTransport

LISTEN_BACKLOG = 1024

Handler = Callable[[Connection], Awaitable[None]]

logger = logging.getLogger(__name__)


class ProtocolVersionError(PeerRefusedError):
    """The peer runs a release with another `PROTOCOL_VERSION`."""


class Endpoint:
    """One process's identity on the network. Its incarnation is new at each start."""

    def __init__(self, name: str, credentials: Credentials) -> None:
        self.name = name
        self.pool_id = credentials.pool_id
        self.incarnation = get_random().getrandbits(62) + 1
        self.link = Link()
        self._credentials = credentials
        self._connections: dict[Connection, None] = {}  # ordered, for repeatable simulations
        self._revoked_certificates = RevokedCertificates()

    def count_delivered_bytes(self) -> int:
        """Return the payload bytes that it has sent, without those that still wait at this end."""
        for connection in self._connections:
            connection.record_delivery()
        return self.link.sent_bytes

    def set_revoked_certificates(self, revoked_certificates: RevokedCertificates) -> None:
        """Close and refuse all connections with revoked peers, in both directions."""
        self._revoked_certificates = revoked_certificates
        for connection in self._connections:
            # A handshake in progress ends with a refusal that tells the peer the reason.
            if connection.peer_incarnation and self._is_revoked(connection.peer):
                connection.close()

    @contextlib.asynccontextmanager
    async def connect(
        self, address: Address, channel: Channel, expected_role: Role | None = None
    ) -> AsyncIterator[Connection]:
        async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
            transport, reader = await self._create_transport(address)
        with self._open_connection(reader, transport) as connection:
            if expected_role not in (None, connection.peer.role):
                raise PeerRefusedError(
                    f"{address} is a {connection.peer.role}, not a {expected_role}"
                )
            connection.send(self._create_hello(channel))
            await self._receive_hello(connection)
            yield connection

    @contextlib.asynccontextmanager
    async def listen(
        self,
        address: Address,
        handlers: Mapping[str, Handler],
        on_version_error: Callable[[PeerIdentity, str], None] | None = None,
    ) -> AsyncIterator[int]:
        """Serve each channel with its handler, and yield the bound port."""
        tasks: set[asyncio.Task[None]] = set()
        is_listening = True

        def start_handler(reader: FrameReader, transport: asyncio.Transport) -> None:
            task = asyncio.create_task(handle_client(reader, transport))
            tasks.add(task)
            task.add_done_callback(tasks.discard)

        async def handle_client(reader: FrameReader, transport: asyncio.Transport) -> None:
            # The TLS handshake can outlast the listener, and a failed session has no certificate.
            if not is_listening or transport.is_closing():
                transport.abort()
                return
            with self._open_connection(reader, transport) as connection:
                try:
                    hello = await self._receive_hello(connection)
                    if hello.channel not in handlers:
                        raise PeerRefusedError(f"{self.name!r} has no channel {hello.channel!r}")
                    connection.send(self._create_hello(hello.channel))
                    await handlers[hello.channel](connection)
                except PeerRefusedError as error:
                    logger.warning("refused %r: %s", connection.peer.name, error)
                    connection.refuse(str(error))
                    if on_version_error and isinstance(error, ProtocolVersionError):
                        on_version_error(connection.peer, str(error))
                except CONNECTION_ERRORS as error:
                    logger.debug("connection from %r ended: %r", connection.peer.name, error)

        try:
            server = await self._create_server(lambda: FrameReader(start_handler), address)
        except OSError as error:
            raise LayerpoolError(f"cannot listen on {address}: {error.strerror}") from error
        try:
            yield server.sockets[0].getsockname()[1]
        finally:
            is_listening = False
            server.close()
            for connection in self._connections:
                connection.close()

    async def _create_transport(self, address: Address) -> tuple[asyncio.Transport, FrameReader]:
        reader, context = FrameReader(), self._credentials.client_context
        try:
            tcp_transport, _ = await asyncio.get_running_loop().create_connection(
                lambda: SecureTransport(reader, context, is_server=False), *address
            )
        except UnicodeError as error:
            raise OSError(f"{address.host!r} is not a host name") from error
        try:
            return await reader.wait_for_transport(), reader
        except BaseException:
            tcp_transport.abort()
            raise

    async def _create_server(
        self, create_reader: Callable[[], FrameReader], address: Address
    ) -> asyncio.Server:
        context = self._credentials.server_context
        return await asyncio.get_running_loop().create_server(
            lambda: SecureTransport(create_reader(), context, is_server=True),
            *address,
            backlog=LISTEN_BACKLOG,
        )

    def _identify_peer(self, transport: asyncio.Transport) -> PeerIdentity:
        certificate = transport.get_extra_info("ssl_object").getpeercert(binary_form=True)
        return self._credentials.identify_peer(certificate)

    @contextlib.contextmanager
    def _open_connection(
        self, reader: FrameReader, transport: asyncio.Transport
    ) -> Iterator[Connection]:
        connection = Connection(reader, transport, self._identify_peer(transport), self.link)
        self._connections[connection] = None
        try:
            yield connection
        finally:
            del self._connections[connection]
            connection.close()

    def _is_revoked(self, peer: PeerIdentity) -> bool:
        return self._revoked_certificates.is_revoked(peer.name, get_token_id(peer))

    def _create_hello(self, channel: str) -> Hello:
        return Hello(
            PROTOCOL_VERSION, __version__, self.pool_id, self.name, self.incarnation, channel
        )

    async def _receive_hello(self, connection: Connection) -> Hello:
        async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
            hello, _ = await connection.receive_expected(Hello)
        if hello.protocol_version != PROTOCOL_VERSION:
            raise ProtocolVersionError(
                f"{hello.node!r} runs layerpool {hello.software_version} with protocol "
                f"{hello.protocol_version}, but {self.name!r} runs layerpool {__version__} with "
                f"protocol {PROTOCOL_VERSION}"
            )
        if (hello.pool_id, hello.node) != (self.pool_id, connection.peer.name):
            raise PeerRefusedError(
                f"{hello.node!r} of pool {hello.pool_id!r} presented the certificate of "
                f"{connection.peer.name!r} of pool {self.pool_id!r}"
            )
        if self._is_revoked(connection.peer):
            raise PeerRefusedError(f"the certificate of {hello.node!r} is revoked")
        connection.peer_incarnation = hello.incarnation
        connection.peer_version = hello.software_version
        return hello
