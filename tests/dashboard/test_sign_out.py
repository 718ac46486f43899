"""What the next person can recover after a sign-out, in browsers that cache pages for Back."""

import asyncio
import contextlib
import json
import shutil

import pytest

from layerpool.gateway.keys.api_keys import ApiKeys
from tests.dashboard.firefox import FIREFOX, TIMEOUT_S, FirefoxError, open_firefox_page
from tests.gateway.conftest import admin_key, gateway, start_gateway, store  # noqa: F401

playwright = pytest.importorskip("playwright.async_api")

PAGE_STATE = """JSON.stringify([document.body.textContent, {...sessionStorage},
  [...document.querySelectorAll('input, textarea')].map((input) => input.value)])"""
IS_SIGNED_OUT = "document.getElementById('sign-in')?.hidden === false"
IS_SIGNED_IN = "document.getElementById('chat-view')?.hidden === false"


@pytest.fixture(params=["chromium", "firefox"])
async def browser_page(request, tmp_path):
    if not {"chromium": shutil.which("chromium"), "firefox": FIREFOX}[request.param]:
        pytest.skip(f"{request.param} is not installed")
    if request.param == "firefox":
        async with open_firefox_page(tmp_path, ()) as page:
            yield page
        return
    async with playwright.async_playwright() as driver:
        browser = await driver.chromium.launch(
            executable_path=shutil.which("chromium"),
            ignore_default_args=["--disable-back-forward-cache"],
        )
        yield await browser.new_page()
        await browser.close()


async def wait_for_expression(page, expression):
    async with asyncio.timeout(TIMEOUT_S):
        while True:
            with contextlib.suppress(FirefoxError, playwright.Error):  # during a navigation
                if await page.evaluate(expression):
                    return
            await asyncio.sleep(0.1)


@pytest.fixture
async def chat(browser_page, gateway, admin_key):  # noqa: F811
    """Keystrokes, unlike assigned values, enter the browser's undo history."""
    page, gateway.backend.script = browser_page, "A private answer."
    await page.goto(f"{gateway.url}/#chat")
    await wait_for_expression(page, IS_SIGNED_OUT)
    await page.keyboard.type(f"{admin_key}\n")
    await wait_for_expression(page, IS_SIGNED_IN)
    await page.keyboard.type("private question\n")
    await wait_for_expression(page, "document.body.textContent.includes('A private answer.')")
    await page.keyboard.type("private draft")
    return page


async def sign_out(page):
    await page.evaluate("void setTimeout(() => document.getElementById('sign-out').click())")
    await wait_for_expression(page, IS_SIGNED_OUT)


async def check_page_state(page, key):
    state = await page.evaluate(PAGE_STATE)
    assert key not in state
    assert "private" not in state
    assert not any(value not in ("", "on") for value in json.loads(state)[2])


async def test_undo_restores_no_input(chat, admin_key):  # noqa: F811
    await sign_out(chat)
    for keys in ["Control+z"] * 4 + ["Control+Shift+Z"] * 4:
        await chat.keyboard.press(keys)
        await check_page_state(chat, admin_key)


async def test_back_restores_no_session(chat, gateway, admin_key):  # noqa: F811
    await chat.goto(f"{gateway.url}/dashboard/dashboard.css")
    await chat.goto(f"{gateway.url}/?again#chat")
    await wait_for_expression(chat, IS_SIGNED_IN)
    await sign_out(chat)
    await chat.evaluate("void setTimeout(() => history.go(-2))")
    await wait_for_expression(chat, f"!location.search && ({IS_SIGNED_IN} || {IS_SIGNED_OUT})")
    await check_page_state(chat, admin_key)
    assert await chat.evaluate(IS_SIGNED_OUT)


async def test_back_keeps_the_chat_without_a_sign_out(chat, gateway):  # noqa: F811
    await chat.goto(f"{gateway.url}/dashboard/dashboard.css")
    await chat.evaluate("void setTimeout(() => history.back())")
    await wait_for_expression(chat, IS_SIGNED_IN)
    state = await chat.evaluate(PAGE_STATE)
    assert all(f"private {noun}" in state for noun in ("question", "answer", "draft"))


async def load_tab(page, storage):
    """A browser reopens a closed tab with its session storage, and opens a new one without."""
    await page.evaluate(
        f"""void setTimeout(() => {{
          window.onpagehide = null;
          sessionStorage.clear();
          Object.assign(sessionStorage, {storage});
          location.reload();
        }}, window.isUnloading = true)"""
    )
    await wait_for_expression(page, f"!window.isUnloading && ({IS_SIGNED_IN} || {IS_SIGNED_OUT})")


@pytest.mark.parametrize("is_same_key", [True, False])
async def test_sign_out_ends_the_sessions_of_its_key_in_closed_tabs(
    chat,
    admin_key,  # noqa: F811
    store,  # noqa: F811
    is_same_key,
):
    storage = await chat.evaluate("JSON.stringify(sessionStorage)")
    await load_tab(chat, "{}")
    key = admin_key if is_same_key else await ApiKeys(store).create_key("ana")
    await chat.keyboard.type(f"{key}\n")
    await wait_for_expression(chat, IS_SIGNED_IN)
    await sign_out(chat)
    await load_tab(chat, storage)
    assert await chat.evaluate(IS_SIGNED_OUT) is is_same_key
    if is_same_key:
        await check_page_state(chat, admin_key)
        await chat.keyboard.type(f"{key}\n")
        await wait_for_expression(chat, IS_SIGNED_IN)


async def test_sign_out_ends_the_session_of_an_open_tab(chat, admin_key):  # noqa: F811
    await chat.evaluate("void (window.otherTab = window.open(location.href))")
    await wait_for_expression(chat, f"otherTab.{IS_SIGNED_IN}")
    await chat.evaluate("void otherTab.document.getElementById('sign-out').click()")
    await wait_for_expression(chat, IS_SIGNED_OUT)
    await check_page_state(chat, admin_key)
