"""Request and token counts of each API key, in total and by UTC day."""

from __future__ import annotations

import asyncio
import contextlib
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from itertools import chain
from typing import Any

from layerpool.environment import get_boot_time_s, get_time_s, get_unix_time_s
from layerpool.gateway.keys.fair_writer import FairWriter
from layerpool.gateway.keys.gateway_directory import GatewayDirectory
from layerpool.gateway.keys.usage_entry import decode_usage
from layerpool.gateway.keys.usage_log import UsageLog
from layerpool.gateway.keys.usage_store import (
    DAY_S,
    TOTAL_PREFIX,
    DayCounts,
    Ending,
    RequestState,
    UsageUpdate,
    count_added_completions,
    count_added_output_tokens,
    count_tokens,
    create_baseline_entry,
    create_puts,
    delete_old_days,
    find_expired_requests,
    format_day,
    get_daily_prefix,
    has_expired_record,
)
from layerpool.gateway.requests.batch_writer import (
    MAX_BATCH_BYTES,
    MAX_COMMIT_OPERATIONS,
    read_entries,
)
from layerpool.gateway.requests.request_store import REQUEST_USAGE_PREFIX
from layerpool.store.interface import Entry, Store, StoreUnavailableError

MIN_SAVE_INTERVAL_S, SAVE_INTERVAL_S = 1.0, 10.0  # of a running request
SAVED_REQUESTS_PER_S = 100  # sets the interval between those bounds
SAVE_TIMEOUT_S = 1.0  # for which an answer or a read waits for a save
MAX_READ_SAVE_COUNT = 500  # with more unsaved requests, a read does not save the running ones
MIN_EXPIRY_AGE_S = 10.0  # a request that has been tracked for less cannot have expired
RETENTION_DAY_COUNT = 92
RETENTION_MARGIN_DAY_COUNT = 8  # for days that only a wrong clock has written
RETENTION_INTERVAL_S = 3600.0
DAY_CHANGE_MARGIN_S = 15  # exceeds the age of another gateway's published day
USAGE_COUNTERS = (
    "request_count",
    "prompt_token_count",
    "cached_token_count",
    "completion_token_count",
)


@dataclass(slots=True, eq=False)
class _TrackedRequest:
    """A request that runs on this gateway, or has unsaved changes."""

    update: UsageUpdate
    change_count: int = 0  # since the last save
    orphan_change_count: int = 0  # the oldest of those, which have a failed gateway's tokens
    is_restored: bool = False  # from the file of an earlier process
    is_entry_cached: bool = False
    entry: Entry | None = None  # its stored counts, as of the last successful commit
    created_s: float = field(default_factory=lambda: get_boot_time_s())
    pending_save: asyncio.Future[None] | None = None  # done after a success or a failure

    def finish_save(self) -> None:
        if self.pending_save is not None:
            self.pending_save.set_result(None)
            self.pending_save = None


