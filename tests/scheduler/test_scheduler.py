import pytest

from layerpool.leader.sequence_log import SequenceLogWriter
from layerpool.models.interface import (
    BLOCK_TOKEN_COUNT,
)
from layerpool.planner.interface import PipelineTiming
from layerpool.protocol.epochs import Stamp
from layerpool.protocol.measurements import LayerCost
from layerpool.protocol.messages import LogEntry, Revocation, TrustedCache
from layerpool.scheduler.admission import OVERSIZED_TIMEOUT_S
from layerpool.scheduler.table import DETACHED_GRACE_S
from layerpool.worker.sequence_log import SequenceLogReplica
from tests.scheduler.pipeline import (
    LAYER_COUNT,
    MANIFEST,
    Pipeline,
    change_capacity,
    create_request,
    start_streams,
)


def test_long_prompt_is_prefilled_in_contiguous_chunks():
    pipeline = Pipeline()
    pipeline.submit_request("a", prompt_length=3000, max_tokens=2)
    pipeline.run_until_idle()
    ends = [row.start_position + row.token_count for row in pipeline.rows]
    assert len(ends) > 3
    assert [row.start_position for row in pipeline.rows] == [0, *ends[:-1]]
    assert [end for end, row in zip(ends, pipeline.rows, strict=True) if row.sampling] == [
        3000,
        3001,
    ]


def test_running_stream_gets_a_token_in_each_cycle_during_a_long_prefill():
    pipeline = Pipeline()
    pipeline.submit_request("running", max_tokens=1000)
    pipeline.run_until(lambda: pipeline.outputs)
    pipeline.submit_request("long", prompt_length=4000)
    for _ in range(10):
        pipeline.run_step()
    assert pipeline.outputs == {"running": list(range(11))}


def test_rows_of_one_sequence_are_committed_in_order():
    pipeline = Pipeline()
    sequence = pipeline.submit_request("a", prompt_length=3000)
    first, *others = pipeline.issue_microbatches()
    assert others
    for batch in others:
        pipeline.return_result(batch)
    pipeline.scheduler.commit_results(pipeline.now_s)
    assert sequence.committed_length == 0
    pipeline.return_result(first)
    pipeline.scheduler.commit_results(pipeline.now_s)
    assert sequence.committed_length == sequence.issued_length
    assert not pipeline.scheduler.in_flight


def test_incomplete_unknown_and_repeated_results_are_ignored():
    pipeline = Pipeline()
    pipeline.submit_request("a", prompt_length=1)
    [batch], scheduler = pipeline.issue_microbatches(), pipeline.scheduler
    scheduler.record_result(pipeline.now_s, batch.microbatch_id, LAYER_COUNT - 1, [1])
    scheduler.record_result(pipeline.now_s, batch.microbatch_id, LAYER_COUNT, [])
    scheduler.record_result(pipeline.now_s, batch.microbatch_id + 1, LAYER_COUNT, [2])
    scheduler.record_result(pipeline.now_s, batch.microbatch_id, LAYER_COUNT, [3])
    scheduler.record_result(pipeline.now_s, batch.microbatch_id, LAYER_COUNT, [4])
    assert [run.token_ids for run in scheduler.commit_results(pipeline.now_s)[0]] == [[3]]


def test_backlog_of_one_key_does_not_delay_another_key():
    pipeline = Pipeline(capacity=BLOCK_TOKEN_COUNT)
    for index in range(40):
        pipeline.submit_request(f"burst-{index}", api_key_id="burst")
    pipeline.run_until(lambda: len(pipeline.outputs) == 5)
    for index in range(3):
        pipeline.submit_request(f"other-{index}", api_key_id="other")
    pipeline.run_until_idle()
    assert list(pipeline.outputs).index("other-2") <= 5 + 2 * 3 + 1
    assert len(pipeline.outputs) == 43


def test_long_prompt_is_not_starved_by_short_ones():
    pipeline = Pipeline(capacity=2048)
    pipeline.submit_request("long", prompt_length=2000)
    for index in range(200):
        pipeline.submit_request(str(index), api_key_id=str(index))
        pipeline.run_step()
    assert 0 < list(pipeline.outputs).index("long") < 100


