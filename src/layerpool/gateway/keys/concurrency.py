"""Enforces `max_concurrent_requests` over all gateways of a pool (journal/api-keys.md).

Each gateway publishes its requests under a lease. An admission first publishes the set that
includes it, and then reads the other gateways' sets. Of two concurrent admissions at least one
therefore sees the other, and the limit is never exceeded. A request that several gateways list
counts once, so a resume does not wait for the lease of a gateway that has failed.
"""

from __future__ import annotations

import asyncio
import contextlib
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import partial
from zlib import crc32

import msgspec

from layerpool.environment import get_random
from layerpool.gateway.keys.shared_call import SharedCall
from layerpool.gateway.keys.shared_document import SharedDocument
from layerpool.gateway.keys.usage_store import find_ended_requests
from layerpool.gateway.requests.request_store import RESPONSE_ID_PREFIX
from layerpool.store.interface import Store, StoreUnavailableError

CONCURRENCY_PREFIX = "concurrency/"
RENEWAL_INTERVAL_S = 2.0
# Exceeds the time in which another gateway publishes a request's end, and separates two admissions
# that have refused each other.
RETRY_DELAY_RANGE_S = (0.1, 0.3)
RESUME_RETRY_DELAY_RANGE_S = (0.3, 0.7)
RESUME_STORE_TIMEOUT_S = 2.0


