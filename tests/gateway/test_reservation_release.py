"""Reserved daily tokens refuse, shorten and delay no request without a cause."""

import asyncio
import json
import shutil

import pytest
from aiohttp import web
from layerpool.gateway.keys.concurrency import ConcurrencyCounter
from layerpool.gateway.keys.reservations import RESERVATION_PREFIX

from layerpool.environment import get_time_s
from layerpool.gateway.keys import (
    fair_writer,
    orphaned_usage,
    shared_document,
    token_budget,
    usage_file,
)
from layerpool.gateway.keys.api_keys import ApiKeys
from layerpool.gateway.keys.usage import SAVE_TIMEOUT_S, UsageCounters
from layerpool.gateway.requests import registry
from layerpool.gateway.requests.generation import Generation
from layerpool.gateway.requests.registry import SUPERVISION_INTERVAL_S
from layerpool.protocol.messages import TokenRun
from layerpool.security.key_digests import get_key_id
from layerpool.store.interface import StoreUnavailableError
from tests.gateway.conftest import create_session
from tests.gateway.events import join_text, read_event, read_events, read_json
from tests.gateway.fakes import FakeModel, get_expected_text, wait_until
from tests.gateway.test_usage import read_final_usage, start_stream

DAILY_LIMIT = 200
SLOW_LINK_DELAY_S = 0.5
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


@pytest.mark.parametrize("second_name", ["first", "second"])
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


@pytest.mark.parametrize("daily_limit", [10**9, None])
async def test_slow_gateway_admits_a_busy_key(start_gateway, store, daily_limit):
    """Before each of its commits for that key, the other gateway has time for a whole request."""
    slow, fast = await start_gateway(), await start_gateway()
    secret = await ApiKeys(store).create_key("busy", max_tokens_per_day=daily_limit)
    key_id, body, tasks = get_key_id(secret), BODY | {"max_tokens": 1}, []
    async with create_session(secret) as session:

        async def commit_after_other_request(puts=(), *arguments, **options):
            if any(name.endswith(key_id) for name in puts):
                request = session.post(f"{fast.url}/v1/completions", json=body)
                tasks.append(asyncio.create_task(read_json(request)))
                await asyncio.wait(tasks[-1:], timeout=SLOW_LINK_DELAY_S)
            return await store.commit(puts, *arguments, **options)

        slow.store.commit = commit_after_other_request
        await read_json(session.post(f"{slow.url}/v1/completions", json=body))
        await asyncio.wait_for(slow.api_keys.usage.save_usage(), 15)
        await asyncio.gather(*tasks)
    await fast.stop()
    assert (await UsageCounters(store).read_usage())[key_id]["request_count"] == len(tasks) + 1
    assert await store.get(fair_writer.CLAIM_KEY) is None


async def test_claim_of_a_dead_gateway_delays_only_its_key_and_expires(
    gateway, store, session, limited_session, monkeypatch
):
    now_s = 0
    monkeypatch.setattr(fair_writer, "get_time_s", lambda: now_s)
    key_id = get_key_id(limited_session.headers["Authorization"].removeprefix("Bearer "))
    await store.commit({fair_writer.CLAIM_KEY: json.dumps([key_id]).encode()})
    url = f"{gateway.url}/v1/completions"
    delayed = asyncio.create_task(read_json(limited_session.post(url, json=BODY)))
    await read_json(session.post(url, json=BODY))
    assert len(await UsageCounters(store).read_usage()) == 1 and not delayed.done()
    while not delayed.done():
        now_s += fair_writer.CLAIM_TIMEOUT_S
        await asyncio.sleep(0.05)
    assert delayed.result()["usage"]["total_tokens"] == DAILY_LIMIT
    assert await store.get(fair_writer.CLAIM_KEY) is None


