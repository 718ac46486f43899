"""Rows that read other sequences' blocks, and sequences that remain only as prefixes."""

import numpy as np

from layerpool.protocol.messages import CacheSegment, CacheUpdate, LiveSequences, Microbatch, Row
from layerpool.worker.cache.paged import PagedCache
from layerpool.worker.cache.updates import apply_segments, read_segments
from layerpool.worker.jobs import get_written_segments
from tests.worker.test_execution_order import LAYER_COUNT, Worker

PARENT_ID, CHILD_ID = 1, 2


def store_entries(cache, layers, start, end):
    segment = CacheSegment(list(layers), [PARENT_ID], [start], [end - start])
    payload = np.tile(np.arange(start, end, dtype=np.int64), len(layers)).tobytes()
    apply_segments(cache, [segment], payload, lambda sequence_id: True)


def test_row_waits_for_its_prefix_in_every_layer_and_writes_only_its_own_blocks():
    worker = Worker()
    node, cache = worker.node, worker.node.cache
    store_entries(cache, range(LAYER_COUNT), 0, 40)
    store_entries(cache, range(LAYER_COUNT - 1), 40, 100)
    row = Row(CHILD_ID, 64, 10, LAYER_COUNT, None, 0, ((PARENT_ID, 64),))
    node.handle_leader_message(Microbatch(worker.stamp, 0, 0, [row], [0] * 10))
    assert not node.jobs
    store_entries(cache, [LAYER_COUNT - 1], 40, 100)
    node.handle_cache_update(CacheUpdate(node.stamp, []), b"")
    job = worker.finish_job(0.01)
    slots = job.layout.get_slots(np.array([0]), np.arange(64))
    assert cache.layers[0].entries[slots].view(np.int64).ravel().tolist() == list(range(64))
    assert job.layout.block_tables.tolist() == [[0, 1, 4]]  # the parent has the blocks 0 to 3
    assert get_written_segments(job) == [
        CacheSegment(list(range(LAYER_COUNT)), [CHILD_ID], [0], [10])
    ]


def test_late_entries_do_not_extend_a_truncated_sequence():
    worker = Worker()
    cache = worker.node.cache
    store_entries(cache, [0], 0, 100)
    worker.node.handle_leader_message(LiveSequences(worker.stamp, [PARENT_ID], 2, {PARENT_ID: 64}))
    assert (cache.count_entries(0), cache.used_block_count) == (64, 2)
    store_entries(cache, [0, 1], 50, 200)
    store_entries(cache, [1], 0, 50)
    assert (cache.count_entries(0), cache.count_entries(1), cache.used_block_count) == (64, 64, 2)


def test_late_entries_free_no_block_of_a_running_job():
    """The leader has discarded the microbatch, but the plan that says so waits for the store."""
    worker = Worker()
    node, cache = worker.node, worker.node.cache
    store_entries(cache, range(LAYER_COUNT), 0, 64)
    node.handle_leader_message(LiveSequences(worker.stamp, [PARENT_ID], 2, {PARENT_ID: 64}))
    row = Row(PARENT_ID, 64, 40, LAYER_COUNT, None, 0)
    node.handle_leader_message(Microbatch(worker.stamp, 0, 0, [row], [0] * 40))
    [job] = node.jobs
    store_entries(cache, [0], 32, 64)
    layout = cache.create_layout(cache.get_indexes([CHILD_ID]), np.array([0]), np.array([64]))
    assert set(layout.token_slots).isdisjoint(job.layout.token_slots)
    worker.finish_job(0.01)
    assert (cache.count_entries(0), cache.used_block_count) == (64, 4)


def test_push_that_was_queued_before_a_truncation_carries_the_remaining_entries():
    cache = PagedCache(8, 4096, 2**20)
    cache.add_layer(0)
    store_entries(cache, [0], 0, 100)
    cache.set_max_lengths({PARENT_ID: 96})
    pushes = [CacheSegment([0], [PARENT_ID], [start], [100 - start]) for start in (90, 96)]
    segments, (entries,) = read_segments(cache, pushes)
    assert segments == [CacheSegment([0], [PARENT_ID], [90], [6])]
    assert entries.view(np.int64).ravel().tolist() == list(range(90, 96))
