"""Durable requests, their token checkpoints, and the outcomes of background responses."""

from __future__ import annotations

import asyncio
import contextlib
import math
from functools import reduce
from typing import Literal, TypeVar

import msgspec
from msgspec.structs import replace

from layerpool.environment import get_time_s
from layerpool.gateway.http import ApiError, ParameterError
from layerpool.gateway.keys.usage_entry import decode_usage
from layerpool.gateway.requests.batch_writer import BatchWriter, OutputValue, Write, WriteResult
from layerpool.gateway.requests.recent_tokens import RecentRun, RecentTokens
from layerpool.models.answer_syntax import AnswerSyntax, convert_call_heads
from layerpool.models.interface import Model, TokenLogprobs
from layerpool.protocol.requests import GenerationRequest
from layerpool.store.interface import Store, StoreUnavailableError
from layerpool.store.validation import MAX_COMMIT_BYTES, CommitTooLargeError

FORMAT_VERSION = 1
RECORD_FORMAT_VERSION = 4  # earlier versions lack fields with defaults
INDEX_VALUE = b"%d" % FORMAT_VERSION
RESPONSE_ID_PREFIX = "resp_"
REQUEST_PREFIX = "requests/"
CHECKPOINT_PREFIX = "checkpoints/"
SENT_TOKENS_PREFIX = "requests/sent/"
OUTCOME_PREFIX = "requests/outcomes/"
CANCELLATION_PREFIX = "requests/cancelled/"  # an index of the responses that must stop
DELETION_PREFIX = "requests/deleted/"  # for gateways that still have the request in memory
REQUEST_USAGE_PREFIX = "requests/usage/"  # what a request has added to the usage of its key
WRITE_INDEX_PREFIX = "requests/written/"
MODEL_CHANGE_KEY = "requests/model-changed"  # written by the first change of the pool's model
CONTENT_PREFIXES = (REQUEST_PREFIX, CHECKPOINT_PREFIX, SENT_TOKENS_PREFIX, OUTCOME_PREFIX)
MAX_CONCURRENT_OUTCOME_COUNT = 8  # leaves half of the etcd store's concurrent commits to others
OUTPUT_OVERHEAD_BYTES = 4096  # of a commit with an output: its keys and other fields
OUTCOME_TIMEOUT_S = 10.0  # includes the wait behind other outcomes
OPTIONAL_READ_TIMEOUT_S = 1.0  # for a request that can resume from memory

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
    def charged_prompt_count(self) -> int:
        return len(self.request.prompt_token_ids) if self.is_first_of_prompt else 0

    @property
    def has_stored_usage(self) -> bool:
        """Releases up to 0.2.0 counted usage without an entry under `REQUEST_USAGE_PREFIX`."""
        return self.format_version > 2

    @property
    def initial_sent_token_count(self) -> int:
        """Releases up to 0.3.0 stored no `SentTokens`, so their clients may have any token."""
        return 0 if self.format_version > 3 else self.request.max_tokens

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
    """A prefix of the output. A write never replaces it with a shorter one."""

    format_version: int = FORMAT_VERSION
    token_ids: list[int]
    pipeline_id: int | None
    cached_token_count: int = 0
    logprobs: list[EncodedLogprobs] = []  # one for each token, if the request has logprobs


class Failure(msgspec.Struct, frozen=True):
    """The error of a background response. It applies until the output exceeds `token_count`."""

    code: str
    message: str
    token_count: int


class SentTokens(Checkpoint, frozen=True, kw_only=True):
    """A client may have `token_count` tokens of a background response.

    `token_ids` continue the checkpoint, or are empty if only the count is known.
    """

    first_token_index: int
    failure: Failure | None = None

    @property
    def token_count(self) -> int:
        return self.first_token_index + len(self.token_ids)

    @property
    def rank(self) -> tuple[int, bool, bool]:
        """A write replaces only a value of a lower rank."""
        return self.token_count, bool(self.failure), bool(self.token_ids)


class StoredProgress(Checkpoint, frozen=True, kw_only=True):
    """The stored checkpoint, extended by the sent and the recent tokens."""

    checkpoint_token_count: int
    sent_token_count: int
    sent_revision: int
    failure: Failure | None
    has_first_token: bool  # even if `token_ids` lack it; `cached_token_count` is then final


class DeletedResponse(msgspec.Struct, frozen=True, kw_only=True):
    """The value of a deletion's marker: what is needed to count a failed gateway's tokens."""

    format_version: int = 2  # version 1 is `INDEX_VALUE`
    api_key_id: str
    prompt_token_count: int


