"""Each operation of the dashboard, on a pool of real processes."""

import re
import shlex
import subprocess
import sys

import openai
import pytest

from layerpool.testbed.hosts.spec import WorkerSpec
from tests.conftest import WORKER_MEMORY_BYTES
from tests.dashboard.actions import (
    MARKUP,
    click_button,
    expect,
    get_node_row,
    read_copied_secret,
    send_message,
    set_chat_sampling,
    sign_in,
    submit_key,
)


def get_owner(pool):
    return pool.get_status().pipelines[0].stages[0].node


async def test_signing_in_and_out(local_pool, page):
    await page.goto(local_pool.urls[0])
    key_input, message = page.get_by_label("Key", exact=True), page.locator("#sign-in-error")
    for key, text in ((f"“{local_pool.admin_key}”", "without quotes"), ("sk-wrong", "unknown")):
        await key_input.fill(key)
        await click_button(page, "Sign in")
        await expect(message).to_contain_text(text)
        await expect(key_input).to_be_focused()
    await submit_key(page, f" {local_pool.admin_key} ")
    await expect(page.locator("#health")).to_have_text("Ready")
    await page.reload()
    await expect(get_node_row(page, "origin")).to_contain_text("supplies weights")
    for term in ("Epoch", "Pipeline", "Warm standby", "Origin"):
        await expect(page.locator("dt").get_by_text(term, exact=True)).to_be_visible()

    await click_button(page, "Sign out")
    await expect(page.locator("#health")).to_have_text(re.compile(r"Disconnected.* \d\d:\d\d:\d\d"))
    await expect(key_input).to_be_focused()
    assert "desk-0" not in await page.content()
    assert await page.evaluate("sessionStorage.length") == 0


async def test_taking_out_adding_and_removing_desktops(local_pool, page, tmp_path):
    pool, name = local_pool, get_owner(local_pool)
    await sign_in(page, pool.urls[0], pool.admin_key)
    row = get_node_row(page, name)
    await expect(row.locator(".loss")).to_have_text("streams continue")
    await row.locator("strong").select_text()
    pool.drain_host(name)
    await expect(row).to_contain_text("may be turned off")
    assert await page.evaluate("getSelection().toString()") == name
    await expect(page.locator("#moves")).to_contain_text(re.compile(rf"layers? \S+: {name} → desk"))

    await click_button(page, f"Put back {name}")
    await expect(row.locator(".state")).to_have_text(re.compile("serving|spare"))
    await click_button(page, f"Take out {name}")
    await expect(row).to_contain_text("taken out")
    pool.kill_host(name)
    await click_button(page, f"Remove {name}")
    await page.locator("#confirm-button").click()
    await expect(row).to_have_count(0)
    await expect(page.locator("#nodes")).to_be_focused()
    assert name not in [node.name for node in pool.get_status().nodes]

    await click_button(page, "Turn rebalancing off")
    await expect(page.locator("#rebalancing")).to_have_text("Turn rebalancing on")
    await expect(page.locator("#diagnoses")).to_contain_text("Rebalancing is off")
    assert not pool.get_status().is_rebalancing_enabled

    await click_button(page, "Add a desktop")
    command = [sys.executable, "-m", *shlex.split(await read_copied_secret(page))]
    command += ["--name", "new-desk", "--data-directory", tmp_path / "new-desk", "--no-discovery"]
    with subprocess.Popen([*command, "--host", "127.0.0.1", "--port", "0"]) as worker:
        try:
            await expect(get_node_row(page, "new-desk")).to_contain_text(
                re.compile("serving|spare")
            )
        finally:
            worker.kill()


