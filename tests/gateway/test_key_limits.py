"""The settings, limits and daily usage of API keys."""

import asyncio
import hashlib
import json

import pytest
from layerpool.gateway.keys.gateway_directory import GatewayDirectory

from layerpool.gateway.keys import concurrency, usage
from layerpool.gateway.keys.api_keys import ApiKeys
from layerpool.security.key_digests import get_key_id
from layerpool.store.interface import StoreUnavailableError
from tests.gateway.conftest import create_session
from tests.gateway.events import join_text, read_event, read_events, read_json
from tests.gateway.fakes import get_expected_text, wait_until

STREAM = {"prompt": "abc", "max_tokens": 5, "stream": True}


async def test_key_and_usage_of_release_0_1_open(store):
    secret = "sk-lp-" + "ab" * 24
    digest = hashlib.sha256(secret.encode()).hexdigest()
    key_id = f"key-{digest[:12]}"
    fields = {"id": key_id, "name": "ana", "is_admin": False, "is_revoked": False}
    fields["created_unix_s"] = 1_790_000_000
    counters = {"request_count": 2, "prompt_token_count": 30, "completion_token_count": 7}
    documents = {
        f"keys/{key_id}": {"format_version": 1, "digest": digest, **fields},
        f"usage/{key_id}": {"format_version": 1, "counters": counters},
    }
    await store.commit({name: json.dumps(value).encode() for name, value in documents.items()})
    api_keys = ApiKeys(store)
    key = await api_keys.authenticate_key(secret)
    assert (key.priority, key.cache_scope, key.max_tokens_per_day) == ("interactive", key_id, None)
    api_keys.usage.add_usage(key_id, "cmpl-00", "prompt_token_count", 5, 5)
    await api_keys.usage.save_usage()
    [row] = await ApiKeys(store).list_keys()
    expected = fields | counters | {"prompt_token_count": 35, "today_token_count": 5}
    assert {name: row[name] for name in expected} == expected


async def test_update_changes_only_the_given_settings(gateway, admin_session, store):
    url = f"{gateway.url}/admin/keys"
    body = {"name": "ana", "priority": "batch", "max_tokens_per_day": 9}
    created = await read_json(admin_session.post(url, json=body))
    url += f"/{created['id']}"
    changes = {"cache_group": "sales", "max_tokens_per_day": None}
    await read_json(admin_session.patch(url, json=changes))
    for changes in ({"priority": "high"}, {"max_concurrent_requests": 0}, {"is_admin": True}):
        error = (await read_json(admin_session.patch(url, json=changes), 400))["error"]
        assert error["param"] in changes
    await read_json(admin_session.patch(f"{url}0", json={}), 404)
    key = await ApiKeys(store).authenticate_key(created["key"])
    assert (key.name, key.priority, key.is_admin) == ("ana", "batch", False)
    assert (key.cache_scope, key.max_tokens_per_day) == ("group:sales", None)


async def test_concurrency_limit_holds_over_gateways(start_gateway, store):
    secret = await ApiKeys(store).create_key("ana", max_concurrent_requests=3)
    gateways = [await start_gateway() for _ in range(2)]
    for gateway in gateways:
        gateway.backend.token_limit = 0

    async with create_session(secret) as session:

        async def post_stream(index):
            return await session.post(f"{gateways[index % 2].url}/v1/completions", json=STREAM)

        responses = await asyncio.gather(*map(post_stream, range(12)))
        assert sum(response.status == 200 for response in responses) <= 3
        responses += [await post_stream(index) for index in range(4)]
        admitted = [response for response in responses if response.status == 200]
        assert len(admitted) == 3
        assert (await responses[-1].json())["error"]["code"] == "concurrency_limit_exceeded"

        for gateway in gateways:
            gateway.backend.token_limit = 5
        await asyncio.gather(*(response.read() for response in admitted))
        async with asyncio.timeout(30):
            while (response := await post_stream(0)).status == 429:
                await asyncio.sleep(0.05)
        assert (await read_event(response))["choices"][0]["token_index"] == 0


async def test_each_choice_counts_towards_the_concurrency_limit(start_gateway, store):
    secret = await ApiKeys(store).create_key("ana", max_concurrent_requests=3)
    gateways = [await start_gateway() for _ in range(2)]
    urls = [f"{gateway.url}/v1/completions" for gateway in gateways]
    for gateway in gateways:
        gateway.backend.token_limit = 0
    async with create_session(secret) as session:
        for fields in ({"n": 4}, {"prompt": ["a", "b"], "n": 2}):
            async with session.post(urls[0], json=STREAM | fields) as response:
                assert response.status == 400
                assert "limited to 3" in (await response.json())["error"]["message"]
        responses = [
            await session.post(urls[index], json=STREAM | {"n": choice_count})
            for index, choice_count in [(0, 2), (0, 2), (1, 2), (1, 1)]
        ]
        assert [response.status for response in responses] == [200, 429, 429, 200]


