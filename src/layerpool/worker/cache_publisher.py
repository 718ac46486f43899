"""Sends an owner's cache entries to its standbys."""

from __future__ import annotations

import asyncio
import math
from collections.abc import Callable

from layerpool.environment import get_time_s
from layerpool.protocol.epochs import Verdict
from layerpool.protocol.messages import CachePull, CacheUpdate, Subscribe
from layerpool.transport.connection import Connection
from layerpool.transport.frames import ProtocolError
from layerpool.transport.pacing import MAX_CHUNK_BYTES, UpdatePacer
from layerpool.worker.cache_updates import Entries
from layerpool.worker.jobs import Job
from layerpool.worker.node import WorkerNode

EPOCH_POLL_INTERVAL_S = 0.005
EPOCH_TIMEOUT_S = 2.0
MAX_UNSENT_LIVE_BYTES = 4 * 2**20
UPDATES_PER_JOB = 1
"""An update costs the same CPU time whatever its size, so standbys take turns."""


async def wait_for_verdict(check: Callable[[], Verdict]) -> Verdict:
    """Repeat `check` while its frame is of an epoch that this worker does not know yet."""
    if (verdict := check()) is Verdict.WAIT:
        async with asyncio.timeout(EPOCH_TIMEOUT_S):
            while verdict is Verdict.WAIT:
                await asyncio.sleep(EPOCH_POLL_INTERVAL_S)
                verdict = check()
    return verdict


class CachePublisher:
    """The owner's side: pushes new entries after each job, and answers pulls for older ones."""

    def __init__(self, node: WorkerNode) -> None:
        self.sent_bytes = 0
        self._node = node
        self._connections: dict[str, Connection] = {}
        self._pacers: dict[str, UpdatePacer] = {}  # of the standbys that have caught up

    def close_connections(self) -> None:
        for connection in self._connections.values():
            connection.close()

    def record_job(self, job: Job) -> None:
        for name, subscription in self._node.subscriptions.items():
            is_writable = self._connections[name].unsent_bytes < MAX_UNSENT_LIVE_BYTES
            if subscription.is_live and is_writable:
                subscription.record_job(job)

    def publish_entries(self) -> None:
        """Update the standbys that lack the most, or all of them during a cutover."""
        subscriptions = self._node.subscriptions
        names = sorted(subscriptions, key=lambda name: -subscriptions[name].pending_entry_count)
        for name in names if len(self._node.plans) > 1 else names[:UPDATES_PER_JOB]:
            self._send_live_entries(name)

    def _send_live_entries(self, name: str) -> None:
        entries = self._node.subscriptions[name].collect_live_entries()
        if len(self._node.plans) > 1:
            self._stop_pacing(name)
        elif entries[0] and name in self._pacers and (assignment := self._node.assignment):
            size_bytes = sum(array.nbytes for array in entries[1])
            rate = self._pacers[name].record_update(
                get_time_s(), size_bytes, assignment.link_bytes_per_s
            )
            self._connections[name].set_pacing_rate(rate)
        if entries[0]:
            self._send_update(self._connections[name], entries, None)

    def _stop_pacing(self, name: str) -> None:
        if self._pacers.pop(name, None):
            self._connections[name].set_pacing_rate(math.inf)

    def _answer_pull(self, name: str, pull: CachePull) -> None:
        self._send_live_entries(name)
        subscription = self._node.subscriptions[name]
        subscription.is_live = not pull.is_congested
        max_bytes = min(pull.max_bytes, MAX_CHUNK_BYTES)
        entries = subscription.collect_backlog_entries(pull.layers, max_bytes)
        if entries[0] or pull.is_congested:
            self._stop_pacing(name)
        else:
            self._pacers.setdefault(name, UpdatePacer())
        self._send_update(self._connections[name], entries, subscription.count_backlogs())

    async def serve_standby(self, connection: Connection) -> None:
        name = connection.peer.name
        if previous := self._connections.get(name):
            previous.close()
        self._node.subscriptions.pop(name, None)
        self._pacers.pop(name, None)
        self._connections[name] = connection
        try:
            while True:
                message, _ = await connection.receive()
                if connection.is_closed:
                    return
                if isinstance(message, Subscribe):
                    await self._accept_subscription(connection, message)
                elif isinstance(message, CachePull) and name in self._node.subscriptions:
                    self._answer_pull(name, message)
                else:
                    raise ProtocolError(f"unexpected {type(message).__name__} from {name!r}")
        finally:
            if self._connections.get(name) is connection:
                del self._connections[name]
                self._pacers.pop(name, None)
                self._node.subscriptions.pop(name, None)

    async def _accept_subscription(self, connection: Connection, request: Subscribe) -> None:
        verdict = await wait_for_verdict(
            lambda: Verdict.REJECT if connection.is_closed else self._node.handle_subscribe(request)
        )
        if verdict is not Verdict.ACCEPT:
            raise ProtocolError(f"subscription of epoch {request.stamp.epoch} is stale")

    def _send_update(
        self, connection: Connection, entries: Entries, backlogs: dict[int, int] | None
    ) -> None:
        payloads = [array.data.cast("B") for array in entries[1]]
        self.sent_bytes += sum(map(len, payloads))
        connection.send(CacheUpdate(self._node.stamp, entries[0], backlogs), payloads)
