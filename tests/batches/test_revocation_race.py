"""A revocation fails a batch, also if the gateway ends its lines before the batch notices it."""

import asyncio
from types import SimpleNamespace

from layerpool.gateway.batches import run
from tests.batches.client import create_lines
from tests.gateway.events import read_json
from tests.gateway.fakes import wait_until
from tests.gateway.key_client import count_open_streams

LINE_COUNT = 3


async def test_batch_fails_if_its_lines_end_between_two_collections(
    user, gateway, admin_session, monkeypatch
):
    may_collect = asyncio.Event()
    functions = vars(asyncio) | {"sleep": lambda _: may_collect.wait()}
    monkeypatch.setattr(run, "asyncio", SimpleNamespace(**functions))
    gateway.backend.token_limit = 0
    await user.create_batch(create_lines(LINE_COUNT))
    await wait_until(lambda: count_open_streams(gateway) == LINE_COUNT)
    await read_json(admin_session.delete(f"{gateway.url}/admin/keys/{user.key.key_id}"))
    account = gateway.ledger_host.service.ledger.accounts.by_key[user.key.key_id]
    await wait_until(lambda: not account.lines)
    may_collect.set()
    monkeypatch.setattr(run, "asyncio", asyncio)
    row = {"status": "in_progress"}
    while row["status"] in ("validating", "in_progress"):
        [row] = (await read_json(admin_session.get(f"{gateway.url}/admin/batches")))["batches"]
    assert (row["status"], row["request_counts"]["failed"]) == ("failed", LINE_COUNT)
