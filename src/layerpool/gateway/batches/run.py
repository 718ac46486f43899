"""Takes one batch from its stored record to its end. Any error only needs a new `BatchRun`."""

from __future__ import annotations

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Callable, Iterator
from dataclasses import dataclass

from msgspec.structs import replace

from layerpool.environment import get_boot_time_s, get_time_s, get_unix_time_s
from layerpool.gateway.batches import layout
from layerpool.gateway.batches.feeder import Feeder
from layerpool.gateway.batches.input_file import is_outage, read_line_groups
from layerpool.gateway.batches.layout import BatchRecord, BatchStatus, Ticket, WaitReason
from layerpool.gateway.batches.lines import Line
from layerpool.gateway.batches.results import (
    Answer,
    LineLabel,
    ResultWriter,
    gather_results,
    render_answer,
)
from layerpool.gateway.http import ApiError
from layerpool.gateway.keys.api_keys import ApiKeys
from layerpool.gateway.requests.errors import convert_failure
from layerpool.gateway.requests.registry import GenerationRegistry
from layerpool.ledger.requests import Request
from layerpool.ledger.service import LedgerService
from layerpool.protocol.ledger import Failure, RequestPhase

COLLECTION_INTERVAL_S = 0.1
SAVE_INTERVAL_S = 1.0
MEMORY_POLL_INTERVAL_S = 0.5
MIN_CLOCK_JUMP_S = 5.0
OPEN_STEP_LINE_COUNT = 256
MAX_UNSAVED_LINE_COUNT = 512
MAX_FINISHED_LINE_COUNT = 512  # whose results are not written; the admissions then pause
MAX_COLLECTED_LINE_COUNT = 256  # between two counts of the finished lines, and checks for a save
RENDER_TOKEN_COUNT = 2**16  # of the lines that are in memory, and whose reads of the store overlap

_CANCELLATION = Failure("batch_cancelled", "the batch was cancelled before this request ended")
_EXPIRY = Failure("batch_expired", "the completion window ended before this request")
_REVOCATION = Failure("invalid_api_key", "the API key was revoked")
_MODEL_CHANGE = Failure("model_changed", "the pool's model has changed; send the request again")

logger = logging.getLogger(__name__)


@dataclass
class _StartedLine:
    label: LineLabel
    requests: list[Request]
    error: ApiError | Failure | None = None

    @property
    def is_completed(self) -> bool:
        phases = [request.state.phase for request in self.requests]
        return bool(phases) and all(phase is RequestPhase.COMPLETED for phase in phases)

    @property
    def waits_for_memory(self) -> bool:
        return any(request.required_token_count for request in self.requests)

    def find_error(self) -> ApiError | Failure | None:
        if not self.label.custom_id:  # so nobody could use its answer
            return ApiError(500, "input_damaged", "the stored line is damaged; send it again")
        failures = (request.state.failure for request in self.requests)
        return self.error or next(map(convert_failure, filter(None, failures)), None)


