"""Durable requests, their token checkpoints, and the outcomes of background responses."""

from __future__ import annotations

import asyncio
import contextlib
import logging
from collections import deque
from dataclasses import dataclass
from itertools import islice
from typing import Literal, TypeVar

import msgspec

from layerpool.gateway.http import ApiError, ParameterError
from layerpool.gateway.requests.recent_tokens import RecentTokens
from layerpool.models.answer_syntax import AnswerSyntax, convert_call_heads
from layerpool.models.interface import Model
from layerpool.protocol.requests import GenerationRequest
from layerpool.store.interface import Store, StoreUnavailableError
from layerpool.store.validation import MAX_OPERATION_COUNT, CommitTooLargeError

logger = logging.getLogger(__name__)

FORMAT_VERSION = 1
RECORD_FORMAT_VERSION = 3  # earlier versions lack fields with defaults
INDEX_VALUE = b"%d" % FORMAT_VERSION
REQUEST_PREFIX = "requests/"
CHECKPOINT_PREFIX = "checkpoints/"
OUTCOME_PREFIX = "requests/outcomes/"
CANCELLATION_PREFIX = "requests/cancelled/"  # an index of the cancelled outcomes, without tokens
DELETION_PREFIX = "requests/deleted/"  # for gateways that still have the request in memory
REQUEST_USAGE_PREFIX = "requests/usage/"  # what a request has added to the usage of its key
WRITE_INDEX_PREFIX = "requests/written/"
MODEL_CHANGE_KEY = "requests/model-changed"  # written by the first change of the pool's model
# Both fit etcd's defaults: 128 operations, of which the store's marker takes 2, and 1.5 MiB.
MAX_COMMIT_OPERATIONS = MAX_OPERATION_COUNT - 2
MAX_CONCURRENT_COMMIT_COUNT = 16
MAX_BATCH_BYTES = 500_000  # one larger request is committed alone
MAX_CONCURRENT_OUTCOME_COUNT = 8  # leaves half of the etcd store's concurrent commits to others
OUTCOME_TIMEOUT_S = 10.0  # includes the wait behind other outcomes
DELETION_LOOKUP_TIMEOUT_S = 1.0

Api = Literal["completion", "chat", "response"]
T = TypeVar("T")

EncodedLogprobs = msgspec.Raw
"""One token's `TokenLogprobs` in MessagePack, at a fifth of the memory of the decoded object."""

BYTES_PER_VALUE = 16  # the memory of one token id or log probability, roughly


class RequestNotFoundError(ApiError):
    def __init__(self, request_id: str) -> None:
        message = f"request {request_id[:100]!r} does not exist or has expired"
        super().__init__(404, "request_not_found", message)


class OutdatedRequestError(ApiError):
    def __init__(self, record: RequestRecord) -> None:
        message = (
            f"{record.request.request_id} needs the weights and the tokenizer of model "
            f"{record.model_name!r} ({record.model_digest}), which this pool no longer serves"
        )
        super().__init__(410, "model_changed", message)


class ResponseDetails(msgspec.Struct, frozen=True, kw_only=True):
    """JSON documents that only the Responses API stores."""

    echoed_fields: bytes
    messages: bytes | None  # for `previous_response_id`; None with `store: false`


