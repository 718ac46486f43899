"""Detects the loss of commits from a SQLite store's WAL.

SQLite takes a damaged frame for the end of an interrupted write, and a missing WAL for an empty
one. While a store has a WAL, a second file therefore holds its last acknowledged revision.
"""

from __future__ import annotations

import contextlib
import io
import os
import zlib
from pathlib import Path

from layerpool.durability import sync_directory

REVISION_FILE_SUFFIX = "-revision"
REVISION_BYTES = 8
CHECKSUM_BYTES = 4


class RevisionFile:
    def __init__(self, store_path: Path) -> None:
        self.path = store_path.with_name(store_path.name + REVISION_FILE_SUFFIX)
        self._file: io.FileIO | None = None

    def read_revision(self) -> int:
        """Return 0 if the file is missing or fails its checksum, as after an interrupted write."""
        with contextlib.suppress(FileNotFoundError):
            content = self.path.read_bytes()
            revision = int.from_bytes(content[:REVISION_BYTES])
            if content == _encode_revision(revision):
                return revision
        return 0

    def write_revision(self, revision: int) -> None:
        """Call it once `revision` is durable. It overwrites the file, so needs no free space."""
        if self._file is None:
            self.path.touch(mode=0o600)
            sync_directory(self.path.parent)
            self._file = io.FileIO(self.path, "r+")
        self._file.seek(0)
        self._file.write(_encode_revision(revision))
        os.fsync(self._file.fileno())

    def close(self) -> None:
        if self._file is not None:
            self._file.close()


def _encode_revision(revision: int) -> bytes:
    content = revision.to_bytes(REVISION_BYTES)
    return content + zlib.crc32(content).to_bytes(CHECKSUM_BYTES)
