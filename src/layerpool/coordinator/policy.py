"""Which tokens and nodes the pool accepts: one document in the store, cached on each disk."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import secrets
import time
from collections.abc import Callable
from pathlib import Path

import msgspec

from layerpool.errors import LayerpoolError
from layerpool.protocol.messages import RevokedCertificates
from layerpool.security.authority import get_token_id
from layerpool.security.files import Document, decode_document, read_document, write_document
from layerpool.security.interface import PeerIdentity, Role
from layerpool.settings import Address
from layerpool.store.interface import Entry, Store, StoreUnavailableError

POLICY_KEY = "security/policy"
REFRESH_INTERVAL_S = 1.0

logger = logging.getLogger(__name__)


class TokenRecord(msgspec.Struct):
    token_id: str
    role: Role
    label: str
    created_at_s: int  # Unix time, for display only
    is_revoked: bool = False


class PoolPolicy(Document):
    model_name: str
    model_digest: str
    tokens: list[TokenRecord]  # append-only
    # Name -> len(tokens) at the revocation. Only a later token can enroll that name again.
    revoked_nodes: dict[str, int] = msgspec.field(default_factory=dict)
    coordinators: dict[str, Address] = msgspec.field(default_factory=dict)

    def find_token(self, token_id: str) -> TokenRecord | None:
        return next((token for token in self.tokens if token.token_id == token_id), None)

    def find_valid_token(self, role: Role) -> TokenRecord | None:
        valid = (token for token in self.tokens if token.role == role and not token.is_revoked)
        return next(valid, None)

    def get_revoked_certificates(self) -> RevokedCertificates:
        token_ids = tuple(token.token_id for token in self.tokens)
        return RevokedCertificates(token_ids, dict(self.revoked_nodes))

    def is_revoked(self, identity: PeerIdentity) -> bool:
        return self.get_revoked_certificates().is_revoked(identity.name, get_token_id(identity))


def create_token_record(role: Role, label: str) -> TokenRecord:
    return TokenRecord(secrets.token_hex(4), role, label, int(time.time()))


class PolicyCache:
    """The copy on disk keeps revocations in force while the store has no quorum."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._saved_policy = self.current = read_document(path, PoolPolicy)
        self._revision = 0
        self._save_lock = asyncio.Lock()

    def get_revoked_certificates(self) -> RevokedCertificates:
        return self.current.get_revoked_certificates() if self.current else RevokedCertificates()

    def is_revoked(self, identity: PeerIdentity) -> bool:
        return self.current is not None and self.current.is_revoked(identity)

    async def refresh_policy(self, store: Store) -> PoolPolicy:
        return (await self._read_policy(store))[0]

    async def refresh_forever(self, store: Store) -> None:
        while True:
            await asyncio.sleep(REFRESH_INTERVAL_S)
            with contextlib.suppress(StoreUnavailableError):
                await self.refresh_policy(store)

    async def update_policy(self, store: Store, modify: Callable[[PoolPolicy], None]) -> PoolPolicy:
        """Apply `modify`, which may be called several times, by compare-and-swap."""
        while True:
            _, entry = await self._read_policy(store)
            policy = decode_document(entry.value, PoolPolicy, POLICY_KEY)  # a private copy
            modify(policy)
            value = msgspec.json.encode(policy)
            if value == entry.value:
                return policy
            revision = await store.commit({POLICY_KEY: value}, (), {POLICY_KEY: entry.revision})
            if revision is not None:
                await self._cache_policy(policy, revision)
                return policy

    async def _read_policy(self, store: Store) -> tuple[PoolPolicy, Entry]:
        entry = await store.get(POLICY_KEY)
        if entry is None:
            raise LayerpoolError(f"the store has no key {POLICY_KEY}; restore it from a backup")
        policy = decode_document(entry.value, PoolPolicy, POLICY_KEY)
        await self._cache_policy(policy, entry.revision)
        return policy, entry

    async def _cache_policy(self, policy: PoolPolicy, revision: int) -> None:
        if revision < self._revision:
            return
        self.current, self._revision = policy, revision
        async with self._save_lock:
            if policy is self.current and policy != self._saved_policy:
                try:
                    await asyncio.to_thread(write_document, self._path, policy)
                except OSError as error:
                    logger.warning("cannot write %s: %s", self._path, error)
                self._saved_policy = policy
