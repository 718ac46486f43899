"""The Responses API on a gateway that has lost the store."""

import asyncio
import re
import time

import pytest

from layerpool.coordinator.lease import LEASE_TTL_S
from layerpool.gateway.keys.api_keys import ApiKeys
from layerpool.gateway.requests.registry import SUPERVISION_INTERVAL_S
from layerpool.store.interface import StoreUnavailableError
from tests.gateway.events import read_events, read_json
from tests.gateway.test_resume import create_stream, wait_for_checkpoint
from tests.gateway.test_sent_tokens import open_background_stream, read_deltas
from tests.gateway.test_several_gateways import sum_metric

STORE_TIMEOUT_S = 1.0


async def test_leader_that_is_cut_off_sends_no_unsaved_token(gateway, session):
    gateway.backend.token_limit = 2
    stream, _ = await open_background_stream(session, gateway)
    await read_deltas(stream, 2)
    gateway.store.is_down, gateway.backend.token_limit = True, 4
    await asyncio.sleep(LEASE_TTL_S - 0.3)
    gateway.backend.token_limit = 6  # its last tokens before the lease ends
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(read_deltas(stream, 3), 2)
    gateway.store.is_down = False
    await read_deltas(stream, 6)


async def send_chained_requests(session, gateway, request_count):
    async def send_request(index):
        body = {"input": "a", "previous_response_id": f"resp_{index:032x}"}
        async with session.post(f"{gateway.url}/v1/responses", json=body) as response:
            if response.status != 503:
                raise RuntimeError(await response.text())

    await asyncio.gather(*map(send_request, range(request_count)))


@pytest.fixture
async def slow_gateway(gateway, session, monkeypatch):
    async def time_out(*arguments):
        await asyncio.sleep(STORE_TIMEOUT_S)
        raise StoreUnavailableError("no majority")

    await session.get(f"{gateway.url}/v1/models")  # caches the API key
    monkeypatch.setattr(gateway.store, "get", time_out)
    return gateway


async def test_chained_requests_share_one_store_timeout(slow_gateway, session):
    start_s = time.monotonic()
    await send_chained_requests(session, slow_gateway, 100)
    assert time.monotonic() - start_s < 3 * STORE_TIMEOUT_S


async def test_resumes_share_one_store_timeout(slow_gateway, session):
    urls = [f"{slow_gateway.url}/v1/streams/cmpl-{index:032x}" for index in range(100)]
    start_s = time.monotonic()
    await asyncio.gather(*(read_json(session.get(url), 503) for url in urls))
    assert time.monotonic() - start_s < 3 * STORE_TIMEOUT_S


async def test_cached_previous_response_adds_no_store_timeout(gateway, session, monkeypatch):
    url = f"{gateway.url}/v1/responses"
    response = await read_json(session.post(url, json={"input": "a", "max_output_tokens": 1}))

    async def fail_read(key):
        raise StoreUnavailableError("no majority")

    monkeypatch.setattr(gateway.store, "get", fail_read)
    gateway.store.commits_allowed.clear()  # an admission would wait for a second timeout
    async with asyncio.timeout(5):
        body = {"input": "b", "previous_response_id": response["id"]}
        await read_json(session.post(url, json=body), 503)


async def test_only_refusals_count_as_rejections(gateway, session, store):
    gateway.backend.token_limit, gateway.backend.failure = 1, "no memory"
    url = f"{gateway.url}/v1/completions"
    await read_json(session.post(url, json={"prompt": "a"}), 503)
    gateway.store.is_down = True
    headers = {"Authorization": f"Bearer {await ApiKeys(store).create_key('new')}"}
    await read_json(session.post(url, json={"prompt": "a"}, headers=headers), 503)
    assert await sum_metric(session, [gateway.url], "admission_rejections") == 1


async def test_refused_chained_request_counts_as_a_rejection(slow_gateway, session):
    await send_chained_requests(session, slow_gateway, 1)
    text = await (await session.get(f"{slow_gateway.url}/metrics")).text()
    assert float(re.search(r"(?m)^layerpool_admission_rejections_total\S* (\S+)", text)[1]) == 1


async def test_last_checkpoint_is_repeated_after_a_store_outage(gateway, session, store):
    gateway.backend.token_limit = 0
    stream = await create_stream(session, gateway, max_tokens=9)
    gateway.store.is_down, gateway.backend.token_limit = True, 9
    await read_events(stream)
    await asyncio.sleep(3 * SUPERVISION_INTERVAL_S)  # the request becomes idle
    gateway.store.is_down = False
    await wait_for_checkpoint(store, stream.headers["X-Request-Id"], 9)
