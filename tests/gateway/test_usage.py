"""The stored usage counts each token once, whichever gateways serve it."""

import asyncio

import msgspec
import pytest
from layerpool.gateway.keys.reservations import RESERVATION_PREFIX, decode_reservations
from layerpool.gateway.keys.usage_file import USAGE_FILE_NAME
from layerpool.gateway.requests.request_store import (
    CHECKPOINT_PREFIX,
    DELETION_PREFIX,
    REQUEST_PREFIX,
    Checkpoint,
    RequestStore,
    get_write_index_key,
)

from layerpool.environment import get_boot_time_s
from layerpool.gateway.keys import usage
from layerpool.gateway.keys.api_keys import ApiKeys
from layerpool.gateway.requests import registry
from layerpool.protocol.messages import TokenRun
from layerpool.security.key_digests import get_key_id
from layerpool.store.interface import StoreUnavailableError
from tests.gateway.conftest import create_session
from tests.gateway.events import read_event, read_events, read_json
from tests.gateway.fakes import wait_until

BODY = {"prompt": "abc", "max_tokens": 50}
EXPECTED_USAGE = {"request_count": 1, "prompt_token_count": 3, "completion_token_count": 50}


async def read_final_usage(store, api_key, *gateways):
    """Stop `gateways`, which saves their usage in that order."""
    for gateway in gateways:
        await gateway.stop()
    return (await usage.UsageCounters(store).read_usage())[get_key_id(api_key)]


async def wait_for_output_usage(store, api_key):
    async with asyncio.timeout(15):
        while not (await read_final_usage(store, api_key))["completion_token_count"]:
            await asyncio.sleep(0.05)


async def start_stream(session, gateway, token_count):
    """Return a stream that pauses after `token_count` tokens."""
    gateway.backend.token_limit = token_count
    response = await session.post(f"{gateway.url}/v1/completions", json=BODY | {"stream": True})
    await wait_until(lambda: len(gateway.backend.streams[0].token_ids) == token_count)
    return response, response.headers["X-Request-Id"]


@pytest.mark.parametrize("save_order", [1, -1])
async def test_tokens_that_two_gateways_serve_count_once(
    start_gateway, store, session, api_key, save_order
):
    first, second = gateways = [await start_gateway(), await start_gateway()]
    first.backend.cached_token_count = second.backend.cached_token_count = 2
    response, request_id = await start_stream(session, first, 0)
    await read_events(await session.get(f"{second.url}/v1/streams/{request_id}"))
    first.backend.token_limit = 50
    await read_events(response)
    actual = await read_final_usage(store, api_key, *gateways[::save_order])
    assert actual == EXPECTED_USAGE | {"cached_token_count": 2}


async def test_resume_restores_usage_that_a_failed_gateway_did_not_save(
    start_gateway, store, session, api_key
):
    first, second = await start_gateway(), await start_gateway()
    response, request_id = await start_stream(session, first, 20)
    first.store.is_down = True
    response.close()
    await read_events(await session.get(f"{second.url}/v1/streams/{request_id}"))
    assert await read_final_usage(store, api_key, first, second) == EXPECTED_USAGE


async def test_save_whose_reply_is_lost_counts_once(
    start_gateway, store, session, api_key, monkeypatch
):
    monkeypatch.setattr(usage, "SAVE_INTERVAL_S", 0.05)
    gateway, lost_revisions = await start_gateway(), []

    async def commit_and_lose_reply(puts, *arguments, **options):
        revision = await store.commit(puts, *arguments, **options)
        if usage.TOTAL_PREFIX + get_key_id(api_key) in puts and not lost_revisions:
            lost_revisions.append(revision)
            raise StoreUnavailableError("the reply was lost")
        return revision

    gateway.store.commit = commit_and_lose_reply
    await read_json(session.post(f"{gateway.url}/v1/completions", json=BODY))
    await wait_until(lambda: lost_revisions)
    assert await read_final_usage(store, api_key, gateway) == EXPECTED_USAGE


