"""The history view, the charts and the header's waits, on a fake backend."""

import re
import sqlite3
import time

import msgspec
import pytest

from layerpool.history.database import HISTORY_FILE_NAME
from layerpool.history.recorder import Fact
from layerpool.protocol.status import FirstTokenWait
from tests.dashboard.actions import MARKUP, expect, sign_in
from tests.dashboard.test_layout import dashboard, enlarge_status, status  # noqa: F401
from tests.gateway.conftest import admin_key, start_gateway, store  # noqa: F401
from tests.history.recordings import Recording

USUAL = {"token_count": 50, "gap_count": 50, "gap_sum_s": 2.5, "max_running_count": 3}
NO_WORKERS = [Fact("not_serving", "no_workers", "No worker has joined.")]


@pytest.fixture
async def gateway(start_gateway, tmp_path):  # noqa: F811
    """Its history has a long outage, a burst, a throttle, a restart and a short outage."""
    connection = sqlite3.connect(tmp_path / HISTORY_FILE_NAME)
    recording = Recording(connection=connection, start_s=int(time.time()) - 8300)
    recording.record_seconds(4000, NO_WORKERS)
    recording.record_seconds(600, **USUAL)
    burst = {"max_waiting_count": 30, "max_wait_s": 23, "request_count": 1}
    recording.record_seconds(30, [Fact("key_waiting", MARKUP, value=30)], **USUAL | burst)
    recording.record_seconds(1000, **USUAL)
    recording.record_seconds(120, [Fact("desktop_slow", MARKUP)], **USUAL | {"gap_sum_s": 10})
    recording.record_seconds(1, [], [Fact("move", MARKUP, MARKUP, 3)], **USUAL, move_count=1)
    recording.record_seconds(1649, **USUAL)
    recording.restart_after(400)
    recording.record_seconds(400, **USUAL)
    recording.record_seconds(1, NO_WORKERS)
    recording.record_seconds(99, **USUAL)
    connection.commit()
    connection.close()
    return await start_gateway(data_directory=tmp_path)


@pytest.fixture
async def history_page(page, gateway, admin_key):  # noqa: F811
    await sign_in(page, f"{gateway.url}/#history", admin_key)
    await expect(page.locator("#range-text")).not_to_be_empty()
    return page


async def test_slow_periods_name_their_effects_and_causes(history_page):
    rows = history_page.locator("#slow-periods tbody tr")
    for effect, cause in [
        ("First tokens took up to 23 s.", f"30 requests waited; the key “{MARKUP}” had the most."),
        ("Tokens came every 0.2 s instead of 0.05 s.", f"{MARKUP} ran below the usual speed."),
        ("The pool did not serve for 6 min 40 s.", "coordinator-0 stopped."),
        ("The pool did not serve for 1 h 6 min.", "No worker has joined."),
    ]:
        await expect(rows.filter(has_text=effect)).to_contain_text(cause)
    await history_page.get_by_label("Kind of events").select_option("moves")
    await expect(history_page.locator("#events")).to_contain_text(f"3 layers moved{MARKUP}{MARKUP}")
    assert await history_page.locator("img").count() == 0

    await rows.filter(has_text="A burst").get_by_role("link").click()
    await expect(history_page.locator("#history-note")).to_contain_text("A point is 1 s.")
    await expect(rows).to_have_count(1)
    await expect(rows).to_contain_text("up to 33 requests at once, instead of 3")
    await history_page.go_back()
    await expect(rows.filter(has_text="coordinator-0 stopped").first).to_be_visible()


async def test_old_long_and_short_outages_are_visible(history_page):
    await history_page.get_by_label("Kind of events").select_option("outages")
    outages = history_page.locator("#events tr").filter(has_text="The pool did not serve")
    durations = await outages.locator("[data-label=Duration]").all_text_contents()
    assert durations[-3:] == ["1 s", "6 min 40 s", "1 h 6 min"]
    await history_page.get_by_role("link", name="Pool", exact=True).click()
    await expect(history_page.locator("#gap rect.missing").first).to_be_visible()
    bands = history_page.locator("#gap rect.outage")
    widths = [(await bands.nth(index).bounding_box())["width"] for index in range(2)]
    assert widths == pytest.approx([50, 3], rel=0.35)


