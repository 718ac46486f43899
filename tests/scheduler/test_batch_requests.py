"""One node that computes microbatches in the predicted time, one after another."""

import pytest

from layerpool.planner.interface import PipelineTiming
from layerpool.protocol.measurements import LayerCost
from tests.scheduler.pipeline import Pipeline, change_capacity, start_streams

pytestmark = pytest.mark.simulated

COST = LayerCost(0.1, 0.004, 0.0)
DURATION_S = 120


def measure_rates(requests, cost=COST):
    """Return the computed tokens per second of each API key."""
    pipeline = Pipeline()
    scheduler = pipeline.scheduler
    change_capacity(scheduler, timing=PipelineTiming(cost, 1, 1, 0, 0, 0))
    counts = {}
    for index, fields in enumerate(requests):
        pipeline.submit_request(str(index), **{"max_tokens": 5000} | fields)
    while pipeline.now_s < DURATION_S:
        batch = scheduler.create_microbatch(pipeline.now_s)
        pipeline.now_s += cost.predict_duration_s(len(batch.token_ids), batch.attended_token_count)
        pipeline.return_result(batch)
        scheduler.commit_results(pipeline.now_s)
        for row, sequence in zip(batch.rows, batch.sequences, strict=True):
            key = sequence.request.api_key_id
            counts[key] = counts.get(key, 0) + row.token_count
    return {key: count / DURATION_S for key, count in counts.items()}


@pytest.mark.parametrize("prompt_length", [5, 300])
def test_interactive_stream_and_batch_each_keep_half_of_their_speed(prompt_length):
    person = [{"api_key_id": "person", "prompt_length": 1}]
    bulk = {"api_key_id": "bulk", "prompt_length": prompt_length}
    batch = [bulk | {"is_batch": True}] * 300
    together = measure_rates(batch + person)
    batch_rate = measure_rates(batch)["bulk"]
    assert together["person"] >= 0.5 * measure_rates(person)["person"]
    assert together["bulk"] >= 0.5 * batch_rate
    assert batch_rate == measure_rates([bulk] * 300)["bulk"]


def test_one_long_prompt_leaves_a_stream_half_of_its_speed():
    person = [{"api_key_id": "person", "prompt_length": 1}]
    summary = [{"api_key_id": "summary", "prompt_length": 8000}]
    together = measure_rates(person + summary)
    assert together["person"] >= 0.49 * measure_rates(person)["person"]


def test_choices_that_share_a_long_prompt_count_as_one_prompt():
    person = [{"api_key_id": "person", "prompt_length": 1}]
    choices = [{"api_key_id": "summary", "prompt_length": 8000, "cache_group": "summary"}] * 4
    cost = LayerCost(0.1, 0.01, 0.0)  # the prompt then outlasts `DURATION_S`
    together = measure_rates(person + choices, cost)
    assert together["person"] >= 0.49 * measure_rates(person, cost)["person"]
    assert together["summary"] >= 0.95 * measure_rates(person + choices[:1], cost)["summary"]


def test_interactive_request_takes_the_cache_of_a_batch():
    pipeline = Pipeline(capacity=1000)
    start_streams(pipeline, 3, prompt_length=250, max_tokens=40, is_batch=True)
    pipeline.submit_request("person", prompt_length=200, api_key_id="person")
    pipeline.run_until(lambda: "person" in pipeline.outputs)
    assert len(pipeline.outputs["running-2"]) < 40 and pipeline.scheduler.preemption_count == 1
    pipeline.run_until_idle()
    assert pipeline.outputs["running-2"] == list(range(40))


def test_long_batch_prompt_beside_a_batch_stream_at_most_doubles_the_gap():
    cost = LayerCost(0.1, 0.0005, 0.00001)
    person = [{"api_key_id": "person", "prompt_length": 1}]
    batch = [
        {"api_key_id": "short", "prompt_length": 5, "is_batch": True},
        {"api_key_id": "long", "prompt_length": 8000, "is_batch": True},
    ]
    together = measure_rates(person + batch, cost)
    assert together["person"] >= 0.5 * measure_rates(person, cost)["person"]
    assert together["short"] >= 0.5 * together["person"]
    assert together["long"] >= 0.8 * measure_rates(person + batch[1:], cost)["long"]
