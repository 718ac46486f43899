"""Pipelined chunk requests on one connection: the common part of weight and cache copies."""

from __future__ import annotations

import asyncio
import math
from typing import NamedTuple, TypeVar

from layerpool.environment import get_time_s
from layerpool.protocol.messages import (
    CachePull,
    CacheUpdate,
    ChunkFeedback,
    TrafficClass,
    WeightChunk,
    WeightRequest,
)
from layerpool.transport.connection import Connection
from layerpool.transport.copy_rate import PACING_FACTOR, CopyRate
from layerpool.transport.frames import Buffer
from layerpool.transport.link import MAX_CHUNK_BYTES, Link, Priority

MAX_IN_FLIGHT = 3  # requests on one connection
BUSY_RETRY_DELAY_S = 0.25
MAX_QUEUE_DELAY_S = 0.006  # that all chunks of an interval may meet, beside the round trip
STOPPED_MAX_QUEUE_DELAY_S = 0.025  # while no tokens flow
UNMEASURED_BYTES_PER_S = 10e6  # the first rate of a copy if neither link is measured

MIN_CHUNK_BYTES = 16 * 2**10
UNMEASURED_CHUNK_BYTES = 256 * 2**10
GAP_CHUNK_DURATION_S = 0.006  # of the link; no pacing spaces its packets
MAX_ROUND_TRIP_S = 0.02
COPY_CHUNK_DURATION_S = 0.04  # at the copy's rate
# A throttled process runs for a part of each scheduler period, and its chunks in flight must keep
# the link busy for the rest.
THROTTLED_CHUNK_DURATION_S = 0.03

Answer = TypeVar("Answer", CacheUpdate, WeightChunk)


class ChunkGrant(NamedTuple):
    size_bytes: int
    bytes_per_s: float  # as in `WeightRequest`


class ChunkClient:
    """Lets concurrent tasks share a connection. Cancelling one of them requires closing it."""

    def __init__(self, connection: Connection, link: Link) -> None:
        self._connection = connection
        self._link = link
        self._grant_lock = asyncio.Lock()
        self._receive_lock = asyncio.Lock()  # first in, first out, like the answers
        self._rate = CopyRate()
        self._source_min_bytes_per_s = math.inf
        self._next_request_s = -math.inf

    async def wait_for_grant(
        self, priority: Priority, is_source_throttled: bool
    ) -> ChunkGrant | None:
        """Return None if traffic of a higher priority occupies the link.

        A CPU quota at either end delays chunks as a queue does, so only the shares of the links
        limit such a copy.
        """
        link, traffic_class = self._link, priority.traffic_class
        is_throttled = is_source_throttled or link.is_throttled
        if traffic_class < TrafficClass.URGENT:
            return await self._reserve_link(priority, self._create_fixed_grant(is_source_throttled))
        if is_throttled:
            return await self._reserve_link(priority, self._create_fixed_grant(is_throttled))
        async with self._grant_lock:
            if (delay_s := self._next_request_s - get_time_s()) > 0:
                await asyncio.sleep(delay_s)
            min_rate = min(link.ingress.min_copy_bytes_per_s, self._source_min_bytes_per_s)
            rate = max(self._rate.bytes_per_s, min_rate if min_rate < math.inf else 0.0)
            rate = rate or UNMEASURED_BYTES_PER_S
            size_bytes = _limit_size(rate * (COPY_CHUNK_DURATION_S + self._get_margin_s()))
            if grant := await self._reserve_link(priority, ChunkGrant(size_bytes, rate)):
                earliest_s = get_time_s() - COPY_CHUNK_DURATION_S
                self._next_request_s = max(self._next_request_s, earliest_s) + size_bytes / rate
            return grant

    def _get_margin_s(self) -> float:
        """Return the time by which chunks are longer, so that those in flight fill a long path."""
        return min(self._link.round_trip_s, MAX_ROUND_TRIP_S) / MAX_IN_FLIGHT

    def _create_fixed_grant(self, is_throttled: bool) -> ChunkGrant:
        duration_s = GAP_CHUNK_DURATION_S + self._get_margin_s()
        duration_s = THROTTLED_CHUNK_DURATION_S if is_throttled else duration_s
        size_bytes = self._link.bytes_per_s * duration_s or UNMEASURED_CHUNK_BYTES
        return ChunkGrant(_limit_size(size_bytes), math.inf)

    async def _reserve_link(self, priority: Priority, grant: ChunkGrant) -> ChunkGrant | None:
        link, source = self._link, self._connection.peer.name
        await link.uplink.wait_for_chunk(source, priority.traffic_class, grant.size_bytes)
        is_adaptive = grant.bytes_per_s < math.inf
        is_granted = await link.ingress.wait_for_grant(priority, grant.size_bytes, is_adaptive)
        return grant if is_granted else None

    async def request_chunk(
        self, request: WeightRequest | CachePull, expected: type[Answer]
    ) -> tuple[Answer, Buffer]:
        link, request_s = self._link, get_time_s()
        self._connection.send(request)
        async with self._receive_lock:
            answer, payload = await self._connection.receive_expected(expected)
        if (feedback := answer.feedback) and request.bytes_per_s < math.inf:
            self._source_min_bytes_per_s = feedback.min_bytes_per_s
            self._rate.record_chunk(
                request_s + link.round_trip_s + feedback.delay_s,
                get_time_s(),
                len(payload),
                request.bytes_per_s,
                STOPPED_MAX_QUEUE_DELAY_S if link.is_stopped else MAX_QUEUE_DELAY_S,
            )
        return answer, payload


def _limit_size(size_bytes: float) -> int:
    return int(min(max(size_bytes, MIN_CHUNK_BYTES), MAX_CHUNK_BYTES))


class ChunkSender:
    """The source's end of one connection. Within a class, the oldest connection goes first."""

    def __init__(self, connection: Connection, link: Link) -> None:
        self._connection = connection
        self._egress = link.egress
        self._opened_s = self._request_s = get_time_s()

    async def wait_for_grant(self, request: WeightRequest | CachePull, size_bytes: int) -> bool:
        """Return whether the link has capacity. If not, the caller answers that it is busy."""
        self._request_s, traffic_class = get_time_s(), request.traffic_class
        if self._egress.is_preempted(traffic_class):
            return False
        is_adaptive = request.bytes_per_s < math.inf
        self._connection.set_pacing_rate(
            PACING_FACTOR * request.bytes_per_s
            if is_adaptive
            else self._egress.get_pacing_rate(traffic_class)
        )
        rank = self._opened_s if traffic_class >= TrafficClass.URGENT else 0.0
        priority = Priority(traffic_class, rank)
        return await self._egress.wait_for_grant(priority, size_bytes, is_adaptive)

    def create_feedback(self) -> ChunkFeedback:
        return ChunkFeedback(get_time_s() - self._request_s, self._egress.min_copy_bytes_per_s)
