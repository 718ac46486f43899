"""`/tokenize` and `/detokenize`, in vLLM's format.

An answer is written within the reservation of its body, which bounds a key's unread answers.
"""

from __future__ import annotations

from functools import partial

import msgspec
import numpy as np
from aiohttp import web

from layerpool.gateway.bodies import BODY_TIMEOUT_S, MAX_BODY_BYTES, read_json_object, reserve_body
from layerpool.gateway.delayed_response import limit_write_time, send_json
from layerpool.gateway.http import ParameterError, convert_fields
from layerpool.gateway.keys.authentication import API_KEY
from layerpool.gateway.openai.parameters import (
    ChatBody,
    CompletionBody,
    check_model_name,
    parse_body,
)
from layerpool.gateway.requests.admission import Admissions
from layerpool.gateway.requests.preparation import encode_messages, encode_prompt_text
from layerpool.models.interface import Model
from layerpool.models.sampling_fields import check_token_ids

MAX_TEXT_BYTES = 2 * MAX_BODY_BYTES  # above what `/tokenize` takes, with a chat template's text


class _TextBody(CompletionBody, kw_only=True):
    prompt: str
    add_special_tokens: bool = True


class _MessagesBody(ChatBody, kw_only=True):
    add_generation_prompt: bool = True
    add_special_tokens: bool = False  # beyond those of the chat template


class _TokensBody(msgspec.Struct, forbid_unknown_fields=True):
    tokens: list[int]
    model: str | None = None


def _tokenize_body(body: _TextBody | _MessagesBody, model: Model) -> list[int]:
    if isinstance(body, _TextBody):
        return encode_prompt_text(body.prompt, model, body.add_special_tokens)
    for name, value in (("add_generation_prompt", True), ("add_special_tokens", False)):
        if getattr(body, name) != value:
            problem = f"only the value {str(value).lower()} is supported with messages"
            raise ParameterError(name, problem, "unsupported_parameter")
    return encode_messages(body, [], model)


def _decode_tokens(token_ids: list[int], model: Model) -> str:
    check_token_ids("tokens", token_ids, model.manifest.vocabulary_size)
    if len(token_ids) > model.manifest.max_context_tokens:
        counts = np.bincount(token_ids)
        size_bytes = sum(
            int(counts[token_id]) * len(model.tokenizer.decode_bytes(token_id))
            for token_id in np.flatnonzero(counts).tolist()
        )
        if size_bytes > MAX_TEXT_BYTES:
            problem = f"decode to {size_bytes} bytes; the limit is {MAX_TEXT_BYTES}"
            raise ParameterError("tokens", problem, "request_too_large")
    return model.tokenizer.decode(token_ids)


async def _send_answer(request: web.Request, answer: object) -> web.StreamResponse:
    """Send `answer` within the time limit of an upload, since it too holds the body budget."""
    async with limit_write_time(request, BODY_TIMEOUT_S):
        return await send_json(request, answer)


class TokenizationApi:
    def __init__(self, admissions: Admissions, model: Model) -> None:
        self._admissions = admissions
        self._model = model

    def get_routes(self) -> list[web.RouteDef]:
        return [
            web.post("/tokenize", self._tokenize_prompt),
            web.post("/detokenize", self._detokenize_prompt),
        ]

    async def _tokenize_prompt(self, request: web.Request) -> web.StreamResponse:
        manifest = self._model.manifest
        async with reserve_body(request):
            fields = await read_json_object(request)
            body: _TextBody | _MessagesBody
            if fields.get("messages") is None:
                body = parse_body(fields, _TextBody, manifest.name)
            else:
                body = parse_body(fields, _MessagesBody, manifest.name)
            call = partial(_tokenize_body, body, self._model)
            token_ids = await self._admissions.run_tokenizer(request[API_KEY], call)
            sizes = {"count": len(token_ids), "max_model_len": manifest.max_context_tokens}
            return await _send_answer(request, sizes | {"tokens": token_ids})

    async def _detokenize_prompt(self, request: web.Request) -> web.StreamResponse:
        manifest = self._model.manifest
        async with reserve_body(request):
            body = convert_fields(await read_json_object(request), _TokensBody)
            if body.model is not None:
                check_model_name(body.model, manifest.name)
            call = partial(_decode_tokens, body.tokens, self._model)
            text = await self._admissions.run_tokenizer(request[API_KEY], call)
            return await _send_answer(request, {"prompt": text})
