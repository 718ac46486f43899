"""`cached_tokens` counts only the prompt tokens that another request has computed."""

from unittest import mock

import pytest

from tests.scheduler.pipeline import Pipeline


@pytest.mark.parametrize("shared_count", [0, 64])
def test_preempted_prompt_does_not_count_its_own_blocks(shared_count):
    pipeline = Pipeline()
    scheduler = pipeline.scheduler
    pipeline.submit_request("earlier", prompt_length=shared_count + 1, cache_group="group")
    pipeline.run_until_idle()
    sequence = pipeline.submit_request("long", prompt_length=4000, cache_group="group")
    pipeline.run_until(lambda: sequence.committed_length > shared_count + 32)
    pipeline.set_capacity(0)
    scheduler.refresh_budget(pipeline.now_s)
    pipeline.set_capacity(10**6)
    runs, commit_results = [], scheduler.commit_results

    def record_runs(now_s):
        runs.extend((results := commit_results(now_s))[0])
        return results

    with mock.patch.object(scheduler, "commit_results", record_runs):
        pipeline.run_until(lambda: runs)
    assert scheduler.preemption_count == 1 and sequence.prefix_length > shared_count
    assert runs[0].cached_token_count == shared_count
