"""Records the pool's history with this gateway's traffic, and serves it."""

from __future__ import annotations

import asyncio
from pathlib import Path
from typing import Annotated

import msgspec
from aiohttp import web

from layerpool.gateway.backend import PoolBackend
from layerpool.gateway.http import ApiError, convert_fields, create_json_response
from layerpool.gateway.metrics import Metrics
from layerpool.history.database import HistoryDatabase, HistoryUnavailableError
from layerpool.history.query import read_range
from layerpool.history.recorder import Observation
from layerpool.history.recording import record_forever
from layerpool.history.tables import HISTORY_DURATION_S
from layerpool.transport.tasks import run_in_background

QUERY_TIMEOUT_S = 10.0


class _HistoryQuery(msgspec.Struct, forbid_unknown_fields=True):
    duration_s: Annotated[int, msgspec.Meta(ge=1, le=HISTORY_DURATION_S)] = 3600
    end_unix_time_s: Annotated[float, msgspec.Meta(ge=0, le=2**40)] | None = None


class HistoryApi:
    def __init__(self, backend: PoolBackend, metrics: Metrics, data_directory: Path) -> None:
        self._backend = backend
        self._metrics = metrics
        self._database = HistoryDatabase(data_directory)

    def get_routes(self) -> list[web.RouteDef]:
        return [web.get("/admin/history", self._get_history)]

    async def record_forever(self) -> None:
        async with run_in_background(self._backend.replicate_history(self._database)):
            await record_forever(self._database, self._observe_pool)

    async def close(self) -> None:
        await self._database.close()

    def _observe_pool(self) -> Observation:
        observation = self._backend.observe_pool()
        traffic = self._metrics.finish_interval(self._backend.is_ready())
        observation.measures = observation.measures.merge_measures(traffic)
        return observation

    async def _get_history(self, request: web.Request) -> web.Response:
        query = convert_fields(dict(request.query), _HistoryQuery, is_strict=False)
        now_s = self._backend.get_unix_time_s()
        try:
            async with asyncio.timeout(QUERY_TIMEOUT_S):
                history = await self._database.run_function(
                    read_range, now_s, query.duration_s, query.end_unix_time_s
                )
        except HistoryUnavailableError as error:
            raise ApiError(503, "history_unavailable", str(error)) from None
        except TimeoutError:
            message = f"this coordinator's disk did not return the history in {QUERY_TIMEOUT_S:g} s"
            raise ApiError(503, "history_unavailable", message) from None
        write_error = self._database.error_message
        return create_json_response(msgspec.structs.replace(history, write_error=write_error))
