"""Turns a line into the records of its choices. The same line always gives the same ones."""

from __future__ import annotations

import hashlib
import logging
from datetime import datetime, timedelta, timezone
from typing import NamedTuple

import msgspec

from layerpool.errors import (
    LayerpoolError,
)
from layerpool.gateway.batches.layout import API_BY_ENDPOINT, BatchRecord
from layerpool.gateway.batches.lines import Line, parse_envelope
from layerpool.gateway.bodies import decode_object
from layerpool.gateway.endpoints.responses import select_echoed_fields
from layerpool.gateway.http import ApiError, ParameterError
from layerpool.gateway.keys.api_keys import ApiKey
from layerpool.gateway.openai.parameters import (
    ChatBody,
    CompletionBody,
    GenerationBody,
    ResponseBody,
    parse_body,
)
from layerpool.gateway.requests.admission import encode_records
from layerpool.gateway.requests.preparation import Admission
from layerpool.gateway.requests.records import ID_PREFIXES, Api, RequestRecord
from layerpool.models.chat_template import fix_template_time
from layerpool.models.interface import Model

_BODY_TYPES: dict[Api, type[GenerationBody]] = {
    "chat": ChatBody,
    "completion": CompletionBody,
    "response": ResponseBody,
}

logger = logging.getLogger(__name__)


def compute_line_digest(batch: BatchRecord, line_index: int) -> bytes:
    return hashlib.blake2b(line_index.to_bytes(4), key=batch.secret).digest()


def get_request_id(batch: BatchRecord, line_index: int) -> str:
    prefix = ID_PREFIXES[API_BY_ENDPOINT[batch.endpoint]]
    return prefix + compute_line_digest(batch, line_index)[:16].hex()


class PreparedLine(NamedTuple):
    records: list[tuple[RequestRecord, bytes]]
    has_token_limit: bool

    @property
    def token_count(self) -> int:
        """The length of its longest prompt."""
        return max(len(record.request.prompt_token_ids) for record, _ in self.records)


def prepare_line(
    batch: BatchRecord, line: Line, key: ApiKey, model: Model
) -> PreparedLine | ApiError:
    """Return the endpoint's refusal instead of raising it. Too slow for the event loop."""
    try:
        with fix_template_time(_get_creation_time(batch)):
            return _prepare_line(batch, line, key, model)
    except ApiError as error:
        error.__traceback__ = error.__context__ = None  # they refer to the body
        return error
    except LayerpoolError as error:  # as of the chat template
        return ApiError(400, "invalid_request", str(error))
    except Exception:  # it must not stop the other lines
        logger.exception("cannot prepare line %d of %s", line.number, batch.batch_id)
        return ApiError(500, "internal_error", "the request cannot be prepared; see the log")


def _get_creation_time(batch: BatchRecord) -> datetime:
    zone = None if batch.utc_offset_s is None else timezone(timedelta(seconds=batch.utc_offset_s))
    return datetime.fromtimestamp(batch.created_unix_s, zone)


def _prepare_line(batch: BatchRecord, line: Line, key: ApiKey, model: Model) -> PreparedLine:
    api, fields = API_BY_ENDPOINT[batch.endpoint], decode_object(bytes(parse_envelope(line).body))
    body = parse_body(fields, _BODY_TYPES[api], batch.model_name)
    if isinstance(body, ResponseBody) and body.previous_response_id is not None:
        problem = "not supported in a batch; send the whole conversation in input"
        raise ParameterError("previous_response_id", problem, "unsupported_parameter")
    admission = Admission(
        api=api,
        body=msgspec.structs.replace(body, store=False),
        key=key,
        request_id=get_request_id(batch, line.line_index),
        default_seed=int.from_bytes(compute_line_digest(batch, line.line_index)[16:22]),
        created_unix_s=int(batch.created_unix_s),
        history=[],
        echoed_fields=select_echoed_fields(fields) | {"store": False, "background": False},
        is_batch_line=True,
    )
    return PreparedLine(encode_records(admission, model), body.get_token_limit()[1] is not None)
