"""The keys and values in which releases up to 0.4.0 stored requests."""

from __future__ import annotations

import re
from collections.abc import Mapping
from typing import Any

import msgspec

from layerpool.gateway.requests.records import RequestRecord
from layerpool.models.exact_json import encode_exact_json

RECORD_PREFIX = "requests/"
REQUEST_ID_PREFIXES = ("chatcmpl-", "cmpl-", "resp_")
CHECKPOINT_PREFIX = "checkpoints/"
SENT_TOKENS_PREFIX = "requests/sent/"
OUTCOME_PREFIX = "requests/outcomes/"
REQUEST_USAGE_PREFIX = "requests/usage/"
CANCELLATION_PREFIX = "requests/cancelled/"  # for a stream, the marker of its release
RECENT_TOKENS_PREFIX = "requests/recent/v1/"
MODEL_CHANGE_KEY = "requests/model-changed"


class TokenRun(msgspec.Struct, frozen=True, kw_only=True):
    """A checkpoint, a background response's sent tokens after it, or its outcome."""

    first_token_index: int = 0
    token_ids: list[int] = []
    pipeline_id: int | None = None
    cached_token_count: int = 0
    logprobs: list[msgspec.Raw] = []
    is_cancelled: bool = False  # only in an outcome


class _RecentRun(msgspec.Struct, frozen=True, array_like=True):
    first_token_index: int
    token_ids: list[int]
    pipeline_id: int | None
    cached_token_count: int


class RequestUsage(msgspec.Struct, frozen=True):
    """What a request has added to its key's usage. Records of versions 1 and 2 began without it."""

    counters: dict[str, int] = {}
    has_ended: bool = False


def decode_recent_runs(value: bytes) -> dict[str, TokenRun]:
    """Return one gateway's tokens since the checkpoints, by request id."""
    runs = msgspec.msgpack.decode(value, type=dict[str, _RecentRun])
    return {key: TokenRun(**msgspec.structs.asdict(run)) for key, run in runs.items()}


def join_runs(runs: list[TokenRun]) -> TokenRun:
    """Return the longest prefix of the output that `runs` cover."""
    prefix = TokenRun()
    for run in sorted(runs, key=lambda run: run.first_token_index):
        offset = len(prefix.token_ids) - run.first_token_index
        if 0 <= offset < len(run.token_ids):
            prefix = TokenRun(
                token_ids=prefix.token_ids + run.token_ids[offset:],
                pipeline_id=run.pipeline_id,
                cached_token_count=(prefix if prefix.token_ids else run).cached_token_count,
                logprobs=prefix.logprobs + run.logprobs[offset:],
            )
    return prefix


def convert_record(fields: Mapping[str, Any], default_tokenizer_digest: str) -> RequestRecord:
    """Return version 5 of a record of version 1 to 4, with which it gives the same chunks."""
    record, version = dict(fields), fields["format_version"]
    record["format_version"] = 5
    record["tokenizer_digest"] = record.get("tokenizer_digest") or default_tokenizer_digest
    record["continues_prompt_text"] = version > 1
    if call_heads := record.pop("call_heads", None):
        record["answer_syntax"] = _convert_call_heads(call_heads)
    elif syntax := record.get("answer_syntax"):
        record["answer_syntax"] = _encode_schemas(syntax)
    converted = msgspec.msgpack.decode(msgspec.msgpack.encode(record), type=RequestRecord)
    needs_chunk = converted.request.has_logprobs or converted.choice_count > 1
    has_opening_chunk = needs_chunk and converted.api == "chat" and version > 2
    return msgspec.structs.replace(converted, has_opening_chunk=has_opening_chunk)


def _convert_call_heads(call_heads: Mapping[str, str]) -> dict[str, Any]:
    """Return the answer syntax of version 2, which has each tool's name by its literal head."""
    first_heads, later_heads = [], []
    for head, name in call_heads.items():
        start, key, end = head.rpartition('"name": "')
        later_heads.append(f"{key}(?P<name>{re.escape(name)}){re.escape(end[len(name) :])}")
        first_heads.append(re.escape(start) + later_heads[-1])
    return {
        "tool_names": list(call_heads.values()),
        "head_after_text": "|".join(first_heads),
        "head_after_call": "|".join(later_heads),
    }


def _encode_schemas(syntax: Mapping[str, Any]) -> dict[str, Any]:
    """Return `syntax` with its schemas as JSON text.

    Version 3 has decoded schemas, and later versions their JSON text.
    """

    def encode_schema(schema: Any) -> str | None:
        return encode_exact_json(schema).decode() if isinstance(schema, dict) else schema

    schemas = syntax.get("argument_schemas", {})
    return {
        **syntax,
        "argument_schemas": {name: encode_schema(schema) for name, schema in schemas.items()},
        "preferred_answer_schema": encode_schema(syntax.get("preferred_answer_schema")),
    }
