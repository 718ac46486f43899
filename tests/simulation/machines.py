"""Simulated machines, each of which runs one production process at a time."""

import random
from types import SimpleNamespace

from layerpool.coordinator.service import Coordinator
from layerpool.gateway.registry import GenerationRegistry
from layerpool.gateway.request_store import RequestStore
from layerpool.protocol.messages import RevokedCertificates
from layerpool.settings import (
    RUNTIME_ALLOWANCE_BYTES,
    Address,
    CoordinatorSettings,
    WorkerLimits,
    WorkerSettings,
)
from layerpool.worker.service import Worker
from tests.simulation.environment import MemoryPath
from tests.simulation.loop import Process
from tests.simulation.network import Credentials
from tests.simulation.store import StoreClient

PORT = 7400
RETENTION_S = 3600.0


class NullRecorder:
    """Stands in for the gateway's metrics and usage counters."""

    def __getattr__(self, name):
        return lambda *arguments, **options: None


class Machine:
    def __init__(self, pool, name):
        self.pool = pool
        self.name = name
        self.random = random.Random(f"{pool.seed} {name}")
        self.is_removed = False
        self.process = None
        self.service = None

    @property
    def is_alive(self):
        return self.service is not None and self.process.is_alive

    def start_process(self):
        if not self.is_removed and not (self.process and self.process.is_alive):
            clock_offset_s = self.random.uniform(5, 1e5)
            self.service = None
            self.process = Process(
                self.pool.simulator, self.name, clock_offset_s, self.pool.network
            )
            self.process.machine = self
            self.start_task(self._run_service())

    def start_task(self, coroutine):
        """Start a task that must run for as long as the process does."""
        process = self.process

        def report_exit(task):
            if process.is_alive:
                error = AssertionError(f"{self.name} stopped") if task.cancelled() else None
                self.pool.simulator.record_error(error or task.exception())

        process.create_task(coroutine).add_done_callback(report_exit)


class WorkerMachine(Machine):
    def __init__(self, pool, name, speed, memory_bytes):
        super().__init__(pool, name)
        self.speed = self.base_speed = speed
        self.memory_bytes = self.base_memory_bytes = self.max_memory_bytes = memory_bytes
        self.is_paused = self.is_always_paused = False
        self.disk = {}

    @property
    def runtime(self):
        return self.service._runtime if self.is_alive else None

    @property
    def node(self):
        return self.runtime and self.runtime.node

    @property
    def incarnation(self):
        return self.service._endpoint.incarnation

    def apply_limits(self):
        self.max_memory_bytes = max(self.max_memory_bytes, self.memory_bytes)
        if self.is_alive:
            self.process.call_soon(self.service.set_limits, self._create_limits())

    def _create_limits(self):
        is_paused = self.is_paused or self.is_always_paused
        return WorkerLimits(RUNTIME_ALLOWANCE_BYTES + self.memory_bytes, 10**9, 1.0, is_paused)

    async def _run_service(self):
        addresses = tuple(Address(machine.name, PORT) for machine in self.pool.coordinators)
        settings = WorkerSettings(
            self.name, MemoryPath(self.disk), Address(self.name, PORT), addresses
        )
        self.service = Worker(settings, Credentials(), self._create_limits())
        await self.service.run()


class CoordinatorMachine(Machine):
    """Runs the gateway's request handling too, without HTTP."""

    @property
    def leaders(self):
        return list(self.service._leaders.values()) if self.is_alive else []

    async def _run_service(self):
        pool, recorder = self.pool, NullRecorder()
        store = StoreClient(pool.store, pool.network, self.process, pool.store_latency_s)
        settings = CoordinatorSettings(
            self.name, Address(self.name, PORT), self.name, pool.settings
        )
        self.service = Coordinator(settings, store, Credentials(), pool.model, RevokedCertificates)
        requests = RequestStore(store)
        api_keys = SimpleNamespace(add_usage=recorder.add_usage, is_revoked=lambda key_id: False)
        stall_timeout_s = pool.settings.stall_timeout_s
        self.registry = GenerationRegistry(
            self.service, requests, pool.model, api_keys, recorder, stall_timeout_s, RETENTION_S
        )
        self.start_task(requests.write_forever())
        self.start_task(self.registry.supervise_forever())
        await self.service.run()
