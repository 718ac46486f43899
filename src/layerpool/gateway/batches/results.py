"""Writes a batch's results and its record through the ledger's write log."""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import Awaitable, Iterable
from typing import Any, NamedTuple, TypeVar

import msgspec
from msgspec.structs import astuple, replace

from layerpool.environment import get_unix_time_s
from layerpool.gateway.batches import layout
from layerpool.gateway.batches.layout import BatchRecord, FileRecord
from layerpool.gateway.batches.parts import PartEncoder
from layerpool.gateway.batches.preparation import compute_line_digest, get_request_id
from layerpool.gateway.endpoints.completions import collect_completion
from layerpool.gateway.endpoints.responses import collect_response
from layerpool.gateway.http import ApiError
from layerpool.gateway.lazy_json import encode_pieces, split_json
from layerpool.gateway.openai.answer_parser import AnswerParser
from layerpool.gateway.requests.generation import Generation
from layerpool.gateway.requests.readers import read_tokens
from layerpool.gateway.requests.registry import GenerationRegistry
from layerpool.ledger.requests import Request
from layerpool.ledger.service import LedgerService
from layerpool.ledger.write_log import Transaction
from layerpool.models.interface import JsonObject
from layerpool.protocol.ledger import Failure, Usage
from layerpool.store.interface import Page

T = TypeVar("T")


class Answer(NamedTuple):
    body: JsonObject
    reasoning_token_count: int


class LineLabel(NamedTuple):
    line_index: int
    number: int
    custom_id: str
    prompt_digest: str | None


async def gather_results(calls: Iterable[Awaitable[T]]) -> list[T]:
    """Return the results of `calls`, and cancel the others if one fails.

    Unlike `asyncio.gather`, this leaves no call running beside the next `BatchRun`.
    """
    tasks = list(map(asyncio.ensure_future, calls))
    try:
        return await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()


async def render_answer(registry: GenerationRegistry, requests: list[Request]) -> Answer | None:
    """Return the body that the endpoint would answer for these completed choices.

    Returns None if the line has further choices. Raises `ApiError` or `StoreUnavailableError`.
    """
    with contextlib.ExitStack() as stack:
        choices = []
        for request in requests:
            record = await registry.read_record(request.request_id, request.state)
            context = await registry.load_context(record, request.state)
            choices.append(choice := Generation(record, context))
            stack.callback(choice.close)
            stack.enter_context(registry.attach_reader(choice))
            choice.apply_state(request.state)
            await choice.load_output()
        if record.choice_count != len(requests):
            return None
        if record.api == "response":
            body = await collect_response(choices[0], is_paused=False)
            return Answer(body, body["usage"]["output_tokens_details"]["reasoning_tokens"])
        counts = [await _count_reasoning_tokens(choice) for choice in choices]
        return Answer(await collect_completion(choices), sum(counts))


async def _count_reasoning_tokens(choice: Generation) -> int:
    if not choice.output.syntax.reasoning_end:
        return 0
    parser = AnswerParser(choice.request_id, choice.output.syntax, choice.call_classifier)
    async for tokens in read_tokens(choice):
        for _, _, text, finish_reason, _ in tokens:
            parser.parse_next(text, finish_reason is not None)
    return parser.reasoning_token_count


