import shutil

import pytest

from tests.gateway.fakes import MARKUP_NODE_NAME

playwright = pytest.importorskip("playwright.async_api")
pytestmark = pytest.mark.skipif(not shutil.which("chromium"), reason="chromium is not installed")


async def test_dashboard(gateway, api_key, admin_key):
    expect = playwright.expect
    async with playwright.async_playwright() as driver:
        browser = await driver.chromium.launch(executable_path=shutil.which("chromium"))
        page = await browser.new_page()
        page.set_default_timeout(20_000)
        expect.set_options(timeout=20_000)
        requested_urls, script_errors = [], []
        page.on("request", lambda request: requested_urls.append(request.url))
        page.on("pageerror", lambda error: script_errors.append(error))
        await page.goto(gateway.url)

        await page.get_by_label("Admin key").fill(api_key)
        await page.keyboard.press("Enter")
        await expect(page.get_by_role("alert")).to_contain_text("needs an admin key")
        await page.get_by_label("Admin key").fill(admin_key)
        await page.keyboard.press("Enter")

        await expect(page.locator("#nodes strong")).to_have_text(["desk-1", MARKUP_NODE_NAME])
        await expect(page.locator("#nodes .owned")).to_have_count(8)
        await expect(page.locator("#nodes .standby")).to_have_count(2)
        await expect(page.locator("#moves")).to_contain_text(f"{MARKUP_NODE_NAME} slowed to 30%")
        await expect(page.locator("#transfers")).to_contain_text("weights")
        await expect(page.locator("#throughput path.primary[d^=M]")).to_have_count(1)
        assert await page.locator("img").count() == 0

        await gateway.stop()
        await expect(page.get_by_role("alert")).to_contain_text("Cannot read")
        await browser.close()
    assert not script_errors
    assert all(url.startswith(gateway.url) for url in requested_urls)
