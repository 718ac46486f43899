"""Replaces or deletes the damaged values of files and batches, so that they stop no others."""

from __future__ import annotations

import msgspec

from layerpool.gateway.batches import layout
from layerpool.gateway.batches.layout import BatchRecord, Ticket
from layerpool.store.damage import read_intact_entries
from layerpool.store.interface import Store


async def repair_damaged_values(store: Store) -> None:
    for store_key in await _list_damaged_keys(store, layout.TICKET_PREFIX):
        await _replace_ticket(store, store_key)
    for prefix in layout.GARBAGE_PREFIX, layout.UPLOAD_PREFIX, layout.FILE_PREFIX:
        for store_key in await _list_damaged_keys(store, prefix):
            garbage_key = layout.GARBAGE_PREFIX + store_key.rpartition("/")[2]
            deletes = [store_key] if store_key != garbage_key else []
            await store.commit({garbage_key: msgspec.msgpack.encode(0)}, deletes)
    for store_key in await _list_damaged_keys(store, layout.BATCH_PREFIX):
        ticket_key = layout.TICKET_PREFIX + store_key.rpartition("/")[2]
        await store.commit({}, [store_key], {ticket_key: 0})  # a running batch rewrites its record


async def _list_damaged_keys(store: Store, prefix: str) -> list[str]:
    return (await read_intact_entries(store, prefix))[1]


async def _replace_ticket(store: Store, store_key: str) -> None:
    """The new ticket lacks a cancellation that the batch has not seen."""
    revisions = await store.list_revisions(store_key)
    batches = await layout.read_values(store, layout.BATCH_PREFIX, BatchRecord)
    batch = batches.get(store_key.removeprefix(layout.TICKET_PREFIX))
    if batch is None or batch.has_ended:
        await store.commit({}, [store_key])
    elif revisions:
        ticket = Ticket(key_id=batch.key_id, input_file_id=batch.input.file_id)
        await store.commit({store_key: msgspec.msgpack.encode(ticket)}, [], revisions)
