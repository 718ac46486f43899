"""Connections from this coordinator's gateway to the other coordinators' leaders."""

from __future__ import annotations

import asyncio
import logging
import statistics
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field

from layerpool.coordinator.storage.lease import Lease
from layerpool.environment import get_boot_time_s, get_time_s, get_unix_time_s
from layerpool.gateway.router import Router
from layerpool.protocol.messages import (
    CoordinatorReport,
    RequestFailure,
    ServedModel,
    StatusReply,
    StatusRequest,
    Tokens,
)
from layerpool.settings import Address
from layerpool.transport.connection import CONNECTION_ERRORS, Connection, PeerRefusedError
from layerpool.transport.endpoint import Endpoint
from layerpool.transport.tasks import TaskSet

RECONNECT_DELAY_S = 0.2
LEASE_POLL_INTERVAL_S = 0.05
REPORT_TIMEOUT_S = 1.5
STATUS_TIMEOUT_S = 1.0
MAX_SILENT_CHECK_COUNT = 3

logger = logging.getLogger(__name__)


@dataclass(eq=False)
class Peer:
    address: Address
    registration_revision: int
    connection: Connection | None = None
    report: CoordinatorReport | None = None
    reported_s: float = 0.0
    silent_check_count: int = 0
    status_waiters: deque[asyncio.Future[StatusReply]] = field(default_factory=deque)


class PeerLinks:
    def __init__(
        self,
        endpoint: Endpoint,
        router: Router,
        tasks: TaskSet,
        model: ServedModel,
        filter_report: Callable[[CoordinatorReport], CoordinatorReport],
        lease: Lease,
    ) -> None:
        self._lease = lease
        self._filter_report = filter_report
        self._model = model
        self._endpoint = endpoint
        self._router = router
        self._tasks = tasks
        self._peers: dict[str, Peer] = {}
        self._clock_offset_s = get_unix_time_s() - get_boot_time_s()  # of the last median
        self._has_peer_clock = False  # a median has included another coordinator
        self._peer_tasks: dict[str, asyncio.Task[None]] = {}

    def update_peers(self, addresses: dict[str, Address], revisions: dict[str, int]) -> None:
        """Reconnect to a peer whose registration has a new revision, since it may have restarted.

        A half-open connection delivers no reports until its timeout.
        """
        for name, peer in list(self._peers.items()):
            if addresses.get(name) != peer.address or revisions[name] != peer.registration_revision:
                del self._peers[name]
                self._peer_tasks.pop(name).cancel()
        for name in addresses.keys() - self._peers.keys() - {self._endpoint.name}:
            peer = self._peers[name] = Peer(addresses[name], revisions[name])
            self._peer_tasks[name] = self._tasks.start_task(self._maintain_connection(peer))

    def get_reports(self) -> dict[str, CoordinatorReport]:
        return {name: peer.report for name, peer in self._get_live_peers() if peer.report}

    def detect_silent_peers(self) -> frozenset[str]:
        """Return the peers without a report during the last `MAX_SILENT_CHECK_COUNT` intervals.

        It counts its calls instead of time, so a stall of this process makes no peer silent.
        """
        for peer in self._peers.values():
            peer.silent_check_count = peer.silent_check_count + 1 if self._lease.is_held else 0
        return frozenset(
            name
            for name, peer in self._peers.items()
            if peer.silent_check_count > MAX_SILENT_CHECK_COUNT
        )

    def list_weight_sources(self, layer: int) -> list[tuple[str, Address]]:
        return [
            (name, peer.address)
            for name, peer in self._get_live_peers()
            if peer.report and layer not in peer.report.missing_layers
        ]

    def get_median_unix_time_s(self) -> float:
        """Return the time of the coordinators' majority, so that one wrong clock has no effect.

        In a tie, the clock that is closer to the previous result wins. Once a peer has reported,
        the local clock alone changes nothing: the ledger would keep a day that it began in error.
        """
        now_s, previous_s = get_time_s(), get_boot_time_s() + self._clock_offset_s
        times_s = [
            peer.report.unix_time_s + now_s - peer.reported_s
            for _, peer in self._get_live_peers()
            if peer.report
        ]
        if not times_s and self._has_peer_clock:
            return previous_s
        self._has_peer_clock = bool(times_s)
        times_s.append(get_unix_time_s())
        medians_s = statistics.median_low(times_s), statistics.median_high(times_s)
        median_s = min(medians_s, key=lambda time_s: abs(time_s - previous_s))
        self._clock_offset_s += median_s - previous_s
        return median_s

    async def collect_statuses(self) -> list[StatusReply]:
        waiters: list[asyncio.Future[StatusReply]] = []
        for _, peer in self._get_live_peers():
            if peer.connection and peer.report and peer.report.pipelines:
                waiters.append(asyncio.get_running_loop().create_future())
                peer.status_waiters.append(waiters[-1])
                peer.connection.send(StatusRequest())
        if waiters:
            await asyncio.wait(waiters, timeout=STATUS_TIMEOUT_S)
        return [waiter.result() for waiter in waiters if waiter.done()]

    def _get_live_peers(self) -> list[tuple[str, Peer]]:
        oldest_s = get_time_s() - REPORT_TIMEOUT_S
        return [(name, peer) for name, peer in self._peers.items() if peer.reported_s > oldest_s]

    async def _maintain_connection(self, peer: Peer) -> None:
        while True:
            while not self._lease.is_held:  # the address may belong to a restored pool by now
                await asyncio.sleep(LEASE_POLL_INTERVAL_S)
            try:
                async with self._endpoint.connect(
                    peer.address, "peer", "coordinator"
                ) as connection:
                    await self._receive_messages(peer, connection)
            except CONNECTION_ERRORS as error:
                logger.debug("connection to the coordinator at %s ended: %r", peer.address, error)
            await asyncio.sleep(RECONNECT_DELAY_S)

    async def _receive_messages(self, peer: Peer, connection: Connection) -> None:
        if (await connection.receive_expected(ServedModel))[0] != self._model:
            raise PeerRefusedError(f"{connection.peer.name!r} serves another model")
        peer.connection = connection
        try:
            while True:
                message, _ = await connection.receive()
                if isinstance(message, Tokens | RequestFailure):
                    self._router.handle_leader_message(message)
                elif isinstance(message, CoordinatorReport):
                    message = self._filter_report(message)
                    peer.report, peer.reported_s = message, get_time_s()
                    peer.silent_check_count = 0
                    self._router.handle_coordinator_report(connection.send, message)
                elif isinstance(message, StatusReply) and peer.status_waiters:
                    peer.status_waiters.popleft().set_result(message)
        finally:
            peer.connection, peer.report = None, None
            peer.status_waiters.clear()
            self._router.remove_link(connection.send)
