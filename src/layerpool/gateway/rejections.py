"""Counts and logs the new requests that are refused, at whichever step of their handling."""

from __future__ import annotations

from aiohttp import web
from aiohttp.typedefs import Handler, Middleware

from layerpool.environment import get_time_s
from layerpool.gateway.http import ERROR_CODE
from layerpool.gateway.keys.authentication import API_KEY
from layerpool.gateway.metrics import Metrics
from layerpool.gateway.request_log import log_refusal

IS_ADMITTED = web.RequestKey("is_admitted", bool)

_ADMISSION_PATHS = ("/v1/completions", "/v1/chat/completions", "/v1/responses")


def create_rejection_counter(metrics: Metrics) -> Middleware:
    """Return a middleware that counts and logs refusals. It must precede `convert_errors`."""

    @web.middleware
    async def count_rejection(request: web.Request, handler: Handler) -> web.StreamResponse:
        start_s = get_time_s()
        response = await handler(request)
        is_new_request = request.path in _ADMISSION_PATHS and IS_ADMITTED not in request
        if is_new_request and ERROR_CODE in response:
            key, duration_s = request.get(API_KEY), get_time_s() - start_s
            log_refusal(request.path, key, response.status, response[ERROR_CODE], duration_s)
            if response.status in (429, 503):
                metrics.record_rejection()
        return response

    return count_rejection