def test_large_max_tokens_does_not_reserve_a_whole_context():
    pipeline = Pipeline(capacity=MANIFEST.max_context_tokens)
    for index in range(20):
        pipeline.submit_request(str(index), max_tokens=8000)
    pipeline.run_until(lambda: len(pipeline.outputs) == 20)
    assert pipeline.scheduler.preemption_count == 0


def test_newest_sequence_is_preempted_and_continues_at_its_next_index():
    pipeline = Pipeline()
    older, newer = (pipeline.submit_request(name, max_tokens=40) for name in ("older", "newer"))
    pipeline.run_until(lambda: len(newer.output_token_ids) == 5)
    previous_id = newer.sequence_id
    pipeline.set_capacity(2 * BLOCK_TOKEN_COUNT)
    pipeline.run_until(lambda: pipeline.scheduler.preemption_count)
    assert list(pipeline.scheduler.admitted.values()) == [older]
    pipeline.run_until_idle()
    assert pipeline.outputs == {"older": list(range(40)), "newer": list(range(40))}
    assert newer.sequence_id > previous_id
    assert pipeline.scheduler.preemption_count == 1


def test_request_larger_than_the_cache_fails_and_unblocks_the_queue():
    pipeline = Pipeline(capacity=64)
    pipeline.submit_request("large", prompt_length=100)
    pipeline.submit_request("small")
    pipeline.run_step()
    assert pipeline.scheduler.expire_sequences(pipeline.now_s, is_capacity_settled=True) == []
    pipeline.now_s += OVERSIZED_TIMEOUT_S
    assert pipeline.scheduler.expire_sequences(pipeline.now_s, is_capacity_settled=False) == []
    assert pipeline.scheduler.expire_sequences(pipeline.now_s, is_capacity_settled=True) == []
    pipeline.now_s += OVERSIZED_TIMEOUT_S
    [failure] = pipeline.scheduler.expire_sequences(pipeline.now_s, is_capacity_settled=True)
    assert failure.request_id == "large"
    assert "100" in failure.reason and "64" in failure.reason
    pipeline.run_until_idle()
    assert list(pipeline.outputs) == ["small"]


@pytest.mark.parametrize(
    ("retained_fractions", "expected_exit_layer"),
    [((0, 1, 1), 2), ((1, 0, 1), 4), ((0, 1, 0), 6), ((0, 0, 0), 6)],
)
def test_replay_exits_after_the_last_layer_that_lost_cache(retained_fractions, expected_exit_layer):
    pipeline = Pipeline()
    sequence = pipeline.submit_request("a", prompt_length=3000, max_tokens=10)
    pipeline.run_until(lambda: len(sequence.output_token_ids) == 3)
    lengths = [{sequence.sequence_id: 3002 * fraction} for fraction in retained_fractions]
    pipeline.scheduler.discard_microbatches()
    pipeline.scheduler.resume_sequences(
        pipeline.now_s, list(zip((2, 4, 6), lengths, strict=True)), []
    )
    pipeline.rows.clear()
    pipeline.run_until_idle()
    assert pipeline.rows[0].start_position == 0
    assert {row.exit_layer for row in pipeline.rows if not row.sampling} == {expected_exit_layer}
    assert {row.exit_layer for row in pipeline.rows if row.sampling} == {LAYER_COUNT}
    assert pipeline.outputs == {"a": list(range(10))}


def test_revocation_with_complete_cache_reissues_one_token():
    pipeline = Pipeline()
    sequence = pipeline.submit_request("a", prompt_length=100)
    pipeline.run_until(lambda: len(sequence.output_token_ids) == 2)
    [revoked] = pipeline.issue_microbatches()
    pipeline.scheduler.discard_microbatches()
    pipeline.scheduler.resume_sequences(pipeline.now_s, [(6, {sequence.sequence_id: 101})], [])
    [reissued] = pipeline.issue_microbatches()
    assert reissued.rows == revoked.rows
    pipeline.return_result(revoked)
    assert pipeline.scheduler.commit_results(pipeline.now_s) == ([], [])


