"""A deletion that a gateway repeats for a new ledger has the answer of a first attempt."""

import asyncio

import pytest

from layerpool.protocol.ledger import Access, LedgerReply, RequestPhase
from tests.gateway.events import read_json


async def test_deletion_by_another_key_gets_a_404_during_a_failover(
    start_gateway, create_client, monkeypatch
):
    gateway, owner, other = await start_gateway(), await create_client(), await create_client()
    url = gateway.url + await owner.create_background_response(gateway, max_output_tokens=3)
    host, has_deletion = gateway.ledger_host, asyncio.Event()

    def drop_message(session, message):
        if isinstance(getattr(message, "command", None), Access):
            has_deletion.set()

    monkeypatch.setattr(host.service, "handle_message", drop_message)
    deletion = asyncio.ensure_future(other.session.delete(url))
    await has_deletion.wait()
    await host.stop_ledger()
    host.start_ledger()
    async with await deletion as response:
        await read_json(owner.session.get(url))
        assert response.status == 404, await response.text()


@pytest.mark.parametrize("exists", [False, True])
async def test_deletion_during_a_failover_tells_whether_the_response_existed(
    gateway, create_client, monkeypatch, exists
):
    """The ledger applies the first call that decides the answer, and loses its reply."""
    client, host, has_reply = await create_client(), gateway.ledger_host, asyncio.Event()
    path = "/v1/responses/resp_" + "0" * 32
    if exists:
        path = await client.create_background_response(gateway, max_output_tokens=3)
    send_messages = host.service._send_messages

    def drop_reply(session, *messages):
        replies = [message for message in messages if isinstance(message, LedgerReply)]
        if any(x.refusal or x.state.phase is RequestPhase.DELETED for x in replies):
            has_reply.set()
        else:
            send_messages(session, *messages)

    monkeypatch.setattr(host.service, "_send_messages", drop_reply)
    deletion = asyncio.ensure_future(client.session.delete(gateway.url + path))
    await has_reply.wait()
    await host.stop_ledger()
    host.start_ledger()
    async with await deletion as response:
        assert response.status == (200 if exists else 404)
