"""The gateway at the size and operation limits of its stores."""

import asyncio

import pytest
from layerpool.gateway.requests.request_store import (
    Checkpoint,
    RequestStore,
    get_write_index_key,
)

from layerpool.gateway.keys.api_keys import ApiKeys
from layerpool.models.interface import TokenLogprobs
from layerpool.store.etcd import EtcdStore
from tests.coordinator.cluster import Cluster
from tests.gateway.conftest import create_session
from tests.gateway.events import read_json
from tests.gateway.fakes import FakeModel, wait_until

ETCD_DEFAULTS = {"max-request-bytes": 1536 * 1024, "max-txn-ops": 128}


@pytest.fixture
async def etcd_store(tmp_path):
    cluster = Cluster(tmp_path, ETCD_DEFAULTS)
    try:
        await cluster.create_pool(1)
        yield EtcdStore(cluster.client, "test")
    finally:
        await cluster.close()


async def check_refusal(gateway, api_key, token_count):
    url = f"{gateway.url}/v1/completions"
    async with create_session(api_key) as session:
        refusal, completion = await asyncio.gather(
            read_json(session.post(url, json={"prompt": "a" * token_count, "max_tokens": 1}), 400),
            read_json(session.post(url, json={"prompt": "a", "max_tokens": 1})),
        )
    assert refusal["error"]["code"] == "request_too_large"
    assert "state store" in refusal["error"]["message"]
    assert completion["usage"]["completion_tokens"] == 1


@pytest.mark.filterwarnings("ignore:Sending a large body")
async def test_etcd_with_default_limits(etcd_store, start_gateway):
    api_key = await ApiKeys(etcd_store).create_key("user")
    gateway = await start_gateway(etcd_store, model=FakeModel(max_context_tokens=10**7))
    await check_refusal(gateway, api_key, 1_600_000)  # etcd's check
    await check_refusal(gateway, api_key, 2_200_000)  # gRPC's check
    await gateway.stop()

    requests = RequestStore(etcd_store)
    writer = asyncio.create_task(requests.write_forever())
    assert all(
        await asyncio.gather(*(requests.save_request(f"cmpl-{index}") for index in range(300)))
    )
    writer.cancel()


async def test_sqlite_at_its_size_limit(store, api_key, start_gateway, monkeypatch):
    monkeypatch.setattr("layerpool.store.validation.MAX_COMMIT_BYTES", 600_000)
    gateway = await start_gateway(model=FakeModel(max_context_tokens=10**6))
    await check_refusal(gateway, api_key, 700_000)

    requests = RequestStore(store)
    writer = asyncio.create_task(requests.write_forever())
    checkpoint = Checkpoint(token_ids=[1] * 700_000, pipeline_id=0)
    assert await requests.save_request("cmpl-00", checkpoint=checkpoint)
    assert (await requests.load_checkpoint("cmpl-00")).token_ids == []
    assert await store.get(get_write_index_key("cmpl-00"))
    writer.cancel()


@pytest.mark.parametrize("fields", [{}, {"max_output_tokens": 1900}])
async def test_background_response_ends_where_its_outcome_fits(
    gateway, session, monkeypatch, fields
):
    max_commit_bytes = 200_000
    monkeypatch.setattr("layerpool.store.validation.MAX_COMMIT_BYTES", max_commit_bytes)
    monkeypatch.setattr(
        "layerpool.gateway.requests.request_store.MAX_COMMIT_BYTES", max_commit_bytes
    )
    logprobs = TokenLogprobs(-0.1, [255] * 20, [-0.1] * 20)
    monkeypatch.setattr("tests.gateway.fakes.TokenLogprobs", lambda *_: logprobs)
    gateway.backend.tokens_per_step = 100
    body = {"input": "a", "background": True, "top_logprobs": 20} | fields
    url = f"{gateway.url}/v1/responses"
    created = await read_json(session.post(url, json=body))
    await wait_until(lambda: gateway.backend.streams[0].is_finished)
    response = await read_json(session.get(f"{url}/{created['id']}"))
    assert response["incomplete_details"] == {"reason": "max_output_tokens"}
    assert response["usage"]["output_tokens"] == created["max_output_tokens"] > 750


class UnreadableResponseError(Exception):
    pass


@pytest.mark.xfail(
    strict=True,
    raises=UnreadableResponseError,
    reason="journal/bug-background-output-exceeds-the-store.md",
)
async def test_background_response_is_readable_if_the_store_has_a_lower_limit(
    gateway, session, monkeypatch
):
    """Admission does not know the limit, as with an existing etcd's `--max-request-bytes`."""
    monkeypatch.setattr("layerpool.store.validation.MAX_COMMIT_BYTES", 200_000)
    logprobs = TokenLogprobs(-0.1, [255] * 20, [-0.1] * 20)
    monkeypatch.setattr("tests.gateway.fakes.TokenLogprobs", lambda *_: logprobs)
    gateway.backend.tokens_per_step = 100
    body = {"input": "a", "background": True, "top_logprobs": 20, "max_output_tokens": 1900}
    url = f"{gateway.url}/v1/responses"
    created = await read_json(session.post(url, json=body))
    await wait_until(lambda: gateway.backend.streams[0].is_finished)
    async with session.get(f"{url}/{created['id']}") as response:
        if response.status == 400 and "request_too_large" in await response.text():
            raise UnreadableResponseError
        assert response.status == 200
