"""One coordinator: it leads some pipelines, and routes its gateway's requests to all of them."""

from __future__ import annotations

import asyncio
import contextlib
import logging
from collections.abc import Callable, Iterable

from layerpool.coordinator.leadership.division import LayoutManager
from layerpool.coordinator.leadership.ledger_host import LedgerHost
from layerpool.coordinator.leadership.peers import PeerLinks
from layerpool.coordinator.leadership.pipeline import Gateway, PipelineLeader
from layerpool.coordinator.leadership.roles import RoleTracker, publish_reachability_forever
from layerpool.coordinator.leadership.search_budget import SearchBudget
from layerpool.coordinator.membership.node_directory import NodeDirectory
from layerpool.coordinator.membership.possible_context import PossibleContext
from layerpool.coordinator.membership.switch_survey import SwitchSurveyor
from layerpool.coordinator.membership.witnesses import WitnessService
from layerpool.coordinator.membership.workers import WorkerRegistry, WorkerSession
from layerpool.coordinator.model_files.layer_files import LayerFileMonitor
from layerpool.coordinator.samplers.pool import SamplerPool
from layerpool.coordinator.status.diagnosis import USABLE_STATES
from layerpool.coordinator.status.model_probes import ModelProbes
from layerpool.coordinator.status.monitor import (
    PoolMonitor,
    get_isolated_names,
    refine_pipeline_state,
)
from layerpool.coordinator.status.observation import (
    describe_cutover,
    describe_outage,
    list_key_conditions,
    list_pool_conditions,
    measure_pool,
    sum_first_token_waits,
)
from layerpool.coordinator.status.risks import add_risks
from layerpool.coordinator.status.switch_status import add_switches
from layerpool.coordinator.status.unresponsive_workers import (
    WORKER_RECONNECT_S,
    UnresponsiveWorkerFilter,
)
from layerpool.coordinator.storage.control_state import (
    CONTROL_PREFIX,
    COORDINATOR_PREFIX,
    DRAINED_PREFIX,
    LEDGER_KEY,
    POOL_LIMITS_KEY,
    REBALANCING_DISABLED_KEY,
    ControlState,
    Reachability,
    decode_control_state,
    format_claim,
    get_claim_holder,
    get_leader_key,
    get_plan_prefix,
)
from layerpool.coordinator.storage.lease import Lease, LeaseCondition
from layerpool.desktop.pool_limits import PoolLimits, decode_pool_limits, encode_pool_limits
from layerpool.environment import get_time_s, get_unix_time_s
from layerpool.errors import (
    LayerpoolError,
    NodeConnectedError,
    PoolUnavailableError,
    PromptTooLargeError,
    UnknownNodeError,
)
from layerpool.gateway.keys.api_keys import ApiKeys
from layerpool.gateway.router import UNREACHABLE_LEADER_TIMEOUT_S, RoutedStream, Router
from layerpool.history.database import HistoryDatabase
from layerpool.history.recorder import Observation
from layerpool.history.replication import HistoryReplicator
from layerpool.leader.pipeline import WorkerMessage
from layerpool.ledger.layout import DAY_S
from layerpool.ledger.retention import Retention
from layerpool.ledger.service import LedgerService, open_ledger
from layerpool.models.interface import Model, ModelManifest
from layerpool.protocol.capacity import PoolCapacity
from layerpool.protocol.context_limits import ContextLimits
from layerpool.protocol.epochs import Stamp
from layerpool.protocol.messages import (
    CoordinatorReport,
    Detach,
    Grant,
    LocateWeights,
    MemberStatus,
    Message,
    ModelProbeResult,
    PeerTestResult,
    Release,
    RequestFailure,
    RevokedCertificates,
    ServedModel,
    StatusReply,
    StatusRequest,
    Submit,
    Tokens,
    TransferTestResult,
    WorkerReport,
)
from layerpool.protocol.requests import GenerationRequest
from layerpool.protocol.status import Diagnosis, NodeStatus, PoolStatus
from layerpool.security.interface import Credentials, PeerIdentity
from layerpool.settings import Address, CoordinatorSettings
from layerpool.store.interface import Commit, Store, StoreUnavailableError
from layerpool.transport.connection import Connection, PeerRefusedError
from layerpool.transport.endpoint import Endpoint, Handler
from layerpool.transport.tasks import TaskSet
from layerpool.worker.weights.server import WeightServer

