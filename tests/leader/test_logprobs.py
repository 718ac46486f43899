"""A reader of log probabilities gets one for every token, wherever the other readers stand."""

import random
from unittest import mock

import pytest

from layerpool.leader.logprobs import LogprobTable
from layerpool.leader.requests import FINISHED_RETENTION_S, RequestTable
from layerpool.models.interface import (
    RowOptions,
    SamplingOptions,
    SamplingParameters,
    TokenLogprobs,
)
from layerpool.protocol.messages import Row, TokenRun
from layerpool.protocol.routes import Route
from layerpool.scheduler.budget import Budget
from layerpool.scheduler.microbatches import IssuedMicrobatch
from tests.scheduler.pipeline import Pipeline, create_request

SAMPLING = SamplingParameters(0, row_options=RowOptions(top_logprob_count=0))
TOKEN_COUNT = 60
REQUEST = create_request(
    "a", max_tokens=TOKEN_COUNT, sampling_options=SamplingOptions(top_logprob_count=0)
)


class Leader(Pipeline):
    """Each reader is a list of token ids, which accepts runs as a gateway does."""

    def __init__(self):
        super().__init__()
        self.readers = []
        self.runs = []
        self.logprobs = LogprobTable()
        self.requests = RequestTable(
            self.scheduler, self.logprobs, mock.Mock(), (), self.receive_runs, pytest.fail
        )
        self.submit_request("without-logprobs", max_tokens=TOKEN_COUNT)

    def attach_reader(self, known_count, request=REQUEST):
        self.readers.append(list(range(known_count)))
        self.requests.attach_request(self.now_s, request, list(range(known_count)))
        return self.readers[-1]

    def detach_readers(self):
        self.readers.clear()
        self.requests.detach_request(self.now_s, "a", is_gateway_lost=False)

    def receive_runs(self, runs):
        self.runs += runs
        for run in runs:
            if run.request_id == "a" and run.token_ids:
                assert run.logprobs == [TokenLogprobs(-index, [], []) for index in run.token_ids]
                for reader in self.readers:
                    if (offset := len(reader) - run.first_token_index) >= 0:
                        reader += run.token_ids[offset:]

    def run_step(self):
        for sequence in self.scheduler.take_unprepared_sequences():
            self.scheduler.set_sampling(sequence, SAMPLING, None)
            self.scheduler.requeue_sequence(self.now_s, sequence)
        for batch in self.issue_microbatches():
            indexes = [row.token_index for row in batch.rows if row.sampling == SAMPLING]
            self.return_result(batch)
            self.logprobs.record_logprobs(batch, [TokenLogprobs(-i, [], []) for i in indexes])
            with mock.patch.object(batch, "sampled_token_ids", None):  # a refused result
                self.logprobs.record_logprobs(batch, [TokenLogprobs(1, [], [])] * len(indexes))
        self.requests.publish_runs(self.requests.commit_results(self.now_s))
        self.requests.expire_requests(self.now_s, True, lambda: None)


def test_reader_before_the_history_does_not_pause_another_reader():
    leader = Leader()
    first = leader.attach_reader(30)
    leader.run_until(lambda: len(first) == 35)
    second = leader.attach_reader(0)
    for _ in range(5):
        leader.run_step()
    assert len(first) == 40
    leader.run_until_idle()
    assert first == second == list(range(TOKEN_COUNT))


@pytest.mark.parametrize("remaining_index", [20, 30])
def test_backfill_ends_with_the_last_reader_that_needs_it(remaining_index):
    leader = Leader()
    first = leader.attach_reader(30)
    leader.run_until(lambda: len(first) == 35)
    second = leader.attach_reader(remaining_index)
    leader.attach_reader(0)
    leader.run_step()
    leader.readers.pop()
    leader.requests.limit_backfill(leader.now_s, "a", remaining_index)
    assert ("a/backfill" in leader.scheduler.sequences) == (remaining_index < 30)
    leader.run_until_idle()
    assert first == second == list(range(TOKEN_COUNT))


@pytest.mark.parametrize("token_count", [20, TOKEN_COUNT])
def test_resume_uses_the_history_of_a_detached_request(token_count):
    leader = Leader()
    first = leader.attach_reader(0)
    leader.run_until(lambda: len(first) == token_count)
    leader.detach_readers()
    assert leader.attach_reader(5) == first


