"""Drafts on a pipeline whose model repeats its prompt, or generates tokens that never recur."""

import random

import pytest

from layerpool.planner.interface import PipelineTiming
from layerpool.protocol.draft_jobs import DraftResult, Proposal
from layerpool.protocol.measurements import LayerCost
from layerpool.protocol.messages import AcceptedDraft
from layerpool.scheduler.sequences import Sequence
from layerpool.scheduler.speculation.lookup import NgramLookup
from layerpool.scheduler.speculation.model_drafts import MAX_TIMEOUT_S, ModelDrafter
from layerpool.scheduler.speculation.policy import MAX_DRAFT_COUNT
from layerpool.scheduler.speculation.round_trips import RoundTripFit
from tests.scheduler.pipeline import LAYER_COUNT, Pipeline, change_capacity, create_request

PERIOD = 10  # the length of a prompt


class DraftingPipeline(Pipeline):
    def __init__(self, period=PERIOD, token_s=0.0005, granted_count=10**6, true_token_s=None):
        super().__init__()
        self.period = period
        self._true_cost = LayerCost(0.01, true_token_s or token_s, 0.0)
        timing = PipelineTiming(LayerCost(0.01, token_s, 0.0), 2, 6, 0, 0, 0)
        change_capacity(self.scheduler, timing=timing)
        self.scheduler.speculator.enable_drafts(lambda request_id: granted_count)

    def return_result(self, batch):
        indexes = [row.token_index + i for row in batch.rows for i in range(row.sample_count)]
        token_ids = [index % self.period for index in indexes]
        self.now_s += LAYER_COUNT * self._true_cost.predict_duration_s(len(batch.token_ids), 0)
        self.scheduler.record_result(self.now_s, batch.microbatch_id, LAYER_COUNT, token_ids)

    def run_step(self):
        super().run_step()
        self.scheduler.validate_state()

    def run_until_draft(self):
        self.run_until(lambda: self.rows and self.rows[-1].draft_count == MAX_DRAFT_COUNT)


@pytest.mark.parametrize(
    ("token_ids", "expected_ids"),
    [
        ([1, 2, 3], []),
        ([1, 2, 7, 8, 9, 5, 2, 6, 1, 2], [7, 8, 9, 5]),  # the longest match
        ([2, 7, 0, 2, 8, 9, 1, 2], [8, 9, 1, 2]),  # the last one
        ([5, 1, 2, 1, 2], [1, 2, 1, 2]),
    ],
)
def test_lookup_continues_an_earlier_occurrence(token_ids, expected_ids):
    sequence = Sequence("a", None, token_ids[1:])
    request = create_request("a", prompt_length=1)
    request.prompt_token_ids[:] = token_ids[:1]
    sequence.attach_reader(request)
    assert NgramLookup().propose_tokens(sequence, 4).token_ids == expected_ids


def test_repetitive_output_takes_few_rows_and_ends_at_max_tokens():
    pipeline = DraftingPipeline()
    pipeline.submit_request("a", max_tokens=200)
    pipeline.run_until_idle()
    assert pipeline.outputs["a"] == [index % PERIOD for index in range(200)]
    assert len(pipeline.rows) < 40
    assert sum(row.token_count for row in pipeline.rows) == PERIOD + 199  # nothing twice


@pytest.mark.parametrize("stop_id", range(50, 59))
def test_stop_token_at_any_index_of_a_draft_ends_the_output(stop_id):
    pipeline = DraftingPipeline(period=100)
    pipeline.submit_request("a", prompt_length=100, max_tokens=200, stop_token_ids=(stop_id,))
    pipeline.run_until_idle()
    assert pipeline.outputs["a"] == list(range(stop_id + 1))
    assert pipeline.rows[-1].draft_count == MAX_DRAFT_COUNT


def test_draft_ends_at_the_grant():
    pipeline = DraftingPipeline(granted_count=30)
    pipeline.submit_request("a", max_tokens=50)
    pipeline.run_until_idle()
    assert max(row.token_index + row.sample_count for row in pipeline.rows if row.draft_count) == 30


@pytest.mark.parametrize(
    ("fields", "stream_count", "prompt_length"),
    [({"period": 10**6}, 1, 1), ({"token_s": 0.1}, 2, PERIOD), ({}, 40, PERIOD)],
    ids=["no token recurs", "a draft token costs as much as a row", "many streams"],
)
def test_nothing_is_drafted_without_a_gain(fields, stream_count, prompt_length):
    pipeline = DraftingPipeline(**fields)
    for index in range(stream_count):
        pipeline.submit_request(str(index), prompt_length=prompt_length, max_tokens=1000)
    pipeline.run_until(lambda: sum(map(len, pipeline.outputs.values())) > 100 * stream_count)
    assert not any(row.draft_count for row in pipeline.rows)


@pytest.mark.parametrize(
    ("token_s", "true_token_s"), [(0.003, 0.001), (0.001, 0.006), (0.1, 0.001)]
)
def test_round_trips_correct_the_predicted_cost_of_a_draft_token(token_s, true_token_s):
    pipeline = DraftingPipeline(token_s=token_s, true_token_s=true_token_s)
    for request_id in "abcd":
        pipeline.submit_request(request_id, max_tokens=40)
        pipeline.run_until_idle()
    policy, expected = pipeline.scheduler.speculator.policy, true_token_s / (0.01 + true_token_s)
    assert policy.token_s / policy.cycle_s == pytest.approx(expected, rel=0.15)


