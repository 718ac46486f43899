"""One machine's part of a scenario that spans several machines.

It executes only the scenario file. It follows the warm-up of `bench --attach` by reading the pool's
rebalancing switch: off means cheap prefill; on again means true cost, and time 0 in `SETTLING_S`.
"""

from __future__ import annotations

import asyncio
import contextlib
import time
from collections import Counter
from collections.abc import Mapping
from pathlib import Path
from typing import NoReturn

import msgspec

from layerpool.configuration import read_toml
from layerpool.errors import LayerpoolError
from layerpool.protocol.status import PoolStatus
from layerpool.testbed.admin import AdminError, Cluster
from layerpool.testbed.events import EventRunner
from layerpool.testbed.launcher import list_limitations, raise_file_limit
from layerpool.testbed.network import PORT_BLOCK_SIZE, Endpoint, Network
from layerpool.testbed.pool import Access, LocalPool
from layerpool.testbed.preload import Preloader
from layerpool.testbed.progress import console
from layerpool.testbed.records import EventRecord
from layerpool.testbed.run import SETTLING_S, WARM_UP_COST_SCALE
from layerpool.testbed.scenario import Scenario
from layerpool.testbed.spec import PoolSpec
from layerpool.testbed.up import supervise_forever

POLL_INTERVAL_S = 0.5
SELECTOR_LOOKAHEAD_S = 2.0
UNSUPPORTED_SELECTORS = {"gateway", "migration_source", "migration_destination"}

Placement = dict[str, list[str]]  # machine address -> host names


class _MachineNetwork(Network):
    def __init__(self, endpoints: Mapping[str, Endpoint], listen_address: str | None) -> None:
        super().__init__(endpoints)
        self._listen_address = listen_address

    def get_listen_address(self, host: str) -> str:
        return self._listen_address or super().get_listen_address(host)


def read_placement(path: Path, scenario: Scenario) -> Placement:
    placement = read_toml(path, Placement)
    counts = Counter(host for hosts in placement.values() for host in hosts)
    for host in counts.keys() - set(scenario.list_hosts()):
        raise LayerpoolError(f"{path}: the scenario has no host {host!r}")
    for host in scenario.list_hosts():
        if counts[host] != 1:
            raise LayerpoolError(
                f"{path}: host {host!r} is listed {counts[host]} times; expected 1"
            )
    return placement


def create_machine_pool(
    spec: PoolSpec,
    placement: Placement,
    machine: str,
    first_port: int,
    listen_address: str | None,
    cluster: Cluster | None,
    state_directory: Path,
    log_directory: Path,
) -> LocalPool:
    """Every machine derives the same endpoints from `placement`."""
    if machine not in placement:
        raise LayerpoolError(f"the placement file has no machine {machine!r}")
    if cluster is None and spec.coordinator_names[0] not in placement[machine]:
        raise LayerpoolError(f"--cluster is required, except with {spec.coordinator_names[0]}")
    addresses = {host: address for address, hosts in placement.items() for host in hosts}
    endpoints = {
        host: Endpoint(addresses[host], first_port + index * PORT_BLOCK_SIZE)
        for index, host in enumerate(spec.host_names)
    }
    access = None
    if cluster is not None:
        access = msgspec.convert(cluster, Access, from_attributes=True)
    return LocalPool(
        spec,
        state_directory,
        log_directory=log_directory,
        network=_MachineNetwork(endpoints, listen_address),
        local_hosts=placement[machine],
        access=access,
    )


def run_machine(scenario: Scenario, pool: LocalPool, events_path: Path) -> NoReturn:
    for index, event in enumerate(scenario.events):
        for selector in UNSUPPORTED_SELECTORS.intersection(event.targets):
            raise LayerpoolError(f"events[{index}]: {selector!r} works only on a single machine")

    def record_event(record: EventRecord) -> None:
        with events_path.open("ab") as file:
            file.write(msgspec.json.encode(record) + b"\n")

    raise_file_limit()
    with pool:
        list_limitations(pool)
        events_path.write_bytes(b"")
        pool.write_cluster()
        console.print(f"Started {', '.join(pool.local_hosts)}; wrote {pool.cluster_path}")
        runner = EventRunner(scenario, pool, record_event, lookahead_s=SELECTOR_LOOKAHEAD_S)
        with contextlib.closing(Preloader(pool, use_cache=False)) as preloader:
            while (status := _poll_status(pool)).is_rebalancing_enabled:
                preloader.observe_status(status)
        runner.snapshot_disks()
        pool.set_cost_scale(WARM_UP_COST_SCALE)
        while not _poll_status(pool).is_rebalancing_enabled:
            pass
        start_s = time.monotonic() - POLL_INTERVAL_S / 2 + SETTLING_S
        pool.set_cost_scale(1.0)
        console.print(f"True cost; the events start in {SETTLING_S:g} s")
        asyncio.run(runner.run_events(start_s))
        supervise_forever(pool)


def _poll_status(pool: LocalPool) -> PoolStatus:
    """Wait for the next poll, and for as long as no coordinator answers."""
    while True:
        time.sleep(POLL_INTERVAL_S)
        pool.check_processes()
        with contextlib.suppress(AdminError):
            return pool.get_status()
