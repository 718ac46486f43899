"""One request in the ledger's memory, and the rules of its state. No I/O."""

from __future__ import annotations

import itertools
import math
from dataclasses import dataclass, field
from typing import Any

from msgspec.structs import replace

from layerpool.protocol.ledger import (
    FINAL_PHASES,
    STARTED_PHASES,
    STOPPED_PHASES,
    Chunk,
    Failure,
    RequestPhase,
    RequestState,
    Usage,
)

MAX_TAIL_TOKEN_COUNT, MAX_TAIL_LOGPROB_BYTES = 256, 8192

_SEQUENCE_NUMBERS = itertools.count()
_NEXT_PHASES: dict[RequestPhase, set[RequestPhase]] = {
    **{phase: set(RequestPhase) for phase in STARTED_PHASES},
    RequestPhase.INTERRUPTED: {
        RequestPhase.WAITING,
        RequestPhase.CLOSED,
        RequestPhase.COMPLETED,
        RequestPhase.DELETED,
    },
    RequestPhase.CLOSED: {RequestPhase.WAITING, *FINAL_PHASES, RequestPhase.DELETED},
    **{phase: {RequestPhase.DELETED} for phase in FINAL_PHASES},
    RequestPhase.DELETED: set(),
}


@dataclass(eq=False, slots=True)
class Request:
    request_id: str
    state: RequestState
    logged_state: RequestState | None = None  # the newest one in the write log or the store
    stored_state: RequestState | None = None
    pending_save_count: int = 0
    used_s: float = 0.0  # of its last load or save
    closed_s: float = -math.inf  # when a client closed it, if none has resumed it since
    refusal: Failure | None = None
    lacks_space: bool = False  # it waits until the store can take its next tokens
    choice_count: int = 1  # of its last report
    required_token_count: int = 0  # the length for which it waits for the workers' memory
    # The gateways that get its updates, with the serial of each one's last report.
    serials: dict[str, int] = field(default_factory=dict)
    watcher_ids: set[str] = field(default_factory=set)
    priority: tuple[bool, int] = field(init=False)  # sorts the oldest first, and batch lines last

    def __post_init__(self) -> None:
        self.priority = self.state.is_batch_line, next(_SEQUENCE_NUMBERS)

    @property
    def is_exhausted(self) -> bool:
        """Whether its next token needs a larger reservation."""
        return self.state.max_tokens > self.state.reserved_count <= self.state.token_count

    @property
    def is_queued(self) -> bool:
        """The leaders drop an interactive request whose gateways have all disconnected."""
        is_submitted = self.state.is_background or bool(self.serials)
        return is_submitted and self.state.phase in STARTED_PHASES and self.state.token_count == 0

    @property
    def accepts_tokens(self) -> bool:
        """A deleted request's tokens count only if a client can have them, from its gateway."""
        if self.state.phase is RequestPhase.DELETED:
            return not self.state.is_background
        return self.state.phase not in FINAL_PHASES

    @property
    def lacks_sent_tokens(self) -> bool:
        """Whether an earlier release may have sent tokens of it that the store lacks."""
        state = self.state
        sent_count = max([state.initial_sent_count, *state.lost_grants.values()])
        return state.phase in STARTED_PHASES and state.token_count < sent_count

    @property
    def uncharged_count(self) -> int:
        """The reserved tokens that its key's usage does not include yet."""
        return max(self.state.reserved_count - self.state.charged_usage.completion_token_count, 0)

    @property
    def has_only_new_tokens(self) -> bool:
        """Whether `state` equals `logged_state` but for its output."""
        logged = self.logged_state
        return logged is not None and logged == replace(
            self.state, token_count=logged.token_count, tail=logged.tail
        )

    @property
    def has_full_tail(self) -> bool:
        tail = self.state.tail
        logprob_bytes = sum(map(len, tail.logprobs))
        return len(tail.token_ids) >= MAX_TAIL_TOKEN_COUNT or logprob_bytes > MAX_TAIL_LOGPROB_BYTES

    def update_state(self, **changes: Any) -> None:
        self.state = replace(self.state, **changes)

    def set_phase(self, phase: RequestPhase) -> None:
        """Change to `phase`, and release what a request cannot hold in it."""
        state = self.state
        assert phase in _NEXT_PHASES[state.phase], f"{self.request_id}: {state.phase} to {phase}"
        self.update_state(phase=phase)
        self.required_token_count = 0
        self.refusal, self.lacks_space = None, False
        if phase in FINAL_PHASES:  # the length is exact, so no grant bounds it any longer
            cached_count = state.cached_token_count or 0
            self.update_state(grants={}, lost_grants={}, cached_token_count=cached_count)
        if phase is RequestPhase.DELETED:
            grants = {} if state.is_background else state.grants
            self.update_state(grants=grants, tail=Chunk(state.token_count), failure=None)
        if phase in (*FINAL_PHASES, RequestPhase.CLOSED, RequestPhase.DELETED):
            self.update_state(reserved_count=max(self.state.grants.values(), default=0))

    def set_failure(self, failure: Failure | None) -> None:
        self.update_state(failure=failure)
        self.set_phase(RequestPhase.FAILED)

    def append_tokens(self, chunk: Chunk) -> int:
        """Return the number of new tokens. `chunk` must not begin after the known ones."""
        state, tail = self.state, self.state.tail
        offset = state.token_count - chunk.first_token_index
        if offset >= len(chunk.token_ids):
            return 0
        if state.phase is RequestPhase.DELETED:
            tail = Chunk(chunk.end_token_index)
        else:
            token_ids = tail.token_ids + chunk.token_ids[offset:]
            tail = Chunk(tail.first_token_index, token_ids, tail.logprobs + chunk.logprobs[offset:])
        self.update_state(tail=tail, token_count=chunk.end_token_index)
        return len(chunk.token_ids) - offset

    def remove_grant(self, gateway_id: str, is_lost: bool) -> None:
        """Remove the grant of `gateway_id`.

        With `is_lost`, the gateway may have sent every token of its grant.
        """
        state = self.state
        grants, lost_grants = dict(state.grants), dict(state.lost_grants)
        granted_count = grants.pop(gateway_id, 0)
        lost_grants.pop(gateway_id, None)
        if is_lost:
            lost_grants = {
                other_id: count
                for other_id, count in lost_grants.items()
                if count > state.token_count
            }
            lost_grants[gateway_id] = granted_count
        self.update_state(grants=grants, lost_grants=lost_grants)
        if state.phase is RequestPhase.DELETED:
            self.update_state(reserved_count=max(grants.values(), default=0))

    def compute_usage(self) -> Usage:
        """Return what its key must be charged: never less than its clients have received."""
        state = self.state
        is_first_of_prompt = state.prompt_usage.prompt_token_count > 0
        return replace(
            state.prompt_usage,
            cached_token_count=(state.cached_token_count or 0) if is_first_of_prompt else 0,
            completion_token_count=max([state.token_count, *state.lost_grants.values()]),
        )

    def validate_state(self) -> None:
        """Raise `AssertionError` if the state breaks an invariant."""
        state = self.state
        assert state.token_count <= state.max_tokens >= state.reserved_count
        assert all(count <= state.reserved_count for count in state.grants.values())
        assert not (state.grants and state.phase in (*STOPPED_PHASES, *FINAL_PHASES))
        assert not (state.is_background and state.phase in STOPPED_PHASES) or state.is_id_pending
        assert not (state.is_id_pending and any(state.grants.values()))
