"""A document that each gateway publishes under a lease, and that the others read."""

from __future__ import annotations

import asyncio
from collections.abc import Callable
from functools import cached_property
from typing import Generic, TypeVar

import msgspec

from layerpool.environment import get_random
from layerpool.store.interface import Store

LEASE_TTL_S = 10

Document = TypeVar("Document", bound=msgspec.Struct)


class SharedDocument(Generic[Document]):
    """Of two gateways that each publish and then read, at least one sees the other's document."""

    def __init__(
        self, store: Store, prefix: str, empty: Document, create_document: Callable[[], Document]
    ) -> None:
        self._store = store
        self._prefix = prefix
        self._empty = empty
        self._create_document = create_document
        self._published: Document | None = empty  # None after a failed write
        self._lease_id = 0
        self._lock = asyncio.Lock()

    @cached_property
    def _store_key(self) -> str:
        return self._prefix + get_random().randbytes(8).hex()

    async def publish_document(self) -> None:
        """Renew the lease, and write the document if it has changed. An empty one may expire."""
        async with self._lock:
            document = self._create_document()
            if document == self._published == self._empty:
                return
            if not (self._lease_id and await self._store.renew_lease(self._lease_id)):
                self._published = None
                self._lease_id = await self._store.grant_lease(LEASE_TTL_S)
            if document != self._published:
                self._published = None
                value = msgspec.json.encode(document)
                await self._store.commit({self._store_key: value}, lease_id=self._lease_id)
                self._published = document

    async def read_other_documents(self) -> dict[str, Document]:
        """Return the other gateways' documents, by store key."""
        return {
            store_key: msgspec.json.decode(entry.value, type=type(self._empty))
            for store_key, entry in (await self._store.get_prefix(self._prefix)).items()
            if store_key != self._store_key
        }
