"""Substitutes for the ledger's damaged values, so that each one costs at most its own request."""

from __future__ import annotations

import contextlib

import msgspec
from msgspec.structs import replace

from layerpool.ledger import layout
from layerpool.ledger.reading import read_record
from layerpool.protocol.ledger import DAMAGE, RequestPhase, RequestState
from layerpool.store.damage import log_damage
from layerpool.store.interface import DamagedValueError, Store


class _Request(msgspec.Struct):
    api_key_id: str
    max_tokens: int


class _Record(msgspec.Struct):
    request: _Request


async def read_head(store: Store) -> tuple[layout.Head, int]:
    """Return the head and its revision.

    In place of a damaged one, each clock restarts at the oldest time in its expiry index. That
    delays an expiry by at most one retention time.
    """
    try:
        entry = await store.get(layout.HEAD_KEY)
        return (layout.decode_head(entry.value), entry.revision) if entry else (layout.Head(), 0)
    except DamagedValueError:
        log_damage(layout.HEAD_KEY)
    times_s = []
    for is_background in (True, False):
        store_keys = await store.list_revisions(layout.get_expiry_prefix(is_background), 1)
        times_s.append(sum(layout.parse_expiry_key(store_key)[0] for store_key in store_keys))
    revisions = await store.list_revisions(layout.HEAD_KEY)
    return layout.Head(uptime_s=times_s[0], serving_s=times_s[1]), revisions[layout.HEAD_KEY]


async def read_day_index(store: Store, clock_day_index: int) -> int:
    """Return the ledger's day, given that of the pool's wall clock."""
    return (await read_head(store))[0].follow_clock(clock_day_index).day_index


async def record_restoration(store: Store) -> None:
    """Tell the first ledger of a restored store that its streams have lost their clients."""
    head, revision = await read_head(store)
    if revision:
        await store.commit(
            {layout.HEAD_KEY: msgspec.msgpack.encode(replace(head, is_restored=True))}
        )


async def create_failed_state(store: Store, request_id: str) -> RequestState:
    """Return a state without output, with which the request's key can read and delete it."""
    record_count, chunk_count = layout.count_content_keys(
        await store.list_revisions(layout.get_content_prefix(request_id))
    )
    state = RequestState(
        format_version=layout.STATE_FORMAT_VERSION,
        key_id="",
        phase=RequestPhase.FAILED,
        record_part_count=record_count,
        chunk_count=chunk_count,
        is_background=True,
        failure=DAMAGE,
    )
    with contextlib.suppress(DamagedValueError):
        if record := await read_record(store, request_id, state):
            request = msgspec.msgpack.decode(record, type=_Record).request
            return replace(state, key_id=request.api_key_id, max_tokens=request.max_tokens)
    return state