CONTROL_INTERVAL_S = 0.2  # of the decisions that depend on time, not only on the store
REPORT_INTERVAL_S = 0.2
LAYOUT_INTERVAL_S = 1.0
MONITOR_INTERVAL_S = 1.0
MEMBER_WAIT_S = 0.3
SLOW_MEMBER_WAIT_S = 2.0  # replaces MEMBER_WAIT_S if a member had a long report interval
REFUSAL_CACHE_S_PER_WORKER = 0.0005  # bounds the share of time that refusals describe the pool
RELEASE_DELAY_S = 5.0
"""Within this time each leader has either seen a new layout or lost its lease.

It exceeds the sum of `MAX_WATCH_DELAY_S`, `CONTROL_INTERVAL_S` and `LEASE_TTL_S`.
"""

logger = logging.getLogger(__name__)


async def _set_flag(key: str, is_set: bool, commit: Commit) -> None:
    await commit({key: b"1"} if is_set else {}, [] if is_set else [key])


class Coordinator:
    """Implements the gateway's `PoolBackend`."""

    def __init__(
        self,
        settings: CoordinatorSettings,
        store: Store,
        credentials: Credentials,
        model: Model,
        get_revoked_certificates: Callable[[], RevokedCertificates],
        is_voting: Callable[[], bool] | None = None,
        read_lease_condition: LeaseCondition | None = None,
        list_enrolled_addresses: Callable[[], Iterable[Address]] = tuple,
        witnesses: WitnessService | None = None,
        is_policy_current: Callable[[], bool] = lambda: True,
    ) -> None:
        """`is_voting` is for a coordinator that runs a member of the store."""
        self.api_keys = ApiKeys(store)
        self._is_policy_current = is_policy_current
        self._witnesses = witnesses
        self._is_voting = is_voting
        self._list_enrolled_addresses = list_enrolled_addresses
        self._settings = settings
        self._store = store
        self._model = model
        self._get_revoked_certificates = get_revoked_certificates
        self._endpoint = Endpoint(settings.name, credentials)
        self._address = Address(settings.advertised_host, settings.listen_address.port)
        self._tasks = TaskSet()
        self._lease = Lease(
            store, COORDINATOR_PREFIX + settings.name, self._address, read_lease_condition
        )
        self._state = ControlState()
        self._roles = RoleTracker()
        self._reachability = Reachability()  # as last described
        self._router = Router(model.manifest, settings.pool.max_waiting_requests)
        self._served_model = ServedModel(model.manifest.digest, model.tokenizer_digest)
        self._ledger_host = LedgerHost(
            self._lease, self._endpoint, self._served_model, self._tasks, self._open_ledger
        )
        self.ledger = self._ledger_host.client
        self._directory = NodeDirectory(store)
        self._possible_context = PossibleContext(model.manifest)
        self._workers = WorkerRegistry(
            model.manifest,
            self._handle_worker_message,
            self._handle_disconnect,
            self._directory.record_incompatibility,
            lambda: self._lease.is_valid(self._lease.lease_id),
            witnesses,
        )
        self._model_probes = ModelProbes(settings.pool, self._workers)
        self._surveyor = SwitchSurveyor(
            store, self._workers, lambda: self._state, self._has_running_requests
        )
        self._worker_filter = UnresponsiveWorkerFilter(
            model.manifest, settings.pool.failure_timeout_s, self._workers, lambda: self._state
        )
        self._peers = PeerLinks(
            self._endpoint,
            self._router,
            self._tasks,
            self._served_model,
            self._worker_filter.filter_report,
            self._lease,
        )
        self._monitor = PoolMonitor(
            model.manifest,
            settings.pool.min_worker_count,
            self._workers,
            self._directory,
            self._router,
            self._lease,
        )
        self._history_replicator = HistoryReplicator(
            self._endpoint, lambda: set(self._state.coordinators.values()) - {self._address}
        )
        self._leaders: dict[int, PipelineLeader] = {}
        self._search_budget = SearchBudget()
        self._samplers = SamplerPool(model, self._tasks)
        self._pipeline_ids: dict[str, int] = {}  # by node
        # By pipeline. One process never reuses an epoch, even if the store is restored.
        self._max_epochs: dict[int, int] = {}
        self._gateways: set[Gateway] = set()
        self._layer_files = LayerFileMonitor(model)
        self._has_peers = False  # another coordinator has been in the pool
        self._started_s = self._layout_changed_s = get_time_s()
        self._leaders_changed_s = self._refusal_expiry_s = self._started_s
        self._refusal_description: tuple[list[NodeStatus], Diagnosis | None] = [], None
        self._last_report = self._create_report()  # as last broadcast

    async def run(self) -> None:
        weight_server = WeightServer(
            self._endpoint.link, lambda layer: None, self._model, self._is_policy_current
        )
        handlers: dict[str, Handler] = {
            "control": self._workers.serve_worker,
            "peer": self._serve_gateway,
            "ledger": self._ledger_host.serve_gateway,
            "history": self._history_replicator.serve_peer,
            "weights": weight_server.serve_weights,
        }
        self._apply_revoked_certificates()
        async with self._endpoint.listen(
            self._settings.listen_address, handlers, self._handle_version_error
        ):
            self._started_s = get_time_s()
            self._tasks.start_task(self._lease.maintain_forever())
            self._tasks.start_task(self._follow_control_state())
            self._tasks.start_task(self._send_reports())
            self._tasks.start_task(
                publish_reachability_forever(
                    self._store,
                    self._lease,
                    self._settings.name,
                    lambda: self._state,
                    self._describe_reachability,
                )
            )
            self._tasks.start_task(self._maintain_layout())
            self._tasks.start_task(self._surveyor.maintain_forever(self._is_manager))
            self._tasks.start_task(self._monitor_pool())
            self._tasks.start_task(self._layer_files.scan_forever())
            try:
                await self._tasks.supervise_tasks()
            finally:
                self._leaders.clear()
                self._samplers.close()
                lease_id, self._lease.lease_id = self._lease.lease_id, 0
                with contextlib.suppress(StoreUnavailableError, TimeoutError):
                    await asyncio.wait_for(self._store.revoke_lease(lease_id), 1.0)

    # The gateway's interface.

    async def wait_for_unresponsive_workers(self) -> None:
        await self._worker_filter.wait_for_unresponsive_workers(lambda: self._router.is_admitting)

    def select_pipeline(self, prompt_token_count: int = 0) -> int:
        try:
            return self._router.select_pipeline(prompt_token_count)
        except PromptTooLargeError as error:
            if prompt_token_count <= self.get_context_limits().possible_count:
                raise PoolUnavailableError(f"{error}; {self._explain_absent_memory()}") from None
            raise
        except PoolUnavailableError as error:
            outage = self._describe_pool_for_refusal()[1]
            end_s = outage.end_unix_time_s if outage else None
            raise PoolUnavailableError(str(outage or error), end_s) from None

    def get_context_limits(self) -> ContextLimits:
        return self._possible_context.get_limits(get_time_s(), self._router.get_context_limit())

    def _explain_absent_memory(self) -> str:
        for node in self._describe_pool_for_refusal()[0]:
            if node.state not in (*USABLE_STATES, "origin"):
                return ": ".join(filter(None, (f"{node.name} is {node.state}", node.explanation)))
            if node.state == "spare" and node.pipeline_id is None:
                return f"{node.name} is joining"
        return "some of the desktops' memory is unavailable for now"

    def get_local_ledger(self) -> LedgerService | None:
        return self._ledger_host.service

    def get_queue_limit(self) -> int | None:
        return self._router.get_queue_limit()

    def get_max_queue_limit(self) -> int | None:
        return self._router.get_max_queue_limit()

    def open_stream(
        self,
        request: GenerationRequest,
        known_token_ids: list[int],
        pipeline_id: int | None,
        is_new: bool,
        granted_count: int,
        handle_change: Callable[[], None],
    ) -> RoutedStream:
        return self._router.open_stream(
            request, known_token_ids, pipeline_id, is_new, granted_count, handle_change
        )

    def follow_prefix(self, request: GenerationRequest, pipeline_id: int) -> int:
        return self._router.follow_prefix(request, pipeline_id)

    def is_ready(self) -> bool:
        """Return whether this coordinator has the store, the ledger and a ready router.

        A rolling restart waits for this, so the member must vote before the next one stops.
        """
        is_voting = self._is_voting is None or self._is_voting()
        has_store = self._lease.is_valid(self._lease.lease_id) and self.ledger.is_connected
        return is_voting and has_store and self._router.is_ready

    def is_admitting(self) -> bool:
        return self._lease.is_valid(self._lease.lease_id) and self._router.is_admitting

    def is_serving(self) -> bool:
        return self._router.is_ready

    def record_store_change(self) -> None:
        if self._witnesses is not None:
            self._witnesses.guard.record_change()

    def get_unix_time_s(self) -> float:
        return self._peers.get_median_unix_time_s()

    def get_day_index(self) -> int:
        return int(self.get_unix_time_s() // DAY_S)

    def observe_pool(self) -> Observation:
        """Return the current observation for the pool's history.

        Only the manager describes the desktops, so that each event is recorded once.
        """
        name, reports, is_ready = self._settings.name, self._list_reports(), self.is_ready()
        is_settled = self._is_manager() and get_time_s() - self._started_s > WORKER_RECONNECT_S
        conditions = list_key_conditions(self._router.first_token_waits, self.api_keys, name)
        if is_settled or not is_ready:
            nodes, outage, _ = self._monitor.describe_pool(self._state, reports, {})
            if is_settled and not self._worker_filter.is_reconnecting:
                conditions += list_pool_conditions(
                    reports, nodes, self._state.is_rebalancing_enabled
                )
            if not is_ready:
                conditions.append(describe_outage(outage, name))
        cutovers = [
            cutover for leader in self._leaders.values() for cutover in leader.take_new_cutovers()
        ]
        moves = [describe_cutover(cutover) for cutover in cutovers if cutover.moves]
        measures = measure_pool(reports, conditions)
        measures.move_count = len(moves)
        return Observation(name, self.get_unix_time_s(), measures, conditions, moves)

    async def replicate_history(self, database: HistoryDatabase) -> None:
        await self._history_replicator.replicate_forever(database)

    def is_isolated(self) -> bool:
        is_cut_off = self._lease.has_lapsed or self._ledger_host.is_unreachable
        return self.is_leader_unreachable() or (self._has_peers and is_cut_off)

    def is_leader_unreachable(self) -> bool:
        """Return whether a leader stays unreachable from this coordinator.

        During a failover no coordinator reaches that leader, so none is isolated by it.
        """
        is_settled = get_time_s() - self._leaders_changed_s > UNREACHABLE_LEADER_TIMEOUT_S
        return self._has_peers and is_settled and self._router.has_unreachable_leader

    async def get_status(self) -> PoolStatus:
        await self._worker_filter.wait_for_reconnections(self.is_ready)
        replies = [*await self._peers.collect_statuses(), self._create_status_reply()]
        statuses = sorted(
            (pipeline for reply in replies for pipeline in reply.pipelines),
            key=lambda pipeline: pipeline.epoch,
        )
        pipelines = {status.pipeline_id: status for status in statuses}
        members = {name: member for reply in replies for name, member in reply.members.items()}
        nodes, outage, warnings = self._describe_pool(members)
        status = PoolStatus(
            model=self._model.manifest.name,
            layer_count=self._model.manifest.layer_count,
            is_ready=self.is_ready(),
            is_rebalancing_enabled=self._state.is_rebalancing_enabled,
            coordinators=sorted(self._state.coordinators),
            pipelines=[refine_pipeline_state(pipelines[key], nodes) for key in sorted(pipelines)],
            nodes=nodes,
            outage=outage,
            warnings=warnings,
            is_admitting=self.is_admitting(),
            ledger=get_claim_holder(self._state.ledger[0]) if self._state.ledger else None,
            is_inferring_switches=self._surveyor.is_survey_due(),
            first_token_wait=sum_first_token_waits(self._list_reports()),
        )
        manifest = self._model.manifest
        return add_risks(manifest, add_switches(manifest, status, self._workers))

    async def probe_model(self, manifest: ModelManifest) -> PoolCapacity:
        return await self._model_probes.probe_model(manifest, self._describe_pool({})[0])

    async def set_drained(self, node: str, is_drained: bool, commit: Commit) -> None:
        self._validate_node_name(node)
        await _set_flag(DRAINED_PREFIX + node, is_drained, commit)

    async def remove_node(self, node: str, commit: Commit) -> None:
        self._validate_node_name(node)
        if (session := self._workers.sessions.get(node)) and session.is_responsive:
            raise NodeConnectedError(f"{node!r} is connected; drain it and stop its worker first")
        if session:
            self._workers.remove_session(session)
        await self._directory.remove_record(node, commit)
        self._state.drained_nodes.discard(node)

    def _validate_node_name(self, node: str) -> None:
        if node not in {
            *self._workers.sessions,
            *self._directory.records,
            *self._state.drained_nodes,
        }:
            raise UnknownNodeError(f"the pool has no node named {node!r}")

    def _describe_pool(
        self, members: dict[str, MemberStatus]
    ) -> tuple[list[NodeStatus], Diagnosis | None, list[Diagnosis]]:
        return self._monitor.describe_pool(self._state, self._list_reports(), members)

    def _describe_pool_for_refusal(self) -> tuple[list[NodeStatus], Diagnosis | None]:
        """Return the nodes and the outage, from a briefly cached description.

        In an outage every client retries, so the refusals share a description.
        """
        if get_time_s() >= self._refusal_expiry_s:
            self._refusal_description = self._describe_pool({})[:2]
            cache_time_s = REFUSAL_CACHE_S_PER_WORKER * len(self._refusal_description[0])
            self._refusal_expiry_s = get_time_s() + cache_time_s
        return self._refusal_description

    def _list_reports(self) -> list[CoordinatorReport]:
        return [*self._peers.get_reports().values(), self._create_report()]

    async def _monitor_pool(self) -> None:
        while True:
            sessions = self._workers.sessions.values()
            has_origin = any(
                session.registration.is_origin and session.is_responsive for session in sessions
            )
            missing_layers = frozenset() if has_origin else self._layer_files.missing_layers
            for leader in self._leaders.values():
                leader.controller.set_missing_layers(missing_layers)
            self._monitor.log_outage(None if self.is_ready() else self._describe_pool({})[1])
            if self._workers.is_store_current:  # a recorded worker can confirm the store
                with contextlib.suppress(StoreUnavailableError):
                    await self._directory.synchronize_records(self._workers, self._pipeline_ids)
            layout, records = self._state.layout, self._directory.records
            with contextlib.suppress(
                LayerpoolError
            ):  # the workers log limits that they cannot read
                limits = decode_pool_limits(self._state.pool_limits.content)
                self._possible_context.update_memory(get_time_s(), layout, records, limits)
            await asyncio.sleep(MONITOR_INTERVAL_S)

    async def set_rebalancing(self, is_enabled: bool, commit: Commit) -> None:
        await _set_flag(REBALANCING_DISABLED_KEY, not is_enabled, commit)

    async def get_pool_limits(self) -> PoolLimits:
        entry = await self._store.get(POOL_LIMITS_KEY)
        return decode_pool_limits(entry.value if entry else b"")

    async def set_pool_limits(self, limits: PoolLimits, commit: Commit) -> None:
        await commit({POOL_LIMITS_KEY: encode_pool_limits(limits)})

    # Workers.

    def _apply_revoked_certificates(self) -> None:
        revoked_certificates = self._get_revoked_certificates()
        self._endpoint.set_revoked_certificates(revoked_certificates)
        self._workers.announce_revoked_certificates(revoked_certificates, self._is_policy_current())

    def _get_leader(self, node: str) -> PipelineLeader | None:
        return self._leaders.get(self._pipeline_ids.get(node, -1))

    def _handle_worker_message(self, session: WorkerSession, message: Message) -> None:
        leader, now_s = self._get_leader(session.name), get_time_s()
        if isinstance(message, LocateWeights):
            reports = [*self._peers.get_reports().values(), self._last_report]
            degraded_nodes = {name for report in reports for name in report.degraded_nodes}
            degraded_nodes |= {
                name
                for report in reports
                for name, health in report.healths.items()
                if health.is_excluded or health.has_timed_out
            }
            layer, switch = message.layer, self._workers.get_switch(session.name)
            coordinators = self._peers.list_weight_sources(layer)
            if layer not in self._layer_files.missing_layers:
                coordinators.append((self._settings.name, self._address))
            sources = self._workers.locate_weights(layer, switch, degraded_nodes, coordinators)
            session.connection.send(sources)
        elif isinstance(message, ModelProbeResult):
            self._model_probes.handle_result(session, message)
        elif isinstance(message, TransferTestResult):
            self._surveyor.handle_result(session, message)
        elif leader and isinstance(message, WorkerReport):
            incarnation, address = session.connection.peer_incarnation, session.registration.address
            leader.controller.handle_report(now_s, session.name, incarnation, address, message)
        elif leader and isinstance(message, PeerTestResult):
            leader.controller.handle_peer_test_result(session.name, message)
        elif leader and isinstance(message, WorkerMessage):
            leader.controller.handle_worker_message(now_s, message)

    def _handle_version_error(self, peer: PeerIdentity, reason: str) -> None:
        if peer.role == "worker" and peer.name not in self._workers.sessions:
            self._directory.record_incompatibility(peer.name, reason)

    def _handle_disconnect(self, session: WorkerSession) -> None:
        self._directory.record_session(session)
        self._model_probes.handle_disconnect(session)
        if leader := self._get_leader(session.name):
            leader.controller.handle_disconnect(get_time_s(), session.name)

    # Gateways.

    async def _serve_gateway(self, connection: Connection) -> None:
        if connection.peer.role != "coordinator":
            raise PeerRefusedError(f"{connection.peer.name!r} is not a coordinator of this pool")
        connection.send(self._served_model)
        self._gateways.add(connection.send)
        try:
            connection.send(self._create_report())
            while True:
                message, _ = await connection.receive()
                if isinstance(message, StatusRequest):
                    connection.send(self._create_status_reply())
                else:
                    self._handle_gateway_message(connection.send, message)
        finally:
            self._gateways.discard(connection.send)
            for leader in self._leaders.values():
                leader.remove_gateway(connection.send)

    def _handle_gateway_message(self, gateway: Gateway, message: Message) -> None:
        if isinstance(message, Submit | Grant | Detach) and message.pipeline_id in self._leaders:
            self._leaders[message.pipeline_id].handle_gateway_message(gateway, message)

    def _send_to_local_leader(self, message: Message) -> None:
        asyncio.get_running_loop().call_soon(
            self._handle_gateway_message, self._send_to_local_gateway, message
        )

    def _send_to_local_gateway(self, message: Message) -> None:
        if isinstance(message, Tokens | RequestFailure):
            self._router.handle_leader_message(message)

    def _create_report(self) -> CoordinatorReport:
        leaders = [leader for leader in self._leaders.values() if leader.is_lease_valid()]
        return CoordinatorReport(
            [leader.describe_load() for leader in leaders],
            frozenset(
                name for leader in leaders for name in leader.controller.list_degraded_names()
            ),
            {
                name: health
                for leader in leaders
                for name, health in leader.controller.describe_health(get_time_s()).items()
            },
            self._layer_files.missing_layers,
            reaches_leader=self._router.reaches_leader,
            unix_time_s=get_unix_time_s(),
            first_token_wait=self._router.first_token_waits.summarize_waits(),
        )

    def _create_status_reply(self) -> StatusReply:
        reply = StatusReply([], {})
        for leader in self._leaders.values():
            reply.pipelines.append(leader.controller.get_status())
            reply.members.update(leader.controller.describe_members())
        return reply

    def _broadcast_report(self) -> None:
        self._last_report = report = self._create_report()
        self._router.handle_coordinator_report(
            self._send_to_local_leader, self._worker_filter.filter_report(report)
        )
        for gateway in self._gateways:
            gateway(report)

    async def _send_reports(self) -> None:
        while True:
            self._broadcast_report()
            self._router.update_routing(self._state.layout)
            self._apply_revoked_certificates()
            await asyncio.sleep(REPORT_INTERVAL_S)

    # Leadership.

    def _describe_reachability(self) -> Reachability:
        workers, incomplete_ids = self._workers.list_reachable_names(), set()
        for pipeline_id, members in self._state.layout.pipelines.items():
            is_incomplete = pipeline_id in self._reachability.incomplete_pipeline_ids
            if leader := self._leaders.get(pipeline_id):
                is_incomplete = leader.describe_load().load.state == "insufficient_memory"
            if is_incomplete and not workers.issuperset(members.nodes):
                incomplete_ids.add(pipeline_id)
        silent_peers = self._peers.detect_silent_peers()
        self._reachability = Reachability(workers, silent_peers, frozenset(incomplete_ids))
        return self._reachability

    async def _follow_control_state(self) -> None:
        watch = self._store.watch_prefix(CONTROL_PREFIX)
        while True:
            with contextlib.suppress(StoreUnavailableError):
                lease_id = self._lease.lease_id
                state = decode_control_state(await watch.get_entries())
                if state.layout != self._state.layout:
                    self._layout_changed_s = get_time_s()
                if state.leaders != self._state.leaders:
                    self._leaders_changed_s = get_time_s()
                self._state = state
                self._apply_control_state(state)
                if self._lease.is_valid(lease_id):
                    await self._update_ledger_claim(state, lease_id)
                    await self._update_leaderships(state, lease_id)
            await watch.wait_for_change(CONTROL_INTERVAL_S)

    def _apply_control_state(self, state: ControlState) -> None:
        pipelines = state.layout.pipelines
        self._pipeline_ids = state.layout.get_pipeline_ids()
        self._directory.drained_nodes = state.drained_nodes
        self._workers.switch_map = state.switch_map
        self._workers.announce_pool_limits(state.pool_limits)
        self._roles.apply_control_state(state)
        self._peers.update_peers(state.coordinators, state.registration_revisions)
        self._ledger_host.apply_control_state(state)
        self._has_peers |= bool(state.coordinators.keys() - {self._settings.name})
        self._workers.announce_coordinators(
            {*state.coordinators.values(), *self._list_enrolled_addresses()}
        )
        self._limit_report_rate(state)
        if pipelines and get_time_s() - self._layout_changed_s > RELEASE_DELAY_S:
            for name, session in self._workers.sessions.items():
                if name not in self._pipeline_ids and session.report and session.report.stamp:
                    session.connection.send(Release(state.layout.version))
        for pipeline_id, leader in list(self._leaders.items()):
            claim = format_claim(self._settings.name, leader.lease_id)
            if state.leaders.get(pipeline_id) != (claim, leader.revision):
                logger.warning("no longer the leader of pipeline %d", pipeline_id)
                self._close_leader(pipeline_id)
            else:
                leader.apply_control_state(state)
                leader.controller.expire_revoked_keys(self.api_keys.is_revoked)

    def _limit_report_rate(self, state: ControlState) -> None:
        """Keep current the reports of the pipelines that this coordinator leads, or soon may."""
        own_ids = self._leaders.keys() | self._router.list_unresponsive_pipelines()
        foreign_ids = state.leaders.keys() - own_ids
        self._workers.limit_report_rate(
            {name for name, key in self._pipeline_ids.items() if key in foreign_ids}
        )

    async def _update_ledger_claim(self, state: ControlState, lease_id: int) -> None:
        name = self._settings.name
        if state.ledger is None:
            if self._roles.candidates.get("ledger", [])[:1] == [name]:
                await self._claim_role(LEDGER_KEY, lease_id)
        elif state.ledger[0] == format_claim(name, lease_id) and self._roles.decide_resignation(
            "ledger", state.ledger
        ):
            logger.warning("giving up the request ledger: more gateways reach another coordinator")
            self._ledger_host.resign_claim(state.ledger)
            await self._store.commit({}, [LEDGER_KEY], {LEDGER_KEY: state.ledger[1]})

    async def _update_leaderships(self, state: ControlState, lease_id: int) -> None:
        name = self._settings.name
        for pipeline_id, (claim, revision) in state.leaders.items():
            if claim != format_claim(name, lease_id):
                continue
            if self._roles.decide_resignation(pipeline_id, (claim, revision)):
                if pipeline_id in state.layout.pipelines:
                    logger.warning(
                        "giving up pipeline %d: more of its workers, or more gateways, reach "
                        "another coordinator",
                        pipeline_id,
                    )
                self._close_leader(pipeline_id)
                key = get_leader_key(pipeline_id)
                await self._store.commit({}, [key], {key: revision})
            elif pipeline_id not in self._leaders:  # the answer to the claim was lost
                await self._start_leader(pipeline_id, lease_id, revision)
        assignments = state.assign_leaders(lambda key: self._roles.candidates.get(key, []))
        for pipeline_id, candidate in assignments.items():
            key = get_leader_key(pipeline_id)
            if candidate == name and (new_revision := await self._claim_role(key, lease_id)):
                await self._start_leader(pipeline_id, lease_id, new_revision)

    async def _claim_role(self, key: str, lease_id: int) -> int | None:
        """Return the claim's revision, or None if the role has a holder."""
        claim = format_claim(self._settings.name, lease_id)
        return await self._store.commit({key: claim.encode()}, [], {key: 0}, lease_id)

    async def _open_ledger(
        self, claim: dict[str, int], is_lease_valid: Callable[[], bool]
    ) -> LedgerService:
        model_id = f"{self._served_model.model_digest} {self._served_model.tokenizer_digest}"
        retention = Retention.from_settings(self._settings.pool)
        return await open_ledger(
            self._store, claim, is_lease_valid, self.api_keys, self, model_id, retention
        )

    def _close_leader(self, pipeline_id: int) -> None:
        if leader := self._leaders.pop(pipeline_id, None):
            self._max_epochs[pipeline_id] = leader.controller.max_epoch
            leader.close()

    async def _start_leader(self, pipeline_id: int, lease_id: int, revision: int) -> None:
        entries = await self._store.get_prefix(get_plan_prefix(pipeline_id))
        if lease_id != self._lease.lease_id:
            return
        logger.info("leading pipeline %d", pipeline_id)
        sessions = [
            session
            for name, session in self._workers.sessions.items()
            if self._pipeline_ids.get(name) == pipeline_id and session.is_responsive
        ]
        # After a handover without a silence, the reports may have been slow until just now.
        current_sessions = [
            session for session in sessions if session.has_recent_report and not session.expected_s
        ]
        wait_s = MEMBER_WAIT_S if current_sessions == sessions else SLOW_MEMBER_WAIT_S
        endpoint, epoch = self._endpoint, self._max_epochs.get(pipeline_id, 0)
        self._leaders[pipeline_id] = leader = PipelineLeader(
            Stamp(endpoint.pool_id, pipeline_id, epoch, endpoint.name, endpoint.incarnation),
            self._model.manifest,
            self._settings.pool,
            self._store,
            entries,
            self._lease,
            revision,
            self._workers,
            self._tasks,
            max(self._started_s + WORKER_RECONNECT_S, get_time_s() + wait_s),
            self._search_budget,
            self._samplers,
        )
        leader.apply_control_state(self._state)
        for session in current_sessions:
            if session.report:
                self._handle_worker_message(session, session.report)
        self._broadcast_report()

    def _is_manager(self) -> bool:
        """Return whether this coordinator maintains the layout and the switch map."""
        return self._roles.get_layout_manager() == self._settings.name

    def _has_running_requests(self) -> bool:
        return any(leader.load.running_count for leader in self._router.leaders.values())

    async def _maintain_layout(self) -> None:
        manager = LayoutManager(
            self._model.manifest, self._settings.pool, self._store, self._workers, self._router
        )
        while True:
            await asyncio.sleep(LAYOUT_INTERVAL_S)
            is_settled = get_time_s() - self._started_s > WORKER_RECONNECT_S
            if self._is_manager() and (is_settled or not self._state.layout.pipelines):
                with contextlib.suppress(StoreUnavailableError):
                    await manager.update_layout(
                        self._state, get_isolated_names(self._list_reports())
                    )
