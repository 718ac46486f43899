"""Reads the end of a stopped etcd member's write-ahead log, and prepares it for a recovery.

etcd's `--force-new-cluster` discards the entries after the commit index on disk. Raft does not
sync that index, so after a crash those entries include acknowledged writes.

A log file is a sequence of frames: a little-endian 64-bit length, whose top byte gives the
padding, then a protobuf record of type, running CRC-32C and data.
"""

from __future__ import annotations

import itertools
import json
import os
import secrets
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

import google_crc32c

from layerpool.durability import sync_directory
from layerpool.errors import LayerpoolError

RECENT_ENTRY_COUNT = 10_000

_METADATA_RECORD, _ENTRY_RECORD, _STATE_RECORD, _CRC_RECORD, _SNAPSHOT_RECORD = 1, 2, 3, 4, 5
_NORMAL_ENTRY, _CONFIGURATION_ENTRY = 0, 1
_ADD_VOTER = 0
_SECTOR_BYTES = 512


class CorruptLogError(LayerpoolError):
    """The log is damaged in a way that an interrupted write does not explain."""


class LogPosition(NamedTuple):
    """Of two logs, the one with the greater position is the newer in Raft's sense."""

    term: int
    entry_index: int


@dataclass
class LogTail:
    position: LogPosition | None = None
    has_entry: bool = False  # otherwise `position` is a snapshot's, which may precede entries
    term: int = 0
    vote: int = 0
    end_offset: int = 0
    crc: int = 0
    member_id: int = 0
    cluster_id: int = 0
    snapshot_index: int = 0  # of the last snapshot that the file records
    # The requests in the last entries, without a gap.
    recent_requests: deque[bytes] = field(default_factory=lambda: deque(maxlen=RECENT_ENTRY_COUNT))


def read_log_tail(etcd_directory: Path) -> LogTail:
    """Scan the last file that has entries. `position` is None if the directory has no log."""
    newest = LogTail()
    for path in reversed(list_log_files(etcd_directory)):
        tail = _scan_log_file(path)
        if (tail.position or (0, 0)) > (newest.position or (0, 0)):
            newest = tail
        if tail.has_entry:
            break
    return newest


def read_log_position(etcd_directory: Path) -> LogPosition | None:
    """Return the position of the last entry, or None if the directory has no log."""
    return read_log_tail(etcd_directory).position


def commit_whole_log(etcd_directory: Path) -> LogTail:
    """Append a Raft state whose commit index is the last entry's index. Return the new tail.

    This is safe only for the newest log of all members, which could win an election and would
    then commit the same entries.
    """
    path = list_log_files(etcd_directory)[-1]
    tail = _scan_log_file(path)
    if not tail.has_entry:
        tail.position = read_log_position(etcd_directory)
    assert tail.position is not None
    tail.term = max(tail.term, tail.position.term)
    state = _encode_fields(tail.term, tail.vote, tail.position.entry_index)
    _append_record(path, tail, _STATE_RECORD, state)
    return tail


def fork_log(etcd_directory: Path) -> None:
    """Prepare a copy of a log for `--force-new-cluster`. The change is not atomic.

    All entries become committed. One more entry promotes the member, because etcd cannot start
    alone as a learner; it ignores that entry for a voter. The cluster id changes, so that members
    and clients of the previous cluster refuse the new one.
    """
    paths, tail = list_log_files(etcd_directory), commit_whole_log(etcd_directory)
    assert tail.position is not None
    index = tail.position.entry_index + 1
    context = json.dumps({"id": tail.member_id, "isPromote": True}).encode()
    promotion = _encode_fields(0, _ADD_VOTER, tail.member_id, context)
    entry = _encode_fields(_CONFIGURATION_ENTRY, tail.term, index, promotion)
    _append_record(paths[-1], tail, _ENTRY_RECORD, entry)
    _append_record(paths[-1], tail, _STATE_RECORD, _encode_fields(tail.term, tail.vote, index))
    metadata = _encode_fields(tail.member_id, tail.cluster_id)
    encoded_id = _generate_equivalent_varint(_encode_varint(tail.cluster_id))
    for path in paths:
        with path.open("r+b") as file:
            if (offset := file.read(_SECTOR_BYTES).find(metadata)) < 0:
                raise CorruptLogError(f"{path} has other metadata than {paths[-1]}")
            file.seek(offset + len(metadata) - len(encoded_id))
            file.write(encoded_id)
            file.flush()
            os.fsync(file.fileno())


def _append_record(path: Path, tail: LogTail, record_type: int, data: bytes) -> None:
    tail.crc = google_crc32c.extend(tail.crc, data)
    record = _encode_fields(record_type, tail.crc, data)
    padding_bytes = -len(record) % 8
    header = len(record) | ((0x80 | padding_bytes) << 56 if padding_bytes else 0)
    with path.open("r+b") as file:
        size_bytes = file.seek(0, os.SEEK_END)
        file.truncate(tail.end_offset)
        file.truncate(size_bytes)  # etcd recognizes a later torn write by the zeros after it
        file.seek(tail.end_offset)
        tail.end_offset += file.write(header.to_bytes(8, "little") + record + bytes(padding_bytes))
        file.flush()
        os.fsync(file.fileno())


