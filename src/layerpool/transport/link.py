"""Shares each direction of a worker's link among traffic classes (journal/transfers.md).

A link is a FIFO queue, so a class has priority only if lower classes keep that queue short.
"""

from __future__ import annotations

import asyncio
import bisect
import contextlib
import math
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from layerpool.environment import get_time_s
from layerpool.protocol.messages import TrafficClass
from layerpool.transport.rate_limit import RateLimit
from layerpool.transport.uplink import UplinkPacer

RATE_SHARES = {
    TrafficClass.LIVE: 0.9,
    TrafficClass.URGENT: 0.8,
    TrafficClass.REPAIR: 0.7,
    TrafficClass.PREFETCH: 0.35,
}
"""Of the rate that the higher classes leave. The other classes never wait."""

DECODE_RATE_SHARES = RATE_SHARES | {
    TrafficClass.URGENT: 0.6,
    TrafficClass.REPAIR: 0.35,
    TrafficClass.PREFETCH: 0.15,
}
"""For a node of the decode route, where a copy lengthens each hop in proportion to its share."""

THROTTLED_DECODE_RATE_SHARES = DECODE_RATE_SHARES | {TrafficClass.REPAIR: 0.15}
"""For such a node while it is throttled, since a copy also uses the quota of the next step."""

QUEUEING_RATE_SHARES = {TrafficClass.URGENT: 1.5}
"""Replace those while a queue is allowed. Only the window then limits an urgent copy."""

CPU_LIMITED_COPY_BYTES_PER_S = 30e6
"""Takes about 0.07 cores. At the link's rate, a copy leaves a throttled node no time to compute."""

PREEMPTION_DURATION_S = 0.2  # after a chunk of a copy, copies of lower classes wait this long
LATE_PREFETCH_DELAY_S = 5.0
GRANT_TIMEOUT_S = 0.25
MAX_DEBT_S = 0.1
MAX_RATE_CORRECTION = 2.0
WINDOW_CHUNK_COUNT = 4
OVERDUE_CHUNK_S = 0.15  # the source of an older request is stalled, and does not use the link
FULL_LINK_SHARE = 0.7  # of the link's rate; above it, overdue chunks queue on the link instead
FULL_LINK_WINDOW_S = 0.5
ACTIVATION_RETENTION_S = 5.0  # after the last activations, copies on a full link yield to the next
CONGESTION_RETENTION_S = 60.0  # after a whole window was overdue, one such chunk stops the copies

MIN_CHUNK_BYTES = 16 * 2**10
MAX_CHUNK_BYTES = 4 * 2**20
UNMEASURED_CHUNK_BYTES = 256 * 2**10
CHUNK_DURATION_S = 0.004
MAX_ROUND_TRIP_S = 0.02
PROCESSING_S_PER_BYTE = 3e-9  # at both ends; a chunk in flight spends this time off the link
PACED_CHUNK_DURATION_S = 0.024  # the kernel spaces their packets
# While no tokens flow, a queue delays nothing. A throttled source runs for a part of each scheduler
# period, and its chunks in flight must keep the link busy for the rest.
LONG_CHUNK_DURATION_S = 0.03

MIN_BACKLOG_BYTES, MAX_BACKLOG_BYTES = 64 * 2**10, 2 * 2**20
MAX_BACKLOG_DURATION_S = 0.05


class Priority(NamedTuple):
    traffic_class: TrafficClass
    rank: float = 0.0  # within the class, lowest first


@dataclass(eq=False)
class _Request:
    priority: Priority
    size_bytes: int
    uses_window: bool
    decision: asyncio.Future[bool] = field(default_factory=asyncio.Future)
    time_s: float = 0.0  # of its creation, and then of its grant


