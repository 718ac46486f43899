"""Worker runtimes on loopback. The tests act as their leader."""

import asyncio
import contextlib
import errno
import logging
import math
from unittest import mock

import numpy as np
import pytest

from layerpool.environment import get_time_s
from layerpool.errors import LayerpoolError
from layerpool.models.directory import open_model
from layerpool.protocol.epochs import Stamp
from layerpool.protocol.messages import Assignment, TrafficClass, WeightSources
from layerpool.protocol.plans import Holding, Plan
from layerpool.security.authority import create_pool_authority
from layerpool.settings import RUNTIME_ALLOWANCE_BYTES, Address, WorkerLimits, WorkerSettings
from layerpool.transport.endpoint import Endpoint
from layerpool.transport.tasks import TaskSet
from layerpool.worker.host import Directory, Host
from layerpool.worker.runtime import WorkerRuntime
from layerpool.worker.weights import disk as weight_disk
from layerpool.worker.weights import download, loader
from layerpool.worker.weights import server as weight_server
from layerpool.worker.weights.server import WeightServer
from tests.transport.test_endpoint import create_credentials
from tests.worker.test_replication import wait_until

pytestmark = pytest.mark.simulated

LINK_BYTES_PER_S = 2e6  # a layer takes several chunks


class Peer:
    def __init__(self, pool, name):
        self.name, self.address = name, None
        self.endpoint = Endpoint(
            name, create_credentials(pool.directory, pool.authority, name, "worker")
        )
        self.pool = pool
        self.runtime = self.server = None

    def start_runtime(self):
        pool, host = self.pool, Host()
        settings = WorkerSettings(self.name, pool.directory / self.name, Address("", 0), ())
        backend = host.create_backend(pool.model.manifest, 1)
        with mock.patch("layerpool.worker.runtime.Executor"):
            self.runtime = WorkerRuntime(
                settings,
                host,
                self.endpoint,
                pool.model.manifest,
                backend,
                pool.tasks,
                lambda message: None,
                pool.locate_weights,
            )
        self.server = WeightServer(
            self.endpoint.link, lambda layer: self.runtime.loader.weights.get(layer), None
        )
        self.server.files = self.runtime.files
        self.set_limits(memory_layer_count=8, disk_layer_count=8)

    def set_limits(self, memory_layer_count, disk_layer_count):
        layer_bytes = self.pool.layer_bytes
        memory_bytes = RUNTIME_ALLOWANCE_BYTES + memory_layer_count * layer_bytes
        self.runtime.set_limits(WorkerLimits(memory_bytes, disk_layer_count * layer_bytes))

    def get_path(self, layer):
        return self.runtime.files.directory.path / self.runtime.files.get_name(layer)

    def store_layers(self, layers):
        for layer in layers:
            self.get_path(layer).write_bytes(self.pool.read_layer(layer))
        self.runtime.files.scan_directory()

    def assign_holdings(self, *holdings, is_stopped=False):
        plan = Plan(
            pipeline_id=0,
            epoch=1,
            revocation_epoch=1,
            first_microbatch_id=0,
            leader="leader",
            leader_incarnation=1,
            stages=(),
            incarnations={},
            reason="",
        )
        stamp = Stamp(self.endpoint.pool_id, 0, 1, "leader", 1)
        self.runtime.node.handle_leader_message(
            Assignment(
                stamp, 1, 1, (plan,), holdings, {}, frozenset(), None, is_stopped, LINK_BYTES_PER_S
            )
        )

    def create_report(self):
        return self.runtime.create_report(is_for_leader=False)

    async def wait_for_layer(self, layer):
        await wait_until(lambda: layer in self.runtime.node.layers)
        assert self.runtime.loader.weights[layer].tobytes() == self.pool.read_layer(layer)


class Pool:
    def __init__(self, directory, model):
        self.directory, self.model = directory, model
        self.layer_bytes = model.manifest.layers[0].size_bytes
        self.authority, self.tasks = create_pool_authority(), TaskSet()
        self.peers = [Peer(self, f"desk-{index}") for index in range(3)]
        self.origin = Peer(self, "origin")
        for peer in self.peers:
            peer.start_runtime()
        self.origin.server = WeightServer(self.origin.endpoint.link, lambda layer: None, model)

    def read_layer(self, layer):
        return self.model.read_weights(layer, 0, self.layer_bytes)

    async def locate_weights(self, layer):
        peers = [(p.name, p.address) for p in self.peers if layer in p.runtime.files.layers]
        return WeightSources(layer, peers, [("origin", self.origin.address)])


