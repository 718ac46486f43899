"""Makes a creation that a client or a proxy repeats return the earlier file or batch.

The creations of one key commit in turn, each on condition that no other has come between. So what a
creation has read (the earlier objects, their count and their size) still holds at its commit.
"""

from __future__ import annotations

import asyncio
import hashlib
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Mapping
from typing import NamedTuple, TypeVar

import msgspec
from aiohttp import web

from layerpool.gateway.batches.layout import CREATION_PREFIX, BatchRecord, Call, FileRecord
from layerpool.store.interface import Store

RETRY_COUNT_HEADER = "X-Stainless-Retry-Count"  # of the openai packages, which send no id
CLIENT_ID_HEADER, PROXY_ID_HEADER = "Idempotency-Key", "X-Proxy-Request-Id"
REPEAT_WINDOW_S = 1800.0  # the openai packages make three attempts of up to 600 s

Record = TypeVar("Record", BatchRecord, FileRecord)


class Writes(NamedTuple):
    puts: Mapping[str, bytes]
    deletes: list[str]
    expected_revisions: Mapping[str, int]


def describe_call(request: web.Request, parameters: object, arrival_unix_s: float) -> Call:
    digest = hashlib.blake2b(msgspec.msgpack.encode(parameters), digest_size=16).digest()
    headers = request.headers
    call_id = headers.get(CLIENT_ID_HEADER) or headers.get(PROXY_ID_HEADER, "")
    id_digest = hashlib.blake2b(ascii(call_id).encode(), digest_size=16).hexdigest()
    is_retry = headers.get(RETRY_COUNT_HEADER, "0") != "0" and not headers.get(CLIENT_ID_HEADER)
    return Call(digest, arrival_unix_s, id_digest if call_id else "", is_retry)


def _is_same_call(call: Call, stored: Call) -> bool:
    age_s = call.arrival_unix_s - stored.arrival_unix_s
    has_same_id = bool(call.id_digest) and call.id_digest == stored.id_digest
    is_overtaken = stored.is_retry and age_s < 0  # by its own retry
    is_repeated = has_same_id or is_overtaken or (call.is_retry and age_s < REPEAT_WINDOW_S)
    return call.digest == stored.digest and is_repeated


def _find_same_call(call: Call, records: Iterable[Record]) -> Record | None:
    matches = (record for record in records if record.call and _is_same_call(call, record.call))
    return max(matches, key=lambda record: record.created_unix_s, default=None)


class Creations:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)  # by key id

    async def create_once(
        self,
        key_id: str,
        call: Call,
        read_records: Callable[[], Awaitable[Iterable[Record]]],
        prepare_record: Callable[[], Awaitable[tuple[Record, Writes]]],
    ) -> Record:
        """Return the record of an earlier attempt of `call`, or else commit a new one.

        Both functions are called again after a conflict.
        """
        store_key = CREATION_PREFIX + key_id
        async with self._locks[key_id]:
            while True:
                revision = (await self._store.list_revisions(store_key)).get(store_key, 0)
                if earlier := _find_same_call(call, await read_records()):
                    return earlier
                record, writes = await prepare_record()
                puts = {**writes.puts, store_key: msgspec.msgpack.encode(None)}
                revisions = {**writes.expected_revisions, store_key: revision}
                if await self._store.commit(puts, writes.deletes, revisions) is not None:
                    return record
