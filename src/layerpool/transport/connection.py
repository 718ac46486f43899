"""A framed connection with keep-alives and a bounded send buffer."""

from __future__ import annotations

import asyncio
import contextlib
import math
import socket
import struct
import sys
from collections.abc import Sequence
from typing import NamedTuple, TypeVar

from layerpool.environment import get_time_s
from layerpool.errors import LayerpoolError
from layerpool.protocol.messages import Message, Refusal
from layerpool.security.interface import PeerIdentity
from layerpool.transport.frame_reader import FrameReader
from layerpool.transport.frames import PREFIX, Buffer, ProtocolError, decode_header, encode_frame
from layerpool.transport.link import Link
from layerpool.transport.rate_limit import DelayedFrames
from layerpool.transport.tasks import align_delay_s

MIN_FREEZE_DURATION_S = 3.0
"""After such a freeze of this process, a peer has half of the timeout to show that it is alive."""
KEEP_ALIVE_INTERVAL_S = 1.0
MAX_IDLE_INTERVAL_COUNT = 6
MAX_SEND_BUFFER_BYTES = 128 * 2**20
MAX_UNRECORDED_BYTES = 64 * 2**10  # that a close omits from `Link.sent_bytes`, and the last frame
SO_MAX_PACING_RATE = 47  # a Linux socket option that the socket module lacks
MAX_PACING_BYTES_PER_S = 2**31 - 1
TCP_NOTSENT_LOWAT = 25  # on Linux
TCP_INFO = 11  # the socket module has it only on Linux
TCP_INFO_PREFIX = struct.Struct("2xBBB19xI92xQ16xI80xI")  # the fields of `TcpInfo`
MAX_UNANSWERED_SEGMENT_COUNT = 1  # its acknowledgement may be in transit

MessageType = TypeVar("MessageType", bound=Message)


class PeerRefusedError(LayerpoolError):
    """The peer refused the connection and gave a reason."""


CONNECTION_ERRORS = (OSError, EOFError, ProtocolError, PeerRefusedError)
"""Everything that ends one connection and nothing else. Includes timeouts and TLS errors."""


class TcpInfo(NamedTuple):
    """Fields of Linux's `tcp_info`. Those that an older kernel lacks are 0."""

    retransmission_count: int = 0  # consecutive
    probe_count: int = 0  # of consecutive window probes; any packet from the peer resets it
    backoff_count: int = 0
    in_flight_segment_count: int = 0
    acknowledged_bytes: int = 0
    unsent_bytes: int = 0
    peer_window_bytes: int = 0

    @property
    def has_unanswered_segments(self) -> bool:
        return max(self.retransmission_count, self.probe_count) > MAX_UNANSWERED_SEGMENT_COUNT

    @property
    def is_dropped_locally(self) -> bool:
        """Whether this host's firewall refused a probe's data, although the window is open.

        A full queue of the interface causes no backoff.
        """
        has_probed = self.probe_count > 0 and self.backoff_count > 0
        return has_probed and self.peer_window_bytes > 0 and not self.in_flight_segment_count


