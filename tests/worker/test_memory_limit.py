"""What a worker makes resident between two of its periodic memory checks."""

import asyncio
import contextlib
import sys
import threading
import tracemalloc
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest

from layerpool.environment import get_time_s
from layerpool.models.interface import BLOCK_TOKEN_COUNT
from layerpool.models.synthetic import SyntheticConfig, create_backend, create_model
from layerpool.protocol.epochs import Stamp
from layerpool.protocol.messages import Assignment, CacheSegment, CacheUpdate, Microbatch
from layerpool.protocol.plans import Holding, Plan, Stage
from layerpool.security.authority import create_pool_authority
from layerpool.settings import RUNTIME_ALLOWANCE_BYTES, WorkerLimits
from layerpool.transport.endpoint import Endpoint
from layerpool.transport.link import MAX_CHUNK_BYTES
from layerpool.transport.tasks import TaskSet
from layerpool.worker import pages
from layerpool.worker import runtime as worker_runtime
from layerpool.worker.cache.cache_set import CacheSet
from layerpool.worker.cache.paged import PagedCache
from layerpool.worker.host import Host
from tests.transport.test_endpoint import create_credentials
from tests.worker.test_replication import wait_until

ENTRY_BYTES = 16384
LAYER_COUNT = 4
LIMIT_BYTES = RUNTIME_ALLOWANCE_BYTES + 200_000_000


class ControlledHost(Host):
    """The test decides when dropped pages are released, and when population proceeds."""

    def __init__(self):
        self.node = None
        self.unreleased_bytes = 0
        self.population_count = 0
        self.may_populate = threading.Event()
        self.may_populate.set()

    def get_unreleased_bytes(self):
        return self.unreleased_bytes

    def get_resident_bytes(self):
        return RUNTIME_ALLOWANCE_BYTES // 2 + self.node.caches.resident_bytes

    def populate_pages(self, get_memory, byte_ranges, is_throttled):
        self.population_count += 1
        self.may_populate.wait(10)
        for start, end in byte_ranges if (memory := get_memory()) else ():
            memory.populate_range(start, end)


class StandbyWorker:
    def __init__(self, directory, tasks):
        config = SyntheticConfig(LAYER_COUNT, 2**16, ENTRY_BYTES)
        manifest = create_model(directory / "model", config)
        credentials = create_credentials(directory, create_pool_authority(), "standby", "worker")
        self.endpoint, self.host = Endpoint("standby", credentials), ControlledHost()
        self.locate_weights = mock.AsyncMock(return_value=None)
        self.runtime = worker_runtime.WorkerRuntime(
            mock.Mock(data_directory=directory),
            self.host,
            self.endpoint,
            manifest,
            create_backend(manifest, 1),
            tasks,
            lambda message: None,
            self.locate_weights,
        )
        self.runtime.set_limits(WorkerLimits(LIMIT_BYTES, 0))
        self.node = self.host.node = self.runtime.node

    def assign_holdings(self, holdings):
        plan = Plan(
            pipeline_id=0,
            epoch=1,
            revocation_epoch=1,
            first_microbatch_id=0,
            leader="leader",
            leader_incarnation=1,
            stages=(Stage("owner", 0, LAYER_COUNT),),
            incarnations={"owner": 2},
            reason="",
        )
        stamp = Stamp(self.endpoint.pool_id, 0, 1, "leader", 1)
        self.node.handle_leader_message(
            Assignment(stamp, 1, 1, (plan,), tuple(holdings), {}, frozenset(), None)
        )

    def assign_caches(self, layer_count):
        self.assign_holdings(Holding(layer, has_weights=False) for layer in range(layer_count))

    def allocate_blocks(self, sequence_id, token_count):
        cache = self.node.cache
        cache.create_layout(
            cache.get_indexes([sequence_id]), np.array([0]), np.array([token_count])
        )

    def push_entries(self, sequence_id, token_count, layer=0):
        stamp = Stamp(self.endpoint.pool_id, 0, 1, "owner", 2)
        segment = CacheSegment([layer], [sequence_id], [0], [token_count], bytes(4 * token_count))
        update = CacheUpdate(stamp, [segment])
        self.node.handle_cache_update(update, bytes(token_count * ENTRY_BYTES))


@pytest.fixture
async def worker(tmp_path, monkeypatch):
    monkeypatch.setattr(worker_runtime, "MAINTENANCE_INTERVAL_S", 600)
    tasks = TaskSet()
    worker = StandbyWorker(tmp_path, tasks)
    supervisor = asyncio.create_task(tasks.supervise_tasks())
    await asyncio.sleep(0)
    yield worker
    worker.host.may_populate.set()
    worker.runtime.executor.stop_thread()
    supervisor.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await supervisor