@pytest.fixture
async def pool(tmp_path, tiny_model_path, monkeypatch):
    monkeypatch.setattr(Directory, "get_free_bytes", lambda self: 10**12)
    pool = Pool(tmp_path, open_model(tiny_model_path, derive_weights=True))
    async with contextlib.AsyncExitStack() as stack:
        for peer in (*pool.peers, pool.origin):
            handlers = {"weights": peer.server.serve_weights}
            listener = peer.endpoint.listen(Address("127.0.0.1", 0), handlers)
            peer.address = Address("127.0.0.1", await stack.enter_async_context(listener))
        supervisor = asyncio.create_task(pool.tasks.supervise_tasks())
        yield pool
        supervisor.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await supervisor


async def test_weights_come_from_the_disks_of_several_peers_and_not_from_the_origin(pool):
    worker, *sources = pool.peers
    for source in sources:
        source.store_layers([3])
        source.endpoint.link.set_conditions(LINK_BYTES_PER_S / 10)
    worker.assign_holdings(Holding(3, is_urgent=True))
    await worker.wait_for_layer(3)
    sent_bytes = [source.server.sent_bytes for source in sources]
    assert all(sent_bytes) and sum(sent_bytes) == pool.layer_bytes
    assert pool.origin.server.sent_bytes == 0
    await wait_until(worker.get_path(3).exists)


async def test_two_origins_share_a_layer_and_send_it_to_one_worker(pool):
    *workers, second_origin = pool.peers
    second_origin.server._origin_model = pool.model
    origins = [pool.origin, second_origin]

    async def locate_weights(layer):
        peers = [(p.name, p.address) for p in workers if layer in p.runtime.node.layers]
        return WeightSources(layer, peers, [(origin.name, origin.address) for origin in origins])

    for origin in origins:
        origin.endpoint.link.set_conditions(LINK_BYTES_PER_S / 10)
    for worker in workers:
        worker.runtime.loader._locate_weights = locate_weights
        worker.assign_holdings(Holding(3, is_urgent=True))
    for worker in workers:
        await worker.wait_for_layer(3)
    sent_bytes = [origin.server.sent_bytes for origin in origins]
    assert all(sent_bytes) and sum(sent_bytes) == pool.layer_bytes


async def test_weights_come_from_the_origin_while_every_peer_is_busy(pool, monkeypatch):
    worker, source, _ = pool.peers
    source.store_layers([3])
    monkeypatch.setattr(weight_server, "MAX_PEER_UPLOAD_COUNT", 0)
    worker.assign_holdings(Holding(3))
    await worker.wait_for_layer(3)
    assert pool.origin.server.sent_bytes == pool.layer_bytes


async def test_an_origin_replaces_a_decode_owner_for_one_recipient_at_a_time(pool, monkeypatch):
    *workers, source = pool.peers
    source.store_layers([2, 3])
    origin = (pool.origin.name, pool.origin.address)

    async def locate_weights(layer):
        for worker in workers:
            worker.runtime.loader.client.decode_nodes = {source.name}
        return WeightSources(layer, [(source.name, source.address)], [origin], origin)

    for worker in workers:
        worker.runtime.loader._locate_weights = locate_weights
    monkeypatch.setitem(download.SOURCE_COUNTS, TrafficClass.REPAIR, 1)
    workers[0].assign_holdings(Holding(2))
    await wait_until(lambda: pool.origin.server.sent_bytes)
    pool.origin.server._uploads[object()] = (TrafficClass.REPAIR, math.inf)
    workers[1].assign_holdings(Holding(3))
    await workers[0].wait_for_layer(2)
    await workers[1].wait_for_layer(3)
    assert pool.origin.server.sent_bytes == source.server.sent_bytes == pool.layer_bytes