class Connection:
    def __init__(
        self, reader: FrameReader, transport: asyncio.Transport, peer: PeerIdentity, link: Link
    ) -> None:
        self.peer = peer
        self.peer_incarnation = 0
        self.peer_version = ""
        self._link = link
        self._reader = reader
        self._transport = transport
        self._delayed_frames = DelayedFrames(transport)
        self._read_delay_end_s = 0.0  # of the last frame's slot under the link's cap; else 0
        self._has_sent = False
        self._undelivered_bytes = 0
        self._acknowledged_bytes_at_loss: int | None = None
        self._pacing_rate = MAX_PACING_BYTES_PER_S
        self._max_kernel_backlog_bytes = 0
        self._idle_interval_count = 0
        self._has_frozen = False  # this process, in the last interval
        self._schedule_keep_alive()

    @property
    def is_closed(self) -> bool:
        return self._transport.is_closing()

    @property
    def local_host(self) -> str:
        return str(self._transport.get_extra_info("sockname")[0])

    @property
    def unsent_bytes(self) -> int:
        if self.is_closed:
            return 0
        return self._transport.get_write_buffer_size() + self._delayed_frames.size_bytes

    @property
    def is_peer_host_responsive(self) -> bool:
        """Whether the peer's kernel acknowledges what is sent. Only Linux tells; else False."""
        info = self._read_tcp_info()
        return info is not None and not info.has_unanswered_segments

    @property
    def is_losing_packets(self) -> bool:
        """Whether packets were lost, and no byte was acknowledged since. Only Linux tells."""
        if (info := self._read_tcp_info()) is None:
            return False
        if info.has_unanswered_segments or info.is_dropped_locally:
            self._acknowledged_bytes_at_loss = info.acknowledged_bytes
        return info.acknowledged_bytes == self._acknowledged_bytes_at_loss

    def _read_tcp_info(self) -> TcpInfo | None:
        if tcp_socket := self._get_linux_socket():
            with contextlib.suppress(OSError):
                data = tcp_socket.getsockopt(socket.IPPROTO_TCP, TCP_INFO, TCP_INFO_PREFIX.size)
                return TcpInfo(*TCP_INFO_PREFIX.unpack(data.ljust(TCP_INFO_PREFIX.size, b"\0")))
        return None

    def record_delivery(self) -> None:
        """Add the payload bytes that have left to the link's. A close discards the rest.

        Only Linux tells what is still in the socket's buffer.
        """
        if self._undelivered_bytes and not self.is_closed:
            backlog_bytes = self.unsent_bytes + (self._read_tcp_info() or TcpInfo()).unsent_bytes
            size_bytes = max(self._undelivered_bytes - backlog_bytes, 0)
            self._undelivered_bytes -= size_bytes
            self._link.sent_bytes += size_bytes

    def restart_timeout(self) -> None:
        """Count the peer's silence from now on."""
        self._idle_interval_count = 0

    def send(self, message: Message, payloads: Sequence[Buffer] = ()) -> None:
        """Queue a frame. Frames for a closed connection are dropped; `receive` reports that."""
        if self.unsent_bytes > MAX_SEND_BUFFER_BYTES:
            self.close()
        if not self.is_closed:
            if self._undelivered_bytes > MAX_UNRECORDED_BYTES:
                self.record_delivery()
            self._undelivered_bytes += sum(map(len, payloads))
            self._write_frame(encode_frame(message, payloads))

    def _write_frame(self, parts: list[Buffer]) -> None:
        """Write a frame, or delay it for the egress cap.

        A frame without a payload, such as a heartbeat, waits only for its own connection.
        """
        cap, start_s = self._link.egress_cap, -math.inf
        if cap.bytes_per_s < math.inf and any(map(len, parts[1:])):
            start_s = cap.reserve_slot(sum(map(len, parts)))
        if self._delayed_frames.size_bytes or (start_s > -math.inf and start_s > get_time_s()):
            self._delayed_frames.add_frame(start_s, b"".join(parts))
        else:
            self._has_sent = True
            self._transport.writelines(parts)

    def set_pacing_rate(self, bytes_per_s: float) -> None:
        """Have the kernel space this connection's packets."""
        rate = int(min(bytes_per_s, MAX_PACING_BYTES_PER_S))
        if rate != self._pacing_rate:
            self._pacing_rate = rate
            self._set_linux_option(socket.SOL_SOCKET, SO_MAX_PACING_RATE, rate)

    def limit_kernel_backlog(self, size_bytes: int) -> None:
        """Keep the rest in `unsent_bytes`. A socket buffer holds seconds of a slow link."""
        if size_bytes != self._max_kernel_backlog_bytes:
            self._max_kernel_backlog_bytes = size_bytes
            self._set_linux_option(socket.IPPROTO_TCP, TCP_NOTSENT_LOWAT, size_bytes)

    def select_reno(self) -> None:
        """Select Reno, which every user may.

        A default of BBR would delay each burst, and starve the flow while a copy queues its ACKs.
        """
        if sys.platform == "linux":
            self._set_linux_option(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")

    def _get_linux_socket(self) -> socket.socket | None:
        is_available = sys.platform == "linux" and not self.is_closed
        return self._transport.get_extra_info("socket") if is_available else None

    def _set_linux_option(self, level: int, option: int, value: int | bytes) -> None:
        if tcp_socket := self._get_linux_socket():
            with contextlib.suppress(OSError):  # these options affect only latency
                tcp_socket.setsockopt(level, option, value)

    async def receive(self) -> tuple[Message, Buffer]:
        if self._read_delay_end_s:  # before the read, so that a cancellation loses no frame
            await asyncio.sleep(self._read_delay_end_s - get_time_s())
            self._read_delay_end_s = 0.0
        if (frame := await self._reader.read_frame()) is None:
            raise EOFError(f"connection with {self.peer.name!r} closed")
        header, payload = frame
        if (cap := self._link.ingress_cap).bytes_per_s < math.inf and len(payload):
            cap.reserve_slot(len(header) + len(payload))
            self._read_delay_end_s = cap.end_s
        self._link.received_bytes += len(payload)
        self._link.uplink.received_bytes[self.peer.name] += len(payload)
        message = decode_header(header)
        if isinstance(message, Refusal):
            raise PeerRefusedError(message.reason)
        stamp = getattr(message, "stamp", None)
        if stamp and self.peer.role == "worker" and stamp.node != self.peer.name:
            raise ProtocolError(f"{self.peer.name!r} sent a frame stamped by {stamp.node!r}")
        return message, payload

    async def receive_expected(self, expected: type[MessageType]) -> tuple[MessageType, Buffer]:
        message, payload = await self.receive()
        if not isinstance(message, expected):
            raise ProtocolError(f"expected {expected.__name__}, got {type(message).__name__}")
        return message, payload

    def refuse(self, reason: str) -> None:
        self.send(Refusal(reason))
        self._timer.cancel()
        self._transport.close()

    def close(self) -> None:
        self._timer.cancel()
        if not self.is_closed:
            self._transport.abort()

    def _schedule_keep_alive(self) -> None:
        loop = asyncio.get_running_loop()
        self._scheduled_s = loop.time()
        self._timer = loop.call_later(align_delay_s(KEEP_ALIVE_INTERVAL_S), self._send_keep_alive)

    def _send_keep_alive(self) -> None:
        # What is read right after a freeze may be as old as the freeze.
        is_peer_alive = self._reader.has_received and not self._has_frozen
        self._idle_interval_count = 1 if is_peer_alive else self._idle_interval_count + 1
        elapsed_s = asyncio.get_running_loop().time() - self._scheduled_s
        self._has_frozen = elapsed_s > MIN_FREEZE_DURATION_S
        if self._has_frozen:
            self._idle_interval_count = MAX_IDLE_INTERVAL_COUNT // 2
        self._reader.has_received = False
        self._reader.set_low_water(1)  # so that a large frame on a slow link counts as activity
        if self.is_closed or self._idle_interval_count > MAX_IDLE_INTERVAL_COUNT:
            self.close()
            return
        if not self._has_sent:
            self._transport.write(PREFIX.pack(0, 0))
        self._has_sent = False
        self._schedule_keep_alive()
