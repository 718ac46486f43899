"""The usage and the limits of each API key. No I/O."""

from __future__ import annotations

import bisect
import math
import operator
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import astuple

from layerpool.ledger.layout import (
    TOTAL_USAGE_PREFIX,
    encode_usage,
    get_daily_usage_prefix,
    is_active,
)
from layerpool.ledger.requests import Request
from layerpool.protocol.ledger import STARTED_PHASES, Failure, RequestPhase, Usage
from layerpool.store.interface import Page

MAX_RESERVATION_STEP_TOKEN_COUNT = 1024
MIN_DAILY_RESERVATION_STEP_COUNT = 16
REVOCATION = Failure("invalid_api_key", "the API key was revoked")

_get_priority = operator.attrgetter("priority")


class KeyLimits(NamedTuple):
    max_concurrent_requests: int | None = None
    max_tokens_per_day: int | None = None  # prompt and output tokens in a UTC day
    is_revoked: bool = False


@dataclass(eq=False)
class Account:
    """The requests of one key. Each list is sorted by `Request.priority`."""

    reservations: dict[Request, int] = field(default_factory=dict)  # each `uncharged_count`
    reserved_count: int = 0  # the sum of `reservations`
    running: list[Request] = field(default_factory=list)
    waiting: list[Request] = field(default_factory=list)  # for a slot
    exhausted: list[Request] = field(default_factory=list)  # they wait for daily tokens
    blocked: list[Request] = field(default_factory=list)  # they wait for space in the store
    oversized: list[Request] = field(default_factory=list)  # they wait for the workers' memory
    started: dict[Request, None] = field(default_factory=dict)  # without the lines of batches
    queued: dict[Request, None] = field(default_factory=dict)  # those without a token
    lines: dict[Request, None] = field(default_factory=dict)  # of batches; running or waiting
    queued_lines: dict[Request, None] = field(default_factory=dict)


