"""Keeps each API key within its tokens a day, by lowering `max_tokens` at admission.

An admitted request is never cut, and its resume is never refused. All that it may still use is
therefore reserved in the store, by a commit that fails if the key's counts have changed.
"""

from __future__ import annotations

import asyncio
import contextlib
import math
from collections import defaultdict
from collections.abc import AsyncIterator
from dataclasses import dataclass
from functools import partial

import msgspec
from msgspec.structs import replace

from layerpool.environment import get_time_s
from layerpool.gateway.http import ApiError
from layerpool.gateway.keys.api_keys import ApiKey, ApiKeys
from layerpool.gateway.keys.reservations import RESERVATION_PREFIX, Reservation, decode_reservations
from layerpool.gateway.keys.shared_call import SharedCall
from layerpool.gateway.keys.usage import get_day_remainder_s
from layerpool.gateway.keys.usage_store import (
    count_tokens,
    decode_usage,
    find_ended_requests,
    find_expired_requests,
    get_daily_prefix,
)
from layerpool.gateway.requests.request_store import RequestRecord
from layerpool.store.interface import StoreUnavailableError

MAX_USAGE_RATIO = 3  # of a day's usage to the limit, if all interrupted requests resume
MAX_RESERVATION_COUNT = 4096  # of one key: about 400 kB
RELEASE_DELAY_S = 0.5  # exceeds the time in which another gateway saves a disconnection
CLEANUP_INTERVAL_S = 60.0
CONFLICT_TIMEOUT_S = 10.0  # on a slow link, every commit can conflict with a faster gateway's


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
    free_count -= sum(x.token_count for x in reservations.values() if x.gateway_id)
    if free_count < len(records):
        message = (
            f"{usage}, and its running requests may generate the rest; retry when one has "
            "ended, or send requests with a lower max_tokens"
        )
        return ApiError(429, "daily_tokens_reserved", message)
    interrupted_count = sum(x.token_count for x in reservations.values() if not x.gateway_id)
    max_excess = (MAX_USAGE_RATIO - 1) * limit
    headroom = max(free_count + max_excess - interrupted_count, 0)
    # This is below `headroom`, and lowers nothing while `interrupted_count` is at most `limit`.
    # After n interruptions it falls as 1/n^2, where a fixed fraction would fall exponentially.
    max_tokens = min(free_count, limit * headroom**2 // max_excess**2) // len(records)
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

    def __init__(self, api_keys: ApiKeys) -> None:
        self._store = api_keys.store
        self._usage = api_keys.usage
        self._gateways = api_keys.usage.gateways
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

    def _track_reservations(self, admission: _Admission) -> None:
        for record in admission.records:
            key_id, request_id = record.request.api_key_id, record.request.request_id
            self._usage.track_reservation(key_id, request_id)
        if admission.is_abandoned:
            self.release_tokens(admission.records)

    async def _reserve_batch(self, key_id: str) -> None:
        batch = list(self._pending.pop(key_id, ()))
        await self._usage.wait_for_key_save(key_id)
        deadline_s = get_time_s() + CONFLICT_TIMEOUT_S
        while batch := [admission for admission in batch if not admission.is_abandoned]:
            if await self._try_reserve_batch(key_id, batch):
                return
            if get_time_s() > deadline_s:
                raise StoreUnavailableError(
                    f"the token reservation of {key_id} has conflicted with other commits for "
                    f"{CONFLICT_TIMEOUT_S:g} s"
                )

    async def _try_reserve_batch(self, key_id: str, batch: list[_Admission]) -> bool:
        # A save between these reads hides tokens, which fails the commit. In the opposite order
        # it would count them twice, and cause a false refusal.
        usage_key = get_daily_prefix(self._usage.get_pool_day_index()) + key_id
        store_key = RESERVATION_PREFIX + key_id
        entries = {name: await self._store.get(name) for name in (usage_key, store_key)}
        used_count = count_tokens(decode_usage(entries[usage_key]))
        stored = decode_reservations(entries[store_key])
        results, reservations = self._decide_batch(batch, used_count, stored)
        is_due = get_time_s() - self._cleanup_times_s.get(key_id, -math.inf) > CLEANUP_INTERVAL_S
        if is_due or any(results[admission] != admission.records for admission in batch):
            current = await self._release_reservations(stored)
            results, reservations = self._decide_batch(batch, used_count, current)
        granted = [admission for admission in batch if isinstance(results[admission], list)]
        if reservations != stored:
            puts = {store_key: msgspec.json.encode(reservations)}
            revisions = {name: entry.revision if entry else 0 for name, entry in entries.items()}
            try:
                if not await self._store.commit(puts, expected_revisions=revisions):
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
        local_id, reservations = self._gateways.local_id, reservations.copy()
        has_remote = any(x.gateway_id not in (None, local_id) for x in reservations.values())
        results: dict[_Admission, list[RequestRecord] | ApiError | None] = {}
        for admission in batch:
            result = results[admission] = _limit_records(admission, used_count, reservations)
            if has_remote and admission.may_retry and result != admission.records:
                results[admission] = None
            elif isinstance(result, list):
                for record in result:
                    token_count = record.charged_prompt_count + record.request.max_tokens
                    reservations[record.request.request_id] = Reservation(token_count, local_id)
        return results, reservations

    async def _release_reservations(self, stored: dict[str, Reservation]) -> dict[str, Reservation]:
        """Mark the requests of exited gateways as interrupted; omit those that cannot resume."""
        gateways = self._gateways
        owner_ids = sorted({x.gateway_id or "" for x in stored.values()} - {"", gateways.local_id})
        if owner_ids:
            await gateways.read_gateways()
        live_ids = {gateways.local_id, *gateways.other_day_indexes}
        exited_ids = {owner_id for owner_id in owner_ids if await gateways.has_exited(owner_id)}
        request_ids = [name for name, x in stored.items() if x.gateway_id not in live_ids]
        removed_ids = await find_expired_requests(self._store, request_ids)
        removed_ids |= await find_ended_requests(self._store, request_ids)
        return {
            request_id: replace(x, gateway_id=None) if x.gateway_id in exited_ids else x
            for request_id, x in stored.items()
            if request_id not in removed_ids
        }
