"""Each token and each failure that a client has seen is in every later view of its request."""

import asyncio

import pytest

from tests.gateway.events import read_events, read_json
from tests.gateway.fakes import get_expected_text, wait_until
from tests.gateway.key_client import get_request_id, read_deltas, set_token_limit


@pytest.fixture
async def client(create_client):
    return await create_client()


async def open_background_stream(client, gateway, token_count, **fields):
    """Return a stream whose `token_count` deltas are read, and its response's path."""
    gateway.backend.token_limit = token_count
    stream = await client.post_response(gateway, background=True, stream=True, **fields)
    await read_deltas(stream, token_count)
    return stream, f"/v1/responses/{get_request_id(stream)}"


def cancel_response(client, gateway, path):
    return read_json(client.session.post(f"{gateway.url}{path}/cancel"))


def get_response(client, gateway, path):
    return read_json(client.session.get(gateway.url + path))


def count_deltas(events):
    return sum("token_index" in event for event in events)


@pytest.mark.parametrize("top_logprobs", [0, 1])
@pytest.mark.parametrize("token_count", [20, 300])
async def test_cancellation_keeps_the_tokens_of_a_failed_gateway(
    start_gateway, client, token_count, top_logprobs
):
    first, second = await start_gateway(), await start_gateway()
    second.backend.token_limit = 0
    _, path = await open_background_stream(client, first, token_count, top_logprobs=top_logprobs)
    await first.kill()
    polled, cancelled = [await x(client, second, path) for x in (get_response, cancel_response)]
    for body in polled, cancelled:
        [part] = body["output"][0]["content"]
        assert part["text"] == get_expected_text(1, token_count)
        assert len(part["logprobs"]) == token_count * top_logprobs


async def test_polled_tokens_are_in_later_polls_and_in_the_outcome(start_gateway, client):
    first, second, third = gateways = [await start_gateway() for _ in range(3)]
    set_token_limit(0, *gateways)
    path = await client.create_background_response(first)
    await get_response(client, second, path)
    first.backend.token_limit = 6
    async with asyncio.timeout(15):
        while get_expected_text(1, 6) not in str(
            expected := await get_response(client, first, path)
        ):
            await asyncio.sleep(0.01)
    await first.kill()
    assert await get_response(client, second, path) == expected
    assert (await cancel_response(client, third, path))["usage"]["output_tokens"] == 6


@pytest.mark.parametrize("cancelling_index", [0, 1])
async def test_stream_does_not_exceed_a_cancellation_that_is_being_committed(
    start_gateway, client, cancelling_index
):
    first, _ = gateways = [await start_gateway(), await start_gateway()]
    stream, path = await open_background_stream(client, first, 3)
    first.store.commits_allowed.clear()
    first.backend.token_limit = 6
    await wait_until(lambda: len(first.backend.streams[0].token_ids) == 6)
    cancellation = asyncio.create_task(cancel_response(client, gateways[cancelling_index], path))
    request = first.ledger_host.service.ledger.requests[get_request_id(stream)]
    await wait_until(lambda: request.state.phase == "cancelled")
    first.backend.token_limit = 20
    await asyncio.sleep(0.3)
    first.store.commits_allowed.set()
    assert (await cancellation)["usage"]["output_tokens"] == 6
    *events, error = await read_events(stream)
    assert (3 + count_deltas(events), error["code"]) == (6, "cancelled")


async def test_isolated_gateway_withholds_unsaved_tokens(start_gateway, client):
    first, second = await start_gateway(), await start_gateway()
    first.backend.token_limit = 3
    stream, path = await open_background_stream(client, second, 3)
    await second.ledger_host.disconnect_gateway(second)
    second.backend.token_limit = 6
    await wait_until(lambda: len(second.backend.streams[0].token_ids) == 6)
    assert (await cancel_response(client, first, path))["usage"]["output_tokens"] == 3
    second.ledger_host.reconnect_gateway(second)
    assert [event.get("code") for event in await read_events(stream)] == ["cancelled"]


async def test_deltas_wait_while_the_store_refuses_writes(gateway, client):
    stream, _ = await open_background_stream(client, gateway, 3)
    gateway.store.is_down, gateway.backend.token_limit = True, 9
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(read_deltas(stream, 4), 2)
    gateway.store.is_down = False
    await read_deltas(stream, 9)


@pytest.mark.parametrize("max_output_tokens", [9, 1000])
async def test_cancellation_keeps_the_tokens_of_a_gateway_without_the_store(
    start_gateway, client, max_output_tokens
):
    """The output ends, or the leader keeps generating, while the ledger cannot save."""
    first, second = await start_gateway(stall_timeout_s=1), await start_gateway()
    second.backend.token_limit = 0
    stream, path = await open_background_stream(
        client, first, 3, max_output_tokens=max_output_tokens
    )
    first.store.is_down, first.backend.token_limit = True, max_output_tokens
    assert [event.get("code") for event in await read_events(stream)] == ["store_unavailable"]
    await first.kill()
    assert (await cancel_response(client, second, path))["usage"]["output_tokens"] == 3


async def test_response_that_ended_before_a_store_outage_is_streamed(gateway, client):
    stream, path = await open_background_stream(client, gateway, 9, max_output_tokens=9)
    await read_events(stream)
    await asyncio.sleep(1)  # the request becomes idle
    gateway.store.is_down = True
    events = await read_events(client.session.get(f"{gateway.url}{path}?stream=true"))
    assert (count_deltas(events), events[-1]["type"]) == (9, "response.incomplete")


async def test_failure_is_final_and_keeps_the_sent_tokens(start_gateway, client):
    first, second = await start_gateway(), await start_gateway()
    stream, path = await open_background_stream(client, first, 3)
    first.backend.failure = "no memory"
    assert (await read_events(stream))[-1]["code"] == "generation_failed"
    body = await get_response(client, first, path)
    assert (body["status"], body["error"]["message"]) == ("failed", "no memory")
    assert body["usage"]["output_tokens"] == 3
    await first.kill()
    for _ in range(2):
        assert await get_response(client, second, path) == body
        await asyncio.sleep(1)
    assert not second.backend.streams


async def test_stall_ends_the_stream_of_a_background_response_but_not_the_response(
    start_gateway, client
):
    gateway = await start_gateway(stall_timeout_s=1)
    stream, path = await open_background_stream(client, gateway, 3, max_output_tokens=9)
    assert [event.get("code") for event in await read_events(stream)] == ["stream_stalled"]
    gateway.backend.token_limit = 9
    await client.wait_for_usage(gateway, 1, 10, 9)
    body = await get_response(client, gateway, path)
    assert (body["status"], body["error"]) == ("incomplete", None)


@pytest.mark.parametrize("is_connected", [False, True])
async def test_resume_on_an_earlier_gateway_uses_the_saved_tokens(
    start_gateway, client, is_connected
):
    first, second = await start_gateway(), await start_gateway()
    first.backend.token_limit, second.backend.token_limit = 5, 150
    async with client.post_completion(first, stream=True, n=2, max_tokens=200) as stream:
        await client.wait_for_usage(first, 1, 3, 10)
        if not is_connected:
            await client.close_stream(first, stream)
        async with client.resume_stream(second, stream):
            await client.wait_for_usage(first, 1, 3, 300)
        async with client.resume_stream(first, stream, starting_after=149):
            await wait_until(lambda: len(first.backend.streams) == 4)
    assert [item.known_count for item in first.backend.streams] == [0, 0, 150, 150]
