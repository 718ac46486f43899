"""The stored usage of the API keys, for administrators."""

from __future__ import annotations

import contextlib
from typing import Any

from msgspec.structs import asdict

from layerpool.gateway.backend import PoolBackend
from layerpool.ledger.accounts import count_limited_tokens
from layerpool.ledger.layout import format_day
from layerpool.ledger.reading import read_usage
from layerpool.ledger.recovery import read_day_index
from layerpool.protocol.ledger import Synchronize, Usage
from layerpool.store.interface import Store, StoreUnavailableError

SYNCHRONIZATION_TIMEOUT_S = 1.0


async def synchronize_ledger(backend: PoolBackend) -> None:
    """Have the ledger read the keys and store its usage. A ledger that starts later does so too."""
    if backend.ledger.is_connected:
        with contextlib.suppress(StoreUnavailableError):
            await backend.ledger.call_ledger(Synchronize(), SYNCHRONIZATION_TIMEOUT_S)


async def add_key_usage(backend: PoolBackend, store: Store, rows: list[dict[str, Any]]) -> None:
    """Add the total counts and today's tokens to the row of each key."""
    await synchronize_ledger(backend)
    today_index = await read_day_index(store, backend.get_day_index())
    totals, today = await read_usage(store), await read_usage(store, today_index)
    for row in rows:
        row.update(asdict(totals.get(row["id"], Usage())))
        row["today_token_count"] = count_limited_tokens(today.get(row["id"], Usage()))


async def list_daily_usage(
    backend: PoolBackend, store: Store, day_count: int
) -> list[dict[str, Any]]:
    """Return a row for each day and key with usage, from today backwards."""
    await synchronize_ledger(backend)
    today_index = await read_day_index(store, backend.get_day_index())
    return [
        {"day": format_day(day_index), "key_id": key_id, **asdict(usage)}
        for day_index in range(today_index, today_index - day_count, -1)
        for key_id, usage in sorted((await read_usage(store, day_index)).items())
        if usage != Usage()
    ]
