"""Carries out a scenario's timed events on the hosts of a `Pool`."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import random
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from itertools import chain

from layerpool.environment import get_time_s, get_unix_time_s
from layerpool.testbed.admin import AdminError
from layerpool.testbed.faults.selectors import is_host_name, resolve_hosts
from layerpool.testbed.hosts.interface import Pool
from layerpool.testbed.hosts.spec import scale_link_rate, scale_memory
from layerpool.testbed.reports.records import UNDO_PREFIX, EventRecord
from layerpool.testbed.scenario import Event, Scenario

logger = logging.getLogger(__name__)

SELECTOR_TIMEOUT_S = 30.0
RETRY_INTERVAL_S = 0.2
LINK_ACTIONS = ("partition", "limit_link")


@dataclass(frozen=True, eq=False)
class _Fault:
    event: Event
    hosts: list[str]
    peers: list[str] | None


async def sleep_until(monotonic_s: float) -> None:
    await asyncio.sleep(monotonic_s - get_time_s())


class EventRunner:
    """Faults may overlap on one host: the most severe active one of each action applies.

    `lookahead_s` resolves selectors that long before an event, so that runners on several machines
    agree although one of them acts first.
    """

    def __init__(
        self,
        scenario: Scenario,
        pool: Pool,
        record_event: Callable[[EventRecord], None],
        count_connections: Callable[[], Mapping[str, int]] = dict,
        lookahead_s: float = 0.0,
    ) -> None:
        self._scenario = scenario
        self._pool = pool
        self._record_event = record_event
        self._count_connections = count_connections
        self._lookahead_s = lookahead_s
        self._faults: list[_Fault] = []
        self._lock = asyncio.Lock()
        self._started_hosts = {node.name for node in scenario.expand_nodes() if node.online}
        self.warnings: list[str] = []

    def snapshot_disks(self) -> None:
        if any(event.disk == "old" for event in self._scenario.events):
            for host in self._pool.local_hosts:
                self._pool.snapshot_disk(host)

    async def run_events(self, start_s: float) -> None:
        """Return when every event other than a burst has been applied and, if due, undone."""
        async with asyncio.TaskGroup() as task_group:
            for index, event in enumerate(self._scenario.events):
                if event.action in LINK_ACTIONS and not self._pool.has_link_control:
                    self._record_warning(index, "skipped: it needs network namespaces")
                elif event.action != "burst" and self._can_be_local(event):
                    task_group.create_task(self._run_event(index, event, start_s))

    def _can_be_local(self, event: Event) -> bool:
        """Return whether `event` can target a host of this machine.

        Machines without a coordinator need not all ask for the status to find the leader.
        """
        has_coordinator = set(self._pool.spec.coordinator_names) & set(self._pool.local_hosts)
        return bool(has_coordinator) or event.targets != ("leader",)

    def _record_warning(self, index: int, message: str) -> None:
        self.warnings.append(f"events[{index}] ({self._scenario.events[index].action}) {message}")
        logger.warning("%s", self.warnings[-1])

    async def _run_event(self, index: int, event: Event, start_s: float) -> None:
        await sleep_until(start_s + event.at_s - self._lookahead_s)
        selected = await self._resolve_selectors(index, (*event.targets, *event.peers))
        if selected is None:
            self._record_warning(
                index, f"skipped: a selector matched no host in {SELECTOR_TIMEOUT_S:g} s"
            )
            return
        hosts = list(dict.fromkeys(chain(*selected[: len(event.targets)])))
        fault = _Fault(event, hosts, list(chain(*selected[len(event.targets) :])) or None)
        await sleep_until(start_s + event.at_s)
        applied_s = get_time_s()
        await self._change_fault(index, fault, is_undo=False)
        if event.duration_s is not None:
            await sleep_until(applied_s + event.duration_s)
            await self._change_fault(index, fault, is_undo=True)

    async def _resolve_selectors(
        self, index: int, selectors: tuple[str, ...]
    ) -> list[list[str]] | None:
        """Return the hosts of each selector."""
        if all(map(is_host_name, selectors)):
            return [[selector] for selector in selectors]
        deadline_s = get_time_s() + SELECTOR_TIMEOUT_S
        while get_time_s() < deadline_s:
            with contextlib.suppress(AdminError):
                status = await asyncio.to_thread(self._pool.get_status)
                generator = random.Random(f"{self._scenario.seed}/event/{index}")
                unavailable = {
                    host
                    for fault in self._faults
                    if fault.event.action in ("kill", "pause")
                    for host in fault.hosts
                }
                connection_counts = self._count_connections()
                hosts = [
                    resolve_hosts(selector, status, unavailable, connection_counts, generator)
                    for selector in selectors
                ]
                if all(hosts):
                    return hosts
            await asyncio.sleep(RETRY_INTERVAL_S)
        return None

    async def _change_fault(self, index: int, fault: _Fault, is_undo: bool) -> None:
        event = fault.event
        hosts = [host for host in fault.hosts if host in self._pool.local_hosts]
        deadline_s = get_time_s() + SELECTOR_TIMEOUT_S
        # A drain can wait for a quorum, and must not delay the restart that restores it.
        async with contextlib.nullcontext() if event.action == "drain" else self._lock:
            if is_undo:
                self._faults.remove(fault)
            else:
                self._faults.append(fault)
            while hosts:
                unix_time_s = get_unix_time_s()
                try:
                    await asyncio.gather(
                        *(
                            asyncio.to_thread(self._update_host, host, event, is_undo)
                            for host in hosts
                        )
                    )
                    break
                except AdminError as error:
                    if get_time_s() > deadline_s:
                        self._record_warning(index, f"failed: {error}")
                        return
                    await asyncio.sleep(RETRY_INTERVAL_S)
        if hosts:
            self._record_event(
                EventRecord(
                    action=UNDO_PREFIX * is_undo + event.action,
                    hosts=hosts,
                    unix_time_s=unix_time_s,
                    event_index=index,
                    factor=self._get_speed_factor(fault),
                )
            )

    def _get_speed_factor(self, fault: _Fault) -> float | None:
        """Return the factor that `fault` applies to its node's speed.

        A partition removes a node only if it separates it from every coordinator.
        """
        if fault.peers and not set(self._pool.spec.coordinator_names) <= set(fault.peers):
            return 1.0
        return fault.event.factor

    def _update_host(self, host: str, event: Event, is_undo: bool) -> None:
        """Bring `host` into the state that the active faults of `event.action` demand."""
        pool, scale = self._pool, self._pool.spec.options.scale
        faults = [fault for fault in self._faults if fault.event.action == event.action]
        active = [fault.event for fault in faults if host in fault.hosts]
        match event.action:
            case "throttle":
                pool.throttle_host(
                    host, min((other_event.factor or 1.0 for other_event in active), default=1.0)
                )
            case "kill" if not is_undo:
                pool.kill_host(host, event.disk or "keep")
            case "kill" if not active:
                is_offline = any(
                    worker.name == host and not worker.is_online for worker in pool.spec.workers
                )
                if not is_offline or host in self._started_hosts:
                    pool.start_host(host)
            case "start":
                self._started_hosts.add(host)
                pool.start_host(host)
            case "pause":
                (pool.pause_host if active else pool.resume_host)(host)
            case "partition":
                pool.set_blocked_pairs(
                    {
                        pair
                        for fault in faults
                        for target in fault.hosts
                        for pair in pool.list_partition_pairs(
                            target, fault.peers, bool(fault.event.one_way)
                        )
                    }
                )
            case "limit_link":
                rates = (
                    scale_link_rate(other_event.link_mbit_s or 0, scale) for other_event in active
                )
                pool.limit_link(host, min(rates, default=None))
            case "limit_memory":
                limits = (scale_memory(other_event.memory_gb or 0, scale) for other_event in active)
                pool.limit_memory(host, min(limits, default=None))
            case "drain":
                pool.drain_host(host, bool(active))
            case "reclaim":
                pool.reclaim_host(host, bool(active))
