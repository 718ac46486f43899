"""JSON responses and errors in the format of OpenAI's API."""

from __future__ import annotations

import math
import re
from collections.abc import Awaitable, Callable
from typing import Any, TypeVar

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from layerpool.environment import get_unix_time_s
from layerpool.errors import (
    LayerpoolError,
    NodeConnectedError,
    PoolOverloadedError,
    PoolUnavailableError,
    PromptTooLargeError,
    UnknownNodeError,
)
from layerpool.models.exact_json import encode_exact_json
from layerpool.store.interface import StoreUnavailableError

ERROR_CODE = web.ResponseKey("error_code", str)
RETRY_AFTER_S = 2
PROXY_RETRY_HEADER = "X-Proxy-Retries-503"

_COMPUTATION_ERROR_CODES = ("stream_stalled", "generation_failed")
# LiteLLM recognizes this error by its words, and not by its code.
_CONTEXT_ERROR_SUFFIX = "; the request is longer than the model's context length in this pool"
_ERROR_TYPES = {401: "authentication_error", 403: "permission_error", 429: "rate_limit_error"}
_STATUS_AND_CODE: dict[type[LayerpoolError], tuple[int, str]] = {
    PoolUnavailableError: (503, "pool_unavailable"),
    PoolOverloadedError: (429, "pool_overloaded"),
    PromptTooLargeError: (400, "context_length_exceeded"),
    StoreUnavailableError: (503, "store_unavailable"),
    NodeConnectedError: (409, "node_connected"),
    UnknownNodeError: (404, "node_not_found"),
}

T = TypeVar("T")
RequestHandler = Callable[[web.BaseRequest], Awaitable[web.StreamResponse]]


class ApiError(LayerpoolError):
    """An error that is sent to the client, as an HTTP status or as an event in a stream."""

    def __init__(self, status: int, code: str, message: str, parameter: str | None = None) -> None:
        super().__init__(message)
        self.status = status
        self.code = code
        self.parameter = parameter
        self.headers: dict[str, str] = {}

    def to_json(self) -> dict[str, Any]:
        default_type = "server_error" if self.status >= 500 else "invalid_request_error"
        suffix = _CONTEXT_ERROR_SUFFIX if self.code == "context_length_exceeded" else ""
        return {
            "message": f"{self}{suffix}",
            "type": _ERROR_TYPES.get(self.status, default_type),
            "param": self.parameter,
            "code": self.code,
        }


class ParameterError(ApiError):
    def __init__(self, parameter: str, problem: str, code: str = "invalid_value") -> None:
        super().__init__(400, code, f"{parameter}: {problem}", parameter)


def is_client_path(path: str) -> bool:
    return path.startswith("/v1/") or path in ("/tokenize", "/detokenize")


def create_json_response(value: object, status: int = 200) -> web.Response:
    body = encode_exact_json(value)
    return web.Response(body=body, status=status, content_type="application/json")


def convert_fields(fields: dict[str, Any], body_type: type[T], is_strict: bool = True) -> T:
    """Validate `fields` against a struct. The error names the offending field."""
    try:
        return msgspec.convert(fields, body_type, strict=is_strict)
    except msgspec.ValidationError as error:
        message = str(error)[:300]
        match = re.search(r"at `\$\.(.+)`$", message) or re.search(r"field `(.+)`$", message)
        raise ParameterError(match[1] if match else "body", message) from None


@web.middleware
async def convert_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except ApiError as error:
        # A traceback references the decoded body, and often forms a cycle through a future.
        error.__traceback__ = error.__context__ = None
        if error.code in _COMPUTATION_ERROR_CODES and PROXY_RETRY_HEADER in request.headers:
            error = ApiError(500, error.code, str(error))  # a retry would compute it again
        return create_error_response(error)
    except LayerpoolError as error:
        status, code = _STATUS_AND_CODE.get(type(error), (400, "invalid_request"))
        response = create_error_response(ApiError(status, code, str(error)))
        if isinstance(error, PoolUnavailableError) and error.end_unix_time_s:
            delay_s = math.ceil(error.end_unix_time_s - get_unix_time_s())
            response.headers["Retry-After"] = str(max(delay_s, RETRY_AFTER_S))
        return response
    except web.HTTPClientError as error:
        message = f"{request.method} {request.path}: {error.reason}"
        code = error.reason.lower().replace(" ", "_")
        return create_error_response(ApiError(error.status, code, message))


def check_expect_header(handler: RequestHandler) -> RequestHandler:
    """Wrap `handler`, so that a non-ASCII `Expect` header gets a 417.

    aiohttp quotes `Expect` in its 417 before any middleware, which fails for invalid UTF-8.
    """

    async def handle_request(request: web.BaseRequest) -> web.StreamResponse:
        if request.headers.get("Expect", "").isascii():
            return await handler(request)
        error = ApiError(417, "expectation_failed", "the `Expect` header must be `100-continue`")
        response = create_error_response(error)
        response.force_close()
        return response

    return handle_request


def create_error_response(api_error: ApiError) -> web.Response:
    response = create_json_response({"error": api_error.to_json()}, api_error.status)
    response[ERROR_CODE] = api_error.code
    if api_error.status in (429, 503):
        response.headers["Retry-After"] = str(RETRY_AFTER_S)
    elif api_error.status == 401:
        response.headers["WWW-Authenticate"] = "Bearer"
    response.headers.update(api_error.headers)
    return response
