"""The routes of the Responses API."""

from __future__ import annotations

from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Coroutine
from typing import Any

from aiohttp import web

from layerpool.gateway.bodies import read_json_object, reserve_body
from layerpool.gateway.delayed_response import (
    is_sdk_request,
    send_json_when_ready,
    start_response,
    wait_with_interim_responses,
    wait_with_whitespace,
)
from layerpool.gateway.endpoints.litellm_versions import check_litellm_version
from layerpool.gateway.endpoints.response_events import Event, ResponseBuilder
from layerpool.gateway.event_stream import EventStreams
from layerpool.gateway.http import ApiError, ParameterError, create_json_response
from layerpool.gateway.keys.authentication import API_KEY
from layerpool.gateway.lazy_json import Piece, encode_pieces, split_json
from layerpool.gateway.openai.conversation import create_assistant_message
from layerpool.gateway.openai.parameters import ResponseBody, parse_body, parse_cursors
from layerpool.gateway.rejections import IS_ADMITTED
from layerpool.gateway.requests.admission import Admissions
from layerpool.gateway.requests.errors import RequestNotFoundError
from layerpool.gateway.requests.generation import Generation
from layerpool.gateway.requests.readers import read_tokens, wait_for_stored_end, wait_for_stored_id
from layerpool.gateway.requests.registry import GenerationRegistry
from layerpool.models.exact_json import decode_exact_json
from layerpool.models.interface import JsonObject
from layerpool.protocol.ledger import STARTED_PHASES, RequestPhase

_Wait = Callable[[web.Request, Coroutine[Any, Any, ResponseBuilder]], Awaitable[ResponseBuilder]]

_ECHOED_DEFAULTS: JsonObject = {
    "instructions": None,
    "previous_response_id": None,
    "store": True,
    "text": {"format": {"type": "text"}},
    "top_logprobs": 0,
    "truncation": "disabled",
}
_ECHOED_PARAMETERS = (*_ECHOED_DEFAULTS, "parallel_tool_calls", "tool_choice", "tools")


def select_echoed_fields(fields: JsonObject) -> JsonObject:
    echoed_fields = {
        name: fields[name] for name in _ECHOED_PARAMETERS if fields.get(name) is not None
    }
    return _ECHOED_DEFAULTS | echoed_fields


async def _read_output(generation: Generation) -> ResponseBuilder:
    """Return a background response as it is stored, and wait for the end of any other."""
    builder = ResponseBuilder(generation)
    end_count = generation.visible_token_count if generation.record.is_background else None
    async for tokens in read_tokens(generation, end_count):
        for token in tokens:
            builder.add_token(token)
    return builder


async def collect_response(generation: Generation, is_paused: bool) -> JsonObject:
    if generation.record.is_background:
        await generation.load_output()
    phase = generation.phase  # a later one may not match the tokens that are read
    builder = await _read_output(generation)
    if not generation.record.is_background:
        await wait_for_stored_end([generation], needs_usage=True)
        status = builder.status
    elif phase is RequestPhase.COMPLETED:
        status = builder.status
    elif phase in (RequestPhase.CANCELLED, RequestPhase.FAILED):
        status = str(phase)
    else:
        status = "queued" if is_paused else "in_progress"
    body = builder.create_response(status)
    if generation.record.returns_token_ids:
        body["token_ids"] = builder.token_ids
    return body


def _encode_event(event: Event, number: int) -> list[Piece]:
    name, fields = event
    pieces = split_json({"type": name, "sequence_number": number, **fields})
    return [b"event: %b\ndata: " % name.encode(), *pieces, b"\n\n"]


async def _generate_events(generation: Generation, cursor: int) -> AsyncGenerator[bytes]:
    builder = ResponseBuilder(generation)
    event_count = 0

    def encode_events(events: list[Event]) -> AsyncIterator[bytes]:
        nonlocal event_count
        numbered_events = [item for item in enumerate(events, event_count) if item[0] > cursor]
        event_count += len(events)
        return encode_pieces(
            [part for number, event in numbered_events for part in _encode_event(event, number)]
        )

    try:
        if generation.is_id_pending:
            await wait_for_stored_id(generation)
        async for data in encode_events(builder.create_opening_events()):
            yield data
        async for tokens in read_tokens(generation):
            async for data in encode_events(
                [event for token in tokens for event in builder.add_token(token)]
            ):
                yield data
        await wait_for_stored_end([generation], needs_usage=True)
    except ApiError as error:
        if generation.phase is RequestPhase.FAILED and error is not generation.error:
            event = "response.failed", {"response": builder.create_response("failed")}
            async for data in encode_events([event]):
                yield data
        # The event repeats the last sequence number, so that a resume after it skips no token.
        # The openai SDKs raise an exception only for the nested `error` object.
        details = error.to_json() | {"type": "error", "error": error.to_json()}
        last_data = encode_pieces(_encode_event(("error", details), max(event_count - 1, cursor)))
    else:
        last_data = encode_events(builder.create_closing_events())
    async for data in last_data:
        yield data


