"""Keeps each API key within its tokens a day, by lowering `max_tokens` at admission."""

from __future__ import annotations

import asyncio
import contextlib
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Callable
from typing import TYPE_CHECKING

import msgspec
from msgspec.structs import replace

from layerpool.gateway.http import ApiError
from layerpool.gateway.keys.api_keys import ApiKey, ApiKeys
from layerpool.gateway.keys.shared_document import SharedDocument
from layerpool.gateway.keys.usage import count_tokens, get_day_index, get_day_remainder_s
from layerpool.gateway.requests.request_store import RequestRecord
from layerpool.store.interface import StoreUnavailableError

if TYPE_CHECKING:
    from layerpool.gateway.requests.generation import Generation

RESERVATION_PREFIX = "token-reservations/"
PUBLICATION_INTERVAL_S = 0.25


class _StoredReservations(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = 1
    token_counts: dict[str, int] = {}  # by key id: reserved, or used and not yet saved


def _describe_usage(limit: int, used_count: int) -> str:
    return f"this API key has used {used_count} of its {limit} tokens a day"


def _create_limit_error(cause: str) -> ApiError:
    error = ApiError(429, "daily_token_limit_exceeded", f"{cause}; the count restarts at 00:00 UTC")
    error.headers = {"Retry-After": str(get_day_remainder_s()), "X-Should-Retry": "false"}
    return error


def _limit_records(
    records: list[RequestRecord], free_count: int, usage: str
) -> list[RequestRecord]:
    """Return `records` with at most `free_count` output tokens in all, or raise a 429."""
    if (max_tokens := free_count // len(records)) < 1:
        message = (
            f"{usage}, and its running requests may generate the rest; retry when one has "
            "ended, or send requests with a lower max_tokens"
        )
        raise ApiError(429, "daily_tokens_reserved", message)
    return [
        replace(x, request=replace(x.request, max_tokens=min(x.request.max_tokens, max_tokens)))
        for x in records
    ]


class TokenBudgets:
    """A running request is never cut, so all that it may still generate is reserved for it."""

    def __init__(
        self, api_keys: ApiKeys, get_active_generation: Callable[[str], Generation | None]
    ) -> None:
        self._api_keys = api_keys
        self._usage = api_keys.usage
        self._document = SharedDocument(
            api_keys.store, RESERVATION_PREFIX, _StoredReservations(), self._create_document
        )
        self._get_active_generation = get_active_generation
        self._unstarted_counts: defaultdict[str, int] = defaultdict(int)  # by key id
        self._request_ids: defaultdict[str, set[str]] = defaultdict(set)  # by key id

    async def check_limit(self, key: ApiKey) -> None:
        """Raise a 429 if `key` has no token left, so that its prompt is not tokenized."""
        if key.max_tokens_per_day is not None:
            used_count = await self._read_used_count(key.id)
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
        prompt_count = sum(len(x.request.prompt_token_ids) for x in records if x.is_first_of_prompt)
        requested_count = prompt_count + sum(record.request.max_tokens for record in records)
        remote_counts, used_count = await self._read_counts(key.id)
        is_limited = used_count + remote_counts.total() + requested_count > key.max_tokens_per_day
        if is_limited and remote_counts.total():  # a request may just have ended on another gateway
            await asyncio.sleep(2 * PUBLICATION_INTERVAL_S)
            remote_counts, used_count = await self._read_counts(key.id)
        free_count = key.max_tokens_per_day - used_count - prompt_count
        usage = _describe_usage(key.max_tokens_per_day, used_count)
        if free_count < len(records):
            raise _create_limit_error(f"{usage}, and the prompt has {prompt_count}")
        free_count -= self._count_reserved_tokens(key.id)
        records = _limit_records(records, free_count - remote_counts.total(), usage)
        token_count = prompt_count + sum(record.request.max_tokens for record in records)
        self._unstarted_counts[key.id] += token_count
        try:
            await self._document.publish_document()
            remote_counts |= await self._read_remote_counts(key.id)  # of simultaneous admissions
            yield _limit_records(records, free_count - remote_counts.total(), usage)
        finally:
            self._unstarted_counts[key.id] -= token_count
            self._request_ids[key.id].update(record.request.request_id for record in records)

    def reserve_resumed_tokens(self, key_id: str, request_id: str) -> None:
        """Count the request's remainder against new requests of its key while it runs.

        P2 forbids a refusal, so the key may exceed `max_tokens_per_day` (journal/api-keys.md).
        """
        if self._api_keys.get_daily_limit(key_id) is not None:
            self._request_ids[key_id].add(request_id)

    async def publish_forever(self) -> None:
        while True:
            await asyncio.sleep(PUBLICATION_INTERVAL_S)
            await self.publish_reservations()

    async def publish_reservations(self) -> None:
        with contextlib.suppress(StoreUnavailableError):
            await self._document.publish_document()

    async def _read_counts(self, key_id: str) -> tuple[Counter[str], int]:
        """A gateway saves its usage before it lowers its count, so this order misses no token."""
        return await self._read_remote_counts(key_id), await self._read_used_count(key_id)

    async def _read_remote_counts(self, key_id: str) -> Counter[str]:
        documents = await self._document.read_other_documents()
        return Counter({name: x.token_counts.get(key_id, 0) for name, x in documents.items()})

    def _create_document(self) -> _StoredReservations:
        counts = {
            key_id: self._count_reserved_tokens(key_id) + self._usage.count_unsaved_tokens(key_id)
            for key_id in list(self._request_ids)
        }
        return _StoredReservations(token_counts={k: count for k, count in counts.items() if count})

    async def _read_used_count(self, key_id: str) -> int:
        return count_tokens(await self._usage.read_key_usage(key_id, get_day_index()))

    def _count_reserved_tokens(self, key_id: str) -> int:
        generations = list(
            filter(None, map(self._get_active_generation, self._request_ids[key_id]))
        )
        self._request_ids[key_id] = {generation.request_id for generation in generations}
        return self._unstarted_counts[key_id] + sum(
            generation.unaccounted_token_count for generation in generations
        )
