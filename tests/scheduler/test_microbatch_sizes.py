import msgspec
import pytest

from layerpool.models.interface import RowOptions, SamplingParameters
from layerpool.planner.interface import PipelineTiming
from layerpool.protocol.measurements import LayerCost
from layerpool.scheduler.budget import Budget
from layerpool.scheduler.builder import MAX_MICROBATCH_BYTES, STANDBY_LAG_TOKENS
from layerpool.scheduler.issuer import MAX_READY_DELAY_S
from layerpool.transport.connection import MAX_SEND_BUFFER_BYTES
from layerpool.transport.frames import MAX_HEADER_BYTES, MAX_PAYLOAD_BYTES
from layerpool.worker.node import MAX_QUEUED_MICROBATCH_COUNT
from tests.scheduler import pipeline as pipeline_module
from tests.scheduler.pipeline import LAYER_COUNT, Pipeline, change_capacity, start_streams

pytestmark = pytest.mark.simulated


def create_single_stage_pipeline():
    pipeline = Pipeline()
    change_capacity(
        pipeline.scheduler, timing=PipelineTiming(LayerCost(0.005, 1e-6, 0.0), 6, 6, 0, 0, 0)
    )
    return pipeline


@pytest.mark.parametrize("is_running", [False, True], ids=["prefill", "decode"])
def test_rows_with_large_options_fit_in_frames_and_in_the_send_buffer(is_running):
    pipeline = create_single_stage_pipeline()
    fields = {"prompt_length": 1, "max_tokens": 20}
    sequences = [pipeline.submit_request(str(index), **fields) for index in range(1000)]
    pipeline.run_until(lambda: not is_running or len(pipeline.outputs) == len(sequences))
    options = RowOptions(biased_token_ids=bytes(80_000), biases=bytes(80_000))
    for sequence in sequences:
        sequence.sampling = SamplingParameters(0, row_options=options)
    batches = [batch for _ in range(3) for batch in pipeline.issue_microbatches()]
    sizes = [len(msgspec.msgpack.encode([batch.rows, batch.token_ids])) for batch in batches]
    assert max(sizes) < MAX_HEADER_BYTES
    assert sum(sizes) < MAX_SEND_BUFFER_BYTES
    for batch in batches:
        pipeline.return_result(batch)
    pipeline.run_until_idle()
    assert list(pipeline.outputs.values()) == [list(range(20))] * len(sequences)


def test_activations_of_decodes_fit_in_a_frame(monkeypatch):
    manifest = msgspec.structs.replace(pipeline_module.MANIFEST, activation_bytes=2**19)
    monkeypatch.setattr(pipeline_module, "MANIFEST", manifest)
    pipeline = create_single_stage_pipeline()
    start_streams(pipeline, 600, prompt_length=1, max_tokens=4000)
    token_count = max(len(batch.token_ids) for batch in pipeline.issue_microbatches())
    assert token_count * manifest.activation_bytes <= MAX_PAYLOAD_BYTES


def test_burst_that_the_budget_has_not_counted_shares_microbatches():
    pipeline = create_single_stage_pipeline()
    scheduler = pipeline.scheduler
    start_streams(pipeline, 3000, prompt_length=1, max_tokens=4000, is_batch=True)
    stream = pipeline.submit_request("stream", max_tokens=4000)
    pipeline.run_until(lambda: stream.output_token_ids)
    burst = [pipeline.submit_request(str(index), prompt_length=1) for index in range(512)]
    scheduler.refresh_budget(pipeline.now_s)
    pipeline.run_step()
    assert all(sequence.output_token_ids for sequence in burst)
    now_s = pipeline.now_s + MAX_READY_DELAY_S + 0.01
    batches = list(iter(lambda: scheduler.create_microbatch(now_s), None))
    assert {sequence for batch in batches for sequence in batch.sequences} >= set(burst)
    assert len(batches) <= 2


