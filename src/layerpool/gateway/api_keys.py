"""API keys and their usage. The store holds digests only; every gateway caches all of them."""

from __future__ import annotations

import asyncio
import contextlib
import hashlib
import secrets
from collections import Counter, defaultdict
from typing import Any

import msgspec

from layerpool.environment import get_time_s, get_unix_time_s
from layerpool.gateway.http import ApiError
from layerpool.store.interface import Entry, Store, StoreUnavailableError

KEY_PREFIX = "keys/"
USAGE_PREFIX = "usage/"
REFRESH_INTERVAL_S = 2.0
MIN_REFRESH_INTERVAL_S = 0.1  # bounds the store reads that unknown keys cause
USAGE_INTERVAL_S = 10.0
USAGE_BATCH_SIZE = 64  # each key takes two of a commit's 128 operations
USAGE_COUNTERS = ("request_count", "prompt_token_count", "completion_token_count")


class ApiKey(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = 1
    id: str
    name: str
    digest: str
    is_admin: bool
    is_revoked: bool = False
    created_unix_s: int  # for display only


class _StoredUsage(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = 1
    counters: dict[str, int]


def _compute_digest(secret: str) -> str:
    # A key has 192 random bits, so a slow password hash would add nothing.
    return hashlib.sha256(secret.encode(errors="replace")).hexdigest()


def get_key_id(secret: str) -> str:
    return f"key-{_compute_digest(secret)[:12]}"


def _decode_usage(entry: Entry | None) -> Counter[str]:
    return Counter(msgspec.json.decode(entry.value, type=_StoredUsage).counters if entry else {})


class ApiKeys:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._keys: dict[str, ApiKey] = {}
        self._refresh_lock = asyncio.Lock()
        self._next_refresh: asyncio.Task[bool] | None = None
        self._last_refresh_s = -MIN_REFRESH_INTERVAL_S
        self._unsaved_usage: defaultdict[str, Counter[str]] = defaultdict(Counter)
        self._usage_lock = asyncio.Lock()

    async def create_key(self, name: str, is_admin: bool = False) -> str:
        """Return the new key. It cannot be recovered later."""
        secret = f"sk-lp-{secrets.token_hex(24)}"
        key = ApiKey(
            id=get_key_id(secret),
            name=name,
            digest=_compute_digest(secret),
            is_admin=is_admin,
            created_unix_s=int(get_unix_time_s()),
        )
        await self._store.commit({KEY_PREFIX + key.id: msgspec.json.encode(key)})
        return secret

    async def revoke_key(self, key_id: str) -> None:
        while True:
            keys, revisions = await self._read_keys()
            if key_id not in keys:
                raise ApiError(404, "key_not_found", f"no API key has the id {key_id!r}")
            expected_revisions = {}
            if keys[key_id].is_admin:
                others = [
                    key.id
                    for key in keys.values()
                    if key.is_admin and not key.is_revoked and key.id != key_id
                ]
                if not others:
                    message = f"{key_id} is the last admin key; create another one first"
                    raise ApiError(400, "last_admin_key", message)
                expected_revisions = {KEY_PREFIX + others[0]: revisions[others[0]]}
            revoked = msgspec.structs.replace(keys[key_id], is_revoked=True)
            puts = {KEY_PREFIX + key_id: msgspec.json.encode(revoked)}
            if await self._store.commit(puts, expected_revisions=expected_revisions):
                self._keys[key_id] = revoked
                await self._refresh_keys()
                return

    async def list_keys(self) -> list[dict[str, Any]]:
        """Return every key with its usage, oldest first, without digests."""
        keys, _ = await self._read_keys()
        async with self._usage_lock:
            entries = await self._store.get_prefix(USAGE_PREFIX)
        rows = []
        for key in sorted(keys.values(), key=lambda key: (key.created_unix_s, key.name)):
            usage = _decode_usage(entries.get(USAGE_PREFIX + key.id))
            usage.update(self._unsaved_usage.get(key.id, {}))
            row = msgspec.structs.asdict(key) | {name: usage[name] for name in USAGE_COUNTERS}
            del row["digest"], row["format_version"]
            rows.append(row)
        return rows

    async def authenticate(self, secret: str) -> ApiKey | None:
        """Return None for an unknown or revoked key. A cached key needs no store access."""
        key_id = get_key_id(secret)
        if key_id not in self._keys and not await self._refresh_keys():
            raise StoreUnavailableError("the API key cannot be verified: the store is unavailable")
        key = self._keys.get(key_id)
        if key is None or key.is_revoked:
            return None
        return key if secrets.compare_digest(key.digest, _compute_digest(secret)) else None

    def is_revoked(self, key_id: str) -> bool:
        key = self._keys.get(key_id)
        return key is not None and key.is_revoked

    def add_usage(self, key_id: str, counter: str, amount: int) -> None:
        self._unsaved_usage[key_id][counter] += amount

    async def refresh_forever(self) -> None:
        while True:
            await self._refresh_keys()
            await asyncio.sleep(REFRESH_INTERVAL_S)

    async def save_usage_forever(self) -> None:
        while True:
            await asyncio.sleep(USAGE_INTERVAL_S)
            await self.save_usage()

    async def save_usage(self) -> None:
        """Add the local counts to the stored totals, unless the store is unavailable."""
        async with self._usage_lock:
            with contextlib.suppress(StoreUnavailableError):
                remaining_ids = list(self._unsaved_usage)
                while remaining_ids:
                    if await self._save_usage_batch(remaining_ids[:USAGE_BATCH_SIZE]):
                        del remaining_ids[:USAGE_BATCH_SIZE]

    async def _save_usage_batch(self, key_ids: list[str]) -> bool:
        entries = await self._store.get_prefix(USAGE_PREFIX)
        increments = {key_id: self._unsaved_usage[key_id].copy() for key_id in key_ids}
        puts, expected_revisions = {}, {}
        for key_id, increment in increments.items():
            entry = entries.get(USAGE_PREFIX + key_id)
            total = _StoredUsage(counters=dict(_decode_usage(entry) + increment))
            puts[USAGE_PREFIX + key_id] = msgspec.json.encode(total)
            expected_revisions[USAGE_PREFIX + key_id] = entry.revision if entry else 0
        if not await self._store.commit(puts, expected_revisions=expected_revisions):
            return False
        for key_id, increment in increments.items():
            self._unsaved_usage[key_id] -= increment
            if not self._unsaved_usage[key_id]:
                del self._unsaved_usage[key_id]
        return True

    async def _read_keys(self) -> tuple[dict[str, ApiKey], dict[str, int]]:
        keys, revisions = {}, {}
        for entry in (await self._store.get_prefix(KEY_PREFIX)).values():
            key = msgspec.json.decode(entry.value, type=ApiKey)
            keys[key.id], revisions[key.id] = key, entry.revision
        return keys, revisions

    async def _refresh_keys(self) -> bool:
        """Wait for a read that starts after this call. Concurrent callers share one read."""
        if self._next_refresh is None:
            self._next_refresh = asyncio.create_task(self._run_refresh())
        return await asyncio.shield(self._next_refresh)

    async def _run_refresh(self) -> bool:
        async with self._refresh_lock:
            await asyncio.sleep(self._last_refresh_s + MIN_REFRESH_INTERVAL_S - get_time_s())
            self._next_refresh = None
            self._last_refresh_s = get_time_s()
            try:
                self._keys, _ = await self._read_keys()
            except StoreUnavailableError:
                return False
            return True
