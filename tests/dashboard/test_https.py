"""The page over the default HTTPS, in browsers that have imported the pool's authority."""

import asyncio
import json
import os
import shutil
import subprocess

import pytest

from layerpool.coordinator.state import read_coordinator_state
from layerpool.gateway.https import HttpsSettings
from layerpool.security.https import ServerCertificates
from tests.dashboard.firefox import FIREFOX, TIMEOUT_S, FirefoxError, open_firefox_page
from tests.gateway.conftest import start_gateway, store  # noqa: F401

playwright = pytest.importorskip("playwright.async_api")
pytestmark = pytest.mark.skipif(not shutil.which("certutil"), reason="certutil is not installed")

POOL_NAME = "pool.example"
OTHER_NAMES = ("bank.example", f"www.{POOL_NAME}")


def import_authority(database_directory, authority_path):
    database_directory.mkdir(parents=True)
    certutil = ["certutil", "-d", f"sql:{database_directory}"]
    subprocess.run([*certutil, "-N", "--empty-password"], check=True)
    for index, pem in enumerate(authority_path.read_text().split("-----BEGIN")[1:]):
        command = [*certutil, "-A", "-t", "C,,", "-n", f"pool {index}"]
        subprocess.run([*command, "-a"], input=f"-----BEGIN{pem}", text=True, check=True)


@pytest.fixture(params=["other.example", f"chat.{POOL_NAME}"])
def pool(request, start_pool):
    arguments = ("--https-name", POOL_NAME, "--https-name", request.param)
    return start_pool(workers=2, coordinator_arguments=arguments)


@pytest.fixture(params=["chromium", "firefox"])
async def trusting_page(request, pool, tmp_path):
    authority_path = pool.get_data_directory("coordinator-0") / "authority.pem"
    names = (POOL_NAME, *OTHER_NAMES)
    if not {"chromium": shutil.which("chromium"), "firefox": FIREFOX}[request.param]:
        pytest.skip(f"{request.param} is not installed")
    if request.param == "firefox":
        import_authority(tmp_path / "profile", authority_path)
        async with open_firefox_page(tmp_path / "profile", names) as page:
            yield page
        return
    import_authority(tmp_path / ".pki/nssdb", authority_path)
    rules = ", ".join(f"MAP {name} 127.0.0.1" for name in names)
    async with playwright.async_playwright() as driver:
        browser = await driver.chromium.launch(
            executable_path=shutil.which("chromium"),
            args=["--no-proxy-server", f"--host-resolver-rules={rules}"],
            env=os.environ | {"HOME": str(tmp_path)},
        )
        yield await browser.new_page()
        await browser.close()


async def submit_text(page, selector, text):
    await page.evaluate(
        f"{{ const input = document.querySelector('{selector}'); input.value = {json.dumps(text)};"
        " input.form.requestSubmit(); }"
    )


async def wait_for_text(page, selector, text):
    expression = f"document.querySelector('{selector}')?.textContent ?? ''"
    async with asyncio.timeout(TIMEOUT_S):
        while text not in await page.evaluate(expression):
            await asyncio.sleep(0.1)


async def test_authority_verifies_the_pool_and_no_other_site(
    trusting_page,
    pool,
    start_gateway,  # noqa: F811
    tmp_path,
):
    page, port = trusting_page, pool.urls[0].rpartition(":")[2]
    for host in ("127.0.0.1", POOL_NAME):
        await page.goto(f"https://{host}:{port}/")
        assert await page.evaluate("isSecureContext")
        await submit_text(page, "#key", pool.admin_key)
        await wait_for_text(page, "#nodes", "desk-1")
    await page.evaluate("document.getElementById('chat-link').click()")
    await page.evaluate("document.getElementById('chat-limit').value = 3")
    await submit_text(page, "#chat-input", "Hello")
    await wait_for_text(page, "#chat-log", "reached the token limit")

    authority = read_coordinator_state(pool.get_data_directory("coordinator-0")).authority
    server = ServerCertificates(tmp_path)
    server.issue_certificates(authority.derive_https_authority(), (POOL_NAME, *OTHER_NAMES))
    gateway = await start_gateway(https=HttpsSettings(server.context))
    await page.goto(f"https://{POOL_NAME}:{gateway.port}/")
    for host in OTHER_NAMES:
        with pytest.raises((FirefoxError, playwright.Error), match=r"CERT|NS_ERROR"):
            await page.goto(f"https://{host}:{gateway.port}/")