class Outcome(msgspec.Struct, frozen=True, kw_only=True):
    """The final state of a background response. It is written once, before any client sees it."""

    format_version: int = FORMAT_VERSION
    is_cancelled: bool
    token_ids: list[int]
    cached_token_count: int = 0
    logprobs: list[EncodedLogprobs] = []


class _Versioned(msgspec.Struct):
    format_version: int


def compute_max_stored_tokens(vocabulary_size: int, top_logprob_count: int | None) -> int:
    """Return the number of output tokens that always fit into one `Outcome` or `Checkpoint`."""
    token_id = vocabulary_size - 1  # has the longest encoding
    token_bytes = len(msgspec.msgpack.encode(token_id))
    if top_logprob_count is not None:
        logprobs = TokenLogprobs(0.0, [token_id] * top_logprob_count, [0.0] * top_logprob_count)
        token_bytes += len(msgspec.msgpack.encode(logprobs))
    return (MAX_COMMIT_BYTES - OUTPUT_OVERHEAD_BYTES) // token_bytes


def get_choice_id(request_id: str, choice_index: int) -> str:
    """Each choice is stored and computed as a request of its own."""
    return f"{request_id}-{choice_index:02x}" if choice_index else request_id


def get_write_index_key(request_id: str) -> str:
    """Return the key whose revision dates a request's last write. It has 256 shards."""
    return f"{WRITE_INDEX_PREFIX}{request_id[-2:]}/{request_id}"


def list_deletion_keys(request_id: str) -> list[str]:
    """Return the keys that must be absent in each commit that writes the request's tokens."""
    return [DELETION_PREFIX + request_id] if request_id.startswith(RESPONSE_ID_PREFIX) else []


def _decode_version(value: bytes) -> int:
    return msgspec.msgpack.decode(value, type=_Versioned).format_version


def _decode_checkpoint(value: bytes | None) -> Checkpoint:
    if value is None or _decode_version(value) != FORMAT_VERSION:
        return Checkpoint(token_ids=[], pipeline_id=None)
    return msgspec.msgpack.decode(value, type=Checkpoint)


def _extend_checkpoint(checkpoint: Checkpoint, run: RecentRun | SentTokens) -> Checkpoint:
    offset = len(checkpoint.token_ids) - run.first_token_index
    if not 0 <= offset < len(run.token_ids):
        return checkpoint
    return Checkpoint(
        token_ids=checkpoint.token_ids + run.token_ids[offset:],
        pipeline_id=run.pipeline_id,
        cached_token_count=(checkpoint if checkpoint.token_ids else run).cached_token_count,
        logprobs=checkpoint.logprobs + run.logprobs[offset:] if isinstance(run, SentTokens) else [],
    )


def _create_size_error(parameter: str, cause: str) -> ParameterError:
    return ParameterError(parameter, f"too large for the state store: {cause}", "request_too_large")


