"""Each token and each failure that a client has seen is in every later view of its request."""

import asyncio

import pytest
from layerpool.gateway.requests.request_store import Checkpoint, RequestStore
from layerpool.gateway.requests.sent_counts import SENT_COUNTS_FILE_NAME, SentCountFile

from tests.gateway.events import read_event, read_events
from tests.gateway.fakes import get_expected_text, wait_until
from tests.gateway.test_outcomes import PAUSE_TOKEN_COUNT, BackgroundResponse, start_paused_response
from tests.gateway.test_resume import create_stream, resume_stream, wait_for_checkpoint


async def open_background_stream(session, gateway, **fields):
    body = {"input": "a", "seed": 1, "background": True, "stream": True} | fields
    stream = await session.post(f"{gateway.url}/v1/responses", json=body)
    return stream, BackgroundResponse(session, stream.headers["X-Request-Id"])


async def read_deltas(stream, token_count):
    async with asyncio.timeout(30):
        while (await read_event(stream)).get("token_index") != token_count - 1:
            pass


@pytest.mark.parametrize("top_logprobs", [0, 1])
@pytest.mark.parametrize("token_count", [20, 300])
async def test_cancellation_keeps_the_tokens_of_a_failed_gateway(
    start_gateway, session, token_count, top_logprobs
):
    first, second = await start_gateway(), await start_gateway()
    first.backend.token_limit = token_count
    stream, response = await open_background_stream(session, first, top_logprobs=top_logprobs)
    await read_deltas(stream, token_count)
    await first.stop()
    [part] = (await response.send_cancellation(second))["output"][0]["content"]
    assert part["text"] == get_expected_text(1, token_count)
    assert len(part["logprobs"]) == token_count * top_logprobs


async def test_polled_tokens_are_in_later_polls_and_in_the_outcome(start_gateway, session):
    first, second, third = [await start_gateway() for _ in range(3)]
    second.backend.token_limit = 0
    response = await start_paused_response(session, first)
    await response.get_body(second)
    first.backend.token_limit = 6
    await wait_until(lambda: len(first.backend.streams[0].token_ids) == 6)
    expected = await response.get_body(first)
    assert await response.get_body(second) == expected
    assert (await response.send_cancellation(third))["usage"]["output_tokens"] == 6


async def test_cancellation_includes_tokens_that_were_sent_before_its_commit(
    start_gateway, session, store, monkeypatch
):
    first, second = await start_gateway(), await start_gateway()
    first.backend.token_limit = 3
    stream, response = await open_background_stream(session, first)
    await read_deltas(stream, 3)

    async def commit_after_deltas(puts, *arguments, **options):
        if f"requests/outcomes/{response.id}" in puts and first.backend.token_limit == 3:
            first.backend.token_limit = 9
            await read_deltas(stream, 9)
        return await store.commit(puts, *arguments, **options)

    monkeypatch.setattr(second.store, "commit", commit_after_deltas)
    assert (await response.send_cancellation(second))["usage"]["output_tokens"] == 9
    first.backend.token_limit = 20
    assert [event["code"] for event in await read_events(stream)] == ["cancelled"]


async def test_isolated_gateway_withholds_unsaved_tokens(start_gateway, session, monkeypatch):
    monkeypatch.setattr("layerpool.gateway.requests.registry.CANCELLATION_INTERVAL_S", 3600)
    first, second = await start_gateway(), await start_gateway()
    first.backend.token_limit, first.backend.tokens_per_step = 3, 3
    stream, response = await open_background_stream(session, first)
    await read_deltas(stream, 3)
    first.store.is_down, first.backend.token_limit = True, 6
    await asyncio.sleep(3)  # exceeds the timeout of the save
    assert (await response.send_cancellation(second))["usage"]["output_tokens"] == 3
    first.store.is_down = False
    assert [event["type"] for event in await read_events(stream)] == ["error"]


async def test_cancellation_is_refused_without_an_oversized_checkpoint(
    start_gateway, session, monkeypatch
):
    first, second = await start_gateway(), await start_gateway()
    first.backend.token_limit, first.backend.tokens_per_step = 0, 1500
    stream, response = await open_background_stream(session, first)
    monkeypatch.setattr("layerpool.store.validation.MAX_COMMIT_BYTES", 1000)
    first.backend.token_limit = 1500
    await read_deltas(stream, 1500)
    assert (await response.send_cancellation(second, 400))["error"]["code"] == "request_too_large"


