"""Assembles and runs the HTTP gateway of one coordinator."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import sys
import traceback
from collections.abc import Callable
from pathlib import Path
from zlib import crc32

from aiohttp import web
from aiohttp.http import HttpProcessingError
from aiohttp.log import server_logger

from layerpool.environment import get_unix_time_s
from layerpool.gateway.admin import AdminApi
from layerpool.gateway.backend import PoolBackend
from layerpool.gateway.bodies import BODY_BUDGET, BodyBudget
from layerpool.gateway.cors import add_cors_headers, answer_preflight
from layerpool.gateway.dashboard import get_dashboard_routes
from layerpool.gateway.delayed_response import WRITE_TIMEOUT_S, end_started_response
from layerpool.gateway.event_stream import EventStreams
from layerpool.gateway.http import check_expect_header, convert_errors, create_json_response
from layerpool.gateway.https import (
    HttpsSettings,
    create_authority_route,
    is_loopback,
    require_https,
)
from layerpool.gateway.keys.api_keys import ApiKeys
from layerpool.gateway.keys.authentication import create_authentication
from layerpool.gateway.keys.orphaned_usage import count_orphaned_outputs_forever
from layerpool.gateway.keys.usage_file import UsageFile
from layerpool.gateway.listener import Connections, open_listeners
from layerpool.gateway.memory import reclaim_memory_forever
from layerpool.gateway.metrics import Metrics
from layerpool.gateway.model_check import ModelCheck, create_model_check
from layerpool.gateway.openai.completions import CompletionsApi
from layerpool.gateway.openai.parameters import MODEL_ALIAS, check_model_name
from layerpool.gateway.openai.responses import ResponsesApi
from layerpool.gateway.rejections import create_rejection_counter
from layerpool.gateway.requests.background import BackgroundResponses
from layerpool.gateway.requests.expiry import DEFAULT_RETENTION_S, expire_requests_forever
from layerpool.gateway.requests.registry import GenerationRegistry
from layerpool.gateway.requests.request_store import RequestStore
from layerpool.gateway.requests.sent_counts import SENT_COUNTS_FILE_NAME, SentCountFile
from layerpool.models.interface import Model, ModelManifest
from layerpool.settings import Address
from layerpool.store.interface import Store

SHUTDOWN_TIMEOUT_S = 0.1  # open streams are cut, and their clients resume elsewhere
FINAL_USAGE_TIMEOUT_S = 2.0
# SQLite's thread takes the GIL once per row. At Python's 5 ms, a busy event loop starves it.
GIL_SWITCH_INTERVAL_S = 0.0001


async def serve_gateway(
    backend: PoolBackend,
    store: Store,
    model: Model,
    api_keys: ApiKeys,
    address: Address,
    https: HttpsSettings,
    stall_timeout_s: float,
    *,
    retention_s: float = DEFAULT_RETENTION_S,
    model_changed: asyncio.Event | None = None,
    has_pool_model: ModelCheck | None = None,
    node_name: str = "",
    advertised_host: str | None = None,
    data_directory: Path | None = None,
    get_worker_token: Callable[[], str | None] = lambda: None,
) -> None:
    """Serve until cancelled."""
    sys.setswitchinterval(GIL_SWITCH_INTERVAL_S)
    model_name = model.manifest.name
    metrics = Metrics(model_name)
    requests = RequestStore(store)
    api_keys.usage.gateways.address = Address(advertised_host or address.host, address.port)
    api_keys.usage.gateways.node_name = node_name
    api_keys.usage.model_hash = crc32((model.manifest.digest + model.tokenizer_digest).encode())
    api_keys.usage.handle_commit = metrics.record_saved_usage
    usage_file = UsageFile(data_directory, api_keys.usage)
    usage_file.restore_usage()
    sent_counts = None
    if data_directory:
        sent_counts = SentCountFile(data_directory / SENT_COUNTS_FILE_NAME, requests)
    background = BackgroundResponses(
        requests, sent_counts, backend.is_only_gateway(), metrics, stall_timeout_s
    )
    registry = GenerationRegistry(
        backend, requests, model, api_keys, metrics, background, stall_timeout_s, retention_s
    )
    event_streams = EventStreams(stall_timeout_s, backend.is_isolated)

    public_routes = [*get_dashboard_routes(), create_authority_route(https, api_keys)]
    public_paths = {"/health", *(route.path for route in public_routes)}
    if is_loopback(address.host):
        public_paths.add("/metrics")
    connections = Connections(https.context)
    application = web.Application(
        middlewares=[
            connections.close_anonymous,
            end_started_response,
            create_rejection_counter(metrics),
            convert_errors,
            *([] if https.allows_plain_http else [require_https]),
            answer_preflight,
            create_authentication(api_keys, public_paths, connections),
            *([create_model_check(has_pool_model)] if has_pool_model else []),
        ],
    )
    application.on_response_prepare.append(add_cors_headers)
    application[BODY_BUDGET] = BodyBudget()
    application[WRITE_TIMEOUT_S] = stall_timeout_s
    application.add_routes(
        [
            *CompletionsApi(registry, event_streams, model_name).get_routes(),
            *ResponsesApi(registry, event_streams, model_name).get_routes(),
            *_get_model_routes(model.manifest),
            *AdminApi(backend, api_keys, metrics, get_worker_token).get_routes(),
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
        with open_listeners(address) as listeners:
            async with asyncio.TaskGroup() as tasks:
                for listener in listeners:
                    tasks.create_task(connections.accept_forever(listener, runner.server))
                tasks.create_task(requests.write_forever())
                if sent_counts:
                    tasks.create_task(sent_counts.publish_forever())
                tasks.create_task(expire_requests_forever(store, retention_s))
                tasks.create_task(registry.supervise_forever())
                tasks.create_task(registry.follow_model_change(model_changed or asyncio.Event()))
                tasks.create_task(registry.follow_cancellations_forever())
                tasks.create_task(registry.queue_slots.publish_forever())
                tasks.create_task(registry.enforce_key_limits_forever())
                tasks.create_task(
                    count_orphaned_outputs_forever(
                        backend, store, api_keys.usage, registry.count_output
                    )
                )
                tasks.create_task(usage_file.write_forever())
                tasks.create_task(event_streams.keep_alive_forever())
                tasks.create_task(api_keys.synchronize_forever())
                tasks.create_task(metrics.sample_forever(backend.is_ready))
                tasks.create_task(reclaim_memory_forever(runner.server))
    finally:
        await runner.cleanup()
        registry.close()
        usage_file.close()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(FINAL_USAGE_TIMEOUT_S):
                await asyncio.gather(
                    usage_file.write_usage(),
                    api_keys.usage.save_usage(),
                    registry.queue_slots.publish_counts(),
                    api_keys.concurrency.publish_requests(),
                )
                await usage_file.write_usage()
        api_keys.usage.cancel_saves()


def _redact_parser_error(record: logging.LogRecord) -> bool:
    """The errors of aiohttp's parser quote the request, with its API key or its prompt."""
    error = record.exc_info[1] if record.exc_info else None
    if isinstance(error, HttpProcessingError | web.RequestPayloadError):
        record.msg = f"{record.getMessage()}: malformed HTTP request ({type(error).__name__})"
        record.args = record.exc_info = None
    return True


def _omit_shutdown_race(record: logging.LogRecord) -> bool:
    """aiohttp completes a cancelled future if a handler ends at `SHUTDOWN_TIMEOUT_S`."""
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
