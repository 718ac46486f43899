"""A key's tokens a day bound what its requests generate."""

import asyncio

import pytest
from layerpool.gateway.keys.shared_document import LEASE_TTL_S
from layerpool.gateway.requests.request_store import WRITE_INDEX_PREFIX

from layerpool.errors import PoolOverloadedError
from layerpool.gateway.keys import token_budget, usage
from layerpool.gateway.keys.api_keys import ApiKeys
from layerpool.security.key_digests import get_key_id
from tests.gateway.conftest import create_session
from tests.gateway.events import read_events, read_json
from tests.gateway.fakes import wait_until


@pytest.fixture
def clock(monkeypatch):
    """The Unix time is `clock[0]`, at first one second before midnight in UTC."""
    clock = [20_001 * usage.DAY_S - 1]
    monkeypatch.setattr(usage, "get_unix_time_s", lambda: clock[0])
    return clock


@pytest.fixture
async def send_prompt(gateway, store, clock):
    """Sends a prompt of 3 tokens with a key that has 100 a day, and returns the response."""
    secret = await ApiKeys(store).create_key("ana", max_tokens_per_day=100)
    async with create_session(secret) as session:
        url = f"{gateway.url}/v1/completions"
        yield lambda **fields: session.post(url, json={"prompt": "abc"} | fields)


@pytest.mark.parametrize(("choice_count", "expected_count"), [(1, 97), (4, 96)])
async def test_answer_ends_at_the_limit(send_prompt, choice_count, expected_count):
    answer = await read_json(send_prompt(max_tokens=500, n=choice_count))
    assert answer["usage"]["completion_tokens"] == expected_count
    assert {choice["finish_reason"] for choice in answer["choices"]} == {"length"}
    assert (await read_json(send_prompt(), 429))["error"]["code"] == "daily_token_limit_exceeded"


async def test_concurrent_requests_share_the_limit(send_prompt, gateway):
    gateway.backend.token_limit = 0
    responses = await asyncio.gather(*(send_prompt(max_tokens=40, stream=True) for _ in range(8)))
    limits = sorted(stream.request.max_tokens for stream in gateway.backend.streams)
    assert len(limits) == 3 and sum(limits) + 3 * 3 <= 100 and limits[1:] == [40, 40]
    codes = {(await x.json())["error"]["code"] for x in responses if x.status == 429}
    assert codes == {"daily_tokens_reserved"}
    for response in responses:
        response.close()
    await wait_until(lambda: all(stream.is_closed for stream in gateway.backend.streams))
    gateway.backend.token_limit = 1000
    assert (await read_json(send_prompt(max_tokens=500)))["usage"]["total_tokens"] == 100 - 3 * 3


async def test_usage_restarts_at_midnight(send_prompt, gateway, admin_session, clock):
    async def get_counts():
        rows = (await read_json(admin_session.get(f"{gateway.url}/admin/keys")))["keys"]
        [row] = [row for row in rows if row["name"] == "ana"]
        return row["today_token_count"], row["completion_token_count"]

    await read_json(send_prompt(max_tokens=500))
    async with send_prompt() as response:
        assert (response.status, response.headers["Retry-After"]) == (429, "1")
    assert await get_counts() == (100, 97)
    clock[0] += 1
    assert await get_counts() == (0, 97)
    await read_json(send_prompt(max_tokens=7))
    assert await get_counts() == (10, 104)


async def test_gateways_share_the_limit(start_gateway, store, clock):
    gateways = [await start_gateway() for _ in range(3)]
    for gateway in gateways:
        gateway.backend.token_limit = 0
    secret = await ApiKeys(store).create_key("ana", max_tokens_per_day=100)
    async with create_session(secret) as session:

        def send_prompt(gateway, **fields):
            body = {"prompt": "abc", "max_tokens": 40} | fields
            return session.post(f"{gateway.url}/v1/completions", json=body)

        responses = await asyncio.gather(*(send_prompt(x, stream=True) for x in gateways * 2))
        streams = [stream for gateway in gateways for stream in gateway.backend.streams]
        assert sum(3 + stream.request.max_tokens for stream in streams) <= 100
        for response in responses:
            response.close()
        await wait_until(lambda: all(stream.is_closed for stream in streams))
        token_counts = [3 * len(streams)]
        for gateway in gateways[:2]:
            gateway.backend.token_limit = 1000
            answer = await read_json(send_prompt(gateway, max_tokens=60))
            token_counts.append(answer["usage"]["total_tokens"])
    assert token_counts[1:] == [63, 37 - token_counts[0]]