def test_detached_sequence_keeps_its_cache_for_the_grace_period():
    pipeline = Pipeline()
    scheduler, sequence = pipeline.scheduler, pipeline.submit_request("a", max_tokens=50)
    pipeline.run_until(lambda: sequence.output_token_ids)
    scheduler.detach_request(pipeline.now_s, "a")
    assert pipeline.issue_microbatches() == []
    scheduler.expire_sequences(pipeline.now_s, is_capacity_settled=True)
    assert scheduler.get_live_sequence_ids() == {sequence.sequence_id}
    scheduler.expire_sequences(pipeline.now_s + DETACHED_GRACE_S, is_capacity_settled=True)
    assert scheduler.get_live_sequence_ids() == set()


def test_unclaimed_sequence_counts_the_cache_that_workers_keep_after_a_lost_layer():
    scheduler = Pipeline().scheduler
    scheduler.adopt_sequences(0.0, [LogEntry(TrustedCache(7, 60, ()), "a", 0, [100])])
    scheduler.resume_sequences(0.0, [(1, {7: 60}), (LAYER_COUNT, {})], [])
    scheduler.refresh_budget(0.0)
    assert scheduler.demand.used_token_count == 64


def test_adopted_sequence_continues_from_the_client_cursor():
    pipeline = Pipeline()
    scheduler = pipeline.scheduler
    scheduler.adopt_sequences(0.0, [LogEntry(TrustedCache(7, 11, ()), "a", 0, [100, 101])])
    scheduler.resume_sequences(0.0, [(LAYER_COUNT, {7: 11})], [])
    assert pipeline.issue_microbatches() == []
    scheduler.attach_request(pipeline.now_s, create_request("a"), [100, 101, 102])
    [batch] = pipeline.issue_microbatches()
    [row] = batch.rows
    assert (row.sequence_id, row.start_position, row.token_index) == (7, 11, 3)
    assert batch.token_ids == [101, 102]


def test_excess_microbatches_of_a_slow_stage_merge_and_admit_a_new_request():
    pipeline = Pipeline()
    scheduler = pipeline.scheduler
    start_streams(pipeline, 30, max_tokens=1000)
    queued_batches = pipeline.issue_microbatches()
    assert len(queued_batches) > 2
    change_capacity(
        scheduler, timing=PipelineTiming(LayerCost(0.25, 1e-4, 0.0), 6, 6, 0, 0, 0)
    )  # one stage
    sequence = pipeline.submit_request("new")
    for _ in range(20):
        for _ in range(6):  # 1.5 s, the stage's time for a microbatch
            queued_batches += pipeline.issue_microbatches()
        pipeline.return_result(queued_batches.pop(0))
        scheduler.commit_results(pipeline.now_s)
    assert sequence.output_token_ids


def test_next_leader_reissues_the_stream_with_the_oldest_token_first():
    previous, member, replica = Pipeline(), object(), SequenceLogReplica()
    writer, stamp = SequenceLogWriter(previous.scheduler), Stamp("pool", 0, 1, "leader", 1)

    def update_log():
        for _, update in writer.create_updates(stamp, Revocation(1, 1), [member], True):
            replica.apply_update(update)

    sequences = [previous.submit_request(str(index), max_tokens=50) for index in range(20)]
    previous.run_until(lambda: all(sequence.output_token_ids for sequence in sequences))
    update_log()
    first, second, *_ = previous.issue_microbatches()
    previous.return_result(first)
    previous.scheduler.commit_results(previous.now_s)
    update_log()

    following = Pipeline()
    following.scheduler.adopt_sequences(0.0, replica.export_log(stamp).entries)
    for sequence in sequences:
        following.scheduler.attach_request(0.0, sequence.request, sequence.output_token_ids)
    lengths = {sequence.sequence_id: sequence.committed_length for sequence in sequences}
    following.scheduler.resume_sequences(0.0, [(LAYER_COUNT, lengths)], [])
    reissued_ids = [row.sequence_id for b in following.issue_microbatches() for row in b.rows]
    assert reissued_ids[0] in {row.sequence_id for row in second.rows}
    assert set(reissued_ids[-len(first.rows) :]) == {row.sequence_id for row in first.rows}


