"""The space that each key's requests have reserved in the store. No I/O.

A request reserves its record and its first tokens at its admission, and more before each grant.
A batch line also reserves its result, so that a full store can end any batch.
"""

from __future__ import annotations

from collections.abc import Callable

from layerpool.ledger import layout
from layerpool.ledger.requests import Request
from layerpool.protocol.ledger import (
    GRANT_TOKEN_COUNT,
    STARTED_PHASES,
    Failure,
    NewChoice,
    RequestPhase,
    RequestState,
)
from layerpool.store.interface import Page, SpaceClaims, SpaceUse, StoreUnavailableError

STATE_BYTES = 1024  # of a request's state and its store keys
LARGE_RECORD_BYTES = 2**16
LINE_TOKEN_COUNT = 4096  # that a line reserves at once, so that started lines can finish
LINE_SIZE_FACTOR = 3  # a compressed result takes up to twice the size of its request

ReserveSpace = Callable[[int, SpaceUse, SpaceClaims], None]


def count_initial_tokens(choice: NewChoice, is_batch_line: bool) -> int:
    """Return the output tokens for which a new request reserves space."""
    return min(choice.max_tokens, LINE_TOKEN_COUNT if is_batch_line else GRANT_TOKEN_COUNT)


def estimate_initial_bytes(choice: NewChoice, is_batch_line: bool) -> int:
    token_count = count_initial_tokens(choice, is_batch_line)
    size_bytes = STATE_BYTES + len(choice.record) + choice.token_bytes * token_count
    return size_bytes * (LINE_SIZE_FACTOR if is_batch_line else 1)


def _compute_claims(state: RequestState | None) -> SpaceClaims:
    if state is None or state.phase is RequestPhase.DELETED or not state.record_bytes:
        return SpaceClaims()
    covered_count = state.covered_count if state.phase in STARTED_PHASES else 0
    written_bytes = STATE_BYTES + state.record_bytes + state.token_bytes * state.token_count
    size_bytes = written_bytes + state.token_bytes * max(covered_count - state.token_count, 0)
    size_bytes *= LINE_SIZE_FACTOR if state.is_batch_line else 1
    return SpaceClaims(size_bytes, size_bytes - written_bytes)


class SpaceAccounts:
    """Each key's claims are the sum over its logged states, and are stored with them."""

    def __init__(self, reserve_space: ReserveSpace, claims: dict[str, SpaceClaims]) -> None:
        self.error_file_bytes = 0  # that the unfinished batches have reserved
        self._reserve_space = reserve_space
        self._claims = claims  # by key id
        self._unwritten_bytes = sum(item.unwritten_bytes for item in claims.values())

    def reserve_admission(self, key_id: str, choices: list[NewChoice]) -> None:
        """Raise `StoreUnavailableError` if the store or the key's share cannot take `choices`."""
        is_large = sum(len(choice.record) for choice in choices) > LARGE_RECORD_BYTES
        size_bytes = sum(estimate_initial_bytes(choice, is_batch_line=False) for choice in choices)
        self._reserve_bytes(key_id, size_bytes, "large_request" if is_large else "request")

    def reserve_output(self, request: Request, token_count: int) -> Failure | None:
        """Raise the request's `covered_count` to `token_count`, or return why it lacks space."""
        state = request.state
        if (added_count := token_count - max(state.covered_count, state.token_count)) <= 0:
            return None
        size_bytes = added_count * state.token_bytes
        size_bytes *= LINE_SIZE_FACTOR if state.is_batch_line else 1
        use: SpaceUse = "background_output" if state.is_background else "stream_output"
        try:
            self._reserve_bytes(state.key_id, size_bytes, use)
        except StoreUnavailableError as error:
            return Failure("store_unavailable", f"the output cannot be saved: {error}")
        request.update_state(covered_count=token_count)
        return None

    def record_change(self, old: RequestState | None, new: RequestState) -> Page:
        """Return the writes that must be committed with `new`."""
        old_claims, new_claims = _compute_claims(old), _compute_claims(new)
        if old_claims == new_claims:
            return {}
        previous = self._claims.get(new.key_id, SpaceClaims())
        sums = zip(previous, new_claims, old_claims, strict=True)
        claims = SpaceClaims(*(max(total + added - removed, 0) for total, added, removed in sums))
        self._claims[new.key_id] = claims
        self._unwritten_bytes += claims.unwritten_bytes - previous.unwritten_bytes
        value = layout.encode_space_claims(claims) if claims.key_bytes else None
        return {layout.SPACE_PREFIX + new.key_id: value}

    def _reserve_bytes(self, key_id: str, size_bytes: int, use: SpaceUse) -> None:
        key_bytes = self._claims.get(key_id, SpaceClaims()).key_bytes
        unwritten_bytes = self._unwritten_bytes + self.error_file_bytes
        self._reserve_space(size_bytes, use, SpaceClaims(key_bytes, unwritten_bytes))
