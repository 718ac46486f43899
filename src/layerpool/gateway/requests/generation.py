"""One request on one gateway: it computes what the ledger grants, and reports the result."""

from __future__ import annotations

import asyncio
import contextlib
import itertools
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from enum import Enum, auto

from msgspec.structs import replace

from layerpool.environment import get_time_s
from layerpool.gateway.backend import PoolBackend, TokenStream
from layerpool.gateway.http import ApiError
from layerpool.gateway.keys.api_keys import ApiKeys
from layerpool.gateway.keys.loop_share import LoopShares
from layerpool.gateway.metrics import Metrics
from layerpool.gateway.openai.answer_parser import CallClassifier
from layerpool.gateway.request_log import Attempt, RequestLog
from layerpool.gateway.requests.errors import (
    RequestNotFoundError,
    convert_exception,
    convert_failure,
)
from layerpool.gateway.requests.output import Output
from layerpool.gateway.requests.records import RequestRecord
from layerpool.ledger.reading import read_chunks
from layerpool.models.interface import Model
from layerpool.protocol.ledger import (
    DAMAGE,
    FINAL_PHASES,
    GRANT_STEP_TOKEN_COUNT,
    GRANT_TOKEN_COUNT,
    MAX_REPORT_VALUE_COUNT,
    Failure,
    Report,
    ReportStatus,
    RequestPhase,
    RequestState,
    RequestUpdate,
)
from layerpool.store.interface import DamagedValueError, Store, StoreUnavailableError

STORE_RETRY_DELAY_S = 0.5


class Urgency(Enum):
    IMMEDIATE = auto()
    WATCHED = auto()  # a client waits until the ledger has stored the tokens
    PERIODIC = auto()


@dataclass
class GenerationContext:
    """What all generations of a gateway share."""

    backend: PoolBackend
    store: Store
    model: Model
    metrics: Metrics
    loop_shares: LoopShares
    schedule_report: Callable[[Generation, Urgency], None]
    api_keys: ApiKeys
    request_log: RequestLog | None = None
    serials: Iterator[int] = field(default_factory=lambda: itertools.count(1))


