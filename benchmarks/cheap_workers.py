"""Runs many workers in one process, for many_workers.py.

They use the product's protocol, caches and kernel, but sleep for the cost model's time, and
connect to each other without TLS. Each has a loopback address of its own, which needs Linux.
"""

from __future__ import annotations

import asyncio
import gc
import logging
import time
from collections.abc import Callable, Sequence
from ipaddress import IPv4Address
from pathlib import Path

from layerpool.desktop.operating_system import run_event_loop
from layerpool.environment import SYSTEM_ENVIRONMENT
from layerpool.models.interface import YIELD_INTERVAL_S, Backend, ModelManifest, YieldCallback
from layerpool.models.synthetic.backend import SyntheticBackend
from layerpool.models.synthetic.config import parse_config
from layerpool.models.synthetic.cost import CpuBudget
from layerpool.security.enrollment import load_or_enroll
from layerpool.security.interface import PeerIdentity
from layerpool.settings import Address, WorkerLimits, WorkerSettings
from layerpool.testbed.hosts.spec import WorkerSpec
from layerpool.transport.endpoint import Endpoint
from layerpool.transport.frame_reader import FrameReader
from layerpool.worker import service
from layerpool.worker.host import Host
from layerpool.worker.probes import link as link_probe

NAME_PREFIX = "desk-"
FIRST_HOST = IPv4Address("127.1.0.1")
DISK_BYTES = 10**9
LINK_SAMPLE = link_probe.LinkSample(125e6, 0.001, 10**6, 0.008)


class SleepingBudget(CpuBudget):
    def __init__(self, speed: float) -> None:
        super().__init__()
        self._speed = speed

    def spend_time(
        self, cost_s: float, start_cpu_s: float, yield_thread: YieldCallback | None = None
    ) -> None:
        remaining_s = cost_s / self._speed
        while yield_thread and remaining_s > YIELD_INTERVAL_S:
            start_s = time.monotonic()
            time.sleep(YIELD_INTERVAL_S)
            remaining_s -= time.monotonic() - start_s
            yield_thread()
        if remaining_s > 0:
            time.sleep(remaining_s)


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


class LoopbackEndpoint(Endpoint):
    """Identifies other cheap workers by their addresses. Their handshakes would take every core."""

    async def _create_transport(self, address: Address) -> tuple[asyncio.Transport, FrameReader]:
        if IPv4Address(address.host) < FIRST_HOST:
            return await super()._create_transport(address)
        loop, local_address = asyncio.get_running_loop(), (get_host(self.name), 0)
        return await loop.create_connection(FrameReader, *address, local_addr=local_address)

    async def _create_server(
        self, create_reader: Callable[[], FrameReader], address: Address
    ) -> asyncio.Server:
        return await asyncio.get_running_loop().create_server(create_reader, *address)

    def _identify_peer(self, transport: asyncio.Transport) -> PeerIdentity:
        if transport.get_extra_info("ssl_object"):
            return super()._identify_peer(transport)
        host, _ = transport.get_extra_info("peername") or (FIRST_HOST, 0)  # None after a reset
        name = f"{NAME_PREFIX}{int(IPv4Address(host)) - int(FIRST_HOST)}"
        return self._credentials.identity._replace(name=name)


def get_host(name: str) -> str:
    return str(FIRST_HOST + int(name.removeprefix(NAME_PREFIX)))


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
                host = get_host(spec.name)
                settings = WorkerSettings(
                    spec.name,
                    data_directory,
                    Address(host, 0),
                    addresses,
                    advertised_host=host,
                    switch=spec.switch or "",
                )
                limits = WorkerLimits(spec.memory_bytes, DISK_BYTES)
                worker = service.Worker(
                    settings, credentials, limits, SharedProcessHost(spec.speed)
                )
                tasks.create_task(worker.run())

    directory.mkdir(parents=True)
    logging.basicConfig(filename=directory / "workers.log", format="%(asctime)s %(message)s")
    gc.disable()  # a collection would stall the heartbeats of all workers at once
    service.Endpoint = LoopbackEndpoint  # type: ignore[attr-defined, misc]
    # A probe would measure the load of the shared cores.
    link_probe.measure_link = get_constant_link_sample
    # The speed probes must count the sleeps as computation.
    SYSTEM_ENVIRONMENT.get_thread_time_s = time.perf_counter  # type: ignore[method-assign]
    run_event_loop(serve_workers())
