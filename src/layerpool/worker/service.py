"""The worker process: its listener and its control connections to the coordinators."""

from __future__ import annotations

import asyncio
import contextlib
import logging
from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from layerpool.desktop.advertised_host import HostSelector
from layerpool.desktop.generation_file import GenerationFile
from layerpool.desktop.state_files import read_state
from layerpool.environment import get_random, get_time_s
from layerpool.errors import LayerpoolError, ModelChangedError
from layerpool.models.files import LAYERS_DIRECTORY_NAME
from layerpool.models.interface import Backend, ByteArray, Model, ModelManifest
from layerpool.protocol.messages import (
    MIN_REPORT_INTERVAL_S,
    CoordinatorList,
    GenerationRenewal,
    GenerationUpdate,
    LocateWeights,
    LogRequest,
    Message,
    ModelProbeRequest,
    NameConflict,
    OriginReport,
    PeerTestRequest,
    ProbeRequest,
    Registration,
    Release,
    ReportInterval,
    RevokedCertificates,
    StoredPoolLimits,
    TransferTestRequest,
    WeightSources,
    Welcome,
    WitnessReport,
    WitnessRequest,
    WorkerReport,
)
from layerpool.protocol.routes import Route
from layerpool.security.interface import Credentials
from layerpool.settings import Address, WorkerLimits, WorkerSettings
from layerpool.transport.connection import CONNECTION_ERRORS, Connection, PeerRefusedError
from layerpool.transport.endpoint import Endpoint, Handler
from layerpool.transport.frames import ProtocolError
from layerpool.transport.tasks import TaskSet, align_delay_s
from layerpool.worker.cache_expiry import CacheExpiry
from layerpool.worker.follower_reports import FollowerSchedule
from layerpool.worker.host import Host
from layerpool.worker.links import CHANNELS
from layerpool.worker.node import LeaderMessage
from layerpool.worker.probes.peers import run_peer_test, serve_echo
from layerpool.worker.probes.transfer import run_transfer_test
from layerpool.worker.residence import record_arrival
from layerpool.worker.runtime import WorkerRuntime
from layerpool.worker.weights.files import has_other_model
from layerpool.worker.weights.server import WeightServer

HEARTBEAT_INTERVAL_S = 0.1
HEARTBEATS_PER_FOLLOWER_REPORT = round(MIN_REPORT_INTERVAL_S / HEARTBEAT_INTERVAL_S)
RECONNECT_DELAY_S = 0.4
REFUSED_RECONNECT_DELAY_S = 2.0
ADDRESS_POLL_INTERVAL_S = 1.0
LOCATE_TIMEOUT_S = 2.0
RENEWAL_TIMEOUT_S = 1.0
GENERATION_SAVE_TIMEOUT_S = 0.5  # after which a worker with a hanging disk reports it unsaved
ADDRESS_FILE_NAME = "coordinators.v1.json"
PEER_LIST_FILE_NAME = "signed-peer-list.v1.json"

logger = logging.getLogger(__name__)


