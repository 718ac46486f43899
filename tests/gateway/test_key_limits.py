"""The settings of API keys, and their limit on concurrent requests."""

import asyncio
import hashlib
import json

import pytest

from layerpool.gateway.keys.api_keys import ApiKeys
from layerpool.ledger import layout
from layerpool.protocol.ledger import RequestPhase
from tests.gateway.conftest import create_session
from tests.gateway.events import join_text, read_events, read_json
from tests.gateway.fakes import get_expected_text, wait_until
from tests.gateway.key_client import (
    KeyClient,
    count_open_streams,
    get_request_id,
    read_error_code,
    set_token_limit,
    wait_for_result,
)


@pytest.fixture
async def gateways(start_gateway):
    gateways = [await start_gateway(), await start_gateway()]
    set_token_limit(0, *gateways)
    return gateways


async def wait_for_waiting_requests(store, expected_count):
    async def count_waiting_requests():
        entries = (await store.get_prefix(layout.ACTIVE_PREFIX)).values()
        return sum(layout.decode_state(x.value).phase is RequestPhase.WAITING for x in entries)

    await wait_for_result(count_waiting_requests, expected_count)


async def test_key_and_usage_of_release_0_1_open(store, start_gateway, admin_session):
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
    key = await ApiKeys(store).authenticate_key(secret)
    assert (key.priority, key.cache_scope, key.max_tokens_per_day) == ("interactive", key_id, None)
    gateway = await start_gateway()
    async with create_session(secret) as session:
        client = KeyClient(secret, session, admin_session)
        await read_json(client.post_completion(gateway, max_tokens=2))
        assert await client.read_usage(gateway) == (3, 33, 9)
        row = await client.read_key(gateway)
    assert row == row | fields | {"today_token_count": 5}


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


async def test_keys_without_usage_read_no_usage(gateway, admin_session, monkeypatch):
    url = f"{gateway.url}/admin/keys"
    created = await read_json(admin_session.post(url, json={"name": "ana"}))
    monkeypatch.delattr("layerpool.gateway.keys.usage.read_usage")
    rows = (await read_json(admin_session.get(url, params={"usage": "false"})))["keys"]
    [row] = [row for row in rows if row["id"] == created["id"]]
    assert row["name"] == "ana"
    assert "today_token_count" not in row


async def test_concurrency_limit_holds_over_gateways(gateways, create_client):
    client = await create_client(max_concurrent_requests=3)
    for _ in range(3):  # a slot is free as soon as a client has seen its request end
        set_token_limit(0, *gateways)
        requests = [client.post_completion(x, stream=True, max_tokens=5) for x in gateways * 6]
        responses = await asyncio.gather(*requests)
        assert sorted(response.status for response in responses) == [200] * 3 + [429] * 9
        codes = {await read_error_code(x) for x in responses if x.status == 429}
        assert codes == {"concurrency_limit_exceeded"}
        set_token_limit(5, *gateways)
        await asyncio.gather(*(read_events(x) for x in responses if x.status == 200))


async def test_each_choice_counts_towards_the_concurrency_limit(gateways, create_client):
    client = await create_client(max_concurrent_requests=3)
    for fields in ({"n": 4}, {"prompt": ["a", "b"], "n": 2}):
        answer = await read_json(client.post_completion(gateways[0], **fields), 400)
        assert "limited to 3" in answer["error"]["message"]
    responses = [
        await client.post_completion(gateways[index], stream=True, n=choice_count)
        for index, choice_count in [(0, 2), (0, 2), (1, 2), (1, 1)]
    ]
    assert [response.status for response in responses] == [200, 429, 429, 200]


