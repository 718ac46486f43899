"""One API key's streams keep no other key waiting, whether they run, replay or resume."""

import itertools

import pytest

from layerpool.planner.interface import PipelineTiming
from layerpool.protocol.measurements import LayerCost
from layerpool.scheduler import admission
from tests.scheduler.pipeline import Pipeline, change_capacity, create_request, start_streams

pytestmark = pytest.mark.simulated

MAX_START_DELAY_S = 5.0


def measure_start_delay_s(pipeline, request_id="other", **fields):
    submitted_s = pipeline.now_s
    pipeline.submit_request(request_id, api_key_id=request_id, **fields)
    pipeline.run_until(lambda: request_id in pipeline.outputs)
    return pipeline.now_s - submitted_s


@pytest.mark.parametrize("key_count", [1, 2])
def test_request_starts_while_other_keys_preempt_their_own_streams(key_count):
    pipeline = Pipeline(capacity=8000)
    for index in range(120):
        pipeline.submit_request(str(index), max_tokens=400, api_key_id=f"busy-{index % key_count}")
    pipeline.run_until(lambda: pipeline.scheduler.preemption_count > 30)
    assert measure_start_delay_s(pipeline, prompt_length=300, max_tokens=200) <= MAX_START_DELAY_S

    sequence = pipeline.scheduler.sequences["other"]
    sequence_id = sequence.sequence_id
    pipeline.run_until(lambda: len(pipeline.outputs["other"]) == 200)
    assert sequence.sequence_id == sequence_id  # it was never preempted
    pipeline.run_until_idle()
    assert all(pipeline.outputs[str(index)] == list(range(400)) for index in range(120))


def test_request_starts_while_another_key_has_the_maximum_number_of_sequences(monkeypatch):
    monkeypatch.setattr(admission, "MAX_ADMITTED_COUNT", 40)
    pipeline = Pipeline()
    start_streams(pipeline, 40, max_tokens=4000)
    assert measure_start_delay_s(pipeline) <= MAX_START_DELAY_S
    assert pipeline.scheduler.preemption_count == 1


def test_resumes_of_one_key_share_the_prefill_with_new_requests_of_others():
    pipeline = Pipeline()
    for index in range(200):
        request = create_request(str(index), prompt_length=2000, max_tokens=2, is_resumed=True)
        pipeline.scheduler.attach_request(0.0, request, [0])
    pipeline.outputs = {str(index): [0] for index in range(200)}
    assert measure_start_delay_s(pipeline) <= MAX_START_DELAY_S

    for index in range(200):
        pipeline.submit_request(f"new-{index}", prompt_length=2000, api_key_id=f"key-{index}")
    pipeline.run_until(lambda: len(pipeline.outputs) >= 260)
    assert sum(len(pipeline.outputs[str(index)]) == 2 for index in range(200)) >= 50


def test_few_streams_are_not_interrupted_for_another_key():
    pipeline = Pipeline(capacity=4400)
    start_streams(pipeline, 4, prompt_length=1000, max_tokens=60)
    assert measure_start_delay_s(pipeline, prompt_length=400) > MAX_START_DELAY_S
    assert pipeline.scheduler.preemption_count == 0


def test_small_request_starts_while_few_streams_of_another_key_fill_the_cache():
    pipeline = Pipeline()
    start_streams(pipeline, 2, prompt_length=4000, max_tokens=1000)
    pipeline.set_capacity(pipeline.scheduler.demand.used_token_count + 400)
    delay_s = measure_start_delay_s(pipeline, prompt_length=400)
    assert delay_s <= admission.DISPLACEMENT_TIMEOUT_S + MAX_START_DELAY_S


@pytest.mark.parametrize("reader_count", [1, 2])
def test_reused_prefixes_count_for_the_key_of_their_readers(reader_count):
    pipeline = Pipeline()
    scheduler = pipeline.scheduler
    change_capacity(scheduler, timing=PipelineTiming(LayerCost(0.002, 1e-6, 0.0), 2, 6, 0, 0, 0))
    for document, index in itertools.product(range(10), range(1 + reader_count)):
        request = create_request(
            f"{document}-{index}", max_tokens=500 if index else 1, cache_group="key"
        )
        request.prompt_token_ids[:] = [document] * 2240 + [100 + index]
        scheduler.attach_request(pipeline.now_s, request, [])
        pipeline.run_until(lambda request=request: request.request_id in pipeline.outputs)
    assert scheduler.prefixes.pinned_token_count == 22_400
    pipeline.set_capacity(scheduler.demand.used_token_count + 2000)
    assert measure_start_delay_s(pipeline, prompt_length=3000) <= MAX_START_DELAY_S
    assert 0 < scheduler.preemption_count <= 2 * reader_count
