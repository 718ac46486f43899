"""The load that the planner plans for."""

from dataclasses import replace

import pytest

from layerpool.planner.estimation.load import LoadEstimator
from layerpool.planner.interface import PipelineView
from layerpool.planner.parameters import PlannerParameters


def test_first_measurements_replace_the_nominal_context_length():
    estimator = LoadEstimator(PlannerParameters())
    view = PipelineView({}, (), False, {}, 100_000, 100_000, 100, True)
    for step in range(10):
        estimator.record_view(step, replace(view, context_token_count=240_000))
    assert estimator.get_load(1).context_tokens == pytest.approx(2400)
