"""What the page, `layerpool status` and the metrics say is at risk, in pools of real processes."""

import hashlib
import re
import time
import urllib.request

from layerpool.settings import RUNTIME_ALLOWANCE_BYTES
from tests.dashboard.actions import (
    click_button,
    expect,
    get_node_row,
    send_message,
    set_chat_sampling,
    sign_in,
)
from tests.desktop.pool_helpers import BackgroundLoad, list_owners
from tests.pool.test_outages import run_admin_command


def read_metric(pool, name):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"{pool.urls[0]}/metrics") as response:
        return float(re.search(rf"^layerpool_{name}\S* (\S+)$", response.read().decode(), re.M)[1])


def measure_cpu_share():
    """Return the fraction of a core that a busy thread gets now. PBKDF2 releases the GIL."""
    start_s, start_cpu_s = time.monotonic(), time.thread_time()
    hashlib.pbkdf2_hmac("sha256", b"layerpool", bytes(16), 4_000_000)
    return (time.thread_time() - start_cpu_s) / (time.monotonic() - start_s)


async def check_plain_words(page):
    text = await page.locator("#diagnoses").inner_text()
    assert not re.search(r"`|\d{5}|layerpool (status|drain|remove|token)", text), text


async def test_throttled_owner_of_only_prompt_layers_is_slow(start_pool, page, tiny_model_path):
    pool, names = start_pool(workers=4), []

    def find_prompt_only_owners():
        status = pool.get_status()
        prompt_owners = {stage.node for stage in status.pipelines[0].prompt_stages}
        healthy_names = {node.name for node in status.nodes if not node.is_degraded}
        names[:] = sorted(healthy_names & prompt_owners.difference(list_owners(status)))
        return names

    await sign_in(page, pool.urls[0], pool.admin_key)
    with BackgroundLoad(pool.urls, pool.api_key, tiny_model_path, 8, prompt_length=2000) as load:
        for _ in range(2):  # a slowdown is measured against the node's earlier samples
            load.wait_for_new_request()
        cpu_share = measure_cpu_share()  # a quota is absolute, and the cores may be shared
        pool.wait_until(find_prompt_only_owners, "an owner of only prompt layers")
        name = names[0]
        pool.throttle_host(name, 0.3 * cpu_share)
        await expect(get_node_row(page, name).locator(".state .warning")).to_contain_text(", slow")
        assert re.search(rf"{name} +\w+, slow", run_admin_command(pool, "status"))


async def test_single_copies_and_a_blocked_drain(start_pool, page):
    pool, health = start_pool(workers=2), page.locator("#health")
    await sign_in(page, pool.urls[0], pool.admin_key)
    await expect(health).to_have_text("Ready")
    assert read_metric(pool, "single_copy_layers") == read_metric(pool, "critical_nodes") == 0

    manifest = pool.model.manifest
    cache_bytes = manifest.min_context_tokens * manifest.cache_bytes_per_token
    model_bytes = manifest.weight_bytes + manifest.layer_count * cache_bytes
    pool.limit_memory("desk-1", RUNTIME_ALLOWANCE_BYTES + model_bytes // 2)
    row, banners = get_node_row(page, "desk-0"), page.locator("#diagnoses")
    await expect(row.locator(".loss")).to_have_text("the pool stops")
    await expect(banners).to_contain_text("only one copy. The pool stops if desk-0 is lost.")
    await expect(health).to_have_text("Serving, with warnings")
    text = run_admin_command(pool, "status")
    assert re.search(r"Warning: Layers? \S+ ha(s|ve) only one copy", text)
    assert re.search(r"desk-0 .* the pool stops", text)
    assert read_metric(pool, "single_copy_layers") > 0
    assert read_metric(pool, "critical_nodes") == 1

    assert "cannot hold the model" in run_admin_command(pool, "drain", "desk-0")
    await expect(row).to_contain_text("cannot be taken out")
    await expect(banners).to_contain_text(re.compile(r"lack 0\.2\d GB of memory.*Put back"))
    await check_plain_words(page)
    assert "desk-0 cannot be taken out" in run_admin_command(pool, "status")
    assert read_metric(pool, 'diagnosis{cause="drain_blocked"') == 1
    pool.limit_memory("desk-1", None)
    await expect(row).to_contain_text("may be turned off")


async def test_counts_and_colours_of_absent_nodes(local_pool, page):
    pool, health = local_pool, page.locator("#health")
    await sign_in(page, pool.urls[0], pool.admin_key)
    await click_button(page, "Take out desk-2")
    row = get_node_row(page, "desk-2")
    await expect(row).to_contain_text("may be turned off")
    pool.kill_host("desk-2")
    await expect(row.locator(".state .muted")).to_contain_text("off since")
    await expect(health).to_have_text("Ready")
    assert re.search(r"desk-2 +off since", run_admin_command(pool, "status"))

    pool.kill_host("origin")
    await expect(get_node_row(page, "origin")).to_contain_text("origin, down since")
    await expect(page.locator("#diagnoses")).to_contain_text("An origin is not connected")
    await expect(health).to_have_text("Serving, with warnings")
    await expect(page.locator("#summary")).to_contain_text("2 of 3 desktops connected")
    await check_plain_words(page)


async def test_refusal_loading_and_history_of_a_restart(start_pool, page):
    pool, health, banners = start_pool(workers=2), page.locator("#health"), page.locator(".banner")
    await sign_in(page, pool.urls[0], pool.admin_key)
    names = ("desk-0", "desk-1")
    pool.pause_host("origin")
    for name in names:
        pool.kill_host(name, disk="empty")
    await expect(banners.last).to_contain_text("New requests are refused. Not connected: desk-0")
    await expect(page.locator("#summary")).not_to_contain_text("waiting requests")
    await check_plain_words(page)
    assert "new requests are refused" in run_admin_command(pool, "status")

    for name in names:
        pool.start_host(name)
    await expect(health).to_have_text("Loading: requests wait")
    await expect(banners.last).to_contain_text("New requests are accepted, and wait.")
    assert "new requests wait" in run_admin_command(pool, "status")
    await page.get_by_role("link", name="Chat").click()
    await set_chat_sampling(page)
    await send_message(page, "Hello", 3)
    await expect(page.locator("#chat-log")).to_contain_text("Waiting for the pool")
    pool.resume_host("origin")
    await expect(page.locator("#chat-log")).to_contain_text("reached the token limit")
    reasons = [x.reason for x in pool.get_status().pipelines[0].cutovers if x.is_revocation]
    assert "restarted" in reasons[-1]
