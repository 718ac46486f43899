"""What clients sent and received, and what was done to the pool meanwhile."""

import time
from pathlib import Path

import msgspec

FILE_NAME = "history.json"
STATUS_BY_REASON = {"stop": "completed", "length": "incomplete"}
_UNIX_OFFSET_S = time.time() - time.monotonic()


def get_time_s():
    """Return a monotonic time that approximates Unix time, for comparison with logs."""
    return time.monotonic() + _UNIX_OFFSET_S


class Chunk(msgspec.Struct, array_like=True):
    index: int
    token_id: int
    text: str
    finish_reason: str | None
    time_s: float
    checksum: int = 0  # of a completion's whole chunk


class Event(msgspec.Struct, array_like=True):
    """One event of the Responses API. `checksum` covers all of its fields."""

    number: int
    type: str
    checksum: int
    delta: str | None = None


class Result(msgspec.Struct):
    """A response object, or a completion whose finish reason is converted to a status."""

    status: str
    text: str
    token_count: int
    metadata: dict[str, str] = {}

    @property
    def is_final(self):
        return self.status not in ("queued", "in_progress")


class Exchange(msgspec.Struct):
    """One HTTP request. `ending` is done, error, closed (by the client), broken or refused."""

    url: str
    sent_s: float
    starting_after: int = -1
    status: int | None = None
    answered_s: float | None = None
    has_retry_after: bool = False
    error_code: str | None = None
    chunks: list[Chunk] = []
    ending: str = "broken"
    ended_s: float = 0.0
    seed: int | None = None  # that of the last chunk
    action: str = ""  # of `ApiRecorder`: create, resume, retrieve, retrieve_final or cancel
    events: list[Event] = []
    result: Result | None = None
    usage: dict | None = None  # of a stream with `include_usage`


class Request(msgspec.Struct):
    """`outcome` is open, unanswered, refused, completed, cancelled, error or lost."""

    body: dict
    request_id: str | None = None
    exchanges: list[Exchange] = []
    outcome: str = "open"
    audit: list[Exchange] = []  # resumes after the last fault
    key_index: int = 0
    foreign_status: int | None = None  # of a resume with another API key
    max_concurrency: int | None = None  # the limit of its key
    cache_group: str = ""  # of a conversation's key; a key without a group has its own name here
    silence_timeout_s: float | None = None  # instead of the recorder's
    released_s: float | None = None  # when the release of its reservation got a 200

    @property
    def is_response(self):
        return "background" in self.body

    @property
    def is_background(self):
        return bool(self.body.get("background"))


class KeyRecord(msgspec.Struct):
    """An API key that was created under faults. `end_s` is the end of its last write."""

    start_s: float
    end_s: float = 0.0
    is_revoked: bool | None = False  # None: the revocation was not confirmed
    statuses: list[int | None] = []  # of each coordinator, right after the creation
    audit_statuses: list[int | None] = []  # of each coordinator, after the last fault


class KeyUsage(msgspec.Struct):
    """All requests of one API key."""

    key_id: str
    key_index: int
    daily_limit: int | None = None
    requests: list[Request] = []
    stored_counts: tuple[int, int, int] | None = None  # requests, prompt and output tokens


class LimitedKey(msgspec.Struct):
    """An API key with a daily limit, and its streams or its one background response."""

    key_id: str
    key_index: int
    daily_limit: int
    has_room: bool  # for all of its requests
    requests: list[Request] = []
    stored_counts: tuple[int, int, int] = (0, 0, 0)  # as in `KeyUsage`
    probe_result: int | str | None = None  # the token count or error code of a last request
    reserved_count: int | str = 0  # or an error code, before the probe lowers its limit
    background_exchange: Exchange | None = None  # its `ending` is done if its body has arrived
    response_id: str | None = None
    response_usage: dict | None = None
    poll_count: int = 0  # after the last fault, until the response had its usage

    @property
    def has_admission(self):
        return bool(self.response_id or any(request.request_id for request in self.requests))


class Deletion(msgspec.Struct):
    """A response whose `DELETE` got a 200."""

    request_id: str
    start_s: float
    end_s: float = 0.0
    statuses: list[int | None] = []  # of each coordinator, right after the deletion
    audit_statuses: list[int] = []  # of each coordinator, after the last fault
    store_keys: list[str] = []  # that have its conversation or tokens after the last fault


class Observation(msgspec.Struct):
    """One pipeline in one answer of /admin/status."""

    time_s: float
    url: str
    pipeline_id: int
    epoch: int
    leader: str
    state: str
    stages: list[tuple[str, int, int]]
    prompt_stages: list[tuple[str, int, int]] = []


class Fault(msgspec.Struct):
    kind: str
    start_s: float
    end_s: float = 0.0
    hosts: list[str] = []
    detail: str = ""
    has_prompt_route: bool = False  # at its start


class Window(msgspec.Struct):
    """An interval with an additional rule.

    `kind` is healthy, no_memory, no_majority, planned_move, persistent, power_loss or rollback.
    """

    kind: str
    start_s: float
    end_s: float
    url: str = ""  # of the coordinator without power


class Violation(msgspec.Struct):
    promise: str
    time_s: float
    message: str


class History(msgspec.Struct):
    format_version: int = 1
    layer_count: int = 0
    stall_timeout_s: float = 600.0
    retention_s: float = 3600.0
    max_waiting_requests: int = 1024
    requests: list[Request] = []
    api_requests: list[Request] = []  # responses, and completions without streaming
    idle_pool_requests: list[Request] = []  # sent after the audit
    keys: list[KeyRecord] = []
    key_usages: list[KeyUsage] = []
    limited_keys: list[LimitedKey] = []
    deletions: list[Deletion] = []
    deletion_requests: list[Request] = []  # that create the responses for `deletions`
    coordinator_names: list[str] = []
    observations: list[Observation] = []
    planned_epochs: set[tuple[int, int]] = set()  # pipeline and epoch of moves without revocation
    preemption_count: int = 0
    max_accepted_draft_count: int = 0  # under one leader
    faults: list[Fault] = []
    windows: list[Window] = []
    violations: list[Violation] = []  # those that only the running pool shows

    def add_violation(self, promise, message):
        print(f"{get_time_s():.1f} VIOLATION {promise}: {message}", flush=True)
        self.violations.append(Violation(promise, get_time_s(), message))


def write_history(history, output_directory: Path):
    (output_directory / FILE_NAME).write_bytes(msgspec.json.encode(history))


def read_history(output_directory: Path):
    return msgspec.json.decode((output_directory / FILE_NAME).read_bytes(), type=History)
