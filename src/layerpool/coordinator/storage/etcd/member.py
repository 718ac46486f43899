"""Supervises a coordinator's etcd member.

etcd cannot tell that a disk was rolled back, and a member that has forgotten entries can elect a
leader that lacks them. So a member never resumes from its disk. It is removed and added as a
learner, whose log replaces the previous one once it votes; or, if no quorum exists, the newest of
all logs starts the cluster again, and the others join it. docs/coordinators.md has the invariants.
"""

from __future__ import annotations

import asyncio
import contextlib
import logging
import secrets
import time
from pathlib import Path

from msgspec.structs import replace

from layerpool.coordinator.config import CoordinatorConfig
from layerpool.coordinator.rpc_server import RpcServer
from layerpool.coordinator.storage.beacon import Beacon
from layerpool.coordinator.storage.etcd.admin import EtcdAdmin
from layerpool.coordinator.storage.etcd.append_stream import reset_stalled_stream_forever
from layerpool.coordinator.storage.etcd.directory import (
    GROWTH_BYTES,
    REQUIRED_FREE_BYTES,
    EtcdDirectory,
    Inspection,
    list_files,
)
from layerpool.coordinator.storage.etcd.integrity import wait_until_damaged
from layerpool.coordinator.storage.etcd.log_transfer import (
    ListLogFiles,
    ReadLogFile,
    download_log,
    list_source_files,
    read_block,
)
from layerpool.coordinator.storage.etcd.majority import MajorityClient, Membership
from layerpool.coordinator.storage.etcd.peer_list import EnrollMember, GetCopyReport, PeerList
from layerpool.coordinator.storage.etcd.process import (
    EtcdProcess,
    format_version,
    get_client_url,
    get_peer_url,
)
from layerpool.coordinator.storage.etcd.recovery import (
    ClusterIdentity,
    History,
    LogCopy,
    MemberReport,
    PeerEntry,
    can_join,
    extend_history,
    get_intact_copies,
    is_copy_redundant,
    is_log_contained,
    is_majority,
    is_recovery_outdated,
    is_related,
    select_executor,
    select_lost_ids,
    select_source,
)
from layerpool.coordinator.storage.etcd.startup import POLL_INTERVAL_S, EtcdStarter
from layerpool.coordinator.storage.etcd.verification import (
    GetDatabaseSummary,
    get_summary_page,
    verify_source,
)
from layerpool.desktop.disk import DiskError, describe_disk_error
from layerpool.errors import LayerpoolError
from layerpool.security.authority import PoolAuthority
from layerpool.security.interface import PeerIdentity
from layerpool.settings import Address
from layerpool.store.etcd_client import EtcdClient, EtcdError
from layerpool.store.etcd_database import CorruptDatabaseError, DatabaseSummary, compare_databases
from layerpool.store.etcd_log import CorruptLogError, fork_log
from layerpool.transport.tasks import run_concurrently

PEER_POLL_INTERVAL_S = 1.0
CHECK_INTERVAL_S = 0.5
QUORUM_LOSS_TIMEOUT_S = 2.0  # several elections
LAG_TIMEOUT_S = 8.0
ORPHAN_LEARNER_TIMEOUT_S = 3.0
FAILING_MEMBER_TIMEOUT_S = 10.0

logger = logging.getLogger(__name__)