def count_open_streams(gateways):
    return sum(not stream.is_closed for g in gateways for stream in g.backend.streams)


async def create_and_disconnect(session, gateway, path, body):
    async with session.post(f"{gateway.url}{path}", json=body) as response:
        assert response.status == 200
        request_id = response.headers["X-Request-Id"]
    await wait_until(lambda: gateway.backend.streams[-1].is_closed)
    return request_id


async def wait_for_stored_text(store, text):
    async with asyncio.timeout(15):
        while not any(
            text.encode() in entry.value
            for entry in (await store.get_prefix(concurrency.CONCURRENCY_PREFIX)).values()
        ):
            await asyncio.sleep(0.02)


@pytest.mark.parametrize("resume_index", [0, 1])
@pytest.mark.parametrize("kind", ["stream", "response", "response stream", "previous response"])
async def test_resume_waits_for_the_concurrency_limit(start_gateway, store, kind, resume_index):
    secret = await ApiKeys(store).create_key("ana", max_concurrent_requests=1)
    gateways = [await start_gateway() for _ in range(2)]
    first, url = gateways[0], f"{gateways[resume_index].url}/v1"
    for gateway in gateways:
        gateway.backend.token_limit = 0
    path, body = "/v1/responses", {"input": "a", "max_output_tokens": 5, "stream": True}
    if kind == "stream":
        path, body = "/v1/completions", STREAM
    async with create_session(secret) as session:
        request_id = await create_and_disconnect(session, first, path, body)
        running = await session.post(f"{first.url}/v1/completions", json=STREAM)
        assert running.status == 200

        async def read_resumed_request():
            if kind == "previous response":
                fields = body | {"previous_response_id": request_id}
                exchange = session.post(f"{url}/responses", json=fields)
            elif kind == "stream":
                exchange = session.get(f"{url}/streams/{request_id}")
            else:
                query = {"stream": str(kind == "response stream")}
                exchange = session.get(f"{url}/responses/{request_id}", params=query)
            async with exchange as response:
                return response.status, await response.text()

        resume = asyncio.create_task(read_resumed_request())
        await wait_for_stored_text(store, f'"waiting_key_ids":["{get_key_id(secret)}"]')
        assert count_open_streams(gateways) == 1
        running.close()
        await wait_until(lambda: first.backend.streams[1].is_closed)
        for gateway in gateways:  # the resume has the slot, or precedes these
            await read_json(session.post(f"{gateway.url}/v1/completions", json=STREAM), 429)
        for gateway in gateways:
            gateway.backend.token_limit = 5
        status, text = await resume
    assert status == 200
    assert "[DONE]" in text or '"output_tokens":5' in text


async def test_resume_does_not_wait_for_its_own_count_on_a_failed_gateway(start_gateway, store):
    secret = await ApiKeys(store).create_key("ana", max_concurrent_requests=1)
    first, second = await start_gateway(), await start_gateway()
    first.backend.token_limit = 0
    async with (
        create_session(secret) as session,
        session.post(f"{first.url}/v1/completions", json=STREAM | {"seed": 1}) as response,
    ):
        url = f"{second.url}/v1/streams/{response.headers['X-Request-Id']}"
        assert join_text(await read_events(session.get(url))) == get_expected_text(1, 5)
        assert not first.backend.streams[0].is_closed


async def test_resume_of_a_limited_key_needs_no_store(gateway, store):
    secret = await ApiKeys(store).create_key("ana", max_concurrent_requests=1)
    gateway.backend.token_limit = 0
    async with create_session(secret) as session:
        body = STREAM | {"seed": 1}
        request_id = await create_and_disconnect(session, gateway, "/v1/completions", body)
        gateway.store.is_down, gateway.backend.token_limit = True, 5
        events = await read_events(session.get(f"{gateway.url}/v1/streams/{request_id}"))
    assert join_text(events) == get_expected_text(1, 5)


async def test_abandoned_resume_blocks_no_new_request(gateway, store):
    secret = await ApiKeys(store).create_key("ana", max_concurrent_requests=1)
    gateway.backend.token_limit = 0
    async with create_session(secret) as session:
        request_id = await create_and_disconnect(session, gateway, "/v1/completions", STREAM)
        async with session.post(f"{gateway.url}/v1/completions", json=STREAM):
            async with session.get(f"{gateway.url}/v1/streams/{request_id}"):
                await wait_for_stored_text(store, '"waiting_key_ids":["')
            await wait_for_stored_text(store, '"waiting_key_ids":[]')
        await wait_until(lambda: not count_open_streams([gateway]))
        await create_and_disconnect(session, gateway, "/v1/completions", STREAM)
    assert len(gateway.backend.streams) == 3


