"""Assembles a worker process from its configuration."""

import asyncio
import sys
from pathlib import Path

from layerpool.desktop.config import WorkerConfig
from layerpool.desktop.discovery import browse_coordinators
from layerpool.desktop.joining import read_join_token, read_saved_addresses, save_addresses
from layerpool.desktop.limits import LimitSampler
from layerpool.desktop.network import parse_coordinator_address
from layerpool.desktop.supervisor import (
    apply_limits_until_shutdown,
    drain_worker,
    handle_termination_signals,
)
from layerpool.security.enrollment import load_or_enroll
from layerpool.security.tokens import parse_join_token
from layerpool.settings import Address, WorkerSettings
from layerpool.worker.service import Worker


async def _serve_worker(config: WorkerConfig) -> None:
    data_directory = Path(config.data_directory)
    sampler = LimitSampler(config)
    token_text = read_join_token(config)
    addresses = [parse_coordinator_address(text) for text in config.coordinators]
    if token_text is not None:
        addresses += parse_join_token(token_text).addresses
    addresses = list(dict.fromkeys(addresses + read_saved_addresses(data_directory)))
    credentials = await load_or_enroll(data_directory, config.name, token_text, addresses)
    save_addresses(data_directory, addresses)
    settings = WorkerSettings(
        name=config.name,
        data_directory=data_directory,
        listen_address=Address(config.host, config.port),
        coordinator_addresses=tuple(addresses),
        advertised_host=config.advertise_host,
        thread_count=config.threads,
        origin_directory=None if config.origin is None else Path(config.origin),
    )
    worker = Worker(settings, credentials, sampler.sample_limits())
    coroutines = [worker.run(), credentials.renew_forever()]
    if config.discovery:
        host = None if config.host == "0.0.0.0" else config.host
        coroutines.append(
            browse_coordinators(credentials.pool_id, worker.add_coordinator_address, host)
        )
    with handle_termination_signals() as shutdown:
        async with asyncio.TaskGroup() as task_group:
            tasks = [task_group.create_task(coroutine) for coroutine in coroutines]
            await apply_limits_until_shutdown(
                worker, sampler.sample_limits, shutdown, config.keep_awake
            )
            await drain_worker(worker, sampler.sample_limits(), shutdown, config.shutdown_timeout_s)
            for task in tasks:
                task.cancel()


def run_worker_process(config: WorkerConfig) -> None:
    if sys.platform == "win32":
        asyncio.run(_serve_worker(config))
    else:
        import uvloop

        uvloop.run(_serve_worker(config))
