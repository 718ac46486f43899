"""A request keeps its reserved tokens if the pool interrupts it, and releases them otherwise."""

import asyncio
import time

import pytest
from aiohttp import web

from layerpool.client import SILENCE_TIMEOUT_S
from layerpool.gateway.requests.output import Output
from layerpool.ledger.recovery import record_restoration
from layerpool.protocol.ledger import GRANT_TOKEN_COUNT
from tests.gateway.events import join_text, read_event, read_events, read_json
from tests.gateway.fakes import FakeModel, get_expected_text, wait_until
from tests.gateway.key_client import (
    PROMPT_TOKEN_COUNT,
    RESPONSE_PROMPT_TOKEN_COUNT,
    UNLIMITED_TOKEN_COUNT,
    count_open_streams,
    get_request_id,
    read_error_code,
    wait_for_grant,
    wait_for_result,
)

DAILY_LIMIT = 600
MAX_TOKENS = DAILY_LIMIT - PROMPT_TOKEN_COUNT
INTERRUPTIONS = ["kill", "stop", "stall", "isolation", "freeze"]

pytestmark = pytest.mark.usefixtures("short_gateway_timeout")


@pytest.fixture
async def client(create_client):
    return await create_client(max_tokens_per_day=DAILY_LIMIT)


@pytest.fixture
async def gateways(start_gateway):
    """The first one runs the ledger."""
    gateways = [await start_gateway(), await start_gateway()]
    for gateway in gateways:
        gateway.backend.tokens_per_step = 20
    return gateways


async def assert_tokens_are_reserved(client, gateway):
    request = client.post_completion(gateway, stream=True)
    assert await read_error_code(request) == "daily_tokens_reserved"


async def interrupt_stream(client, start_gateway, other_gateway, cause):
    """Return a stream that the pool has interrupted after 20 tokens, and its charged tokens."""
    gateway = await start_gateway(stall_timeout_s=0.5 if cause == "stall" else 60)
    stream = await client.open_stream(gateway, 20)
    if cause == "stall":
        assert (await read_event(stream))["error"]["code"] == "stream_stalled"
    elif cause == "isolation":
        gateway.backend.is_cut_off = True
        await client.close_stream(gateway, stream)
    elif cause == "freeze":
        time.sleep(SILENCE_TIMEOUT_S)  # blocks the gateway's event loop
        await client.close_stream(gateway, stream)
    else:
        await (gateway.kill() if cause == "kill" else gateway.stop())
    charged_count = GRANT_TOKEN_COUNT if cause == "kill" else 20
    await client.wait_for_usage(other_gateway, 1, PROMPT_TOKEN_COUNT, charged_count)
    return stream, charged_count


@pytest.mark.parametrize("cause", INTERRUPTIONS)
async def test_interrupted_stream_keeps_its_reservation(start_gateway, gateway, client, cause):
    stream, _ = await interrupt_stream(client, start_gateway, gateway, cause)
    await assert_tokens_are_reserved(client, gateway)
    await gateway.ledger_host.stop_ledger()
    gateway.ledger_host.start_ledger()
    await assert_tokens_are_reserved(client, gateway)
    *events, last = await read_events(client.resume_stream(gateway, stream))
    assert (join_text(events), last) == (get_expected_text(1, MAX_TOKENS), "[DONE]")
    assert await client.read_usage(gateway) == (1, PROMPT_TOKEN_COUNT, MAX_TOKENS)


@pytest.mark.parametrize("cause", INTERRUPTIONS)
async def test_release_frees_only_tokens_that_no_client_can_have(
    start_gateway, gateway, client, cause
):
    stream, charged_count = await interrupt_stream(client, start_gateway, gateway, cause)
    await client.release_stream(gateway, stream)
    assert await client.use_free_tokens(gateway) == MAX_TOKENS - charged_count
    *events, last = await read_events(client.resume_stream(gateway, stream))
    assert join_text(events) == get_expected_text(1, charged_count)
    assert last["error"]["code"] == "daily_token_limit_exceeded"
    assert (await client.read_key(gateway))["today_token_count"] == DAILY_LIMIT


