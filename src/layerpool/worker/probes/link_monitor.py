"""Estimates the rate of a worker's own port (journal/full-links.md).

Every download and all carried traffic are lower bounds of that rate, so one fast peer confirms an
estimate, and it falls only if several peers fail to.
"""

from __future__ import annotations

import asyncio
import contextlib
import math
from collections import deque
from collections.abc import Callable

from layerpool.environment import get_random, get_time_s
from layerpool.settings import Address
from layerpool.transport.connection import CONNECTION_ERRORS
from layerpool.transport.endpoint import Endpoint
from layerpool.transport.tasks import run_concurrently, wait_for_event
from layerpool.worker.probes.link import (
    REPEAT_COUNT,
    LinkSample,
    get_download_bytes,
    measure_link,
    request_download,
)
from layerpool.worker.probes.transfer import measure_sustained_rate

PROBE_INTERVAL_S = 6.0
RARE_PROBE_INTERVAL_S = 60.0
UNCERTAIN_PROBE_INTERVAL_S = 1.0  # while it has fewer than SAMPLE_COUNT samples
PROBE_TIMEOUT_S = 3.0
SAMPLE_COUNT = 3
MAX_CONFIRMATION_COUNT = 2  # in a row; they repeat a sample with its error, which must expire
PEER_COUNT = 3
SLOWDOWN_RATIO = 0.5  # of the estimate; other peers are probed at once after such a sample
BUSY_RATIO = 0.7  # of the estimate; with that much traffic, one download replaces a probe
FULL_LINK_SHARE = 0.7
BUSY_DOWNLOAD_S = 0.024  # by the estimate; a probe follows if it takes BUSY_RATIO of that
TRAFFIC_INTERVAL_S = 2.0
TRAFFIC_SAMPLE_COUNT = 3  # their mean counts, since a large frame is counted at once

# A probe's burst includes the processing at both ends and any jitter, so it can show half the rate.
PORT_TEST_INTERVAL_S = 180.0
MIN_PORT_TEST_INTERVAL_S = 12.0
RETEST_RATIO = 1.3  # after a test has raised the estimate, or the probes have fallen, by this much
PORT_TEST_PEER_COUNT = 2

CHECK_TIMEOUT_S = 0.4
CHECK_ROUND_TRIP_COUNT = 10  # add to that timeout: handshakes, and the growth of TCP's window
CHECK_PEER_COUNT = 5  # so that one is likely to be on the same switch
CHECK_PEER_DELAY_S = 0.06  # until the next peer is asked too
CHECK_INTERVAL_S = 1.0  # at least
MAX_CHECK_DURATION_RATIO = 3.0  # to the duration of the best sample's download
CLOCK_TICK_S = 0.005
STALL_SAMPLE_S, MAX_STALL_RATIO = 0.15, 1.3  # a probe that a CPU quota may have slowed is void


class _RunningClock:
    """Omits the time for which a CPU quota, a freeze or other work blocks the event loop."""

    def __init__(self) -> None:
        self._tick_s = get_time_s()
        self._running_s = 0.0  # at `_tick_s`

    def get_time_s(self) -> float:
        return self._running_s + min(get_time_s() - self._tick_s, 2 * CLOCK_TICK_S)

    async def run_until(self, end_s: float) -> None:
        while self._running_s < end_s:
            await asyncio.sleep(CLOCK_TICK_S)
            self._running_s, self._tick_s = self.get_time_s(), get_time_s()


async def _is_loop_stalling() -> bool:
    start_s = get_time_s()
    await _RunningClock().run_until(STALL_SAMPLE_S)
    return get_time_s() - start_s > MAX_STALL_RATIO * STALL_SAMPLE_S


