"""A read whose commit also stores the request's deletion gets a 404."""

import asyncio

import pytest

from tests.gateway.events import read_json
from tests.gateway.key_client import set_token_limit
from tests.gateway.stored_requests import wait_for_stored_tokens

TOKEN_COUNT = 10


@pytest.mark.parametrize("query", ["", "?stream=true"], ids=["poll", "stream"])
async def test_read_that_races_with_a_deletion_gets_a_404(
    start_gateway, create_client, store, monkeypatch, query
):
    first, second, client = await start_gateway(), await start_gateway(), await create_client()
    set_token_limit(TOKEN_COUNT, first, second)
    path = await client.create_background_response(first, max_output_tokens=100)
    await wait_for_stored_tokens(store, path.rpartition("/")[2], TOKEN_COUNT)
    await read_json(client.session.get(second.url + path))  # it keeps the request in memory
    ledger = first.ledger_host.service.ledger

    def save_and_delete(request):
        """The request has a pending save, and a deletion arrives before its commit starts."""
        ledger.writer.confirm_request(request)
        asyncio.get_running_loop().call_soon(ledger.delete_request, request)

    monkeypatch.setattr(ledger, "read_request", save_and_delete)
    async with client.session.get(second.url + path + query) as response:
        assert response.status == 404
