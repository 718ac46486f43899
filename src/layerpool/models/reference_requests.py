"""Validation of the requests and recorded streams that the reference run takes."""

from __future__ import annotations

from dataclasses import dataclass, field, replace
from typing import Annotated, Any, TypeVar

import msgspec

from layerpool.errors import LayerpoolError
from layerpool.models.directory import ModelDirectory
from layerpool.models.interface import SamplingOptions, SamplingParameters, TokenLogprobs
from layerpool.models.sampling_fields import FieldError, SamplingFields, TopLogprobCount

T = TypeVar("T")


class InvalidRequestError(LayerpoolError):
    """A reference request is malformed or does not fit the model."""


class _RequestFields(SamplingFields, kw_only=True):
    """Other keys are ignored, so that a line of a benchmark's streams.jsonl is a valid request."""

    prompt: str | list[int]
    max_tokens: Annotated[int, msgspec.Meta(ge=1)]
    seed: int = 0
    temperature: Annotated[float, msgspec.Meta(ge=0)] = 1.0
    logprobs: bool | TopLogprobCount | None = None  # as in chat, or as in completions
    top_logprobs: TopLogprobCount = 0

    def get_top_logprob_count(self) -> int | None:
        if isinstance(self.logprobs, bool):
            return self.top_logprobs if self.logprobs else None
        return self.logprobs


class _StreamFields(msgspec.Struct):
    token_ids: list[int]


@dataclass
class ReferenceRequest:
    prompt_token_ids: list[int]
    max_tokens: int
    sampling: SamplingParameters
    end_token_ids: tuple[int, ...]  # the model's, unless ignore_eos is set, and the request's
    output_token_ids: list[int]
    sampling_options: SamplingOptions | None = None
    logprobs: list[TokenLogprobs] = field(default_factory=list)

    def is_finished_after(self, token_count: int) -> bool:
        return token_count >= self.max_tokens or (
            token_count > 0 and self.output_token_ids[token_count - 1] in self.end_token_ids
        )


def _convert_fields(fields: Any, target_type: type[T], index: int) -> T:
    try:
        return msgspec.convert(fields, target_type)
    except msgspec.ValidationError as error:
        raise InvalidRequestError(f"request {index + 1}: {error}") from error


def parse_request(model: ModelDirectory, raw_fields: Any, index: int) -> ReferenceRequest:
    manifest = model.manifest
    fields = _convert_fields(raw_fields, _RequestFields, index)
    prompt = fields.prompt
    token_ids = model.tokenizer.encode(prompt) if isinstance(prompt, str) else prompt
    if not token_ids:
        raise InvalidRequestError(f"request {index + 1}: prompt is empty")
    if min(token_ids) < 0 or max(token_ids) >= manifest.vocabulary_size:
        raise InvalidRequestError(
            f"request {index + 1}: prompt has a token id outside 0..{manifest.vocabulary_size - 1}"
        )
    if len(token_ids) + fields.max_tokens > manifest.max_context_tokens:
        raise InvalidRequestError(
            f"request {index + 1}: {len(token_ids)} prompt tokens plus max_tokens "
            f"{fields.max_tokens} exceed max_context_tokens {manifest.max_context_tokens}"
        )
    sampling = SamplingParameters(fields.seed, fields.temperature, fields.top_p, fields.top_k)
    end_token_ids = () if fields.ignore_eos else manifest.end_token_ids
    try:
        end_token_ids += fields.list_stop_token_ids(model)
        reasoning = model.tokenizer.detect_reasoning(token_ids) if fields.needs_grammar else None
        options = fields.create_sampling_options(model, reasoning)
    except FieldError as error:
        raise InvalidRequestError(f"request {index + 1}: {error}") from error
    return ReferenceRequest(token_ids, fields.max_tokens, sampling, end_token_ids, [], options)


def parse_stream(model: ModelDirectory, raw_fields: Any, index: int) -> ReferenceRequest:
    token_ids = _convert_fields(raw_fields, _StreamFields, index).token_ids
    if not token_ids:  # nothing to verify, and the pool may have refused it as invalid
        return ReferenceRequest([], 0, SamplingParameters(0), (), [])
    return replace(parse_request(model, raw_fields, index), output_token_ids=token_ids)