class LinkScheduler:
    """Grants chunks in one direction of a link, in strict order of priority.

    Each class has a clock: the time until which its own traffic and that of higher classes occupy
    the link. A chunk waits for its class's clock, and for room in the window of chunks in flight.
    """

    def __init__(
        self,
        is_cpu_limited: Callable[[], bool] = lambda: False,
        is_full: Callable[[], bool] = lambda: False,
    ) -> None:
        self.bytes_per_s = 0.0  # 0 while it is not measured; only the window applies then
        self.shares = RATE_SHARES
        self.credit_s = CHUNK_DURATION_S  # idle time that a late chunk may make up for
        self._is_cpu_limited = is_cpu_limited
        self._is_full = is_full
        self._activation_s = -math.inf  # of the last activations
        self._congestion_s = -math.inf  # when a whole window was last overdue on a full link
        self._clocks_s = dict.fromkeys(RATE_SHARES, -math.inf)
        self._preempted_until_s = dict.fromkeys(RATE_SHARES, -math.inf)
        self._waiting: list[_Request] = []
        self._in_flight: list[_Request] = []
        self._timer: asyncio.TimerHandle | None = None

    def record_bytes(self, traffic_class: TrafficClass, size_bytes: int) -> None:
        """Account for traffic that did not wait for a grant."""
        is_copy = traffic_class >= TrafficClass.URGENT
        is_limited = is_copy and self._is_cpu_limited()
        min_duration_s = size_bytes / CPU_LIMITED_COPY_BYTES_PER_S * is_limited
        now_s = get_time_s()
        if traffic_class is TrafficClass.ACTIVATIONS:
            self._activation_s = now_s
        duration_s = size_bytes / self.bytes_per_s if self.bytes_per_s else 0.0
        for other, share in self.shares.items():
            clock_s = max(self._clocks_s[other], now_s - self.credit_s)
            if other == traffic_class:
                self._clocks_s[other] = clock_s + max(duration_s / share, min_duration_s)
            elif other > traffic_class:
                self._clocks_s[other] = max(clock_s, min(clock_s + duration_s, now_s + MAX_DEBT_S))
                if is_copy:
                    self.preempt_class(other, min_duration_s + PREEMPTION_DURATION_S)

    def delay_copies(self, duration_s: float) -> None:
        """Let the link's queue drain, for a higher class that waits in it."""
        for traffic_class in RATE_SHARES:
            if traffic_class >= TrafficClass.URGENT:
                clock_s = max(self._clocks_s[traffic_class], get_time_s() + duration_s)
                self._clocks_s[traffic_class] = clock_s

    def preempt_class(self, traffic_class: TrafficClass, duration_s: float) -> None:
        end_s = get_time_s() + duration_s
        self._preempted_until_s[traffic_class] = max(self._preempted_until_s[traffic_class], end_s)

    def is_preempted(self, traffic_class: TrafficClass) -> bool:
        return get_time_s() < self._preempted_until_s.get(traffic_class, -math.inf)

    @contextlib.asynccontextmanager
    async def reserve_chunk(
        self, priority: Priority, size_bytes: int, uses_window: bool = True
    ) -> AsyncIterator[bool]:
        """Yield whether the chunk was granted within GRANT_TIMEOUT_S.

        A granted chunk is in flight until the block ends. A throttled source's chunks spend that
        time at the source, so they must not use the window.
        """
        if priority.traffic_class not in RATE_SHARES:
            self.record_bytes(priority.traffic_class, size_bytes)
            yield True
            return
        request = _Request(priority, size_bytes, uses_window, time_s=get_time_s())
        bisect.insort(self._waiting, request, key=lambda other: other.priority)
        self._grant_chunks()
        try:
            yield await request.decision
        finally:
            for requests in (self._waiting, self._in_flight):
                if request in requests:
                    requests.remove(request)
            if self._waiting:
                # The caller's next chunk then competes for the room in the window.
                asyncio.get_running_loop().call_soon(self._grant_chunks)

    def _grant_chunks(self) -> None:
        if self._timer:
            self._timer.cancel()
            self._timer = None
        now_s, wake_s = get_time_s(), math.inf
        for request in list(self._waiting):
            is_first = request is self._waiting[0]
            grant_s = self._get_grant_time_s(request) if is_first else math.inf
            decision_s = min(grant_s, request.time_s + GRANT_TIMEOUT_S)
            if decision_s > now_s and not request.decision.done():
                wake_s = min(wake_s, decision_s)
                continue
            self._waiting.remove(request)
            if not request.decision.done():  # not cancelled
                request.decision.set_result(grant_s <= now_s)
                if grant_s <= now_s:
                    request.time_s = now_s
                    self._in_flight.append(request)
                    self.record_bytes(request.priority.traffic_class, request.size_bytes)
        if self._waiting:
            delay_s = max(wake_s - now_s, 0.001)  # the resolution of the event loop's timers
            self._timer = asyncio.get_running_loop().call_later(delay_s, self._grant_chunks)

    def _get_grant_time_s(self, request: _Request) -> float:
        traffic_class = request.priority.traffic_class
        grant_s = max(self._clocks_s[traffic_class], self._preempted_until_s[traffic_class])
        window = [
            r
            for r in self._in_flight
            if r.uses_window and r.priority.traffic_class <= traffic_class
        ]
        if traffic_class >= TrafficClass.URGENT and self._is_congested(window):
            return math.inf
        if len(window) >= WINDOW_CHUNK_COUNT:
            return max(grant_s, window[-WINDOW_CHUNK_COUNT].time_s + OVERDUE_CHUNK_S)
        return grant_s

    def _is_congested(self, window: list[_Request]) -> bool:
        """Whether chunks queue on the link, where activations get the share of only one source."""
        now_s = get_time_s()
        if now_s - self._activation_s >= ACTIVATION_RETENTION_S or not self._is_full():
            return False
        overdue_count = sum(now_s - request.time_s >= OVERDUE_CHUNK_S for request in window)
        if overdue_count >= WINDOW_CHUNK_COUNT:  # more than one slow source has in flight
            self._congestion_s = now_s
        return overdue_count > 0 and now_s - self._congestion_s < CONGESTION_RETENTION_S


