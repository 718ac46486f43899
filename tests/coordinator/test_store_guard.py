"""The store guard's decisions in chosen orders of store calls and reports, in one process."""

import asyncio
import itertools

import msgspec
import pytest

from layerpool.coordinator.policy import POLICY_KEY, PolicyCache, PoolPolicy
from layerpool.coordinator.store_guard import ConfirmStore, StoreGuard, StoreState
from layerpool.coordinator.store_history import (
    HISTORY_KEY,
    Generation,
    read_history,
    sign_generation,
)
from layerpool.security.authority import create_identity, create_pool_authority
from layerpool.store.sqlite import SqliteStore

AUTHORITY = create_pool_authority()


class InterleavedStore:
    """Awaits `after_read` between each read of the history and its result."""

    def __init__(self, store):
        self.after_read = None
        self.commit = store.commit
        self._store = store

    async def get(self, key):
        entry = await self._store.get(key)
        if key == HISTORY_KEY and self.after_read:
            await self.after_read()
        return entry


@pytest.fixture
async def store(tmp_path):
    async with SqliteStore(tmp_path / "store.sqlite") as store:
        await store.commit({POLICY_KEY: msgspec.json.encode(PoolPolicy("model", "digest", []))})
        yield store


def create_guard(store, directory, has_peers):
    async def load_workers():
        return {name: create_identity(name, "worker", "token") for name in ("w0", "w1")}

    policies = PolicyCache(directory / "policy.json")
    arguments = directory, "replicated", load_workers, lambda: has_peers
    return StoreGuard(AUTHORITY, store, policies, *arguments)


def report_generation(guard, generation, name="w0"):
    guard.record_report(name, sign_generation(generation, AUTHORITY.token_key), can_confirm=True)


async def make_outdated(guard):
    report_generation(guard, Generation(0, 100, "absent"))
    await guard._synchronize_state()
    assert guard.state is StoreState.OUTDATED


@pytest.mark.parametrize("read_index", [0, 1], ids=["before the new era", "after it"])
async def test_replacement_succeeds_if_a_peer_writes_meanwhile(store, tmp_path, read_index):
    interleaved_store, read_indexes = InterleavedStore(store), itertools.count()
    guard = create_guard(interleaved_store, tmp_path, has_peers=True)
    peer = create_guard(store, tmp_path, has_peers=True)
    await make_outdated(guard)

    async def write_as_peer():
        if next(read_indexes) == read_index:
            report_generation(peer, Generation(0, 200, "absent"))
            await peer._synchronize_state()

    interleaved_store.after_read = write_as_peer
    await guard.confirm_store(ConfirmStore(is_replacement=True), None)
    await peer._synchronize_state()
    assert guard.is_current and peer.is_current
    assert len((await read_history(store))[0].timelines) == 2


async def test_replacement_succeeds_if_a_worker_reports_meanwhile(store, tmp_path):
    interleaved_store, read_indexes = InterleavedStore(store), itertools.count()
    guard = create_guard(interleaved_store, tmp_path, has_peers=True)
    await make_outdated(guard)

    async def report_as_worker():
        if next(read_indexes) == 1:
            report_generation(guard, Generation(0, 100, "absent"))

    interleaved_store.after_read = report_as_worker
    await asyncio.wait_for(guard.confirm_store(ConfirmStore(is_replacement=True), None), 5)
    assert guard.is_current
