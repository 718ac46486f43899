"""Assembles a coordinator process from its configuration."""

from __future__ import annotations

import asyncio
import contextlib
import gc
import logging
import os
import signal
import ssl
import sys
from collections.abc import Callable
from pathlib import Path

import msgspec

from layerpool.coordinator.administration.model_change import (
    follow_model_files,
    has_pool_model,
    keep_model_stored,
    prepare_pool_model,
    read_lease_condition,
    wait_for_model_change,
)
from layerpool.coordinator.config import CoordinatorConfig
from layerpool.coordinator.drafter.source import open_draft_model
from layerpool.coordinator.identity.access import format_current_token
from layerpool.coordinator.identity.address_change import wait_for_address_change
from layerpool.coordinator.identity.https import HttpsPort, get_api_url, load_custom_tls_context
from layerpool.coordinator.membership.witnesses import WitnessService
from layerpool.coordinator.model_files.model_source import open_or_import_model
from layerpool.coordinator.model_files.pool_model import identify_model
from layerpool.coordinator.node import (
    CoordinatorNode,
    open_node,
    retry_until_available,
)
from layerpool.coordinator.service import Coordinator
from layerpool.coordinator.state import (
    ACCESS_FILE_NAME,
    STATE_FILE_NAME,
    AccessFile,
    read_access_file,
)
from layerpool.coordinator.storage.startup_space import free_startup_space
from layerpool.coordinator.storage.store_guard import StoreState
from layerpool.desktop.discovery import announce_coordinator
from layerpool.desktop.disk import describe_disk_error
from layerpool.desktop.mounts import check_mounts
from layerpool.desktop.operating_system import (
    lock_data_directory,
    raise_descriptor_limit,
    run_event_loop,
)
from layerpool.errors import LayerpoolError
from layerpool.gateway.https import HttpsSettings
from layerpool.gateway.keys.api_keys import ApiKeys
from layerpool.gateway.port import HttpPort
from layerpool.gateway.server import serve_gateway
from layerpool.migrations.runner import has_current_schema
from layerpool.models.directory import ModelDirectory
from layerpool.models.interface import Model
from layerpool.security.files import write_document
from layerpool.security.interface import Role
from layerpool.settings import Address, CoordinatorSettings
from layerpool.transport.tasks import run_concurrently, run_in_background

FILE_DESCRIPTOR_LIMIT = 65536

logger = logging.getLogger(__name__)

MODEL_CHANGE_DELAY_S = 1.0  # in which open streams send their `model_changed` error

ReadyCallback = Callable[[AccessFile, Path], None]


def run_coordinator_process(config: CoordinatorConfig, report_ready: ReadyCallback) -> None:
    """Serve until SIGTERM or SIGINT."""
    if config.model is None:
        raise LayerpoolError("pass --model: a model directory, a checkpoint or a Hugging Face name")
    custom_tls_context = load_custom_tls_context(config)
    data_directory = Path(config.data_directory)
    check_mounts(data_directory)
    has_state = os.path.exists(data_directory / STATE_FILE_NAME)
    with lock_data_directory(data_directory):
        free_startup_space(data_directory)
        model = open_or_import_model(
            config.model,
            data_directory,
            config.max_context_tokens,
            allows_original_tokenizer=has_state or config.join is not None,
        )
        if config.draft_model is not None:
            draft_path = open_draft_model(config.draft_model, data_directory, model).path
            config = msgspec.structs.replace(config, draft_model=str(draft_path))

        async def serve_until_signal() -> None:
            task = asyncio.create_task(serve_pool(config, model, custom_tls_context, report_ready))
            if sys.platform != "win32":
                for signal_number in (signal.SIGTERM, signal.SIGINT):
                    asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
            with contextlib.suppress(asyncio.CancelledError):
                await task

        raise_descriptor_limit(FILE_DESCRIPTOR_LIMIT)
        gc.collect()
        gc.freeze()  # later collections skip the imported modules and the model
        run_event_loop(serve_until_signal())


async def serve_pool(
    config: CoordinatorConfig,
    model: ModelDirectory,
    custom_tls_context: ssl.SSLContext | None,
    report_ready: ReadyCallback,
) -> None:
    """Run until cancelled. A new address or store, or the loss of the name, acts as a restart."""

    async def serve_models(node: CoordinatorNode, https: HttpsSettings) -> None:
        nonlocal model
        port = HttpPort(Address(config.host, config.http_port), https.context)
        follow_files = follow_model_files(data_directory, node.policies, lambda: model)
        async with port.listen(), run_in_background(follow_files):
            while True:
                model = await prepare_pool_model(config, node.store, node.policies, model)
                async with run_in_background(keep_model_stored(node.store, model)):
                    await _serve_model(config, node, model, port, https, report_ready)

    data_directory = Path(config.data_directory)
    while True:
        async with open_node(config, identify_model(model)) as node:
            host, authority = node.address.host, node.state.authority
            https = HttpsPort(config, custom_tls_context, authority, node.policies, host)
            tasks = [serve_models(node, https.settings), https.follow_hosts_forever()]
            if config.discovery:
                name = node.credentials.identity.name
                tasks.append(announce_coordinator(authority.pool_id, name, node.address))
            async with run_in_background(*tasks):
                await run_concurrently(
                    wait_for_address_change(config, host),
                    node.rollback_detector.wait_until_sqlite_store_outdated(),
                    *([node.registration.wait_until_taken()] if node.registration else []),
                    return_when=asyncio.FIRST_COMPLETED,
                )
        (data_directory / STATE_FILE_NAME).stat()  # without it, `open_node` would create a pool
        check_mounts(data_directory)


