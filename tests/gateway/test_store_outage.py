"""Requests while the store or the ledger is unavailable."""

import asyncio
import time

import pytest

from layerpool.ledger.reading import read_usage
from layerpool.ledger.service import MAX_UNSTORED_ADMISSION_COUNT
from layerpool.protocol.ledger import GRANT_TOKEN_COUNT, Usage
from layerpool.store.interface import StoreUnavailableError
from tests.gateway.events import join_text, read_event, read_events, read_json
from tests.gateway.fakes import get_expected_text, wait_until
from tests.gateway.key_client import read_error_code, sum_metric, wait_for_result

STORE_TIMEOUT_S = 1.0
TOKEN_COUNT = 3 * GRANT_TOKEN_COUNT


def make_store_time_out(gateway, *method_names):
    async def time_out(*arguments, **options):
        await asyncio.sleep(STORE_TIMEOUT_S)
        raise StoreUnavailableError("no majority")

    for name in method_names:
        setattr(gateway.store, name, time_out)


async def read_one_grant(stream):
    """Return a task that reads the remaining events, once it is clear that none arrives."""
    events = [await read_event(stream) for _ in range(GRANT_TOKEN_COUNT)]
    assert join_text(events) == get_expected_text(1, GRANT_TOKEN_COUNT)
    next_event = asyncio.create_task(read_event(stream))
    assert not (await asyncio.wait([next_event], timeout=1))[0]
    return next_event


async def read_remaining_tokens(stream, next_event):
    *events, last = [await next_event, *await read_events(stream)]
    assert join_text(events) == get_expected_text(1, TOKEN_COUNT)[GRANT_TOKEN_COUNT:]
    assert last == "[DONE]"


async def test_stream_without_a_daily_limit_needs_no_store(gateway, create_client, store):
    client = await create_client()
    stream = await client.open_stream(gateway, max_tokens=TOKEN_COUNT)
    gateway.store.is_down, gateway.backend.token_limit = True, TOKEN_COUNT
    *events, last = await read_events(stream)
    assert (join_text(events), last) == (get_expected_text(1, TOKEN_COUNT), "[DONE]")
    await asyncio.sleep(1.5)  # the request would become idle
    gateway.store.is_down = False
    await wait_for_result(lambda: read_usage(store), {client.key_id: Usage(1, 3, 0, TOKEN_COUNT)})


async def test_stream_with_a_daily_limit_waits_for_the_store_after_its_grant(
    gateway, create_client
):
    client = await create_client(max_tokens_per_day=10**6)
    stream = await client.open_stream(gateway, max_tokens=TOKEN_COUNT)
    gateway.store.is_down, gateway.backend.token_limit = True, TOKEN_COUNT
    next_event = await read_one_grant(stream)
    gateway.store.is_down = False
    await read_remaining_tokens(stream, next_event)


@pytest.mark.parametrize("fault", ["no ledger", "no lease"])
async def test_streams_use_their_grants_and_new_requests_wait_for_the_next_ledger(
    start_gateway, create_client, fault
):
    first, second = await start_gateway(), await start_gateway()
    client, host = await create_client(max_tokens_per_day=10**6), first.ledger_host
    stream = await client.open_stream(first, max_tokens=TOKEN_COUNT)
    if fault == "no ledger":
        await host.stop_ledger()
    else:
        host.is_lease_valid = False
    first.backend.token_limit = TOKEN_COUNT
    answer = asyncio.create_task(read_json(client.post_completion(second, max_tokens=5)))
    next_event = await read_one_grant(stream)
    assert not answer.done()
    await host.stop_ledger()
    host.is_lease_valid = True
    host.start_ledger(second)
    await read_remaining_tokens(stream, next_event)
    assert (await answer)["choices"][0]["text"] == get_expected_text(1, 5)
    assert await client.read_usage(second) == (2, 6, TOKEN_COUNT + 5)


async def test_coordinator_that_is_cut_off_does_not_wait_for_a_ledger(gateway, create_client):
    client = await create_client()
    await gateway.ledger_host.stop_ledger()
    gateway.backend.is_cut_off = True
    async with asyncio.timeout(5):
        assert await read_error_code(client.post_completion(gateway), 503) == "store_unavailable"


async def test_output_that_a_failed_ledger_did_not_store_reaches_the_next_one(
    start_gateway, create_client
):
    first, second, third = [await start_gateway() for _ in range(3)]
    client = await create_client()
    stream = await client.open_stream(second, max_tokens=TOKEN_COUNT)
    first.store.is_down, second.backend.token_limit = True, TOKEN_COUNT
    expected = await read_events(stream)
    await first.kill()
    await client.wait_for_usage(third, 1, 3, TOKEN_COUNT)
    assert await read_events(client.resume_stream(third, stream)) == expected
    assert not third.backend.streams


@pytest.mark.parametrize("limit", [{"max_concurrent_requests": 1}, {"max_tokens_per_day": 200}])
async def test_unsaved_end_and_refused_request_cause_no_429(gateway, create_client, limit):
    client = await create_client(**limit)
    stream = await client.open_stream(gateway)
    gateway.store.is_down, gateway.backend.script, gateway.backend.token_limit = True, "short", 9
    await read_events(stream)
    for _ in range(3):
        assert await read_error_code(client.post_completion(gateway), 503) == "store_unavailable"
    gateway.store.is_down = False
    for _ in range(3):
        await read_json(client.post_completion(gateway))
    assert await client.read_usage(gateway) == (4, 4 * 3, 4 * 6)


