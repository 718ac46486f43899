"""A deletion that a gateway repeats for a new ledger has the answer of a first attempt."""

import asyncio

from layerpool.protocol.ledger import Access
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
