"""The steps that bring a pool to its steady state before a measurement.

Their design is in journal/warm-up.md.
"""

from __future__ import annotations

import asyncio
import gc
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from statistics import fmean

from layerpool.environment import get_time_s
from layerpool.errors import LayerpoolError
from layerpool.testbed.admin import AdminClient, AdminError, Step
from layerpool.testbed.faults.events import sleep_until
from layerpool.testbed.hosts.interface import Pool
from layerpool.testbed.load.clients import LoadGenerator
from layerpool.testbed.progress import wait_for_progress, wait_for_time
from layerpool.testbed.reports.monitor import POLL_INTERVAL_S, StatusMonitor, is_settled
from layerpool.testbed.scenario import Scenario

WARM_UP_COST_SCALE = 0.02
SETTLING_S = 30.0
ANNOUNCEMENT_S = 8.0  # time for `testbed-host` to read the start of the next step
PROFILE_DELAY_S = 0.5  # time for a worker to notice a new profile
READY_TIMEOUT_S = 3600.0
STANDBY_TIMEOUT_S = 120.0
LINK_MEASUREMENT_TIMEOUT_S = 120.0
MAX_LINK_ESTIMATE_RATIO = 1.5  # to the true rate; a higher estimate dates from an unlimited link
PREFILL_TIMEOUT_S = 1800.0
BACKLOG_TIMEOUT_S = 30.0
BACKLOG_FRACTION = 0.02
BACKLOG_AGE_S = 0.5  # younger requests wait for fixed delays, which a cost scale does not shorten
ADMIN_TIMEOUT_S = 30.0


@dataclass(frozen=True)
class RunOptions:
    is_rebalancing_enabled: bool = True
    calibration_s: float = 12.0
    settling_s: float = SETTLING_S