async def test_concurrent_saves_of_many_requests(
    start_gateway, store, session, api_key, monkeypatch
):
    monkeypatch.setattr(usage, "SAVE_INTERVAL_S", 0.01)
    gateways, request_count = [await start_gateway() for _ in range(3)], 150

    async def read_on_all_gateways():
        url = f"{gateways[0].url}/v1/completions"
        responses = [await session.post(url, json=BODY | {"stream": True})]
        path = f"/v1/streams/{responses[0].headers['X-Request-Id']}"
        responses += [await session.get(gateway.url + path) for gateway in gateways[1:]]
        await asyncio.gather(*map(read_events, responses))

    await asyncio.gather(*(read_on_all_gateways() for _ in range(request_count)))
    expected = {name: request_count * count for name, count in EXPECTED_USAGE.items()}
    assert await read_final_usage(store, api_key, *gateways) == expected


async def test_request_of_release_0_2_is_not_counted_again(start_gateway, store, session, api_key):
    first, second = await start_gateway(), await start_gateway()
    response, request_id = await start_stream(session, first, 20)
    response.close()
    async with asyncio.timeout(15):
        while len((await RequestStore(store).load_checkpoint(request_id)).token_ids) < 20:
            await asyncio.sleep(0.05)
    await first.stop()
    record = msgspec.msgpack.decode((await store.get(REQUEST_PREFIX + request_id)).value)
    puts = {REQUEST_PREFIX + request_id: msgspec.msgpack.encode(record | {"format_version": 2})}
    await store.commit(puts, deletes=[f"requests/usage/{request_id}"])
    await read_events(await session.get(f"{second.url}/v1/streams/{request_id}"))
    assert await read_final_usage(store, api_key, second) == EXPECTED_USAGE


async def test_answer_is_counted_in_the_store_before_it_ends(
    gateway, store, session, api_key, monkeypatch
):
    monkeypatch.setattr(usage, "SAVE_TIMEOUT_S", 30, raising=False)
    await read_json(session.post(f"{gateway.url}/v1/completions", json=BODY))
    gateway.store.is_down = True
    assert await read_final_usage(store, api_key, gateway) == EXPECTED_USAGE


@pytest.mark.parametrize("has_expired", [False, True])
async def test_usage_survives_a_stop_without_the_store_and_counts_once(
    start_gateway, store, session, api_key, tmp_path, has_expired
):
    gateway = await start_gateway(data_directory=tmp_path)
    response, request_id = await start_stream(session, gateway, 0)
    gateway.store.is_down, gateway.backend.token_limit = True, 50
    await read_events(response)
    await gateway.stop()
    content = (tmp_path / USAGE_FILE_NAME).read_bytes()
    for _ in range(2):  # the second start finds an outdated file, as after a crash
        (tmp_path / USAGE_FILE_NAME).write_bytes(content)
        gateway = await start_gateway(data_directory=tmp_path)
        assert await read_final_usage(store, api_key, gateway) == EXPECTED_USAGE
        if has_expired:
            keys = [f"requests/usage/{request_id}", get_write_index_key(request_id)]
            await store.commit(deletes=keys)


async def test_damaged_usage_file_is_reported(start_gateway, session, tmp_path, caplog):
    (tmp_path / USAGE_FILE_NAME).write_bytes(b"[{\xff")
    gateway = await start_gateway(data_directory=tmp_path)
    await read_json(session.post(f"{gateway.url}/v1/completions", json=BODY))
    assert USAGE_FILE_NAME in caplog.text


@pytest.mark.parametrize(("stop", "expected_count"), [([], 20), (["bc"], 3)])
async def test_orphaned_output_counts_up_to_its_stop_string(
    start_gateway, store, session, api_key, stop, expected_count
):
    first, second = await start_gateway(), await start_gateway()
    first.backend.token_limit = 0
    body = BODY | {"stream": True, "stop": stop}
    async with session.post(f"{first.url}/v1/completions", json=body) as response:
        first.store.is_down = True
    request_id = response.headers["X-Request-Id"]
    second.store.is_down = True
    second.backend.orphaned_outputs = [
        TokenRun(name, 0, list(b"abcd" * 5)) for name in (request_id, request_id, "cmpl-expired")
    ]
    await wait_until(lambda: not second.backend.orphaned_outputs)
    second.store.is_down = False
    await wait_for_output_usage(store, api_key)
    actual = await read_final_usage(store, api_key, first, second)
    assert actual == EXPECTED_USAGE | {"completion_token_count": expected_count}


