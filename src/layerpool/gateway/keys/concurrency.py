"""Enforces `max_concurrent_requests` over all gateways of a pool (journal/api-keys.md).

Each gateway publishes its requests under a lease. An admission first publishes the set that
includes it, and then reads the other gateways' sets. Of two concurrent admissions at least one
therefore sees the other, and the limit is never exceeded. A request that several gateways list
counts once, so a resume does not wait for the lease of a gateway that has failed.
"""

from __future__ import annotations

import asyncio
import contextlib
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from zlib import crc32

import msgspec

from layerpool.environment import get_random
from layerpool.gateway.keys.shared_document import SharedDocument
from layerpool.store.interface import Store, StoreUnavailableError

CONCURRENCY_PREFIX = "concurrency/"
RENEWAL_INTERVAL_S = 2.0
# Exceeds the time in which another gateway publishes a request's end, and separates two admissions
# that have refused each other.
RETRY_DELAY_RANGE_S = (0.1, 0.3)
RESUME_RETRY_DELAY_RANGE_S = (0.3, 0.7)
RESUME_STORE_TIMEOUT_S = 2.0


class _StoredRequests(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = 1
    request_hashes: dict[str, list[int]] = {}  # by key id
    waiting_key_ids: list[str] = []  # keys with a resume that waits for a slot


def _hash_request_id(request_id: str) -> int:
    """A hash takes a quarter of an id's bytes in the value that each admission writes."""
    return crc32(request_id.encode())


class ConcurrencyCounter:
    """Uses the store only while a key for which `get_limit` is not None has requests here."""

    def __init__(self, store: Store, get_limit: Callable[[str], int | None]) -> None:
        self._get_limit = get_limit
        self._document = SharedDocument(
            store, CONCURRENCY_PREFIX, _StoredRequests(), self._create_document
        )
        # By key id and request hash: a reservation and a computation each hold one reference.
        self._reference_counts: defaultdict[str, Counter[int]] = defaultdict(Counter)
        self._waiting_counts: Counter[str] = Counter()  # of resumes, by key id
        self._resume_locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._has_changed = asyncio.Event()

    def is_limited(self, key_id: str) -> bool:
        return self._get_limit(key_id) is not None

    def add_requests(self, key_id: str, request_ids: Sequence[str]) -> None:
        """Count the requests without a check of the limit."""
        self._reference_counts[key_id].update(map(_hash_request_id, request_ids))
        self._schedule_publication(key_id)

    def remove_requests(self, key_id: str, request_ids: Sequence[str]) -> None:
        counts = self._reference_counts[key_id]
        for request_hash in map(_hash_request_id, request_ids):
            counts[request_hash] -= 1
            if not counts[request_hash]:
                del counts[request_hash]
        self._schedule_publication(key_id)

    async def try_add_new_requests(self, key_id: str, request_ids: Sequence[str]) -> bool:
        """Count the requests, unless they exceed the key's limit or one of its resumes waits."""
        if self._waiting_counts[key_id] or not self._has_local_slots(key_id, len(request_ids)):
            return False
        if await self._try_add_requests(key_id, request_ids, is_new=True):
            return True
        await asyncio.sleep(get_random().uniform(*RETRY_DELAY_RANGE_S))
        return await self._try_add_requests(key_id, request_ids, is_new=True)

    async def add_resumed_request(self, key_id: str, request_id: str) -> None:
        """Wait until the key is below its limit, and count the request."""
        if await self._try_add_resumed_request(key_id, request_id):
            return
        self._waiting_counts[key_id] += 1
        self._schedule_publication(key_id)
        try:
            async with self._resume_locks[key_id]:  # one resume of each key polls the store
                while not await self._try_add_resumed_request(key_id, request_id):
                    await asyncio.sleep(get_random().uniform(*RESUME_RETRY_DELAY_RANGE_S))
        finally:
            self._waiting_counts[key_id] -= 1
            self._has_changed.set()

    async def publish_forever(self) -> None:
        while True:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(RENEWAL_INTERVAL_S):
                    await self._has_changed.wait()
            self._has_changed.clear()
            with contextlib.suppress(StoreUnavailableError):
                await self._document.publish_document()

    def _schedule_publication(self, key_id: str) -> None:
        if self.is_limited(key_id):
            self._has_changed.set()

    def _has_local_slots(self, key_id: str, slot_count: int) -> bool:
        limit = self._get_limit(key_id)
        return limit is None or len(self._reference_counts[key_id]) + slot_count <= limit

    async def _try_add_resumed_request(self, key_id: str, request_id: str) -> bool:
        """An admitted request continues without the store; only this gateway's count applies."""
        with contextlib.suppress(StoreUnavailableError, TimeoutError):
            async with asyncio.timeout(RESUME_STORE_TIMEOUT_S):
                return await self._try_add_requests(key_id, [request_id], is_new=False)
        if has_slot := self._has_local_slots(key_id, 1):
            self.add_requests(key_id, [request_id])
        return has_slot

    async def _try_add_requests(
        self, key_id: str, request_ids: Sequence[str], is_new: bool
    ) -> bool:
        if not self._has_local_slots(key_id, len(request_ids)):
            return False
        self.add_requests(key_id, request_ids)
        if (limit := self._get_limit(key_id)) is None:
            return True
        hashes, is_allowed = set(self._reference_counts[key_id]), False
        try:
            await self._document.publish_document()
            others = (await self._document.read_other_documents()).values()
            hashes.update(*(other.request_hashes.get(key_id, ()) for other in others))
            must_yield = is_new and any(key_id in other.waiting_key_ids for other in others)
            is_allowed = len(hashes) <= limit and not must_yield
        finally:
            if not is_allowed:
                self.remove_requests(key_id, request_ids)
        return is_allowed

    def _create_document(self) -> _StoredRequests:
        return _StoredRequests(
            request_hashes={
                key_id: list(counts)
                for key_id, counts in self._reference_counts.items()
                if counts and self.is_limited(key_id)
            },
            waiting_key_ids=list(+self._waiting_counts),
        )
