"""The state of a request, and the messages between gateways and the request ledger."""

from __future__ import annotations

from enum import StrEnum
from typing import Literal

import msgspec

from layerpool.protocol.messages import Message, Record

MAX_REPORT_VALUE_COUNT = 4096
"""Tokens and log probabilities in one `Report`. It bounds the size of a stored chunk."""
TOKEN_ID_BYTES, LOGPROB_BYTES = 5, 14  # the most in a `Chunk`; a log probability has a token id

GRANT_TOKEN_COUNT = 256
"""The most by which a grant exceeds the reported output, and so the largest excess charge."""
GRANT_STEP_TOKEN_COUNT = 64
"""A gateway reports its progress, and its grant rises, after this many tokens."""


class RequestPhase(StrEnum):
    WAITING = "waiting"  # for a slot of its key's concurrency limit, daily tokens, or space
    RUNNING = "running"  # has a slot; it is in the queue until its first token
    INTERRUPTED = "interrupted"  # by the pool, so it keeps its reserved tokens
    CLOSED = "closed"  # by its client, or with a pending id; a resume needs a new reservation
    COMPLETED = "completed"
    CANCELLED = "cancelled"  # only background requests
    FAILED = "failed"  # only background requests
    DELETED = "deleted"  # its keys remain until no gateway can add usage


STARTED_PHASES = (RequestPhase.WAITING, RequestPhase.RUNNING)
STOPPED_PHASES = (RequestPhase.INTERRUPTED, RequestPhase.CLOSED)
FINAL_PHASES = (RequestPhase.COMPLETED, RequestPhase.CANCELLED, RequestPhase.FAILED)


class Usage(msgspec.Struct, frozen=True, array_like=True):
    request_count: int = 0
    prompt_token_count: int = 0
    cached_token_count: int = 0
    completion_token_count: int = 0


class Chunk(msgspec.Struct, frozen=True, array_like=True):
    """Consecutive output tokens."""

    first_token_index: int = 0
    token_ids: list[int] = []
    logprobs: list[bytes] = []  # if requested, each token's `TokenLogprobs` in MessagePack

    @property
    def end_token_index(self) -> int:
        return self.first_token_index + len(self.token_ids)


class Failure(msgspec.Struct, frozen=True, array_like=True):
    code: str
    message: str


DAMAGE = Failure("request_damaged", "a stored value of this request is damaged; send it again")


