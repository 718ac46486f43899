"""A background response has one final outcome, which every gateway reports identically."""

import asyncio

import pytest

from layerpool.store.interface import StoreUnavailableError
from tests.gateway.events import read_event, read_events, read_json
from tests.gateway.fakes import wait_until
from tests.gateway.stored_requests import list_request_keys, wait_until_removed

TOKEN_COUNT = 10
PAUSE_TOKEN_COUNT = 3


class BackgroundResponse:
    def __init__(self, session, response_id):
        self._session = session
        self.id = response_id

    def _get_url(self, gateway):
        return f"{gateway.url}/v1/responses/{self.id}"

    async def get_body(self, gateway, expected_status=200):
        return await read_json(self._session.get(self._get_url(gateway)), expected_status)

    async def send_cancellation(self, gateway, expected_status=200):
        url = f"{self._get_url(gateway)}/cancel"
        return await read_json(self._session.post(url), expected_status)

    def open_stream(self, gateway):
        return self._session.get(self._get_url(gateway), params={"stream": "true"})


@pytest.fixture
async def gateways(start_gateway):
    return [await start_gateway() for _ in range(3)]


async def start_paused_response(session, gateway, token_count=TOKEN_COUNT):
    gateway.backend.token_limit = PAUSE_TOKEN_COUNT
    body = {"input": "hi", "background": True, "max_output_tokens": token_count}
    response = await read_json(session.post(f"{gateway.url}/v1/responses", json=body))
    await wait_until(lambda: len(gateway.backend.streams[-1].token_ids) == PAUSE_TOKEN_COUNT)
    return BackgroundResponse(session, response["id"])


async def open_background_stream(session, gateway, **fields):
    body = {"input": "a", "seed": 1, "background": True, "stream": True} | fields
    stream = await session.post(f"{gateway.url}/v1/responses", json=body)
    return stream, BackgroundResponse(session, stream.headers["X-Request-Id"])


async def read_deltas(stream, token_count):
    async with asyncio.timeout(30):
        while (await read_event(stream)).get("token_index") != token_count - 1:
            pass


async def finish_computation(gateway):
    gateway.backend.token_limit = 10**9
    await wait_until(lambda: gateway.backend.streams[-1].is_finished)


@pytest.mark.parametrize("is_computed", [False, True])
async def test_cancellation_is_final(gateways, session, is_computed):
    response = await start_paused_response(session, gateways[0])
    host, gateways[1].backend.token_limit, gateways[2].backend.token_limit = (
        gateways[0].ledger_host,
        0,
        0,
    )
    if is_computed:
        await host.disconnect_gateway(gateways[0])
    expected = await response.send_cancellation(gateways[1])
    assert expected["status"] == "cancelled"
    if is_computed:  # by a gateway that has missed the cancellation
        await finish_computation(gateways[0])
        host.reconnect_gateway(gateways[0])
        await wait_until(lambda: gateways[0].backend.ledger.is_connected)
    for gateway in gateways * 2:
        assert await response.get_body(gateway) == expected
        assert await response.send_cancellation(gateway) == expected


async def test_cancelled_stream_has_no_closing_events(gateways, session):
    response = await start_paused_response(session, gateways[0])
    stream = await response.open_stream(gateways[0])
    while (delta := await read_event(stream)).get("token_index") != PAUSE_TOKEN_COUNT - 1:
        pass
    expected = await response.send_cancellation(gateways[1])
    await finish_computation(gateways[0])
    [error] = await read_events(stream)
    assert (delta["type"], error["code"]) == ("response.output_text.delta", "cancelled")
    assert error["sequence_number"] == delta["sequence_number"]
    assert await response.get_body(gateways[0]) == expected


@pytest.mark.parametrize("is_streamed", [False, True])
async def test_reported_completion_survives_a_crash(gateways, session, is_streamed):
    response = await start_paused_response(session, gateways[0])
    await finish_computation(gateways[0])
    if is_streamed:
        expected = (await read_events(response.open_stream(gateways[0])))[-1]["response"]
    else:
        expected = await response.get_body(gateways[0])
    await gateways[0].stop()
    assert expected["status"] == "incomplete"
    assert await response.get_body(gateways[1]) == expected
    assert await response.send_cancellation(gateways[2]) == expected
    assert not gateways[1].backend.streams