class Worker:
    """Stays connected to every coordinator, so that a new leader needs no connection set-up."""

    def __init__(
        self,
        settings: WorkerSettings,
        credentials: Credentials,
        limits: WorkerLimits,
        host: Host | None = None,
        expected_model_digest: str = "",
        on_pool_limits: Callable[[bytes], None] = lambda content: None,
    ) -> None:
        """`expected_model_digest` is from the `ModelChangedError` of the previous `Worker`."""
        self.name_conflict = asyncio.Event()  # another running process has these credentials
        self._on_pool_limits = on_pool_limits
        self._pool_limits: dict[str, StoredPoolLimits] = {}  # by coordinator name
        self._host = host or Host()
        self._settings = settings
        self._limits = limits
        self._endpoint = Endpoint(settings.name, credentials)
        self._tasks = TaskSet()
        self._origin_model: Model | None = None
        if settings.origin_directory:
            self._origin_model = self._host.open_model(settings.origin_directory)
        self._weight_server = WeightServer(
            self._endpoint.link,
            self._get_weights,
            self._origin_model,
            self._has_current_revocations,
        )
        self._backend: Backend | None = None
        self._thread_count = settings.thread_count
        self._runtime: WorkerRuntime | None = None
        self._runtime_lock = asyncio.Lock()
        self._model_digest = ""
        self._expected_model_digest = expected_model_digest
        self._model_config: dict[str, object] | None = None  # of the backend
        self._announced_configs: dict[str, dict[str, object]] = {}  # by coordinator name
        self._known_answer = ""
        self._port = 0
        self._cache_expiry = CacheExpiry()
        self._addresses = dict.fromkeys(settings.coordinator_addresses)
        self._source_hosts: dict[Address, str] = {}  # by each address at which one answers
        self._pool_addresses: list[Address] = []  # that the coordinators advertise
        self._host_selector = HostSelector(settings.listen_address.host, settings.advertised_host)
        self._advertised_host = ""  # in all present registrations
        self._generation_file = GenerationFile(settings.data_directory)
        self._signed_peer_list = b""
        try:
            self._signed_peer_list = read_state(
                settings.data_directory / PEER_LIST_FILE_NAME, bytes
            )
        except LayerpoolError as error:
            logger.warning("ignoring the saved peer list: %s", error)
        self._connections: dict[int, Connection] = {}  # by the coordinator's incarnation
        self._registered_incarnations: dict[int, FollowerSchedule] = {}
        self._revoked_certificates: dict[str, RevokedCertificates] = {}  # by coordinator name
        self._revocation_states: dict[int, bool] = {}  # by connection: whether its list is current
        self._weight_sources: asyncio.Queue[WeightSources] = asyncio.Queue()

    @property
    def owns_layers(self) -> bool:
        node = self._runtime.node if self._runtime else None
        return bool(node and node.owned_layers.intersection(node.layers))

    @property
    def is_busy(self) -> bool:
        return bool(self._runtime and self._runtime.is_busy)

    def set_limits(self, limits: WorkerLimits) -> None:
        self._limits = limits
        self._endpoint.link.set_rate_cap(limits.network_bytes_per_s)
        if self._runtime:
            self._runtime.set_limits(limits)

    def set_thread_count(self, thread_count: int) -> None:
        self._thread_count = thread_count
        if self._backend:
            self._backend.set_thread_count(thread_count)

    def add_coordinator_address(self, address: Address) -> None:
        if address not in self._addresses:
            self._addresses[address] = None
            if self._port:
                self._tasks.start_task(self._maintain_connection(address))

    async def run(self) -> None:
        handlers: dict[str, Handler] = {
            **{name: partial(self._serve_activations, route) for route, name in CHANNELS.items()},
            "cache": self._serve_cache,
            "echo": serve_echo,
            "weights": self._weight_server.serve_weights,
        }
        async with self._endpoint.listen(self._settings.listen_address, handlers) as self._port:
            for address in self._addresses:
                self._tasks.start_task(self._maintain_connection(address))
            self._tasks.start_task(self._send_reports())
            self._tasks.start_task(self._follow_address_changes())
            try:
                await self._tasks.supervise_tasks()
            finally:
                if self._runtime:
                    self._runtime.executor.stop_thread()

    def _get_runtime(self) -> WorkerRuntime:
        if self._runtime is None:
            raise ProtocolError(f"{self._settings.name!r} runs no model")
        return self._runtime

    def _get_weights(self, layer: int) -> ByteArray | None:
        return self._runtime.loader.weights.get(layer) if self._runtime else None

    async def _serve_activations(self, route: Route, connection: Connection) -> None:
        await self._get_runtime().receive_activations(route, connection)

    async def _serve_cache(self, connection: Connection) -> None:
        if not self._has_current_revocations():  # open connections get no new entry meanwhile
            raise PeerRefusedError(f"{self._settings.name!r} cannot tell which nodes are revoked")
        await self._get_runtime().publisher.serve_follower(connection)

    def _has_current_revocations(self) -> bool:
        return any(self._revocation_states.values())

    def _update_revoked_certificates(self, coordinator: str, revoked: RevokedCertificates) -> None:
        """Apply the highest version among the coordinators, since one without a quorum may lag.

        A change discards the lists of disconnected coordinators, which may predate a restore.
        """
        if revoked != self._revoked_certificates.get(coordinator):
            names = {connection.peer.name for connection in self._connections.values()}
            lists = self._revoked_certificates | {coordinator: revoked}
            self._revoked_certificates = {name: lists[name] for name in lists if name in names}
            newest = max(self._revoked_certificates.values(), key=lambda entry: entry.version)
            self._endpoint.set_revoked_certificates(newest)

    def _update_pool_limits(self, coordinator: str, limits: StoredPoolLimits | None) -> None:
        """Apply the newest pool limits of any connected coordinator."""
        if limits is not None:
            names = {connection.peer.name for connection in self._connections.values()}
            entries = self._pool_limits | {coordinator: limits}
            self._pool_limits = {name: entries[name] for name in entries if name in names}
            self._on_pool_limits(
                max(self._pool_limits.values(), key=lambda entry: entry.revision).content
            )

    def _save_addresses(self, addresses: list[Address]) -> None:
        """Add the coordinators' `addresses`, and save them for the next start.

        `addresses` is empty until the coordinator has read the store.

        A coordinator may advertise a wrong address, so those at which one answers are saved too.
        """
        for address in addresses:
            self.add_coordinator_address(address)
        if addresses:
            self._pool_addresses = addresses
            addresses = [*addresses, *sorted(self._source_hosts.keys() - addresses)]
            self._host.write_state(self._settings.data_directory / ADDRESS_FILE_NAME, addresses)

    def _save_peer_list(self, signed_list: bytes) -> None:
        if signed_list:
            self._signed_peer_list = signed_list
            self._host.write_state(self._settings.data_directory / PEER_LIST_FILE_NAME, signed_list)

    def _create_witness_report(self) -> WitnessReport:
        return WitnessReport(self._generation_file.content, self._signed_peer_list)

    async def _report_generation(self, write: asyncio.Future[None]) -> None:
        """Acknowledge it to the coordinator that sent it, and stop those whose store lacks it."""
        await asyncio.wait([write], timeout=GENERATION_SAVE_TIMEOUT_S)
        for incarnation in self._registered_incarnations:
            self._connections[incarnation].send(self._create_witness_report())

    async def _renew_generation(self) -> None:
        content, deadline_s = self._generation_file.content, get_time_s() + RENEWAL_TIMEOUT_S
        for incarnation in self._registered_incarnations:
            self._connections[incarnation].send(GenerationRenewal())
        while self._registered_incarnations and self._generation_file.content == content:
            if get_time_s() > deadline_s:
                return
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)

    async def _receive_welcome(self, connection: Connection) -> Welcome:
        while isinstance(message := (await connection.receive())[0], WitnessRequest):
            if message.needs_confirmation:
                await self._renew_generation()
            connection.send(self._create_witness_report())
        if not isinstance(message, Welcome):
            raise ProtocolError(f"expected Welcome, got {type(message).__name__}")
        return message

    async def _maintain_connection(self, address: Address) -> None:
        last_error = ""
        while True:
            delay_s = RECONNECT_DELAY_S
            try:
                async with self._endpoint.connect(address, "control", "coordinator") as connection:
                    self._source_hosts[address] = connection.local_host
                    if connection.peer_incarnation in self._connections:  # a second address
                        delay_s = REFUSED_RECONNECT_DELAY_S
                    else:
                        await self._serve_coordinator(connection)
            except CONNECTION_ERRORS as error:
                self._source_hosts.pop(address, None)
                if isinstance(error, PeerRefusedError):
                    delay_s = REFUSED_RECONNECT_DELAY_S
                if repr(error) != last_error:
                    logger.warning("no connection to the coordinator at %s: %r", address, error)
                last_error = repr(error)
            await asyncio.sleep(delay_s * get_random().uniform(0.5, 1.5))

    def _update_address(self) -> Address:
        """Select and return the address to advertise.

        After a change, the worker registers again with each coordinator.
        """
        if not self._registered_incarnations:
            self._host_selector.clear_selection()
        host = self._host_selector.select_host(self._source_hosts, self._pool_addresses)
        if host != self._advertised_host and self._registered_incarnations:
            logger.warning("advertising %s instead of %s", host, self._advertised_host)
            for incarnation in self._registered_incarnations:
                self._connections[incarnation].close()
        self._advertised_host = host
        return Address(host, self._port)

    async def _follow_address_changes(self) -> None:
        while True:
            await asyncio.sleep(align_delay_s(ADDRESS_POLL_INTERVAL_S))
            if self._registered_incarnations:
                self._update_address()

    async def _serve_coordinator(self, connection: Connection) -> None:
        self._connections[connection.peer_incarnation] = connection
        try:
            welcome = await self._receive_welcome(connection)
            is_origin = self._origin_model is not None
            async with self._runtime_lock:
                self._check_model(connection, welcome)
                try:
                    if not self._model_digest:
                        await self._start_model(welcome.manifest)
                except LayerpoolError as error:
                    address = self._update_address()
                    connection.send(Registration(address, is_origin, "", "", str(error)))
                    with contextlib.suppress(*CONNECTION_ERRORS):
                        await connection.receive()  # the refusal: the coordinator has the cause
                    raise
            address = self._update_address()
            connection.send(
                Registration(
                    address,
                    is_origin,
                    self._model_digest,
                    self._known_answer,
                    witness_report=self._create_witness_report(),
                    switch=self._settings.switch,
                )
            )
            self._registered_incarnations[connection.peer_incarnation] = FollowerSchedule()
            while isinstance(message := (await connection.receive())[0], NameConflict):
                self.name_conflict.set()  # a refusal follows
            logger.info("connected to coordinator %r as %s", connection.peer.name, address)
            while True:
                self._handle_message(connection, message)
                message, _ = await connection.receive()
        finally:
            del self._connections[connection.peer_incarnation]
            self._registered_incarnations.pop(connection.peer_incarnation, None)
            self._revocation_states.pop(connection.peer_incarnation, None)

    def _check_model(self, connection: Connection, welcome: Welcome) -> None:
        """Raise an error if the coordinator of `welcome` has another model.

        Only a coordinator with a lease changes the model: any other may have a stale policy.
        """
        manifest, digest = welcome.manifest, self._model_digest or self._expected_model_digest
        if self._model_config is not None and digest == manifest.digest:
            # Follow a change of the costs, but not a lasting difference between coordinators.
            previous_config = self._announced_configs.get(connection.peer.name, manifest.config)
            if manifest.config not in (previous_config, self._model_config):
                raise ModelChangedError(manifest.name, manifest.digest)
        self._announced_configs[connection.peer.name] = manifest.config
        if self._origin_model or digest == manifest.digest:
            return
        path = self._settings.data_directory / LAYERS_DIRECTORY_NAME
        if not digest and (welcome.has_lease or not has_other_model(self._host, path, manifest)):
            return
        if welcome.has_lease:
            raise ModelChangedError(manifest.name, manifest.digest)
        raise ProtocolError(f"{connection.peer.name!r} has model {manifest.name!r}, but no lease")

    async def _start_model(self, manifest: ModelManifest) -> None:
        if self._origin_model:
            self._model_digest = self._origin_model.manifest.digest
            return
        backend = self._backend = self._host.create_backend(manifest, self._thread_count)
        self._known_answer = await asyncio.to_thread(backend.compute_known_answer)
        if self._known_answer != manifest.known_answer:
            raise LayerpoolError(
                f"this machine fails the known-answer test of {manifest.name!r}: "
                f"expected {manifest.known_answer}, computed {self._known_answer}"
            )
        self._runtime = WorkerRuntime(
            self._settings,
            self._host,
            self._endpoint,
            manifest,
            backend,
            self._tasks,
            self._send_to_leader,
            self._locate_weights,
        )
        self._runtime.set_limits(self._limits)
        self._weight_server.files = self._runtime.files
        self._weight_server.on_rejection = self._runtime.loader.scrubber.request_verification
        self._model_digest, self._model_config = manifest.digest, manifest.config

    def _handle_message(self, connection: Connection, message: Message) -> None:
        if isinstance(message, LeaderMessage):
            self._cache_expiry.record_leader_message()
            self._get_runtime().node.handle_leader_message(record_arrival(message))
        elif isinstance(message, CoordinatorList):
            self._update_revoked_certificates(connection.peer.name, message.revoked_certificates)
            self._revocation_states[connection.peer_incarnation] = message.has_current_revocations
            self._update_pool_limits(connection.peer.name, message.pool_limits)
            self._save_addresses(message.addresses)
            self._save_peer_list(message.signed_peer_list)
        elif isinstance(message, GenerationUpdate):
            if message.previous == self._generation_file.content:
                write = self._generation_file.save_content(message.signed_generation)
                self._tasks.start_task(self._report_generation(write))
        elif isinstance(message, WeightSources):
            self._weight_sources.put_nowait(message)
        elif isinstance(message, ReportInterval):
            schedule = self._registered_incarnations[connection.peer_incarnation]
            schedule.set_interval(message.interval_s)
        elif isinstance(message, Release):
            self._get_runtime().node.release_holdings(message.layout_version)
        elif isinstance(message, ProbeRequest):
            self._get_runtime().start_speed_probe()
        elif isinstance(message, ModelProbeRequest):
            self._get_runtime().start_model_probe(message, self._thread_count, connection.send)
        elif isinstance(message, PeerTestRequest):
            self._tasks.start_task(run_peer_test(self._endpoint, message, connection.send))
        elif isinstance(message, TransferTestRequest):
            self._tasks.start_task(run_transfer_test(self._endpoint, message, connection.send))
        elif isinstance(message, LogRequest):
            if (node := self._get_runtime().node).plans:
                connection.send(node.sequence_log.export_log(node.stamp))
        else:
            raise ProtocolError(f"unexpected {type(message).__name__} from a coordinator")

    def _get_leader_incarnation(self) -> int:
        assignment = self._runtime.node.assignment if self._runtime else None
        return assignment.stamp.incarnation if assignment else 0

    def _send_to_leader(self, message: Message) -> None:
        if (incarnation := self._get_leader_incarnation()) in self._registered_incarnations:
            self._connections[incarnation].send(message)

    async def _locate_weights(self, layer: int) -> WeightSources | None:
        self._send_to_leader(LocateWeights(layer))
        try:
            async with asyncio.timeout(LOCATE_TIMEOUT_S):
                while (sources := await self._weight_sources.get()).layer != layer:
                    pass
                return sources
        except TimeoutError:
            return None

    async def _send_reports(self) -> None:
        heartbeat_count = 0
        while True:
            await asyncio.sleep(align_delay_s(HEARTBEAT_INTERVAL_S))
            heartbeat_count += 1
            report: Message = OriginReport(self._weight_server.sent_bytes)
            if self._runtime:
                leader_connection = self._connections.get(self._get_leader_incarnation())
                self._cache_expiry.check_timeouts(self._runtime.node, leader_connection)
                self._send_to_leader(report := self._runtime.create_report(is_for_leader=True))
            if heartbeat_count % HEARTBEATS_PER_FOLLOWER_REPORT == 0:
                if isinstance(report, WorkerReport):
                    report = replace(report, samples=[])
                leader_incarnation = self._get_leader_incarnation()
                for incarnation, schedule in self._registered_incarnations.items():
                    if incarnation != leader_incarnation and schedule.take_report(report):
                        self._connections[incarnation].send(report)
