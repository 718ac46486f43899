"""The chat's text, buttons and layout, on a fake backend."""

import re

import pytest

from layerpool.errors import PoolUnavailableError
from layerpool.gateway.keys.api_keys import ApiKeys
from tests.dashboard.actions import click_button, expect, send_message, sign_in, submit_key
from tests.gateway.conftest import admin_key, api_key, gateway, start_gateway, store  # noqa: F401
from tests.gateway.fakes import wait_until


@pytest.fixture
def backend(gateway):  # noqa: F811
    gateway.backend.script = "An answer."
    return gateway.backend


@pytest.fixture
async def chat(page, gateway, api_key):  # noqa: F811
    await sign_in(page, gateway.url, api_key)
    return page


async def complete_exchange(page, text):
    answer_count = await page.locator(".assistant").count()
    await send_message(page, text, "")
    await expect(page.locator(".assistant")).to_have_count(answer_count + 1)
    await expect(page.locator("#chat-send")).to_be_enabled()


async def test_reload_keeps_the_conversation_and_resumes_its_answer(chat, backend):
    await complete_exchange(chat, "First")
    backend.token_limit = 4
    await send_message(chat, "Second", "")
    await expect(chat.locator(".assistant p")).to_have_text(["An answer.", "An a"])
    await chat.get_by_label("Message").fill("A draft")
    await chat.reload()
    await expect(chat.get_by_label("Message")).to_have_value("A draft")
    backend.token_limit = 100
    expected_texts = ["First", "An answer.", "Second", "An answer."]
    await expect(chat.locator("#chat-log p")).to_have_text(expected_texts)
    assert len({stream.request.request_id for stream in backend.streams}) == 2


@pytest.mark.parametrize("is_revoked", [False, True])
async def test_next_person_sees_no_text(chat, backend, store, api_key, admin_key, is_revoked):  # noqa: F811
    await complete_exchange(chat, "secret one")
    await click_button(chat, "New conversation")
    backend.token_limit = 0
    await send_message(chat, "secret two", 77)
    await wait_until(lambda: len(backend.streams) == 2)
    await chat.get_by_label("Message").fill("secret draft")
    if is_revoked:
        keys = ApiKeys(store)
        await keys.revoke_key((await keys.authenticate_key(api_key)).id)
    else:
        await click_button(chat, "Sign out")
    await expect(chat.locator("#sign-in")).to_be_visible()
    await submit_key(chat, admin_key)
    await chat.get_by_role("link", name="Chat").click()
    for _ in range(2):
        for label in ("Message", "Token limit"):
            await expect(chat.get_by_label(label)).to_have_value("")
        await expect(chat.locator("#chat-restore")).to_be_disabled()
        assert "secret " not in await chat.content()
        assert "secret " not in await chat.evaluate("JSON.stringify(sessionStorage)")
        await chat.reload()


async def test_double_clicks_neither_stop_nor_send(chat, backend):
    backend.token_limit = 2
    send, stop = chat.locator("#chat-send"), chat.locator("#chat-stop")
    boxes = [await button.bounding_box() for button in (send, stop)]
    await chat.get_by_label("Message").fill("Hello")
    await send.dblclick()
    await expect(chat.locator(".assistant p")).to_have_text("An")
    assert [await button.bounding_box() for button in (send, stop)] == boxes
    await expect(chat.get_by_label("Message")).to_be_focused()
    await chat.keyboard.type("A draft")
    await stop.dblclick()
    await expect(chat.locator(".assistant small")).to_have_text("Stopped.")
    await expect(chat.get_by_label("Message")).to_have_value("A draft")
    await expect(chat.locator(".user")).to_have_count(1)


async def test_stop_and_new_conversation_discard_no_text(chat, backend):
    backend.token_limit = 0
    await send_message(chat, "Unanswered", "")
    await wait_until(lambda: backend.streams)
    await chat.get_by_label("Message").fill("Second")
    await click_button(chat, "Stop")
    backend.token_limit = 100
    await complete_exchange(chat, "Second")
    assert b"Unanswered" not in bytes(backend.streams[-1].request.prompt_token_ids)
    await chat.locator("#chat-clear").dblclick()
    await expect(chat.locator("#chat-log")).to_be_empty()
    await complete_exchange(chat, "Third")
    for texts in (["Unanswered", "Second"], ["Third"]):
        await click_button(chat, "Restore the previous")
        await expect(chat.locator(".user")).to_have_text(texts)


async def test_stop_releases_the_answers_daily_tokens(page, gateway, store, backend):  # noqa: F811
    await sign_in(page, gateway.url, await ApiKeys(store).create_key("a", max_tokens_per_day=1000))
    backend.token_limit, used_count = 2, 0
    for index in range(4):
        await send_message(page, "Hello", "")
        await expect(page.locator(".assistant p")).to_have_text(["An"] * (index + 1))
        request = backend.streams[index].request
        used_count += len(request.prompt_token_ids)
        assert request.max_tokens == 1000 - used_count - 2 * index
        async with page.expect_response("**/release"):
            await click_button(page, "Stop")
        await wait_until(lambda: backend.streams[-1].is_closed)


