"""The history's file after damage, and on a disk that fails or hangs."""

import asyncio
import random
import sqlite3
import threading
import time

import pytest

from layerpool.history.database import (
    HISTORY_FILE_NAME,
    PAGE_BYTES,
    HistoryDatabase,
    HistoryUnavailableError,
)
from layerpool.history.query import COPY_DELAY_S, read_range
from layerpool.history.recorder import Fact
from layerpool.history.tables import apply_changes, read_changes, read_sequences
from tests.gateway.conftest import admin_key, admin_session, start_gateway, store  # noqa: F401
from tests.history.recordings import Recording

pytestmark = pytest.mark.simulated

SECOND_COUNT = 3000


@pytest.fixture(scope="module")
def peer():
    recording = Recording()
    recording.record_seconds(SECOND_COUNT, [Fact("desktop_slow", "desk-1")], token_count=1)
    recording.connection.commit()
    return recording


async def copy_from_peer(database, peer):
    while True:
        reply = read_changes(peer.connection, await database.run_function(read_sequences))
        await database.run_function(apply_changes, reply.changes)
        if not reply.has_more:
            return


async def count_tokens(database, peer):
    history = await database.run_function(read_range, peer.unix_time_s + COPY_DELAY_S, 3600)
    return sum(point.token_count for point in history.points)


def overwrite_page(data, index):
    return data[: index * PAGE_BYTES] + b"\xa5" * PAGE_BYTES + data[(index + 1) * PAGE_BYTES :]


DAMAGES = {  # with the share of the history that must remain without a peer
    "random": (lambda data: random.Random(0).randbytes(len(data)), 0),
    "truncated": (lambda data: data[: len(data) // 2], 0),
    "page": (lambda data: overwrite_page(data, len(data) // PAGE_BYTES // 2), 0.9),
    "text": (lambda data: data.replace(b"desk-1", b"\xff" * 6), 1),
    "schema": (lambda data: data.replace(b"subject TEXT", b"subject,TEXT"), 1),
    "literal": (lambda data: data.replace(b"coordinator-0start", b"coordinator-0stxrt"), 1),
}


@pytest.mark.parametrize("damage", DAMAGES)
async def test_damaged_file_keeps_its_readable_rows_and_is_refilled(tmp_path, peer, damage, caplog):
    database, path = HistoryDatabase(tmp_path), tmp_path / HISTORY_FILE_NAME
    await copy_from_peer(database, peer)
    await database.close()
    damage_data, min_share = DAMAGES[damage]
    path.write_bytes(damage_data(path.read_bytes()))
    database = HistoryDatabase(tmp_path)
    assert await count_tokens(database, peer) >= min_share * SECOND_COUNT
    assert "was damaged" in caplog.text
    await copy_from_peer(database, peer)
    assert await database.run_function(read_range, peer.unix_time_s + COPY_DELAY_S, 3600) == (
        peer.read_range(3600)
    )
    await database.close()


async def wait_for_history(session, url, is_expected):
    async with asyncio.timeout(60):
        while True:
            async with session.get(f"{url}/admin/history?duration_s=300") as response:
                history = await response.json()
            if is_expected(history):
                return history
            await asyncio.sleep(0.2)


async def test_failing_disk_is_reported_and_is_no_outage(start_gateway, admin_session):  # noqa: F811
    gateway = await start_gateway()
    await wait_for_history(admin_session, gateway.url, lambda history: history["points"])
    database = gateway.backend.history_database
    await database.run_function(sqlite3.Connection.commit)
    await database.run_function(sqlite3.Connection.execute, "PRAGMA query_only = ON")
    await wait_for_history(admin_session, gateway.url, lambda history: history["write_error"])
    await database.run_function(sqlite3.Connection.execute, "PRAGMA query_only = OFF")
    history = await wait_for_history(admin_session, gateway.url, lambda history: history["events"])
    assert history["write_error"] is None
    assert [(event["kind"], event["detail"]) for event in history["events"]] == [
        ("coordinator_down", "It could not write its history, and may have served.")
    ]


async def test_last_free_space_is_left_to_the_store(tmp_path, peer, monkeypatch):
    monkeypatch.setattr("layerpool.history.database.MIN_FREE_BYTES", 10**18)
    database = HistoryDatabase(tmp_path)
    with pytest.raises(HistoryUnavailableError, match="MB free"):
        await copy_from_peer(database, peer)
    assert await count_tokens(database, peer) == 0
    await database.close()


async def test_hanging_disk_delays_only_the_history(start_gateway, admin_session, monkeypatch):  # noqa: F811
    monkeypatch.setattr("layerpool.gateway.history_api.QUERY_TIMEOUT_S", 4.0)
    gateway, release = await start_gateway(), threading.Event()
    await wait_for_history(admin_session, gateway.url, lambda history: history.get("points"))
    database = gateway.backend.history_database
    hang = asyncio.create_task(database.run_function(lambda _: release.wait(60)))
    error = await wait_for_history(admin_session, gateway.url, lambda body: "error" in body)
    assert error["error"]["code"] == "history_unavailable"
    async with admin_session.get(f"{gateway.url}/admin/status") as response:
        assert response.status == 200
    released_s = time.time()
    release.set()
    await hang
    history = await wait_for_history(
        admin_session, gateway.url, lambda body: body.get("end_unix_time_s", 0) > released_s
    )
    assert any(released_s - 4 < x["unix_time_s"] < released_s - 1 for x in history["points"])


@pytest.mark.parametrize(
    "query", ["duration_s=0", "duration_s=604801", "end_unix_time_s=nan", "days=1"]
)
async def test_invalid_range_is_refused(start_gateway, admin_session, query):  # noqa: F811
    gateway = await start_gateway()
    async with admin_session.get(f"{gateway.url}/admin/history?{query}") as response:
        assert response.status == 400
        assert (await response.json())["error"]["param"] == query.partition("=")[0]
