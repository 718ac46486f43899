"""What a worker does with weights that change in its memory."""

from unittest import mock

import numpy as np
import pytest

from layerpool.models.checksums import CorruptWeightsError
from layerpool.protocol.messages import Microbatch, Revocation, Row
from layerpool.protocol.plans import Holding
from layerpool.worker.cache.paged import PagedCache
from layerpool.worker.jobs import run_job
from layerpool.worker.node import WorkerNode
from tests.worker import test_weight_transfers
from tests.worker.test_fence import SEQUENCE_ID, create_assignment
from tests.worker.test_replication import wait_until

pytestmark = pytest.mark.simulated

pool = test_weight_transfers.pool


def test_neither_the_failed_job_nor_its_successor_has_a_result():
    cache, port = PagedCache(8, 64, 2**20), mock.Mock()
    manifest = mock.Mock(activation_bytes=4, layer_count=3)
    node = WorkerNode("pool", "worker", 1, manifest, cache, port)
    assignment = create_assignment(4, 100, Revocation(0, 0), layer_count=3)
    node.handle_leader_message(assignment)
    layers = [mock.Mock() for _ in range(3)]
    layers[1].forward.side_effect = [CorruptWeightsError(), np.zeros((1, 4), np.uint8)]
    for index, layer in enumerate(layers):
        node.add_layer(index, layer)
    for position in range(2):
        row = Row(SEQUENCE_ID, position, 1, 3, None, 0)
        node.handle_leader_message(Microbatch(assignment.stamp, 2 * position, 0, [row], [1]))
    jobs = list(node.jobs)
    assert len(jobs) == 2
    port.reset_mock()
    for job in jobs:
        run_job(job, lambda: 0.0, None)
    for job in jobs:
        node.finish_job(job)
    layers[2].forward.assert_not_called()
    assert port.mock_calls == [mock.call.handle_memory_fault(1)]
    assert node.layers.keys() == cache.layers.keys() == {0, 2}
    assert cache.count_entries(0) == 0 and node.needs_fence
    node.handle_leader_message(create_assignment(5, 100, Revocation(4, 100), layer_count=3))
    assert not node.needs_fence


async def load_layer(peer, layer):
    peer.server.on_rejection = peer.runtime.loader.scrubber.request_verification
    peer.assign_holdings(Holding(layer, is_urgent=True))
    await peer.wait_for_layer(layer)


async def test_rejected_source_reloads_the_layer_and_reports_the_fault(pool):
    worker, source, _ = pool.peers
    source.store_layers([3])
    await load_layer(source, 3)
    source.runtime.loader.weights[3][5000] ^= 1
    await load_layer(worker, 3)
    await wait_until(lambda: source.create_report().memory_fault_count == 1)
    await source.wait_for_layer(3)
    assert worker.create_report().memory_fault_count == 0


async def test_rejection_deletes_a_corrupt_file_and_spares_an_intact_source(pool):
    worker, corrupt, intact = pool.peers
    for source in (corrupt, intact):
        source.store_layers([3])
    await load_layer(intact, 3)
    layer = intact.runtime.node.layers[3]
    corrupt.get_path(3).write_bytes(bytes(pool.layer_bytes))
    corrupt.server.on_rejection = corrupt.runtime.loader.scrubber.request_verification
    await load_layer(worker, 3)
    await wait_until(lambda: not corrupt.get_path(3).exists())
    assert intact.runtime.node.layers[3] is layer and intact.get_path(3).exists()
    assert [peer.create_report().memory_fault_count for peer in pool.peers] == [0, 0, 0]


async def test_changed_weights_never_become_a_file(pool):
    worker = pool.peers[0]
    worker.set_limits(memory_layer_count=8, disk_layer_count=0)
    await load_layer(worker, 3)
    worker.runtime.loader.weights[3][-1] ^= 1
    worker.set_limits(memory_layer_count=8, disk_layer_count=8)
    await wait_until(worker.get_path(3).exists)
    assert worker.get_path(3).read_bytes() == pool.read_layer(3)
    assert worker.create_report().memory_fault_count == 1


async def test_flip_during_a_read_keeps_the_intact_file(pool):
    worker = pool.peers[0]
    worker.store_layers([3])
    files = worker.runtime.files

    def read_changed_range(layer, offset, destination):
        del files.read_range
        is_read = files.read_range(layer, offset, destination)
        destination[0] ^= 1
        return is_read

    files.read_range = read_changed_range
    await load_layer(worker, 3)
    assert worker.create_report().memory_fault_count == 1
    assert pool.origin.server.sent_bytes == 0