async def interrupt_streams(session, gateway, stream_count, is_released=False, **fields):
    """Close each stream before its first token, and return the ids of the admitted ones."""
    gateway.backend.token_limit, request_ids = 0, []
    for _ in range(stream_count):
        body = {"prompt": "abc", "stream": True} | fields
        response = await session.post(f"{gateway.url}/v1/completions", json=body)
        response.close()
        if response.status == 200:
            request_ids.append(response.headers["X-Request-Id"])
            await wait_until(lambda: gateway.backend.streams[-1].is_closed)
        if is_released:
            async with session.post(f"{gateway.url}/v1/streams/{request_ids[-1]}/release") as reply:
                assert reply.status == 204
    gateway.backend.token_limit = 10**6
    return request_ids


async def measure_resumed_usage(gateway, store, stream_count, is_concurrent):
    """Return the tokens of a key with 100 a day, after it has resumed its interrupted streams."""
    secret = await ApiKeys(store).create_key("ana", max_tokens_per_day=100)
    semaphore = asyncio.Semaphore(stream_count if is_concurrent else 1)
    async with create_session(secret) as session:

        async def resume_stream(request_id):
            async with semaphore, session.get(f"{gateway.url}/v1/streams/{request_id}") as response:
                return await response.text()

        request_ids = await interrupt_streams(session, gateway, stream_count, max_tokens=70)
        bodies = await asyncio.gather(*map(resume_stream, request_ids))
        await read_json(session.post(f"{gateway.url}/v1/completions", json={"prompt": "a"}), 429)
    assert len(bodies) >= 6 and all("[DONE]" in body and '"error"' not in body for body in bodies)
    await gateway.stop()  # saves the usage
    [row] = await ApiKeys(store).list_keys()
    generated_count = sum(len(stream.token_ids) for stream in gateway.backend.streams)
    admitted_streams = gateway.backend.streams[: len(bodies)]
    assert generated_count == sum(stream.request.max_tokens for stream in admitted_streams)
    assert row["today_token_count"] == 3 * len(bodies) + generated_count
    return row["today_token_count"]


@pytest.mark.parametrize("stream_count", [6, 40])
@pytest.mark.parametrize("is_concurrent", [False, True])
async def test_excess_of_resumes_is_bounded(gateway, store, clock, stream_count, is_concurrent):
    assert await measure_resumed_usage(gateway, store, stream_count, is_concurrent) <= 3 * 100


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a disconnection releases the reservation, and the resume is never refused",
)
async def test_resumes_stay_within_the_limit(gateway, store, clock):
    assert await measure_resumed_usage(gateway, store, 6, is_concurrent=False) <= 100


async def test_released_streams_lower_no_later_answer(gateway, store, clock, admin_session):
    secret = await ApiKeys(store).create_key("ana", max_tokens_per_day=100)
    async with create_session(secret) as session:
        request_ids = await interrupt_streams(session, gateway, 20, is_released=True)
        url = f"{gateway.url}/v1/streams/{request_ids[0]}"
        await read_json(session.get(url), 404)
        await read_json(admin_session.post(f"{url}/release"), 404)
        answer = await read_json(
            session.post(f"{gateway.url}/v1/completions", json={"prompt": "a"})
        )
    assert answer["usage"]["total_tokens"] == 100 - 20 * 3


@pytest.mark.parametrize(
    "stream_count",
    [
        2,
        pytest.param(
            3,
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="interrupted requests count for the bound on resumes until they expire",
            ),
        ),
    ],
)
async def test_closed_streams_leave_half_of_the_limit(gateway, store, clock, stream_count):
    secret = await ApiKeys(store).create_key("ana", max_tokens_per_day=200)
    async with create_session(secret) as session:
        await interrupt_streams(session, gateway, stream_count, max_tokens=200)
        for _ in range(10):
            body = {"prompt": "abc", "max_tokens": 7}
            answer = await read_json(session.post(f"{gateway.url}/v1/completions", json=body))
            assert answer["usage"]["total_tokens"] == 10


