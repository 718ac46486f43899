"""A write-ahead log of usage: a gateway sends a token only after its count is in this file.

The file is a ring of lines `CRC32 JSON`. It is allocated at the start and then overwritten in
place, which needs no block of a full disk. `UsageFile` has what precedes its `log_offset`.
A full disk prevents its writes, so the line after each wrap repeats all unsaved updates.
"""

from __future__ import annotations

import asyncio
import contextlib
import logging
import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from io import FileIO
from pathlib import Path
from zlib import crc32

import msgspec

from layerpool.durability import sync_directory, sync_file
from layerpool.gateway.keys.shared_call import SharedCall
from layerpool.gateway.keys.usage_store import UsageUpdate

logger = logging.getLogger(__name__)

USAGE_LOG_NAME = "usage-log.v1.txt"
LOG_BYTES = 2 * 2**20  # about 7,000 updates
DISK_TIMEOUT_S = 0.25  # the longest wait of a token for a write, and for a flush


class _Line(msgspec.Struct, array_like=True):
    offset: int  # never decreases; the position in the file is its remainder by `LOG_BYTES`
    updates: list[UsageUpdate]


class _DiskThread:
    """Runs one call at a time. A failing or hanging disk must not stop the streams."""

    def __init__(self, path: Path) -> None:
        self.executor = ThreadPoolExecutor(1, "usage-log")
        self._path = path
        self._call: asyncio.Future[None] | None = None
        self._has_failed = False

    @property
    def is_overdue(self) -> bool:
        """Whether the last call has outlasted its `run_call`."""
        return self._call is not None and not self._call.done()

    async def run_call(self, function: Callable[[], None]) -> None:
        loop = asyncio.get_running_loop()
        self._call = loop.run_in_executor(self.executor, self._log_error, function)
        await asyncio.wait([self._call], timeout=DISK_TIMEOUT_S)

    def _log_error(self, function: Callable[[], None]) -> None:
        try:
            function()
        except OSError as error:
            if not self._has_failed:
                logger.warning("Cannot write the usage log %s: %s", self._path, error)
            self._has_failed = True
        else:
            self._has_failed = False


class UsageLog:
    def __init__(self, path: Path, list_unsaved_updates: Callable[[], list[UsageUpdate]]) -> None:
        self.offset = 0  # of the next line
        self._path = path
        self._list_unsaved_updates = list_unsaved_updates
        self._file: FileIO | None = None
        self._is_closed = False
        self._pending: dict[str, UsageUpdate] = {}  # by request id
        # A flush has its own thread, so that the tokens that need none do not wait for it.
        self._write_thread, self._flush_thread = _DiskThread(path), _DiskThread(path)
        self._write, self._flush = SharedCall(self._write_pending), SharedCall(self._flush_file)
        with contextlib.suppress(OSError):  # the first write reports it
            self._open_file()

    def read_updates(self, first_offset: int) -> list[UsageUpdate]:
        """Return those from `first_offset` on, oldest first. Call this before any write."""
        self.offset, lines = first_offset, []
        with contextlib.suppress(OSError):
            for text in self._path.read_bytes().split(b"\n"):
                checksum, _, content = text.partition(b" ")
                if content and checksum == b"%08x" % crc32(content):  # others are torn or old
                    lines.append(line := msgspec.json.decode(content, type=_Line))
                    self.offset = max(self.offset, line.offset + len(text) + 2)
        lines.sort(key=lambda line: line.offset)
        return [update for x in lines if x.offset >= first_offset for update in x.updates]

    async def write_update(self, update: UsageUpdate, needs_flush: bool) -> None:
        """A write survives a crash of the process, and a flushed one a power loss too."""
        self._pending[update.request_id] = update
        await self._write.run_function()
        if needs_flush:
            await self._flush.run_function()

    def close(self) -> None:
        self._is_closed = True
        self._write_thread.executor.submit(self._close_file)
        for thread in self._write_thread, self._flush_thread:
            thread.executor.shutdown(wait=False)

    async def _write_pending(self) -> None:
        updates, self._pending = list(self._pending.values()), {}
        if self._is_closed or self._write_thread.is_overdue:
            return
        data = _encode_line(_Line(self.offset, updates))
        if self.offset % LOG_BYTES + len(data) >= LOG_BYTES:
            self.offset += -self.offset % LOG_BYTES
            data = _encode_line(_Line(self.offset, self._list_unsaved_updates()))
        position, self.offset = self.offset % LOG_BYTES, self.offset + len(data)
        await self._write_thread.run_call(partial(self._write_data, position, data))

    async def _flush_file(self) -> None:
        if not (self._is_closed or self._flush_thread.is_overdue):
            await self._flush_thread.run_call(partial(sync_file, self._path))

    def _open_file(self) -> FileIO:
        with open(self._path, "ab", opener=partial(os.open, mode=0o600)) as file:
            file.write(b" " * (LOG_BYTES - file.tell()))
        sync_file(self._path)
        sync_directory(self._path.parent)
        self._file = FileIO(self._path, "r+")
        return self._file

    def _write_data(self, position: int, data: bytes) -> None:
        file = self._file or self._open_file()
        file.seek(position)
        file.write(data)

    def _close_file(self) -> None:
        if self._file is not None:
            self._file.close()


def _encode_line(line: _Line) -> bytes:
    """The first line break ends the remainder of a line that was torn or partly overwritten."""
    content = msgspec.json.encode(line)
    return b"\n%08x %b\n" % (crc32(content), content)
