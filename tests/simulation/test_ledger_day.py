"""The day of the daily limits is that of the majority of the coordinators' clocks."""

import pytest

from layerpool.ledger.layout import DAY_S
from tests.simulation.test_usage_after_failures import pool

__all__ = ["pool"]


@pytest.mark.parametrize(("wrong_clock_count", "expected_day_count"), [(1, 0), (2, 365)])
def test_majority_overrides_a_wrong_clock_of_the_ledger(
    pool, monkeypatch, wrong_clock_count, expected_day_count
):
    machines = sorted(pool.coordinators, key=lambda machine: machine.ledger is None)
    processes = [machine.process for machine in machines[:wrong_clock_count]]
    day_index, get_unix_time_s = machines[0].ledger.accounts.day_index, pool.world.get_unix_time_s
    monkeypatch.setattr(
        pool.world,
        "get_unix_time_s",
        lambda: get_unix_time_s() + 365 * DAY_S * (pool.world.process in processes),
    )
    pool.run_for(5)
    assert machines[0].ledger.accounts.day_index == day_index + expected_day_count
