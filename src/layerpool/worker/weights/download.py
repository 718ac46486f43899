"""Downloads one layer's weights from several sources at once, to memory or to a file."""

from __future__ import annotations

import asyncio
import contextlib
import heapq
import itertools
import logging
import math
from collections import deque
from collections.abc import Callable, Collection, Iterator
from concurrent.futures import Executor
from enum import Enum
from functools import partial
from typing import Protocol

import numpy as np

from layerpool.environment import get_time_s
from layerpool.models.checksums import BlobChecksums
from layerpool.models.interface import ByteArray
from layerpool.protocol.messages import (
    TrafficClass,
    WeightChunk,
    WeightRejection,
    WeightRequest,
    WeightSources,
)
from layerpool.settings import Address
from layerpool.transport.chunks import BUSY_RETRY_DELAY_S, MAX_IN_FLIGHT, ChunkClient
from layerpool.transport.connection import CONNECTION_ERRORS
from layerpool.transport.endpoint import Endpoint
from layerpool.transport.frames import Buffer
from layerpool.transport.link import Priority
from layerpool.transport.tasks import run_concurrently
from layerpool.worker.host import DigestVerifier

SOURCE_COUNTS = {TrafficClass.URGENT: 3, TrafficClass.REPAIR: 2, TrafficClass.PREFETCH: 1}
FALLBACK_SOURCE_COUNT = 4  # at a cold start, three coordinators and an origin
SOURCE_RANK_STEP = 0.001
MAX_PENDING_WRITE_COUNT = 8
BUSY_SOURCE_TIMEOUT_S = 1.0
REFUSAL_INTERVAL_S, MAX_REFUSAL_BURST_COUNT = 0.5, 20
"""Limits the connections that a busy source refuses. Each costs both ends a TLS handshake, so
without a limit the waiting workers of a large pool keep their sources busy."""
CORRUPT_SOURCE_DELAY_S = 60.0
UNREACHABLE_SOURCE_DELAY_S = 60.0
REJECTION_TIMEOUT_S = 1.0

Source = tuple[str, Address]

logger = logging.getLogger(__name__)


class Outcome(Enum):
    COMPLETE = "complete"
    BUSY = "busy"  # a source has the layer, and may send it soon
    FAILED = "failed"


class Sink(Protocol):
    """The destination of a download. Its methods block, and run on one thread."""

    has_failed: bool

    def write_range(self, offset: int, data: ByteArray) -> None: ...

    def finish(self) -> bool:
        """Return whether the data matches its digest."""

    def discard(self) -> None: ...


class MemorySink:
    """Hashes the contiguous prefix as it grows, so that the end of a download needs no pass."""

    def __init__(
        self, weights: ByteArray, checksums: BlobChecksums, verifier: DigestVerifier
    ) -> None:
        self.weights = weights
        self.checksums = checksums
        self.has_failed = False
        self._verifier = verifier
        self._prefix_bytes = 0
        self._hashed_bytes = 0  # excludes a row that the prefix contains only in part
        self._range_ends: dict[int, int] = {}  # by start, of the written ranges beyond the prefix

    def write_range(self, offset: int, data: ByteArray) -> None:
        np.copyto(self.weights[offset : offset + len(data)], data)
        self.record_range(offset, offset + len(data))

    def record_range(self, start: int, end: int) -> None:
        self._range_ends[start] = end
        while prefix_end := self._range_ends.pop(self._prefix_bytes, 0):
            recorded_end = self.checksums.record_prefix(self.weights, prefix_end)
            self._verifier.add_chunk(self.weights[self._hashed_bytes : recorded_end].data)
            self._prefix_bytes, self._hashed_bytes = prefix_end, recorded_end

    def finish(self) -> bool:
        return self._verifier.is_valid()

    def discard(self) -> None:
        pass