class RequestStore:
    def __init__(self, store: Store) -> None:
        self.recent_tokens = RecentTokens(store)
        self._store = store
        self._writer = BatchWriter(store)
        self._outcome_semaphore = asyncio.Semaphore(MAX_CONCURRENT_OUTCOME_COUNT)
        self._read_timeout_s = -math.inf  # when `try_load_checkpoint` last timed out

    async def save_record(self, record: RequestRecord) -> None:
        """Raises `StoreUnavailableError`, or `ParameterError` if `record` is too large."""
        request_id = record.request.request_id
        puts = {
            get_write_index_key(request_id): INDEX_VALUE,
            REQUEST_PREFIX + request_id: msgspec.msgpack.encode(record),
        }
        self._store.reserve_space(sum(map(len, puts.values())))
        result = await self._writer.queue_write(Write(puts), is_urgent=True)
        if result == "too_large":
            raise _create_size_error("body", self._writer.last_error)
        if result != "saved":
            raise StoreUnavailableError(f"the request cannot be saved: {self._writer.last_error}")

    def save_request(
        self, request_id: str, *, checkpoint: Checkpoint | None = None
    ) -> asyncio.Future[WriteResult]:
        """Queue a write that restarts the request's retention time, unless it was deleted."""
        output = None
        if checkpoint is not None:
            token_count = len(checkpoint.token_ids)
            output = OutputValue(
                CHECKPOINT_PREFIX + request_id,
                msgspec.msgpack.encode(checkpoint),
                lambda value: token_count >= len(_decode_checkpoint(value).token_ids),
            )
        puts = {get_write_index_key(request_id): INDEX_VALUE}
        return self._writer.queue_write(Write(puts, list_deletion_keys(request_id), output))

    def save_sent_tokens(self, request_id: str, sent: SentTokens) -> asyncio.Future[WriteResult]:
        """Queue a write that is refused after the response's cancellation or deletion."""

        def should_replace(value: bytes) -> bool:
            return sent.rank > msgspec.msgpack.decode(value, type=SentTokens).rank

        value = msgspec.msgpack.encode(sent)
        output = OutputValue(SENT_TOKENS_PREFIX + request_id, value, should_replace)
        absent_keys = [*list_deletion_keys(request_id), CANCELLATION_PREFIX + request_id]
        puts = {get_write_index_key(request_id): INDEX_VALUE}
        return self._writer.queue_write(Write(puts, absent_keys, output))

    async def block_sent_tokens(self, request_id: str) -> None:
        """Refuse each later `save_sent_tokens`, so that a stream cannot starve a cancellation."""
        keys = [get_write_index_key(request_id), CANCELLATION_PREFIX + request_id]
        await self._store.commit(dict.fromkeys(keys, INDEX_VALUE))

    async def propose_outcome(
        self, request_id: str, proposal: Outcome, sent_revision: int
    ) -> Outcome | None:
        """Store `proposal` unless the request has an outcome, and return the stored outcome.

        Returns None for a cancellation if the sent tokens have changed since `sent_revision`.
        """
        try:
            async with asyncio.timeout(OUTCOME_TIMEOUT_S), self._outcome_semaphore:
                if await self._commit_outcome(request_id, proposal, sent_revision):
                    return proposal
        except TimeoutError:
            message = f"the outcome of {request_id} was not saved within {OUTCOME_TIMEOUT_S:g} s"
            raise StoreUnavailableError(message) from None
        except CommitTooLargeError as error:
            raise _create_size_error("max_output_tokens", str(error)) from None
        return await self.load_outcome(request_id)

    async def load_record(self, request_id: str) -> RequestRecord | None:
        record = await self._load_value(
            REQUEST_PREFIX, request_id, RequestRecord, RECORD_FORMAT_VERSION
        )
        if record is None or not record.call_heads:
            return record
        return replace(record, answer_syntax=convert_call_heads(record.call_heads))

    async def check_availability(self) -> None:
        """Raise `StoreUnavailableError` unless the store answers a read."""
        await self._store.get(MODEL_CHANGE_KEY)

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

    async def has_ended(self, request_id: str) -> bool:
        """Return whether a response has an outcome, or its record was deleted."""
        has_outcome = await self._store.get(OUTCOME_PREFIX + request_id) is not None
        return has_outcome or await self._store.get(REQUEST_PREFIX + request_id) is None

    async def load_checkpoint(self, request_id: str) -> StoredProgress:
        """Return the longest prefix of the output that the store has."""
        sent, sent_revision = SentTokens(first_token_index=0, token_ids=[], pipeline_id=None), 0
        # In this order, the checkpoint reaches the first of the sent tokens.
        is_response = request_id.startswith(RESPONSE_ID_PREFIX)
        if is_response and (entry := await self._store.get(SENT_TOKENS_PREFIX + request_id)):
            sent = msgspec.msgpack.decode(entry.value, type=SentTokens)
            sent_revision = entry.revision
        entry, recent_runs = await asyncio.gather(
            self._store.get(CHECKPOINT_PREFIX + request_id),
            self.recent_tokens.load_runs(request_id),
        )
        checkpoint = _decode_checkpoint(entry.value if entry else None)
        runs: list[RecentRun | SentTokens] = [sent, *recent_runs]
        runs.sort(key=lambda run: run.first_token_index)
        extended = reduce(_extend_checkpoint, runs, checkpoint)
        if not (has_first_token := bool(extended.token_ids)):
            # A leader or a restarted gateway may have saved the usage of tokens that are lost.
            usage = decode_usage(await self._store.get(REQUEST_USAGE_PREFIX + request_id))
            has_first_token = usage["completion_token_count"] > 0
            extended = replace(extended, cached_token_count=usage["cached_token_count"])
        return StoredProgress(
            **msgspec.structs.asdict(extended),
            has_first_token=has_first_token,
            checkpoint_token_count=len(checkpoint.token_ids),
            sent_token_count=sent.token_count,
            sent_revision=sent_revision,
            failure=sent.failure,
        )

    async def try_load_checkpoint(self, request_id: str) -> StoredProgress | None:
        """Return None if the store does not answer. The choices of a request share one timeout."""
        if get_time_s() - self._read_timeout_s > OPTIONAL_READ_TIMEOUT_S:
            try:
                with contextlib.suppress(StoreUnavailableError):
                    async with asyncio.timeout(OPTIONAL_READ_TIMEOUT_S):
                        return await self.load_checkpoint(request_id)
            except TimeoutError:
                self._read_timeout_s = get_time_s()
        return None

    async def delete_request(self, record: RequestRecord, is_finished: bool) -> None:
        """Unless `is_finished`, the cancellation index makes every gateway stop the request."""
        request_id, marker = record.request.request_id, INDEX_VALUE
        if record.has_stored_usage:
            key_id, token_count = record.request.api_key_id, record.charged_prompt_count
            value = DeletedResponse(api_key_id=key_id, prompt_token_count=token_count)
            marker = msgspec.msgpack.encode(value)
        await self._delete_content(request_id, marker, is_finished)

    async def remove_expired_response(self, request_id: str) -> bool:
        """Return whether its record is gone. If so, undo and refuse the writes since then."""
        if await self._store.get(REQUEST_PREFIX + request_id) is not None:
            return False
        if await self._store.get(DELETION_PREFIX + request_id) is None:
            await self._delete_content(request_id, INDEX_VALUE, is_finished=False)
        return True

    async def _delete_content(self, request_id: str, marker: bytes, is_finished: bool) -> None:
        prefixes = [DELETION_PREFIX] if is_finished else [DELETION_PREFIX, CANCELLATION_PREFIX]
        keys = [get_write_index_key(request_id), *(prefix + request_id for prefix in prefixes)]
        puts = dict.fromkeys(keys, INDEX_VALUE) | {DELETION_PREFIX + request_id: marker}
        deletes = [prefix + request_id for prefix in CONTENT_PREFIXES]
        # A deletion cannot be repeated after its commit, and a gateway can add a run until then.
        await self.recent_tokens.remove_runs({request_id})
        await self._store.commit(puts, deletes)
        await self.recent_tokens.remove_runs({request_id})

    async def load_deleted_response(self, request_id: str) -> DeletedResponse | None:
        entry = await self._store.get(DELETION_PREFIX + request_id)
        if entry is None or entry.value == INDEX_VALUE:
            return None
        return msgspec.msgpack.decode(entry.value, type=DeletedResponse)

    async def is_deleted(self, request_id: str) -> bool:
        return await self._has_marker(DELETION_PREFIX + request_id)

    async def release_stream(self, request_id: str) -> None:
        """Mark a completion as not resumable, which ends its reservation once it has stopped."""
        await self.block_sent_tokens(request_id)

    async def is_released(self, request_id: str) -> bool:
        return await self._has_marker(CANCELLATION_PREFIX + request_id)

    async def _has_marker(self, store_key: str) -> bool:
        """Return False if the store does not answer, so that a cached request still resumes."""
        with contextlib.suppress(StoreUnavailableError, TimeoutError):
            async with asyncio.timeout(OPTIONAL_READ_TIMEOUT_S):
                return await self._store.get(store_key) is not None
        return False

    async def load_cancelled_ids(self) -> set[str]:
        entries = await self._store.get_prefix(CANCELLATION_PREFIX)
        return {key.removeprefix(CANCELLATION_PREFIX) for key in entries}

    async def write_forever(self) -> None:
        await self._writer.write_forever()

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

    async def _commit_outcome(self, request_id: str, outcome: Outcome, sent_revision: int) -> bool:
        record_key, outcome_key = REQUEST_PREFIX + request_id, OUTCOME_PREFIX + request_id
        # Expiry deletes the outcome with the record, and must not permit a second outcome.
        if (record_entry := await self._store.get(record_key)) is None:
            raise RequestNotFoundError(request_id)
        puts = {
            get_write_index_key(request_id): INDEX_VALUE,
            outcome_key: msgspec.msgpack.encode(outcome),
        }
        revisions = {record_key: record_entry.revision, outcome_key: 0}
        if outcome.is_cancelled:
            puts[CANCELLATION_PREFIX + request_id] = INDEX_VALUE
            revisions[SENT_TOKENS_PREFIX + request_id] = sent_revision
        return await self._store.commit(puts, expected_revisions=revisions) is not None
