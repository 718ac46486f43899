"""How long streams and queued requests get no token while the cache is full."""

import random

import pytest

from tests.scheduler import pipeline as pipeline_module
from tests.scheduler.pipeline import Pipeline, start_streams

pytestmark = pytest.mark.simulated

RECOVERY_TIMEOUT_S = 60.0


class RecoveryTimeoutError(Exception):
    pass


def measure_max_pause_s(other_key_count, seed):
    """One key has 40 clients and each other key 2. The cache holds about 12 of their streams."""
    pipeline, generator, max_pause_s = Pipeline(capacity=4492), random.Random(seed), 0.0
    key_ids = ["busy"] * 40 + [f"other-{index}" for index in range(other_key_count)] * 2

    def submit_request(client_index):
        ranges = [(150, 490), (60, 80)] if generator.random() < 0.25 else [(1, 120), (1, 600)]
        prompt_length, max_tokens = (generator.randint(*bounds) for bounds in ranges)
        return pipeline.submit_request(
            f"{client_index}-{pipeline.now_s}",
            api_key_id=key_ids[client_index],
            prompt_length=prompt_length,
            max_tokens=max_tokens,
        )

    sequences = [submit_request(index) for index in range(len(key_ids))]
    token_times_s = {}  # by sequence and token count
    while pipeline.now_s < 300:
        pipeline.run_step()
        for index, sequence in enumerate(sequences):
            if token_count := len(sequence.output_token_ids):
                time_s = token_times_s.setdefault((sequence, token_count), pipeline.now_s)
                max_pause_s = max(max_pause_s, pipeline.now_s - time_s)
            if sequence.request_id not in pipeline.scheduler.sequences:
                sequences[index] = submit_request(index)
    assert pipeline.scheduler.preemption_count > 20
    return max_pause_s


@pytest.mark.parametrize(("other_key_count", "seed"), [(3, 0), (3, 2), (6, 1), (6, 3)])
def test_preempted_stream_is_not_passed_without_a_bound(monkeypatch, other_key_count, seed):
    """With 3 other keys shorter streams passed it, and with 6 also those keys' new requests."""
    monkeypatch.setattr(pipeline_module, "STEP_S", 0.14)
    assert measure_max_pause_s(other_key_count, seed) < RECOVERY_TIMEOUT_S


def test_overdue_streams_replay_shortest_first_once_memory_has_returned():
    """The long streams lose their cache first, and then the cache holds only a few for 20 s."""
    pipeline = Pipeline()
    sequences = [
        pipeline.submit_request(str(index), prompt_length=prompt_length, max_tokens=2000)
        for index, prompt_length in enumerate([400] * 16 + [2000] * 5)
    ]
    pipeline.run_until(lambda: all(sequence.output_token_ids for sequence in sequences))
    for capacity, duration_s in [(8000, 0.5), (0, 0.5), (2500, 20)]:
        pipeline.set_capacity(capacity)
        for _ in range(round(duration_s / pipeline_module.STEP_S)):
            pipeline.run_step()
    token_counts = {s: len(s.output_token_ids) for s in sequences if not s.sequence_id}
    assert {sequence.prompt_length for sequence in token_counts} == {400, 2000}

    pipeline.set_capacity(10**6)
    short_counts = {s: count for s, count in token_counts.items() if s.prompt_length == 400}
    pipeline.run_until(lambda: all(len(s.output_token_ids) > n for s, n in short_counts.items()))
    resumed = [s for s, count in token_counts.items() if len(s.output_token_ids) > count]
    assert resumed == list(short_counts), f"short streams resumed at {pipeline.now_s} s"


def check_recovery(pipeline, sequences):
    """Remove a quarter of the cache for 30 s. Then each of `sequences` must get a token."""
    capacity, repair_s = pipeline.scheduler.capacity.max_token_count, pipeline.now_s + 30
    pipeline.set_capacity(capacity * 3 // 4)
    pipeline.run_until(lambda: pipeline.now_s >= repair_s)
    pipeline.set_capacity(capacity)
    token_counts = {s: len(s.output_token_ids) for s in sequences if s.remaining_token_count}
    pipeline.run_until(lambda: all(len(s.output_token_ids) > n for s, n in token_counts.items()))
    if (delay_s := pipeline.now_s - repair_s) > RECOVERY_TIMEOUT_S:
        raise RecoveryTimeoutError(f"a request had no token for {delay_s:g} s after the repair")


def test_preempted_stream_advances_after_a_repair_while_the_cache_is_full():
    pipeline = Pipeline()
    sequences = start_streams(pipeline, 4, prompt_length=1000, max_tokens=1000)
    pipeline.set_capacity(pipeline.scheduler.demand.used_token_count + 200)
    check_recovery(pipeline, sequences)


@pytest.mark.xfail(
    strict=True, raises=RecoveryTimeoutError, reason="they wait for the end of earlier requests"
)
def test_queued_requests_start_after_a_repair_while_the_cache_is_full():
    pipeline = Pipeline(capacity=4492)
    fields = {"prompt_length": 400, "max_tokens": 200}
    check_recovery(pipeline, [pipeline.submit_request(str(index), **fields) for index in range(40)])
