"""Keeps the sent token counts of background responses on a gateway's disk while its store fails.

Each count is the name of an empty file, `RESPONSE_ID.COUNT`, which needs no block of a full disk.
"""

from __future__ import annotations

import asyncio
import contextlib
from pathlib import Path

from layerpool.durability import sync_directory
from layerpool.gateway.keys.shared_call import SharedCall
from layerpool.gateway.requests.request_store import RESPONSE_ID_PREFIX, RequestStore, SentTokens
from layerpool.store.interface import StoreUnavailableError

SENT_COUNTS_DIRECTORY_NAME = "sent-counts.v1"
PUBLISH_INTERVAL_S = 1.0


class SentCountFiles:
    """No other gateway can read the files, so only a store's only gateway may rely on them."""

    def __init__(self, directory: Path, requests: RequestStore) -> None:
        self._directory = directory
        self._requests = requests
        with contextlib.suppress(OSError):  # then `save_count` returns False
            directory.mkdir(mode=0o700, exist_ok=True)
            sync_directory(directory.parent)
        self._counts = self._read_counts()  # by response id; the files follow these
        self._durable_counts = dict(self._counts)
        self._update = SharedCall(self._update_files)

    def get_count(self, request_id: str) -> int:
        """Return 0 once the store has the count."""
        return self._counts.get(request_id, 0)

    async def save_count(self, request_id: str, token_count: int) -> bool:
        """Return whether a count of at least `token_count` is on the disk."""
        self._counts[request_id] = max(self.get_count(request_id), token_count)
        await self._update.run_function()
        return self._durable_counts.get(request_id, 0) >= token_count

    async def publish_forever(self) -> None:
        """Move each count to the store as soon as that accepts it."""
        while True:
            if self._counts:
                await asyncio.gather(*(self._publish_count(*item) for item in self._counts.items()))
                await self._update.run_function()
            await asyncio.sleep(PUBLISH_INTERVAL_S)

    async def _publish_count(self, request_id: str, token_count: int) -> None:
        sent = SentTokens(first_token_index=token_count, token_ids=[], pipeline_id=None)
        result = await self._requests.save_sent_tokens(request_id, sent)
        is_obsolete = result in ("saved", "superseded")
        if result == "refused":  # a cancellation that has only begun still needs the count
            with contextlib.suppress(StoreUnavailableError):
                is_obsolete = await self._requests.has_ended(request_id)
        if is_obsolete and self._counts[request_id] == token_count:
            del self._counts[request_id]

    async def _update_files(self) -> None:
        self._durable_counts = await asyncio.to_thread(self._write_counts, dict(self._counts))

    def _read_counts(self) -> dict[str, int]:
        paths = self._directory.glob(f"{RESPONSE_ID_PREFIX}*.*")
        return {path.stem: int(path.suffix[1:]) for path in paths if path.suffix[1:].isdecimal()}

    def _write_counts(self, counts: dict[str, int]) -> dict[str, int]:
        """Return the counts that are durable. One file that cannot be written affects no other."""
        try:
            old_counts = self._read_counts()
            for request_id in old_counts.keys() | counts.keys():
                old_path = self._directory / f"{request_id}.{old_counts.get(request_id)}"
                new_path = self._directory / f"{request_id}.{counts.get(request_id)}"
                with contextlib.suppress(OSError):
                    if request_id not in counts:
                        old_path.unlink()
                    elif request_id not in old_counts:
                        new_path.touch(mode=0o600)
                    elif new_path != old_path:
                        old_path.rename(new_path)
            sync_directory(self._directory)
            return self._read_counts()
        except OSError:
            return {}
