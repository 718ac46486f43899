"""Each numeric field and key option gives the number that was entered, or an error."""

import pytest
from typer.testing import CliRunner

from layerpool.cli.main import create_app
from layerpool.gateway.keys.api_keys import ApiKeys
from tests.dashboard.actions import click_button, expect, sign_in
from tests.gateway.conftest import admin_key, api_key, gateway, start_gateway, store  # noqa: F401

EXACT_TEXTS = {
    " 70 ": 70,
    "1 001": 1001,
    "1\N{NARROW NO-BREAK SPACE}002": 1002,
    "1'003": 1003,
    "1.000.004": 1_000_004,
    "1,000,005": 1_000_005,
    "9007199254740991": 2**53 - 1,
}
REFUSED_TEXTS = [
    *("50k", "2M", "10.000", "10,000", "1,5", "1.000,000", "1e3", "0x10", "1 0", "5-10", "none"),
    *("10\N{SUPERSCRIPT TWO}", "-5"),
]
OUT_OF_RANGE_TEXTS = ["0", "9007199254740993"]


async def enter_text(field, text, is_pasted):
    """Unlike `fill`, these pass through the browser's filter of characters."""
    await field.clear()
    keyboard = field.page.keyboard
    await (keyboard.insert_text(text) if is_pasted else keyboard.type(text))
    await keyboard.press("Enter")


@pytest.mark.parametrize(
    ("label", "setting", "is_pasted"),
    [
        ("Tokens a day", "max_tokens_per_day", False),
        ("Concurrent requests", "max_concurrent_requests", True),
    ],
)
async def test_key_limit(page, gateway, store, api_key, admin_key, label, setting, is_pasted):  # noqa: F811
    async def read_setting():
        return getattr(await ApiKeys(store).authenticate_key(api_key), setting)

    await sign_in(page, f"{gateway.url}/#keys", admin_key)
    field = page.get_by_label(label)
    await click_button(page, "Edit user")
    for text in REFUSED_TEXTS + OUT_OF_RANGE_TEXTS:
        await enter_text(field, text, is_pasted)
        await expect(page.locator("#key-error")).to_contain_text(f"“{label}” is “{text}”, but")
        await expect(field).to_be_focused()
    assert await read_setting() is None
    for text, expected_limit in EXACT_TEXTS.items():
        await enter_text(field, text, is_pasted)
        await expect(field).to_have_count(0)
        assert await read_setting() == expected_limit
        await click_button(page, "Edit user")
        await expect(field).to_have_value(str(expected_limit))


async def test_chat_limit(page, gateway, api_key):  # noqa: F811
    gateway.backend.script = "An answer."
    await sign_in(page, gateway.url, api_key)
    await page.get_by_label("Message").fill("Hello")
    for text in REFUSED_TEXTS + OUT_OF_RANGE_TEXTS:
        await enter_text(page.get_by_label("Token limit"), text, is_pasted=False)
        await expect(page.locator("#chat-error")).to_contain_text(f"“Token limit” is “{text}”")
    await enter_text(page.get_by_label("Token limit"), "1 001", is_pasted=False)
    await expect(page.locator("#chat-log p")).to_have_text(["Hello", "An answer."])
    assert [stream.request.max_tokens for stream in gateway.backend.streams] == [1001]


async def test_long_name_is_refused_instead_of_shortened(page, gateway, admin_key):  # noqa: F811
    await sign_in(page, f"{gateway.url}/#keys", admin_key)
    await click_button(page, "Create a key")
    await enter_text(page.get_by_label("Name", exact=True), "x" * 129, is_pasted=True)
    await expect(page.locator("#key-error")).to_contain_text("1 to 128 characters")


@pytest.mark.parametrize("option", ["--max-tokens-per-day", "--max-concurrent-requests"])
def test_key_options_refuse_the_same_texts(option, monkeypatch):
    monkeypatch.setattr("layerpool.cli.keys.find_pool", lambda *_: pytest.fail("was accepted"))
    app = create_app()
    for text in REFUSED_TEXTS:
        result = CliRunner().invoke(app, ["key", "update", "user", f"{option}={text}"])
        assert result.exit_code == 2
        assert "Invalid value" in result.output