async def test_copies_beyond_the_limit_evict_a_standby_at_once(worker):
    worker.assign_caches(LAYER_COUNT)
    for sequence_id in range(48):
        worker.push_entries(sequence_id, 128)
        await asyncio.sleep(0)
        assert worker.host.get_resident_bytes() < LIMIT_BYTES
    assert list(worker.node.cache.layers) == [0, 1]


async def test_lowered_limit_leaves_the_leader_time_to_select_the_standbys(worker):
    worker.assign_caches(LAYER_COUNT)
    worker.allocate_blocks(0, 2048)
    worker.runtime.set_limits(WorkerLimits(RUNTIME_ALLOWANCE_BYTES, 0))
    worker.push_entries(1, 128)
    await asyncio.sleep(0.05)
    assert len(worker.node.cache.layers) == LAYER_COUNT


async def test_nearly_full_worker_uses_no_huge_pages(worker):
    worker.assign_caches(LAYER_COUNT)
    worker.push_entries(0, 128)
    assert worker.node.cache.uses_huge_pages
    worker.allocate_blocks(1, 2816)  # 7 MB stay free, less than one huge page a layer
    worker.push_entries(0, 128)
    assert not worker.node.cache.uses_huge_pages


async def test_blocks_that_await_their_trim_cause_no_eviction(worker):
    worker.assign_caches(LAYER_COUNT)
    worker.allocate_blocks(0, 2048)
    worker.allocate_blocks(1, 128)
    worker.node.cache.release_sequences([0])
    worker.runtime.set_limits(WorkerLimits(RUNTIME_ALLOWANCE_BYTES + 20_000_000, 0))
    worker.runtime._memory.enforce_limit(get_time_s() + 60)
    assert worker.node.cache.is_trimming
    assert len(worker.node.cache.layers) == LAYER_COUNT


@pytest.mark.parametrize("is_above_limit", [False, True])
async def test_trim_takes_several_steps_at_once_above_the_limit(
    worker, monkeypatch, is_above_limit
):
    monkeypatch.setattr("layerpool.worker.memory.get_time_s", lambda: 0.0)
    cache = worker.node.cache
    worker.assign_caches(LAYER_COUNT)
    worker.allocate_blocks(0, 2048)
    cache.release_sequences([0])
    worker.runtime.set_limits(WorkerLimits(LIMIT_BYTES - 190_000_000 * is_above_limit, 0))
    worker.runtime._memory.continue_trim(cache)
    assert cache.trim_count == (4 if is_above_limit else 1)


async def test_queued_activations_displace_a_standby(worker):
    worker.assign_caches(LAYER_COUNT)
    worker.allocate_blocks(0, 2816)
    stamp = Stamp(worker.endpoint.pool_id, 0, 2, "owner", 2)  # they wait for that epoch
    for microbatch_id in range(0, 16, 2):
        worker.node.handle_microbatch(Microbatch(stamp, microbatch_id, 1, [], []), bytes(2**23))
    worker.runtime._memory.enforce_limit(get_time_s() + 60)
    assert len(worker.node.cache.layers) == LAYER_COUNT - 1


async def test_new_replica_waits_for_the_release_of_dropped_layers(worker):
    worker.assign_caches(0)
    worker.allocate_blocks(0, 4096)
    worker.host.unreleased_bytes = 180_000_000
    worker.assign_caches(1)
    await asyncio.sleep(0.1)
    assert worker.host.population_count == 0
    worker.host.unreleased_bytes = 100_000_000
    await wait_until(lambda: worker.node.accepts_copies(0))


async def test_weights_wait_for_the_release_of_dropped_layers(worker):
    worker.host.unreleased_bytes = 200_000_000
    worker.assign_holdings([Holding(0)])
    await wait_until(lambda: worker.runtime.loader.downloads)
    await asyncio.sleep(0.1)
    assert not worker.locate_weights.called
    worker.host.unreleased_bytes = 0
    await wait_until(lambda: worker.locate_weights.called)


async def test_blocks_that_are_trimmed_during_their_population_are_released(worker):
    cache = worker.node.cache
    worker.assign_caches(0)
    for sequence_id in range(3):
        worker.allocate_blocks(sequence_id, 1024)
    worker.host.may_populate.clear()
    worker.assign_caches(1)
    await wait_until(lambda: worker.host.population_count)
    cache.release_sequences([0, 2])
    cache.trim_memory(0)
    entries = cache.layers[0].entries[: 3 * 1024]
    entries[:] = 7  # a released page reads as zeros
    worker.host.may_populate.set()
    await wait_until(lambda: cache.layers[0].populated_block_count)
    assert entries.any(axis=1).tolist() == [False] * 1024 + [True] * 1024 + [False] * 1024