def test_only_reader_before_the_history_restarts_the_sequence():
    leader = Leader()
    first = leader.attach_reader(30)
    leader.run_until(lambda: len(first) == 35)
    leader.detach_readers()
    second = leader.attach_reader(1)
    assert leader.scheduler.sequences.keys() == {"a", "without-logprobs"}
    leader.run_until_idle()
    assert second == list(range(TOKEN_COUNT))


def test_readers_at_random_indexes_get_all_tokens_and_the_history_expires():
    for seed in range(200):
        leader, generator = Leader(), random.Random(seed)
        for _ in range(8):
            if generator.random() < 0.2:
                leader.detach_readers()
            leader.now_s += generator.choice([0, 0, 0, FINISHED_RETENTION_S])
            for _ in range(generator.choice([0, 1, 3, 20])):
                leader.run_step()
            leader.attach_reader(generator.randrange(TOKEN_COUNT))
        leader.run_until_idle()
        assert leader.readers == [list(range(TOKEN_COUNT))] * len(leader.readers), seed
        leader.now_s += FINISHED_RETENTION_S
        leader.run_step()
        assert not leader.logprobs, seed


@pytest.mark.parametrize("token_count", [2, 5])
def test_repeated_run_has_the_cached_token_count(token_count):
    leader = Leader()
    first, second = (create_request(name, prompt_length=70, cache_group="group") for name in "bc")
    leader.attach_reader(0, first)
    leader.run_until_idle()
    leader.runs.clear()
    leader.attach_reader(0, second)
    leader.run_until(lambda: len(leader.runs) == token_count)
    leader.attach_reader(0, second)
    assert leader.runs[0].cached_token_count == leader.runs[-1].cached_token_count == 64


def test_restarted_sequence_keeps_the_priority_of_a_resume():
    leader = Leader()
    leader.attach_reader(30)
    leader.detach_readers()
    leader.attach_reader(0)
    assert leader.scheduler.sequences["a"].is_replay


def test_remaining_readers_get_all_tokens_after_another_one_leaves():
    for seed in range(200):
        leader, generator = Leader(), random.Random(seed)
        first_indexes = [generator.randrange(TOKEN_COUNT) for _ in range(3)]
        for first_index in first_indexes:
            leader.attach_reader(first_index)
            for _ in range(generator.choice([0, 1, 3, 20])):
                leader.run_step()
        index = generator.randrange(3)
        del leader.readers[index], first_indexes[index]
        leader.requests.limit_backfill(leader.now_s, "a", min(first_indexes))
        leader.run_until_idle()
        assert leader.readers == [list(range(TOKEN_COUNT))] * 2, seed


def create_result(rows, request_ids, token_ids, **fields):
    sequences = [mock.Mock(request_id=request_id) for request_id in request_ids]
    return IssuedMicrobatch(
        0, Route.DECODE, 0.0, Budget(), rows, sequences, sampled_token_ids=token_ids, **fields
    )


def test_samples_after_a_wrong_draft_token_leave_no_logprobs():
    table = LogprobTable()
    for request_id in "ab":
        table.add_request(request_id, f"{request_id}/backfill")
    rows = [Row(1, 0, 4, 1, SAMPLING, 0, draft_count=3), Row(2, 0, 1, 1, SAMPLING, 0)]
    entries = [TokenLogprobs(-index, [], []) for index in range(5)]
    table.record_logprobs(create_result(rows, "ab", [7] * 5, drafts={1: [7, 8, 7]}), entries)
    assert table.find_missing_index("a", 0, 4) == 2
    assert table.add_logprobs(TokenRun("a", 0, [7, 7])).logprobs == entries[:2]
    assert table.add_logprobs(TokenRun("b", 0, [7])).logprobs == entries[4:]


def test_repeated_result_leaves_the_history_aligned_and_a_gap_gives_no_logprobs():
    table = LogprobTable()
    table.add_request("a", "a/backfill")
    for index in (3, 3, 4):  # a revocation repeats a token
        rows = [Row(1, 0, 1, 1, item, index) for item in (None, SamplingParameters(0), SAMPLING)]
        batch = create_result(rows, "cba", [7, 7])
        table.record_logprobs(batch, [TokenLogprobs(-index, [], [])])
    expected = [TokenLogprobs(-index, [], []) for index in (3, 4)]
    assert table.add_logprobs(TokenRun("a", 3, [7, 7])).logprobs == expected
    assert not table.add_logprobs(TokenRun("a", 2, [7, 7])).logprobs
