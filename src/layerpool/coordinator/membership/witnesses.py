"""The exchange in which a worker shows what it has witnessed, and receives each new generation."""

from __future__ import annotations

import contextlib
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Protocol

from layerpool.coordinator.storage.store_guard import StoreGuard, StoreState
from layerpool.coordinator.storage.store_history import Generation
from layerpool.protocol.messages import (
    GenerationRenewal,
    GenerationUpdate,
    WitnessReport,
    WitnessRequest,
)
from layerpool.transport.connection import Connection, PeerRefusedError


class SignedPeerLists(Protocol):
    def sign_peer_list(self) -> bytes: ...

    def merge_signed_peer_list(self, signed_list: bytes) -> bool: ...


class WitnessSession:
    """One worker's connection. A report raises `PeerRefusedError` if the store is outdated."""

    def __init__(
        self, connection: Connection, guard: StoreGuard, peer_lists: SignedPeerLists
    ) -> None:
        self.generation: Generation | None = None  # as last reported
        self._connection = connection
        self._guard = guard
        self._peer_lists = peer_lists
        self._signed_generation = b""
        self._last_update: GenerationUpdate | None = None

    async def request_report(self) -> None:
        """Request the worker's witness report, and verify it.

        A renewal waits for a frozen coordinator, so the worker can object before it.
        """
        for needs_renewal in (False, True) if self._guard.needs_confirmation else (False,):
            self._connection.send(WitnessRequest(needs_renewal))
            report, _ = await self._connection.receive_expected(WitnessReport)
            await self.verify_report(report, can_confirm=needs_renewal)

    async def verify_report(self, report: WitnessReport, can_confirm: bool = True) -> None:
        """Check the store against the generation and the peer list in `report`.

        If the store is unavailable, the worker stays, and the guard withholds the lease.
        """
        if self._peer_lists.merge_signed_peer_list(report.signed_peer_list):
            raise PeerRefusedError("this coordinator's disk is old; it waits for the others")
        self._record_generation(report, can_confirm)
        await self._guard.wait_until_verified(self.generation)
        self._check_store()

    def handle_message(self, message: WitnessReport | GenerationRenewal) -> None:
        """Handle a worker's report or renewal.

        This does not wait for the store, since heartbeats share the connection.
        """
        if isinstance(message, GenerationRenewal):
            self._guard.request_generation()
            return
        self._record_generation(message)
        self._check_store()
        self.send_update()

    @contextlib.contextmanager
    def send_updates(self) -> Iterator[None]:
        """Send each new generation to the worker while the block runs."""
        self._guard.witnesses.add(self)
        try:
            self.send_update()
            yield
        finally:
            self._guard.witnesses.remove(self)

    def send_update(self) -> None:
        if signed_generation := self._guard.sign_successor(self.generation, self):
            update = GenerationUpdate(self._signed_generation, signed_generation)
            if update != self._last_update:
                self._last_update = update
                self._connection.send(update)

    def _record_generation(self, report: WitnessReport, can_confirm: bool = True) -> None:
        self._signed_generation = report.signed_generation
        name = self._connection.peer.name
        self.generation = self._guard.record_report(name, report.signed_generation, can_confirm)

    def _check_store(self) -> None:
        if self._guard.state is StoreState.OUTDATED:
            raise PeerRefusedError(self._guard.state.value)
        if self._guard.is_of_later_era(self.generation):  # known also without a majority
            raise PeerRefusedError("another store has replaced the one that this coordinator read")


@dataclass(frozen=True)
class WitnessService:
    guard: StoreGuard
    peer_lists: SignedPeerLists

    async def open_session(self, connection: Connection) -> WitnessSession:
        session = WitnessSession(connection, self.guard, self.peer_lists)
        await session.request_report()
        return session