class EtcdMember:
    def __init__(
        self,
        config: CoordinatorConfig,
        authority: PoolAuthority,
        peer_list: PeerList,
        beacon: Beacon,
    ) -> None:
        data_directory = Path(config.data_directory)
        self._name, address = peer_list.entry.identity.name, peer_list.entry.address
        self.process = EtcdProcess(data_directory, self._name, config.host, address, authority.etcd)
        self._data_directory = data_directory
        self._directory = EtcdDirectory(self.process.directory)
        self._peer_list = peer_list
        self._log_warning = peer_list.warnings.log_warning
        self._beacon = beacon
        self._local_url = get_client_url(Address(config.local_host, config.port))
        self._peer_url = get_peer_url(address)
        self._admin = EtcdAdmin(EtcdClient(self._get_endpoints, self.process.client_context))
        self._starter = EtcdStarter(
            self.process, self._admin, self._name, self._local_url, self._peer_url
        )
        self.is_defragmenting = False  # while it is set, the local etcd need not answer
        self._has_quorum = False
        self._membership: Membership | None = None  # of the cluster that the store may use
        self._history: History | None = None  # of the etcd directory
        self._inspection = Inspection()  # of the data at the latest stop, until it is replaced
        self._lacks_space = False
        self._verified_copy: LogCopy | None = None
        self._stop_id: str | None = None
        self._failure_count = 0  # excludes joins, which also fail if the cluster's source does
        self._is_joining = False
        self._failure_times_s: dict[str, float] = {}  # by peer: since when it has not been ready
        self._has_refused_snapshot = False
        # Set while this member runs a recovery that a restart would undo.
        self._uncommitted_lost_ids: frozenset[str] | None = None
        self._commit_error: OSError | None = None  # of that recovery
        self._is_previous_log_contained = True  # in that recovery
        # The second coordinator of a pool, from its enrollment until its member has voted.
        self._joining_peer: PeerEntry | None = None
        self._next_join_count = 1  # which the present start saves when it replaces the data
        self._replacement_lock = asyncio.Lock()

    def prepare_new_cluster(self) -> None:
        self._peer_list.prepare_new_cluster()

    def register_handlers(self, server: RpcServer) -> None:
        server.add_handler(GetCopyReport, "coordinator", self._handle_report_request)
        server.add_handler(EnrollMember, "coordinator", self._handle_enrollment)
        server.add_handler(GetDatabaseSummary, "coordinator", self._handle_summary_request)
        server.add_handler(ListLogFiles, "coordinator", self._handle_log_request)
        server.add_handler(ReadLogFile, "coordinator", self._handle_log_request)

    def create_cluster_client(self) -> EtcdClient:
        return MajorityClient(
            self._get_endpoints,
            self.process.client_context,
            self._get_client_membership,
            self._get_enrolled_names,
        )

    def is_voting(self) -> bool:
        """Return whether this member votes, and so does a majority of the enrolled coordinators."""
        return self._has_quorum and self._has_majority()

    async def wait_until_voting(self) -> None:
        while not self.is_voting():
            await asyncio.sleep(POLL_INTERVAL_S / 5)

    async def run(self) -> None:
        """Keep a member running until cancelled."""
        beacon_task = asyncio.create_task(self._peer_list.send_beacons())
        try:
            while True:
                try:
                    await self._start_member()
                    await run_concurrently(
                        self._monitor_member(),
                        self._monitor_peers(),
                        wait_until_damaged(self._admin, self._local_url, self._get_enrolled_names),
                        reset_stalled_stream_forever(
                            self._admin, self._local_url, lambda: self._has_quorum
                        ),
                        return_when=asyncio.FIRST_COMPLETED,
                    )
                except (EtcdError, DiskError, CorruptLogError, OSError) as error:
                    cause = str(error)
                    if isinstance(error, OSError):
                        cause = describe_disk_error(error, self._data_directory)
                    self._log_warning(f"the etcd member cannot start, and retries: {cause}")
                    self._has_quorum = False
                    self._failure_count += not self._is_joining
                    await self.process.stop_process()
                    await asyncio.sleep(CHECK_INTERVAL_S)
                self._has_quorum = False
                await self.process.stop_process()
        finally:
            beacon_task.cancel()
            try:
                await self._remove_member_if_revoked()
            finally:
                await self.process.stop_process(is_graceful=True)
                await self._admin.close()

    async def _remove_member_if_revoked(self) -> None:
        """Remove this member from the cluster if its certificate is revoked.

        Once this member has stopped, the others may lack the quorum to remove it.
        """
        if self._peer_list.is_revoked(self._peer_list.entry.identity):
            with contextlib.suppress(EtcdError):
                member_id = (await self._admin.get_status(self._local_url))["header"]["member_id"]
                await self._admin.change_member(self._local_url, "remove", {"ID": member_id})

    def _get_endpoints(self) -> list[str]:
        peers = self._peer_list.get_peers()
        return [self._local_url, *(get_client_url(peer.address) for peer in peers)]

    def _get_client_membership(self) -> Membership | None:
        """Return the membership, with the local URL for this member.

        Behind a NAT, this machine may be unable to reach its own advertised address.
        """
        if (membership := self._membership) is None or self._name not in membership.voters:
            return membership
        voter = membership.voters[self._name]
        if voter.client_url == get_client_url(self._peer_list.entry.address):
            voter = voter._replace(client_url=self._local_url)
        return membership._replace(voters=membership.voters | {self._name: voter})

    def _get_enrolled_names(self) -> set[str]:
        """Return the names of all enrolled coordinators.

        A voter counts even if this coordinator has missed its enrollment.
        """
        voters = self._membership.voters if self._membership else {}
        unknown_names = voters.keys() - self._peer_list.file.peers.keys()
        return self._create_report().get_enrolled_names() | unknown_names

    def _has_majority(self) -> bool:
        membership = self._membership
        return membership is not None and is_majority(membership.voters, self._get_enrolled_names())

    # Reports

    def _create_report(self) -> MemberReport:
        lost_ids = self._uncommitted_lost_ids
        return MemberReport(
            self._peer_list.entry,
            self._peer_list.get_entries(),
            self._peer_list.file.lost_ids if lost_ids is None else lost_ids,
            self._history,
            self._has_quorum,
            self._stop_id,
            self._inspection.copy if self._stop_id else None,
            self.process.version,
            self._failure_count,
            self._peer_list.get_revoked_certificates(),
            self._verified_copy is not None and self._verified_copy == self._inspection.copy,
            dict(self._peer_list.file.join_counts),
            self._lacks_space,
        )

    async def _poll_peers(self) -> dict[str, MemberReport]:
        return await self._peer_list.poll_peers(self._create_report())

    async def _handle_report_request(self, request: GetCopyReport, _: object) -> MemberReport:
        if request.address is not None:
            self._peer_list.contact_addresses.add(request.address)
        return self._create_report()

    async def _handle_summary_request(
        self, request: GetDatabaseSummary, _: object
    ) -> DatabaseSummary:
        if request.stop_id != self._stop_id:
            raise EtcdError(f"the etcd member of {self._name} has restarted")
        return get_summary_page(self._inspection.database, request.start_index)

    async def _handle_log_request(self, request: ListLogFiles | ReadLogFile, _: object) -> object:
        stop_id, path = self._stop_id, self._directory.get_log_path()
        result: object
        if isinstance(request, ListLogFiles):
            result = await asyncio.to_thread(list_files, path)
        else:
            result = await asyncio.to_thread(read_block, path, request.name, request.offset)
        if stop_id is None or stop_id != self._stop_id or request.copy != self._inspection.copy:
            raise EtcdError(f"the etcd member of {self._name} has restarted")
        return result

    async def _handle_enrollment(self, request: EnrollMember, peer: PeerIdentity) -> str:
        try:
            async with self._replacement_lock:
                token = self._history.cluster.cluster_token if self._history else None
                if not self._has_quorum or token != request.cluster_token:
                    raise EtcdError(f"{self._name} has no quorum in {request.cluster_token}")
                await self._commit_recovery()
                entry = PeerEntry(peer, request.address)
                if self._get_enrolled_names() == {self._name} or self._joining_peer:
                    is_second = self._get_enrolled_names() <= {self._name, peer.name}
                    self._joining_peer = entry if is_second else None
                await self._peer_list.enroll_peer(entry, request.join_count)
        except OSError as error:
            self._commit_error = error
            cause = describe_disk_error(error, self._data_directory)
            raise DiskError(f"coordinator {self._name} cannot write {cause}") from error
        return self._name

    # Starting

    async def _start_member(self) -> None:
        """Return once etcd runs as a voter."""
        self._is_joining, self._joining_peer = False, None
        await self._inspect_directory()
        if self._peer_list.file.is_new_cluster:
            await self._create_cluster()
            return
        self._stop_id = secrets.token_hex(8)
        self._failure_times_s = {}
        previous_reports = None
        try:
            while True:
                self._lacks_space = not await asyncio.to_thread(self._directory.has_space_for_copy)
                reports = await self._poll_peers()
                self._next_join_count = self._peer_list.get_next_join_count(*reports.values())
                live_reports = [report for report in reports.values() if report.has_quorum]
                self._is_joining = bool(live_reports)
                if live_reports:
                    live_report = max(live_reports, key=lambda item: len(item.get_enrolled_names()))
                    if await self._join_cluster(live_report, reports):
                        return
                    await asyncio.sleep(CHECK_INTERVAL_S)
                    continue
                reports = self._exclude_failing_members(reports)
                reports[self._name] = self._create_report()
                if self._has_all_reports(reports) and all(
                    report.stop_id for report in reports.values()
                ):
                    # Two equal polls prove that all members were stopped at one instant.
                    if reports != previous_reports:
                        await self._beacon.wait_for_senders()  # an old peer list may be incomplete
                    elif (
                        (name := self._select_source(reports))
                        and select_executor(name, reports) == self._name
                        and await self._peer_list.check_name(*reports.values())
                    ):
                        if name == self._name:
                            await self._recover_cluster(reports)
                        else:
                            await self._recover_from_peer(reports[name], reports)
                        return
                    previous_reports = reports
                await asyncio.sleep(POLL_INTERVAL_S)
        finally:
            self._stop_id = None

    async def _inspect_directory(self) -> None:
        async with self._replacement_lock:
            self._uncommitted_lost_ids = self._commit_error = None
            await asyncio.to_thread(self._directory.abort_replacement)
        if self._inspection.damage is None:
            self._inspection = await asyncio.to_thread(self._directory.inspect_data)
        copy, _, damage = self._inspection
        self._history = copy.history if copy else None
        if damage is not None:
            self._log_warning(
                f"the etcd data is corrupt, so another copy must replace it: {damage}"
            )
        else:
            await asyncio.to_thread(self._directory.trim_log)

    async def _free_space(self, required_bytes: int, reports: dict[str, MemberReport]) -> None:
        """Give up this member's data for `required_bytes`, if a majority of others has it all."""
        if is_copy_redundant(self._name, reports) and await asyncio.to_thread(
            self._directory.discard_for_space, required_bytes
        ):
            logger.warning("deleted this member's etcd data for lack of space; a majority has it")
            self._inspection, self._history = Inspection(), None

    def _exclude_failing_members(self, reports: dict[str, MemberReport]) -> dict[str, MemberReport]:
        """Return `reports` without the failing members that are declared lost.

        A coordinator with a failed or hanging disk answers, but cannot take part.
        """
        now_s = time.monotonic()
        self._failure_times_s = {
            name: self._failure_times_s.get(name, now_s)
            for name, report in reports.items()
            if report.failure_count or not report.stop_id
        }
        failing_names = {
            name
            for name, time_s in self._failure_times_s.items()
            if now_s - time_s > FAILING_MEMBER_TIMEOUT_S
        }
        lost_names = {
            name for name in failing_names if self._peer_list.is_declared_lost(reports[name].entry)
        }
        if names := ", ".join(sorted(failing_names - lost_names)):
            self._log_warning(
                f"etcd has no quorum; waiting for coordinators: {names}, whose logs give the cause"
            )
        return {name: report for name, report in reports.items() if name not in lost_names}

    def _has_all_reports(self, reports: dict[str, MemberReport]) -> bool:
        if missing_names := self._peer_list.get_missing_names(reports):
            names = ", ".join(sorted(missing_names))
            self._log_warning(f"etcd has no quorum; waiting for coordinators: {names}")
        return not missing_names

    def _select_source(self, reports: dict[str, MemberReport]) -> str | None:
        if (source_name := select_source(reports)) is not None:
            return source_name
        if copies := get_intact_copies(reports):
            tokens = [f"{name} ({copies[name].history.cluster.cluster_token})" for name in copies]
            self._log_warning(
                f"the etcd logs of {', '.join(sorted(tokens))} have diverged, and all are kept; "
                "move the directory `etcd` away on each coordinator whose writes you give up, and "
                "restart it"
            )
        elif self._inspection.damage is not None and len(reports) == 1:
            raise LayerpoolError(
                f"{self._inspection.damage}; {self.process.directory} is damaged: move it away and "
                "restart, which recovers from another coordinator's log; without one, restore a "
                "backup"
            )
        else:
            self._log_warning("no coordinator has an intact etcd log; restore a backup")
        return None

    async def _create_cluster(self) -> None:
        self._directory.check_free_space()
        cluster = ClusterIdentity(0, secrets.token_hex(8), (self._name,))
        await asyncio.to_thread(self._directory.begin_replacement)
        await self._starter.start_alone(cluster.cluster_token, is_recovery=False)
        origin_id = int((await self._admin.get_membership(self._local_url)).cluster_id)
        history = History(cluster, origin_id, (), self._peer_list.entry.identity.certificate_id)
        await self._commit_replacement(history, frozenset(), is_contained=False)

    async def _recover_cluster(self, reports: dict[str, MemberReport]) -> None:
        """Start etcd on a copy of the data. The original stays until `_commit_recovery`."""
        copy, database, _ = self._inspection
        assert copy is not None and database is not None
        if not self._failure_count:  # after one failure, any member with an equal log is preferred
            self._directory.check_free_space()
        try:
            await verify_source(self._peer_list, database, reports)
            self._verified_copy = copy
            logger.info("recovering etcd from this member's log, at %s", copy.position)
            self._stop_id = self._membership = None
            await asyncio.to_thread(self._directory.begin_recovery)
            history = extend_history(copy, reports, secrets.token_hex(8))
            try:
                await self._starter.start_alone(history.cluster.cluster_token, is_recovery=True)
            except EtcdError as error:
                if self.process.has_rejected_data:
                    raise CorruptDatabaseError(str(error)) from error
                raise
        except (CorruptDatabaseError, CorruptLogError) as error:
            self._inspection = Inspection(replace(copy, is_damaged=True), database, str(error))
            raise EtcdError(str(error)) from error
        self._history, self._is_previous_log_contained = history, True
        self._uncommitted_lost_ids = select_lost_ids(reports[self._name], reports)
        if self._get_enrolled_names() == {self._name}:
            await self._commit_recovery()

    async def _recover_from_peer(
        self, source: MemberReport, reports: dict[str, MemberReport]
    ) -> None:
        """Recover the cluster like `_recover_cluster`, from a download of the log of `source`."""
        copy = source.copy
        assert copy is not None
        name = source.entry.identity.name
        logger.info("recovering etcd from the log of %s, which cannot start it", name)
        self._stop_id = self._membership = None
        sizes = await list_source_files(self._peer_list, source)
        await self._free_space(sum(sizes.values()) + GROWTH_BYTES, reports)
        own_copy = self._inspection.copy
        await asyncio.to_thread(self._directory.begin_replacement)
        await download_log(self._peer_list, source, sizes, self.process.directory)
        inspection = await asyncio.to_thread(self._directory.inspect_data, copy.history.cluster)
        if inspection.damage or not inspection.copy or inspection.copy.position != copy.position:
            raise EtcdError(f"the download differs from the log of {name}: {inspection.damage}")
        history = extend_history(copy, reports, secrets.token_hex(8))
        with self._directory.keep_growth_space():  # first: the fork makes the last file sparse
            await asyncio.to_thread(fork_log, self.process.directory)
            await self._starter.start_alone(history.cluster.cluster_token, is_recovery=True)
        self._history = history
        self._uncommitted_lost_ids = select_lost_ids(source, reports)
        self._is_previous_log_contained = own_copy is not None and is_log_contained(
            self._name, own_copy, history
        )
        await self._commit_recovery()  # other members may delete their data for this copy

    async def _commit_recovery(self) -> None:
        """Call it before the recovered cluster acknowledges anything, or has a second member."""
        if self._uncommitted_lost_ids is not None:
            assert self._history is not None
            await self._commit_replacement(
                self._history, self._uncommitted_lost_ids, self._is_previous_log_contained
            )
            self._uncommitted_lost_ids = None

    async def _commit_replacement(
        self, history: History, lost_ids: frozenset[str], is_contained: bool
    ) -> None:
        self._inspection = Inspection()
        await asyncio.to_thread(self._directory.commit_replacement, history, is_contained)
        self._history, self._failure_count = history, 0
        file = self._peer_list.file
        file.cluster, file.is_new_cluster, file.lost_ids = history.cluster, False, lost_ids
        file.join_counts[self._name] = self._next_join_count
        await self._peer_list.expire_lost_option()

    async def _join_cluster(
        self, live_report: MemberReport, reports: dict[str, MemberReport]
    ) -> bool:
        """Replace this coordinator's member by a learner, and promote it once it has caught up."""
        history, url = live_report.history, get_client_url(live_report.entry.address)
        assert history is not None
        own_report, live_name = self._create_report(), live_report.entry.identity.name
        if not await self._peer_list.check_name(live_report):
            self._membership = None
            return False
        if not can_join(own_report, live_report):
            self._membership = None
            self._log_warning(
                f"coordinator {live_name} recovered etcd without this coordinator's log; to "
                f"discard that log and rejoin, delete {self.process.directory} and restart"
            )
            return False
        if not await self._admin.check_quorum(url):  # also brings that member's list up to date
            return False
        if self._peer_list.file.cluster is None or not is_related(own_report, live_report):
            self._peer_list.file.peers = dict(live_report.peers)
            self._peer_list.file.join_counts = {
                name: count for name, count in live_report.join_counts.items() if name != self._name
            }
        self._membership = await self._admin.get_membership(url)
        if self.process.version[:2] < (version := await self._admin.get_cluster_version(url)):
            self._log_warning(
                f"this coordinator has etcd {format_version(self.process.version)}, which cannot "
                f"join the cluster of version {format_version(version)} on coordinator "
                f"{live_name}; install etcd {format_version(version)} here "
                "and restart; until then this coordinator keeps its log and does not vote"
            )
            return False
        required_bytes = REQUIRED_FREE_BYTES + int((await self._admin.get_status(url))["dbSize"])
        await self._free_space(required_bytes, reports | {self._name: own_report})
        try:
            self._directory.check_free_space(required_bytes)
        except DiskError as error:  # keep reporting the copy, so that another can be deleted
            self._log_warning(f"the etcd member cannot start, and retries: {error}")
            return False
        self._stop_id = None
        await asyncio.to_thread(self._directory.begin_replacement)
        try:
            member_id = await self._starter.start_learner(url)
            self._membership = await self._admin.get_membership(url)
            is_contained = await self._verify_learner(url, member_id, history)
            # In this order: no restart may discard the log of a voter, and no recovery omit it.
            await self._peer_list.request_enrollment(live_report, self._next_join_count)
            lost_ids = live_report.lost_ids - {own_report.entry.identity.certificate_id}
            await self._commit_replacement(history, lost_ids, is_contained)
            await self._starter.promote_learner(url, member_id)
        except (EtcdError, OSError):
            await self._starter.remove_learner(url)
            raise
        logger.info("the etcd member has caught up and votes")
        if live_report.etcd_version and live_report.etcd_version[:2] != self.process.version[:2]:
            logger.warning(
                "this coordinator has etcd %s, and %s has %s; upgrade the older one, which may be "
                "unable to rejoin after a restart",
                format_version(self.process.version),
                live_name,
                format_version(live_report.etcd_version),
            )
        return True

    async def _verify_learner(self, url: str, member_id: str, history: History) -> bool:
        """Wait until the learner has caught up. Return whether it contains the previous data."""
        copy, previous, damage = self._inspection
        is_contained = copy is not None and is_log_contained(self._name, copy, history)
        try:
            database = await self._starter.synchronize_learner(url, member_id)
        except CorruptDatabaseError as error:
            await self._admin.transfer_leadership(url)
            raise EtcdError(f"the leader has sent a corrupt snapshot: {error}") from error
        is_suspect = any(record.is_corrupt for record in database.records)
        if previous is not None and damage is None and is_contained:
            summaries = {"previous": previous, "learner": database}
            is_different = any(await asyncio.to_thread(compare_databases, summaries))
            is_contained = not is_different and previous.revision <= database.revision
            is_suspect |= is_different
        # A snapshot is the leader's database, which may be the damaged one.
        self._has_refused_snapshot = is_suspect and not self._has_refused_snapshot
        if self._has_refused_snapshot and await self._admin.transfer_leadership(url):
            raise EtcdError("the leader's database is corrupt, or differs from the previous one")
        return is_contained

    # Running

    async def _monitor_member(self) -> None:
        """Return when etcd has exited, stays suspended or lagging, or must stop for a recovery."""
        quorum_time_s, was_suspended = time.monotonic(), False
        lag_start_s: float | None = None
        learner_times_s: dict[str, float] = {}
        while self.process.pid is not None:
            if self._commit_error is not None and self._uncommitted_lost_ids is not None:
                raise self._commit_error  # a member with an equal log then repeats the recovery
            # One observation is not enough: both processes may be resuming from a common pause.
            is_suspended = self.process.is_suspended
            if is_suspended and was_suspended:
                logger.warning("etcd is suspended; replacing its process")
                return
            was_suspended, is_lagging = is_suspended, False
            if await self._admin.check_quorum(self._local_url):
                if not self._has_quorum:
                    self._peer_list.warnings.reset_intervals()
                self._has_quorum, quorum_time_s = True, time.monotonic()
                with contextlib.suppress(EtcdError):
                    self._membership = await self._admin.get_membership(self._local_url)
                    await self._remove_departed_members(learner_times_s)
                    await self._cancel_failed_enrollment()
            elif self.is_defragmenting:
                quorum_time_s = time.monotonic()
            else:
                self._has_quorum = False
                if time.monotonic() - quorum_time_s > QUORUM_LOSS_TIMEOUT_S:
                    reports = await self._poll_peers()
                    if await self._is_recovery_possible(reports):
                        logger.warning("etcd has no quorum; stopping this member for a recovery")
                        return
                    is_lagging = await self._is_lagging(reports)
            lag_start_s = (lag_start_s or time.monotonic()) if is_lagging else None
            if lag_start_s and time.monotonic() - lag_start_s > LAG_TIMEOUT_S:
                logger.warning("etcd does not catch up with its leader; replacing this member")
                return
            await asyncio.sleep(CHECK_INTERVAL_S if self.is_voting() else POLL_INTERVAL_S)
        if self.process.is_interrupted:
            logger.info("etcd has stopped at SIGINT")
            return
        await self.process.stop_process()
        self._log_warning(f"etcd exited: {self.process.describe_exit()}")

    async def _monitor_peers(self) -> None:
        """Learn of coordinators that an old disk lacks. Return if the recovery must be repeated."""
        while True:
            await asyncio.sleep(PEER_POLL_INTERVAL_S)
            with contextlib.suppress(OSError):  # the next poll saves the peer list
                reports, own_report = await self._poll_peers(), self._create_report()
                is_outdated = any(
                    is_recovery_outdated(own_report, report) for report in reports.values()
                )
                if is_outdated and self._membership is not None and not self._has_majority():
                    logger.warning("another coordinator has a different etcd log; stopping etcd")
                    return

    async def _is_lagging(self, reports: dict[str, MemberReport]) -> bool:
        """Return whether this member, whose reads fail, has a leader and the quorum can spare it.

        After a freeze, the leader can keep its send queue full of duplicates of one message, also
        after `reset_stalled_stream_forever` has emptied it.
        """
        names = [name for name, report in reports.items() if report.has_quorum]
        with contextlib.suppress(EtcdError):
            if is_majority(names, self._get_enrolled_names()):
                return "leader" in await self._admin.get_status(self._local_url)
        return False

    async def _is_recovery_possible(self, reports: dict[str, MemberReport]) -> bool:
        """Return whether this member, which has no quorum, should stop for a recovery.

        A member that is only cut off keeps running, because it can resume as it is.
        """
        if histories := [report.history for report in reports.values() if report.has_quorum]:
            return self._history not in histories  # the others have recovered without this member
        if not self._has_all_reports(reports):
            return False
        is_any_stopped = any(report.stop_id for report in reports.values())
        return (is_any_stopped or not reports) and not await self._admin.check_quorum(
            self._local_url
        )

    async def _cancel_failed_enrollment(self) -> None:
        """Serve alone again if the second coordinator's learner was removed before it voted."""
        if self._joining_peer is None:
            return
        async with self._replacement_lock:
            members = await self._admin.list_members(self._local_url)
            if sum(not member.get("isLearner") for member in members) > 1:
                self._joining_peer = None
            elif (peer := self._joining_peer) and all(
                get_peer_url(peer.address) not in member["peerURLs"] for member in members
            ):
                logger.warning(
                    "coordinator %s has not finished its join; restart it, or revoke it",
                    peer.identity.name,
                )
                self._joining_peer = None
                self._peer_list.file.lost_ids |= {peer.identity.certificate_id}
                await self._peer_list.save_file()

    async def _remove_departed_members(self, learner_times_s: dict[str, float]) -> None:
        """Remove revoked coordinators, and a dead learner, which would block every join."""
        for member in await self._admin.list_members(self._local_url):
            entry = self._peer_list.file.peers.get(member.get("name", ""))
            is_departed = entry is not None and self._peer_list.is_revoked(entry.identity)
            if member.get("isLearner"):
                is_departed = False  # until its enrollment, `entry` is the name's previous holder
                check_time_s = learner_times_s.setdefault(member["ID"], time.monotonic())
                if time.monotonic() - check_time_s > ORPHAN_LEARNER_TIMEOUT_S:
                    learner_times_s[member["ID"]] = time.monotonic()
                    reports = (await self._poll_peers()).values()
                    peer_urls = {get_peer_url(report.entry.address) for report in reports}
                    is_departed = peer_urls.isdisjoint(member["peerURLs"])
            if is_departed and self._peer_url not in member["peerURLs"]:
                await self._admin.change_member(self._local_url, "remove", {"ID": member["ID"]})