class WarmUp:
    """Without `pool`, each change of conditions is announced to the `testbed-host` processes.

    `poll_progress` returns the text for the progress bar. `unix_offset_s` is the Unix time minus
    the monotonic time.
    """

    def __init__(
        self,
        scenario: Scenario,
        pool: Pool | None,
        admin: AdminClient,
        monitor: StatusMonitor,
        stream_count: int,
        options: RunOptions,
        unix_offset_s: float,
        poll_progress: Callable[[], str],
        record_warning: Callable[[str], None],
    ) -> None:
        self._scenario = scenario
        self._pool = pool
        self._admin = admin
        self._monitor = monitor
        self._stream_count = stream_count
        self._options = options
        self._unix_offset_s = unix_offset_s
        self._poll_progress = poll_progress
        self._record_warning = record_warning

    async def wait_for_pool(self) -> None:
        async def poll_health() -> None:
            while not await asyncio.to_thread(self._admin.is_ready):
                await asyncio.sleep(0.2)

        await self._set_links_limited(True)
        self._monitor.interval_s = 0.2  # the preloader should see the first plan early
        health = asyncio.create_task(poll_health())
        try:
            if not await wait_for_progress(
                "Waiting for the pool",
                lambda: health.done() or None,
                self._poll_progress,
                READY_TIMEOUT_S,
            ):
                raise LayerpoolError(f"the pool is not ready after {READY_TIMEOUT_S:g} s")
        finally:
            health.cancel()
        self._monitor.interval_s = POLL_INTERVAL_S

    async def calibrate_planner(self, load: LoadGenerator) -> None:
        """Let the planner measure nodes and place the layers, at true cost and link rates."""
        await self._set_rebalancing(True)
        await self._wait_for_link_estimates()
        await self._wait_for_switch_survey()
        await self._wait_for_standbys("loading standbys")
        load.start_calibration(self._stream_count, self._options.calibration_s)
        end_s = get_time_s() + self._options.calibration_s
        await wait_for_time("Warm-up: calibrating", end_s, self._poll_progress)
        await self._wait_for_standbys("placing standbys")
        await load.cancel_requests()

    async def reach_steady_state(self, load: LoadGenerator) -> None:
        """Fill the caches at a fraction of the cost, with a fixed plan and unlimited links."""
        await self._set_rebalancing(False)
        await self._set_links_limited(False)
        await self._set_cost_scale("prefill", WARM_UP_COST_SCALE)
        load.start_closed_loop(self._stream_count)
        await self._wait_for_step(
            "prefilling", lambda: load.started_client_count / self._stream_count, PREFILL_TIMEOUT_S
        )
        max_waiting_count = max(2, BACKLOG_FRACTION * self._stream_count)
        await self._wait_for_step(
            "emptying the queue",
            lambda: load.count_waiting_streams(BACKLOG_AGE_S) <= max_waiting_count or None,
            BACKLOG_TIMEOUT_S,
        )
        # At a fraction of the cost, the caches grow faster than the standbys can copy them.
        await self._set_cost_scale("settle", 1.0)
        await self._wait_for_standbys("filling standbys")

    async def settle_at_true_cost(self, load: LoadGenerator) -> float:
        """Run under true conditions, and return the time at which the measurement starts."""
        await self._set_links_limited(True)
        await self._wait_for_link_estimates()
        if self._options.is_rebalancing_enabled:
            await self._set_rebalancing(True)
        end_s = get_time_s() + self._options.settling_s
        if requests_per_hour := self._scenario.load.requests_per_hour:
            load.switch_to_open_loop(requests_per_hour)
        gc.collect()
        gc.freeze()
        await wait_for_time("Warm-up: true cost", end_s, self._poll_progress)
        await self._wait_for_standbys("completing standbys")
        start_s = get_time_s()
        if not self._pool:
            start_s += ANNOUNCEMENT_S
            await self._announce_step("measure", start_s)
            await sleep_until(start_s)
        return start_s

    async def _wait_for_standbys(self, step: str) -> None:
        await self._wait_for_step(
            step, lambda: is_settled(self._monitor.status) or None, STANDBY_TIMEOUT_S
        )

    async def _wait_for_link_estimates(self) -> None:
        """Wait until each worker of a pipeline has measured its link under the present limit."""
        if not self._pool or not self._pool.has_link_control:
            return
        spec = self._pool.spec

        def get_measured_fraction() -> float | None:
            if (status := self._monitor.status) is None:
                return None
            node_counts = Counter(node.pipeline_id for node in status.nodes if not node.is_origin)
            are_measured = [
                0 < node.link_bytes_per_s < MAX_LINK_ESTIMATE_RATIO * bytes_per_s
                for node in status.nodes
                if node.assigned_layers
                and node_counts[node.pipeline_id] > 1  # a link probe needs a peer
                and (bytes_per_s := spec.get_link_rate(node.name))
            ]
            return fmean(are_measured or [True])

        await self._wait_for_step(
            "measuring links", get_measured_fraction, LINK_MEASUREMENT_TIMEOUT_S
        )

    async def _wait_for_switch_survey(self) -> None:
        """Wait until the survey of the switches has ended.

        The next steps lift the limits of the links that it measures.
        """
        await self._wait_for_step(
            "inferring switches",
            lambda: (
                not (self._monitor.status and self._monitor.status.is_inferring_switches) or None
            ),
            LINK_MEASUREMENT_TIMEOUT_S,
        )

    async def _set_links_limited(self, is_limited: bool) -> None:
        if self._pool:
            await asyncio.to_thread(self._pool.set_links_limited, is_limited)

    async def _set_cost_scale(self, step: Step, cost_scale: float) -> None:
        if self._pool:
            await asyncio.to_thread(self._pool.set_cost_scale, cost_scale)
        else:
            start_s = get_time_s() + ANNOUNCEMENT_S
            await self._announce_step(step, start_s)
            await sleep_until(start_s)
        await asyncio.sleep(PROFILE_DELAY_S)

    async def _announce_step(self, step: Step, start_s: float) -> None:
        await asyncio.to_thread(self._admin.announce_step, step, start_s + self._unix_offset_s)

    async def _set_rebalancing(self, is_enabled: bool) -> None:
        deadline_s = get_time_s() + ADMIN_TIMEOUT_S
        while True:
            try:
                return await asyncio.to_thread(self._admin.set_rebalancing, is_enabled)
            except AdminError:
                if get_time_s() > deadline_s:
                    raise
                await asyncio.sleep(0.2)

    async def _wait_for_step(
        self, step: str, get_fraction: Callable[[], float | None], timeout_s: float
    ) -> None:
        if not await wait_for_progress(
            f"Warm-up: {step}", get_fraction, self._poll_progress, timeout_s
        ):
            self._record_warning(f"the warm-up step '{step}' was cut off after {timeout_s:g} s")