async def test_more_closed_streams_than_reservations_block_no_key(
    gateway, store, clock, monkeypatch
):
    monkeypatch.setattr(token_budget, "MAX_RESERVATION_COUNT", 12)
    secret = await ApiKeys(store).create_key("ana", max_tokens_per_day=1000)

    async def read_allowance():
        await interrupt_streams(session, gateway, 1, is_released=True)
        return gateway.backend.streams[-1].request.max_tokens

    async with create_session(secret) as session:
        assert len(await interrupt_streams(session, gateway, 30, max_tokens=50)) == 30
        assert await read_allowance() == (3 * 1000 - 31 * 3 - 30 * 50) ** 2 // (4 * 1000)
        await gateway.api_keys.usage.save_usage()
        await store.commit(deletes=list(await store.get_prefix(WRITE_INDEX_PREFIX)))  # all expire
        assert await read_allowance() == 1000 - 32 * 3


@pytest.mark.parametrize(
    "max_reservation_count",
    [
        token_budget.MAX_RESERVATION_COUNT,
        pytest.param(
            12,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="a merged reservation has no request ids"
            ),
        ),
    ],
)
async def test_released_streams_lower_no_answer_after_a_merge(
    gateway, store, clock, monkeypatch, max_reservation_count
):
    monkeypatch.setattr(token_budget, "MAX_RESERVATION_COUNT", max_reservation_count)
    secret = await ApiKeys(store).create_key("ana", max_tokens_per_day=1000)
    async with create_session(secret) as session:
        for request_id in await interrupt_streams(session, gateway, 30, max_tokens=50):
            await session.post(f"{gateway.url}/v1/streams/{request_id}/release")
        await interrupt_streams(session, gateway, 1)
    assert gateway.backend.streams[-1].request.max_tokens == 1000 - 31 * 3


async def test_many_disconnections_refuse_no_request(gateway, store, clock):
    secret = await ApiKeys(store).create_key("ana", max_tokens_per_day=2000)
    async with create_session(secret) as session:
        assert len(await interrupt_streams(session, gateway, 30)) == 30


@pytest.mark.parametrize("has_exited", [False, True])
async def test_reservation_outlasts_the_lease_unless_the_process_has_exited(
    start_gateway, store, clock, has_exited
):
    first, second = await start_gateway(), await start_gateway()
    first.backend.token_limit = 0
    secret = await ApiKeys(store).create_key("ana", max_tokens_per_day=100)
    body = {"prompt": "abc"}
    async with (
        create_session(secret) as session,
        session.post(f"{first.url}/v1/completions", json=body | {"stream": True}),
    ):
        await first.store.expire_leases()
        if has_exited:
            await first.stop()
        url = f"{second.url}/v1/completions"
        await read_json(session.post(url, json=body), 200 if has_exited else 429)


async def test_new_limit_counts_a_running_request(gateway, session, admin_session, api_key, clock):
    gateway.backend.token_limit = 0
    url, body = f"{gateway.url}/v1/completions", {"prompt": "abc", "max_tokens": 87, "stream": True}
    async with session.post(url, json=body):
        key_url = f"{gateway.url}/admin/keys/{get_key_id(api_key)}"
        await read_json(admin_session.patch(key_url, json={"max_tokens_per_day": 100}))
        async with session.post(url, json=body):
            assert [stream.request.max_tokens for stream in gateway.backend.streams] == [87, 7]


async def test_request_that_ends_during_an_admission_counts(start_gateway, store, clock):
    first, second = await start_gateway(), await start_gateway()
    secret = await ApiKeys(store).create_key("ana", max_tokens_per_day=100)
    is_reserving, may_reserve = asyncio.Event(), asyncio.Event()

    async def delay_reservation(puts=(), *arguments, **options):
        if any(name.startswith("token-reservations/") for name in puts):
            is_reserving.set()
            await may_reserve.wait()
        return await store.commit(puts, *arguments, **options)

    first.store.commit = delay_reservation
    async with create_session(secret) as session:

        def send_prompt(gateway):
            body = {"prompt": "abc", "max_tokens": 57}
            return read_json(session.post(f"{gateway.url}/v1/completions", json=body))

        delayed = asyncio.create_task(send_prompt(first))
        await is_reserving.wait()
        assert (await send_prompt(second))["usage"]["total_tokens"] == 60
        await second.stop()
        may_reserve.set()
        assert (await delayed)["usage"]["total_tokens"] == 40


async def test_refused_request_releases_its_tokens(send_prompt, gateway):
    gateway.backend.refusal = PoolOverloadedError("the queue is full")
    for _ in range(5):
        assert (await read_json(send_prompt(), 429))["error"]["code"] == "pool_overloaded"
    gateway.backend.refusal = None
    assert (await read_json(send_prompt(max_tokens=500)))["usage"]["total_tokens"] == 100


