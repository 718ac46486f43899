"""Keeps simultaneous admissions on several gateways within the queue's limits.

The leaders' reports arrive too late for a burst. A gateway therefore publishes a claim, reads the
other gateways' counts, and admits what fits beside all of them. If claims compete for the last
slots, the gateway with the higher store key withdraws its own. Only counts that were published
after a request arrived can refuse it, so those of a failed gateway never do.
"""

from __future__ import annotations

import asyncio
import contextlib
from collections import Counter
from collections.abc import AsyncIterator, Callable, Iterable
from dataclasses import dataclass

import msgspec

from layerpool.environment import get_time_s
from layerpool.errors import PoolOverloadedError
from layerpool.gateway.keys.gateway_directory import GatewayDirectory
from layerpool.gateway.keys.shared_call import SharedCall
from layerpool.gateway.keys.shared_document import SharedDocument
from layerpool.store.interface import Store, StoreUnavailableError

QUEUE_PREFIX = "queue-slots/v1/"
PUBLICATION_INTERVAL_S = 0.2
RETRY_INTERVAL_S = 0.03
STALE_COUNTS_TIMEOUT_S = 3.0  # a gateway that has not published for this long has failed
CLAIM_TIMEOUT_S = 5.0


class _StoredCounts(msgspec.Struct, frozen=True):
    """By key id."""

    admitted_counts: dict[str, int] = {}
    claimed_counts: dict[str, int] = {}
    sequence_number: int = 0  # rises each `PUBLICATION_INTERVAL_S` while there are counts


@dataclass(eq=False)
class _Admission:
    key_id: str
    choice_count: int
    is_claimed: bool = False
    is_admitted: bool = False
    is_refused: bool = False
    first_read_s: float | None = None
    refusal: str = ""


