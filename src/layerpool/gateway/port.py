"""The HTTP port, which outlasts the gateway of one model and answers 503 between two."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import ssl
from collections.abc import AsyncIterator

from aiohttp import web
from aiohttp.typedefs import Handler

from layerpool.gateway.http import ApiError, create_error_response
from layerpool.gateway.listener import Connections, open_listeners
from layerpool.gateway.requests.errors import MODEL_SWITCH_MESSAGE
from layerpool.settings import Address
from layerpool.transport.tasks import run_in_background


class HttpPort:
    def __init__(self, address: Address, ssl_context: ssl.SSLContext | None) -> None:
        self.address = address
        self.connections = Connections(ssl_context)
        self.server: web.Server | None = None  # of the gateway that takes new connections
        logger = logging.Logger(__name__, logging.CRITICAL)  # a parser error would quote a key
        self._refusing_server = web.Server(_refuse_request, access_log=None, logger=logger)

    @contextlib.asynccontextmanager
    async def listen(self) -> AsyncIterator[None]:
        with open_listeners(self.address) as listeners:
            tasks = (
                self.connections.accept_forever(listener, self._create_protocol)
                for listener in listeners
            )
            async with run_in_background(*tasks):
                yield

    def _create_protocol(self) -> asyncio.Protocol:
        return (self.server or self._refusing_server)()

    @web.middleware
    async def close_when_detached(
        self, request: web.Request, handler: Handler
    ) -> web.StreamResponse:
        """Announce the close, so that no later request races with the gateway's shutdown."""
        response = await handler(request)
        if self.server is None:
            response.force_close()
        return response


async def _refuse_request(request: web.BaseRequest) -> web.StreamResponse:
    message = f"{MODEL_SWITCH_MESSAGE}, or stopping"
    response = create_error_response(ApiError(503, "pool_unavailable", message))
    response.force_close()
    return response
