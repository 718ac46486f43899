"""The coordinators that an etcd member knows: their list on disk, and their reports."""

from __future__ import annotations

import asyncio
from collections.abc import Callable
from pathlib import Path

import msgspec

from layerpool.coordinator.beacon import BEACON_INTERVAL_S, Beacon
from layerpool.coordinator.config import CoordinatorConfig
from layerpool.coordinator.etcd.recovery import (
    STORED_FIELD_NAMES,
    ClusterIdentity,
    MemberReport,
    PeerEntry,
)
from layerpool.coordinator.policy import PolicyCache
from layerpool.coordinator.state import RESTORE_REMEDY, read_coordinator_file
from layerpool.security.credentials import NodeCredentials
from layerpool.security.files import Document, write_document
from layerpool.security.rpc import (
    CoordinatorUnavailableError,
    Request,
    RequestRefusedError,
    call_coordinator,
)
from layerpool.settings import Address

MEMBER_FILE_NAME = "etcd-member.json"
REPORT_TIMEOUT_S = 1.5


class MemberFile(Document, rename=STORED_FIELD_NAMES):
    peers: dict[str, PeerEntry] = msgspec.field(default_factory=dict)  # all known coordinators
    cluster: ClusterIdentity | None = None  # set while the etcd directory is that of a voter
    is_new_cluster: bool = False  # the first member has not yet had a quorum


class GetMemberReport(Request):
    """Returns a `MemberReport`. The receiver first saves the sender in its peer list."""

    address: Address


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
        log_warning: Callable[[str], None],
    ) -> None:
        self.entry = PeerEntry(credentials.identity, address)
        self._name = credentials.identity.name
        self._lost_names = set(config.lost_coordinators)
        self._credentials = credentials
        self._policies = policies
        self._beacon = beacon
        self._seed_addresses = seed_addresses
        self._log_warning = log_warning
        self._path = Path(config.data_directory) / MEMBER_FILE_NAME
        self.file = read_coordinator_file(self._path, MemberFile, RESTORE_REMEDY) or MemberFile()
        self._saved_content = msgspec.json.encode(self.file)
        self._save_lock = asyncio.Lock()

    def prepare_new_cluster(self) -> None:
        self.file = MemberFile(is_new_cluster=True)
        write_document(self._path, self.file)

    def get_peers(self) -> list[PeerEntry]:
        return [
            entry
            for name, entry in self.file.peers.items()
            if name != self._name and not self._policies.is_revoked(entry.identity)
        ]

    def get_missing_names(self, reports: dict[str, MemberReport]) -> set[str]:
        return {peer.identity.name for peer in self.get_peers()} - self._lost_names - set(reports)

    async def add_peer(self, entry: PeerEntry) -> None:
        self.file.peers[entry.identity.name] = entry
        await self.save_file()

    async def poll_peers(self) -> dict[str, MemberReport]:
        """Return the reports of the reachable coordinators, and extend the peer list from them."""
        reports: dict[str, MemberReport] = {}

        async def request_report(address: Address) -> None:
            request = GetMemberReport(self.entry.address)
            context = self._credentials.client_context
            try:
                report = await call_coordinator(
                    address, context, request, MemberReport, REPORT_TIMEOUT_S
                )
            except CoordinatorUnavailableError:
                return
            except RequestRefusedError as error:
                self._log_warning(f"the coordinator at {address} refuses this one: {error}")
                return
            identity = report.entry.identity
            if identity.name != self._name and not self._policies.is_revoked(identity):
                reports[identity.name] = report

        addresses = {peer.address for peer in self.get_peers()}
        addresses.update(self._seed_addresses, self._beacon.senders)
        await asyncio.gather(*map(request_report, addresses - {self.entry.address}))
        peers = self.file.peers
        for report in reports.values():
            for name, entry in report.peers.items():
                if name not in peers or self._policies.is_revoked(peers[name].identity):
                    peers[name] = entry
        peers.update({name: report.entry for name, report in reports.items()})
        await self.save_file()
        return reports

    async def send_beacons(self) -> None:
        while True:
            await self._beacon.send_datagrams([peer.address for peer in self.get_peers()])
            await asyncio.sleep(BEACON_INTERVAL_S)

    async def save_file(self) -> None:
        async with self._save_lock:
            content = msgspec.json.encode(self.file)
            if content != self._saved_content:
                copy = msgspec.json.decode(content, type=MemberFile)
                await asyncio.to_thread(write_document, self._path, copy)
                self._saved_content = content
