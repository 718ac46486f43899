"""Routes for operating a pool: status, draining, API keys, health and metrics."""

from __future__ import annotations

import asyncio
import heapq
from collections.abc import Callable
from typing import Annotated

import msgspec
from aiohttp import web
from msgspec.structs import replace
from prometheus_client import CONTENT_TYPE_PLAIN_0_0_4

from layerpool.desktop.pool_limits import PoolLimits
from layerpool.environment import get_time_s, get_unix_time_s
from layerpool.errors import LayerpoolError
from layerpool.gateway.backend import PoolBackend
from layerpool.gateway.bodies import read_json_object, read_struct, reserve_body
from layerpool.gateway.http import ApiError, convert_fields, create_json_response
from layerpool.gateway.keys.api_keys import ApiKeys, KeySettings
from layerpool.gateway.keys.authentication import API_KEY
from layerpool.gateway.keys.usage import add_key_usage, list_daily_usage, synchronize_ledger
from layerpool.gateway.metrics import Metrics
from layerpool.ledger.reading import RETAINED_DAY_COUNT
from layerpool.models.interface import ModelManifest
from layerpool.protocol.status import PoolStatus
from layerpool.security.authority import read_token_expiry
from layerpool.security.key_digests import get_key_id
from layerpool.security.tokens import parse_join_token
from layerpool.store.interface import Commit

MIN_METRICS_INTERVAL_S = 0.25
MINIMAL_CUTOVER_COUNT = 30


class _DrainBody(msgspec.Struct, forbid_unknown_fields=True):
    node: Annotated[str, msgspec.Meta(max_length=256)]
    drained: bool = True


class _RebalancingBody(msgspec.Struct, forbid_unknown_fields=True):
    enabled: bool


class _KeyBody(KeySettings, frozen=True, kw_only=True):
    is_admin: bool = False


class _UsageQuery(msgspec.Struct, forbid_unknown_fields=True):
    days: Annotated[int, msgspec.Meta(ge=1, le=RETAINED_DAY_COUNT)] = 30


class _KeysQuery(msgspec.Struct):
    usage: bool = True


def _shorten_status(status: PoolStatus) -> PoolStatus:
    """Omit the nodes' statistics and older cutovers, which are most of a large pool's status."""
    times_s = (
        cutover.unix_time_s for pipeline in status.pipelines for cutover in pipeline.cutovers
    )
    oldest_s = min(heapq.nlargest(MINIMAL_CUTOVER_COUNT, times_s), default=0.0)
    pipelines = [
        replace(
            pipeline,
            cutovers=[cutover for cutover in pipeline.cutovers if cutover.unix_time_s >= oldest_s],
        )
        for pipeline in status.pipelines
    ]
    nodes = [replace(node, statistics={}) for node in status.nodes]
    return replace(status, pipelines=pipelines, nodes=nodes)


