"""A TCP proxy in front of each node of a loopback pool, which damages single frames on request."""

import asyncio
import contextlib
import random
import threading
from collections import Counter, deque
from dataclasses import dataclass, field

from layerpool.testbed.hosts.network import LOOPBACK_ADDRESS, Endpoint, LoopbackNetwork
from layerpool.transport.frame_cipher import PREFIX_TAG_BYTES, TAG_BYTES
from layerpool.transport.frames import PREFIX
from tests.promises.history import get_time_s

PROXY_ADDRESS = "127.0.0.2"
TLS_HEADER_BYTES = 5
TLS_RECORD_TYPES = range(20, 24)
HEAD_BYTES = PREFIX.size + PREFIX_TAG_BYTES
MIN_WEIGHT_CHUNK_BYTES = 100_000
MAX_SILENCE_S = 9.0  # the proxy acknowledges packets, so a leader would wait 90 s for a worker
DAMAGES = (
    *("flip_length", "flip_prefix_tag", "flip_body", "flip_tag", "cut_bytes", "insert_bytes"),
    *("drop", "repeat", "replay_old", "replay_foreign", "reflect", "swap", "truncate", "silence"),
)
TARGETS = ("to_leader", "from_leader", "activations", "cache", "weights", "handshake")


class ProxiedNetwork(LoopbackNetwork):
    """Nodes listen on the loopback address, and advertise the proxy's."""

    def __init__(self, hosts):
        super().__init__(hosts, {}, None)
        self.endpoints = {
            host: Endpoint(PROXY_ADDRESS, endpoint.first_port)
            for host, endpoint in self.endpoints.items()
        }

    def get_listen_address(self, host):
        return LOOPBACK_ADDRESS


@dataclass(eq=False)
class Damage:
    kind: str
    target: str
    host: str = ""  # that accepted the connection
    applied_s: float | None = None
    closed_s: float | None = None


@dataclass
class _Connection:
    host: str
    writers: list
    damages: list = field(default_factory=list)
    last_frames: dict = field(default_factory=dict)  # by whether the client sent it
    client_bytes: bytearray = field(default_factory=bytearray)  # the first ones


