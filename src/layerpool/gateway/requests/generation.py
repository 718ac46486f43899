"""One request's output on one gateway, shared by all connections that read it."""

from __future__ import annotations

import asyncio
import math
from bisect import bisect_left
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from functools import partial

import msgspec

from layerpool.environment import get_boot_time_s, get_time_s
from layerpool.gateway.backend import PoolBackend, TokenStream
from layerpool.gateway.http import ApiError
from layerpool.gateway.keys.api_keys import ApiKeys
from layerpool.gateway.keys.loop_share import REQUEST_COST, VALUES_PER_COST_UNIT
from layerpool.gateway.keys.usage import SAVE_TIMEOUT_S
from layerpool.gateway.keys.usage_store import Ending, RequestState
from layerpool.gateway.lazy_json import LazyArray
from layerpool.gateway.metrics import Metrics
from layerpool.gateway.openai.answer_parser import CallClassifier, contains_call
from layerpool.gateway.openai.logprobs import create_logprob_entry
from layerpool.gateway.openai.text import FinishReason, OutputDecoder
from layerpool.gateway.requests.batch_writer import WriteResult
from layerpool.gateway.requests.recent_tokens import MAX_RUN_TOKEN_COUNT, RecentRun
from layerpool.gateway.requests.request_store import (
    Checkpoint,
    EncodedLogprobs,
    Failure,
    Outcome,
    RequestRecord,
    SentTokens,
    StoredProgress,
)
from layerpool.models.answer_syntax import AnswerSyntax
from layerpool.models.interface import JsonObject, Model, TokenLogprobs

MAX_BATCH_VALUE_COUNT = 256  # tokens and log probabilities that a reader takes at once
MAX_SCAN_TOKEN_COUNT = 64  # restored tokens that one poll searches for stop strings

_LOGPROBS_DECODER = msgspec.msgpack.Decoder(TokenLogprobs)

OutputToken = tuple[int, int, str, FinishReason | None, int]
"""Token index, token id, released text, finish reason, and a completion's `text_offset`."""


