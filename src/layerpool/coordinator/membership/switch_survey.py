"""Runs the surveys that infer the switches of workers without a label, and stores the result."""

from __future__ import annotations

import asyncio
import contextlib
import itertools
import logging
import math
from collections.abc import Callable
from typing import NamedTuple

import msgspec

from layerpool.coordinator.membership.workers import WorkerRegistry, WorkerSession
from layerpool.coordinator.storage.control_state import SWITCH_MAP_KEY, ControlState
from layerpool.environment import get_random, get_time_s, get_unix_time_s
from layerpool.planner.division.survey import (
    MIN_GROUP_SIZE,
    Group,
    Ratios,
    Transfer,
    survey_switches,
    update_groups,
)
from layerpool.protocol.messages import TransferTestRequest, TransferTestResult
from layerpool.protocol.switches import SwitchGroup, SwitchMap
from layerpool.store.interface import Store, StoreUnavailableError
from layerpool.transport.tasks import wait_for_event

START_DELAY_S = 0.3  # for each worker to connect to its source
ROUND_DURATION_S = 0.2
RESULT_TIMEOUT_S = 0.5
BUSY_ROUND_INTERVAL_S = 3.0  # between rounds while requests run
SLOW_RATIO = 0.6  # of the port's rate: two transfers on an uplink as fast as a port are below it
BUSY_SLOW_RATIO = 0.35  # the pool's own traffic takes a part of each port, and fills an uplink
FULL_PORT_RATIO = 0.8
MIN_PORT_RATIO = 0.25  # of the typical rate; no uplink would slow the transfers of a slower port
POLL_INTERVAL_S = 1.0
IDLE_DELAY_S = 30.0  # without a running request
ARRIVAL_DELAY_S = 2.0  # without a further new worker, before a survey starts
# A joiner's copies disturb the transfers for minutes, and a survey that they prolong costs tokens.
BUSY_ARRIVAL_DELAY_S, FIRST_BUSY_ARRIVAL_DELAY_S = 600.0, 60.0  # the second before any survey
RETRY_DELAY_S = 600.0  # after an inconclusive survey
REPEAT_INTERVAL_S = 6 * 3600.0
MIN_PORT_CHANGE_RATIO = 0.5  # to the typical rate at the last survey
MAX_PORT_BYTES_PER_S = 350e6  # an uplink as fast as a faster port carries any traffic of a pool

logger = logging.getLogger(__name__)


class _Participants(NamedTuple):
    names: list[str]
    port_bytes_per_s: float  # typical


