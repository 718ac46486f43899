"""Lets pages of any origin call `/v1/` and the tokenizer.

A browser adds no credentials by itself, since keys are not cookies: a page can only use a key that
it was given. The admin routes and the metrics stay limited to the dashboard's origin.
"""

from __future__ import annotations

from aiohttp import hdrs, web
from aiohttp.typedefs import Handler

from layerpool.gateway.http import is_client_path

PREFLIGHT_MAX_AGE_S = 7200


def _is_cross_origin_call(request: web.Request) -> bool:
    return hdrs.ORIGIN in request.headers and is_client_path(request.path)


@web.middleware
async def answer_preflight(request: web.Request, handler: Handler) -> web.StreamResponse:
    if request.method != hdrs.METH_OPTIONS or not _is_cross_origin_call(request):
        return await handler(request)
    headers = {
        "Access-Control-Allow-Methods": "GET, POST, DELETE",
        # The wildcard matches the headers that SDKs add, but never Authorization.
        "Access-Control-Allow-Headers": "Authorization, Content-Type, *",
        "Access-Control-Max-Age": str(PREFLIGHT_MAX_AGE_S),
    }
    return web.Response(status=204, headers=headers)


async def add_cors_headers(request: web.Request, response: web.StreamResponse) -> None:
    """Add the CORS headers to the response of a cross-origin call.

    This is an `on_response_prepare` handler, so that it applies to streams and errors too.
    """
    if _is_cross_origin_call(request):
        response.headers[hdrs.ACCESS_CONTROL_ALLOW_ORIGIN] = "*"
        response.headers[hdrs.ACCESS_CONTROL_EXPOSE_HEADERS] = "*"