class Download:
    """Survives a change of sources or of priority, so that a transfer resumes."""

    def __init__(self, size_bytes: int, sink: Sink, thread: Executor) -> None:
        self.size_bytes = size_bytes
        self.sink = sink
        self.completed_bytes = 0
        self.sources: dict[str, Address] = {}  # that have sent a chunk, in order
        self._thread = thread
        self._unrequested_ranges = [(0, size_bytes)]  # a heap
        self._writes: deque[asyncio.Future[None]] = deque()

    @property
    def has_unrequested_range(self) -> bool:
        return bool(self._unrequested_ranges) and not self.sink.has_failed

    def take_range(self, max_bytes: int) -> tuple[int, int]:
        start, end = heapq.heappop(self._unrequested_ranges)
        if end - start > max_bytes:
            self.return_range(start + max_bytes, end)
        return start, min(end, start + max_bytes)

    def return_range(self, start: int, end: int) -> None:
        heapq.heappush(self._unrequested_ranges, (start, end))

    def store_chunk(self, source: str, address: Address, offset: int, payload: Buffer) -> None:
        """Write on the thread, since page faults would block the event loop and hold the GIL."""
        self.completed_bytes += len(payload)
        self.sources[source] = address
        data, loop = np.frombuffer(payload, np.uint8), asyncio.get_running_loop()
        self._writes.append(loop.run_in_executor(self._thread, self.sink.write_range, offset, data))

    async def wait_for_writes(self) -> None:
        while self._writes and (
            self._writes[0].done() or len(self._writes) > MAX_PENDING_WRITE_COUNT
        ):
            await asyncio.shield(self._writes.popleft())

    async def finish(self) -> bool:
        return await asyncio.get_running_loop().run_in_executor(self._thread, self.sink.finish)


