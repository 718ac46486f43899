"""A run against real processes, over HTTP."""

from __future__ import annotations

import asyncio
import contextlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import aiohttp
import numpy as np
import psutil

from layerpool.client import AsyncClient
from layerpool.testbed.admin import AdminClient, Cluster
from layerpool.testbed.hosts.pool import LocalPool
from layerpool.testbed.hosts.preload import LocalPreloader
from layerpool.testbed.load.warm_up import RunOptions
from layerpool.testbed.load.workload import Workload
from layerpool.testbed.run import Run
from layerpool.testbed.scenario import Scenario


class HttpRun(Run):
    def __init__(
        self,
        scenario: Scenario,
        cluster: Cluster,
        pool: LocalPool | None,
        workload: Workload,
        stream_count: int,
        options: RunOptions,
    ) -> None:
        self._admin = AdminClient(cluster.urls, cluster.admin_key)
        self._local_pool = pool
        self._first_cpu_times_s = _read_cpu_times_s()
        urls = {host: entry.url for host, entry in cluster.coordinators.items()}
        super().__init__(
            scenario, cluster.model, urls, self._admin, pool, workload, stream_count, options
        )

    def collect_metadata(self) -> dict[str, Any]:
        stolen_s, runnable_s = np.subtract(_read_cpu_times_s(), self._first_cpu_times_s)
        steal_ratio = float(stolen_s / max(runnable_s, 1e-9))
        return super().collect_metadata() | {"cpu_steal_ratio": steal_ratio}

    def _create_preloader(self) -> LocalPreloader | None:
        return LocalPreloader(self._local_pool, use_cache=True) if self._local_pool else None

    async def _create_clients(self, stack: contextlib.AsyncExitStack) -> list[AsyncClient]:
        session = aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0))
        await stack.enter_async_context(session)
        # A client starts at its first URL, so rotate them to spread keys that send little.
        urls = list(self._urls.values())
        rotations = [urls[index:] + urls[:index] for index in range(len(urls))]
        return [
            AsyncClient(rotations[index % len(urls)], key, session)
            for index, key in enumerate(await asyncio.to_thread(self._create_keys))
        ]

    def _create_keys(self) -> list[str]:
        names = [f"bench-{index}" for index in range(self.scenario.load.api_key_count)]
        with ThreadPoolExecutor(8) as executor:
            groups = [self.scenario.load.cache_group] * len(names)
            return list(executor.map(self._admin.create_key, names, groups))

    async def _reset_counters(self) -> None:
        self._first_cpu_times_s = _read_cpu_times_s()
        await super()._reset_counters()

    def _poll_progress(self) -> str:
        """Also notice exited processes."""
        if self._local_pool and self.start_s is None:
            self._local_pool.check_processes()
        elif self._local_pool:
            for host, exit_code in self._local_pool.collect_exits().items():
                self._record_warning(f"{host} exited by itself with code {exit_code}")
        return super()._poll_progress()

    def _read_peak_memory(self, host: str) -> int:
        pid = self._local_pool and self._local_pool.get_pid(host)
        if pid is None or not psutil.LINUX:
            return 0
        lines = Path(f"/proc/{pid}/status").read_text().splitlines()
        return next((int(line.split()[1]) * 1024 for line in lines if line.startswith("VmHWM:")), 0)


def _read_cpu_times_s() -> tuple[float, float]:
    """Return the CPU time that a hypervisor withheld from this machine, and the time requested."""
    times = psutil.cpu_times()
    stolen_s = getattr(times, "steal", 0.0)
    return stolen_s, sum(times) - times.idle - getattr(times, "iowait", 0.0)
