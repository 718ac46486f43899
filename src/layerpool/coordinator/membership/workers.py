"""The control connections of all workers in the pool."""

from __future__ import annotations

import contextlib
import logging
import math
from collections.abc import Callable, Collection
from dataclasses import dataclass, field

from msgspec.structs import replace

from layerpool.coordinator.membership.name_conflicts import CLONE_REMEDY, NameClaims
from layerpool.coordinator.membership.witnesses import WitnessService, WitnessSession
from layerpool.environment import get_random, get_time_s
from layerpool.models.interface import ModelManifest
from layerpool.protocol.messages import (
    MIN_REPORT_INTERVAL_S,
    CoordinatorList,
    GenerationRenewal,
    Message,
    NameConflict,
    OriginReport,
    Registration,
    ReportInterval,
    RevokedCertificates,
    StoredPoolLimits,
    WeightSources,
    Welcome,
    WitnessReport,
    WorkerReport,
)
from layerpool.protocol.switches import SwitchMap
from layerpool.settings import Address
from layerpool.transport.connection import Connection, PeerRefusedError

MAX_REPORT_DELAY_S = 1.5
MAX_FOREIGN_REPORTS_PER_S = 100
"""From all workers of other coordinators' pipelines together, whatever their number."""

MAX_WEIGHT_SOURCE_COUNT = 10

logger = logging.getLogger(__name__)


@dataclass(eq=False)
class WorkerSession:
    name: str
    connection: Connection
    registration: Registration
    last_report_s: float
    report: WorkerReport | None = None
    origin_sent_bytes: int = 0
    report_interval_s: float = MIN_REPORT_INTERVAL_S  # as last requested
    expected_s: float = 0.0  # of the first report after a change of the interval
    claims: NameClaims = field(default_factory=NameClaims)

    @property
    def deadline_s(self) -> float:
        """With a long interval, the connection's own timeout removes a silent worker first."""
        expected_s = max(self.last_report_s + self.report_interval_s, self.expected_s)
        return expected_s + MAX_REPORT_DELAY_S

    @property
    def is_responsive(self) -> bool:
        return get_time_s() < self.deadline_s

    @property
    def has_recent_report(self) -> bool:
        return get_time_s() < self.last_report_s + MIN_REPORT_INTERVAL_S + MAX_REPORT_DELAY_S

    def request_interval(self, interval_s: float) -> None:
        if interval_s != self.report_interval_s:
            if self.is_responsive:
                self.expected_s = get_time_s() + interval_s
            self.report_interval_s = interval_s
            self.connection.send(ReportInterval(interval_s))


def _compute_report_interval_s(worker_count: int) -> float:
    period_count = worker_count / MAX_FOREIGN_REPORTS_PER_S / MIN_REPORT_INTERVAL_S
    return MIN_REPORT_INTERVAL_S * max(math.ceil(period_count), 1)


