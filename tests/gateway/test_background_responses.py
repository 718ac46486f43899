"""Background responses through outages, and on gateways that did not compute them."""

import asyncio

import pytest

from layerpool.errors import PoolUnavailableError
from layerpool.protocol.context_limits import ContextLimits
from tests.gateway.events import read_events, read_json
from tests.gateway.fakes import get_expected_text, wait_until
from tests.gateway.stored_requests import (
    read_state,
    wait_for_state,
    wait_for_stored_tokens,
    wait_until_removed,
)
from tests.gateway.test_answers import post_body
from tests.gateway.test_outcomes import (
    finish_computation,
    open_background_stream,
    read_deltas,
    start_paused_response,
)


async def test_rate_limit_of_saves_starves_no_stream(gateway, session, monkeypatch):
    monkeypatch.setattr("layerpool.ledger.persistence.MAX_WATCHED_BYTES_PER_S", 0.1)
    gateway.backend.token_limit, gateway.backend.tokens_per_step = 0, 10
    streams = [(await open_background_stream(session, gateway, top_logprobs=n))[0] for n in (1, 0)]
    for gateway.backend.token_limit in (10, 20):
        for stream in streams:
            await read_deltas(stream, gateway.backend.token_limit)


async def test_isolated_gateway_refuses_a_resume_with_only_unsaved_tokens(
    gateway, session, monkeypatch
):
    gateway.backend.token_limit, gateway.backend.tokens_per_step = 20, 20
    stream, response = await open_background_stream(session, gateway)
    await read_deltas(stream, 20)
    gateway.store.is_down, gateway.backend.token_limit = True, 40
    await wait_until(lambda: len(gateway.backend.streams[0].token_ids) == 40)
    monkeypatch.setattr(gateway.backend, "is_admitting", lambda: False)
    monkeypatch.setattr(gateway.backend, "is_leader_unreachable", lambda: True)
    url = f"{gateway.url}/v1/responses/{response.id}?stream=true&starting_after="
    async with session.get(f"{url}10") as resumed:
        await read_deltas(resumed, 20)
    async with session.get(f"{url}23") as resumed:
        assert resumed.status == 503


@pytest.mark.parametrize("action", ["cancellation", "poll", "next_turn"])
async def test_response_that_reached_a_stop_string_is_finished_on_every_gateway(
    start_gateway, session, store, action
):
    first, second = await start_gateway(), await start_gateway()
    first.model.tokenizer.stop_strings = ["bc"]
    first.backend.script, first.backend.token_limit = "a" * 298 + "bcd", 300
    second.backend.token_limit = 0
    response_id = (await read_json(post_body(session, first, input="a", background=True)))["id"]
    await wait_for_stored_tokens(store, response_id, 300)
    url = f"{second.url}/v1/responses/{response_id}"
    if action == "next_turn":
        fields = {"input": "b", "background": True, "previous_response_id": response_id}
        await read_json(post_body(session, second, **fields))
    else:
        pending = session.get(url) if action == "poll" else session.post(f"{url}/cancel")
        assert (await read_json(pending))["status"] == "completed"


async def test_deletion_of_a_cancelled_response_is_no_stream_error(gateway, session, admin_session):
    response = await start_paused_response(session, gateway)
    await response.send_cancellation(gateway)
    await read_json(session.delete(f"{gateway.url}/v1/responses/{response.id}"))
    async with admin_session.get(f"{gateway.url}/metrics") as metrics:
        text = await metrics.text()
    assert 'code="cancelled"' in text
    assert 'code="request_not_found"' not in text


async def test_response_waits_through_an_outage_that_stalls_its_stream(
    start_gateway, session, store
):
    gateway = await start_gateway(stall_timeout_s=1, request_retention_s=1)
    response = await start_paused_response(session, gateway)
    gateway.backend.refusal = PoolUnavailableError("no worker")
    assert (await read_events(response.open_stream(gateway)))[-1]["code"] == "stream_stalled"
    await asyncio.sleep(2)
    body = await response.get_body(gateway)
    assert (body["status"], body["error"], body["usage"]) == ("queued", None, None)
    gateway.backend.refusal = None
    await finish_computation(gateway)
    await wait_for_state(store, response.id, lambda state: state.phase == "completed")
    await asyncio.sleep(3)  # the retention time of interactive requests does not apply
    assert (await response.get_body(gateway))["status"] == "incomplete"
    assert len(gateway.backend.streams) == 1