@pytest.mark.parametrize("case", ["taken", "still free", "resume", "second reader"])
async def test_gateway_that_seemed_to_be_dead_keeps_the_limit(
    start_gateway, limited_session, monkeypatch, case
):
    async def raise_timeout(host, port):
        raise TimeoutError

    first, second = await start_gateway(), await start_gateway()
    first.backend.token_limit = 0
    body = BODY | {"max_tokens": 147, "stream": True}
    response = await limited_session.post(f"{first.url}/v1/completions", json=body)
    stream_url = f"{first.url}/v1/streams/{response.headers['X-Request-Id']}"
    if case == "resume":
        response.close()
        await wait_until(lambda: first.backend.streams[0].is_closed)
        response = await limited_session.get(stream_url)
        await wait_until(lambda: len(first.backend.streams) == 2)
    elif case == "second reader":  # the gateway has not noticed that the first connection broke
        original_response, response = response, await limited_session.get(stream_url)
    await first.api_keys.usage.save_usage()
    await first.store.expire_leases()
    monkeypatch.setattr(asyncio, "open_connection", raise_timeout)
    second.backend.script = "short" if case == "still free" else None
    url = f"{second.url}/v1/completions"
    answer = await read_json(limited_session.post(url, json=BODY))
    assert second.backend.streams[0].request.max_tokens == DAILY_LIMIT - 6
    first.store.is_down = False
    if case == "taken":
        assert "reservation_lost" in await asyncio.wait_for(response.text(), 15)
        assert not first.backend.streams[0].token_ids
        response = await limited_session.get(stream_url)
    else:
        await wait_until(lambda: first.api_keys.usage.gateways.lease_expiry_count)
        await asyncio.sleep(3 * SUPERVISION_INTERVAL_S)
    if case == "still free":
        second.backend.script = None
        other = await read_json(limited_session.post(url, json=BODY))
        assert other["usage"]["total_tokens"] + answer["usage"]["total_tokens"] == DAILY_LIMIT - 150
    first.backend.token_limit = DAILY_LIMIT
    text = await response.text()
    assert text.count("token_index") == 147 and "[DONE]" in text
    if case == "second reader":
        original_response.close()


@pytest.mark.parametrize("case", ["taken", "still free", "resume"])
async def test_gateway_that_reaches_the_leader_before_the_store_keeps_the_limit(
    start_gateway, limited_session, monkeypatch, case
):
    async def raise_timeout(host, port):
        raise TimeoutError

    first, second = await start_gateway(), await start_gateway()
    first.backend.token_limit = 0
    body = BODY | {"max_tokens": 147, "stream": True}
    response = await limited_session.post(f"{first.url}/v1/completions", json=body)
    await first.api_keys.usage.save_usage()
    await first.store.expire_leases()
    monkeypatch.setattr(asyncio, "open_connection", raise_timeout)
    second.backend.script = "short" if case == "still free" else None
    await read_json(limited_session.post(f"{second.url}/v1/completions", json=BODY))
    lease_ttl_s = shared_document.LEASE_TTL_S
    monkeypatch.setattr(shared_document, "get_time_s", lambda: get_time_s() + lease_ttl_s)
    first.backend.is_leader_unreachable = lambda: True
    await wait_until(lambda: first.backend.streams[0].is_closed)
    first.backend.is_leader_unreachable, first.backend.token_limit = lambda: False, DAILY_LIMIT
    await asyncio.sleep(2 * SUPERVISION_INTERVAL_S)
    assert [stream.token_ids for stream in first.backend.streams] == [[]]
    if case == "resume":
        stream_url = f"{first.url}/v1/streams/{response.headers['X-Request-Id']}"
        await read_events(await limited_session.get(stream_url))
    else:
        first.store.is_down = False
    text = await asyncio.wait_for(response.text(), 15)
    assert ("reservation_lost" in text) == (case == "taken")
    assert text.count("token_index") == (0 if case == "taken" else 147)


async def test_requests_of_an_earlier_model_reserve_nothing(start_gateway, limited_session):
    first = await start_gateway()
    first.backend.token_limit = 0
    for _ in range(4):
        url = f"{first.url}/v1/completions"
        async with limited_session.post(url, json=BODY | {"stream": True}) as response:
            assert response.status == 200
        await wait_until(lambda: first.backend.streams[-1].is_closed)
    await first.stop()
    second = await start_gateway(model=FakeModel("digest-2"))
    answer = await read_json(limited_session.post(f"{second.url}/v1/completions", json=BODY))
    assert answer["usage"]["total_tokens"] == DAILY_LIMIT - 4 * 3


@pytest.mark.parametrize("old_limit", [None, 4])
async def test_requests_above_a_lowered_concurrency_limit_wait(
    start_gateway, session, admin_session, api_key, old_limit
):
    gateways = [await start_gateway(), await start_gateway()]
    key_url = f"{gateways[0].url}/admin/keys/{get_key_id(api_key)}"
    await read_json(admin_session.patch(key_url, json={"max_concurrent_requests": old_limit}))
    body, responses = BODY | {"stream": True, "max_tokens": 5, "seed": 1}, []
    for gateway in gateways * 2:
        gateway.backend.token_limit = 2
        responses.append(await session.post(f"{gateway.url}/v1/completions", json=body))
    await read_json(admin_session.patch(key_url, json={"max_concurrent_requests": 1}))
    await wait_until(lambda: sum(not x.is_closed for g in gateways for x in g.backend.streams) == 1)
    for gateway in gateways:
        gateway.backend.token_limit = 5
    for response in responses:
        assert join_text(await read_events(response)) == get_expected_text(1, 5)


