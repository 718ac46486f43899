import asyncio
import time
from unittest.mock import AsyncMock

import pytest

from layerpool.gateway.keys.api_keys import ApiKeys
from layerpool.store.sqlite import SqliteStore
from tests.gateway.events import join_text, read_event, read_events, read_json
from tests.gateway.fakes import FakeModel, get_expected_text, wait_until
from tests.gateway.stored_requests import (
    wait_for_state,
    wait_for_stored_tokens,
    wait_until_removed,
)


def create_stream(session, gateway, **body):
    body = {"prompt": "a", "seed": 1, "stream": True, "max_tokens": 200} | body
    return session.post(f"{gateway.url}/v1/completions", json=body)


def resume_stream(session, gateway, request_id, cursor=None, **options):
    query = {} if cursor is None else {"starting_after": cursor}
    return session.get(f"{gateway.url}/v1/streams/{request_id}", params=query, **options)


async def create_and_disconnect(session, gateway, **body):
    async with create_stream(session, gateway, **body) as response:
        return response.headers["X-Request-Id"]


async def test_every_cursor_continues_exactly(start_gateway, session):
    first = await start_gateway()
    first.backend.script = "日本🙂 EN-é ENDE"
    body = {"stop": "END", "return_token_ids": True, "stream_options": {"include_usage": True}}
    expected = await read_events(create_stream(session, first, **body))
    assert join_text(expected[:-2]) == "日本🙂 EN-é "
    await first.stop()
    for cursor in range(-1, len(expected) - 2):
        other = await start_gateway()
        other.backend.script = first.backend.script
        events = await read_events(resume_stream(session, other, expected[0]["id"], cursor))
        assert events == expected[cursor + 1 :]
        await other.stop()


async def test_cursor_ahead_of_the_checkpoint(start_gateway, session, store):
    first, second = await start_gateway(), await start_gateway()
    first.backend.token_limit = 150
    async with create_stream(session, first) as response:
        request_id = response.headers["X-Request-Id"]
        await wait_for_stored_tokens(store, request_id, 128)
        await first.stop()
    events = await read_events(resume_stream(session, second, request_id, 169))
    assert join_text(events) == get_expected_text(1, 200)[170:]
    assert 128 <= second.backend.streams[0].known_count <= 150


async def test_relocated_request_resumes_on_its_new_pipeline(start_gateway, session, store):
    first, second = await start_gateway(), await start_gateway()
    first.backend.token_limit = 5
    async with create_stream(session, first) as response:
        request_id = response.headers["X-Request-Id"]
        first.backend.streams[0].pipeline_id = 9
        await wait_for_state(store, request_id, lambda state: state.pipeline_id == 9)
        await read_events(resume_stream(session, second, request_id, 0))
    assert second.backend.streams[0].pipeline_id == 9


async def test_finished_request_needs_no_computation(start_gateway, session, store):
    first, second = await start_gateway(), await start_gateway()
    expected = await read_events(create_stream(session, first, max_tokens=5))
    await wait_for_stored_tokens(store, expected[0]["id"], 5)
    assert await read_events(resume_stream(session, second, expected[0]["id"])) == expected
    assert not second.backend.streams


async def test_request_survives_a_restart_of_the_store(start_gateway, session, store, tmp_path):
    first = await start_gateway()
    request_id = await create_and_disconnect(session, first)
    await first.stop()
    await store.close()
    reopened_store = SqliteStore(tmp_path / "state.db")
    second = await start_gateway(reopened_store)
    events = await read_events(resume_stream(session, second, request_id, -1))
    assert join_text(events) == get_expected_text(1, 200)
    await reopened_store.close()


async def test_old_connection_does_not_stop_the_resumed_one(gateway, session):
    gateway.backend.token_limit = 1
    async with create_stream(session, gateway) as old_response:
        request_id = (await read_event(old_response))["id"]
        new_response = await resume_stream(session, gateway, request_id, 0)
    await asyncio.sleep(0.1)
    gateway.backend.token_limit = 200
    assert join_text(await read_events(new_response)) == get_expected_text(1, 200)[1:]
    assert len(gateway.backend.streams) == 1


