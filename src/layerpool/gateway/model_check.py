"""Keeps a coordinator that has missed a model change from refusing a request for good."""

from __future__ import annotations

from collections.abc import Awaitable, Callable

from aiohttp import web
from aiohttp.typedefs import Handler, Middleware

from layerpool.errors import PoolUnavailableError
from layerpool.gateway.http import ApiError
from layerpool.gateway.requests.errors import MODEL_SWITCH_MESSAGE, OutdatedRequestError

MODEL_ERROR_CODES = ("model_not_found", "context_length_exceeded")

ModelCheck = Callable[[], Awaitable[bool]]
"""Reads from the store whether this gateway's model, name and context are those of the pool."""


def create_model_check(has_pool_model: ModelCheck) -> Middleware:
    """Send an error that depends on the model only if the store confirms that model."""

    @web.middleware
    async def check_model_error(request: web.Request, handler: Handler) -> web.StreamResponse:
        try:
            return await handler(request)
        except ApiError as error:
            needs_check = isinstance(error, OutdatedRequestError) or error.code in MODEL_ERROR_CODES
            if needs_check and not await has_pool_model():
                raise PoolUnavailableError(MODEL_SWITCH_MESSAGE) from None
            raise

    return check_model_error
