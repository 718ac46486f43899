"""Log probabilities describe tokens whose text was held back."""

import pytest

from tests.gateway import test_answers
from tests.gateway.events import read_events, read_json
from tests.gateway.test_answers import REASONING_TEMPLATE, post_body

start_scripted = test_answers.start_scripted


@pytest.mark.parametrize("reasoning", ["", "<think>\nhm\n</think>\n\n"])
async def test_response_has_the_logprobs_of_its_whole_text(start_scripted, session, reasoning):
    text = "<table> ok"
    gateway = await start_scripted(reasoning + text, "byte_level", chat_template=REASONING_TEMPLATE)
    body = {"input": "a", "top_logprobs": 1, "max_output_tokens": len(gateway.backend.script)}
    events = await read_events(post_body(session, gateway, stream=True, **body))
    deltas = [event for event in events if event["type"] == "response.output_text.delta"]
    [part] = events[-1]["response"]["output"][-1]["content"]
    assert [entry for delta in deltas for entry in delta["logprobs"]] == part["logprobs"]
    assert "".join(entry["token"] for entry in part["logprobs"]) == part["text"] == text


async def test_text_offsets_count_held_text(gateway, session):
    gateway.backend.script = "abéd"
    body = {"prompt": "a", "logprobs": 0, "stop": "abéx", "max_tokens": 5}
    completion = await read_json(post_body(session, gateway, **body))
    *chunks, _ = await read_events(post_body(session, gateway, stream=True, **body))
    offsets = [chunk["choices"][0]["logprobs"]["text_offset"][0] for chunk in chunks]
    assert completion["choices"][0]["logprobs"]["text_offset"] == offsets == [0, 1, 2, 2, 3]
