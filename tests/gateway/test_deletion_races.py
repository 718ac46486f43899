"""No write or lookup brings a deleted response back."""

import asyncio

import pytest

from tests.gateway.events import read_event, read_json
from tests.gateway.test_answers import post_body
from tests.gateway.test_resume import wait_for_checkpoint

ANSWER = "a confidential answer"


async def list_keys_with_answer(store):
    entries = await store.get_prefix("")
    return [key for key, entry in entries.items() if ANSWER[:10].encode() in entry.value]


@pytest.mark.parametrize("token_limit", [10, 100])
async def test_writes_after_a_deletion_are_refused(
    start_gateway, session, store, monkeypatch, token_limit
):
    monkeypatch.setattr("layerpool.gateway.requests.registry.CANCELLATION_INTERVAL_S", 3600)
    first, second = await start_gateway(), await start_gateway()
    first.backend.script, first.backend.token_limit = ANSWER, 0
    async with post_body(session, first, input="a", stream=True, background=True) as stream:
        response_id = stream.headers["X-Request-Id"]
        await read_json(session.delete(f"{second.url}/v1/responses/{response_id}"))
        first.backend.token_limit = token_limit
        await asyncio.sleep(1.5)  # three intervals of the checkpoints and the recent tokens
        assert not await list_keys_with_answer(store)


async def test_deletion_removes_the_recent_tokens_of_a_stopped_gateway(
    start_gateway, session, store
):
    first, second = await start_gateway(), await start_gateway()
    first.backend.script, first.backend.token_limit = ANSWER, 10
    async with post_body(session, first, input="a", stream=True, background=True) as stream:
        response_id = (await read_event(stream))["response"]["id"]
        await wait_for_checkpoint(store, response_id, 10)
        first.backend.script = None
        other = await read_json(post_body(session, first, input="b", background=True))
        await wait_for_checkpoint(store, other["id"], 10)
        await first.stop()
    await read_json(session.delete(f"{second.url}/v1/responses/{response_id}"))
    assert not await list_keys_with_answer(store)
    await wait_for_checkpoint(store, other["id"], 10)


@pytest.mark.parametrize(("method", "suffix"), [("GET", ""), ("POST", "/cancel")])
async def test_lookup_that_races_a_deletion_keeps_nothing(
    start_gateway, session, store, monkeypatch, method, suffix
):
    first, second = await start_gateway(), await start_gateway()
    first.backend.token_limit = second.backend.token_limit = 1
    response_id = (await read_json(post_body(session, first, input="a", background=True)))["id"]
    path = f"/v1/responses/{response_id}"

    async def get_before_deletion(key):
        entry = await store.get(key)
        if entry and key == f"requests/{response_id}":
            await read_json(session.delete(first.url + path))
        return entry

    monkeypatch.setattr(second.store, "get", get_before_deletion)
    await read_json(session.request(method, second.url + path + suffix), 404)
    monkeypatch.undo()
    second.store.is_down = True
    await read_json(session.get(f"{second.url}{path}?stream=true"), 503)
    assert not second.backend.streams