@pytest.mark.parametrize("action", ["Stop", "New conversation", "Sign out", "close the tab"])
async def test_answer_that_is_abandoned_in_an_outage_locks_no_key_out(
    page,
    start_gateway,  # noqa: F811
    store,  # noqa: F811
    action,
):
    key = await ApiKeys(store).create_key("a", max_tokens_per_day=1000)
    first = await start_gateway()
    first.backend.script, first.backend.token_limit = "An answer.", 2
    await sign_in(page, first.url, key)
    await send_message(page, "Hello", "")
    await expect(page.locator(".assistant p")).to_have_text("An")
    await first.stop()
    await expect(page.locator(".assistant small")).to_contain_text("Resuming")
    if action == "close the tab":
        await page.evaluate("dispatchEvent(new PageTransitionEvent('pagehide'))")
        await page.evaluate("sessionStorage.clear()")
    else:
        async with page.expect_event("requestfailed", lambda x: x.url.endswith("/release")):
            await click_button(page, action)
    second = await start_gateway(port=first.port)
    second.backend.script = "Another answer."
    if action in ("Sign out", "close the tab"):
        await sign_in(page, second.url, key)
    await send_message(page, "Again", "")
    await expect(page.locator(".assistant p").last).to_have_text("Another answer.")
    assert "release" not in await page.evaluate("JSON.stringify(localStorage)")


async def test_stalled_answer_continues(page, start_gateway, api_key):  # noqa: F811
    stalling = await start_gateway(stall_timeout_s=0.2)
    stalling.backend.script, stalling.backend.token_limit = "An answer.", 2
    await sign_in(page, stalling.url, api_key)
    async with page.expect_request("**/v1/streams/*"):
        await send_message(page, "Hello", "")
    stalling.backend.token_limit = 100
    await expect(page.locator(".assistant p")).to_have_text("An answer.")


async def test_waiting_answer_shows_its_time_and_cause(chat, backend):
    backend.token_limit = 2
    await send_message(chat, "Hello", "")
    note = chat.locator(".assistant small")
    await expect(note).to_have_text(re.compile(r"Waiting for the next token… \d+ s"))
    backend.refusal = PoolUnavailableError("run `layerpool remove NODE`")
    await expect(chat.locator("#health")).to_have_text("Refusing requests")
    await expect(note).to_contain_text("Waiting for the pool")
    backend.is_admitting = lambda: True
    await expect(chat.locator("#health")).to_have_text("Loading: requests wait")
    await click_button(chat, "Stop")
    await send_message(chat, "Again", "")
    await expect(chat.locator("#chat-error")).to_contain_text("The pool refuses new requests")
    await send_message(chat, "Again", 10**9)
    await expect(chat.locator("#chat-error")).to_contain_text("The token limit is 1000000000, but")


async def test_new_question_scrolls_into_view(chat, backend):
    backend.script = "line\n" * 80
    await complete_exchange(chat, "First")
    await chat.evaluate("document.getElementById('chat-log').scrollTop = 0")
    backend.token_limit = 0
    await send_message(chat, "Second", "")
    await expect(chat.locator(".user").last).to_have_text("Second")
    await expect(chat.locator(".user").last).to_be_in_viewport()


async def test_code_and_right_to_left_text(chat, backend):
    backend.script = "שלום `a<b`:\n\n````md\n```\n<b>x</b>\n````\n**Done**\n```py\nprint(1)"
    await complete_exchange(chat, "مرحبا")
    await expect(chat.locator(".assistant pre code")).to_have_text(["```\n<b>x</b>", "print(1)"])
    await expect(chat.locator(".assistant p :is(code, strong)")).to_have_text(["a<b", "Done"])
    for selector, direction in ((".user p", "rtl"), (".assistant p", "rtl"), ("pre", "ltr")):
        await expect(chat.locator(selector).first).to_have_css("direction", direction)
    assert await chat.locator("#chat-log b").count() == 0


async def test_empty_answer_returns_the_question_with_a_note(chat, backend):
    backend.script = ""
    await send_message(chat, "Hello", "")
    await expect(chat.get_by_label("Message")).to_have_value("Hello")
    assert await chat.locator("#chat-error").text_content() == "The model's answer was empty."


async def test_reload_resumes_the_answer_of_a_key_with_a_daily_limit(page, gateway, store, backend):  # noqa: F811
    await sign_in(page, gateway.url, await ApiKeys(store).create_key("a", max_tokens_per_day=1000))
    backend.token_limit = 4
    await send_message(page, "Hello", "")
    await expect(page.locator(".assistant p")).to_have_text("An a")
    # A real reload may abort the requests that the handler of this event sends.
    await page.evaluate("dispatchEvent(new PageTransitionEvent('pagehide'))")
    await wait_until(lambda: backend.streams[0].is_closed)
    await page.reload()
    backend.token_limit = 100
    await expect(page.locator(".assistant p")).to_have_text("An answer.")


async def test_daily_limit_is_not_called_the_token_limit(page, gateway, store):  # noqa: F811
    await sign_in(page, gateway.url, await ApiKeys(store).create_key("a", max_tokens_per_day=200))
    for token_limit, note in ((5, "reached the token limit"), (500, "by this key's daily limit")):
        await send_message(page, "Hello", token_limit)
        await expect(page.locator(".assistant small").last).to_contain_text(note)


async def test_small_phone_has_room_for_the_answer(page, gateway, admin_key, backend):  # noqa: F811
    await page.set_viewport_size({"width": 320, "height": 568})
    await sign_in(page, gateway.url, admin_key)
    await click_button(page, "Turn rebalancing off")
    await page.get_by_role("link", name="Chat").click()
    notice, log = [await page.locator(x).bounding_box() for x in ("#notice", "#chat-log")]
    assert notice["y"] + notice["height"] <= log["y"]
    assert log["height"] >= 180
    await expect(page.locator("#chat-stop")).to_be_in_viewport(ratio=1)
    assert await page.evaluate("document.documentElement.scrollWidth") <= 320