async def test_interrupted_stream_releases_its_reservation_at_its_expiry(start_gateway, client):
    async def read_status():
        async with client.post_completion(gateway, max_tokens=1) as response:
            return response.status

    gateway = await start_gateway(request_retention_s=1)
    stream, _ = await interrupt_stream(client, start_gateway, gateway, "stop")
    await wait_for_result(read_status, 200)
    await read_json(client.resume_stream(gateway, stream), 404)
    assert await client.use_free_tokens(gateway) == MAX_TOKENS - 20 - (PROMPT_TOKEN_COUNT + 1)


@pytest.mark.parametrize("killed_index", [0, 1])
async def test_request_that_reserves_the_whole_limit_resumes_right_after_a_crash(
    gateways, client, killed_index, monkeypatch
):
    monkeypatch.setattr("layerpool.ledger.ledger.GATEWAY_TIMEOUT_S", 3600)
    killed, other = gateways[killed_index], gateways[1 - killed_index]
    stream = await client.open_stream(killed, 20)
    await killed.kill()
    events = await read_events(client.resume_stream(other, stream))
    assert (join_text(events[:-1]), events[-1]) == (get_expected_text(1, MAX_TOKENS), "[DONE]")
    assert await client.read_usage(other) == (1, PROMPT_TOKEN_COUNT, MAX_TOKENS)


@pytest.mark.parametrize("api", ["completions", "responses"])
async def test_closed_request_whose_id_was_never_sent_reserves_nothing(gateways, client, api):
    gateway = gateways[0]
    gateway.backend.token_limit = 0
    for _ in range(5):
        if api == "completions":
            task = asyncio.ensure_future(client.post_completion(gateway, n=2))
        else:
            task = asyncio.ensure_future(client.post_response(gateway))
        await wait_until(lambda: count_open_streams(gateway))
        task.cancel()
        await wait_until(lambda: not count_open_streams(gateway))
    used_count = 5 * len(gateway.backend.streams[0].request.prompt_token_ids)
    assert await client.use_free_tokens(gateway) == DAILY_LIMIT - used_count


async def test_lost_request_whose_id_was_never_sent_reserves_nothing(gateways, client):
    first, second = gateways
    second.backend.token_limit = 0
    task = asyncio.ensure_future(client.post_completion(second))
    await wait_until(lambda: second.backend.streams)
    await second.kill()
    await asyncio.gather(task, return_exceptions=True)
    await client.wait_for_usage(first, 1, PROMPT_TOKEN_COUNT, GRANT_TOKEN_COUNT)
    assert await client.use_free_tokens(first) == MAX_TOKENS - GRANT_TOKEN_COUNT


async def test_limit_holds_after_a_power_loss_of_the_whole_pool(start_gateway, client):
    first = await start_gateway()
    stream = await client.open_stream(first, 100)
    await first.kill()
    second = await start_gateway()
    await assert_tokens_are_reserved(client, second)
    await client.release_stream(second, stream)

    async def is_grant_charged():
        return (await client.read_usage(second))[2] >= GRANT_TOKEN_COUNT

    await wait_for_result(is_grant_charged, True)
    free_count = await client.use_free_tokens(second)
    assert MAX_TOKENS - 100 - GRANT_TOKEN_COUNT <= free_count <= MAX_TOKENS - 100


