"""The immutable part of a stored request."""

from __future__ import annotations

from typing import Literal

import msgspec

from layerpool.models.answer_syntax import AnswerSyntax
from layerpool.protocol.requests import GenerationRequest

RECORD_FORMAT_VERSION = 5
BYTES_PER_VALUE = 16  # the memory of one token id or log probability, roughly

Api = Literal["completion", "chat", "response"]
ID_PREFIXES: dict[Api, str] = {"completion": "cmpl-", "chat": "chatcmpl-", "response": "resp_"}


class ResponseDetails(msgspec.Struct, frozen=True, kw_only=True):
    """JSON documents that only the Responses API stores."""

    echoed_fields: bytes
    messages: bytes | None  # for `previous_response_id`; None with `store: false`


class RequestRecord(msgspec.Struct, frozen=True, kw_only=True):
    """Everything from which any gateway can reproduce one choice byte for byte."""

    format_version: int = RECORD_FORMAT_VERSION
    api: Api
    request: GenerationRequest
    model_name: str
    model_digest: str
    tokenizer_digest: str
    created_unix_s: int  # for display only
    stop_strings: list[str]
    includes_usage: bool
    returns_token_ids: bool
    is_background: bool
    metadata: dict[str, str]
    stop_special_token_ids: dict[str, int] = {}  # by content: those inside `stop_strings`
    answer_syntax: AnswerSyntax | None = None  # None if all of the answer is content
    choice_index: int = 0
    choice_count: int = 1
    choices_per_prompt: int = 1
    response_details: ResponseDetails | None = None
    has_opening_chunk: bool = False  # each choice of its stream begins with a chunk without token
    continues_prompt_text: bool = True  # the output is decoded after the prompt's tokens

    @property
    def value_count(self) -> int:
        """Its size, in prompt tokens."""
        options, details = self.request.sampling_options, self.response_details
        size_bytes = len(options.grammar or "") if options else 0
        if details:
            size_bytes += len(details.echoed_fields) + len(details.messages or b"")
        return len(self.request.prompt_token_ids) + size_bytes // BYTES_PER_VALUE

    @property
    def is_first_of_prompt(self) -> bool:
        """Usage counts a prompt once for all of its choices."""
        return self.choice_index % self.choices_per_prompt == 0


def get_choice_id(request_id: str, choice_index: int) -> str:
    """Return the id under which a choice is stored and computed, as a request of its own."""
    return f"{request_id}-{choice_index:02x}" if choice_index else request_id
