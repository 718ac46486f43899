"""Whatever one key stores, another key is served, and the first can still delete and cancel."""

import asyncio
import contextlib

import openai
import pytest

from layerpool.ledger.layout import SPACE_PREFIX
from tests.batches.client import check_answers, create_lines, encode_lines
from tests.batches.test_files import create_large_file, wait_for_keys
from tests.gateway.events import read_events, read_json
from tests.gateway.fakes import get_expected_text, wait_until
from tests.gateway.key_client import count_open_streams

QUOTA_BYTES = 6 * 10**6
RESPONSE = {"input": "a", "max_output_tokens": 1900, "top_logprobs": 20, "extra_body": {"seed": 1}}


@pytest.fixture(autouse=True)
def small_quota(monkeypatch, gateway):
    monkeypatch.setattr("layerpool.store.capacity.MAX_QUOTA_BYTES", QUOTA_BYTES)
    monkeypatch.setattr("layerpool.store.sqlite.MEASUREMENT_INTERVAL_S", 0)
    gateway.store._store._next_measurement_s = 0
    gateway.backend.tokens_per_step = 50


@pytest.fixture
async def check_other_key(create_client, gateway, store):
    other = await create_client()

    async def check_key(max_fraction):
        await read_json(other.post_completion(gateway, max_tokens=1))
        entries = await store.get_prefix("")
        assert sum(len(entry.value) for entry in entries.values()) < max_fraction * QUOTA_BYTES

    return check_key


async def test_background_outputs_wait_at_the_share_of_their_key(
    user, gateway, start_gateway, store, check_other_key
):
    """Their outputs would take 0.46 MB each. The share also holds after a failover."""
    gateway.backend.token_limit = 0
    ids = [(await user.sdk.responses.create(background=True, **RESPONSE)).id for _ in range(12)]
    gateway.backend.token_limit = 10**6
    await wait_until(lambda: count_open_streams(gateway) == 0)
    await check_other_key(1 / 4)
    await gateway.kill()
    user.select_gateway(second := await start_gateway())
    second.backend.tokens_per_step = 50
    with pytest.raises(openai.InternalServerError, match="the store is full for this API key"):
        await user.sdk.responses.create(**RESPONSE)
    assert (await user.sdk.responses.retrieve(ids[-1])).status == "queued"

    for response_id in ids[:-1]:
        await user.sdk.responses.delete(response_id)
    while (response := await user.sdk.responses.retrieve(ids[-1])).status != "incomplete":
        await asyncio.sleep(0.02)
    assert response.output_text == get_expected_text(1, 1900)
    await user.sdk.responses.delete(ids[-1])
    await wait_for_keys(store, SPACE_PREFIX + user.key.key_id, [])


async def test_streams_end_with_an_error_at_the_share_of_their_key(user, gateway, check_other_key):
    gateway.backend.token_limit = 0
    body = {"prompt": "a", "max_tokens": 1900, "logprobs": 20, "stream": True}
    posts = [user.key.session.post(f"{gateway.url}/v1/completions", json=body) for _ in range(12)]
    streams = asyncio.gather(*map(read_events, posts))
    await wait_until(lambda: count_open_streams(gateway) == 12)
    gateway.backend.token_limit = 10**6
    errors = [events[-1]["error"] for events in await streams if "error" in events[-1]]
    assert errors and all("the store is full" in error["message"] for error in errors)
    await check_other_key(3 / 8)


async def test_batch_delivers_results_until_it_waits(user, check_other_key):
    lines = create_lines(2000, max_tokens=100, logprobs=20, return_token_ids=True)
    batch = await user.create_batch(lines)
    batch = await user.wait_for_batch(batch, lambda x: x.wait_reason == "store_full")
    assert batch.request_counts.completed > 0
    await check_other_key(1 / 6)
    await user.sdk.batches.cancel(batch.id)
    batch, answers, _ = await user.read_results(batch)
    check_answers(answers, 100)
    await check_other_key(1 / 4)


@pytest.mark.parametrize("is_cancelled", [False, True])
async def test_error_files_count_for_their_key(user, gateway, check_other_key, is_cancelled):
    gateway.backend.token_limit = 0
    lines = create_lines(2000, top_p=1 if is_cancelled else 7)
    file = await user.upload_file(encode_lines(lines))
    with pytest.raises(openai.APIStatusError, match=r"507 .* for this API key"):
        for _ in range(20):
            batch = await user.sdk.batches.create(
                input_file_id=file.id, endpoint=file.endpoint, completion_window="24h"
            )
            if is_cancelled:
                await user.sdk.batches.cancel(batch.id)
            batch = await user.wait_for_batch(batch)
    gateway.backend.token_limit = 1
    await check_other_key(1 / 7)


async def test_concurrent_uploads_share_the_space_of_their_key(
    user, gateway, start_gateway, check_other_key, monkeypatch
):
    monkeypatch.setattr("layerpool.gateway.batches.space.MEASUREMENT_INTERVAL_S", 0)
    urls, data = (
        [f"{item.url}/v1" for item in (gateway, await start_gateway())],
        create_large_file(50),
    )

    async def upload_file(url):
        with contextlib.suppress(openai.APIStatusError):
            await user.sdk.with_options(base_url=url).files.create(file=data, purpose="batch")

    await asyncio.gather(*map(upload_file, urls * 4))
    assert len((await user.sdk.files.list()).data) <= 2  # of 0.29 MB, in a share of 0.75 MB
    await check_other_key(1 / 4)