@pytest.mark.parametrize("limit", [1, 3])
async def test_lowered_concurrency_limit_applies_to_responses_on_two_gateways(
    start_gateway, session, admin_session, api_key, limit
):
    def list_running_ids():
        streams = first.backend.streams + second.backend.streams
        return {stream.request.request_id for stream in streams if not stream.is_closed}

    first, second = await start_gateway(), await start_gateway()
    key_url = f"{first.url}/admin/keys/{get_key_id(api_key)}"
    await read_json(admin_session.patch(key_url, json={"max_concurrent_requests": 4}))
    await wait_until(lambda: second.api_keys.concurrency.is_limited(get_key_id(api_key)))
    first.backend.token_limit = second.backend.token_limit = 0
    body = {"input": "abc", "background": True, "max_output_tokens": 20}
    for _ in range(4):
        response = await read_json(session.post(f"{first.url}/v1/responses", json=body))
        await read_json(session.get(f"{second.url}/v1/responses/{response['id']}"))
    await wait_until(lambda: len(second.backend.streams) == 4)
    request_ids = list_running_ids()
    await read_json(admin_session.patch(key_url, json={"max_concurrent_requests": limit}))
    await wait_until(lambda: len(list_running_ids()) == limit)
    first.backend.token_limit = second.backend.token_limit = 20
    for request_id in request_ids:
        events = await read_events(
            session.get(f"{second.url}/v1/responses/{request_id}?stream=true")
        )
        assert events[-1]["response"]["usage"]["output_tokens"] == 20


async def test_waiting_resume_joins_a_request_that_gets_its_slot_on_another_gateway(store):
    first, second = (ConcurrencyCounter(store, lambda key_id: 1) for _ in range(2))
    assert await first.try_add_new_requests("key", ["running"])
    resumes = []
    for request_id in "earlier", "shared":
        resumes.append(asyncio.create_task(second.add_resumed_request("key", request_id)))
        await asyncio.sleep(0.1)
    first.remove_requests("key", ["running"])
    first.add_requests("key", ["shared"])
    await first.publish_requests()
    await asyncio.wait(resumes, timeout=10, return_when=asyncio.FIRST_COMPLETED)
    assert [resume.done() for resume in resumes] == [False, True]
    for counter in first, second:
        counter.remove_requests("key", ["shared"])
        await counter.publish_requests()
    await resumes[0]


async def test_unsaved_end_of_a_request_causes_no_429(gateway, limited_session):
    async def refuse_commit(*arguments, **options):
        raise StoreUnavailableError("the disk is full")

    url, backend = f"{gateway.url}/v1/completions", gateway.backend
    backend.token_limit, backend.script = 0, "short"
    async with limited_session.post(url, json=BODY | {"stream": True}) as response:
        gateway.store.commit, backend.token_limit = refuse_commit, DAILY_LIMIT
        await read_events(response)
    answer = await read_json(limited_session.post(url, json=BODY), 503)
    assert answer["error"]["code"] == "store_unavailable"
    del gateway.store.commit
    await read_json(limited_session.post(url, json=BODY))


async def test_stop_frees_the_concurrency_slots(start_gateway, store):
    first, second = await start_gateway(), await start_gateway()
    first.backend.token_limit = 0
    secret = await ApiKeys(store).create_key("ana", max_concurrent_requests=1)
    async with create_session(secret) as session:
        async with session.post(f"{first.url}/v1/completions", json=BODY | {"stream": True}):
            await first.stop()
        await read_json(session.post(f"{second.url}/v1/completions", json=BODY))


async def start_background_response(session, gateway, token_count):
    """Return the path of a response that reserves all tokens, and pauses after `token_count`."""
    gateway.backend.token_limit = token_count
    body = {"input": "abc", "background": True, "ignore_eos": True}
    response = await read_json(session.post(f"{gateway.url}/v1/responses", json=body))
    await wait_until(lambda: len(gateway.backend.streams[0].token_ids) == token_count)
    return f"/v1/responses/{response['id']}"


