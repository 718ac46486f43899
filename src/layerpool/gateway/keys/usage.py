"""Request and token counts of each API key, in total and by UTC day."""

from __future__ import annotations

import asyncio
import contextlib
from collections import Counter, defaultdict
from datetime import UTC, datetime
from typing import Any

import msgspec

from layerpool.environment import get_unix_time_s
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


class UsageCounters:
    """Counts locally, and adds to the stored counts periodically. Reads include both."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._unsaved: defaultdict[tuple[int, str], Counter[str]] = defaultdict(Counter)
        self._lock = asyncio.Lock()  # during a save, a count is both stored and unsaved

    def add_usage(self, key_id: str, counter: str, amount: int) -> None:
        self._unsaved[get_day_index(), key_id][counter] += amount

    def count_unsaved_tokens(self, key_id: str) -> int:
        """Return today's tokens that other gateways cannot read from the store yet."""
        return count_tokens(self._unsaved.get((get_day_index(), key_id), Counter()))

    async def read_key_usage(self, key_id: str, day_index: int) -> Counter[str]:
        async with self._lock:
            entry = await self._store.get(_get_daily_prefix(day_index) + key_id)
            return _decode_usage(entry) + self._unsaved.get((day_index, key_id), Counter())

    async def read_usage(self, day_index: int | None = None) -> defaultdict[str, Counter[str]]:
        """Return the usage by key id on one day, or in total if `day_index` is None."""
        prefix = TOTAL_PREFIX if day_index is None else _get_daily_prefix(day_index)
        usage: defaultdict[str, Counter[str]] = defaultdict(Counter)
        async with self._lock:
            for store_key, entry in (await self._store.get_prefix(prefix)).items():
                usage[store_key.removeprefix(prefix)] = _decode_usage(entry)
            for (unsaved_day_index, key_id), increment in self._unsaved.items():
                if day_index in (None, unsaved_day_index):
                    usage[key_id] += increment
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
        with contextlib.suppress(StoreUnavailableError):
            for day_index in sorted({day_index for day_index, _ in self._unsaved}):
                key_ids = [key_id for index, key_id in self._unsaved if index == day_index]
                while key_ids:
                    batch = key_ids[: MAX_OPERATION_COUNT // 2]
                    async with self._lock:
                        if await self._save_batch(day_index, batch):
                            del key_ids[: len(batch)]
                await self._delete_expired_days()

    async def _save_batch(self, day_index: int, key_ids: list[str]) -> bool:
        increments = {key_id: self._unsaved[day_index, key_id].copy() for key_id in key_ids}
        puts, expected_revisions = {}, {}
        for prefix in (TOTAL_PREFIX, _get_daily_prefix(day_index)):
            entries = await self._store.get_prefix(prefix)
            for key_id, increment in increments.items():
                entry = entries.get(prefix + key_id)
                total = _StoredUsage(counters=dict(_decode_usage(entry) + increment))
                puts[prefix + key_id] = msgspec.json.encode(total)
                expected_revisions[prefix + key_id] = entry.revision if entry else 0
        if not await self._store.commit(puts, expected_revisions=expected_revisions):
            return False
        for key_id, increment in increments.items():
            self._unsaved[day_index, key_id] -= increment
            if not self._unsaved[day_index, key_id]:
                del self._unsaved[day_index, key_id]
        return True

    async def _delete_expired_days(self) -> None:
        """Delete up to one commit of entries. Each save of new usage repeats this."""
        oldest_keys = list(await self._store.get_prefix(DAILY_PREFIX, MAX_OPERATION_COUNT))
        cutoff_index = get_day_index() - RETENTION_DAY_COUNT
        expired_keys = [key for key in oldest_keys if key < _get_daily_prefix(cutoff_index)]
        if expired_keys:
            await self._store.commit(deletes=expired_keys)
