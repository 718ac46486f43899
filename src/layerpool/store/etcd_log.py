"""Reads the end of a stopped etcd member's write-ahead log, and marks it as committed.

etcd's `--force-new-cluster` discards the entries after the commit index on disk. Raft does not
sync that index, so after a crash those entries include acknowledged writes.

A log file is a sequence of frames: a little-endian 64-bit length, whose top byte gives the
padding, then a protobuf record of type, running CRC-32C and data.
"""

from __future__ import annotations

import os
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple

import google_crc32c

from layerpool.errors import LayerpoolError

_ENTRY_RECORD, _STATE_RECORD, _CRC_RECORD, _SNAPSHOT_RECORD = 2, 3, 4, 5
_SECTOR_BYTES = 512


class CorruptLogError(LayerpoolError):
    """The log is damaged in a way that an interrupted write does not explain."""


class LogPosition(NamedTuple):
    """Of two logs, the one with the greater position is the newer in Raft's sense."""

    term: int
    entry_index: int


@dataclass
class _LogTail:
    position: LogPosition | None = None
    term: int = 0
    vote: int = 0
    end_offset: int = 0
    crc: int = 0


def read_log_position(etcd_directory: Path) -> LogPosition | None:
    """Return the position of the last entry, or None if the directory has no log."""
    for path in reversed(_list_log_files(etcd_directory)):
        if (position := _scan_log_file(path).position) is not None:
            return position
    return None


def commit_whole_log(etcd_directory: Path) -> None:
    """Append a Raft state whose commit index is the last entry's index.

    This is safe only for the newest log of all members, which could win an election and would
    then commit the same entries.
    """
    position = read_log_position(etcd_directory)
    assert position is not None
    path = _list_log_files(etcd_directory)[-1]
    tail = _scan_log_file(path)
    term = max(tail.term, position.term)
    state = _encode_integer_fields(term, tail.vote, position.entry_index)
    record = _encode_integer_fields(_STATE_RECORD, google_crc32c.extend(tail.crc, state))
    record += b"\x1a" + _encode_varint(len(state)) + state
    padding_bytes = -len(record) % 8
    header = len(record) | ((0x80 | padding_bytes) << 56 if padding_bytes else 0)
    with path.open("r+b") as file:
        file.truncate(tail.end_offset)
        file.seek(tail.end_offset)
        file.write(header.to_bytes(8, "little") + record + bytes(padding_bytes))
        file.flush()
        os.fsync(file.fileno())


def _list_log_files(etcd_directory: Path) -> list[Path]:
    return sorted(etcd_directory.glob("member/wal/*.wal"))


def _scan_log_file(path: Path) -> _LogTail:
    content = path.read_bytes()
    tail = _LogTail()
    while header := int.from_bytes(content[tail.end_offset : tail.end_offset + 8], "little"):
        start = tail.end_offset + 8
        end = start + (header & (2**56 - 1))
        padded_end = end + (header >> 56 & 7)
        if padded_end > len(content):
            if end - start > 2**26:  # more than a log file holds
                raise CorruptLogError(f"{path} has an invalid frame length at offset {start - 8}")
            break
        try:
            _apply_record(tail, _decode_fields(content[start:end]))
        except (ValueError, LookupError, TypeError) as error:
            if _has_unwritten_sector(content, start, padded_end):
                break
            raise CorruptLogError(f"{path} has an invalid record at offset {start}") from error
        tail.end_offset = padded_end
    return tail


def _apply_record(tail: _LogTail, record: dict[int, Any]) -> None:
    record_type, crc, data = record[1], record[2], record.get(3, b"")
    if record_type != _CRC_RECORD and google_crc32c.extend(tail.crc, data) != crc:
        raise ValueError("checksum mismatch")
    tail.crc = crc
    if record_type == _ENTRY_RECORD:  # it also replaces any entries with a higher index
        entry = _decode_fields(data)
        tail.position = LogPosition(entry[2], entry[3])
    elif record_type == _STATE_RECORD:
        state = _decode_fields(data)
        tail.term, tail.vote = state[1], state[2]
    elif record_type == _SNAPSHOT_RECORD:  # one received from the leader may be past the entries
        snapshot = _decode_fields(data)
        position = LogPosition(snapshot[2], snapshot[1])
        if position > (tail.position or (0, 0)):
            tail.position = position


def _has_unwritten_sector(content: bytes, start: int, end: int) -> bool:
    """Log files are preallocated with zeros, so a torn write leaves a sector of zeros."""
    offsets = range(start - start % _SECTOR_BYTES, end, _SECTOR_BYTES)
    return any(
        not any(content[max(start, offset) : min(end, offset + _SECTOR_BYTES)])
        for offset in offsets
    )


def _decode_fields(message: bytes) -> dict[int, Any]:
    """Decode a protobuf message of varint and length-delimited fields."""
    fields: dict[int, Any] = {}
    offset = 0
    while offset < len(message):
        tag, offset = _decode_varint(message, offset)
        value, offset = _decode_varint(message, offset)
        if tag & 7 == 2:
            fields[tag >> 3] = message[offset : offset + value]
            offset += value
        else:
            fields[tag >> 3] = value
    return fields


def _decode_varint(message: bytes, offset: int) -> tuple[int, int]:
    value = 0
    for index in range(10):
        byte = message[offset + index]
        value |= (byte & 0x7F) << (7 * index)
        if byte < 0x80:
            return value, offset + index + 1
    raise ValueError("varint exceeds 64 bits")


def _encode_varint(value: int) -> bytes:
    if value < 0x80:
        return bytes([value])
    return bytes([value & 0x7F | 0x80]) + _encode_varint(value >> 7)


def _encode_integer_fields(*values: int) -> bytes:
    return b"".join(
        bytes([number << 3]) + _encode_varint(value) for number, value in enumerate(values, 1)
    )
