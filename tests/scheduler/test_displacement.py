"""The holdings of a move lower the capacity, which must not displace a busy key's streams."""

from layerpool.scheduler.admission import DISPLACEMENT_TIMEOUT_S
from tests.scheduler.pipeline import Pipeline, change_capacity, start_streams
from tests.scheduler.test_key_shares import MAX_START_DELAY_S, measure_start_delay_s

MAX_CAPACITY = 40_000


def start_move(busy_count, other_count):
    pipeline = Pipeline(MAX_CAPACITY)
    change_capacity(pipeline.scheduler, max_token_count=MAX_CAPACITY)
    fields = {"prompt_length": 1000, "max_tokens": 2000}
    for index in range(other_count):
        pipeline.submit_request(f"key-{index}", api_key_id=f"key-{index}", **fields)
    start_streams(pipeline, busy_count, **fields)
    pipeline.run_until(lambda: len(pipeline.outputs) == busy_count + other_count)
    change_capacity(
        pipeline.scheduler, admission_token_count=pipeline.scheduler.demand.used_token_count + 1000
    )
    return pipeline


def test_request_waits_for_the_end_of_a_move_if_no_key_fills_the_cache():
    pipeline = start_move(busy_count=12, other_count=8)
    pipeline.submit_request("other", api_key_id="other", prompt_length=1000)
    end_s = pipeline.now_s + 15
    pipeline.run_until(lambda: pipeline.now_s > end_s)
    pipeline.set_capacity(MAX_CAPACITY)
    pipeline.run_until(lambda: "other" in pipeline.outputs)
    assert pipeline.scheduler.preemption_count == 0


def test_wait_for_a_move_is_bounded():
    delay_s = measure_start_delay_s(start_move(busy_count=12, other_count=8), prompt_length=300)
    assert delay_s <= DISPLACEMENT_TIMEOUT_S + MAX_START_DELAY_S


def test_key_that_fills_the_cache_is_displaced_without_a_delay():
    pipeline = start_move(busy_count=20, other_count=0)
    assert measure_start_delay_s(pipeline, prompt_length=300) <= MAX_START_DELAY_S


def test_request_displaces_only_a_cancelled_sequence_during_a_move():
    """`preemption_count` includes it, although no client reads it."""
    pipeline = start_move(busy_count=12, other_count=8)
    scheduler = pipeline.scheduler
    scheduler.detach_request(pipeline.now_s, "running-0")
    running = [sequence for sequence in scheduler.admitted.values() if not sequence.is_detached]
    sequence_ids = [sequence.sequence_id for sequence in running]
    pipeline.submit_request("other", api_key_id="other", prompt_length=500)
    pipeline.run_until(lambda: "other" in pipeline.outputs)
    assert scheduler.preemption_count == 1
    assert [sequence.sequence_id for sequence in running] == sequence_ids
