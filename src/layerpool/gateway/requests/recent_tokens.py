"""The tokens that running streams have generated since their last checkpoints.

A gateway writes those of all its streams as one value, about twice a second. After a failure, a
resume then prefills nearly all that its client has, instead of generating it again one token at
a time. A checkpoint for each stream at that rate would overload the store
(journal/resume-progress.md).
"""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import Callable
from itertools import islice

import msgspec

from layerpool.environment import get_random
from layerpool.store.interface import Store, StoreUnavailableError
from layerpool.store.validation import CommitTooLargeError

FORMAT_VERSION = 1
RECENT_TOKENS_PREFIX = f"requests/recent/v{FORMAT_VERSION}/"
MIN_WRITE_INTERVAL_S = 0.5
MAX_WRITE_BYTES_PER_S = 200_000
MAX_VALUE_STREAM_COUNT = 1000
MAX_RUN_TOKEN_COUNT = 256  # with the stream count, keeps a value below etcd's 1.5 MiB
READ_CACHE_TIME_S = 0.25  # the resumes after a failure share their reads


class RecentRun(msgspec.Struct, frozen=True, array_like=True, gc=False):
    first_token_index: int
    token_ids: list[int]
    pipeline_id: int | None
    cached_token_count: int


class RecentTokens:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._read: asyncio.Task[list[dict[str, msgspec.Raw]]] | None = None

    async def load_runs(self, request_id: str) -> list[RecentRun]:
        """Return at most one run for each gateway process that has served the request.

        Raises `StoreUnavailableError`: without its run, a stream would generate those tokens again.
        """
        self._read = self._read or asyncio.create_task(self._read_values())
        return [
            msgspec.msgpack.decode(value[request_id], type=RecentRun)
            for value in await asyncio.shield(self._read)
            if request_id in value
        ]

    async def save_forever(self, get_runs: Callable[[], dict[str, RecentRun]]) -> None:
        """`get_runs` returns the unsaved tokens by request id."""
        key_prefix = f"{RECENT_TOKENS_PREFIX}{get_random().randbytes(8).hex()}/"
        saved_values: dict[str, bytes] = {}
        written_bytes = 0
        while True:
            await asyncio.sleep(max(MIN_WRITE_INTERVAL_S, written_bytes / MAX_WRITE_BYTES_PER_S))
            runs = iter(get_runs().items())
            values: dict[str, bytes] = {}
            while group := dict(islice(runs, MAX_VALUE_STREAM_COUNT)):
                values[f"{key_prefix}{len(values)}"] = msgspec.msgpack.encode(group)
            written_bytes = 0
            with contextlib.suppress(StoreUnavailableError, CommitTooLargeError):
                for key, value in values.items():
                    if saved_values.get(key) != value:
                        written_bytes += len(value)
                        await self._store.commit({key: value})
                        saved_values[key] = value
                if unused_keys := sorted(saved_values.keys() - values.keys()):
                    await self._store.commit({}, unused_keys)
                saved_values = values

    async def _read_values(self) -> list[dict[str, msgspec.Raw]]:
        cache_time_s = 0.0
        try:
            entries = await self._store.get_prefix(RECENT_TOKENS_PREFIX)
            cache_time_s = READ_CACHE_TIME_S
        finally:
            asyncio.get_running_loop().call_later(cache_time_s, self._clear_read_cache)
        return [
            msgspec.msgpack.decode(entry.value, type=dict[str, msgspec.Raw])
            for entry in entries.values()
        ]

    def _clear_read_cache(self) -> None:
        self._read = None
