"""One run of a scenario's load: warm-up, measurement, and the raw records.

The warm-up's design is in journal/warm-up.md.
"""

from __future__ import annotations

import asyncio
import gc
import logging
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import aiohttp
import psutil

from layerpool.errors import LayerpoolError
from layerpool.testbed.admin import AdminClient, AdminError, Cluster, Step
from layerpool.testbed.events import EventRunner, sleep_until
from layerpool.testbed.load import LoadGenerator
from layerpool.testbed.monitor import POLL_INTERVAL_S, StatusMonitor, is_settled
from layerpool.testbed.pool import LocalPool
from layerpool.testbed.preload import Preloader
from layerpool.testbed.progress import console, wait_for_progress
from layerpool.testbed.records import EventRecord, merge_events, write_lines
from layerpool.testbed.scenario import Scenario
from layerpool.testbed.workload import Workload

logger = logging.getLogger(__name__)

WARM_UP_COST_SCALE = 0.02
SETTLING_S = 30.0
ANNOUNCEMENT_S = 8.0  # time for `testbed-host` to read the start of the next step
PROFILE_DELAY_S = 0.5  # time for a worker to notice a new profile
READY_TIMEOUT_S = 3600.0
STANDBY_TIMEOUT_S = 120.0
PREFILL_TIMEOUT_S = 1800.0
BACKLOG_TIMEOUT_S = 30.0
BACKLOG_FRACTION = 0.02
ADMIN_TIMEOUT_S = 30.0
MAX_LOOP_DELAY_S = 0.25
GARBAGE_COLLECTION_THRESHOLD = 50_000


@dataclass(frozen=True)
class RunOptions:
    is_rebalancing_enabled: bool = True
    calibration_s: float = 12.0
    settling_s: float = SETTLING_S


