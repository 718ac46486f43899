"""A token is sent only after its usage is in the gateway's log, unless the disk fails."""

import asyncio
import shutil
import threading

import pytest
from layerpool.gateway.keys.usage_file import UsageFile
from layerpool.gateway.keys.usage_log import USAGE_LOG_NAME, UsageLog

from layerpool.gateway.keys import usage_file, usage_log
from layerpool.gateway.keys.api_keys import ApiKeys
from layerpool.gateway.keys.usage import UsageCounters
from tests.gateway.conftest import create_session
from tests.gateway.events import read_event, read_events, read_json
from tests.gateway.fakes import FakeModel, wait_until
from tests.gateway.test_resume import create_stream, resume_stream
from tests.gateway.test_usage import BODY, read_final_usage, start_stream


@pytest.fixture
def directory(tmp_path, monkeypatch):
    """A data directory in which only the log is written before a stop."""
    monkeypatch.setattr(usage_file, "WRITE_INTERVAL_S", 3600)
    (path := tmp_path / "live").mkdir()
    return path


async def crash_gateway(gateway, directory):
    """Return the data directory as a kill would leave it."""
    gateway.store.is_down = True
    image_directory = shutil.copytree(directory, directory.with_name("image"))
    await gateway.stop()
    return image_directory


def restore_counts(directory):
    usage = UsageCounters(store=None)
    file = UsageFile(directory, usage)
    file.restore_usage()
    counts = {
        x.request_id: usage.get_unsaved_totals(x.request_id)["completion_token_count"]
        for x in usage.list_unsaved_updates()
    }
    return usage, file, counts


async def log_tokens(usage, request_id, token_count):
    usage.add_usage("key", request_id, "completion_token_count", 1, token_count)
    await usage.wait_for_log_write(request_id)


async def test_sent_tokens_count_after_a_crash_under_another_model(
    start_gateway, store, session, api_key, directory, monkeypatch
):
    monkeypatch.setattr(usage_log, "DISK_TIMEOUT_S", 30)
    first = await start_gateway(data_directory=directory)
    response, _ = await start_stream(session, first, 0)
    first.store.is_down, first.backend.token_limit = True, 20
    for _ in range(20):
        await read_event(response)
    image_directory = await crash_gateway(first, directory)
    second = await start_gateway(data_directory=image_directory, model=FakeModel("digest-2"))
    assert (await read_final_usage(store, api_key, second))["completion_token_count"] == 20


async def test_cached_tokens_survive_a_crash_while_the_store_refuses_writes(
    start_gateway, session, directory, monkeypatch
):
    monkeypatch.setattr(usage_log, "DISK_TIMEOUT_S", 30)
    first = await start_gateway(data_directory=directory)
    first.backend.cached_token_count, first.backend.token_limit = 32, 0
    stream = await create_stream(session, first, stream_options={"include_usage": True})
    first.store.is_down, first.backend.token_limit = True, 200
    expected = await read_events(stream)
    image_directory = await crash_gateway(first, directory)
    monkeypatch.setattr(UsageCounters, "_queue_saves", lambda *arguments: [])
    second = await start_gateway(data_directory=image_directory)
    assert await read_events(resume_stream(session, second, expected[0]["id"])) == expected


async def test_only_a_key_with_a_daily_limit_waits_for_the_flush(
    start_gateway, store, session, directory, monkeypatch
):
    gateway = await start_gateway(data_directory=directory)
    may_flush, flushed_contents = threading.Event(), []

    def flush_file(path):
        flushed_contents.append(path.read_bytes())
        may_flush.wait(30)

    monkeypatch.setattr(usage_log, "DISK_TIMEOUT_S", 30)
    monkeypatch.setattr(usage_log, "sync_file", flush_file)
    secret = await ApiKeys(store).create_key("ana", max_tokens_per_day=100)
    async with create_session(secret) as limited_session:
        response, request_id = await start_stream(limited_session, gateway, 0)
        event = asyncio.create_task(read_event(response))
        gateway.backend.token_limit = 50
        await wait_until(lambda: flushed_contents)
        await read_json(session.post(f"{gateway.url}/v1/completions", json=BODY))
        assert request_id.encode() in flushed_contents[0] and not event.done()
        may_flush.set()
        await event


@pytest.mark.parametrize("fault", ["hang", "error"])
async def test_failed_disk_stops_no_stream(start_gateway, store, directory, monkeypatch, fault):
    gateway, has_ended = await start_gateway(data_directory=directory), threading.Event()

    def fail_call(*arguments):
        if fault == "hang":
            has_ended.wait(60)
        raise OSError("the disk has failed")

    monkeypatch.setattr(usage_log, "sync_file", fail_call)
    monkeypatch.setattr(UsageLog, "_write_data", fail_call)
    secret = await ApiKeys(store).create_key("ana", max_tokens_per_day=100)
    async with create_session(secret) as session, asyncio.timeout(15):  # below 50 timeouts of each
        response, _ = await start_stream(session, gateway, 0)
        for token_count in range(1, 51):
            gateway.backend.token_limit = token_count
            assert (await read_event(response))["choices"][0]["token_index"] == token_count - 1
    has_ended.set()


async def test_log_has_the_last_counts_after_it_wraps(directory, monkeypatch):
    monkeypatch.setattr(usage_log, "DISK_TIMEOUT_S", 30)
    monkeypatch.setattr(usage_log, "LOG_BYTES", 2000)
    expected = {}
    for token_count in range(1, 60):  # each iteration is one process
        usage, file, counts = restore_counts(directory)
        assert counts == expected
        request_id = "r" * (1 + token_count % 3 * 10)
        await log_tokens(usage, request_id, token_count)
        expected[request_id] = token_count
        file.close()
    assert (directory / USAGE_LOG_NAME).stat().st_size == 2000


async def test_wrap_keeps_the_counts_that_no_snapshot_has(directory, monkeypatch):
    monkeypatch.setattr(usage_log, "DISK_TIMEOUT_S", 30)
    monkeypatch.setattr(usage_log, "LOG_BYTES", 2000)
    usage, file, _ = restore_counts(directory)
    await log_tokens(usage, "ended", 7)
    for token_count in range(1, 60):
        await log_tokens(usage, "running", token_count)
        _, reader, counts = restore_counts(directory)
        reader.close()
        assert counts == {"ended": 7, "running": token_count}
    file.close()


async def test_damaged_lines_and_those_before_the_snapshot_are_ignored(directory, monkeypatch):
    monkeypatch.setattr(usage_log, "DISK_TIMEOUT_S", 30)
    usage, file, _ = restore_counts(directory)
    await log_tokens(usage, "saved", 1)
    usage.list_unsaved_updates = list
    await file.write_usage()
    for request_id, token_count in ("damaged", 1), ("damaged", 1234), ("intact", 5):
        await log_tokens(usage, request_id, token_count)
    file.close()
    path = directory / USAGE_LOG_NAME
    path.write_bytes(path.read_bytes().replace(b":1234}", b":9234}"))
    _, file, counts = restore_counts(directory)
    file.close()
    assert counts == {"damaged": 1, "intact": 5}
