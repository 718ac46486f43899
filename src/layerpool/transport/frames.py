"""Frame encoding: two lengths, a MessagePack header and a raw payload."""

from __future__ import annotations

import functools
import operator
import struct
from collections.abc import Sequence

import msgspec

from layerpool.errors import LayerpoolError
from layerpool.protocol import history, ledger  # noqa: F401  (define further subclasses of `Message`)
from layerpool.protocol.messages import Message

PREFIX = struct.Struct("<II")
"""Header and payload length. Two zeros are a keep-alive frame."""

MAX_HEADER_BYTES = 32 * 2**20
MAX_PAYLOAD_BYTES = 256 * 2**20

Buffer = bytes | bytearray | memoryview

_ENCODER = msgspec.msgpack.Encoder()
_DECODER = msgspec.msgpack.Decoder(functools.reduce(operator.or_, Message.__subclasses__()))


class ProtocolError(LayerpoolError):
    """The peer sent a malformed, oversized or unexpected frame."""


def encode_frame(message: Message, payloads: Sequence[Buffer] = ()) -> list[Buffer]:
    header = _ENCODER.encode(message)
    return [PREFIX.pack(len(header), sum(map(len, payloads))) + header, *payloads]


def decode_prefix(prefix: Buffer) -> tuple[int, int]:
    header_bytes, payload_bytes = PREFIX.unpack(prefix)
    if header_bytes > MAX_HEADER_BYTES or payload_bytes > MAX_PAYLOAD_BYTES:
        raise ProtocolError(
            f"frame has a header of {header_bytes} and a payload of {payload_bytes} bytes; "
            f"the limits are {MAX_HEADER_BYTES} and {MAX_PAYLOAD_BYTES}"
        )
    if payload_bytes and not header_bytes:
        raise ProtocolError(f"frame has a payload of {payload_bytes} bytes, but no header")
    return header_bytes, payload_bytes


def decode_header(header: Buffer) -> Message:
    try:
        message: Message = _DECODER.decode(header)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise ProtocolError(f"malformed frame header: {error}") from error
    return message
