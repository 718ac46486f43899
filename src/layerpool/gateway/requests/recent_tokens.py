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

import msgspec

from layerpool.environment import get_random
from layerpool.gateway.keys.shared_call import SharedCall
from layerpool.gateway.requests.batch_writer import MAX_COMMIT_OPERATIONS, read_entries
from layerpool.store.interface import Entry, Store, StoreUnavailableError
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


def _decode_runs(value: bytes) -> dict[str, msgspec.Raw]:
    return msgspec.msgpack.decode(value, type=dict[str, msgspec.Raw])


def _group_runs(
    runs: dict[str, RecentRun], list_deletion_keys: Callable[[str], list[str]]
) -> list[dict[str, RecentRun]]:
    groups: list[dict[str, RecentRun]] = []
    condition_count = 0
    for request_id, run in runs.items():
        if (
            not groups
            or len(groups[-1]) == MAX_VALUE_STREAM_COUNT
            or condition_count == MAX_COMMIT_OPERATIONS
        ):
            groups.append({})
            condition_count = 0
        groups[-1][request_id] = run
        condition_count += len(list_deletion_keys(request_id))
    return groups


class RecentTokens:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._read: asyncio.Task[list[dict[str, msgspec.Raw]] | StoreUnavailableError] | None = None
        self._removed_ids: set[str] = set()  # for the next run of `_removal`
        self._removal = SharedCall(self._remove_queued_runs)

    async def load_runs(self, request_id: str) -> list[RecentRun]:
        """Return at most one run for each gateway process that has served the request.

        Raises `StoreUnavailableError`: without its run, a stream would generate those tokens again.
        """
        self._read = self._read or asyncio.create_task(self._read_values())
        values = await asyncio.shield(self._read)
        if isinstance(values, StoreUnavailableError):
            raise StoreUnavailableError(str(values))
        return [
            msgspec.msgpack.decode(value[request_id], type=RecentRun)
            for value in values
            if request_id in value
        ]

    async def remove_runs(self, request_ids: set[str]) -> None:
        """Remove the requests from the values of all gateway processes, running or not."""
        if request_ids:
            self._removed_ids |= request_ids
            await self._removal.run_function()  # separate rewrites of one value would conflict

    async def save_forever(
        self,
        get_runs: Callable[[], dict[str, RecentRun]],
        list_deletion_keys: Callable[[str], list[str]] = lambda request_id: [],
    ) -> None:
        """`get_runs` returns the unsaved tokens by request id.

        A run is not written if one of the keys from `list_deletion_keys` exists.
        """
        key_prefix = f"{RECENT_TOKENS_PREFIX}{get_random().randbytes(8).hex()}/"
        saved_groups: dict[str, dict[str, RecentRun]] = {}
        written_bytes = 0
        while True:
            await asyncio.sleep(max(MIN_WRITE_INTERVAL_S, written_bytes / MAX_WRITE_BYTES_PER_S))
            groups = {
                f"{key_prefix}{index}": group
                for index, group in enumerate(_group_runs(get_runs(), list_deletion_keys))
            }
            written_bytes = 0
            with contextlib.suppress(StoreUnavailableError, CommitTooLargeError):
                for key, group in groups.items():
                    if saved_groups.get(key) != group:
                        written_bytes += await self._save_group(key, group, list_deletion_keys)
                        saved_groups[key] = group
                if unused_keys := sorted(saved_groups.keys() - groups.keys()):
                    await self._store.commit({}, unused_keys[:MAX_COMMIT_OPERATIONS])
                    for key in unused_keys[:MAX_COMMIT_OPERATIONS]:
                        del saved_groups[key]

    async def _remove_queued_runs(self) -> None:
        request_ids, self._removed_ids = self._removed_ids, set()
        entry: Entry | None
        for key, entry in (await self._store.get_prefix(RECENT_TOKENS_PREFIX)).items():
            while entry and (runs := _decode_runs(entry.value)).keys() & request_ids:
                other_runs = {k: run for k, run in runs.items() if k not in request_ids}
                puts = {key: msgspec.msgpack.encode(other_runs)}
                if await self._store.commit(puts, [], {key: entry.revision}):
                    break
                entry = await self._store.get(key)

    async def _save_group(
        self, key: str, runs: dict[str, RecentRun], list_deletion_keys: Callable[[str], list[str]]
    ) -> int:
        """Write the runs of the requests that are not deleted, and return their size in bytes."""
        while True:
            value = msgspec.msgpack.encode(runs)
            revisions = {name: 0 for request_id in runs for name in list_deletion_keys(request_id)}
            if await self._store.commit({key: value}, expected_revisions=revisions):
                return len(value)
            deletions = await read_entries(self._store, list(revisions))
            runs = {
                k: run for k, run in runs.items() if not deletions.keys() & list_deletion_keys(k)
            }

    async def _read_values(self) -> list[dict[str, msgspec.Raw]] | StoreUnavailableError:
        """Return the error: asyncio logs a raised one if all callers were cancelled."""
        cache_time_s = 0.0
        try:
            entries = await self._store.get_prefix(RECENT_TOKENS_PREFIX)
            cache_time_s = READ_CACHE_TIME_S
        except StoreUnavailableError as error:
            return error
        finally:
            asyncio.get_running_loop().call_later(cache_time_s, self._clear_read_cache)
        return [_decode_runs(entry.value) for entry in entries.values()]

    def _clear_read_cache(self) -> None:
        self._read = None