def _generate_equivalent_varint(varint: bytes) -> bytes:
    """Return another varint of equal length and CRC, so that all later records stay valid.

    A CRC is linear: XOR with any bytes that are followed by their own remainder preserves it. The
    last byte stays, so that the encoding remains minimal and within 64 bits.
    """
    while True:
        prefix = bytes(secrets.randbits(7) for _ in range(len(varint) - 5))
        remainder = google_crc32c.value(prefix) ^ google_crc32c.value(bytes(len(prefix)))
        mask = prefix + remainder.to_bytes(4, "little") + b"\0"
        if any(mask) and max(mask) < 0x80:
            return bytes(byte ^ mask_byte for byte, mask_byte in zip(varint, mask, strict=True))


def list_log_files(etcd_directory: Path) -> list[Path]:
    return sorted(etcd_directory.glob("member/wal/*.wal"))


def delete_obsolete_log_files(etcd_directory: Path) -> None:
    """Delete the files whose entries all precede the last snapshot, as etcd does with a delay.

    A file's name ends with the index of its first entry.
    """
    paths = list_log_files(etcd_directory)
    snapshot_indexes = (_scan_log_file(path).snapshot_index for path in reversed(paths))
    snapshot_index = next(filter(None, snapshot_indexes), 0)
    if any(etcd_directory.glob(f"member/snap/*-{snapshot_index:016x}.snap")):
        for path, next_path in itertools.pairwise(paths):
            if int(next_path.stem.partition("-")[2], 16) < snapshot_index:
                path.unlink()
                sync_directory(path.parent)  # the remaining files must have no gap


def _scan_log_file(path: Path) -> LogTail:
    content = path.read_bytes()
    tail = LogTail()
    while header := int.from_bytes(content[tail.end_offset : tail.end_offset + 8], "little"):
        start = tail.end_offset + 8
        end = start + (header & (2**56 - 1))
        padded_end = end + (header >> 56 & 7)
        if padded_end > len(content):
            if end - start > 2**26:  # more than a log file holds
                raise CorruptLogError(f"{path} has an invalid frame length at offset {start - 8}")
            break
        try:
            _apply_record(tail, decode_fields(content[start:end]))
        except (ValueError, LookupError, TypeError) as error:
            if _has_unwritten_sector(content, start, padded_end):
                break
            raise CorruptLogError(f"{path} has an invalid record at offset {start}") from error
        tail.end_offset = padded_end
    return tail


def _apply_record(tail: LogTail, record: dict[int, Any]) -> None:
    record_type, crc, data = record[1], record[2], record.get(3, b"")
    if record_type != _CRC_RECORD and google_crc32c.extend(tail.crc, data) != crc:
        raise ValueError("checksum mismatch")
    tail.crc = crc
    if record_type == _ENTRY_RECORD:  # it also replaces any entries with a higher index
        entry = decode_fields(data)
        tail.position, tail.has_entry = LogPosition(entry[2], entry[3]), True
        if entry.get(1, _NORMAL_ENTRY) == _NORMAL_ENTRY:
            tail.recent_requests.append(entry.get(4, b""))
    elif record_type == _METADATA_RECORD:
        metadata = decode_fields(data)
        tail.member_id, tail.cluster_id = metadata[1], metadata[2]
    elif record_type == _STATE_RECORD:
        state = decode_fields(data)
        tail.term, tail.vote = state[1], state[2]
    elif record_type == _SNAPSHOT_RECORD:  # one received from the leader may be past the entries
        snapshot = decode_fields(data)
        position, tail.snapshot_index = LogPosition(snapshot[2], snapshot[1]), snapshot[1]
        if position > (tail.position or (0, 0)):
            tail.position = position
            tail.recent_requests.clear()


def _has_unwritten_sector(content: bytes, start: int, end: int) -> bool:
    """Log files are preallocated with zeros, so a torn write leaves a sector of zeros."""
    offsets = range(start - start % _SECTOR_BYTES, end, _SECTOR_BYTES)
    return any(
        not any(content[max(start, offset) : min(end, offset + _SECTOR_BYTES)])
        for offset in offsets
    )


def iterate_fields(message: bytes) -> Iterator[tuple[int, Any]]:
    """Yield the numbers and values of a protobuf message's varint and length-delimited fields."""
    offset = 0
    while offset < len(message):
        tag, offset = _decode_varint(message, offset)
        value, offset = _decode_varint(message, offset)
        if tag & 7 == 2:
            yield tag >> 3, message[offset : offset + value]
            offset += value
        else:
            yield tag >> 3, value


def decode_fields(message: bytes) -> dict[int, Any]:
    return dict(iterate_fields(message))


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


def _encode_fields(*values: int | bytes) -> bytes:
    """Encode a protobuf message whose fields are numbered from 1."""
    return b"".join(
        bytes([number << 3]) + _encode_varint(value)
        if isinstance(value, int)
        else bytes([number << 3 | 2]) + _encode_varint(len(value)) + value
        for number, value in enumerate(values, 1)
    )
