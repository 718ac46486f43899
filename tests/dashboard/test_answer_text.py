"""Both views of an answer and its copy have every character, on a fake backend."""

import random

from tests.dashboard.actions import click_button, expect, sign_in
from tests.dashboard.test_chat import backend, chat, complete_exchange  # noqa: F401
from tests.gateway.conftest import api_key, gateway, start_gateway, store  # noqa: F401

ANSWER_LINES = [
    *("", "  x **2 + y** 2", "echo `date` and **bold**", "2**3 + 4**2", "f(**a,**b)", "***"),
    *("ls **/cache/** -l", "don`t, can`t", "``a``", "<b>&amp;</b>", "```SELECT 1", "FROM t"),
    *("```", "", "~~~", "~~~`~", "a\r", "\tb\x1b\N{RIGHT-TO-LEFT OVERRIDE}c\N{NO-BREAK SPACE}", ""),
]
LIST_CHANGED_TEXTS = """async (texts) => {
  const { render } = await import("./dashboard/dom.js");
  const { describeMarkdown, describeRawText } = await import("./dashboard/rich_text.js");
  const element = document.createElement("div");
  return texts.filter((text) => [describeMarkdown, describeRawText].some((describeBody) =>
    [...text, ""].some((_, length) => {
      render(element, describeBody(text.slice(0, length)));
      return element.textContent !== text.slice(0, length);
    })));
}"""


async def test_views_and_copy_are_exact(chat, backend):  # noqa: F811
    backend.script = "\n".join(ANSWER_LINES)
    await complete_exchange(chat, "Hello")
    content = chat.locator(".assistant .content")
    for raw_view_count in (0, 1, 0):
        await expect(content.locator(".raw")).to_have_count(raw_view_count)
        assert await content.text_content() == backend.script
        assert (await content.inner_text()).split() == backend.script.split()
        if raw_view_count:
            labels = [
                x.get_attribute("data-code-point") for x in await content.locator("bdi").all()
            ]
            assert [await label for label in labels] == ["U+000D", "U+001B", "U+202E", "U+00A0"]
        await click_button(chat, "Raw text")
    await click_button(chat, "Copy")
    await expect(chat.get_by_role("button", name="Copied")).to_be_focused()
    assert await chat.evaluate("navigator.clipboard.readText()") == backend.script


async def test_every_prefix_of_random_markup_is_rendered_whole(page, gateway, api_key):  # noqa: F811
    await sign_in(page, gateway.url, api_key)
    parts = ["`", "```", "~~~", "**", "*", "\n", "\n", "\r\n", " ", " ", "\t", "a", "2", "\0"]
    generator = random.Random(0)
    texts = ["".join(generator.choices(parts, k=20)) for _ in range(500)]
    assert await page.evaluate(LIST_CHANGED_TEXTS, texts) == []
