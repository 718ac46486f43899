"""The coordinators that an etcd member knows: their list on disk, and their reports."""

from __future__ import annotations

import asyncio
from collections.abc import Collection
from pathlib import Path
from typing import TypeVar

import msgspec

from layerpool.coordinator.config import CoordinatorConfig
from layerpool.coordinator.state import RESTORE_REMEDY, read_coordinator_file
from layerpool.coordinator.storage.beacon import BEACON_INTERVAL_S, Beacon
from layerpool.coordinator.storage.etcd.recovery import (
    ClusterIdentity,
    MemberReport,
    PeerEntry,
    is_enrolled_again,
    is_later_revocation_list,
    is_majority,
    is_related,
)
from layerpool.coordinator.storage.etcd.warning_log import WarningLog
from layerpool.coordinator.storage.policy import PolicyCache
from layerpool.protocol.messages import RevokedCertificates
from layerpool.security.authority import get_token_id
from layerpool.security.credentials import NodeCredentials
from layerpool.security.files import Document, write_document
from layerpool.security.interface import PeerIdentity
from layerpool.security.rpc import (
    CoordinatorUnavailableError,
    Request,
    RequestRefusedError,
    call_coordinator,
)
from layerpool.settings import Address
from layerpool.store.etcd_client import EtcdError

MEMBER_FILE_NAME = "etcd-member.json"
REPORT_TIMEOUT_S = 1.5
ENROLLMENT_TIMEOUT_S = 4.0


T = TypeVar("T")


class MemberFile(Document, rename={"peers": "roster", "cluster": "lineage"}):
    # Every coordinator whose member has ever caught up.
    peers: dict[str, PeerEntry] = msgspec.field(default_factory=dict)
    cluster: ClusterIdentity | None = None  # the latest one that this coordinator was a member of
    is_new_cluster: bool = False  # the first member has not yet had a quorum
    # The certificate ids of the coordinators that a recovery has left out, until they rejoin.
    lost_ids: frozenset[str] = frozenset()
    used_lost_names: frozenset[str] = frozenset()  # of --lost-coordinator, while it is still passed
    has_external_store: bool = False  # a worker has proved a move to an existing etcd cluster
    # By name: grows whenever its holder joins or recovers, and so orders the disks of one name.
    join_counts: dict[str, int] = msgspec.field(default_factory=dict)
    revoked_certificates: RevokedCertificates = RevokedCertificates()  # if policy.json is deleted


class GetCopyReport(Request):
    """Returns a `MemberReport`. The receiver polls `address` from then on."""

    address: Address | None = None


class EnrollMember(Request):
    """Returns the receiver's name, once it has the sender in the peer list on its disk."""

    address: Address
    cluster_token: str
    join_count: int = 0


