"""Real TLS connections on loopback, to a listener that the test starts."""

import asyncio
import contextlib
import math
import socket

import pytest
from msgspec.structs import replace

from layerpool import __version__
from layerpool.protocol.epochs import Stamp
from layerpool.protocol.messages import (
    PROTOCOL_VERSION,
    FenceReport,
    Hello,
    LocateWeights,
    RevokedCertificates,
)
from layerpool.security.authority import create_identity, create_pool_authority
from layerpool.security.credentials import create_tls_context, issue_credentials
from layerpool.settings import Address
from layerpool.transport import connection as connection_module
from layerpool.transport.connection import CONNECTION_ERRORS, PeerRefusedError
from layerpool.transport.endpoint import Endpoint
from layerpool.transport.frame_reader import FrameReader
from layerpool.transport.frames import (
    MAX_HEADER_BYTES,
    MAX_PAYLOAD_BYTES,
    PREFIX,
    decode_header,
    decode_prefix,
    encode_frame,
)

TIMEOUT_S = 20


def create_credentials(directory, authority, name, role):
    (directory / name).mkdir()
    (directory / name).mkdir(parents=True, exist_ok=True)
    return issue_credentials(directory / name, authority, create_identity(name, role, "token"))


class EchoServer:
    def __init__(self, directory):
        authority = create_pool_authority()
        self.credentials = create_credentials(directory, authority, "desk", "worker")
        self.client = Endpoint("desk", self.credentials)
        self.endpoint = Endpoint(
            "server", create_credentials(directory, authority, "server", "coordinator")
        )
        self.hello = Hello(PROTOCOL_VERSION, __version__, authority.pool_id, "desk", 1, "control")
        self.address = None
        self.messages = []

    async def echo_messages(self, connection):
        while True:
            message, payload = await connection.receive()
            self.messages.append(message)
            connection.send(message, [payload])

    async def exchange_bytes(self, data, context):
        """Send `data`, and return the messages that arrive until the server disconnects."""
        received = bytearray()
        async with asyncio.timeout(TIMEOUT_S):
            with contextlib.suppress(OSError):
                reader, writer = await asyncio.open_connection(*self.address, ssl=context)
                with contextlib.closing(writer):
                    writer.write(data)
                    while part := await reader.read(2**16):
                        received += part
        messages = []
        while received and context:
            header_bytes, _ = decode_prefix(received[: PREFIX.size])
            if header_bytes:
                messages.append(decode_header(received[PREFIX.size :][:header_bytes]))
            del received[: PREFIX.size + header_bytes]
        return messages

    async def check_unaffected(self):
        assert self.messages == []
        async with self.client.connect(self.address, "control") as connection:
            connection.send(LocateWeights(1))
            assert (await connection.receive())[0] == LocateWeights(1)


@pytest.fixture
async def server(tmp_path):
    server, errors = EchoServer(tmp_path), []
    asyncio.get_running_loop().set_exception_handler(lambda _, context: errors.append(context))
    handlers = {"control": server.echo_messages}
    async with server.endpoint.listen(Address("127.0.0.1", 0), handlers) as port:
        server.address = Address("127.0.0.1", port)
        yield server
    assert errors == []


def encode_messages(*messages):
    return b"".join(part for message in messages for part in encode_frame(message))


async def test_frames_arrive_in_order_with_their_payloads(server):
    payloads = [b"", b"x", bytes(range(256)) * 40_000]
    async with server.client.connect(server.address, "control", "coordinator") as connection:
        assert connection.peer.name == "server"
        assert connection.peer_incarnation == server.endpoint.incarnation
        for index, payload in enumerate(payloads):
            connection.send(LocateWeights(index), [payload])
        for index, payload in enumerate(payloads):
            message, received = await connection.receive()
            assert (message, bytes(received)) == (LocateWeights(index), payload)


async def test_pacing_options_reach_the_socket_and_are_ignored_once_it_is_closed(server):
    async with server.client.connect(server.address, "control") as connection:
        get_option = connection._transport.get_extra_info("socket").getsockopt
        for rate, expected in ((250_000.5, 250_000), (math.inf, 2**31 - 1)):
            connection.set_pacing_rate(rate)
            assert get_option(socket.SOL_SOCKET, connection_module.SO_MAX_PACING_RATE) == expected
        connection.select_reno()
        assert get_option(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 4) == b"reno"
    connection.set_pacing_rate(1)


async def test_peer_host_is_responsive_only_while_the_connection_is_open(server):
    async with server.client.connect(server.address, "control") as connection:
        assert connection.is_peer_host_responsive
    assert not connection.is_peer_host_responsive


async def test_tcp_info_has_the_acknowledged_bytes_and_the_window_of_a_working_connection(server):
    async with server.client.connect(server.address, "control") as connection:
        initial_bytes = connection._read_tcp_info().acknowledged_bytes
        connection.send(LocateWeights(0), [bytes(100_000)])
        await connection.receive()
        info = connection._read_tcp_info()
        assert 100_000 < info.acknowledged_bytes - initial_bytes < 110_000
        assert info.peer_window_bytes > 0
        assert not connection.is_losing_packets


