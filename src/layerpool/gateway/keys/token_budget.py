"""Keeps each API key within its tokens a day, by lowering `max_tokens` at admission.

An admitted request is never cut, and its resume is never refused. All that it may still use is
therefore reserved in the store, by a commit that fails if the key's counts have changed.
"""

from __future__ import annotations

import asyncio
import contextlib
import math
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable
from dataclasses import dataclass
from functools import partial

import msgspec
from msgspec.structs import replace

from layerpool.environment import get_time_s
from layerpool.gateway.http import ApiError
from layerpool.gateway.keys.api_keys import ApiKey, ApiKeys
from layerpool.gateway.keys.fair_writer import FairWriter
from layerpool.gateway.keys.reservations import (
    MERGED_ID_PREFIX,
    RESERVATION_PREFIX,
    Reservation,
    decode_reservations,
    merge_reservations,
)
from layerpool.gateway.keys.shared_call import SharedCall
from layerpool.gateway.keys.usage import get_day_remainder_s
from layerpool.gateway.keys.usage_entry import decode_usage
from layerpool.gateway.keys.usage_store import (
    count_tokens,
    find_ended_requests,
    find_expired_requests,
    get_daily_prefix,
)
from layerpool.gateway.requests.request_store import INDEX_VALUE, RequestRecord, get_write_index_key
from layerpool.store.interface import StoreUnavailableError

# If all interrupted requests resume, a day's usage is at most two limits and this share of one.
# After two interruptions that each reserved the whole limit, new requests get only this share.
MARGIN_RATIO = 1.0
MAX_RESERVATION_COUNT = 4096  # of one key: about 400 kB
RELEASE_DELAY_S = 0.5  # exceeds the time in which another gateway saves a disconnection
CLEANUP_INTERVAL_S = 60.0
CONFLICT_TIMEOUT_S = 10.0
RECLAIM_POLL_INTERVAL_S = 0.1


@dataclass(eq=False)
class _Admission:
    limit: int
    records: list[RequestRecord]
    may_retry: bool = True
    is_abandoned: bool = False
    result: list[RequestRecord] | ApiError | None = None  # None asks for a retry


def _describe_usage(limit: int, used_count: int) -> str:
    return f"this API key has used {used_count} of its {limit} tokens a day"


def _create_limit_error(cause: str) -> ApiError:
    error = ApiError(429, "daily_token_limit_exceeded", f"{cause}; the count restarts at 00:00 UTC")
    error.headers = {"Retry-After": str(get_day_remainder_s()), "X-Should-Retry": "false"}
    return error


def _create_lost_reservation_error() -> ApiError:
    message = (
        "this coordinator was unreachable, and other requests of this API key have received "
        "the daily tokens that were reserved for this one; a resume continues it"
    )
    return ApiError(503, "reservation_lost", message)


