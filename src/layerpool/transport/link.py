"""Shares each direction of a worker's link among traffic classes (journal/transfers.md).

A link is a FIFO queue, so a class has priority only if lower classes keep that queue short.
"""

from __future__ import annotations

import asyncio
import bisect
import math
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from layerpool.environment import get_time_s
from layerpool.protocol.messages import TrafficClass
from layerpool.transport.rate_limit import RateLimit
from layerpool.transport.uplink import UplinkPacer

RATE_SHARES = {
    TrafficClass.LIVE: 0.9,
    TrafficClass.URGENT: 0.85,
    TrafficClass.REPAIR: 0.8,
    TrafficClass.PREFETCH: 0.35,
}
"""Of the rate that the higher classes leave. The other classes never wait, nor does the first copy
for a holding, if its rate is adaptive."""

DECODE_RATE_SHARES = RATE_SHARES | {
    TrafficClass.URGENT: 0.7,
    TrafficClass.REPAIR: 0.5,
    TrafficClass.PREFETCH: 0.15,
}
"""For a node of the decode route, where a copy lengthens each hop in proportion to its share."""

THROTTLED_DECODE_RATE_SHARES = DECODE_RATE_SHARES | {TrafficClass.REPAIR: 0.15}
"""For such a node while it is throttled, since a copy also uses the quota of the next step."""

SHEDDING_RATE_SHARES = DECODE_RATE_SHARES | {TrafficClass.URGENT: 0.2, TrafficClass.REPAIR: 0.2}
"""For such a node while layers leave its slow port; further copies would delay the first."""

QUEUEING_RATE_SHARES = {TrafficClass.URGENT: 1.5}
"""Replace those while a queue is allowed: at a throttled node, or while no tokens flow."""

MIN_COPY_SHARE = 0.4  # of the rate that the pipeline leaves; no delay lowers a copy's rate further
MIN_FREE_SHARE = 0.05  # of the link; the pipeline is taken to leave at least this much
PIPELINE_RATE_WINDOW_S = 1.0

CPU_LIMITED_COPY_BYTES_PER_S = 30e6
"""Takes about 0.07 cores. At the link's rate, a copy leaves a throttled node no time to compute."""

PREEMPTION_DURATION_S = 0.2  # after a chunk of a copy, copies of lower classes wait this long
LATE_PREFETCH_DELAY_S = 5.0
GRANT_TIMEOUT_S = 0.25
MAX_DEBT_S = 0.1
MAX_RATE_CORRECTION = 2.0
CREDIT_S = 0.004
MAX_CHUNK_BYTES = 4 * 2**20


class Priority(NamedTuple):
    traffic_class: TrafficClass
    rank: float = 0.0  # within the class, lowest first


@dataclass(eq=False)
class _Request:
    priority: Priority
    size_bytes: int
    timeout_s: float
    decision: asyncio.Future[bool] = field(default_factory=asyncio.Future)


