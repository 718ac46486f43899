"""Measures the rate and the round trip of a worker's link."""

from __future__ import annotations

import asyncio
import contextlib
import math
import statistics
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from layerpool.environment import get_random, get_time_s
from layerpool.protocol.messages import LINK_PROBE_LAYER, TrafficClass, WeightChunk, WeightRequest
from layerpool.settings import Address
from layerpool.transport.connection import CONNECTION_ERRORS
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
MAX_CONFIRMING_RATIO = 1.2  # between the durations of a download and of the one that it repeats

PROBE_INTERVAL_S = 6.0
IDLE_PROBE_INTERVAL_S = 60.0
SAMPLE_COUNT = 3
TRAFFIC_INTERVAL_S = 2.0  # much longer than a burst waits in the socket buffers
TRAFFIC_SAMPLE_COUNT = 3
SLOWDOWN_RATIO = 0.5  # of the reported rate; other peers are probed at once after such a sample


class LinkSample(NamedTuple):
    bytes_per_s: float
    round_trip_s: float
    size_bytes: int  # of the largest download
    transfer_s: float  # its duration without the round trip


class LinkMonitor:
    def __init__(self, endpoint: Endpoint) -> None:
        self._endpoint = endpoint
        self._round_trips_s: deque[float] = deque(maxlen=5)
        self._samples: deque[LinkSample] = deque(maxlen=SAMPLE_COUNT)
        self._traffic_rates: deque[float] = deque(maxlen=TRAFFIC_SAMPLE_COUNT)
        self._traffic_start = (get_time_s(), 0, 0)

    @property
    def bytes_per_s(self) -> float:
        """The link's capacity: at least what it has just carried; 0 before the first probe."""
        return max(self._probed_rate, *self._traffic_rates, 0.0) if self._samples else 0.0

    @property
    def _probed_rate(self) -> float:
        """Another node's slow link or a busy moment lowers one sample, but not the best."""
        return max(self._samples).bytes_per_s if self._samples else 0.0

    def record_traffic(self) -> None:
        link, (start_s, received_bytes, sent_bytes) = self._endpoint.link, self._traffic_start
        if (duration_s := get_time_s() - start_s) >= TRAFFIC_INTERVAL_S:
            received_bytes = link.received_bytes - received_bytes
            sent_bytes = link.sent_bytes - sent_bytes
            self._traffic_rates.append(max(received_bytes, sent_bytes) / duration_s)
            link.set_carried_rate(max(self._traffic_rates))
            self._traffic_start = (get_time_s(), link.received_bytes, link.sent_bytes)

    async def probe_forever(
        self, get_peers: Callable[[], list[Address]], is_idle: Callable[[], bool]
    ) -> None:
        last_probe_s = -math.inf
        while True:
            await asyncio.sleep(PROBE_INTERVAL_S * get_random().uniform(0.5, 1.5))
            is_due = get_time_s() - last_probe_s > IDLE_PROBE_INTERVAL_S
            if is_due or not is_idle() or len(self._samples) < SAMPLE_COUNT:
                last_probe_s = get_time_s()
                await self.probe_peers(get_peers())

    async def probe_peers(self, peers: list[Address]) -> None:
        for address in get_random().sample(peers, min(len(peers), SAMPLE_COUNT)):
            with contextlib.suppress(*CONNECTION_ERRORS):
                await self._probe_peer(address)
            if (
                not self._samples
                or self._samples[-1].bytes_per_s >= SLOWDOWN_RATIO * self._probed_rate
            ):
                return

    async def _probe_peer(self, address: Address) -> None:
        best_sample = max(self._samples) if len(self._samples) == SAMPLE_COUNT else None
        self._samples.append(await measure_link(self._endpoint, address, best_sample))
        self._round_trips_s.append(self._samples[-1].round_trip_s)
        self._endpoint.link.round_trip_s = min(self._round_trips_s)


async def measure_link(
    endpoint: Endpoint, address: Address, previous: LinkSample | None = None
) -> LinkSample:
    """Time downloads of increasing size.

    Each download delays activations, so one suffices if it confirms `previous`.
    """
    async with endpoint.connect(address, "weights") as connection:

        async def time_download(size_bytes: int) -> float:
            start_s = get_time_s()
            connection.send(WeightRequest(LINK_PROBE_LAYER, 0, size_bytes, TrafficClass.PREFETCH))
            await connection.receive_expected(WeightChunk)
            return get_time_s() - start_s

        round_trip_s = statistics.median([await time_download(0) for _ in range(3)])
        jitter_margin_s = min(MIN_PROBE_ROUND_TRIP_COUNT * round_trip_s, MAX_JITTER_MARGIN_S)
        min_duration_s = max(MIN_PROBE_DURATION_S, jitter_margin_s, round_trip_s)
        if previous:
            transfer_s = await time_download(previous.size_bytes) - round_trip_s
            if 1 / MAX_CONFIRMING_RATIO <= transfer_s / previous.transfer_s <= MAX_CONFIRMING_RATIO:
                return previous._replace(round_trip_s=round_trip_s)
        size_bytes, half_duration_s = MIN_PROBE_BYTES, None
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
