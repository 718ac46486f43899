"""Measures the rate and the round trip of a worker's link."""

from __future__ import annotations

import asyncio
import math
import statistics

from layerpool.environment import get_time_s
from layerpool.protocol.messages import LINK_PROBE_LAYER, TrafficClass, WeightChunk, WeightRequest
from layerpool.settings import Address
from layerpool.transport.endpoint import Endpoint

MIN_PROBE_BYTES = 32 * 2**10
MAX_PROBE_BYTES = 2 * 2**20
MIN_PROBE_DURATION_S = 0.006
MIN_PROBE_ROUND_TRIP_COUNT = 4  # so that jitter does not pass for transfer time
# A download is one burst that queues for up to twice the minimum duration. Four long round trips
# overflow the link's queue, which drops other connections' packets (journal/promise-check.md).
MAX_JITTER_MARGIN_S = 0.016
REPEAT_COUNT = 3
REPEAT_DELAY_S = 0.013


async def measure_link(endpoint: Endpoint, address: Address) -> tuple[float, float]:
    """Return bytes per second and the round trip, from downloads of increasing size."""
    async with endpoint.connect(address, "weights") as connection:

        async def time_download(size_bytes: int) -> float:
            start_s = get_time_s()
            connection.send(WeightRequest(LINK_PROBE_LAYER, 0, size_bytes, TrafficClass.PREFETCH))
            await connection.receive_expected(WeightChunk)
            return get_time_s() - start_s

        round_trip_s = statistics.median([await time_download(0) for _ in range(3)])
        jitter_margin_s = min(MIN_PROBE_ROUND_TRIP_COUNT * round_trip_s, MAX_JITTER_MARGIN_S)
        min_duration_s = max(MIN_PROBE_DURATION_S, jitter_margin_s, round_trip_s)
        size_bytes = MIN_PROBE_BYTES
        while True:
            duration_s = math.inf
            for _ in range(REPEAT_COUNT):  # the fastest repetition met the least other traffic
                duration_s = min(duration_s, await time_download(size_bytes))
                if duration_s - round_trip_s < min_duration_s:
                    break
                await asyncio.sleep(REPEAT_DELAY_S)
            if duration_s - round_trip_s >= min_duration_s or size_bytes >= MAX_PROBE_BYTES:
                return size_bytes / max(duration_s - round_trip_s, duration_s / 2), round_trip_s
            size_bytes *= 2
