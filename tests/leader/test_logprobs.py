"""A reader of log probabilities gets one for every token, wherever the other readers stand."""

from types import SimpleNamespace

from layerpool.leader.logprobs import LogprobTable
from layerpool.models.interface import RowOptions, SamplingParameters, TokenLogprobs
from layerpool.protocol.messages import TokenRun

SAMPLING = SamplingParameters(0, row_options=RowOptions(top_logprob_count=0))


def create_logprobs(token_index):
    return TokenLogprobs(-token_index, [], [])


def record_token(table, token_index, is_accepted=True):
    """The microbatch also has a prefill row, and a row without log probabilities."""
    samplings = [None, SamplingParameters(0), SAMPLING]
    batch = SimpleNamespace(
        rows=[SimpleNamespace(sampling=item, token_index=token_index) for item in samplings],
        sequences=[SimpleNamespace(request_id=request_id) for request_id in "cba"],
        sampled_token_ids=[1, 2] if is_accepted else None,
    )
    table.record_logprobs(batch, [create_logprobs(token_index)])


def test_history_serves_readers_from_its_start_on():
    table = LogprobTable()
    assert table.follow_logprobs("a", known_count=3) is None
    for token_index in (3, 3, 4):  # a revocation repeats a token
        record_token(table, token_index)
    record_token(table, 5, is_accepted=False)
    assert table.add_logprobs(TokenRun("a", 3, [7, 7])).logprobs == [*map(create_logprobs, (3, 4))]
    assert [table.follow_logprobs("a", count) for count in (4, 9)] == [4, 5]
    assert not table.add_logprobs(TokenRun("a", 2, [7, 7])).logprobs


def test_reader_before_the_history_restarts_the_sequence():
    table = LogprobTable()
    table.follow_logprobs("a", known_count=3)
    assert table.follow_logprobs("a", known_count=1) is None
    for token_index in (3, 1):  # the first is a result for the discarded sequence
        record_token(table, token_index)
    assert table.add_logprobs(TokenRun("a", 1, [7])).logprobs == [create_logprobs(1)]