class Generation:
    def __init__(
        self,
        record: RequestRecord,
        backend: PoolBackend,
        model: Model,
        api_keys: ApiKeys,
        metrics: Metrics,
        wait_for_outcome: Callable[[Generation], Awaitable[None]],
        save_checkpoint: Callable[[Generation], asyncio.Future[WriteResult]],
    ) -> None:
        self.record = record
        self.request_id = record.request.request_id
        self.reader_count = 0
        self.outcome: Outcome | None = None  # of a background response, once it is stored
        self.error: ApiError | None = None
        self.progress_s = get_time_s()  # of the last new token, or of the start
        self.saved_s = -math.inf  # of this gateway's last write to the store
        self.verified_boot_time_s = get_boot_time_s()  # when the store last had its record
        self.saved_token_count = 0
        self.saved_pipeline_id: int | None = record.pipeline_id
        self.is_saving = False
        self.is_deleted = False
        # The state of a background response's `SentTokens`.
        self.sent_token_count = record.initial_sent_token_count  # any outcome has these tokens
        self.sent_save_s = -math.inf  # the start of the last write, or of a scheduled one
        self.saved_failure: Failure | None = None
        self.is_ending = False  # a cancellation or a deletion has begun, on any gateway
        self.is_store_bypassed = False  # from a write's timeout until one has succeeded
        self._failure: Failure | None = None
        self._syntax = record.answer_syntax or AnswerSyntax()
        self.call_classifier = CallClassifier(self._syntax)
        self._has_stop_strings = bool(record.stop_strings or self._syntax.text_stop_strings)
        self._backend = backend
        self._model = model
        self._api_keys = api_keys
        self._metrics = metrics
        self._wait_for_outcome = wait_for_outcome
        self._save_checkpoint = save_checkpoint
        self._created_s = self.progress_s
        self._stream: TokenStream | None = None
        self._slot_task: asyncio.Task[None] | None = None  # waits for a concurrency slot
        self._token_ids: list[int] = []  # valid while there is no stream
        self._pipeline_id: int | None = record.pipeline_id
        self._cached_token_count = 0
        self._has_earlier_first_token = False  # from another computation; `_token_ids` may lack it
        self._logprobs: list[EncodedLogprobs] = []  # lags behind the stream until `_get_logprobs`
        self._values_per_token = record.request.values_per_token
        self._stop_decoder: OutputDecoder | None = None  # finds stop strings without a reader
        self._final_token_count: int | None = None  # once a decoder has reached the output's end
        self._observed_count = 0
        self._accounted_count = 0
        self._logged_count = 0  # of the tokens whose usage has been written ahead
        self._reported_token_count = -1
        self._has_prompt_usage = False
        self._reported_state: RequestState = "interrupted"

    @property
    def token_ids(self) -> list[int]:
        return self._token_ids if self._stream is None else self._stream.token_ids

    @property
    def is_complete(self) -> bool:
        if self._final_token_count is not None:
            return len(self.token_ids) >= self._final_token_count
        return self.record.request.is_finished(self.token_ids, self._model.manifest.end_token_ids)

    @property
    def failure(self) -> Failure | None:
        """The last error of a background response, unless a later attempt has made progress."""
        if self._failure is None or self.outcome or len(self.token_ids) > self._failure.token_count:
            return None
        return self._failure

    @property
    def has_unsaved_failure(self) -> bool:
        return self.failure not in (None, self.saved_failure)

    @property
    def has_unsaved_end(self) -> bool:
        """Whether a stream of a complete background response would still depend on the store."""
        is_withheld = self.visible_token_count < len(self.token_ids)
        return is_withheld and self.is_complete and not self.is_ending

    @property
    def visible_token_count(self) -> int:
        """The tokens that a client may see without a further write to the store."""
        if self.record.is_background and self.outcome is None:
            return min(self.sent_token_count, len(self.token_ids))
        return len(self.token_ids)

    @property
    def is_running(self) -> bool:
        return self._stream is not None or self._slot_task is not None

    @property
    def has_slot(self) -> bool:
        return self._stream is not None

    @property
    def pipeline_id(self) -> int | None:
        return self._pipeline_id if self._stream is None else self._stream.pipeline_id

    @property
    def has_moved(self) -> bool:
        """Whether a resume on the stored pipeline would find neither its tokens nor its cache."""
        return self._stream is not None and self._stream.pipeline_id != self.saved_pipeline_id

    @property
    def cached_token_count(self) -> int:
        """The value of the computation that generated the first token."""
        if self._token_ids or self._has_earlier_first_token or self._stream is None:
            return self._cached_token_count
        return self._stream.cached_token_count

    @property
    def value_count(self) -> int:
        """A measure of its memory: the tokens of the prompt and output, and log probabilities."""
        return self.record.value_count + len(self.token_ids) * self._values_per_token

    def create_checkpoint(self) -> Checkpoint:
        return Checkpoint(
            token_ids=self.token_ids,
            pipeline_id=self.pipeline_id,
            cached_token_count=self.cached_token_count,
            logprobs=self._get_logprobs(),
        )

    def create_recent_run(self) -> RecentRun | None:
        """Return the tokens since the checkpoint, unless log probabilities make them large."""
        start = self.saved_token_count
        token_ids = self.token_ids[start : start + MAX_RUN_TOKEN_COUNT]
        if not token_ids or self.record.request.has_logprobs:
            return None
        return RecentRun(start, token_ids, self.pipeline_id, self.cached_token_count)

    def create_sent_tokens(self) -> SentTokens:
        start = min(self.saved_token_count, len(self.token_ids))
        return SentTokens(
            first_token_index=start,
            token_ids=self.token_ids[start:],
            pipeline_id=self.pipeline_id,
            cached_token_count=self.cached_token_count,
            logprobs=self._get_logprobs()[start:],
            failure=self.failure,
        )

    def is_sendable(self, token_count: int) -> bool:
        """Whether the store has the outcome, or `token_count` tokens and any failure."""
        has_tokens = min(token_count, len(self.token_ids)) <= self.sent_token_count
        return (has_tokens and not self.has_unsaved_failure) or self.outcome is not None

    def propose_outcome(self) -> Outcome:
        """Stop the computation for good, so that no stream exceeds a proposal that is in flight."""
        self.stop()
        self.is_ending |= not self.is_complete
        return Outcome(
            is_cancelled=not self.is_complete,
            token_ids=list(self.token_ids),
            cached_token_count=self.cached_token_count,
            logprobs=list(self._get_logprobs()),
        )

    def describe_logprobs(self, token_index: int) -> JsonObject:
        return self._describe_token(self.token_ids[token_index], self._get_logprobs()[token_index])

    def list_logprobs(
        self, token_indexes: Sequence[int], convert: Callable[[JsonObject], object] = lambda x: x
    ) -> list[object] | LazyArray:
        """Return an array with the result of `convert` for each token's `describe_logprobs`."""
        token_ids, logprobs = self.token_ids, self._get_logprobs()  # an outcome may replace them
        token_indexes = token_indexes[: bisect_left(token_indexes, len(logprobs))]
        batch_size = MAX_BATCH_VALUE_COUNT // self._values_per_token

        def create_batch(start: int) -> list[object]:
            indexes = token_indexes[start : start + batch_size]
            return [convert(self._describe_token(token_ids[i], logprobs[i])) for i in indexes]

        async def create_batches() -> AsyncIterator[list[object]]:
            for start in range(0, len(token_indexes), batch_size):
                await self._wait_for_loop_time(MAX_BATCH_VALUE_COUNT)
                yield create_batch(start)

        return create_batch(0) if len(token_indexes) <= batch_size else LazyArray(create_batches())

    async def _wait_for_loop_time(self, cost: int) -> None:
        """Call this before work of `cost` for a reader, in the units of `loop_share`."""
        await self._api_keys.loop_shares.wait_for_time(self.record.request.api_key_id, cost)

    def restore_checkpoint(self, checkpoint: StoredProgress) -> None:
        """Adopt the stored tokens if they are ahead. A running computation continues from them."""
        if self.outcome is not None:
            return
        self.poll_stream()
        self.saved_token_count = max(self.saved_token_count, checkpoint.checkpoint_token_count)
        self.sent_token_count = max(self.sent_token_count, checkpoint.sent_token_count)
        if self._stream is None and not self._token_ids and checkpoint.pipeline_id is not None:
            self._pipeline_id = self.saved_pipeline_id = checkpoint.pipeline_id
        if checkpoint.has_first_token and not self.token_ids:
            self._cached_token_count = checkpoint.cached_token_count
            self._has_earlier_first_token = True
        if len(checkpoint.token_ids) > len(self.token_ids) and not self.is_complete:
            stream, self._stream = self._stream, None
            self._token_ids = checkpoint.token_ids
            self._pipeline_id = self.saved_pipeline_id = checkpoint.pipeline_id
            self._cached_token_count = checkpoint.cached_token_count
            self._logprobs = list(checkpoint.logprobs)
            self._observed_count = self._accounted_count = len(self._token_ids)
            self.progress_s = get_time_s()
            self._repeat_usage(self._scan_stop_strings(MAX_SCAN_TOKEN_COUNT))
            if stream is not None:
                stream.close()
                self._continue_in_slot()
        if checkpoint.failure and checkpoint.failure.token_count >= len(self.token_ids):
            self._failure = self.saved_failure = checkpoint.failure

    def restore_cached_count(self) -> None:
        """Use the count of an earlier process of this gateway, if the store does not have it."""
        totals = self._api_keys.usage.get_unsaved_totals(self.request_id)
        if totals["completion_token_count"] and not (
            self.token_ids or self._has_earlier_first_token
        ):
            self._cached_token_count = totals["cached_token_count"]
            self._has_earlier_first_token = True

    async def find_stop_string(self) -> None:
        """Search all restored tokens, so that `is_complete` is exact."""
        while self._scan_stop_strings(MAX_SCAN_TOKEN_COUNT) < len(self._token_ids):
            if self._final_token_count is not None:
                break
            await self._wait_for_loop_time(MAX_SCAN_TOKEN_COUNT)

    def add_prompt_usage(self, is_admission: bool) -> None:
        """A resume repeats the totals, which the admitting gateway may have failed to save."""
        self._has_prompt_usage = True
        record, token_count = self.record, len(self.record.request.prompt_token_ids)
        if record.choice_index == 0:
            self._add_usage("request_count", int(is_admission), 1)
        if record.is_first_of_prompt:
            self._add_usage("prompt_token_count", token_count if is_admission else 0, token_count)

    async def wait_for_prompt_usage(self) -> None:
        """Wait until the store has the prompt's usage, or the workers' log has a first token."""
        if self._stream is None or not self.record.is_first_of_prompt:
            return
        save = self._api_keys.usage.wait_for_request_save(self.request_id)
        tasks = [asyncio.create_task(save), asyncio.create_task(self._stream.wait_for_tokens(0))]
        try:
            await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        finally:
            for task in tasks:
                task.cancel()
        self.poll_stream()

    async def count_output(self, token_ids: list[int], cached_token_count: int) -> None:
        """Add the usage of an output from elsewhere, up to its first stop string."""
        self._token_ids, self._cached_token_count = token_ids, cached_token_count
        await self.find_stop_string()
        self.add_prompt_usage(is_admission=False)
        self._repeat_usage(self._scan_stop_strings(0))

    def start_computation(self, has_reserved_slot: bool = False) -> None:
        """Start the computation, unless it is running or unnecessary.

        Without `has_reserved_slot`, it first waits for a concurrency slot of its key.
        """
        if self.is_running or self.error is not None or self.is_complete or self.is_ending:
            return
        self.progress_s = get_time_s()
        concurrency, key_id = self._api_keys.concurrency, self.record.request.api_key_id
        if has_reserved_slot or not concurrency.is_limited(key_id):
            concurrency.add_requests(key_id, [self.request_id])
            self._open_stream(is_new=has_reserved_slot)
        else:
            self._slot_task = asyncio.create_task(self._open_stream_with_slot())
        self._report_state()

    def stop(self) -> None:
        """Stop the computation. The tokens stay, and `start_computation` continues from them."""
        if self._slot_task is not None:
            self._slot_task.cancel()
            self._slot_task = None
        self._close_stream()
        self._report_state()

    def pause_computation(self, wait_for_permission: Callable[[], Awaitable[None]]) -> None:
        """Close the stream until `wait_for_permission` returns. The request counts as running."""

        async def continue_computation() -> None:
            await wait_for_permission()
            await self._open_stream_with_slot()

        self._close_stream()
        self._slot_task = asyncio.create_task(continue_computation())

    def _close_stream(self) -> None:
        if self._stream is not None:
            self._observe_tokens(is_last=True)
            self._get_logprobs()
            self._cached_token_count = self.cached_token_count
            stream, self._stream = self._stream, None
            self._release_slot()
            self._token_ids = stream.token_ids[: self._final_token_count]
            self._logprobs = self._logprobs[: self._final_token_count]
            self._pipeline_id = stream.pipeline_id
            stream.close()
            if self.is_complete and stream.repeated_token_count < len(self._token_ids):
                self._metrics.record_completion(get_time_s() - self._created_s)

    async def compute_tokens(self, token_count: int) -> None:
        """Wait for `token_count` tokens or the output's end, or raise `ApiError`."""
        while len(self.token_ids) < token_count and not (self.is_complete or self.outcome):
            if (stream := self._stream) is not None:
                await stream.wait_for_tokens(len(stream.token_ids))
                self.poll_stream()
            else:
                self.is_ending = False  # it would prevent the start
                await self._start_stream()

    def fail(self, error: ApiError) -> None:
        """End every reader with `error`, after the tokens that exist."""
        self.error, was_running = error, self.is_running
        self.stop()
        # A poll resumes the response, and the daily limit must not fail a resume.
        if self.record.is_background and error.status == 503 and error.code != "reservation_lost":
            # Several gateways may run it. The one that stores the failure counts it.
            self._failure = Failure(error.code, str(error), len(self.token_ids))
        elif was_running:
            self._metrics.record_stream_error(error.code)

    def apply_outcome(self, outcome: Outcome) -> None:
        """Replace the local state with the stored `outcome`, which may lack unsent tokens."""
        if self.outcome is not None:
            return
        self.stop()
        self.outcome, self._token_ids, self.error = outcome, outcome.token_ids, None
        self._cached_token_count, self._logprobs = outcome.cached_token_count, outcome.logprobs
        self.saved_token_count = len(outcome.token_ids)
        if outcome.is_cancelled:
            self.error = ApiError(400, "cancelled", f"{self.request_id} was cancelled")
        self._report_state()

    def poll_stream(self) -> None:
        """Account for new tokens, and release the stream if it has ended."""
        stream = self._stream
        if stream is None:
            return
        self._observe_tokens()
        if stream.logprobs:
            self._get_logprobs()
        if self._accounted_count < len(stream.token_ids) and self._final_token_count is None:
            return  # the remaining tokens may contain a stop string
        if stream.is_finished or self._final_token_count is not None:
            if self.is_complete:
                self.stop()
            else:
                self.fail(ApiError(503, "generation_failed", stream.error or "the stream ended"))

    def create_decoder(self) -> OutputDecoder:
        record = self.record
        return OutputDecoder(
            self._model.tokenizer.create_detokenizer(record.text_context_token_ids),
            record.request.max_tokens,
            record.request.get_final_token_ids(self._model.manifest.end_token_ids),
            record.stop_strings,
            record.stop_special_token_ids,
            self._syntax.marker_token_ids,
            self._syntax.text_stop_strings,
            partial(contains_call, self._syntax),
        )

    async def read_tokens(self, is_waiting: bool = True) -> AsyncIterator[list[OutputToken]]:
        """Yield the output from index 0 in batches, or raise `ApiError`.

        Without `is_waiting` the iteration ends after the tokens that exist.
        """
        await self._wait_for_loop_time(
            REQUEST_COST + self.record.value_count // VALUES_PER_COST_UNIT
        )
        if not is_waiting:  # only once: a wait for each batch would follow a fast computation
            await self._log_usage()
        decoder, shares = self.create_decoder(), self._api_keys.loop_shares
        key_id, token_cost = self.record.request.api_key_id, self._values_per_token
        has_offsets = self.record.api == "completion" and self.record.request.has_logprobs
        texts: list[str] = []
        while decoder.finish_reason is None:
            start = decoder.token_count
            if is_waiting and (stream := self._stream) and len(stream.token_ids) <= start:
                await stream.wait_for_tokens(start)
                self.poll_stream()
            token_ids = self.token_ids[start : start + MAX_BATCH_VALUE_COUNT // token_cost]
            if self.record.is_background and start < self.visible_token_count:
                del token_ids[self.visible_token_count - start :]  # these must wait for a save
            if not token_ids:
                if not is_waiting:
                    if self.outcome is not None:
                        await self._api_keys.usage.wait_for_request_save(self.request_id)
                    return
                if self._stream is None:
                    await self._start_stream()
                continue
            if is_waiting and start + len(token_ids) > self._logged_count:
                await self._log_usage()
            if waiter := shares.reserve_time(key_id, len(token_ids) * token_cost):
                await waiter
            token_ids = self.token_ids[start : start + len(token_ids)]  # after an outcome
            if not token_ids:
                continue
            batch: list[OutputToken] = []
            for index, token_id in enumerate(token_ids, start):
                offset = decoder.measure_text_offset() if has_offsets else 0
                text = decoder.decode_next(token_id)
                batch.append((index, token_id, text, decoder.finish_reason, offset))
                if decoder.finish_reason is not None:
                    self._final_token_count = decoder.token_count
                    self.stop()
                    break
            if self._has_stop_strings:
                self._scan_stop_strings(len(batch))
            if self.call_classifier.needs_text:
                texts += [token[2] for token in batch]
                if decoder.finish_reason is not None:
                    await self.call_classifier.classify_answer("".join(texts), key_id)
            if decoder.finish_reason is not None:
                await self._wait_for_final_saves()
            yield batch

    async def _log_usage(self) -> None:
        if self._stream is not None:
            self._observe_tokens()
        token_count = len(self.token_ids)
        await self._api_keys.usage.wait_for_log_write(self.request_id)
        self._logged_count = max(self._logged_count, token_count)

    async def _wait_for_final_saves(self) -> None:
        """A whole answer's usage survives a crash, unless the store fails too.

        That includes `cached_token_count`, which a new computation would not reproduce.
        """
        needs_checkpoint = not (self.saved_token_count or self.record.is_background)
        writes = [self._save_checkpoint(self)] if needs_checkpoint else []
        deadline_s = get_time_s() + SAVE_TIMEOUT_S
        await self._api_keys.usage.wait_for_request_save(self.request_id)
        if writes and not writes[0].done():
            await asyncio.wait(writes, timeout=deadline_s - get_time_s())

    def _open_stream(self, is_new: bool = False) -> None:
        """Only known tokens give a resume priority: a client's cursor cannot be verified."""
        request = self.record.request
        if self._token_ids:
            request = msgspec.structs.replace(request, is_resumed=True)
        token_ids = list(self._token_ids)
        self._stream = self._backend.open_stream(request, token_ids, self._pipeline_id, is_new)

    async def _open_stream_with_slot(self) -> None:
        key_id = self.record.request.api_key_id
        await self._api_keys.concurrency.add_resumed_request(key_id, self.request_id)
        self._slot_task = None
        self._continue_in_slot()

    def _continue_in_slot(self) -> None:
        if self.is_complete:  # by a restored checkpoint
            self._release_slot()
            self._report_state()
        else:
            self._open_stream()

    def _release_slot(self) -> None:
        key_id = self.record.request.api_key_id
        self._api_keys.concurrency.remove_requests(key_id, [self.request_id])

    async def _start_stream(self) -> None:
        if self.reader_count == 0:  # the task of a closed connection, before its cancellation
            raise asyncio.CancelledError
        self.start_computation()
        if (task := self._slot_task) is not None:
            await asyncio.wait([task])
            if not task.cancelled():
                task.result()
        elif self._stream is None and self.is_ending and self.error is None:
            await self._wait_for_outcome(self)
        elif self._stream is None:
            assert self.error is not None
            raise self.error

    def _describe_token(self, token_id: int, encoded: EncodedLogprobs) -> JsonObject:
        logprobs = _LOGPROBS_DECODER.decode(encoded)
        return create_logprob_entry(self._model.tokenizer, token_id, logprobs)

    def _get_logprobs(self) -> list[EncodedLogprobs]:
        if self._stream is not None and self.record.request.has_logprobs:
            for index in range(len(self._logprobs), len(self._stream.token_ids)):
                encoded = msgspec.msgpack.encode(self._stream.logprobs.pop(index))
                self._logprobs.append(EncodedLogprobs(encoded))
        return self._logprobs

    def _scan_stop_strings(self, max_token_count: int) -> int:
        """Return the number of tokens that are known not to follow a stop string."""
        if self._final_token_count is not None or not self._has_stop_strings:
            return self._final_token_count or len(self.token_ids)
        decoder = self._stop_decoder = self._stop_decoder or self.create_decoder()
        start = decoder.token_count
        for token_id in self.token_ids[start : start + max_token_count]:
            decoder.decode_next(token_id)
            if decoder.finish_reason is not None:
                self._final_token_count = decoder.token_count
                break
        return decoder.token_count

    def _observe_tokens(self, is_last: bool = False) -> None:
        received_count = len(self.token_ids)
        if received_count <= self._accounted_count:
            return
        token_count = self._scan_stop_strings(
            received_count - self._observed_count + MAX_SCAN_TOKEN_COUNT
        )
        if is_last:
            token_count = self._final_token_count or received_count
        now_s = get_time_s()
        new_count = token_count - self._accounted_count
        if new_count > 0:
            self._record_metrics(token_count, now_s - self.progress_s)
            self._add_usage("completion_token_count", new_count, token_count)
            if not self._has_prompt_usage:
                self.add_prompt_usage(is_admission=False)
            if self._accounted_count == 0:
                self._add_cached_usage()
            self._accounted_count = token_count
        if received_count > self._observed_count:
            self._observed_count, self.progress_s = received_count, now_s

    def _record_metrics(self, token_count: int, elapsed_s: float) -> None:
        """Count only the tokens that no other gateway counts, so that the metrics can be summed."""
        assert self._stream is not None
        start = max(self._accounted_count, self._stream.repeated_token_count)
        if start < token_count:
            self._metrics.record_tokens(token_count - start, elapsed_s, is_first=start == 0)
        if start == 0:
            prompt_token_count = len(self.record.request.prompt_token_ids)
            self._metrics.record_prefix_lookup(prompt_token_count, self.cached_token_count)

    def _repeat_usage(self, token_count: int) -> None:
        """Count stored tokens, unless the gateway that generated them has saved its usage."""
        if (token_count or self.outcome) and self.record.has_stored_usage:
            self.add_prompt_usage(is_admission=False)
            self._add_cached_usage()
            self._add_usage("completion_token_count", 0, token_count)

    def _report_state(self) -> None:
        state: RequestState = "running" if self.is_running else "interrupted"
        ending: Ending | None = None
        if not self.is_running and (self.is_complete or self.outcome or self.is_deleted):
            state, token_count = "ended", self._scan_stop_strings(0)
            if self.outcome and self.outcome.is_cancelled:
                ending, token_count = "cancelled", len(self.token_ids)
            elif self.is_complete:
                ending = "complete"
            if token_count > self._reported_token_count:
                self._reported_token_count = token_count
                self._repeat_usage(token_count)
        if state != self._reported_state:
            self._reported_state, request = state, self.record.request
            max_token_count = self.record.charged_prompt_count + request.max_tokens
            self._api_keys.usage.set_request_state(
                request.api_key_id, self.request_id, state, max_token_count, ending
            )

    def _add_cached_usage(self) -> None:
        cached_count = self.cached_token_count
        if cached_count and self.record.is_first_of_prompt:
            self._add_usage("cached_token_count", cached_count, cached_count)

    def _add_usage(self, counter: str, amount: int, total: int) -> None:
        key_id = self.record.request.api_key_id
        known_total = total if self.record.has_stored_usage else None
        self._api_keys.usage.add_usage(key_id, self.request_id, counter, amount, known_total)
