"""Reads what the ledger has stored. Any coordinator may do that."""

from __future__ import annotations

import asyncio

from layerpool.ledger import layout
from layerpool.protocol.ledger import Chunk, RequestState, Usage
from layerpool.store.damage import log_damage, read_intact_entries
from layerpool.store.interface import DamagedValueError, SpaceClaims, Store

RETAINED_DAY_COUNT = 92
RETENTION_MARGIN_DAY_COUNT = 8  # for days that only a wrong clock has written
MAX_SCAN_DAY_COUNT = 366
MAX_EXPIRED_KEY_COUNT = 1024


async def read_active_states(store: Store) -> tuple[dict[str, RequestState], list[str]]:
    """Return the states by request id in the order of their admission, and the damaged ids."""
    entries, damaged_keys = await read_intact_entries(store, layout.ACTIVE_PREFIX)
    states = {
        key.removeprefix(layout.ACTIVE_PREFIX): layout.decode_state(entry.value)
        for key, entry in entries.items()
    }
    damaged_ids = [key.removeprefix(layout.ACTIVE_PREFIX) for key in damaged_keys]
    return dict(sorted(states.items(), key=lambda item: item[1].admitted_s)), damaged_ids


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
    """Return the usage by key id on one day, or in total if `day_index` is None.

    A damaged count is omitted, so it restarts at 0.
    """
    prefix = layout.TOTAL_USAGE_PREFIX
    if day_index is not None:
        prefix = layout.get_daily_usage_prefix(day_index)
    entries, _ = await read_intact_entries(store, prefix)
    return {
        key.removeprefix(prefix): layout.decode_usage(entry.value) for key, entry in entries.items()
    }


async def read_space_claims(store: Store) -> dict[str, SpaceClaims]:
    """Return the space of each key's requests, by key id. A damaged count restarts at 0."""
    entries, _ = await read_intact_entries(store, layout.SPACE_PREFIX)
    return {
        key.removeprefix(layout.SPACE_PREFIX): layout.decode_space_claims(entry.value)
        for key, entry in entries.items()
    }


async def list_expired_usage_keys(store: Store, today_index: int) -> list[str]:
    """Return the oldest keys of daily usage that are beyond the retained days.

    Days without usage do not count, so a wall clock that jumps ahead expires nothing.
    """
    retained_count = RETAINED_DAY_COUNT + RETENTION_MARGIN_DAY_COUNT
    oldest_keys = await store.list_revisions(layout.DAILY_USAGE_PREFIX, MAX_EXPIRED_KEY_COUNT)
    cutoff = layout.get_daily_usage_prefix(today_index - retained_count)
    if min(oldest_keys, default=cutoff) >= cutoff:
        return []
    day_count = 0
    for day_index in range(today_index - 1, today_index - MAX_SCAN_DAY_COUNT, -1):
        cutoff = layout.get_daily_usage_prefix(day_index)
        day_count += len(await store.list_revisions(cutoff, 1))
        if day_count == retained_count:
            return [key for key in oldest_keys if key < cutoff]
    return []


async def _read_values(store: Store, keys: list[str]) -> list[bytes] | None:
    values = await asyncio.gather(*(_read_content(store, key) for key in keys))
    return list(filter(None, values)) if all(values) else None


async def _read_content(store: Store, key: str) -> bytes | None:
    try:
        entry = await store.get(key)
    except DamagedValueError:
        log_damage(key)
        raise
    if entry and not entry.value:
        raise DamagedValueError(f"{key} was too large for the store")
    return entry.value if entry else None
