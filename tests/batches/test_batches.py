import asyncio
import json
import time

import openai
import pytest
from openai.types import Batch
from openai.types.chat import ChatCompletion
from openai.types.responses import Response

from layerpool.errors import PoolUnavailableError
from layerpool.gateway.batches.layout import read_batch
from layerpool.store.capacity import QUOTA_FRACTIONS
from tests.batches.client import check_answers, create_line, create_lines, encode_lines
from tests.gateway.events import read_json
from tests.gateway.fakes import FakeBackend, FakeModel, get_expected_text, wait_until
from tests.gateway.key_client import count_open_streams, wait_for_result
from tests.gateway.test_answers import REASONING_TEMPLATE, start_scripted  # noqa: F401

MESSAGES = [{"role": "user", "content": "hi"}]


async def test_a_line_gets_the_answer_of_its_endpoint(user, gateway):
    bodies = {
        "/v1/completions": {"prompt": ["a", "bc"], "n": 2, "max_tokens": 300, "logprobs": 5},
        "/v1/chat/completions": {"messages": MESSAGES, "max_tokens": 300, "stop": "q"},
        "/v1/responses": {"input": "hi", "max_output_tokens": 300, "store": False},
    }
    for url, body in bodies.items():
        lines = [create_line(0, url, **body, seed=1), create_line(1, url, **body, top_p=7)]
        created = await user.create_batch(lines, metadata={"job": "night"})
        assert (created.status, created.request_counts.total) == ("validating", 2)
        batch, answers, errors = await user.read_results(created)
        Batch.model_validate(batch.to_dict())
        assert (batch.status, batch.metadata) == ("completed", {"job": "night"})
        assert batch.created_at <= batch.in_progress_at <= batch.completed_at < batch.expires_at
        assert all(stream.request.is_batch for stream in gateway.backend.streams)

        actual = answers["r0"]["response"]["body"]
        expected = await read_json(user.key.session.post(gateway.url + url, json=lines[0]["body"]))
        gateway.backend.streams.clear()
        expected |= {name: actual[name] for name in ("created", "created_at") if name in actual}
        ids = expected["id"][-32:], actual["id"][-32:]
        assert actual == json.loads(json.dumps(expected).replace(*ids))
        if url != "/v1/completions":
            (Response if url == "/v1/responses" else ChatCompletion).model_validate(actual)
        response = errors["r1"]["response"]
        assert (response["status_code"], response["body"]["error"]["param"]) == (400, "top_p")
        assert errors["r1"]["line"] == 2


async def test_batches_are_listed_for_their_key(user, create_user, gateway, admin_session):
    ids = [(await user.create_batch(create_lines(1))).id for _ in range(3)]
    assert [batch.id async for batch in user.sdk.batches.list(limit=2)] == ids[::-1]
    other = await create_user(gateway)
    assert not (await other.sdk.batches.list()).data
    for call in other.sdk.batches.retrieve, other.sdk.batches.cancel:
        with pytest.raises(openai.NotFoundError):
            await call(ids[0])
    rows = (await read_json(admin_session.get(f"{gateway.url}/admin/batches")))["batches"]
    assert {(row["id"], row["key_name"]) for row in rows} == {(x, "ana") for x in ids}
    await read_json(other.key.session.get(f"{gateway.url}/admin/batches"), 403)

    batch = await user.wait_for_batch(await user.sdk.batches.retrieve(ids[0]))
    with pytest.raises(openai.ConflictError):
        await user.sdk.batches.cancel(batch.id)
    valid = {"input_file_id": batch.input_file_id, "endpoint": batch.endpoint}
    for name, value in [
        ("completion_window", "soon"),
        ("endpoint", "/v1/responses"),
        ("input_file_id", batch.output_file_id),
    ]:
        with pytest.raises(openai.BadRequestError, match=name):
            await user.sdk.batches.create(**valid | {"completion_window": "7d", name: value})


async def start_blocked_batch(user, **options):
    """Return a batch with 3 answers, of whose other 200 lines some have tokens."""
    user.gateway.backend.token_limit = 5
    lines = [create_line(i, max_tokens=5 if i < 3 else 50) for i in range(203)]
    batch = await user.create_batch(lines, **options)
    return await user.wait_for_batch(batch, lambda x: x.request_counts.completed == 3)


