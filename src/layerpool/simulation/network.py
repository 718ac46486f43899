"""TCP between simulated processes: ordered within a connection, and unordered across them."""

from __future__ import annotations

import asyncio
import math
import random
import socket
from collections import Counter, deque
from collections.abc import Callable, Iterable
from types import SimpleNamespace
from typing import Any

from layerpool.simulation.clock import Clock
from layerpool.simulation.hardware import Hardware
from layerpool.simulation.links import Flow, Link
from layerpool.simulation.process import Process
from layerpool.simulation.retransmission import RetransmissionTimer
from layerpool.transport.connection import (
    MAX_UNANSWERED_SEGMENT_COUNT,
    SO_MAX_PACING_RATE,
    TCP_INFO_PREFIX,
    TCP_NOTSENT_LOWAT,
    TcpInfo,
)
from layerpool.transport.frames import Buffer
from layerpool.transport.secure_transport import SecureTransport

SOCKET_BUFFER_BYTES = 2 * 2**20
DEFAULT_HIGH_WATER_BYTES = 512 * 2**10
MAX_DELAY_SPIKE_S = 0.8
MAX_RETRANSMISSION_DELAY_S = 0.3
PROGRESS_INTERVAL_S = 0.5

HostPair = tuple[str, str]  # source and destination
Segment = tuple[Callable[..., None], tuple[Any, ...]]  # the receiver's callback, and its arguments


class Network:
    """With `has_payload_bytes` off, a `memoryview` of an array is delivered as its size alone."""

    def __init__(
        self, clock: Clock, seed: int, hardware: Hardware, has_payload_bytes: bool
    ) -> None:
        self.clock = clock
        self.hardware = hardware
        self.has_payload_bytes = has_payload_bytes
        self.spike_probability = 0.0
        self.delay_factor = 1.0
        self.blocked_pairs: Counter[HostPair] = Counter()
        self.blocked_pipes: dict[Pipe, None] = {}
        self.links: dict[str, tuple[Link, Link]] = {}  # by host: outgoing and incoming
        self.uplinks: dict[str, tuple[Link, Link]] = {}  # by switch: to and from the core
        self.switches_by_host: dict[str, str] = {}  # any other host is on the core
        self.driver = Process(clock, "driver", random.Random(f"{seed} driver"), self)
        self._seed = seed
        self._listeners: dict[str, tuple[Process, Callable[[], Any]]] = {}
        self._generators: dict[HostPair, random.Random] = {}

    def get_generator(self, pair: HostPair) -> random.Random:
        """Return the random number generator of a pair of hosts.

        Each pair has its own, so that the order of a broadcast does not change any delay.
        """
        if pair not in self._generators:
            self._generators[pair] = random.Random(f"{self._seed} {pair}")
        return self._generators[pair]

    def set_link_rate(self, host: str, bytes_per_s: float) -> None:
        if host not in self.links:
            self.links[host] = (
                Link(bytes_per_s, self.hardware),
                Link(bytes_per_s, self.hardware, is_at_switch=True),
            )
        self._set_rates(self.links[host], bytes_per_s)

    def set_uplink_rate(self, switch: str, bytes_per_s: float) -> None:
        if switch not in self.uplinks:
            self.uplinks[switch] = (
                Link(bytes_per_s, self.hardware, is_at_switch=True),
                Link(bytes_per_s, self.hardware, is_at_switch=True),
            )
        self._set_rates(self.uplinks[switch], bytes_per_s)

    def _set_rates(self, links: tuple[Link, Link], bytes_per_s: float) -> None:
        for link in links:
            link.set_rate(self.clock.now_s, bytes_per_s * self.hardware.payload_ratio)

    def get_path(self, pair: HostPair) -> tuple[Link, ...]:
        """Return the links from the source to the destination, in order."""
        source_switch, destination_switch = map(self.switches_by_host.get, pair)
        path = [self.links[pair[0]][0]]
        if source_switch != destination_switch:
            path += [self.uplinks[source_switch][0]] if source_switch else []
            path += [self.uplinks[destination_switch][1]] if destination_switch else []
        return (*path, self.links[pair[1]][1])

    def block_pairs(self, pairs: Iterable[HostPair]) -> None:
        self.blocked_pairs.update(pairs)

    def unblock_pairs(self, pairs: Iterable[HostPair]) -> None:
        self.blocked_pairs -= Counter(pairs)
        for pipe in [pipe for pipe in self.blocked_pipes if pipe.pair not in self.blocked_pairs]:
            del self.blocked_pipes[pipe]
            pipe.retransmit_segments()

    def listen(self, process: Process, protocol_factory: Callable[[], Any], port: int) -> Any:
        self._listeners[process.name] = (process, protocol_factory)
        server_socket = SimpleNamespace(getsockname=lambda: (process.name, port))
        return SimpleNamespace(sockets=[server_socket], close=lambda: None)

    async def connect(
        self, process: Process, protocol_factory: Callable[[], Any], host: str
    ) -> tuple[Transport, Any]:
        round_trip_s = 2 * (self.hardware.delay_s + self.hardware.jitter_s)
        await asyncio.sleep(round_trip_s)  # the TCP handshake; the TLS handshake follows
        if host not in self._listeners or not self._listeners[host][0].is_alive:
            raise ConnectionRefusedError(f"{host} does not listen")
        server, server_factory = self._listeners[host]
        near, far = Transport(self, process, server), Transport(self, server, process)
        near.peer, far.peer = far, near
        connected, protocol = process.create_future(), protocol_factory()

        def accept_connection() -> None:
            if not far.is_closing():
                far.pipe.flow.add_segment(0, (complete_connection, ()))
                far.start_protocol(server_factory())

        def complete_connection() -> None:
            if connected.cancelled():
                near.close()
            elif not near.is_closing():
                near.start_protocol(protocol)
                connected.set_result(None)

        near.pipe.flow.add_segment(0, (accept_connection, ()))
        try:
            await connected
        except asyncio.CancelledError:
            near.close()
            raise
        return near, protocol