async def test_response_that_all_gateways_serve_counts_once(start_gateway, store, clock):
    gateways = [await start_gateway() for _ in range(3)]
    for gateway in gateways:
        gateway.backend.token_limit = 0
    secret = await ApiKeys(store).create_key("ana", max_tokens_per_day=100)
    async with create_session(secret) as session:
        body = {"input": "a", "max_output_tokens": 50, "background": True}
        response = await read_json(session.post(f"{gateways[0].url}/v1/responses", json=body))
        path = f"/v1/responses/{response['id']}?stream=true"
        streams = [await session.get(gateway.url + path) for gateway in gateways]
        for gateway in gateways:
            gateway.backend.token_limit = 1000
        await asyncio.gather(*map(read_events, streams))
        body = {"prompt": "abc", "max_tokens": 500}
        answer = await read_json(session.post(f"{gateways[1].url}/v1/completions", json=body))
    assert answer["usage"]["total_tokens"] == 100 - len("user: a\n") - 50


async def test_streams_of_a_stopped_gateway_resume_above_the_limit(
    start_gateway, store, clock, monkeypatch
):
    monkeypatch.setattr(usage, "SAVE_INTERVAL_S", 0.05)
    first, second = await start_gateway(), await start_gateway()
    first.backend.token_limit = 0
    secret = await ApiKeys(store).create_key("ana", max_tokens_per_day=100)

    async def wait_for_saved_usage(expected_count):
        counters, key_id = usage.UsageCounters(store), get_key_id(secret)
        async with asyncio.timeout(10):
            while usage.count_tokens((await counters.read_usage())[key_id]) != expected_count:
                await asyncio.sleep(0.02)

    async with create_session(secret) as session:
        body = {"prompt": "abc", "max_tokens": 20, "stream": True}
        responses = [await session.post(f"{first.url}/v1/completions", json=body) for _ in range(3)]
        await first.stop()  # releases the reservations
        url, body = f"{second.url}/v1/completions", {"prompt": "abc", "max_tokens": 500}
        await read_json(session.post(url, json=body))
        await wait_for_saved_usage(100)
        for resume_count, response in enumerate(responses, 1):
            stream_url = f"{second.url}/v1/streams/{response.headers['X-Request-Id']}"
            text = await (await session.get(stream_url)).text()
            assert '"error"' not in text and "[DONE]" in text
            assert len(second.backend.streams[-1].token_ids) == 20
            await wait_for_saved_usage(100 + 20 * resume_count)
        answer = await read_json(session.post(url, json=body), 429)
        assert answer["error"]["code"] == "daily_token_limit_exceeded"


async def test_resume_reserves_its_tokens_on_all_gateways(start_gateway, store, clock):
    first, second, third = [await start_gateway() for _ in range(3)]
    first.backend.token_limit = second.backend.token_limit = 0
    secret = await ApiKeys(store).create_key("ana", max_tokens_per_day=100)
    async with create_session(secret) as session:
        body = {"prompt": "abc", "max_tokens": 500, "stream": True}
        response = await session.post(f"{first.url}/v1/completions", json=body)
        await first.stop()
        async with session.get(f"{second.url}/v1/streams/{response.headers['X-Request-Id']}"):
            await wait_until(lambda: second.backend.streams)
            await asyncio.sleep(1)
            for gateway in (second, third):
                url = f"{gateway.url}/v1/completions"
                answer = await read_json(session.post(url, json=body), 429)
                assert answer["error"]["code"] == "daily_tokens_reserved"


@pytest.mark.parametrize("is_same_gateway", [False, True])
async def test_request_that_reserves_the_whole_limit_resumes_after_a_failure(
    start_gateway, store, clock, is_same_gateway
):
    first = await start_gateway()
    second = first if is_same_gateway else await start_gateway()
    first.backend.token_limit = 20
    secret = await ApiKeys(store).create_key("ana", max_tokens_per_day=100)
    async with create_session(secret) as session:
        body = {"prompt": "abc", "max_tokens": 500, "stream": True}
        response = await session.post(f"{first.url}/v1/completions", json=body)
        first.store.is_down = True  # its reservation stays in the store
        response.close()
        await wait_until(lambda: first.backend.streams[0].is_closed)
        second.backend.token_limit = 1000
        async with asyncio.timeout(LEASE_TTL_S / 2):
            url = f"{second.url}/v1/streams/{response.headers['X-Request-Id']}"
            assert "[DONE]" in await (await session.get(url)).text()
    assert len(second.backend.streams[-1].token_ids) == 97
