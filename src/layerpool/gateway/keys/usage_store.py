"""The stored usage of keys and requests.

Several gateways may serve one request. One commit therefore stores the request's counts, adds
their increase to its key's, and subtracts it from its reservation (journal/api-keys.md).
"""

from __future__ import annotations

from collections import Counter
from datetime import UTC, datetime
from typing import Literal

import msgspec
from msgspec.structs import replace

from layerpool.gateway.keys.reservations import RESERVATION_PREFIX, Reservation, decode_reservations
from layerpool.gateway.keys.usage_entry import StoredUsage, decode_entry, decode_usage
from layerpool.gateway.requests.batch_writer import MAX_COMMIT_OPERATIONS, read_entries
from layerpool.gateway.requests.request_store import (
    CANCELLATION_PREFIX,
    DELETION_PREFIX,
    INDEX_VALUE,
    REQUEST_PREFIX,
    REQUEST_USAGE_PREFIX,
    get_write_index_key,
)
from layerpool.store.interface import Entry, Store

TOTAL_PREFIX = "usage/"
DAILY_PREFIX = "daily-usage/"  # followed by the day, so that the oldest entries sort first
DAY_S = 86400
MAX_SCAN_DAY_COUNT = 366

RequestState = Literal["running", "interrupted", "ended"]
Ending = Literal["complete", "cancelled"]


class DayCounts(msgspec.Struct):
    increments: dict[str, int] = {}  # since the last save; only for a request without totals
    totals: dict[str, int] = {}  # from the start of the request


class UsageUpdate(msgspec.Struct):
    """What one gateway knows of one request's usage."""

    key_id: str
    request_id: str
    days: dict[int, DayCounts] = {}  # by day index, in the order of their first tokens
    state: RequestState = "interrupted"
    max_token_count: int = 0  # the prompt and `max_tokens`
    has_reservation: bool = False
    is_uninterrupted: bool = False  # it has run here since its admission under a daily limit
    model_hash: int = 0
    ending: Ending | None = None  # None unless it has ended with its last token or an outcome

    def list_store_keys(self) -> list[str]:
        """Return the keys that its commit reads and writes."""
        prefixes = [TOTAL_PREFIX, *map(get_daily_prefix, self.days)] if self.days else []
        prefixes += [RESERVATION_PREFIX] * self.has_reservation
        return [REQUEST_USAGE_PREFIX + self.request_id, *(x + self.key_id for x in prefixes)]


def format_day(day_index: int) -> str:
    return datetime.fromtimestamp(day_index * DAY_S, UTC).date().isoformat()


def get_daily_prefix(day_index: int) -> str:
    return f"{DAILY_PREFIX}{format_day(day_index)}/"


def count_tokens(usage: Counter[str]) -> int:
    """Return the tokens that count for `max_tokens_per_day`."""
    return usage["prompt_token_count"] + usage["completion_token_count"]


def _apply_state(old: Reservation, update: UsageUpdate, gateway_id: str) -> Reservation:
    """Add `gateway_id` to the gateways that run the request, or remove it."""
    is_local = old.gateway_id == gateway_id
    other_ids = [name for name in old.running_gateway_ids if name != gateway_id]
    if other_ids and update.max_token_count:  # 0 if the gateway has only counted orphaned tokens
        old = replace(old, is_resumed=True)
    if update.state != "running":
        return old if old.is_released and not is_local else old.assign_gateways(other_ids)
    if old.is_released and is_local and update.is_uninterrupted:
        return old  # only `reclaim_reservations` ends a release
    return old.assign_gateways([gateway_id, *other_ids])