class AdminApi:
    def __init__(
        self,
        backend: PoolBackend,
        api_keys: ApiKeys,
        metrics: Metrics,
        get_worker_token: Callable[[], str | None],
    ) -> None:
        self._backend = backend
        self._api_keys = api_keys
        self._metrics = metrics
        self._next_metrics: asyncio.Task[bytes] | None = None
        self._next_metrics_s = get_time_s()
        self._get_worker_token = get_worker_token

    def get_routes(self) -> list[web.RouteDef]:
        return [
            web.get("/health", self._get_health),
            web.get("/metrics", self._get_metrics),
            web.get("/admin/status", self._get_status),
            web.get("/admin/traffic", self._get_traffic),
            web.post("/admin/drain", self._set_drained),
            web.delete("/admin/nodes/{name}", self._remove_node),
            web.get("/admin/join", self._get_join_command),
            web.post("/admin/rebalancing", self._set_rebalancing),
            web.get("/admin/limits", self._get_pool_limits),
            web.put("/admin/limits", self._set_pool_limits),
            web.post("/admin/probe", self._probe_model),
            web.post("/admin/keys", self._create_key),
            web.get("/admin/keys", self._list_keys),
            web.patch("/admin/keys/{id}", self._update_key),
            web.delete("/admin/keys/{id}", self._revoke_key),
            web.get("/admin/usage", self._list_usage),
        ]

    def _create_commit(self, request: web.Request) -> Commit:
        """Return the function with which a route writes, on condition that its key is valid."""
        return self._api_keys.create_commit(request[API_KEY].id)

    async def _get_health(self, request: web.Request) -> web.Response:
        is_ready = self._backend.is_ready()
        health = {"is_ready": is_ready, "is_admitting": is_ready or self._backend.is_admitting()}
        return create_json_response(health, 200 if is_ready else 503)

    async def _get_metrics(self, request: web.Request) -> web.Response:
        """Serve the Prometheus metrics.

        Any key may call this, and its cost grows with the pool, so calls share their work.
        """
        self._next_metrics = self._next_metrics or asyncio.create_task(self._render_metrics())
        body = await asyncio.shield(self._next_metrics)
        return web.Response(body=body, headers={"Content-Type": CONTENT_TYPE_PLAIN_0_0_4})

    async def _render_metrics(self) -> bytes:
        await asyncio.sleep(self._next_metrics_s - get_time_s())
        self._next_metrics, self._next_metrics_s = None, get_time_s() + MIN_METRICS_INTERVAL_S
        await synchronize_ledger(self._backend)  # some counters advance with its updates
        try:
            status = await self._backend.get_status()
        except LayerpoolError:
            status = None  # this gateway's own counters matter most during an outage
        return self._metrics.render_text(status)

    async def _get_status(self, request: web.Request) -> web.Response:
        status = await self._backend.get_status()
        is_minimal = request.headers.get("Prefer") == "return=minimal"
        return create_json_response(_shorten_status(status) if is_minimal else status)

    async def _get_traffic(self, request: web.Request) -> web.Response:
        traffic = {
            "unix_time_s": get_unix_time_s(),
            "gateway_id": self._metrics.gateway_id,
            "samples": list(self._metrics.recent_samples),
            "prefix_query_count": self._metrics.prefix_query_count,
            "prefix_hit_count": self._metrics.prefix_hit_count,
        }
        return create_json_response(traffic)

    async def _set_drained(self, request: web.Request) -> web.Response:
        body = await read_struct(request, _DrainBody)
        await self._backend.set_drained(body.node, body.drained, self._create_commit(request))
        return create_json_response(body)

    async def _get_join_command(self, request: web.Request) -> web.Response:
        token = self._get_worker_token()
        if token is None:
            message = "the pool has no valid worker token; run `layerpool token create`"
            raise ApiError(404, "token_not_found", message)
        expiry_s = read_token_expiry(parse_join_token(token).secret)
        command = f"layerpool worker --join {token}"
        return create_json_response({"command": command, "expires_unix_s": expiry_s})

    async def _remove_node(self, request: web.Request) -> web.Response:
        await self._backend.remove_node(request.match_info["name"], self._create_commit(request))
        return create_json_response({"node": request.match_info["name"], "is_removed": True})

    async def _set_rebalancing(self, request: web.Request) -> web.Response:
        body = await read_struct(request, _RebalancingBody)
        await self._backend.set_rebalancing(body.enabled, self._create_commit(request))
        return create_json_response(body)

    async def _get_pool_limits(self, request: web.Request) -> web.Response:
        return create_json_response(await self._backend.get_pool_limits())

    async def _set_pool_limits(self, request: web.Request) -> web.Response:
        limits = await read_struct(request, PoolLimits)
        await self._backend.set_pool_limits(limits, self._create_commit(request))
        return create_json_response(limits)

    async def _probe_model(self, request: web.Request) -> web.Response:
        manifest = await read_struct(request, ModelManifest)
        return create_json_response(await self._backend.probe_model(manifest))

    async def _create_key(self, request: web.Request) -> web.Response:
        body = await read_struct(request, _KeyBody)
        secret = await self._api_keys.create_key(
            commit=self._create_commit(request), **msgspec.structs.asdict(body)
        )
        key = await self._api_keys.find_key(get_key_id(secret))
        assert key is not None
        return create_json_response({"id": key.id, "name": key.name, "key": secret})

    async def _list_keys(self, request: web.Request) -> web.Response:
        query = convert_fields(dict(request.query), _KeysQuery, is_strict=False)
        rows = await self._api_keys.list_keys()
        if query.usage:
            await add_key_usage(self._backend, self._api_keys.store, rows)
        return create_json_response({"keys": rows, "current_key_id": request[API_KEY].id})

    async def _update_key(self, request: web.Request) -> web.Response:
        async with reserve_body(request):
            changes = await read_json_object(request)
            settings = await self._api_keys.update_key(
                request.match_info["id"], changes, self._create_commit(request)
            )
        await synchronize_ledger(self._backend)
        return create_json_response(settings)

    async def _list_usage(self, request: web.Request) -> web.Response:
        query = convert_fields(dict(request.query), _UsageQuery, is_strict=False)
        rows = await list_daily_usage(self._backend, self._api_keys.store, query.days)
        return create_json_response({"usage": rows})

    async def _revoke_key(self, request: web.Request) -> web.Response:
        await self._api_keys.revoke_key(request.match_info["id"], self._create_commit(request))
        return create_json_response({"id": request.match_info["id"], "is_revoked": True})
