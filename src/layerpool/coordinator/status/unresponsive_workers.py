"""Tells the loss of workers from their brief silence, and from a coordinator's own fault."""

from __future__ import annotations

import asyncio
import math
from collections.abc import Callable
from dataclasses import dataclass, field

from msgspec.structs import replace

from layerpool.coordinator.membership.workers import MAX_REPORT_DELAY_S, WorkerRegistry
from layerpool.coordinator.storage.control_state import ControlState
from layerpool.environment import get_boot_time_s, get_time_s
from layerpool.models.interface import ModelManifest
from layerpool.planner.packing import can_hold_model
from layerpool.protocol.messages import CoordinatorReport, LedPipeline, MemberHealth

WORKER_RECONNECT_S = 3.0
"""After its start or a freeze, a coordinator gives the workers this long to connect."""
BUFFERED_REPORT_DURATION_S = 0.3
"""For this long after a freeze, a report may be from a connection that has since closed."""
MAX_DISAGREEMENT_S = 8.0
"""A leader that misses needed workers for longer is not about to recover or to be replaced."""
REFUSAL_DELAY_S = 0.85
"""From a needed worker's heartbeat timeout until the end of a freeze of 1 s has been reported."""
POLL_INTERVAL_S = 0.05


@dataclass
class Shortage:
    """A period in which one leader reports `insufficient_memory`."""

    leadership_revision: int
    start_s: float
    is_confirmed: bool = False
    missed_names: set[str] = field(default_factory=set)  # that reported here, but not to it


class UnresponsiveWorkerFilter:
    def __init__(
        self,
        manifest: ModelManifest,
        failure_timeout_s: float,
        workers: WorkerRegistry,
        get_state: Callable[[], ControlState],
    ) -> None:
        self._manifest = manifest
        self._failure_timeout_s = failure_timeout_s
        self._workers = workers
        self._get_state = get_state
        self._shortages: dict[int, Shortage] = {}  # by pipeline
        self._refusal_s = -math.inf  # until then, refusals are delayed
        self._checked_boot_time_s = math.inf
        self._freeze_end_s = -math.inf  # of this process
        self._responsive_names: list[str] = []  # before that freeze, while it is recent

    def filter_report(self, report: CoordinatorReport) -> CoordinatorReport:
        """Return `report` without the shortages that this coordinator has evidence against."""
        self._detect_freeze()
        pipelines, healths = [], dict(report.healths)
        for led in report.pipelines:
            is_refuted = self._update_shortage(led, healths)
            pipelines.append(
                replace(led, load=replace(led.load, state="loading")) if is_refuted else led
            )
        return replace(report, pipelines=pipelines, healths=healths)

    async def wait_for_unresponsive_workers(self, is_admitting: Callable[[], bool]) -> None:
        """Return once a refusal cannot be due to a worker's freeze of up to 1 s."""
        await _poll_until(lambda: get_time_s() >= self._refusal_s or is_admitting())

    async def wait_for_reconnections(self, is_ready: Callable[[], bool]) -> None:
        """Return once the workers' sessions no longer reflect a freeze of this process."""

        def has_reported(name: str) -> bool:
            session = self._workers.sessions.get(name)
            min_time_s = self._freeze_end_s + BUFFERED_REPORT_DURATION_S
            return bool(session and session.last_report_s > min_time_s)

        self._detect_freeze()
        deadline_s = self._freeze_end_s + WORKER_RECONNECT_S
        await _poll_until(
            lambda: (
                get_time_s() >= deadline_s
                or (is_ready() and all(map(has_reported, self._responsive_names)))
            )
        )

    @property
    def is_reconnecting(self) -> bool:
        """Whether the workers' sessions may still reflect a freeze of this process."""
        self._detect_freeze()
        return self._has_frozen_recently()

    def _detect_freeze(self) -> None:
        if get_boot_time_s() - self._checked_boot_time_s > MAX_REPORT_DELAY_S:
            self._freeze_end_s = get_time_s()
        self._checked_boot_time_s = get_boot_time_s()
        if not self._has_frozen_recently():
            sessions = self._workers.sessions.values()
            self._responsive_names = [session.name for session in sessions if session.is_responsive]

    def _has_frozen_recently(self) -> bool:
        return get_time_s() - self._freeze_end_s < WORKER_RECONNECT_S

    def _update_shortage(self, led: LedPipeline, healths: dict[str, MemberHealth]) -> bool:
        """Return whether `led` has a refuted shortage. Remove its false timeouts from `healths`."""
        now_s, shortage = get_time_s(), self._shortages.pop(led.pipeline_id, None)
        members = self._get_state().layout.pipelines.get(led.pipeline_id)
        if led.load.state != "insufficient_memory" or members is None:
            return False
        if shortage is None or shortage.leadership_revision != led.leadership_revision:
            shortage = Shortage(led.leadership_revision, now_s)
        self._shortages[led.pipeline_id] = shortage
        memory_bytes = {name: self._get_usable_bytes(name, healths) for name in members.nodes}
        unresponsive_names = {
            name for name in members.nodes if name not in healths or healths[name].has_timed_out
        }
        shortage.missed_names = set(
            filter(memory_bytes.get, shortage.missed_names | unresponsive_names)
        )
        if (
            shortage.missed_names
            and now_s - shortage.start_s < MAX_DISAGREEMENT_S
            and can_hold_model(
                self._manifest, memory_bytes.values(), self._manifest.min_context_tokens
            )
        ):
            for name in shortage.missed_names & unresponsive_names:
                healths.pop(name, None)
            return True
        if shortage.is_confirmed:
            return False
        if self._has_frozen_recently() and not unresponsive_names.isdisjoint(
            self._responsive_names
        ):
            return True
        shortage.is_confirmed = True
        if not unresponsive_names.isdisjoint(healths):  # a disconnected worker has no entry
            self._refusal_s = now_s + REFUSAL_DELAY_S
        return False

    def _get_usable_bytes(self, name: str, healths: dict[str, MemberHealth]) -> int:
        """Return 0 unless the worker reports to this coordinator, and may own layers."""
        session, health = self._workers.sessions.get(name), healths.get(name)
        if not (session and (report := session.report) and report.probe) or report.is_stopped:
            return 0
        is_draining = report.is_paused or name in self._get_state().drained_nodes
        is_unusable = (
            get_time_s() - session.last_report_s > self._failure_timeout_s
            or (is_draining and not report.owned_layers)
            or (health and health.is_isolated)
        )
        return 0 if is_unusable else report.usable_memory_bytes


async def _poll_until(condition: Callable[[], bool]) -> None:
    while not condition():
        await asyncio.sleep(POLL_INTERVAL_S)
