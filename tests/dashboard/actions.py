"""Steps that several browser tests share."""

import pytest

expect = pytest.importorskip("playwright.async_api").expect

MARKUP = "<img src=x onerror=alert(1)>"
SAMPLING = {"seed": 5, "ignore_eos": True}


async def submit_key(page, key):
    await page.get_by_label("Key", exact=True).fill(key)
    await page.keyboard.press("Enter")


async def sign_in(page, url, key):
    await page.goto(url)
    await submit_key(page, key)
    await expect(page.locator("#model")).not_to_be_empty()


def get_node_row(page, name):
    return page.locator("#nodes tr").filter(has=page.get_by_text(name, exact=True))


async def click_button(page, name):
    await page.get_by_role("button", name=name, exact=True).click()


async def read_copied_secret(page):
    await page.get_by_role("dialog").get_by_role("button", name="Copy").click()
    await expect(page.locator("#secret-copy")).to_have_text("Copied")
    secret = await page.evaluate("navigator.clipboard.readText()")
    await click_button(page, "Close")
    return secret


async def set_chat_sampling(page):
    """Add `SAMPLING` to the page's chat requests, which otherwise get a random seed."""

    async def add_sampling(route):
        await route.continue_(post_data=route.request.post_data_json | SAMPLING)

    await page.route("**/chat/completions", add_sampling)


async def send_message(page, text, token_limit):
    await page.get_by_label("Token limit").fill(str(token_limit))
    await page.get_by_label("Message").fill(text)
    await page.keyboard.press("Enter")


async def wait_for_refresh(page):
    """Return once the page has rendered a status that it requested after this call."""
    for _ in range(2):
        await page.wait_for_event("request", lambda request: request.url.endswith("/status"))
