"""A brief lack of memory, as from a returning standby's stale copies, preempts no stream."""

import pytest

from layerpool.leader.capacity import PREEMPTION_DELAY_S
from tests.leader.test_requests import create_running_controller
from tests.scheduler.pipeline import Pipeline, start_streams


@pytest.mark.parametrize("is_new_leader", [False, True])
def test_brief_lack_of_memory_at_a_takeover_preempts_no_stream(monkeypatch, is_new_leader):
    pipeline, tracker = Pipeline(), create_running_controller().term.capacity
    start_streams(pipeline, 4, prompt_length=1000, max_tokens=2000)
    pipeline.run_until(lambda: len(pipeline.outputs) == 4)
    monkeypatch.setattr(tracker, "_scheduler", pipeline.scheduler)
    monkeypatch.setattr(tracker._planner, "get_timings", lambda routes: None)
    capacities = [2500, 20_000] if is_new_leader else [20_000, 2500, 20_000]
    for index, capacity in enumerate(capacities):
        now_s = pipeline.now_s + (3 + index / 4) * PREEMPTION_DELAY_S
        monkeypatch.setattr(tracker, "count_capacity", lambda *_, count=capacity: count)
        tracker.update_capacity(now_s, {})
        pipeline.scheduler.refresh_budget(now_s)
        assert pipeline.scheduler.preemption_count == 0
