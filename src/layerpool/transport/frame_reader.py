"""Splits a connection's bytes into frames. TLS decrypts a large frame into its final buffer."""

from __future__ import annotations

import asyncio
import copy
from collections import deque
from collections.abc import Callable
from typing import cast

import numpy as np

from layerpool.transport.frames import PREFIX, Buffer, ProtocolError, decode_prefix

STAGING_BUFFER_BYTES = 64 * 2**10
MAX_QUEUED_BYTES = 8 * 2**20
FRAME_OVERHEAD_BYTES = 256  # so that `MAX_QUEUED_BYTES` also bounds a queue of tiny frames
PAYLOAD_ALIGNMENT_BYTES = 16

Frame = tuple[Buffer, Buffer]  # header and payload


class FrameReader(asyncio.BufferedProtocol):
    """`asyncio.StreamReader` copies each byte four times with the GIL (journal/real-size.md)."""

    def __init__(
        self, on_connected: Callable[[FrameReader, asyncio.Transport], None] | None = None
    ) -> None:
        self.has_received = False  # set by any byte, so a large frame on a slow link is activity
        self._on_connected = on_connected
        self._transport: asyncio.Transport | None = None
        self._staging = memoryview(bytearray(STAGING_BUFFER_BYTES))
        self._staged_bytes = 0  # of an incomplete prefix
        self._incomplete_frame: Frame = (b"", b"")
        self._missing_part = self._staging[:0]  # of `_incomplete_frame`
        self._frames: deque[Frame] = deque()
        self._queued_bytes = 0
        self._is_paused = False
        self._error: Exception | None = None
        self._changed = asyncio.Event()

    async def read_frame(self) -> Frame | None:
        """Return None at the end of the stream. Frames that precede an error are delivered."""
        while not self._frames:
            if isinstance(self._error, EOFError):
                return None
            if self._error:
                # A traceback on `_error` would form a reference cycle with the TLS buffers.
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
        if self._on_connected:
            self._on_connected(self, self._transport)

    def connection_lost(self, error: Exception | None) -> None:
        self._transport = None  # a reference cycle would retain its TLS buffers
        self._set_error(error or EOFError())

    def eof_received(self) -> None:
        self._set_error(EOFError())

    def get_buffer(self, size_hint: int) -> memoryview:
        return self._missing_part or self._staging[self._staged_bytes :]

    def buffer_updated(self, size_bytes: int) -> None:
        if self._error:
            return
        self.has_received = True
        if self._missing_part:
            self._missing_part = self._missing_part[size_bytes:]
            if not self._missing_part:
                self._queue_frame(self._incomplete_frame)
                self._incomplete_frame, self._missing_part = (b"", b""), self._staging[:0]
            return
        try:
            self._split_frames(self._staging[: self._staged_bytes + size_bytes])
        except ProtocolError as error:
            self._set_error(error)

    def _split_frames(self, data: memoryview) -> None:
        while len(data) >= PREFIX.size:
            header_bytes, payload_bytes = decode_prefix(data[: PREFIX.size])
            body = data[PREFIX.size : PREFIX.size + header_bytes + payload_bytes]
            data = data[PREFIX.size + len(body) :]
            if len(body) < header_bytes + payload_bytes:
                self._start_frame(body, header_bytes, payload_bytes)
            elif header_bytes:
                self._queue_frame((bytes(body[:header_bytes]), bytes(body[header_bytes:])))
        self._staged_bytes = len(data)
        self._staging[: len(data)] = data

    def _start_frame(self, first_part: memoryview, header_bytes: int, payload_bytes: int) -> None:
        padding_bytes = -header_bytes % PAYLOAD_ALIGNMENT_BYTES
        body = np.empty(padding_bytes + header_bytes + payload_bytes, np.uint8).data[padding_bytes:]
        body[: len(first_part)] = first_part
        self._incomplete_frame = (body[:header_bytes], body[header_bytes:])
        self._missing_part = body[len(first_part) :]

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


def _get_queue_size(frame: Frame) -> int:
    return FRAME_OVERHEAD_BYTES + len(frame[0]) + len(frame[1])