class WeightClient:
    """Faster sources get more of the chunks, because each asks for more when it has answered."""

    def __init__(self, endpoint: Endpoint) -> None:
        self.received_bytes = dict.fromkeys(TrafficClass, 0)
        self.decode_nodes: Collection[str] = ()  # a queue on their links delays every token
        self.degraded_nodes: Collection[str] = ()
        self._endpoint = endpoint
        self._corrupt_until_s: dict[tuple[str, int], float] = {}
        self._unreachable_until_s: dict[str, float] = {}
        self._single_source_layers: set[int] = set()
        self._next_connection_s = -math.inf  # see `REFUSAL_INTERVAL_S`

    def get_corrupt_sources(self, layer: int) -> list[str]:
        return [name for name, key in self._corrupt_until_s if key == layer]

    def record_corruption(self, layer: int, download: Download) -> None:
        """Record that a download of `layer` failed its checksum.

        With several sources, the next download uses one, to identify the corrupt source.
        """
        names = list(download.sources)
        logger.warning("layer %d from %s failed its checksum", layer, ", ".join(map(repr, names)))
        self._single_source_layers.add(layer)
        if len(names) == 1:
            self._corrupt_until_s[names[0], layer] = get_time_s() + CORRUPT_SOURCE_DELAY_S

    async def send_rejections(self, layer: int, download: Download) -> None:
        """Have each source verify its copy. One that misses this does so in the background."""

        async def send_rejection(address: Address) -> None:
            with contextlib.suppress(*CONNECTION_ERRORS):
                async with (
                    asyncio.timeout(REJECTION_TIMEOUT_S),
                    self._endpoint.connect(address, "weights") as connection,
                ):
                    connection.send(WeightRejection(layer))
                    await connection.receive_expected(WeightChunk)

        await run_concurrently(*map(send_rejection, download.sources.values()))

    async def download_layer(
        self, sources: WeightSources, download: Download, get_priority: Callable[[], Priority]
    ) -> Outcome:
        """Download a layer from `sources`, and return the outcome.

        Only a holding uses origins: an idle one, or any if every peer is busy or has failed.
        """
        now_s, layer, traffic_class = get_time_s(), sources.layer, get_priority().traffic_class
        peers = list(sources.peers)
        if peers and sources.near_origin and traffic_class is not TrafficClass.PREFETCH:
            peers.append(sources.near_origin)
        peers.sort(key=lambda peer: peer[0] in self.decode_nodes)
        unreachable = [peer for peer in peers if now_s < self._unreachable_until_s.get(peer[0], 0)]
        is_single = layer in self._single_source_layers
        outcomes: set[Outcome] = set()
        source_indexes = itertools.count()

        def get_source_priority(source_index: int) -> Priority:
            """Return a source's priority, so that one source at a time is the link's first copy."""
            traffic_class, rank = get_priority()
            return Priority(traffic_class, rank + source_index * SOURCE_RANK_STEP)

        async def try_sources(
            candidates: Iterator[Source], admitted: asyncio.Event | None = None
        ) -> None:
            """Use the `candidates` in turn, while a range is unrequested.

            Only fallbacks have the event `admitted`.
            """
            while download.has_unrequested_range and (source := next(candidates, None)):
                name = source[0]
                is_corrupt = now_s < self._corrupt_until_s.get((name, layer), 0)
                if name != self._endpoint.name and not is_corrupt:
                    get_rank = partial(get_source_priority, next(source_indexes))
                    outcomes.add(
                        await self._use_source(source, layer, download, get_rank, admitted)
                    )

        async def use_peers(group: list[Source], count: int) -> None:
            candidates = iter(group)
            await run_concurrently(*(try_sources(candidates) for _ in range(count)))

        async def use_fallbacks(group: list[Source], count: int) -> None:
            """Download from up to `count` fallbacks of `group` at once.

            The first that answers decides, so that the origins together send a layer once.
            """
            candidates, admitted = iter(group), asyncio.Event()

            async def try_first_source() -> None:
                await try_sources(
                    itertools.takewhile(lambda _: Outcome.BUSY not in outcomes, candidates),
                    admitted,
                )
                if not admitted.is_set():
                    group.clear()
                    admitted.set()

            async def try_further_sources() -> None:
                await admitted.wait()
                await try_sources(candidates, admitted)

            await run_concurrently(
                try_first_source(), *(try_further_sources() for _ in range(count - 1))
            )

        groups = [
            (
                use_peers,
                [peer for peer in peers if peer not in unreachable],
                SOURCE_COUNTS[traffic_class],
            )
        ]
        if traffic_class is not TrafficClass.PREFETCH:
            idle_sources = [peer for peer in sources.fallbacks if peer[0] not in self.decode_nodes]
            decoding_sources = [peer for peer in sources.fallbacks if peer not in idle_sources]
            groups += [
                (use_fallbacks, idle_sources, FALLBACK_SOURCE_COUNT),
                (use_peers, decoding_sources, 1),
                (use_peers, unreachable, 1),
            ]
        is_busy = False
        for use_sources, group, count in groups:
            if is_busy and use_sources is not use_fallbacks:
                break
            outcomes.clear()
            await use_sources(group, 1 if is_single else count)
            if download.completed_bytes == download.size_bytes:
                return Outcome.COMPLETE
            is_busy |= bool(outcomes - {Outcome.FAILED})
        return Outcome.BUSY if is_busy else Outcome.FAILED

    async def _use_source(
        self,
        source: Source,
        layer: int,
        download: Download,
        get_priority: Callable[[], Priority],
        fallback_admitted: asyncio.Event | None,
    ) -> Outcome:
        """Download ranges of `layer` from one source, and return the outcome.

        COMPLETE means that no range was left to request.
        """
        (name, address), link, outcome = source, self._endpoint.link, Outcome.COMPLETE
        busy_until_s = -math.inf  # a source that has sent a chunk is waited for until then
        was_throttled = name in self.degraded_nodes

        async def request_chunks(client: ChunkClient) -> None:
            nonlocal outcome, busy_until_s
            while outcome is Outcome.COMPLETE and download.has_unrequested_range:
                priority, is_throttled = get_priority(), name in self.degraded_nodes
                if is_throttled and not was_throttled:  # its caches may have no other source
                    outcome = Outcome.FAILED
                    break
                grant = await client.wait_for_grant(priority, is_throttled)
                if not grant or not download.has_unrequested_range:
                    continue
                start, end = download.take_range(grant.size_bytes)
                traffic_class = priority.traffic_class
                request = WeightRequest(
                    layer,
                    start,
                    end - start,
                    traffic_class,
                    grant.bytes_per_s,
                    has_peer_source=not fallback_admitted,
                )
                try:
                    chunk, payload = await client.request_chunk(request, WeightChunk)
                except BaseException:
                    download.return_range(start, end)
                    raise
                if chunk.status == "ok" and len(payload) == end - start:
                    download.store_chunk(name, address, start, payload)
                    if fallback_admitted:
                        fallback_admitted.set()
                    self.received_bytes[traffic_class] += len(payload)
                    busy_until_s = get_time_s() + BUSY_SOURCE_TIMEOUT_S
                    await download.wait_for_writes()
                    continue
                download.return_range(start, end)
                if chunk.status == "busy" and get_time_s() < busy_until_s:
                    await asyncio.sleep(BUSY_RETRY_DELAY_S)
                else:
                    outcome = Outcome.BUSY if chunk.status == "busy" else Outcome.FAILED

        if (delay_s := self._next_connection_s - get_time_s()) > 0:
            await asyncio.sleep(delay_s)
        try:
            async with self._endpoint.connect(address, "weights") as connection:
                client = ChunkClient(connection, link)
                await run_concurrently(*(request_chunks(client) for _ in range(MAX_IN_FLIGHT)))
        except CONNECTION_ERRORS as error:
            logger.info("transfer of layer %d from %r failed: %r", layer, name, error)
            self._unreachable_until_s[name] = get_time_s() + UNREACHABLE_SOURCE_DELAY_S
            return Outcome.FAILED
        if outcome is Outcome.BUSY and busy_until_s == -math.inf:
            earliest_s = get_time_s() - MAX_REFUSAL_BURST_COUNT * REFUSAL_INTERVAL_S
            self._next_connection_s = max(self._next_connection_s, earliest_s) + REFUSAL_INTERVAL_S
        return outcome
