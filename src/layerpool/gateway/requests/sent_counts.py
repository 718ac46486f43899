"""Keeps the sent token counts of background responses on a gateway's disk while its store fails.

Each count is a line `RESPONSE_ID COUNT` of fixed length. The file is allocated at the start and
then overwritten in place, which needs no block of a full disk.
"""

from __future__ import annotations

import asyncio
import contextlib
import os
import re
from functools import partial
from pathlib import Path

from layerpool.durability import sync_directory, sync_file
from layerpool.gateway.keys.shared_call import SharedCall
from layerpool.gateway.requests.request_store import RequestStore, SentTokens
from layerpool.store.interface import StoreUnavailableError

SENT_COUNTS_FILE_NAME = "sent-counts.v1.txt"
LINE_BYTES, LINE_COUNT = 64, 8192  # no line spans two sectors; further lines need free space
PUBLISH_INTERVAL_S = 1.0

_LINE_PATTERN = re.compile(rb"(\w+) (\d+) *")


def _encode_line(text: str) -> bytes:
    return text.encode().ljust(LINE_BYTES - 1) + b"\n"


class SentCountFile:
    """No other gateway can read the file, so only a store's only gateway may rely on it."""

    def __init__(self, path: Path, requests: RequestStore) -> None:
        self._path = path
        self._requests = requests
        self._counts: dict[str, int] = {}  # by response id; the file follows these
        self._line_ids: list[str] = []  # empty for an unused line
        with contextlib.suppress(OSError):  # then `save_count` may return False
            self._allocate_file()
        with contextlib.suppress(FileNotFoundError):
            self._read_counts()
        self._durable_counts = dict(self._counts)
        self._update = SharedCall(self._update_file)

    def get_count(self, request_id: str) -> int:
        """Return 0 once the store has the count."""
        return self._counts.get(request_id, 0)

    def get_durable_count(self, request_id: str) -> int:
        return self._durable_counts.get(request_id, 0)

    async def save_count(self, request_id: str, token_count: int) -> bool:
        """Return whether a count of at least `token_count` is on the disk."""
        self._counts[request_id] = max(self.get_count(request_id), token_count)
        await self._update.run_function()
        return self.get_durable_count(request_id) >= token_count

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

    async def _update_file(self) -> None:
        self._durable_counts = await asyncio.to_thread(self._write_counts, dict(self._counts))

    def _allocate_file(self) -> None:
        """Append the missing lines, which allocates their blocks."""
        with open(self._path, "ab", opener=partial(os.open, mode=0o600)) as file:
            file.write(_encode_line("") * (LINE_COUNT - file.tell() // LINE_BYTES))
        sync_file(self._path)
        sync_directory(self._path.parent)

    def _read_counts(self) -> None:
        for index, line in enumerate(self._path.read_bytes().splitlines()):
            if match := _LINE_PATTERN.fullmatch(line):
                request_id = match[1].decode()
                self._line_ids += [""] * (index - len(self._line_ids)) + [request_id]
                self._counts[request_id] = max(self.get_count(request_id), int(match[2]))

    def _write_counts(self, counts: dict[str, int]) -> dict[str, int]:
        """Return the counts that are durable. None changes its line, so a torn write loses none."""
        new_ids = counts.keys() - self._line_ids
        for index, request_id in enumerate(self._line_ids):
            if request_id not in counts:
                self._line_ids[index] = new_ids.pop() if new_ids else ""
        self._line_ids += new_ids
        lines = [_encode_line(f"{x} {counts[x]}" if x else "") for x in self._line_ids]
        try:
            with self._path.open("rb+") as file:
                file.write(b"".join(lines))
            sync_file(self._path)
        except OSError:
            return {}
        return counts
