"""A worker whose jobs end when the test says so."""

from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from layerpool.models.interface import SamplingParameters
from layerpool.protocol.messages import Microbatch, Revocation, Row
from layerpool.protocol.plans import Stage
from layerpool.protocol.routes import MIN_PROMPT_SHARE, Lane, Route
from layerpool.worker.cache.paged import PagedCache
from layerpool.worker.deferral import SlowdownDetector
from layerpool.worker.node import WorkerNode
from layerpool.worker.route_sharing import (
    BACKGROUND_SLICE_S,
    MAX_DECODE_SLICE_S,
    MAX_QUEUED_DECODE_S,
)
from tests.worker.test_fence import create_assignment

LAYER_COUNT = 4


class Worker:
    def __init__(self, prompt_stages=()):
        self.port = mock.Mock()
        manifest = SimpleNamespace(layer_count=LAYER_COUNT, activation_bytes=8)
        self.node = WorkerNode("pool", "worker", 1, manifest, PagedCache(8, 4096, 2**24), self.port)
        assignment = create_assignment(1, 100, Revocation(0, 0), LAYER_COUNT)
        incarnations = {"worker": 1, "other": 2}
        plan = replace(
            assignment.live_plans[0], prompt_stages=prompt_stages, incarnations=incarnations
        )
        self.node.handle_leader_message(replace(assignment, live_plans=(plan,)))
        for layer in range(LAYER_COUNT):
            self.node.add_layer(layer, mock.Mock())
        self.stamp = assignment.stamp
        self.microbatch_count = 0

    def send_microbatch(self, decode_count, prompt_start=None, **fields):
        microbatch_id, self.microbatch_count = 2 * self.microbatch_count, self.microbatch_count + 1
        rows = [
            Row(100 + microbatch_id, 0, 1, LAYER_COUNT, SamplingParameters(0), 0)
        ] * decode_count
        if prompt_start is not None:
            rows.append(Row(1, prompt_start, 50, LAYER_COUNT, None, 0))
        token_ids = [0] * sum(row.token_count for row in rows)
        self.node.handle_leader_message(
            Microbatch(
                self.stamp,
                microbatch_id,
                0,
                rows,
                token_ids,
                decode_row_count=decode_count,
                **fields,
            )
        )

    def finish_job(self, layer_duration_s, job_index=0):
        job = self.node.jobs[job_index]
        job.layer_durations_s = [layer_duration_s] * len(job.layers)
        job.activations = np.zeros((len(job.layout.token_rows), 8), np.uint8)
        self.node.finish_job(job)
        return job

    def get_result_ids(self):
        messages = [call.args[0] for call in self.port.send_to_leader.call_args_list]
        return [message.microbatch_id for message in messages if hasattr(message, "end_layer")]


def create_worker_with_running_chunk():
    worker = Worker((Stage("worker", 0, LAYER_COUNT),))
    worker.send_microbatch(0, prompt_start=0, route=Route.PROMPT)
    return worker


def test_decode_overtakes_a_running_prompt_chunk():
    worker = create_worker_with_running_chunk()
    worker.send_microbatch(1)
    assert [job.min_thread_share for job in worker.node.jobs] == [MIN_PROMPT_SHARE, 1]
    worker.finish_job(0.001, job_index=1)
    assert worker.get_result_ids() == [2]
    layer_counts = []
    while worker.node.jobs:
        layer_counts.append(len(worker.finish_job(0.4 * BACKGROUND_SLICE_S).layers))
    assert (layer_counts, worker.get_result_ids()) == ([1, 2, 1], [2, 0])


def test_exactly_one_prompt_job_exists_beside_endless_decodes():
    worker = create_worker_with_running_chunk()
    for index in range(1, 50):
        worker.send_microbatch(0, prompt_start=50 * index, route=Route.PROMPT)
    for _ in range(100):
        for _ in range(2):
            worker.send_microbatch(1, expected_gap_s=100)
        worker.finish_job(0.02)
        job_count = sum(job.is_preemptible for job in worker.node.jobs)
        assert job_count == 1 or (job_count == 0 and worker.node.cache.needs_resize)


def test_resize_waits_for_the_running_chunk_without_blocking_decodes():
    worker = create_worker_with_running_chunk()
    node = worker.node
    node.cache.prepare_free_blocks(200)
    for _ in range(5):
        worker.send_microbatch(1, expected_gap_s=100)
    assert node.cache.needs_resize
    for expected_job_count in (3, 2, 1):
        assert len(node.jobs) == expected_job_count
        worker.finish_job(0.001)
    assert (node.cache.needs_resize, len(node.jobs)) == (False, 3)


