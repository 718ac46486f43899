"""The narrow interface of the state store."""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from typing import TYPE_CHECKING, Literal, NamedTuple, Protocol

from layerpool.errors import LayerpoolError

if TYPE_CHECKING:
    from layerpool.store.watch import Watch

Page = dict[str, bytes | None]
"""A part of a copy of a store. It overrides the earlier pages, and None deletes a key."""


class StoreUnavailableError(LayerpoolError):
    """The store did not answer in time. A write may or may not have been applied."""


class DamagedValueError(StoreUnavailableError):
    """Each copy of a value fails its checksum. A retry fails too, until the key is written."""


SpaceUse = Literal[
    "file", "batch_line", "large_request", "request", "background_output", "stream_output"
]


class SpaceClaims(NamedTuple):
    key_bytes: int = 0  # that one API key has stored or reserved
    unwritten_bytes: int = 0  # that are reserved, so no measurement of the store includes them


NO_CLAIMS = SpaceClaims()


class Entry(NamedTuple):
    value: bytes
    revision: int  # of the last write to the key; positive


class Commit(Protocol):
    """`Store.commit`, or a function that adds conditions to it."""

    async def __call__(
        self,
        puts: Mapping[str, bytes],
        deletes: Sequence[str] = ...,
        expected_revisions: Mapping[str, int] = ...,
        /,
    ) -> int | None: ...


class Store(Protocol):
    """Linearizable key-value store. Every call returns or raises within a few seconds."""

    async def get(self, key: str) -> Entry | None: ...

    async def get_prefix(self, prefix: str, limit: int = 0) -> dict[str, Entry]:
        """Return entries in key order; `limit` 0 returns all."""

    async def list_revisions(self, prefix: str, limit: int = 0) -> dict[str, int]:
        """Return the revisions of `get_prefix`. This reads no value, so a damaged one is listed."""

    def watch_prefix(self, prefix: str) -> Watch:
        """Follow a prefix with little data. Each change costs a `get_prefix`."""

    async def commit(
        self,
        puts: Mapping[str, bytes] = ...,
        deletes: Sequence[str] = ...,
        expected_revisions: Mapping[str, int] = ...,
        lease_id: int = 0,
    ) -> int | None:
        """Apply `puts` and `deletes` atomically and durably, and return the new revision.

        Together they have at most `MAX_OPERATION_COUNT` keys, and so has `expected_revisions`.
        With at most `MAX_NESTED_CONDITION_COUNT` conditions, the limit is `MAX_NESTED_WRITE_COUNT`.
        Returns None if a key's revision differs from `expected_revisions` (0 means absent).
        With `lease_id`, the keys in `puts` are deleted when that lease ends.
        """

    def reserve_space(
        self, size_bytes: int, use: SpaceUse = "request", claims: SpaceClaims = NO_CLAIMS
    ) -> None:
        """Raise `StoreUnavailableError` if the store is too full for `size_bytes` of that `use`.

        As much as the API key then has must remain free below the limit of `use`. So a key takes
        at most half of the space that the other keys leave.
        """

    async def grant_lease(self, ttl_s: int) -> int: ...

    async def renew_lease(self, lease_id: int) -> bool:
        """Return False if the lease has ended."""

    async def revoke_lease(self, lease_id: int) -> None: ...

    async def close(self) -> None: ...
