"""Measures the history with seven full days of 5 coordinators and 300 desktops.

Usage: pytest -s tests/dashboard/measure_history.py
"""

import asyncio
import contextlib
import math
import random
import sqlite3
import time

from msgspec.structs import astuple

from layerpool.history import tables
from layerpool.history.database import HISTORY_FILE_NAME, HistoryDatabase
from layerpool.history.query import read_range
from layerpool.protocol.history import Measures
from tests.dashboard.actions import sign_in
from tests.dashboard.test_layout import enlarge_status
from tests.gateway.conftest import admin_key, start_gateway, store  # noqa: F401

COORDINATOR_COUNT, DESKTOP_COUNT, DAY_S = 5, 300, 86400
EVENTS = {  # each kind's count in the week, and its mean duration
    "desktop_slow": (tables.MAX_EVENT_COUNT, 300),
    "desktop_down": (2000, 600),
    "desktop_paused": (7 * DESKTOP_COUNT, 12 * 3600),
    "key_waiting": (10_000, 20),
    "move": (tables.MAX_EVENT_COUNT, 0),
    "not_serving": (100, 5),
}
RANGES = {"10 min": 600, "1 h": 3600, "6 h": 6 * 3600, "24 h": DAY_S, "7 days": 7 * DAY_S}


def create_measures(generator, time_s, duration_s):
    """The load peaks at noon, and has a burst every five hours."""
    load = (0.55 - 0.45 * math.cos(2 * math.pi * time_s / DAY_S)) * generator.uniform(0.9, 1.1)
    is_burst = time_s % (5 * 3600) < 600
    token_count, request_count = round(900 * load * duration_s), math.ceil(4 * load * duration_s)
    wait_s = generator.uniform(1, 2) * (20 if is_burst else 1)
    return Measures(
        duration_s=duration_s * generator.uniform(0.999, 1.001),
        token_count=token_count,
        request_count=request_count,
        prompt_token_count=1000 * request_count,
        looked_up_token_count=1000 * request_count,
        reused_token_count=300 * request_count,
        move_count=generator.random() < 0.01 * duration_s,
        first_token_count=request_count,
        first_token_sum_s=wait_s * request_count,
        max_first_token_s=3 * wait_s,
        gap_count=token_count,
        gap_sum_s=(0.7 + 0.2 * load) * token_count,
        max_gap_s=generator.uniform(1.2, 2),
        max_running_count=round(4500 * load),
        max_waiting_count=round((1500 if is_burst else 30) * load),
        max_wait_s=3 * wait_s,
        max_cache_ratio=0.7 * load,
        max_slow_count=round(25 * load),
        max_down_count=generator.randrange(3),
    )


def write_week(connection, end_s):
    generator, start_s = random.Random(0), end_s - 7 * DAY_S
    run_ids = [generator.getrandbits(47) for _ in range(COORDINATOR_COUNT)]
    runs = [
        (x, 7 * DAY_S, f"coordinator-{i}", "start", start_s, end_s) for i, x in enumerate(run_ids)
    ]
    tables.replace_rows(connection, "runs", runs)
    for step_s, retention_s in tables.RETENTIONS_S.items():
        rows = [
            (
                x,
                time_s - start_s + 1,
                step_s,
                time_s,
                *astuple(create_measures(generator, time_s, step_s)),
            )
            for time_s in range(end_s - retention_s, end_s)
            if time_s % step_s == 0
            for x in run_ids
        ]
        tables.replace_rows(connection, "samples", rows)
    rows = []
    for kind, (count, mean_duration_s) in EVENTS.items():
        for time_s in sorted(generator.randrange(start_s, end_s) for _ in range(count)):
            subject, detail = f"desk-{generator.randrange(DESKTOP_COUNT):03d}", ""
            if kind == "move":
                detail = f"{subject} slowed to an estimated 30% of its speed"
                subject = ", ".join([f"10-14 {subject} → desk-001"] * 3)
            event_end_s = time_s + round(mean_duration_s * generator.expovariate(1))
            key = generator.choice(run_ids), time_s - start_s + 1, len(rows)
            rows.append((*key, kind, subject, detail, 9, time_s, event_end_s))
    tables.replace_rows(connection, "events", rows)


def measure_cpu_ms(connection, function, *arguments):
    start_s = time.thread_time()
    function(connection, *arguments)
    return f"{1000 * (time.thread_time() - start_s):.0f} ms"


async def test_history_time(page, start_gateway, admin_key, tmp_path):  # noqa: F811
    database, now_s = HistoryDatabase(tmp_path), int(time.time())
    await database.run_function(write_week, now_s)
    await database.close()
    print(f"\nfile: {(tmp_path / HISTORY_FILE_NAME).stat().st_size / 1e6:.0f} MB; CPU time:")
    with contextlib.closing(sqlite3.connect(tmp_path / HISTORY_FILE_NAME)) as connection:
        print(
            "check at the start",
            measure_cpu_ms(connection, sqlite3.Connection.execute, "PRAGMA quick_check"),
        )
        print("eviction", measure_cpu_ms(connection, tables.evict_rows, now_s))
        print("page of a catch-up", measure_cpu_ms(connection, tables.read_changes, {}))
        for label, duration_s in RANGES.items():
            print(f"query of {label}", measure_cpu_ms(connection, read_range, now_s, duration_s))

    gateway = await start_gateway(data_directory=tmp_path)
    status = await gateway.backend.get_status()
    enlarge_status(status, DESKTOP_COUNT, 18)
    gateway.backend.get_status = lambda: asyncio.sleep(0, status)
    await sign_in(page, f"{gateway.url}/#history?duration=60", admin_key)
    await page.wait_for_selector("#history-view[aria-busy=false]")
    devtools = await page.context.new_cdp_session(page)
    await devtools.send("Performance.enable", {"timeDomain": "threadTicks"})

    async def read_task_time_s():
        metrics = (await devtools.send("Performance.getMetrics"))["metrics"]
        return next(metric["value"] for metric in metrics if metric["name"] == "TaskDuration")

    for label, duration_s in RANGES.items():
        start_s, start_task_s = time.monotonic(), await read_task_time_s()
        async with page.expect_response(f"**/history?duration_s={duration_s}") as pending:
            await page.evaluate(f"location.hash = '#history?duration={duration_s}'")
        await page.wait_for_function(
            "() => document.querySelector('#history-view[aria-busy=false]')"
        )
        elapsed_s, task_s = time.monotonic() - start_s, await read_task_time_s() - start_task_s
        size_bytes = len(await (await pending.value).body())
        print(f"{label}: {size_bytes // 1000} kB, shown after {elapsed_s:.2f} s", end="; ")
        print(f"{1000 * task_s:.0f} ms of the page's CPU time")
    await page.screenshot(path=tmp_path / "week.png", full_page=True)
