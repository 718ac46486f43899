"""One run of a scenario's load: its sequence of steps, and its raw records."""

from __future__ import annotations

import asyncio
import contextlib
import gc
import logging
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from layerpool.environment import get_time_s, get_unix_time_s
from layerpool.testbed.admin import AdminClient
from layerpool.testbed.faults.events import EventRunner, sleep_until
from layerpool.testbed.hosts.interface import Pool
from layerpool.testbed.hosts.preload import Preloader
from layerpool.testbed.load.clients import Client, LoadGenerator
from layerpool.testbed.load.warm_up import RunOptions, WarmUp
from layerpool.testbed.load.workload import Workload
from layerpool.testbed.progress import console, wait_for_time
from layerpool.testbed.reports.monitor import StatusMonitor
from layerpool.testbed.reports.records import EventRecord, merge_events, write_lines
from layerpool.testbed.scenario import Scenario

logger = logging.getLogger(__name__)

MAX_LOOP_DELAY_S = 0.25
GARBAGE_COLLECTION_THRESHOLD = 50_000


class Run:
    """Without `pool`, processes and faults are managed from outside.

    Subclasses supply the clients and the preloader. `urls` has the URL of each coordinator.
    """

    def __init__(
        self,
        scenario: Scenario,
        model_name: str,
        urls: dict[str, str],
        admin: AdminClient,
        pool: Pool | None,
        workload: Workload,
        stream_count: int,
        options: RunOptions,
    ) -> None:
        self.scenario = scenario
        self.load: LoadGenerator | None = None
        self.monitor = StatusMonitor(admin)
        self.start_s: float | None = None  # `get_time_s()` at the end of the warm-up
        self._model_name = model_name
        self.stream_count = stream_count
        self._urls = urls
        self._pool = pool
        self._workload = workload
        self._options = options
        self._events: list[EventRecord] = []
        self._runner = pool and EventRunner(
            scenario, pool, self._record_event, self._count_connections
        )
        self._first_link_bytes: dict[str, tuple[int, int]] = {}
        self._first_uplink_bytes: dict[str, tuple[int, int]] = {}
        self._warnings: list[str] = []
        self._unix_offset_s = get_unix_time_s() - get_time_s()
        self._warm_up = WarmUp(
            scenario,
            pool,
            admin,
            self.monitor,
            stream_count,
            options,
            self._unix_offset_s,
            self._poll_progress,
            self._record_warning,
        )

    async def generate_load(self) -> None:
        gc.set_threshold(GARBAGE_COLLECTION_THRESHOLD)
        async with contextlib.AsyncExitStack() as stack, asyncio.TaskGroup() as tasks:
            background = [tasks.create_task(self.monitor.poll_forever())]
            preloader = self._create_preloader()
            try:
                if preloader:
                    self.monitor.observers.append(preloader.observe_status)
                if self._pool:
                    self._pool.set_prefetch_enabled(False)
                await self._warm_up.wait_for_pool()
                clients = await self._create_clients(stack)
                self.load = load = LoadGenerator(clients, self._model_name, self._workload, tasks)
                await self._fill_disks(preloader)
                await self._warm_up.calibrate_planner(load)
                await self._fill_disks(preloader)
                if self._runner:
                    await asyncio.to_thread(self._runner.snapshot_disks)
            finally:
                if preloader:
                    await asyncio.to_thread(preloader.close)
            await self._warm_up.reach_steady_state(load)
            start_s = await self._warm_up.settle_at_true_cost(load)
            await self._reset_counters()
            self.start_s = start_s
            background.append(tasks.create_task(self._send_bursts(load, start_s)))
            if self._runner:
                background.append(tasks.create_task(self._runner.run_events(start_s)))
            await wait_for_time(
                "Measuring", start_s + self.scenario.duration_s, self._poll_progress
            )
            for task in background:
                task.cancel()
            await load.cancel_requests()

    async def _fill_disks(self, preloader: Preloader | None) -> None:
        if preloader and self.monitor.status:
            await asyncio.to_thread(preloader.fill_disks, self.monitor.status)

    def _create_preloader(self) -> Preloader | None:
        raise NotImplementedError

    async def _create_clients(self, stack: contextlib.AsyncExitStack) -> Sequence[Client]:
        """Return one client for each API key. `stack` is closed at the end of the run."""
        raise NotImplementedError

    async def _reset_counters(self) -> None:
        self.monitor.reset_counters()
        if self._pool:
            await asyncio.to_thread(self._pool.set_prefetch_enabled, True)
            self._first_link_bytes = await asyncio.to_thread(self._pool.read_link_bytes)
            self._first_uplink_bytes = await asyncio.to_thread(self._pool.read_uplink_bytes)

    def _poll_progress(self) -> str:
        """Return the text for the progress bar."""
        if self.load is None:
            return ""
        return f"{self.load.count_running_streams()} streams, {self.load.token_count} tokens"

    def _record_warning(self, message: str) -> None:
        logger.warning("%s", message)
        self._warnings.append(message)

    def _count_connections(self) -> dict[str, int]:
        assert self.load is not None
        counts = self.load.count_connections()
        return {host: counts[url] for host, url in self._urls.items()}

    def _record_event(self, record: EventRecord) -> None:
        self._events.append(record)
        time_s = record.unix_time_s - self._unix_offset_s - (self.start_s or 0)
        console.print(f"{time_s:6.1f} s  {record.action} {', '.join(record.hosts)}".rstrip())

    async def _send_bursts(self, load: LoadGenerator, start_s: float) -> None:
        for index, event in sorted(enumerate(self.scenario.events), key=lambda item: item[1].at_s):
            if event.action == "burst":
                await sleep_until(start_s + event.at_s)
                self._record_event(
                    EventRecord(
                        action="burst", hosts=[], unix_time_s=get_unix_time_s(), event_index=index
                    )
                )
                load.start_burst(index, event)

    def collect_metadata(self) -> dict[str, Any]:
        """Return the part of report.json that cannot be computed from the other files."""
        workers = self.monitor.get_worker_metrics()
        link_bytes = self._pool.read_link_bytes() if self._pool else {}
        for host, (sent_bytes, received_bytes) in link_bytes.items():
            first_sent_bytes, first_received_bytes = self._first_link_bytes.get(host, (0, 0))
            workers.setdefault(host, {}).update(
                link_sent_bytes=sent_bytes - first_sent_bytes,
                link_received_bytes=received_bytes - first_received_bytes,
            )
        if self._pool:
            for worker in self._pool.spec.workers:
                metrics = workers.setdefault(worker.name, {})
                metrics["memory_limit_bytes"] = worker.memory_bytes
                peak_bytes = self._read_peak_memory(worker.name)
                metrics["peak_memory_bytes"] = max(peak_bytes, metrics.get("peak_memory_bytes", 0))
                if metrics["peak_memory_bytes"] > (worker.memory_bytes or float("inf")):
                    self._record_warning(f"{worker.name} exceeded its memory limit")
        if self.monitor.max_loop_delay_s > MAX_LOOP_DELAY_S:
            self._record_warning(
                f"the load generator lagged by up to {self.monitor.max_loop_delay_s:.2f} s"
            )
        node_names = {node.name for node in self.scenario.expand_nodes()}
        return {
            "start_unix_time_s": self._get_start_s() + self._unix_offset_s,
            "is_rebalancing_enabled": self._options.is_rebalancing_enabled,
            "warnings": self._warnings + (self._runner.warnings if self._runner else []),
            "max_load_generator_delay_s": self.monitor.max_loop_delay_s,
            "workers": {name: value for name, value in workers.items() if name in node_names},
            "other_hosts": {
                name: value for name, value in workers.items() if name not in node_names
            },
            "uplinks": self._describe_uplinks(self._pool) if self._pool else {},
        }

    def _describe_uplinks(self, pool: Pool) -> dict[str, dict[str, float]]:
        """Return each switch's traffic with the core in the measured time."""
        uplinks = {}
        for switch, (sent_bytes, received_bytes) in pool.read_uplink_bytes().items():
            first_sent_bytes, first_received_bytes = self._first_uplink_bytes.get(switch, (0, 0))
            sent_bytes -= first_sent_bytes
            received_bytes -= first_received_bytes
            capacity_bytes = pool.spec.uplink_bytes_per_s[switch] * self.scenario.duration_s
            uplinks[switch] = {
                "sent_bytes": sent_bytes,
                "received_bytes": received_bytes,
                "utilization": max(sent_bytes, received_bytes) / capacity_bytes,
            }
        return uplinks

    def _read_peak_memory(self, host: str) -> int:
        """Return the high-water mark of the resident set, which sampling can miss; 0 if unknown."""
        return 0

    def _get_start_s(self) -> float:
        """Return the time to which the run's records are relative.

        The records of a run that ends in its warm-up are relative to that end.
        """
        self.start_s = self.start_s or get_time_s()
        return self.start_s

    def write_records(self, directory: Path, scenario_text: str) -> None:
        if not (path := directory / "scenario.toml").exists():  # or else it is the user's file
            path.write_text(scenario_text, "utf-8")
        start_s = self._get_start_s()
        start_unix_time_s = start_s + self._unix_offset_s
        node_names = {node.name for node in self.scenario.expand_nodes()}
        streams = self.load.iterate_records(start_s) if self.load else ()
        write_lines(directory / "streams.jsonl", streams)
        events = merge_events(self._events, node_names, start_unix_time_s)
        write_lines(directory / "events.jsonl", events)
        write_lines(directory / "cutovers.jsonl", self.monitor.list_cutovers(start_unix_time_s))
        write_lines(directory / "status.jsonl", self.monitor.iterate_samples(start_s))
