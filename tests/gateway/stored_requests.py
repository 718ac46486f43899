"""Reads what the ledger has stored of a request."""

import asyncio

from layerpool.ledger import layout


async def read_state(store, request_id):
    for prefix in (layout.ACTIVE_PREFIX, layout.INACTIVE_PREFIX):
        if entry := await store.get(prefix + request_id):
            return layout.decode_state(entry.value)
    return None


async def wait_for_state(store, request_id, condition):
    async with asyncio.timeout(15):
        while not ((state := await read_state(store, request_id)) and condition(state)):
            await asyncio.sleep(0.02)


async def wait_for_stored_tokens(store, request_id, token_count):
    await wait_for_state(store, request_id, lambda state: state.token_count >= token_count)


async def list_request_keys(store, request_id):
    return [key for key in await store.get_prefix("") if request_id in key]


async def wait_until_removed(store, request_id):
    async with asyncio.timeout(30):
        while await list_request_keys(store, request_id):
            await asyncio.sleep(0.05)