def _compute_allowance(limit: int, free_count: int, interrupted_count: int) -> int:
    """Return the output tokens that a new request may have.

    That is `free_count` while `interrupted_count` is at most `limit`. Within the margin it falls
    as 1/n^2 after n interruptions, where a fixed fraction of the headroom would fall exponentially.
    """
    margin_count = math.ceil(MARGIN_RATIO * limit)
    headroom = max(free_count + limit + margin_count - interrupted_count, 0)
    if headroom >= 2 * margin_count:
        return min(free_count, headroom - margin_count)
    return min(free_count, headroom**2 // (4 * margin_count))


def _count_running_tokens(reservations: dict[str, Reservation]) -> int:
    return sum(x.token_count for x in reservations.values() if x.is_running)


def _limit_records(
    admission: _Admission, used_count: int, reservations: dict[str, Reservation]
) -> list[RequestRecord] | ApiError:
    """Return the records with the `max_tokens` that their key has left, or a 429."""
    limit, records = admission.limit, admission.records
    usage = _describe_usage(limit, used_count)
    prompt_count = sum(record.charged_prompt_count for record in records)
    free_count = limit - used_count - prompt_count
    if free_count < len(records):
        return _create_limit_error(f"{usage}, and the prompt has {prompt_count}")
    free_count -= _count_running_tokens(reservations)
    if free_count < len(records):
        message = (
            f"{usage}, and its running requests may generate the rest; retry when one has "
            "ended, or send requests with a lower max_tokens"
        )
        return ApiError(429, "daily_tokens_reserved", message)
    interrupted_count = sum(x.token_count for x in reservations.values() if not x.is_running)
    max_tokens = _compute_allowance(limit, free_count, interrupted_count) // len(records)
    if max_tokens < 1 or len(reservations) + len(records) > MAX_RESERVATION_COUNT:
        message = (
            f"{usage}, and its {len(reservations)} unfinished requests can still be resumed; "
            "retry when they have ended or expired"
        )
        return ApiError(429, "daily_tokens_reserved", message)
    return [
        replace(x, request=replace(x.request, max_tokens=min(x.request.max_tokens, max_tokens)))
        for x in records
    ]


class TokenBudgets:
    """The simultaneous admissions of one key share a commit. Keys do not wait for each other."""

    def __init__(
        self, api_keys: ApiKeys, wait_for_orphaned_usage: Callable[[str], Awaitable[None]]
    ) -> None:
        self._wait_for_orphaned_usage = wait_for_orphaned_usage  # takes a key id
        self._counted_gateway_ids: set[str] = set()  # without a lease, and that wait has ended
        self._store = api_keys.store
        self._usage = api_keys.usage
        self._gateways = api_keys.usage.gateways
        self._api_keys = api_keys
        self._checked_expiry_count = 0
        # By key id.
        self._pending: defaultdict[str, dict[_Admission, None]] = defaultdict(dict)
        self._calls: dict[str, SharedCall] = {}
        self._cleanup_times_s: dict[str, float] = {}

    async def check_limit(self, key: ApiKey) -> None:
        """Raise a 429 if `key` has no token left, so that its prompt is not tokenized."""
        if key.max_tokens_per_day is not None:
            used_count = await self._usage.read_used_count(key.id)
            if used_count >= key.max_tokens_per_day:
                raise _create_limit_error(_describe_usage(key.max_tokens_per_day, used_count))

    @contextlib.asynccontextmanager
    async def reserve_tokens(
        self, key: ApiKey, records: list[RequestRecord]
    ) -> AsyncIterator[list[RequestRecord]]:
        """Yield `records` with the `max_tokens` that `key` has left, or raise a 429.

        The block starts their generations.
        """
        if key.max_tokens_per_day is None:
            yield records
            return
        if key.id not in self._calls:
            self._calls[key.id] = SharedCall(partial(self._reserve_batch, key.id))
        admission = _Admission(key.max_tokens_per_day, records)
        try:
            while admission.result is None:
                self._pending[key.id][admission] = None
                await self._calls[key.id].run_function()
                if admission.result is None:
                    admission.may_retry = False
                    await asyncio.sleep(RELEASE_DELAY_S)
            if isinstance(admission.result, ApiError):
                raise admission.result
            yield admission.result
        except BaseException:
            admission.is_abandoned = True
            self._pending[key.id].pop(admission, None)
            if isinstance(admission.result, list):
                self._track_reservations(admission)
            raise

    def release_tokens(self, records: list[RequestRecord]) -> None:
        """End the reservations of requests that no client can resume."""
        for request in (record.request for record in records):
            self._usage.set_request_state(request.api_key_id, request.request_id, "ended")

    async def reclaim_reservations(self, fail_request: Callable[[str, ApiError], None]) -> None:
        """After an expiry of this gateway's lease, take back what other gateways have released.

        A request whose tokens have gone to others fails, so that only a resume exceeds the limit.
        """
        self._counted_gateway_ids -= self._gateways.other_day_indexes.keys()  # these have returned
        await self._gateways.publish_gateway()
        if (expiry_count := self._gateways.lease_expiry_count) == self._checked_expiry_count:
            return
        async with asyncio.TaskGroup() as tasks:
            results = [
                tasks.create_task(self._reclaim_key_reservations(key_id, fail_request))
                for key_id in self._usage.list_uninterrupted_requests()
            ]
        if all(result.result() for result in results):
            self._checked_expiry_count = expiry_count

    def may_be_released(self, request_id: str) -> bool:
        """Whether `reclaim_reservations` may yet fail the request."""
        if not self._usage.is_uninterrupted(request_id):
            return False
        is_unchecked = self._gateways.lease_expiry_count != self._checked_expiry_count
        return is_unchecked or self._gateways.is_lease_overdue

    async def wait_for_reclaim(self, request_id: str) -> None:
        while self.may_be_released(request_id):
            await asyncio.sleep(RECLAIM_POLL_INTERVAL_S)

    def _track_reservations(self, admission: _Admission) -> None:
        for record in admission.records:
            key_id, request_id = record.request.api_key_id, record.request.request_id
            self._usage.track_reservation(key_id, request_id)
        if admission.is_abandoned:
            self.release_tokens(admission.records)

    async def _reserve_batch(self, key_id: str) -> None:
        batch = list(self._pending.pop(key_id, ()))
        await self._usage.wait_for_key_save(key_id)
        await self._repeat_attempt(key_id, partial(self._try_reserve_batch, key_id, batch))

    async def _repeat_attempt(
        self, key_id: str, try_commit: Callable[[FairWriter], Awaitable[bool]]
    ) -> None:
        writer, deadline_s = FairWriter(self._store), get_time_s() + CONFLICT_TIMEOUT_S
        while True:
            if not writer.may_write(key_id):
                await writer.wait_for_claim()
            elif await try_commit(writer):
                await writer.release_claim()
                return
            if get_time_s() > deadline_s:
                await writer.release_claim()
                raise StoreUnavailableError(
                    f"the token reservation of {key_id} has conflicted with other commits for "
                    f"{CONFLICT_TIMEOUT_S:g} s"
                )

    async def _read_counts(self, key_id: str) -> tuple[int, dict[str, Reservation], dict[str, int]]:
        """Return the key's used tokens, its reservations, and the revisions of both."""
        # A save between these reads hides tokens, which fails the commit. In the opposite order
        # it would count them twice, and cause a false refusal.
        usage_key = get_daily_prefix(self._usage.get_pool_day_index()) + key_id
        store_key = RESERVATION_PREFIX + key_id
        entries = {name: await self._store.get(name) for name in (usage_key, store_key)}
        revisions = {name: entry.revision if entry else 0 for name, entry in entries.items()}
        used_count = count_tokens(decode_usage(entries[usage_key]))
        return used_count, decode_reservations(entries[store_key]), revisions

    def _select_current(self, reservations: dict[str, Reservation]) -> dict[str, Reservation]:
        """The requests of another model cannot resume, unless the pool returns to it."""
        return {k: x for k, x in reservations.items() if x.model_hash == self._usage.model_hash}

    async def _reclaim_key_reservations(
        self, key_id: str, fail_request: Callable[[str, ApiError], None]
    ) -> bool:
        """Return False if the store has failed."""

        async def try_commit(writer: FairWriter) -> bool:
            used_count, reservations, revisions = await self._read_counts(key_id)
            free_count = (self._api_keys.get_daily_limit(key_id) or math.inf) - used_count
            free_count -= _count_running_tokens(self._select_current(reservations))
            for request_id in self._usage.list_uninterrupted_requests().get(key_id, ()):
                old = reservations.get(request_id)
                if not (old and old.is_released and old.gateway_id == self._gateways.local_id):
                    continue
                if old.token_count <= free_count:
                    free_count -= old.token_count
                    reservations[request_id] = replace(old, is_released=False)
                else:
                    fail_request(request_id, _create_lost_reservation_error())
            # Even unchanged, this fails a release that was decided before the lease's return.
            puts = {RESERVATION_PREFIX + key_id: msgspec.json.encode(reservations)}
            return bool(await writer.commit_values([key_id], puts, revisions))

        with contextlib.suppress(StoreUnavailableError):
            await self._repeat_attempt(key_id, try_commit)
            return True
        return False

    async def _try_reserve_batch(
        self, key_id: str, batch: list[_Admission], writer: FairWriter
    ) -> bool:
        if not (batch := [admission for admission in batch if not admission.is_abandoned]):
            return True
        used_count, stored, revisions = await self._read_counts(key_id)
        results, reservations = self._decide_batch(batch, used_count, stored)
        is_due = get_time_s() - self._cleanup_times_s.get(key_id, -math.inf) > CLEANUP_INTERVAL_S
        is_lowered = any(results[admission] != admission.records for admission in batch)
        if is_due or is_lowered:
            current = await self._release_reservations(key_id, stored, may_wait=is_lowered)
            current = merge_reservations(
                current, self._usage.model_hash, MAX_RESERVATION_COUNT // 4
            )
            results, reservations = self._decide_batch(batch, used_count, current)
        granted = [admission for admission in batch if isinstance(results[admission], list)]
        # A refusal from outdated reservations needs a commit too, so a failed store causes a 503.
        if reservations != stored or self._usage.has_unsaved_stop(key_id):
            puts = {RESERVATION_PREFIX + key_id: msgspec.json.encode(reservations)}
            for name in reservations.keys() - stored.keys():
                if name.startswith(MERGED_ID_PREFIX):
                    puts[get_write_index_key(name)] = INDEX_VALUE
            try:
                if not await writer.commit_values([key_id], puts, revisions):
                    return False
            except Exception:  # the commit may have been applied
                for admission in granted:
                    admission.is_abandoned = True
                    self._track_reservations(admission)
                raise
        if is_due:
            self._cleanup_times_s[key_id] = get_time_s()
        for admission in batch:
            admission.result = results[admission]
        for admission in granted:
            self._track_reservations(admission)
        return True

    def _decide_batch(
        self, batch: list[_Admission], used_count: int, reservations: dict[str, Reservation]
    ) -> tuple[dict[_Admission, list[RequestRecord] | ApiError | None], dict[str, Reservation]]:
        """Return each admission's result, and `reservations` with the new ones."""
        local_id, current = self._gateways.local_id, self._select_current(reservations)
        has_remote = any(x.is_running and x.gateway_id != local_id for x in current.values())
        results: dict[_Admission, list[RequestRecord] | ApiError | None] = {}
        for admission in batch:
            result = results[admission] = _limit_records(admission, used_count, current)
            if has_remote and admission.may_retry and result != admission.records:
                results[admission] = None
            elif isinstance(result, list):
                for record in result:
                    token_count = record.charged_prompt_count + record.request.max_tokens
                    reservation = Reservation(token_count, local_id, self._usage.model_hash)
                    current[record.request.request_id] = reservation
        return results, reservations | current

    async def _release_reservations(
        self, key_id: str, stored: dict[str, Reservation], may_wait: bool
    ) -> dict[str, Reservation]:
        """Release the requests of exited gateways; omit those that cannot resume."""
        gateways = self._gateways
        running_ids = {name for x in stored.values() for name in x.running_gateway_ids}
        owner_ids = sorted(running_ids - {gateways.local_id})
        if owner_ids:
            await gateways.read_gateways()
        live_ids = {gateways.local_id, *gateways.other_day_indexes}
        exited_ids = {owner_id for owner_id in owner_ids if await gateways.has_exited(owner_id)}
        request_ids = [
            name
            for name, x in stored.items()
            if live_ids.isdisjoint((x.gateway_id, *x.other_gateway_ids))
        ]
        expired_ids = await find_expired_requests(self._store, request_ids)
        ended_ids = await find_ended_requests(self._store, request_ids)
        # By request id. A frozen process keeps no request that has ended or was resumed elsewhere.
        lost_ids = {
            name: set(x.running_gateway_ids)
            & (running_ids - live_ids if x.is_resumed or name in ended_ids else exited_ids)
            for name, x in stored.items()
            if name not in expired_ids
        }
        # No gateway is released before its sent tokens are counted, or they would be granted again.
        uncounted_ids = set().union(*lost_ids.values()) - self._counted_gateway_ids
        if may_wait and uncounted_ids:
            await self._wait_for_orphaned_usage(key_id)
            self._counted_gateway_ids |= uncounted_ids
        released = {
            name: stored[name].release_gateways(gateway_ids & self._counted_gateway_ids)
            for name, gateway_ids in lost_ids.items()
        }
        return {name: x for name, x in released.items() if x.is_running or name not in ended_ids}
