"""Assembles and runs the HTTP gateway of one coordinator."""

from __future__ import annotations

import asyncio
import logging
import sys
import traceback
from collections.abc import Callable
from contextlib import nullcontext
from pathlib import Path

from aiohttp import web
from aiohttp.http import HttpProcessingError
from aiohttp.log import server_logger

from layerpool.environment import get_unix_time_s
from layerpool.gateway.admin import AdminApi
from layerpool.gateway.backend import PoolBackend
from layerpool.gateway.batches.batches_api import BatchesApi
from layerpool.gateway.batches.files_api import FilesApi
from layerpool.gateway.batches.supervisor import BatchSupervisor
from layerpool.gateway.bodies import BODY_BUDGET, BodyBudget
from layerpool.gateway.cors import add_cors_headers, answer_preflight
from layerpool.gateway.dashboard import get_dashboard_routes
from layerpool.gateway.delayed_response import WRITE_TIMEOUT_S, end_started_response
from layerpool.gateway.endpoints.completions import CompletionsApi
from layerpool.gateway.endpoints.responses import ResponsesApi
from layerpool.gateway.endpoints.tokenization import TokenizationApi
from layerpool.gateway.event_stream import EventStreams
from layerpool.gateway.history_api import HistoryApi
from layerpool.gateway.http import check_expect_header, convert_errors, create_json_response
from layerpool.gateway.https import (
    HttpsSettings,
    create_authority_route,
    is_loopback,
    require_https,
)
from layerpool.gateway.keys.api_keys import ApiKeys
from layerpool.gateway.keys.authentication import create_authentication
from layerpool.gateway.memory import reclaim_memory_forever
from layerpool.gateway.metrics import Metrics
from layerpool.gateway.model_check import ModelCheck, create_model_check
from layerpool.gateway.openai.parameters import MODEL_ALIAS, check_model_name
from layerpool.gateway.port import HttpPort
from layerpool.gateway.rejections import create_rejection_counter
from layerpool.gateway.request_log import RequestLog
from layerpool.gateway.requests.admission import Admissions
from layerpool.gateway.requests.registry import GenerationRegistry
from layerpool.gateway.requests.unstored_grants import UnstoredGrants
from layerpool.gateway.store_gate import StoreGate, create_store_gate, witness_request
from layerpool.models.interface import Model, ModelManifest
from layerpool.settings import Address, PoolSettings
from layerpool.store.interface import Store
from layerpool.transport.tasks import restart_on_error

SHUTDOWN_TIMEOUT_S = 0.1  # open streams are cut, and their clients resume elsewhere
# SQLite's thread takes the GIL once per row. At Python's 5 ms, a busy event loop starves it.
GIL_SWITCH_INTERVAL_S = 0.0001


