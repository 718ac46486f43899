"""TLS authenticates both ends and carries a new key for each direction; frames then use those keys.

TLS encrypts 16 KiB at a time, and Python copies each record three times and releases the GIL for
it (journal/data-path.md). The client's first frame is still a TLS record, so that a peer of any
release can answer it with a refusal.
"""

from __future__ import annotations

import asyncio
import os
import ssl
from collections.abc import Iterable
from typing import Any, cast

from layerpool.transport.frame_cipher import KEY_BYTES, FrameCipher
from layerpool.transport.frame_reader import FrameReader
from layerpool.transport.frames import PREFIX, Buffer

HANDSHAKE_TIMEOUT_S = 5.0
MAX_RECORD_BYTES = 2**14
KEY_PREFIX = PREFIX.pack(0, KEY_BYTES)  # of the sender's last TLS record; no frame has this prefix


class SecureTransport(asyncio.Transport, asyncio.Protocol):
    """The socket's protocol until the peer's key arrives, and always the transport of `reader`.

    Each write must be one whole frame.
    """

    def __init__(self, reader: FrameReader, context: ssl.SSLContext, is_server: bool) -> None:
        super().__init__()
        self.reader = reader
        self._context = context
        self._is_server = is_server
        self._cipher: FrameCipher | None = None
        self._handshake_timer: asyncio.TimerHandle | None = None

    # As the socket's protocol.

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._socket = cast(asyncio.Transport, transport)
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = self._context.wrap_bio(self._incoming, self._outgoing, self._is_server)
        loop = asyncio.get_running_loop()
        self._handshake_timer = loop.call_later(HANDSHAKE_TIMEOUT_S, transport.close)
        self.data_received(b"")

    def data_received(self, data: bytes) -> None:
        self._incoming.write(data)
        try:
            if self._handshake_timer:
                self._tls.do_handshake()
                self._cancel_handshake_timer()
                self.reader.connection_made(self)
            while (record := self._tls.read(MAX_RECORD_BYTES)) and not self._is_key_record(record):
                self.reader.add_bytes(record)
        except ssl.SSLWantReadError:
            self._flush_records()
        except ssl.SSLError as error:
            self.reader.connection_lost(error)
            self._flush_records()  # the alert tells the peer the cause
            self._socket.close()
        else:
            self._handle_last_record(record)

    def connection_lost(self, error: Exception | None) -> None:
        self._cancel_handshake_timer()
        self.reader.connection_lost(error)

    def _cancel_handshake_timer(self) -> None:
        if self._handshake_timer:
            self._handshake_timer.cancel()
            self._handshake_timer = None

    def _is_key_record(self, record: bytes) -> bool:
        is_key = len(record) == len(KEY_PREFIX) + KEY_BYTES and record.startswith(KEY_PREFIX)
        return is_key and self.reader.is_between_frames

    def _handle_last_record(self, record: bytes) -> None:
        if not record:  # the peer has closed its TLS session
            self._socket.close()
            return
        if self._cipher is None:
            self._send_key()
        self._socket.set_protocol(self.reader)
        self.reader.cipher = FrameCipher(record.removeprefix(KEY_PREFIX))
        self.reader.add_bytes(self._incoming.read())

    def _send_key(self) -> None:
        key = os.urandom(KEY_BYTES)
        self._tls.write(KEY_PREFIX + key)
        self._cipher = FrameCipher(key)
        self._flush_records()

    def _flush_records(self) -> None:
        if (data := self._outgoing.read()) and not self.is_closing():
            self._socket.write(data)

    # As the reader's transport.

    def write(self, data: Buffer) -> None:
        self.writelines([data])

    def writelines(self, list_of_data: Iterable[Buffer]) -> None:
        if self.is_closing():
            return
        if self._cipher:
            self._socket.write(self._cipher.encrypt_frame(list(list_of_data)))
            return
        self._tls.write(b"".join(list_of_data))
        if self._is_server:
            self._flush_records()
        else:
            self._send_key()

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        return self._tls if name == "ssl_object" else self._socket.get_extra_info(name, default)

    def get_write_buffer_size(self) -> int:
        return self._socket.get_write_buffer_size()

    def pause_reading(self) -> None:
        self._socket.pause_reading()

    def resume_reading(self) -> None:
        self._socket.resume_reading()

    def is_closing(self) -> bool:
        return self._socket.is_closing()

    def close(self) -> None:
        self._socket.close()

    def abort(self) -> None:
        self._socket.abort()