@pytest.mark.parametrize("resume_index", [0, 1])
@pytest.mark.parametrize(
    ("path", "body", "resume_path"),
    [
        ("/v1/completions", {"prompt": "a", "max_tokens": 50}, "/v1/streams/{}?starting_after=40"),
        (
            "/v1/responses",
            {"input": "a", "max_output_tokens": 50},
            "/v1/responses/{}?stream=true&starting_after=40",
        ),
    ],
)
async def test_false_cursor_gives_no_priority_and_no_free_tokens(
    start_gateway, session, store, api_key, path, body, resume_path, resume_index
):
    gateways = [await start_gateway() for _ in range(2)]
    gateways[0].backend.token_limit = 0
    request_id = await create_and_disconnect(session, gateways[0], path, body | {"stream": True})
    gateway = gateways[resume_index]
    gateway.backend.token_limit = 50
    await read_events(session.get(gateway.url + resume_path.format(request_id)))
    assert not gateway.backend.streams[-1].request.is_resumed
    await gateway.stop()  # saves the usage
    [row] = await ApiKeys(store).list_keys()
    assert row["completion_token_count"] == 50


async def test_refused_request_frees_its_reservation(gateway, store):
    secret = await ApiKeys(store).create_key("ana", max_concurrent_requests=1)
    url, body = f"{gateway.url}/v1/completions", STREAM | {"stream": False}
    async with create_session(secret) as session:
        await read_json(session.get(f"{gateway.url}/v1/models"))
        gateway.store.is_down = True
        await read_json(session.post(url, json=body), 503)
        gateway.store.is_down = False
        for _ in range(3):
            await read_json(session.post(url, json=body))
    await wait_until(lambda: all(stream.is_closed for stream in gateway.backend.streams))


async def test_daily_limit_and_usage_by_day(start_gateway, store, admin_session, monkeypatch):
    clock = [20_000 * usage.DAY_S]
    monkeypatch.setattr(usage, "get_unix_time_s", lambda: clock[0])
    secret = await ApiKeys(store).create_key("ana", max_tokens_per_day=16)
    first, second = await start_gateway(), await start_gateway()
    body = STREAM | {"stream": False}
    async with create_session(secret) as session:
        await read_json(session.post(f"{first.url}/v1/completions", json=body))
        await first.stop()
        url = f"{second.url}/v1/completions"
        await read_json(session.post(url, json=body))
        async with session.post(url, json=body) as response:
            assert (await response.json())["error"]["code"] == "daily_token_limit_exceeded"
            assert (response.status, response.headers["X-Should-Retry"]) == (429, "false")
        clock[0] += usage.DAY_S
        await read_json(session.post(url, json=body))
    rows = (await read_json(admin_session.get(f"{second.url}/admin/usage?days=2")))["usage"]
    assert [(row["day"], row["key_id"], row["completion_token_count"]) for row in rows] == [
        ("2024-10-05", get_key_id(secret), 5),
        ("2024-10-04", get_key_id(secret), 10),
    ]
    await read_json(admin_session.get(f"{second.url}/admin/usage?days=0"), 400)


async def save_days(counters, monkeypatch, day_indexes, key_count):
    for day_index in day_indexes:
        monkeypatch.setattr(usage, "get_day_index", lambda day_index=day_index: day_index)
        for key_index in range(key_count):
            request_id = f"cmpl-{day_index}-{key_index}"
            counters.add_usage(f"key-{key_index}", request_id, "request_count", 1, 1)
        await counters.save_usage()


async def test_old_days_are_deleted_and_totals_stay(store, monkeypatch):
    counters = usage.UsageCounters(store)
    day_count = usage.RETENTION_DAY_COUNT + usage.RETENTION_MARGIN_DAY_COUNT
    await save_days(counters, monkeypatch, [19_999, 20_000, 20_001], 100)
    await save_days(counters, monkeypatch, range(20_002, 20_002 + day_count), 1)
    await counters.delete_expired_days()
    assert not await counters.read_usage(19_999) and not await counters.read_usage(20_000)
    assert len(await counters.read_usage(20_001)) == 100
    assert (await counters.read_usage())["key-99"]["request_count"] == 3


@pytest.mark.parametrize("jump_day_count", [30, 95, 365, 5000])
async def test_clock_jump_deletes_no_usage(store, monkeypatch, jump_day_count):
    counters, day_indexes = usage.UsageCounters(store), range(20_000 - 91, 20_001)
    await save_days(counters, monkeypatch, [*day_indexes, 20_000 + jump_day_count], 1)
    assert await counters.read_usage(day_indexes[0])
    await counters.delete_expired_days()
    assert all([await counters.read_usage(day_index) for day_index in day_indexes])


