"""A request costs its key no output and no reservation unless its id has left the gateway."""

import asyncio

import aiohttp
import pytest
from aiohttp import web

from layerpool.gateway.http import ApiError
from layerpool.gateway.requests.generation import Generation
from layerpool.ledger import layout
from layerpool.ledger.reading import read_active_states
from tests.gateway.events import join_text, read_events, read_json
from tests.gateway.fakes import get_expected_text, wait_until
from tests.gateway.key_client import (
    PROMPT_TOKEN_COUNT,
    RESPONSE_PROMPT_TOKEN_COUNT,
    get_request_id,
    read_error_code,
    wait_for_result,
)

DAILY_LIMIT = 600
BACKGROUND_FIELDS = [{"background": True}, {"background": True, "stream": True}]

pytestmark = pytest.mark.usefixtures("short_gateway_timeout")


@pytest.fixture
async def client(create_client):
    return await create_client(max_tokens_per_day=DAILY_LIMIT)


@pytest.fixture
def status_due(monkeypatch):
    """Withholds the next status line, and is set when it is due."""
    is_due, prepare = asyncio.Event(), web.StreamResponse.prepare

    async def withhold_status(response, request):
        if request.method == "POST" and not is_due.is_set():
            is_due.set()
            await asyncio.Event().wait()
        return await prepare(response, request)

    monkeypatch.setattr(web.StreamResponse, "prepare", withhold_status)
    return is_due


async def wait_until_inactive(store):
    await wait_for_result(lambda: read_active_states(store), ({}, []))


async def lose_confirmation(gateway, pending_response, monkeypatch):
    """Return a response whose gateway has died right after its status line."""
    with monkeypatch.context() as patch:
        patch.setattr(Generation, "confirm_id", lambda generation: None)
        response = await pending_response
        assert response.status == 200
        await gateway.kill()
    return response


@pytest.mark.parametrize("fields", [{"stream": True}, *BACKGROUND_FIELDS])
@pytest.mark.parametrize("has_ledger", [False, True])
async def test_request_without_a_status_never_runs_after_a_crash(
    start_gateway, store, client, status_due, fields, has_ledger
):
    gateways = [await start_gateway(), await start_gateway()]
    killed, other = gateways if has_ledger else reversed(gateways)
    task = asyncio.ensure_future(client.post_response(killed, **fields))
    await status_due.wait()
    await killed.kill()
    await asyncio.gather(task, return_exceptions=True)
    await wait_until_inactive(store)
    assert not (killed.backend.streams or other.backend.streams)
    assert await client.use_free_tokens(other) == DAILY_LIMIT - RESPONSE_PROMPT_TOKEN_COUNT


@pytest.mark.parametrize("fields", BACKGROUND_FIELDS)
async def test_background_request_whose_client_left_before_the_status_is_removed(
    gateway, store, client, status_due, fields
):
    task = asyncio.ensure_future(client.post_response(gateway, **fields))
    await status_due.wait()
    task.cancel()
    await wait_for_result(lambda: store.get_prefix(layout.CONTENT_PREFIX), {})
    assert await client.use_free_tokens(gateway) == DAILY_LIMIT


@pytest.mark.parametrize("is_late", [False, True])
async def test_stream_resumes_with_only_its_status(
    start_gateway, store, client, monkeypatch, is_late
):
    first, second = await start_gateway(), await start_gateway()
    if not is_late:
        monkeypatch.setattr("layerpool.ledger.ledger.GATEWAY_TIMEOUT_S", 3600)
    pending_stream = client.post_completion(second, stream=True)
    stream = await lose_confirmation(second, pending_stream, monkeypatch)
    if is_late:
        await wait_until_inactive(store)
    else:
        assert await read_error_code(client.post_completion(first)) == "daily_tokens_reserved"
    *events, last = await read_events(client.resume_stream(first, stream))
    expected_text = get_expected_text(1, DAILY_LIMIT - PROMPT_TOKEN_COUNT)
    assert (join_text(events), last) == (expected_text, "[DONE]")


@pytest.mark.parametrize("fields", BACKGROUND_FIELDS)
@pytest.mark.parametrize("case", ["early", "late", "tokens taken", "cancelled"])
async def test_read_starts_a_background_request_with_only_its_status(
    start_gateway, store, client, monkeypatch, fields, case
):
    async def read_status():
        return (await read_json(client.session.get(url)))["status"]

    first, second = await start_gateway(), await start_gateway()
    pending_response = client.post_response(second, max_output_tokens=20, **fields)
    response = await lose_confirmation(second, pending_response, monkeypatch)
    url = f"{first.url}/v1/responses/{get_request_id(response)}"
    if case != "early":
        await wait_until_inactive(store)
    if case == "tokens taken":
        await client.use_free_tokens(first)
    elif case == "cancelled":
        await read_json(client.session.post(f"{url}/cancel"))
    expected_status = {"tokens taken": "failed", "cancelled": "cancelled"}.get(case, "incomplete")
    await wait_for_result(read_status, expected_status)
    assert (await client.read_key(first))["today_token_count"] <= DAILY_LIMIT


async def test_background_request_with_a_body_runs_after_an_immediate_crash(start_gateway, client):
    first = await start_gateway()
    first.backend.token_limit = 0
    await client.create_background_response(first)
    await first.kill()
    second = await start_gateway()
    await wait_until(lambda: second.backend.streams)


@pytest.mark.parametrize("fields", BACKGROUND_FIELDS)
async def test_background_request_gets_no_body_without_its_stored_confirmation(
    gateway, client, monkeypatch, fields
):
    monkeypatch.setattr("layerpool.gateway.requests.readers.CALL_TIMEOUT_S", 0.2)
    monkeypatch.setattr(Generation, "confirm_id", lambda generation: None)
    async with client.post_response(gateway, **fields) as response:
        if fields.get("stream"):
            [event] = await read_events(response)
            assert event["code"] == "store_unavailable"
        else:
            with pytest.raises(aiohttp.ClientPayloadError):
                await response.read()


@pytest.mark.parametrize(
    "cause",
    [
        "store outage",
        pytest.param("crash", marks=pytest.mark.xfail(strict=True, reason="calls have no id")),
    ],
)
async def test_background_response_that_the_openai_package_repeats_runs_once(
    start_gateway, store, client, monkeypatch, cause
):
    """The package repeats a creation whose answer is cut after the stored confirmation."""

    async def cut_answer(*arguments):
        monkeypatch.undo()
        if cause == "store outage":
            raise ApiError(503, "store_unavailable", "the store does not answer")
        has_confirmation.set()
        await asyncio.Event().wait()

    first, second, has_confirmation = await start_gateway(), await start_gateway(), asyncio.Event()
    monkeypatch.setattr("layerpool.gateway.endpoints.responses.collect_response", cut_answer)
    url, fields = f"{second.url}/v1/responses", {"input": "a", "max_output_tokens": 5}
    options = {"json": fields | {"background": True}, "headers": {"X-Stainless-Lang": "python"}}
    async with client.session.post(url, **options) as response:
        if cause == "crash":
            await has_confirmation.wait()
            await second.kill()
        with pytest.raises(aiohttp.ClientPayloadError):
            await response.read()
    options["headers"]["X-Stainless-Retry-Count"] = "1"
    await read_json(client.session.post(f"{first.url}/v1/responses", **options))
    await wait_until_inactive(store)
    assert await client.read_usage(first) == (1, len("user: a\n"), 5)