class LinkMonitor:
    def __init__(self, endpoint: Endpoint) -> None:
        self._endpoint = endpoint
        self._link = endpoint.link
        self._round_trips_s: deque[float] = deque(maxlen=5)
        self._samples: deque[LinkSample] = deque(maxlen=SAMPLE_COUNT)
        self._sustained_rate = 0.0  # of the last port test, unless the estimate has fallen since
        self._fall_count = 0
        self._confirmation_count = 0
        self._fast_peer: Address | None = None  # the last one that confirmed the estimate
        self._has_fallen = asyncio.Event()  # by a check; a probe in progress is then outdated
        self._counters = deque([(get_time_s(), 0, 0)], maxlen=TRAFFIC_SAMPLE_COUNT)
        self._carried_rate = 0.0  # since the first of `_counters`
        self._recent_rate = 0.0  # between the last two

    @property
    def bytes_per_s(self) -> float:
        """The link's capacity: at least what it has just carried; 0 before the first probe."""
        rate = (
            max(self._probed_rate, self._carried_rate, self._sustained_rate)
            if self._samples
            else 0.0
        )
        return min(rate, self._link.egress_cap.bytes_per_s)

    @property
    def is_full(self) -> bool:
        """Whether the busier direction has used most of that capacity in the last interval."""
        return self._recent_rate > FULL_LINK_SHARE * self.bytes_per_s > 0

    @property
    def _probed_rate(self) -> float:
        """A busy moment lowers one sample, but not the best."""
        rate = max(self._samples).bytes_per_s if self._samples else 0.0
        return min(rate, self._link.egress_cap.bytes_per_s)

    @property
    def _is_busy(self) -> bool:
        """Whether the traffic confirms the estimate. A probe would get only a share of the link."""
        return bool(self._samples) and self._carried_rate >= BUSY_RATIO * self._probed_rate

    def record_traffic(self) -> None:
        if get_time_s() - self._counters[-1][0] >= TRAFFIC_INTERVAL_S:
            self._carried_rate = self._compute_carried_rate(self._counters[0])
            self._recent_rate = self._compute_carried_rate(self._counters[-1])
            self._counters.append(self._read_counters())
            self._publish_rates()

    async def probe_forever(
        self, get_peers: Callable[[], list[Address]], prefers_rare_probes: Callable[[], bool]
    ) -> None:
        last_probe_s = -math.inf
        while True:
            is_uncertain = len(self._samples) < SAMPLE_COUNT and not self._is_busy
            interval_s = UNCERTAIN_PROBE_INTERVAL_S if is_uncertain else PROBE_INTERVAL_S
            if await wait_for_event(self._has_fallen, interval_s * get_random().uniform(0.5, 1.5)):
                continue
            is_due = get_time_s() - last_probe_s > RARE_PROBE_INTERVAL_S
            if is_due or not prefers_rare_probes() or len(self._samples) < SAMPLE_COUNT:
                last_probe_s = get_time_s()
                await self.probe_peers(get_peers())

    async def test_port_forever(
        self, get_peers: Callable[[], list[Address]], prefers_rare_probes: Callable[[], bool]
    ) -> None:
        due_s, tested_probed_rate = -math.inf, 0.0
        while True:
            await asyncio.sleep(MIN_PORT_TEST_INTERVAL_S * get_random().uniform(0.5, 1.5))
            is_due = get_time_s() > due_s or RETEST_RATIO * self._probed_rate < tested_probed_rate
            if not (is_due and self._samples and get_peers()) or prefers_rare_probes():
                continue
            peers = self._select_peers(get_peers(), PORT_TEST_PEER_COUNT, fast_index=0)
            estimate, fall_count = self.bytes_per_s, self._fall_count
            with contextlib.suppress(*CONNECTION_ERRORS):
                rate = await measure_sustained_rate(self._endpoint, peers, estimate)
                if self._fall_count == fall_count:
                    self._sustained_rate, tested_probed_rate = rate, self._probed_rate
                    due_s = get_time_s() + PORT_TEST_INTERVAL_S * (rate < RETEST_RATIO * estimate)
                    self._publish_rates()

    def _discard_measurements(self) -> None:
        self._samples.clear()
        self._sustained_rate = 0.0
        self._fall_count += 1

    async def check_forever(self, get_peers: Callable[[], list[Address]]) -> None:
        """Check the link's estimate whenever the link requests it.

        While frames stay late, the traffic between two checks can replace the second one.
        """
        while True:
            await self._link.needs_check.wait()
            await self._check_estimate(get_peers())
            while True:
                self._link.needs_check.clear()
                start = self._read_counters()
                await asyncio.sleep(CHECK_INTERVAL_S)
                is_confirmed = (
                    self._compute_carried_rate(start) >= SLOWDOWN_RATIO * self.bytes_per_s
                )
                if not (is_confirmed and self._link.needs_check.is_set()):
                    break

    async def probe_peers(self, peers: list[Address]) -> None:
        """Probe a random peer, and further ones while the samples are far below the estimate."""
        may_confirm = len(self._samples) == SAMPLE_COUNT
        may_confirm &= self._confirmation_count < MAX_CONFIRMATION_COUNT
        previous = max(self._samples) if may_confirm else None
        min_rate = SLOWDOWN_RATIO * self._probed_rate or math.inf
        results: list[tuple[LinkSample, Address]] = []
        for address in self._select_peers(peers, PEER_COUNT, fast_index=1):
            with contextlib.suppress(*CONNECTION_ERRORS):
                async with asyncio.timeout(PROBE_TIMEOUT_S):
                    if self._is_busy and not await self._is_faster_than_estimate(address):
                        return
                    sample = await measure_link(self._endpoint, address, previous)
                results.append((sample, address))
                if sample.bytes_per_s >= min_rate:
                    break
            previous = None  # its download may exceed the timeout on a slowed port
        if not results:
            return
        sample, address = max(results)
        is_slowdown = bool(self._samples) and sample.bytes_per_s < min_rate
        if (is_slowdown and await _is_loop_stalling()) or self._has_fallen.is_set():
            return
        if is_slowdown:
            self._discard_measurements()
        if previous and sample.transfer_s == previous.transfer_s:
            self._confirmation_count += 1
        else:
            self._confirmation_count = 0
            self._samples.append(sample)
        self._fast_peer = address
        self._round_trips_s.append(sample.round_trip_s)
        self._link.round_trip_s = min(self._round_trips_s)
        self._publish_rates()

    async def _is_faster_than_estimate(self, address: Address) -> bool:
        rate = self.bytes_per_s
        size_bytes = get_download_bytes(rate, BUSY_DOWNLOAD_S)
        async with self._endpoint.connect(address, "weights") as connection:
            start_s = get_time_s()
            await request_download(connection, size_bytes)
            return get_time_s() - start_s < BUSY_RATIO * size_bytes / rate + self._link.round_trip_s

    async def _check_estimate(self, peers: list[Address]) -> None:
        """Lower the estimate, unless a peer or the traffic confirms it.

        A probe takes seconds on a full link, whose traffic shows its rate meanwhile.
        """
        if not (self._samples and peers):
            return
        best, clock, start = max(self._samples), _RunningClock(), self._read_counters()
        timeout_s = CHECK_TIMEOUT_S + CHECK_ROUND_TRIP_COUNT * self._link.round_trip_s
        max_duration_s = MAX_CHECK_DURATION_RATIO * (best.transfer_s + self._link.round_trip_s)
        timeout_s += 2 * max_duration_s
        durations_s, is_confirmed = [timeout_s], asyncio.Event()

        async def repeat_download(index: int, address: Address) -> None:
            await asyncio.sleep(index * CHECK_PEER_DELAY_S)
            with contextlib.suppress(*CONNECTION_ERRORS):
                async with self._endpoint.connect(address, "weights") as connection:
                    for _ in range(REPEAT_COUNT):
                        start_s = clock.get_time_s()
                        await request_download(connection, best.size_bytes)
                        durations_s.append(clock.get_time_s() - start_s)
                        if durations_s[-1] <= max_duration_s:
                            self._fast_peer = address
                            is_confirmed.set()
                            return
            await is_confirmed.wait()

        await run_concurrently(
            clock.run_until(timeout_s),
            *(
                repeat_download(*indexed_peer)
                for indexed_peer in enumerate(
                    self._select_peers(peers, CHECK_PEER_COUNT, fast_index=0)
                )
            ),
            return_when=asyncio.FIRST_COMPLETED,
        )
        carried_rate = self._compute_carried_rate(start)
        if is_confirmed.is_set() or carried_rate >= SLOWDOWN_RATIO * best.bytes_per_s:
            return
        if self._link.received_bytes == start[1]:  # an outage of the link, or of all peers
            return
        rate = max(best.size_bytes / min(durations_s), carried_rate)
        self._discard_measurements()
        size_bytes = get_download_bytes(rate, best.transfer_s)
        self._samples.append(LinkSample(rate, best.round_trip_s, size_bytes, size_bytes / rate))
        self._counters.clear()
        self._counters.append(self._read_counters())
        self._carried_rate = self._recent_rate = carried_rate
        self._has_fallen.set()
        self._publish_rates()

    def _select_peers(self, peers: list[Address], count: int, fast_index: int) -> list[Address]:
        """Return random peers. One is known to have been fast, since all others may be slow."""
        selection = get_random().sample(peers, min(len(peers), count))
        if self._fast_peer in peers and self._fast_peer not in selection[: fast_index + 1]:
            selection = [address for address in selection if address != self._fast_peer]
            selection.insert(fast_index, self._fast_peer)
        return selection[:count]

    def _read_counters(self) -> tuple[float, int, int]:
        return get_time_s(), self._link.received_bytes, self._endpoint.count_delivered_bytes()

    def _compute_carried_rate(self, start: tuple[float, int, int]) -> float:
        """Return the rate of the busier direction since `start`, a result of `_read_counters`."""
        now_s, received_bytes, sent_bytes = self._read_counters()
        return max(received_bytes - start[1], sent_bytes - start[2]) / max(now_s - start[0], 1e-9)

    def _publish_rates(self) -> None:
        self._link.set_measurements(self.bytes_per_s, self._carried_rate)