class PeerList:
    """A change to `file` is durable once `save_file` has returned."""

    def __init__(
        self,
        config: CoordinatorConfig,
        address: Address,
        credentials: NodeCredentials,
        policies: PolicyCache,
        beacon: Beacon,
        seed_addresses: list[Address],
    ) -> None:
        self.entry = PeerEntry(credentials.identity, address)
        self.contact_addresses = set(seed_addresses)
        self.warnings = WarningLog()
        self._name = credentials.identity.name
        self._credentials = credentials
        self._policies = policies
        self._reported_revocations = RevokedCertificates()
        # A list from which this one has diverged, because an old disk has created a token.
        self._diverged_revocations = RevokedCertificates()
        self._reported_addresses: set[Address] = set()  # at which others know the missing peers
        self._beacon = beacon
        self._path = Path(config.data_directory) / MEMBER_FILE_NAME
        self.file = read_coordinator_file(self._path, MemberFile, RESTORE_REMEDY) or MemberFile()
        self._saved_content = msgspec.json.encode(self.file, order="deterministic")
        self._save_lock = asyncio.Lock()
        self._option_names = frozenset(config.lost_coordinators)
        self.file.used_lost_names &= self._option_names

    def prepare_new_cluster(self) -> None:
        self.file = MemberFile(is_new_cluster=True)
        write_document(self._path, self.file)

    def get_revoked_certificates(self) -> RevokedCertificates:
        """Return the later of this coordinator's revocation list and the reported one.

        Without a majority this coordinator cannot read the store, so its own list may lag.
        """
        own, reported = self._policies.get_revoked_certificates(), self._reported_revocations
        if self._policies.current is None:
            own = self.file.revoked_certificates
        return reported if is_later_revocation_list(reported, own) else own

    def merge_revocations(self, certificates: RevokedCertificates) -> None:
        own = self.get_revoked_certificates()
        if is_later_revocation_list(certificates, own):
            self._reported_revocations = certificates
        elif not is_later_revocation_list(own, certificates):
            diverged = self._diverged_revocations
            self._diverged_revocations = max(diverged, certificates, key=lambda item: item.version)

    def is_revoked(self, identity: PeerIdentity) -> bool:
        own = self.get_revoked_certificates()
        if not own.is_revoked(identity.name, get_token_id(identity)):
            return False
        return not is_enrolled_again(identity, own, self._diverged_revocations)

    def get_entries(self) -> dict[str, PeerEntry]:
        """Return the coordinators that are not revoked; also this one, if it was ever a member."""
        entries = {peer.identity.name: peer for peer in self.get_peers()}
        if self.file.cluster is not None or self.file.is_new_cluster:
            entries[self._name] = self.entry
        elif self._name in self.file.peers:
            entries[self._name] = self.file.peers[self._name]
        return entries

    def get_peers(self) -> list[PeerEntry]:
        return [
            entry
            for name, entry in self.file.peers.items()
            if name != self._name and not self.is_revoked(entry.identity)
        ]

    def get_missing_names(self, reported_names: Collection[str]) -> set[str]:
        """Return the coordinators for which a recovery must wait."""
        absent_peers = (
            peer for peer in self.get_peers() if peer.identity.name not in reported_names
        )
        return {peer.identity.name for peer in absent_peers if not self.is_declared_lost(peer)}

    def is_declared_lost(self, peer: PeerEntry) -> bool:
        """Return whether --lost-coordinator lets a recovery proceed without `peer`."""
        name, _, certificate_id = peer.identity
        if name in self.file.used_lost_names and certificate_id not in self.file.lost_ids:
            self.warnings.log_warning(
                f"ignoring --lost-coordinator {name}, which has been a member since that option "
                "was passed; if it is lost again, restart once without the option first"
            )
            return False
        return name in self._option_names

    async def expire_lost_option(self) -> None:
        """Restrict --lost-coordinator to the coordinators that are in `file.lost_ids` by now."""
        self.file.used_lost_names = self._option_names
        await self.save_file()

    async def enroll_peer(self, entry: PeerEntry, join_count: int = 0) -> None:
        name, counts = entry.identity.name, self.file.join_counts
        is_new_holder = self.file.peers.get(name) != entry
        counts[name] = max(counts.get(name, 0) + is_new_holder, join_count)
        self.file.peers[name] = entry
        self.file.lost_ids -= {entry.identity.certificate_id}
        await self.save_file()

    def get_next_join_count(self, *reports: MemberReport) -> int:
        counts = [self.file.join_counts, *(report.join_counts for report in reports)]
        return 1 + max(item.get(self._name, 0) for item in counts)

    def _is_replaced(self, report: MemberReport) -> bool:
        """Return whether a later disk of that name has been a member, and may have later writes.

        False for an old disk at its successor's address, since the successor is then gone.
        `report.has_quorum` proves nothing: it is outdated right after a suspension.
        """
        name = report.entry.identity.name
        holder = self.file.peers.get(name)
        return (
            report.join_counts.get(name, 0) < self.file.join_counts.get(name, 0)
            and report.peers.get(name) == report.entry  # an empty disk replaces a lost one
            and holder is not None
            and holder.address != report.entry.address
        )

    async def request_enrollment(self, live_report: MemberReport, join_count: int = 0) -> None:
        """Make the running members save this one, so that each later recovery waits for it."""
        assert live_report.history is not None
        cluster_token = live_report.history.cluster.cluster_token
        # Another coordinator may have enrolled while this one waited to become the learner.
        report = await self.call_peer(live_report.entry.address, GetCopyReport(), MemberReport)
        if report is not None and report.history == live_report.history:
            self._merge_report(live_report := report)
        request = EnrollMember(self.entry.address, cluster_token, join_count)
        enrolled_names = live_report.get_enrolled_names()
        addresses = [live_report.peers[name].address for name in enrolled_names - {self._name}]
        calls = (
            self.call_peer(address, request, str, ENROLLMENT_TIMEOUT_S) for address in addresses
        )
        names = set(filter(None, await asyncio.gather(*calls)))
        # Any one answer proves that the cluster's recovery is committed.
        if not names or not (self._name in enrolled_names or is_majority(names, enrolled_names)):
            raise EtcdError(f"only {len(names)} coordinators have saved this one in their lists")

    async def call_peer(
        self,
        address: Address,
        request: Request,
        result_type: type[T],
        timeout_s: float = REPORT_TIMEOUT_S,
    ) -> T | None:
        """Return None if the coordinator is unreachable or refuses `request`."""
        context = self._credentials.client_context
        try:
            return await call_coordinator(address, context, request, result_type, timeout_s)
        except CoordinatorUnavailableError:
            return None
        except RequestRefusedError as error:
            self.warnings.log_warning(f"the coordinator at {address} refuses this one: {error}")
            return None

    async def poll_peers(self, own: MemberReport) -> dict[str, MemberReport]:
        """Return the reports of the reachable coordinators, and extend the peer list from them."""
        addresses = {peer.address for peer in self.get_peers()}
        addresses.update(self.contact_addresses, self._beacon.senders, self._reported_addresses)
        addresses.discard(self.entry.address)
        request = GetCopyReport(self.entry.address)
        calls = (self.call_peer(address, request, MemberReport) for address in addresses)
        reports: dict[str, MemberReport] = {}
        responses = filter(None, await asyncio.gather(*calls))
        for report in sorted(responses, key=self._rank_report, reverse=True):
            identity = report.entry.identity
            if self.is_revoked(identity) and is_related(own, report):
                # An old policy lacks the token that has enrolled a revoked name again.
                self.merge_revocations(report.revoked_certificates)
            if identity.name in (self._name, *reports) or self.is_revoked(identity):
                continue
            if self._is_replaced(report):
                if own.has_quorum:
                    reports[identity.name] = report  # it may be a learner that takes its name back
                else:
                    self.warnings.log_warning(
                        f"the coordinator at {report.entry.address} was replaced, so a recovery "
                        f"needs the log of the later {identity.name}"
                    )
                continue
            if is_related(own, report):
                reports[identity.name] = report
            elif own.history is None and own.stop_id and report.has_quorum:
                reports[identity.name] = report  # without a log, it may join a restored pool
                continue
            else:
                self.warnings.log_warning(
                    f"a restore separates the etcd data of this coordinator from that of "
                    f"{identity.name}; on the one whose data directory predates the restore, move "
                    "that directory away and pass --join"
                )
                continue
            self._merge_report(report)
        missing_names = {peer.identity.name for peer in self.get_peers()} - reports.keys()
        self._reported_addresses = {
            report.peers[name].address
            for report in reports.values()
            for name in missing_names & report.peers.keys()
        }
        await self.save_file()
        return reports

    def _rank_report(self, report: MemberReport) -> tuple[bool, bool]:
        """Return a rank.

        Of two coordinators with one name, the one with the greater rank counts.
        """
        return report.has_quorum, self.file.peers.get(report.entry.identity.name) == report.entry

    async def check_name(self, *reports: MemberReport) -> bool:
        """Return False while a responding coordinator has this one's name in any of `reports`.

        One on a copy of this data directory differs only in its address.
        """
        holders = {report.peers.get(self._name, self.entry) for report in reports}
        for holder in holders - {self.entry}:
            report = await self.call_peer(holder.address, GetCopyReport(), MemberReport)
            if report is not None and report.entry == holder:
                self.warnings.log_warning(
                    f"the coordinator at {holder.address} has the name {self._name}, so this one "
                    "stays out of etcd; stop one of them"
                )
                return False
        return True

    def _merge_report(self, report: MemberReport) -> None:
        peers = self.file.peers
        if report.peers.get(report.entry.identity.name) != report.entry:
            return  # never a member, so its list may combine unrelated pools
        if report.history and report.history.cluster == self.file.cluster:
            self.merge_revocations(report.revoked_certificates)
        for name, entry in report.peers.items():
            count = report.join_counts.get(name, 0)
            if name != self._name and count > self.file.join_counts.get(name, 0):
                peers[name], self.file.join_counts[name] = entry, count
            elif (
                name not in peers
                or entry == report.entry
                or self.is_revoked(peers[name].identity)
                or (report.has_quorum and peers[name].identity.certificate_id in self.file.lost_ids)
            ):
                peers[name] = entry
        if report.has_quorum and report.history and report.history.cluster == self.file.cluster:
            self.file.lost_ids &= report.lost_ids  # within one cluster the set only shrinks

    async def send_beacons(self) -> None:
        while True:
            await self._beacon.send_datagrams([peer.address for peer in self.get_peers()])
            await asyncio.sleep(BEACON_INTERVAL_S)

    async def save_file(self) -> None:
        async with self._save_lock:
            self.file.revoked_certificates = self.get_revoked_certificates()
            content = msgspec.json.encode(self.file, order="deterministic")
            if content != self._saved_content:
                copy = msgspec.json.decode(content, type=MemberFile)
                await asyncio.to_thread(write_document, self._path, copy)
                self._saved_content = content
