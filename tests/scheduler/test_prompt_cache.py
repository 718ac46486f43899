"""The bound on the entries that the prompt route's owners hold."""

from layerpool.scheduler import delays
from layerpool.scheduler.prompt_cache import RELEASE_TRANSIT_S, RETENTION_S, PromptCacheLedger
from layerpool.scheduler.sequences import Sequence
from layerpool.scheduler.states import SequenceState
from tests.scheduler.pipeline import MANIFEST
from tests.scheduler.test_prompt_route import TwoRoutes


def create_sequence(sequence_id, length, prefix=(), state=SequenceState.WAITING):
    sequence = Sequence("", None, [], length, sequence_id, state)
    sequence.set_prefix(prefix)
    return sequence


def test_one_sequence_fits_whatever_its_length():
    assert PromptCacheLedger(64).has_capacity_for(create_sequence(0, 1000))


def test_shared_prefix_counts_once_at_its_longest():
    ledger = PromptCacheLedger(640)
    reader = create_sequence(2, 384, ((1, 320),), SequenceState.PROMPT_ROUTE)
    assert ledger.update_lengths(0, [reader, create_sequence(3, 50)], []) == {1: 320, 2: 64}
    assert ledger.has_capacity_for(create_sequence(0, 576, ((1, 512),)))
    assert not ledger.has_capacity_for(create_sequence(0, 577, ((1, 512),)))
    assert not ledger.has_capacity_for(create_sequence(0, 300))


def test_entries_count_until_the_workers_have_freed_them():
    ledger, waiting = PromptCacheLedger(640), create_sequence(0, 400)
    ledger.record_sequence(0, create_sequence(1, 400))
    assert ledger.update_lengths(RETENTION_S / 2, [], []) == {1: 400}
    assert ledger.update_lengths(RETENTION_S + RELEASE_TRANSIT_S / 2, [], []) == {}
    assert not ledger.has_capacity_for(waiting)
    ledger.update_lengths(RETENTION_S + 2 * RELEASE_TRANSIT_S, [], [])
    assert ledger.has_capacity_for(waiting)


def test_rows_in_flight_keep_the_entries_of_a_released_sequence():
    assert PromptCacheLedger(640).update_lengths(0, [], [((1, 64), (2, 10))]) == {1: 64, 2: 10}


def test_prompt_route_waits_for_handovers_at_the_bound(monkeypatch):
    pipeline, token_counts = TwoRoutes(), []
    monkeypatch.setattr(delays, "OVERFLOW_RATE_WEIGHT", 0.0)
    monkeypatch.setattr(pipeline.scheduler.handovers, "is_congested", lambda now_s: False)
    monkeypatch.setattr("layerpool.scheduler.handover.HANDOVER_TIMEOUT_S", 10**6)
    pipeline.confirming_stages, stages = (), pipeline.confirming_stages
    sequences = [pipeline.submit_request(f"{i}", prompt_length=3000) for i in range(14)]

    def record_token_count():
        token_counts.append(sum(pipeline.scheduler.update_prompt_lengths(pipeline.now_s).values()))
        if len(token_counts) == 1000:
            pipeline.confirming_stages = stages
        return all(sequence.output_token_ids for sequence in sequences)

    pipeline.run_until(record_token_count)
    assert max(token_counts) == MANIFEST.max_prompt_cache_tokens // 3000 * 3000