class RequestRecord(msgspec.Struct, frozen=True, kw_only=True):
    """Everything from which any gateway can reproduce one choice byte for byte."""

    format_version: int = RECORD_FORMAT_VERSION
    api: Api
    request: GenerationRequest
    model_name: str
    model_digest: str
    tokenizer_digest: str = ""  # empty in the records of releases up to 0.2.0
    pipeline_id: int
    created_unix_s: int  # for display only
    stop_strings: list[str]
    includes_usage: bool
    returns_token_ids: bool
    is_background: bool
    metadata: dict[str, str]
    stop_special_token_ids: dict[str, int] = {}  # by content: those inside `stop_strings`
    answer_syntax: AnswerSyntax | None = None  # None if all of the answer is content
    call_heads: dict[str, str] = {}  # in version 2 only; `load_record` converts it
    choice_index: int = 0
    choice_count: int = 1
    choices_per_prompt: int = 1
    response_details: ResponseDetails | None = None

    @property
    def value_count(self) -> int:
        """Its size, in prompt tokens."""
        options, details = self.request.sampling_options, self.response_details
        size_bytes = len(options.grammar or "") if options else 0
        if details:
            size_bytes += len(details.echoed_fields) + len(details.messages or b"")
        return len(self.request.prompt_token_ids) + size_bytes // BYTES_PER_VALUE

    @property
    def is_first_of_prompt(self) -> bool:
        """Usage counts a prompt once for all of its choices."""
        return self.choice_index % self.choices_per_prompt == 0

    @property
    def has_stored_usage(self) -> bool:
        """Releases up to 0.2.0 counted usage without an entry under `REQUEST_USAGE_PREFIX`."""
        return self.format_version > 2

    @property
    def has_opening_chunk(self) -> bool:
        """The openai SDKs' stream helpers take a choice's first chunk as its initial state.

        They would count its log probabilities twice, and need the choices in index order.
        """
        needs_chunk = self.request.has_logprobs or self.choice_count > 1
        return needs_chunk and self.api == "chat" and self.format_version > 2

    @property
    def text_context_token_ids(self) -> list[int]:
        """Version 1 decoded the output without its prompt, and a resume must continue that text."""
        return self.request.prompt_token_ids if self.format_version > 1 else []


class Checkpoint(msgspec.Struct, frozen=True, kw_only=True):
    """A prefix of the output. It only shortens recovery, so any version of it is valid."""

    format_version: int = FORMAT_VERSION
    token_ids: list[int]
    pipeline_id: int | None
    cached_token_count: int = 0
    logprobs: list[EncodedLogprobs] = []  # one for each token, if the request has logprobs


class Outcome(msgspec.Struct, frozen=True, kw_only=True):
    """The final state of a background response. It is written once, before any client sees it."""

    format_version: int = FORMAT_VERSION
    is_cancelled: bool
    token_ids: list[int]
    cached_token_count: int = 0
    logprobs: list[EncodedLogprobs] = []


class _Versioned(msgspec.Struct):
    format_version: int


@dataclass
class _Write:
    request_id: str
    puts: dict[str, bytes]
    is_saved: asyncio.Future[bool]


def get_choice_id(request_id: str, choice_index: int) -> str:
    """Each choice is stored and computed as a request of its own."""
    return f"{request_id}-{choice_index:02x}" if choice_index else request_id


def get_write_index_key(request_id: str) -> str:
    """Return the key whose revision dates a request's last write. It has 256 shards."""
    return f"{WRITE_INDEX_PREFIX}{request_id[-2:]}/{request_id}"


def _decode_version(value: bytes) -> int:
    return msgspec.msgpack.decode(value, type=_Versioned).format_version


def _create_size_error(parameter: str, error: CommitTooLargeError) -> ParameterError:
    return ParameterError(parameter, f"too large for the state store: {error}", "request_too_large")