async def check_early_end(user, batch, store, expected_status, expected_code):
    batch, answers, errors = await user.read_results(batch)
    assert (batch.status, len(answers)) == (expected_status, 3)
    assert getattr(batch, f"{expected_status}_at")
    check_answers(answers, 5)
    assert {result["error"]["code"] for result in errors.values()} == {expected_code}
    await user.check_usage(batch)
    await wait_until(lambda: count_open_streams(user.gateway) == 0)
    assert list(await store.get_prefix("ledger/")) == ["ledger/head"]
    return batch


async def test_cancellation_keeps_finished_results(user, store):
    batch = await start_blocked_batch(user)
    await user.sdk.files.delete(batch.input_file_id)
    await asyncio.sleep(0.2)
    assert (await user.sdk.batches.cancel(batch.id)).status == "cancelling"
    batch = await check_early_end(user, batch, store, "cancelled", "batch_cancelled")
    assert await user.sdk.batches.cancel(batch.id) == batch


async def test_finished_results_are_readable_before_the_end(user, create_user, gateway):
    batch = await start_blocked_batch(user)
    file_id = batch.partial_output_file_id
    assert (batch.output_file_id, batch.partial_error_file_id) == (None, None)
    content = (await user.sdk.files.content(file_id)).content
    answers = {result["custom_id"]: result for result in map(json.loads, content.splitlines())}
    assert len(answers) == 3
    check_answers(answers, 5)
    with pytest.raises(openai.NotFoundError):
        await (await create_user(gateway)).sdk.files.content(file_id)
    with pytest.raises(openai.ConflictError, match="has not ended"):
        await user.sdk.files.delete(file_id)

    gateway.backend.token_limit = 10**6
    batch = await user.wait_for_batch(batch)
    assert (batch.output_file_id, batch.partial_output_file_id) == (file_id, None)
    assert (await user.sdk.files.content(file_id)).content.startswith(content)


async def test_the_window_ignores_the_wall_clock(user, store, monkeypatch):
    batch = await start_blocked_batch(user, completion_window="2s")
    monkeypatch.setattr("layerpool.environment.Environment.get_unix_time_s", lambda _: 4e9)
    monkeypatch.setattr(FakeBackend, "get_unix_time_s", lambda _: 4e9)
    await asyncio.sleep(0.3)
    assert (await user.sdk.batches.retrieve(batch.id)).status == "in_progress"
    await check_early_end(user, batch, store, "expired", "batch_expired")


async def test_a_restart_after_a_clock_jump_keeps_the_window(
    user, gateway, start_gateway, store, monkeypatch
):
    batch = await start_blocked_batch(user)
    monkeypatch.setattr(FakeBackend, "get_unix_time_s", lambda _: time.time() + 10**8)

    async def has_recorded_jump():
        return (await read_batch(store, user.key.key_id, batch.id)).clock_jump_s > 0

    await wait_for_result(has_recorded_jump, True)
    await gateway.kill()
    user.select_gateway(await start_gateway())
    assert len((await user.read_results(batch))[1]) == 203


async def test_the_window_includes_the_time_without_a_coordinator(
    user, gateway, start_gateway, store, monkeypatch
):
    batch = await start_blocked_batch(user)
    await gateway.kill()
    monkeypatch.setattr(FakeBackend, "get_unix_time_s", lambda _: batch.expires_at + 1)
    user.select_gateway(await start_gateway())
    await check_early_end(user, batch, store, "expired", "batch_expired")


@pytest.mark.parametrize("url", ["/v1/chat/completions", "/v1/responses"])
async def test_usage_counts_the_reasoning_tokens(start_scripted, create_user, url):  # noqa: F811
    template = REASONING_TEMPLATE + "<think>\n"
    gateway = await start_scripted("Six</think>42", "byte_level", chat_template=template)
    user = await create_user(gateway)
    body = {"input": "hi"} if url == "/v1/responses" else {"messages": MESSAGES}
    lines = [create_line(index, url, **body) for index in range(2)]
    usage = (await user.wait_for_batch(await user.create_batch(lines))).usage
    expected_count = 2 * len(gateway.model.tokenizer.encode("Six</think>"))
    assert usage.output_tokens_details.reasoning_tokens == expected_count


