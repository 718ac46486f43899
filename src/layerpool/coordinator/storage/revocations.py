"""Revocations only accumulate, so any copy of the store can take over those of any other.

Each generation carries them to the workers (journal/witnessed-revocations.md).
"""

from __future__ import annotations

import logging
from collections.abc import Iterable
from itertools import takewhile
from typing import NamedTuple, TypeVar

import msgspec

from layerpool.coordinator.storage.policy import (
    PolicyCache,
    PoolPolicy,
    create_token_record,
)
from layerpool.gateway.keys.api_keys import KEY_PREFIX, ApiKey
from layerpool.store.damage import read_intact_entries
from layerpool.store.interface import Store

MAX_KEY_COUNT = 1024  # 19 kB in each generation
LOST_TOKEN_LABEL = "lost in a restore"

T = TypeVar("T")

logger = logging.getLogger(__name__)


class Revocations(NamedTuple):
    token_ids: tuple[str, ...] = ()
    nodes: tuple[tuple[str, str], ...] = ()  # each name, with the newest token at its revocation
    key_ids: tuple[str, ...] = ()  # the latest `MAX_KEY_COUNT`, oldest first
    all_token_ids: tuple[str, ...] = ()  # also the valid ones, in order of creation

    def includes_all(self, other: Revocations) -> bool:
        return self == other or (
            {*other.token_ids} <= {*self.token_ids}
            and {*other.nodes} <= {*self.nodes}
            and {*other.key_ids} <= {*self.key_ids}
        )

    def merge_later(self, later: Revocations) -> Revocations:
        return Revocations(
            _join_unique(self.token_ids, later.token_ids),
            _join_unique(self.nodes, later.nodes),
            _join_unique(self.key_ids, later.key_ids)[-MAX_KEY_COUNT:],
            later.all_token_ids,
        )


def _join_unique(earlier: Iterable[T], later: tuple[T, ...]) -> tuple[T, ...]:
    later_items = set(later)
    return (*(item for item in earlier if item not in later_items), *later)


async def read_revocations(store: Store, policies: PolicyCache) -> Revocations:
    policy = await policies.refresh_policy(store)
    token_ids = tuple(token.token_id for token in policy.tokens)
    return Revocations(
        tuple(token.token_id for token in policy.tokens if token.is_revoked),
        tuple((name, token_ids[count - 1]) for name, count in policy.revoked_nodes.items()),
        tuple(key.id for _, key in await _read_keys(store) if key.is_revoked),
        token_ids,
    )


async def apply_revocations(
    store: Store, policies: PolicyCache, witnessed: Revocations, applied: Revocations
) -> None:
    """Revoke in `store` what a node has `witnessed`. A repetition changes nothing."""
    nodes = [node for node in witnessed.nodes if node not in applied.nodes]
    await policies.update_policy(
        store, lambda policy: revoke_in_policy(policy, witnessed._replace(nodes=tuple(nodes)))
    )
    key_ids = set(witnessed.key_ids)
    while keys := [
        (revision, key)
        for revision, key in await _read_keys(store)
        if key.id in key_ids and not key.is_revoked
    ]:
        for revision, key in keys:
            value = msgspec.json.encode(msgspec.structs.replace(key, is_revoked=True))
            if await store.commit(
                {KEY_PREFIX + key.id: value}, (), {KEY_PREFIX + key.id: revision}
            ):
                logger.warning("revoked API key %r, as another copy of the store had", key.name)


def revoke_in_policy(policy: PoolPolicy, witnessed: Revocations) -> None:
    """Omit the policy's coordinators: a restored one may reuse the name of a revoked one."""
    for token in policy.tokens:
        token.is_revoked |= token.token_id in witnessed.token_ids
    nodes = [node for node in witnessed.nodes if node[0] not in policy.coordinators]
    if not nodes:
        return
    pairs = zip(policy.tokens, witnessed.all_token_ids, strict=False)
    common_count = len([*takewhile(lambda pair: pair[0].token_id == pair[1], pairs)])
    if common_count == len(policy.tokens):
        _append_lost_tokens(policy, witnessed.all_token_ids[common_count:])
    token_counts = {token.token_id: index + 1 for index, token in enumerate(policy.tokens)}
    for name, token_id in nodes:
        token_count = token_counts.get(token_id, common_count)
        policy.revoked_nodes[name] = max(policy.revoked_nodes.get(name, 0), token_count)


def _append_lost_tokens(policy: PoolPolicy, token_ids: tuple[str, ...]) -> None:
    """Keep the certificates of nodes that enrolled again after their revocation valid.

    A revocation of this policy that follows all of its tokens may follow the lost ones too.
    """
    for name, token_count in policy.revoked_nodes.items():
        if token_count == len(policy.tokens):
            policy.revoked_nodes[name] += len(token_ids)
    for token_id in token_ids:
        record = create_token_record("worker", LOST_TOKEN_LABEL)
        policy.tokens.append(msgspec.structs.replace(record, token_id=token_id, is_revoked=True))


async def _read_keys(store: Store) -> list[tuple[int, ApiKey]]:
    """Return the intact keys with their revisions, in the order of their last changes."""
    entries, _ = await read_intact_entries(store, KEY_PREFIX)
    return [
        (entry.revision, msgspec.json.decode(entry.value, type=ApiKey))
        for entry in sorted(entries.values(), key=lambda entry: entry.revision)
    ]
