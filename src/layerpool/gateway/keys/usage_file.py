"""Keeps a gateway's unsaved usage on its own disk, for a stop or a crash without the store."""

from __future__ import annotations

import asyncio
import logging
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from layerpool.gateway.keys.usage import UsageCounters
from layerpool.gateway.keys.usage_log import USAGE_LOG_NAME, UsageLog
from layerpool.gateway.keys.usage_store import UsageUpdate
from layerpool.security.files import write_private_file

logger = logging.getLogger(__name__)

USAGE_FILE_NAME = "unsaved-usage.v1.json"
WRITE_INTERVAL_S = 0.25


class _Snapshot(msgspec.Struct):
    log_offset: int = 0  # earlier lines of the `UsageLog` are in `updates` or in the store
    updates: list[UsageUpdate] = []


class UsageFile:
    """Does nothing if `directory` is None. Outdated files are harmless, as saves are idempotent."""

    def __init__(self, directory: Path | None, usage: UsageCounters) -> None:
        self._path = directory / USAGE_FILE_NAME if directory else None
        self._log = usage.log = (
            UsageLog(directory / USAGE_LOG_NAME, usage.list_unsaved_updates) if directory else None
        )
        self._usage = usage
        self._written_content = msgspec.json.encode(_Snapshot())
        self._has_write_failed = False
        self._executor = ThreadPoolExecutor(1, "usage-file")  # one thread keeps the writes in order

    def restore_usage(self) -> None:
        if self._path is None or self._log is None:
            return
        snapshot = _Snapshot()
        try:
            if self._path.exists():
                self._written_content = self._path.read_bytes()
                snapshot = msgspec.json.decode(self._written_content, type=_Snapshot)
        except (OSError, ValueError, msgspec.DecodeError) as error:
            logger.warning("The unsaved usage in %s is not counted: %s", self._path, error)
        self._usage.restore_updates(snapshot.updates + self._log.read_updates(snapshot.log_offset))

    def close(self) -> None:
        if self._log is not None:
            self._log.close()

    async def write_forever(self) -> None:
        while True:
            await asyncio.sleep(WRITE_INTERVAL_S)
            await self.write_usage()

    async def write_usage(self) -> None:
        if self._path is not None and self._log is not None:
            content = msgspec.json.encode(
                _Snapshot(self._log.offset, self._usage.list_unsaved_updates())
            )
            write = self._executor.submit(self._write_content, self._path, content)
            await asyncio.shield(asyncio.wrap_future(write))

    def _write_content(self, path: Path, content: bytes) -> None:
        if content == self._written_content:
            return
        try:
            write_private_file(path, content)
        except OSError as error:
            if not self._has_write_failed:
                logger.warning("Cannot write the unsaved usage to %s: %s", path, error)
            self._has_write_failed = True
        else:
            self._written_content, self._has_write_failed = content, False
