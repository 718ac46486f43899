"""The view of batches, on a fake backend."""

from tests.batches.client import create_line
from tests.batches.conftest import create_user  # noqa: F401
from tests.dashboard.actions import click_button, expect, sign_in
from tests.gateway.conftest import (  # noqa: F401
    admin_key,
    admin_session,
    create_client,
    gateway,
    start_gateway,
    store,
)


async def test_a_batch_is_listed_and_cancelled(page, gateway, create_user, admin_key):  # noqa: F811
    gateway.backend.token_limit = 5
    user = await create_user(gateway)
    batch = await user.create_batch([create_line(0), create_line(1, max_tokens=50)])
    await sign_in(page, f"{gateway.url}/#batches", admin_key)
    row = page.locator("#batch-table tbody tr", has_text=batch.id)
    await expect(row).to_contain_text("in progress1 of 2")
    await click_button(page, f"Cancel {batch.id}")
    await click_button(page, "Stop the batch")
    await expect(row).to_contain_text("anacancelled1 of 2")
    await page.set_viewport_size({"width": 360, "height": 700})
    assert await page.evaluate("document.documentElement.scrollWidth <= innerWidth")
    await click_button(page, "Sign out")
    await expect(page.locator("#batch-table")).to_be_empty()