async def test_connections_to_busy_sources_are_limited_after_a_burst(pool, monkeypatch):
    worker, source, _ = pool.peers
    source.store_layers([3])

    async def locate_weights(layer):
        return WeightSources(layer, [(source.name, source.address)], [])

    worker.runtime.loader._locate_weights = locate_weights
    connect, connection_times_s = worker.endpoint.connect, []

    def record_connection(*arguments):
        connection_times_s.append(get_time_s())
        return connect(*arguments)

    monkeypatch.setattr(worker.endpoint, "connect", record_connection)
    monkeypatch.setattr(download, "MAX_REFUSAL_BURST_COUNT", 2)
    monkeypatch.setattr(loader, "RETRY_DELAY_S", 0)
    with monkeypatch.context() as patch:
        patch.setattr(weight_server, "MAX_PEER_UPLOAD_COUNT", 0)
        worker.assign_holdings(Holding(3, is_urgent=True))
        await wait_until(lambda: len(connection_times_s) >= 6)
    assert connection_times_s[5] - connection_times_s[0] > 2.5 * download.REFUSAL_INTERVAL_S
    await worker.wait_for_layer(3)


async def test_a_download_leaves_a_source_that_becomes_throttled(pool):
    worker, source, _ = pool.peers
    source.store_layers([3])
    client, read_chunk = worker.runtime.loader.client, source.server._read_chunk

    async def throttle_and_read_chunk(request):
        client.degraded_nodes = {source.name}
        return await read_chunk(request)

    source.server._read_chunk = throttle_and_read_chunk
    worker.assign_holdings(Holding(3, is_urgent=True))
    await worker.wait_for_layer(3)
    assert 0 < source.server.sent_bytes == pool.layer_bytes - pool.origin.server.sent_bytes
    assert pool.origin.server.sent_bytes > 0


async def test_a_corrupt_source_among_several_is_identified(pool):
    worker, corrupt, healthy = pool.peers
    for source in (corrupt, healthy):
        source.store_layers([3])
    corrupt.get_path(3).write_bytes(bytes(pool.layer_bytes))
    worker.assign_holdings(Holding(3, is_urgent=True))
    await worker.wait_for_layer(3)
    assert pool.origin.server.sent_bytes == 0


async def test_a_layer_that_no_source_supplies_is_reported_with_its_causes(
    pool, monkeypatch, caplog
):
    monkeypatch.setattr("layerpool.worker.weights.loader.MAX_FAILURE_DURATION_S", 1.0)
    worker, corrupt, _ = pool.peers
    corrupt.get_path(3).write_bytes(bytes(pool.layer_bytes))
    corrupt.runtime.files.scan_directory()
    error = LayerpoolError("layer-3.bin is missing")
    monkeypatch.setattr(type(pool.model), "read_weights", mock.Mock(side_effect=error))
    worker.assign_holdings(Holding(3, is_urgent=True))
    await wait_until(lambda: worker.create_report().error and "cannot serve" in caplog.text)
    assert "layer 3 (the copy from 'desk-1' failed its checksum)" in worker.create_report().error
    assert caplog.messages.count("cannot serve layer 3: layer-3.bin is missing") == 1


async def test_cache_only_holding_keeps_its_weights_on_disk_until_it_needs_them(pool):
    worker = pool.peers[0]
    worker.set_limits(memory_layer_count=1, disk_layer_count=8)
    worker.assign_holdings(Holding(1), Holding(2, has_weights=False))
    await wait_until(lambda: worker.create_report().disk_layers == {1, 2})
    report, cache = worker.create_report(), worker.runtime.node.cache.layers[2]
    assert (report.loaded_layers, report.cached_token_counts.keys()) == ({1}, {1, 2})
    assert report.disk_bytes_per_s > 0

    worker.assign_holdings(Holding(2), Holding(1, has_weights=False))
    await worker.wait_for_layer(2)
    assert worker.runtime.loader.weights.keys() == {2}
    assert worker.runtime.node.cache.layers[2] is cache
    assert pool.origin.server.sent_bytes == 2 * pool.layer_bytes


async def test_cache_only_holdings_are_evicted_above_the_memory_limit(pool, monkeypatch):
    monkeypatch.setattr("layerpool.worker.memory.STANDBY_EVICTION_DELAY_S", 0)
    worker = pool.peers[0]
    worker.set_limits(memory_layer_count=1, disk_layer_count=0)
    worker.assign_holdings(Holding(1, has_weights=False), Holding(2, has_weights=False))
    cache = worker.runtime.node.cache
    assert cache.layers.keys() == {1, 2}
    token_count = int(0.7 * pool.layer_bytes / cache.entry_bytes)
    cache.create_layout(cache.get_indexes([0]), np.array([0]), np.array([token_count]))
    await wait_until(lambda: cache.layers.keys() == {1})


