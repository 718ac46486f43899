"""Keeps the API from answering out of a store that is not known to be current."""

from __future__ import annotations

from typing import Protocol

from aiohttp import hdrs, web
from aiohttp.typedefs import Handler, Middleware

KEY_PATH_PREFIX = "/admin/keys"


class StoreGate(Protocol):
    async def require_current_store(self) -> None: ...

    def record_change(self) -> None: ...

    async def record_request(self) -> None: ...

    async def record_access_change(self) -> None: ...


_GATE = web.RequestKey("store_gate", StoreGate)


async def witness_request(request: web.Request, response: web.StreamResponse) -> None:
    """Delay a success status until each copy of the store that lacks the request is outdated."""
    if _GATE in request and response.status < 400:
        await request[_GATE].record_request()


def create_store_gate(gate: StoreGate, public_paths: set[str]) -> Middleware:
    """Return a middleware that requires a current store, except for `public_paths`.

    It must precede the authentication, since an old store has revoked keys and lacks new ones.
    """

    @web.middleware
    async def check_store(request: web.Request, handler: Handler) -> web.StreamResponse:
        resource = request.match_info.route.resource
        if resource is None or resource.canonical in public_paths:
            return await handler(request)
        await gate.require_current_store()
        if request.method in (hdrs.METH_GET, hdrs.METH_HEAD):
            return await handler(request)
        gate.record_change()
        request[_GATE] = gate
        try:
            response = await handler(request)
        finally:
            gate.record_change()
        if resource.canonical.startswith(KEY_PATH_PREFIX):
            await gate.record_access_change()
        return response

    return check_store