class WorkerRegistry:
    def __init__(
        self,
        manifest: ModelManifest,
        on_message: Callable[[WorkerSession, Message], None],
        on_disconnect: Callable[[WorkerSession], None],
        on_incompatibility: Callable[[str, str], None],
        has_lease: Callable[[], bool],
        witnesses: WitnessService | None = None,
    ) -> None:
        self.sessions: dict[str, WorkerSession] = {}
        self.switch_map = SwitchMap()
        self._manifest = manifest
        self._on_message = on_message
        self._on_disconnect = on_disconnect
        self._on_incompatibility = on_incompatibility
        self._has_lease = has_lease
        self._witnesses = witnesses
        self._coordinator_list = CoordinatorList([])

    @property
    def is_store_refused(self) -> bool:
        """Whether the store is available, but unconfirmed or outdated."""
        return self._witnesses is not None and self._witnesses.guard.is_refusing

    @property
    def is_store_current(self) -> bool:
        return self._witnesses is None or self._witnesses.guard.is_current

    def get_switch(self, name: str) -> str:
        """Return the label of a connected worker, or else its inferred group."""
        session = self.sessions.get(name)
        return self.switch_map.get_switch(name, session.registration.switch if session else "")

    def list_reachable_names(self) -> frozenset[str]:
        """Apply the longest report interval to all, so a leader is not the first to miss one."""
        timeout_s = _compute_report_interval_s(len(self.sessions)) + MAX_REPORT_DELAY_S
        oldest_s = get_time_s() - timeout_s
        return frozenset(
            name
            for name, session in self.sessions.items()
            if session.last_report_s > oldest_s or session.is_responsive
        )

    def announce_coordinators(self, addresses: Collection[Address]) -> None:
        if not set(addresses) <= set(self._coordinator_list.addresses):
            self._broadcast_list(replace(self._coordinator_list, addresses=sorted(addresses)))
        self._announce_peer_list()

    def _announce_peer_list(self) -> None:
        signed_list = self._witnesses.peer_lists.sign_peer_list() if self._witnesses else b""
        if signed_list != self._coordinator_list.signed_peer_list:
            self._broadcast_list(replace(self._coordinator_list, signed_peer_list=signed_list))

    def announce_revoked_certificates(
        self, certificates: RevokedCertificates, is_current: bool
    ) -> None:
        coordinator_list = replace(
            self._coordinator_list,
            revoked_certificates=certificates,
            has_current_revocations=is_current,
        )
        if coordinator_list != self._coordinator_list:
            self._broadcast_list(coordinator_list)

    def announce_pool_limits(self, limits: StoredPoolLimits) -> None:
        if limits != self._coordinator_list.pool_limits:
            self._broadcast_list(replace(self._coordinator_list, pool_limits=limits))

    def _broadcast_list(self, coordinator_list: CoordinatorList) -> None:
        self._coordinator_list = coordinator_list
        for session in self.sessions.values():
            session.connection.send(coordinator_list)

    def limit_report_rate(self, foreign_names: Collection[str]) -> None:
        """Slow the reports of `foreign_names`, the workers that another coordinator leads."""
        interval_s = _compute_report_interval_s(len(foreign_names))
        for name, session in self.sessions.items():
            session.request_interval(interval_s if name in foreign_names else MIN_REPORT_INTERVAL_S)

    def locate_weights(
        self,
        layer: int,
        switch: str,
        degraded_nodes: Collection[str],
        coordinators: list[tuple[str, Address]],
    ) -> WeightSources:
        """Return the nodes from which a worker can download `layer`.

        `switch` is the recipient's. `coordinators` are those that have the layer's file.
        """
        peers, origins, degraded_nodes = [], list(coordinators), set(degraded_nodes)
        for name, session in self.sessions.items():
            if session.registration.is_origin and session.is_responsive:
                origins.append((name, session.registration.address))
            elif (
                (report := session.report)
                and (layer in report.loaded_layers or layer in report.disk_layers)
                and session.is_responsive
            ):
                peers.append((name, session.registration.address))
                if report.is_yielding:
                    degraded_nodes.add(name)
        get_random().shuffle(peers)
        origins.sort()  # all recipients of a layer ask the same one first, which admits one
        first_index = layer % max(len(origins), 1)
        origins = origins[first_index:] + origins[:first_index]
        degraded_peers = [peer for peer in peers if peer[0] in degraded_nodes]
        peers = [peer for peer in peers if peer[0] not in degraded_nodes]
        near_peers = [peer for peer in peers if self.get_switch(peer[0]) == switch] or peers
        far_peers = [peer for peer in peers if peer not in near_peers][:MAX_WEIGHT_SOURCE_COUNT]
        near_origins = (peer for peer in origins if self.get_switch(peer[0]) == switch)
        return WeightSources(
            layer,
            near_peers[:MAX_WEIGHT_SOURCE_COUNT],
            far_peers + origins + degraded_peers,
            next(near_origins, None),
        )

    async def serve_worker(self, connection: Connection) -> None:
        name = connection.peer.name
        # First, because a `Welcome` can change the worker's model.
        witness = await self._witnesses.open_session(connection) if self._witnesses else None
        connection.send(Welcome(self._manifest, self._has_lease()))
        registration, _ = await connection.receive_expected(Registration)
        if witness and registration.witness_report:
            await witness.verify_report(registration.witness_report)
        self._validate_registration(connection, registration)
        if previous := self.sessions.get(name):
            self.remove_session(previous)
        session = WorkerSession(name, connection, registration, get_time_s())
        self.sessions[name] = session
        connection.send(self._coordinator_list)
        logger.info("worker %r connected from %s", name, registration.address)
        try:
            with witness.send_updates() if witness else contextlib.nullcontext():
                await self._receive_messages(session, witness)
        finally:
            self.remove_session(session)

    async def _receive_messages(
        self, session: WorkerSession, witness: WitnessSession | None
    ) -> None:
        while True:
            message, _ = await session.connection.receive()
            if session.connection.is_closed and self.sessions.get(session.name) is not session:
                return
            if isinstance(message, WitnessReport | GenerationRenewal) and witness:
                witness.handle_message(message)
                continue
            session.last_report_s, session.expected_s = get_time_s(), 0.0
            if isinstance(message, WorkerReport):
                session.report = message
            elif isinstance(message, OriginReport):
                session.origin_sent_bytes = message.sent_bytes
            self._on_message(session, message)

    def _find_incompatibility(self, name: str, registration: Registration) -> str | None:
        manifest = self._manifest
        if registration.error:
            return f"{name!r} cannot run {manifest.name!r}: {registration.error}"
        if registration.model_digest != manifest.digest:
            return f"{name!r} has model {registration.model_digest}; the pool has {manifest.digest}"
        if not registration.is_origin and registration.known_answer != manifest.known_answer:
            return f"{name!r} fails the known-answer test of {manifest.name!r}"
        return None

    def _validate_registration(self, connection: Connection, registration: Registration) -> None:
        name = connection.peer.name
        if reason := self._find_incompatibility(name, registration):
            self._on_incompatibility(name, reason)
            raise PeerRefusedError(reason)
        previous = self.sessions.get(name)
        is_same = previous and previous.connection.peer_incarnation == connection.peer_incarnation
        if previous and previous.is_responsive and not is_same:
            reason = f"the name {name!r} is in use by the worker at {previous.registration.address}"
            previous.claims.record_refusal(connection.peer_incarnation, registration.address.host)
            if connection.peer_incarnation in previous.claims.find_clones(previous.last_report_s):
                connection.send(NameConflict())
                reason += f", which has the same credentials. {CLONE_REMEDY}"
            raise PeerRefusedError(reason)

    def remove_session(self, session: WorkerSession) -> None:
        session.connection.close()
        if self.sessions.get(session.name) is session:
            logger.info("worker %r disconnected", session.name)
            del self.sessions[session.name]
            self._on_disconnect(session)
