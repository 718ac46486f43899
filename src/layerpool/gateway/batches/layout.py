"""The store keys of files and batches, and their values (journal/batches.md)."""

from __future__ import annotations

import asyncio
import contextlib
import re
from typing import Literal, TypeVar

import msgspec

from layerpool.environment import get_random, get_unix_time_s
from layerpool.gateway.http import ApiError
from layerpool.gateway.requests.records import Api
from layerpool.ledger.recovery import read_head
from layerpool.models.interface import Model
from layerpool.protocol.ledger import Failure, Usage
from layerpool.store.damage import read_intact_entries
from layerpool.store.interface import Store

FILE_PREFIX = "files/records/"  # followed by the API key's id, as is `BATCH_PREFIX`
PART_PREFIX = "files/parts/"
UPLOAD_PREFIX = "files/uploads/"  # the `Content` of each upload in progress, by key id
GARBAGE_PREFIX = "files/garbage/"  # the part count of each file whose parts must be deleted
BATCH_PREFIX = "batches/records/"
TICKET_PREFIX = "batches/unfinished/"
CREATION_PREFIX = "creations/"  # by key id; each of its new files and batches changes the revision

API_BY_ENDPOINT: dict[str, Api] = {
    "/v1/chat/completions": "chat",
    "/v1/completions": "completion",
    "/v1/responses": "response",
}

BatchStatus = Literal["validating", "in_progress", "completed", "cancelled", "expired", "failed"]
WaitReason = Literal["workers", "daily_token_limit", "store_full"]

MAX_LOOP_VALUE_COUNT = 256  # more values are decoded on a thread
BATCH_RECORD_BYTES = 1024  # without its metadata

_ID_PATTERN = re.compile("(file-|batch_)[0-9a-f]{32}")

T = TypeVar("T")


class Content(msgspec.Struct, frozen=True, array_like=True):
    """The first `part_count` parts of a file. Later ones are not valid."""

    file_id: str
    part_count: int = 0
    size_bytes: int = 0  # before compression
    line_count: int = 0  # without blank lines
    stored_bytes: int = 0  # after compression


class Call(msgspec.Struct, frozen=True, array_like=True):
    """The HTTP request that has created a file or a batch."""

    digest: bytes  # of its parameters and its content
    arrival_unix_s: float
    id_digest: str  # of the id from its client or its proxy; empty without one
    is_retry: bool  # its client has sent it before, without an id


class FileRecord(msgspec.Struct, frozen=True, kw_only=True):
    """Immutable. A file exists while the store has its record."""

    format_version: int = 1
    content: Content
    key_id: str
    filename: str
    purpose: Literal["batch", "batch_output"]
    endpoint: str = ""  # the `url` of all lines of an input file
    custom_id_bytes: int = 0  # of all lines of an input file
    call: Call | None = None
    created_unix_s: float  # for display only
    retention_s: float
    expiry_s: float  # on the ledger's uptime clock


class Ticket(msgspec.Struct, frozen=True, kw_only=True):
    """Exists while its batch is unfinished. A gateway changes it to request the cancellation."""

    format_version: int = 1
    key_id: str
    input_file_id: str
    error_bytes: int = 0  # reserved for the error file
    cancelling_unix_s: float | None = None


class BatchRecord(msgspec.Struct, frozen=True, kw_only=True):
    """A gateway creates it. After that only the ledger's write log changes it, until it expires.

    A line has a result if its index is below `end_index` and is not in `open_indexes`. Only the
    lines in `open_indexes` and `saved_indexes` can have requests in the ledger.
    """

    format_version: int = 1
    batch_id: str
    key_id: str
    endpoint: str
    completion_window: str
    window_s: float
    retention_s: float  # of its results, and at least of this record
    metadata: dict[str, str] | None
    model_name: str
    model_id: str
    secret: bytes  # gives each line its request id and its default seed
    call: Call | None = None
    input: Content
    output: Content
    errors: Content
    usage: Usage = Usage()  # of the lines in `output`
    reasoning_token_count: int = 0
    status: BatchStatus = "validating"
    # Once the batch must end early: its final status, and the error of the remaining lines.
    ending: tuple[BatchStatus, Failure] | None = None
    wait_reason: WaitReason | None = None
    end_index: int = 0
    open_indexes: list[int] = []
    saved_indexes: list[int] = []  # whose results were the last to be stored
    # On the ledger's uptime clock: the end of its window, and once it has ended, of its retention.
    deadline_s: float | None = None
    clock_jump_s: float = 0.0  # the sum of the wall clock's jumps that a ledger has seen
    # The time for the chat template, so that a line's prompt is the same in each attempt.
    created_unix_s: float
    utc_offset_s: int | None = None  # None: that of the coordinator that prepares the line
    # For display only.
    started_unix_s: float | None = None
    cancelling_unix_s: float | None = None
    ended_unix_s: float | None = None

    @property
    def has_ended(self) -> bool:
        return self.ended_unix_s is not None

    @property
    def results(self) -> tuple[Content, Content]:
        return self.output, self.errors

    def estimate_size(self) -> int:
        return BATCH_RECORD_BYTES + len(msgspec.msgpack.encode(self.metadata))