async def test_a_batch_outlasts_its_short_lived_results(user, gateway, store):
    expiry = {"anchor": "created_at", "seconds": 3600}
    batch = await user.create_batch(create_lines(1), output_expires_after=expiry)
    await user.wait_for_batch(batch)
    assert (await read_batch(store, user.key.key_id, batch.id)).deadline_s >= 7 * 86400


async def test_a_model_change_keeps_finished_results(user, gateway, start_gateway, store):
    batch = await start_blocked_batch(user)
    await gateway.kill()
    user.select_gateway(await start_gateway(model=FakeModel("digest-2")))
    batch = await check_early_end(user, batch, store, "failed", "model_changed")
    assert batch.errors.data[0].code == "model_changed"


async def test_an_administrator_saves_the_results_of_a_revoked_key(user, gateway, admin_session):
    batch = await start_blocked_batch(user)
    key_url = f"{gateway.url}/admin/keys/{user.key.key_id}"
    await read_json(admin_session.get(f"{key_url}/files/{batch.input_file_id}/content"), 403)
    await read_json(admin_session.delete(key_url))
    row = {"status": "in_progress"}
    while row["status"] == "in_progress":
        [row] = (await read_json(admin_session.get(f"{gateway.url}/admin/batches")))["batches"]
    assert (row["status"], row["errors"]["data"][0]["code"]) == ("failed", "invalid_api_key")
    async with admin_session.get(f"{key_url}/files/{row['output_file_id']}/content") as response:
        assert len((await response.read()).splitlines()) == 3


async def test_a_batch_waits_for_workers_and_leaves_the_queue_free(user, gateway):
    backend = gateway.backend
    backend.token_limit, backend.queue_limit = 0, 4
    backend.refusal = PoolUnavailableError("no pipeline can take a request")
    batch = await user.create_batch(create_lines(300))
    await user.wait_for_batch(batch, lambda x: x.wait_reason == "workers")
    await wait_until(lambda: count_open_streams(gateway) == 64)
    backend.refusal = None
    await user.key.open_stream(gateway)
    assert count_open_streams(gateway) == 65
    backend.token_limit = 1
    await wait_until(lambda: count_open_streams(gateway) == 301)
    backend.token_limit = 5
    assert len((await user.read_results(batch))[1]) == 300


async def test_a_failed_line_is_not_charged(user, gateway):
    gateway.backend.token_limit, gateway.backend.failure = 8, "out of memory"
    lines = [create_line(0), create_line(1, max_tokens=20, n=2)]
    batch, answers, errors = await user.read_results(await user.create_batch(lines))
    assert (batch.status, list(answers)) == ("completed", ["r0"])
    assert errors["r1"]["response"]["body"]["error"]["code"] == "generation_failed"
    await user.check_usage(batch)


async def test_an_unexpected_error_fails_only_its_line(user, gateway):
    encode_text = gateway.model.tokenizer.encode
    gateway.model.tokenizer.encode = lambda text, _: encode_text(text) if text == "abc" else 1 / 0
    lines = [create_line(0, prompt="x"), create_line(1)]
    _, answers, errors = await user.read_results(await user.create_batch(lines))
    assert (list(answers), errors["r0"]["response"]["status_code"]) == (["r1"], 500)


async def test_lines_yield_their_slots(create_user, gateway):
    user = await create_user(gateway, max_concurrent_requests=2)
    gateway.backend.token_limit = 0
    batch = await user.create_batch(create_lines(6, n=3))
    await wait_until(lambda: count_open_streams(gateway) == 2)
    streams = [await user.key.open_stream(gateway) for _ in range(2)]
    await wait_until(
        lambda: all(x.is_closed == x.request.is_batch for x in gateway.backend.streams)
    )
    await read_json(user.key.post_completion(gateway), 429)
    for stream in streams:
        stream.close()
    gateway.backend.token_limit = 5
    _, answers, _ = await user.read_results(batch)
    assert len(answers) == 6
    check_answers(answers, 5, choice_count=3)


async def run_days(user, batch, limit):
    """Return the number of answers at the end of each day."""
    counts = []
    while True:
        batch = await user.wait_for_batch(batch, lambda x: x.wait_reason or x.completed_at)
        await asyncio.sleep(0.2)
        batch = await user.sdk.batches.retrieve(batch.id)
        assert (await user.key.read_key(user.gateway))["today_token_count"] <= limit
        counts.append(batch.request_counts.completed)
        if batch.completed_at:
            return counts
        assert batch.wait_reason == "daily_token_limit"
        user.gateway.backend.day_offset += 1
        while not (await user.key.read_key(user.gateway))["today_token_count"]:
            await asyncio.sleep(0.02)
        await asyncio.sleep(0.1)


