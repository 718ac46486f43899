"""Supervises a coordinator's etcd member.

etcd cannot tell that a disk was rolled back, and a member that has forgotten entries can elect a
leader that lacks them. So a member never resumes from its disk. It is removed and added as a
learner, whose log replaces the previous one once it votes; or, if no quorum exists, the newest of
all logs starts the cluster again alone.
"""

from __future__ import annotations

import asyncio
import contextlib
import logging
import secrets
import time
from pathlib import Path

from layerpool.coordinator.beacon import Beacon
from layerpool.coordinator.config import CoordinatorConfig
from layerpool.coordinator.etcd.admin import EtcdAdmin
from layerpool.coordinator.etcd.directory import REQUIRED_FREE_BYTES, EtcdDirectory
from layerpool.coordinator.etcd.peer_list import GetMemberReport, PeerList
from layerpool.coordinator.etcd.process import (
    EtcdProcess,
    format_version,
    get_client_url,
    get_peer_url,
)
from layerpool.coordinator.etcd.recovery import (
    ClusterIdentity,
    MemberReport,
    PeerEntry,
    get_stop_ids,
    is_log_superseded,
    select_newest_member,
)
from layerpool.coordinator.policy import PolicyCache
from layerpool.coordinator.rpc_server import RpcServer
from layerpool.desktop.disk import DiskError, check_directory, describe_disk_error
from layerpool.errors import LayerpoolError
from layerpool.security.authority import PoolAuthority
from layerpool.security.credentials import NodeCredentials
from layerpool.security.interface import PeerIdentity
from layerpool.settings import Address
from layerpool.store.etcd_client import EtcdClient, EtcdError
from layerpool.store.etcd_log import (
    CorruptLogError,
    LogPosition,
    commit_whole_log,
    read_log_position,
)

POLL_INTERVAL_S = 0.1
CHECK_INTERVAL_S = 0.5
QUORUM_LOSS_TIMEOUT_S = 2.0  # several elections
ORPHAN_LEARNER_TIMEOUT_S = 3.0
WARNING_INTERVAL_S = 60.0

logger = logging.getLogger(__name__)


