"""Enforces `max_concurrent_requests` over all gateways of a pool (journal/api-keys.md).

Each gateway publishes its request counts under a lease. An admission first publishes the count that
includes it, and then reads the other gateways' counts. Of two concurrent admissions at least one
therefore sees the other, and the limit is never exceeded.
"""

from __future__ import annotations

import asyncio
import contextlib
from collections import Counter
from collections.abc import Callable

import msgspec

from layerpool.environment import get_random
from layerpool.store.interface import Store, StoreUnavailableError

CONCURRENCY_PREFIX = "concurrency/"
LEASE_TTL_S = 10
RENEWAL_INTERVAL_S = 2.0
# Exceeds the time in which another gateway publishes a request's end, and separates two admissions
# that have refused each other.
RETRY_DELAY_RANGE_S = (0.1, 0.3)


class _StoredCounts(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = 1
    counts: dict[str, int]  # by key id


class ConcurrencyCounter:
    """Uses the store only while a key for which `is_limited` is true has requests here."""

    def __init__(self, store: Store, is_limited: Callable[[str], bool]) -> None:
        self._store = store
        self._is_limited = is_limited
        self._store_key = CONCURRENCY_PREFIX + get_random().randbytes(8).hex()
        self._counts: Counter[str] = Counter()
        self._published_counts: dict[str, int] | None = {}  # None if a write may have failed
        self._lease_id = 0
        self._lock = asyncio.Lock()
        self._has_changed = asyncio.Event()

    def add_count(self, key_id: str, amount: int) -> None:
        self._counts[key_id] += amount
        if self._is_limited(key_id):
            self._has_changed.set()

    async def try_increment(self, key_id: str, amount: int, limit: int | None) -> bool:
        """Count `amount` more requests, unless the key's count in the pool would exceed `limit`."""
        if limit is None:
            self.add_count(key_id, amount)
            return True
        if self._counts[key_id] + amount > limit:
            return False
        if await self._try_increment_once(key_id, amount, limit):
            return True
        await asyncio.sleep(get_random().uniform(*RETRY_DELAY_RANGE_S))
        has_room = self._counts[key_id] + amount <= limit
        return has_room and await self._try_increment_once(key_id, amount, limit)

    async def publish_forever(self) -> None:
        while True:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(RENEWAL_INTERVAL_S):
                    await self._has_changed.wait()
            self._has_changed.clear()
            with contextlib.suppress(StoreUnavailableError):
                await self._publish_counts()

    async def _try_increment_once(self, key_id: str, amount: int, limit: int) -> bool:
        self.add_count(key_id, amount)
        local_count, is_allowed = self._counts[key_id], False
        try:
            await self._publish_counts()
            entries = await self._store.get_prefix(CONCURRENCY_PREFIX)
            remote_count = sum(
                msgspec.json.decode(entry.value, type=_StoredCounts).counts.get(key_id, 0)
                for store_key, entry in entries.items()
                if store_key != self._store_key
            )
            is_allowed = local_count + remote_count <= limit
        finally:
            if not is_allowed:
                self.add_count(key_id, -amount)
        return is_allowed

    async def _publish_counts(self) -> None:
        async with self._lock:
            counts = {
                key_id: count
                for key_id, count in self._counts.items()
                if count > 0 and self._is_limited(key_id)
            }
            if not counts and self._published_counts == {}:
                return
            if not (self._lease_id and await self._store.renew_lease(self._lease_id)):
                self._lease_id = await self._store.grant_lease(LEASE_TTL_S)
                self._published_counts = None
            if counts != self._published_counts:
                self._published_counts = None
                value = msgspec.json.encode(_StoredCounts(counts=counts))
                await self._store.commit({self._store_key: value}, lease_id=self._lease_id)
                self._published_counts = counts
