"""A scenario's pool on simulated machines, with a method for each fault."""

from __future__ import annotations

import asyncio
import dataclasses
import math
from collections.abc import Callable, Coroutine
from pathlib import Path
from typing import Any, Literal, TypeVar

from layerpool.coordinator.service import Coordinator
from layerpool.errors import LayerpoolError
from layerpool.protocol.status import PoolStatus
from layerpool.settings import PoolSettings, WorkerLimits
from layerpool.simulation.disk import Disk, FileContent
from layerpool.simulation.links import Link
from layerpool.simulation.machines import (
    CoordinatorMachine,
    Machine,
    WorkerMachine,
    create_worker_settings,
)
from layerpool.simulation.size_only import Processor, SizeOnlyHost, SizeOnlyModel
from layerpool.simulation.store import STORE_HOST
from layerpool.simulation.world import World
from layerpool.testbed.admin import REQUEST_TIMEOUT_S, AdminClient, AdminError
from layerpool.testbed.hosts.interface import Pool
from layerpool.testbed.hosts.namespaces import UNLIMITED_BYTES_PER_S, compute_burst_bytes
from layerpool.testbed.hosts.preload import Preloader
from layerpool.testbed.hosts.spec import PoolSpec, WorkerSpec
from layerpool.testbed.scenario import LOAD_GENERATOR, ORIGIN, ModelTable

DEFAULT_DISK_BYTES = 10**13
STORE_ELECTION_S = 1.5

Result = TypeVar("Result")


class SimulatedPool(Pool):
    def __init__(self, world: World, spec: PoolSpec, table: ModelTable) -> None:
        self.world = world
        self.spec = spec
        self.local_hosts = spec.host_names
        self.admin = _SimulatedAdminClient(self)
        world.network.switches_by_host = spec.switches_by_host
        self.model: SizeOnlyModel = SizeOnlyModel(table, spec.options.scale, has_weights=True)
        model = SizeOnlyModel(table, spec.options.scale, has_weights=False)
        self.coordinators = [
            CoordinatorMachine(world, name, UNLIMITED_BYTES_PER_S, _create_settings(spec), model)
            for name in spec.coordinator_names
        ]
        self.processors: dict[str, Processor] = {}
        self.workers = {worker.name: self._create_worker(worker) for worker in spec.workers}
        self._origin = self._create_worker(WorkerSpec(ORIGIN))
        self.machines: dict[str, Machine] = {
            machine.name: machine
            for machine in [*self.coordinators, self._origin, *self.workers.values()]
        }
        self._snapshots: dict[str, dict[str, FileContent]] = {}
        self._requested_pairs: set[tuple[str, str]] = set()
        self._blocked_pairs: list[tuple[str, str]] = []  # with those of the store
        self._store_leader = spec.coordinator_names[0]

    def _create_worker(self, worker: WorkerSpec) -> WorkerMachine:
        spec, name = self.spec, worker.name
        processor = Processor(name, worker.speed, spec.speed_noise, self.world.seed)
        self.processors[name] = processor
        settings = dataclasses.replace(
            create_worker_settings(name, self.coordinators),
            failure_domain=worker.failure_domain or "",
            switch=spec.get_switch_label(worker),
            origin_directory=Path(ORIGIN) if name == ORIGIN else None,
        )
        return WorkerMachine(
            self.world,
            settings,
            UNLIMITED_BYTES_PER_S,
            WorkerLimits(worker.memory_bytes or 0, spec.disk_bytes or DEFAULT_DISK_BYTES),
            Disk(self.world, spec.disk_bytes_per_s or UNLIMITED_BYTES_PER_S),
            lambda machine: SizeOnlyHost(machine, self.model, processor),
        )

    def start(self) -> None:
        self.set_links_limited(False)
        offline_names = {worker.name for worker in self.spec.workers if not worker.is_online}
        for name in self.machines:
            if name not in offline_names:
                self.start_host(name)

    def is_reachable(self, machine: Machine) -> bool:
        """Return whether the machine answers the clients."""
        pairs = (LOAD_GENERATOR, machine.name), (machine.name, LOAD_GENERATOR)
        return self._requested_pairs.isdisjoint(pairs) and not machine.process.is_frozen

    @property
    def has_link_control(self) -> bool:
        return True

    def read_link_bytes(self) -> dict[str, tuple[int, int]]:
        return _read_transmitted_bytes(self.world.network.links)

    def read_uplink_bytes(self) -> dict[str, tuple[int, int]]:
        return _read_transmitted_bytes(self.world.network.uplinks)

    def set_cost_scale(self, cost_scale: float) -> None:
        for processor in self.processors.values():
            processor.cost_scale = max(cost_scale, self.world.hardware.min_cost_scale)

    def set_links_limited(self, is_limited: bool) -> None:
        for host in self.machines:
            self.limit_link(host, None if is_limited else UNLIMITED_BYTES_PER_S)
        network, hardware = self.world.network, self.world.hardware
        for switch, bytes_per_s in self.spec.uplink_bytes_per_s.items():
            network.set_uplink_rate(switch, bytes_per_s if is_limited else UNLIMITED_BYTES_PER_S)
        network.delay_factor = 1.0 if is_limited else hardware.unlimited_delay_factor
        for host, (outgoing, _) in network.links.items():
            # Two offload packets, whose size the testbed derives from the spec's rate.
            outgoing.flow_queue_bytes = compute_burst_bytes(self.spec.get_link_rate(host) or 0)
            outgoing.flow_bytes_per_s = hardware.flow_bytes_per_s if is_limited else math.inf

    def set_prefetch_enabled(self, is_enabled: bool) -> None:
        for machine in self.workers.values():
            machine.is_prefetch_enabled = is_enabled

    def limit_link(self, host: str, bytes_per_s: float | None) -> None:
        bytes_per_s = bytes_per_s or self.spec.get_link_rate(host) or UNLIMITED_BYTES_PER_S
        self.world.network.set_link_rate(host, bytes_per_s)

    def limit_memory(self, host: str, memory_bytes: int | None) -> None:
        machine = self.workers[host]
        worker = next(worker for worker in self.spec.workers if worker.name == host)
        memory_bytes = memory_bytes or worker.memory_bytes or 0
        machine.set_limits(dataclasses.replace(machine.limits, memory_bytes=memory_bytes))

    def reclaim_host(self, host: str, is_reclaimed: bool = True) -> None:
        machine = self.workers[host]
        machine.set_limits(dataclasses.replace(machine.limits, is_paused=is_reclaimed))

    def set_blocked_pairs(self, pairs: set[tuple[str, str]]) -> None:
        self._requested_pairs = pairs
        self._update_partitions()

    def throttle_host(self, host: str, factor: float) -> None:
        self.machines[host].set_throttle(factor)

    def start_host(self, host: str) -> None:
        self.machines[host].start_process()
        self._update_partitions()

    def pause_host(self, host: str) -> None:
        self.machines[host].process.set_frozen(True)
        self._update_partitions()

    def resume_host(self, host: str) -> None:
        self.machines[host].process.set_frozen(False)
        self._update_partitions()

    def kill_host(self, host: str, disk: Literal["keep", "empty", "old"] = "keep") -> None:
        self.machines[host].process.kill()
        if disk != "keep" and host in self.workers:
            self.workers[host].disk.files = dict(self._snapshots[host]) if disk == "old" else {}
        self._update_partitions()

    def snapshot_disk(self, host: str) -> None:
        if host in self.workers:
            self._snapshots[host] = dict(self.workers[host].disk.files)

    def _update_partitions(self) -> None:
        """Apply the requested partitions, and cut the minority off from the store.

        Each coordinator runs a member of the store, and needs a majority of the members.
        """
        names = [
            machine.name
            for machine in self.coordinators
            if machine.process.is_alive and not machine.process.is_frozen
        ]
        blocked = self._requested_pairs | {
            (destination, source) for source, destination in self._requested_pairs
        }
        majority = [
            name
            for name in names
            if 2 * sum((name, other) not in blocked for other in names) > len(self.coordinators)
        ]
        pairs = [(name, STORE_HOST) for name in self.spec.coordinator_names if name not in majority]
        previous_pairs, self._blocked_pairs = self._blocked_pairs, [*self._requested_pairs, *pairs]
        self.world.network.block_pairs(self._blocked_pairs)
        self.world.network.unblock_pairs(previous_pairs)
        if self._store_leader not in majority:
            self._store_leader = majority[0] if majority else ""
            self.world.store.elect_leader(self.world.driver, STORE_ELECTION_S)


