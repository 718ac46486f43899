"""Durable requests and their token checkpoints."""

from __future__ import annotations

import asyncio
import logging
from collections import deque
from dataclasses import dataclass
from itertools import islice
from typing import Literal

import msgspec

from layerpool.gateway.http import ApiError, ParameterError
from layerpool.protocol.requests import GenerationRequest
from layerpool.store.interface import Store, StoreUnavailableError
from layerpool.store.validation import MAX_OPERATION_COUNT, CommitTooLargeError

logger = logging.getLogger(__name__)

FORMAT_VERSION = 1
REQUEST_PREFIX = "requests/"
CHECKPOINT_PREFIX = "checkpoints/"
CANCELLATION_PREFIX = "requests/cancelled/"
WRITE_INDEX_PREFIX = "requests/written/"
# Both fit etcd's defaults: 128 operations, of which the store's marker takes 2, and 1.5 MiB.
MAX_COMMIT_OPERATIONS = MAX_OPERATION_COUNT - 2
MAX_CONCURRENT_COMMIT_COUNT = 16
MAX_BATCH_BYTES = 500_000  # one larger request is committed alone

Api = Literal["completion", "chat", "response"]


class RequestRecord(msgspec.Struct, frozen=True, kw_only=True):
    """Everything from which any gateway can reproduce a response byte for byte."""

    format_version: int = FORMAT_VERSION
    api: Api
    request: GenerationRequest
    model_name: str
    model_digest: str
    pipeline_id: int
    created_unix_s: int  # for display only
    stop_strings: list[str]
    includes_usage: bool
    returns_token_ids: bool
    is_background: bool
    metadata: dict[str, str]


class Checkpoint(msgspec.Struct, frozen=True, kw_only=True):
    """A prefix of the output. It only shortens recovery, so any version of it is valid."""

    format_version: int = FORMAT_VERSION
    token_ids: list[int]
    pipeline_id: int | None


class _Versioned(msgspec.Struct):
    format_version: int


@dataclass
class _Write:
    request_id: str
    puts: dict[str, bytes]
    is_saved: asyncio.Future[bool]


def get_write_index_key(request_id: str) -> str:
    """Return the key whose revision dates a request's last write. It has 256 shards."""
    return f"{WRITE_INDEX_PREFIX}{request_id[-2:]}/{request_id}"


class RequestStore:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._urgent_writes: deque[_Write] = deque()
        self._background_writes: deque[_Write] = deque()
        self._has_writes = asyncio.Event()

    def save(
        self,
        request_id: str,
        *,
        record: RequestRecord | None = None,
        checkpoint: Checkpoint | None = None,
        is_cancelled: bool = False,
        is_urgent: bool = False,
    ) -> asyncio.Future[bool]:
        """Queue an atomic write, which also restarts the request's retention time.

        The future raises `ParameterError` if `record` is too large for the store.
        """
        puts = {get_write_index_key(request_id): b"%d" % FORMAT_VERSION}
        if record is not None:
            puts[REQUEST_PREFIX + request_id] = msgspec.msgpack.encode(record)
        if checkpoint is not None:
            puts[CHECKPOINT_PREFIX + request_id] = msgspec.msgpack.encode(checkpoint)
        if is_cancelled:
            puts[CANCELLATION_PREFIX + request_id] = b"%d" % FORMAT_VERSION
        write = _Write(request_id, puts, asyncio.get_running_loop().create_future())
        (self._urgent_writes if is_urgent else self._background_writes).append(write)
        self._has_writes.set()
        return write.is_saved

    async def load_record(self, request_id: str) -> RequestRecord | None:
        entry = await self._store.get(REQUEST_PREFIX + request_id)
        if entry is None:
            return None
        version = msgspec.msgpack.decode(entry.value, type=_Versioned).format_version
        if version != FORMAT_VERSION:
            message = f"{request_id} has format version {version}; expected {FORMAT_VERSION}"
            raise ApiError(503, "version_mismatch", message)
        return msgspec.msgpack.decode(entry.value, type=RequestRecord)

    async def load_checkpoint(self, request_id: str) -> Checkpoint | None:
        entry = await self._store.get(CHECKPOINT_PREFIX + request_id)
        if entry is None:
            return None
        if msgspec.msgpack.decode(entry.value, type=_Versioned).format_version != FORMAT_VERSION:
            return None
        return msgspec.msgpack.decode(entry.value, type=Checkpoint)

    async def load_cancelled_ids(self, id_prefix: str = "") -> set[str]:
        entries = await self._store.get_prefix(CANCELLATION_PREFIX + id_prefix)
        return {key.removeprefix(CANCELLATION_PREFIX) for key in entries}

    async def write_forever(self) -> None:
        """Commit queued writes in groups, so that a burst of requests shares its disk flushes."""
        while True:
            await self._has_writes.wait()
            # A commit spans several iterations of the event loop, which are long under load.
            if batches := list(islice(iter(self._take_batch, []), MAX_CONCURRENT_COMMIT_COUNT)):
                await asyncio.gather(*map(self._commit_batch, batches))
            else:
                self._has_writes.clear()

    async def _commit_batch(self, batch: list[_Write]) -> None:
        try:
            await self._store.commit({k: v for write in batch for k, v in write.puts.items()})
            is_saved = True
        except (StoreUnavailableError, CommitTooLargeError) as error:
            if isinstance(error, CommitTooLargeError) and len(batch) == 1:
                self._handle_oversized_write(batch[0], error)
                return
            logger.warning("cannot save %d requests or checkpoints: %s", len(batch), error)
            is_saved = False
            # The queued requests are refused now instead of after one timeout per batch.
            batch.extend(self._urgent_writes)
            self._urgent_writes.clear()
        for write in batch:
            if not write.is_saved.done():
                write.is_saved.set_result(is_saved)

    def _handle_oversized_write(self, write: _Write, error: CommitTooLargeError) -> None:
        if write.puts.pop(CHECKPOINT_PREFIX + write.request_id, None) is not None:
            self._background_writes.append(write)  # it must still restart the retention time
        elif write.is_saved.done():
            return
        elif REQUEST_PREFIX + write.request_id in write.puts:
            problem = f"too large for the state store: {error}"
            write.is_saved.set_exception(ParameterError("body", problem, "request_too_large"))
        else:
            write.is_saved.set_result(False)

    def _take_batch(self) -> list[_Write]:
        batch: list[_Write] = []
        operation_count = size_bytes = 0
        for queue in (self._urgent_writes, self._background_writes):
            while queue:
                operation_count += len(queue[0].puts)
                size_bytes += sum(map(len, queue[0].puts.values()))
                is_full = operation_count > MAX_COMMIT_OPERATIONS or size_bytes > MAX_BATCH_BYTES
                if batch and is_full:
                    return batch
                batch.append(queue.popleft())
        return batch
