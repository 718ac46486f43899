"""Times downloads from one peer. They show the slowest link on the path to it."""

from __future__ import annotations

import asyncio
import math
import statistics
from typing import NamedTuple

from layerpool.environment import get_time_s
from layerpool.protocol.messages import LINK_PROBE_LAYER, TrafficClass, WeightChunk, WeightRequest
from layerpool.settings import Address
from layerpool.transport.connection import Connection
from layerpool.transport.endpoint import Endpoint

MIN_PROBE_BYTES = 8 * 2**10
MAX_PROBE_BYTES = 2 * 2**20
MIN_PROBE_DURATION_S = 0.006
MIN_PROBE_ROUND_TRIP_COUNT = 4  # so that jitter does not pass for transfer time
# A download is one burst that queues for up to twice the minimum duration. Four long round trips
# overflow the link's queue, which drops other connections' packets (journal/promise-check.md).
MAX_JITTER_MARGIN_S = 0.016
REPEAT_COUNT = 3
REPEAT_DELAY_S = 0.013
MAX_CONFIRMING_RATIO = 1.2  # between the durations of a download and of the one that it repeats


class LinkSample(NamedTuple):
    bytes_per_s: float
    round_trip_s: float
    size_bytes: int  # of the largest download
    transfer_s: float  # its duration without the round trip


async def request_download(connection: Connection, size_bytes: int) -> None:
    connection.send(WeightRequest(LINK_PROBE_LAYER, 0, size_bytes, TrafficClass.PREFETCH))
    await connection.receive_expected(WeightChunk)


def get_download_bytes(bytes_per_s: float, duration_s: float) -> int:
    return int(min(max(bytes_per_s * duration_s, MIN_PROBE_BYTES), MAX_PROBE_BYTES))


async def measure_link(
    endpoint: Endpoint, address: Address, previous: LinkSample | None = None
) -> LinkSample:
    """Time downloads of increasing size.

    Each download delays activations, so one suffices if it confirms `previous`.
    """
    async with endpoint.connect(address, "weights") as connection:

        async def time_download(size_bytes: int) -> float:
            start_s = get_time_s()
            await request_download(connection, size_bytes)
            return get_time_s() - start_s

        round_trip_s = statistics.median([await time_download(0) for _ in range(3)])
        jitter_margin_s = min(MIN_PROBE_ROUND_TRIP_COUNT * round_trip_s, MAX_JITTER_MARGIN_S)
        min_duration_s = max(MIN_PROBE_DURATION_S, jitter_margin_s, round_trip_s)
        if previous:
            transfer_s = await time_download(previous.size_bytes) - round_trip_s
            if 1 / MAX_CONFIRMING_RATIO <= transfer_s / previous.transfer_s <= MAX_CONFIRMING_RATIO:
                return previous._replace(round_trip_s=round_trip_s)
        size_bytes = max(previous.size_bytes // 8 if previous else 0, MIN_PROBE_BYTES)
        half_duration_s = None
        while True:
            duration_s = math.inf
            for _ in range(REPEAT_COUNT):  # the fastest repetition met the least other traffic
                duration_s = min(duration_s, await time_download(size_bytes))
                if duration_s - round_trip_s < min_duration_s:
                    break
                await asyncio.sleep(REPEAT_DELAY_S)
            if duration_s - round_trip_s >= min_duration_s or size_bytes >= MAX_PROBE_BYTES:
                break
            size_bytes, half_duration_s = 2 * size_bytes, duration_s
            await asyncio.sleep(REPEAT_DELAY_S)  # so that a shaper allows each the same burst
        for _ in range(REPEAT_COUNT - 1):
            if half_duration_s:
                await asyncio.sleep(REPEAT_DELAY_S)
                half_duration_s = min(half_duration_s, await time_download(size_bytes // 2))
    transfer_s = max(duration_s - round_trip_s, duration_s / 2)
    # The difference to the previous download excludes that burst.
    burst_free_s = 2 * (duration_s - half_duration_s) if half_duration_s else 0.0
    return LinkSample(
        size_bytes / max(transfer_s, burst_free_s), round_trip_s, size_bytes, transfer_s
    )