def test_stalled_stage_receives_no_more_microbatches_than_its_queue_holds():
    pipeline = Pipeline()
    for index in range(2 * MAX_QUEUED_MICROBATCH_COUNT):
        pipeline.submit_request(f"stream-{index}", prompt_length=1, max_tokens=1000)
    pipeline.run_until(lambda: len(pipeline.outputs) == 2 * MAX_QUEUED_MICROBATCH_COUNT)
    scheduler = pipeline.scheduler
    scheduler._issuer._policy.compute_budget = lambda *_: Budget(
        microbatch_count=1, decode_row_count=1
    )
    pipeline.now_s += 1
    pipeline.issue_microbatches()
    assert 1 < len(scheduler.in_flight) <= MAX_QUEUED_MICROBATCH_COUNT // 4


def test_prefill_writes_a_bounded_size_of_large_cache_entries(monkeypatch):
    manifest = msgspec.structs.replace(pipeline_module.MANIFEST, cache_bytes_per_token=2**15)
    monkeypatch.setattr(pipeline_module, "MANIFEST", manifest)
    pipeline = create_single_stage_pipeline()
    pipeline.submit_request("long", prompt_length=2000)
    token_count = max(len(batch.token_ids) for batch in pipeline.issue_microbatches())
    assert token_count * manifest.cache_bytes_per_token == MAX_MICROBATCH_BYTES


def test_streams_that_start_in_the_order_of_their_lengths_get_microbatches_of_equal_time():
    pipeline, cost = Pipeline(), LayerCost(0.002, 0.0002, 0.0000002)
    change_capacity(pipeline.scheduler, timing=PipelineTiming(cost, 1, 6, 0, 0, 0))
    streams = [
        pipeline.submit_request(str(index), prompt_length=length, max_tokens=5000)
        for index, length in enumerate([10] * 48 + [3000] * 12)
    ]
    pipeline.run_until(lambda: all(stream.output_token_ids for stream in streams))
    for stream in streams:
        pipeline.scheduler.attach_request(pipeline.now_s, stream.request, [])
    batches = pipeline.issue_microbatches()
    assert {sequence for batch in batches for sequence in batch.sequences} == set(streams)
    durations_s = [cost.predict_duration_s(len(b.rows), b.attended_token_count) for b in batches]
    assert len(batches) > 3
    assert max(durations_s) < 1.2 * sum(durations_s) / len(batches)


def test_slow_stage_keeps_its_microbatch_count_if_a_merge_gains_almost_nothing():
    """The streams of a merged microbatch would wait for a third of a 2 s gap."""
    pipeline, cost = Pipeline(), LayerCost(0.002, 0.008, 0.0)
    change_capacity(pipeline.scheduler, timing=PipelineTiming(cost, 4, 12, 0, 0, 0))
    start_streams(pipeline, 24, prompt_length=1, max_tokens=1000)
    count = pipeline.scheduler.budget.microbatch_count
    change_capacity(pipeline.scheduler, timing=PipelineTiming(cost, 13, 21, 0, 0, 0))
    pipeline.run_step()
    assert pipeline.scheduler.budget.microbatch_count == count > 2


def reissue_streams(lag_token_count):
    """Return the microbatches after a fence at which each of 60 streams lacks so many entries."""
    pipeline = Pipeline()
    scheduler = pipeline.scheduler
    streams = start_streams(pipeline, 60, prompt_length=100, max_tokens=5000)
    lengths = {stream.sequence_id: stream.committed_length - lag_token_count for stream in streams}
    scheduler.discard_microbatches()
    scheduler.resume_sequences(pipeline.now_s, [(LAYER_COUNT, lengths)], [])
    batches = pipeline.issue_microbatches()
    pipeline.now_s += MAX_READY_DELAY_S
    batches += pipeline.issue_microbatches()
    assert {sequence for batch in batches for sequence in batch.sequences} == set(streams)
    return batches


def test_decode_rows_of_many_tokens_count_against_the_budget():
    """One microbatch with all of them would occupy one stage at a time, and block all others."""
    usual_token_count = max(len(batch.token_ids) for batch in reissue_streams(0))
    token_count = max(len(batch.token_ids) for batch in reissue_streams(20))
    assert token_count <= usual_token_count + 21


def test_lag_of_a_warm_standby_adds_no_microbatch():
    assert len(reissue_streams(STANDBY_LAG_TOKENS)) == len(reissue_streams(0))
