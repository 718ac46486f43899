"""Requests and their metrics, with several gateways in one pool."""

import asyncio
import re

import pytest
from layerpool.gateway.requests.request_store import RequestStore

from layerpool.gateway.router import UNREACHABLE_LEADER_TIMEOUT_S, Router
from layerpool.protocol.messages import CoordinatorReport, TokenRun
from tests.gateway.conftest import create_session
from tests.gateway.events import read_event, read_events, read_json
from tests.gateway.fakes import wait_until
from tests.gateway.test_prefix_affinity import report_loads
from tests.gateway.test_resume import create_stream, resume_stream
from tests.gateway.test_usage import start_stream, wait_for_output_usage
from tests.scheduler.pipeline import MANIFEST


async def sum_metric(session, urls, name):
    total = 0.0
    for url in urls:
        async with session.get(f"{url}/metrics") as response:
            values = re.findall(rf"^layerpool_{name}_total\S* (\S+)", await response.text(), re.M)
        total += sum(map(float, values))
    return total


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
    start_gateway, session
):
    first, second = await start_gateway(), await start_gateway()
    _, request_id = await start_stream(session, first, 10)
    second.backend.token_limit = 0
    resume = await session.get(f"{second.url}/v1/streams/{request_id}")
    await wait_until(lambda: second.backend.streams)
    second.backend.streams[0].repeated_token_count = 50  # the leader has sent these to `first`
    second.backend.token_limit = 50
    await read_events(resume)
    await read_events(await session.get(f"{first.url}/v1/streams/{request_id}"))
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


async def test_stored_request_names_the_pipeline_of_its_prefix(gateway, session, store):
    gateway.backend.follow_prefix = lambda request, pipeline_id: 9
    chunk, _ = await read_events(create_stream(session, gateway, max_tokens=1))
    record = await RequestStore(store).load_record(chunk["id"])
    assert record.pipeline_id == gateway.backend.streams[0].pipeline_id == 9


@pytest.mark.parametrize("cached_counts", [(32, 0), (0, 32)])
async def test_cached_tokens_survive_a_failure_right_after_the_answer(
    start_gateway, session, monkeypatch, cached_counts
):
    monkeypatch.setattr("layerpool.gateway.requests.registry.SUPERVISION_INTERVAL_S", 3600)
    monkeypatch.setattr("layerpool.gateway.requests.recent_tokens.MIN_WRITE_INTERVAL_S", 3600)
    first, second = await start_gateway(), await start_gateway()
    first.backend.cached_token_count, second.backend.cached_token_count = cached_counts
    stream = await create_stream(session, first, stream_options={"include_usage": True})
    expected = await read_events(stream)
    await first.stop()
    assert await read_events(resume_stream(session, second, expected[0]["id"])) == expected


@pytest.mark.parametrize("cached_counts", [(32, 0), (0, 32)])
@pytest.mark.parametrize("options", [{}, {"logprobs": 1}])
async def test_cached_tokens_survive_in_the_usage_of_an_orphaned_output(
    start_gateway, store, session, api_key, cached_counts, options
):
    first, second = await start_gateway(), await start_gateway()
    first.backend.cached_token_count, second.backend.cached_token_count = cached_counts
    first.backend.token_limit = 0
    stream = await create_stream(session, first, stream_options={"include_usage": True}, **options)
    first.store.is_down, first.backend.token_limit = True, 200
    expected = await read_events(stream)
    token_ids = first.backend.streams[0].token_ids
    second.backend.orphaned_outputs = [TokenRun(expected[0]["id"], 0, token_ids, cached_counts[0])]
    await wait_for_output_usage(store, api_key)
    assert await read_events(resume_stream(session, second, expected[0]["id"])) == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no copy of the first count survives")
async def test_cached_tokens_survive_the_failure_of_gateway_and_leader(start_gateway, session):
    """The first gateway does not return, and the workers' log has lost the output."""
    first, second = await start_gateway(), await start_gateway()
    first.backend.cached_token_count, first.backend.token_limit = 32, 0
    stream = await create_stream(session, first, stream_options={"include_usage": True})
    first.store.is_down, first.backend.token_limit = True, 200
    expected = await read_events(stream)
    assert await read_events(resume_stream(session, second, expected[0]["id"])) == expected


@pytest.mark.parametrize("reaches_leader", [False, True])
def test_gateway_without_a_leader_admits_only_during_a_failover(reaches_leader):
    router = Router(MANIFEST, 100)
    report_loads(router, [0])
    router.leaders[0].reported_s -= UNREACHABLE_LEADER_TIMEOUT_S
    report = CoordinatorReport([], 1, frozenset(), reaches_leader=reaches_leader)
    router.handle_coordinator_report(lambda message: None, report)
    assert router.is_admitting != reaches_leader
