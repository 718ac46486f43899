"""A damaged value, an oversized write or an unexpected error fails at most its own request."""

import asyncio

import pytest

from layerpool.gateway.requests.output import Output
from layerpool.ledger import layout
from layerpool.ledger.ledger import RequestLedger
from layerpool.store.damage import log_damage
from tests.gateway.events import join_text, read_event, read_events, read_json
from tests.gateway.fakes import FakeModel, get_expected_text, wait_until
from tests.gateway.key_client import get_request_id, wait_for_result
from tests.store.damage import damage_value

pytestmark = pytest.mark.usefixtures("short_gateway_timeout")


@pytest.fixture
async def client(create_client):
    log_damage.cache_clear()
    return await create_client()


async def assert_pool_serves(client, gateway):
    answer = await read_json(client.post_completion(gateway, max_tokens=5))
    assert answer["choices"][0]["text"] == get_expected_text(1, 5)


async def stop_with_unfinished_response(start_gateway, client):
    """Return the id of a background response with one stored chunk."""
    gateway = await start_gateway()
    gateway.backend.token_limit, gateway.backend.tokens_per_step = 300, 50
    path = await client.create_background_response(gateway, max_output_tokens=400)
    await wait_for_result(lambda: client.read_usage(gateway), (1, 10, 300))
    await gateway.stop()
    return path.rpartition("/")[2]


@pytest.mark.parametrize(
    "key_format", ["ledger/active/{}", "ledger/content/{}/record/0", "ledger/content/{}/output/0"]
)
async def test_damaged_value_fails_only_its_request(
    start_gateway, store, client, create_client, caplog, key_format
):
    response_id = await stop_with_unfinished_response(start_gateway, client)
    await damage_value(store, store_key := key_format.format(response_id))
    gateway = await start_gateway()
    await assert_pool_serves(client, gateway)
    await wait_for_result(lambda: store.list_revisions(layout.ACTIVE_PREFIX), {})
    url = f"{gateway.url}/v1/responses/{response_id}"
    async with client.session.get(url) as response:
        assert "is damaged" in (await response.json())["error"]["message"]
    assert sum(store_key in message for message in caplog.messages) == 1
    await read_json((await create_client()).session.delete(url), 404)
    await read_json(client.session.delete(url))
    assert not await store.list_revisions(layout.get_content_prefix(response_id))


async def test_resume_of_a_damaged_stream_names_the_damage(start_gateway, store, client):
    gateway = await start_gateway()
    stream = await client.create_closed_stream(gateway, 5)
    await gateway.stop()
    await damage_value(store, layout.INACTIVE_PREFIX + get_request_id(stream))
    [event] = await read_events(
        client.resume_stream(await start_gateway(), stream, starting_after=4)
    )
    assert event["error"]["code"] == "request_damaged"


async def test_release_of_a_damaged_stream_ends_all_reservations(start_gateway, store, client):
    gateway = await start_gateway()
    stream = await client.open_stream(gateway, n=2)
    await gateway.stop()
    assert len(await store.list_revisions(layout.ACTIVE_PREFIX)) == 2
    await damage_value(store, layout.get_record_key(get_request_id(stream), 0))
    await client.release_stream(await start_gateway(), stream)
    assert not await store.list_revisions(layout.ACTIVE_PREFIX)


@pytest.mark.parametrize("prefix", ["ledger/head", "usage/", "daily-usage/"])
async def test_damaged_shared_value_stops_no_request(start_gateway, store, client, prefix):
    response_id = await stop_with_unfinished_response(start_gateway, client)
    [store_key] = await store.list_revisions(prefix)
    await damage_value(store, store_key)
    gateway = await start_gateway()
    url = f"{gateway.url}/v1/responses/{response_id}"
    events = await read_events(client.session.get(url, params={"stream": "true"}))
    assert events[-1]["response"]["output"][0]["content"][0]["text"] == get_expected_text(1, 400)
    assert await store.get(store_key)


@pytest.mark.parametrize("prefix", ["ledger/inactive/", "ledger/expiry/"])
async def test_requests_expire_despite_a_damaged_value(start_gateway, store, client, prefix):
    gateway = await start_gateway()
    for _ in range(3):
        await assert_pool_serves(client, gateway)
    await gateway.stop()
    await damage_value(store, min(await store.list_revisions(prefix)))
    await start_gateway(request_retention_s=0.1)

    async def list_request_keys():
        keys = await store.list_revisions("ledger/")
        return [key for key in keys if "cmpl-" in key]

    await wait_for_result(list_request_keys, [])


@pytest.mark.parametrize("prompt_token_count", [30_000, 100_000])
async def test_record_above_the_limit_of_the_store_blocks_no_other_write(
    start_gateway, store, client, monkeypatch, prompt_token_count
):
    monkeypatch.setattr("layerpool.store.validation.MAX_COMMIT_BYTES", 20_000)
    gateway = await start_gateway(model=FakeModel(max_context_tokens=200_000))
    request = client.post_completion(gateway, prompt="a" * prompt_token_count, max_tokens=1)
    assert (await read_json(request, 400))["error"]["code"] == "request_too_large"
    await assert_pool_serves(client, gateway)
    assert await client.read_usage(gateway) == (1, 3, 5)
    assert len(await store.list_revisions(layout.CONTENT_PREFIX)) == 1


async def test_ledger_reloads_after_an_error_in_a_report(gateway, client, monkeypatch, caplog):
    def corrupt_state(ledger, gateway_id, report):
        monkeypatch.setattr(RequestLedger, "apply_report", apply_report)
        ledger.requests[report.request_id].update_state(token_count=900)
        raise AssertionError("the cause")

    gateway.ledger_host.expects_errors, apply_report = True, RequestLedger.apply_report
    stream = await client.open_stream(gateway, max_tokens=300)
    failed_service = gateway.ledger_host.service
    monkeypatch.setattr(RequestLedger, "apply_report", corrupt_state)
    gateway.backend.token_limit, gateway.backend.tokens_per_step = 300, 50
    async with asyncio.timeout(30):
        assert join_text((await read_events(stream))[:-1]) == get_expected_text(1, 300)
    await client.wait_for_usage(gateway, 1, 3, 300)
    assert "the cause" in caplog.text
    assert gateway.ledger_host.service is not failed_service


async def test_error_in_a_resume_ends_that_stream(start_gateway, client, monkeypatch):
    async def raise_error(output):
        raise ValueError("the cause")

    first, second = await start_gateway(), await start_gateway()
    stream = await client.create_closed_stream(first, 5, stop="#")
    await client.wait_for_usage(first, 1, 3, 5)
    monkeypatch.setattr(Output, "scan_stored_tokens", raise_error)
    async with (
        asyncio.timeout(30),
        client.resume_stream(second, stream, starting_after=4) as resume,
    ):
        error = (await read_event(resume))["error"]
    assert get_request_id(stream) in error["message"] and "the cause" in error["message"]
    await assert_pool_serves(client, second)
    await wait_until(
        lambda: not second.ledger_host.service.ledger.accounts.by_key[client.key_id].running
    )