class LinkScheduler:
    """Grants chunks in one direction of a link, in strict order of priority.

    Each class has a clock: the time until which its own traffic and that of higher classes occupy
    the link. A chunk waits for its class's clock. The copy of the highest priority does not, if it
    adapts its rate to the path, so it takes what the link has left and ends before the next.
    """

    def __init__(self, is_cpu_limited: Callable[[], bool] = lambda: False) -> None:
        self.bytes_per_s = 0.0  # 0 while it is not measured; no clock applies then
        self.shares = RATE_SHARES
        self.credit_s = CREDIT_S  # idle time that a late chunk may make up for
        self._is_cpu_limited = is_cpu_limited
        self._clocks_s = dict.fromkeys(RATE_SHARES, -math.inf)
        self._preempted_until_s = dict.fromkeys(RATE_SHARES, -math.inf)
        self._copies_delayed_until_s = -math.inf
        self._first_copy = (Priority(TrafficClass.PREFETCH), -math.inf)  # with its expiry time
        self._pipeline_rate = (0.0, -math.inf)  # of the classes above the copies, with its time
        self._waiting: list[_Request] = []
        self._timer: asyncio.TimerHandle | None = None

    @property
    def min_copy_bytes_per_s(self) -> float:
        """Infinite while the link is not measured."""
        free_rate = self.bytes_per_s - self._get_pipeline_rate(get_time_s())
        return MIN_COPY_SHARE * max(free_rate, MIN_FREE_SHARE * self.bytes_per_s) or math.inf

    def _get_pipeline_rate(self, now_s: float) -> float:
        bytes_per_s, time_s = self._pipeline_rate
        return bytes_per_s * math.exp((time_s - now_s) / PIPELINE_RATE_WINDOW_S)

    def get_pacing_rate(self, traffic_class: TrafficClass) -> float:
        """Return the rate at which the kernel spaces the packets of a copy that is not adaptive."""
        share = self.shares.get(traffic_class, math.inf)
        is_paced = traffic_class >= TrafficClass.URGENT and share < 1 and self.bytes_per_s
        return share * self.bytes_per_s if is_paced else math.inf

    def record_bytes(self, traffic_class: TrafficClass, size_bytes: int) -> None:
        """Account for traffic that did not wait for a grant."""
        is_copy, now_s = traffic_class >= TrafficClass.URGENT, get_time_s()
        is_limited = is_copy and self._is_cpu_limited()
        min_duration_s = size_bytes / CPU_LIMITED_COPY_BYTES_PER_S * is_limited
        if not is_copy:
            bytes_per_s = self._get_pipeline_rate(now_s) + size_bytes / PIPELINE_RATE_WINDOW_S
            self._pipeline_rate = (bytes_per_s, now_s)
        duration_s = size_bytes / self.bytes_per_s if self.bytes_per_s else 0.0
        for other, share in self.shares.items():
            clock_s = max(self._clocks_s[other], now_s - self.credit_s)
            if other == traffic_class:
                added_s = max(duration_s / share, min_duration_s)
                self._clocks_s[other] = min(clock_s, now_s + MAX_DEBT_S) + added_s
            elif other > traffic_class:
                self._clocks_s[other] = max(clock_s, min(clock_s + duration_s, now_s + MAX_DEBT_S))
                if is_copy:
                    self.preempt_class(other, min_duration_s + PREEMPTION_DURATION_S)

    def delay_copies(self, duration_s: float) -> None:
        """Let the link's queue drain, for a higher class that waits in it."""
        self._copies_delayed_until_s = max(self._copies_delayed_until_s, get_time_s() + duration_s)

    def preempt_class(self, traffic_class: TrafficClass, duration_s: float) -> None:
        end_s = get_time_s() + duration_s
        self._preempted_until_s[traffic_class] = max(self._preempted_until_s[traffic_class], end_s)

    def is_preempted(self, traffic_class: TrafficClass) -> bool:
        return get_time_s() < self._preempted_until_s.get(traffic_class, -math.inf)

    async def wait_for_grant(
        self, priority: Priority, size_bytes: int, is_adaptive: bool = False
    ) -> bool:
        """Return whether the chunk was granted within GRANT_TIMEOUT_S."""
        if priority.traffic_class not in RATE_SHARES or (
            self._claim_first_copy(priority) and is_adaptive
        ):
            self.record_bytes(priority.traffic_class, size_bytes)
            return True
        request = _Request(priority, size_bytes, get_time_s() + GRANT_TIMEOUT_S)
        bisect.insort(self._waiting, request, key=lambda other: other.priority)
        self._grant_chunks()
        return await request.decision

    def _claim_first_copy(self, priority: Priority) -> bool:
        """Return whether `priority` is that of the first copy, and whether copies may run now."""
        now_s, (first_priority, expiry_s) = get_time_s(), self._first_copy
        is_for_holding = priority.traffic_class in (TrafficClass.URGENT, TrafficClass.REPAIR)
        if not is_for_holding or (first_priority < priority and now_s < expiry_s):
            return False
        self._first_copy = (priority, now_s + 2 * GRANT_TIMEOUT_S)
        return now_s >= self._copies_delayed_until_s

    def _grant_chunks(self) -> None:
        if self._timer:
            self._timer.cancel()
            self._timer = None
        now_s, wake_s = get_time_s(), math.inf
        for request in list(self._waiting):
            is_first = request is self._waiting[0]
            grant_s = self._get_grant_time_s(request) if is_first else math.inf
            decision_s = min(grant_s, request.timeout_s)
            if decision_s > now_s and not request.decision.done():
                wake_s = min(wake_s, decision_s)
                continue
            self._waiting.remove(request)
            if not request.decision.done():  # not cancelled
                request.decision.set_result(grant_s <= now_s)
                if grant_s <= now_s:
                    self.record_bytes(request.priority.traffic_class, request.size_bytes)
        if self._waiting:
            delay_s = max(wake_s - now_s, 0.001)  # the resolution of the event loop's timers
            self._timer = asyncio.get_running_loop().call_later(delay_s, self._grant_chunks)

    def _get_grant_time_s(self, request: _Request) -> float:
        traffic_class = request.priority.traffic_class
        grant_s = max(self._clocks_s[traffic_class], self._preempted_until_s[traffic_class])
        is_copy = traffic_class >= TrafficClass.URGENT
        return max(grant_s, self._copies_delayed_until_s) if is_copy else grant_s


