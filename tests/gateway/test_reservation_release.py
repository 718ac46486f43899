"""Reserved daily tokens refuse, shorten and delay no request without a cause."""

import asyncio

import pytest

from layerpool.gateway.keys import token_budget
from layerpool.gateway.keys.api_keys import ApiKeys
from layerpool.gateway.keys.reservations import RESERVATION_PREFIX
from layerpool.security.key_digests import get_key_id
from tests.gateway.conftest import create_session
from tests.gateway.events import read_json
from tests.gateway.fakes import wait_until

DAILY_LIMIT = 200
BODY = {"prompt": "abc", "max_tokens": DAILY_LIMIT}


@pytest.fixture
async def limited_session(store):
    secret = await ApiKeys(store).create_key("ana", max_tokens_per_day=DAILY_LIMIT)
    async with create_session(secret) as session:
        yield session


@pytest.mark.parametrize(
    ("route", "body"), [("completions", BODY | {"n": 2}), ("responses", {"input": "a"})]
)
async def test_request_whose_id_was_never_sent_reserves_nothing(
    gateway, limited_session, route, body
):
    backend = gateway.backend
    backend.token_limit = 0
    for _ in range(5):
        backend.streams.clear()
        task = asyncio.ensure_future(limited_session.post(f"{gateway.url}/v1/{route}", json=body))
        await wait_until(lambda: backend.streams)
        task.cancel()
        await wait_until(lambda: all(stream.is_closed for stream in backend.streams))
    used_count = 5 * len(backend.streams[0].request.prompt_token_ids)
    backend.token_limit = DAILY_LIMIT
    answer = await read_json(limited_session.post(f"{gateway.url}/v1/completions", json=BODY))
    assert answer["usage"]["total_tokens"] == DAILY_LIMIT - used_count


@pytest.mark.parametrize(
    "second_name",
    [
        "first",
        pytest.param(
            "second",
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="a machine without power cannot be told from a suspended one",
            ),
        ),
    ],
)
async def test_power_loss_releases_reservations(
    start_gateway, limited_session, monkeypatch, second_name
):
    async def raise_timeout(host, port):
        raise TimeoutError

    first = await start_gateway(node_name="first")
    first.backend.token_limit = 0
    async with limited_session.post(f"{first.url}/v1/completions", json=BODY | {"stream": True}):
        await first.store.expire_leases()
        await first.stop()
    monkeypatch.setattr(asyncio, "open_connection", raise_timeout)
    second = await start_gateway(node_name=second_name, advertised_host="127.0.0.2")
    await read_json(limited_session.post(f"{second.url}/v1/completions", json=BODY))


async def test_admission_that_loses_every_commit_gets_a_503(
    gateway, store, limited_session, monkeypatch
):
    async def commit_after_conflict(puts=(), *arguments, **options):
        for name in puts:
            if name.startswith(RESERVATION_PREFIX):
                await store.commit({name: b"{}"})
        return await store.commit(puts, *arguments, **options)

    monkeypatch.setattr(token_budget, "CONFLICT_TIMEOUT_S", 0.2, raising=False)
    gateway.store.commit = commit_after_conflict
    url = f"{gateway.url}/v1/completions"
    async with asyncio.timeout(15):
        answer = await read_json(limited_session.post(url, json=BODY), 503)
    assert answer["error"]["code"] == "store_unavailable"
    del gateway.store.commit
    answer = await read_json(limited_session.post(url, json=BODY))
    assert answer["usage"]["total_tokens"] == DAILY_LIMIT


@pytest.mark.parametrize("limit", [{"max_tokens_per_day": 100}, {"max_concurrent_requests": 1}])
async def test_new_limit_counts_a_request_on_another_gateway(
    start_gateway, session, admin_session, api_key, limit
):
    first, second = await start_gateway(), await start_gateway()
    await wait_until(lambda: second.api_keys.usage.gateways.other_day_indexes)
    first.backend.token_limit = 0
    async with session.post(f"{first.url}/v1/completions", json=BODY | {"stream": True}):
        key_url = f"{second.url}/admin/keys/{get_key_id(api_key)}"
        await read_json(admin_session.patch(key_url, json=limit))
        await read_json(session.post(f"{second.url}/v1/completions", json=BODY), 429)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a faster gateway never yields")
async def test_slow_gateway_admits_a_busy_key(start_gateway, store, monkeypatch):
    slow, fast = await start_gateway(), await start_gateway()
    monkeypatch.setattr(token_budget, "CONFLICT_TIMEOUT_S", 1)
    secret = await ApiKeys(store).create_key("busy", max_tokens_per_day=10**9)
    async with create_session(secret) as session:

        async def commit_after_other_request(puts=(), *arguments, **options):
            if any(name.startswith(RESERVATION_PREFIX) for name in puts):
                (await session.post(f"{fast.url}/v1/completions", json=BODY)).close()
            return await store.commit(puts, *arguments, **options)

        slow.store.commit = commit_after_other_request
        await read_json(session.post(f"{slow.url}/v1/completions", json=BODY))
