"""A key's tokens a day bound what its requests generate."""

import asyncio
import time
from unittest import mock

import pytest

from layerpool.coordinator.leadership.peers import PeerLinks
from layerpool.environment import get_boot_time_s, get_time_s
from layerpool.errors import PoolOverloadedError
from layerpool.ledger.layout import DAY_S
from tests.gateway.events import join_text, read_events, read_json
from tests.gateway.fakes import get_expected_text, wait_until
from tests.gateway.key_client import (
    PROMPT_TOKEN_COUNT,
    RESPONSE_PROMPT_TOKEN_COUNT,
    UNLIMITED_TOKEN_COUNT,
    count_open_streams,
    get_request_id,
    read_error_code,
    set_token_limit,
)

DAILY_LIMIT = 100


@pytest.fixture
async def client(create_client):
    return await create_client(max_tokens_per_day=DAILY_LIMIT)


@pytest.mark.parametrize(("choice_count", "expected_count"), [(1, 97), (4, 96)])
async def test_answer_ends_at_the_limit(gateway, client, choice_count, expected_count):
    answer = await read_json(client.post_completion(gateway, n=choice_count))
    assert answer["usage"]["completion_tokens"] == expected_count
    assert {choice["finish_reason"] for choice in answer["choices"]} == {"length"}
    assert await read_error_code(client.post_completion(gateway)) == "daily_token_limit_exceeded"


