"""Background responses in large numbers, and on gateways that did not compute them."""

import asyncio

import msgspec
import pytest
from layerpool.gateway.requests.recent_tokens import RECENT_TOKENS_PREFIX, RecentRun, RecentTokens
from layerpool.gateway.requests.request_store import (
    REQUEST_PREFIX,
    SENT_TOKENS_PREFIX,
    RequestStore,
)

from tests.gateway.events import read_json
from tests.gateway.fakes import FaultyStore, get_expected_text, wait_until
from tests.gateway.test_answers import post_body
from tests.gateway.test_outcomes import start_paused_response
from tests.gateway.test_resume import wait_for_checkpoint
from tests.gateway.test_sent_tokens import open_background_stream, read_deltas


async def test_concurrent_deletions_share_their_store_calls(store):
    counting_store = FaultyStore(store)
    recent_tokens = RecentTokens(counting_store)
    runs = {f"resp_{index}": RecentRun(0, [index], 0, 0) for index in range(50)}
    writer = asyncio.create_task(recent_tokens.save_forever(lambda: runs))
    while not await store.get_prefix(RECENT_TOKENS_PREFIX):
        await asyncio.sleep(0.05)
    writer.cancel()
    kept_id, *deleted_ids = runs
    await asyncio.gather(*(recent_tokens.remove_runs({item}) for item in deleted_ids))
    assert counting_store.read_count <= 2
    assert [item for item in runs if await recent_tokens.load_runs(item)] == [kept_id]


async def test_rate_limit_of_saves_has_a_maximum_interval(gateway, session, monkeypatch):
    """Without a bound, this rate would allow one save in 500 s."""
    monkeypatch.setattr("layerpool.gateway.requests.background.MAX_SAVED_VALUES_PER_S", 0.1)
    gateway.backend.token_limit, gateway.backend.tokens_per_step = 0, 10
    streams = [(await open_background_stream(session, gateway, top_logprobs=n))[0] for n in (1, 0)]
    for gateway.backend.token_limit in (10, 20):
        for stream in streams:
            await read_deltas(stream, gateway.backend.token_limit)


async def test_isolated_gateway_refuses_a_resume_with_only_unsaved_tokens(
    gateway, session, monkeypatch
):
    gateway.backend.token_limit, gateway.backend.tokens_per_step = 20, 20
    stream, response = await open_background_stream(session, gateway)
    await read_deltas(stream, 20)
    gateway.store.is_down, gateway.backend.token_limit = True, 40
    await wait_until(lambda: len(gateway.backend.streams[0].token_ids) == 40)
    monkeypatch.setattr(gateway.backend, "is_admitting", lambda: False)
    monkeypatch.setattr(gateway.backend, "is_leader_unreachable", lambda: True)
    url = f"{gateway.url}/v1/responses/{response.id}?stream=true&starting_after="
    async with session.get(f"{url}10") as resumed:
        await read_deltas(resumed, 20)
    async with session.get(f"{url}23") as resumed:
        assert resumed.status == 503


@pytest.mark.parametrize("action", ["cancellation", "poll", "next_turn"])
async def test_response_that_reached_a_stop_string_is_finished_on_every_gateway(
    start_gateway, session, store, action
):
    first, second = await start_gateway(), await start_gateway()
    first.model.tokenizer.stop_strings = ["bc"]
    first.backend.script, first.backend.token_limit = "a" * 298 + "bcd", 300
    second.backend.token_limit = 0
    response_id = (await read_json(post_body(session, first, input="a", background=True)))["id"]
    await wait_for_checkpoint(store, response_id, 300)
    url = f"{second.url}/v1/responses/{response_id}"
    if action == "next_turn":
        fields = {"input": "b", "background": True, "previous_response_id": response_id}
        await read_json(post_body(session, second, **fields))
    else:
        pending = session.get(url) if action == "poll" else session.post(f"{url}/cancel")
        assert (await read_json(pending))["status"] == "completed"


async def test_deletion_of_a_cancelled_response_is_no_stream_error(gateway, session, admin_session):
    response = await start_paused_response(session, gateway)
    await response.send_cancellation(gateway)
    await read_json(session.delete(f"{gateway.url}/v1/responses/{response.id}"))
    async with admin_session.get(f"{gateway.url}/metrics") as metrics:
        text = await metrics.text()
    assert 'code="cancelled"' in text
    assert 'code="request_not_found"' not in text


async def downgrade_response(store, response_id):
    """Store a response as release 0.3.0 did."""
    record = await RequestStore(store).load_record(response_id)
    value = msgspec.msgpack.encode(msgspec.structs.replace(record, format_version=3))
    await store.commit({REQUEST_PREFIX + response_id: value}, [SENT_TOKENS_PREFIX + response_id])


async def test_cancellation_keeps_tokens_that_were_sent_before_an_upgrade(
    start_gateway, session, store
):
    first, second = await start_gateway(), await start_gateway()
    first.backend.token_limit = 9
    stream, response = await open_background_stream(
        session, first, top_logprobs=1, max_output_tokens=40
    )
    await read_deltas(stream, 9)
    await first.stop()
    await downgrade_response(store, response.id)
    body = await response.send_cancellation(second)
    assert body["output"][0]["content"][0]["text"] == get_expected_text(1, 40)
    assert body["status"] == "incomplete"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="0.3.0 stored no sent count")
async def test_cancellation_stops_a_response_from_before_an_upgrade(start_gateway, session, store):
    first, second = await start_gateway(), await start_gateway()
    first.backend.token_limit = 9
    stream, response = await open_background_stream(session, first, max_output_tokens=900)
    await read_deltas(stream, 9)
    await first.stop()
    await downgrade_response(store, response.id)
    assert (await response.send_cancellation(second))["status"] == "cancelled"
