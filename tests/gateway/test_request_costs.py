"""The time and the memory that one API key's requests take in a gateway are bounded."""

import asyncio
import json
import threading
from types import SimpleNamespace

import pytest

from layerpool.gateway import event_stream
from layerpool.gateway.keys.api_keys import ApiKeys
from layerpool.gateway.keys.loop_share import ITERATION_BUDGET, LoopShares
from layerpool.gateway.requests import admission, output, preparation, registry, table
from tests.gateway.conftest import create_session
from tests.gateway.events import read_events, read_json


def post_completion(session, gateway, **body):
    return session.post(f"{gateway.url}/v1/completions", json={"prompt": "a", "seed": 1} | body)


async def test_key_gets_one_budget_in_each_iteration_and_delays_no_other_key():
    shares = LoopShares()
    waiters = [shares.reserve_time("busy", ITERATION_BUDGET // 2) for _ in range(8)]
    assert waiters[:2] == [None, None]
    waiters[2].cancel()
    for expected_count in 3, 5, 6:
        assert shares.reserve_time("other", 1) is None
        await asyncio.sleep(0)
        assert [waiter.done() for waiter in waiters[2:]].count(True) == expected_count


async def test_backlog_of_one_key_delays_no_validation_of_another(gateway, session, store):
    is_released, started_texts = threading.Event(), []

    def encode_slowly(text, add_special_tokens):
        started_texts.append(text)
        assert text == "other" or is_released.wait(60)
        return [1]

    gateway.model.tokenizer.encode = encode_slowly
    try:
        for _ in range(2 * admission.ADMISSION_THREAD_COUNT):  # a disconnect frees no thread
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(post_completion(session, gateway), 0.1)
        async with create_session(await ApiKeys(store).create_key("other")) as other_session:
            await read_json(post_completion(other_session, gateway, prompt="other", max_tokens=1))
        assert started_texts.count("a") <= admission.KEY_ADMISSION_THREAD_COUNT
    finally:
        is_released.set()


@pytest.mark.parametrize("code", ["concurrency_limit_exceeded", "pool_overloaded"])
async def test_retry_at_a_limit_is_refused_before_its_prompt_is_tokenized(gateway, store, code):
    gateway.backend.token_limit, gateway.backend.queue_limit = 0, 2
    limit = 1 if code == "concurrency_limit_exceeded" else None
    key = await ApiKeys(store).create_key("limited", max_concurrent_requests=limit)
    async with create_session(key) as session, post_completion(session, gateway, stream=True):
        for _ in range(3):
            assert (await read_json(post_completion(session, gateway), 429))["error"][
                "code"
            ] == code
            gateway.model.tokenizer.encode = None  # a call would give a 500


async def test_retries_with_several_choices_are_not_tokenized(gateway, create_client):
    client = await create_client(max_concurrent_requests=2)
    await client.open_stream(gateway)
    await read_json(client.post_completion(gateway, n=2), 429)
    gateway.model.tokenizer.encode = None  # a call would give a 500
    await read_json(client.post_completion(gateway, n=2), 429)


async def test_output_of_all_choices_is_limited(gateway, session, monkeypatch):
    monkeypatch.setattr(preparation, "MAX_OUTPUT_VALUE_COUNT", 200)
    body = {"n": 4, "logprobs": 3}
    error = (await read_json(post_completion(session, gateway, max_tokens=11, **body), 400))[
        "error"
    ]
    assert error["param"] == "max_tokens" and "the limit is 10 for 4 choices" in error["message"]
    completion = await read_json(post_completion(session, gateway, **body))
    assert completion["usage"]["completion_tokens"] == 40


async def test_key_that_holds_too_much_memory_is_refused(gateway, session, store, monkeypatch):
    monkeypatch.setattr(table, "MAX_KEY_VALUE_COUNT", 100)
    gateway.backend.token_limit = 1
    async with post_completion(session, gateway, prompt="a" * 101, stream=True):
        error = (await read_json(post_completion(session, gateway), 429))["error"]
        assert "hold over 100 tokens" in error["message"]
        async with create_session(await ApiKeys(store).create_key("other")) as other_session:
            await read_json(post_completion(other_session, gateway, max_tokens=1))


async def test_simultaneous_requests_of_a_key_share_its_memory_limit(gateway, session, monkeypatch):
    monkeypatch.setattr(table, "MAX_KEY_VALUE_COUNT", 100)
    gateway.backend.token_limit = 1
    gateway.store.commits_allowed.clear()
    asyncio.get_running_loop().call_later(1, gateway.store.commits_allowed.set)
    pending = [post_completion(session, gateway, prompt="a" * 60, stream=True) for _ in range(4)]
    assert sorted(x.status for x in await asyncio.gather(*pending)) == [200, 200, 429, 429]


async def test_request_that_begins_during_a_recount_keeps_its_memory(gateway, session, monkeypatch):
    """The recount is suspended between two batches, and no further one follows it."""
    is_suspended, may_continue = asyncio.Event(), asyncio.Event()

    async def suspend_after_batch(delay_s):
        if delay_s == 0:
            is_suspended.set()
            await may_continue.wait()
        await asyncio.sleep(delay_s)

    patched_asyncio = SimpleNamespace(**vars(asyncio) | {"sleep": suspend_after_batch})
    monkeypatch.setattr(registry, "asyncio", patched_asyncio)
    monkeypatch.setattr(table, "MAX_KEY_VALUE_COUNT", 100)
    monkeypatch.setattr(registry, "SUPERVISION_BATCH_SIZE", 1)
    gateway.backend.token_limit, body = 1, {"prompt": "a" * 60, "stream": True}
    async with post_completion(session, gateway, **body) as first:
        await is_suspended.wait()
        async with post_completion(session, gateway, **body) as second:
            monkeypatch.setattr(registry, "SUPERVISION_INTERVAL_S", 3600)
            may_continue.set()
            async with post_completion(session, gateway, **body) as third:
                assert [first.status, second.status, third.status] == [200, 200, 429]


async def test_readers_of_one_request_are_limited(gateway, session, monkeypatch):
    monkeypatch.setattr(registry, "MAX_READER_COUNT", 2)
    gateway.backend.token_limit = 1
    async with post_completion(session, gateway, stream=True) as first:
        url = f"{gateway.url}/v1/streams/{first.headers['X-Request-Id']}"
        async with session.get(url) as second:
            assert second.status == 200
            assert (await read_json(session.get(url), 429))["error"]["code"] == "too_many_readers"


async def test_large_answer_is_sent_in_pieces_and_equals_the_stream(gateway, session):
    body = {"n": 3, "logprobs": 20, "max_tokens": 100}
    *chunks, _ = await read_events(post_completion(session, gateway, stream=True, **body))
    async with post_completion(session, gateway, **body) as response:
        assert response.content_length is None
        choices = (await response.json())["choices"]
    for index, choice in enumerate(choices):
        streamed = [c["choices"][0] for c in chunks if c["choices"][0]["index"] == index]
        assert len(streamed) == 100
        assert choice["logprobs"] == {
            name: [item["logprobs"][name][0] for item in streamed]
            for name in streamed[0]["logprobs"]
        }


async def test_keep_alive_never_splits_a_large_event(gateway, session, monkeypatch):
    async def wait_for_keep_alive_check(*_):
        await asyncio.sleep(0.02)

    monkeypatch.setattr(event_stream, "KEEP_ALIVE_INTERVAL_S", 0.0)
    monkeypatch.setattr(event_stream, "CHECK_INTERVAL_S", 0.005)
    monkeypatch.setattr(output.Output, "_wait_for_loop_time", wait_for_keep_alive_check)
    body = {"input": "a", "top_logprobs": 20, "max_output_tokens": 100, "stream": True}
    async with session.post(f"{gateway.url}/v1/responses", json=body) as response:
        lines = (await response.read()).splitlines()
    events = [json.loads(line[6:]) for line in lines if line.startswith(b"data: ")]
    expected = [entry for event in events if "delta" in event for entry in event["logprobs"]]
    assert len(expected) == 100
    assert events[-1]["response"]["output"][0]["content"][0]["logprobs"] == expected