@pytest.mark.parametrize("resume_index", [0, 1])
@pytest.mark.parametrize("kind", ["stream", "response", "response stream"])
async def test_resume_waits_for_the_concurrency_limit(
    gateways, create_client, store, kind, resume_index
):
    client = await create_client(max_concurrent_requests=1)
    first, gateway = gateways[0], gateways[resume_index]
    if kind == "stream":
        stream = await client.open_stream(first, max_tokens=5)
    else:
        stream = await client.post_response(first, stream=True, max_output_tokens=5)
    await client.close_stream(first, stream)
    running, request_id = await client.open_stream(first), get_request_id(stream)

    async def read_resumed_request():
        if kind == "stream":
            request = client.resume_stream(gateway, stream)
        else:
            query = {"stream": str(kind == "response stream")}
            request = client.session.get(f"{gateway.url}/v1/responses/{request_id}", params=query)
        async with request as response:
            return response.status, await response.text()

    resume = asyncio.create_task(read_resumed_request())
    await wait_for_waiting_requests(store, 1)
    assert count_open_streams(*gateways) == 1
    await client.close_stream(first, running)
    for other in gateways:  # the resume precedes these
        await read_json(client.post_completion(other), 429)
    set_token_limit(5, *gateways)
    status, text = await resume
    assert status == 200
    assert "[DONE]" in text or '"output_tokens":5' in text


@pytest.mark.parametrize("index", [0, 1])
async def test_request_above_the_limit_does_not_continue_its_previous_response(
    gateways, create_client, index
):
    client, first = await create_client(max_concurrent_requests=1), gateways[0]
    stream = await client.post_response(first, stream=True, max_output_tokens=5)
    await client.close_stream(first, stream)
    running = await client.open_stream(first)
    fields = {"previous_response_id": get_request_id(stream), "max_output_tokens": 5}
    await read_json(client.post_response(gateways[index], **fields), 429)
    assert sum(len(gateway.backend.streams) for gateway in gateways) == 2
    await client.close_stream(first, running)
    set_token_limit(5, *gateways)
    await read_json(client.post_response(gateways[index], **fields))
    assert (await client.read_usage(first))[2] == 10


async def test_resume_does_not_wait_for_its_own_slot(gateways, create_client):
    client, (first, second) = await create_client(max_concurrent_requests=1), gateways
    stream = await client.open_stream(first, max_tokens=5)
    second.backend.token_limit = 5
    events = await read_events(client.resume_stream(second, stream))
    assert join_text(events) == get_expected_text(1, 5)


async def test_resume_of_a_key_with_a_concurrency_limit_needs_no_store(gateway, create_client):
    client = await create_client(max_concurrent_requests=1)
    stream = await client.create_closed_stream(gateway, max_tokens=5)
    gateway.store.is_down, gateway.backend.token_limit = True, 5
    events = await read_events(client.resume_stream(gateway, stream))
    assert join_text(events) == get_expected_text(1, 5)


async def test_abandoned_resume_blocks_no_new_request(gateway, create_client, store):
    client = await create_client(max_concurrent_requests=1)
    stream = await client.create_closed_stream(gateway)
    running = await client.open_stream(gateway)
    async with client.resume_stream(gateway, stream):
        await wait_for_waiting_requests(store, 1)
    await wait_for_waiting_requests(store, 0)
    await client.close_stream(gateway, running)
    await client.open_stream(gateway)
    assert len(gateway.backend.streams) == 3


@pytest.mark.parametrize("resume_index", [0, 1])
@pytest.mark.parametrize("api", ["streams", "responses"])
async def test_false_cursor_gives_no_priority_and_no_free_tokens(
    gateways, create_client, api, resume_index
):
    client, gateway, query = await create_client(), gateways[resume_index], "starting_after=40"
    if api == "streams":
        stream = await client.open_stream(gateways[0], max_tokens=50)
    else:
        stream = await client.post_response(gateways[0], stream=True, max_output_tokens=50)
        query += "&stream=true"
    await client.close_stream(gateways[0], stream)
    gateway.backend.token_limit = 50
    url = f"{gateway.url}/v1/{api}/{get_request_id(stream)}?{query}"
    await read_events(client.session.get(url))
    assert not gateway.backend.streams[-1].request.is_resumed
    assert (await client.read_usage(gateway))[2] == 50


