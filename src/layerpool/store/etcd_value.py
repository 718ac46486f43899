"""The encoding of a value in etcd, whose database has no checksums on its data.

A stored value is `_HEADER`, the value, and a CRC-32C of the key and the value. A value without
either is returned as it is, because a recovery and a backup read a store before its migration.
"""

from __future__ import annotations

import google_crc32c

_HEADER = b"\xc1crc\x01"  # 0xc1 starts neither UTF-8 nor MessagePack
_CHECKSUM_BYTES = 4


def encode_value(key: bytes, value: bytes) -> bytes:
    return b"".join((_HEADER, value, _compute_checksum(key, value)))


def decode_value(key: bytes, stored: bytes) -> bytes | None:
    """Return None if `key` or `stored` is damaged: only one of header and checksum matches."""
    value = stored[len(_HEADER) : -_CHECKSUM_BYTES]
    is_checksum_valid = stored[-_CHECKSUM_BYTES:] == _compute_checksum(key, value)
    if stored.startswith(_HEADER) != is_checksum_valid:
        return None
    return value if is_checksum_valid else stored


def _compute_checksum(key: bytes, value: bytes) -> bytes:
    checksum: int = google_crc32c.extend(google_crc32c.value(key), value)
    return checksum.to_bytes(_CHECKSUM_BYTES)