class ResultWriter:
    """The only writer of `batch`. A result counts from the record that `save_results` logs.

    A line with an answer keeps its requests until then, and so its charge. The requests of a line
    with an error are abandoned before, which refunds them. So no failover loses or doubles either.
    """

    def __init__(self, service: LedgerService, batch: BatchRecord) -> None:
        self.batch = batch  # the last one that was logged
        self._service = service
        self._output, self._errors = PartEncoder(batch.output), PartEncoder(batch.errors)
        self._answers: dict[int, list[Request]] = {}  # by line index; both since the last save
        self._error_indexes: set[int] = set()
        self._reasoning_token_count = 0

    @property
    def unsaved_count(self) -> int:
        return len(self._answers) + len(self._error_indexes)

    def update_batch(self, writes: Page | None = None, **changes: Any) -> None:
        batch = self.batch = replace(self.batch, **changes)
        store_key = layout.get_batch_key(batch.key_id, batch.batch_id)
        writes = (writes or {}) | {store_key: msgspec.msgpack.encode(batch)}
        self._service.ledger.writer.log.append_transaction(Transaction(writes))

    def open_lines(self, end_index: int) -> None:
        """Log that the lines below `end_index` may have requests."""
        batch = self.batch
        indexes = range(batch.end_index, min(end_index, batch.input.line_count))
        self.update_batch(end_index=indexes.stop, open_indexes=[*batch.open_indexes, *indexes])

    async def add_answer(self, label: LineLabel, requests: list[Request], answer: Answer) -> None:
        """After an exception, the output has no part of the answer."""
        response = self._create_response(label, 200, answer.body)
        with self._output.undo_on_error():
            await self._write_line(self._output, label, response, None)
        self._answers[label.line_index] = requests
        self._reasoning_token_count += answer.reasoning_token_count

    async def add_error(
        self, label: LineLabel, requests: list[Request], error: ApiError | Failure
    ) -> None:
        """Abandon a line's requests, and write its error.

        An `ApiError` is the endpoint's answer. A `Failure` is why the line has none.
        """
        for request in reversed(requests):
            if await self._service.load_request(request.request_id, self.batch.key_id):
                self._service.ledger.abandon_request(request.request_id)
        if isinstance(error, ApiError):
            response = self._create_response(label, error.status, {"error": error.to_json()})
            await self._write_line(self._errors, label, response, None)
        else:
            await self._write_line(self._errors, label, None, msgspec.structs.asdict(error))
        self._error_indexes.add(label.line_index)

    async def save_results(self) -> None:
        for encoder in self._output, self._errors:
            while parts := await encoder.take_parts():
                self._log_parts(parts)
        batch, answers, error_indexes = self.batch, self._answers, self._error_indexes
        requests = [request for choices in answers.values() for request in choices]
        counts = zip(
            *map(astuple, [batch.usage, *(request.compute_usage() for request in requests)]),
            strict=True,
        )
        self.update_batch(
            output=replace(self._output.content, line_count=batch.output.line_count + len(answers)),
            errors=replace(
                self._errors.content, line_count=batch.errors.line_count + len(error_indexes)
            ),
            usage=Usage(*map(sum, counts)),
            reasoning_token_count=batch.reasoning_token_count + self._reasoning_token_count,
            open_indexes=[
                index
                for index in batch.open_indexes
                if index not in answers and index not in error_indexes
            ],
            saved_indexes=list(answers),
        )
        self._answers, self._error_indexes, self._reasoning_token_count = {}, set(), 0
        await self.delete_requests(requests)
        await self._service.wait_for_commit()

    async def delete_requests(self, requests: list[Request]) -> None:
        """Delete `requests` from the ledger.

        Each line's last choice goes first, so that the remaining ones can be found.
        """
        for request in reversed(requests):
            if loaded := await self._service.load_request(request.request_id, self.batch.key_id):
                self._service.ledger.delete_request(loaded)

    def end_batch(self, cancelling_unix_s: float | None) -> None:
        """Publish the result files. Every line must have a saved result."""
        batch, now_s = self.batch, get_unix_time_s()
        assert batch.output.line_count + batch.errors.line_count == batch.input.line_count
        clock = self._service.ledger.clock
        writes: Page = {layout.TICKET_PREFIX + batch.batch_id: None}
        for content, name in (batch.output, "output"), (batch.errors, "error"):
            record = FileRecord(
                content=content,
                key_id=batch.key_id,
                filename=f"{batch.batch_id}_{name}.jsonl",
                purpose="batch_output",
                created_unix_s=now_s,
                retention_s=batch.retention_s,
                expiry_s=clock.uptime_s + batch.retention_s,
            )
            if content.line_count:
                store_key = layout.get_file_key(batch.key_id, content.file_id)
                writes[store_key] = msgspec.msgpack.encode(record)
            else:  # it can have parts from before a failover
                writes[layout.GARBAGE_PREFIX + content.file_id] = msgspec.msgpack.encode(0)
        self.update_batch(
            writes,
            status=batch.ending[0] if batch.ending else "completed",
            wait_reason=None,
            saved_indexes=[],
            deadline_s=clock.uptime_s + max(batch.retention_s, clock.retention.background_s),
            cancelling_unix_s=cancelling_unix_s,
            ended_unix_s=now_s,
        )

    def _create_response(self, label: LineLabel, status: int, body: JsonObject) -> JsonObject:
        request_id = get_request_id(self.batch, label.line_index)
        return {"status_code": status, "request_id": request_id, "body": body}

    async def _write_line(
        self,
        encoder: PartEncoder,
        label: LineLabel,
        response: JsonObject | None,
        error: JsonObject | None,
    ) -> None:
        result = {
            "id": f"batch_req_{compute_line_digest(self.batch, label.line_index)[32:48].hex()}",
            "custom_id": label.custom_id,
            "line": label.number,
            "response": response,
            "error": error,
        }
        if encoder is self._output:
            result["prompt_digest"] = label.prompt_digest
        async for data in encode_pieces([*split_json(result), b"\n"]):
            encoder.append_data(data)
            while encoder.has_full_commit:  # each commit waits, so that other writes pass
                self._log_parts(await encoder.take_parts())
                await self._service.wait_for_commit()

    def _log_parts(self, parts: dict[str, bytes]) -> None:
        for store_key, part in parts.items():
            self._service.ledger.writer.log.append_transaction(Transaction({store_key: part}))
