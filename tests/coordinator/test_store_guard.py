"""The store guard's decisions in chosen orders of store calls and reports, in one process."""

import asyncio
import itertools
from types import SimpleNamespace

import msgspec
import pytest

from layerpool.coordinator.membership.witnesses import WitnessService
from layerpool.coordinator.storage.policy import POLICY_KEY, PolicyCache, PoolPolicy
from layerpool.coordinator.storage.store_guard import ConfirmStore, StoreGuard, StoreState
from layerpool.coordinator.storage.store_history import (
    HISTORY_KEY,
    Generation,
    StoreHistory,
    read_history,
    sign_generation,
    verify_generation,
)
from layerpool.protocol.messages import WitnessReport
from layerpool.security.authority import create_identity, create_pool_authority
from layerpool.store.sqlite import SqliteStore
from layerpool.transport.tasks import run_in_background
from tests.coordinator.local_node import LocalNode

AUTHORITY = create_pool_authority()


class InterleavedStore:
    """Awaits `after_read` between each read of the history and its result."""

    def __init__(self, store):
        self.after_read = None
        self.commit, self.get_prefix = store.commit, store.get_prefix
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


class WorkerConnection:
    """A worker's side of the exchange. A frozen coordinator delays each renewal forever."""

    def __init__(self, name, generation, has_frozen_coordinator):
        self.peer = create_identity(name, "worker", "token")
        self._report = WitnessReport(sign_generation(generation, AUTHORITY.token_key), b"")
        self._has_frozen_coordinator = has_frozen_coordinator
        self._request = None

    def send(self, message):
        self._request = message

    async def receive_expected(self, message_type):
        if self._request.needs_confirmation and self._has_frozen_coordinator:
            await asyncio.Event().wait()
        return self._report, None


async def test_worker_of_a_frozen_coordinator_objects_before_its_renewal(
    store, tmp_path, monkeypatch
):
    """w1 was off since the image, and would confirm it. w0 has seen a later generation."""
    monkeypatch.setattr("layerpool.coordinator.storage.store_guard.CONFIRMATION_DELAY_S", 0)
    image = StoreHistory().raise_generation("original")
    await store.commit({HISTORY_KEY: msgspec.json.encode(image)})
    guard = create_guard(store, tmp_path, has_peers=False)
    service = WitnessService(guard, SimpleNamespace(merge_signed_peer_list=lambda content: False))
    connections = [
        WorkerConnection("w0", image.raise_generation("original").generation, True),
        WorkerConnection("w1", image.generation, False),
    ]
    tasks = [asyncio.create_task(service.open_session(item)) for item in connections]
    await tasks[1]
    await guard._synchronize_state()
    tasks[0].cancel()
    await asyncio.gather(*tasks, return_exceptions=True)
    assert guard.state is StoreState.OUTDATED


async def test_first_start_waits_for_a_slow_first_synchronization(tmp_path, monkeypatch):
    async def read_history_slowly(store):
        await asyncio.sleep(0.3)
        return await read_history(store)

    monkeypatch.setattr("layerpool.coordinator.storage.store_guard.START_TIMEOUT_S", 0)
    monkeypatch.setattr(
        "layerpool.coordinator.storage.store_guard.read_history", read_history_slowly
    )
    async with LocalNode(tmp_path).open_node() as node:
        assert node.guard.is_current


async def test_worker_that_missed_a_crash_loop_confirms_the_store(store, tmp_path, monkeypatch):
    """A generation of an old timeline that the store never reached stays missing."""
    monkeypatch.setattr("layerpool.coordinator.storage.store_history.MAX_TIMELINE_COUNT", 3)
    generations = []
    for _ in range(10):
        guard = create_guard(store, tmp_path, has_peers=True)
        guard.record_change()
        await guard._synchronize_state()
        generations.append((await read_history(store))[0].generation)
    assert len((await read_history(store))[0].timelines) == 3
    report_generation(guard, generations[0])
    await guard._synchronize_state()
    assert guard.is_current and guard.sign_successor(generations[0])
    timeline_id = generations[1].timeline_id
    report_generation(guard, Generation(0, 3, timeline_id, (3, timeline_id)))
    await guard._synchronize_state()
    assert guard.state is StoreState.OUTDATED


class RecordingWitness:
    """A worker that saves each generation at once."""

    def __init__(self, guard):
        self.generation, self.save_count, self._guard = None, 0, guard
        guard.witnesses.add(self)

    def send_update(self):
        if content := self._guard.sign_successor(self.generation, self):
            self.generation = verify_generation(content, AUTHORITY.token_key)
            self.save_count += 1


async def test_few_workers_save_each_request_and_all_save_the_last(store, tmp_path, monkeypatch):
    monkeypatch.setattr("layerpool.coordinator.storage.store_guard.MIN_RAISE_INTERVAL_S", 1e6)
    monkeypatch.setattr("layerpool.coordinator.storage.store_guard.SYNCHRONIZATION_TIMEOUT_S", 60)
    guard = create_guard(store, tmp_path, has_peers=False)
    witnesses = [RecordingWitness(guard) for _ in range(10)]
    await guard.confirm_store(ConfirmStore(is_replacement=False), None)
    async with run_in_background(guard.synchronize_forever()):
        for _ in range(5):
            image = (await read_history(store))[0]
            await guard.record_request()
            assert sum(not image.has_generation(item.generation) for item in witnesses) == 2
    assert sorted(item.save_count for item in witnesses) == [1] * 8 + [6] * 2
    latest = (await read_history(store))[0].generation
    assert guard.sign_successor(latest) is None  # a worker that reconnects does not go back
    guard._next_announcement_s = 0
    await guard._synchronize_state()
    assert {item.generation for item in witnesses} == {latest}


async def test_image_from_before_the_first_worker_waits_for_an_objection(store, tmp_path):
    async def load_no_workers():
        return {}

    def start_guard():
        policies = PolicyCache(tmp_path / "policy.json")
        arguments = tmp_path, "sqlite", load_no_workers, lambda: False
        return StoreGuard(AUTHORITY, store, policies, *arguments)

    first, restarted = start_guard(), start_guard()
    await first._synchronize_state()
    await restarted._synchronize_state()
    assert first.is_current and restarted.state is StoreState.UNCONFIRMED
    async with run_in_background(restarted.synchronize_forever()):
        await restarted.require_current_store()
