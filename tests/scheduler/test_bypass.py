"""A long prompt that waits for a running stream delays no short request."""

import pytest

from tests.scheduler.pipeline import Pipeline

CAPACITY = 8000


def run_steps(pipeline, step_count):
    for _ in range(step_count):
        pipeline.run_step()


def submit_behind_long_prompt(pipeline, **fields):
    pipeline.submit_request("long", prompt_length=5600)
    run_steps(pipeline, 4)
    pipeline.submit_request("short", **fields)
    run_steps(pipeline, 20)
    assert "long" not in pipeline.outputs


@pytest.mark.parametrize(("is_batch", "expected_preemption_count"), [(False, 1), (True, 0)])
def test_only_an_interactive_request_displaces_a_batch_request(is_batch, expected_preemption_count):
    pipeline = Pipeline(CAPACITY)
    for index in range(4):
        pipeline.submit_request(f"line-{index}", prompt_length=1000, max_tokens=500, is_batch=True)
    pipeline.run_until(lambda: len(pipeline.outputs) == 4)
    pipeline.submit_request("stream", prompt_length=2800, max_tokens=500)
    pipeline.run_until(lambda: "stream" in pipeline.outputs)
    submit_behind_long_prompt(pipeline, prompt_length=1100, max_tokens=500, is_batch=is_batch)
    assert pipeline.scheduler.sequences["short"].is_admitted == (not is_batch)
    assert pipeline.scheduler.preemption_count == expected_preemption_count


def test_reused_prefix_counts_as_cache_of_its_stream():
    pipeline = Pipeline(CAPACITY)
    pipeline.submit_request("first turn", prompt_length=3200, cache_group="group")
    pipeline.run_until_idle()
    turn = pipeline.submit_request("turn", prompt_length=3210, max_tokens=500, cache_group="group")
    pipeline.run_until(lambda: "turn" in pipeline.outputs)
    assert turn.prefix_length == 3200
    submit_behind_long_prompt(pipeline, prompt_length=40)
    assert "short" in pipeline.outputs
