import asyncio
from unittest import mock

from layerpool.ledger.client import MAX_UNANSWERED_BYTES, LedgerClient
from layerpool.protocol.ledger import Admit, LedgerReply, NewChoice, Synchronize, Usage


async def test_new_connection_gets_the_waiting_admissions_within_a_bound():
    client, record = LedgerClient(lambda: False), bytes(MAX_UNANSWERED_BYTES // 4)
    client.set_reporter(mock.Mock())
    commands = [*[Admit("key", [NewChoice("id", record, 1, Usage(), 0)])] * 20, Synchronize()]
    tasks = [asyncio.create_task(client.call_ledger(command)) for command in commands]
    await asyncio.sleep(0)
    for is_retry in False, True:
        client.close_connection()
        client.open_connection((calls := []).append)
        assert [(x.call_id, x.is_retry) for x in calls] == [(x, is_retry) for x in (0, 1, 2, 3, 20)]
    while calls:
        assert sum(isinstance(call.command, Admit) for call in calls) <= 4
        client.handle_message(LedgerReply(calls.pop(0).call_id))
        await asyncio.sleep(0)
    assert [task.result().call_id for task in tasks] == list(range(21))
