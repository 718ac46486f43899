"""What the dashboard shows while parts of a real pool fail."""

import re

from layerpool.client import AsyncClient
from tests.dashboard.actions import (
    SAMPLING,
    click_button,
    expect,
    get_node_row,
    send_message,
    set_chat_sampling,
    sign_in,
    wait_for_refresh,
)
from tests.gateway.proxy import needs_nginx, run_proxy

DISCONNECTED = re.compile(r"^Disconnected, retrying\. Last data at \d\d:\d\d:\d\d$")
TOKEN_COUNT = 400


async def start_reproducible_chat(page):
    """Send a request with `SAMPLING`, and return once its answer has begun."""
    await set_chat_sampling(page)
    await page.get_by_role("link", name="Chat").click()
    await click_button(page, "New conversation")
    await send_message(page, "Hello", TOKEN_COUNT)
    await page.wait_for_function("() => document.querySelector('.assistant p')?.textContent")


async def check_chat_answer(page, pool):
    await expect(page.locator("#chat-log")).to_contain_text("reached the token limit")
    body = {"messages": [{"role": "user", "content": "Hello"}], "max_tokens": TOKEN_COUNT}
    async with AsyncClient(pool.urls, pool.api_key) as client:
        chunks = [chunk async for chunk in client.stream_chat(body | SAMPLING)]
    expected_text = "".join(chunk["choices"][0]["delta"]["content"] for chunk in chunks)
    assert await page.locator(".assistant .content").text_content() == expected_text


async def test_frozen_and_restarted_coordinator(local_pool, page):
    pool, health = local_pool, page.locator("#health")
    await sign_in(page, pool.urls[0], pool.admin_key)
    name = pool.get_status().pipelines[0].stages[0].node
    await click_button(page, f"Take out {name}")
    await expect(page.locator("#moves")).to_contain_text(f"{name} → ")
    pool.set_cost_scale(10.0)  # the answer must outlast any delay of the browser
    await start_reproducible_chat(page)

    pool.pause_host("coordinator-0")
    pool.set_cost_scale(1.0)
    await expect(health).to_have_text(DISCONNECTED)
    await expect(page.locator("#chat-log")).to_contain_text("Resuming")
    pool.resume_host("coordinator-0")
    await check_chat_answer(page, pool)
    await page.get_by_role("link", name="Pool").click()
    await expect(page.locator("#throughput rect.missing")).not_to_have_count(0)
    await expect(page.locator("#throughput path.primary")).to_have_attribute(
        "d", re.compile("M.*M")
    )

    await start_reproducible_chat(page)
    pool.kill_host("coordinator-0")
    await expect(health).to_have_text(DISCONNECTED)
    await expect(page.locator("#connection-error")).to_have_text("The coordinator does not answer.")
    pool.start_host("coordinator-0")
    await expect(health).to_have_text("Ready")
    await check_chat_answer(page, pool)
    await page.get_by_role("link", name="Pool").click()
    await page.reload()
    await expect(page.locator("#moves")).to_contain_text(f"{name} → ")
    await expect(page.locator("#nodes")).not_to_contain_text("down")


async def test_dead_desktops(start_pool, page):
    pool, health = start_pool(workers=4), page.locator("#health")
    await sign_in(page, pool.urls[0], pool.admin_key)
    for index in range(3):
        pool.kill_host(f"desk-{index}")
    await expect(health).to_have_text("Serving, with 3 of 4 desktops down")
    await expect(page.locator("#summary")).to_contain_text("1 of 4 desktops connected")
    await expect(get_node_row(page, "desk-0")).to_contain_text(re.compile(r"down since \d\d:\d\d"))
    await expect(get_node_row(page, "desk-3").locator(".loss")).to_have_text("the pool stops")

    await start_reproducible_chat(page)
    pool.kill_host("desk-3")
    await page.get_by_role("link", name="Pool").click()
    await expect(health).to_have_text("No desktops are connected")
    await expect(page.locator("#summary")).to_contain_text("0 running requests")
    await expect(page.locator("#gap rect.outage")).not_to_have_count(0)
    await wait_for_refresh(page)
    assert "memory" not in await page.locator("#diagnoses").inner_text()


@needs_nginx
async def test_failover_and_bad_gateway_behind_a_proxy(start_pool, page, tmp_path):
    pool, health = start_pool(workers=2, coordinator_count=3), page.locator("#health")
    with run_proxy(pool, tmp_path) as url:
        await sign_in(page, url, pool.admin_key)
        await start_reproducible_chat(page)
        leader = pool.get_status().pipelines[0].leader
        pool.kill_host(leader)
        await check_chat_answer(page, pool)
        await page.get_by_role("link", name="Pool").click()
        await expect(page.locator("[data-label=Leader]")).to_have_text(re.compile(f"^(?!{leader})"))
        await expect(health).to_have_text(re.compile("Ready|Serving"))

        for host in pool.spec.coordinator_names:
            pool.kill_host(host)
        await expect(health).to_have_text(DISCONNECTED)
        await expect(page.locator("#connection-error")).to_have_text(
            "The server answered HTTP 502."
        )


async def test_crashed_desktop_stays_down_when_it_is_taken_out(local_pool, page):
    await sign_in(page, local_pool.urls[0], local_pool.admin_key)
    state = get_node_row(page, "desk-2").locator(".state")
    local_pool.kill_host("desk-2")
    await expect(state).to_contain_text("down since")
    local_pool.admin.set_drained("desk-2", True)
    await expect(state).to_contain_text("taken out")
    assert (await state.text_content()).startswith("down since")


async def test_outage_of_an_idle_pool_stays_in_the_charts(local_pool, page):
    pool, health = local_pool, page.locator("#health")
    await sign_in(page, pool.urls[0], pool.admin_key)
    names = [node.name for node in pool.get_status().nodes if not node.is_origin]
    for name in names:
        pool.pause_host(name)
    await expect(health).to_have_text("No desktops are connected")
    await page.wait_for_timeout(3000)
    for name in names:
        pool.resume_host(name)
    await expect(health).to_have_text("Ready")
    await start_reproducible_chat(page)
    await check_chat_answer(page, pool)
    await page.get_by_role("link", name="Pool").click()
    await page.reload()
    for chart in ("throughput", "gap"):
        await expect(page.locator(f"#{chart} rect.outage").last).to_be_visible()
    await page.get_by_role("link", name="History", exact=True).click()
    await page.get_by_label("Kind of events").select_option("outages")
    await expect(page.locator("#events tbody tr").first).to_contain_text("did not serve")
    duration = await page.locator("#events [data-label=Duration]").first.text_content()
    assert int(duration.removesuffix(" s")) >= 3