def test_stream_with_the_oldest_token_is_reissued_first():
    pipeline = Pipeline()
    scheduler = pipeline.scheduler
    sequences = [pipeline.submit_request(str(index), max_tokens=50) for index in range(20)]
    pipeline.run_until(lambda: all(sequence.output_token_ids for sequence in sequences))
    first, second, *_ = pipeline.issue_microbatches()
    pipeline.return_result(first)
    scheduler.commit_results(pipeline.now_s)
    scheduler.discard_microbatches()
    lengths = {sequence.sequence_id: sequence.committed_length for sequence in sequences}
    scheduler.resume_sequences(pipeline.now_s, [(LAYER_COUNT, lengths)], [])
    order = [sequence for batch in pipeline.issue_microbatches() for sequence in batch.sequences]
    assert order[0] is second.sequences[0]
    assert set(order[-len(first.sequences) :]) == set(first.sequences)


def measure_prefill_per_cycle(running_count, prompt_lengths):
    pipeline = Pipeline()
    for index in range(running_count):
        pipeline.submit_request(f"running-{index}", prompt_length=1, max_tokens=1000)
    pipeline.run_until(lambda: len(pipeline.outputs) == running_count)
    pipeline.run_step()
    for index, length in enumerate(prompt_lengths):
        pipeline.submit_request(f"new-{index}", prompt_length=length)
    return sum(
        row.token_count
        for batch in pipeline.issue_microbatches()
        for row, sequence in zip(batch.rows, batch.sequences, strict=True)
        if sequence.request_id.startswith("new")
    )


def test_prefill_rate_rises_with_the_queue_and_falls_with_the_running_streams():
    token_count = measure_prefill_per_cycle(12, [100])
    assert 0 < token_count < 50
    assert measure_prefill_per_cycle(12, [100] * 8) > 3 * token_count
    assert measure_prefill_per_cycle(0, [100]) > token_count


@pytest.mark.parametrize("running_count", [12, 60])
def test_one_token_prompt_is_not_starved_by_equal_microbatches(running_count):
    assert measure_prefill_per_cycle(running_count, [1]) == 1


def test_key_is_not_starved_for_requests_that_were_already_served():
    pipeline = Pipeline()
    queue = pipeline.scheduler._queues.waiting
    *served, last = [
        pipeline.submit_request(f"burst-{index}", prompt_length=500) for index in range(50)
    ]
    for sequence in served:
        queue.remove_sequence(sequence)
    pipeline.submit_request("other", prompt_length=2000, api_key_id="other")
    assert queue.peek_sequence() is last


@pytest.mark.parametrize("served_count", [0, 25, 49])
def test_burst_and_other_keys_each_get_half_of_the_admissions(served_count):
    """After `served_count` admissions of the burst, another key always has a request queued."""
    pipeline = Pipeline()
    queue = pipeline.scheduler._queues.waiting
    burst = [pipeline.submit_request(f"burst-{index}", prompt_length=500) for index in range(50)]
    for sequence in burst[:served_count]:
        queue.record_admission(sequence)
    other_count = 0
    pipeline.submit_request("other-0", prompt_length=500, api_key_id="other-0")
    while burst[-1] in queue.get_sequences():
        queue.record_admission(head := queue.peek_sequence())
        if head not in burst:
            other_count += 1
            name = f"other-{other_count}"
            pipeline.submit_request(name, prompt_length=500, api_key_id=name)
    assert abs(other_count - (50 - served_count)) <= 2