async def test_orphaned_output_counts_after_its_deletion(start_gateway, store, session, api_key):
    first, second = await start_gateway(), await start_gateway()
    first.backend.token_limit = 0
    body = {"input": "abc", "stream": True}
    async with session.post(f"{first.url}/v1/responses", json=body) as response:
        first.store.is_down = True
    request_id = response.headers["X-Request-Id"]
    await read_json(session.delete(f"{second.url}/v1/responses/{request_id}"))
    await store.commit({DELETION_PREFIX + "resp_0": b"1"})  # as 0.3.0 wrote it
    second.backend.orphaned_outputs = [
        TokenRun(name, 0, list(b"abcd"), 2) for name in (request_id, request_id, "resp_0")
    ]
    await wait_for_output_usage(store, api_key)
    assert await read_final_usage(store, api_key, first, second) == {
        "request_count": 1,
        "prompt_token_count": len("user: abc\n"),
        "cached_token_count": 2,
        "completion_token_count": 4,
    }


@pytest.mark.parametrize("is_saved", [False, True])
async def test_request_that_expires_during_a_suspension_counts_once(
    start_gateway, store, session, api_key, monkeypatch, is_saved
):
    monkeypatch.setattr(usage, "MIN_SAVE_INTERVAL_S", 10)
    first, second = await start_gateway(), await start_gateway()
    response, request_id = await start_stream(session, first, 10)
    if is_saved:
        await first.api_keys.usage.save_usage()
    first.store.is_down, first.backend.token_limit = True, 20
    await wait_until(lambda: len(first.backend.streams[0].token_ids) == 20)
    response.close()
    await wait_until(lambda: first.backend.streams[0].is_closed)
    await read_events(await session.get(f"{second.url}/v1/streams/{request_id}"))
    await second.stop()
    # The index stays, because the first gateway's next checkpoint would write it again.
    await store.commit(deletes=[f"requests/usage/{request_id}", REQUEST_PREFIX + request_id])
    wake_time_s = get_boot_time_s() + 7200
    monkeypatch.setattr(usage, "get_boot_time_s", lambda: wake_time_s, raising=False)
    first.store.is_down = False
    assert await read_final_usage(store, api_key, first) == EXPECTED_USAGE


async def test_request_leaves_the_memory_during_a_suspension(gateway, store, session, monkeypatch):
    request_id = (await read_json(session.post(f"{gateway.url}/v1/completions", json=BODY)))["id"]
    await asyncio.sleep(3 * registry.SUPERVISION_INTERVAL_S)  # it is idle
    await store.commit(deletes=[REQUEST_PREFIX + request_id])
    wake_time_s = get_boot_time_s() + 7200
    monkeypatch.setattr(registry, "get_boot_time_s", lambda: wake_time_s, raising=False)
    await asyncio.sleep(3 * registry.SUPERVISION_INTERVAL_S)
    await read_json(session.get(f"{gateway.url}/v1/streams/{request_id}"), 404)


async def test_gateway_deletes_old_days_repeatedly(start_gateway, store, monkeypatch):
    monkeypatch.setattr(usage, "RETENTION_INTERVAL_S", 0.05)
    await start_gateway()
    day_count = usage.RETENTION_DAY_COUNT + usage.RETENTION_MARGIN_DAY_COUNT
    prefixes = [usage.get_daily_prefix(usage.get_day_index() - i) for i in range(day_count + 3)]
    for _ in range(2):
        await store.commit({f"{prefix}key": b"{}" for prefix in prefixes})
        async with asyncio.timeout(15):
            while await store.get_prefix(prefixes[-1]):
                await asyncio.sleep(0.05)
        assert await store.get_prefix(prefixes[usage.RETENTION_DAY_COUNT])


