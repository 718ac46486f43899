from tests.dashboard.actions import sign_in
from tests.gateway.conftest import api_key, gateway, start_gateway, store  # noqa: F401
from tests.known_issues import parametrize_trigger

FIND_PERIODS = """async (history) =>
  (await import("./dashboard/slow_periods.js")).findSlowPeriods(history)"""


@parametrize_trigger("later_count", 8, 0, "the usual load includes idle time")
async def test_steady_load_is_no_cause_of_a_pause(page, gateway, api_key, later_count):  # noqa: F811
    await sign_in(page, gateway.url, api_key)
    points = [
        {"unix_time_s": index, "max_running_count": count, "max_waiting_count": 0}
        for index, count in enumerate([8] * 30 + [later_count] * 30)
    ]
    points[20]["max_gap_s"] = 5
    [period] = await page.evaluate(FIND_PERIODS, {"points": points, "events": [], "step_s": 1})
    assert period["causes"] == []
