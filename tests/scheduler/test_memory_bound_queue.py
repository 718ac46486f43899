import random

import pytest

from tests.scheduler.pipeline import Pipeline

pytestmark = pytest.mark.simulated

CLIENT_COUNT = 60


def test_wait_is_bounded_while_more_clients_than_fit_in_memory_keep_submitting():
    pipeline, generator = Pipeline(capacity=16_000), random.Random(1)
    arrivals_s, waits_s = {}, {}
    while pipeline.now_s < 900:
        while len(pipeline.scheduler.sequences) < CLIENT_COUNT:
            request_id = str(len(arrivals_s))
            arrivals_s[request_id] = pipeline.now_s
            pipeline.submit_request(
                request_id,
                prompt_length=min(int(generator.lognormvariate(5, 0.9)) + 1, 1500),
                max_tokens=generator.randint(100, 300),
                api_key_id="busy" if generator.random() < 0.3 else request_id,
            )
        pipeline.run_step()
        for request_id in arrivals_s.keys() - pipeline.outputs.keys():
            waits_s[request_id] = pipeline.now_s - arrivals_s[request_id]
    mean_s = sum(waits_s.values()) / len(waits_s)
    assert mean_s > 10
    assert max(waits_s.values()) < 4 * mean_s


def test_requests_that_lack_memory_are_no_demand_for_prefill():
    pipeline = Pipeline(capacity=1000)
    for index in range(20):
        pipeline.submit_request(str(index), prompt_length=400)
    demand = pipeline.scheduler._cache.refresh_demand(pipeline.now_s, 0.0, 0.0).total
    assert (demand.waiting_count, demand.prefill_token_count) == (20, 800)
