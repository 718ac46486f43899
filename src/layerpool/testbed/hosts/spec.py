"""What a `LocalPool` starts."""

from __future__ import annotations

from collections.abc import Mapping
from dataclasses import dataclass, field, replace
from pathlib import Path

from layerpool.settings import RUNTIME_ALLOWANCE_BYTES
from layerpool.testbed.options import PoolOptions
from layerpool.testbed.scenario import ORIGIN, Scenario, list_coordinator_names


@dataclass(frozen=True)
class WorkerSpec:
    name: str
    memory_bytes: int | None = None  # resident limit; None: the worker's default
    speed: float = 1.0  # affects synthetic models only
    link_bytes_per_s: float | None = None  # None: that of the pool
    is_online: bool = True
    environment: Mapping[str, str] = field(default_factory=dict)
    failure_domain: str | None = None
    switch: str | None = None  # a key of `PoolSpec.uplink_bytes_per_s`; None: the core


@dataclass(frozen=True)
class PoolSpec:
    model_path: Path
    workers: tuple[WorkerSpec, ...]
    coordinator_count: int = 1
    link_bytes_per_s: float | None = None  # None: loopback; else namespaces where available
    speed_noise: float = 0.0
    seed: int = 0
    options: PoolOptions = field(default_factory=PoolOptions)
    coordinator_arguments: tuple[str, ...] = ()
    preferred_http_port: int | None = None  # of the first coordinator on loopback, if it is free
    disk_bytes: int | None = None  # of each worker; None: the worker's default
    disk_bytes_per_s: float | None = None  # the read rate; None: that of the real disk
    uplink_bytes_per_s: Mapping[str, float] = field(default_factory=dict)  # by switch
    has_switch_labels: bool = False  # each worker is told its switch

    @property
    def coordinator_names(self) -> list[str]:
        return list_coordinator_names(self.coordinator_count)

    @property
    def host_names(self) -> list[str]:
        return [*self.coordinator_names, ORIGIN, *(worker.name for worker in self.workers)]

    @property
    def switches_by_host(self) -> dict[str, str]:
        """Omits the hosts on the core."""
        return {worker.name: worker.switch for worker in self.workers if worker.switch}

    def get_switch_label(self, worker: WorkerSpec) -> str:
        return (worker.switch or "") if self.has_switch_labels else ""

    def get_link_rate(self, host: str) -> float | None:
        """Return bytes per second, or None for an unlimited link."""
        rates = (worker.link_bytes_per_s for worker in self.workers if worker.name == host)
        return next(rates, None) or self.link_bytes_per_s


def scale_link_rate(link_mbit_s: float, scale: int) -> float:
    """Return bytes per second."""
    return link_mbit_s * 1e6 / 8 / scale


def scale_memory(memory_gb: float, scale: int) -> int:
    """Return the worker's resident memory limit in bytes."""
    return round(memory_gb * 1e9 / scale) + RUNTIME_ALLOWANCE_BYTES


def create_pool_spec(scenario: Scenario, model_path: Path, options: PoolOptions) -> PoolSpec:
    link_mbit_s, disk_gb = scenario.network.link_mbit_s, scenario.pool.disk_gb
    if options.pipeline_count is None:
        options = replace(options, pipeline_count=scenario.pool.pipeline_count)
    workers = tuple(
        WorkerSpec(
            node.name,
            scale_memory(node.memory_gb, options.scale),
            node.speed,
            scale_link_rate(node.link_mbit_s or link_mbit_s, options.scale),
            node.online,
            failure_domain=node.failure_domain,
            switch=node.switch,
        )
        for node in scenario.expand_nodes()
    )
    return PoolSpec(
        model_path,
        workers,
        scenario.pool.coordinator_count,
        scale_link_rate(link_mbit_s, options.scale),
        scenario.pool.speed_noise,
        scenario.seed,
        options,
        disk_bytes=round(disk_gb * 1e9 / options.scale) if disk_gb else None,
        disk_bytes_per_s=scenario.pool.disk_mb_s * 1e6 / options.scale,
        uplink_bytes_per_s={
            switch.name: scale_link_rate(switch.uplink_mbit_s, options.scale)
            for switch in scenario.network.switches
        },
        has_switch_labels=scenario.network.label_switches,
    )
