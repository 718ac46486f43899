"""Splits a connection's bytes into frames. A large frame is read at once, and copied once."""

from __future__ import annotations

import asyncio
import contextlib
import copy
import socket
import sys
from collections import deque
from collections.abc import Callable
from typing import cast

import numpy as np

from layerpool.transport.frame_cipher import PREFIX_TAG_BYTES, TAG_BYTES, FrameCipher
from layerpool.transport.frames import PREFIX, Buffer, ProtocolError, decode_prefix

STAGING_BUFFER_BYTES = 64 * 2**10
MAX_QUEUED_BYTES = 8 * 2**20
FRAME_OVERHEAD_BYTES = 256  # so that `MAX_QUEUED_BYTES` also bounds a queue of tiny frames
PAYLOAD_ALIGNMENT_BYTES = 16
MAX_LOW_WATER_BYTES = 2**20  # Linux enlarges the socket's buffer to hold that many

Frame = tuple[Buffer, Buffer]  # header and payload


class FrameReader(asyncio.BufferedProtocol):
    """`asyncio.StreamReader` copies each byte four times with the GIL (journal/real-size.md)."""

    def __init__(
        self, on_connected: Callable[[FrameReader, asyncio.Transport], None] | None = None
    ) -> None:
        self.has_received = False  # set by any byte, so a large frame on a slow link is activity
        self.cipher: FrameCipher | None = None  # without one, the transport passes plaintext
        self._on_connected = on_connected
        self._transport: asyncio.Transport | None = None
        self._staging = memoryview(bytearray(STAGING_BUFFER_BYTES))
        self._staged_bytes = 0  # of an incomplete prefix
        self._incomplete_frame = (b"", self._staging[:0])  # its prefix and the rest
        self._missing_part = self._staging[:0]  # of `_incomplete_frame`
        self._low_water_bytes = 1
        self._frames: deque[Frame] = deque()
        self._queued_bytes = 0
        self._is_paused = False
        self._error: Exception | None = None
        self._changed = asyncio.Event()

    @property
    def is_between_frames(self) -> bool:
        return not (self._missing_part or self._staged_bytes)

    async def wait_for_transport(self) -> asyncio.Transport:
        while not (self._transport or self._error):
            self._changed.clear()
            await self._changed.wait()
        if self._transport:
            return self._transport
        if self._error is None or isinstance(self._error, EOFError):
            raise ConnectionResetError("the connection closed during the TLS handshake")
        raise copy.copy(self._error)

    async def read_frame(self) -> Frame | None:
        """Return None at the end of the stream. Frames that precede an error are delivered."""
        while not self._frames:
            if isinstance(self._error, EOFError):
                return None
            if self._error:
                # A traceback on `_error` would form a reference cycle with the buffers.
                raise copy.copy(self._error)
            self._changed.clear()
            await self._changed.wait()
        frame = self._frames.popleft()
        self._queued_bytes -= _get_queue_size(frame)
        if self._is_paused and self._queued_bytes <= MAX_QUEUED_BYTES // 2:
            self._is_paused = False
            if self._transport and not self._transport.is_closing():
                self._transport.resume_reading()
        return frame

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._changed.set()
        if self._on_connected:
            self._on_connected(self, self._transport)

    def connection_lost(self, error: Exception | None) -> None:
        self._transport = None  # a reference cycle would retain its buffers
        self._set_error(error or EOFError())

    def eof_received(self) -> None:
        self._set_error(EOFError())

    def get_buffer(self, size_hint: int) -> memoryview:
        return self._missing_part or self._staging[self._staged_bytes :]

    def add_bytes(self, data: bytes) -> None:
        remaining = memoryview(data)
        while remaining and not self._error:
            buffer = self.get_buffer(len(remaining))[: len(remaining)]
            buffer[:], remaining = remaining[: len(buffer)], remaining[len(buffer) :]
            self.buffer_updated(len(buffer))

    def buffer_updated(self, size_bytes: int) -> None:
        if self._error:
            return
        self.has_received = True
        try:
            if not self._missing_part:
                self._split_frames(self._staging[: self._staged_bytes + size_bytes])
            elif size_bytes < len(self._missing_part):
                self._missing_part = self._missing_part[size_bytes:]
            else:
                frame, self._missing_part = self._incomplete_frame, self._staging[:0]
                self._incomplete_frame = (b"", self._missing_part)
                self._finish_frame(*frame)
        except ProtocolError as error:
            self._set_error(error)
        self.set_low_water(min(len(self._missing_part), MAX_LOW_WATER_BYTES) or 1)

    def set_low_water(self, size_bytes: int) -> None:
        """Sleep until that many bytes have arrived, and not only until the next few packets."""
        if size_bytes == self._low_water_bytes or not (self.cipher and self._transport):
            return
        self._low_water_bytes = size_bytes
        if sys.platform == "linux" and not self._transport.is_closing():
            with contextlib.suppress(OSError):
                tcp_socket = self._transport.get_extra_info("socket")
                tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, size_bytes)

    def _split_frames(self, data: memoryview) -> None:
        head_bytes = PREFIX.size + (PREFIX_TAG_BYTES if self.cipher else 0)
        while len(data) >= head_bytes:
            prefix = bytes(data[: PREFIX.size])
            if self.cipher:
                self.cipher.verify_prefix(prefix, data[PREFIX.size : head_bytes])
            header_bytes, payload_bytes = decode_prefix(prefix)
            size_bytes = header_bytes + payload_bytes + (TAG_BYTES if self.cipher else 0)
            body = data[head_bytes : head_bytes + size_bytes]
            data = data[head_bytes + len(body) :]
            if len(body) < size_bytes:
                buffer = _allocate_body(header_bytes, size_bytes)
                buffer[: len(body)] = body
                self._incomplete_frame, self._missing_part = (prefix, buffer), buffer[len(body) :]
            else:
                self._finish_frame(prefix, body if self.cipher else bytes(body))
        self._staged_bytes = len(data)
        self._staging[: len(data)] = data

    def _finish_frame(self, prefix: bytes, body: Buffer) -> None:
        header_bytes, payload_bytes = PREFIX.unpack(prefix)
        if self.cipher:
            plaintext = _allocate_body(header_bytes, header_bytes + payload_bytes)
            self.cipher.decrypt_frame(prefix, body, plaintext)
            body = plaintext
        if header_bytes:
            self._queue_frame((body[:header_bytes], body[header_bytes:]))

    def _queue_frame(self, frame: Frame) -> None:
        self._frames.append(frame)
        self._queued_bytes += _get_queue_size(frame)
        self._changed.set()
        if self._queued_bytes > MAX_QUEUED_BYTES and not self._is_paused and self._transport:
            self._is_paused = True
            self._transport.pause_reading()

    def _set_error(self, error: Exception) -> None:
        self._error = self._error or copy.copy(error)  # without its traceback
        self._changed.set()


def _allocate_body(header_bytes: int, size_bytes: int) -> memoryview:
    """Return a buffer for a frame's body, in which the payload after the header is aligned."""
    padding_bytes = -header_bytes % PAYLOAD_ALIGNMENT_BYTES
    if size_bytes < STAGING_BUFFER_BYTES:  # cheaper than an array, but it is filled with zeros
        return memoryview(bytearray(padding_bytes + size_bytes))[padding_bytes:]
    return np.empty(padding_bytes + size_bytes, np.uint8).data[padding_bytes:]


def _get_queue_size(frame: Frame) -> int:
    return FRAME_OVERHEAD_BYTES + len(frame[0]) + len(frame[1])
