"""What a worker does with weights, cache and activations that change in its memory."""

import itertools
from unittest import mock

import numpy as np
import pytest

from layerpool.desktop.state_files import write_state
from layerpool.models.checksums import CorruptWeightsError
from layerpool.models.synthetic.backend import create_derived_layer
from layerpool.models.synthetic.config import SyntheticConfig
from layerpool.models.synthetic.kernel import compute_row_checksums
from layerpool.protocol.messages import CacheSegment, LiveSequences, Microbatch, Revocation, Row
from layerpool.protocol.plans import Holding
from layerpool.worker.cache.paged import PagedCache
from layerpool.worker.cache.updates import apply_segments
from layerpool.worker.deferral import defer_prompt_rows
from layerpool.worker.faults import FaultRecord
from layerpool.worker.jobs import Fault, run_job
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
    assert port.mock_calls == [mock.call.handle_memory_fault(1, Fault.WEIGHTS)]
    assert node.layers.keys() == cache.layers.keys() == {0, 2}
    assert cache.count_entries(0) == 0 and node.needs_fence
    node.handle_leader_message(create_assignment(5, 100, Revocation(4, 100), layer_count=3))
    assert not node.needs_fence


class SyntheticWorker:
    """Owns the first three layers of a synthetic model."""

    def __init__(self):
        config, self.port = SyntheticConfig(4, 4096, 64, 32), mock.Mock()
        self.cache = PagedCache(64, 128, 2**22, compute_checksums=compute_row_checksums)
        manifest = mock.Mock(activation_bytes=32, layer_count=4)
        self.node = WorkerNode("pool", "worker", 1, manifest, self.cache, self.port)
        self.assignment = create_assignment(4, 100, Revocation(0, 0), layer_count=3)
        self.node.handle_leader_message(self.assignment)
        for index in range(3):
            self.node.add_layer(index, create_derived_layer(config, index))
        self._microbatch_ids = itertools.count(0, 2)

    def submit_row(self, sequence_id, start, token_count, prefix=()):
        row = Row(sequence_id, start, token_count, 3, None, 0, prefix)
        microbatch_id, token_ids = next(self._microbatch_ids), [5] * token_count
        microbatch = Microbatch(self.assignment.stamp, microbatch_id, 0, [row], token_ids)
        self.node.handle_leader_message(microbatch)

    def run_jobs(self):
        self.port.reset_mock()
        jobs = list(self.node.jobs)
        for job in jobs:
            run_job(job, lambda: 0.0, None)
        for job in jobs:
            self.node.finish_job(job)
        return jobs


@pytest.fixture
def worker():
    worker = SyntheticWorker()
    worker.submit_row(1, 0, 32)
    worker.run_jobs()
    return worker


@pytest.mark.parametrize("is_reused", [False, True], ids=["own entry", "reused prefix"])
def test_job_that_reads_a_changed_entry_has_no_result(worker, is_reused):
    worker.cache.layers[1].entries[31, 40] ^= 1
    worker.submit_row(*((2, 32, 1, ((1, 32),)) if is_reused else (1, 32, 1)))
    worker.run_jobs()
    assert worker.port.mock_calls == [mock.call.handle_memory_fault(1, Fault.CACHE)]
    assert worker.cache.layers.keys() == {0, 2} and worker.node.needs_fence


@pytest.mark.parametrize("table_name", ["entries", "checksums"])
def test_changed_entry_is_never_copied(worker, table_name):
    getattr(worker.cache.layers[1], table_name)[7] ^= 1
    worker.port.reset_mock()
    segments, arrays = worker.node.read_checked_entries([CacheSegment([0, 1, 2], [1], [0], [32])])
    assert [segment.layers for segment in segments] == [[0, 2]] and len(arrays) == 2
    assert worker.port.mock_calls == [mock.call.handle_memory_fault(1, Fault.CACHE)]
    assert worker.node.needs_fence