@pytest.mark.parametrize("gateway_count", [1, 4])
async def test_concurrent_requests_share_the_limit(start_gateway, client, gateway_count):
    gateways = [await start_gateway() for _ in range(gateway_count)]
    set_token_limit(0, *gateways)
    targets = gateways * (8 // gateway_count)
    requests = [client.post_completion(x, max_tokens=40, stream=True) for x in targets]
    responses = await asyncio.gather(*requests)
    await wait_until(lambda: count_open_streams(*gateways) >= 3)
    limits = [stream.request.max_tokens for x in gateways for stream in x.backend.streams]
    assert sorted(limits) == [11, 40, 40]
    codes = {await read_error_code(x) for x in responses if x.status != 200}
    assert codes == {"daily_tokens_reserved"}
    for response in responses:
        response.close()
    await wait_until(lambda: not count_open_streams(*gateways))
    assert await client.use_free_tokens(gateways[-1]) == DAILY_LIMIT - 3 * PROMPT_TOKEN_COUNT


async def test_usage_restarts_at_midnight(start_gateway, client, admin_session, monkeypatch):
    async def read_counts():
        row = await client.read_key(second)
        return row["today_token_count"], row["completion_token_count"]

    first, second = await start_gateway(), await start_gateway()
    for gateway in first, second:
        gateway.backend.day_offset = 50_000 - gateway.backend.get_day_index()
    monkeypatch.setattr("layerpool.gateway.requests.errors.get_unix_time_s", lambda: DAY_S - 1)
    await wait_until(lambda: first.ledger_host.service.ledger.accounts.day_index == 50_000)
    await read_json(client.post_completion(first))
    await first.stop()
    async with client.post_completion(second) as response:
        assert response.status == 429
        assert (response.headers["Retry-After"], response.headers["X-Should-Retry"]) == (
            "1",
            "false",
        )
    assert await read_counts() == (100, 97)
    second.backend.day_offset += 1
    await read_json(client.post_completion(second, max_tokens=7))
    assert await read_counts() == (10, 104)
    rows = (await read_json(admin_session.get(f"{second.url}/admin/usage?days=2")))["usage"]
    assert [(row["day"], row["key_id"], row["completion_token_count"]) for row in rows] == [
        ("2106-11-25", client.key_id, 7),
        ("2106-11-24", client.key_id, 97),
    ]
    await read_json(admin_session.get(f"{second.url}/admin/usage?days=0"), 400)


@pytest.mark.parametrize("has_failover", [False, True])
async def test_clock_that_is_set_back_reopens_no_day(start_gateway, client, has_failover):
    gateway, other = await start_gateway(), await start_gateway()
    await read_json(client.post_completion(gateway))
    gateway.backend.day_offset = other.backend.day_offset = -1
    if has_failover:
        await gateway.stop()
    assert await read_error_code(client.post_completion(other)) == "daily_token_limit_exceeded"
    assert (await client.read_key(other))["today_token_count"] == 100


async def test_clock_that_was_ahead_delays_no_later_day(gateway, client):
    for day_offset, expected_status in (400, 200), (0, 429), (1, 200), (2, 200):
        gateway.backend.day_offset = day_offset
        await read_json(client.post_completion(gateway), expected_status)


@pytest.mark.parametrize("error_s", [-365 * DAY_S, 365 * DAY_S])
def test_majority_of_coordinators_overrides_a_wrong_clock(monkeypatch, error_s):
    now_s = time.time()
    monkeypatch.setattr(
        "layerpool.coordinator.leadership.peers.get_unix_time_s", lambda: now_s + error_s
    )
    peer = mock.Mock(report=mock.Mock(unix_time_s=now_s), reported_s=get_time_s())
    peers = PeerLinks.__new__(PeerLinks)
    peers._clock_offset_s = now_s + error_s - get_boot_time_s()
    for peer_count in 2, 1, 0, 1:  # 1 is a tie, and 0 an outage of its link
        peers._get_live_peers = lambda count=peer_count: [("c1", peer)] * count
        assert peers.get_median_unix_time_s() == pytest.approx(now_s, abs=60)


@pytest.mark.parametrize("stream_count", [6, 30])
@pytest.mark.parametrize("is_concurrent", [False, True])
async def test_resumes_stay_within_the_limit(gateway, client, stream_count, is_concurrent):
    async def resume_stream(stream):
        async with semaphore:
            return await read_events(client.resume_stream(gateway, stream))

    semaphore = asyncio.Semaphore(stream_count if is_concurrent else 1)
    streams = [await client.create_closed_stream(gateway) for _ in range(stream_count)]
    gateway.backend.token_limit = UNLIMITED_TOKEN_COUNT
    results = await asyncio.gather(*map(resume_stream, streams))
    prompt_count = stream_count * PROMPT_TOKEN_COUNT
    token_count = sum(len(join_text(events[:-1])) for events in results)
    assert prompt_count + token_count == DAILY_LIMIT
    assert await client.read_usage(gateway) == (stream_count, prompt_count, token_count)
    codes = {events[-1]["error"]["code"] for events in results if events[-1] != "[DONE]"}
    assert codes and codes <= {"daily_token_limit_exceeded", "daily_tokens_reserved"}


@pytest.mark.parametrize("resume_index", [0, 1])
async def test_resume_that_reaches_the_limit_continues_on_the_next_day(
    start_gateway, client, resume_index
):
    gateways = [await start_gateway(), await start_gateway()]
    gateway = gateways[resume_index]
    stream = await client.create_closed_stream(gateways[0], 10, max_tokens=60)
    set_token_limit(UNLIMITED_TOKEN_COUNT, *gateways)
    await read_json(client.post_completion(gateway, max_tokens=64))  # leaves 20 tokens
    for _ in range(2):
        *events, last = await read_events(client.resume_stream(gateway, stream))
        assert join_text(events) == get_expected_text(1, 30)
        assert last["error"]["code"] == "daily_token_limit_exceeded"
    gateways[0].backend.day_offset += 1
    await read_json(client.post_completion(gateway, max_tokens=1))
    events = await read_events(client.resume_stream(gateway, stream, starting_after=29))
    assert (join_text(events[:-1]), events[-1]) == (get_expected_text(1, 60)[30:], "[DONE]")
    assert await client.read_usage(gateway) == (3, 9, 125)


@pytest.mark.parametrize("choice_count", [2, 16])
async def test_resumed_choices_share_the_remaining_tokens(gateway, create_client, choice_count):
    """One choice alone could reserve all of them."""
    client = await create_client(max_tokens_per_day=500 * choice_count)
    stream = await client.create_closed_stream(gateway, n=choice_count)
    await client.open_stream(gateway, n=choice_count, max_tokens=475)
    gateway.backend.script, gateway.backend.token_limit = "a", 2
    for other in gateway.backend.streams:
        other.is_finished = True  # so the second request keeps its reservation
    *events, last = await read_events(client.resume_stream(gateway, stream))
    assert (join_text(events), last) == ("a" * choice_count, "[DONE]")


@pytest.mark.parametrize("is_released", [False, True])
@pytest.mark.parametrize("stream_count", [3, 30])
async def test_closed_streams_lower_no_later_answer(gateway, client, stream_count, is_released):
    for _ in range(stream_count):
        stream = await client.create_closed_stream(gateway)
        if is_released:
            await client.release_stream(gateway, stream)
    assert await client.use_free_tokens(gateway) == DAILY_LIMIT - stream_count * PROMPT_TOKEN_COUNT


async def test_only_its_key_releases_a_stream(gateway, client, admin_session):
    stream = await client.create_closed_stream(gateway)
    url = f"{gateway.url}/v1/streams/{get_request_id(stream)}/release"
    await read_json(admin_session.post(url), 404)


async def test_new_limit_counts_a_running_request(gateway, create_client):
    client = await create_client()
    await client.open_stream(gateway, max_tokens=87)
    await client.set_limits(gateway, max_tokens_per_day=DAILY_LIMIT)
    await client.open_stream(gateway, max_tokens=87)
    assert [stream.request.max_tokens for stream in gateway.backend.streams] == [87, 7]


async def test_refused_request_uses_no_tokens(gateway, client):
    gateway.backend.refusal = PoolOverloadedError("the queue is full")
    for _ in range(5):
        assert await read_error_code(client.post_completion(gateway)) == "pool_overloaded"
    gateway.backend.refusal = None
    assert await client.use_free_tokens(gateway) == DAILY_LIMIT


async def test_response_that_all_gateways_serve_counts_once(start_gateway, client):
    gateways = [await start_gateway() for _ in range(3)]
    set_token_limit(0, *gateways)
    path = await client.create_background_response(gateways[0], max_output_tokens=50)
    streams = [await client.session.get(f"{x.url}{path}?stream=true") for x in gateways]
    set_token_limit(50, *gateways)
    await asyncio.gather(*map(read_events, streams))
    expected_count = DAILY_LIMIT - RESPONSE_PROMPT_TOKEN_COUNT - 50
    assert await client.use_free_tokens(gateways[1]) == expected_count


async def test_resume_reserves_its_tokens_on_all_gateways(start_gateway, client):
    first, second = gateways = [await start_gateway(), await start_gateway()]
    stream = await client.create_closed_stream(first)
    second.backend.token_limit = 0
    async with client.resume_stream(second, stream):
        await wait_until(lambda: second.backend.streams)
        for gateway in gateways:
            assert await read_error_code(client.post_completion(gateway)) == "daily_tokens_reserved"


async def test_refund_reaches_a_day_that_the_ledger_has_not_loaded(
    start_gateway, create_client, short_gateway_timeout
):
    client, first, second = await create_client(), await start_gateway(), await start_gateway()
    stream = await client.open_stream(second, 5, max_tokens=20)
    await second.kill()
    await client.wait_for_usage(first, 1, PROMPT_TOKEN_COUNT, 20)
    await client.release_stream(first, stream)
    await first.ledger_host.stop_ledger()
    first.backend.day_offset, first.backend.script = 3, get_expected_text(1, 9)
    first.ledger_host.start_ledger()
    await read_events(client.resume_stream(first, stream))
    await client.wait_for_usage(first, 1, PROMPT_TOKEN_COUNT, 10)
