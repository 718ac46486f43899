"""Commits the writes of many requests together, so that they share their disk flushes."""

from __future__ import annotations

import asyncio
import logging
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import islice
from typing import Literal, NamedTuple

from layerpool.store.interface import Entry, Store, StoreUnavailableError
from layerpool.store.validation import MAX_OPERATION_COUNT, CommitTooLargeError

logger = logging.getLogger(__name__)

MAX_COMMIT_OPERATIONS = MAX_OPERATION_COUNT
MAX_BATCH_BYTES = 500_000  # one larger request is committed alone
MAX_CONCURRENT_COMMIT_COUNT = 16

WriteResult = Literal["saved", "superseded", "refused", "too_large", "failed"]
"""`superseded`: the stored output is at least as long. `refused`: one of `absent_keys` exists."""


class OutputValue(NamedTuple):
    """A value that several gateways may write, and that must never become shorter."""

    key: str
    value: bytes
    should_replace: Callable[[bytes], bool]  # takes the stored value


@dataclass(eq=False)
class Write:
    puts: dict[str, bytes]
    absent_keys: list[str] = field(default_factory=list)
    output: OutputValue | None = None
    result: asyncio.Future[WriteResult] = field(default_factory=asyncio.Future)

    def set_result(self, result: WriteResult) -> None:
        if not self.result.done():
            self.result.set_result(result)


async def read_entries(store: Store, keys: list[str]) -> dict[str, Entry]:
    """Return the entries of those `keys` that exist."""
    entries = await asyncio.gather(*map(store.get, keys))
    return {key: entry for key, entry in zip(keys, entries, strict=True) if entry}


class BatchWriter:
    def __init__(self, store: Store) -> None:
        self.last_error = "the store is unavailable"  # of the last write that failed
        self._store = store
        self._urgent_writes: deque[Write] = deque()
        self._background_writes: deque[Write] = deque()
        self._has_writes = asyncio.Event()

    def queue_write(self, write: Write, is_urgent: bool = False) -> asyncio.Future[WriteResult]:
        (self._urgent_writes if is_urgent else self._background_writes).append(write)
        self._has_writes.set()
        return write.result

    async def write_forever(self) -> None:
        while True:
            await self._has_writes.wait()
            # A commit spans several iterations of the event loop, which are long under load.
            if batches := list(islice(iter(self._take_batch, []), MAX_CONCURRENT_COMMIT_COUNT)):
                await asyncio.gather(*map(self._commit_batch, batches))
            else:
                self._has_writes.clear()

    async def _commit_batch(self, batch: list[Write]) -> None:
        try:
            while batch and not await self._try_commit(batch):
                keys = [key for write in batch for key in write.absent_keys]
                entries = await read_entries(self._store, keys)
                for write in batch:
                    if entries.keys() & write.absent_keys:
                        write.set_result("refused")
                batch = [write for write in batch if not write.result.done()]
        except (StoreUnavailableError, CommitTooLargeError) as error:
            self.last_error = str(error)
            if isinstance(error, CommitTooLargeError) and len(batch) == 1:
                if batch[0].output:  # the other keys restart the retention time
                    await self._commit_batch([Write(batch[0].puts, batch[0].absent_keys)])
                batch[0].set_result("too_large")
                return
            logger.warning("cannot save %d requests or checkpoints: %s", len(batch), error)
            # The queued requests are refused now instead of after one timeout per batch.
            for write in (*batch, *self._urgent_writes):
                write.set_result("failed")
            self._urgent_writes.clear()

    async def _try_commit(self, batch: list[Write]) -> bool:
        entries = await read_entries(self._store, [x.output.key for x in batch if x.output])
        puts = {key: value for write in batch for key, value in write.puts.items()}
        revisions = {key: 0 for write in batch for key in write.absent_keys}
        results: dict[Write, WriteResult] = dict.fromkeys(batch, "saved")
        for write in batch:
            if write.output:
                key, value, should_replace = write.output
                entry = entries.get(key)
                if entry and not should_replace(entry.value):
                    results[write] = "superseded"
                else:
                    puts[key], revisions[key] = value, entry.revision if entry else 0
                    entries[key] = Entry(value, revisions[key])
        if await self._store.commit(puts, expected_revisions=revisions) is None:
            return False
        for write, result in results.items():
            write.set_result(result)
        return True

    def _take_batch(self) -> list[Write]:
        batch: list[Write] = []
        operation_count = size_bytes = 0
        for queue in (self._urgent_writes, self._background_writes):
            while queue:
                write = queue[0]
                operation_count += max(len(write.puts), len(write.absent_keys)) + bool(write.output)
                size_bytes += sum(map(len, write.puts.values()))
                size_bytes += len(write.output.value) if write.output else 0
                is_full = operation_count > MAX_COMMIT_OPERATIONS or size_bytes > MAX_BATCH_BYTES
                if batch and is_full:
                    return batch
                batch.append(queue.popleft())
        return batch