@pytest.mark.parametrize("case", ["reserved", "released and free", "released and taken"])
async def test_gateway_that_seemed_to_be_dead_keeps_the_limit(gateways, client, case):
    first, second = gateways
    stream = await client.open_stream(second)
    await second.ledger_host.disconnect_gateway(second)
    second.backend.token_limit = UNLIMITED_TOKEN_COUNT
    await client.wait_for_usage(first, 1, PROMPT_TOKEN_COUNT, GRANT_TOKEN_COUNT)
    await wait_until(lambda: len(second.backend.streams[0].token_ids) == GRANT_TOKEN_COUNT)
    if case == "reserved":
        await assert_tokens_are_reserved(client, first)
    else:
        await client.release_stream(first, stream)
    if case == "released and taken":
        assert await client.use_free_tokens(first) == MAX_TOKENS - GRANT_TOKEN_COUNT
    second.ledger_host.reconnect_gateway(second)
    *events, last = await read_events(stream)
    if case == "released and taken":
        assert join_text(events) == get_expected_text(1, GRANT_TOKEN_COUNT)
        assert last["error"]["code"] == "daily_token_limit_exceeded"
    else:
        assert (join_text(events), last) == (get_expected_text(1, MAX_TOKENS), "[DONE]")
    assert (await client.read_key(first))["today_token_count"] == DAILY_LIMIT


async def test_requests_of_an_earlier_model_reserve_nothing(start_gateway, client):
    first = await start_gateway()
    for _ in range(3):
        await client.open_stream(first, max_tokens=100)
    await client.create_background_response(first)
    await first.stop()
    second = await start_gateway(model=FakeModel("digest-2"))
    used_count = 3 * PROMPT_TOKEN_COUNT + RESPONSE_PROMPT_TOKEN_COUNT
    assert await client.use_free_tokens(second) == DAILY_LIMIT - used_count


@pytest.mark.parametrize("action", ["cancel", "delete"])
async def test_end_of_a_background_response_on_a_cut_off_gateway_keeps_the_limit(
    gateways, client, action
):
    """The second gateway generates 45 more tokens, which no client sees."""
    first, second = gateways
    second.backend.token_limit = 5
    url = first.url + await client.create_background_response(second)
    await client.wait_for_usage(first, 1, RESPONSE_PROMPT_TOKEN_COUNT, 5)
    await second.ledger_host.disconnect_gateway(second)
    first.backend.token_limit, second.backend.token_limit = 5, 50
    await wait_until(lambda: len(second.backend.streams[0].token_ids) == 50)
    if action == "cancel":
        assert (await read_json(client.session.post(f"{url}/cancel")))["usage"][
            "output_tokens"
        ] == 5
    else:
        await read_json(client.session.delete(url))
    assert await client.use_free_tokens(first) == DAILY_LIMIT - RESPONSE_PROMPT_TOKEN_COUNT - 5
    second.ledger_host.reconnect_gateway(second)
    await wait_until(lambda: not count_open_streams(second))
    assert (await client.read_key(first))["today_token_count"] == DAILY_LIMIT


async def test_deletion_reserves_the_grant_of_a_stream_until_its_gateway_has_stopped(
    gateways, client, monkeypatch
):
    monkeypatch.setattr("layerpool.ledger.ledger.GATEWAY_TIMEOUT_S", 3600)
    first, second = gateways
    second.backend.token_limit = 0
    stream = await client.post_response(second, stream=True)
    await wait_for_grant(second, stream)
    await second.ledger_host.disconnect_gateway(second)
    await read_json(client.session.delete(f"{first.url}/v1/responses/{get_request_id(stream)}"))
    second.backend.token_limit = 50
    await wait_until(lambda: len(second.backend.streams[0].token_ids) == 50)
    expected_count = DAILY_LIMIT - RESPONSE_PROMPT_TOKEN_COUNT - GRANT_TOKEN_COUNT
    assert await client.use_free_tokens(first) == expected_count
    second.ledger_host.reconnect_gateway(second)
    assert (await read_events(stream))[-1]["code"] == "request_not_found"
    assert await client.use_free_tokens(first) == GRANT_TOKEN_COUNT - 50


@pytest.mark.parametrize("is_killed", [False, True])
async def test_background_response_keeps_its_reservation_without_its_gateway(
    gateways, client, is_killed
):
    first, second = gateways
    first.backend.token_limit = second.backend.token_limit = 0
    path = await client.create_background_response(second)
    await (second.kill() if is_killed else second.stop())
    await wait_until(lambda: first.backend.streams)
    await asyncio.sleep(1)  # exceeds the gateway timeout
    await assert_tokens_are_reserved(client, first)
    first.backend.token_limit = UNLIMITED_TOKEN_COUNT
    events = await read_events(client.session.get(f"{first.url}{path}?stream=true"))
    assert events[-1]["response"]["usage"]["total_tokens"] == DAILY_LIMIT
    assert (await client.read_key(first))["today_token_count"] == DAILY_LIMIT


