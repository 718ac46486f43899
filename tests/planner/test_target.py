"""The slices in which the target's search runs."""

import pytest

from layerpool.planner import target
from layerpool.planner.parameters import PlannerParameters


@pytest.mark.parametrize(
    ("step_duration_s", "needs_recovery", "expected_step_count"),
    [(0.001, False, 2), (0.001, True, 20), (0.02, True, 2), (0.2, True, 1), (0.2, False, 1)],
)
def test_slice_ends_at_its_step_count_or_its_deadline(
    step_duration_s, needs_recovery, expected_step_count
):
    step_count = 0

    def run_search():
        nonlocal step_count
        while True:
            step_count += 1
            yield

    def try_run_step(run_step):
        has_time = step_count * step_duration_s <= 0.03
        return has_time and target.run_step_without_limit(run_step)

    tracker = target.TargetTracker(PlannerParameters(search_steps_per_tick=2))
    tracker._search = run_search()

    tracker.advance_search(needs_recovery, try_run_step)

    assert step_count == expected_step_count
    assert tracker.is_searching
