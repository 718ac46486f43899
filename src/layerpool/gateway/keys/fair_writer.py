"""Conditional commits to the usage and the reservations of keys, without starvation.

A commit from a slow link always conflicts with those of faster gateways. A writer that keeps
conflicting therefore stores a claim on its API keys, for which the other writers of those keys
wait. Correctness depends only on the commits' revisions, so any writer may delete an old claim.
"""

from __future__ import annotations

import asyncio
import math
from collections.abc import Iterable, Mapping

import msgspec

from layerpool.environment import get_time_s
from layerpool.store.interface import Entry, Store

CLAIM_KEY = "usage-claim/v1"
CLAIM_DELAY_S = 1.0  # from a writer's first conflict
CLAIM_TIMEOUT_S = 3.0
POLL_INTERVAL_S = 0.02


class FairWriter:
    """Serves one task, which calls `release_claim` when it has nothing more to write."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._first_conflict_s = math.inf
        self._own_revision: int | None = None
        # The claim as last seen. Each commit fails if it has changed.
        self._claim_revision = 0
        self._claimed_key_ids: set[str] = set()
        self._claim_expiry_s = math.inf

    def may_write(self, key_id: str) -> bool:
        if self._has_own_claim:
            return key_id in self._claimed_key_ids
        return key_id not in self._claimed_key_ids or self._has_expired_claim

    async def wait_for_claim(self) -> None:
        """Call this while `may_write` is False for all pending writes."""
        await self.release_claim()
        await asyncio.sleep(POLL_INTERVAL_S)
        self._set_claim(await self._store.get(CLAIM_KEY))

    async def commit_values(
        self, key_ids: Iterable[str], puts: Mapping[str, bytes], revisions: Mapping[str, int]
    ) -> int | None:
        """Return the new revision, or None after a conflict."""
        deletes = [CLAIM_KEY] if self._has_own_claim or self._has_expired_claim else []
        revisions = {**revisions, CLAIM_KEY: self._claim_revision}
        if revision := await self._store.commit(puts, deletes, revisions):
            self._first_conflict_s = math.inf
            if deletes:
                self._set_claim(None)
            return revision
        self._first_conflict_s = min(self._first_conflict_s, get_time_s())
        self._set_claim(await self._store.get(CLAIM_KEY))
        is_starving = get_time_s() - self._first_conflict_s > CLAIM_DELAY_S
        if is_starving and (not self._claim_revision or self._has_expired_claim):
            value, revisions = msgspec.json.encode(set(key_ids)), {CLAIM_KEY: self._claim_revision}
            self._own_revision = await self._store.commit({CLAIM_KEY: value}, [], revisions)
            if self._own_revision:
                self._set_claim(Entry(value, self._own_revision))
        return None

    async def release_claim(self) -> None:
        if self._has_own_claim:
            await self._store.commit({}, [CLAIM_KEY], {CLAIM_KEY: self._claim_revision})
            self._set_claim(None)

    @property
    def _has_own_claim(self) -> bool:
        return self._claim_revision == self._own_revision

    @property
    def _has_expired_claim(self) -> bool:
        return get_time_s() > self._claim_expiry_s

    def _set_claim(self, entry: Entry | None) -> None:
        if entry is None:
            self._claim_revision, self._claimed_key_ids, self._claim_expiry_s = 0, set(), math.inf
        elif entry.revision != self._claim_revision:
            self._claim_revision = entry.revision
            self._claimed_key_ids = msgspec.json.decode(entry.value, type=set[str])
            self._claim_expiry_s = get_time_s() + CLAIM_TIMEOUT_S
