"""The load and the link rate that the planner plans for."""

from dataclasses import replace

import pytest

from layerpool.planner.estimation.load import LoadEstimator
from layerpool.planner.estimation.network import NetworkEstimator
from layerpool.planner.interface import CacheDemand, NodeView, PipelineView
from layerpool.planner.parameters import PlannerParameters
from tests.planner.pools import replace_demand

pytestmark = pytest.mark.unit


def test_first_measurements_replace_the_nominal_context_length():
    estimator = LoadEstimator(PlannerParameters())
    view = PipelineView(
        {}, (), False, {}, CacheDemand(used_token_count=100_000, running_count=100), True
    )
    for step in range(10):
        estimator.record_view(step, replace_demand(view, context_token_count=240_000))
    assert estimator.get_load(1).context_tokens == pytest.approx(2400)


def test_the_cache_that_new_streams_fill_does_not_lower_the_prompt_ratio():
    estimator = LoadEstimator(PlannerParameters())
    for time_s in range(60):
        cached_count = 2000 * min(time_s, 6)
        view = PipelineView(
            {}, (), False, {}, CacheDemand(used_token_count=cached_count, running_count=400), True
        )
        counts = {"generated_token_count": 500 * time_s, "computed_token_count": 925 * time_s}
        estimator.record_view(time_s, replace(view, **counts))
        assert estimator.get_load(1).prompt_ratio == pytest.approx(0.85)


@pytest.mark.parametrize(("peak_count", "text"), [(1, "about 1 request "), (6, "about 6 requests")])
def test_load_change_is_described_as_an_estimate_of_the_peak(peak_count, text):
    estimator = LoadEstimator(PlannerParameters())
    for time_s, running_count in enumerate([peak_count] * 9 + [1]):
        demand = CacheDemand(used_token_count=9, running_count=running_count)
        estimator.record_view(time_s, PipelineView({}, (), False, {}, demand, True))
    assert f"The load estimate changed: a recent peak of {text}" in estimator.pop_change()


@pytest.mark.parametrize(
    ("last_rates", "expected_rate"),
    [([50e6], 50e6), ([50e6, 100e6], 98e6), ([200e6], 101e6)],
)
def test_link_rate_falls_at_once_and_otherwise_follows_the_average(last_rates, expected_rate):
    estimator = NetworkEstimator(PlannerParameters())
    for time_s, rate in enumerate([100e6] * 60 + last_rates):
        node = NodeView("a", 1, rate, False, frozenset(), frozenset(), {})
        estimator.record_view(time_s, PipelineView({"a": node}, (), False, {}, CacheDemand(), True))
    assert estimator.get_link_rate("a") == pytest.approx(expected_rate, rel=0.01)