async def serve_gateway(
    backend: PoolBackend,
    store: Store,
    model: Model,
    api_keys: ApiKeys,
    address: Address,
    https: HttpsSettings,
    settings: PoolSettings,
    data_directory: Path,
    *,
    port: HttpPort | None = None,
    model_changed: asyncio.Event | None = None,
    has_pool_model: ModelCheck | None = None,
    store_gate: StoreGate | None = None,
    get_worker_token: Callable[[], str | None] = lambda: None,
) -> None:
    """Serve until cancelled, on `port` if `address` is already open."""
    sys.setswitchinterval(GIL_SWITCH_INTERVAL_S)
    model_name = model.manifest.name
    metrics = Metrics(model_name)
    stall_timeout_s = settings.stall_timeout_s
    grants = UnstoredGrants(backend.ledger, data_directory)
    registry = GenerationRegistry(
        backend, store, model, api_keys, metrics, settings, grants, RequestLog(api_keys)
    )
    admissions = Admissions(registry)
    batches = BatchSupervisor(registry, admissions, api_keys, settings)
    history = HistoryApi(backend, metrics, data_directory)
    event_streams = EventStreams(stall_timeout_s, backend.is_isolated)

    public_routes = [*get_dashboard_routes(), create_authority_route(https, api_keys)]
    public_paths = {"/health", *(route.path for route in public_routes)}
    if is_loopback(address.host):
        public_paths.add("/metrics")
    is_port_open, port = port is not None, port or HttpPort(address, https.context)
    application = web.Application(
        middlewares=[
            port.close_when_detached,
            port.connections.close_anonymous,
            end_started_response,
            create_rejection_counter(metrics),
            convert_errors,
            *([] if https.allows_plain_http else [require_https]),
            answer_preflight,
            *([create_store_gate(store_gate, public_paths)] if store_gate else []),
            create_authentication(api_keys, public_paths, port.connections),
            *([create_model_check(has_pool_model)] if has_pool_model else []),
        ],
    )
    application.on_response_prepare.extend([add_cors_headers, witness_request])
    application[BODY_BUDGET] = BodyBudget()
    application[WRITE_TIMEOUT_S] = stall_timeout_s
    application.add_routes(
        [
            *CompletionsApi(registry, admissions, event_streams, model_name).get_routes(),
            *ResponsesApi(registry, admissions, event_streams, model_name).get_routes(),
            *TokenizationApi(admissions, model).get_routes(),
            *FilesApi(registry.context, api_keys, settings).get_routes(),
            *BatchesApi(registry.context, api_keys, settings).get_routes(),
            *_get_model_routes(model.manifest),
            *AdminApi(backend, api_keys, metrics, get_worker_token).get_routes(),
            *history.get_routes(),
            *public_routes,
        ]
    )
    server_logger.addFilter(_redact_parser_error)
    server_logger.addFilter(_omit_shutdown_race)
    runner = web.AppRunner(
        application, handler_cancellation=True, access_log=None, shutdown_timeout=SHUTDOWN_TIMEOUT_S
    )
    await runner.setup()
    try:
        assert runner.server is not None
        runner.server.request_handler = check_expect_header(runner.server.request_handler)
        port.server = runner.server
        async with nullcontext() if is_port_open else port.listen(), asyncio.TaskGroup() as tasks:
            tasks.create_task(registry.supervise_forever())
            tasks.create_task(registry.follow_model_change(model_changed or asyncio.Event()))
            tasks.create_task(grants.charge_earlier_grants())
            tasks.create_task(batches.supervise_forever())
            tasks.create_task(event_streams.keep_alive_forever())
            tasks.create_task(api_keys.synchronize_forever())
            tasks.create_task(restart_on_error("the history", history.record_forever))
            tasks.create_task(reclaim_memory_forever(runner.server))
    finally:
        port.server = None
        registry.begin_shutdown()
        await runner.cleanup()
        admissions.close()
        await registry.finish_shutdown()
        await grants.finish_writes()
        await history.close()


def _redact_parser_error(record: logging.LogRecord) -> bool:
    """Replace a logged parser error by its type.

    The errors of aiohttp's parser quote the request, with its API key or its prompt.
    """
    error = record.exc_info[1] if record.exc_info else None
    if isinstance(error, HttpProcessingError | web.RequestPayloadError):
        record.msg = f"{record.getMessage()}: malformed HTTP request ({type(error).__name__})"
        record.args = record.exc_info = None
    return True


def _omit_shutdown_race(record: logging.LogRecord) -> bool:
    """Return False for a spurious error of aiohttp's shutdown.

    aiohttp completes a cancelled future if a handler ends at `SHUTDOWN_TIMEOUT_S`.
    """
    error = record.exc_info[1] if record.exc_info else None
    if not isinstance(error, asyncio.InvalidStateError):
        return True
    return traceback.extract_tb(error.__traceback__)[-1].name != "_handle_request"


def _get_model_routes(manifest: ModelManifest) -> list[web.RouteDef]:
    description = {
        "id": manifest.name,
        "object": "model",
        "created": int(get_unix_time_s()),
        "owned_by": "layerpool",
        "max_model_len": manifest.max_context_tokens,
        "aliases": [MODEL_ALIAS],
    }

    async def list_models(request: web.Request) -> web.Response:
        return create_json_response({"object": "list", "data": [description]})

    async def get_model(request: web.Request) -> web.Response:
        check_model_name(request.match_info["name"], manifest.name)
        return create_json_response(description)

    return [web.get("/v1/models", list_models), web.get("/v1/models/{name:.+}", get_model)]
