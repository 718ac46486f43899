"""The API errors of stored requests, and those for the ledger's refusals."""

from __future__ import annotations

import logging

from layerpool.environment import get_unix_time_s
from layerpool.gateway.http import ApiError
from layerpool.gateway.requests.records import RequestRecord
from layerpool.ledger.layout import DAY_S
from layerpool.protocol.ledger import Failure

MODEL_SWITCH_MESSAGE = "this coordinator is switching to the pool's new model"

_STATUS_BY_CODE = {
    "concurrency_limit_exceeded": 429,
    "daily_token_limit_exceeded": 429,
    "daily_tokens_reserved": 429,
    "pool_overloaded": 429,
    "invalid_api_key": 401,
    "model_changed": 410,
    "request_damaged": 410,
    "request_too_large": 400,
}

logger = logging.getLogger(__name__)


class RequestNotFoundError(ApiError):
    def __init__(self, request_id: str) -> None:
        message = f"request {request_id[:100]!r} does not exist or has expired"
        super().__init__(404, "request_not_found", message)


class OutdatedRequestError(ApiError):
    def __init__(self, record: RequestRecord) -> None:
        message = (
            f"{record.request.request_id} needs the weights and the tokenizer of model "
            f"{record.model_name!r} ({record.model_digest}), which this pool no longer serves"
        )
        super().__init__(410, "model_changed", message)


def convert_exception(request_id: str, error: Exception) -> ApiError:
    """Return the error of a request whose task has raised `error`, and log an unexpected one."""
    if isinstance(error, ApiError):
        return error
    logger.error("request %s has failed", request_id, exc_info=error)
    return ApiError(503, "generation_failed", f"{request_id} has failed with {error!r}")


def convert_failure(failure: Failure) -> ApiError:
    error = ApiError(_STATUS_BY_CODE.get(failure.code, 503), failure.code, failure.message)
    if failure.code == "daily_token_limit_exceeded":
        remaining_s = DAY_S - int(get_unix_time_s()) % DAY_S
        error.headers = {"Retry-After": str(remaining_s), "X-Should-Retry": "false"}
    return error
