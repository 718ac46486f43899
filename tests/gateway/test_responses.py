import contextlib

import openai
import pydantic
import pytest
from openai.types.responses import ResponseStreamEvent

from tests.gateway.events import read_events
from tests.gateway.fakes import wait_until

ANSWER = "né 🙂"


@pytest.fixture
async def start_client(start_gateway, api_key):
    async with contextlib.AsyncExitStack() as stack:

        async def start():
            gateway = await start_gateway()
            gateway.backend.script = ANSWER
            client = openai.AsyncOpenAI(
                base_url=f"{gateway.url}/v1", api_key=api_key, max_retries=0
            )
            return gateway, (await stack.enter_async_context(client)).responses

        yield start


async def test_foreground_response(start_client):
    gateway, responses = await start_client()
    response = await responses.create(model="fake", input="hi", instructions="s")
    assert (response.status, response.output_text) == ("completed", ANSWER)
    assert bytes(gateway.backend.streams[0].request.prompt_token_ids) == b"system: s\nuser: hi\n"
    assert await responses.retrieve(response.id) == response

    history = [*response.output, {"role": "user", "content": [{"type": "input_text", "text": "x"}]}]
    response = await responses.create(model="fake", input=history, max_output_tokens=1)
    assert (response.status, response.usage.output_tokens) == ("incomplete", 1)
    assert response.incomplete_details.reason == "max_output_tokens"
    with pytest.raises(openai.BadRequestError, match="only background"):
        await responses.cancel(response.id)
    with pytest.raises(openai.BadRequestError, match="previous_response_id"):
        await responses.create(model="fake", input="x", previous_response_id="resp_1")


async def test_every_cursor_continues_exactly(start_client, session):
    (first, _), (second, responses) = await start_client(), await start_client()
    body = {"input": "hi", "background": True, "stream": True}
    expected = await read_events(session.post(f"{first.url}/v1/responses", json=body))
    assert [event["sequence_number"] for event in expected] == list(range(len(expected)))
    response_id = expected[0]["response"]["id"]
    for cursor in range(len(expected)):
        stream = await responses.retrieve(response_id, stream=True, starting_after=cursor)
        assert [event.to_dict() async for event in stream] == expected[cursor + 1 :]
    async with responses.stream(response_id=response_id, starting_after=5) as stream:
        assert (await stream.get_final_response()).output_text == ANSWER
    assert len(second.backend.streams) <= 1


async def test_events_have_the_fields_that_the_sdk_requires(start_client, session):
    gateway, _ = await start_client()
    body = {"input": "hi", "stream": True}
    events = await read_events(session.post(f"{gateway.url}/v1/responses", json=body))
    parsed_events = pydantic.TypeAdapter(list[ResponseStreamEvent]).validate_python(events)
    assert parsed_events[-1].response.output_text == ANSWER


async def test_background_response_runs_without_a_connection(start_client):
    gateway, responses = await start_client()
    gateway.backend.token_limit = 1
    stream = await responses.create(model="fake", input="hi", background=True, stream=True)
    response_id = (await anext(stream)).response.id
    await stream.close()
    assert (await responses.retrieve(response_id)).status == "in_progress"
    gateway.backend.token_limit = 100
    await wait_until(lambda: gateway.backend.streams[0].is_closed)
    response = await responses.retrieve(response_id)
    assert (response.status, response.output_text) == ("completed", ANSWER)
    assert (await responses.cancel(response_id)).status == "completed"
    assert len(gateway.backend.streams) == 1


async def test_response_of_a_failed_gateway_continues_without_a_poll(start_client):
    (first, first_responses), (second, responses) = await start_client(), await start_client()
    first.backend.token_limit = 0
    response = await first_responses.create(model="fake", input="hi", background=True)
    await first.kill()
    await wait_until(lambda: second.backend.streams and second.backend.streams[0].is_finished)
    assert (await responses.retrieve(response.id)).output_text == ANSWER


async def test_cancel_through_another_gateway(start_client):
    (first, first_responses), (_, responses) = await start_client(), await start_client()
    first.backend.token_limit = 1
    stream = await first_responses.create(model="fake", input="hi", background=True, stream=True)
    response_id = (await anext(stream)).response.id
    assert (await responses.cancel(response_id)).status == "cancelled"
    with pytest.raises(openai.APIError, match="was cancelled"):
        _ = [event async for event in stream]
    assert first.backend.streams[0].is_closed
    third, third_responses = await start_client()
    for client in (first_responses, responses, third_responses):
        assert (await client.retrieve(response_id)).status == "cancelled"
    assert not third.backend.streams