@pytest.mark.parametrize("token_count", [0, 5])
async def test_cancellation_through_another_gateway_keeps_the_limit(
    start_gateway, limited_session, store, monkeypatch, token_count
):
    """The first gateway continues to generate, because it has not noticed the cancellation."""
    monkeypatch.setattr(registry, "CANCELLATION_INTERVAL_S", 3600)
    first, second = await start_gateway(), await start_gateway()
    path = await start_background_response(limited_session, first, token_count)
    await read_json(limited_session.get(first.url + path))
    cancelled = await read_json(limited_session.post(f"{second.url}{path}/cancel"))
    assert cancelled["usage"]["output_tokens"] == token_count
    first.backend.token_limit = 50
    await wait_until(lambda: len(first.backend.streams[0].token_ids) == 50)
    await read_json(limited_session.post(f"{second.url}/v1/completions", json=BODY))
    await first.stop()
    [counts] = (await UsageCounters(store).read_usage()).values()
    assert counts["prompt_token_count"] + counts["completion_token_count"] == DAILY_LIMIT


async def test_poll_continues_a_response_that_has_lost_its_reservation(
    start_gateway, limited_session, monkeypatch
):
    async def raise_timeout(host, port):
        raise TimeoutError

    first, second = await start_gateway(), await start_gateway()
    path = await start_background_response(limited_session, first, 0)
    await first.store.expire_leases()
    monkeypatch.setattr(asyncio, "open_connection", raise_timeout)
    await read_json(limited_session.post(f"{second.url}/v1/completions", json=BODY))
    first.store.is_down = False
    await wait_until(lambda: first.backend.streams[0].is_closed)
    await asyncio.sleep(3 * SUPERVISION_INTERVAL_S)  # a failure would be saved by then
    for gateway in second, first:
        gateway.backend.token_limit = 0
        assert (await read_json(limited_session.get(gateway.url + path)))["status"] == "in_progress"


@pytest.mark.parametrize("is_takeover_slow", [False, True])
async def test_release_waits_for_the_tokens_that_an_exited_gateway_has_sent(
    start_gateway, limited_session, monkeypatch, is_takeover_slow
):
    monkeypatch.setattr(orphaned_usage, "POLL_INTERVAL_S", 1.0)  # leaves a second for the save
    first, second = await start_gateway(), await start_gateway()
    first.backend.token_limit = 0
    body = BODY | {"stream": True}
    async with limited_session.post(f"{first.url}/v1/completions", json=body) as response:
        await first.store.expire_leases()
    await first.stop()
    second.backend.is_ready = lambda: False

    def finish_takeover():
        request_id = response.headers["X-Request-Id"]
        second.backend.orphaned_outputs = [TokenRun(request_id, 0, [97] * 40)]
        del second.backend.is_ready

    url = f"{second.url}/v1/completions"
    if is_takeover_slow:
        refusal = await read_json(limited_session.post(url, json=BODY), 503)
        assert refusal["error"]["code"] == "pool_unavailable"
    asyncio.get_running_loop().call_later(1, finish_takeover)
    answer = await read_json(limited_session.post(url, json=BODY))
    assert answer["usage"]["total_tokens"] == DAILY_LIMIT - 3 - 40


@pytest.mark.parametrize("case", ["restart", "resume", "release"])
async def test_periodic_cleanup_releases_no_uncounted_tokens(
    start_gateway, limited_session, tmp_path, case
):
    """A short request needs none of the reserved tokens, so it does not wait for their count."""
    first = await start_gateway(data_directory=tmp_path)
    first.backend.token_limit = 0
    body = BODY | {"stream": True, "max_tokens": 150}
    async with limited_session.post(f"{first.url}/v1/completions", json=body) as response:
        request_id = response.headers["X-Request-Id"]
        await first.store.expire_leases()
    await first.stop()
    second = await start_gateway(data_directory=tmp_path if case == "restart" else None)
    second.backend.token_limit, url = 0, f"{second.url}/v1/completions"
    if case == "resume":
        async with limited_session.get(f"{second.url}/v1/streams/{request_id}"):
            await wait_until(lambda: second.backend.streams)
        await wait_until(lambda: second.backend.streams[0].is_closed)
    elif case == "release":
        await limited_session.post(f"{second.url}/v1/streams/{request_id}/release")
    second.backend.token_limit = DAILY_LIMIT
    await read_json(limited_session.post(url, json=BODY | {"max_tokens": 1}))

    def finish_takeover():
        second.backend.orphaned_outputs = [TokenRun(request_id, 0, [97] * 40)]
        del second.backend.is_ready

    second.backend.is_ready = lambda: False
    asyncio.get_running_loop().call_later(1, finish_takeover)
    answer = await read_json(limited_session.post(url, json=BODY))
    assert answer["usage"]["total_tokens"] == DAILY_LIMIT - 3 - 40 - 4