async def test_resume_while_the_store_is_unavailable(start_gateway, session):
    first, second = await start_gateway(), await start_gateway()
    request_id = await create_and_disconnect(session, first)
    first.store.is_down = second.store.is_down = True
    await asyncio.sleep(0.7)
    await read_json(resume_stream(session, second, request_id), 503)
    events = await read_events(resume_stream(session, first, request_id))
    assert join_text(events) == get_expected_text(1, 200)


async def test_failed_request_can_be_resumed(gateway, session):
    gateway.backend.token_limit, gateway.backend.failure = 2, "no memory"
    events = await read_events(create_stream(session, gateway))
    gateway.backend.token_limit = 200
    events += await read_events(resume_stream(session, gateway, events[0]["id"], 1))
    assert join_text(events) == get_expected_text(1, 200)


async def test_other_keys_cannot_resume(start_gateway, session, store, admin_key):
    first, second = await start_gateway(), await start_gateway()
    request_id = await create_and_disconnect(session, first)
    for key in (admin_key, await ApiKeys(store).create_key("other")):
        for gateway in (first, second):
            headers = {"Authorization": f"Bearer {key}"}
            await read_json(resume_stream(session, gateway, request_id, headers=headers), 404)


@pytest.mark.parametrize("cursor", ["x", "-2", "1.5", "200", "9" * 5000])
async def test_bad_cursor(gateway, session, cursor):
    request_id = await create_and_disconnect(session, gateway)
    body = await read_json(resume_stream(session, gateway, request_id, cursor), 400)
    assert body["error"]["param"] == "starting_after"


async def test_cursor_after_the_end_token(gateway, session):
    gateway.backend.script = "ab"
    request_id = await create_and_disconnect(session, gateway)
    [event] = await read_events(resume_stream(session, gateway, request_id, 3))
    assert event["error"]["param"] == "starting_after"


async def test_another_model_does_not_continue_a_request(start_gateway, session):
    first, second = await start_gateway(), await start_gateway(model=FakeModel("digest-2"))
    request_id = await create_and_disconnect(session, first)
    body = await read_json(resume_stream(session, second, request_id), 410)
    assert body["error"]["code"] == "model_changed"


@pytest.mark.parametrize(
    "has_ledger, expected_code", [(True, "pool_unavailable"), (False, "store_unavailable")]
)
async def test_gateway_that_switches_its_model_refuses_a_resume_only_temporarily(
    start_gateway, session, has_ledger, expected_code
):
    """The lease of its coordinator ends too, and with it the connection to the ledger."""
    model_changed = asyncio.Event()
    first = await start_gateway()
    options = {"model_changed": model_changed, "has_pool_model": AsyncMock(return_value=False)}
    second = await start_gateway(model=FakeModel("digest-2"), **options)
    request_id = await create_and_disconnect(session, first)
    model_changed.set()
    if not has_ledger:
        await second.ledger_host.disconnect_gateway(second)
        second.backend.is_cut_off = True
    body = await read_json(resume_stream(session, second, request_id), 503)
    assert body["error"]["code"] == expected_code


async def test_only_inactive_requests_expire(start_gateway, session, store, monkeypatch):
    first, second = [await start_gateway(request_retention_s=2.4) for _ in range(2)]
    first.backend.token_limit = 3
    async with create_stream(session, first) as response:
        active_id = response.headers["X-Request-Id"]
        start_s = time.monotonic()
        finished_id = (await read_events(create_stream(session, first, max_tokens=2)))[0]["id"]
        monkeypatch.setattr(time, "time", lambda: 4e9)
        await wait_until_removed(store, finished_id)
        assert time.monotonic() - start_s >= 2.4
        await asyncio.sleep(3)
        for gateway in (first, second):
            await read_json(resume_stream(session, gateway, finished_id), 404)
        events = await read_events(resume_stream(session, second, active_id))
        assert join_text(events) == get_expected_text(1, 200)
    await wait_until(lambda: first.backend.streams[0].is_closed)