@pytest.mark.parametrize("limit", [{"max_concurrent_requests": 1}, {"max_tokens_per_day": 200}])
async def test_failed_admission_frees_its_reservation(gateway, create_client, limit):
    client = await create_client(**limit)
    await read_json(client.session.get(f"{gateway.url}/v1/models"))  # caches the key
    gateway.store.is_down = True
    assert await read_error_code(client.post_completion(gateway), 503) == "store_unavailable"
    gateway.store.is_down = False
    answer = await read_json(client.post_completion(gateway, max_tokens=197))
    assert answer["usage"]["total_tokens"] == 200
    assert await client.read_usage(gateway) == (1, 3, 197)


@pytest.mark.parametrize("key_count", [1, 10])
@pytest.mark.parametrize("kind", ["new", "chained", "chained to a cached one", "resume"])
async def test_requests_share_one_store_timeout(gateway, create_client, kind, key_count):
    async def send_request(index):
        client = clients[index % key_count]
        if kind == "resume":
            request = client.session.get(f"{gateway.url}/v1/streams/cmpl-{index:032x}")
        elif kind == "new":
            request = client.post_completion(gateway, max_tokens=1)
        else:
            response_id = f"resp_{index:032x}" if kind == "chained" else responses[client]["id"]
            request = client.post_response(gateway, previous_response_id=response_id)
        await read_json(request, 503)

    limits = {"max_concurrent_requests": 999, "max_tokens_per_day": 10**6}
    clients = [await create_client(**limits) for _ in range(key_count)]
    responses = {x: await read_json(x.post_response(gateway, max_output_tokens=1)) for x in clients}
    make_store_time_out(gateway, "get", "get_prefix", "commit")
    start_s = time.monotonic()
    await asyncio.gather(*map(send_request, range(100)))
    assert time.monotonic() - start_s < 3 * STORE_TIMEOUT_S


def count_admissions(service):
    return sum(len(session.admissions) for session in service._sessions.values())


async def test_new_admission_overtakes_those_that_have_waited_long(
    gateway, create_client, monkeypatch
):
    wait_s = 5.0  # far above the time of a commit
    monkeypatch.setattr("layerpool.ledger.service.MAX_ORDERED_WAIT_S", wait_s)
    client, service = await create_client(), gateway.ledger_host.service
    gateway.store.commits_allowed.clear()
    count = 2 * MAX_UNSTORED_ADMISSION_COUNT + 20
    posts = (read_json(client.post_completion(gateway, max_tokens=1)) for _ in range(count))
    tasks = [asyncio.create_task(post) for post in posts]
    await wait_until(lambda: count_admissions(service) == count)
    await asyncio.sleep(wait_s)
    tasks.append(asyncio.create_task(read_json(client.post_completion(gateway, max_tokens=2))))
    await wait_until(lambda: count_admissions(service) == count + 1)
    gateway.store.commits_allowed.set()
    await wait_until(lambda: count_admissions(service) == 0)
    limits = [request.state.max_tokens for request in service.ledger.requests.values()]
    assert limits.index(2) < 2 * MAX_UNSTORED_ADMISSION_COUNT
    await asyncio.gather(*tasks)


async def test_retries_during_a_slow_commit_do_not_grow_the_write_log(gateway, create_client):
    client = await create_client()
    await read_json(client.post_completion(gateway, max_tokens=1))
    service, store = gateway.ledger_host.service, gateway.store
    store.commits_allowed.clear()
    read_count, count = store.read_count, MAX_UNSTORED_ADMISSION_COUNT + 36

    for _ in range(4):
        posts = (read_json(client.post_completion(gateway, max_tokens=1)) for _ in range(count))
        tasks = [asyncio.create_task(post) for post in posts]
        await wait_until(lambda: count_admissions(service) == count)
        for task in tasks:
            task.cancel()
        await wait_until(lambda: count_admissions(service) == 0)
    assert len(service.ledger.requests) <= 1 + MAX_UNSTORED_ADMISSION_COUNT
    assert store.read_count - read_count < 100
    store.commits_allowed.set()
    await read_json(client.post_completion(gateway, max_tokens=1))


async def test_only_refusals_count_as_rejections(gateway, session, create_client):
    gateway.backend.token_limit, gateway.backend.failure = 1, "no memory"
    await read_json(session.post(f"{gateway.url}/v1/completions", json={"prompt": "a"}), 503)
    gateway.store.is_down = True
    await read_json((await create_client()).post_completion(gateway), 503)  # an uncached key
    assert await sum_metric(session, [gateway.url], "admission_rejections") == 1
    body = {"input": "a", "previous_response_id": f"resp_{0:032x}"}
    await read_json(session.post(f"{gateway.url}/v1/responses", json=body), 503)
    assert await sum_metric(session, [gateway.url], "admission_rejections") == 2
