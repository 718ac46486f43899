"""The stored usage counts each token once, whichever gateways serve it."""

import asyncio

import pytest

from layerpool.environment import get_boot_time_s
from layerpool.ledger import layout
from layerpool.ledger.reading import read_usage
from layerpool.protocol.ledger import GRANT_TOKEN_COUNT, Usage
from layerpool.store.interface import StoreUnavailableError
from tests.gateway.events import read_event, read_events, read_json
from tests.gateway.fakes import FakeModel, wait_until
from tests.gateway.key_client import (
    RESPONSE_PROMPT_TOKEN_COUNT,
    count_open_streams,
    get_request_id,
    wait_for_result,
)

pytestmark = pytest.mark.usefixtures("short_gateway_timeout")


@pytest.fixture
async def client(create_client):
    return await create_client()


async def list_request_keys(store):
    return [key for key in await store.get_prefix("ledger/") if key != layout.HEAD_KEY]


async def test_tokens_that_two_gateways_serve_count_once(start_gateway, client, store):
    first, second = await start_gateway(), await start_gateway()
    first.backend.cached_token_count = second.backend.cached_token_count = 2
    stream = await client.open_stream(first, 1, max_tokens=50)
    await read_events(client.resume_stream(second, stream))
    first.backend.token_limit = 50
    await read_events(stream)
    assert await read_usage(store) == {client.key_id: Usage(1, 3, 2, 50)}


async def test_many_requests_that_all_gateways_serve_count_once(start_gateway, client, store):
    gateways, request_count = [await start_gateway() for _ in range(3)], 150

    async def read_on_all_gateways():
        stream = await client.post_completion(gateways[0], stream=True, max_tokens=50)
        resumes = [await client.resume_stream(gateway, stream) for gateway in gateways[1:]]
        await asyncio.gather(*map(read_events, [stream, *resumes]))

    await asyncio.gather(*(read_on_all_gateways() for _ in range(request_count)))
    expected = request_count, 3 * request_count, 50 * request_count
    assert await client.read_usage(gateways[0]) == expected


async def test_answer_is_counted_in_the_store_before_it_ends(gateway, client, store, monkeypatch):
    monkeypatch.setattr("layerpool.gateway.requests.readers.END_TIMEOUT_S", 30)
    await read_json(client.post_completion(gateway, max_tokens=50))
    await gateway.kill()
    assert await read_usage(store) == {client.key_id: Usage(1, 3, 0, 50)}


@pytest.mark.parametrize(
    ("path", "body", "expected_count"),
    [
        ("completions", {"prompt": "abc", "stream": True}, 3),
        ("completions", {"prompt": ["abc", "de"], "n": 2, "stream": True}, 5),
        ("responses", {"input": "abc", "stream": True}, 10),
        ("responses", {"input": "abc", "background": True}, 10),
    ],
)
async def test_prompt_counts_after_a_crash_before_its_first_token(
    gateway, client, store, path, body, expected_count
):
    gateway.backend.token_limit = 0
    async with client.session.post(f"{gateway.url}/v1/{path}", json=body):
        await gateway.kill()
    assert await read_usage(store) == {client.key_id: Usage(1, expected_count)}


async def test_tokens_do_not_wait_for_a_commit(gateway, client):
    stream = await client.open_stream(gateway)
    gateway.store.commits_allowed.clear()
    gateway.backend.token_limit = GRANT_TOKEN_COUNT
    async with asyncio.timeout(15):
        for token_index in range(GRANT_TOKEN_COUNT):
            assert (await read_event(stream))["choices"][0]["token_index"] == token_index
    gateway.store.commits_allowed.set()


