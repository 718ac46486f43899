"""The history and the request log of real coordinators."""

import asyncio
import json

import aiohttp

from layerpool.client import AsyncClient
from layerpool.transport.tasks import run_in_background

PROMPT, TOKEN_COUNT = "a confidential prompt", 25


async def wait_for_history(pool, url, is_expected):
    headers = {"Authorization": f"Bearer {pool.admin_key}"}
    async with asyncio.timeout(120), aiohttp.ClientSession(headers=headers) as session:
        while True:
            await asyncio.sleep(0.5)
            try:
                async with session.get(f"{url}/admin/history?duration_s=1800") as response:
                    history = await response.json()
            except aiohttp.ClientError:
                continue
            if response.ok and is_expected(history):
                return history


def count_tokens(history):
    return sum(point["token_count"] for point in history["points"])


def has_event(history, kind, subject=""):
    return any(x["kind"] == kind and subject in x["subject"] for x in history["events"])


async def test_history_outlives_its_coordinator_and_returns_to_it(start_pool):
    pool = start_pool(workers=2, coordinator_count=3)
    async with AsyncClient(pool.urls[:1], pool.api_key) as client:
        body = {"prompt": PROMPT, "max_tokens": TOKEN_COUNT, "ignore_eos": True}
        [request_id] = {chunk["id"] async for chunk in client.stream_completion(body)}
    name = pool.get_status().pipelines[0].stages[0].node
    pool.admin.set_drained(name, True)

    def is_complete(history):
        has_events = has_event(history, "move", name) and has_event(history, "desktop_paused", name)
        return has_events and count_tokens(history) == TOKEN_COUNT

    await wait_for_history(pool, pool.urls[1], is_complete)
    log_text = pool.get_log_path("coordinator-0").read_text()
    [line] = [json.loads(x) for x in log_text.splitlines() if request_id in x]
    assert (line["outcome"], line["generated_tokens"]) == ("completed", TOKEN_COUNT)
    assert 0 < line["first_token_s"] <= line["duration_s"]
    assert PROMPT not in log_text

    pool.kill_host("coordinator-0")
    history = await wait_for_history(
        pool, pool.urls[2], lambda x: has_event(x, "coordinator_down", "coordinator-0")
    )
    assert is_complete(history)
    for path in pool.get_data_directory("coordinator-0").glob("history.*"):
        path.write_bytes(b"damaged" * 1000)
    pool.start_host("coordinator-0")
    await wait_for_history(pool, pool.urls[0], is_complete)


async def test_slow_desktop_is_recorded_while_rebalancing_is_off(start_pool):
    pool = start_pool(workers=2)
    pool.admin.set_rebalancing(False)
    name = pool.get_status().pipelines[0].stages[0].node
    pool.throttle_host(name, 0.1)

    async def generate_forever():
        async with AsyncClient(pool.urls, pool.api_key) as client:
            while True:
                body = {"prompt": PROMPT, "max_tokens": 1000, "ignore_eos": True}
                async for _ in client.stream_completion(body):
                    pass

    async with run_in_background(generate_forever()):
        history = await wait_for_history(
            pool, pool.urls[0], lambda x: has_event(x, "desktop_slow", name)
        )
    assert has_event(history, "rebalancing_off")
