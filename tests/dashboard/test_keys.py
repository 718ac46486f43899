"""The view of API keys, on a fake backend."""

import pytest

from layerpool.gateway.keys.api_keys import ApiKeys
from layerpool.security.key_digests import get_key_id
from tests.dashboard.actions import click_button, expect, sign_in
from tests.gateway.conftest import admin_key, api_key, gateway, start_gateway, store  # noqa: F401


@pytest.fixture
async def keys_page(page, gateway, api_key, admin_key):  # noqa: F811
    await sign_in(page, f"{gateway.url}/#keys", admin_key)
    return page


async def test_edit_keeps_another_administrators_change(keys_page, store, api_key):  # noqa: F811
    await click_button(keys_page, "Edit user")
    await ApiKeys(store).update_key(get_key_id(api_key), {"max_tokens_per_day": 500})
    await keys_page.get_by_label("Name", exact=True).fill("ana")
    await click_button(keys_page, "Save")
    await expect(keys_page.get_by_role("button", name="Edit ana")).to_be_focused()
    key = await ApiKeys(store).authenticate_key(api_key)
    assert (key.name, key.max_tokens_per_day) == ("ana", 500)


@pytest.mark.parametrize("button_name", ["Create a key", "Edit user"])
async def test_refused_name_is_explained_in_words(keys_page, button_name):
    await expect(keys_page.locator("#keys tr", has_text="in use here")).to_contain_text("admin")
    await click_button(keys_page, button_name)
    name_input = keys_page.get_by_label("Name", exact=True)
    for name, text in (
        ("admin", "Another key is named 'admin'."),
        ("  ", "The name must have 1 to 128 characters, and no control characters."),
    ):
        await name_input.fill(name)
        await click_button(keys_page, "Save")
        await expect(keys_page.locator("#key-error")).to_have_text(text)
        await expect(name_input).to_be_focused()


async def test_focus_stays_near_each_action(keys_page):
    await click_button(keys_page, "Create a key")
    await keys_page.get_by_label("Name", exact=True).fill("zoe")
    await keys_page.keyboard.press("Enter")
    await click_button(keys_page, "Close")
    await expect(keys_page.locator("#create-key")).to_be_focused()
    await expect(keys_page.locator("#keys strong")).to_have_count(3)
    names = await keys_page.locator("#keys strong").all_text_contents()
    await click_button(keys_page, "Revoke user")
    await keys_page.locator("#confirm-button").click()
    await expect(keys_page.locator("#keys tr:focus-within")).to_contain_text("revoked")
    await expect(keys_page.locator("#keys strong")).to_have_text(names)


async def test_view_starts_at_its_top_and_its_first_button(keys_page):
    await keys_page.set_viewport_size({"width": 1000, "height": 250})
    await keys_page.get_by_role("link", name="Pool").click()
    await keys_page.get_by_text("Terms").scroll_into_view_if_needed()
    for _ in range(2):  # the second time does not change the URL
        await keys_page.get_by_role("link", name="Keys").press("Enter")
        await expect(keys_page.locator("#keys")).to_be_visible()
        await keys_page.keyboard.press("Tab")
        await expect(keys_page.locator("#create-key")).to_be_focused()
        assert await keys_page.evaluate("scrollY") == 0
