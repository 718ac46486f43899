"""`DELETE /v1/responses/{id}`, with two gateways on one store."""

import openai
import pytest

from tests.gateway.events import read_event, read_json
from tests.gateway.fakes import FakeModel, wait_until
from tests.gateway.stored_requests import list_request_keys, wait_until_removed
from tests.gateway.test_answers import create_client, post_body


@pytest.mark.parametrize("is_background", [False, True])
async def test_deleted_response_is_gone_from_every_gateway(
    start_gateway, api_key, session, store, is_background
):
    first, second = await start_gateway(), await start_gateway()
    first.backend.script = second.backend.script = "ok"
    async with create_client(first, api_key) as client:
        async with client.responses.stream(
            model="fake", input="a", background=is_background
        ) as stream:
            response = await stream.get_final_response()
        following = await client.responses.create(input="b", previous_response_id=response.id)
        await read_json(session.get(f"{second.url}/v1/responses/{response.id}"))
        await client.responses.delete(response.id)
        with pytest.raises(openai.NotFoundError):
            await client.responses.delete(response.id)
        await client.responses.create(input="c", previous_response_id=following.id)
    for gateway in (second, first):
        for query in ("?stream=true", ""):
            await read_json(session.get(f"{gateway.url}/v1/responses/{response.id}{query}"), 404)
        pending = post_body(session, gateway, input="b", previous_response_id=response.id)
        assert (await read_json(pending, 400))["error"]["code"] == "previous_response_not_found"
    await wait_until_removed(store, response.id)


@pytest.mark.parametrize("is_background", [False, True])
@pytest.mark.parametrize("gateway_index", [0, 1])
async def test_deletion_stops_a_running_response(
    start_gateway, session, store, gateway_index, is_background
):
    gateways = [await start_gateway(), await start_gateway()]
    backend = gateways[0].backend
    backend.token_limit = 200
    body = {"input": "a", "stream": True, "background": is_background}
    async with post_body(session, gateways[0], **body) as stream:
        response_id = (await read_event(stream))["response"]["id"]
        url = f"{gateways[gateway_index].url}/v1/responses/{response_id}"
        assert (await read_json(session.delete(url)))["deleted"]
        while (event := await read_event(stream))["type"] != "error":
            pass
    assert event["code"] == "request_not_found"
    await wait_until(lambda: backend.streams[0].is_closed)
    await wait_until_removed(store, response_id)


async def test_only_its_key_deletes_a_response(start_gateway, session, admin_session, store):
    first, changed = await start_gateway(), await start_gateway(model=FakeModel("digest-2"))
    response = await read_json(post_body(session, first, input="a", max_output_tokens=1))
    completion = await read_json(post_body(session, first, prompt="a", max_tokens=1))
    url = f"{changed.url}/v1/responses/"
    await read_json(admin_session.delete(url + response["id"]), 404)
    await read_json(session.delete(url + completion["id"]), 404)
    first.store.is_down = True
    await read_json(session.delete(url + response["id"]), 503)
    first.store.is_down = False
    async with session.delete(url + response["id"]) as repetition:
        assert repetition.status in (200, 404)  # the first deletion may have taken effect
    assert not await list_request_keys(store, response["id"])
