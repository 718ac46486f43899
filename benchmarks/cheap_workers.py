"""Runs many workers in one process, for many_workers.py.

They use the product's protocol, caches and kernel, but sleep for the cost model's time.
"""

from __future__ import annotations

import asyncio
import gc
import logging
import time
from collections.abc import Sequence
from pathlib import Path

from layerpool.desktop.operating_system import run_event_loop
from layerpool.environment import SYSTEM_ENVIRONMENT
from layerpool.models.interface import Backend, ModelManifest
from layerpool.models.synthetic.backend import SyntheticBackend
from layerpool.models.synthetic.config import parse_config
from layerpool.models.synthetic.cost import CpuBudget
from layerpool.security.enrollment import load_or_enroll
from layerpool.settings import Address, WorkerLimits, WorkerSettings
from layerpool.testbed.hosts.spec import WorkerSpec
from layerpool.worker.host import Host
from layerpool.worker.probes import link as link_probe
from layerpool.worker.service import Worker

DISK_BYTES = 10**9
LINK_SAMPLE = link_probe.LinkSample(125e6, 0.001, 10**6, 0.008)


class SleepingBudget(CpuBudget):
    def __init__(self, speed: float) -> None:
        super().__init__()
        self._speed = speed

    def spend_time(self, cost_s: float, start_cpu_s: float) -> None:
        if cost_s:
            time.sleep(cost_s / self._speed)


class SharedProcessHost(Host):
    def __init__(self, speed: float) -> None:
        self._speed = speed

    def create_backend(self, manifest: ModelManifest, thread_count: int) -> Backend:
        backend = SyntheticBackend(parse_config(manifest.config), None)
        backend.budget = SleepingBudget(self._speed)
        return backend

    def is_prefetch_enabled(self) -> bool:
        return False

    def get_resident_bytes(self) -> int:
        """The resident set of the process belongs to no single worker."""
        return 0


async def get_constant_link_sample(*_: object) -> link_probe.LinkSample:
    return LINK_SAMPLE


def run_workers(
    specs: Sequence[WorkerSpec], directory: Path, join_token: str, addresses: tuple[Address, ...]
) -> None:
    async def serve_workers() -> None:
        async with asyncio.TaskGroup() as tasks:
            for spec in specs:
                assert spec.memory_bytes is not None
                data_directory = directory / spec.name
                credentials = await load_or_enroll(data_directory, spec.name, join_token, addresses)
                listen_address = Address("127.0.0.1", 0)
                settings = WorkerSettings(spec.name, data_directory, listen_address, addresses)
                limits = WorkerLimits(spec.memory_bytes, DISK_BYTES)
                worker = Worker(settings, credentials, limits, SharedProcessHost(spec.speed))
                tasks.create_task(worker.run())

    directory.mkdir(parents=True)
    logging.basicConfig(filename=directory / "workers.log", format="%(asctime)s %(message)s")
    gc.disable()  # a collection would stall the heartbeats of all workers at once
    # A probe would measure the load of the shared cores, and add a TLS handshake to it.
    link_probe.measure_link = get_constant_link_sample
    # The speed probes must count the sleeps as computation.
    SYSTEM_ENVIRONMENT.get_thread_time_s = time.perf_counter  # type: ignore[method-assign]
    run_event_loop(serve_workers())