async def test_prepared_pages_leave_the_memory_that_weights_wait_for(pool):
    worker, standby = pool.peers[0], Holding(1, has_weights=False)
    worker.set_limits(memory_layer_count=1, disk_layer_count=0)
    worker.assign_holdings(standby)
    cache, guard = worker.runtime.node.cache, worker.runtime._memory
    guard.limit_bytes += 100 * pool.layer_bytes
    with mock.patch.object(cache, "prepare_free_blocks", return_value=[(0, 1)]):
        assert guard.prepare_pages()
        guard._layer_sizes[0] = 100 * pool.layer_bytes
        worker.assign_holdings(Holding(0), standby)
        assert guard.has_memory_for(0)
        assert not guard.prepare_pages()


async def test_a_stopped_pipeline_evicts_later_holdings_for_urgent_weights(pool, monkeypatch):
    monkeypatch.setattr("layerpool.worker.memory.STANDBY_EVICTION_DELAY_S", 0)
    worker, standbys = pool.peers[0], [Holding(layer, has_weights=False) for layer in (1, 2, 3)]
    worker.set_limits(memory_layer_count=2, disk_layer_count=0)
    worker.assign_holdings(*standbys)
    node = worker.runtime.node
    token_count = int(0.45 * pool.layer_bytes / node.cache.entry_bytes)
    node.cache.create_layout(node.cache.get_indexes([0]), np.array([0]), np.array([token_count]))
    worker.assign_holdings(Holding(0, is_urgent=True), *standbys, is_stopped=True)
    await wait_until(lambda: 0 in node.layers)
    assert 1 in node.cache.layers


async def test_prefetch_fills_the_disk_from_peers_around_the_holdings(pool, monkeypatch):
    monkeypatch.setattr(weight_disk, "PREFETCH_DELAY_S", 0)
    worker, source, _ = pool.peers
    source.store_layers(range(8))
    worker.set_limits(memory_layer_count=1, disk_layer_count=3)
    worker.assign_holdings(Holding(4))
    await wait_until(lambda: worker.create_report().disk_layers == {3, 4, 5})
    assert worker.get_path(5).read_bytes() == pool.read_layer(5)
    assert worker.create_report().statistics["weight_bytes_prefetched"] == 2 * pool.layer_bytes

    monkeypatch.setattr(weight_disk, "SCAN_INTERVAL_S", 0)
    monkeypatch.setattr(Directory, "get_free_bytes", lambda self: 10**9)
    await wait_until(lambda: not worker.get_path(3).exists() and not worker.get_path(5).exists())
    assert worker.get_path(4).exists()


async def test_a_busy_worker_prefetches_distant_layers_only_after_an_interval(pool, monkeypatch):
    monkeypatch.setattr(weight_disk, "PREFETCH_DELAY_S", 0)
    worker = pool.peers[0]
    worker.store_layers(range(4))
    worker.assign_holdings(Holding(0))
    select_layer = worker.runtime._disk.select_prefetch_layer
    assert select_layer(lambda layer: True, is_busy=True) is None
    assert select_layer(lambda layer: True, is_busy=False) == 4
    monkeypatch.setattr(weight_disk, "BUSY_PREFETCH_INTERVAL_S", 0)
    assert select_layer(lambda layer: True, is_busy=True) == 4


async def test_a_full_disk_is_reported_and_costs_no_layer(pool, monkeypatch, caplog):
    error = OSError(errno.ENOSPC, "No space left on device")
    monkeypatch.setattr(Directory, "sync_file", mock.Mock(side_effect=error))
    worker = pool.peers[0]
    with caplog.at_level(logging.WARNING):
        worker.assign_holdings(Holding(1))
        await worker.wait_for_layer(1)
        await wait_until(lambda: worker.create_report().error)
    directory = worker.get_path(1).parent
    expected = f"cannot store the weights of layer 1 in {directory}: No space left on device"
    assert worker.create_report().error == expected
    assert expected in caplog.messages
    await wait_until(lambda: not any(directory.iterdir()))


async def test_an_unreadable_file_that_cannot_be_deleted_is_downloaded(pool, monkeypatch, caplog):
    worker = pool.peers[0]
    worker.store_layers([1])
    for name in ("open_file", "delete_file"):
        error = OSError(errno.EIO, "Input/output error")
        monkeypatch.setattr(Directory, name, mock.Mock(side_effect=error))
    worker.assign_holdings(Holding(1))
    await worker.wait_for_layer(1)
    directory = worker.get_path(1).parent
    assert f"cannot read the weights of layer 1 in {directory}: Input/output error" in caplog.text