@pytest.mark.parametrize("is_changed", [False, True])
def test_copy_keeps_the_checksum_of_the_worker_that_computed_it(worker, is_changed):
    segments, arrays = worker.node.read_checked_entries([CacheSegment([0, 1, 2], [1], [0], [32])])
    arrays[2][31, 9] ^= is_changed  # in a buffer of the sender or of the receiver
    standby = SyntheticWorker()
    standby.cache.create_layout(standby.cache.get_indexes([9]), np.array([0]), np.array([64]))
    apply_segments(standby.cache, segments, b"".join(map(bytes, arrays)), lambda key: True)
    standby.submit_row(1, 32, 1)
    (job,) = standby.run_jobs()
    assert job.corrupt_layer == (2 if is_changed else None)


def test_checksums_survive_a_replay_and_the_growth_of_the_cache(worker):
    slot_count = len(worker.cache.layers[0].entries)
    worker.submit_row(2, 0, slot_count)
    worker.run_jobs()
    assert len(worker.cache.layers[0].entries) > slot_count
    for start in (16, 32):
        worker.submit_row(1, start, 16)
        assert [job.corrupt_layer for job in worker.run_jobs()] == [None]


@pytest.mark.parametrize("max_lengths", [{}, {1: 0}], ids=["released", "truncated"])
def test_prefix_that_the_leader_frees_under_a_job_is_no_fault(worker, max_lengths):
    worker.submit_row(2, 32, 1, ((1, 32),))
    message = LiveSequences(worker.assignment.stamp, list(max_lengths), 3, max_lengths=max_lengths)
    worker.node.handle_leader_message(message)
    worker.cache.trim_memory(0)
    worker.submit_row(3, 0, 1)
    assert worker.node.jobs[1].layout.token_slots[0] >= 64  # and so not in the prefix's block
    assert [job.corrupt_layer for job in worker.run_jobs()] == [None, None]


def test_changed_activations_cost_a_fence_and_no_layer(worker):
    activations = np.ones((1, 32), np.uint8)
    checksums = compute_row_checksums(activations).tobytes()
    for microbatch_id, position in ((2, 32), (4, 33)):
        rows = [Row(1, position, 1, 3, None, 0)]
        microbatch = Microbatch(worker.node.stamp, microbatch_id, 1, rows, [], checksums=checksums)
        worker.node.handle_microbatch(microbatch, bytearray(activations))
    worker.node.jobs[0].activations[0, 20] ^= 1
    assert [job.corrupt_layer for job in worker.run_jobs()] == [1, 1]
    assert worker.port.mock_calls == [mock.call.handle_memory_fault(1, Fault.ACTIVATIONS)]
    assert worker.node.needs_fence and worker.cache.count_entries(1) == 32
    worker.node.handle_leader_message(create_assignment(5, 100, Revocation(4, 100), layer_count=3))
    assert not worker.cache.layers[1].is_corrupt


def test_deferred_rows_keep_their_checksums():
    activations = np.arange(4 * 32, dtype=np.uint8).reshape(4, 32)
    rows = [Row(1, 32, 1, 3, None, 0), Row(2, 0, 3, 3, None, 0)]
    checksums = compute_row_checksums(activations).tobytes()
    microbatch = Microbatch(None, 0, 1, rows, [], decode_row_count=1, checksums=checksums)
    parts = defer_prompt_rows(microbatch, activations)
    assert len(parts) == 2
    assert all(part.checksums == compute_row_checksums(data).tobytes() for part, data in parts)


def test_restart_ends_an_exclusion_and_the_next_fault_renews_it(tmp_path):
    host = mock.Mock(write_state=write_state)
    for expected_counts in [(0, 1), (1, 2), (1, 2)]:
        record = FaultRecord(host, tmp_path)
        first_count = record.count_weight_faults()
        record.record_weight_fault()
        assert (first_count, record.count_weight_faults()) == expected_counts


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