async def test_concurrent_proposals_have_one_outcome(gateways, session):
    response = await start_paused_response(session, gateways[0])
    for gateway in gateways:
        gateway.store.commits_allowed.clear()
    await finish_computation(gateways[0])
    pending_bodies = asyncio.gather(
        response.get_body(gateways[0]), *map(response.send_cancellation, gateways[1:])
    )
    await asyncio.sleep(0.3)
    for gateway in gateways:
        gateway.store.commits_allowed.set()
    first, second, third = await pending_bodies
    assert first == second == third


async def test_streams_on_all_gateways_have_the_same_events(gateways, session):
    response = await start_paused_response(session, gateways[0], token_count=1000)
    streams = [await response.open_stream(gateway) for gateway in gateways]
    await finish_computation(gateways[0])
    expected, *others = await asyncio.gather(*map(read_events, streams))
    assert others == [expected, expected]
    assert await response.get_body(gateways[1]) == expected[-1]["response"]
    assert not gateways[1].backend.streams


async def test_store_outage_delays_the_unsaved_events(gateway, session):
    response = await start_paused_response(session, gateway)
    stream = await response.open_stream(gateway)
    while (await read_event(stream)).get("token_index") != PAUSE_TOKEN_COUNT - 1:
        pass
    gateway.store.is_down = True
    await finish_computation(gateway)
    later_events = asyncio.create_task(read_events(stream))
    assert (await response.get_body(gateway))["status"] == "in_progress"
    await response.send_cancellation(gateway, 503)
    assert not later_events.done()
    gateway.store.is_down = False
    expected = (await later_events)[-1]["response"]
    assert expected["usage"]["output_tokens"] == TOKEN_COUNT
    gateway.store.is_down = True
    assert await response.get_body(gateway) == expected


async def test_store_outage_ends_the_stream_after_the_stall_timeout(start_gateway, session):
    gateway = await start_gateway(stall_timeout_s=2)
    response = await start_paused_response(session, gateway)
    gateway.store.is_down = True
    await finish_computation(gateway)
    assert (await read_events(response.open_stream(gateway)))[-1]["code"] == "store_unavailable"
    gateway.store.is_down = False
    assert (await response.get_body(gateway))["status"] == "incomplete"


async def test_unacknowledged_commit_decides_the_outcome(gateways, session, store, monkeypatch):
    async def commit_and_fail(*arguments, **options):
        await store.commit(*arguments, **options)
        raise StoreUnavailableError("the acknowledgement was lost")

    response = await start_paused_response(session, gateways[0])
    with monkeypatch.context() as patch:
        patch.setattr(gateways[0].store, "commit", commit_and_fail)
        await response.send_cancellation(gateways[0], 503)
    await finish_computation(gateways[0])
    for gateway in gateways:
        body = await response.get_body(gateway)
        assert (body["status"], body["usage"]["output_tokens"]) == ("cancelled", PAUSE_TOKEN_COUNT)


async def test_expiry_deletes_the_outcome_and_permits_no_other(start_gateway, session, store):
    """`second` misses the cancellation and the expiry, and then reports the whole output."""
    first, second = [await start_gateway(result_retention_days=2.4 / 86400) for _ in range(2)]
    response = await start_paused_response(session, second)
    await second.ledger_host.disconnect_gateway(second)
    await response.send_cancellation(first)
    await wait_until_removed(store, response.id)
    await finish_computation(second)
    assert len(second.backend.streams[0].token_ids) == TOKEN_COUNT
    second.ledger_host.reconnect_gateway(second)
    for gateway in (second, first):
        await response.get_body(gateway, 404)
    assert not await list_request_keys(store, response.id)


async def test_output_above_the_commit_size_limit(gateways, session, monkeypatch):
    gateways[0].backend.tokens_per_step = 100
    response = await start_paused_response(session, gateways[0], token_count=1500)
    monkeypatch.setattr("layerpool.store.validation.MAX_COMMIT_BYTES", 1500)
    await finish_computation(gateways[0])
    for gateway in gateways:
        body = await response.get_body(gateway)
        assert (body["status"], body["usage"]["output_tokens"]) == ("incomplete", 1500)
