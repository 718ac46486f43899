"""Connections through a relay that the test starts, which records or changes their bytes."""

import asyncio
import contextlib
import gc
import ssl

import pytest

from layerpool.protocol.messages import LocateWeights
from layerpool.settings import Address
from layerpool.transport import connection as connection_module
from layerpool.transport import frame_cipher
from layerpool.transport.frame_cipher import KEY_BYTES, FrameCipher
from layerpool.transport.frame_reader import FrameReader
from layerpool.transport.frames import PREFIX, ProtocolError, encode_frame
from layerpool.transport.secure_transport import KEY_PREFIX, MAX_RECORD_BYTES
from tests.transport.test_endpoint import TIMEOUT_S, server  # noqa: F401

SECRET = b"a prompt's activations. "


class Relay:
    def __init__(self, address):
        self.recorded = bytearray()
        self.change_request = lambda data: data
        self.part_bytes, self.part_delay_s = 2**16, 0
        self._address = address

    async def relay_connection(self, client_reader, client_writer):
        server_reader, server_writer = await asyncio.open_connection(*self._address)

        async def copy_bytes(reader, writer, is_request):
            with contextlib.closing(writer), contextlib.suppress(OSError):
                while data := await reader.read(self.part_bytes):
                    self.recorded += data
                    writer.write(self.change_request(data) if is_request else data)
                    await asyncio.sleep(self.part_delay_s)

        await asyncio.gather(
            copy_bytes(client_reader, server_writer, True),
            copy_bytes(server_reader, client_writer, False),
        )


@pytest.fixture
async def relay(server):  # noqa: F811
    relay = Relay(server.address)
    async with await asyncio.start_server(relay.relay_connection, "127.0.0.1", 0) as listener:
        address = Address(*listener.sockets[0].getsockname())
        relay.connect = lambda: server.client.connect(address, "control")
        relay.messages = server.messages
        yield relay


async def echo_payload(connection, payload):
    connection.send(LocateWeights(1), [payload])
    async with asyncio.timeout(TIMEOUT_S):
        return bytes((await connection.receive())[1])


@pytest.mark.parametrize(("part_bytes", "repeat_count"), [(7, 10), (2**16, 10), (2**16, 100_000)])
async def test_no_plaintext_crosses_the_network(relay, part_bytes, repeat_count):
    relay.part_bytes, payload = part_bytes, SECRET * repeat_count
    async with relay.connect() as connection:
        for _ in range(2):
            assert await echo_payload(connection, payload) == payload
    assert len(relay.recorded) > 4 * len(payload)
    assert SECRET not in relay.recorded and b"LocateWeights" not in relay.recorded


@pytest.mark.parametrize(
    ("change_request", "message_count"),
    [
        (lambda data: data[:-20] + bytes([data[-20] ^ 1]) + data[-19:], 0),
        (lambda data: PREFIX.pack(*reversed(PREFIX.unpack_from(data))) + data[PREFIX.size :], 0),
        (lambda data: data[:6] + bytes([data[6] ^ 1]) + data[7:], 0),
        (lambda data: 2 * data, 1),
    ],
    ids=["changed payload", "swapped lengths", "raised length", "repeated frame"],
)
async def test_a_changed_frame_ends_the_connection(relay, change_request, message_count):
    async with relay.connect() as connection:
        relay.change_request = change_request
        with pytest.raises((EOFError, ConnectionError)):
            for _ in range(2):
                await echo_payload(connection, SECRET)
    assert len(relay.messages) == message_count


async def test_a_large_frame_on_a_slow_link_counts_as_activity(relay, monkeypatch):
    monkeypatch.setattr(connection_module, "KEEP_ALIVE_INTERVAL_S", 0.2)
    async with relay.connect() as connection:
        relay.part_bytes, relay.part_delay_s = 10_000, 0.05
        assert await echo_payload(connection, bytes(400_000)) == bytes(400_000)


async def test_the_end_of_a_first_frame_is_not_taken_for_a_key(server):  # noqa: F811
    accepted_reader = FrameReader()
    listener = await server.endpoint._create_server(
        lambda: accepted_reader, Address("127.0.0.1", 0)
    )
    async with listener, asyncio.timeout(TIMEOUT_S):
        address = Address(*listener.sockets[0].getsockname())
        transport, _ = await server.client._create_transport(address)
        head_bytes = len(encode_frame(LocateWeights(1))[0])
        payload = bytes(MAX_RECORD_BYTES - head_bytes) + KEY_PREFIX + bytes(KEY_BYTES)
        with contextlib.closing(transport):
            transport.writelines(encode_frame(LocateWeights(1), [payload]))
            assert bytes((await accepted_reader.read_frame())[1]) == payload


async def test_a_damaged_record_after_the_handshake_only_ends_the_connection(server):  # noqa: F811
    """The fixture fails if the server's task raises an exception."""
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    session = server.credentials.client_context.wrap_bio(incoming, outgoing)
    reader, writer = await asyncio.open_connection(*server.address)
    with contextlib.closing(writer):
        while True:
            with contextlib.suppress(ssl.SSLWantReadError):
                session.do_handshake()
                break
            writer.write(outgoing.read())
            incoming.write(await reader.read(2**16))
        session.write(b"a frame")
        records = outgoing.read()
        writer.write(records[:-1] + bytes([records[-1] ^ 1]))
        await reader.read()
    gc.collect()  # reports a task's exception
    assert server.messages == []


def test_both_ends_replace_the_key_after_the_same_frame(monkeypatch):
    monkeypatch.setattr(frame_cipher, "KEY_UPDATE_BYTES", 100)
    sender, receiver = FrameCipher(bytes(KEY_BYTES)), FrameCipher(bytes(KEY_BYTES))
    prefix, head_bytes = PREFIX.pack(len(SECRET), 0), PREFIX.size + frame_cipher.PREFIX_TAG_BYTES
    ciphertexts = [bytes(sender.encrypt_frame([prefix, SECRET])[head_bytes:]) for _ in range(20)]
    assert len(set(ciphertexts)) == 20
    for ciphertext in ciphertexts:
        receiver.decrypt_frame(prefix, ciphertext, body := memoryview(bytearray(len(SECRET))))
        assert body == SECRET
    with pytest.raises(ProtocolError, match="invalid tag"):
        receiver.decrypt_frame(prefix, ciphertexts[0], body)