@pytest.mark.parametrize(
    ("path", "body", "expected_count"),
    [
        ("completions", {"prompt": "abc", "stream": True}, 3),
        ("completions", {"prompt": ["abc", "de"], "n": 2, "stream": True}, 5),
        ("responses", {"input": "abc", "stream": True}, 10),
        ("responses", {"input": "abc", "background": True}, 10),
    ],
)
async def test_prompt_counts_after_a_crash_before_its_first_token(
    gateway, store, session, api_key, monkeypatch, path, body, expected_count
):
    async def skip_save(self):
        """Stands for a crash before the next periodic save."""

    monkeypatch.setattr(usage.UsageCounters, "save_usage", skip_save)
    monkeypatch.setattr(usage, "SAVE_TIMEOUT_S", 30)
    gateway.backend.token_limit = 0
    async with session.post(f"{gateway.url}/v1/{path}", json=body):
        gateway.store.is_down = True
    assert (await read_final_usage(store, api_key, gateway))["prompt_token_count"] == expected_count


def block_commits_after_admission(gateway, monkeypatch):
    open_stream = gateway.backend.open_stream

    def block_and_open_stream(*arguments):
        gateway.store.commits_allowed.clear()
        return open_stream(*arguments)

    monkeypatch.setattr(usage, "SAVE_TIMEOUT_S", 30)
    monkeypatch.setattr(gateway.backend, "open_stream", block_and_open_stream)


async def test_first_token_does_not_wait_for_the_usage_of_its_prompt(gateway, session, monkeypatch):
    block_commits_after_admission(gateway, monkeypatch)
    async with asyncio.timeout(15):
        response, _ = await start_stream(session, gateway, 1)
        assert (await read_event(response))["choices"][0]["token_index"] == 0
    gateway.store.commits_allowed.set()


async def test_stream_that_is_closed_before_its_status_is_released(gateway, store, monkeypatch):
    block_commits_after_admission(gateway, monkeypatch)
    secret = await ApiKeys(store).create_key("ana", max_tokens_per_day=100)
    async with create_session(secret) as session:
        start = asyncio.create_task(start_stream(session, gateway, 0))
        await wait_until(lambda: gateway.backend.streams)
        start.cancel()
        await wait_until(lambda: gateway.backend.streams[0].is_closed)
    gateway.store.commits_allowed.set()
    await gateway.stop()
    assert not decode_reservations(await store.get(RESERVATION_PREFIX + get_key_id(secret)))


@pytest.mark.parametrize("is_polled", [False, True])
async def test_response_stays_deleted_after_a_suspension_that_outlasts_its_marker(
    start_gateway, store, session, api_key, monkeypatch, is_polled
):
    monkeypatch.setattr(registry, "CANCELLATION_INTERVAL_S", 3600 if is_polled else 0.1)
    first, second = await start_gateway(), await start_gateway()
    first.backend.token_limit = 10
    body = {"input": "abc", "background": True, "ignore_eos": True}
    request_id = (await read_json(session.post(f"{first.url}/v1/responses", json=body)))["id"]
    await wait_until(lambda: len(first.backend.streams[0].token_ids) == 10)
    await first.api_keys.usage.save_usage()
    first.store.is_down = True
    await read_json(session.delete(f"{second.url}/v1/responses/{request_id}"))
    await second.stop()
    await store.commit(deletes=[x for x in await store.get_prefix("requests/") if request_id in x])
    checkpoint = Checkpoint(token_ids=[97], pipeline_id=0)  # the first write after the suspension
    await store.commit({CHECKPOINT_PREFIX + request_id: msgspec.msgpack.encode(checkpoint)})
    wake_time_s = get_boot_time_s() + 7200
    for module in usage, registry:
        monkeypatch.setattr(module, "get_boot_time_s", lambda: wake_time_s)
    first.store.is_down = False
    if is_polled:
        await read_json(session.get(f"{first.url}/v1/responses/{request_id}"), 404)
    await wait_until(lambda: first.backend.streams[0].is_closed, 5)
    counts = await read_final_usage(store, api_key, first)
    assert (counts["request_count"], counts["prompt_token_count"]) == (1, 10)
    assert not (await RequestStore(store).load_checkpoint(request_id)).token_ids