async def test_four_reasons_to_be_out_are_distinct(start_pool, page, tmp_path):
    config_path = tmp_path / "worker.toml"
    config_path.write_text('[[schedule]]\nstart = "00:00"\nend = "24:00"\npaused = true\n')
    environment = {"LAYERPOOL_WORKER_CONFIG": str(config_path)}
    workers = [WorkerSpec(name, WORKER_MEMORY_BYTES) for name in ("a", "paused", "drained", "dead")]
    workers += [WorkerSpec("night", WORKER_MEMORY_BYTES, is_online=False, environment=environment)]
    pool = start_pool(workers)
    pool.start_host("night")
    pause = ["pause", "--data-directory", pool.get_data_directory("paused")]
    subprocess.run([sys.executable, "-m", "layerpool", *pause], check=True)
    await sign_in(page, pool.urls[0], pool.admin_key)
    for name in ("drained", "dead"):
        await click_button(page, f"Take out {name}")
    await expect(get_node_row(page, "dead")).to_contain_text("may be turned off")
    pool.kill_host("dead")
    for name, pattern in {
        "paused": "^paused by its owner",
        "night": "^off by its schedule",
        "drained": "^taken out",
        "dead": r"^off since \d\d:\d\d:\d\dtaken out",
    }.items():
        await expect(get_node_row(page, name).locator(".state")).to_have_text(re.compile(pattern))

    await click_button(page, "Take out paused")
    await click_button(page, "Put back paused")
    await expect(page.locator("#notice")).to_contain_text(
        "no layers while it is paused by its owner"
    )


async def test_keys_with_limits_and_a_users_chat(local_pool, page):
    pool = local_pool
    await sign_in(page, pool.urls[0], pool.admin_key)
    await page.get_by_role("link", name="Keys").click()
    await click_button(page, "Create a key")
    await page.get_by_label("Name", exact=True).fill(MARKUP)
    await page.get_by_label("Priority").select_option("batch")
    await page.get_by_label("Tokens a day").fill("50")
    await click_button(page, "Save")
    secret = await read_copied_secret(page)
    await expect(page.locator("#secret-text")).to_have_count(0)

    await click_button(page, "Sign out")
    await submit_key(page, secret)
    await expect(page.locator("#health")).to_have_text("Ready")
    await expect(page.get_by_role("link")).to_have_count(0)
    await set_chat_sampling(page)
    await send_message(page, MARKUP, 100)
    await expect(page.locator("#chat-log")).to_contain_text(MARKUP)
    await expect(page.locator("#chat-log .assistant p")).not_to_be_empty()
    await expect(page.locator("#chat-send")).to_be_enabled()
    await send_message(page, "Again", 12)
    await expect(page.locator("#chat-error")).to_contain_text("used 50 of its 50 tokens a day")
    await expect(page.get_by_label("Message")).to_have_value("Again")

    await click_button(page, "Sign out")
    await submit_key(page, pool.admin_key)
    await expect(page.locator("#usage tbody tr")).to_contain_text(MARKUP)
    await expect(page.locator("#usage [data-label=Requests]")).to_have_text("1")
    await click_button(page, f"Edit {MARKUP}")
    await page.get_by_label("Tokens a day").fill("")
    await page.get_by_label("Concurrent requests").fill("2")
    await page.get_by_label("Cache group").fill("sales")
    await click_button(page, "Save")
    row = page.locator("#keys tr", has_text=MARKUP)
    await expect(row).to_contain_text("userbatchsalesup to 2")
    with openai.OpenAI(base_url=f"{pool.urls[0]}/v1", api_key=secret) as client:
        model = client.models.list().data[0].id
        assert client.responses.create(model=model, input="Hi", max_output_tokens=1).usage
        await click_button(page, f"Revoke {MARKUP}")
        await page.locator("#confirm-button").click()
        await expect(row).to_contain_text("revoked")
        with pytest.raises(openai.AuthenticationError):
            client.models.list()

    await click_button(page, "Revoke admin")
    await page.locator("#confirm-button").click()
    await expect(page.locator("#notice")).to_contain_text("is the last admin key")
    assert await page.locator("img").count() == 0