async def test_majority_of_gateways_overrides_a_wrong_clock(start_gateway, store, monkeypatch):
    clock = [20_000.5 * usage.DAY_S]
    monkeypatch.setattr(usage, "get_unix_time_s", lambda: clock[0])
    others = [GatewayDirectory(store, lambda: 20_000) for _ in range(2)]
    secret = await ApiKeys(store).create_key("ana", max_tokens_per_day=8)
    gateway = await start_gateway()
    async with create_session(secret) as session:
        await read_events(session.post(f"{gateway.url}/v1/completions", json=STREAM))
        for other in others:
            await other.publish_gateway()
        await gateway.api_keys.usage.gateways.read_gateways()
        clock[0] += 365 * usage.DAY_S
        await read_json(session.post(f"{gateway.url}/v1/completions", json=STREAM), 429)


@pytest.mark.parametrize("key_count", [1, 10])
@pytest.mark.parametrize("limit_name", ["max_concurrent_requests", "max_tokens_per_day"])
async def test_refusals_share_one_store_timeout(gateway, store, limit_name, key_count):
    secrets = [await ApiKeys(store).create_key("a", **{limit_name: 999}) for _ in range(key_count)]
    timeouts = []

    async def time_out(*arguments, **options):
        timeouts.append(timeout := asyncio.Event())
        await timeout.wait()
        raise StoreUnavailableError("the store has no majority")

    async def send_request(secret, expected_status):
        async with create_session(secret) as session:
            url, body = f"{gateway.url}/v1/completions", STREAM | {"stream": False}
            await read_json(session.post(url, json=body), expected_status)

    await send_request(secrets[-1], 200)  # caches the keys
    for name in ("get", "get_prefix", "commit", "grant_lease", "renew_lease"):
        setattr(gateway.store, name, time_out)
    tasks = [asyncio.create_task(send_request(secrets[i % key_count], 503)) for i in range(10)]
    for _ in range(5):  # each pass ends the calls in progress; serial refusals need ten passes
        await asyncio.wait(tasks, timeout=1)
        for timeout in timeouts:
            timeout.set()
    assert all(task.done() for task in tasks)
    await asyncio.gather(*tasks)


@pytest.mark.parametrize("next_index", [0, 1])
@pytest.mark.parametrize("ending", ["completed", "cancelled", "deleted"])
async def test_response_that_ended_on_another_gateway_holds_no_slot(
    start_gateway, store, ending, next_index
):
    secret = await ApiKeys(store).create_key("ana", max_concurrent_requests=1)
    first, second = gateways = [await start_gateway() for _ in range(2)]
    first.backend.token_limit = 0
    body = {"input": "a", "max_output_tokens": 5, "background": True}
    async with create_session(secret) as session:
        response = await read_json(session.post(f"{first.url}/v1/responses", json=body))
        url = f"{second.url}/v1/responses/{response['id']}"
        if ending == "completed":
            await read_events(session.get(url, params={"stream": "true"}))
        elif ending == "cancelled":
            await read_json(session.post(f"{url}/cancel"))
        else:
            await read_json(session.delete(url))
        second.backend.token_limit = 0
        for expected_status in (200, 429):
            url = f"{gateways[next_index].url}/v1/responses"
            await read_json(session.post(url, json=body), expected_status)


async def test_request_whose_slot_was_taken_during_a_partition_waits(start_gateway, store):
    secret = await ApiKeys(store).create_key("ana", max_concurrent_requests=2)
    first, second = gateways = [await start_gateway() for _ in range(2)]
    first.backend.token_limit = second.backend.token_limit = 2
    async with create_session(secret) as session:

        def post_stream(gateway):
            return session.post(f"{gateway.url}/v1/completions", json=STREAM | {"seed": 1})

        responses = [await post_stream(first), await post_stream(first)]
        await first.store.expire_leases()
        responses.append(await post_stream(second))
        assert count_open_streams(gateways) == 3
        first.store.is_down = False
        await wait_for_stored_text(store, '"waiting_key_ids":["')
        assert count_open_streams(gateways) == 2
        first.backend.token_limit = second.backend.token_limit = 5
        for response in responses:
            assert join_text(await read_events(response)) == get_expected_text(1, 5)


async def test_keys_without_usage_read_no_usage(gateway, admin_session, monkeypatch):
    url = f"{gateway.url}/admin/keys"
    created = await read_json(admin_session.post(url, json={"name": "ana"}))
    monkeypatch.delattr("layerpool.gateway.keys.usage.UsageCounters.read_usage")
    rows = (await read_json(admin_session.get(url, params={"usage": "false"})))["keys"]
    [row] = [row for row in rows if row["id"] == created["id"]]
    assert row["name"] == "ana"
    assert "today_token_count" not in row