class _StoredRequests(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = 2
    request_hashes: dict[str, list[int | str]] = {}  # by key id
    waiting_key_ids: list[str] = []  # keys with a resume that waits for a slot


def _hash_request_id(request_id: str) -> int | str:
    """A hash takes a quarter of an id's bytes in the value that each admission writes.

    A response keeps its id: it can end through a gateway other than those that list it.
    """
    return request_id if request_id.startswith(RESPONSE_ID_PREFIX) else crc32(request_id.encode())


class ConcurrencyCounter:
    """Uses the store only while a key for which `get_limit` is not None has requests here."""

    def __init__(self, store: Store, get_limit: Callable[[str], int | None]) -> None:
        self._store = store
        self._get_limit = get_limit
        self._document = SharedDocument(
            store, CONCURRENCY_PREFIX, _StoredRequests(), self._create_document
        )
        # By key id and request hash: a reservation and a computation each hold one reference.
        self._reference_counts: defaultdict[str, Counter[int | str]] = defaultdict(Counter)
        self._ended_ids: defaultdict[str, set[str]] = defaultdict(
            set
        )  # listed responses, by key id
        self._ended_reads: dict[str, SharedCall] = {}  # by key id
        self._checked_expiry_count = 0
        self._lowered_key_ids: set[str] = set()  # their running requests are not checked yet
        # By key id: each waiting resume's event, oldest first. The first one is set.
        self._resume_queues: defaultdict[str, list[asyncio.Event]] = defaultdict(list)
        self._remote_hashes: defaultdict[str, set[int | str]] = defaultdict(set)  # as last read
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
        if self._resume_queues[key_id]:
            return False
        if await self._try_add_requests(key_id, request_ids, is_new=True):
            return True
        if not self._has_local_slots(key_id, len(request_ids)):
            return False
        await asyncio.sleep(get_random().uniform(*RETRY_DELAY_RANGE_S))
        return await self._try_add_requests(key_id, request_ids, is_new=True)

    async def add_resumed_request(self, key_id: str, request_id: str) -> None:
        """Wait until the key is below its limit, and count the request.

        Only the key's oldest resume polls the store, and those that another gateway lists: they
        need no further slot.
        """
        if await self._try_add_resumed_request(key_id, request_id):
            return
        queue, is_first = self._resume_queues[key_id], asyncio.Event()
        queue.append(is_first)
        queue[0].set()
        self._schedule_publication(key_id)
        request_hash = _hash_request_id(request_id)
        try:
            while True:
                may_try = is_first.is_set() or request_hash in self._remote_hashes[key_id]
                if may_try and await self._try_add_resumed_request(key_id, request_id):
                    return
                delay_s = get_random().uniform(*RESUME_RETRY_DELAY_RANGE_S)
                if is_first.is_set():
                    await asyncio.sleep(delay_s)
                else:
                    with contextlib.suppress(TimeoutError):
                        async with asyncio.timeout(delay_s):
                            await is_first.wait()
        finally:
            queue.remove(is_first)
            if queue:
                queue[0].set()
            self._has_changed.set()

    async def find_excess_requests(self, list_request_ids: Callable[[str], list[str]]) -> list[str]:
        """Return the requests whose slots were taken while this gateway's lease had expired,
        and those above a lowered limit.

        `list_request_ids` returns the requests of a key that generate here, oldest first.
        """
        expiry_count, lowered_ids = self._document.expiry_count, self._lowered_key_ids.copy()
        has_expired = expiry_count != self._checked_expiry_count
        if not (has_expired or lowered_ids):
            return []
        await self._document.publish_document()
        others = (await self._document.read_other_documents()).values()
        self._checked_expiry_count = expiry_count
        self._lowered_key_ids -= lowered_ids
        excess_ids = []
        for key_id, counts in self._reference_counts.items():
            remote = {x for other in others for x in other.request_hashes.get(key_id, ())}
            needs_check = key_id in lowered_ids or (has_expired and remote)
            if counts and needs_check and (limit := self._get_limit(key_id)) is not None:
                # Gateways that run the same request must agree on whether it keeps its slot.
                remote_order = sorted(remote - self._ended_ids[key_id], key=str)
                remote_excess = set(remote_order[limit:])
                hashes = {x: _hash_request_id(x) for x in list_request_ids(key_id)}
                local_ids = [x for x in hashes if hashes[x] not in remote]
                excess_ids += local_ids[max(limit - len(remote_order), 0) :]
                excess_ids += [x for x in hashes if hashes[x] in remote_excess]
        return excess_ids

    async def publish_forever(self) -> None:
        while True:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(RENEWAL_INTERVAL_S):
                    await self._has_changed.wait()
            self._has_changed.clear()
            await self.publish_requests()

    async def publish_requests(self) -> None:
        with contextlib.suppress(StoreUnavailableError):
            await self._document.publish_document()

    def publish_new_limits(self, previous_limits: Mapping[str, int | None]) -> None:
        """Publish and check the requests that began under a higher limit, or without one."""
        for key_id, counts in self._reference_counts.items():
            self._schedule_publication(key_id)
            limit, previous_limit = self._get_limit(key_id), previous_limits.get(key_id)
            if counts and limit is not None and limit < (previous_limit or math.inf):
                self._lowered_key_ids.add(key_id)

    def _schedule_publication(self, key_id: str) -> None:
        if self.is_limited(key_id):
            self._has_changed.set()

    def _has_local_slots(self, key_id: str, slot_count: int) -> bool:
        limit = self._get_limit(key_id)
        if limit is None:
            return True
        hashes = self._reference_counts[key_id].keys() - self._ended_ids[key_id]
        return len(hashes) + slot_count <= limit

    async def _refresh_ended_ids(self, key_id: str, hashes: Iterable[int | str]) -> None:
        if any(isinstance(request_hash, str) for request_hash in hashes):
            if key_id not in self._ended_reads:
                self._ended_reads[key_id] = SharedCall(partial(self._read_ended_ids, key_id))
            await self._ended_reads[key_id].run_function()

    async def _read_ended_ids(self, key_id: str) -> None:
        hashes = set(self._reference_counts[key_id])
        for other in (await self._document.read_other_documents()).values():
            hashes.update(other.request_hashes.get(key_id, ()))
        response_ids = sorted(x for x in hashes if isinstance(x, str))
        self._ended_ids[key_id] = await find_ended_requests(self._store, response_ids)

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
            await self._refresh_ended_ids(key_id, self._reference_counts[key_id])
        if not self._has_local_slots(key_id, len(request_ids)):
            return False
        self.add_requests(key_id, request_ids)
        if (limit := self._get_limit(key_id)) is None:
            return True
        hashes, is_allowed = set(self._reference_counts[key_id]), False
        try:
            await self._document.publish_document()
            others = (await self._document.read_other_documents()).values()
            self._remote_hashes[key_id] = {
                x for other in others for x in other.request_hashes.get(key_id, ())
            }
            hashes |= self._remote_hashes[key_id]
            must_yield = is_new and any(key_id in other.waiting_key_ids for other in others)
            hashes -= self._ended_ids[key_id]
            if len(hashes) > limit:
                await self._refresh_ended_ids(key_id, hashes)
            is_allowed = len(hashes - self._ended_ids[key_id]) <= limit and not must_yield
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
            waiting_key_ids=[key_id for key_id, queue in self._resume_queues.items() if queue],
        )
