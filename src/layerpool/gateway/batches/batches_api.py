"""The routes of `/v1/batches`, and the administrator's view of all batches."""

from __future__ import annotations

import re
import time
from functools import partial
from typing import Annotated

import msgspec
from aiohttp import web
from msgspec.structs import replace

from layerpool.environment import get_random, get_unix_time_s
from layerpool.gateway.batches import layout
from layerpool.gateway.batches.creations import Creations, Writes, describe_call
from layerpool.gateway.batches.layout import BatchRecord, Call, Content, Ticket
from layerpool.gateway.batches.pages import ExpiresAfter, create_page
from layerpool.gateway.batches.space import FileSpace, estimate_error_bytes
from layerpool.gateway.bodies import read_struct
from layerpool.gateway.http import ApiError, ParameterError, convert_fields, create_json_response
from layerpool.gateway.keys.api_keys import ApiKeys
from layerpool.gateway.keys.authentication import API_KEY
from layerpool.gateway.openai.parameters import Metadata
from layerpool.gateway.requests.generation import GenerationContext
from layerpool.ledger.layout import DAY_S
from layerpool.ledger.retention import Retention
from layerpool.models.interface import JsonObject
from layerpool.settings import PoolSettings

MAX_KEY_BATCH_COUNT = 100  # unfinished ones; each holds a few lines in memory
MAX_WINDOW_DAY_COUNT = 365
MAX_ADMIN_ENDED_COUNT = 100

_WINDOW_UNITS_S = {"s": 1, "m": 60, "h": 3600, "d": DAY_S}


class _CreateBody(msgspec.Struct, forbid_unknown_fields=True):
    input_file_id: str
    endpoint: str
    completion_window: str
    metadata: Metadata | None = None
    output_expires_after: ExpiresAfter | None = None


class _ListQuery(msgspec.Struct):
    after: str | None = None
    limit: Annotated[int, msgspec.Meta(ge=1, le=100)] = 20


def _parse_window_s(text: str) -> int:
    match = re.fullmatch("([1-9][0-9]{0,8})([smhd])", text)
    window_s = int(match[1]) * _WINDOW_UNITS_S[match[2]] if match else 0
    if not 0 < window_s <= MAX_WINDOW_DAY_COUNT * DAY_S:
        problem = f"is {text[:50]!r}; expected a duration such as '90m', '24h' or '7d'"
        raise ParameterError("completion_window", f"{problem}, up to '{MAX_WINDOW_DAY_COUNT}d'")
    return window_s


def _describe_batch(batch: BatchRecord, ticket: Ticket | None) -> JsonObject:
    cancelling_s = batch.cancelling_unix_s
    if ticket and not batch.has_ended:
        cancelling_s = ticket.cancelling_unix_s
    times_s = {
        "created_at": batch.created_unix_s,
        "in_progress_at": batch.started_unix_s,
        "expires_at": batch.created_unix_s + batch.window_s,
        "cancelling_at": cancelling_s,
        "finalizing_at": batch.ended_unix_s if batch.status == "completed" else None,
    }
    for status in ("completed", "cancelled", "expired", "failed"):
        times_s[f"{status}_at"] = batch.ended_unix_s if batch.status == status else None
    errors = None
    if batch.status == "failed" and batch.ending:
        failure = batch.ending[1]
        error = {"code": failure.code, "message": failure.message, "line": None, "param": None}
        errors = {"object": "list", "data": [error]}
    output, usage = batch.output, batch.usage
    return {
        "id": batch.batch_id,
        "object": "batch",
        "endpoint": batch.endpoint,
        "model": batch.model_name,
        "errors": errors,
        "input_file_id": batch.input.file_id,
        "completion_window": batch.completion_window,
        "status": "cancelling" if cancelling_s and not batch.has_ended else batch.status,
        "wait_reason": batch.wait_reason,
        **_describe_result_file("output", batch, output),
        **_describe_result_file("error", batch, batch.errors),
        **{name: time_s and int(time_s) for name, time_s in times_s.items()},
        "request_counts": {
            "total": batch.input.line_count,
            "completed": output.line_count,
            "failed": batch.errors.line_count,
        },
        "usage": {
            "input_tokens": usage.prompt_token_count,
            "input_tokens_details": {"cached_tokens": usage.cached_token_count},
            "output_tokens": usage.completion_token_count,
            "output_tokens_details": {"reasoning_tokens": batch.reasoning_token_count},
            "total_tokens": usage.prompt_token_count + usage.completion_token_count,
        },
        "metadata": batch.metadata,
    }


