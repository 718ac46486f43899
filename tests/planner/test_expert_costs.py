"""The linear cost that the planner and the scheduler get for a mixture of experts."""

import pytest

from layerpool.planner.estimation.layer_costs import scale_cost
from layerpool.planner.estimation.speeds import Estimator
from layerpool.protocol.measurements import LayerCost, ProbeResult, StageSample
from tests.planner.pools import create_manifest

pytestmark = pytest.mark.unit

COST = LayerCost(2e-3, 4e-4, 0.0, 0.06, 8 / 128)


def estimate_cost(token_counts):
    estimator = Estimator(create_manifest(4))
    estimator.record_probe(0, "desk", ProbeResult(1, COST, 1.0))
    for step in range(100):
        samples = [
            StageSample(0, count, 0, [COST.predict_duration_s(count, 0)] * 4)
            for count in token_counts
        ]
        estimator.record_samples(step / 4, "desk", samples)
        estimator.update_scale(step / 4)
    assert estimator.event_count == 0
    return scale_cost(estimator.shape, estimator.nodes["desk"].layer_s * estimator.scale)


@pytest.mark.parametrize("token_counts", [[1], [6], [40], [256], [2, 256], [8, 16, 32]], ids=str)
def test_cost_is_accurate_at_the_sizes_in_use(token_counts):
    cost = estimate_cost(token_counts)
    for count in token_counts:
        expected_s = COST.predict_duration_s(count, 0)
        assert cost.batch_s + cost.token_s * count == pytest.approx(expected_s, rel=0.1)


@pytest.mark.parametrize("token_count", [1, 6, 40, 256])
def test_a_further_token_costs_less_in_a_larger_microbatch(token_count):
    lower_s, upper_s = (COST.predict_duration_s(token_count + step, 0) for step in (-0.5, 0.5))
    assert estimate_cost([token_count]).token_s == pytest.approx(upper_s - lower_s, rel=0.1)
