"""The entries of draft tokens count only once the leader has accepted them."""

import pytest
from msgspec.structs import replace

from layerpool.models.interface import SamplingParameters
from layerpool.protocol.messages import AcceptedDraft, CacheSegment, Microbatch, Revocation, Row
from layerpool.worker.cache.updates import read_segments
from layerpool.worker.jobs import get_written_segments
from tests.worker.test_execution_order import LAYER_COUNT, Worker
from tests.worker.test_fence import SEQUENCE_ID, create_assignment

LAYERS = list(range(LAYER_COUNT))


def send_row(worker, start, token_count, **fields):
    row = Row(SEQUENCE_ID, start, token_count, LAYER_COUNT, SamplingParameters(0), 0, **fields)
    microbatch = Microbatch(worker.stamp, 2 * start, 0, [row], [0] * token_count)
    worker.node.handle_leader_message(microbatch)


def list_lengths(worker):
    return [worker.node.cache.count_entries(layer) for layer in LAYERS]


@pytest.fixture
def worker():
    """It has 5 known entries, and those of 4 draft tokens."""
    worker = Worker()
    send_row(worker, 0, 9, draft_count=4)
    job = worker.finish_job(0.01)
    assert get_written_segments(job) == [CacheSegment(LAYERS, [SEQUENCE_ID], [0], [5])]
    return worker


def test_draft_is_neither_counted_nor_copied(worker):
    assert list_lengths(worker) == [5] * LAYER_COUNT
    pull = CacheSegment([0], [SEQUENCE_ID], [5], [1])
    assert read_segments(worker.node.cache, [pull]) == ([], [])


def test_next_row_counts_and_publishes_the_accepted_entries(worker):
    send_row(worker, 7, 4, accepted_count=2, draft_count=3)
    job = worker.finish_job(0.01)
    assert get_written_segments(job) == [CacheSegment(LAYERS, [SEQUENCE_ID], [5], [3])]
    assert list_lengths(worker) == [8] * LAYER_COUNT


@pytest.mark.parametrize(("start", "expected_length"), [(5, 8), (4, 5)])
def test_assignment_counts_the_entries_of_the_draft_that_it_names(worker, start, expected_length):
    drafts = [AcceptedDraft(SEQUENCE_ID, start, 3)]
    worker.node.handle_leader_message(replace(worker.node.assignment, accepted_drafts=drafts))
    assert list_lengths(worker) == [expected_length] * LAYER_COUNT


def test_fence_voids_a_draft(worker):
    """After it, another worker may have computed other draft tokens at the same position."""
    assignment = create_assignment(2, 100, Revocation(1, 100), LAYER_COUNT)
    drafts = [AcceptedDraft(SEQUENCE_ID, 5, 3)]
    worker.node.handle_leader_message(replace(assignment, accepted_drafts=drafts))
    assert list_lengths(worker) == [5] * LAYER_COUNT


def test_row_waits_for_a_layer_that_did_not_compute_its_accepted_draft(worker):
    node = worker.node
    node.evict_layer(1)
    node.add_layer(1, node.layers[0])
    node.cache.layers[1].lengths[node.cache.indexes[SEQUENCE_ID]] = 5
    send_row(worker, 7, 1, accepted_count=2)
    assert (node.jobs, list_lengths(worker)) == ([], [7, 5, 7, 7])


def test_draft_overwrites_no_entry_that_counts(worker):
    send_row(worker, 3, 3, draft_count=2)
    assert not worker.node.jobs
