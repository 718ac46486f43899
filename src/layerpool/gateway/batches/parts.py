"""Converts between a file's bytes and its compressed parts in the store."""

from __future__ import annotations

import asyncio
import contextlib
import zlib
from collections.abc import AsyncIterator, Iterator

from msgspec.structs import replace

from layerpool.gateway.batches import layout
from layerpool.gateway.batches.layout import Content
from layerpool.store.interface import Store

PART_BYTES = 63 * 2**10  # stays below 64 KiB even if zlib cannot compress it
COMMIT_PART_COUNT = 4  # a slow link between etcd's members passes them within their timeouts
READ_PART_COUNT = 8
COMPRESSION_LEVEL = 1


class PartEncoder:
    """Appends to `content`. The caller stores the parts, and then the new `content`."""

    def __init__(self, content: Content) -> None:
        self.content = content
        self._buffer = bytearray()

    @property
    def has_full_commit(self) -> bool:
        return len(self._buffer) >= COMMIT_PART_COUNT * PART_BYTES

    def append_data(self, data: bytes) -> None:
        self._buffer += data

    @contextlib.contextmanager
    def undo_on_error(self) -> Iterator[None]:
        """After an exception, drop the data that the block has appended.

        The next parts then replace those that the block has taken.
        """
        content, buffer, size_bytes = self.content, self._buffer, len(self._buffer)
        try:
            yield
        except Exception:
            self.content, self._buffer = content, buffer[:size_bytes]
            raise

    async def take_parts(self) -> dict[str, bytes]:
        """Return the parts of one commit by store key, or none if the buffer is empty."""
        data = bytes(self._buffer[: COMMIT_PART_COUNT * PART_BYTES])
        if not data:
            return {}
        self._buffer = self._buffer[len(data) :]  # `undo_on_error` may refer to the old one
        parts, old = await asyncio.to_thread(_compress_parts, data), self.content
        self.content = replace(
            old,
            part_count=old.part_count + len(parts),
            size_bytes=old.size_bytes + len(data),
            stored_bytes=old.stored_bytes + sum(map(len, parts)),
        )
        return {
            layout.get_part_key(old.file_id, index): part
            for index, part in enumerate(parts, old.part_count)
        }


async def read_content(store: Store, content: Content) -> AsyncIterator[bytes]:
    """Yield the decompressed parts of a file.

    Raise `StoreUnavailableError`, or `ApiError` if the file is deleted meanwhile.
    """
    for start in range(0, content.part_count, READ_PART_COUNT):
        indexes = range(start, min(start + READ_PART_COUNT, content.part_count))
        store_keys = [layout.get_part_key(content.file_id, index) for index in indexes]
        for entry in await asyncio.gather(*map(store.get, store_keys), return_exceptions=True):
            if isinstance(entry, BaseException):  # the parts before a damaged one are valid
                raise entry
            if entry is None:
                raise layout.create_not_found_error("file", content.file_id)
            yield zlib.decompress(entry.value)
            await asyncio.sleep(0)


def _compress_parts(data: bytes) -> list[bytes]:
    starts = range(0, len(data), PART_BYTES)
    return [zlib.compress(data[start : start + PART_BYTES], COMPRESSION_LEVEL) for start in starts]