def test_endless_decodes_do_not_starve_the_resize_of_the_prompt_cache():
    worker = Worker()
    for _ in range(5):
        worker.send_microbatch(1, expected_gap_s=100)
    worker.node.caches.prompts.prepare_free_blocks(200)
    for _ in range(2):
        assert worker.node.caches.prompts.needs_resize
        worker.finish_job(0.001)
    assert not worker.node.caches.prompts.needs_resize


@pytest.mark.parametrize(
    ("sequence_id", "start_position", "prefix", "is_preempting"),
    [(1, 0, (), False), (1, 100, (), False), (2, 64, ((1, 64),), False), (2, 32, ((1, 32),), True)],
)
def test_job_does_not_preempt_a_chunk_that_writes_its_entries(
    sequence_id, start_position, prefix, is_preempting
):
    """The chunk recomputes positions 50 to 99 of sequence 1."""
    worker = create_worker_with_running_chunk()
    worker.send_microbatch(0, prompt_start=50, route=Route.PROMPT)
    while worker.node.jobs:
        worker.finish_job(0.001)
    worker.send_microbatch(0, prompt_start=50, route=Route.PROMPT)
    row = Row(sequence_id, start_position, 1, LAYER_COUNT, None, 0, prefix)
    worker.node.handle_leader_message(Microbatch(worker.stamp, 6, 0, [row], [0]))
    assert len(worker.node.jobs) == 1 + is_preempting
    assert not worker.node.get_progress(Lane.DECODE).is_blocked
    worker.finish_job(0.001)
    assert [job.microbatch.microbatch_id for job in worker.node.jobs] == [6]


def test_microbatch_from_the_owner_of_the_other_route_is_refused():
    worker = Worker((Stage("other", 0, 2), Stage("worker", 2, LAYER_COUNT)))
    stamp = replace(worker.stamp, node="other", incarnation=2)
    rows = [Row(1, 0, 1, LAYER_COUNT, None, 0)]
    worker.node.handle_microbatch(Microbatch(stamp, 0, 2, rows, []), bytes(8))
    assert (worker.node.rejected_frame_count, worker.node.jobs) == (1, [])
    worker.node.handle_microbatch(Microbatch(stamp, 0, 2, rows, [], route=Route.PROMPT), bytes(8))
    assert len(worker.node.jobs) == 1


def test_shorter_stage_of_a_new_plan_does_not_overtake_the_previous_plan():
    worker = Worker()
    for _ in range(3):
        worker.send_microbatch(1)
    node, stages = worker.node, (Stage("worker", 0, 1), Stage("other", 1, LAYER_COUNT))
    plans = (*node.plans, replace(node.plans[0], epoch=2, first_microbatch_id=6, stages=stages))
    worker.stamp = replace(worker.stamp, epoch=2)
    node.handle_leader_message(
        replace(node.assignment, stamp=worker.stamp, live_plans=plans, fence=None)
    )
    worker.send_microbatch(1)
    jobs = [worker.finish_job(0.001) for _ in range(4)]
    assert [job.microbatch.microbatch_id for job in jobs] == [0, 2, 4, 6]


def create_measured_worker(layer_duration_s):
    """The worker has finished microbatch 0, as one job, because its speed was unknown."""
    worker = Worker()
    worker.send_microbatch(1)
    assert len(worker.finish_job(layer_duration_s).layers) == LAYER_COUNT
    return worker


@pytest.mark.parametrize(
    ("slice_ratio", "expected_layer_counts"),
    [(0.24, [4]), (0.3, [3, 1]), (0.4, [2, 2]), (3, [1, 1, 1, 1])],
)
def test_long_decode_job_runs_in_slices_of_whole_layers(slice_ratio, expected_layer_counts):
    layer_duration_s = slice_ratio * MAX_DECODE_SLICE_S
    worker = create_measured_worker(layer_duration_s)
    worker.send_microbatch(1)
    layer_counts = []
    while worker.node.jobs:
        assert worker.get_result_ids() == [0]
        layer_counts.append(len(worker.finish_job(layer_duration_s).layers))
    assert layer_counts == expected_layer_counts
    assert worker.get_result_ids() == [0, 2]


def test_slicing_ends_when_the_speed_returns():
    worker = create_measured_worker(MAX_DECODE_SLICE_S)
    worker.send_microbatch(1)
    assert [len(worker.finish_job(0.001).layers) for _ in range(2)] == [1, LAYER_COUNT - 1]


