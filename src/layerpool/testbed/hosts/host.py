"""One machine's part of a scenario that spans several machines.

It executes only the scenario file. `bench --attach` announces through the pool when each step of
the warm-up starts.
"""

from __future__ import annotations

import asyncio
import contextlib
import random
import time
from collections import Counter
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import NoReturn, TypeVar

import msgspec

from layerpool.configuration import read_toml
from layerpool.environment import get_time_s, get_unix_time_s
from layerpool.errors import LayerpoolError
from layerpool.testbed.admin import AdminClient, AdminError, Cluster, Step
from layerpool.testbed.faults.events import EventRunner, sleep_until
from layerpool.testbed.hosts.launcher import list_limitations, raise_file_limit
from layerpool.testbed.hosts.launcher_state import Access
from layerpool.testbed.hosts.network import PORT_BLOCK_SIZE, Endpoint, Network
from layerpool.testbed.hosts.pool import LocalPool
from layerpool.testbed.hosts.preload import LocalPreloader
from layerpool.testbed.hosts.spec import PoolSpec
from layerpool.testbed.load.warm_up import ANNOUNCEMENT_S, WARM_UP_COST_SCALE
from layerpool.testbed.progress import console
from layerpool.testbed.reports.records import EventRecord
from layerpool.testbed.scenario import Scenario
from layerpool.testbed.up import supervise_forever

POLLS_PER_S = 15  # of all machines together
SELECTOR_LOOKAHEAD_S = 2.0
UNSUPPORTED_SELECTORS = {"gateway", "migration_source", "migration_destination"}

Placement = dict[str, list[str]]  # machine address -> host names
Result = TypeVar("Result")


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
        pool.set_prefetch_enabled(False)
        events_path.write_bytes(b"")
        pool.write_cluster()
        console.print(f"Started {', '.join(pool.local_hosts)}; wrote {pool.cluster_path}")
        runner = EventRunner(scenario, pool, record_event, lookahead_s=SELECTOR_LOOKAHEAD_S)
        # Dozens of machines poll, so they share the coordinators and limit their total rate.
        offset = random.randrange(len(pool.urls))
        pool.admin = AdminClient(pool.urls[offset:] + pool.urls[:offset], pool.admin_key)
        machine_count = len({endpoint.address for endpoint in pool.network.endpoints.values()})
        interval_s = min(machine_count / POLLS_PER_S, ANNOUNCEMENT_S / 2)

        def wait_for_step(step: Step) -> float:
            """Return the announced start of `step` on the monotonic clock."""
            unix_time_s = _poll_pool(pool, lambda: pool.admin.find_step_time(step), interval_s)
            return unix_time_s - get_unix_time_s() + get_time_s()

        with contextlib.closing(LocalPreloader(pool, use_cache=False)) as preloader:
            while preloader.has_remaining_hosts or preloader.is_writing:
                status = _poll_pool(pool, pool.get_status, interval_s)
                preloader.observe_status(status)
                if not status.is_rebalancing_enabled:
                    break
            prefill_start_s = wait_for_step("prefill")
            if pool.spec.disk_bytes:
                preloader.fill_disks(_poll_pool(pool, pool.get_status, interval_s))
        runner.snapshot_disks()
        asyncio.run(sleep_until(prefill_start_s))
        pool.set_cost_scale(WARM_UP_COST_SCALE)
        asyncio.run(sleep_until(wait_for_step("settle")))
        pool.set_cost_scale(1.0)
        start_s = wait_for_step("measure")
        if (delay_s := get_time_s() - start_s) > 0:
            console.print(
                f"Warning: this machine read the start of the measurement {delay_s:.0f} s late; "
                "its costs and events were not on time, so the run is invalid"
            )
        console.print(f"True cost; the events start in {start_s - get_time_s():.0f} s")
        asyncio.run(sleep_until(start_s - SELECTOR_LOOKAHEAD_S))
        pool.set_prefetch_enabled(True)
        asyncio.run(runner.run_events(start_s))
        supervise_forever(pool)


def _poll_pool(pool: LocalPool, request: Callable[[], Result | None], interval_s: float) -> Result:
    """Repeat `request` until a coordinator answers it with a value."""
    while True:
        time.sleep(interval_s * random.uniform(0.8, 1.2))
        pool.check_processes()
        with contextlib.suppress(AdminError):
            if (result := request()) is not None:
                return result