class SimulatedPreloader(Preloader):
    def __init__(self, pool: SimulatedPool) -> None:
        super().__init__(pool)
        self._pool = pool

    def _write_layer(self, host: str, layer: int) -> None:
        file = self._pool.model.manifest.layers[layer]
        self._pool.workers[host].disk.files[f"{file.digest}.bin"] = FileContent(file.size_bytes)


class _SimulatedAdminClient(AdminClient):
    """Calls the coordinators without HTTP."""

    def __init__(self, pool: SimulatedPool) -> None:
        self._pool = pool

    def get_status(self) -> PoolStatus:
        return self._call_coordinator(Coordinator.get_status)

    def is_ready(self) -> bool:
        return all(
            machine.service and machine.service.is_ready() for machine in self._pool.coordinators
        )

    def set_drained(self, node: str, is_drained: bool) -> None:
        self._call_coordinator(
            lambda service: service.set_drained(node, is_drained, service.api_keys.store.commit)
        )

    def set_rebalancing(self, is_enabled: bool) -> None:
        self._call_coordinator(
            lambda service: service.set_rebalancing(is_enabled, service.api_keys.store.commit)
        )

    def _call_coordinator(
        self, call: Callable[[Coordinator], Coroutine[Any, Any, Result]]
    ) -> Result:
        pool, thread = self._pool, self._pool.world.thread
        for machine in pool.coordinators:
            if (service := machine.service) and pool.is_reachable(machine):
                task = machine.process.create_task(call(service))
                thread.process.create_task(
                    asyncio.wait([task], timeout=REQUEST_TIMEOUT_S)
                ).add_done_callback(lambda _: thread.resume())
                thread.block()
                is_answered = task.done() and not task.cancelled()
                if is_answered and not isinstance(task.exception(), LayerpoolError):
                    return task.result()
                task.cancel()
        raise AdminError("no coordinator answered")


def _read_transmitted_bytes(links: dict[str, tuple[Link, Link]]) -> dict[str, tuple[int, int]]:
    return {
        name: (outgoing.transmitted_bytes, incoming.transmitted_bytes)
        for name, (outgoing, incoming) in links.items()
    }


def _create_settings(spec: PoolSpec) -> PoolSettings:
    options, defaults = spec.options, PoolSettings()
    return PoolSettings(
        pipeline_count=options.pipeline_count or None,
        standby_mode=options.standby_mode or defaults.standby_mode,
        cutover_mode=options.cutover_mode or defaults.cutover_mode,
        prefix_reuse=options.prefix_reuse,
        speculation=False,  # a lookup would predict the placeholder tokens of a conversation
        min_worker_count=sum(worker.is_online for worker in spec.workers),
    )
