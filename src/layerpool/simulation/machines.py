"""Simulated machines, each of which runs one production process at a time."""

from __future__ import annotations

import asyncio
import random
import ssl
from collections.abc import Callable, Coroutine, Sequence
from pathlib import Path
from typing import Any, cast

from layerpool.coordinator.service import Coordinator
from layerpool.gateway.metrics import Metrics
from layerpool.gateway.requests.admission import Admissions
from layerpool.gateway.requests.registry import GenerationRegistry
from layerpool.models.checksums import RowChecksumFunction
from layerpool.models.interface import Model
from layerpool.protocol.messages import RevokedCertificates
from layerpool.security.interface import PeerIdentity
from layerpool.settings import (
    DEFAULT_COORDINATOR_PORT,
    DEFAULT_WORKER_PORT,
    RUNTIME_ALLOWANCE_BYTES,
    Address,
    CoordinatorSettings,
    PoolSettings,
    WorkerLimits,
    WorkerSettings,
)
from layerpool.simulation.disk import Disk
from layerpool.simulation.process import QUOTA_PERIOD_S, Process
from layerpool.simulation.store import StoreClient
from layerpool.simulation.world import World
from layerpool.worker.host import Host
from layerpool.worker.node import WorkerNode
from layerpool.worker.pages import CacheMemory
from layerpool.worker.runtime import WorkerRuntime
from layerpool.worker.service import Worker

MAX_CLOCK_OFFSET_S = 1e5


class HostNameCredentials:
    """Implements `Credentials`. A certificate is the name of its host."""

    pool_id = "simulated-pool"
    server_context = client_context = cast("ssl.SSLContext", True)

    def identify_peer(self, certificate_der: bytes) -> PeerIdentity:
        name = certificate_der.decode()
        return PeerIdentity(
            name, "coordinator" if name.startswith("coordinator-") else "worker", name
        )


class Machine:
    def __init__(self, world: World, name: str, link_bytes_per_s: float) -> None:
        self.world = world
        self.name = name
        self.generator = random.Random(f"{world.seed} {name}")
        self.is_removed = False  # for good: `start_process` has no effect
        self.process = Process(world.clock, name, self.generator, world.network)
        self.process.is_alive = False
        self._quota_s: float | None = None
        world.network.set_link_rate(name, link_bytes_per_s)

    def start_process(self) -> None:
        if not self.is_removed and not self.process.is_alive:
            world, offset_s = self.world, self.generator.uniform(5, MAX_CLOCK_OFFSET_S)
            self.process = Process(world.clock, self.name, self.generator, world.network, offset_s)
            self.process.quota_s = self._quota_s
            self._discard_service()
            self.start_task(self._start_service())

    def set_throttle(self, factor: float) -> None:
        """Limit this and later processes to `factor` of one core. 1 removes the limit."""
        self.process.quota_s = self._quota_s = factor * QUOTA_PERIOD_S if factor < 1 else None

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        """Start a task that must run for as long as the process does."""
        process = self.process

        def report_exit(task: asyncio.Task[None]) -> None:
            if process.is_alive:
                error = None if task.cancelled() else task.exception()
                process.clock.record_error(error or AssertionError(f"{self.name} stopped"))

        process.create_task(coroutine).add_done_callback(report_exit)

    async def _start_service(self) -> None:
        await asyncio.sleep(self.world.hardware.start_delay_s * self.generator.uniform(0.5, 1.5))
        await self._run_service()

    def _discard_service(self) -> None:
        raise NotImplementedError

    async def _run_service(self) -> None:
        raise NotImplementedError


class CoordinatorMachine(Machine):
    """Runs a coordinator, and its gateway without HTTP."""

    registry: GenerationRegistry  # these two exist together with `service`
    admissions: Admissions

    def __init__(
        self, world: World, name: str, link_bytes_per_s: float, settings: PoolSettings, model: Model
    ) -> None:
        super().__init__(world, name, link_bytes_per_s)
        self.address = Address(name, DEFAULT_COORDINATOR_PORT)
        self.model = model
        self.settings = CoordinatorSettings(name, self.address, name, settings)
        self._service: Coordinator | None = None

    @property
    def service(self) -> Coordinator | None:
        return self._service if self.process.is_alive else None

    def _discard_service(self) -> None:
        self._service = None

    def _start_gateway(self, service: Coordinator, store: StoreClient) -> None:
        metrics = Metrics(self.model.manifest.name)
        self.registry = GenerationRegistry(
            service, store, self.model, service.api_keys, metrics, self.settings.pool
        )
        self.admissions = Admissions(self.registry)
        self.start_task(self.registry.supervise_forever())
        self.start_task(service.api_keys.synchronize_forever())

    async def _run_service(self) -> None:
        store = StoreClient(self.world.store, self.world.network, self.process)
        self._service = Coordinator(
            self.settings, store, HostNameCredentials(), self.model, RevokedCertificates
        )
        self._start_gateway(self._service, store)
        await self._service.run()


class WorkerMachine(Machine):
    def __init__(
        self,
        world: World,
        settings: WorkerSettings,
        link_bytes_per_s: float,
        limits: WorkerLimits,
        disk: Disk,
        create_host: Callable[[WorkerMachine], Host],
    ) -> None:
        super().__init__(world, settings.name, link_bytes_per_s)
        self.disk = disk
        self.limits = limits
        self.is_prefetch_enabled = True
        self._settings = settings
        self._create_host = create_host
        self._service: Worker | None = None

    @property
    def service(self) -> Worker | None:
        return self._service if self.process.is_alive else None

    @property
    def runtime(self) -> WorkerRuntime | None:
        return self._service._runtime if self._service and self.process.is_alive else None

    @property
    def node(self) -> WorkerNode | None:
        return runtime.node if (runtime := self.runtime) else None

    def set_limits(self, limits: WorkerLimits) -> None:
        self.limits = limits
        if service := self.service:
            self.process.call_soon(service.set_limits, limits)

    def _discard_service(self) -> None:
        self._service = None

    async def _run_service(self) -> None:
        host = self._create_host(self)
        self._service = Worker(self._settings, HostNameCredentials(), self.limits, host)
        await self._service.run()


def create_worker_settings(name: str, coordinators: Sequence[CoordinatorMachine]) -> WorkerSettings:
    addresses = tuple(machine.address for machine in coordinators)
    return WorkerSettings(name, Path(name), Address(name, DEFAULT_WORKER_PORT), addresses)


class SimulatedHost(Host):
    """Subclasses supply the model."""

    row_checksum_function: RowChecksumFunction | None = None  # of those that are its backend

    def __init__(self, machine: WorkerMachine) -> None:
        self.machine = machine

    def open_directory(self, path: Path) -> Disk:
        return self.machine.disk

    def set_spare_memory(self, size_bytes: int) -> None:
        """Do nothing, since a simulated backend has no workspace."""

    def is_prefetch_enabled(self) -> bool:
        return self.machine.is_prefetch_enabled

    def write_state(self, path: Path, state: object) -> None:
        pass

    def populate_pages(
        self,
        get_memory: Callable[[], CacheMemory | None],
        byte_ranges: list[tuple[int, int]],
        is_throttled: bool,
    ) -> None:
        pass

    def get_unreleased_bytes(self) -> int:
        return 0

    def get_resident_bytes(self) -> int:
        if (node := self.machine.node) is None:
            return 0
        weight_bytes = sum(self.get_layer_bytes(layer) for layer in node.layers)
        return RUNTIME_ALLOWANCE_BYTES // 2 + weight_bytes + node.caches.resident_bytes

    def get_layer_bytes(self, layer: int) -> int:
        raise NotImplementedError