def _describe_result_file(name: str, batch: BatchRecord, content: Content) -> JsonObject:
    """Return a batch's final and partial id fields for the result file `name`.

    The id moves to OpenAI's field at the end, because programs take that as a whole file.
    """
    file_id = content.file_id if content.line_count else None
    return {
        f"{name}_file_id": file_id if batch.has_ended else None,
        f"partial_{name}_file_id": None if batch.has_ended else file_id,
    }


class BatchesApi:
    """Reads each ticket before its record, so that no batch goes back from `cancelling`."""

    def __init__(
        self, context: GenerationContext, api_keys: ApiKeys, settings: PoolSettings
    ) -> None:
        self._store = context.store
        self._model = context.model
        self._backend = context.backend
        self._space = FileSpace(context.store)
        self._creations = Creations(context.store)
        self._api_keys = api_keys
        self._retention_s = Retention.from_settings(settings).background_s

    def get_routes(self) -> list[web.RouteDef]:
        return [
            web.post("/v1/batches", self._create_batch),
            web.get("/v1/batches", self._list_batches),
            web.get("/v1/batches/{id}", self._retrieve_batch),
            web.post("/v1/batches/{id}/cancel", self._cancel_batch),
            web.get("/admin/batches", self._list_all_batches),
            web.post("/admin/keys/{key_id}/batches/{id}/cancel", self._cancel_batch),
        ]

    async def _create_batch(self, request: web.Request) -> web.Response:
        body, key_id = await read_struct(request, _CreateBody), request[API_KEY].id
        call = describe_call(request, body, self._backend.get_unix_time_s())
        batch = await self._creations.create_once(
            key_id,
            call,
            partial(self._read_repeatable_batches, key_id),
            partial(self._prepare_batch, key_id, body, call),
        )
        return create_json_response(_describe_batch(batch, None))

    async def _read_repeatable_batches(self, key_id: str) -> list[BatchRecord]:
        """A batch that was cancelled, has expired or has failed is no answer to a retry."""
        tickets, prefix = await self._read_tickets(), layout.get_batch_key(key_id, "")
        batches = (await layout.read_values(self._store, prefix, BatchRecord)).values()
        return [
            batch
            for batch in batches
            if not batch.ending and tickets.get(batch.batch_id, batch).cancelling_unix_s is None
        ]

    async def _prepare_batch(
        self, key_id: str, body: _CreateBody, call: Call
    ) -> tuple[BatchRecord, Writes]:
        window_s = _parse_window_s(body.completion_window)
        file, revision = await layout.read_file(self._store, key_id, body.input_file_id)
        if file.purpose != "batch":
            raise ParameterError("input_file_id", f"its purpose is {file.purpose!r}, not 'batch'")
        if body.endpoint != file.endpoint:
            problem = (
                f"is {body.endpoint[:100]!r}, but the file's lines have the url {file.endpoint!r}"
            )
            raise ParameterError("endpoint", problem)
        tickets = await self._read_tickets()
        if sum(ticket.key_id == key_id for ticket in tickets.values()) >= MAX_KEY_BATCH_COUNT:
            message = f"this API key already has {MAX_KEY_BATCH_COUNT} unfinished batches"
            error = ApiError(429, "too_many_batches", f"{message}; retry when one has ended")
            error.headers = {"X-Should-Retry": "false"}  # a retry could match an equal batch
            raise error
        expiry, now_s = body.output_expires_after, self._backend.get_unix_time_s()
        batch = BatchRecord(
            batch_id=layout.create_object_id("batch_"),
            key_id=key_id,
            endpoint=body.endpoint,
            completion_window=body.completion_window,
            window_s=window_s,
            retention_s=expiry.seconds if expiry else self._retention_s,
            metadata=body.metadata,
            model_name=self._model.manifest.name,
            model_id=layout.get_model_id(self._model),
            secret=get_random().randbytes(16),
            call=call,
            input=file.content,
            output=Content(layout.create_object_id("file-")),
            errors=Content(layout.create_object_id("file-")),
            created_unix_s=now_s,
            utc_offset_s=time.localtime(now_s).tm_gmtoff,
        )
        error_bytes = estimate_error_bytes(file)
        size_bytes = error_bytes + batch.estimate_size()
        await self._space.reserve_space(key_id, size_bytes, "file", allows_cached=False)
        ticket = Ticket(key_id=key_id, input_file_id=body.input_file_id, error_bytes=error_bytes)
        puts = {
            layout.get_batch_key(key_id, batch.batch_id): msgspec.msgpack.encode(batch),
            layout.TICKET_PREFIX + batch.batch_id: msgspec.msgpack.encode(ticket),
        }
        return batch, Writes(puts, [], {layout.get_file_key(key_id, body.input_file_id): revision})

    async def _list_batches(self, request: web.Request) -> web.Response:
        query = convert_fields(dict(request.query), _ListQuery, is_strict=False)
        tickets, prefix = await self._read_tickets(), layout.get_batch_key(request[API_KEY].id, "")
        records = await layout.read_values(self._store, prefix, BatchRecord)
        batches = [
            _describe_batch(record, tickets.get(batch_id)) for batch_id, record in records.items()
        ]
        return create_json_response(create_page(batches, query.after, query.limit))

    async def _list_all_batches(self, request: web.Request) -> web.Response:
        """Return the unfinished batches and the newest others, without their metadata."""
        tickets = await self._read_tickets()
        records = await layout.read_values(self._store, layout.BATCH_PREFIX, BatchRecord)
        batches = [records[batch_id] for batch_id in sorted(records, reverse=True)]
        ended_batches = [batch for batch in batches if batch.has_ended][:MAX_ADMIN_ENDED_COUNT]
        rows = []
        for batch in [batch for batch in batches if not batch.has_ended] + ended_batches:
            key = await self._api_keys.find_key(batch.key_id)
            row = _describe_batch(replace(batch, metadata=None), tickets.get(batch.batch_id))
            rows.append(row | {"key_id": batch.key_id, "key_name": key.name if key else None})
        return create_json_response({"batches": rows})

    async def _retrieve_batch(self, request: web.Request) -> web.Response:
        batch, ticket, _ = await self._read_batch(request)
        return create_json_response(_describe_batch(batch, ticket))

    async def _cancel_batch(self, request: web.Request) -> web.Response:
        while True:
            batch, ticket, revision = await self._read_batch(request)
            if batch.has_ended and batch.status != "cancelled":
                message = f"{batch.batch_id} cannot be cancelled: its status is {batch.status!r}"
                raise layout.create_conflict_error("batch_ended", message)
            if ticket and ticket.cancelling_unix_s is None:
                ticket = replace(ticket, cancelling_unix_s=get_unix_time_s())
                store_key = layout.TICKET_PREFIX + batch.batch_id
                puts = {store_key: msgspec.msgpack.encode(ticket)}
                if await self._store.commit(puts, [], {store_key: revision}) is None:
                    continue
            return create_json_response(_describe_batch(batch, ticket))

    async def _read_tickets(self) -> dict[str, Ticket]:
        return await layout.read_values(self._store, layout.TICKET_PREFIX, Ticket)

    async def _read_batch(self, request: web.Request) -> tuple[BatchRecord, Ticket | None, int]:
        """Return the batch, its ticket and the ticket's revision.

        Only an administrator's route has `key_id`.
        """
        batch_id = request.match_info["id"]
        key_id = request.match_info.get("key_id", request[API_KEY].id)
        if not (batch_id + key_id).isascii():
            raise layout.create_not_found_error("batch", batch_id)
        entry = await self._store.get(layout.TICKET_PREFIX + batch_id)
        batch = await layout.read_batch(self._store, key_id, batch_id)
        if entry is None:
            return batch, None, 0
        return batch, msgspec.msgpack.decode(entry.value, type=Ticket), entry.revision