@pytest.mark.parametrize("max_output_tokens", [9, 1000])
async def test_cancellation_keeps_the_tokens_of_a_gateway_without_the_store(
    start_gateway, session, tmp_path, max_output_tokens
):
    """The output ends, or the leader keeps generating, while the first gateway cannot save."""
    first = await start_gateway(stall_timeout_s=5, data_directory=tmp_path)
    second = await start_gateway()
    first.backend.token_limit, second.backend.token_limit = 3, 0
    stream, response = await open_background_stream(
        session, first, max_output_tokens=max_output_tokens
    )
    await read_deltas(stream, 3)
    first.store.is_down = True
    reader = asyncio.create_task(read_events(stream))
    while not reader.done():
        first.backend.token_limit += 1
        await asyncio.sleep(0.1)
    *events, error = await reader
    assert error["code"] == "store_unavailable"
    received_count = 3 + sum("token_index" in event for event in events)
    assert (await response.send_cancellation(second))["usage"]["output_tokens"] == received_count


@pytest.mark.parametrize("top_logprobs", [0, 1])
@pytest.mark.parametrize("is_published", [False, True])
async def test_cancellation_keeps_tokens_that_the_only_gateway_sent_without_the_store(
    start_only_gateway, start_gateway, session, tmp_path, monkeypatch, is_published, top_logprobs
):
    first = await start_only_gateway()
    first.backend.token_limit = 3
    stream, response = await open_background_stream(session, first, top_logprobs=top_logprobs)
    await read_deltas(stream, 3)
    first.store.is_down = True
    for first.backend.token_limit in (9, 30):
        await read_deltas(stream, first.backend.token_limit)
    await first.stop()
    if not is_published:
        monkeypatch.setattr(SentCountFile, "publish_forever", lambda self: asyncio.sleep(0))
    second = await start_only_gateway()
    if is_published:
        await wait_until(lambda: (tmp_path / SENT_COUNTS_FILE_NAME).read_text().isspace())
        second = await start_gateway()  # as after a move to etcd
    second.backend.token_limit = 30
    body = await response.send_cancellation(second)
    [part] = body["output"][0]["content"]
    assert (body["status"], part["text"]) == ("cancelled", get_expected_text(1, 30))
    assert len(part["logprobs"]) == 30 * top_logprobs


async def test_response_that_ended_before_a_store_outage_is_streamed(gateway, session, store):
    response = await start_paused_response(session, gateway, token_count=9)
    gateway.backend.token_limit = 9
    await wait_for_checkpoint(store, response.id, 9)
    await asyncio.sleep(1)
    gateway.store.is_down = True
    async with response.open_stream(gateway) as stream:
        await read_deltas(stream, 9)


async def test_only_gateway_withholds_tokens_if_its_disk_fails_too(
    start_only_gateway, session, tmp_path
):
    gateway = await start_only_gateway(stall_timeout_s=3)
    gateway.backend.token_limit = 3
    stream, _ = await open_background_stream(session, gateway, max_output_tokens=9)
    await read_deltas(stream, 3)
    (tmp_path / SENT_COUNTS_FILE_NAME).unlink()
    gateway.store.is_down, gateway.backend.token_limit = True, 9
    assert [event["code"] for event in await read_events(stream)] == ["store_unavailable"]


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="another gateway could cancel it")
async def test_deltas_arrive_while_etcd_accepts_no_writes(start_gateway, session, tmp_path):
    gateway = await start_gateway(data_directory=tmp_path)
    gateway.backend.token_limit = 3
    stream, _ = await open_background_stream(session, gateway)
    await read_deltas(stream, 3)
    gateway.store.is_down, gateway.backend.token_limit = True, 9
    await asyncio.wait_for(read_deltas(stream, 9), 5)


