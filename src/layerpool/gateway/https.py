"""Requires HTTPS on other addresses than loopback, and publishes the pool's authority."""

from __future__ import annotations

import functools
import ipaddress
import ssl
from dataclasses import dataclass

from aiohttp import web
from aiohttp.typedefs import Handler

from layerpool.gateway.http import ApiError
from layerpool.gateway.keys.api_keys import ApiKeys
from layerpool.security.https import AUTHORITY_PATH, PROOF_HEADER, compute_authority_proof


@dataclass
class HttpsSettings:
    context: ssl.SSLContext | None = None
    authority_pem: str | None = None  # None if the certificate is the office's own
    allows_plain_http: bool = False


@functools.lru_cache
def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


@web.middleware
async def require_https(request: web.Request, handler: Handler) -> web.StreamResponse:
    if not request.secure and not is_loopback(request.get_extra_info("sockname", ("",))[0]):
        message = (
            f"this address serves HTTPS only: use https://{request.host[:300]}, with the pool's "
            f"authority from {AUTHORITY_PATH[1:]} in the coordinator's data directory unless the "
            "office has its own. Behind a proxy that terminates TLS, start the coordinator with "
            "--plain-http. If this request had an API key, the key crossed the network unencrypted"
        )
        raise ApiError(400, "https_required", message)
    return await handler(request)


def create_authority_route(settings: HttpsSettings, api_keys: ApiKeys) -> web.RouteDef:
    """Return the route that serves the certificate of the pool's authority.

    With `?key_id=`, the response proves to that key's holder that the certificate is genuine.
    """

    async def get_authority(request: web.Request) -> web.Response:
        if settings.authority_pem is None:
            message = "this coordinator has a certificate from the office's own authority"
            raise ApiError(404, "authority_not_found", message)
        body = settings.authority_pem.encode()
        response = web.Response(body=body, content_type="application/x-pem-file")
        key_id = request.query.get("key_id")
        if key_id and (digest := await api_keys.find_digest(key_id)):
            response.headers[PROOF_HEADER] = compute_authority_proof(digest, body)
        return response

    return web.get(AUTHORITY_PATH, get_authority)