def get_key_limit(queue_limit: int) -> int:
    return max(queue_limit // 2, 1)


def describe_excess(queue_limit: int, total_count: int, key_count: int) -> str | None:
    """Return the message of the 429, if the counts with the new request exceed a limit."""
    if total_count > queue_limit:
        return f"{queue_limit} requests are already waiting"
    if key_count > (key_limit := get_key_limit(queue_limit)):
        return f"{key_limit} requests of this API key are already waiting"
    return None


class QueueSlots:
    """Counts each request from its admission to its first token. One gateway needs no store."""

    def __init__(
        self,
        store: Store,
        gateways: GatewayDirectory,
        get_queue_limit: Callable[[], int | None],
        is_waiting: Callable[[str], bool],
    ) -> None:
        self._gateways = gateways
        self._get_queue_limit = get_queue_limit
        self._is_waiting = is_waiting
        self._sequence_number = 0
        self._document = SharedDocument(store, QUEUE_PREFIX, _StoredCounts(), self._count_requests)
        self._exchange = SharedCall(self._exchange_claims)
        self._admissions: dict[_Admission, None] = {}  # oldest first
        self._started_key_ids: dict[str, str] = {}  # by request id
        self._others: dict[str, _StoredCounts] = {}  # empty unless an admission is undecided
        self._last_changes: dict[str, tuple[_StoredCounts, float]] = {}  # with the time of the read

    @contextlib.asynccontextmanager
    async def reserve_slots(self, key_id: str, request_ids: list[str]) -> AsyncIterator[None]:
        """Raise `PoolOverloadedError`, or run the block, which starts the generations."""
        admission = _Admission(key_id, len(request_ids))
        admission.is_admitted = not self._gateways.other_day_indexes
        self._admissions[admission] = None
        try:
            await self._wait_for_slots(admission)
            yield
            self._started_key_ids.update(dict.fromkeys(request_ids, key_id))
        finally:
            del self._admissions[admission]

    async def publish_forever(self) -> None:
        while True:
            await asyncio.sleep(PUBLICATION_INTERVAL_S)
            self._sequence_number += 1
            await self.publish_counts()

    async def publish_counts(self) -> None:
        self._remove_started_requests()
        if self._gateways.other_day_indexes or not self._document.is_empty:
            with contextlib.suppress(StoreUnavailableError):
                await self._document.publish_document()

    async def _wait_for_slots(self, admission: _Admission) -> None:
        while not admission.is_admitted:
            await self._exchange.run_function()
            if not admission.is_admitted:
                waited_s = get_time_s() - (admission.first_read_s or get_time_s())
                if admission.is_refused or waited_s > CLAIM_TIMEOUT_S:
                    raise PoolOverloadedError(admission.refusal)
                await asyncio.sleep(RETRY_INTERVAL_S)

    async def _exchange_claims(self) -> None:
        pending = [admission for admission in self._admissions if not admission.is_admitted]
        preceding_keys = [name for name in self._others if name < self._document.store_key]
        claims = self._select_admissions(pending, preceding_keys)
        for admission in pending:
            admission.is_claimed = admission in claims
        await self._document.publish_document()
        await self._read_other_counts()
        for admission in self._select_admissions(claims, self._others):
            admission.is_admitted = True
        pending = [admission for admission in pending if not admission.is_admitted]
        counts, limit, now_s = self._sum_counts(()), self._get_queue_limit(), get_time_s()
        confirmed_s = min(
            (self._last_changes[name][1] for name, x in self._others.items() if x.admitted_counts),
            default=now_s,
        )
        for admission in pending:
            admission.first_read_s = admission.first_read_s or now_s
            is_full = not self._check_slots(admission, counts, limit)
            admission.is_refused = is_full and confirmed_s > admission.first_read_s
        if not pending:
            self._others = {}

    async def _read_other_counts(self) -> None:
        documents = await self._document.read_other_documents()
        now_s, previous = get_time_s(), self._last_changes
        self._last_changes = {
            name: previous[name] if name in previous and previous[name][0] == x else (x, now_s)
            for name, x in documents.items()
        }
        self._others = {
            name: document
            for name, (document, changed_s) in self._last_changes.items()
            if now_s - changed_s < STALE_COUNTS_TIMEOUT_S
        }

    def _select_admissions(
        self, admissions: Iterable[_Admission], claim_keys: Iterable[str]
    ) -> dict[_Admission, None]:
        """Return those that fit beside the claims of the documents with `claim_keys`."""
        counts, limit = self._sum_counts(claim_keys), self._get_queue_limit()
        selected: dict[_Admission, None] = {}
        for admission in admissions:
            if self._check_slots(admission, counts, limit):
                counts[admission.key_id] += admission.choice_count
                selected[admission] = None
        return selected

    @staticmethod
    def _check_slots(admission: _Admission, counts: Counter[str], limit: int | None) -> bool:
        count, key_count = admission.choice_count, counts[admission.key_id]
        if limit and (refusal := describe_excess(limit, counts.total() + count, key_count + count)):
            admission.refusal = refusal
            return False
        return True

    def _sum_counts(self, claim_keys: Iterable[str]) -> Counter[str]:
        counts = Counter(self._count_requests().admitted_counts)
        for other in self._others.values():
            counts.update(other.admitted_counts)
        for store_key in claim_keys:
            counts.update(self._others[store_key].claimed_counts)
        if (
            limit := self._get_queue_limit()
        ):  # after it has fallen, an excess displaces no other key
            counts &= Counter(dict.fromkeys(counts, get_key_limit(limit)))
        return counts

    def _remove_started_requests(self) -> None:
        key_ids = self._started_key_ids
        self._started_key_ids = {x: key_ids[x] for x in key_ids if self._is_waiting(x)}

    def _count_requests(self) -> _StoredCounts:
        self._remove_started_requests()
        admitted_counts, claimed_counts = Counter(self._started_key_ids.values()), Counter[str]()
        for admission in self._admissions:
            if admission.is_admitted or admission.is_claimed:
                counts = admitted_counts if admission.is_admitted else claimed_counts
                counts[admission.key_id] += admission.choice_count
        sequence_number = self._sequence_number if admitted_counts or claimed_counts else 0
        return _StoredCounts(dict(admitted_counts), dict(claimed_counts), sequence_number)