class Pipe:
    """One direction of a connection. A partition holds its segments back, as TCP would."""

    def __init__(
        self, network: Network, source: Process, destination: Process, on_sent: Callable[[], None]
    ) -> None:
        hardware = self._hardware = network.hardware
        self.pair = (source.name, destination.name)
        self.is_broken = False
        self.is_paused = False  # by the receiver
        self.delivered_count = 0  # of segments; stands for the acknowledged bytes
        self.flow = Flow(
            network.driver, network.get_path(self.pair), hardware, self._propagate_segment
        )
        self._network = network
        self._destination = destination
        self._on_sent = on_sent
        self._generator = network.get_generator(self.pair)
        self._delay_factor = 1 + hardware.delay_spread * self._generator.uniform(-1, 1)
        self.retransmission_timer = RetransmissionTimer(self._generator)
        self._arrival_s = 0.0
        self._segments: deque[Segment] = deque()
        self._arrived_count = 0

    @property
    def is_delivering(self) -> bool:
        return not (self.is_broken or self.is_paused or self.pair in self._network.blocked_pairs)

    def _propagate_segment(
        self, size_bytes: int, segment: Segment, queue_delay_s: float, loss_ratio: float
    ) -> None:
        network, hardware, sample = self._network, self._hardware, self._generator.random()
        delay_s = (hardware.delay_s - hardware.jitter_s * math.log(1 - sample)) * self._delay_factor
        delay_s = (
            delay_s + size_bytes * hardware.byte_cpu_s
        ) * network.delay_factor + queue_delay_s
        if loss_ratio:
            delay_s += self.retransmission_timer.draw_delay_s(
                network.clock.now_s, size_bytes, queue_delay_s, loss_ratio
            )
        if sample < network.spike_probability:
            delay_s += MAX_DELAY_SPIKE_S * self._generator.random() ** 2
        self._arrival_s = max(self._arrival_s, network.clock.now_s + delay_s)
        self._segments.append(segment)
        self._destination.call_at(self._arrival_s, self.deliver_segments, 1)
        self._on_sent()

    def retransmit_segments(self) -> None:
        delay_s = self._generator.uniform(0, MAX_RETRANSMISSION_DELAY_S)
        self._destination.call_later(delay_s, self.deliver_segments, 0)

    def deliver_segments(self, new_count: int) -> None:
        self._arrived_count += new_count
        if self.pair in self._network.blocked_pairs:
            self._network.blocked_pipes[self] = None
            return
        while self._arrived_count and not self.is_broken and not self.is_paused:
            self._arrived_count -= 1
            self.delivered_count += 1
            callback, arguments = self._segments.popleft()
            callback(*arguments)


