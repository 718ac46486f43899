"""A Chromium page that fails its test on a script error or a request to another host."""

import shutil
from urllib.parse import urlsplit

import pytest

TIMEOUT_MS = 90_000


@pytest.fixture
async def page():
    playwright = pytest.importorskip("playwright.async_api")
    if not shutil.which("chromium"):
        pytest.skip("chromium is not installed")
    playwright.expect.set_options(timeout=TIMEOUT_MS)
    errors, hosts = [], set()

    def record_console_message(message):
        # Chromium logs every failed request, and the tests cause many.
        if message.type == "error" and not message.text.startswith("Failed to load resource"):
            errors.append(message.text)

    async with playwright.async_playwright() as driver:
        browser = await driver.chromium.launch(executable_path=shutil.which("chromium"))
        page = await browser.new_page(
            ignore_https_errors=True, permissions=["clipboard-read"], locale="en-GB"
        )
        page.set_default_timeout(TIMEOUT_MS)
        page.on("request", lambda request: hosts.add(urlsplit(request.url).netloc))
        page.on("pageerror", errors.append)
        page.on("console", record_console_message)
        yield page
        await browser.close()
    assert not errors
    assert len(hosts) == 1