class Link:
    """A process's link. Senders wait for `egress`; receivers wait for `ingress` to request."""

    def __init__(self) -> None:
        # Whether tokens wait for the CPU time that copies would take.
        self.is_cpu_limited: Callable[[], bool] = lambda: False
        self.ingress = LinkScheduler(lambda: self.is_cpu_limited(), self._is_ingress_full)
        self.egress = LinkScheduler(lambda: self.is_cpu_limited())
        self.uplink = UplinkPacer()
        self.ingress_cap, self.egress_cap = RateLimit(), RateLimit()
        self.sent_bytes = 0  # of payloads, on all connections
        self.received_bytes = 0
        self.round_trip_s = 0.0  # typical, to other workers
        self.needs_check = asyncio.Event()  # frames were late, so its rate may have fallen
        self._allows_queueing = False
        self._is_stopped = False
        self._assigned_bytes_per_s = 0.0
        self._carried_bytes_per_s = 0.0
        self._measured_bytes_per_s = math.inf
        self._recipients_s: dict[str, float] = {}  # by peer: its last urgent chunk
        self._window_start = (-math.inf, 0)  # the time, and `received_bytes` then
        self._received_bytes_per_s = 0.0  # in the last window

    @property
    def bytes_per_s(self) -> float:
        return self.egress.bytes_per_s

    @property
    def max_backlog_bytes(self) -> int:
        """For one push and for a connection's unsent bytes, which can no longer be dropped."""
        size_bytes = int(self.bytes_per_s * MAX_BACKLOG_DURATION_S) or MAX_BACKLOG_BYTES
        return min(max(size_bytes, MIN_BACKLOG_BYTES), MAX_BACKLOG_BYTES)

    def set_conditions(
        self,
        bytes_per_s: float,
        is_stopped: bool = False,
        is_throttled: bool = False,
        is_decoding: bool = False,
    ) -> None:
        """`is_stopped` describes the pipeline; the other flags describe this node."""
        self._is_stopped = is_stopped
        self._allows_queueing = allows_queueing = is_stopped or is_throttled
        is_decoding &= not is_stopped
        self._assigned_bytes_per_s = bytes_per_s
        self._update_rate()
        decode_shares = THROTTLED_DECODE_RATE_SHARES if is_throttled else DECODE_RATE_SHARES
        shares = decode_shares if is_decoding else RATE_SHARES
        for scheduler in (self.ingress, self.egress):
            scheduler.shares = shares | QUEUEING_RATE_SHARES if allows_queueing else shares
            scheduler.credit_s = MAX_DEBT_S if allows_queueing else CHUNK_DURATION_S

    def set_rate_cap(self, bytes_per_s: float) -> None:
        """Limit all frames with a payload, in each direction."""
        if bytes_per_s != self.egress_cap.bytes_per_s:
            self.ingress_cap, self.egress_cap = RateLimit(bytes_per_s), RateLimit(bytes_per_s)
            self._update_rate()

    def record_late_frame(self) -> None:
        """Some link on a path is full, possibly an uplink that the pool does not know."""
        self.needs_check.set()
        for scheduler in (self.ingress, self.egress):
            scheduler.preempt_class(TrafficClass.PREFETCH, LATE_PREFETCH_DELAY_S)

    def set_measurements(self, capacity_bytes_per_s: float, carried_bytes_per_s: float) -> None:
        """A probe measures one flow. If several carry more, chunks grow until the link is full."""
        self._measured_bytes_per_s = capacity_bytes_per_s or math.inf
        self._carried_bytes_per_s = carried_bytes_per_s
        self._update_rate()

    def _update_rate(self) -> None:
        """A slowdown applies at once, since the leader's assignment must cross the full link."""
        rate = self._assigned_bytes_per_s
        if MAX_RATE_CORRECTION * self._measured_bytes_per_s < rate:
            rate = self._measured_bytes_per_s
        rate = min(max(rate, self._carried_bytes_per_s), MAX_RATE_CORRECTION * rate)
        self.ingress.bytes_per_s = self.egress.bytes_per_s = min(rate, self.egress_cap.bytes_per_s)

    def _is_ingress_full(self) -> bool:
        """Return False while a queue is allowed, or the link's rate is not measured."""
        now_s, (start_s, start_bytes) = get_time_s(), self._window_start
        if now_s - start_s >= FULL_LINK_WINDOW_S:
            self._received_bytes_per_s = (self.received_bytes - start_bytes) / (now_s - start_s)
            self._window_start = (now_s, self.received_bytes)
        max_rate = FULL_LINK_SHARE * self.bytes_per_s
        return not self._allows_queueing and 0 < max_rate < self._received_bytes_per_s

    def count_recipients(self, peer: str, traffic_class: TrafficClass) -> int:
        """Record a chunk for `peer`, and return how many peers have windows of urgent chunks."""
        if traffic_class is not TrafficClass.URGENT or self._allows_queueing:
            return 1
        now_s = self._recipients_s[peer] = get_time_s()
        self._recipients_s = {
            name: time_s
            for name, time_s in self._recipients_s.items()
            if now_s - time_s < OVERDUE_CHUNK_S
        }
        return len(self._recipients_s)

    def get_chunk_bytes(self, traffic_class: TrafficClass, is_source_throttled: bool) -> int:
        if not self.bytes_per_s:
            return UNMEASURED_CHUNK_BYTES
        duration_s = CHUNK_DURATION_S + min(self.round_trip_s, MAX_ROUND_TRIP_S) / 3
        duration_s *= 1 + min(self.bytes_per_s * PROCESSING_S_PER_BYTE, 1)
        if is_source_throttled or (self._is_stopped and traffic_class <= TrafficClass.URGENT):
            duration_s = LONG_CHUNK_DURATION_S
        elif traffic_class >= TrafficClass.URGENT:
            duration_s = max(duration_s, PACED_CHUNK_DURATION_S)
        return int(min(max(self.bytes_per_s * duration_s, MIN_CHUNK_BYTES), MAX_CHUNK_BYTES))

    def get_pacing_rate(self, traffic_class: TrafficClass) -> float:
        """Return the rate at which the kernel should space the packets of a copy."""
        share = self.egress.shares.get(traffic_class, math.inf)
        is_paced = traffic_class >= TrafficClass.URGENT and share < 1 and self.bytes_per_s
        return share * self.bytes_per_s if is_paced else math.inf
