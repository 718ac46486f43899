"""The coordinators that an etcd member knows: their list on disk, and their reports."""

from __future__ import annotations

import asyncio
from collections.abc import Callable
from pathlib import Path

import msgspec

from layerpool.coordinator.beacon import BEACON_INTERVAL_S, Beacon
from layerpool.coordinator.config import CoordinatorConfig
from layerpool.coordinator.etcd.recovery import (
    Lineage,
    MemberReport,
    RosterEntry,
)
from layerpool.coordinator.policy import PolicyCache
from layerpool.security.credentials import NodeCredentials
from layerpool.security.files import Document, read_document, write_document
from layerpool.security.rpc import (
    CoordinatorUnavailableError,
    Request,
    RequestRefusedError,
    call_coordinator,
)
from layerpool.settings import Address

MEMBER_FILE_NAME = "etcd-member.json"
REPORT_TIMEOUT_S = 1.5


class MemberFile(Document):
    roster: dict[str, RosterEntry] = msgspec.field(default_factory=dict)  # all known coordinators
    lineage: Lineage | None = None  # set while the etcd directory is that of a voter
    is_new_cluster: bool = False  # the first member has not yet had a quorum


class GetMemberReport(Request):
    """Returns a `MemberReport`. The receiver first saves the sender in its roster."""

    address: Address


class Roster:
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
        self.entry = RosterEntry(credentials.identity, address)
        self._name = config.name
        self._lost_names = set(config.lost_coordinators)
        self._credentials = credentials
        self._policies = policies
        self._beacon = beacon
        self._seed_addresses = seed_addresses
        self._log_warning = log_warning
        self._path = Path(config.data_directory) / MEMBER_FILE_NAME
        self.file = read_document(self._path, MemberFile) or MemberFile()
        self._saved_content = msgspec.json.encode(self.file)
        self._save_lock = asyncio.Lock()

    def prepare_new_cluster(self) -> None:
        self.file = MemberFile(is_new_cluster=True)
        write_document(self._path, self.file)

    def get_peers(self) -> list[RosterEntry]:
        return [
            entry
            for name, entry in self.file.roster.items()
            if name != self._name and not self._policies.is_revoked(entry.identity)
        ]

    def get_missing_names(self, reports: dict[str, MemberReport]) -> set[str]:
        return {peer.identity.name for peer in self.get_peers()} - self._lost_names - set(reports)

    async def add_peer(self, entry: RosterEntry) -> None:
        self.file.roster[entry.identity.name] = entry
        await self.save_file()

    async def poll_peers(self) -> dict[str, MemberReport]:
        """Return the reports of the reachable coordinators, and extend the roster from them."""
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
        roster = self.file.roster
        for report in reports.values():
            for name, entry in report.roster.items():
                if name not in roster or self._policies.is_revoked(roster[name].identity):
                    roster[name] = entry
        roster.update({name: report.entry for name, report in reports.items()})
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