async def test_stream_does_not_exceed_a_cancellation_that_is_being_committed(
    start_only_gateway, session
):
    gateway = await start_only_gateway()
    gateway.backend.token_limit = 3
    stream, response = await open_background_stream(session, gateway)
    await read_deltas(stream, 3)
    gateway.store.commits_allowed.clear()
    gateway.backend.token_limit = 6
    await read_deltas(stream, 6)
    cancellation = asyncio.create_task(response.send_cancellation(gateway))
    await wait_until(lambda: gateway.backend.streams[0].is_closed)
    gateway.backend.token_limit = 20
    await asyncio.sleep(0.3)
    gateway.store.commits_allowed.set()
    assert (await cancellation)["usage"]["output_tokens"] == 6
    assert [event["code"] for event in await read_events(stream)] == ["cancelled"]


async def poll_until_status(response, gateway, status):
    async with asyncio.timeout(15):
        while (body := await response.get_body(gateway))["status"] != status:
            await asyncio.sleep(0.1)
    return body


@pytest.mark.parametrize("code", ["generation_failed", "stream_stalled"])
async def test_poll_reports_a_failure_until_a_retry_makes_progress(start_gateway, session, code):
    first, second = await start_gateway(stall_timeout_s=2), await start_gateway()
    first.backend.failure = "no memory" if code == "generation_failed" else None
    second.backend.token_limit = 0
    response = await start_paused_response(session, first)
    body = await poll_until_status(response, first, "failed")
    assert (body["error"]["code"], body["usage"]["output_tokens"]) == (code, PAUSE_TOKEN_COUNT)
    await first.stop()
    for _ in range(2):
        assert await response.get_body(second) == body
    second.backend.token_limit = 100
    assert (await poll_until_status(response, second, "incomplete"))["error"] is None


async def test_shorter_checkpoint_does_not_replace_a_longer_one(store):
    requests = RequestStore(store)
    writer = asyncio.create_task(requests.write_forever())

    def save_checkpoint(token_count):
        checkpoint = Checkpoint(token_ids=[1] * token_count, pipeline_id=0)
        return requests.save_request("cmpl-00", checkpoint=checkpoint)

    await asyncio.gather(save_checkpoint(9), save_checkpoint(7))
    await save_checkpoint(5)
    writer.cancel()
    assert len((await requests.load_checkpoint("cmpl-00")).token_ids) == 9


@pytest.mark.parametrize("is_connected", [False, True])
async def test_resume_on_an_earlier_gateway_uses_the_saved_tokens(
    start_gateway, session, store, is_connected
):
    first, second = await start_gateway(), await start_gateway()
    first.backend.token_limit, second.backend.token_limit = 5, 150
    async with create_stream(session, first, n=2) as stream:
        request_id = (await read_event(stream))["id"]
        if not is_connected:
            stream.close()
        async with resume_stream(session, second, request_id):
            for choice_id in (request_id, f"{request_id}-01"):
                await wait_for_checkpoint(store, choice_id, 150)
        async with resume_stream(session, first, request_id, 149):
            await wait_until(lambda: len(first.backend.streams) == 4)
    assert [item.known_count for item in first.backend.streams] == [0, 0, 150, 150]


@pytest.mark.parametrize("is_published", [False, True])
async def test_poll_has_the_tokens_that_the_only_gateway_sent_without_the_store(
    start_only_gateway, session, tmp_path, monkeypatch, is_published
):
    first = await start_only_gateway()
    first.backend.token_limit = 3
    stream, response = await open_background_stream(session, first)
    await read_deltas(stream, 3)
    first.store.is_down, first.backend.token_limit = True, 300
    await read_deltas(stream, 300)
    await first.stop()
    if not is_published:
        monkeypatch.setattr(SentCountFile, "publish_forever", lambda self: asyncio.sleep(0))
    second = await start_only_gateway()
    if is_published:
        await wait_until(lambda: (tmp_path / SENT_COUNTS_FILE_NAME).read_text().isspace())
    second.backend.token_limit = 3
    poll = asyncio.create_task(response.get_body(second))
    await wait_until(lambda: second.backend.streams)
    await asyncio.wait([poll], timeout=0.5)
    second.backend.token_limit = 300
    assert (await poll)["output"][0]["content"][0]["text"] == get_expected_text(1, 300)