class BatchRun:
    def __init__(
        self,
        batch: BatchRecord,
        get_ticket: Callable[[], Ticket],
        service: LedgerService,
        feeder: Feeder,
        registry: GenerationRegistry,
        api_keys: ApiKeys,
    ) -> None:
        self._get_ticket = get_ticket
        self._service = service
        self._feeder = feeder
        self._registry = registry
        self._api_keys = api_keys
        self._writer = ResultWriter(service, batch)
        self._clock = service.ledger.clock
        self._lines: dict[int, _StartedLine] = {}  # by index
        self._required_counts: dict[int, int] = {}  # of the lines that wait for memory, by index
        self._finished_count = 0  # of `_lines`, as last counted
        # Only the wall clock counts the time without a ledger.
        remaining_s = batch.window_s - max(self._measure_elapsed_s(), 0)
        if batch.deadline_s is not None:
            remaining_s = min(remaining_s, batch.deadline_s - self._clock.uptime_s)
        self._expiry_boot_s = get_boot_time_s() + remaining_s

    async def run_batch(self) -> None:
        """Run the batch to its end. May raise `StoreUnavailableError`."""
        writer, batch = self._writer, self._writer.batch
        for requests in await self._load_requests(batch.saved_indexes):
            await writer.delete_requests(requests)
        if batch.status == "validating":
            deadline_s, now_s = self._clock.uptime_s + batch.window_s, get_unix_time_s()
            writer.update_batch(status="in_progress", deadline_s=deadline_s, started_unix_s=now_s)
        if self._find_ending() is None:
            await self._run_lines()
        batch, ending = writer.batch, self._find_ending()
        has_lines = batch.open_indexes or batch.end_index < batch.input.line_count
        if ending and (has_lines or ending[0] == "cancelled"):
            writer.update_batch(ending=ending)
            await self._end_lines(ending[1])
        writer.end_batch(self._get_ticket().cancelling_unix_s)
        await self._service.wait_for_commit()

    def _measure_elapsed_s(self) -> float:
        batch, now_s = self._writer.batch, self._registry.context.backend.get_unix_time_s()
        return now_s - batch.clock_jump_s - batch.created_unix_s

    def _record_clock_jump(self) -> None:
        """Keep a jump of the wall clock from changing the window of a later `BatchRun`."""
        batch = self._writer.batch
        elapsed_s = batch.window_s - (self._expiry_boot_s - get_boot_time_s())
        if abs(jump_s := self._measure_elapsed_s() - elapsed_s) > MIN_CLOCK_JUMP_S:
            self._writer.update_batch(clock_jump_s=batch.clock_jump_s + jump_s)

    def _find_ending(self) -> tuple[BatchStatus, Failure] | None:
        """Return why the lines without a result will get none. Each of these causes persists."""
        batch = self._writer.batch
        if batch.ending:
            return batch.ending
        if self._get_ticket().cancelling_unix_s is not None:
            return "cancelled", _CANCELLATION
        if self._api_keys.is_revoked(batch.key_id):
            return "failed", _REVOCATION
        if batch.model_id != layout.get_model_id(self._registry.context.model):
            return "failed", _MODEL_CHANGE
        if get_boot_time_s() >= self._expiry_boot_s:
            return "expired", _EXPIRY
        return None

    async def _load_requests(self, line_indexes: list[int]) -> list[list[Request]]:
        batch = self._writer.batch
        return await gather_results(
            self._feeder.load_requests(batch, index) for index in line_indexes
        )

    async def _read_unfinished_lines(
        self, selected_indexes: set[int] | None = None
    ) -> AsyncIterator[list[tuple[Line, list[Request]]]]:
        """Yield groups of the lines without a result, with their requests.

        The logged record has each of them as open.
        """
        batch = self._writer.batch
        if selected_indexes is not None:
            batch = replace(batch, open_indexes=list(selected_indexes))
        async for lines in read_line_groups(self._registry.context.store, batch):
            indexes = [line.line_index for line in lines if line.line_index < batch.end_index]
            requests = dict(zip(indexes, await self._load_requests(indexes), strict=True))
            if lines[-1].line_index >= self._writer.batch.end_index:
                self._writer.open_lines(lines[-1].line_index + OPEN_STEP_LINE_COUNT)
            yield [(line, requests.get(line.line_index, [])) for line in lines]

    async def _run_lines(self) -> None:
        """Return once every line has a saved result, or the batch must end."""
        writer, saved_s = self._writer, get_time_s()
        admissions = asyncio.create_task(self._admit_lines())
        try:
            while self._find_ending() is None and (self._lines or not admissions.done()):
                await asyncio.sleep(COLLECTION_INTERVAL_S)
                if self._find_ending() is not None:  # the lines' errors may be its effect
                    break
                if admissions.done():
                    admissions.result()
                lines = [
                    line for line in self._lines.values() if line.is_completed or line.find_error()
                ]
                self._finished_count = len(lines)
                await self._write_results(lines[:MAX_COLLECTED_LINE_COUNT])
                if get_time_s() - saved_s >= SAVE_INTERVAL_S:
                    saved_s = get_time_s()
                    self._record_clock_jump()
                    reason = self._find_wait_reason()
                    if reason != writer.batch.wait_reason:
                        writer.update_batch(wait_reason=reason)
                    if writer.unsaved_count:
                        await writer.save_results()
        finally:
            admissions.cancel()
            await asyncio.wait([admissions])
            error = None if admissions.cancelled() else admissions.exception()
        if error is not None:
            raise error
        await writer.save_results()

    def _find_wait_reason(self) -> WaitReason | None:
        reason, lines = (
            self._feeder.get_wait_reason(self._writer.batch.key_id),
            self._lines.values(),
        )
        has_lines = self._required_counts or lines
        is_waiting = has_lines and all(line.waits_for_memory for line in lines)
        return reason or ("workers" if is_waiting else None)

    async def _admit_lines(self) -> None:
        """Read the input once, and again whenever a line that waits for memory can proceed."""
        await self._admit_selected_lines(None)
        checked_limits = None
        while self._required_counts:
            await asyncio.sleep(MEMORY_POLL_INTERVAL_S)
            limits = self._registry.context.backend.get_context_limits()
            indexes = {
                index
                for index, count in (
                    self._required_counts.items() if limits != checked_limits else ()
                )
                if limits.has_room_for(count) or limits.explain_permanent_shortage(count)
            }
            checked_limits = None if indexes else limits
            if indexes:
                await self._admit_selected_lines(indexes)

    async def _admit_selected_lines(self, selected_indexes: set[int] | None) -> None:
        async for lines in self._read_unfinished_lines(selected_indexes):
            for line, _ in lines:
                self._required_counts.pop(line.line_index, None)
            started_lines = await gather_results(self._resume_line(*item) for item in lines)
            group = []
            for (line, requests), started in zip(lines, started_lines, strict=True):
                if started:
                    self._lines[line.line_index] = started
                else:
                    group.append((line, requests))
            if group:
                await self._admit_group(group)

    async def _resume_line(self, line: Line, requests: list[Request]) -> _StartedLine | None:
        """Return None if some of the line's choices must still be admitted."""
        started = _StartedLine(_create_label(line), requests)
        if not line.text:
            return started
        with self._isolate_error(started):
            if not await self._feeder.has_all_choices(requests):
                return None
        return started

    async def _admit_group(self, group: list[tuple[Line, list[Request]]]) -> None:
        while self._finished_count >= MAX_FINISHED_LINE_COUNT:
            await asyncio.sleep(COLLECTION_INTERVAL_S)
        counts = await self._feeder.admit_lines(self._writer.batch, group, self._add_line)
        self._required_counts |= counts

    def _add_line(self, line: Line, requests: list[Request], error: ApiError | None) -> None:
        self._lines[line.line_index] = _StartedLine(_create_label(line), requests, error)
        self._finished_count += error is not None

    async def _end_lines(self, failure: Failure) -> None:
        """Give each remaining line its result: its answer if that is complete, or `failure`."""
        self._lines.clear()
        open_indexes = self._writer.batch.open_indexes
        for start in range(0, len(open_indexes), OPEN_STEP_LINE_COUNT):
            indexes = open_indexes[start : start + OPEN_STEP_LINE_COUNT]
            for requests in await self._load_requests(indexes):
                for request in requests:
                    self._service.ledger.cancel_request(request)
        async for lines in self._read_unfinished_lines():
            group = [_StartedLine(_create_label(line), requests) for line, requests in lines]
            for started in group:
                if not started.is_completed:
                    started.error = failure
            async with self._feeder.ending_lock:
                await self._write_results(group)
        await self._writer.save_results()

    async def _write_results(self, lines: list[_StartedLine]) -> None:
        writer = self._writer
        if any(request.pending_save_count for line in lines for request in line.requests):
            await self._service.wait_for_commit()  # the answers are read from the store
        for group in _group_by_tokens(lines):
            answers = await gather_results(map(self._render_answer, group))
            for line, answer in zip(group, answers, strict=True):
                if answer:
                    with self._isolate_error(line):
                        await writer.add_answer(line.label, line.requests, answer)
                if error := line.find_error():
                    await writer.add_error(line.label, line.requests, error)
                self._lines.pop(line.label.line_index, None)
            if writer.unsaved_count >= MAX_UNSAVED_LINE_COUNT:
                await writer.save_results()

    async def _render_answer(self, line: _StartedLine) -> Answer | None:
        """Return None only if `line` then has an error."""
        if line.find_error() is None:
            with self._isolate_error(line):
                if answer := await render_answer(self._registry, line.requests):
                    return answer
                assert self._writer.batch.ending  # it has interrupted the line's admission
                line.error = self._writer.batch.ending[1]
        return None

    @contextlib.contextmanager
    def _isolate_error(self, line: _StartedLine) -> Iterator[None]:
        """Make an exception of the block the result of `line`, unless it is an outage."""
        try:
            yield
        except ApiError as error:
            line.error = error
        except Exception as error:
            if is_outage(error):
                raise
            logger.exception("line %d of %s failed", line.label.number, self._writer.batch.batch_id)
            line.error = ApiError(500, "internal_error", "the result cannot be read; see the log")


def _group_by_tokens(lines: list[_StartedLine]) -> Iterator[list[_StartedLine]]:
    """Yield `lines` in consecutive groups.

    Each group ends with the line at which it reaches `RENDER_TOKEN_COUNT`.
    """
    group, token_count = [], 0
    for line in lines:
        group.append(line)
        for request in line.requests:
            token_count += request.state.prompt_usage.prompt_token_count + request.state.token_count
        if token_count >= RENDER_TOKEN_COUNT:
            yield group
            group, token_count = [], 0
    if group:
        yield group


def _create_label(line: Line) -> LineLabel:
    return LineLabel(line.line_index, line.number, line.custom_id, line.prompt_digest)
