"""Keeps each API key within its tokens a day, by lowering `max_tokens` at admission."""

from __future__ import annotations

import contextlib
from collections import defaultdict
from collections.abc import AsyncIterator, Callable

from msgspec.structs import replace

from layerpool.gateway.api_keys import ApiKey
from layerpool.gateway.generation import Generation
from layerpool.gateway.http import ApiError
from layerpool.gateway.request_store import RequestRecord
from layerpool.gateway.usage import UsageCounters, count_tokens, get_day_index, get_day_remainder_s


def _describe_usage(key: ApiKey, used_count: int) -> str:
    return f"this API key has used {used_count} of its {key.max_tokens_per_day} tokens a day"


def _create_limit_error(cause: str) -> ApiError:
    error = ApiError(429, "daily_token_limit_exceeded", f"{cause}; the count restarts at 00:00 UTC")
    error.headers = {"Retry-After": str(get_day_remainder_s()), "X-Should-Retry": "false"}
    return error


class TokenBudgets:
    """A running request is never cut, so all that it may still generate is reserved for it."""

    def __init__(
        self, usage: UsageCounters, get_active_generation: Callable[[str], Generation | None]
    ) -> None:
        self._usage = usage
        self._get_active_generation = get_active_generation
        self._unstarted_counts: defaultdict[str, int] = defaultdict(int)  # by key id
        self._request_ids: defaultdict[str, set[str]] = defaultdict(set)  # by key id

    async def check_limit(self, key: ApiKey) -> None:
        """Raise a 429 if `key` has no token left, so that its prompt is not tokenized."""
        if key.max_tokens_per_day is not None:
            used_count = await self._read_used_count(key)
            if used_count >= key.max_tokens_per_day:
                raise _create_limit_error(_describe_usage(key, used_count))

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
        used_count = await self._read_used_count(key)
        prompt_count = sum(len(x.request.prompt_token_ids) for x in records if x.is_first_of_prompt)
        free_count = key.max_tokens_per_day - used_count - prompt_count
        usage = _describe_usage(key, used_count)
        if free_count < len(records):
            raise _create_limit_error(f"{usage}, and the prompt has {prompt_count}")
        max_tokens = (free_count - self._count_reserved_tokens(key.id)) // len(records)
        if max_tokens < 1:
            message = (
                f"{usage}, and its running requests may generate the rest; retry when one has "
                "ended, or send requests with a lower max_tokens"
            )
            raise ApiError(429, "daily_tokens_reserved", message)
        records = [
            replace(x, request=replace(x.request, max_tokens=min(x.request.max_tokens, max_tokens)))
            for x in records
        ]
        token_count = prompt_count + sum(record.request.max_tokens for record in records)
        self._unstarted_counts[key.id] += token_count
        try:
            yield records
        finally:
            self._unstarted_counts[key.id] -= token_count
            self._request_ids[key.id].update(record.request.request_id for record in records)

    async def _read_used_count(self, key: ApiKey) -> int:
        return count_tokens(await self._usage.read_key_usage(key.id, get_day_index()))

    def _count_reserved_tokens(self, key_id: str) -> int:
        generations = list(
            filter(None, map(self._get_active_generation, self._request_ids[key_id]))
        )
        self._request_ids[key_id] = {generation.request_id for generation in generations}
        return self._unstarted_counts[key_id] + sum(
            generation.unaccounted_token_count for generation in generations
        )
