"""Requests and their metrics, with several gateways in one pool."""

import asyncio

import pytest

from layerpool.gateway.router import UNREACHABLE_LEADER_TIMEOUT_S, Router
from layerpool.protocol.messages import CoordinatorReport
from tests.gateway.conftest import create_session
from tests.gateway.events import read_event, read_events, read_json
from tests.gateway.fakes import wait_until
from tests.gateway.key_client import sum_metric
from tests.gateway.test_prefix_affinity import report_loads
from tests.scheduler.pipeline import MANIFEST

USAGE_FIELDS = {"max_tokens": 200, "stream_options": {"include_usage": True}}


async def open_streams(session, urls, token_count):
    body = {"input": "a", "background": True, "ignore_eos": True, "top_logprobs": 1}
    body["max_output_tokens"] = token_count
    response = await read_json(session.post(f"{urls[0]}/v1/responses", json=body))
    path = f"/v1/responses/{response['id']}"
    return path, [await session.get(f"{url}{path}?stream=true") for url in urls]


async def test_metrics_count_once_and_a_cancellation_ends_every_stream(start_pool):
    pool = await asyncio.to_thread(start_pool, workers=2, coordinator_count=3)
    async with create_session(pool.api_key) as session:
        names = "generation_tokens", "request_success"
        _, streams = await open_streams(session, pool.urls, 300)
        first, second, third = await asyncio.gather(*map(read_events, streams))
        assert first == second == third
        assert [await sum_metric(session, pool.urls, name) for name in names] == [300, 1]

        path, streams = await open_streams(session, pool.urls[:2], 4000)
        for stream in streams:
            while (await read_event(stream)).get("token_index") != 20:
                pass
        outcome = await read_json(session.post(f"{pool.urls[2]}{path}/cancel"))
        for *_, error in await asyncio.gather(*map(read_events, streams)):
            assert error["code"] == "cancelled"
            assert error["sequence_number"] - 3 <= outcome["usage"]["output_tokens"]
        assert await sum_metric(session, pool.urls, "stream_errors") == 1


async def test_metrics_count_the_tokens_that_a_cut_off_gateway_never_received(
    start_gateway, create_client, session
):
    first, second, client = await start_gateway(), await start_gateway(), await create_client()
    stream = await client.open_stream(first, 10, max_tokens=50)
    second.backend.token_limit = 0
    resume = await client.resume_stream(second, stream)
    await wait_until(lambda: second.backend.streams)
    second.backend.streams[0].repeated_token_count = 50  # the leader has sent these to `first`
    second.backend.token_limit = 50
    await read_events(resume)
    await read_events(client.resume_stream(first, stream))
    urls, names = [first.url, second.url], ("generation_tokens", "request_success")
    assert [await sum_metric(session, urls, name) for name in names] == [50, 1]


async def test_refusals_by_key_limits_are_counted(gateway, admin_session):
    body = {"name": "limited", "max_concurrent_requests": 1}
    key = (await read_json(admin_session.post(f"{gateway.url}/admin/keys", json=body)))["key"]
    gateway.backend.token_limit = 0
    async with create_session(key) as session:
        for status in (200, 429):
            body = {"input": "a", "background": True}
            await read_json(session.post(f"{gateway.url}/v1/responses", json=body), status)
        assert await sum_metric(session, [gateway.url], "admission_rejections") == 1


async def test_resume_goes_to_the_pipeline_of_the_prefix(start_gateway, create_client):
    first, second, client = await start_gateway(), await start_gateway(), await create_client()
    first.backend.follow_prefix = lambda request, pipeline_id: 9
    stream = await client.open_stream(first, max_tokens=1)
    await first.kill()
    await read_events(client.resume_stream(second, stream))
    assert first.backend.streams[0].pipeline_id == second.backend.streams[0].pipeline_id == 9


@pytest.mark.parametrize("cached_counts", [(32, 0), (0, 32)])
async def test_cached_tokens_survive_a_failure_right_after_the_answer(
    start_gateway, create_client, cached_counts
):
    first, second, client = await start_gateway(), await start_gateway(), await create_client()
    first.backend.cached_token_count, second.backend.cached_token_count = cached_counts
    stream = await client.post_completion(first, stream=True, **USAGE_FIELDS)
    expected = await read_events(stream)
    await first.kill()
    assert await read_events(client.resume_stream(second, stream)) == expected
    assert (await client.read_key(second))["cached_token_count"] == cached_counts[0]


@pytest.mark.parametrize("options", [{}, {"logprobs": 1}])
async def test_zero_cached_tokens_survive_a_failure_during_a_store_outage(
    start_gateway, create_client, options
):
    first, second, client = await start_gateway(), await start_gateway(), await create_client()
    second.backend.cached_token_count = 32
    stream = await client.open_stream(first, **USAGE_FIELDS, **options)
    first.store.is_down, first.backend.token_limit = True, 200
    expected = await read_events(stream)
    assert expected[-2]["usage"]["prompt_tokens_details"]["cached_tokens"] == 0
    await first.kill()
    assert await read_events(client.resume_stream(second, stream)) == expected


@pytest.mark.parametrize("has_store_returned", [False, True])
async def test_usage_with_cached_tokens_waits_for_the_store(
    start_gateway, create_client, has_store_returned
):
    """So no client has a count that the failure of its gateway and its leader can change."""
    first, second, client = await start_gateway(), await start_gateway(), await create_client()
    first.backend.cached_token_count = 32
    stream = await client.open_stream(first, **USAGE_FIELDS)
    first.store.is_down, first.backend.token_limit = True, 200
    expected = [await read_event(stream) for _ in range(200)]
    ending = asyncio.create_task(read_events(stream))
    assert not (await asyncio.wait([ending], timeout=2))[0]
    if has_store_returned:
        first.store.is_down = False
        expected += await ending
        assert expected[-2]["usage"]["prompt_tokens_details"]["cached_tokens"] == 32
    await first.kill()
    await asyncio.gather(ending, return_exceptions=True)
    events = await read_events(client.resume_stream(second, stream))
    assert (events[: len(expected)], events[-1]) == (expected, "[DONE]")
    assert await read_events(client.resume_stream(await start_gateway(), stream)) == events


@pytest.mark.parametrize("reaches_leader", [False, True])
def test_gateway_without_a_leader_admits_only_during_a_failover(reaches_leader):
    router = Router(MANIFEST, 100)
    report_loads(router, [0])
    router.leaders[0].reported_s -= UNREACHABLE_LEADER_TIMEOUT_S
    report = CoordinatorReport([], frozenset(), reaches_leader=reaches_leader)
    router.handle_coordinator_report(lambda message: None, report)
    assert router.is_admitting != reaches_leader