async def test_released_stream_counts_while_another_gateway_still_serves_it(gateways, client):
    first, second = gateways
    second.backend.token_limit = 0
    for index in range(3):
        stream = await client.open_stream(first)
        expected_count = DAILY_LIMIT - PROMPT_TOKEN_COUNT * (index + 1)
        assert first.backend.streams[-1].request.max_tokens == expected_count
        async with client.resume_stream(second, stream):
            await wait_until(lambda: count_open_streams(second))
        await wait_until(lambda: not count_open_streams(second))
        await client.release_stream(second, stream)
        await assert_tokens_are_reserved(client, first)
        await client.close_stream(first, stream)


@pytest.mark.parametrize("is_resume_closed", [False, True])
async def test_stream_keeps_its_reservation_if_any_of_its_connections_is_interrupted(
    gateways, start_gateway, client, is_resume_closed
):
    """The client closes one of its two connections, and the other one's gateway then freezes."""
    first, second, third = *gateways, await start_gateway()
    stream = await client.open_stream(second)
    third.backend.token_limit = 0
    resume = await client.resume_stream(third, stream)
    await wait_until(lambda: third.backend.streams)
    await client.close_stream(*((third, resume) if is_resume_closed else (second, stream)))
    await assert_tokens_are_reserved(client, first)
    await first.ledger_host.disconnect_gateway(second if is_resume_closed else third)
    await client.wait_for_usage(first, 1, PROMPT_TOKEN_COUNT, GRANT_TOKEN_COUNT)
    await assert_tokens_are_reserved(client, first)
    await client.release_stream(first, stream)
    assert await client.use_free_tokens(first) == MAX_TOKENS - GRANT_TOKEN_COUNT
    resume.close()


async def test_closed_resume_ends_the_reservation_of_a_failed_gateway(
    gateways, client, monkeypatch
):
    monkeypatch.setattr("layerpool.ledger.ledger.GATEWAY_TIMEOUT_S", 2.0)
    first, second = gateways
    stream = await client.open_stream(second)
    await first.ledger_host.disconnect_gateway(second)
    await asyncio.sleep(0.3)
    first.backend.token_limit = 0
    resume = await client.resume_stream(first, stream)
    await wait_until(lambda: first.backend.streams)
    await client.close_stream(first, resume)
    await client.wait_for_usage(first, 1, PROMPT_TOKEN_COUNT, GRANT_TOKEN_COUNT)
    assert await client.use_free_tokens(first) == MAX_TOKENS - GRANT_TOKEN_COUNT


async def test_gateway_without_the_ledger_refuses_a_resume_without_tokens(gateways, client):
    stream = await client.create_closed_stream(gateways[1], 1)
    await gateways[1].ledger_host.disconnect_gateway(gateways[1])
    gateways[1].backend.is_cut_off = True
    resume = client.resume_stream(gateways[1], stream, starting_after=0)
    assert await read_error_code(resume, 503) == "pool_unavailable"


async def test_resume_with_full_socket_buffers_keeps_the_limit(gateways, client, monkeypatch):
    gateway = gateways[0]
    stream = await client.create_closed_stream(gateway, 5)
    is_writable, write = asyncio.Event(), web.StreamResponse.write

    async def write_when_writable(response, data):
        await is_writable.wait()
        await write(response, data)

    monkeypatch.setattr(web.StreamResponse, "write", write_when_writable)
    async with client.resume_stream(gateway, stream) as resume:
        await client.release_stream(gateway, stream)
        async with client.post_completion(gateway, stream=True) as other:
            is_writable.set()
            gateway.backend.token_limit = UNLIMITED_TOKEN_COUNT
            await other.read()
        *events, last = await read_events(resume)
    assert len(events) >= 5 and join_text(events) == get_expected_text(1, len(events))
    assert last == "[DONE]" or last["error"]["code"].startswith("daily_token")
    assert (await client.read_key(gateway))["today_token_count"] == DAILY_LIMIT