class EtcdMember:
    def __init__(
        self,
        config: CoordinatorConfig,
        address: Address,
        authority: PoolAuthority,
        credentials: NodeCredentials,
        policies: PolicyCache,
        beacon: Beacon,
        seed_addresses: list[Address],
    ) -> None:
        data_directory = Path(config.data_directory)
        self._name = credentials.identity.name
        self.process = EtcdProcess(data_directory, self._name, config.host, address, authority.etcd)
        self._data_directory = data_directory
        self._directory = EtcdDirectory(self.process.directory)
        self._peer_list = PeerList(
            config, address, credentials, policies, beacon, seed_addresses, self._log_warning
        )
        self._policies = policies
        self._beacon = beacon
        self._local_url = get_client_url(Address(config.local_host, config.port))
        self._peer_url = get_peer_url(address)
        self._admin = EtcdAdmin(self.create_cluster_client())
        self._has_quorum = asyncio.Event()
        self._stop_id: str | None = None
        self._position: LogPosition | None = None
        self._warning_times_s: dict[str, float] = {}

    def prepare_new_cluster(self) -> None:
        self._peer_list.prepare_new_cluster()

    def register_handlers(self, server: RpcServer) -> None:
        server.add_handler(GetMemberReport, "coordinator", self._handle_report_request)

    def create_cluster_client(self) -> EtcdClient:
        def get_endpoints() -> list[str]:
            peers = self._peer_list.get_peers()
            return [self._local_url, *(get_client_url(peer.address) for peer in peers)]

        return EtcdClient(get_endpoints, self.process.client_context)

    def is_voting(self) -> bool:
        return self._has_quorum.is_set()

    async def wait_until_voting(self) -> None:
        await self._has_quorum.wait()

    async def run(self) -> None:
        """Keep a member running until cancelled."""
        beacon_task = asyncio.create_task(self._peer_list.send_beacons())
        try:
            while True:
                try:
                    await self._start_member()
                    await self._monitor_member()
                except (EtcdError, DiskError, OSError) as error:
                    cause = str(error)
                    if isinstance(error, OSError):
                        cause = describe_disk_error(error, self._data_directory)
                    self._log_warning(f"the etcd member cannot start, and retries: {cause}")
                    await self.process.stop_process()
                    await asyncio.sleep(CHECK_INTERVAL_S)
                self._has_quorum.clear()
                await self.process.stop_process()
        finally:
            beacon_task.cancel()
            await self.process.stop_process(is_graceful=True)
            await self._admin.close()

    # Reports

    def _create_report(self) -> MemberReport:
        return MemberReport(
            self._peer_list.entry,
            {peer.identity.name: peer for peer in self._peer_list.get_peers()},
            self._peer_list.file.cluster,
            self._has_quorum.is_set(),
            self._stop_id,
            self._position,
            self.process.version,
        )

    async def _handle_report_request(
        self, request: GetMemberReport, peer: PeerIdentity
    ) -> MemberReport:
        try:
            await self._peer_list.add_peer(PeerEntry(peer, request.address))
        except OSError as error:
            cause = describe_disk_error(error, self._data_directory)
            raise DiskError(f"coordinator {self._name} cannot write {cause}") from error
        return self._create_report()

    def _log_warning(self, message: str) -> None:
        """Repeat each message once in `WARNING_INTERVAL_S`."""
        now_s = time.monotonic()
        self._warning_times_s = {
            text: time_s
            for text, time_s in self._warning_times_s.items()
            if now_s - time_s < WARNING_INTERVAL_S
        }
        if message not in self._warning_times_s:
            logger.warning("%s", message)
            self._warning_times_s[message] = now_s

    # Starting

    async def _start_member(self) -> None:
        """Return once etcd runs as a voter."""
        if self._peer_list.file.is_new_cluster:
            await asyncio.to_thread(self._directory.delete_data)
            check_directory(self._data_directory, REQUIRED_FREE_BYTES)
            await self._start_alone(ClusterIdentity(0, secrets.token_hex(8), (self._name,)))
            return
        await asyncio.to_thread(self._directory.abort_replacement)
        self._position = await self._read_position()
        self._stop_id = secrets.token_hex(8)
        previous_stop_ids = None
        try:
            while True:
                reports = await self._peer_list.poll_peers()
                live_reports = [report for report in reports.values() if report.has_quorum]
                if live_reports:
                    if await self._join_cluster(live_reports[0]):
                        return
                    await asyncio.sleep(CHECK_INTERVAL_S)
                    continue
                missing_names = self._peer_list.get_missing_names(reports)
                reports[self._name] = self._create_report()
                stop_ids = get_stop_ids(reports, missing_names)
                if missing_names:
                    names = ", ".join(sorted(missing_names))
                    self._log_warning(f"etcd has no quorum; waiting for coordinators: {names}")
                    await asyncio.sleep(POLL_INTERVAL_S)
                elif stop_ids is not None and previous_stop_ids is None:
                    await self._beacon.wait_for_senders()  # an old peer list may be incomplete
                elif stop_ids is not None and stop_ids == previous_stop_ids:
                    newest_name = select_newest_member(reports)
                    if newest_name == self._name:
                        await self._recover_cluster(tuple(reports))
                        return
                    if newest_name is None:
                        self._log_warning("no coordinator has an etcd log; restore a backup")
                previous_stop_ids = stop_ids
                await asyncio.sleep(POLL_INTERVAL_S)
        finally:
            self._stop_id = self._position = None

    async def _read_position(self) -> LogPosition | None:
        if self._peer_list.file.cluster is None:
            return None
        try:
            return await asyncio.to_thread(read_log_position, self.process.directory)
        except CorruptLogError as error:
            self._log_warning(f"the etcd log is corrupt, so another one must replace it: {error}")
            return None

    async def _recover_cluster(self, participants: tuple[str, ...]) -> None:
        assert self._peer_list.file.cluster is not None
        check_directory(self._data_directory, REQUIRED_FREE_BYTES)
        logger.info("recovering etcd from this member's log, at %s", self._position)
        self._stop_id = None
        await asyncio.to_thread(commit_whole_log, self.process.directory)
        generation = self._peer_list.file.cluster.generation + 1
        await self._start_alone(ClusterIdentity(generation, secrets.token_hex(8), participants))

    async def _start_alone(self, cluster: ClusterIdentity) -> None:
        options = {
            "initial-cluster": f"{self._name}={self._peer_url}",
            "initial-cluster-token": cluster.cluster_token,
            "force-new-cluster": "false" if self._peer_list.file.is_new_cluster else "true",
        }
        self._peer_list.file.cluster = cluster
        await self._peer_list.save_file()
        await self.process.start_process(options)
        while not await self._admin.check_quorum(self._local_url):
            if self.process.pid is None:
                await self.process.stop_process()
                remedy = (
                    f"if {self.process.directory} is damaged, move it away and restart, which "
                    "recovers from another coordinator's log; without one, restore a backup"
                )
                cause = self.process.describe_exit(remedy)
                raise LayerpoolError(f"etcd exited at its start: {cause}")
            await asyncio.sleep(POLL_INTERVAL_S)
        member_id = (await self._admin.get_status(self._local_url))["header"]["member_id"]
        for member in await self._admin.list_members(self._local_url):
            if member["ID"] != member_id:  # `--force-new-cluster` can leave a learner
                await self._admin.change_member(self._local_url, "remove", {"ID": member["ID"]})
            elif member["peerURLs"] != [self._peer_url]:
                update = {"ID": member_id, "peerURLs": [self._peer_url]}
                await self._admin.change_member(self._local_url, "update", update)
        self._peer_list.file.is_new_cluster = False
        await self._peer_list.save_file()

    async def _join_cluster(self, live_report: MemberReport) -> bool:
        """Replace this coordinator's member by a learner, and promote it once it has caught up."""
        cluster, url = live_report.cluster, get_client_url(live_report.entry.address)
        assert cluster is not None
        own_cluster = self._peer_list.file.cluster if self._position else None
        if not is_log_superseded(self._name, own_cluster, cluster):
            self._log_warning(
                f"coordinator {live_report.entry.identity.name} recovered etcd without this "
                f"coordinator's log; to discard that log and rejoin, delete "
                f"{self.process.directory} and restart"
            )
            return False
        if not await self._admin.check_quorum(url):  # also brings that member's list up to date
            return False
        if self.process.version[:2] < (version := await self._admin.get_cluster_version(url)):
            self._log_warning(
                f"this coordinator has etcd {format_version(self.process.version)}, which cannot "
                f"join the cluster of version {format_version(version)} on coordinator "
                f"{live_report.entry.identity.name}; install etcd {format_version(version)} here "
                "and restart; until then this coordinator keeps its log and does not vote"
            )
            return False
        check_directory(self._data_directory, REQUIRED_FREE_BYTES)
        self._stop_id = None
        for member in await self._admin.list_members(url):
            if member.get("name") == self._name or self._peer_url in member["peerURLs"]:
                await self._admin.change_member(url, "remove", {"ID": member["ID"]})
        await asyncio.to_thread(self._directory.begin_replacement)
        member_id, members = await self._admin.add_learner(url, self._peer_url)
        initial_cluster = [
            f"{self._name if member['ID'] == member_id else member['ID']}={member['peerURLs'][0]}"
            for member in members
        ]
        await self.process.start_process(
            {"initial-cluster": ",".join(initial_cluster), "initial-cluster-state": "existing"}
        )
        await self._promote_learner(url, member_id)
        # In this order: the previous log must never be labelled with a later generation.
        await asyncio.to_thread(self._directory.commit_replacement)
        self._peer_list.file.cluster = cluster
        await self._peer_list.save_file()
        await asyncio.to_thread(self._directory.delete_discarded_data)
        logger.info("the etcd member has caught up and votes")
        if live_report.etcd_version and live_report.etcd_version[:2] != self.process.version[:2]:
            logger.warning(
                "this coordinator has etcd %s, and %s has %s; upgrade the older one, which may be "
                "unable to rejoin after a restart",
                format_version(self.process.version),
                live_report.entry.identity.name,
                format_version(live_report.etcd_version),
            )
        return True

    async def _promote_learner(self, url: str, member_id: str) -> None:
        # etcd's own condition is 90% of the leader's index, which a long log meets too early.
        required_index = int((await self._admin.get_status(url))["raftIndex"])
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            if self.process.pid is None:
                await self.process.stop_process()
                raise EtcdError(f"the learner exited: {self.process.describe_exit()}")
            if not await self._admin.check_quorum(url):
                raise EtcdError(f"{url} has no quorum")
            members = {member["ID"]: member for member in await self._admin.list_members(url)}
            if member_id not in members:
                raise EtcdError("the learner was removed")
            if not members[member_id].get("isLearner"):
                return
            with contextlib.suppress(EtcdError):
                status = await self._admin.get_status(self._local_url)
                if int(status.get("raftAppliedIndex", 0)) >= required_index:
                    await self._admin.change_member(url, "promote", {"ID": member_id})
                    return

    # Running

    async def _monitor_member(self) -> None:
        """Return when etcd has exited, stays suspended, or must stop for a recovery."""
        quorum_time_s, was_suspended = time.monotonic(), False
        learner_times_s: dict[str, float] = {}
        while self.process.pid is not None:
            # One observation is not enough: both processes may be resuming from a common pause.
            is_suspended = self.process.is_suspended
            if is_suspended and was_suspended:
                logger.warning("etcd is suspended; replacing its process")
                return
            was_suspended = is_suspended
            if await self._admin.check_quorum(self._local_url):
                self._has_quorum.set()
                self._warning_times_s.clear()
                quorum_time_s = time.monotonic()
                with contextlib.suppress(EtcdError):
                    await self._remove_departed_members(learner_times_s)
            else:
                self._has_quorum.clear()
                is_quorum_lost = time.monotonic() - quorum_time_s > QUORUM_LOSS_TIMEOUT_S
                if is_quorum_lost and await self._is_recovery_possible():
                    logger.warning("etcd has no quorum; stopping this member for a recovery")
                    return
            await asyncio.sleep(CHECK_INTERVAL_S if self._has_quorum.is_set() else POLL_INTERVAL_S)
        await self.process.stop_process()
        self._log_warning(f"etcd exited: {self.process.describe_exit()}")

    async def _is_recovery_possible(self) -> bool:
        """A member that is only cut off keeps running, because it can resume as it is."""
        reports = await self._peer_list.poll_peers()
        if any(report.has_quorum for report in reports.values()):
            return False
        if missing_names := self._peer_list.get_missing_names(reports):
            names = ", ".join(sorted(missing_names))
            self._log_warning(f"etcd has no quorum; waiting for coordinators: {names}")
            return False
        is_any_stopped = any(report.stop_id for report in reports.values())
        return (is_any_stopped or not reports) and not await self._admin.check_quorum(
            self._local_url
        )

    async def _remove_departed_members(self, learner_times_s: dict[str, float]) -> None:
        """Remove revoked coordinators, and a dead learner, which would block every join."""
        for member in await self._admin.list_members(self._local_url):
            entry = self._peer_list.file.peers.get(member.get("name", ""))
            is_departed = entry is not None and self._policies.is_revoked(entry.identity)
            if member.get("isLearner") and not is_departed:
                check_time_s = learner_times_s.setdefault(member["ID"], time.monotonic())
                if time.monotonic() - check_time_s > ORPHAN_LEARNER_TIMEOUT_S:
                    learner_times_s[member["ID"]] = time.monotonic()
                    reports = (await self._peer_list.poll_peers()).values()
                    peer_urls = {get_peer_url(report.entry.address) for report in reports}
                    is_departed = peer_urls.isdisjoint(member["peerURLs"])
            if is_departed and self._peer_url not in member["peerURLs"]:
                await self._admin.change_member(self._local_url, "remove", {"ID": member["ID"]})
