"""Access control. A path needs an admin key unless this module says otherwise."""

from __future__ import annotations

from aiohttp import web
from aiohttp.typedefs import Handler, Middleware

from layerpool.gateway.http import ApiError, is_client_path
from layerpool.gateway.keys.api_keys import ApiKey, ApiKeys, create_invalid_key_error
from layerpool.gateway.keys.loop_share import REQUEST_COST
from layerpool.gateway.listener import Connections

API_KEY = web.RequestKey("api_key", ApiKey)
_API_KEYS = web.RequestKey("api_keys", ApiKeys)


async def renew_authentication(request: web.Request) -> None:
    """Replace `request[API_KEY]` by its current version, or raise a 401 or a 503.

    Call this after each wait whose length the client controls, as for its body.
    """
    key = await request[_API_KEYS].find_key(request[API_KEY].id)
    if key is None or key.is_revoked:
        raise create_invalid_key_error()
    request[API_KEY] = key


def create_authentication(
    api_keys: ApiKeys, public_paths: set[str], connections: Connections
) -> Middleware:
    @web.middleware
    async def authenticate(request: web.Request, handler: Handler) -> web.StreamResponse:
        resource = request.match_info.route.resource
        if resource is None or resource.canonical in public_paths:
            return await handler(request)  # without a resource, the handler raises 404 or 405
        scheme, _, secret = request.headers.get("Authorization", "").partition(" ")
        if scheme.lower() != "bearer" or not secret:
            raise ApiError(401, "missing_api_key", "send the header `Authorization: Bearer KEY`")
        key = await api_keys.authenticate_key(secret.strip())
        if key is None:
            raise create_invalid_key_error()
        connections.mark_authenticated(request)
        is_user_path = is_client_path(resource.canonical) or resource.canonical == "/metrics"
        if not is_user_path and not key.is_admin:
            raise ApiError(403, "admin_key_required", f"{resource.canonical} needs an admin key")
        request[API_KEY], request[_API_KEYS] = key, api_keys
        await api_keys.loop_shares.wait_for_time(key.id, REQUEST_COST)
        return await handler(request)

    return authenticate
