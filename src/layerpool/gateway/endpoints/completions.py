"""The completions and chat completions APIs, and the resumption of their streams."""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import AsyncGenerator, AsyncIterator, Callable
from functools import partial
from operator import itemgetter

from aiohttp import web
from msgspec.json import encode as encode_json

from layerpool.gateway.bodies import read_json_object, reserve_body
from layerpool.gateway.delayed_response import send_json_when_ready
from layerpool.gateway.endpoints.litellm_versions import (
    check_litellm_version,
    ignores_cut_after_finish,
    is_litellm,
)
from layerpool.gateway.event_stream import EventStreams
from layerpool.gateway.http import ApiError, ParameterError
from layerpool.gateway.keys.authentication import API_KEY
from layerpool.gateway.openai.answer_parser import AnswerDelta, AnswerParser, CallDelta, ToolCall
from layerpool.gateway.openai.logprobs import list_alternatives
from layerpool.gateway.openai.parameters import (
    ChatBody,
    CompletionBody,
    GenerationBody,
    parse_body,
    parse_cursors,
)
from layerpool.gateway.openai.text import FinishReason
from layerpool.gateway.rejections import IS_ADMITTED
from layerpool.gateway.requests.admission import Admissions
from layerpool.gateway.requests.generation import Generation
from layerpool.gateway.requests.readers import OutputToken, read_tokens, wait_for_stored_end
from layerpool.gateway.requests.records import Api, RequestRecord
from layerpool.gateway.requests.registry import GenerationRegistry
from layerpool.models.answer_syntax import AnswerSyntax
from layerpool.models.interface import JsonObject


def _create_envelope(record: RequestRecord, is_chunk: bool) -> JsonObject:
    """Return the top-level fields of a response or chunk. `record` is the first choice's."""
    chat_object = "chat.completion.chunk" if is_chunk else "chat.completion"
    envelope = {
        "id": record.request.request_id,
        "object": chat_object if record.api == "chat" else "text_completion",
        "created": record.created_unix_s,
        "model": record.model_name,
        "seed": record.request.sampling.seed,
    }
    if is_chunk and record.choice_count > 1:
        envelope["choice_count"] = record.choice_count
    return envelope


def _create_usage(choices: list[Generation], token_count: int) -> JsonObject:
    prompt_choices = [choice for choice in choices if choice.record.is_first_of_prompt]
    prompt_token_count = sum(len(item.record.request.prompt_token_ids) for item in prompt_choices)
    cached_token_count = sum(choice.cached_token_count for choice in prompt_choices)
    return {
        "prompt_tokens": prompt_token_count,
        "completion_tokens": token_count,
        "total_tokens": prompt_token_count + token_count,
        "prompt_tokens_details": {"cached_tokens": cached_token_count},
    }


def _add_prompt_token_ids(record: RequestRecord, body: JsonObject, choice: JsonObject) -> None:
    (body if record.api == "chat" else choice)["prompt_token_ids"] = record.request.prompt_token_ids


def _create_parser(generation: Generation) -> AnswerParser:
    syntax = generation.record.answer_syntax or AnswerSyntax()
    return AnswerParser(generation.request_id, syntax, generation.call_classifier)


def _describe_call(call: ToolCall, arguments: str) -> JsonObject:
    function = {"name": call.name, "arguments": arguments}
    return {"id": call.id, "type": "function", "function": function}


def _get_finish_reason(reason: FinishReason | None, parser: AnswerParser) -> str | None:
    return "tool_calls" if reason == "stop" and parser.ends_with_call else reason


def _create_logprobs(
    api: Api, map_entries: Callable[[Callable[[JsonObject], object]], object], offsets: list[int]
) -> JsonObject:
    """Return the `logprobs` object in the format of `api`.

    `map_entries` returns the array of a function's results for the tokens' entries.
    """
    if api == "chat":
        return {"content": map_entries(lambda entry: entry)}
    return {
        "tokens": map_entries(itemgetter("token")),
        "token_logprobs": map_entries(itemgetter("logprob")),
        "top_logprobs": map_entries(list_alternatives),
        "text_offset": offsets,
    }


