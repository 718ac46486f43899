"""Stores an input file while it arrives. Any gateway does that, without the ledger."""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import AsyncIterator

import msgspec
from msgspec.structs import replace

from layerpool.gateway.batches import layout
from layerpool.gateway.batches.collector import discard_upload
from layerpool.gateway.batches.creations import Writes
from layerpool.gateway.batches.layout import Content, FileRecord
from layerpool.gateway.batches.lines import MAX_FILE_BYTES, FileValidator
from layerpool.gateway.batches.parts import COMMIT_PART_COUNT, PART_BYTES, PartEncoder
from layerpool.gateway.batches.space import FileSpace
from layerpool.gateway.http import ParameterError
from layerpool.store.interface import Store, StoreUnavailableError

_DISCARDED_MESSAGE = "the upload was discarded after a pause; send it again"


def check_file_size(size_bytes: int) -> None:
    if size_bytes > MAX_FILE_BYTES:
        problem = f"larger than {MAX_FILE_BYTES // 2**20} MB ({MAX_FILE_BYTES} bytes); split it"
        raise ParameterError("file", problem, "file_too_large")


class Upload:
    """Each commit replaces the upload's marker, on condition of its revision.

    So the marker counts all stored parts, and no part can follow the marker's removal.
    """

    def __init__(
        self, store: Store, space: FileSpace, key_id: str, commit_lock: asyncio.Lock
    ) -> None:
        """`commit_lock` keeps all uploads of a gateway to one commit at a time."""
        self.validator = FileValidator()
        self._store = store
        self._space = space
        self._key_id = key_id
        self._commit_lock = commit_lock
        self._encoder = PartEncoder(Content(layout.create_object_id("file-")))
        self._marker_key = layout.get_upload_key(key_id, self._encoder.content.file_id)
        self._revision = 0

    async def store_content(self, chunks: AsyncIterator[bytes]) -> Content:
        buffer, size_bytes = bytearray(), 0
        async for chunk in chunks:
            size_bytes += len(chunk)
            check_file_size(size_bytes)
            buffer += chunk
            while len(buffer) >= (commit_bytes := COMMIT_PART_COUNT * PART_BYTES):
                await self._store_data(bytes(buffer[:commit_bytes]))
                del buffer[:commit_bytes]
        if buffer:
            await self._store_data(bytes(buffer))
        await asyncio.to_thread(self.validator.validate_data, b"")
        return replace(self._encoder.content, line_count=self.validator.line_count)

    async def prepare_file(self, record: FileRecord) -> tuple[FileRecord, Writes]:
        """Return the writes that replace the marker by `record`."""
        marker = await self._store.get(self._marker_key)
        if marker is None or marker.revision != self._revision:
            raise StoreUnavailableError(_DISCARDED_MESSAGE)
        store_key = layout.get_file_key(record.key_id, record.content.file_id)
        puts = {store_key: msgspec.msgpack.encode(record)}
        return record, Writes(puts, [self._marker_key], {self._marker_key: self._revision})

    async def discard_parts(self) -> None:
        """Discard the parts that this upload has stored, unless they have become a file.

        If this fails, the collector finds the marker later.
        """
        with contextlib.suppress(StoreUnavailableError):
            if entry := await self._store.get(self._marker_key):
                await discard_upload(self._store, self._marker_key, entry)

    async def _store_data(self, data: bytes) -> None:
        """Validate `data`, and store the parts that it completes."""
        await asyncio.to_thread(self.validator.validate_data, data)
        self._encoder.append_data(data)
        parts = await self._encoder.take_parts()
        puts = parts | {self._marker_key: msgspec.msgpack.encode(self._encoder.content)}
        async with self._commit_lock:
            await self._space.reserve_space(self._key_id, sum(map(len, parts.values())), "file")
            revision = await self._store.commit(puts, [], {self._marker_key: self._revision})
        if revision is None:
            raise StoreUnavailableError(_DISCARDED_MESSAGE)
        self._revision = revision