def test_drop_of_capacity_does_not_fail_a_request_that_has_waited_long():
    pipeline = Pipeline(capacity=64)
    pipeline.submit_request("running", max_tokens=1000, prompt_length=1)
    pipeline.run_step()
    pipeline.submit_request("queued", prompt_length=50)
    pipeline.now_s += 10 * OVERSIZED_TIMEOUT_S
    assert pipeline.scheduler.expire_sequences(pipeline.now_s, True) == []
    change_capacity(pipeline.scheduler, admission_token_count=0)
    assert pipeline.scheduler.expire_sequences(pipeline.now_s + 1, True) == []
    assert pipeline.scheduler.expire_sequences(pipeline.now_s + OVERSIZED_TIMEOUT_S, True) == []


@pytest.mark.parametrize(("known_count", "is_resumed"), [(200, False), (0, True)])
def test_interrupted_stream_precedes_queued_prompts_of_its_key(known_count, is_resumed):
    pipeline = Pipeline(capacity=3000)
    for index in range(120):
        pipeline.submit_request(f"queued-{index}", prompt_length=1400, max_tokens=500)
    pipeline.run_until(lambda: len(pipeline.scheduler.admitted) == 2)
    started_ids = set(pipeline.outputs)
    request = create_request("stream", 300, 500, is_resumed=is_resumed)
    pipeline.scheduler.attach_request(pipeline.now_s, request, list(range(known_count)))
    pipeline.outputs["stream"] = output = list(range(known_count))
    for _ in range(4):
        pipeline.run_step()
    assert len(output) > known_count
    assert pipeline.outputs.keys() == started_ids | {"stream"}


@pytest.mark.parametrize("long_length", [8000, 9400])
def test_long_prompt_that_lacks_memory_and_short_requests_do_not_starve_each_other(long_length):
    pipeline = Pipeline(capacity=9521)
    start_streams(pipeline, 3, prompt_length=1000, max_tokens=200)
    long = pipeline.submit_request("long", prompt_length=long_length, api_key_id="long")
    for index in range(180):
        pipeline.submit_request(str(index), api_key_id=str(index))
        pipeline.run_step()
        assert index < 3 or str(index - 3) in pipeline.outputs
    for index in range(180, 230):
        pipeline.submit_request(str(index), api_key_id=str(index))
        pipeline.run_step()
    assert long.sequence_id


def test_short_request_overtakes_the_prefill_of_an_old_long_prompt():
    pipeline = Pipeline()
    start_streams(pipeline, 1, max_tokens=5000)
    pipeline.submit_request("long", prompt_length=8000, api_key_id="long")
    for _ in range(100):
        pipeline.run_step()
    pipeline.submit_request("short", api_key_id="short")
    for _ in range(10):
        pipeline.run_step()
    assert "short" in pipeline.outputs and "long" not in pipeline.outputs


def test_preemption_takes_the_cache_of_a_detached_sequence_first():
    pipeline = Pipeline()
    detached, live = start_streams(pipeline, 2, max_tokens=20)
    pipeline.scheduler.detach_request(pipeline.now_s, detached.request_id)
    pipeline.set_capacity(BLOCK_TOKEN_COUNT)
    pipeline.run_step()
    assert list(pipeline.scheduler.admitted.values()) == [live]


def test_streams_continue_without_prefill_while_split_rows_are_deferred():
    pipeline = Pipeline()
    scheduler, streams = pipeline.scheduler, start_streams(pipeline, 12, max_tokens=1000)
    prompt = pipeline.submit_request("long", prompt_length=500)
    for batch in pipeline.issue_microbatches():
        scheduler.split_microbatch(batch.microbatch_id)
        pipeline.return_result(batch)
    scheduler.commit_results(pipeline.now_s)
    deferred, issued_length = list(scheduler.in_flight.values()), prompt.issued_length
    assert deferred and prompt.committed_length == 0
    counts = [len(stream.output_token_ids) for stream in streams]
    for batch in pipeline.issue_microbatches():
        pipeline.return_result(batch)
    scheduler.commit_results(pipeline.now_s)
    assert [len(stream.output_token_ids) - 1 for stream in streams] == counts
    assert prompt.issued_length == issued_length
    for batch in deferred:
        pipeline.return_result(batch)
    scheduler.commit_results(pipeline.now_s)
    assert prompt.committed_length == issued_length
