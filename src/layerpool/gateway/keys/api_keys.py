"""API keys and their limits. The store holds digests only; every gateway caches all of them.

The cache authenticates a key only for `MAX_AUTHORITY_AGE_S` after the store has confirmed it.
"""

from __future__ import annotations

import asyncio
import contextlib
import itertools
import math
import secrets
import unicodedata
from collections.abc import Iterable, Mapping, Sequence
from hashlib import sha256
from typing import Annotated, Any, Literal

import msgspec

from layerpool.environment import get_boot_time_s, get_time_s, get_unix_time_s
from layerpool.gateway.http import ApiError, convert_fields
from layerpool.gateway.keys.loop_share import LoopShares
from layerpool.ledger.accounts import KeyLimits
from layerpool.ledger.shared_call import SharedCall
from layerpool.security.key_digests import compute_key_digest, get_key_id
from layerpool.store.damage import read_intact_entries
from layerpool.store.interface import Commit, Store, StoreUnavailableError
from layerpool.store.validation import EMPTY_MAPPING
from layerpool.store.watch import MAX_AUTHORITY_AGE_S, Watch

KEY_PREFIX = "keys/"
NAME_CLAIM_PREFIX = "key-names/v1/"
MAX_LABEL_LENGTH = 128
MIN_REFRESH_INTERVAL_S = 0.1  # bounds the store reads that unknown keys cause
OUTAGE_REFRESH_TIMEOUT_S = 0.5  # of a lookup, after a refresh has failed
UNVERIFIABLE_KEY_MESSAGE = (
    "the API key cannot be verified: this coordinator does not reach the pool's store; use another "
    "coordinator, or start a majority of them, and check their network and their disks"
)

Label = Annotated[
    str, msgspec.Meta(max_length=MAX_LABEL_LENGTH, pattern=r"^[^\x00-\x1f\x7f-\x9f]+\Z")
]
Limit = Annotated[int, msgspec.Meta(ge=1, le=2**53)]