@pytest.mark.parametrize("kind", ["plain text", "no certificate", "other authority"])
async def test_peer_without_pool_credentials_is_refused(server, tmp_path, kind):
    context = None if kind == "plain text" else create_tls_context(None)
    if kind == "other authority":
        create_credentials(tmp_path, create_pool_authority(), "foreign", "worker")
        context.load_cert_chain(tmp_path / "foreign" / "node.pem")
    data = encode_messages(server.hello, LocateWeights(1))
    assert await server.exchange_bytes(data, context) == []
    await server.check_unaffected()


async def test_client_refuses_a_server_of_another_pool(server, tmp_path):
    credentials = create_credentials(tmp_path, create_pool_authority(), "foreign", "worker")
    with pytest.raises(OSError, match="certificate"):
        async with Endpoint("foreign", credentials).connect(server.address, "control"):
            pass


@pytest.mark.parametrize("is_after_hello", [False, True])
@pytest.mark.parametrize(
    "frame",
    [
        PREFIX.pack(MAX_HEADER_BYTES + 1, 0),
        PREFIX.pack(1, MAX_PAYLOAD_BYTES + 1),
        PREFIX.pack(3, 0) + b"\xc1\xc1\xc1",
        PREFIX.pack(5, 0) + b"\x91\xa3Bad",
        PREFIX.pack(0, 8) + bytes(8),
        b"GET / HTTP/1.1\r\n\r\n",
    ],
    ids=["large header", "large payload", "no MessagePack", "unknown tag", "no header", "HTTP"],
)
async def test_bad_frame_ends_only_its_connection(server, frame, is_after_hello):
    data = encode_messages(server.hello) * is_after_hello + frame
    data += encode_messages(LocateWeights(2))
    await server.exchange_bytes(data, server.credentials.client_context)
    await server.check_unaffected()


async def test_version_mismatch_names_both_versions(server):
    hello = replace(server.hello, protocol_version=987, software_version="65.4")
    data = encode_messages(hello, LocateWeights(2))
    [refusal] = await server.exchange_bytes(data, server.credentials.client_context)
    for expected in ("65.4", "protocol 987", __version__, f"protocol {PROTOCOL_VERSION}"):
        assert expected in refusal.reason
    await server.check_unaffected()


@pytest.mark.parametrize("changes", [{"node": "other"}, {"pool_id": "other"}, {"channel": "other"}])
async def test_invalid_hello_is_refused_by_value(server, changes):
    data = encode_messages(replace(server.hello, **changes), LocateWeights(2))
    [refusal] = await server.exchange_bytes(data, server.credentials.client_context)
    assert "'other'" in refusal.reason
    await server.check_unaffected()


async def test_unexpected_role_is_refused(server):
    with pytest.raises(PeerRefusedError, match="is a coordinator, not a worker"):
        async with server.client.connect(server.address, "control", "worker"):
            pass


async def test_worker_cannot_use_the_stamp_of_another_node(server):
    async with server.client.connect(server.address, "control") as connection:
        connection.send(FenceReport(Stamp(server.client.pool_id, 0, 1, "other", 1), []))
        with pytest.raises(CONNECTION_ERRORS):
            await connection.receive()
    await server.check_unaffected()


async def test_silent_peer_is_disconnected(server, monkeypatch):
    monkeypatch.setattr(connection_module, "KEEP_ALIVE_INTERVAL_S", 0.05)
    data = encode_messages(server.hello)
    [hello] = await server.exchange_bytes(data, server.credentials.client_context)
    assert hello.node == "server"


async def test_client_disconnects_from_a_revoked_server_and_refuses_it(server):
    async with server.client.connect(server.address, "control") as connection:
        server.client.set_revoked_certificates(RevokedCertificates(("token",), {"other": 1}))
        assert not connection.is_closed
        server.client.set_revoked_certificates(RevokedCertificates(("token",), {"server": 1}))
        assert connection.is_closed
    with pytest.raises(PeerRefusedError, match="'server' is revoked"):
        async with server.client.connect(server.address, "control"):
            pass


async def test_a_revocation_during_a_handshake_still_gives_the_reason(server):
    revoked_certificates = RevokedCertificates(("token",), {"desk": 1})
    receive_hello = server.endpoint._receive_hello

    async def revoke_and_receive_hello(connection):
        server.endpoint.set_revoked_certificates(revoked_certificates)
        return await receive_hello(connection)

    server.endpoint._receive_hello = revoke_and_receive_hello
    with pytest.raises(PeerRefusedError, match="'desk' is revoked"):
        async with server.client.connect(server.address, "control"):
            pass


async def test_handshake_that_ends_after_the_listener_has_closed_gets_no_handler(tmp_path):
    server, loop = EchoServer(tmp_path), asyncio.get_running_loop()
    handlers = {"control": server.echo_messages}
    async with server.endpoint.listen(Address("127.0.0.1", 0), handlers) as port:
        server.address = Address("127.0.0.1", port)
        late_socket = socket.create_connection(server.address)
        await server.check_unaffected()  # accepted after `late_socket`
    context = server.credentials.client_context
    server.client._create_transport = lambda _: loop.create_connection(
        FrameReader, sock=late_socket, ssl=context, server_hostname=""
    )
    with pytest.raises(CONNECTION_ERRORS):
        async with server.client.connect(server.address, "control"):
            pass
