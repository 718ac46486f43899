"""The gateway at the size and operation limits of its stores."""

import asyncio

import pytest

from layerpool.gateway.keys.api_keys import ApiKeys
from layerpool.models.interface import TokenLogprobs
from layerpool.store.etcd import EtcdStore
from tests.coordinator.cluster import Cluster
from tests.gateway.conftest import create_session
from tests.gateway.events import read_events, read_json
from tests.gateway.fakes import FakeModel, get_expected_text, wait_until

ETCD_DEFAULTS = {"max-request-bytes": 1536 * 1024, "max-txn-ops": 128}

pytestmark = pytest.mark.filterwarnings("ignore:Sending a large body")


@pytest.fixture
async def etcd_store(tmp_path):
    cluster = Cluster(tmp_path, ETCD_DEFAULTS)
    try:
        await cluster.create_pool(1)
        yield EtcdStore(cluster.client, "test")
    finally:
        await cluster.close()


async def check_requests(start_gateway, store, prompt_token_counts):
    """Send the prompts at once, and resume the first request on another gateway."""
    model = FakeModel(max_context_tokens=10**7)
    first, second = await start_gateway(store, model=model), await start_gateway(store, model=model)
    bodies = [{"prompt": "a" * n, "seed": 1, "max_tokens": 1} for n in prompt_token_counts]
    async with create_session(await ApiKeys(store).create_key("user")) as session:
        requests = [session.post(f"{first.url}/v1/completions", json=body) for body in bodies]
        answers = await asyncio.gather(*map(read_json, requests))
        assert [answer["usage"]["prompt_tokens"] for answer in answers] == prompt_token_counts
        await first.kill()
        events = await read_events(session.get(f"{second.url}/v1/streams/{answers[0]['id']}"))
        assert events[0]["choices"][0]["text"] == get_expected_text(1, 1)
    await second.stop()


@pytest.mark.multiprocess
async def test_etcd_with_default_limits(etcd_store, start_gateway):
    """The first prompt exceeds gRPC's limit, and the second one etcd's."""
    await check_requests(start_gateway, etcd_store, [2_200_000, 1_600_000, *[1] * 300])


async def test_store_with_a_limit_below_the_ledgers_batches(store, start_gateway, monkeypatch):
    monkeypatch.setattr("layerpool.store.validation.MAX_COMMIT_BYTES", 100_000)
    await check_requests(start_gateway, store, [700_000, 700_000, *[30_000] * 20, 1])


async def test_record_above_the_limit_is_refused(start_gateway, session, monkeypatch):
    monkeypatch.setattr("layerpool.gateway.requests.admission.MAX_RECORD_BYTES", 600_000)
    gateway = await start_gateway(model=FakeModel(max_context_tokens=10**6))
    url = f"{gateway.url}/v1/completions"
    refusal, completion = await asyncio.gather(
        read_json(session.post(url, json={"prompt": "a" * 700_000, "max_tokens": 1}), 400),
        read_json(session.post(url, json={"prompt": "a", "max_tokens": 1})),
    )
    assert refusal["error"]["code"] == "request_too_large"
    assert "state store" in refusal["error"]["message"]
    assert completion["usage"]["completion_tokens"] == 1


@pytest.mark.parametrize("action", ["poll", "cancel"])
async def test_background_output_above_the_limit_of_the_store_is_readable(
    start_gateway, session, monkeypatch, action
):
    """The gateway does not know the limit, as with an existing etcd's `--max-request-bytes`."""
    monkeypatch.setattr("layerpool.store.validation.MAX_COMMIT_BYTES", 200_000)
    logprobs = TokenLogprobs(-0.1, [255] * 20, [-0.1] * 20)
    monkeypatch.setattr("tests.gateway.fakes.TokenLogprobs", lambda *_: logprobs)
    first, second = await start_gateway(), await start_gateway()
    first.backend.tokens_per_step, first.backend.token_limit = 100, 1900
    body = {"input": "a", "seed": 1, "background": True, "top_logprobs": 20}
    body["max_output_tokens"] = 1900 + (action == "cancel")
    created = await read_json(session.post(f"{first.url}/v1/responses", json=body))
    await wait_until(lambda: len(first.backend.streams[0].token_ids) == 1900)
    url = f"{second.url}/v1/responses/{created['id']}"
    response = await read_json(
        session.post(f"{url}/cancel") if action == "cancel" else session.get(url)
    )
    assert response["status"] == ("cancelled" if action == "cancel" else "incomplete")
    [part] = response["output"][0]["content"]
    assert (part["text"], len(part["logprobs"])) == (get_expected_text(1, 1900), 1900)
