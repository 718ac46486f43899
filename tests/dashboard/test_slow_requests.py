"""Dialogs and buttons whose requests are slow, fail or overtake each other, on a fake backend."""

import asyncio

import pytest

from layerpool.gateway.keys.api_keys import ApiKeys
from tests.dashboard.actions import click_button, expect, read_copied_secret, sign_in, submit_key
from tests.gateway.conftest import admin_key, api_key, gateway, start_gateway, store  # noqa: F401


async def hold_request(page, method, pattern):
    """Return a future of the next matching request's route, which the test must complete."""
    future = asyncio.get_running_loop().create_future()

    async def handle_route(route):
        if future.done() or route.request.method != method:
            await route.fallback()
        else:
            future.set_result(route)

    await page.route(pattern, handle_route)
    return future


async def start_save(page, button_name, label, text):
    await click_button(page, button_name)
    await page.get_by_label(label, exact=True).fill(text)
    await click_button(page, "Save")


@pytest.fixture
async def keys_page(page, gateway, api_key, admin_key):  # noqa: F811
    await sign_in(page, f"{gateway.url}/#keys", admin_key)
    return page


@pytest.mark.parametrize("is_refused", [False, True])
async def test_slow_save_leaves_the_next_dialog_alone(keys_page, store, is_refused):  # noqa: F811
    page, held = keys_page, await hold_request(keys_page, "PATCH", "**/admin/keys/*")
    await start_save(page, "Edit user", "Name", "admin" if is_refused else "ana")
    await expect(page.locator("#key-progress")).to_be_visible()
    await expect(page.locator("#key-save")).to_be_disabled()
    await expect(page.get_by_label("Tokens a day")).to_be_disabled()
    await click_button(page, "Cancel")
    await expect(page.get_by_role("button", name="Edit user")).to_be_disabled()
    await start_save(page, "Edit admin", "Tokens a day", "5")
    await expect(page.locator("#notice")).to_contain_text("The key of admin is saved.")

    await click_button(page, "Edit admin")
    await page.get_by_label("Concurrent requests").fill("7")
    await (await held).continue_()
    result = "key of user: Another key is named" if is_refused else "The key of ana is saved."
    await expect(page.locator("#notice")).to_contain_text(result)
    await expect(page.locator("#key-error")).to_be_empty()
    await click_button(page, "Save")
    await expect(page.get_by_role("dialog")).to_have_count(0)
    limits = {
        row["name"]: (row["max_tokens_per_day"], row["max_concurrent_requests"])
        for row in await ApiKeys(store).list_keys()
    }
    assert limits == {"admin": (5, 7), "user" if is_refused else "ana": (None, None)}
    if is_refused:
        await click_button(page, "Dismiss")
        await expect(page.locator("#notice .bad")).to_have_count(0)


async def test_late_secret_waits_for_the_open_dialog(keys_page, store):  # noqa: F811
    page, held = keys_page, await hold_request(keys_page, "POST", "**/admin/keys")
    await start_save(page, "Create a key", "Name", "slow")
    await page.keyboard.press("Escape")
    await start_save(page, "Create a key", "Name", "fast")
    await expect(page.locator("#secret-title")).to_have_text("The key of fast")
    await (await held).continue_()
    await expect(page.locator("#keys")).to_contain_text("slow")
    for name in ("fast", "slow"):
        await expect(page.locator("#secret-title")).to_have_text(f"The key of {name}")
        key = await ApiKeys(store).authenticate_key(await read_copied_secret(page))
        assert key.name == name


async def test_lost_response_is_not_reported_as_a_refusal(keys_page):
    page, held = keys_page, await hold_request(keys_page, "PATCH", "**/admin/keys/*")
    await start_save(page, "Edit user", "Tokens a day", "500")
    route = await held
    await route.fetch()
    await route.abort()
    await expect(page.locator("#key-error")).to_contain_text("may have been applied")
    await expect(page.locator("#keys")).to_contain_text("0 of 500")


async def test_edit_back_to_the_old_value_after_a_lost_response(keys_page, store, api_key):  # noqa: F811
    page, held = keys_page, await hold_request(keys_page, "PATCH", "**/admin/keys/*")
    await start_save(page, "Edit user", "Tokens a day", "500")
    route = await held
    await route.fetch()
    await route.abort()
    await page.get_by_label("Tokens a day").fill("")
    await click_button(page, "Save")
    await expect(page.locator("#notice")).to_contain_text("is saved")
    assert (await ApiKeys(store).authenticate_key(api_key)).max_tokens_per_day is None


async def test_outdated_list_does_not_replace_a_saved_value(keys_page):
    page = keys_page
    await expect(page.get_by_role("button", name="Edit user")).to_be_visible()
    held = await hold_request(page, "GET", "**/admin/keys")
    for name in ("Pool", "Keys"):
        await page.get_by_role("link", name=name).click()
    route = await held
    outdated_response = await route.fetch()
    await page.route("**/admin/keys", lambda route: None)  # no later list arrives
    await start_save(page, "Edit user", "Tokens a day", "500")
    await expect(page.locator("#keys")).to_contain_text("0 of 500")
    async with page.expect_event("requestfinished", lambda request: request == route.request):
        await route.fulfill(response=outdated_response)
    await click_button(page, "Edit user")
    await expect(page.get_by_label("Tokens a day")).to_have_value("500")


async def test_failed_refresh_marks_the_keys(keys_page):
    await keys_page.route("**/admin/keys", lambda route: route.abort(), times=1)
    await keys_page.reload()
    await expect(keys_page.locator("#keys-error")).to_contain_text("are not current")
    for name in ("Pool", "Keys"):
        await keys_page.get_by_role("link", name=name).click()
    await expect(keys_page.locator("#keys-error")).to_be_hidden()


async def test_each_pool_operation_keeps_its_own_state_and_error(page, gateway, admin_key):  # noqa: F811
    await sign_in(page, gateway.url, admin_key)
    operations = {
        "Take out desk-1": await hold_request(page, "POST", "**/admin/drain"),
        "Turn rebalancing off": await hold_request(page, "POST", "**/admin/rebalancing"),
    }
    for name in operations:
        await click_button(page, name)
        await expect(page.get_by_role("button", name=name)).to_be_disabled()
    notices = page.locator("#notice span")
    await expect(notices).to_have_text(["Taking desk-1 out…", "Turning rebalancing off…"])
    drain, rebalancing = await asyncio.gather(*operations.values())
    await drain.fulfill(status=409, json={"error": {"message": "a refusal"}})
    await rebalancing.continue_()
    await expect(notices).to_have_text(
        ["Taking desk-1 out: A refusal.", "Layers now move only when they must."]
    )
    await expect(page.get_by_role("button", name="Take out desk-1")).to_be_enabled()


async def test_last_entered_key_signs_in(page, gateway, api_key, admin_key):  # noqa: F811
    await page.goto(gateway.url)
    held = await hold_request(page, "GET", "**/admin/traffic")
    await submit_key(page, admin_key)
    await expect(page.get_by_text("Signing in…")).to_be_visible()
    route = await held
    await submit_key(page, api_key)
    await expect(page.locator("#chat-view")).to_be_visible()
    await route.continue_()
    await page.wait_for_event("request", lambda request: request.url.endswith("/v1/models"))
    await expect(page.get_by_role("link")).to_have_count(0)