async def test_interactive_request_does_not_expire_during_an_outage(start_gateway, session, store):
    gateway = await start_gateway(request_retention_s=1)
    gateway.backend.token_limit = 1
    async with post_body(session, gateway, prompt="a", stream=True) as stream:
        request_id = stream.headers["X-Request-Id"]
        gateway.backend.refusal = PoolUnavailableError("no worker")
    await asyncio.sleep(3.5)
    assert await read_state(store, request_id)
    gateway.backend.refusal = None
    await wait_until_removed(store, request_id)


async def test_unfinished_responses_continue_after_a_crash_of_every_gateway(
    start_gateway, session, store
):
    first = await start_gateway()
    first.backend.token_limit = 300
    body = {"input": "a", "background": True, "max_output_tokens": 600, "top_logprobs": 1}
    responses = [await read_json(post_body(session, first, **body, seed=i)) for i in range(6)]
    for response in responses:
        await wait_for_stored_tokens(store, response["id"], 300)
    await first.kill()
    gateways = [await start_gateway(), await start_gateway()]
    for seed, response in enumerate(responses):
        await wait_for_state(store, response["id"], lambda state: state.phase == "completed")
        result = await read_json(session.get(f"{gateways[0].url}/v1/responses/{response['id']}"))
        [part] = result["output"][0]["content"]
        assert (part["text"], len(part["logprobs"])) == (get_expected_text(seed, 600), 600)
    assert [x.known_count for gateway in gateways for x in gateway.backend.streams] == [300] * 6


async def test_failure_is_final_and_uses_the_error_code_of_the_sdk(start_gateway, session):
    first, second = await start_gateway(), await start_gateway()
    response = await start_paused_response(session, first)
    stream = await response.open_stream(second)
    first.backend.streams[0].fail("the answer violates its schema")
    *_, delta, failure, error = await read_events(stream)
    assert (failure["type"], error["code"]) == ("response.failed", "generation_failed")
    assert error["sequence_number"] == failure["sequence_number"] == delta["sequence_number"] + 1
    expected = failure["response"]
    assert expected["status"] == "failed"
    assert expected["error"] == {"code": "server_error", "message": error["message"]}
    first.backend.token_limit = 100
    for gateway in (first, second):
        assert await response.get_body(gateway) == expected
        assert await response.send_cancellation(gateway) == expected
    assert len(first.backend.streams + second.backend.streams) == 1


@pytest.mark.parametrize(
    ("possible_count", "expected_status"), [(1, "failed"), (2000, "incomplete")]
)
async def test_memory_shortage_fails_a_response_only_if_it_cannot_end(
    gateway, session, store, possible_count, expected_status
):
    response, backend = await start_paused_response(session, gateway), gateway.backend
    backend.context_limits = ContextLimits(1, possible_count, is_settled=False)
    backend.streams[0].fail("no memory", is_memory_shortage=True)
    backend.token_limit = 100
    await wait_for_state(store, response.id, lambda state: state.phase == "waiting")
    assert (await response.get_body(gateway))["status"] == "queued"
    assert len(backend.streams) == 1
    backend.context_limits = ContextLimits(possible_count, possible_count, is_settled=True)
    await wait_for_state(store, response.id, lambda state: state.phase in ("completed", "failed"))
    assert (await response.get_body(gateway))["status"] == expected_status


async def test_progress_of_a_prefill_restarts_the_stall_timeout(start_gateway, session):
    first, second = [await start_gateway(stall_timeout_s=1.5) for _ in range(2)]
    first.backend.token_limit = 0
    completion = await post_body(session, first, prompt="a", max_tokens=2, stream=True)
    _, response = await open_background_stream(session, first, max_output_tokens=2)
    remote_stream = await response.open_stream(second)
    for _ in range(16):
        await asyncio.sleep(0.25)
        for stream in first.backend.streams:
            stream.handle_change()
    first.backend.token_limit = 2
    assert (await read_events(completion))[-1] == "[DONE]"
    assert (await read_events(remote_stream))[-1]["type"] == "response.incomplete"
