"""Runs the request ledger while this coordinator has its claim, and connects the gateway to it."""

from __future__ import annotations

import asyncio
import logging
from collections.abc import Awaitable, Callable, Collection

from layerpool.coordinator.storage.control_state import (
    LEDGER_KEY,
    ControlState,
    format_claim,
    get_claim_holder,
)
from layerpool.coordinator.storage.lease import Lease
from layerpool.environment import get_time_s
from layerpool.ledger.client import LedgerClient
from layerpool.ledger.committer import LedgerSupersededError
from layerpool.ledger.service import LedgerService
from layerpool.protocol.ledger import GatewayHello
from layerpool.protocol.messages import ServedModel
from layerpool.settings import Address
from layerpool.store.interface import StoreUnavailableError
from layerpool.transport.connection import CONNECTION_ERRORS, Connection, PeerRefusedError
from layerpool.transport.endpoint import Endpoint
from layerpool.transport.tasks import TaskSet, run_concurrently

RETRY_DELAY_S = 0.1
UNREACHABLE_TIMEOUT_S = 5.0  # exceeds the time in which a failed ledger's claim ends

OpenLedger = Callable[[dict[str, int], Callable[[], bool]], Awaitable[LedgerService]]
"""Takes the revision of the claim by its key, and a check of the claim's lease."""

logger = logging.getLogger(__name__)


class LedgerHost:
    def __init__(
        self,
        lease: Lease,
        endpoint: Endpoint,
        model: ServedModel,
        tasks: TaskSet,
        open_ledger: OpenLedger,
    ) -> None:
        self.client = LedgerClient(lambda: lease.has_lapsed or self.is_unreachable)
        self.service: LedgerService | None = None  # while this coordinator runs the ledger
        self._lease = lease
        self._endpoint = endpoint
        self._model = model
        self._tasks = tasks
        self._open_ledger = open_ledger
        self._claim: tuple[str, int, Address | None] | None = None  # with revision and holder
        self._claim_s = get_time_s()
        self._resigned_claim: tuple[str, int] | None = None
        self._claim_task: asyncio.Task[None] | None = None
        self._connections: set[Connection] = set()  # of other coordinators' gateways
        self._registered_names: Collection[str] = ()

    @property
    def is_unreachable(self) -> bool:
        """Whether another coordinator has run the ledger for a while, out of this one's reach."""
        if self._claim is None or self._claim[2] is None or self.client.disconnected_s is None:
            return False
        return get_time_s() - max(self._claim_s, self.client.disconnected_s) > UNREACHABLE_TIMEOUT_S

    def apply_control_state(self, state: ControlState) -> None:
        self._registered_names = state.coordinators.keys()
        for connection in self._connections:
            if connection.peer.name not in self._registered_names:
                connection.close()
        claim: tuple[str, int, Address | None] | None = None
        if state.ledger is not None:
            value, revision = state.ledger
            name = get_claim_holder(value)
            if value == format_claim(self._endpoint.name, self._lease.lease_id):
                claim = value, revision, None
            elif name != self._endpoint.name and name in state.coordinators:
                claim = value, revision, state.coordinators[name]
        if claim != self._claim:
            self._claim, self._claim_s = claim, get_time_s()
            previous, self._claim_task = self._claim_task, None
            if previous is not None:
                previous.cancel()
            if claim is not None:
                follow = self._follow_claim(previous, *claim, self._lease.lease_id)
                self._claim_task = self._tasks.start_task(follow)

    def resign_claim(self, claim: tuple[str, int]) -> None:
        """Answer nothing more under `claim`. Call this before its deletion starts a successor."""
        self._resigned_claim = claim

    async def serve_gateway(self, connection: Connection) -> None:
        """Serve a gateway that has a lease in this ledger's store.

        Any other cannot verify keys or read requests. Its connection closes, and it connects again.
        """
        if connection.peer.role != "coordinator":
            raise PeerRefusedError(f"{connection.peer.name!r} is not a coordinator of this pool")
        hello, _ = await connection.receive_expected(GatewayHello)
        own_claim = format_claim(self._endpoint.name, self._lease.lease_id)
        is_member = (
            hello.ledger_claim == own_claim and connection.peer.name in self._registered_names
        )
        if (service := self.service) is None or not is_member:
            return
        connection.send(self._model)
        self._connections.add(connection)
        session = service.open_session(hello.gateway_id, connection.send)
        try:
            while True:
                service.handle_message(session, (await connection.receive())[0])
        finally:
            self._connections.discard(connection)
            service.close_session(session)

    async def _follow_claim(
        self,
        previous: asyncio.Task[None] | None,
        value: str,
        revision: int,
        address: Address | None,
        lease_id: int,
    ) -> None:
        if previous is not None:
            await asyncio.wait([previous])
        while True:
            try:
                if address is None:
                    await self._run_ledger(value, revision, lease_id)
                elif self._lease.is_held:
                    await self._connect_gateway(address, value)
            except (StoreUnavailableError, LedgerSupersededError, *CONNECTION_ERRORS) as error:
                logger.debug("the connection to the request ledger has ended: %r", error)
            await asyncio.sleep(RETRY_DELAY_S)

    async def _run_ledger(self, value: str, revision: int, lease_id: int) -> None:
        def is_claim_valid() -> bool:
            return self._lease.is_valid(lease_id) and self._resigned_claim != (value, revision)

        if not is_claim_valid():  # a restored store can reuse `revision`
            return
        service = await self._open_ledger({LEDGER_KEY: revision}, is_claim_valid)
        logger.info("running the request ledger")
        self.service = service
        try:
            await run_concurrently(service.run(), service.serve_local_gateway(self.client))
        finally:
            self.service = None
            for connection in self._connections:
                connection.close()

    async def _connect_gateway(self, address: Address, claim: str) -> None:
        await self.client.wait_for_reporter()
        async with self._endpoint.connect(address, "ledger", "coordinator") as connection:
            connection.send(GatewayHello(self.client.gateway_id, claim))
            if (await connection.receive_expected(ServedModel))[0] != self._model:
                raise PeerRefusedError(f"{connection.peer.name!r} serves another model")
            try:
                self.client.open_connection(connection.send)
                while True:
                    self.client.handle_message((await connection.receive())[0])
            finally:
                self.client.close_connection()