class _ChunkEncoder:
    """Encodes one choice's chunks. The object tree is built once and updated for each token."""

    def __init__(
        self, generation: Generation, envelope: JsonObject, cursor: int, defers_finish: bool
    ) -> None:
        self.token_count = 0
        self.closing_choice: JsonObject | None = None  # with `defers_finish`; it has no token
        self._defers_finish = defers_finish
        self._generation = generation
        self._record = record = generation.record
        self._cursor = cursor
        self._has_logprobs = record.request.has_logprobs
        self._parser = _create_parser(generation)
        self._choice: JsonObject = {"index": record.choice_index, "logprobs": None}
        self._chunk = envelope | {"choices": [self._choice]}

    def encode_opening(self) -> bytes:
        delta = {"role": "assistant", "content": ""}
        choice = {"index": self._record.choice_index, "delta": delta, "logprobs": None}
        choice |= {"finish_reason": None, "token_index": -1}
        chunk = self._chunk | {"choices": [choice]}
        if self._record.returns_token_ids:
            choice["token_ids"] = []
            _add_prompt_token_ids(self._record, chunk, choice)
        return b"data: %b\n\n" % encode_json(chunk)

    def encode_tokens(self, tokens: list[OutputToken]) -> bytes:
        """Return the chunks of the tokens after the cursor. Pass every token, from index 0 on."""
        self.token_count += len(tokens)
        if len(tokens) == 1:
            return self._encode_token(*tokens[0])
        return b"".join([self._encode_token(*token) for token in tokens])

    def _encode_token(
        self, index: int, token_id: int, text: str, finish_reason: FinishReason | None, offset: int
    ) -> bytes:
        chunk, choice = self._chunk, self._choice
        content, parts = text, None
        if self._record.answer_syntax is not None:
            parts = self._parser.parse_next(text, finish_reason is not None)
            content = parts.content
        if index <= self._cursor:
            return b""
        if self._record.api == "chat":
            choice["delta"] = {"content": content}
            if index == 0 and not self._record.has_opening_chunk:
                choice["delta"]["role"] = "assistant"
            if parts is not None:
                choice["delta"] |= self._describe_parts(parts)
        else:
            choice["text"] = content
            if parts is not None:
                choice["reasoning_content"] = parts.reasoning
        choice["finish_reason"] = finish_reason and _get_finish_reason(finish_reason, self._parser)
        if finish_reason and self._defers_finish:
            self.closing_choice = self._create_closing(index, choice["finish_reason"])
            choice["finish_reason"] = None
        choice["token_index"] = index
        if self._has_logprobs:
            entry = self._generation.output.describe_logprobs(index)
            choice["logprobs"] = _create_logprobs(
                self._record.api, lambda function: [function(entry)], [offset]
            )
        if self._record.returns_token_ids:
            choice["token_ids"] = (token_id,)
            if index == 0:
                choice = choice.copy()
                chunk = chunk | {"choices": [choice]}
                _add_prompt_token_ids(self._record, chunk, choice)
        return b"data: %b\n\n" % encode_json(chunk)

    def _create_closing(self, token_index: int, finish_reason: str) -> JsonObject:
        choice: JsonObject = {"index": self._record.choice_index, "logprobs": None}
        choice |= {"delta": {"content": ""}} if self._record.api == "chat" else {"text": ""}
        choice |= {"finish_reason": finish_reason, "token_index": token_index}
        if self._record.returns_token_ids:
            choice["token_ids"] = []
        return choice

    def _describe_parts(self, parts: AnswerDelta) -> JsonObject:
        calls = list(map(self._describe_delta, parts.calls))
        fields = {"reasoning_content": parts.reasoning, "tool_calls": calls}
        return {name: value for name, value in fields.items() if value}

    def _describe_delta(self, delta: CallDelta) -> JsonObject:
        fields = {"function": {"arguments": delta.arguments}}
        if delta.is_first:
            fields = _describe_call(self._parser.calls[delta.call_index], delta.arguments)
        return {"index": delta.call_index, **fields}