class Run:
    """Without `pool`, processes and faults are managed from outside."""

    def __init__(
        self,
        scenario: Scenario,
        cluster: Cluster,
        pool: LocalPool | None,
        workload: Workload,
        stream_count: int,
        options: RunOptions,
    ) -> None:
        self._scenario = scenario
        self._cluster = cluster
        self._pool = pool
        self._workload = workload
        self._stream_count = stream_count
        self._options = options
        self._admin = AdminClient(cluster.urls, cluster.admin_key)
        self._load: LoadGenerator | None = None
        self._events: list[EventRecord] = []
        self._runner = pool and EventRunner(
            scenario, pool, self._record_event, self._count_connections
        )
        self._first_link_bytes: dict[str, tuple[int, int]] = {}
        self._warnings: list[str] = []
        self.monitor = StatusMonitor(self._admin)
        self.start_s: float | None = None  # `time.monotonic()` at the end of the warm-up
        self._unix_offset_s = time.time() - time.monotonic()

    async def execute(self) -> None:
        gc.set_threshold(GARBAGE_COLLECTION_THRESHOLD)
        connector = aiohttp.TCPConnector(limit=0)
        async with (
            aiohttp.ClientSession(connector=connector) as session,
            asyncio.TaskGroup() as tasks,
        ):
            background = [tasks.create_task(self.monitor.poll_forever())]
            preloader = self._pool and Preloader(self._pool, use_cache=True)
            try:
                if preloader:
                    self.monitor.observers.append(preloader.observe_status)
                await self._wait_for_pool()
                api_keys = await asyncio.to_thread(self._create_keys)
                self._load = load = LoadGenerator(
                    self._cluster.urls,
                    api_keys,
                    self._cluster.model,
                    self._workload,
                    session,
                    tasks,
                )
                await self._calibrate(load)
            finally:
                if preloader:
                    await asyncio.to_thread(preloader.close)
            await self._reach_steady_state(load)
            self.start_s = start_s = await self._settle(load)
            background.append(tasks.create_task(self._send_bursts(load, start_s)))
            if self._runner:
                background.append(tasks.create_task(self._runner.run_events(start_s)))
            await self._wait_for_time("Measuring", start_s + self._scenario.duration_s)
            for task in background:
                task.cancel()
            await load.cancel_requests()

    async def _wait_for_pool(self) -> None:
        async def poll_health() -> None:
            while not await asyncio.to_thread(self._admin.is_ready):
                await asyncio.sleep(0.2)

        self.monitor.interval_s = 0.2  # the preloader should see the first plan early
        health = asyncio.create_task(poll_health())
        try:
            if not await wait_for_progress(
                "Waiting for the pool", lambda: health.done() or None, self._poll, READY_TIMEOUT_S
            ):
                raise LayerpoolError(f"the pool is not ready after {READY_TIMEOUT_S:g} s")
        finally:
            health.cancel()
        self.monitor.interval_s = POLL_INTERVAL_S

    def _create_keys(self) -> list[str]:
        names = [f"bench-{index}" for index in range(self._scenario.load.api_key_count)]
        with ThreadPoolExecutor(8) as executor:
            return list(executor.map(self._admin.create_key, names))

    async def _calibrate(self, load: LoadGenerator) -> None:
        """At true cost, let the planner measure the nodes and place layers and standbys."""
        await self._set_rebalancing(True)
        load.start_calibration(self._stream_count, self._options.calibration_s)
        await self._wait_for_time(
            "Warm-up: calibrating", self._get_time(self._options.calibration_s)
        )
        await self._wait_in_warm_up(
            "placing standbys", lambda: is_settled(self.monitor.status) or None, STANDBY_TIMEOUT_S
        )
        await load.cancel_requests()
        if self._runner:
            await asyncio.to_thread(self._runner.snapshot_disks)

    async def _reach_steady_state(self, load: LoadGenerator) -> None:
        """At a fraction of the cost and with a fixed plan, fill the caches."""
        await self._set_rebalancing(False)
        await self._set_conditions("prefill", WARM_UP_COST_SCALE)
        load.start_closed_loop(self._stream_count)
        await self._wait_in_warm_up(
            "prefilling", lambda: load.started_client_count / self._stream_count, PREFILL_TIMEOUT_S
        )
        max_waiting_count = max(2, BACKLOG_FRACTION * self._stream_count)
        await self._wait_in_warm_up(
            "emptying the queue",
            lambda: load.count_waiting_streams() <= max_waiting_count or None,
            BACKLOG_TIMEOUT_S,
        )
        await self._wait_in_warm_up(
            "filling standbys", lambda: is_settled(self.monitor.status) or None, BACKLOG_TIMEOUT_S
        )

    async def _settle(self, load: LoadGenerator) -> float:
        """Run under true conditions, and return the time at which the measurement starts."""
        await self._set_conditions("settle", 1.0)
        if self._options.is_rebalancing_enabled:
            await self._set_rebalancing(True)
        start_s = self._get_time(self._options.settling_s)
        if requests_per_hour := self._scenario.load.requests_per_hour:
            load.switch_to_open_loop(requests_per_hour)
        if not self._pool:
            await self._announce_step("measure", start_s)
        gc.collect()
        gc.freeze()
        await self._wait_for_time("Warm-up: true cost", start_s)
        self.monitor.reset_counters()
        if self._pool:
            self._first_link_bytes = await asyncio.to_thread(self._pool.network.read_link_bytes)
        return start_s

    async def _set_conditions(self, step: Step, cost_scale: float) -> None:
        if self._pool:
            await asyncio.to_thread(self._pool.set_cost_scale, cost_scale)
            await asyncio.to_thread(self._pool.set_links_limited, step == "settle")
        else:
            start_s = self._get_time(ANNOUNCEMENT_S)
            await self._announce_step(step, start_s)
            await sleep_until(start_s)
        await asyncio.sleep(PROFILE_DELAY_S)

    async def _announce_step(self, step: Step, start_s: float) -> None:
        await asyncio.to_thread(self._admin.announce_step, step, start_s + self._unix_offset_s)

    async def _set_rebalancing(self, is_enabled: bool) -> None:
        deadline_s = self._get_time(ADMIN_TIMEOUT_S)
        while True:
            try:
                return await asyncio.to_thread(self._admin.set_rebalancing, is_enabled)
            except AdminError:
                if time.monotonic() > deadline_s:
                    raise
                await asyncio.sleep(0.2)

    @staticmethod
    def _get_time(delay_s: float) -> float:
        return time.monotonic() + delay_s

    async def _wait_for_time(self, description: str, end_s: float) -> None:
        duration_s = max(end_s - time.monotonic(), 1e-9)
        await wait_for_progress(
            description, lambda: 1 - (end_s - time.monotonic()) / duration_s, self._poll, duration_s
        )

    async def _wait_in_warm_up(
        self, step: str, get_fraction: Callable[[], float | None], timeout_s: float
    ) -> None:
        if not await wait_for_progress(f"Warm-up: {step}", get_fraction, self._poll, timeout_s):
            self._warn(f"the warm-up step '{step}' was cut off after {timeout_s:g} s")

    def _poll(self) -> str:
        """Notice exited processes, and return the text for the progress bar."""
        if self._pool and self.start_s is None:
            self._pool.check_processes()
        elif self._pool:
            for host, exit_code in self._pool.collect_exits().items():
                self._warn(f"{host} exited by itself with code {exit_code}")
        if self._load is None:
            return ""
        return f"{self._load.count_running_streams()} streams, {self._load.token_count} tokens"

    def _warn(self, message: str) -> None:
        logger.warning("%s", message)
        self._warnings.append(message)

    def _count_connections(self) -> dict[str, int]:
        assert self._load is not None
        counts = self._load.count_connections()
        return {host: counts[entry.url] for host, entry in self._cluster.coordinators.items()}

    def _record_event(self, record: EventRecord) -> None:
        self._events.append(record)
        time_s = record.unix_time_s - self._unix_offset_s - (self.start_s or 0)
        console.print(f"{time_s:6.1f} s  {record.action} {', '.join(record.hosts)}".rstrip())

    async def _send_bursts(self, load: LoadGenerator, start_s: float) -> None:
        for index, event in sorted(enumerate(self._scenario.events), key=lambda item: item[1].at_s):
            if event.action == "burst":
                await sleep_until(start_s + event.at_s)
                self._record_event(
                    EventRecord(
                        action="burst", hosts=[], unix_time_s=time.time(), event_index=index
                    )
                )
                load.start_burst(index, event)

    def collect_facts(self) -> dict[str, Any]:
        """Return the part of report.json that cannot be computed from the other files."""
        workers = self.monitor.get_worker_figures()
        link_bytes = self._pool.network.read_link_bytes() if self._pool else {}
        for host, (sent_bytes, received_bytes) in link_bytes.items():
            first_sent_bytes, first_received_bytes = self._first_link_bytes.get(host, (0, 0))
            workers.setdefault(host, {}).update(
                link_sent_bytes=sent_bytes - first_sent_bytes,
                link_received_bytes=received_bytes - first_received_bytes,
            )
        if self._pool:
            for worker in self._pool.spec.workers:
                figures = workers.setdefault(worker.name, {})
                figures["memory_limit_bytes"] = worker.memory_bytes
                peak_bytes = _read_peak_memory(self._pool.get_pid(worker.name))
                figures["peak_memory_bytes"] = max(peak_bytes, figures.get("peak_memory_bytes", 0))
                if figures["peak_memory_bytes"] > (worker.memory_bytes or float("inf")):
                    self._warn(f"{worker.name} exceeded its memory limit")
        if self.monitor.max_loop_delay_s > MAX_LOOP_DELAY_S:
            self._warn(f"the load generator lagged by up to {self.monitor.max_loop_delay_s:.2f} s")
        node_names = {node.name for node in self._scenario.expand_nodes()}
        return {
            "start_unix_time_s": self._get_start_s() + self._unix_offset_s,
            "is_rebalancing_enabled": self._options.is_rebalancing_enabled,
            "warnings": self._warnings + (self._runner.warnings if self._runner else []),
            "max_load_generator_delay_s": self.monitor.max_loop_delay_s,
            "workers": {name: value for name, value in workers.items() if name in node_names},
            "other_hosts": {
                name: value for name, value in workers.items() if name not in node_names
            },
        }

    def _get_start_s(self) -> float:
        """The records of a run that ends in its warm-up are relative to that end."""
        self.start_s = self.start_s or time.monotonic()
        return self.start_s

    def write_records(self, directory: Path) -> None:
        start_s = self._get_start_s()
        start_unix_time_s = start_s + self._unix_offset_s
        node_names = {node.name for node in self._scenario.expand_nodes()}
        streams = self._load.iterate_records(start_s) if self._load else ()
        write_lines(directory / "streams.jsonl", streams)
        events = merge_events(self._events, node_names, start_unix_time_s)
        write_lines(directory / "events.jsonl", events)
        write_lines(directory / "cutovers.jsonl", self.monitor.list_cutovers(start_unix_time_s))
        write_lines(directory / "status.jsonl", self.monitor.iterate_samples(start_s))


def _read_peak_memory(pid: int | None) -> int:
    """Return the high-water mark of the resident set, which sampling can miss; 0 if unknown."""
    if pid is None or not psutil.LINUX:
        return 0
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return next((int(line.split()[1]) * 1024 for line in lines if line.startswith("VmHWM:")), 0)
