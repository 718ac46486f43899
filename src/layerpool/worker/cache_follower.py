"""Receives the cache of the layers that a worker follows, and pulls what it lacks."""

from __future__ import annotations

import asyncio
import logging
from dataclasses import dataclass, field
from functools import partial

from layerpool.environment import get_time_s
from layerpool.protocol.epochs import Verdict
from layerpool.protocol.messages import CachePull, CacheUpdate
from layerpool.protocol.status import Transfer
from layerpool.transport.connection import CONNECTION_ERRORS, Connection
from layerpool.transport.endpoint import Endpoint
from layerpool.transport.pacing import MIN_CHUNK_BYTES, ChunkPacer
from layerpool.transport.tasks import TaskSet, wait_for_event
from layerpool.worker.cache_publisher import wait_for_verdict
from layerpool.worker.node import WorkerNode

POLL_INTERVAL_S = 0.5
RETRY_DELAY_S = 0.1
CONGESTED_ROUND_TRIP_S = 0.4
NEARLY_COMPLETE_RATIO = 0.1

logger = logging.getLogger(__name__)


@dataclass(eq=False)
class Source:
    """A node that this worker follows."""

    name: str
    layers: list[int]
    backlogs: dict[int, int] = field(default_factory=dict)
    synchronized_serial: int = 0  # the assignment as of which nothing was missing
    needs_subscription: bool = True
    changed: asyncio.Event = field(default_factory=asyncio.Event)


class CacheFollower:
    """The standby's side: one connection per source, and one large backlog pulled at a time."""

    def __init__(self, node: WorkerNode, endpoint: Endpoint, tasks: TaskSet) -> None:
        self._node = node
        self._endpoint = endpoint
        self._tasks = tasks
        self._sources: dict[str, Source] = {}
        self._source_tasks: dict[str, asyncio.Task[None]] = {}

    def get_handoff_serial(self, assignment_serial: int) -> int:
        serials = [s.synchronized_serial for s in self._sources.values() if self._is_handoff(s)]
        return min(serials, default=assignment_serial)

    def get_transfers(self) -> list[Transfer]:
        cache = self._node.cache
        transfers = []
        for source in self._sources.values():
            for layer, backlog in source.backlogs.items():
                if backlog * cache.entry_bytes > 4 * MIN_CHUNK_BYTES and layer in cache.layers:
                    present = cache.count_entries(layer) * cache.entry_bytes
                    total = present + backlog * cache.entry_bytes
                    transfers.append(Transfer(layer, "cache", source.name, present, total))
        return transfers

    def update_sources(self, is_new_revocation: bool = False) -> None:
        expected = self._node.get_cache_sources()
        for name in list(self._sources):
            if is_new_revocation or name not in expected:
                self._sources.pop(name).layers = []  # its tasks may take one more step
                self._source_tasks.pop(name).cancel()
        for name, layers in expected.items():
            if name not in self._sources:
                self._sources[name] = Source(name, layers)
                task = self._tasks.start_task(self._follow_source(self._sources[name]))
                self._source_tasks[name] = task
            source = self._sources[name]
            source.needs_subscription |= set(layers) != set(source.layers)
            source.layers = layers
            source.changed.set()

    def _is_handoff(self, source: Source) -> bool:
        """Whether this worker has taken over a layer of `source`, so tokens wait for its tail."""
        stages = map(self._node.plans[-1].get_stage, source.layers)
        return any(stage and stage.node == self._node.name for stage in stages)

    def _sort_layers(self, source: Source) -> list[int]:
        """Owned layers go first; then nearly complete ones, so that they stay warm."""

        def get_rank(layer: int) -> tuple[bool, bool]:
            backlog = source.backlogs.get(layer, 0)
            is_cold = backlog > NEARLY_COMPLETE_RATIO * self._node.cache.count_entries(layer)
            return layer not in self._node.owned_layers, is_cold

        return sorted(source.layers, key=get_rank)

    def _get_next_holding_layer(self) -> int | None:
        lagging = {key for s in self._sources.values() for key, n in s.backlogs.items() if n}
        return next((layer for layer in self._node.holdings if layer in lagging), None)

    async def _follow_source(self, source: Source) -> None:
        while assignment := self._node.assignment:
            try:
                if (address := assignment.addresses.get(source.name)) is None:
                    raise ConnectionError("the leader has no address for it")
                async with self._endpoint.connect(address, "cache", "worker") as connection:
                    source.needs_subscription = True
                    answers: asyncio.Queue[int] = asyncio.Queue()
                    puller = self._tasks.start_task(self._pull_backlog(source, connection, answers))
                    try:
                        await self._receive_updates(source, connection, answers)
                    finally:
                        puller.cancel()
            except CONNECTION_ERRORS as error:
                logger.debug("cache connection to %r ended: %r", source.name, error)
            source.backlogs = {}
            await asyncio.sleep(RETRY_DELAY_S)

    async def _receive_updates(
        self, source: Source, connection: Connection, answers: asyncio.Queue[int]
    ) -> None:
        while True:
            update, payload = await connection.receive_expected(CacheUpdate)
            verdict = await wait_for_verdict(
                partial(self._node.handle_cache_update, update, payload)
            )
            if verdict is Verdict.REJECT:
                source.needs_subscription = True
                source.changed.set()
            if update.backlogs is not None:
                source.backlogs = update.backlogs
                answers.put_nowait(len(payload))

    async def _pull_backlog(
        self, source: Source, connection: Connection, answers: asyncio.Queue[int]
    ) -> None:
        pacer, duration_s = ChunkPacer(), 0.0
        while assignment := self._node.assignment:
            source.changed.clear()
            if source.needs_subscription:
                source.needs_subscription = False
                connection.send(self._node.create_subscribe(source.layers))
            start_s = get_time_s()
            is_congested = duration_s > CONGESTED_ROUND_TRIP_S and not self._is_handoff(source)
            connection.send(CachePull(self._sort_layers(source), pacer.chunk_bytes, is_congested))
            size_bytes = await answers.get()
            duration_s = get_time_s() - start_s
            lagging = [layer for layer in source.layers if source.backlogs.get(layer)]
            has_handoff_backlog = any(layer in self._node.owned_layers for layer in lagging)
            if not has_handoff_backlog and not source.needs_subscription:
                source.synchronized_serial = assignment.serial
            is_urgent = has_handoff_backlog or any(
                self._node.holdings[layer].is_urgent for layer in lagging
            )
            pacer.typical_round_trip_s = self._node.round_trip_s
            delay_s = pacer.record_chunk(size_bytes, duration_s, is_urgent, source.name, assignment)
            if not is_urgent and self._get_next_holding_layer() not in lagging:
                delay_s = POLL_INTERVAL_S
            if delay_s:
                await wait_for_event(source.changed, delay_s)
