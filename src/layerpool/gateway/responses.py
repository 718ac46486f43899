"""The Responses API for text.

Sequence numbers follow from token indexes: four opening events, one delta per token, four closing
events. Any gateway can therefore continue after any event.
"""

from __future__ import annotations

from collections.abc import AsyncGenerator
from typing import Any

from aiohttp import web
from msgspec.json import encode as encode_json

from layerpool.gateway.authentication import API_KEY
from layerpool.gateway.event_stream import EventStreams
from layerpool.gateway.generation import Generation
from layerpool.gateway.http import ApiError, create_json_response, read_json_object
from layerpool.gateway.parameters import ResponseBody, parse_body, parse_cursor
from layerpool.gateway.registry import GenerationRegistry
from layerpool.gateway.request_store import RequestRecord

FIRST_DELTA_NUMBER = 4

_STATUS_BY_FINISH_REASON = {"stop": "completed", "length": "incomplete"}

Event = tuple[str, dict[str, Any]]


def _get_item_id(record: RequestRecord) -> str:
    return record.request.request_id.replace("resp_", "msg_")


def _create_part(text: str) -> dict[str, Any]:
    return {"type": "output_text", "text": text, "annotations": [], "logprobs": []}


def _create_item(record: RequestRecord, status: str, parts: list[Any]) -> dict[str, Any]:
    return {
        "id": _get_item_id(record),
        "type": "message",
        "role": "assistant",
        "status": "incomplete" if status == "cancelled" else status,
        "content": parts,
    }


def _create_response(record: RequestRecord, status: str, texts: list[str]) -> dict[str, Any]:
    """`texts` has one entry per token."""
    request = record.request
    usage = {
        "input_tokens": len(request.prompt_token_ids),
        "input_tokens_details": {"cached_tokens": 0, "cache_write_tokens": 0},
        "output_tokens": len(texts),
        "output_tokens_details": {"reasoning_tokens": 0},
        "total_tokens": len(request.prompt_token_ids) + len(texts),
    }
    return {
        "id": request.request_id,
        "object": "response",
        "created_at": record.created_unix_s,
        "model": record.model_name,
        "status": status,
        "background": record.is_background,
        "error": None,
        "incomplete_details": {"reason": "max_output_tokens"} if status == "incomplete" else None,
        "output": [_create_item(record, status, [_create_part("".join(texts))])] if texts else [],
        "usage": None if status == "in_progress" else usage,
        "max_output_tokens": request.max_tokens,
        "seed": request.sampling.seed,
        "temperature": request.sampling.temperature,
        "top_p": request.sampling.top_p,
        "metadata": record.metadata,
        "parallel_tool_calls": False,
        "tool_choice": "none",
        "tools": [],
    }


async def _collect_response(generation: Generation, is_waiting: bool) -> dict[str, Any]:
    outcome = generation.outcome  # an outcome that arrives during the read may not match `tokens`
    tokens = [token async for batch in generation.read_tokens(is_waiting) for token in batch]
    status = "in_progress"
    if outcome and outcome.is_cancelled:
        status = "cancelled"
    elif (outcome or is_waiting) and tokens[-1][3] is not None:
        status = _STATUS_BY_FINISH_REASON[tokens[-1][3]]
    body = _create_response(generation.record, status, [token[2] for token in tokens])
    if generation.record.returns_token_ids:
        body["token_ids"] = [token[1] for token in tokens]
    return body


def _encode_events(events: list[Event], first_number: int, cursor: int) -> bytes:
    return b"".join(
        b"event: %b\ndata: %b\n\n"
        % (name.encode(), encode_json({"type": name, "sequence_number": number, **fields}))
        for number, (name, fields) in enumerate(events, first_number)
        if number > cursor
    )


