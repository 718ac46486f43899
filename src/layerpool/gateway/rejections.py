"""Counts the new requests that are refused, whichever step of their handling refuses them."""

from __future__ import annotations

from aiohttp import web
from aiohttp.typedefs import Handler, Middleware

from layerpool.gateway.metrics import Metrics

IS_ADMITTED = web.RequestKey("is_admitted", bool)

_ADMISSION_PATHS = ("/v1/completions", "/v1/chat/completions", "/v1/responses")


def create_rejection_counter(metrics: Metrics) -> Middleware:
    """Must precede `convert_errors` in the list of middlewares."""

    @web.middleware
    async def count_rejection(request: web.Request, handler: Handler) -> web.StreamResponse:
        response = await handler(request)
        is_new_request = request.path in _ADMISSION_PATHS and IS_ADMITTED not in request
        if is_new_request and response.status in (429, 503):
            metrics.record_rejection()
        return response

    return count_rejection
