"""Checks a coordinator token on managed etcd, whose quorum may need the enrolling coordinator.

A revocation is committed by a majority of the members. So without the store, a token is accepted
only if the members that do not answer are a minority, or have all lost their disks. The latter
delays nothing, since a recovery waits for all members.
"""

from __future__ import annotations

import asyncio
import math
import time

from layerpool.coordinator.rpc_server import RpcServer
from layerpool.coordinator.storage.beacon import Beacon
from layerpool.coordinator.storage.etcd.peer_list import PeerList
from layerpool.coordinator.storage.policy import PolicyCache
from layerpool.security.rpc import Request
from layerpool.settings import Address
from layerpool.store.interface import StoreUnavailableError

EMPTY_DISK_VALIDITY_S = 30.0  # exceeds the interval at which an enrolling coordinator retries


class IsTokenRevoked(Request):
    """Returns whether the receiver's copy of the policy shows the revocation."""

    token_id: str


class RejoinCheck:
    def __init__(self, peer_list: PeerList, policies: PolicyCache, beacon: Beacon) -> None:
        self._peer_list = peer_list
        self._policies = policies
        self._beacon = beacon
        self._empty_disk_s: dict[Address, float] = {}  # when a process there last asked to enroll

    def register_handlers(self, server: RpcServer) -> None:
        server.add_handler(IsTokenRevoked, "coordinator", self._answer_peer)

    async def has_peer_revoked_token(
        self, token_id: str, address: Address, address_proofs: list[bytes]
    ) -> bool:
        """Ask all members. Raise `StoreUnavailableError` if a silent one may know a revocation.

        With a proof of `address`, the member that was there has lost its disk, and knows nothing.
        """
        peer_list = self._peer_list
        if self._beacon.compute_address_proof(address) in address_proofs:
            self._empty_disk_s[address] = time.monotonic()
        peers = [
            peer
            for peer in peer_list.get_peers()
            if peer.identity.certificate_id not in peer_list.file.lost_ids
            if not peer_list.is_declared_lost(peer)
        ]
        answers = await asyncio.gather(
            *(peer_list.call_peer(peer.address, IsTokenRevoked(token_id), bool) for peer in peers)
        )
        if any(answers):
            return True
        oldest_s = time.monotonic() - EMPTY_DISK_VALIDITY_S
        silent_names = sorted(
            peer.identity.name
            for peer, answer in zip(peers, answers, strict=True)
            if answer is None and self._empty_disk_s.get(peer.address, -math.inf) < oldest_s
        )
        if silent_names and 2 * answers.count(None) > len(peers) + 1:
            raise StoreUnavailableError(
                f"the join token cannot be verified: the store is unavailable, and "
                f"there is no answer from {', '.join(silent_names)}; start each at its address, "
                "or restart the other coordinators with --lost-coordinator"
            )
        return False

    async def _answer_peer(self, request: IsTokenRevoked, peer: object) -> bool:
        policy = self._policies.current
        record = policy.find_token(request.token_id) if policy else None
        return record is not None and record.is_revoked