async def test_lines_wait_for_the_next_day(create_user, gateway):
    user = await create_user(gateway, max_tokens_per_day=100)
    lines = [create_line(9, prompt="x" * 100), *create_lines(7, max_tokens=27)]
    batch = await user.create_batch(lines)
    assert await run_days(user, batch, 100) == [3, 6, 7]
    batch, answers, errors = await user.read_results(batch)
    check_answers(answers, 27)
    assert errors["r9"]["response"]["body"]["error"]["code"] == "daily_token_limit_exceeded"
    await user.check_usage(batch)


async def test_lines_without_max_tokens_run_together_and_span_days(create_user, gateway):
    user = await create_user(gateway, max_tokens_per_day=1000)
    backend = gateway.backend
    backend.script, backend.token_limit, backend.tokens_per_step = get_expected_text(1, 400), 0, 50
    batch = await user.create_batch(create_lines(4, max_tokens=None))
    await wait_until(lambda: count_open_streams(gateway) == 4)
    backend.token_limit = 1000
    assert (await run_days(user, batch, 1000))[1:] == [4]
    batch, answers, _ = await user.read_results(batch)
    assert {x["response"]["body"]["choices"][0]["text"] for x in answers.values()} == {
        backend.script
    }
    await user.check_usage(batch)


async def test_a_batch_pauses_before_the_store_is_full(user, gateway, store):
    gateway.backend.token_limit = 0
    batch = await user.create_batch(create_lines(100))
    await wait_until(lambda: count_open_streams(gateway) == 64)
    store._capacity.record_measurement(35 * 10**6, 10**8)
    store._capacity.record_measurement = lambda *_: None
    gateway.backend.token_limit = 5
    batch = await user.wait_for_batch(batch, lambda x: x.wait_reason == "store_full")
    await read_json(user.key.post_completion(gateway, max_tokens=1))
    store._capacity._used_bytes = 0
    assert len((await user.read_results(batch))[1]) == 100


async def test_a_full_key_pauses_only_its_own_batches(
    user, create_user, gateway, store, monkeypatch
):
    """The three files of a batch count 49 kB, six others 98 kB, and 140 kB are free."""
    monkeypatch.setitem(QUOTA_FRACTIONS, "file", 1)
    files = [await user.upload_file(encode_lines(create_lines(1))) for _ in range(6)]
    other, record_measurement = await create_user(gateway), store._capacity.record_measurement
    inputs = [await x.upload_file(encode_lines(create_lines(3))) for x in (user, other)]
    store._capacity.record_measurement = lambda *_: None
    record_measurement(10**7 - 140_000, 3 * 10**7)
    batch, other_batch = [
        await x.sdk.batches.create(
            input_file_id=y.id, endpoint="/v1/completions", completion_window="24h"
        )
        for x, y in zip((user, other), inputs, strict=True)
    ]
    await user.wait_for_batch(batch, lambda x: x.wait_reason == "store_full")
    assert len((await other.read_results(other_batch))[1]) == 3
    for file in files:
        await user.sdk.files.delete(file.id)
    assert len((await user.read_results(batch))[1]) == 3


async def test_the_reads_of_finished_lines_overlap(user, gateway, store, monkeypatch):
    """On a busy coordinator each round of reads is slow, so their number limits the results."""
    gateway.backend.token_limit = 0
    batch = await user.create_batch(create_lines(64))
    await wait_until(lambda: count_open_streams(gateway) == 64)
    get_entry, running_keys, overlap_counts = store.get, set(), []

    async def get_slowly(key):
        if key.startswith("ledger/content/"):
            running_keys.add(key)
            overlap_counts.append(len(running_keys))
            await asyncio.sleep(0.3)
            running_keys.discard(key)
        return await get_entry(key)

    monkeypatch.setattr(store, "get", get_slowly)
    gateway.backend.token_limit = 5
    assert len((await user.read_results(batch))[1]) == 64
    assert max(overlap_counts) >= 32