def create_puts(
    updates: list[UsageUpdate], entries: dict[str, Entry | None], gateway_id: str
) -> dict[str, bytes]:
    """Return the values that apply `updates` to `entries`, which has their `list_store_keys`."""
    reservations = {
        k: decode_reservations(x) for k, x in entries.items() if k.startswith(RESERVATION_PREFIX)
    }
    values = {k: decode_entry(entry) for k, entry in entries.items() if k not in reservations}
    for update in updates:
        stored = values[REQUEST_USAGE_PREFIX + update.request_id]
        previous_count = count_tokens(Counter(stored.counters))
        # Its reservation is gone, and no client gets what another gateway has generated since.
        for day_index, day in () if stored.is_cancelled is True else update.days.items():
            increments = Counter(day.totals) - Counter(stored.counters) + Counter(day.increments)
            stored.add_counts(increments)
            for prefix in (TOTAL_PREFIX, get_daily_prefix(day_index)):
                values[prefix + update.key_id].add_counts(increments)
        if update.state == "ended":
            stored.has_ended = True
        if update.ending == "cancelled":
            stored.is_cancelled = True
        if update.has_reservation:
            key_reservations = reservations[RESERVATION_PREFIX + update.key_id]
            default = Reservation(update.max_token_count - previous_count, None)
            old = key_reservations.pop(update.request_id, default)
            token_count = old.token_count + previous_count - count_tokens(Counter(stored.counters))
            new = _apply_state(old, update, gateway_id)
            # After a deletion, another gateway generates until it notices that, and is charged.
            is_stopping = old.is_running and new.is_running and update.ending is None
            if (stored.has_ended is not True or is_stopping) and token_count > 0:
                new = replace(new, token_count=token_count, model_hash=update.model_hash)
                key_reservations[update.request_id] = new
    puts = {name: msgspec.json.encode(value) for name, value in (values | reservations).items()}
    return puts | {
        get_write_index_key(x.request_id): INDEX_VALUE for x in updates
    }  # for the expiry


def count_added_output_tokens(puts: dict[str, bytes], entries: dict[str, Entry | None]) -> int:
    """Return the output tokens that `puts` add to the keys' totals in `entries`."""
    return sum(
        (decode_usage(Entry(puts[name], 0)) - decode_usage(entry))["completion_token_count"]
        for name, entry in entries.items()
        if name.startswith(TOTAL_PREFIX)
    )


def count_added_completions(updates: list[UsageUpdate], entries: dict[str, Entry | None]) -> int:
    """Return the complete requests whose end `updates` are the first to store."""
    return sum(
        decode_entry(entries[REQUEST_USAGE_PREFIX + update.request_id]).has_ended is not True
        for update in updates
        if update.ending == "complete"
    )


def create_baseline_entry(saved: Entry | None, update: UsageUpdate) -> Entry:
    """Return a substitute for an expired entry, with which none of the known tokens counts."""
    counters = decode_usage(saved)
    for day in update.days.values():
        counters |= Counter(day.totals)
    return Entry(msgspec.json.encode(StoredUsage(counters=dict(counters))), revision=0)


async def has_uncounted_tokens(store: Store, request_id: str, output_token_count: int) -> bool:
    if (entry := await store.get(REQUEST_USAGE_PREFIX + request_id)) is None:
        return True
    stored = decode_entry(entry)
    stored_count = stored.counters.get("completion_token_count", 0)
    return stored.has_ended is not True and stored_count < output_token_count


async def has_expired_record(store: Store, request_id: str) -> bool:
    """Unlike `find_expired_requests`, this ignores writes that followed the expiry."""
    if await store.get(REQUEST_PREFIX + request_id) is not None:
        return False
    marker = await store.get(DELETION_PREFIX + request_id)
    return marker is None or marker.value == INDEX_VALUE  # as `remove_expired_response` writes it


async def find_ended_requests(store: Store, request_ids: list[str]) -> set[str]:
    """Return those that have finished, or were cancelled or deleted, on any gateway."""
    prefixes = REQUEST_USAGE_PREFIX, CANCELLATION_PREFIX
    entries = await read_entries(store, [prefix + x for prefix in prefixes for x in request_ids])
    return {
        request_id
        for request_id in request_ids
        if CANCELLATION_PREFIX + request_id in entries
        or decode_entry(entries.get(REQUEST_USAGE_PREFIX + request_id)).has_ended is True
    }


async def find_expired_requests(store: Store, request_ids: list[str]) -> set[str]:
    entries = await read_entries(store, list(map(get_write_index_key, request_ids)))
    return {x for x in request_ids if get_write_index_key(x) not in entries}


async def delete_old_days(store: Store, today_index: int, retained_day_count: int) -> None:
    """Keep `retained_day_count` days with usage before `today_index`.

    Days without usage do not count, so a wall clock that jumps ahead expires nothing.
    """
    oldest_key = min(await store.get_prefix(DAILY_PREFIX, 1), default=None)
    if oldest_key is None or oldest_key >= get_daily_prefix(today_index - retained_day_count):
        return
    day_count = 0
    for day_index in range(today_index - 1, today_index - MAX_SCAN_DAY_COUNT, -1):
        cutoff = get_daily_prefix(day_index)
        day_count += len(await store.get_prefix(cutoff, 1))
        if day_count == retained_day_count:
            while expired_keys := [
                x for x in await store.get_prefix(DAILY_PREFIX, MAX_COMMIT_OPERATIONS) if x < cutoff
            ]:
                await store.commit(deletes=expired_keys)
            return