def get_key_queue_limit(queue_limit: int) -> int:
    return max(queue_limit // 2, 1)


def count_limited_tokens(usage: Usage) -> int:
    """Return the tokens that count for `max_tokens_per_day`."""
    return usage.prompt_token_count + usage.completion_token_count


def _get_trim_order(request: Request) -> tuple[bool, tuple[bool, int]]:
    return request.state.phase is RequestPhase.INTERRUPTED, request.priority


def _set_membership(requests: list[Request], request: Request, is_member: bool) -> None:
    index = bisect.bisect_left(requests, request.priority, key=_get_priority)
    is_listed = index < len(requests) and requests[index] is request
    if is_member and not is_listed:
        requests.insert(index, request)
    elif is_listed and not is_member:
        del requests[index]


def _add_usage(usage: Usage, increments: list[int]) -> Usage:
    return Usage(
        *[count if count > 0 else 0 for count in map(operator.add, astuple(usage), increments)]
    )


class Accounts:
    """Keeps `used + reserved <= limit` for each key: only `count_free_tokens` can be reserved."""

    def __init__(self, get_limits: Callable[[str], KeyLimits], totals: dict[str, Usage]) -> None:
        self.get_limits = get_limits
        self.day_index = 0
        # By day index and key id. It must have today, and the `daily_charges` of each request.
        self.days: dict[int, dict[str, Usage]] = {}
        self.by_key: defaultdict[str, Account] = defaultdict(Account)
        self._totals = totals

    def index_request(self, request: Request) -> None:
        """Call this after a change of the request's phase or reservation, or its first token."""
        state, account = request.state, self.by_key[request.state.key_id]
        account.reserved_count -= account.reservations.pop(request, 0)
        if is_active(state) and (uncharged_count := request.uncharged_count):
            account.reservations[request] = uncharged_count
            account.reserved_count += uncharged_count
        is_oversized = request.required_token_count > 0
        _set_membership(account.oversized, request, is_oversized)
        is_waiting = state.phase is RequestPhase.WAITING and not (
            request.lacks_space or is_oversized
        )
        _set_membership(account.blocked, request, request.lacks_space)
        is_exhausted = is_waiting and state.is_background and request.is_exhausted
        _set_membership(account.running, request, state.phase is RequestPhase.RUNNING)
        _set_membership(account.waiting, request, is_waiting and not is_exhausted)
        _set_membership(account.exhausted, request, is_exhausted)
        for requests, is_member in (
            (account.started, state.phase in STARTED_PHASES and not state.is_batch_line),
            (account.queued, request.is_queued and not state.is_batch_line),
            (account.lines, state.is_batch_line and state.phase in STARTED_PHASES),
            (account.queued_lines, request.is_queued and state.is_batch_line),
        ):
            if is_member and not is_oversized:
                requests[request] = None
            else:
                requests.pop(request, None)

    def count_used_tokens(self, key_id: str) -> int:
        return count_limited_tokens(self.days[self.day_index].get(key_id, Usage()))

    def count_free_tokens(self, key_id: str) -> float:
        return max(self._compute_balance(key_id), 0)

    def trim_reservations(self, key_id: str) -> list[Request]:
        """Lower the key's reservations to its limit, lowest priority first. Grants stay valid.

        An interrupted stream, whose client may be gone, goes first and keeps nothing. Returns the
        changed requests, which the caller must save.
        """
        if self._compute_balance(key_id) >= 0:
            return []
        requests = []
        for request in sorted(self.by_key[key_id].reservations, key=_get_trim_order, reverse=True):
            state = request.state
            counts = [state.token_count, *state.grants.values()]
            if state.phase is not RequestPhase.INTERRUPTED:
                counts.append(state.reserved_count + int(self._compute_balance(key_id)))
            if max(counts) < state.reserved_count:
                request.update_state(reserved_count=max(counts))
                self.index_request(request)
                requests.append(request)
        return requests

    def _compute_balance(self, key_id: str) -> float:
        """Return the key's daily limit minus its used and reserved tokens."""
        if (limit := self.get_limits(key_id).max_tokens_per_day) is None:
            return math.inf
        return limit - self.count_used_tokens(key_id) - self.by_key[key_id].reserved_count

    def get_reservation_step(self, key_id: str) -> int:
        """Return the tokens by which the reservation of a batch's line grows."""
        limit = self.get_limits(key_id).max_tokens_per_day or 2**53
        return min(-(-limit // MIN_DAILY_RESERVATION_STEP_COUNT), MAX_RESERVATION_STEP_TOKEN_COUNT)

    def charge_request(self, request: Request) -> Page:
        """Bring the key's usage up to date with `request`. Commit the result with its state."""
        state = request.state
        changes = list(
            map(operator.sub, astuple(request.compute_usage()), astuple(state.charged_usage))
        )
        if not any(changes):
            return {}
        writes = self._add_charge(request, self.day_index, [max(change, 0) for change in changes])
        excesses = [max(-change, 0) for change in changes]
        for day_index, charge in sorted(state.daily_charges.items(), reverse=True):
            # A refund to a past day waits for the reservation's end: today may lack its capacity.
            if day_index == self.day_index or state.reserved_count <= state.token_count:
                refunds = list(map(min, excesses, astuple(charge)))
                excesses = list(map(operator.sub, excesses, refunds))
                writes |= self._add_charge(request, day_index, [-count for count in refunds])
        self.index_request(request)
        return writes

    def _add_charge(self, request: Request, day_index: int, amounts: list[int]) -> Page:
        if not any(amounts):
            return {}
        state, key_id, day = request.state, request.state.key_id, self.days[day_index]
        day[key_id] = _add_usage(day.get(key_id, Usage()), amounts)
        self._totals[key_id] = _add_usage(self._totals.get(key_id, Usage()), amounts)
        charge = _add_usage(state.daily_charges.get(day_index, Usage()), amounts)
        request.update_state(
            charged_usage=_add_usage(state.charged_usage, amounts),
            daily_charges=state.daily_charges | {day_index: charge},
        )
        return {
            get_daily_usage_prefix(day_index) + key_id: encode_usage(day[key_id]),
            TOTAL_USAGE_PREFIX + key_id: encode_usage(self._totals[key_id]),
        }

    def check_admission(
        self, key_id: str, choice_count: int, prompt_count: int, queue_limit: int | None
    ) -> Failure | None:
        """Return why a request with `prompt_count` tokens cannot be admitted."""
        if self.get_limits(key_id).is_revoked:
            return REVOCATION
        if self.count_free_tokens(key_id) < prompt_count + choice_count:
            return self.explain_token_shortage(key_id, prompt_count, choice_count)
        account, limit = self.by_key[key_id], self.get_limits(key_id).max_concurrent_requests
        if limit is not None and len(account.started) + choice_count > limit:
            message = f"this API key is limited to {limit} concurrent requests"
            return Failure("concurrency_limit_exceeded", f"{message}; retry when one has ended")
        if queue_limit is None:
            return None
        key_limit = get_key_queue_limit(queue_limit)
        if len(account.queued) + choice_count > key_limit:
            message = f"{key_limit} requests of this API key are already waiting"
            return Failure("pool_overloaded", message)
        # Resumes can take a key past its half. That excess does not count against other keys.
        queued_count = sum(min(len(other.queued), key_limit) for other in self.by_key.values())
        if queued_count + choice_count > queue_limit:
            return Failure("pool_overloaded", f"{queue_limit} requests are already waiting")
        return None

    def explain_token_shortage(
        self, key_id: str, prompt_count: int, output_count: int, uncharged_count: int = 0
    ) -> Failure:
        """Return the refusal of a request that exceeds its key's daily tokens.

        `uncharged_count` is the output that the key has used, but that its usage lacks.
        """
        limit = self.get_limits(key_id).max_tokens_per_day or 0
        used_count = self.count_used_tokens(key_id) + uncharged_count
        usage = f"this API key has used {used_count} of its {limit} tokens a day"
        if used_count + prompt_count + output_count <= limit:
            message = (
                f"{usage}, and its running or interrupted requests have reserved the rest; retry "
                "when one has ended or was released, or send requests with a lower max_tokens"
            )
            return Failure("daily_tokens_reserved", message)
        if prompt_count and used_count < limit:
            usage += f", and the prompt has {prompt_count}"
        return Failure("daily_token_limit_exceeded", f"{usage}; the count restarts at 00:00 UTC")