def test_move_between_the_caches_copies_a_long_sequence_in_chunks():
    caches = CacheSet(PagedCache(ENTRY_BYTES, 4096, 2**28), lambda sequence_id: True)
    source, token_count = caches.prompts, 100 * BLOCK_TOKEN_COUNT + 5
    caches.assign_layers(set(), {0}, [0])
    rows = (np.array([0]), np.array([token_count]))
    slots = source.create_layout(source.get_indexes([1]), *rows).token_slots
    expected = np.arange(token_count) % 251
    source.layers[0].entries[slots] = expected[:, None]
    source.layers[0].lengths[0] = token_count
    caches.assign_layers({0}, set(), [0])
    tracemalloc.start()
    try:
        caches.move_layers()
        assert tracemalloc.get_traced_memory()[1] < 3 * MAX_CHUNK_BYTES
    finally:
        tracemalloc.stop()
    assert caches.get_lengths(0, [1]) == [token_count]
    slots = caches.replicas.get_slots(caches.replicas.find_indexes([1]), *rows)
    assert (caches.replicas.layers[0].entries[slots] == expected[:, None]).all()


@pytest.fixture
def stalled_release_thread(monkeypatch):
    """Dropped mappings stay resident, as when overloaded cores delay that thread."""
    if sys.platform != "linux":
        pytest.skip("other systems unmap at once")
    while pages.release_dropped_chunk():  # those of earlier tests
        pass
    real_queue, stalled_queue = pages._start_release_thread(), SimpleNamespace(put=lambda _: None)
    monkeypatch.setattr(pages, "_start_release_thread", lambda: stalled_queue)
    yield
    stalled_queue.put = real_queue.put  # mappings that are dropped later would block other tests
    while pages.release_dropped_chunk():
        pass


@pytest.mark.usefixtures("stalled_release_thread")
@pytest.mark.parametrize("writer", ["push", "job"])
async def test_writes_stay_within_the_limit_while_a_dropped_layer_is_resident(worker, writer):
    host, cache = worker.host, worker.node.cache
    worker.assign_caches(LAYER_COUNT)
    await wait_until(lambda: worker.runtime.executor.probe_result)  # the probe allocates memory
    base_bytes = Host().get_resident_bytes() - RUNTIME_ALLOWANCE_BYTES // 2
    host.get_resident_bytes = lambda: Host().get_resident_bytes() - base_bytes
    host.get_unreleased_bytes = pages.get_unreleased_bytes
    pages.map_array(250_000_000)[:] = 1

    def run_job(job):
        for layer_cache in job.layers:
            layer_cache.entries[job.layout.token_slots] = 1

    worker.runtime.executor.start_job = run_job
    for sequence_id in range(15):
        if writer == "push":
            for layer in range(LAYER_COUNT):
                worker.push_entries(sequence_id, 128, layer)
        else:
            rows = cache.get_indexes([sequence_id]), np.array([0]), np.array([128])
            job = mock.Mock(layers=list(cache.layers.values()), layout=cache.create_layout(*rows))
            worker.runtime.start_job(job)
        assert host.get_resident_bytes() < LIMIT_BYTES
    assert cache.used_block_count == 15 * 128 // BLOCK_TOKEN_COUNT
    assert pages.get_unreleased_bytes() > 50_000_000  # the rest does not block the event loop


@pytest.mark.usefixtures("stalled_release_thread")
@pytest.mark.parametrize(("sequence_count", "token_count"), [(1, 3205), (100, 31)])
def test_move_between_the_caches_holds_no_layer_twice(sequence_count, token_count):
    caches = CacheSet(PagedCache(ENTRY_BYTES, 4096, 2**28), lambda sequence_id: True)
    source, layers, sequence_ids = caches.prompts, {0, 1}, range(sequence_count)
    caches.assign_layers(set(), layers, layers)
    rows = (np.zeros(sequence_count, np.int64), np.full(sequence_count, token_count))
    slots = source.create_layout(source.get_indexes(sequence_ids), *rows).token_slots
    expected = (np.arange(len(slots)) % 251 + 1).astype(np.uint8)[:, None]
    for layer in layers:
        source.layers[layer].entries[slots] = expected
        source.layers[layer].lengths[:sequence_count] = token_count
    caches.assign_layers(layers, set(), layers)
    resident_bytes = Host().get_resident_bytes()
    caches.move_layers()
    assert Host().get_resident_bytes() - resident_bytes < 8 * MAX_CHUNK_BYTES
    slots = caches.replicas.get_slots(caches.replicas.find_indexes(sequence_ids), *rows)
    assert all((caches.replicas.layers[layer].entries[slots] == expected).all() for layer in layers)
