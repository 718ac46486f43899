"""The gateway's record of outages, and how the page shows it, on a fake backend."""

import re
import time

import msgspec
import pytest

from layerpool.gateway.dashboard.outage_log import MAX_OUTAGE_COUNT, Outage, OutageLog
from tests.dashboard.actions import expect, sign_in
from tests.dashboard.test_layout import dashboard, enlarge_status, status  # noqa: F401
from tests.gateway.conftest import admin_key, gateway, start_gateway, store  # noqa: F401


def test_consecutive_samples_form_one_outage():
    log = OutageLog(0)
    for time_s, is_ready in [(1, False), (2, False), (3, True), (4, False), (60, True), (9, False)]:
        log.record_sample(time_s, is_ready)
    assert log.outages == [
        Outage("not_serving", 0, 2),
        Outage("not_serving", 3, 4),
        Outage("no_data", 4, 60),
        Outage("not_serving", 9, 9),  # the clock was set back
    ]


def test_full_log_claims_only_the_period_that_it_has():
    log = OutageLog(0)
    for time_s in range(1, 2 * MAX_OUTAGE_COUNT + 3):
        log.record_sample(time_s, is_ready=time_s % 2 == 0)
    assert len(log.outages) == MAX_OUTAGE_COUNT
    assert (log.start_unix_time_s, log.outages[0].start_unix_time_s) == (1, 2)


async def test_old_long_and_short_outages_are_visible(page, gateway, admin_key):  # noqa: F811
    now_s = time.time()
    outages = [
        {"kind": kind, "start_unix_time_s": now_s - start_s, "end_unix_time_s": now_s - end_s}
        for kind, start_s, end_s in [
            ("not_serving", 9000, 5000),
            ("no_data", 900, 500),
            ("not_serving", 101, 100),
        ]
    ]

    async def add_outages(route):
        traffic = await (await route.fetch()).json()
        await route.fulfill(json=traffic | {"outages": outages, "start_unix_time_s": now_s - 9999})

    await page.route("**/admin/traffic", add_outages)
    await sign_in(page, gateway.url, admin_key)
    durations = page.locator("#outages [data-label=Duration]")
    await expect(durations).to_have_text(["1 s", "6 min 40 s", "1 h 6 min"])
    for selector in ("rect.missing", "rect.outage"):
        assert (await page.locator(f"#gap {selector}").bounding_box())["width"] == pytest.approx(
            3 if selector == "rect.outage" else 85, rel=0.3
        )
    await page.unroute_all(behavior="ignoreErrors")


async def test_stopped_pipeline_and_stalled_requests_are_not_ready(dashboard, status):  # noqa: F811
    enlarge_status(status, 4, 2)
    health, pipeline = dashboard.locator("#health"), status.pipelines[0]
    await expect(health).to_have_text(re.compile(r"^Requests wait: no token for \d+ s$"))
    pipeline.generated_token_count += 1
    await expect(health).to_have_text("Ready")
    pipeline.load = msgspec.structs.replace(pipeline.load, state="loading")
    await expect(health).to_contain_text("Serving, with 1 of 2 pipelines not serving")


async def test_chart_shows_the_values_under_the_pointer(dashboard):  # noqa: F811
    chart = dashboard.locator("#throughput")
    await chart.hover(position={"x": (await chart.bounding_box())["width"] - 6, "y": 50})
    pattern = re.compile(r"^\d\d:\d\d:\d\d: pool 0, this coordinator 0$")
    await expect(chart.locator(".readout")).to_have_text(pattern)
    await dashboard.mouse.move(0, 0)
    await expect(chart.locator(".readout")).to_have_count(0)
