"""Pipelined chunk requests on one connection: the common part of weight and cache copies."""

from __future__ import annotations

import asyncio
import math
from typing import TypeVar

from layerpool.protocol.messages import CacheUpdate, Message, TrafficClass, WeightChunk
from layerpool.transport.connection import Connection
from layerpool.transport.frames import Buffer
from layerpool.transport.link import WINDOW_CHUNK_COUNT, Link, Priority

MAX_IN_FLIGHT = WINDOW_CHUNK_COUNT - 1
"""Requests in flight on one connection. A slow source leaves room in the window for another."""

BUSY_RETRY_DELAY_S = 0.25
LIMIT_POLL_INTERVAL_S = 0.1

Answer = TypeVar("Answer", CacheUpdate, WeightChunk)


class ChunkClient:
    """Lets concurrent tasks share a connection. Cancelling one of them requires closing it."""

    def __init__(self, connection: Connection) -> None:
        self._connection = connection
        self._receive_lock = asyncio.Lock()  # first in, first out, like the answers
        self._request_limit = MAX_IN_FLIGHT

    async def wait_for_turn(self, task_index: int) -> bool:
        """Return whether the task may request now. A source's recipients share one window."""
        if task_index >= self._request_limit:
            await asyncio.sleep(LIMIT_POLL_INTERVAL_S)
            return False
        return True

    async def request_chunk(
        self, request: Message, expected: type[Answer]
    ) -> tuple[Answer, Buffer]:
        self._connection.send(request)
        async with self._receive_lock:
            answer, payload = await self._connection.receive_expected(expected)
        self._request_limit = math.ceil(MAX_IN_FLIGHT / max(answer.recipient_count, 1))
        return answer, payload


async def wait_for_egress(
    link: Link, connection: Connection, traffic_class: TrafficClass, size_bytes: int
) -> bool:
    """Return whether the link has room for a chunk. If not, the caller answers that it is busy."""
    if link.egress.is_preempted(traffic_class):
        return False
    connection.set_pacing_rate(link.get_pacing_rate(traffic_class))
    async with link.egress.reserve_chunk(Priority(traffic_class), size_bytes) as is_granted:
        return is_granted