@pytest.mark.parametrize("next_index", [0, 1])
@pytest.mark.parametrize("ending", ["completed", "cancelled", "deleted"])
async def test_response_that_ended_through_another_gateway_holds_no_slot(
    gateways, create_client, ending, next_index
):
    client, (first, second) = await create_client(max_concurrent_requests=1), gateways
    url = second.url + await client.create_background_response(first, max_output_tokens=5)
    if ending == "completed":
        first.backend.token_limit = 5
        await read_events(client.session.get(url, params={"stream": "true"}))
        first.backend.token_limit = 0
    elif ending == "cancelled":
        await read_json(client.session.post(f"{url}/cancel"))
    else:
        await read_json(client.session.delete(url))
    for status in (200, 429):
        await read_json(client.post_response(gateways[next_index], background=True), status)


@pytest.mark.parametrize("stopped_index", [0, 1])
async def test_stop_frees_the_concurrency_slots(gateways, create_client, stopped_index):
    client = await create_client(max_concurrent_requests=1)
    await client.open_stream(gateways[stopped_index])
    await gateways[stopped_index].stop()
    await client.open_stream(gateways[1 - stopped_index])


async def test_request_whose_slot_was_taken_during_a_partition_waits(
    gateways, create_client, store, short_gateway_timeout
):
    client, (first, second) = await create_client(max_concurrent_requests=2), gateways
    streams = [await client.open_stream(second, max_tokens=5) for _ in range(2)]
    await second.ledger_host.disconnect_gateway(second)
    await client.wait_for_usage(first, 2, 6, 10)  # the ledger has charged the lost grants
    streams.append(await client.open_stream(first, max_tokens=5))
    assert count_open_streams(*gateways) == 3
    second.ledger_host.reconnect_gateway(second)
    await wait_for_waiting_requests(store, 1)
    await wait_until(lambda: count_open_streams(*gateways) == 2)
    set_token_limit(5, *gateways)
    for stream in streams:
        assert join_text(await read_events(stream)) == get_expected_text(1, 5)
    assert await client.read_usage(first) == (3, 9, 15)


@pytest.mark.parametrize("admin_index", [0, 1])
@pytest.mark.parametrize("limit", [{"max_tokens_per_day": 100}, {"max_concurrent_requests": 1}])
async def test_new_limit_counts_a_request_on_another_gateway(
    gateways, create_client, limit, admin_index
):
    client = await create_client()
    await client.open_stream(gateways[0])
    await client.set_limits(gateways[admin_index], **limit)
    await read_json(client.post_completion(gateways[1]), 429)


@pytest.mark.parametrize("old_limit", [None, 4])
async def test_requests_above_a_lowered_concurrency_limit_wait(gateways, create_client, old_limit):
    client = await create_client(max_concurrent_requests=old_limit)
    streams = [await client.open_stream(x, 2, max_tokens=5) for x in gateways * 2]
    await client.set_limits(gateways[0], max_concurrent_requests=1)
    await wait_until(lambda: count_open_streams(*gateways) == 1)
    set_token_limit(5, *gateways)
    for stream in streams:
        assert join_text(await read_events(stream)) == get_expected_text(1, 5)[2:]


@pytest.mark.parametrize("limit", [1, 3])
async def test_lowered_concurrency_limit_applies_to_background_responses(
    gateways, create_client, limit
):
    client = await create_client(max_concurrent_requests=4)
    paths = [await client.create_background_response(x, max_output_tokens=20) for x in gateways * 2]
    await client.set_limits(gateways[1], max_concurrent_requests=limit)
    await wait_until(lambda: count_open_streams(*gateways) == limit)
    set_token_limit(20, *gateways)
    for path in paths:
        events = await read_events(client.session.get(f"{gateways[1].url}{path}?stream=true"))
        assert events[-1]["response"]["usage"]["output_tokens"] == 20