async def test_status_of_a_resume_precedes_the_search_for_stop_strings(
    gateways, client, monkeypatch
):
    first, second = gateways
    stream = await client.create_closed_stream(first, 5, stop="0", max_tokens=9)
    is_searching, may_search = asyncio.Event(), asyncio.Event()
    scan_stored_tokens = Output.scan_stored_tokens

    async def scan_after_event(output):
        is_searching.set()
        await may_search.wait()
        await scan_stored_tokens(output)

    monkeypatch.setattr(Output, "scan_stored_tokens", scan_after_event)
    async with asyncio.timeout(10), client.resume_stream(second, stream) as resume:
        await is_searching.wait()
        assert await resume.content.readline()
        may_search.set()
        assert (await read_events(resume))[-2]["choices"][0]["token_index"] == 8


async def test_stream_whose_status_was_never_sent_reserves_nothing(
    start_gateway, create_client, short_gateway_timeout, monkeypatch
):
    first, second = await start_gateway(), await start_gateway()
    client, is_stored = await create_client(max_tokens_per_day=1000), asyncio.Event()

    async def withhold_status(*_):
        is_stored.set()
        await asyncio.Event().wait()

    with monkeypatch.context() as patch:
        patch.setattr(web.StreamResponse, "prepare", withhold_status)
        pending_stream = asyncio.create_task(client.open_stream(second, max_tokens=1000))
        await is_stored.wait()
        await second.kill()
        pending_stream.cancel()
    await asyncio.sleep(2)
    await client.open_stream(first, max_tokens=1)


async def test_release_accepts_the_stream_of_a_response(start_gateway, gateways, client):
    gateway = await start_gateway()
    gateway.backend.token_limit = 0
    stream = await client.post_response(gateway, stream=True)
    await wait_for_grant(gateway, stream)
    await gateway.stop()
    await assert_tokens_are_reserved(client, gateways[0])
    await client.release_stream(gateways[0], stream)
    assert await client.use_free_tokens(gateways[0]) == DAILY_LIMIT - RESPONSE_PROMPT_TOKEN_COUNT


@pytest.mark.parametrize("is_shortage", [False, True])
async def test_choices_keep_their_reservations_unless_a_resume_would_fail_again(
    gateway, client, is_shortage
):
    stream = await client.open_stream(gateway, n=3)
    await wait_until(lambda: count_open_streams(gateway) == 3)
    gateway.backend.streams[1].fail("the cause", is_memory_shortage=is_shortage)
    assert (await read_event(stream))["error"]["code"] == "generation_failed"
    await wait_until(lambda: not count_open_streams(gateway))
    if is_shortage:
        await assert_tokens_are_reserved(client, gateway)
    else:
        assert await client.use_free_tokens(gateway) == MAX_TOKENS


@pytest.mark.parametrize("has_stopped", [False, True])
async def test_restored_store_reserves_nothing_for_its_streams(
    start_gateway, store, client, has_stopped
):
    gateway = await start_gateway()
    await client.open_stream(gateway)
    await (gateway.stop() if has_stopped else gateway.kill())
    await record_restoration(store)
    gateway = await start_gateway()
    lost_count = 0 if has_stopped else GRANT_TOKEN_COUNT
    await client.wait_for_usage(gateway, 1, PROMPT_TOKEN_COUNT, lost_count)
    stream = await client.open_stream(gateway)
    await gateway.stop()
    gateway = await start_gateway()  # only the first ledger releases streams
    await assert_tokens_are_reserved(client, gateway)
    await client.release_stream(gateway, stream)
    assert await client.use_free_tokens(gateway) == MAX_TOKENS - PROMPT_TOKEN_COUNT - lost_count