async def _read_choices(choices: list[Generation]) -> AsyncGenerator[tuple[int, list[OutputToken]]]:
    """Yield (choice index, tokens) in the order of arrival."""
    if len(choices) == 1:
        async for tokens in read_tokens(choices[0]):
            yield 0, tokens
        return

    async def read_next(reader: AsyncIterator[list[OutputToken]]) -> list[OutputToken] | ApiError:
        try:
            return await anext(reader, [])
        except ApiError as error:
            return error

    readers = [read_tokens(choice) for choice in choices]
    tasks = {index: asyncio.create_task(read_next(item)) for index, item in enumerate(readers)}
    try:
        while tasks:
            await asyncio.wait(tasks.values(), return_when=asyncio.FIRST_COMPLETED)
            for index in [index for index, task in tasks.items() if task.done()]:
                if isinstance(result := tasks.pop(index).result(), ApiError):
                    raise result
                if result:
                    tasks[index] = asyncio.create_task(read_next(readers[index]))
                    yield index, result
    finally:
        for task in tasks.values():
            task.cancel()


async def generate_chunks(
    choices: list[Generation],
    cursors: list[int],
    defers_finish: bool = False,
    merges_finish: bool = False,
) -> AsyncGenerator[bytes]:
    """Yield the server-sent events of `choices` after `cursors`.

    With `defers_finish`, no `finish_reason` precedes a token of any choice, or waits for the usage.
    With `merges_finish`, one chunk has all of them and the usage, so a cut cannot separate them.
    """
    record = choices[0].record
    envelope = _create_envelope(record, is_chunk=True)
    if record.includes_usage:
        envelope["usage"] = None
    encoders = [
        _ChunkEncoder(item, envelope, cursors[index], defers_finish)
        for index, item in enumerate(choices)
    ]
    opening = b""  # is sent with the first token, so that the first chunk still shows its latency
    if record.has_opening_chunk and max(cursors) < 0:
        opening = b"".join(encoder.encode_opening() for encoder in encoders)
    try:
        if len(choices) == 1:  # without the merging generator, which each token would pass
            async for tokens in read_tokens(choices[0]):
                if data := encoders[0].encode_tokens(tokens):
                    yield opening + data
                    opening = b""
        else:
            async with contextlib.aclosing(_read_choices(choices)) as batches:
                async for choice_index, tokens in batches:
                    if data := encoders[choice_index].encode_tokens(tokens):
                        yield opening + data
                        opening = b""
        last_index = max(encoder.token_count for encoder in encoders) - 1
        if (cursor := max(cursors)) > last_index:
            raise ParameterError("starting_after", f"is {cursor}; the last index is {last_index}")
        await wait_for_stored_end(choices, record.includes_usage)
    except ApiError as error:
        yield b"data: %b\n\n" % encode_json({"error": error.to_json()})
        return
    usage = {}
    if record.includes_usage:
        usage["usage"] = _create_usage(choices, sum(encoder.token_count for encoder in encoders))
    closings = [encoder.closing_choice for encoder in encoders if encoder.closing_choice]
    chunks = [envelope | {"choices": [choice]} for choice in closings]
    if closings and merges_finish:
        chunks = [envelope | {"choices": closings} | usage]
    if usage:
        chunks.append(envelope | {"choices": []} | usage)
    yield b"".join(b"data: %b\n\n" % encode_json(chunk) for chunk in chunks) + b"data: [DONE]\n\n"


async def collect_completion(choices: list[Generation]) -> JsonObject:
    body = _create_envelope(choices[0].record, is_chunk=False)
    body["choices"] = [None] * len(choices)
    texts: list[list[str]] = [[] for _ in choices]  # of each token, until its choice has ended
    offsets: list[list[int]] = [[] for _ in choices]
    token_count = 0
    async with contextlib.aclosing(_read_choices(choices)) as batches:
        async for index, tokens in batches:
            token_count += len(tokens)
            texts[index] += [token[2] for token in tokens]
            offsets[index] += [token[4] for token in tokens]
            if finish_reason := tokens[-1][3]:
                generation = choices[index]
                choice = _create_choice(generation, texts[index], offsets[index], finish_reason)
                if generation.record.returns_token_ids:
                    choice["token_ids"] = generation.output.token_ids[: len(texts[index])]
                    _add_prompt_token_ids(generation.record, body, choice)
                body["choices"][index], texts[index] = choice, []
    await wait_for_stored_end(choices, needs_usage=True)
    return body | {"usage": _create_usage(choices, token_count)}


