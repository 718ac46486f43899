"""Applies a SQLite WAL on a disk that has no space for a checkpoint (journal/store-space.md).

A checkpoint frees the WAL only after it has extended the database. Here the WAL shrinks while the
database grows. It first gets another name, since SQLite cannot read it meanwhile, and each step can
be repeated after a crash. The format is at https://www.sqlite.org/fileformat2.html#walformat.
"""

from __future__ import annotations

import errno
import io
import os
import struct
from pathlib import Path

from layerpool.durability import sync_directory

DRAINING_FILE_SUFFIX = "-draining"

# Magic number, version, page size, checkpoint number, salts, checksums.
_WAL_HEADER = struct.Struct(">4I8s2I")
# Page number, the database's page count if it ends a commit, salts, checksums.
_FRAME_HEADER = struct.Struct(">2I8s2I")
_BYTE_ORDERS = {0x377F0682: "<", 0x377F0683: ">"}  # of the checksums' input, by magic number


def start_drain(path: Path) -> None:
    """Cut the WAL of the closed database `path` after its last commit, and rename it."""
    wal_path = path.with_name(f"{path.name}-wal")
    if not (wal_path.exists() and (last_commit := _find_last_commit(wal_path))):
        return
    wal_bytes, database_bytes = last_commit  # a free page at the end need not have a frame
    for file_path, size_bytes in (
        (wal_path, wal_bytes),
        (path, max(database_bytes, path.stat().st_size)),
    ):
        with file_path.open("r+b") as file:
            file.truncate(size_bytes)
            os.fsync(file)
    wal_path.rename(path.with_name(path.name + DRAINING_FILE_SUFFIX))
    sync_directory(path.parent)


def finish_drain(path: Path) -> None:
    """Apply the WAL that `start_drain` has renamed, if there is one. Raises `OSError`."""
    draining_path = path.with_name(path.name + DRAINING_FILE_SUFFIX)
    if not draining_path.exists():
        return
    with io.FileIO(draining_path, "r+") as wal, io.FileIO(path, "r+") as database:
        frames = _FrameFile(wal)
        while page_numbers := frames.read_page_numbers():
            _drain_frames(frames, page_numbers, database)
    draining_path.unlink()
    sync_directory(path.parent)


def _find_last_commit(wal_path: Path) -> tuple[int, int] | None:
    """Return the sizes of the WAL and of the database at the last valid commit."""
    last_commit = None
    with wal_path.open("rb") as file:
        header = file.read(_WAL_HEADER.size).ljust(_WAL_HEADER.size, b"\0")
        magic, _, page_bytes, _, salts, *checksums = _WAL_HEADER.unpack(header)
        byte_order = _BYTE_ORDERS.get(magic)
        if not byte_order or _extend_checksums([0, 0], header[:-8], byte_order) != checksums:
            return None
        frame_bytes = _FRAME_HEADER.size + page_bytes
        while len(frame := file.read(frame_bytes)) == frame_bytes:
            _, page_count, frame_salts, *expected = _FRAME_HEADER.unpack_from(frame)
            data = frame[:8] + frame[_FRAME_HEADER.size :]
            checksums = _extend_checksums(checksums, data, byte_order)
            if (frame_salts, expected) != (salts, checksums):
                break
            if page_count:
                last_commit = file.tell(), page_count * page_bytes
    return last_commit


def _extend_checksums(checksums: list[int], data: bytes, byte_order: str) -> list[int]:
    first, second = checksums
    for first_word, second_word in struct.iter_unpack(f"{byte_order}2I", data):
        first = (first + first_word + second) & 0xFFFFFFFF
        second = (second + second_word + first) & 0xFFFFFFFF
    return [first, second]


class _FrameFile:
    """A WAL in which the page number 0 marks an unused frame. Each change is durable."""

    def __init__(self, file: io.FileIO) -> None:
        self._file = file
        self.page_bytes: int = _WAL_HEADER.unpack(file.read(_WAL_HEADER.size))[2]

    def read_page_numbers(self) -> list[int]:
        size_bytes = self._file.seek(0, os.SEEK_END)
        offsets = range(_WAL_HEADER.size, size_bytes, _FRAME_HEADER.size + self.page_bytes)
        return [int.from_bytes(self._read_bytes(offset, 4)) for offset in offsets]

    def read_page(self, index: int) -> bytes:
        return self._read_bytes(self._get_offset(index) + _FRAME_HEADER.size, self.page_bytes)

    def write_page_numbers(self, page_numbers: dict[int, int]) -> None:
        for index, page_number in page_numbers.items():
            _write_bytes(self._file, self._get_offset(index), page_number.to_bytes(4))
        os.fsync(self._file)

    def copy_pages(self, source_indexes: dict[int, int]) -> None:
        for index, source_index in source_indexes.items():
            offset = self._get_offset(index) + _FRAME_HEADER.size
            _write_bytes(self._file, offset, self.read_page(source_index))
        os.fsync(self._file)

    def truncate_frames(self, frame_count: int) -> None:
        self._file.truncate(self._get_offset(frame_count))
        os.fsync(self._file)

    def _get_offset(self, index: int) -> int:
        return _WAL_HEADER.size + index * (_FRAME_HEADER.size + self.page_bytes)

    def _read_bytes(self, offset: int, size_bytes: int) -> bytes:
        self._file.seek(offset)
        return self._file.read(size_bytes)


def _drain_frames(frames: _FrameFile, page_numbers: list[int], database: io.FileIO) -> None:
    """Write each page that the disk takes, and shorten the WAL to the frames of the others."""
    last_indexes = {number: index for index, number in enumerate(page_numbers) if number}
    unused_indexes = set(range(len(page_numbers))) - set(last_indexes.values())
    frames.write_page_numbers(dict.fromkeys(unused_indexes, 0))  # before their successors go
    remaining_indexes = []
    for page_number, index in sorted(last_indexes.items()):
        try:
            _write_bytes(database, (page_number - 1) * frames.page_bytes, frames.read_page(index))
            unused_indexes.add(index)
        except OSError as error:
            if error.errno not in (errno.ENOSPC, errno.EDQUOT):
                raise
            remaining_indexes.append(index)
    if not unused_indexes:
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC), database.name)
    os.fsync(database)
    frames.write_page_numbers(dict.fromkeys(unused_indexes, 0))
    frame_count = len(remaining_indexes)
    target_indexes = [index for index in unused_indexes if index < frame_count]
    source_indexes = [index for index in remaining_indexes if index >= frame_count]
    moves = dict(zip(target_indexes, source_indexes, strict=True))
    frames.copy_pages(moves)
    frames.write_page_numbers({target: page_numbers[source] for target, source in moves.items()})
    frames.truncate_frames(frame_count)


def _write_bytes(file: io.FileIO, offset: int, data: bytes) -> None:
    file.seek(offset)
    while data:
        data = data[file.write(data) :]
