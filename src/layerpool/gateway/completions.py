"""The completions and chat completions APIs, and the resumption of their streams."""

from __future__ import annotations

from collections.abc import AsyncGenerator
from typing import Any

from aiohttp import web
from msgspec.json import encode as encode_json

from layerpool.gateway.authentication import API_KEY
from layerpool.gateway.event_stream import EventStreams
from layerpool.gateway.generation import Generation
from layerpool.gateway.http import (
    ApiError,
    ParameterError,
    create_json_response,
    read_json_object,
)
from layerpool.gateway.parameters import (
    ChatBody,
    CompletionBody,
    GenerationBody,
    parse_body,
    parse_cursor,
)
from layerpool.gateway.registry import GenerationRegistry
from layerpool.gateway.request_store import Api, RequestRecord
from layerpool.gateway.text import FinishReason


def _create_envelope(record: RequestRecord, is_chunk: bool) -> dict[str, Any]:
    chat_object = "chat.completion.chunk" if is_chunk else "chat.completion"
    return {
        "id": record.request.request_id,
        "object": chat_object if record.api == "chat" else "text_completion",
        "created": record.created_unix_s,
        "model": record.model_name,
        "seed": record.request.sampling.seed,
    }


def _create_usage(record: RequestRecord, token_count: int) -> dict[str, int]:
    prompt_token_count = len(record.request.prompt_token_ids)
    return {
        "prompt_tokens": prompt_token_count,
        "completion_tokens": token_count,
        "total_tokens": prompt_token_count + token_count,
    }


def _add_prompt_token_ids(record: RequestRecord, body: dict[str, Any]) -> None:
    if record.returns_token_ids:
        parent = body if record.api == "chat" else body["choices"][0]
        parent["prompt_token_ids"] = record.request.prompt_token_ids


class _ChunkEncoder:
    """Encodes a stream's chunks. The object tree is built once and updated for each token."""

    def __init__(self, record: RequestRecord) -> None:
        self._record = record
        self._choice: dict[str, Any] = {"index": 0, "logprobs": None}
        self._chunk = _create_envelope(record, is_chunk=True) | {"choices": [self._choice]}
        if record.includes_usage:
            self._chunk["usage"] = None

    def encode_token(
        self, index: int, token_id: int, text: str, finish_reason: FinishReason | None
    ) -> bytes:
        chunk, choice = self._chunk, self._choice
        if self._record.api == "chat":
            choice["delta"] = {"content": text} if index else {"role": "assistant", "content": text}
        else:
            choice["text"] = text
        choice["finish_reason"] = finish_reason
        choice["token_index"] = index
        if self._record.returns_token_ids:
            choice["token_ids"] = (token_id,)
            if index == 0:
                chunk = chunk | {"choices": [choice.copy()]}
                _add_prompt_token_ids(self._record, chunk)
        return b"data: %b\n\n" % encode_json(chunk)

    def encode_end(self, token_count: int) -> bytes:
        if not self._record.includes_usage:
            return b"data: [DONE]\n\n"
        chunk = self._chunk | {"choices": [], "usage": _create_usage(self._record, token_count)}
        return b"data: %b\n\ndata: [DONE]\n\n" % encode_json(chunk)


async def _generate_events(generation: Generation, cursor: int) -> AsyncGenerator[bytes]:
    encoder = _ChunkEncoder(generation.record)
    last_index = -1
    try:
        async for batch in generation.read_tokens():
            last_index = batch[-1][0]
            if last_index > cursor:
                yield b"".join([encoder.encode_token(*item) for item in batch if item[0] > cursor])
        if cursor > last_index:
            raise ParameterError("starting_after", f"is {cursor}; the last index is {last_index}")
    except ApiError as error:
        yield b"data: %b\n\n" % encode_json({"error": error.to_json()})
    else:
        yield encoder.encode_end(last_index + 1)


async def _collect_completion(generation: Generation) -> dict[str, Any]:
    record = generation.record
    tokens = [token async for batch in generation.read_tokens() for token in batch]
    text = "".join(token[2] for token in tokens)
    choice: dict[str, Any] = {"index": 0, "logprobs": None, "finish_reason": tokens[-1][3]}
    if record.api == "chat":
        choice["message"] = {"role": "assistant", "content": text}
    else:
        choice["text"] = text
    if record.returns_token_ids:
        choice["token_ids"] = [token[1] for token in tokens]
    body = _create_envelope(record, is_chunk=False)
    body |= {"choices": [choice], "usage": _create_usage(record, len(tokens))}
    _add_prompt_token_ids(record, body)
    return body


class CompletionsApi:
    def __init__(
        self, registry: GenerationRegistry, event_streams: EventStreams, model_name: str
    ) -> None:
        self._registry = registry
        self._event_streams = event_streams
        self._model_name = model_name

    def get_routes(self) -> list[web.RouteDef]:
        return [
            web.post("/v1/completions", self._create_completion),
            web.post("/v1/chat/completions", self._create_chat_completion),
            web.get("/v1/streams/{id}", self._resume_stream, allow_head=False),
        ]

    async def _create_completion(self, request: web.Request) -> web.StreamResponse:
        return await self._handle_generation(request, "completion", CompletionBody)

    async def _create_chat_completion(self, request: web.Request) -> web.StreamResponse:
        return await self._handle_generation(request, "chat", ChatBody)

    async def _handle_generation(
        self, request: web.Request, api: Api, body_type: type[GenerationBody]
    ) -> web.StreamResponse:
        body = parse_body(await read_json_object(request), body_type, self._model_name)
        generation = await self._registry.admit_request(api, body, request[API_KEY])
        if body.stream:
            return await self._send_stream(request, generation, cursor=-1)
        with self._registry.attach_reader(generation):
            response = create_json_response(await _collect_completion(generation))
        response.headers["X-Request-Id"] = generation.request_id
        return response

    async def _resume_stream(self, request: web.Request) -> web.StreamResponse:
        cursor = parse_cursor(request.query.get("starting_after"))
        generation = await self._registry.find_generation(
            request.match_info["id"], request[API_KEY], ("completion", "chat")
        )
        max_tokens = generation.record.request.max_tokens
        if cursor >= max_tokens:
            raise ParameterError("starting_after", f"is {cursor}, but max_tokens is {max_tokens}")
        generation.exclude_from_usage(cursor + 1)
        return await self._send_stream(request, generation, cursor)

    async def _send_stream(
        self, request: web.Request, generation: Generation, cursor: int
    ) -> web.StreamResponse:
        with self._registry.attach_reader(generation):
            events = _generate_events(generation, cursor)
            return await self._event_streams.send(request, generation.request_id, events)