def create_object_id(prefix: Literal["file-", "batch_"]) -> str:
    """Return a new id that starts with `prefix`.

    Ids sort by their time, so a list's page can follow an object that has been deleted.
    """
    return f"{prefix}{int(get_unix_time_s() * 1e6):014x}{get_random().randbytes(9).hex()}"


def get_file_key(key_id: str, file_id: str) -> str:
    return f"{FILE_PREFIX}{key_id}/{file_id}"


def get_batch_key(key_id: str, batch_id: str) -> str:
    return f"{BATCH_PREFIX}{key_id}/{batch_id}"


def get_upload_key(key_id: str, file_id: str) -> str:
    return f"{UPLOAD_PREFIX}{key_id}/{file_id}"


def get_part_key(file_id: str, part_index: int) -> str:
    return f"{PART_PREFIX}{file_id}/{part_index}"


def get_model_id(model: Model) -> str:
    return f"{model.manifest.digest} {model.tokenizer_digest}"


def create_not_found_error(kind: Literal["file", "batch"], object_id: str) -> ApiError:
    message = f"{kind} {object_id[:100]!r} does not exist or has expired"
    return ApiError(404, f"{kind}_not_found", message)


def create_conflict_error(code: str, message: str) -> ApiError:
    error = ApiError(409, code, message)
    error.headers = {"X-Should-Retry": "false"}
    return error


async def read_file(store: Store, key_id: str, file_id: str) -> tuple[FileRecord, int]:
    """Return the record and its revision. The files of other keys appear not to exist."""
    entry = _ID_PATTERN.fullmatch(file_id) and await store.get(get_file_key(key_id, file_id))
    if not entry:
        raise create_not_found_error("file", file_id)
    return msgspec.msgpack.decode(entry.value, type=FileRecord), entry.revision


async def read_any_file(store: Store, key_id: str, file_id: str) -> FileRecord | Content:
    """Return a file's record, or the `Content` of an unfinished batch's result file.

    A result file of an unfinished batch has no record. Its `Content` has the saved lines.
    """
    with contextlib.suppress(ApiError):
        return (await read_file(store, key_id, file_id))[0]
    for batch in await read_unfinished_batches(store, key_id):
        for content in batch.results:
            if content.file_id == file_id:
                return content
    return (await read_file(store, key_id, file_id))[0]  # its batch may have ended meanwhile


async def read_batch(store: Store, key_id: str, batch_id: str) -> BatchRecord:
    entry = _ID_PATTERN.fullmatch(batch_id) and await store.get(get_batch_key(key_id, batch_id))
    if not entry:
        raise create_not_found_error("batch", batch_id)
    return msgspec.msgpack.decode(entry.value, type=BatchRecord)


async def read_unfinished_batches(store: Store, key_id: str) -> list[BatchRecord]:
    batches = await read_values(store, get_batch_key(key_id, ""), BatchRecord)
    return [batch for batch in batches.values() if not batch.has_ended]


async def read_values(store: Store, prefix: str, value_type: type[T]) -> dict[str, T]:
    """Return the intact values by the last component of their keys."""
    entries, _ = await read_intact_entries(store, prefix)

    def decode_values() -> dict[str, T]:
        return {
            store_key.rpartition("/")[2]: msgspec.msgpack.decode(entry.value, type=value_type)
            for store_key, entry in entries.items()
        }

    is_slow = len(entries) > MAX_LOOP_VALUE_COUNT
    return await asyncio.to_thread(decode_values) if is_slow else decode_values()


async def read_uptime_s(store: Store) -> float:
    """Return the ledger's clock as of its last commit, which is at most a minute old."""
    return (await read_head(store))[0].uptime_s