class FrameProxy:
    """Runs its event loop on a thread. It has no key, and tells the channels apart by sizes."""

    def __init__(self, network, coordinators, activation_bytes, secrets, seed):
        """No frame may contain one of `secrets`."""
        self.counts = Counter()
        self._network, self._coordinators = network, coordinators
        self._activation_bytes, self._secrets = activation_bytes, secrets
        self._random = random.Random(seed)
        self._pending_damages = []
        self._finished_connections = deque(maxlen=8)
        self._foreign_frames = deque(maxlen=64)
        self._loop = asyncio.new_event_loop()
        self._servers = []

    def __enter__(self):
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._thread.start()
        self._run_coroutine(self._listen())
        return self

    def __exit__(self, *_):
        self._run_coroutine(self._close())
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()

    def request_damage(self, kind, target):
        self._pending_damages.append(damage := Damage(kind, target))
        return damage

    def cancel_damages(self):
        self._pending_damages = []

    def replay_connections(self):
        """Send recorded connections again. Return how many a node did not close in time."""
        return self._run_coroutine(self._replay_connections())

    def _run_coroutine(self, coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result()

    async def _listen(self):
        for host, endpoint in self._network.endpoints.items():
            for port in (endpoint.pool_port, endpoint.pool_port + 1):  # the second is enrollment's

                async def handle_client(reader, writer, host=host, port=port):
                    with contextlib.suppress(asyncio.CancelledError):
                        await self._relay_connection(host, port, reader, writer)

                self._servers.append(await asyncio.start_server(handle_client, PROXY_ADDRESS, port))

    async def _close(self):
        for server in self._servers:
            server.close()
        tasks = asyncio.all_tasks() - {asyncio.current_task()}
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    async def _replay_connections(self):
        async def is_refused(connection):
            port = self._network.endpoints[connection.host].pool_port
            reader, writer = await asyncio.open_connection(LOOPBACK_ADDRESS, port)
            with contextlib.closing(writer), contextlib.suppress(ConnectionError):
                writer.write(connection.client_bytes)
                self.counts["replayed connection"] += 1
                try:
                    await asyncio.wait_for(reader.read(), 10)
                except TimeoutError:
                    return False
            return True

        return (await asyncio.gather(*map(is_refused, self._finished_connections))).count(False)

    async def _relay_connection(self, host, port, client_reader, client_writer):
        connection, tasks = _Connection(host, [client_writer]), []
        has_frames = port == self._network.endpoints[host].pool_port
        try:
            server_reader, server_writer = await asyncio.open_connection(LOOPBACK_ADDRESS, port)
            connection.writers.append(server_writer)
            relay = self._relay_frames if has_frames else self._relay_bytes
            tasks = [
                asyncio.create_task(relay(connection, client_reader, server_writer, True)),
                asyncio.create_task(relay(connection, server_reader, client_writer, False)),
            ]
            await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        except OSError:
            pass
        finally:
            for task in tasks:
                task.cancel()
            for writer in connection.writers:
                writer.close()
            for damage in connection.damages:
                damage.closed_s = get_time_s()
            if connection.last_frames:
                self._finished_connections.append(connection)

    async def _relay_bytes(self, connection, reader, writer, is_client):
        with contextlib.suppress(OSError):
            while data := await reader.read(2**16):
                writer.write(data)
                await writer.drain()

    async def _relay_frames(self, connection, reader, writer, is_client):
        first_frame, held_frame, silence_end_s = None, b"", 0.0
        with contextlib.suppress(OSError, asyncio.IncompleteReadError):
            while True:
                data, target = await self._read_unit(connection, reader, is_client, first_frame)
                if is_client and len(connection.client_bytes) < 2**16:
                    connection.client_bytes += data
                self.counts["plaintext"] += any(secret in data for secret in self._secrets)
                self.counts[target] += 1
                output, held_frame = data + held_frame, b""
                if damage := self._take_damage(connection, target):
                    held_frame = data if damage.kind == "swap" else b""
                    if damage.kind == "silence":
                        silence_end_s = get_time_s() + self._random.uniform(1, MAX_SILENCE_S)
                    opposite_frame = connection.last_frames.get(not is_client)
                    output = self._damage_frame(damage.kind, data, first_frame, opposite_frame)
                if target != "handshake":
                    first_frame, connection.last_frames[is_client] = first_frame or data, data
                    if target == "activations":
                        self._foreign_frames.append(data)
                writer.write(b"" if get_time_s() < silence_end_s else output)
                await writer.drain()
                if damage and damage.kind == "truncate":
                    return

    async def _read_unit(self, connection, reader, is_client, first_frame):
        """Return a TLS record or a frame, and the element of `TARGETS` that it matches."""
        head = await reader.readexactly(TLS_HEADER_BYTES)
        record_bytes = int.from_bytes(head[3:])
        if not first_frame and head[0] in TLS_RECORD_TYPES and head[1] == 3 and record_bytes:
            return head + await reader.readexactly(record_bytes), "handshake"
        head += await reader.readexactly(HEAD_BYTES - TLS_HEADER_BYTES)
        header_bytes, payload_bytes = PREFIX.unpack(head[: PREFIX.size])
        frame = head + await reader.readexactly(header_bytes + payload_bytes + TAG_BYTES)
        if connection.host in self._coordinators:
            return frame, "to_leader" if is_client else "from_leader"
        if is_client and payload_bytes and not payload_bytes % self._activation_bytes:
            return frame, "activations"
        if payload_bytes and not is_client:
            return frame, "weights" if payload_bytes > MIN_WEIGHT_CHUNK_BYTES else "cache"
        return frame, "other"

    def _take_damage(self, connection, target):
        damage = next((item for item in self._pending_damages if item.target == target), None)
        if not damage or connection.damages or self._random.random() < 0.7:
            return None
        self._pending_damages = [item for item in self._pending_damages if item is not damage]
        damage.host, damage.applied_s = connection.host, get_time_s()
        connection.damages.append(damage)
        self.counts[f"damaged {target}"] += 1
        return damage

    def _damage_frame(self, kind, frame, first_frame, opposite_frame):
        generator, size = self._random, len(frame)
        flipped_ranges = {
            "flip_length": range(PREFIX.size),
            "flip_prefix_tag": range(PREFIX.size, HEAD_BYTES),
            "flip_body": range(HEAD_BYTES, max(size - TAG_BYTES, HEAD_BYTES + 1)),
            "flip_tag": range(max(size - TAG_BYTES, 0), size),
        }
        if kind in flipped_ranges:
            output = bytearray(frame)
            output[min(generator.choice(flipped_ranges[kind]), size - 1)] ^= 1
            return bytes(output)
        offset, noise = generator.randrange(1, size), generator.randbytes(40)
        return {
            "cut_bytes": frame[: offset - 1] + frame[offset + 7 :],
            "insert_bytes": frame[:offset] + noise + frame[offset:],
            "repeat": frame + frame,
            "replay_old": (first_frame or noise) + frame,
            "replay_foreign": generator.choice(self._foreign_frames or [noise]),
            "reflect": opposite_frame or noise,
            "truncate": frame[:offset],
        }.get(kind, b"")
