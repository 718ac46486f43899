"""Each coordinator pulls the history from every other one, so that it outlives its recorder."""

from __future__ import annotations

import asyncio
import logging
from collections.abc import Callable

from layerpool.history.database import HistoryDatabase, HistoryUnavailableError
from layerpool.history.tables import apply_changes, read_changes, read_sequences
from layerpool.protocol.history import HistoryReply, HistoryRequest
from layerpool.settings import Address
from layerpool.transport.connection import CONNECTION_ERRORS, Connection, PeerRefusedError
from layerpool.transport.endpoint import Endpoint
from layerpool.transport.tasks import TaskSet

POLL_INTERVAL_S = 1.0
PAGE_INTERVAL_S = 0.1  # bounds the CPU time and the traffic of a catch-up

logger = logging.getLogger(__name__)


class HistoryReplicator:
    def __init__(self, endpoint: Endpoint, list_peers: Callable[[], set[Address]]) -> None:
        self._endpoint = endpoint
        self._list_peers = list_peers
        self._database: HistoryDatabase | None = None

    async def replicate_forever(self, database: HistoryDatabase) -> None:
        tasks = TaskSet()
        tasks.start_task(self._follow_peers(database, tasks))
        self._database = database
        try:
            await tasks.supervise_tasks()
        finally:
            self._database = None

    async def serve_peer(self, connection: Connection) -> None:
        if connection.peer.role != "coordinator":
            raise PeerRefusedError(f"{connection.peer.name!r} is not a coordinator of this pool")
        while True:
            request, _ = await connection.receive_expected(HistoryRequest)
            if self._database is None:
                return
            try:
                connection.send(await self._database.run_function(read_changes, request.sequences))
            except HistoryUnavailableError:
                return

    async def _follow_peers(self, database: HistoryDatabase, tasks: TaskSet) -> None:
        peer_tasks: dict[Address, asyncio.Task[None]] = {}
        while True:
            addresses = self._list_peers()
            for address in peer_tasks.keys() - addresses:
                peer_tasks.pop(address).cancel()
            for address in addresses - peer_tasks.keys():
                peer_tasks[address] = tasks.start_task(self._pull_forever(database, address))
            await asyncio.sleep(POLL_INTERVAL_S)

    async def _pull_forever(self, database: HistoryDatabase, address: Address) -> None:
        while True:
            try:
                async with self._endpoint.connect(address, "history", "coordinator") as connection:
                    while True:
                        connection.send(HistoryRequest(await database.run_function(read_sequences)))
                        reply, _ = await connection.receive_expected(HistoryReply)
                        await database.run_function(apply_changes, reply.changes)
                        await asyncio.sleep(PAGE_INTERVAL_S if reply.has_more else POLL_INTERVAL_S)
            except (*CONNECTION_ERRORS, HistoryUnavailableError) as error:
                logger.debug("copying the history from %s ended: %r", address, error)
            await asyncio.sleep(POLL_INTERVAL_S)