@pytest.mark.parametrize("killed_index", [0, 1])
@pytest.mark.parametrize(("stop", "expected_count"), [([], 500), (["0"], 401)])
async def test_crash_charges_at_most_a_grant_too_much_until_the_resume(
    start_gateway, client, killed_index, stop, expected_count
):
    gateways = [await start_gateway(), await start_gateway()]
    killed, other = gateways[killed_index], gateways[1 - killed_index]
    for gateway in gateways:
        gateway.backend.script, gateway.backend.tokens_per_step = "a" * 400 + "0" + "a" * 600, 20
    stream = await client.open_stream(killed, 200, max_tokens=500, stop=stop)
    await killed.kill()

    async def is_grant_charged():
        return (await client.read_usage(other))[2] > 200

    await wait_for_result(is_grant_charged, True)
    assert (await client.read_usage(other))[2] <= 200 + GRANT_TOKEN_COUNT
    await read_events(client.resume_stream(other, stream))
    assert await client.read_usage(other) == (1, 3, expected_count)


@pytest.mark.parametrize("is_closed", [False, True])
async def test_return_of_a_lost_gateway_corrects_its_charge(start_gateway, client, is_closed):
    first, second = await start_gateway(), await start_gateway()
    stream = await client.open_stream(second, 20)
    await second.ledger_host.disconnect_gateway(second)
    await client.wait_for_usage(first, 1, 3, GRANT_TOKEN_COUNT)
    if is_closed:
        await client.close_stream(second, stream)
    second.ledger_host.reconnect_gateway(second)
    await client.wait_for_usage(first, 1, 3, 20)


@pytest.mark.parametrize("digest", ["digest-1", "digest-2"])
async def test_answer_that_ended_without_the_store_counts_after_a_restart(
    start_gateway, client, digest
):
    first = await start_gateway()
    stream = await client.open_stream(first, max_tokens=50)
    first.store.is_down, first.backend.token_limit = True, 50
    assert (await read_events(stream))[-1] == "[DONE]"
    await first.kill()
    for _ in range(2):
        gateway = await start_gateway(model=FakeModel(digest))
        await client.wait_for_usage(gateway, 1, 3, 50)
        await gateway.kill()


async def test_lost_output_counts_after_its_deletion(start_gateway, client, store):
    first, second = await start_gateway(), await start_gateway()
    second.backend.token_limit = 0
    stream = await client.post_response(second, stream=True, max_output_tokens=4)
    await second.ledger_host.disconnect_gateway(second)
    second.backend.token_limit = 4
    await read_events(stream)
    await second.kill()
    await read_json(client.session.delete(f"{first.url}/v1/responses/{get_request_id(stream)}"))
    await client.wait_for_usage(first, 1, RESPONSE_PROMPT_TOKEN_COUNT, 4)
    await wait_for_result(lambda: list_request_keys(store), [])


@pytest.mark.parametrize("lost_reply_index", range(3))
async def test_commit_whose_reply_is_lost_counts_once(gateway, client, store, lost_reply_index):
    """The admission gets a 503 if the reply to its own commit is lost."""
    revisions = []

    async def commit_and_lose_reply(*arguments):
        revisions.append(await store.commit(*arguments))
        if len(revisions) == lost_reply_index + 1:
            raise StoreUnavailableError("the reply was lost")
        return revisions[-1]

    gateway.store.commit = commit_and_lose_reply
    is_admitted = lost_reply_index > 0
    await read_json(client.post_completion(gateway, max_tokens=400), 200 if is_admitted else 503)
    await client.wait_for_usage(gateway, *((1, 3, 400) if is_admitted else (0, 0, 0)))
    assert len(revisions) > lost_reply_index + 1
    assert bool(await list_request_keys(store)) == is_admitted


@pytest.mark.parametrize("prompt_token_count", [3, 200_000])
async def test_request_that_is_closed_before_its_status_is_undone(
    start_gateway, create_client, store, prompt_token_count
):
    gateway = await start_gateway(model=FakeModel(max_context_tokens=10**6))
    client = await create_client(max_tokens_per_day=prompt_token_count + 100)
    gateway.store.commits_allowed.clear()
    prompt = "a" * prompt_token_count
    task = asyncio.ensure_future(client.post_completion(gateway, prompt=prompt, stream=True))
    await wait_until(lambda: gateway.ledger_host.service.ledger.writer.log)
    task.cancel()
    await asyncio.sleep(0.2)
    gateway.store.commits_allowed.set()
    assert await client.read_usage(gateway) == (0, 0, 0)
    assert await list_request_keys(store) == []
    answer = await read_json(client.post_completion(gateway, prompt=prompt))
    assert answer["usage"]["completion_tokens"] == 100