async def _generate_events(
    registry: GenerationRegistry, generation: Generation, cursor: int
) -> AsyncGenerator[bytes]:
    record = generation.record
    position = {"item_id": _get_item_id(record), "output_index": 0, "content_index": 0}
    response = _create_response(record, "in_progress", [])
    item = _create_item(record, "in_progress", [])
    opening_events: list[Event] = [
        ("response.created", {"response": response}),
        ("response.in_progress", {"response": response}),
        ("response.output_item.added", {"output_index": 0, "item": item}),
        ("response.content_part.added", position | {"part": _create_part("")}),
    ]
    yield _encode_events(opening_events, 0, cursor)

    texts: list[str] = []
    status = "in_progress"
    try:
        async for batch in generation.read_tokens():
            deltas: list[Event] = []
            for index, token_id, text, finish_reason in batch:
                texts.append(text)
                fields = position | {"delta": text, "logprobs": [], "token_index": index}
                if record.returns_token_ids:
                    fields["token_ids"] = [token_id]
                deltas.append(("response.output_text.delta", fields))
                if finish_reason is not None:
                    status = _STATUS_BY_FINISH_REASON[finish_reason]
            if data := _encode_events(deltas, FIRST_DELTA_NUMBER + batch[0][0], cursor):
                yield data
        if record.is_background:
            await registry.confirm_completion(generation)
    except ApiError as error:
        # The event repeats the last sequence number, so that a resume after it skips no token.
        # The openai SDKs raise an exception only for the nested `error` object.
        number = max(FIRST_DELTA_NUMBER + len(texts) - 1, cursor)
        details = error.to_json() | {"type": "error", "error": error.to_json()}
        yield _encode_events([("error", details)], number, cursor=-1)
        return

    response = _create_response(record, status, texts)
    item = response["output"][0]
    part = item["content"][0]
    closing_events: list[Event] = [
        ("response.output_text.done", position | {"text": part["text"], "logprobs": []}),
        ("response.content_part.done", position | {"part": part}),
        ("response.output_item.done", {"output_index": 0, "item": item}),
        (f"response.{status}", {"response": response}),
    ]
    yield _encode_events(closing_events, FIRST_DELTA_NUMBER + len(texts), cursor)


class ResponsesApi:
    def __init__(
        self, registry: GenerationRegistry, event_streams: EventStreams, model_name: str
    ) -> None:
        self._registry = registry
        self._event_streams = event_streams
        self._model_name = model_name

    def get_routes(self) -> list[web.RouteDef]:
        return [
            web.post("/v1/responses", self._start_response),
            web.get("/v1/responses/{id}", self._retrieve_response, allow_head=False),
            web.post("/v1/responses/{id}/cancel", self._cancel_response),
        ]

    async def _start_response(self, request: web.Request) -> web.StreamResponse:
        body = parse_body(await read_json_object(request), ResponseBody, self._model_name)
        generation = await self._registry.admit_request("response", body, request[API_KEY])
        if body.stream:
            return await self._send_stream(request, generation, cursor=-1)
        return await self._send_object(generation, is_waiting=not body.background)

    async def _retrieve_response(self, request: web.Request) -> web.StreamResponse:
        cursor = parse_cursor(request.query.get("starting_after"))
        is_streamed = request.query.get("stream", "").lower() == "true"
        generation = await self._find_generation(request, is_streamed)
        if generation.record.is_background:
            generation.start_computation()  # the gateway that ran it may have failed
        if is_streamed:
            generation.exclude_from_usage(cursor + 1 - FIRST_DELTA_NUMBER)
            return await self._send_stream(request, generation, cursor)
        return await self._send_object(generation, is_waiting=not generation.record.is_background)

    async def _cancel_response(self, request: web.Request) -> web.StreamResponse:
        generation = await self._find_generation(request, is_streamed=False)
        if not generation.record.is_background:
            raise ApiError(400, "not_background", "only background responses can be cancelled")
        with self._registry.attach_reader(generation):
            await self._registry.decide_outcome(generation)
            return await self._send_object(generation, is_waiting=False)

    async def _find_generation(self, request: web.Request, is_streamed: bool) -> Generation:
        return await self._registry.find_generation(
            request.match_info["id"], request[API_KEY], ("response",), is_streamed
        )

    async def _send_object(self, generation: Generation, is_waiting: bool) -> web.Response:
        with self._registry.attach_reader(generation):
            if generation.record.is_background and generation.is_complete:
                await self._registry.decide_outcome(generation)
            response = create_json_response(await _collect_response(generation, is_waiting))
        response.headers["X-Request-Id"] = generation.request_id
        return response

    async def _send_stream(
        self, request: web.Request, generation: Generation, cursor: int
    ) -> web.StreamResponse:
        with self._registry.attach_reader(generation):
            events = _generate_events(self._registry, generation, cursor)
            return await self._event_streams.send(request, generation.request_id, events)
