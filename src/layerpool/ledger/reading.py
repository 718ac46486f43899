"""Reads what the ledger has stored. Any coordinator may do that."""

from __future__ import annotations

import asyncio

from layerpool.ledger import layout
from layerpool.protocol.ledger import Chunk, RequestState, Usage
from layerpool.store.interface import Store

RETAINED_DAY_COUNT = 92
RETENTION_MARGIN_DAY_COUNT = 8  # for days that only a wrong clock has written
MAX_SCAN_DAY_COUNT = 366
MAX_EXPIRED_KEY_COUNT = 1024


async def read_day_index(store: Store, clock_day_index: int) -> int:
    """Return the ledger's day, given that of the pool's wall clock."""
    entry = await store.get(layout.HEAD_KEY)
    head = layout.decode_head(entry.value) if entry else layout.Head()
    return head.follow_clock(clock_day_index).day_index


async def read_active_states(store: Store) -> dict[str, RequestState]:
    """Return the states by request id, in the order of their admission."""
    states = {
        key.removeprefix(layout.ACTIVE_PREFIX): layout.decode_state(entry.value)
        for key, entry in (await store.get_prefix(layout.ACTIVE_PREFIX)).items()
    }
    return dict(sorted(states.items(), key=lambda item: item[1].admitted_s))


async def read_inactive_state(store: Store, request_id: str) -> RequestState | None:
    entry = await store.get(layout.INACTIVE_PREFIX + request_id)
    return layout.decode_state(entry.value) if entry else None


async def read_record(store: Store, request_id: str, state: RequestState) -> bytes | None:
    """Return None if the request was deleted since `state`."""
    keys = [layout.get_record_key(request_id, index) for index in range(state.record_part_count)]
    parts = await _read_values(store, keys)
    return b"".join(parts) if parts else None


async def read_chunks(store: Store, request_id: str, indexes: range) -> list[Chunk] | None:
    """Return None if the request was deleted."""
    values = await _read_values(
        store, [layout.get_chunk_key(request_id, index) for index in indexes]
    )
    return None if values is None else list(map(layout.decode_chunk, values))


async def read_usage(store: Store, day_index: int | None = None) -> dict[str, Usage]:
    """Return the usage by key id on one day, or in total if `day_index` is None."""
    prefix = layout.TOTAL_USAGE_PREFIX
    if day_index is not None:
        prefix = layout.get_daily_usage_prefix(day_index)
    entries = await store.get_prefix(prefix)
    return {
        key.removeprefix(prefix): layout.decode_usage(entry.value) for key, entry in entries.items()
    }


async def list_expired_usage_keys(store: Store, today_index: int) -> list[str]:
    """Return the oldest keys of daily usage that are beyond the retained days.

    Days without usage do not count, so a wall clock that jumps ahead expires nothing.
    """
    retained_count = RETAINED_DAY_COUNT + RETENTION_MARGIN_DAY_COUNT
    oldest_keys = await store.get_prefix(layout.DAILY_USAGE_PREFIX, MAX_EXPIRED_KEY_COUNT)
    cutoff = layout.get_daily_usage_prefix(today_index - retained_count)
    if min(oldest_keys, default=cutoff) >= cutoff:
        return []
    day_count = 0
    for day_index in range(today_index - 1, today_index - MAX_SCAN_DAY_COUNT, -1):
        cutoff = layout.get_daily_usage_prefix(day_index)
        day_count += len(await store.get_prefix(cutoff, 1))
        if day_count == retained_count:
            return [key for key in oldest_keys if key < cutoff]
    return []


async def _read_values(store: Store, keys: list[str]) -> list[bytes] | None:
    entries = await asyncio.gather(*map(store.get, keys))
    return [entry.value for entry in entries if entry] if all(entries) else None
