"""Stores an input file while it arrives. Any gateway does that, without the ledger."""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import AsyncIterator

import msgspec
from msgspec.structs import replace

from layerpool.gateway.batches import layout
from layerpool.gateway.batches.collector import discard_upload
from layerpool.gateway.batches.layout import Content, FileRecord
from layerpool.gateway.batches.lines import MAX_FILE_BYTES, FileValidator
from layerpool.gateway.batches.parts import COMMIT_PART_COUNT, PART_BYTES, PartEncoder
from layerpool.gateway.http import ApiError, ParameterError
from layerpool.store.capacity import MAX_UPLOAD_FRACTION
from layerpool.store.interface import Store, StoreUnavailableError


def check_file_size(size_bytes: int) -> None:
    if size_bytes > MAX_FILE_BYTES:
        problem = f"larger than {MAX_FILE_BYTES // 2**20} MB ({MAX_FILE_BYTES} bytes); split it"
        raise ParameterError("file", problem, "file_too_large")


class Upload:
    """Each commit replaces the upload's marker, on condition of its revision.

    So the marker counts all stored parts, and no part can follow the marker's removal.
    """

    def __init__(self, store: Store, commit_lock: asyncio.Lock) -> None:
        """`commit_lock` keeps all uploads of a gateway to one commit at a time."""
        self.validator = FileValidator()
        self._store = store
        self._commit_lock = commit_lock
        self._encoder = PartEncoder(Content(layout.create_object_id("file-")))
        self._marker_key = layout.UPLOAD_PREFIX + self._encoder.content.file_id
        self._revision = 0

    async def store_content(self, key_id: str, chunks: AsyncIterator[bytes]) -> Content:
        key_bytes = await layout.measure_key_bytes(self._store, key_id)
        buffer, size_bytes = bytearray(), 0
        async for chunk in chunks:
            size_bytes += len(chunk)
            check_file_size(size_bytes)
            buffer += chunk
            while len(buffer) >= (commit_bytes := COMMIT_PART_COUNT * PART_BYTES):
                await self._store_data(bytes(buffer[:commit_bytes]), key_bytes)
                del buffer[:commit_bytes]
        if buffer:
            await self._store_data(bytes(buffer), key_bytes)
        await asyncio.to_thread(self.validator.validate_data, b"")
        return replace(self._encoder.content, line_count=self.validator.line_count)

    async def publish_file(self, record: FileRecord) -> None:
        store_key = layout.get_file_key(record.key_id, record.content.file_id)
        await self._commit_writes({store_key: msgspec.msgpack.encode(record)}, [self._marker_key])

    async def discard_parts(self) -> None:
        """Discard the parts that this upload has stored.

        If this fails, the collector finds the marker later.
        """
        with contextlib.suppress(StoreUnavailableError):
            if entry := await self._store.get(self._marker_key):
                await discard_upload(self._store, self._marker_key, entry)

    async def _store_data(self, data: bytes, key_bytes: int) -> None:
        """Validate `data`, and store the parts that it completes.

        `key_bytes` is the stored size of the key's other files.
        """
        await asyncio.to_thread(self.validator.validate_data, data)
        self._encoder.append_data(data)
        parts = await self._encoder.take_parts()
        key_bytes += self._encoder.content.stored_bytes
        try:
            self._store.reserve_space(sum(map(len, parts.values())), MAX_UPLOAD_FRACTION, key_bytes)
        except StoreUnavailableError as error:
            refusal = ApiError(507, "store_full", f"the file cannot be saved: {error}")
            refusal.headers = {"X-Should-Retry": "false"}
            raise refusal from None
        marker = msgspec.msgpack.encode(self._encoder.content.part_count)
        async with self._commit_lock:
            await self._commit_writes(parts | {self._marker_key: marker}, [])

    async def _commit_writes(self, puts: dict[str, bytes], deletes: list[str]) -> None:
        revision = await self._store.commit(puts, deletes, {self._marker_key: self._revision})
        if revision is None:
            raise StoreUnavailableError("the upload was discarded after a pause; send it again")
        self._revision = revision