def test_cost_of_a_draft_token_is_found_while_the_speed_changes():
    generator, fit, base_s = random.Random(0), RoundTripFit(), 0.1
    for _ in range(1000):
        if generator.random() < 0.05:
            base_s = generator.uniform(0.05, 0.3)
        count, stall_s = generator.choice([0, 0, 1, 3]), 2.0 * (generator.random() < 0.02)
        fit.record_round_trip(count, base_s * (1 + 0.2 * count) * generator.gauss(1, 0.1) + stall_s)
    assert fit.estimate_ratio(prior_ratio=0.9) == pytest.approx(0.2, rel=0.15)


def test_accepted_tokens_are_computed_again_after_a_new_plan():
    pipeline = DraftingPipeline()
    sequence = pipeline.submit_request("a", max_tokens=200)
    pipeline.run_until_draft()
    for epoch, is_in_flight in enumerate([False, True], 1):
        if is_in_flight:
            [batch] = pipeline.issue_microbatches()
            pipeline.return_result(batch)
        pipeline.scheduler.start_epoch(epoch, 0, has_prompt_route=False)
        pipeline.scheduler.commit_results(pipeline.now_s)
        committed_length = sequence.committed_length
        [batch] = pipeline.issue_microbatches()
        [row] = batch.rows
        assert (row.start_position, row.accepted_count) == (committed_length, 0)
        assert row.known_count > 1
        pipeline.return_result(batch)
        pipeline.scheduler.commit_results(pipeline.now_s)


def test_assignments_name_the_accepted_drafts_of_the_rows_in_flight():
    pipeline = DraftingPipeline()
    sequence = pipeline.submit_request("a", max_tokens=200)
    pipeline.run_until_draft()
    last_row = pipeline.rows[-1]
    pipeline.issue_microbatches()
    expected = AcceptedDraft(sequence.sequence_id, last_row.known_end, last_row.draft_count)
    assert pipeline.scheduler.list_accepted_drafts() == [expected]


def test_draft_in_flight_lengthens_the_predicted_gap():
    pipeline = DraftingPipeline()
    pipeline.submit_request("a", max_tokens=200)
    pipeline.run_until_draft()
    assert pipeline.scheduler.predict_draft_s() == 0
    [batch] = pipeline.issue_microbatches()
    expected_s = batch.rows[0].draft_count * LAYER_COUNT * 0.0005
    assert pipeline.scheduler.predict_draft_s() == pytest.approx(expected_s, rel=0.1)


def run_with_draft_model(token_offset, duration_s):
    """Return the count of rows, and of the waits for the draft model, for 300 tokens."""
    pipeline, wait_count = DraftingPipeline(period=10**6), 0
    scheduler = pipeline.scheduler
    drafter = ModelDrafter(scheduler.speculator, scheduler.admitted, has_model=True)
    pipeline.submit_request("a", prompt_length=1, max_tokens=300)
    while scheduler.sequences:
        pipeline.run_step()
        if job := drafter.create_job(pipeline.now_s):
            wait_count += drafter.is_awaited(pipeline.now_s)
            assert not drafter.is_awaited(pipeline.now_s + MAX_TIMEOUT_S)
            proposals = []
            for request in job.requests:
                start, count = request.token_index + token_offset, request.max_count
                proposals.append(
                    Proposal(request.token_index, list(range(start, start + count)), [9] * count)
                )
            drafter.record_result(pipeline.now_s + duration_s, DraftResult(proposals))
    assert pipeline.outputs["a"] == list(range(300))
    return len(pipeline.rows), wait_count


def test_rows_wait_for_a_draft_model_that_is_right():
    row_count, wait_count = run_with_draft_model(token_offset=0, duration_s=0.01)
    assert row_count - 3 <= wait_count <= row_count < 40


@pytest.mark.parametrize(("token_offset", "duration_s"), [(1, 0.01), (0, 1.0)])
def test_rows_stop_waiting_for_a_draft_model_that_is_wrong_or_slow(token_offset, duration_s):
    assert run_with_draft_model(token_offset, duration_s)[1] < 60


def test_draft_model_computes_a_returning_stream_again_without_a_wait():
    pipeline = DraftingPipeline(period=10**6)
    scheduler = pipeline.scheduler
    drafter = ModelDrafter(scheduler.speculator, scheduler.admitted, has_model=True)
    sequence = pipeline.submit_request("a", prompt_length=100, max_tokens=300)
    pipeline.run_until(lambda: len(sequence.output_token_ids) > 2)

    def run_job():
        job = drafter.create_job(pipeline.now_s)
        assert not drafter.is_awaited(pipeline.now_s)
        proposals = [Proposal(0, [], []) for _ in job.requests]
        drafter.record_result(pipeline.now_s, DraftResult(proposals))
        return job.live_ids, [request.max_count for request in job.requests]

    assert run_job() == ([sequence.sequence_id], [0])
    scheduler.detach_request(pipeline.now_s, "a")
    assert run_job() == ([], [])
    scheduler.attach_request(pipeline.now_s, sequence.request, [])
    assert run_job() == ([sequence.sequence_id], [0])