class ResponsesApi:
    def __init__(
        self,
        registry: GenerationRegistry,
        admissions: Admissions,
        event_streams: EventStreams,
        model_name: str,
    ) -> None:
        self._admissions = admissions
        self._registry = registry
        self._event_streams = event_streams
        self._model_name = model_name

    def get_routes(self) -> list[web.RouteDef]:
        return [
            web.post("/v1/responses", self._start_response),
            web.post("/v1/responses/input_tokens", self._count_input_tokens),
            web.get("/v1/responses/{id}", self._retrieve_response, allow_head=False),
            web.delete("/v1/responses/{id}", self._delete_response),
            web.post("/v1/responses/{id}/cancel", self._cancel_response),
        ]

    async def _start_response(self, request: web.Request) -> web.StreamResponse:
        check_litellm_version(request)
        async with reserve_body(request):
            generation, is_streamed = await self._admit_response(request)
        if is_streamed:
            return await self._send_stream(request, generation, cursor=-1)
        try:
            return await self._send_object(request, generation)
        except BaseException:
            # The openai packages hide the id of a cut answer, and repeat the creation.
            if generation.record.is_background and is_sdk_request(request):
                generation.set_status("abandoned")
            raise

    async def _admit_response(self, request: web.Request) -> tuple[Generation, bool]:
        fields = await read_json_object(request)
        body = parse_body(fields, ResponseBody, self._model_name)
        # The status of a stream confirms that its request is saved, so it cannot come early.
        wait = wait_with_interim_responses if body.stream else wait_with_whitespace
        history = await self._load_history(request, body.previous_response_id, wait)
        [generation] = await self._admissions.admit_request(
            "response", body, request[API_KEY], history, select_echoed_fields(fields)
        )
        request[IS_ADMITTED] = True
        return generation, body.stream

    async def _count_input_tokens(self, request: web.Request) -> web.StreamResponse:
        async with reserve_body(request):
            body = parse_body(await read_json_object(request), ResponseBody, self._model_name)
            history = await self._load_history(request, body.previous_response_id, None)
            count = await self._admissions.count_input_tokens(body, request[API_KEY], history)
        return create_json_response({"object": "response.input_tokens", "input_tokens": count})

    async def _load_history(
        self, request: web.Request, response_id: str | None, wait: _Wait | None
    ) -> list[JsonObject]:
        """Return the conversation of a response, including its answer.

        `wait` awaits the computation of an unfinished answer. Without it, nothing is computed.
        """
        if response_id is None:
            return []
        name, code = "previous_response_id", "previous_response_not_found"
        try:
            generation = await self._registry.find_generation(
                response_id, request[API_KEY], ("response",), is_streamed=False
            )
        except RequestNotFoundError as error:
            raise ParameterError(name, str(error), code) from None
        record = generation.record
        if record.response_details is None or record.response_details.messages is None:
            raise ParameterError(name, f"the conversation of {response_id} was not stored", code)
        with self._registry.attach_reader(generation):
            if record.is_background and generation.phase is RequestPhase.FAILED:
                raise ParameterError(name, f"{response_id} has failed")
            if record.is_background and not generation.has_ended:
                raise ParameterError(name, f"{response_id} is still in progress")
            if generation.has_ended or generation.output.is_complete:
                builder = await _read_output(generation)
            elif wait is None:
                problem = (
                    f"{response_id} is unfinished; retrieve it first, which generates its rest"
                )
                raise ParameterError(name, problem)
            else:  # a refused request must not compute the rest
                await self._admissions.check_admission(request[API_KEY])
                builder = await wait(request, _read_output(generation))
        messages = decode_exact_json(record.response_details.messages)
        return [
            *messages,
            create_assistant_message(builder.text, builder.reasoning, builder.parser.calls),
        ]

    async def _retrieve_response(self, request: web.Request) -> web.StreamResponse:
        [cursor] = parse_cursors(request.query.get("starting_after"))
        is_streamed = request.query.get("stream", "").lower() == "true"
        generation = await self._find_generation(request, is_streamed)
        if is_streamed:
            self._registry.check_resume([generation], [cursor])
            return await self._send_stream(request, generation, cursor)
        return await self._send_object(request, generation)

    async def _cancel_response(self, request: web.Request) -> web.StreamResponse:
        response_id, key = request.match_info["id"], request[API_KEY]
        state = await self._registry.change_request("cancel", response_id, key, ("response",))
        if state is None or not state.is_background:
            raise ApiError(400, "not_background", "only background responses can be cancelled")
        if state.phase in STARTED_PHASES:
            generation = await self._find_generation(request, False)
            await wait_with_whitespace(request, self._registry.wait_for_cancellation(generation))
        return await self._send_object(request, await self._find_generation(request, False))

    async def _delete_response(self, request: web.Request) -> web.StreamResponse:
        response_id = request.match_info["id"]
        await self._registry.change_request("delete", response_id, request[API_KEY], ("response",))
        return web.json_response({"id": response_id, "object": "response", "deleted": True})

    async def _find_generation(self, request: web.Request, is_streamed: bool) -> Generation:
        return await self._registry.find_generation(
            request.match_info["id"], request[API_KEY], ("response",), is_streamed
        )

    async def _send_object(
        self, request: web.Request, generation: Generation
    ) -> web.StreamResponse:
        with self._registry.attach_reader(generation):
            if generation.is_id_pending:
                await start_response(request, generation.request_id)
                await wait_for_stored_id(generation)
            body = collect_response(generation, self._registry.is_paused(generation))
            return await send_json_when_ready(request, generation.request_id, body)

    async def _send_stream(
        self, request: web.Request, generation: Generation, cursor: int
    ) -> web.StreamResponse:
        with self._registry.attach_reader(generation, generation.record.is_background):
            events = _generate_events(generation, cursor)
            return await self._event_streams.send(request, generation.request_id, events)
