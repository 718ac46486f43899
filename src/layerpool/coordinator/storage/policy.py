"""Which tokens and nodes the pool accepts: one document in the store, cached on each disk."""

from __future__ import annotations

import asyncio
import logging
import secrets
import time
from collections.abc import Callable
from pathlib import Path
from typing import ClassVar

import msgspec

from layerpool.coordinator.state import RESTORE_REMEDY, read_coordinator_file
from layerpool.desktop.disk import describe_disk_error
from layerpool.environment import get_boot_time_s
from layerpool.errors import LayerpoolError
from layerpool.protocol.messages import RevokedCertificates
from layerpool.security.authority import get_token_id
from layerpool.security.files import Document, decode_document, write_document
from layerpool.security.interface import PeerIdentity, Role
from layerpool.settings import Address
from layerpool.store.interface import Entry, Store
from layerpool.store.watch import MAX_AUTHORITY_AGE_S, Watch
from layerpool.transport.tasks import run_concurrently

POLICY_KEY = "security/policy"
SAVE_RETRY_INTERVAL_S = 1.0
SAVE_TIMEOUT_S = 1.0
INITIAL_TOKEN_LABEL = "initial"
DAY_S = 86400

logger = logging.getLogger(__name__)


class TokenRecord(msgspec.Struct):
    token_id: str
    role: Role
    label: str
    created_at_s: int  # Unix time, for display only
    is_revoked: bool = False
    expires_at_s: int | None = None  # Unix time; for a token that states no expiry itself


class ModelIdentity(msgspec.Struct, frozen=True):
    name: str
    digest: str
    tokenizer_digest: str = ""  # includes the chat template; empty if unknown
    revision: str = ""  # of its Hugging Face repository
    max_context_tokens: int = 0  # 0 if unknown
    original_tokenizer_digest: str = ""  # of a starting coordinator, which can switch to it
    config_json: str = ""  # `ModelManifest.config`, which holds a synthetic model's costs

    def is_same_model(self, other: ModelIdentity) -> bool:
        """Return whether `other` has the same weights and tokenizer.

        `self` is the stored identity, whose tokenizer may be unknown.
        """
        return self.digest == other.digest and self.tokenizer_digest in ("", other.tokenizer_digest)


class PoolPolicy(Document):
    max_format_version: ClassVar[int] = 2  # the store's migration sets it

    model_name: str
    model_digest: str
    tokens: list[TokenRecord]  # append-only
    # Name -> len(tokens) at the revocation. Only a later token can enroll that name again.
    revoked_nodes: dict[str, int] = msgspec.field(default_factory=dict)
    coordinators: dict[str, Address] = msgspec.field(default_factory=dict)
    tokenizer_digest: str = ""
    model_revision: str = ""
    model_source: str = ""  # the argument of the latest `layerpool change-model`
    previous_models: list[ModelIdentity] = msgspec.field(default_factory=list)
    has_stale_plans: bool = False  # the stored plans are those of a previous model
    # By coordinator: its names and public addresses, which the HTTPS authority permits.
    https_hosts: dict[str, list[str]] = msgspec.field(default_factory=dict)
    # Set by `layerpool change-model`. Until then, each --model gives the name and the context.
    model_context_tokens: int = 0
    model_config_json: str = ""

    @property
    def model(self) -> ModelIdentity:
        return ModelIdentity(
            self.model_name, self.model_digest, self.tokenizer_digest, self.model_revision
        )

    def set_model(self, model: ModelIdentity) -> None:
        self.model_name, self.model_digest = model.name, model.digest
        self.tokenizer_digest, self.model_revision = model.tokenizer_digest, model.revision

    def change_model(self, model: ModelIdentity, source: str) -> None:
        if not self.model.is_same_model(model):
            self.previous_models = [*dict.fromkeys([*self.previous_models, self.model])]
            self.has_stale_plans = True
        self.set_model(model)
        self.model_source, self.model_context_tokens = source, model.max_context_tokens
        self.model_config_json = model.config_json

    def can_serve(self, model: ModelIdentity) -> bool:
        return self.model.is_same_model(model) and not self.has_stale_plans

    def is_known_model(self, model: ModelIdentity) -> bool:
        """Return whether `model` is the current model or a previous one.

        A service that still names a previous model starts, and then loads the current one.
        """
        return any(known.is_same_model(model) for known in (self.model, *self.previous_models))

    def check_model(self, model: ModelIdentity) -> None:
        original = msgspec.structs.replace(model, tokenizer_digest=model.original_tokenizer_digest)
        if self.is_known_model(model) or self.is_known_model(original):
            return
        difference = "another tokenizer or chat template"
        if model.digest != self.model_digest:
            difference = f"digest {model.digest[:16]}"
        revision = f" at revision {self.model_revision} (NAME@REVISION)" * bool(self.model_revision)
        raise LayerpoolError(
            f"--model has {difference}, but the pool serves {self.model_name}{revision} with "
            f"digest {self.model_digest[:16]}; pass that model, or switch the pool to this one "
            "with `layerpool change-model MODEL`"
        )

    def find_token(self, token_id: str) -> TokenRecord | None:
        return next((token for token in self.tokens if token.token_id == token_id), None)

    def find_valid_token(self, role: Role) -> TokenRecord | None:
        """Prefer a token with which each coordinator, also a once revoked one, can rejoin.

        A recovery can wait for that rejoin, and no token can be created without a quorum.
        """
        names = self.coordinators if role == "coordinator" else ()
        first_index = max((self.revoked_nodes.get(name, 0) for name in names), default=0)
        tokens = self.tokens[first_index:] + self.tokens[:first_index]
        return next(
            (token for token in tokens if token.role == role and not token.is_revoked), None
        )

    def get_revoked_certificates(self) -> RevokedCertificates:
        token_ids = tuple(token.token_id for token in self.tokens)
        return RevokedCertificates(token_ids, dict(self.revoked_nodes))

    def is_revoked(self, identity: PeerIdentity) -> bool:
        return self.get_revoked_certificates().is_revoked(identity.name, get_token_id(identity))

    def check_not_revoked(self, identity: PeerIdentity) -> None:
        if self.is_revoked(identity):
            raise LayerpoolError(f"the certificate of node {identity.name} is revoked")


