"""Copies a store, and moves a SQLite pool to etcd.

store.sqlite is the pool's state for as long as it exists, because nothing is served from etcd
before it is deleted. An interrupted move therefore continues at the next start.
"""

from __future__ import annotations

import hashlib
from collections.abc import AsyncIterator
from pathlib import Path

from layerpool.coordinator.storage.policy import POLICY_KEY
from layerpool.errors import LayerpoolError
from layerpool.store.etcd import EtcdStore
from layerpool.store.interface import Page, Store
from layerpool.store.sqlite import SqliteStore
from layerpool.store.validation import MAX_OPERATION_COUNT

MAX_BATCH_BYTES = 2**19  # fits etcd's default of 1.5 MiB


async def copy_entries(pages: AsyncIterator[Page], target: Store) -> None:
    """Write the policy last, so that its presence marks a complete copy."""

    async def commit_batch(batch: Page) -> None:
        puts = {key: value for key, value in batch.items() if value is not None}
        await target.commit(puts, [key for key in batch if key not in puts])

    policy: Page = {}
    batch: Page = {}
    size_bytes = 0
    async for page in pages:
        for key, value in page.items():
            size_bytes += len(value or b"")
            is_full = len(batch) == MAX_OPERATION_COUNT or size_bytes > MAX_BATCH_BYTES
            if batch and is_full:
                await commit_batch(batch)
                batch, size_bytes = {}, len(value or b"")
            (policy if key == POLICY_KEY else batch)[key] = value
    await commit_batch(batch)
    await commit_batch(policy)


async def copy_to_etcd(source: SqliteStore, source_path: Path, target: EtcdStore) -> None:
    """Return only if `target` has exactly the entries of `source`. Never replace a pool."""
    source_digests = await _compute_digests(source.read_pages())
    target_digests = await _compute_digests(target.read_pages())

    async def read_replacement_pages() -> AsyncIterator[Page]:
        yield dict.fromkeys(target_digests.keys() - source_digests.keys())
        async for page in source.read_pages():
            yield page

    if POLICY_KEY not in target_digests:
        await copy_entries(read_replacement_pages(), target)
        target_digests = await _compute_digests(target.read_pages())
    if target_digests != source_digests:
        raise LayerpoolError(
            f"etcd and {source_path} hold different states of this pool; to keep the file's, "
            "stop all coordinators and run "
            f"`etcdctl del --prefix {target.key_prefix}`; to keep etcd's, move the file away"
        )


async def _compute_digests(pages: AsyncIterator[Page]) -> dict[str, bytes]:
    digests: dict[str, bytes] = {}
    async for page in pages:
        for key, value in page.items():
            if value is None:
                digests.pop(key, None)
            else:
                digests[key] = hashlib.sha256(value).digest()
    return digests
