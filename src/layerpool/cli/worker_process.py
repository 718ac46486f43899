"""Assembles a worker process from its configuration."""

import asyncio
import dataclasses
import gc
import logging
from collections.abc import Callable
from pathlib import Path

from layerpool.desktop.clones import EnrollmentFile
from layerpool.desktop.config import WorkerConfig, get_default_name, get_default_thread_count
from layerpool.desktop.discovery import browse_coordinators
from layerpool.desktop.joining import CoordinatorAddresses, read_join_token
from layerpool.desktop.limits import LimitSampler
from layerpool.desktop.logs import log_in_background
from layerpool.desktop.operating_system import run_event_loop
from layerpool.desktop.supervisor import (
    ShutdownRequest,
    apply_limits_until_shutdown,
    drain_worker,
    handle_termination_signals,
)
from layerpool.errors import LayerpoolError, ModelChangedError
from layerpool.security.credentials import NodeCredentials
from layerpool.security.enrollment import CloneEvidence, load_or_enroll
from layerpool.security.tokens import parse_join_token
from layerpool.settings import Address, WorkerSettings
from layerpool.transport.tasks import run_in_background
from layerpool.worker.disk_profile import create_host
from layerpool.worker.service import ADDRESS_FILE_NAME, Worker

CPU_LIMIT_POLL_INTERVAL_S = 2.0

logger = logging.getLogger(__name__)


class EnrolledAgainError(Exception):
    """Ends a `Worker`, which has one identity; its caller starts another one."""


async def _discover_coordinators(
    config: WorkerConfig, pool_id: str, add_address: Callable[[Address], None]
) -> None:
    if config.discovery:
        host = None if config.host == "0.0.0.0" else config.host
        await browse_coordinators(pool_id, add_address, host)


async def _enroll_worker(
    config: WorkerConfig, addresses: CoordinatorAddresses, has_name_conflict: bool = False
) -> NodeCredentials:
    data_directory, default_name = Path(config.data_directory), get_default_name("worker")
    enrollment = EnrollmentFile(data_directory)
    evidence = CloneEvidence.HOST_NAME if enrollment.is_from_another_host else CloneEvidence.NONE
    if has_name_conflict:
        evidence = CloneEvidence.NAME_CONFLICT
    credentials = await load_or_enroll(
        data_directory, config.name, read_join_token(config), addresses, default_name, evidence
    )
    enrollment.record_node_name(credentials.identity.name)
    return credentials


async def _resolve_name_conflict(
    config: WorkerConfig, worker: Worker, name: str, addresses: CoordinatorAddresses
) -> None:
    """After a name conflict, enroll under another name if the name is not configured.

    Otherwise the worker keeps retrying, and logs the refusal, which names the remedy.
    """
    await worker.name_conflict.wait()
    if config.name is None:
        try:
            credentials = await _enroll_worker(config, addresses, has_name_conflict=True)
        except LayerpoolError as error:
            logger.warning("cannot enroll under another name than %s: %s", name, error)
            return
        if credentials.identity.name != name:
            logger.warning("another desktop runs as %s, so this one has enrolled again", name)
            raise EnrolledAgainError


async def _follow_cpu_limits(config: WorkerConfig, worker: Worker) -> None:
    applied_count = None
    while config.threads is None:
        if (thread_count := get_default_thread_count()) != applied_count:
            logger.info("compute threads: %d", thread_count)
            worker.set_thread_count(applied_count := thread_count)
        await asyncio.sleep(CPU_LIMIT_POLL_INTERVAL_S)


async def _join_pool(config: WorkerConfig) -> tuple[NodeCredentials, CoordinatorAddresses]:
    token_text = read_join_token(config)
    token = None if token_text is None else parse_join_token(token_text)
    data_directory = Path(config.data_directory)
    addresses = CoordinatorAddresses(config, token, data_directory / ADDRESS_FILE_NAME)
    add_address = addresses.add_discovered_address
    discovery = [_discover_coordinators(config, token.pool_id, add_address)] if token else []
    async with run_in_background(*discovery):
        credentials = await _enroll_worker(config, addresses)
    if not list(addresses):
        message = (
            f"{data_directory / ADDRESS_FILE_NAME} has no coordinator address; "
            "pass --coordinator HOST:PORT or --join TOKEN once"
        )
        if not config.discovery:
            raise LayerpoolError(message)
        logger.warning("%s, unless mDNS finds one", message)
    addresses.save_addresses()
    return credentials, addresses


async def _serve_worker(config: WorkerConfig) -> None:
    sampler = LimitSampler(config)
    credentials, addresses = await _join_pool(config)
    settings = WorkerSettings(
        name=credentials.identity.name,
        data_directory=Path(config.data_directory),
        listen_address=Address(config.host, config.port),
        coordinator_addresses=tuple(addresses),
        advertised_host=config.advertise_host,
        thread_count=config.threads or get_default_thread_count(),
        origin_directory=None if config.origin is None else Path(config.origin),
        failure_domain=config.failure_domain,
        switch=config.switch,
    )
    logger.info(
        "worker %s of pool %s uses %s", settings.name, credentials.pool_id, config.data_directory
    )

    gc.freeze()  # a collection of the imported modules' objects would stall the stage for 60 ms
    model_digest = ""
    with handle_termination_signals() as shutdown:
        while not shutdown.requested.is_set():
            settings = dataclasses.replace(settings, coordinator_addresses=tuple(addresses))
            try:
                await _serve_model(
                    config, settings, credentials, addresses, sampler, shutdown, model_digest
                )
            except* ModelChangedError as errors:
                error: Exception = errors
                while isinstance(error, ExceptionGroup):
                    error = error.exceptions[0]
                assert isinstance(error, ModelChangedError)
                logger.info("%s", error)
                model_digest = error.model_digest
                del error  # its traceback refers to the previous model's weights
            except* EnrolledAgainError:
                credentials = await _enroll_worker(config, addresses)  # loads the new ones
                settings = dataclasses.replace(settings, name=credentials.identity.name)
            gc.collect()  # frees the previous model's weights and caches


async def _serve_model(
    config: WorkerConfig,
    settings: WorkerSettings,
    credentials: NodeCredentials,
    addresses: CoordinatorAddresses,
    sampler: LimitSampler,
    shutdown: ShutdownRequest,
    model_digest: str,
) -> None:
    """Return after a shutdown, or raise `ModelChangedError` or `EnrolledAgainError`."""

    def add_address(address: Address) -> None:
        if address not in addresses:
            logger.info("discovered a coordinator at %s", address)
            addresses.add_discovered_address(address)
            worker.add_coordinator_address(address)

    def apply_pool_limits(content: bytes) -> None:
        """Apply the limits at once, so that a worker that connects in a pause gets no layers."""
        sampler.set_pool_limits(content)
        if not shutdown.requested.is_set():
            worker.set_limits(sampler.measure_limits())

    limits = sampler.sample_limits()
    worker = Worker(settings, credentials, limits, create_host(), model_digest, apply_pool_limits)
    async with run_in_background(
        worker.run(),
        sampler.monitor_desktop(),
        credentials.renew_forever(),
        _discover_coordinators(config, credentials.pool_id, add_address),
        _resolve_name_conflict(config, worker, settings.name, addresses),
        _follow_cpu_limits(config, worker),
    ):
        await apply_limits_until_shutdown(worker, sampler.poll_limits, shutdown, config.keep_awake)
        await drain_worker(worker, sampler.poll_limits, shutdown, config.shutdown_timeout_s)


def run_worker_process(config: WorkerConfig) -> None:
    with log_in_background():
        run_event_loop(_serve_worker(config))