def _create_choice(
    generation: Generation, texts: list[str], offsets: list[int], reason: FinishReason
) -> JsonObject:
    record = generation.record
    parser = _create_parser(generation)
    parts = parser.parse_next("".join(texts), is_last=True)
    content = parts.content
    choice: JsonObject = {
        "index": record.choice_index,
        "logprobs": None,
        "finish_reason": _get_finish_reason(reason, parser),
    }
    if record.api != "chat":
        choice["text"] = content
    elif parser.calls:
        calls = [_describe_call(call, call.arguments) for call in parser.calls]
        choice["message"] = {"role": "assistant", "content": content or None, "tool_calls": calls}
    else:
        choice["message"] = {"role": "assistant", "content": content}
    if parts.reasoning:
        choice.get("message", choice)["reasoning_content"] = parts.reasoning
    if record.request.has_logprobs:
        map_entries = partial(generation.output.list_logprobs, range(len(texts)))
        choice["logprobs"] = _create_logprobs(record.api, map_entries, offsets)
    return choice


class CompletionsApi:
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
            web.post("/v1/completions", self._create_completion),
            web.post("/v1/chat/completions", self._create_chat_completion),
            web.get("/v1/streams/{id}", self._resume_stream, allow_head=False),
            web.post("/v1/streams/{id}/release", self._release_stream),
        ]

    async def _create_completion(self, request: web.Request) -> web.StreamResponse:
        return await self._handle_generation(request, "completion", CompletionBody)

    async def _create_chat_completion(self, request: web.Request) -> web.StreamResponse:
        return await self._handle_generation(request, "chat", ChatBody)

    async def _handle_generation(
        self, request: web.Request, api: Api, body_type: type[GenerationBody]
    ) -> web.StreamResponse:
        check_litellm_version(request)
        async with reserve_body(request):
            body = parse_body(await read_json_object(request), body_type, self._model_name)
            choices = await self._admissions.admit_request(api, body, request[API_KEY])
        request[IS_ADMITTED] = True
        is_streamed = body.stream
        del body
        async with self._registry.attach_choices(choices, request[API_KEY]):
            if is_streamed:
                return await self._send_stream(request, choices, [-1] * len(choices))
            completion = collect_completion(choices)
            return await send_json_when_ready(request, choices[0].request_id, completion)

    async def _resume_stream(self, request: web.Request) -> web.StreamResponse:
        first_choice = await self._registry.find_generation(
            request.match_info["id"], request[API_KEY], ("completion", "chat")
        )
        choice_count = first_choice.record.choice_count
        cursors = parse_cursors(request.query.get("starting_after"), choice_count)
        async with self._registry.attach_choices([first_choice], request[API_KEY]) as choices:
            max_tokens = max(choice.record.request.max_tokens for choice in choices)
            if max(cursors) >= max_tokens:
                problem = f"is {max(cursors)}, but max_tokens is {max_tokens}"
                raise ParameterError("starting_after", problem)
            self._registry.check_resume(choices, cursors)
            return await self._send_stream(request, choices, cursors)

    async def _release_stream(self, request: web.Request) -> web.StreamResponse:
        await self._registry.release_stream(request.match_info["id"], request[API_KEY])
        return web.Response(status=204)

    async def _send_stream(
        self, request: web.Request, choices: list[Generation], cursors: list[int]
    ) -> web.StreamResponse:
        record = choices[0].record
        # LiteLLM reads only the first choice of a text completion's chunk.
        merges_finish = is_litellm(request) and record.api == "chat"
        has_more_after_finish = len(choices) > 1 or record.includes_usage
        defers_finish = has_more_after_finish and ignores_cut_after_finish(request)
        events = generate_chunks(choices, cursors, defers_finish, merges_finish)
        return await self._event_streams.send(request, choices[0].request_id, events)
