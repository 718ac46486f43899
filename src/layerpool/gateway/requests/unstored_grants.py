"""Keeps the grants that a gateway has used while the store refused them, until they are charged."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import os
import zlib
from pathlib import Path

import msgspec

from layerpool.ledger.client import LedgerClient
from layerpool.protocol.ledger import ChargeGrants, RequestUpdate
from layerpool.store.interface import StoreUnavailableError

UNSTORED_GRANTS_FILE_NAME = "unstored-grants.v1.bin"
FILE_BYTES = 2**19  # for 10,000 requests; it is overwritten in place, so needs no free space
FIELD_BYTES = 4  # of the content's length, and of its CRC-32
RETRY_DELAY_S = 1.0
FINAL_WRITE_TIMEOUT_S = 1.0

logger = logging.getLogger(__name__)


class UnstoredGrants:
    def __init__(self, ledger: LedgerClient, data_directory: Path) -> None:
        self._ledger = ledger
        self._path = data_directory / UNSTORED_GRANTS_FILE_NAME
        self._counts: dict[str, int] = {}  # of this gateway, by request id
        self._earlier_counts: dict[str, int] = {}  # of its predecessors, until they are charged
        self._is_loaded = False
        self._has_changes = False
        self._write_task: asyncio.Task[None] | None = None

    def record_update(self, update: RequestUpdate) -> None:
        request_id, state = update.request_id, update.state
        count = self._counts.get(request_id, 0)
        if not update.is_stored:
            if update.granted_count > count:
                self._counts[request_id] = update.granted_count
                self._start_write()
        elif count and (state is None or state.grants.get(self._ledger.gateway_id, count) >= count):
            del self._counts[request_id]  # the store has that grant, or the last report
            self._start_write()

    async def charge_earlier_grants(self) -> None:
        """Return once the store has the grants that earlier gateways have left in the file."""
        self._earlier_counts = await asyncio.to_thread(self._read_counts)
        self._is_loaded = True
        self._start_write()
        while self._earlier_counts:
            with contextlib.suppress(StoreUnavailableError):
                reply = await self._ledger.call_ledger(ChargeGrants(self._earlier_counts))
                if reply.refusal is None:
                    self._earlier_counts = {}
                    return self._start_write()
            await asyncio.sleep(RETRY_DELAY_S)

    async def finish_writes(self) -> None:
        if self._write_task is not None:
            await asyncio.wait([self._write_task], timeout=FINAL_WRITE_TIMEOUT_S)

    def _start_write(self) -> None:
        self._has_changes = True
        if self._is_loaded and (self._write_task is None or self._write_task.done()):
            self._write_task = asyncio.create_task(self._write_changes())

    async def _write_changes(self) -> None:
        while self._has_changes:
            self._has_changes, counts = False, self._counts.copy()
            for request_id, count in self._earlier_counts.items():
                counts[request_id] = max(count, counts.get(request_id, 0))
            try:
                await asyncio.to_thread(self._write_content, msgspec.msgpack.encode(counts))
            except OSError as error:
                logger.warning("cannot write %s: %s", self._path, error.strerror)
                self._has_changes = True
                await asyncio.sleep(RETRY_DELAY_S)

    def _write_content(self, content: bytes) -> None:
        header = len(content).to_bytes(FIELD_BYTES) + zlib.crc32(content).to_bytes(FIELD_BYTES)
        self._path.touch(mode=0o600)
        with self._path.open("r+b") as file:
            is_allocated = os.fstat(file.fileno()).st_size >= FILE_BYTES
            file.write(header + content + (b"" if is_allocated else os.urandom(FILE_BYTES)))
            file.flush()
            os.fsync(file)

    def _read_counts(self) -> dict[str, int]:
        """Return the counts in the file, or none if it is missing or torn."""
        with contextlib.suppress(OSError):
            data, start = self._path.read_bytes(), 2 * FIELD_BYTES
            content = data[start : start + int.from_bytes(data[:FIELD_BYTES])]
            if content and zlib.crc32(content) == int.from_bytes(data[FIELD_BYTES:start]):
                return msgspec.msgpack.decode(content, type=dict[str, int])
        return {}
