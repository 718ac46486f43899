"""Several pipelines' searches on one event loop, in virtual time."""

from types import SimpleNamespace

import pytest

from layerpool.coordinator.leadership import search_budget
from layerpool.coordinator.leadership.search_budget import SearchAccount, SearchBudget
from layerpool.leader.pipeline import TICK_INTERVAL_S

DURATION_S = 200.0


@pytest.fixture
def measure_shares(monkeypatch):
    clock = SimpleNamespace(now_s=0.0, thread_s=0.0)
    monkeypatch.setattr(search_budget, "get_time_s", lambda: clock.now_s)
    monkeypatch.setattr(search_budget, "get_thread_time_s", lambda: clock.thread_s)

    def spend_time(duration_s):
        clock.now_s += duration_s
        clock.thread_s += duration_s

    def time_step(run_step, cell_count):
        start_s = clock.now_s
        run_step()
        return clock.now_s - start_s

    monkeypatch.setattr(search_budget, "time_search_step", time_step)

    def run_ticks(recovering_flags, step_s, utilization, tick_delay_s=0.0, duration_s=DURATION_S):
        """Return each pipeline's share of the time. Other work takes `utilization` of it."""
        budget = SearchBudget()
        accounts = [SearchAccount(budget) for _ in recovering_flags]
        totals_s = [0.0] * len(accounts)
        while (start_s := clock.now_s) < duration_s:
            for index, account in enumerate(accounts):
                account.add_credit(tick_delay_s, True, recovering_flags[index])
                while account.try_run_step(lambda: spend_time(step_s)):
                    totals_s[index] += step_s
            clock.now_s += TICK_INTERVAL_S
            clock.thread_s += utilization * (clock.now_s - start_s)
        return [total_s / duration_s for total_s in totals_s]

    return run_ticks


@pytest.mark.parametrize("step_s", [0.002, 0.02, 0.08])
@pytest.mark.parametrize(("utilization", "expected_share"), [(0.15, 0.4), (0.35, 0.2), (0.9, 0.1)])
def test_pipelines_share_what_other_work_leaves(
    measure_shares, step_s, utilization, expected_share
):
    shares = measure_shares([False] * 8, step_s, utilization)
    assert shares == pytest.approx([expected_share / 8] * 8, rel=0.15)


def test_first_searches_get_the_share_of_a_burst(measure_shares):
    shares = measure_shares([False] * 4, 0.002, utilization=0.4, duration_s=12.0)
    assert sum(shares) == pytest.approx(search_budget.BURST_LOOP_UTILIZATION - 0.4, rel=0.1)


def test_late_ticks_leave_only_the_minimum_share(measure_shares):
    shares = measure_shares([False] * 4, 0.005, utilization=0.0, tick_delay_s=0.2)
    assert sum(shares) == pytest.approx(search_budget.MIN_SEARCH_SHARE, rel=0.05)


def test_recovering_pipeline_gets_the_larger_share(measure_shares):
    assert measure_shares([True, False], 0.005, 0.9) == pytest.approx([0.08, 0.02], rel=0.05)


def test_one_pipeline_searches_one_slice_in_each_tick(measure_shares):
    slice_s = search_budget.MAX_SLICE_S
    expected_share = slice_s / (slice_s + TICK_INTERVAL_S)
    assert measure_shares([True], 0.001, 0.0) == pytest.approx([expected_share], rel=0.05)


@pytest.mark.parametrize(("pipeline_count", "expected_s"), [(1, 0.1), (3, 0.2), (8, 0.25)])
def test_running_pipelines_share_the_tick_rate(pipeline_count, expected_s):
    budget = SearchBudget()
    accounts = [SearchAccount(budget) for _ in range(pipeline_count)]
    for account in accounts:
        account.add_credit(0.0, is_searching=False, is_recovering=False)
    assert accounts[0].get_tick_interval_s(is_running=True) == pytest.approx(expected_s)
    assert accounts[0].get_tick_interval_s(is_running=False) == TICK_INTERVAL_S