class SwitchSurveyor:
    def __init__(
        self,
        store: Store,
        workers: WorkerRegistry,
        get_state: Callable[[], ControlState],
        is_busy: Callable[[], bool],
    ) -> None:
        self._store = store
        self._workers = workers
        self._get_state = get_state
        self._is_busy = is_busy
        self._test_ids = itertools.count()
        self._test_id = -1
        self._results: dict[str, TransferTestResult] = {}  # of that test, by destination
        self._has_result = asyncio.Event()
        self._seen_names: set[str] = set()
        self._arrival_s = get_time_s()  # of the last of them
        self._busy_s = -math.inf  # when requests last ran

    def is_survey_due(self) -> bool:
        """Return whether the switches need a survey.

        A survey stays due until its result is stored. Without rebalancing, no plan would use that.
        """
        state, (names, port_rate) = self._get_state(), self._select_participants()
        stored = state.switch_map
        unlabelled = {name for name in names if not self._get_label(name)}
        hosts = {self._workers.sessions[name].registration.address.host for name in names}
        is_measurable = len(hosts) >= 2 * MIN_GROUP_SIZE and port_rate <= MAX_PORT_BYTES_PER_S
        if not (is_measurable and unlabelled and state.is_rebalancing_enabled):
            return False
        has_new_worker = not unlabelled <= stored.surveyed_nodes
        if get_time_s() - self._busy_s < IDLE_DELAY_S:
            delay_s = BUSY_ARRIVAL_DELAY_S if stored.surveyed_nodes else FIRST_BUSY_ARRIVAL_DELAY_S
            return has_new_worker and get_time_s() - self._arrival_s >= delay_s
        interval_s = RETRY_DELAY_S if stored.is_inconclusive else REPEAT_INTERVAL_S
        return (
            has_new_worker
            or port_rate < MIN_PORT_CHANGE_RATIO * stored.port_bytes_per_s
            or abs(get_unix_time_s() - stored.survey_unix_time_s) > interval_s
        )

    async def maintain_forever(self, is_manager: Callable[[], bool]) -> None:
        """Run a survey whenever one is due.

        All coordinators follow the arrivals and the load, and the manager runs the surveys.
        """
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            participants, now_s = self._select_participants(), get_time_s()
            if self._is_busy():
                self._busy_s = now_s
            if not self._seen_names.issuperset(participants.names):
                self._seen_names, self._arrival_s = (
                    self._seen_names.union(participants.names),
                    now_s,
                )
            if now_s - self._arrival_s >= ARRIVAL_DELAY_S and is_manager() and self.is_survey_due():
                with contextlib.suppress(StoreUnavailableError):
                    await self._update_switch_map(participants)

    async def _update_switch_map(self, participants: _Participants) -> None:
        names, port_rate = participants
        previous = self._get_state().switch_map
        found = await self._run_survey(participants, bool(previous.groups))
        if not self._get_state().is_rebalancing_enabled:
            return
        groups = update_groups(
            previous.groups,
            [SwitchGroup(tuple(nodes), ratio * port_rate) for nodes, ratio in found or ()],
            {name: self._get_label(name) for name in names},
        )
        switch_map = SwitchMap(
            groups, previous.surveyed_nodes.union(names), port_rate, get_unix_time_s(), not found
        )
        await self._store.commit({SWITCH_MAP_KEY: msgspec.json.encode(switch_map, order="sorted")})
        outcome = groups or "one switch"
        logger.info("survey of %d workers: %s", len(names), outcome if found else "inconclusive")

    def handle_result(self, session: WorkerSession, result: TransferTestResult) -> None:
        if result.test_id == self._test_id:
            self._results[session.name] = result
            self._has_result.set()

    def _get_label(self, name: str) -> str:
        session = self._workers.sessions.get(name)
        return session.registration.switch if session else ""

    def _select_participants(self) -> _Participants:
        rates = {
            name: session.report.link_bytes_per_s
            for name, session in self._workers.sessions.items()
            if session.is_responsive and session.report and session.report.link_bytes_per_s
            if not session.report.is_paused
        }
        min_rate = MIN_PORT_RATIO * sorted(rates.values() or [0.0])[len(rates) * 3 // 4]
        names = sorted(name for name, rate in rates.items() if rate >= min_rate)
        return _Participants(
            names, sorted([rates[name] for name in names] or [0.0])[len(names) // 2]
        )

    async def _run_survey(
        self, participants: _Participants, has_groups: bool
    ) -> list[Group] | None:
        """Run a survey's rounds and return its groups, or None if rebalancing is disabled.

        Known groups keep the pool's traffic off the uplinks, and end only by the strict test.
        """
        slow_ratio = BUSY_SLOW_RATIO if self._is_busy() and not has_groups else SLOW_RATIO
        survey = survey_switches(participants.names, slow_ratio, get_random())
        transfers = next(survey)
        while self._get_state().is_rebalancing_enabled:
            ratios = await self._run_round(transfers, participants.port_bytes_per_s)
            try:
                transfers = survey.send(ratios)
            except StopIteration as stop:
                groups: list[Group] | None = stop.value
                return groups
            await asyncio.sleep(BUSY_ROUND_INTERVAL_S if self._is_busy() else 0)
        return None

    async def _run_round(self, transfers: list[Transfer], port_rate: float) -> Ratios:
        self._test_id, self._results = next(self._test_ids), {}
        sessions = self._workers.sessions
        transfers = [
            transfer for transfer in transfers if all(name in sessions for name in transfer)
        ]
        for source, destination in transfers:
            address = sessions[source].registration.address
            sessions[destination].connection.send(
                TransferTestRequest(
                    self._test_id, address, START_DELAY_S, ROUND_DURATION_S, port_rate
                )
            )
        end_s = get_time_s() + START_DELAY_S + ROUND_DURATION_S + RESULT_TIMEOUT_S
        while len(self._results) < len(transfers) and get_time_s() < end_s:
            self._has_result.clear()
            await wait_for_event(self._has_result, end_s - get_time_s())
        return _compute_ratios(transfers, self._results, port_rate)


def _compute_ratios(
    transfers: list[Transfer], results: dict[str, TransferTestResult], port_rate: float
) -> Ratios:
    """Omit the transfers that other traffic on their own ports has slowed."""
    ratios = {}
    for source, destination in transfers:
        if (result := results.get(destination)) and result.bytes_per_s is not None:
            sent_rate = results[source].port_sent_bytes_per_s if source in results else 0.0
            total_ratio = max(sent_rate, result.port_received_bytes_per_s) / port_rate
            ratio = result.bytes_per_s / port_rate
            if ratio >= SLOW_RATIO or total_ratio < FULL_PORT_RATIO:
                ratios[source, destination] = ratio
    return ratios