class RequestStore:
    def __init__(self, store: Store) -> None:
        self.recent_tokens = RecentTokens(store)
        self.last_error = "the store is unavailable"  # of the last write that failed
        self._store = store
        self._urgent_writes: deque[_Write] = deque()
        self._background_writes: deque[_Write] = deque()
        self._has_writes = asyncio.Event()
        self._outcome_semaphore = asyncio.Semaphore(MAX_CONCURRENT_OUTCOME_COUNT)

    def save_request(
        self,
        request_id: str,
        *,
        record: RequestRecord | None = None,
        checkpoint: Checkpoint | None = None,
        is_urgent: bool = False,
    ) -> asyncio.Future[bool]:
        """Queue an atomic write, which also restarts the request's retention time.

        The future raises `ParameterError` if `record` is too large for the store.
        """
        puts = {get_write_index_key(request_id): INDEX_VALUE}
        if record is not None:
            puts[REQUEST_PREFIX + request_id] = msgspec.msgpack.encode(record)
        if checkpoint is not None:
            puts[CHECKPOINT_PREFIX + request_id] = msgspec.msgpack.encode(checkpoint)
        write = _Write(request_id, puts, asyncio.get_running_loop().create_future())
        (self._urgent_writes if is_urgent else self._background_writes).append(write)
        self._has_writes.set()
        return write.is_saved

    async def propose_outcome(self, request_id: str, proposal: Outcome) -> Outcome:
        """Store `proposal` unless the request has an outcome, and return the stored outcome."""
        try:
            async with asyncio.timeout(OUTCOME_TIMEOUT_S), self._outcome_semaphore:
                if await self._commit_outcome(request_id, proposal):
                    return proposal
        except TimeoutError:
            message = f"the outcome of {request_id} was not saved within {OUTCOME_TIMEOUT_S:g} s"
            raise StoreUnavailableError(message) from None
        except CommitTooLargeError as error:
            raise _create_size_error("max_output_tokens", error) from None
        if (outcome := await self.load_outcome(request_id)) is None:
            raise RequestNotFoundError(request_id)
        return outcome

    async def load_record(self, request_id: str) -> RequestRecord | None:
        record = await self._load_value(
            REQUEST_PREFIX, request_id, RequestRecord, RECORD_FORMAT_VERSION
        )
        if record is None or not record.call_heads:
            return record
        return msgspec.structs.replace(record, answer_syntax=convert_call_heads(record.call_heads))

    async def check_model(self, record: RequestRecord, model: Model) -> None:
        """Raise `OutdatedRequestError` unless `model` gives the tokens and the text of `record`."""
        if record.tokenizer_digest:
            has_same_tokenizer = record.tokenizer_digest == model.tokenizer_digest
        else:  # such a record is older than the key
            has_same_tokenizer = await self._store.get(MODEL_CHANGE_KEY) is None
        if record.model_digest != model.manifest.digest or not has_same_tokenizer:
            raise OutdatedRequestError(record)

    async def load_outcome(self, request_id: str) -> Outcome | None:
        return await self._load_value(OUTCOME_PREFIX, request_id, Outcome, FORMAT_VERSION)

    async def load_checkpoint(self, request_id: str) -> Checkpoint:
        """Return the longest prefix of the output that the store has."""
        entry, runs = await asyncio.gather(
            self._store.get(CHECKPOINT_PREFIX + request_id),
            self.recent_tokens.load_runs(request_id),
        )
        checkpoint = Checkpoint(token_ids=[], pipeline_id=None)
        if entry is not None and _decode_version(entry.value) == FORMAT_VERSION:
            checkpoint = msgspec.msgpack.decode(entry.value, type=Checkpoint)
        for run in sorted(runs, key=lambda run: run.first_token_index):
            if (
                0
                <= (offset := len(checkpoint.token_ids) - run.first_token_index)
                < len(run.token_ids)
            ):
                checkpoint = Checkpoint(
                    token_ids=checkpoint.token_ids + run.token_ids[offset:],
                    pipeline_id=run.pipeline_id,
                    cached_token_count=run.cached_token_count,
                )
        return checkpoint

    async def delete_request(self, request_id: str, is_finished: bool) -> None:
        """Unless `is_finished`, the cancellation index makes every gateway stop the request."""
        prefixes = [DELETION_PREFIX] if is_finished else [DELETION_PREFIX, CANCELLATION_PREFIX]
        keys = [get_write_index_key(request_id), *(prefix + request_id for prefix in prefixes)]
        deletes = [p + request_id for p in (REQUEST_PREFIX, CHECKPOINT_PREFIX, OUTCOME_PREFIX)]
        await self._store.commit(dict.fromkeys(keys, INDEX_VALUE), deletes)

    async def is_deleted(self, request_id: str) -> bool:
        """Return False if the store does not answer, so that a cached request still resumes."""
        with contextlib.suppress(StoreUnavailableError, TimeoutError):
            async with asyncio.timeout(DELETION_LOOKUP_TIMEOUT_S):
                return await self._store.get(DELETION_PREFIX + request_id) is not None
        return False

    async def load_cancelled_ids(self) -> set[str]:
        entries = await self._store.get_prefix(CANCELLATION_PREFIX)
        return {key.removeprefix(CANCELLATION_PREFIX) for key in entries}

    async def write_forever(self) -> None:
        """Commit queued writes in groups, so that a burst of requests shares its disk flushes."""
        while True:
            await self._has_writes.wait()
            # A commit spans several iterations of the event loop, which are long under load.
            if batches := list(islice(iter(self._take_batch, []), MAX_CONCURRENT_COMMIT_COUNT)):
                await asyncio.gather(*map(self._commit_batch, batches))
            else:
                self._has_writes.clear()

    async def _load_value(
        self, prefix: str, request_id: str, value_type: type[T], max_version: int
    ) -> T | None:
        entry = await self._store.get(prefix + request_id)
        if entry is None:
            return None
        if (version := _decode_version(entry.value)) > max_version:
            message = f"{request_id} has format version {version}; expected at most {max_version}"
            raise ApiError(503, "version_mismatch", message)
        return msgspec.msgpack.decode(entry.value, type=value_type)

    async def _commit_outcome(self, request_id: str, outcome: Outcome) -> bool:
        record_key, outcome_key = REQUEST_PREFIX + request_id, OUTCOME_PREFIX + request_id
        # Expiry deletes the outcome with the record, and must not permit a second outcome.
        if (record_entry := await self._store.get(record_key)) is None:
            return False
        puts = {
            get_write_index_key(request_id): INDEX_VALUE,
            outcome_key: msgspec.msgpack.encode(outcome),
        }
        if outcome.is_cancelled:
            puts[CANCELLATION_PREFIX + request_id] = INDEX_VALUE
        revisions = {record_key: record_entry.revision, outcome_key: 0}
        return await self._store.commit(puts, expected_revisions=revisions) is not None

    async def _commit_batch(self, batch: list[_Write]) -> None:
        try:
            await self._store.commit({k: v for write in batch for k, v in write.puts.items()})
            is_saved = True
        except (StoreUnavailableError, CommitTooLargeError) as error:
            if isinstance(error, CommitTooLargeError) and len(batch) == 1:
                self._handle_oversized_write(batch[0], error)
                return
            logger.warning("cannot save %d requests or checkpoints: %s", len(batch), error)
            is_saved, self.last_error = False, str(error)
            # The queued requests are refused now instead of after one timeout per batch.
            batch.extend(self._urgent_writes)
            self._urgent_writes.clear()
        for write in batch:
            if not write.is_saved.done():
                write.is_saved.set_result(is_saved)

    def _handle_oversized_write(self, write: _Write, error: CommitTooLargeError) -> None:
        if write.puts.pop(CHECKPOINT_PREFIX + write.request_id, None) is not None:
            self._background_writes.append(write)  # it must still restart the retention time
        elif write.is_saved.done():
            return
        elif REQUEST_PREFIX + write.request_id in write.puts:
            write.is_saved.set_exception(_create_size_error("body", error))
        else:
            write.is_saved.set_result(False)

    def _take_batch(self) -> list[_Write]:
        batch: list[_Write] = []
        operation_count = size_bytes = 0
        for queue in (self._urgent_writes, self._background_writes):
            while queue:
                operation_count += len(queue[0].puts)
                size_bytes += sum(map(len, queue[0].puts.values()))
                is_full = operation_count > MAX_COMMIT_OPERATIONS or size_bytes > MAX_BATCH_BYTES
                if batch and is_full:
                    return batch
                batch.append(queue.popleft())
        return batch
