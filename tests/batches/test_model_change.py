"""Results that have ended stay readable after a change of the model and of its tokenizer."""

import asyncio

import pytest

from layerpool.gateway.requests.stored_models import save_model
from layerpool.ledger.layout import INACTIVE_PREFIX
from layerpool.models.directory import open_model
from tests.batches.client import create_line
from tests.gateway.events import read_events, read_json
from tests.gateway.fakes import FakeModel


@pytest.fixture
async def gateway(start_gateway, store, tiny_model_path, monkeypatch):
    monkeypatch.setattr("layerpool.gateway.requests.stored_models.PART_BYTES", 1000)
    await save_model(store, model := open_model(tiny_model_path))
    return await start_gateway(model=model)


async def test_finished_lines_are_delivered(user, gateway, start_gateway, store, monkeypatch):
    """The first gateway finishes three lines, and writes no result."""
    body = create_line(0, logprobs=2)["body"]
    expected = await read_json(user.key.session.post(f"{gateway.url}/v1/completions", json=body))
    gateway.backend.token_limit = 5
    with monkeypatch.context() as patch:
        patch.setattr("layerpool.gateway.batches.run.MAX_COLLECTED_LINE_COUNT", 0)
        lines = [create_line(i, logprobs=2, max_tokens=5 if i < 3 else 50) for i in range(6)]
        batch = await user.create_batch(lines)
        while len(await store.get_prefix(INACTIVE_PREFIX)) < 4:
            await asyncio.sleep(0.02)
        await gateway.kill()
    user.select_gateway(await start_gateway(model=FakeModel("digest-2")))
    _, answers, errors = await user.read_results(batch)
    assert sorted(answers) == ["r0", "r1", "r2"]
    assert answers["r0"]["response"]["body"]["choices"] == expected["choices"]
    assert {result["error"]["code"] for result in errors.values()} == {"model_changed"}


async def test_finished_responses_are_readable(user, gateway, start_gateway):
    session, gateway.backend.token_limit = user.key.session, 10
    body = {"input": "hi", "background": True, "top_logprobs": 2}
    finished_id, cancelled_id, unfinished_id = [
        (await user.sdk.responses.create(**body, max_output_tokens=count)).id
        for count in (10, 20, 20)
    ]

    async def read_responses(url):
        urls = [f"{url}/v1/responses/{item}" for item in (finished_id, cancelled_id)]
        events = await read_events(session.get(f"{urls[0]}?stream=true"))
        return events, [await read_json(session.get(url)) for url in urls]

    await user.sdk.responses.cancel(cancelled_id)
    expected = await read_responses(gateway.url)
    await gateway.kill()
    user.select_gateway(second := await start_gateway(model=FakeModel("digest-2")))
    assert await read_responses(second.url) == expected
    await read_json(session.get(f"{second.url}/v1/responses/{unfinished_id}"), 410)
    await user.sdk.responses.create(
        input="more", previous_response_id=finished_id, max_output_tokens=1
    )
    prompt = bytes(second.backend.streams[-1].request.prompt_token_ids).decode()
    assert expected[1][0]["output"][0]["content"][0]["text"] in prompt