def create_token_record(role: Role, label: str, validity_s: int | None = None) -> TokenRecord:
    now_s = int(time.time())
    expires_at_s = None if validity_s is None else now_s + validity_s
    return TokenRecord(secrets.token_hex(4), role, label, now_s, expires_at_s=expires_at_s)


def create_initial_tokens() -> list[TokenRecord]:
    records = [create_token_record(role, INITIAL_TOKEN_LABEL) for role in ("worker", "coordinator")]
    for record in records:
        record.expires_at_s = get_rolling_expiry_s()
    return records


def get_rolling_expiry_s() -> int:
    """Return the end of tomorrow in UTC, which all coordinators compute without the store."""
    return (int(time.time()) // DAY_S + 2) * DAY_S


def format_expiry(expiry_s: int) -> str:
    return time.strftime("%Y-%m-%d %H:%M UTC", time.gmtime(expiry_s))


class PolicyCache:
    """The copy on disk keeps revocations in force while the store has no quorum."""

    def __init__(self, path: Path) -> None:
        self._path = path
        remedy = "it is a copy from the store, so delete it and restart"
        self._saved_policy = self.current = read_coordinator_file(path, PoolPolicy, remedy)
        self._revision = 0
        self._save_task: asyncio.Task[None] | None = None
        self._save_deadline_s = 0.0
        self._has_save_failed = False
        self._watch: Watch | None = None

    @property
    def is_current(self) -> bool:
        """Whether `current` has each change that is older than `MAX_AUTHORITY_AGE_S`."""
        return bool(
            self._watch and get_boot_time_s() - self._watch.handled_s <= MAX_AUTHORITY_AGE_S
        )

    def get_revoked_certificates(self) -> RevokedCertificates:
        return self.current.get_revoked_certificates() if self.current else RevokedCertificates()

    def is_revoked(self, identity: PeerIdentity) -> bool:
        return self.current is not None and self.current.is_revoked(identity)

    async def refresh_policy(self, store: Store) -> PoolPolicy:
        return (await self._read_policy(store))[0]

    async def refresh_forever(self, store: Store) -> None:
        async def repeat_failed_saves() -> None:
            while True:
                await asyncio.sleep(SAVE_RETRY_INTERVAL_S)
                await self._save_policy()

        watch = self._watch = store.watch_prefix(POLICY_KEY)
        await run_concurrently(
            watch.follow_changes(lambda: self.refresh_policy(store)), repeat_failed_saves()
        )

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
        previous_revision = self._revision
        entry = await store.get(POLICY_KEY)
        if entry is None:
            raise LayerpoolError(f"the store has lost its key {POLICY_KEY}; {RESTORE_REMEDY}")
        policy = decode_document(entry.value, PoolPolicy, POLICY_KEY)
        if self._revision == previous_revision:  # no concurrent call has seen a later policy
            self._revision = entry.revision  # which is lower if the store has lost writes
        await self._cache_policy(policy, entry.revision)
        return policy, entry

    async def _cache_policy(self, policy: PoolPolicy, revision: int) -> None:
        if revision < self._revision:
            return
        self.current, self._revision = policy, revision
        await self._save_policy()

    async def _save_policy(self) -> None:
        """Wait until `SAVE_TIMEOUT_S` after a write's start, so a hanging disk stops no reader."""
        if self._save_task is None or self._save_task.done():
            if self.current == self._saved_policy:
                return
            self._save_task = asyncio.create_task(self._write_until_current())
            self._save_deadline_s = time.monotonic() + SAVE_TIMEOUT_S
        await asyncio.wait([self._save_task], timeout=self._save_deadline_s - time.monotonic())

    async def _write_until_current(self) -> None:
        while (policy := self.current) is not None and policy != self._saved_policy:
            try:
                await asyncio.to_thread(write_document, self._path, policy)
            except OSError as error:
                if not self._has_save_failed:
                    logger.warning("cannot write %s", describe_disk_error(error, self._path))
                self._has_save_failed = True
                return
            self._saved_policy, self._has_save_failed = policy, False