async def test_request_that_expires_during_a_suspension_counts_once(start_gateway, client, store):
    first, second = await start_gateway(request_retention_s=1), await start_gateway()
    stream = await client.open_stream(second, 10, max_tokens=50)
    await second.ledger_host.disconnect_gateway(second)
    await read_events(client.resume_stream(first, stream))
    await wait_for_result(lambda: list_request_keys(store), [])
    second.backend.token_limit = 20
    await wait_until(lambda: len(second.backend.streams[0].token_ids) == 20)
    second.ledger_host.reconnect_gateway(second)
    await wait_until(lambda: not count_open_streams(second))
    assert await client.read_usage(first) == (1, 3, 50)
    assert await list_request_keys(store) == []


async def test_request_leaves_the_memory_during_a_suspension(gateway, client, monkeypatch):
    async def read_status():
        await asyncio.sleep(1)  # each resume restarts the idle time
        async with client.resume_stream(gateway, stream) as response:
            return response.status

    stream = await client.open_stream(gateway, 5, max_tokens=5)
    await read_events(stream)
    gateway.backend.is_cut_off = True
    await gateway.ledger_host.stop_ledger()
    assert await read_status() == 200
    await asyncio.sleep(1.5)
    wake_time_s = get_boot_time_s() + 7200
    monkeypatch.setattr("layerpool.gateway.requests.table.get_boot_time_s", lambda: wake_time_s)
    assert await read_status() == 503


async def test_response_stays_deleted_after_a_suspension(start_gateway, client, store):
    first, second = await start_gateway(), await start_gateway()
    first.backend.token_limit = second.backend.token_limit = 10
    path = await client.create_background_response(second)
    await client.wait_for_usage(first, 1, RESPONSE_PROMPT_TOKEN_COUNT, 10)
    await second.ledger_host.disconnect_gateway(second)
    await read_json(client.session.delete(first.url + path))
    await first.kill()  # the next ledger has never known the response
    second.ledger_host.reconnect_gateway(second)
    await wait_until(lambda: not count_open_streams(second))
    await read_json(client.session.get(second.url + path), 404)
    assert await client.read_usage(second) == (1, RESPONSE_PROMPT_TOKEN_COUNT, 10)
    assert await list_request_keys(store) == []


async def test_ledger_deletes_old_days_repeatedly(start_gateway, store):
    gateway = await start_gateway(request_retention_s=1)
    today_index = gateway.backend.get_day_index()
    prefixes = [layout.get_daily_usage_prefix(today_index - age) for age in range(103)]
    for _ in range(2):
        await store.commit({f"{prefix}key": b"{}" for prefix in prefixes})
        await wait_for_result(lambda: store.get_prefix(prefixes[-1]), {})
        assert await store.get_prefix(prefixes[92])


async def test_tokens_sent_without_the_store_count_after_a_restart(start_gateway, client):
    first, token_count = await start_gateway(), 3 * GRANT_TOKEN_COUNT
    stream = await client.open_stream(first, max_tokens=token_count)
    first.store.is_down, first.backend.token_limit = True, token_count
    await read_events(stream)
    await first.stop()
    second = await start_gateway(data_directory=first.data_directory)
    await asyncio.sleep(2)
    assert await client.read_usage(second) == (1, 3, token_count)


async def test_unstored_grant_is_not_charged_once_the_store_has_the_exact_count(
    start_gateway, client
):
    first, token_count = await start_gateway(), 2 * GRANT_TOKEN_COUNT
    stream = await client.open_stream(first)
    first.store.is_down, first.backend.token_limit = True, token_count
    for _ in range(token_count):
        await read_event(stream)
    await client.close_stream(first, stream)
    first.store.is_down = False
    await client.wait_for_usage(first, 1, 3, token_count)
    await first.stop()
    second = await start_gateway(data_directory=first.data_directory)
    await asyncio.sleep(1)
    assert await client.read_usage(second) == (1, 3, token_count)
