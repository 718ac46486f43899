"""A document that each gateway publishes under a lease, and that the others read."""

from __future__ import annotations

import math
from collections.abc import Callable
from functools import cached_property
from typing import Generic, TypeVar

import msgspec

from layerpool.environment import get_random, get_time_s
from layerpool.gateway.keys.shared_call import SharedCall
from layerpool.store.interface import Store

LEASE_TTL_S = 10
LEASE_MARGIN_S = 1.0  # exceeds the interval in which `is_lease_overdue` is polled
MIN_RENEWAL_INTERVAL_S = 1.0

Document = TypeVar("Document", bound=msgspec.Struct)


class SharedDocument(Generic[Document]):
    """Of two gateways that each publish and then read, at least one sees the other's document."""

    def __init__(
        self, store: Store, prefix: str, empty: Document, create_document: Callable[[], Document]
    ) -> None:
        self.expiry_count = 0  # of leases; the others did not see the document for some time
        self._store = store
        self._prefix = prefix
        self._empty = empty
        self._create_document = create_document
        self._published: Document | None = empty  # None after a failed write
        self._lease_id = 0
        self._renewed_s = -math.inf
        self._publication = SharedCall(self._write_document)

    @cached_property
    def store_key(self) -> str:
        return self._prefix + get_random().randbytes(8).hex()

    @property
    def is_empty(self) -> bool:
        return self._published == self._empty

    @property
    def is_lease_overdue(self) -> bool:
        """Whether the lease may have expired, although `expiry_count` does not show it yet."""
        return get_time_s() - self._renewed_s > LEASE_TTL_S - LEASE_MARGIN_S

    async def publish_document(self) -> None:
        """Renew the lease, and write the document if it has changed. An empty one may expire."""
        await self._publication.run_function()

    async def read_other_documents(self) -> dict[str, Document]:
        """Return the other gateways' documents, by store key."""
        return {
            store_key: msgspec.json.decode(entry.value, type=type(self._empty))
            for store_key, entry in (await self._store.get_prefix(self._prefix)).items()
            if store_key != self.store_key
        }

    async def _write_document(self) -> None:
        while not (self.is_empty and self._create_document() == self._empty):
            await self._renew_lease()
            if (document := self._create_document()) == self._published:
                return
            self._published = None
            puts = {self.store_key: msgspec.json.encode(document)}
            if await self._store.commit(puts, lease_id=self._lease_id):
                self._published = document
                return
            self._renewed_s = -math.inf  # the lease has ended

    async def _renew_lease(self) -> None:
        if (now_s := get_time_s()) - self._renewed_s < MIN_RENEWAL_INTERVAL_S:
            return
        if not (self._lease_id and await self._store.renew_lease(self._lease_id)):
            self.expiry_count += not self.is_empty
            self._published = None
            self._lease_id = await self._store.grant_lease(LEASE_TTL_S)
        self._renewed_s = now_s