class Transport(asyncio.Transport):
    """Also stands for its socket, and for its TLS session: a certificate is a host name."""

    peer: Transport

    def __init__(self, network: Network, process: Process, peer_process: Process) -> None:
        super().__init__({"ssl_object": self, "socket": self, "sockname": (process.name, 0)})
        self.process = process
        self.pipe = Pipe(network, process, peer_process, self._resume_writing)
        self._network = network
        self._hardware = network.hardware
        self._has_payload_bytes = network.has_payload_bytes
        self._protocol: Any = None
        self._is_closing = False
        self._is_writing_paused = False
        self._has_progress_timer = False
        self._socket_buffer_bytes = SOCKET_BUFFER_BYTES
        self.set_write_buffer_limits()
        process.sockets[self] = None

    def getpeercert(self, binary_form: bool) -> bytes:
        return self.pipe.pair[1].encode()

    def setsockopt(self, level: int, option: int, value: Any) -> None:
        if (level, option) == (socket.SOL_SOCKET, SO_MAX_PACING_RATE):
            self.pipe.flow.set_pacing_rate(max(value, 1))
        elif (level, option) == (socket.IPPROTO_TCP, TCP_NOTSENT_LOWAT):
            self._socket_buffer_bytes = value

    def getsockopt(self, level: int, option: int, size_bytes: int) -> bytes:
        """Return the start of `TCP_INFO`. The host of a frozen process acknowledges packets."""
        blocked_pairs = self._network.blocked_pairs
        is_blocked = self.pipe.pair in blocked_pairs or self.peer.pipe.pair in blocked_pairs
        is_unanswered = is_blocked or self.peer.is_closing()
        retransmission_count = max(
            is_unanswered * (MAX_UNANSWERED_SEGMENT_COUNT + 1),
            self.pipe.retransmission_timer.count_timeouts(self._network.clock.now_s),
        )
        info = TcpInfo(
            retransmission_count,
            acknowledged_bytes=self.pipe.delivered_count,
            unsent_bytes=int(self.pipe.flow.get_backlog_bytes()) - self.get_write_buffer_size(),
        )
        return TCP_INFO_PREFIX.pack(*info)

    def start_protocol(self, protocol: Any) -> None:
        self._protocol = protocol.reader if isinstance(protocol, SecureTransport) else protocol
        self._protocol.connection_made(self)

    def is_closing(self) -> bool:
        return self._is_closing

    def get_write_buffer_size(self) -> int:
        return max(int(self.pipe.flow.get_backlog_bytes()) - self._socket_buffer_bytes, 0)

    def set_write_buffer_limits(self, high: int | None = None, low: int | None = None) -> None:
        self._high_water_bytes = DEFAULT_HIGH_WATER_BYTES if high is None else high
        self._low_water_bytes = self._high_water_bytes // 4 if low is None else low

    def pause_reading(self) -> None:
        self.peer.pipe.is_paused = True

    def resume_reading(self) -> None:
        self.peer.pipe.is_paused = False
        self.process.call_soon(self.peer.pipe.deliver_segments, 0)

    def write(self, data: Buffer) -> None:
        self.writelines([data])

    def writelines(self, list_of_data: Iterable[Buffer]) -> None:
        if self._is_closing:
            return
        parts: list[bytes | int] = []
        size_bytes = 0
        for data in list_of_data:
            size_bytes += len(data)
            if type(data) is bytes:
                parts.append(data)
            elif self._has_payload_bytes or not _is_array_view(data):
                parts.append(bytes(data))
            else:
                parts.append(len(data))
        self._charge_frame(size_bytes)
        self.pipe.flow.add_segment(size_bytes, (self.peer._receive_parts, (parts, size_bytes)))
        self._schedule_progress()
        if not self._is_writing_paused and self.get_write_buffer_size() > self._high_water_bytes:
            self._is_writing_paused = True
            self._protocol.pause_writing()

    def _schedule_progress(self) -> None:
        """Schedule a signal of progress while data is in transit.

        A segment arrives as a whole, but its receiver must see that packets arrive meanwhile.
        """
        if not self._has_progress_timer and self.pipe.flow.get_backlog_bytes():
            self._has_progress_timer = True
            self._network.driver.call_later(PROGRESS_INTERVAL_S, self._signal_progress)

    def _signal_progress(self) -> None:
        self._has_progress_timer = False
        if self.pipe.flow.get_backlog_bytes() and self.pipe.is_delivering:
            self.peer.process.call_soon(self.peer._receive_no_bytes)
        self._schedule_progress()

    def _receive_no_bytes(self) -> None:
        if self._protocol and not self._is_closing:
            self._protocol.buffer_updated(0)

    def _resume_writing(self) -> None:
        if self._is_writing_paused and self.get_write_buffer_size() <= self._low_water_bytes:
            self._is_writing_paused = False
            self.process.call_soon(self._protocol.resume_writing)

    def _charge_frame(self, size_bytes: int) -> None:
        cpu_s = self._hardware.frame_cpu_s + size_bytes * self._hardware.byte_cpu_s
        self.process.loop_cpu_s += cpu_s
        self.process.charge_cpu(cpu_s)

    def _receive_parts(self, parts: list[bytes | int], size_bytes: int) -> None:
        self._charge_frame(size_bytes)
        protocol = self._protocol
        for part in parts:
            offset, part_bytes = 0, part if isinstance(part, int) else len(part)
            while offset < part_bytes and not self._is_closing:
                buffer = protocol.get_buffer(part_bytes - offset)
                count = min(len(buffer), part_bytes - offset)
                if not isinstance(part, int):
                    buffer[:count] = part[offset : offset + count]
                offset += count
                protocol.buffer_updated(count)

    def close(self) -> None:
        self.disconnect(notifies_peer=True)

    def abort(self) -> None:
        """Close the transport, and discard the data beyond the socket's buffer."""
        if not self._is_closing and self.get_write_buffer_size():
            self.pipe.flow.discard_segments()
        self.close()

    def disconnect(self, notifies_peer: bool) -> None:
        if self._is_closing:
            return
        self._is_closing = True
        del self.process.sockets[self]
        if self._protocol:
            self.process.call_soon(self._protocol.connection_lost, None)
        if notifies_peer:
            self.pipe.flow.add_segment(0, (self.peer.disconnect, (False,)))
        else:
            self.pipe.flow.discard_segments()

    def break_connection(self, peer_delay_s: float) -> None:
        """Lose the data in flight. The peer notices `peer_delay_s` later."""
        self.pipe.is_broken = self.peer.pipe.is_broken = True
        self.disconnect(notifies_peer=False)
        self.peer.process.call_later(peer_delay_s, self.peer.disconnect, False)


def _is_array_view(data: Buffer) -> bool:
    return isinstance(data, memoryview) and not isinstance(data.obj, bytes | bytearray)