class KeySettings(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The fields of a key that an administrator may change."""

    name: Label
    priority: Literal["interactive", "batch"] = "interactive"
    cache_group: Label | None = None
    max_concurrent_requests: Limit | None = None
    max_tokens_per_day: Limit | None = None  # prompt and output tokens in a UTC day


class ApiKey(KeySettings, frozen=True, kw_only=True, forbid_unknown_fields=False):
    format_version: int = 1
    id: str
    digest: str
    is_admin: bool
    is_revoked: bool = False
    created_unix_s: int  # for display only

    @property
    def cache_scope(self) -> str:
        """Requests may share cached prefixes if and only if their scopes are equal."""
        return self.id if self.cache_group is None else f"group:{self.cache_group}"


def _normalize_name(name: str) -> str:
    return " ".join(unicodedata.normalize("NFKC", name).casefold().split())


def _list_names(keys: Iterable[ApiKey]) -> set[str]:
    return {_normalize_name(key.name) for key in keys if not key.is_revoked}


def _create_not_found_error(key_id: str) -> ApiError:
    return ApiError(404, "key_not_found", f"no API key has the id {key_id[:100]!r}")


def create_invalid_key_error() -> ApiError:
    return ApiError(401, "invalid_api_key", "the API key is unknown or revoked")


class ApiKeys:
    def __init__(self, store: Store) -> None:
        self.store = store
        self._keys: dict[str, ApiKey] = {}
        self._refresh = SharedCall(self._run_refresh)
        self._last_refresh_s = -MIN_REFRESH_INTERVAL_S
        self._watch: Watch | None = None
        self._read_s = self._failed_s = -math.inf  # the boot times of the last refreshes
        self.loop_shares = LoopShares()

    @property
    def is_current(self) -> bool:
        """Whether the cache has each change that is older than `MAX_AUTHORITY_AGE_S`."""
        return get_boot_time_s() - self._get_confirmed_s() <= MAX_AUTHORITY_AGE_S

    def _get_confirmed_s(self) -> float:
        return max(self._read_s, self._watch.handled_s) if self._watch else self._read_s

    def create_commit(self, author_id: str) -> Commit:
        """Return a `Store.commit` that applies only while the key `author_id` is valid.

        It raises a 401 otherwise.
        """
        store_key = KEY_PREFIX + author_id

        async def commit(
            puts: Mapping[str, bytes],
            deletes: Sequence[str] = (),
            expected_revisions: Mapping[str, int] = EMPTY_MAPPING,
        ) -> int | None:
            while True:
                entry = await self.store.get(store_key)
                if entry is None or msgspec.json.decode(entry.value, type=ApiKey).is_revoked:
                    raise create_invalid_key_error()
                conditions = {store_key: entry.revision, **expected_revisions}
                revision = await self.store.commit(puts, deletes, conditions)
                if revision or expected_revisions:  # a caller with conditions repeats by itself
                    return revision

        return commit

    async def create_key(
        self, name: str, is_admin: bool = False, *, commit: Commit | None = None, **settings: Any
    ) -> str:
        """Return the new key, which cannot be recovered later. `settings` are `KeySettings`.

        A name that is in use gets a number, so that a script can create its keys again.
        """
        secret = f"sk-lp-{secrets.token_hex(24)}"
        key = ApiKey(
            id=get_key_id(secret),
            name=name,
            digest=compute_key_digest(secret),
            is_admin=is_admin,
            created_unix_s=int(get_unix_time_s()),
            **settings,
        )
        while not await self._try_write_key(key, 0, True, commit):
            taken_names = _list_names((await self._read_keys())[0].values())
            stem = name[: MAX_LABEL_LENGTH - 10]
            names = itertools.chain([name], (f"{stem} ({number})" for number in itertools.count(2)))
            free_name = next(
                candidate for candidate in names if _normalize_name(candidate) not in taken_names
            )
            key = msgspec.structs.replace(key, name=free_name)
        self._keys[key.id] = key
        return secret

    async def update_key(
        self, key_id: str, changes: dict[str, Any], commit: Commit | None = None
    ) -> KeySettings:
        """Validate and apply `changes`, which holds any fields of `KeySettings`."""
        while True:
            keys, revisions = await self._read_keys()
            if key_id not in revisions:
                raise _create_not_found_error(key_id)
            key = keys.pop(key_id)
            fields = {name: getattr(key, name) for name in KeySettings.__struct_fields__}
            settings = convert_fields(fields | changes, KeySettings)
            is_renamed = _normalize_name(settings.name) != _normalize_name(key.name)
            if is_renamed and _normalize_name(settings.name) in _list_names(keys.values()):
                message = f"another key is named {settings.name!r}"
                raise ApiError(409, "key_name_taken", message, "name")
            updated = msgspec.structs.replace(key, **msgspec.structs.asdict(settings))
            if await self._try_write_key(updated, revisions[key_id], is_renamed, commit):
                await self._try_refresh_keys()
                return settings

    async def revoke_key(self, key_id: str, commit: Commit | None = None) -> None:
        while True:
            keys, revisions = await self._read_keys()
            if key_id not in revisions:
                raise _create_not_found_error(key_id)
            expected_revisions = {KEY_PREFIX + key_id: revisions[key_id]}
            if keys[key_id].is_admin:
                others = [
                    key.id
                    for key in keys.values()
                    if key.is_admin and not key.is_revoked and key.id != key_id
                ]
                if not others:
                    message = f"{key_id} is the last admin key; create another one first"
                    raise ApiError(400, "last_admin_key", message)
                expected_revisions[KEY_PREFIX + others[0]] = revisions[others[0]]
            revoked = msgspec.structs.replace(keys[key_id], is_revoked=True)
            puts = {KEY_PREFIX + key_id: msgspec.json.encode(revoked)}
            if await (commit or self.store.commit)(puts, (), expected_revisions):
                self._keys[key_id] = revoked
                await self._try_refresh_keys()
                return

    async def list_keys(self) -> list[dict[str, Any]]:
        """Return every key, oldest first, without digests."""
        keys, _ = await self._read_keys()
        rows = []
        for key in sorted(keys.values(), key=lambda key: (key.created_unix_s, key.name)):
            row = msgspec.structs.asdict(key)
            del row["digest"], row["format_version"]
            rows.append(row)
        return rows

    async def find_key(self, key_id: str) -> ApiKey | None:
        """Return a key, also a revoked one, or raise `StoreUnavailableError`.

        While `is_current`, a cached key needs no store access.
        """
        if key_id not in self._keys or not self.is_current:
            is_outage = self._failed_s > self._get_confirmed_s()
            try:
                async with asyncio.timeout(OUTAGE_REFRESH_TIMEOUT_S if is_outage else None):
                    await self.refresh_keys()
            except (StoreUnavailableError, TimeoutError):
                raise StoreUnavailableError(UNVERIFIABLE_KEY_MESSAGE) from None
        return self._keys.get(key_id)

    async def find_digest(self, key_id: str) -> str | None:
        """Return a key's digest, which never changes and so needs no current cache."""
        key = self._keys.get(key_id) or await self.find_key(key_id)
        return key.digest if key else None

    async def authenticate_key(self, secret: str) -> ApiKey | None:
        """Return None for an unknown or revoked key."""
        key = await self.find_key(get_key_id(secret))
        if key is None or key.is_revoked:
            return None
        return key if secrets.compare_digest(key.digest, compute_key_digest(secret)) else None

    def is_revoked(self, key_id: str) -> bool:
        key = self._keys.get(key_id)
        return key is not None and key.is_revoked

    def is_authorized(self, key_id: str) -> bool:
        """Return whether an authenticated key is known to be still valid."""
        return self.is_current and not self.is_revoked(key_id)

    def get_cache_scope(self, key_id: str) -> str | None:
        key = self._keys.get(key_id)
        return key.cache_scope if key else None

    def get_name(self, key_id: str) -> str:
        key = self._keys.get(key_id)
        return key.name if key else key_id

    def get_limits(self, key_id: str) -> KeyLimits:
        if (key := self._keys.get(key_id)) is None:
            return KeyLimits()
        return KeyLimits(key.max_concurrent_requests, key.max_tokens_per_day, key.is_revoked)

    async def refresh_keys(self) -> None:
        """Wait for a read that starts after this call. Concurrent callers share one read."""
        await self._refresh.run_function()

    async def synchronize_forever(self) -> None:
        self._watch = self.store.watch_prefix(KEY_PREFIX)
        await self._watch.follow_changes(self.refresh_keys)

    async def _try_write_key(
        self, key: ApiKey, revision: int, has_new_name: bool, commit: Commit | None
    ) -> bool:
        """Return False if the key has changed since `revision`, or a new name may be in use."""
        puts = {KEY_PREFIX + key.id: msgspec.json.encode(key)}
        expected_revisions = {KEY_PREFIX + key.id: revision}
        if has_new_name:  # gateways that give one name to two keys write the same claim
            name = _normalize_name(key.name)
            claim_key = NAME_CLAIM_PREFIX + sha256(name.encode()).hexdigest()[:2]
            claim = await self.store.get(claim_key)
            if name in _list_names((await self._read_keys())[0].values()):
                return False
            puts[claim_key], expected_revisions[claim_key] = b"1", claim.revision if claim else 0
        return bool(await (commit or self.store.commit)(puts, (), expected_revisions))

    async def _read_keys(self) -> tuple[dict[str, ApiKey], dict[str, int]]:
        """Return the keys, and the revisions of the intact ones. A damaged key is revoked."""
        entries, damaged_keys = await read_intact_entries(self.store, KEY_PREFIX)
        keys, revisions = {}, {}
        for entry in entries.values():
            key = msgspec.json.decode(entry.value, type=ApiKey)
            keys[key.id], revisions[key.id] = key, entry.revision
        for key_id in (store_key.removeprefix(KEY_PREFIX) for store_key in damaged_keys):
            keys[key_id] = ApiKey(
                name="(damaged)",
                id=key_id,
                digest="",
                is_admin=False,
                is_revoked=True,
                created_unix_s=0,
            )
        return keys, revisions

    async def _try_refresh_keys(self) -> None:
        with contextlib.suppress(StoreUnavailableError):
            await self.refresh_keys()

    async def _run_refresh(self) -> None:
        await asyncio.sleep(self._last_refresh_s + MIN_REFRESH_INTERVAL_S - get_time_s())
        self._last_refresh_s, start_s = get_time_s(), get_boot_time_s()
        try:
            self._keys, _ = await self._read_keys()
        except StoreUnavailableError:
            self._failed_s = start_s
            raise
        self._read_s = start_s