async def _serve_model(
    config: CoordinatorConfig,
    node: CoordinatorNode,
    model: Model,
    port: HttpPort,
    https: HttpsSettings,
    report_ready: ReadyCallback,
) -> None:
    """Return when the pool's model has changed, or the store has proved to be outdated."""
    pool_settings = config.get_pool_settings()
    settings = CoordinatorSettings(
        node.credentials.identity.name,
        Address(config.host, config.port),
        node.address.host,
        pool_settings,
    )
    coordinator = Coordinator(
        settings,
        node.store,
        node.credentials,
        model,
        node.policies.get_revoked_certificates,
        node.member.is_voting if node.member else None,
        lambda: _read_lease_condition(node, model),
        lambda: node.policies.current.coordinators.values() if node.policies.current else (),
        WitnessService(node.guard, node.rollback_detector),
        lambda: node.policies.is_current and node.guard.state is StoreState.CURRENT,
    )
    api_keys = coordinator.api_keys
    model_changed = asyncio.Event()
    gateway = serve_gateway(
        coordinator,
        node.store,
        model,
        api_keys,
        port.address,
        https,
        pool_settings,
        Path(config.data_directory),
        port=port,
        model_changed=model_changed,
        has_pool_model=lambda: has_pool_model(config, node.store, node.policies, model),
        store_gate=node.guard,
        get_worker_token=lambda: _format_token(node, "worker"),
    )

    async def follow_model_change() -> None:
        await wait_for_model_change(config, node.policies, model)
        model_changed.set()
        port.server = None
        await asyncio.sleep(MODEL_CHANGE_DELAY_S)

    access_file = _maintain_access_file(config, node, api_keys, report_ready)
    # The gateway stops first, so that the ledger gets its last reports.
    async with run_in_background(coordinator.run()), run_in_background(gateway, access_file):
        await run_concurrently(
            follow_model_change(),
            node.guard.wait_until_newly_outdated(),
            return_when=asyncio.FIRST_COMPLETED,
        )


async def _read_lease_condition(node: CoordinatorNode, model: Model) -> dict[str, int] | None:
    if not await has_current_schema(node.store):
        return None
    name_condition = await node.registration.read_lease_condition() if node.registration else {}
    model_condition = await read_lease_condition(node.store, model)
    if name_condition is None or model_condition is None or not node.guard.is_current:
        return None
    return name_condition | model_condition


async def _wait_until_listening(address: Address) -> None:
    while True:
        await asyncio.sleep(0.05)
        with contextlib.suppress(OSError):
            _, writer = await asyncio.open_connection(*address)
            writer.close()
            return


async def _maintain_access_file(
    config: CoordinatorConfig, node: CoordinatorNode, api_keys: ApiKeys, report_ready: ReadyCallback
) -> None:
    """Keep the tokens in access.json valid, with the addresses of all coordinators."""
    await _wait_until_listening(Address(config.local_host, config.http_port))
    path = Path(config.data_directory) / ACCESS_FILE_NAME
    saved = read_access_file(path.parent)
    api_key, admin_key = (saved.api_key, saved.admin_key) if saved else (None, None)
    if saved is None and not node.state.is_joining:
        api_key = await retry_until_available(lambda: api_keys.create_key("default"))
        admin_key = await retry_until_available(lambda: api_keys.create_key("admin", is_admin=True))
    url = get_api_url(config, node.address.host)
    is_reported = has_write_failed = False
    while True:
        if node.policies.is_revoked(node.credentials.identity):
            raise LayerpoolError(f"coordinator {node.credentials.identity.name} is revoked")
        tokens = _format_token(node, "worker"), _format_token(node, "coordinator")
        access = AccessFile(url, api_key, admin_key, *tokens)
        if access != saved or node.state.is_joining:
            try:
                await asyncio.to_thread(write_document, path, access)
                if node.state.is_joining:  # from now on, a missing access.json requests new keys
                    state = msgspec.structs.replace(node.state, is_joining=False)
                    await asyncio.to_thread(write_document, path.with_name(STATE_FILE_NAME), state)
                    node.state.is_joining = False
            except OSError as error:
                if not has_write_failed:
                    logger.error("cannot write %s", describe_disk_error(error, path))
                has_write_failed = True
            else:
                saved, has_write_failed = access, False
        if not is_reported:
            report_ready(access, path)
            is_reported = True
        await asyncio.sleep(0.5)


def _format_token(node: CoordinatorNode, role: Role) -> str | None:
    return format_current_token(node.state.authority, node.policies.current, role)