async def test_orphaned_output_is_confirmed_only_after_its_save(gateway, store, session, api_key):
    response, request_id = await start_stream(session, gateway, 0)
    gateway.store.commits_allowed.clear()
    gateway.backend.orphaned_outputs = [TokenRun(request_id, 0, [97] * 40)]
    await asyncio.sleep(SAVE_TIMEOUT_S + 3 * orphaned_usage.POLL_INTERVAL_S)
    assert not gateway.backend.has_counted_outputs(0)
    gateway.store.commits_allowed.set()
    await wait_until(lambda: gateway.backend.has_counted_outputs(0))
    assert (await read_final_usage(store, api_key))["completion_token_count"] == 40
    response.close()


async def test_released_stream_counts_while_another_gateway_still_serves_it(
    start_gateway, limited_session, monkeypatch
):
    monkeypatch.setattr(UsageCounters, "save_forever", lambda self: asyncio.sleep(3600))
    first, second = await start_gateway(), await start_gateway()
    first.backend.token_limit = second.backend.token_limit = 0
    completions_url = f"{first.url}/v1/completions"
    for index in range(3):
        async with limited_session.post(completions_url, json=BODY | {"stream": True}) as response:
            assert first.backend.streams[-1].request.max_tokens == DAILY_LIMIT - 3 * (index + 1)
            await first.api_keys.usage.save_usage()
            url = f"{second.url}/v1/streams/{response.headers['X-Request-Id']}"
            async with limited_session.get(url):
                await wait_until(lambda index=index: len(second.backend.streams) > index)
                await second.api_keys.usage.save_usage()
            await wait_until(lambda: second.backend.streams[-1].is_closed)
            await second.api_keys.usage.save_usage()
            assert (await limited_session.post(f"{url}/release")).status == 204
            refusal = await read_json(limited_session.post(completions_url, json=BODY), 429)
            assert refusal["error"]["code"] == "daily_tokens_reserved"
        await wait_until(lambda: first.backend.streams[-1].is_closed)
        await first.api_keys.usage.save_usage()


async def test_deletion_keeps_the_reservation_until_every_gateway_has_stopped(
    start_gateway, limited_session, monkeypatch
):
    """The first gateway continues to generate, because it has not noticed the deletion."""
    monkeypatch.setattr(registry, "CANCELLATION_INTERVAL_S", 3600)
    monkeypatch.setattr(registry, "CHECKPOINT_TOKEN_COUNT", DAILY_LIMIT)
    first, second = await start_gateway(), await start_gateway()
    second.backend.token_limit = 0
    path = await start_background_response(limited_session, first, 0)
    await read_json(limited_session.get(second.url + path))
    await second.api_keys.usage.save_usage()
    await read_json(limited_session.delete(second.url + path))
    first.backend.token_limit, second.backend.token_limit = 50, DAILY_LIMIT
    await wait_until(lambda: len(first.backend.streams[0].token_ids) == 50)
    await read_json(limited_session.post(f"{second.url}/v1/completions", json=BODY), 429)
    await read_json(limited_session.get(first.url + path), 404)
    await first.api_keys.usage.save_usage()
    answer = await read_json(limited_session.post(f"{second.url}/v1/completions", json=BODY))
    assert answer["usage"]["total_tokens"] == DAILY_LIMIT - len("user: abc\n") - 50


async def test_exited_gateway_releases_no_request_that_another_one_runs(
    start_gateway, limited_session, monkeypatch
):
    monkeypatch.setattr(UsageCounters, "save_forever", lambda self: asyncio.sleep(3600))
    first, second = await start_gateway(), await start_gateway()
    second.backend.token_limit = 0
    path = await start_background_response(limited_session, first, 0)
    await read_json(limited_session.get(second.url + path))
    await second.api_keys.usage.save_usage()
    await second.store.expire_leases()
    await second.stop()
    first.backend.token_limit = 0
    body = BODY | {"stream": True}
    async with limited_session.post(f"{first.url}/v1/completions", json=body) as response:
        assert response.status == 429


