"""Request and token counts of each API key, in total and by UTC day.

Several gateways may serve one request. Each save therefore stores the request's counts in the
commit that adds to its key's, and adds only what exceeds the stored ones (journal/api-keys.md).
"""

from __future__ import annotations

import asyncio
import contextlib
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from datetime import UTC, datetime
from typing import Any

import msgspec

from layerpool.environment import get_unix_time_s
from layerpool.gateway.requests.batch_writer import MAX_COMMIT_OPERATIONS
from layerpool.gateway.requests.request_store import (
    INDEX_VALUE,
    REQUEST_USAGE_PREFIX,
    get_write_index_key,
)
from layerpool.store.interface import Entry, Store, StoreUnavailableError
from layerpool.store.validation import MAX_OPERATION_COUNT

TOTAL_PREFIX = "usage/"
DAILY_PREFIX = "daily-usage/"  # followed by the day, so that the oldest entries sort first
SAVE_INTERVAL_S = 10.0
RETENTION_DAY_COUNT = 92
DAY_S = 86400
USAGE_COUNTERS = (
    "request_count",
    "prompt_token_count",
    "cached_token_count",
    "completion_token_count",
)


class _StoredUsage(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = 1
    counters: dict[str, int]


@dataclass(slots=True)
class _UnsavedUsage:
    """What this gateway has counted for one request since its last save."""

    key_id: str
    request_id: str
    increments: Counter[str] = field(default_factory=Counter)
    totals: Counter[str] = field(default_factory=Counter)  # from the start of the request


def get_day_index() -> int:
    """Return the number of whole UTC days since the Unix epoch."""
    return int(get_unix_time_s() // DAY_S)


def get_day_remainder_s() -> int:
    return DAY_S - int(get_unix_time_s()) % DAY_S


def format_day(day_index: int) -> str:
    return datetime.fromtimestamp(day_index * DAY_S, UTC).date().isoformat()


def select_counters(usage: Counter[str]) -> dict[str, int]:
    return {name: usage[name] for name in USAGE_COUNTERS}


def count_tokens(usage: Counter[str]) -> int:
    """Return the tokens that count for `max_tokens_per_day`."""
    return usage["prompt_token_count"] + usage["completion_token_count"]


def _get_daily_prefix(day_index: int) -> str:
    return f"{DAILY_PREFIX}{format_day(day_index)}/"


def _decode_usage(entry: Entry | None) -> Counter[str]:
    return Counter(msgspec.json.decode(entry.value, type=_StoredUsage).counters if entry else {})


def _encode_usage(usage: Counter[str]) -> bytes:
    return msgspec.json.encode(_StoredUsage(counters=dict(usage)))


def _split_into_commits(requests: list[_UnsavedUsage]) -> list[list[_UnsavedUsage]]:
    """Each request and each distinct key of a commit take two operations."""
    batches: list[list[_UnsavedUsage]] = []
    key_ids: set[str] = set()
    for request in requests:
        key_ids.add(request.key_id)
        if not batches or 2 * (len(batches[-1]) + 1 + len(key_ids)) > MAX_COMMIT_OPERATIONS:
            batches.append([])
            key_ids = {request.key_id}
        batches[-1].append(request)
    return batches


class UsageCounters:
    """Counts locally, and adds to the stored counts periodically. Reads include both."""

    def __init__(self, store: Store) -> None:
        self._store = store
        # By day index and key id, then by request id.
        self._unsaved: defaultdict[tuple[int, str], dict[str, _UnsavedUsage]] = defaultdict(dict)
        self._key_increments: defaultdict[tuple[int, str], Counter[str]] = defaultdict(Counter)
        # By request id: the entries that the last save wrote, which the next one need not read.
        self._written_entries: dict[str, Entry | None] = {}
        self._lock = asyncio.Lock()  # during a save, a count is both stored and unsaved

    def add_usage(
        self, key_id: str, request_id: str, counter: str, amount: int, total: int | None
    ) -> None:
        """Count `amount`, which takes the request's `counter` to `total`.

        If `total` is None, `amount` is saved without a comparison with the stored count.
        """
        day_index = get_day_index()
        self._key_increments[day_index, key_id][counter] += amount
        requests = self._unsaved[day_index, key_id]
        if (request := requests.get(request_id)) is None:
            request = requests[request_id] = _UnsavedUsage(key_id, request_id)
        request.increments[counter] += amount
        if total is not None:
            request.totals[counter] = max(total, request.totals[counter])

    def count_unsaved_tokens(self, key_id: str) -> int:
        """Return today's tokens that other gateways cannot read from the store yet."""
        return count_tokens(self._get_increments(get_day_index(), key_id))

    async def read_key_usage(self, key_id: str, day_index: int) -> Counter[str]:
        async with self._lock:
            entry = await self._store.get(_get_daily_prefix(day_index) + key_id)
            return _decode_usage(entry) + self._get_increments(day_index, key_id)

    async def read_usage(self, day_index: int | None = None) -> defaultdict[str, Counter[str]]:
        """Return the usage by key id on one day, or in total if `day_index` is None."""
        prefix = TOTAL_PREFIX if day_index is None else _get_daily_prefix(day_index)
        usage: defaultdict[str, Counter[str]] = defaultdict(Counter)
        async with self._lock:
            for store_key, entry in (await self._store.get_prefix(prefix)).items():
                usage[store_key.removeprefix(prefix)] = _decode_usage(entry)
            for unsaved_day_index, key_id in self._unsaved:
                if day_index in (None, unsaved_day_index):
                    usage[key_id] += self._get_increments(unsaved_day_index, key_id)
        return usage

    async def list_daily_usage(self, day_count: int) -> list[dict[str, Any]]:
        """Return a row for each day and key with usage, from today backwards."""
        today_index = get_day_index()
        return [
            {"day": format_day(day_index), "key_id": key_id, **select_counters(usage)}
            for day_index in range(today_index, today_index - day_count, -1)
            for key_id, usage in sorted((await self.read_usage(day_index)).items())
        ]

    async def save_forever(self) -> None:
        while True:
            await asyncio.sleep(SAVE_INTERVAL_S)
            await self.save_usage()

    async def save_usage(self) -> None:
        """Add the local counts to the stored ones, unless the store is unavailable."""
        entries, self._written_entries = self._written_entries, {}
        with contextlib.suppress(StoreUnavailableError):
            for day_index in sorted({day_index for day_index, _ in self._unsaved}):
                requests = [
                    request
                    for (unsaved_day_index, _), key_requests in self._unsaved.items()
                    if unsaved_day_index == day_index
                    for request in key_requests.values()
                ]
                for batch in _split_into_commits(requests):
                    await self._save_batch(day_index, batch, entries)
                await self._delete_expired_days()

    def _get_increments(self, day_index: int, key_id: str) -> Counter[str]:
        return self._key_increments.get((day_index, key_id), Counter())

    async def _save_batch(
        self, day_index: int, batch: list[_UnsavedUsage], entries: dict[str, Entry | None]
    ) -> None:
        """`entries` caches the requests' stored counts, which are read again after a conflict."""
        entries.update({x.request_id: None for x in batch if x.increments["request_count"]})
        prefixes = TOTAL_PREFIX, _get_daily_prefix(day_index)
        previous_key_entries = None
        while True:
            async with self._lock:
                key_entries: dict[str, Entry | None] = {}
                for prefix in prefixes:
                    stored = await self._store.get_prefix(prefix)
                    key_entries |= {prefix + x.key_id: stored.get(prefix + x.key_id) for x in batch}
                is_stale = key_entries == previous_key_entries
                ids = [x.request_id for x in batch if is_stale or x.request_id not in entries]
                reads = (self._store.get(REQUEST_USAGE_PREFIX + request_id) for request_id in ids)
                entries.update(zip(ids, await asyncio.gather(*reads), strict=True))
                if await self._commit_batch(day_index, batch, entries, key_entries):
                    return
                previous_key_entries = key_entries

    async def _commit_batch(
        self,
        day_index: int,
        batch: list[_UnsavedUsage],
        request_entries: dict[str, Entry | None],
        key_entries: dict[str, Entry | None],
    ) -> bool:
        entries = key_entries | {
            REQUEST_USAGE_PREFIX + x.request_id: request_entries[x.request_id] for x in batch
        }
        counts = {store_key: _decode_usage(entry) for store_key, entry in entries.items()}
        for request in batch:
            stored = counts[REQUEST_USAGE_PREFIX + request.request_id]
            increments = request.totals - stored if request.totals else request.increments
            stored.update(increments)
            for prefix in (TOTAL_PREFIX, _get_daily_prefix(day_index)):
                counts[prefix + request.key_id] += increments
        puts = {store_key: _encode_usage(usage) for store_key, usage in counts.items()}
        puts |= {get_write_index_key(x.request_id): INDEX_VALUE for x in batch}  # for the expiry
        revisions = {name: entry.revision if entry else 0 for name, entry in entries.items()}
        snapshots = [(x, x.increments.copy(), x.totals.copy()) for x in batch]
        if not (revision := await self._store.commit(puts, expected_revisions=revisions)):
            return False
        for request, increments, totals in snapshots:
            value = puts[REQUEST_USAGE_PREFIX + request.request_id]
            self._written_entries[request.request_id] = Entry(value, revision)
            request.increments -= increments
            self._key_increments[day_index, request.key_id] -= increments
            if not request.increments and request.totals == totals:
                del self._unsaved[day_index, request.key_id][request.request_id]
                if not self._unsaved[day_index, request.key_id]:
                    del self._unsaved[day_index, request.key_id]
                    del self._key_increments[day_index, request.key_id]
        return True

    async def _delete_expired_days(self) -> None:
        """Delete up to one commit of entries. Each save of new usage repeats this."""
        oldest_keys = list(await self._store.get_prefix(DAILY_PREFIX, MAX_OPERATION_COUNT))
        cutoff_index = get_day_index() - RETENTION_DAY_COUNT
        expired_keys = [key for key in oldest_keys if key < _get_daily_prefix(cutoff_index)]
        if expired_keys:
            await self._store.commit(deletes=expired_keys)