class Link:
    """A process's link. Senders wait for `egress`; receivers wait for `ingress` to request."""

    def __init__(self) -> None:
        # Whether tokens wait for the CPU time that copies would take.
        self.is_cpu_limited: Callable[[], bool] = lambda: False
        self.ingress = LinkScheduler(lambda: self.is_cpu_limited())
        self.egress = LinkScheduler(lambda: self.is_cpu_limited())
        self.uplink = UplinkPacer()
        self.ingress_cap, self.egress_cap = RateLimit(), RateLimit()
        self.sent_bytes = 0  # of payloads, on all connections
        self.received_bytes = 0
        self.round_trip_s = 0.0  # typical, to other workers
        self.needs_check = asyncio.Event()  # frames were late, so its rate may have fallen
        self.is_stopped = False  # the pipeline
        self.is_throttled = False  # this process
        self._assigned_bytes_per_s = 0.0
        self._carried_bytes_per_s = 0.0
        self._measured_bytes_per_s = math.inf

    @property
    def bytes_per_s(self) -> float:
        return self.egress.bytes_per_s

    def set_conditions(
        self,
        bytes_per_s: float,
        is_stopped: bool = False,
        is_throttled: bool = False,
        is_decoding: bool = False,
        is_shedding: bool = False,
    ) -> None:
        """Set the link's assigned rate, and the shares of the traffic classes.

        `is_stopped` describes the pipeline; the other flags describe this node.
        """
        self.is_stopped, self.is_throttled = is_stopped, is_throttled
        allows_queueing = is_stopped or is_throttled
        is_decoding &= not is_stopped
        self._assigned_bytes_per_s = bytes_per_s
        self._update_rate()
        decode_shares = SHEDDING_RATE_SHARES if is_shedding else DECODE_RATE_SHARES
        decode_shares = THROTTLED_DECODE_RATE_SHARES if is_throttled else decode_shares
        shares = decode_shares if is_decoding else RATE_SHARES
        for scheduler in (self.ingress, self.egress):
            scheduler.shares = shares | QUEUEING_RATE_SHARES if allows_queueing else shares
            scheduler.credit_s = MAX_DEBT_S if allows_queueing else CREDIT_S

    def set_rate_cap(self, bytes_per_s: float) -> None:
        """Limit all frames with a payload, in each direction."""
        if bytes_per_s != self.egress_cap.bytes_per_s:
            self.ingress_cap, self.egress_cap = RateLimit(bytes_per_s), RateLimit(bytes_per_s)
            self._update_rate()

    def record_late_frame(self) -> None:
        """Request a check of the link's rate, and pause prefetches.

        Some link on a path is full, possibly an uplink that the pool does not know.
        """
        self.needs_check.set()
        for scheduler in (self.ingress, self.egress):
            scheduler.preempt_class(TrafficClass.PREFETCH, LATE_PREFETCH_DELAY_S)

    def set_measurements(self, capacity_bytes_per_s: float, carried_bytes_per_s: float) -> None:
        """Set the link's measured capacity and carried rate.

        A probe measures one flow. If several carry more, chunks grow until the link is full.
        """
        self._measured_bytes_per_s = capacity_bytes_per_s or math.inf
        self._carried_bytes_per_s = carried_bytes_per_s
        self._update_rate()

    def _update_rate(self) -> None:
        """Derive the rate of both directions from the assignment and the measurements.

        A slowdown applies at once, since the leader's assignment must cross the full link.
        """
        rate = self._assigned_bytes_per_s
        if MAX_RATE_CORRECTION * self._measured_bytes_per_s < rate:
            rate = self._measured_bytes_per_s
        rate = min(max(rate, self._carried_bytes_per_s), MAX_RATE_CORRECTION * rate)
        self.ingress.bytes_per_s = self.egress.bytes_per_s = min(rate, self.egress_cap.bytes_per_s)
