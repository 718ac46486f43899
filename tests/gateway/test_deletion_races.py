"""No write or lookup brings a deleted response back."""

import asyncio

import pytest

from layerpool.ledger.layout import get_record_key
from tests.gateway.events import read_event, read_json
from tests.gateway.fakes import wait_until
from tests.gateway.stored_requests import (
    wait_for_stored_tokens,
)
from tests.gateway.test_answers import post_body

ANSWER = "a confidential answer"


async def list_keys_with_answer(store):
    entries = await store.get_prefix("")
    return [key for key, entry in entries.items() if ANSWER[:10].encode() in entry.value]


@pytest.mark.parametrize("is_background", [False, True])
@pytest.mark.parametrize("token_limit", [10, 100])
async def test_writes_after_a_deletion_are_refused(
    start_gateway, session, store, token_limit, is_background
):
    second, first = await start_gateway(), await start_gateway()
    second.backend.token_limit = 0
    first.backend.script, first.backend.token_limit = ANSWER, 0
    async with post_body(
        session, first, input="a", stream=True, background=is_background
    ) as stream:
        response_id = stream.headers["X-Request-Id"]
        await wait_until(lambda: first.backend.streams)
        await first.ledger_host.disconnect_gateway(first)
        await read_json(session.delete(f"{second.url}/v1/responses/{response_id}"))
        first.backend.token_limit = token_limit
        await wait_until(lambda: len(first.backend.streams[0].token_ids) >= 10)
        first.ledger_host.reconnect_gateway(first)
        await asyncio.sleep(1.5)  # exceeds the interval of the saves
        assert not await list_keys_with_answer(store)


async def test_deletion_removes_the_tokens_of_a_stopped_gateway(start_gateway, session, store):
    first, second = await start_gateway(), await start_gateway()
    first.backend.script, first.backend.token_limit = ANSWER, 10
    second.backend.token_limit = 0
    async with post_body(session, first, input="a", stream=True, background=True) as stream:
        response_id = (await read_event(stream))["response"]["id"]
        await wait_for_stored_tokens(store, response_id, 10)
        first.backend.script = None
        other = await read_json(post_body(session, first, input="b", background=True))
        await wait_for_stored_tokens(store, other["id"], 10)
        await first.stop()
    await read_json(session.delete(f"{second.url}/v1/responses/{response_id}"))
    assert not await list_keys_with_answer(store)
    await wait_for_stored_tokens(store, other["id"], 10)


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
        if entry and key == get_record_key(response_id, 0):
            monkeypatch.undo()
            await read_json(session.delete(first.url + path))
        return entry

    monkeypatch.setattr(second.store, "get", get_before_deletion)
    async with session.request(method, second.url + path + suffix) as response:
        assert response.status in (200, 404)  # it overlaps the deletion
    await read_json(session.get(f"{second.url}{path}?stream=true"), 404)
    await second.ledger_host.disconnect_gateway(second)
    second.backend.is_cut_off = True
    async with session.get(f"{second.url}{path}?stream=true") as response:
        assert response.status in (404, 503)
    assert not second.backend.streams


async def test_deleted_response_is_not_served_from_memory_during_a_failover(start_gateway, session):
    first, second = await start_gateway(), await start_gateway()
    response = await read_json(post_body(session, second, input="a", max_output_tokens=2))
    path = f"/v1/responses/{response['id']}"
    await read_json(session.delete(first.url + path))
    await first.ledger_host.stop_ledger()
    lookup = asyncio.create_task(read_json(session.get(f"{second.url}{path}?stream=true"), 404))
    await asyncio.sleep(1.5)
    first.ledger_host.start_ledger()
    await lookup


async def test_gateway_without_the_ledger_finds_a_deletion_in_the_store(start_gateway, session):
    first, second = await start_gateway(), await start_gateway()
    response = await read_json(post_body(session, second, input="a", max_output_tokens=2))
    path = f"/v1/responses/{response['id']}"
    await first.ledger_host.disconnect_gateway(second)
    second.backend.is_cut_off = True
    await read_json(session.delete(first.url + path))
    await read_json(session.get(f"{second.url}{path}?stream=true"), 404)