class RequestState(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """One choice of a request, as the ledger stores it. All counts are of output tokens."""

    format_version: int
    key_id: str
    phase: RequestPhase
    record_part_count: int
    max_tokens: int = 0  # after the key's daily limit; it replaces that of the record
    is_background: bool = False
    # A background request that yields its slot and takes no capacity in the queue. Its reservation
    # grows in steps, it waits at the daily limit, and only its batch deletes it.
    is_batch_line: bool = False
    is_id_sent: bool = False  # a client may resume it, so an interruption keeps the reservation
    # No gateway has reported that a client has its id. It has no grant, and closes if it is lost.
    is_id_pending: bool = False
    prompt_usage: Usage = Usage()  # `request_count` and `prompt_token_count` of this choice
    admitted_s: float = 0.0  # on the ledger's uptime clock
    activity_s: float = 0.0  # on the clock of its retention
    reserved_count: int = 0  # the length for which the key's daily limit has capacity
    grants: dict[str, int] = {}  # by gateway id: the length up to which it may send tokens
    lost_grants: dict[str, int] = {}  # the same for gateways whose last report is missing
    # Its space in the store. A request from an earlier release has no sizes, and counts as empty.
    record_bytes: int = 0
    token_bytes: int = 0
    covered_count: int = 0  # the length for which that space is reserved
    token_count: int = 0
    # Clients of a background request from before an upgrade may have this many tokens.
    initial_sent_count: int = 0
    is_cancelling: bool = False  # it is cancelled once it has those tokens again
    chunk_count: int = 0
    tail: Chunk = Chunk()  # the tokens after the last stored chunk
    cached_token_count: int | None = None  # set once
    pipeline_id: int | None = None
    failure: Failure | None = None
    charged_usage: Usage = Usage()  # what the key's stored usage includes
    daily_charges: dict[int, Usage] = {}  # its refundable parts, by day index
    # Only earlier releases wrote these two. `layout.decode_state` converts them to `daily_charges`.
    charged_day_index: int = 0  # of the last increase
    settled_usage: Usage = Usage()  # the part charged before that day


ReportStatus = Literal[
    "partial",  # only tokens; the next report has the status
    "running",  # also asks for a grant
    "closed",  # also the status of a reader that computes nothing
    "interrupted",
    "completed",
    "failed",
    "oversized",  # no pipeline's memory has held this background request
    "abandoned",  # the admission was never confirmed to a client
]


class Report(Record, frozen=True):
    """What one gateway knows of a request. A repeated report changes nothing."""

    request_id: str
    serial: int  # rises with each change of the status
    status: ReportStatus
    chunk: Chunk = Chunk()  # with `completed`, its end is the end of the output
    cached_token_count: int | None = None
    pipeline_id: int | None = None
    is_watched: bool = False  # a client streams this background request from the gateway
    failure: Failure | None = None
    choice_count: int = 1  # they resume together, and share the key's remaining tokens
    is_id_sent: bool = False  # a client of this gateway has the request's id
    required_token_count: int = 0  # with `oversized`: its prompt and its output


class Reports(Message, frozen=True):
    reports: list[Report]
    reaches_leaders: bool = True  # the gateway can run background requests


class RequestUpdate(Record, frozen=True):
    """A request's stored state, and what one gateway may do with it."""

    request_id: str
    serial: int  # of the gateway's last report that the update reflects
    state: RequestState | None  # None if the request does not exist
    granted_count: int = 0  # 0 if the gateway must not compute it
    refusal: Failure | None = None  # why the grant does not rise
    is_stored: bool = True  # False if `state` lacks the report, because the store refuses writes
    has_gap: bool = False  # a report began after `state.token_count`, and was ignored
    is_watched: bool = False  # a client streams this background request from some gateway


class RequestUpdates(Message, frozen=True):
    updates: list[RequestUpdate]
    # The tokens and the completions that this gateway was the first to report.
    added_token_count: int = 0
    completed_count: int = 0


class GatewayHello(Message, frozen=True):
    gateway_id: str
    ledger_claim: str  # as in the gateway's store; its lease id is unknown to any other store


class FlushRequest(Message, frozen=True):
    """Asks for the reports that the gateway has not sent yet, and then for a `FlushReply`."""

    flush_id: int
    includes_tokens: bool  # otherwise only first tokens and changes of status are needed


class FlushReply(Message, frozen=True):
    flush_id: int


class NewChoice(Record, frozen=True):
    request_id: str
    record: bytes  # opaque to the ledger
    max_tokens: int
    prompt_usage: Usage
    pipeline_id: int | None
    token_bytes: int = TOKEN_ID_BYTES  # the most that one output token takes in a `Chunk`


class Admit(Record, frozen=True, tag=True):
    """Without `choices`, only checks whether the key could send `checked_choice_count` now."""

    key_id: str
    choices: list[NewChoice]
    serial: int = 0
    queue_limit: int | None = None
    is_background: bool = False
    is_id_sent: bool = False
    checked_choice_count: int = 1
    is_id_pending: bool = False  # the gateway will report when it has sent the id


class Access(Record, frozen=True, tag=True):
    """Acts on a request of `key_id`. The reply has its stored state."""

    action: Literal["read", "cancel", "delete", "release"]
    request_id: str
    key_id: str


class Synchronize(Record, frozen=True, tag=True):
    """Reads the API keys again, and stores the usage of running requests."""


class ChargeGrants(Record, frozen=True, tag=True):
    """Charges the grants that a stopped gateway has used although the store lacked them."""

    granted_counts: dict[str, int]  # by request id


Command = Admit | Access | Synchronize | ChargeGrants


class LedgerCall(Message, frozen=True):
    call_id: int
    command: Command
    is_retry: bool = False  # an earlier ledger may have applied it


class LedgerReply(Message, frozen=True):
    call_id: int
    state: RequestState | None = None
    refusal: Failure | None = None