@pytest.mark.parametrize(("duration_ratio", "expected_job_count"), [(0.9, 2), (1.1, 1)])
def test_only_a_short_decode_job_is_queued_behind_another(duration_ratio, expected_job_count):
    worker = create_measured_worker(duration_ratio * MAX_QUEUED_DECODE_S / LAYER_COUNT)
    for _ in range(2):
        worker.send_microbatch(1)
    assert len(worker.node.jobs) == expected_job_count


def test_slices_of_two_microbatches_do_not_interleave():
    worker = create_measured_worker(MAX_DECODE_SLICE_S)
    for _ in range(2):
        worker.send_microbatch(1)
    jobs = [worker.finish_job(MAX_DECODE_SLICE_S) for _ in range(2 * LAYER_COUNT)]
    assert [job.microbatch.microbatch_id for job in jobs] == [2] * LAYER_COUNT + [4] * LAYER_COUNT


@pytest.mark.parametrize(
    ("slices", "expected_duration_s"),
    [
        ([(0, 0, 4, False)], 4),
        ([(0, 0, 1, False), (0, 1, 3, False), (0, 3, 4, False)], 4),
        ([(0, 0, 2, False), (2, 0, 9, True), (0, 2, 4, False)], 4),
        ([(0, 0, 2, False), (2, 2, 4, False)], 2),  # two microbatches
        ([(0, 0, 1, False), (0, 3, 4, False)], 1),  # two stages
    ],
)
def test_slowdown_detector_counts_the_slices_of_a_stage_as_one_job(slices, expected_duration_s):
    """Each layer takes 1 s."""
    detector = SlowdownDetector()
    for microbatch_id, start_layer, end_layer, is_background in slices:
        microbatch = SimpleNamespace(
            microbatch_id=microbatch_id, next_layer=start_layer, is_background=is_background
        )
        durations_s = [1.0] * (end_layer - start_layer)
        detector.record_job(
            SimpleNamespace(
                microbatch=microbatch, end_layer=end_layer, layer_durations_s=durations_s
            )
        )
    queued = [SimpleNamespace(is_background=False)]
    assert detector.estimate_backlog_s(queued) == expected_duration_s


def run_mixed_microbatches(layer_duration_s):
    worker = Worker()
    for index in range(8):
        worker.send_microbatch(1, prompt_start=50 * index, expected_gap_s=0.8)
    while worker.node.jobs:
        job_index = np.argmin([job.is_preemptible for job in worker.node.jobs])
        is_prompt = worker.node.jobs[job_index].layout.token_counts.max() > 1
        worker.finish_job(layer_duration_s if is_prompt else layer_duration_s / 10, job_index)
    return worker.get_result_ids()


def test_worker_at_the_expected_speed_splits_nothing():
    assert run_mixed_microbatches(0.025) == list(range(0, 16, 2))


def test_slow_worker_computes_the_queued_decode_rows_before_the_prompt_rows():
    assert run_mixed_microbatches(0.025 / 0.3) == [*range(0, 16, 2), *range(5, 16, 2)]


def test_replayed_row_skips_the_layers_of_its_stage_past_its_exit():
    worker = Worker()
    rows = [Row(2, 0, 1, LAYER_COUNT, SamplingParameters(0), 0), Row(1, 0, 50, 1, None, 0)]
    worker.node.handle_leader_message(Microbatch(worker.stamp, 0, 0, rows, [0] * 51))
    jobs = [worker.finish_job(0.01) for _ in range(2)]
    assert [(len(job.layers), len(job.layout.token_rows)) for job in jobs] == [(1, 51), (3, 1)]
    assert worker.get_result_ids() == [0]


def test_short_chunk_overtakes_a_long_one_between_two_slices():
    worker = Worker(prompt_stages=(Stage("worker", 0, LAYER_COUNT),))
    worker.send_microbatch(0, prompt_start=0, route=Route.PROMPT)
    short = Microbatch(
        worker.stamp, 2, 0, [Row(2, 0, 5, LAYER_COUNT, None, 0)], [0] * 5, route=Route.PROMPT
    )
    worker.node.handle_leader_message(replace(short, is_short=True))
    worker.finish_job(BACKGROUND_SLICE_S)
    while not worker.get_result_ids():
        worker.finish_job(BACKGROUND_SLICE_S)
    assert worker.get_result_ids() == [2]
    progress = worker.node.get_progress(Lane.PROMPT)
    assert (progress.oldest_microbatch_id, progress.forwarded_microbatch_ids) == (0, {})
