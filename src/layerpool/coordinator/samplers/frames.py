"""The frames on the pipes of a child process: a length, then a MessagePack array."""

from __future__ import annotations

import struct
import sys
from collections.abc import Sequence

import msgspec

LENGTH_PREFIX = struct.Struct("<I")
HEARTBEAT_INTERVAL_S = 0.2  # a heartbeat is an empty array of results


def encode_frame(items: Sequence[msgspec.Struct]) -> bytes:
    payload = msgspec.msgpack.encode(items)
    return LENGTH_PREFIX.pack(len(payload)) + payload


def read_frame() -> bytes:
    """Read from the standard input, and return no bytes at its end."""
    prefix = sys.stdin.buffer.read(LENGTH_PREFIX.size)
    return prefix and sys.stdin.buffer.read(*LENGTH_PREFIX.unpack(prefix))