@pytest.mark.parametrize("is_start_saved", [False, True])
async def test_frozen_gateway_keeps_no_reservation_of_a_resumed_stream(
    start_gateway, limited_session, monkeypatch, is_start_saved
):
    """The first gateway has no lease, but its port accepts connections."""
    monkeypatch.setattr(UsageCounters, "save_forever", lambda self: asyncio.sleep(3600))
    first, second = await start_gateway(), await start_gateway()
    first.backend.token_limit = second.backend.token_limit = 0
    body = BODY | {"stream": True}
    async with limited_session.post(f"{first.url}/v1/completions", json=body) as response:
        await first.api_keys.usage.save_usage()
        with monkeypatch.context() as patch:
            if not is_start_saved:
                patch.setattr(second.api_keys.usage, "_queue_saves", lambda *arguments: [])
            url = f"{second.url}/v1/streams/{response.headers['X-Request-Id']}"
            async with limited_session.get(url):
                await wait_until(lambda: second.backend.streams)
                await second.api_keys.usage.save_usage()
            await wait_until(lambda: second.backend.streams[0].is_closed)
        second.backend.token_limit = DAILY_LIMIT
        await read_json(limited_session.post(f"{second.url}/v1/completions", json=BODY), 429)
        first.store.is_down = True
        await first.store.expire_leases()
        answer = await read_json(limited_session.post(f"{second.url}/v1/completions", json=BODY))
        assert answer["usage"]["total_tokens"] == DAILY_LIMIT - 3


@pytest.mark.parametrize(
    "has_coordinator_returned",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="only its disk has the count"
            ),
        ),
    ],
)
async def test_limit_holds_after_a_power_loss_of_the_whole_pool(
    start_gateway, limited_session, tmp_path, monkeypatch, has_coordinator_returned
):
    """The power fails before the next periodic writes, and no worker's log survives."""
    monkeypatch.setattr(UsageCounters, "save_forever", lambda self: asyncio.sleep(3600))
    monkeypatch.setattr(usage_file, "WRITE_INTERVAL_S", 3600)
    (directory := tmp_path / "live").mkdir()
    first = await start_gateway(data_directory=directory)
    first.backend.token_limit, body = 0, BODY | {"stream": True}
    async with limited_session.post(f"{first.url}/v1/completions", json=body) as response:
        await first.api_keys.usage.save_usage()
        first.backend.token_limit = 1
        await read_event(response)
        await first.store.expire_leases()
        image_directory = shutil.copytree(directory, tmp_path / "image")
        await first.stop()
    second = await start_gateway(
        data_directory=image_directory if has_coordinator_returned else None
    )
    answer = await (await limited_session.post(f"{second.url}/v1/completions", json=BODY)).json()
    assert answer["usage"]["total_tokens"] == DAILY_LIMIT - 3 - 1


async def test_release_keeps_the_reservation_of_a_resume_with_full_socket_buffers(
    gateway, limited_session, monkeypatch
):
    backend, url = gateway.backend, f"{gateway.url}/v1"
    backend.token_limit = 5
    async with limited_session.post(f"{url}/completions", json=BODY | {"stream": True}) as stream:
        await read_event(stream)
        stream_url = f"{url}/streams/{stream.headers['X-Request-Id']}"
    await wait_until(lambda: backend.streams[0].is_closed)
    is_writable, write = asyncio.Event(), web.StreamResponse.write

    async def write_when_writable(response, data):
        await is_writable.wait()
        await write(response, data)

    monkeypatch.setattr(web.StreamResponse, "write", write_when_writable)
    async with limited_session.get(stream_url) as resume:
        assert (await limited_session.post(f"{stream_url}/release")).status == 204
        async with limited_session.post(f"{url}/completions", json=BODY | {"stream": True}) as new:
            is_writable.set()
            assert new.status == 429
            assert (await new.json())["error"]["code"] == "daily_tokens_reserved"
        assert (await read_event(resume))["choices"][0]["token_index"] == 0


async def test_status_of_a_resume_precedes_the_search_for_stop_strings(
    gateway, limited_session, monkeypatch
):
    url = f"{gateway.url}/v1"
    gateway.backend.token_limit = 5
    async with limited_session.post(f"{url}/completions", json=BODY | {"stream": True}) as stream:
        await read_event(stream)
        stream_url = f"{url}/streams/{stream.headers['X-Request-Id']}"
    is_search_complete = asyncio.Event()
    monkeypatch.setattr(Generation, "find_stop_string", lambda self: is_search_complete.wait())
    async with asyncio.timeout(10), limited_session.get(stream_url) as resume:
        assert await resume.content.readline() == b": keep-alive\n"
        is_search_complete.set()
        assert (await read_event(resume))["choices"][0]["token_index"] == 0