async def test_range_controls(history_page):
    page, note = history_page, history_page.locator("#history-note")
    for label, step in (("7 days", "30 s"), ("1 h", "10 s"), ("Zoom in", "5 s")):
        await page.get_by_role("link", name=label).click()
        await expect(note).to_contain_text(f"A point is {step}.")
    await page.get_by_role("link", name="Earlier").click()
    await expect(page).to_have_url(re.compile(r"#history\?duration=1200&end=\d+$"))
    await page.wait_for_selector("#history-view[aria-busy=false]")
    box = await page.locator("#history-gap svg").bounding_box()
    await page.mouse.move(box["x"] + 100, box["y"] + 50)
    await page.mouse.down()
    await page.mouse.move(box["x"] + 150, box["y"] + 50)
    await page.mouse.up()
    await expect(note).to_contain_text("A point is 1 s.")
    range_text = await page.locator("#range-text").text_content()
    await page.reload()
    await expect(page.locator("#range-text")).to_have_text(range_text)
    await page.evaluate("location.hash = '#history?duration=-1&end=x'")
    await expect(page.get_by_role("link", name="6 h")).to_have_attribute("aria-current", "true")


async def test_charts_show_the_values_at_the_pointer_a_touch_and_the_keyboard(dashboard):  # noqa: F811
    chart, readouts = dashboard.locator("#throughput svg"), dashboard.locator(".readout")
    expected_texts = ["all users 50", "mean \u2013longest \u2013", "mean 0.05 slongest \u2013"]
    await expect(chart.locator("path.primary")).to_have_count(1)
    await chart.hover(position={"x": 180, "y": 50})
    await expect(readouts).to_have_text(expected_texts)
    await expect(dashboard.locator("#gap .cursor-time")).to_have_text(
        re.compile(r"\d\d:\d\d:\d\d$")
    )
    await dashboard.mouse.move(0, 0)
    await expect(readouts.locator("b")).to_have_count(0)

    box, devtools = await chart.bounding_box(), await dashboard.context.new_cdp_session(dashboard)
    touch = {"x": box["x"] + 180, "y": box["y"] + 50}
    await devtools.send("Input.dispatchTouchEvent", {"type": "touchStart", "touchPoints": [touch]})
    await devtools.send("Input.dispatchTouchEvent", {"type": "touchEnd", "touchPoints": []})
    await expect(readouts).to_have_text(expected_texts)
    await chart.press("Escape")
    await expect(readouts.locator("b")).to_have_count(0)
    for _ in range(15):
        await chart.press("PageDown")
    await expect(readouts).to_have_text(expected_texts)


async def test_history_fits_a_phone(history_page):
    await history_page.set_viewport_size({"width": 320, "height": 568})
    await history_page.reload()
    await expect(history_page.locator("#slow-periods")).to_contain_text("A burst")
    assert await history_page.evaluate("document.documentElement.scrollWidth") <= 320
    for link in await history_page.locator("#range a, nav a").all():
        box = await link.bounding_box()
        assert 0 <= box["x"] < box["x"] + box["width"] <= 320
        assert box["height"] >= 40


async def test_stopped_pipeline_and_waiting_requests_are_not_ready(dashboard, status):  # noqa: F811
    enlarge_status(status, 4, 2)
    health, pipeline = dashboard.locator("#health"), status.pipelines[0]
    await expect(health).to_have_text(re.compile(r"^Requests wait: no token for \d+ s$"))
    pipeline.generated_token_count += 1
    await expect(health).to_have_text("Ready")
    status.first_token_wait = FirstTokenWait(30, 23.0)
    await expect(health).to_have_text(
        "Users wait: 30 requests without a first token, for up to 23 s"
    )
    pipeline.load = msgspec.structs.replace(pipeline.load, state="loading")
    await expect(health).to_contain_text("Serving, with 1 of 2 pipelines not serving")