def get_day_index() -> int:
    """Return the number of whole UTC days since the Unix epoch, by the local clock."""
    return int(get_unix_time_s() // DAY_S)


def get_day_remainder_s() -> int:
    return DAY_S - int(get_unix_time_s()) % DAY_S


def select_counters(usage: Counter[str]) -> dict[str, int]:
    return {name: usage[name] for name in USAGE_COUNTERS}


class UsageCounters:
    """Counts locally, and saves a request periodically and when it stops.

    Only a commit can tell which tokens another gateway has counted, so reads use the store alone.
    """

    def __init__(
        self, store: Store, get_daily_limit: Callable[[str], int | None] = lambda key_id: None
    ) -> None:
        self.gateways = GatewayDirectory(store, get_day_index)
        self.model_hash = 0  # of the model and its tokenizer; set before any request starts
        # Takes the output tokens and the complete requests that only this gateway has counted.
        self.handle_commit: Callable[[int, int], None] = lambda token_count, request_count: None
        self.log: UsageLog | None = None  # None without a data directory
        self._store = store
        self._writer = FairWriter(store)
        self._get_daily_limit = get_daily_limit
        self._requests: dict[str, _TrackedRequest] = {}
        self._urgent_queue: dict[_TrackedRequest, None] = {}
        self._periodic_queue: dict[_TrackedRequest, None] = {}
        self._save_task: asyncio.Task[None] | None = None
        self._batch_start_s = 0.0

    def get_pool_day_index(self) -> int:
        """Return the day of a majority of the gateways, or else that of the local clock."""
        day_index, others = get_day_index(), self.gateways.other_day_indexes.values()
        for other in others:
            if other != day_index and 2 * list(others).count(other) > len(others) + 1:
                distance_s = abs(get_unix_time_s() - (other + 0.5) * DAY_S) - DAY_S / 2
                return other if distance_s > DAY_CHANGE_MARGIN_S else day_index
        return day_index

    def add_usage(
        self, key_id: str, request_id: str, counter: str, amount: int, total: int | None
    ) -> None:
        """Count `amount`, which takes the request's `counter` to `total`.

        If `total` is None, `amount` is saved without a comparison with the stored count.
        """
        request, day_index = self._record_change(key_id, request_id), self.get_pool_day_index()
        if (day := request.update.days.get(day_index)) is None:
            day = request.update.days[day_index] = DayCounts()
        if total is None:
            day.increments[counter] = day.increments.get(counter, 0) + amount
        else:
            day.totals[counter] = max(total, day.totals.get(counter, 0))
        if counter == "request_count" and amount:  # a new request has no entry
            request.is_entry_cached = True

    def set_request_state(
        self,
        key_id: str,
        request_id: str,
        state: RequestState,
        max_token_count: int = 0,
        ending: Ending | None = None,
    ) -> None:
        request = self._record_change(key_id, request_id)
        if request.update.state != "ended":
            request.update.state, request.update.max_token_count = state, max_token_count
            request.update.ending = ending
        request.update.is_uninterrupted &= state == "running"
        if state != "running" or self._needs_reservation(request):
            self._queue_saves([request], self._urgent_queue)

    def track_reservation(self, key_id: str, request_id: str) -> None:
        """Keep the reservation of an admission current, even if the key's limit is removed."""
        update = self._record_change(key_id, request_id).update
        update.has_reservation, update.state, update.is_uninterrupted = True, "running", True

    def record_resume(self, request_id: str) -> None:
        """A resume can join a computation whose first connection still seems to be open."""
        if self.is_uninterrupted(request_id):
            request = self._requests[request_id]
            request.update.is_uninterrupted = False
            request.change_count += 1

    def is_uninterrupted(self, request_id: str) -> bool:
        request = self._requests.get(request_id)
        return request is not None and request.update.is_uninterrupted

    def list_uninterrupted_requests(self) -> dict[str, list[str]]:
        """Return the ids of those with a reservation from their admission, by key id."""
        request_ids = defaultdict(list)
        for request_id, request in self._requests.items():
            if request.update.is_uninterrupted:
                request_ids[request.update.key_id].append(request_id)
        return request_ids

    def reserve_running_requests(self) -> None:
        """Store reservations for the requests that began before their keys had a daily limit."""
        requests = filter(self._needs_reservation, self._requests.values())
        self._queue_saves(requests, self._urgent_queue)

    def list_unsaved_updates(self) -> list[UsageUpdate]:
        return [request.update for request in self._requests.values() if request.change_count]

    def restore_updates(self, updates: list[UsageUpdate]) -> None:
        """Adopt the last update of each request of an earlier process, before any one starts."""
        for update in updates:
            if update.state == "running":
                update.state, update.is_uninterrupted = "interrupted", False
            for day in update.days.values():
                day.increments.clear()  # that process may have saved them
            self._requests[update.request_id] = _TrackedRequest(update, 1, is_restored=True)

    def get_unsaved_totals(self, request_id: str) -> Counter[str]:
        totals: Counter[str] = Counter()
        if request := self._requests.get(request_id):
            for day in request.update.days.values():
                totals |= Counter(day.totals)
        return totals

    async def wait_for_log_write(self, request_id: str) -> None:
        """Call this before tokens are sent. A daily limit must hold after a power loss too."""
        request = self._requests.get(request_id)
        if self.log is not None and request is not None and request.change_count:
            is_limited = self._get_daily_limit(request.update.key_id) is not None
            await self.log.write_update(request.update, needs_flush=is_limited)

    async def wait_for_request_save(self, request_id: str) -> None:
        if request := self._requests.get(request_id):
            await self._wait_for_saves([request])

    async def save_orphaned_output(self, request_id: str) -> None:
        """Until the request's current changes are saved, `has_unsaved_orphans` returns True."""
        if request := self._requests.get(request_id):
            request.orphan_change_count = request.change_count
            await self._wait_for_saves([request])

    def has_unsaved_orphans(self) -> bool:
        return any(x.change_count and x.orphan_change_count for x in self._requests.values())

    async def wait_for_key_save(self, key_id: str) -> None:
        """Save the changes that the key's stored reservations do not cover."""
        await self._wait_for_saves(
            x
            for x in self._requests.values()
            if x.update.key_id == key_id
            and (
                x.update.state != "running" or self._needs_reservation(x) or x in self._urgent_queue
            )
        )

    def has_unsaved_stop(self, key_id: str) -> bool:
        """Whether the store may still show a stopped request of the key as running."""
        return any(
            x.change_count and x.update.key_id == key_id and x.update.state != "running"
            for x in self._requests.values()
        )

    async def read_used_count(self, key_id: str) -> int:
        """Return the key's stored tokens of today."""
        entry = await self._store.get(get_daily_prefix(self.get_pool_day_index()) + key_id)
        return count_tokens(decode_usage(entry))

    async def save_before_read(self) -> None:
        is_small = len(self._requests) <= MAX_READ_SAVE_COUNT
        requests = self._requests.values()
        await self._wait_for_saves(x for x in requests if is_small or x.update.state != "running")

    async def read_usage(self, day_index: int | None = None) -> defaultdict[str, Counter[str]]:
        """Return the stored usage by key id on one day, or in total if `day_index` is None."""
        prefix = TOTAL_PREFIX if day_index is None else get_daily_prefix(day_index)
        usage: defaultdict[str, Counter[str]] = defaultdict(Counter)
        for store_key, entry in (await self._store.get_prefix(prefix)).items():
            usage[store_key.removeprefix(prefix)] = decode_usage(entry)
        return usage

    async def list_daily_usage(self, day_count: int) -> list[dict[str, Any]]:
        """Return a row for each day and key with usage, from today backwards."""
        await self.save_before_read()
        today_index = self.get_pool_day_index()
        return [
            {"day": format_day(day_index), "key_id": key_id, **select_counters(usage)}
            for day_index in range(today_index, today_index - day_count, -1)
            for key_id, usage in sorted((await self.read_usage(day_index)).items())
            if usage
        ]

    async def save_forever(self) -> None:
        while True:
            await self.save_usage()
            interval_s = max(MIN_SAVE_INTERVAL_S, len(self._requests) / SAVED_REQUESTS_PER_S)
            await asyncio.sleep(min(interval_s, SAVE_INTERVAL_S))

    async def save_usage(self) -> None:
        """Add the local counts to the stored ones, unless the store is unavailable."""
        if saves := self._queue_saves(self._requests.values(), self._periodic_queue):
            await asyncio.wait(saves)

    async def expire_days_forever(self) -> None:
        while True:
            with contextlib.suppress(StoreUnavailableError):
                await self.delete_expired_days()
            await asyncio.sleep(RETENTION_INTERVAL_S)

    async def delete_expired_days(self) -> None:
        day_count = RETENTION_DAY_COUNT + RETENTION_MARGIN_DAY_COUNT
        await delete_old_days(self._store, self.get_pool_day_index(), day_count)

    def cancel_saves(self) -> None:
        if self._save_task is not None:
            self._save_task.cancel()

    def _record_change(self, key_id: str, request_id: str) -> _TrackedRequest:
        if (request := self._requests.get(request_id)) is None:
            update = UsageUpdate(key_id, request_id, model_hash=self.model_hash)
            request = self._requests[request_id] = _TrackedRequest(update)
        request.change_count += 1
        return request

    def _needs_reservation(self, request: _TrackedRequest) -> bool:
        update = request.update
        return not update.has_reservation and self._get_daily_limit(update.key_id) is not None

    async def _wait_for_saves(self, requests: Iterable[_TrackedRequest]) -> None:
        """Return early if the store fails, or has not answered for `SAVE_TIMEOUT_S`."""
        saves = self._queue_saves(requests, self._urgent_queue)
        if saves and get_time_s() - self._batch_start_s < SAVE_TIMEOUT_S:
            await asyncio.wait(saves, timeout=SAVE_TIMEOUT_S)

    def _queue_saves(
        self, requests: Iterable[_TrackedRequest], queue: dict[_TrackedRequest, None]
    ) -> list[asyncio.Future[None]]:
        saves = []
        for request in requests:
            if self._needs_reservation(request):
                request.update.has_reservation = True
                request.change_count += 1
            if request.change_count:
                queue[request] = None
                request.pending_save = request.pending_save or asyncio.Future()
                saves.append(request.pending_save)
        if saves and (self._save_task is None or self._save_task.done()):
            self._batch_start_s = get_time_s()
            self._save_task = asyncio.create_task(self._save_queued_requests())
        return saves

    async def _save_queued_requests(self) -> None:
        """After a failure, the next periodic save queues the requests again."""
        try:
            with contextlib.suppress(StoreUnavailableError):
                while self._urgent_queue or self._periodic_queue:
                    self._batch_start_s = get_time_s()
                    if batch := self._select_batch():
                        await self._try_save_batch(batch)
                    else:
                        await self._writer.wait_for_claim()
                    if not (self._urgent_queue or self._periodic_queue):
                        await self._writer.release_claim()
        finally:
            for request in [*self._urgent_queue, *self._periodic_queue]:
                self._dequeue_request(request)

    def _select_batch(self) -> list[_TrackedRequest]:
        batch: dict[_TrackedRequest, None] = {}
        store_keys: set[str] = set()
        for request in chain(self._urgent_queue, self._periodic_queue):
            if not self._writer.may_write(request.update.key_id):
                continue
            store_keys.update(request.update.list_store_keys())
            # Each request also has an index key, and the writer may delete a claim.
            if batch and len(store_keys) + len(batch) + 2 > MAX_COMMIT_OPERATIONS:
                break
            batch[request] = None
        return list(batch)

    def _dequeue_request(self, request: _TrackedRequest) -> None:
        self._urgent_queue.pop(request, None)
        self._periodic_queue.pop(request, None)
        request.finish_save()
        if not request.change_count and request.update.state != "running":
            self._requests.pop(request.update.request_id, None)

    async def _discard_expired_requests(self, requests: list[_TrackedRequest]) -> None:
        """Their stored counts have expired too, so a save would count their tokens again."""
        ids = await find_expired_requests(self._store, [x.update.request_id for x in requests])
        for request in requests:
            request.is_restored = False
            if request.update.request_id in ids:
                request.change_count = 0
                self._dequeue_request(request)

    async def _replace_missing_entry(self, request: _TrackedRequest) -> Entry | None:
        """During a suspension, another gateway may have counted a request that then expired."""
        may_have_expired = get_boot_time_s() - request.created_s > MIN_EXPIRY_AGE_S
        if request.update.days and (may_have_expired or request.entry):
            baseline = create_baseline_entry(request.entry, request.update)
            if await has_expired_record(self._store, request.update.request_id):
                return baseline
        return None

    async def _try_save_batch(self, batch: list[_TrackedRequest]) -> None:
        """After a conflict with another commit, the requests stay in their queues."""
        if restored := [request for request in batch if request.is_restored]:
            await self._discard_expired_requests(restored)
            return
        requests = {REQUEST_USAGE_PREFIX + x.update.request_id: x for x in batch}
        entries = {name: x.entry for name, x in requests.items() if x.is_entry_cached}
        updates = [request.update for request in batch]
        store_keys = {name for update in updates for name in update.list_store_keys()}
        read_keys = sorted(store_keys - entries.keys())
        entries |= dict.fromkeys(read_keys) | await read_entries(self._store, read_keys)
        if missing := {name: x for name, x in requests.items() if entries[name] is None}:
            substitutes = await asyncio.gather(*map(self._replace_missing_entry, missing.values()))
            entries.update(zip(missing, substitutes, strict=True))
        if not all(store_keys.issuperset(update.list_store_keys()) for update in updates):
            return  # the day or a key's limit has changed during the read
        puts = create_puts(updates, entries, self.gateways.local_id)
        if len(batch) > 1 and sum(map(len, puts.values())) > MAX_BATCH_BYTES:
            await self._try_save_batch(batch[: len(batch) // 2])
            return
        is_unchanged = all(entry and entry.value == puts[name] for name, entry in entries.items())
        if is_unchanged and all(update.state == "ended" for update in updates):
            for request in batch:  # another read of a finished request needs no commit
                request.change_count = 0
                self._dequeue_request(request)
            return
        revisions = {name: entry.revision if entry else 0 for name, entry in entries.items()}
        snapshots = [_Snapshot(request) for request in batch]
        revision, completion_count = None, count_added_completions(updates, entries)
        try:
            key_ids = [update.key_id for update in updates]
            if revision := await self._writer.commit_values(key_ids, puts, revisions):
                self.handle_commit(count_added_output_tokens(puts, entries), completion_count)
        finally:
            for (name, request), snapshot in zip(requests.items(), snapshots, strict=True):
                snapshot.finish_commit(Entry(puts[name], revision) if revision else None)
                if revision and request.pending_save is None:
                    self._dequeue_request(request)


class _Snapshot:
    """The part of a request that one commit covers. Later callers wait for the next commit."""

    def __init__(self, request: _TrackedRequest) -> None:
        self._request = request
        self._change_count = request.change_count
        self._days = {
            day_index: DayCounts(day.increments.copy(), day.totals.copy())
            for day_index, day in request.update.days.items()
        }
        self._save, request.pending_save = request.pending_save or asyncio.Future(), None

    def finish_commit(self, entry: Entry | None) -> None:
        """`entry` is None after a conflict or an error."""
        request, days = self._request, self._request.update.days
        request.entry, request.is_entry_cached = entry or request.entry, entry is not None
        if entry is None:
            if request.pending_save is None:
                request.pending_save = self._save
            else:
                request.pending_save.add_done_callback(lambda _: self._save.set_result(None))
            return
        self._save.set_result(None)
        request.change_count -= self._change_count
        request.orphan_change_count = max(request.orphan_change_count - self._change_count, 0)
        for day_index, saved in self._days.items():
            if (day := days[day_index]) == saved:
                del days[day_index]
            else:
                day.increments = dict(Counter(day.increments) - Counter(saved.increments))