class Generation:
    """`status` is what this gateway tells the ledger; `state` is what the ledger has stored.

    A client's connection starts and stops an interactive request. A background request runs while
    the ledger grants it tokens here, and its clients see only the tokens that are stored.
    """

    def __init__(self, record: RequestRecord, context: GenerationContext) -> None:
        self.request_id = record.request.request_id
        self.output = Output(record, context.model, context.loop_shares)
        self.call_classifier = CallClassifier(self.output.syntax)
        self.loop_shares = context.loop_shares
        self.status: ReportStatus = "closed"
        self.serial = 0
        self.state: RequestState | None = None  # None until its admission is stored
        self.error: ApiError | None = None  # ends its readers after the last token
        self.reader_count = 0
        self.watcher_count = 0  # the readers that stream a background request
        self.progress_s = self.reported_s = get_time_s()
        self._context = context
        self._key_id = record.request.api_key_id
        self._is_background = record.is_background
        self._is_batch = record.request.is_batch
        self._record_value_count = record.value_count
        self._values_per_token = record.request.values_per_token
        self._confirmed_serial = 0
        self._granted_count = 0
        self._reported_count = 0
        self._loaded_chunk_count = 0
        self._urgency = Urgency.PERIODIC  # of new tokens
        self._failure: Failure | None = None
        self._is_interruption = False  # of `error`
        self._cached_token_count: int | None = None  # if this gateway got the first token
        self._pipeline_id: int | None = None
        self._stream: TokenStream | None = None
        self._is_withholding = False  # the stream's tokens, since its key may be revoked
        self._attempt: Attempt | None = None  # while its computation has no line in the log
        self._is_id_sent = True  # a client that names the request has its id
        self._is_new = False  # no leader can have a token of it
        self._restore_task: asyncio.Task[None] | None = None
        self._created_s = self._token_s = self.progress_s
        self._waiters: list[asyncio.Future[None]] = []
        self._loop = asyncio.get_running_loop()  # that function calls getpid

    @property
    def record(self) -> RequestRecord:
        return self.output.record

    @property
    def phase(self) -> RequestPhase | None:
        return self.state.phase if self.state else None

    @property
    def has_ended(self) -> bool:
        return self.phase in (*FINAL_PHASES, RequestPhase.DELETED)

    @property
    def is_id_pending(self) -> bool:
        return self.state is not None and self.state.is_id_pending and not self.has_ended

    @property
    def is_unconfirmed(self) -> bool:
        """Whether the store may lack its last change of status."""
        return self._confirmed_serial < self.serial

    @property
    def is_in_use(self) -> bool:
        """A report of a finished request only restarts its retention, and may be lost."""
        is_finished = self.phase in FINAL_PHASES and self.status != "abandoned"
        needs_report = self.is_unconfirmed and not is_finished
        return bool(self.reader_count) or self.status == "running" or needs_report

    @property
    def is_interrupted(self) -> bool:
        """Whether the pool has ended its readers with an error that a later resume can avoid."""
        return self.error is not None and self._is_interruption

    @property
    def is_awaited(self) -> bool:
        """Whether a client waits for its next token."""
        return bool(self.watcher_count if self._is_background else self.reader_count)

    @property
    def visible_token_count(self) -> int:
        if self._is_background:
            return min(len(self.output.token_ids), self.state.token_count if self.state else 0)
        return len(self.output.token_ids)

    @property
    def cached_token_count(self) -> int:
        if self.state and self.state.cached_token_count is not None:
            return self.state.cached_token_count
        return self._cached_token_count or 0

    @property
    def has_stable_usage(self) -> bool:
        """Whether every gateway would report this one's `cached_token_count`.

        The ledger sets 0 if a request resumes before it has a count.
        """
        is_stored = self.state is not None and self.state.cached_token_count is not None
        return is_stored or not self._cached_token_count

    @property
    def value_count(self) -> int:
        """A measure of its memory: the tokens of the prompt and output, and log probabilities."""
        return self._record_value_count + len(self.output.token_ids) * self._values_per_token

    def has_computed_since(self, time_s: float) -> bool:
        """Return whether it has progressed, and its stream is still open on the same pipeline."""
        stream = None if self._is_withholding else self._stream
        return bool(stream and self.progress_s > time_s and stream.pipeline_id == self._pipeline_id)

    # Commands of the registry and of readers.

    def begin_admission(self, serial: int) -> None:
        """Prepare for the admission with `serial`.

        The ledger takes the admission as a report with the status `running`.
        """
        self.status, self.serial, self._is_new = "running", serial, True
        self._is_id_sent = False
        if not self._is_background:
            self._attempt = Attempt(self._created_s, 0)

    def confirm_id(self) -> None:
        """Call this once the status line and the header with the id are written."""
        self._is_id_sent = True
        if self.is_id_pending:
            self.set_status(self.status)

    def start_computation(self) -> None:
        """Ask for a grant, unless the request runs, has ended, or is the ledger's to start."""
        if self.status != "running" and not (self._is_background or self.has_ended or self.error):
            self.progress_s = self._token_s = get_time_s()
            self.set_status("completed" if self.output.is_complete else "running")

    def stop_computation(self, is_interrupted: bool) -> None:
        if self.status == "running" and not self._is_background:
            self.set_status("interrupted" if is_interrupted else "closed")
        elif self.is_id_pending and self._is_background and not self._is_id_sent:
            self.set_status("abandoned")

    def end_readers(self, error: ApiError, is_interrupted: bool = False) -> None:
        """End all readers with `error`, and stop an interactive request, which stays resumable."""
        if self.status == "running" and not self._is_background:
            self._context.metrics.record_stream_error(error.code)
        self.error, self._is_interruption = error, is_interrupted
        self.stop_computation(is_interrupted)
        self._wake_readers()

    def fail_computation(self, error: ApiError, is_interrupted: bool = False) -> None:
        """End a background request for good, and an interactive one until its next resume."""
        if not self._is_background:
            self.end_readers(error, is_interrupted)
        elif self.status == "running":
            self._context.metrics.record_stream_error(error.code)
            self._failure = Failure(error.code, str(error))
            self.set_status("failed")

    def complete_output(self, token_count: int) -> None:
        """Truncate the output to `token_count`, and report it as completed.

        A reader has decoded the last token, which stored tokens may precede.
        """
        if self.status != "completed" and not self.has_ended:
            self.output.truncate_tokens(token_count)
            self.set_status("completed")

    def set_status(self, status: ReportStatus) -> None:
        self.status, self.serial = status, next(self._context.serials)
        if status != "running":
            self._granted_count = 0
            self._close_stream()
            self._end_attempt(status)
        self._context.schedule_report(self, Urgency.IMMEDIATE)

    def supervise_stream(self) -> None:
        if self._granted_count and (self._stream is None or self._is_withholding):
            self._synchronize_stream()
        elif self._stream is not None and self._stream.pipeline_id != self._pipeline_id:
            self._pipeline_id = self._stream.pipeline_id  # a resume finds its cache there
            self._context.schedule_report(self, Urgency.PERIODIC)

    def close(self) -> None:
        self._close_stream()
        if self._restore_task is not None:
            self._restore_task.cancel()
            self._restore_task = None  # an idle generation can become active again

    def wait_for_change(self) -> asyncio.Future[None]:
        waiter = self._loop.create_future()
        if self._waiters:
            self._waiters = [other for other in self._waiters if not other.done()]
        self._waiters.append(waiter)
        return waiter

    def check_error(self) -> None:
        """Raise the `ApiError` of a reader that has read all visible tokens."""
        state, is_loaded = self.state, self._restore_task is None
        if self.error is not None and (is_loaded or self.error.status != 429):
            raise self.error
        if state is None or state.token_count > len(self.output.token_ids):
            return
        if state.phase is RequestPhase.CANCELLED:
            raise ApiError(400, "cancelled", f"{self.request_id} was cancelled")
        if state.phase in FINAL_PHASES:
            message = f"the stored output of {self.request_id} has no last token"
            raise convert_failure(state.failure or Failure("generation_failed", message))

    # The ledger.

    def create_reports(self) -> list[Report]:
        """Return the status and all tokens since the last reports."""
        self.reported_s, end = get_time_s(), len(self.output.token_ids)
        start, self._reported_count = min(self._reported_count, end), end
        step = MAX_REPORT_VALUE_COUNT // self._values_per_token
        length = len(self.record.request.prompt_token_ids) + end
        return [
            Report(
                self.request_id,
                self.serial,
                self.status if index + step >= end else "partial",
                self.output.create_chunk(index, index + step),
                self._cached_token_count,
                self._stream.pipeline_id if self._stream else None,
                self.watcher_count > 0,
                self._failure,
                self.record.choice_count,
                self._is_id_sent,
                length if self.status == "oversized" else 0,
            )
            for index in range(start, max(end, start + 1), step)
        ]

    def repeat_reports(self) -> None:
        """Schedule a report of all that the ledger has not stored.

        The ledger may have lost everything that it had not stored.
        """
        is_admitting = self.state is None and self.status == "running"
        if (self.is_in_use or self.is_unconfirmed) and not is_admitting:
            self._reported_count = self.state.token_count if self.state else 0
            self._context.schedule_report(self, Urgency.IMMEDIATE)

    def apply_update(self, update: RequestUpdate) -> None:
        if update.has_gap:
            self._reported_count = update.state.token_count if update.state else 0
            self._context.schedule_report(self, Urgency.IMMEDIATE)
            return
        if update.is_stored:
            self._confirmed_serial = max(self._confirmed_serial, update.serial)
        if update.state is None or update.state.phase is RequestPhase.DELETED:
            self.mark_deleted()
            return
        self._urgency = Urgency.WATCHED if update.is_watched else Urgency.PERIODIC
        if self._is_background:
            self._apply_assignment(update)
        elif update.serial == self.serial and self.status == "running":
            self._granted_count = update.granted_count and max(
                update.granted_count, self._granted_count
            )
            if update.refusal:
                error = convert_failure(update.refusal)
                self.end_readers(error, is_interrupted=error.status == 503)
        self.apply_state(update.state)

    def apply_state(self, state: RequestState) -> None:
        """Ignore a state that is older than the known one."""
        if self.state is None:
            self.output.set_max_tokens(state.max_tokens)
            self.progress_s = get_time_s()  # the wait for its admission is no stall
        is_current = self.state is None or state.token_count >= self.state.token_count
        if not self.has_ended and (is_current or state.phase in FINAL_PHASES):
            self.state = state
            self._reported_count = max(self._reported_count, state.token_count)
            if self._stream is None and len(self.output.token_ids) <= state.token_count:
                self._pipeline_id = state.pipeline_id
            if state.phase is RequestPhase.CANCELLED and self._stream is not None:
                self._context.metrics.record_stream_error("cancelled")
            if state.phase in FINAL_PHASES and self.status != "abandoned":
                self.status, self._granted_count, self.error = "closed", 0, None
                self._close_stream()
                self._end_attempt(state.phase.value)
        self._synchronize_stream()
        self._wake_readers()

    def apply_resumed_state(self, state: RequestState) -> None:
        """Apply `state`, and close a stream that has fewer tokens than it.

        A resume continues after the stored tokens, even if an open stream lags behind them.
        """
        if state.token_count > len(self.output.token_ids):
            self._close_stream()
        self.apply_state(state)

    def mark_deleted(self) -> None:
        if self.state is not None:
            self.state = replace(self.state, phase=RequestPhase.DELETED)
        self.error = RequestNotFoundError(self.request_id)
        if self.status == "running":
            self.set_status("closed")
        self._wake_readers()

    async def load_output(self) -> None:
        """Read the stored tokens that it lacks, or raise `StoreUnavailableError`."""
        while self.lacks_stored_tokens():
            assert self.state is not None
            indexes = range(self._loaded_chunk_count, self.state.chunk_count)
            try:
                chunks = await read_chunks(self._context.store, self.request_id, indexes)
            except DamagedValueError:
                raise convert_failure(DAMAGE) from None
            if not chunks:
                self.mark_deleted()
            elif self._stream is None:
                for chunk in chunks:
                    self.output.add_stored_chunk(chunk)
                self._loaded_chunk_count = max(self._loaded_chunk_count, indexes.stop)

    def _apply_assignment(self, update: RequestUpdate) -> None:
        if self.status != "running":
            self.progress_s = get_time_s()  # the gateway that computes it has reported
        if self.status in ("completed", "failed", "oversized") and update.serial != self.serial:
            return
        if self.status != "abandoned" and not self.has_ended:
            self._granted_count = update.granted_count
            is_pending = update.state is not None and update.state.is_id_pending
            self.status = "running" if update.granted_count or is_pending else "closed"
            if self.status == "closed" and update.state and update.state.phase not in FINAL_PHASES:
                self._end_attempt("interrupted")

    def lacks_stored_tokens(self) -> bool:
        """Add the stored tail if possible. An open stream delivers all tokens itself."""
        state = self.state
        if state is None or state.phase is RequestPhase.DELETED or self._stream is not None:
            return False
        if state.token_count > len(self.output.token_ids):
            self.output.add_stored_chunk(state.tail)
        if state.phase in FINAL_PHASES:
            self.output.truncate_tokens(state.token_count)
        return state.token_count > len(self.output.token_ids)

    # The leader.

    def _synchronize_stream(self) -> None:
        """Make the stream match the grant. It opens once the output has all stored tokens."""
        if not self._granted_count:
            self._close_stream()
        if self._stream is not None:
            self._stream.set_grant(self._granted_count)
            self._receive_tokens()
        elif self._restore_task is not None:
            return
        elif self.lacks_stored_tokens() or (self._granted_count and not self.output.is_scanned):
            self._restore_task = asyncio.create_task(self._restore_output())
        elif self._granted_count and self.output.is_complete:
            self.set_status("completed")
        elif self._granted_count:
            self._open_stream()

    async def _restore_output(self) -> None:
        """An error fails this request only."""
        try:
            while True:
                with contextlib.suppress(StoreUnavailableError):
                    await self.load_output()
                    break
                await asyncio.sleep(STORE_RETRY_DELAY_S)
            self._wake_readers()
            if self._granted_count:
                await self.output.scan_stored_tokens()
            self._restore_task = None
            self._synchronize_stream()
        except Exception as error:
            self._restore_task, api_error = None, convert_exception(self.request_id, error)
            self.fail_computation(api_error)
            self.end_readers(api_error)
        self._wake_readers()

    def _open_stream(self) -> None:
        """Open a stream that continues after the known tokens.

        Only known tokens give a resume priority: a client's cursor cannot be verified.
        """
        request, token_ids = self.record.request, list(self.output.token_ids)
        if token_ids:
            request = replace(request, is_resumed=True)
        if request.cache_group and (scope := self._context.api_keys.get_cache_scope(self._key_id)):
            request = replace(request, cache_group=scope)  # the key may have left the stored group
        self._attempt = self._attempt or Attempt(get_time_s(), len(token_ids))
        self._stream = self._context.backend.open_stream(
            request,
            token_ids,
            self._pipeline_id,
            self._is_new,
            self._granted_count,
            self._handle_stream_change,
        )
        self._is_new = False

    def _close_stream(self) -> None:
        if (stream := self._stream) is not None:
            self._stream, self._pipeline_id = None, stream.pipeline_id
            stream.close()

    def _handle_stream_change(self) -> None:
        """Record the stream's progress, and receive its tokens.

        Without new tokens, the stream has failed or its prefill has advanced.
        """
        if self._stream is not None:
            self.progress_s = get_time_s()
            self._context.schedule_report(self, self._urgency)
            self._receive_tokens()

    def _receive_tokens(self) -> None:
        stream, output, granted_count = self._stream, self.output, self._granted_count
        assert stream is not None
        self._is_withholding = not self._context.api_keys.is_authorized(self._key_id)
        if self._is_withholding:
            return
        start = len(output.token_ids)
        if token_ids := stream.token_ids[start:granted_count]:
            output.add_generated_tokens(token_ids, stream.logprobs)
            self._record_tokens(stream, start)
            self._wake_readers()
            end = len(output.token_ids)
            if output.is_complete:
                if stream.repeated_token_count < end:
                    self._context.metrics.record_completion(get_time_s() - self._created_s)
                self.set_status("completed")
                return
            due_count = granted_count - GRANT_TOKEN_COUNT + GRANT_STEP_TOKEN_COUNT
            if start == 0 or end == granted_count or self._reported_count < due_count <= end:
                self._context.schedule_report(self, Urgency.IMMEDIATE)
        if stream.failure is None:
            return
        if stream.failure.is_memory_shortage and self._is_background:
            self.set_status("oversized")  # the ledger decides whether it waits or fails
        else:
            error = ApiError(503, "generation_failed", stream.failure.reason)
            self.fail_computation(error, is_interrupted=stream.failure.is_memory_shortage)

    def _record_tokens(self, stream: TokenStream, start: int) -> None:
        """Count only the tokens that no other gateway counts, so that the metrics can be summed."""
        metrics, now_s = self._context.metrics, get_time_s()
        if start == 0:
            self._cached_token_count = stream.cached_token_count
        if self._attempt:
            self._attempt.record_tokens(now_s, len(self.output.token_ids) - start)
        start = max(start, stream.repeated_token_count)
        if (token_count := len(self.output.token_ids) - start) > 0:
            metrics.record_tokens(token_count, now_s - self._token_s, start == 0, self._is_batch)
        if start == 0:
            prompt_token_count = len(self.record.request.prompt_token_ids)
            metrics.record_prefix_lookup(prompt_token_count, stream.cached_token_count)
        self._token_s = now_s

    def _end_attempt(self, outcome: str) -> None:
        """Write the current attempt to the request log.

        A request that the ledger has not admitted is logged as a refusal instead.
        """
        attempt, self._attempt = self._attempt, None
        if attempt and self.state and (request_log := self._context.request_log):
            if (error := self._failure or self.error) and outcome != "completed":
                outcome = error.code
            request_log.log_attempt(
                self.record.request, attempt, outcome, self.cached_token_count, self._pipeline_id
            )

    def _wake_readers(self) -> None:
        for waiter in self._waiters:
            if not waiter.done():
                waiter.set_result(None)
        self._waiters.clear()
