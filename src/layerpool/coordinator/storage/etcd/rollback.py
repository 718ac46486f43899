"""Detects that a coordinator's disk was rolled back to a time at which it ran alone.

Such a disk is identical to that of a pool with one coordinator, so the evidence is elsewhere:
in the peer lists of the other coordinators, and in the signed peer list that each worker keeps.
A restored coordinator has a new certificate id, and is therefore in neither. Unlike a generation,
which only stops the coordinator, this evidence lets it rejoin.
"""

from __future__ import annotations

import asyncio
import hmac
import logging
from pathlib import Path

import msgspec

from layerpool.coordinator.state import ACCESS_FILE_NAME, SQLITE_FILE_NAME, CoordinatorState
from layerpool.coordinator.storage.beacon import Beacon
from layerpool.coordinator.storage.etcd.peer_list import GetCopyReport, PeerList
from layerpool.coordinator.storage.etcd.recovery import MemberReport, PeerEntry
from layerpool.protocol.messages import RevokedCertificates
from layerpool.security.files import sync_directory
from layerpool.transport.tasks import wait_for_event

POLL_INTERVAL_S = 0.5
SIGNATURE_BYTES = 32

logger = logging.getLogger(__name__)


class SignedPeerList(msgspec.Struct):
    peers: dict[str, PeerEntry]
    revoked_certificates: RevokedCertificates  # shows which of two certificates of a name is valid
    has_external_store: bool


class RollbackDetector:
    def __init__(self, state: CoordinatorState, peer_list: PeerList, beacon: Beacon) -> None:
        self._state = state
        self._peer_list = peer_list
        self._beacon = beacon
        self._peers_added = asyncio.Event()

    def sign_peer_list(self) -> bytes:
        """Return what a worker keeps. It is empty if it would prove no rollback."""
        peer_list = self._peer_list
        # Only the creator's disk has ever held the store of a pool on an existing etcd cluster.
        has_external_store = self._state.store_kind == "external" and self._state.is_creator
        if not (has_external_store or peer_list.get_peers()):
            return b""
        document = SignedPeerList(
            {**peer_list.get_entries(), peer_list.entry.identity.name: peer_list.entry},
            peer_list.get_revoked_certificates(),
            has_external_store,
        )
        content = msgspec.json.encode(document, order="deterministic")
        return self._compute_signature(content) + content

    def _decode_peer_list(self, signed_list: bytes) -> SignedPeerList | None:
        signature, content = signed_list[:SIGNATURE_BYTES], signed_list[SIGNATURE_BYTES:]
        if not hmac.compare_digest(signature, self._compute_signature(content)):
            return None
        return msgspec.json.decode(content, type=SignedPeerList)

    def merge_signed_peer_list(self, signed_list: bytes) -> bool:
        """Return whether a worker's list shows coordinators or a store that this disk lacks."""
        document = self._decode_peer_list(signed_list)
        if document is None or not self._has_own_identity(document.peers):
            return False
        if document.has_external_store and self._state.store_kind == "sqlite":
            self._peer_list.file.has_external_store = True
            self._peers_added.set()
            return True
        self._peer_list.merge_revocations(document.revoked_certificates)
        return self._add_peers(document.peers)

    async def check_sqlite_store(self, data_directory: Path) -> None:
        """Set the SQLite store aside and rejoin, if the pool has since moved to etcd."""
        if (data_directory / ACCESS_FILE_NAME).exists():  # neither a new nor a restored pool
            await self._poll_senders()
        if not self._is_sqlite_store_outdated():
            return
        await self._peer_list.save_file()
        for path in data_directory.glob(f"{SQLITE_FILE_NAME}*"):
            path.rename(path.with_name(f"retained-{path.name}"))
        sync_directory(data_directory)
        has_external_store = self._peer_list.file.has_external_store
        self._state.store_kind = "external" if has_external_store else "replicated"
        logger.warning(
            "this data directory predates the pool's move to etcd, so the coordinator rejoins; "
            "its outdated store is now %s, which you may delete once /health returns 200",
            data_directory / f"retained-{SQLITE_FILE_NAME}",
        )

    async def wait_until_sqlite_store_outdated(self) -> None:
        """Return once a peer shows that the pool has moved from SQLite to etcd.

        Never return on etcd, where the longer peer list suffices to stop the coordinator.
        """
        if self._state.store_kind != "sqlite":
            await asyncio.Event().wait()
        while not self._is_sqlite_store_outdated():
            if not await wait_for_event(self._peers_added, POLL_INTERVAL_S):
                await self._poll_senders()
        await self._peer_list.save_file()

    def _is_sqlite_store_outdated(self) -> bool:
        file = self._peer_list.file
        return file.has_external_store or (
            len(file.peers) > 1 and self._has_own_identity(file.peers)
        )

    async def _poll_senders(self) -> None:
        certificate_id = self._peer_list.entry.identity.certificate_id
        calls = [
            self._peer_list.call_peer(address, GetCopyReport(), MemberReport)
            for address in await self._beacon.wait_for_senders()
        ]
        for report in filter(None, await asyncio.gather(*calls)):
            is_creator = report.history is not None and report.history.creator_id == certificate_id
            if is_creator or self._has_own_identity(report.peers):
                self._add_peers(report.peers)

    def _has_own_identity(self, peers: dict[str, PeerEntry]) -> bool:
        return any(peer.identity == self._peer_list.entry.identity for peer in peers.values())

    def _add_peers(self, peers: dict[str, PeerEntry]) -> bool:
        entry, file = self._peer_list.entry, self._peer_list.file
        known_names = {peer.identity.name for peer in (entry, *self._peer_list.get_peers())}
        new_peers = {
            name: peer
            for name, peer in peers.items()
            if name not in known_names and not self._peer_list.is_revoked(peer.identity)
        }
        if new_peers:
            logger.warning("this disk lacks the coordinators %s", ", ".join(sorted(new_peers)))
            file.peers |= {**new_peers, entry.identity.name: entry}
            file.is_new_cluster = False
            self._peers_added.set()
        return bool(new_peers)

    def _compute_signature(self, content: bytes) -> bytes:
        return hmac.digest(self._state.authority.token_key, b"peer list/" + content, "sha256")
