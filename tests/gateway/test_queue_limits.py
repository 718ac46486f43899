"""The queue's limits hold exactly, for any number of gateways."""

import asyncio
from collections import Counter

import pytest

from layerpool.gateway.router import Router
from layerpool.protocol.plans import PipelineMembers, PoolLayout
from tests.gateway.events import read_event, read_json
from tests.gateway.fakes import FakeModel, wait_until
from tests.gateway.key_client import count_open_streams, set_token_limit
from tests.gateway.test_prefix_affinity import report_loads

POOL_LIMIT = 8
KEY_LIMIT = POOL_LIMIT // 2
BURST_REQUEST_COUNT = 10


@pytest.fixture
async def gateways(start_gateway):
    gateways = [await start_gateway() for _ in range(3)]
    for gateway in gateways:
        gateway.backend.queue_limit, gateway.backend.token_limit = POOL_LIMIT, 0
    return gateways


@pytest.fixture
async def clients(create_client):
    return [await create_client() for _ in range(3)]


async def send_burst(gateways, clients):
    """Count the responses by client and status. Background responses stay in the queue."""

    async def send_request(gateway, client):
        async with client.post_response(gateway, background=True) as response:
            return client, response.status

    requests = [send_request(x, y) for x in gateways for y in clients * BURST_REQUEST_COUNT]
    return Counter(await asyncio.gather(*requests))


@pytest.mark.parametrize("gateway_count", [1, 3])
@pytest.mark.parametrize(("key_count", "expected_count"), [(1, KEY_LIMIT), (3, POOL_LIMIT)])
async def test_burst_fills_the_queue_exactly(
    gateways, clients, gateway_count, key_count, expected_count
):
    gateways, clients = gateways[:gateway_count], clients[:key_count]
    for _ in range(2):
        set_token_limit(0, *gateways)
        gateways[0].store.commits_allowed.clear()  # requests count before they are stored
        asyncio.get_running_loop().call_later(0.5, gateways[0].store.commits_allowed.set)
        counts = await send_burst(gateways, clients)
        assert {status for _, status in counts} == {200, 429}
        assert max(counts[client, 200] for client in clients) <= KEY_LIMIT
        assert sum(counts[client, 200] for client in clients) == expected_count
        assert {status for _, status in await send_burst(gateways, clients)} == {429}
        set_token_limit(1, *gateways)  # a first token frees a slot
        await wait_until(lambda: all(y.token_ids for x in gateways for y in x.backend.streams))


async def test_requests_of_other_gateways_count_for_the_pool_limit(gateways, clients):
    for _ in range(POOL_LIMIT - KEY_LIMIT - 1):
        await clients[0].open_stream(gateways[0])
    for client, expected_count in (clients[1], KEY_LIMIT), (clients[2], 1), (clients[0], 0):
        assert (await send_burst(gateways[1:], [client]))[client, 200] == expected_count


async def test_resumes_beyond_the_half_of_a_key_displace_no_other_key(gateways, clients):
    (first, second, _), (busy, other, third) = gateways, clients
    streams = [await busy.create_closed_stream(first) for _ in range(2 * POOL_LIMIT)]
    resumes = [await busy.resume_stream(second, stream) for stream in streams]
    await wait_until(lambda: count_open_streams(second) == len(resumes))
    answer = await read_json(busy.post_completion(first), 429)
    assert "of this API key" in answer["error"]["message"]
    assert (await send_burst(gateways, [other]))[other, 200] == KEY_LIMIT
    answer = await read_json(third.post_completion(first), 429)
    assert f"{POOL_LIMIT} requests are already waiting" in answer["error"]["message"]


@pytest.mark.parametrize("gateway_count", [1, 3])
@pytest.mark.parametrize("is_closed", [False, True])
@pytest.mark.parametrize("is_pool_full", [False, True])
async def test_slot_is_free_as_soon_as_its_client_has_a_token_or_has_left(
    gateways, clients, gateway_count, is_closed, is_pool_full
):
    """The next request comes from another key if the pool's queue is full."""
    for client in [clients[0]] * (KEY_LIMIT - 1) + [clients[1]] * KEY_LIMIT * is_pool_full:
        await client.open_stream(gateways[0])
    for index in range(2 * POOL_LIMIT):
        gateway, client = gateways[index % gateway_count], clients[index % 2 * 2 * is_pool_full]
        stream = await client.open_stream(gateway)
        await read_json(client.post_completion(gateway), 429)
        if is_closed:
            await client.close_stream(gateway, stream)
        else:
            gateway.backend.streams[-1].append(ord("a"))
            await read_event(stream)


async def test_failed_save_releases_its_share_of_the_limits(gateways, clients):
    client = clients[0]
    await client.create_closed_stream(gateways[0])  # caches the key
    gateways[0].store.is_down = True
    counts = await send_burst(gateways[:1], [client])
    assert counts[client, 503] >= KEY_LIMIT and not counts[client, 200]
    gateways[0].store.is_down = False
    assert (await send_burst(gateways, [client]))[client, 200] == KEY_LIMIT


@pytest.mark.parametrize("has_timed_out", [False, True])
async def test_slots_of_a_lost_gateway_refuse_no_request(gateways, clients, has_timed_out, request):
    (first, second, _), client = gateways, clients[0]
    for _ in range(KEY_LIMIT):
        await client.open_stream(second, max_tokens=1)
    await second.kill()
    if has_timed_out:
        request.getfixturevalue("short_gateway_timeout")
        await client.wait_for_usage(first, KEY_LIMIT, 3 * KEY_LIMIT, KEY_LIMIT)  # its lost grants
    assert (await send_burst([first], [client]))[client, 200] == KEY_LIMIT


@pytest.mark.parametrize(
    ("pipeline_count", "choice_count", "expected_status"),
    [(1, KEY_LIMIT, 200), (1, KEY_LIMIT + 1, 400), (2, KEY_LIMIT + 1, 429)],
)
async def test_choices_that_never_fit_the_queue_get_no_429(
    gateway, session, pipeline_count, choice_count, expected_status
):
    """Only the first pipeline is available."""
    router = Router(FakeModel().manifest, POOL_LIMIT)
    report_loads(router, [0])
    pipelines = {index: PipelineMembers(()) for index in range(pipeline_count)}
    router.update_routing(PoolLayout(version=1, pipelines=pipelines))
    gateway.backend.get_queue_limit = router.get_queue_limit
    gateway.backend.get_max_queue_limit = router.get_max_queue_limit
    body = {"prompt": "a", "n": choice_count, "stream": True}
    async with session.post(f"{gateway.url}/v1/completions", json=body) as response:
        assert response.status == expected_status
