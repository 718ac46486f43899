"""Measures the main-thread time of a refresh with 300 nodes and 18 pipelines.

Usage: pytest -s tests/dashboard/measure_refresh.py
"""

import asyncio
import random

from tests.dashboard.actions import sign_in
from tests.dashboard.test_layout import enlarge_status, status  # noqa: F401
from tests.gateway.conftest import admin_key, gateway, start_gateway, store  # noqa: F401

DURATION_S = 15
OBSERVE_LONG_TASKS = """() => {
  window.durationsMs = [];
  new PerformanceObserver((list) => durationsMs.push(...list.getEntries().map((e) => e.duration)))
    .observe({ type: "longtask" });
}"""


async def test_refresh_time(page, status, gateway, admin_key):  # noqa: F811
    enlarge_status(status, 300, 18)
    await sign_in(page, gateway.url, admin_key)
    await asyncio.sleep(3)
    devtools = await page.context.new_cdp_session(page)
    await devtools.send("Performance.enable", {"timeDomain": "threadTicks"})

    async def read_task_time_s():
        metrics = (await devtools.send("Performance.getMetrics"))["metrics"]
        return next(metric["value"] for metric in metrics if metric["name"] == "TaskDuration")

    await page.evaluate(OBSERVE_LONG_TASKS)
    start_s = await read_task_time_s()
    for _ in range(DURATION_S):
        for node in status.nodes:
            node.speed, node.memory_used_bytes = random.random(), random.randrange(8 * 10**9)
        await asyncio.sleep(1)
    cpu_ms = 1000 * (await read_task_time_s() - start_s) / DURATION_S
    longest_ms = max(await page.evaluate("durationsMs"), default=0)
    print(f"\n{cpu_ms:.0f} ms of CPU a second; longest task above 50 ms: {longest_ms} ms")
