"""One direction of a host's link or a switch's uplink, and the flows that share it.

A short frame enters the link's queue at once, as a TCP sender's window allows. Anything else is
transmitted at a rate: its pacing rate, or its max-min fair share of the links on its path.
A congested link has no capacity for short frames, and delays or drops every packet.
"""

from __future__ import annotations

import math
from collections import deque
from collections.abc import Callable
from typing import Any, NamedTuple

from layerpool.simulation.clock import Handle
from layerpool.simulation.hardware import Hardware
from layerpool.simulation.process import Process
from layerpool.testbed.hosts.namespaces import MIN_BURST_BYTES, SWITCH_QUEUE_MS, compute_burst_bytes

PACKET_BYTES = 1500
MAX_BURST_RATIO = 0.5  # of a saturated link; further short frames share the rate
SHARE_TOLERANCE = 0.03  # a smaller change of a link's share does not reschedule its flows
DOWNSTREAM_MARGIN = 1.1  # of two links with about the same share, the first has the queue
# A full queue of N packets drops the share LOSS_FACTOR / N ** LOSS_EXPONENT for each of its flows.
# Fitted to benchmarks/shaped_links.py.
LOSS_FACTOR = 1.3
LOSS_EXPONENT = 1.5
MAX_LOSS_RATIO = 0.13


class StandingQueue(NamedTuple):
    delay_s: float
    loss_ratio: float  # of the packets


class Link:
    """`is_at_switch` is False for a host's outgoing link, whose queue drops nothing."""

    def __init__(self, bytes_per_s: float, hardware: Hardware, is_at_switch: bool = False) -> None:
        self.is_at_switch = is_at_switch
        self.flow_queue_bytes = MIN_BURST_BYTES  # that a host's kernel queues for one connection
        self.bytes_per_s = bytes_per_s
        self.share_bytes_per_s = bytes_per_s  # the highest rate of one flow
        self.free_bytes_per_s = bytes_per_s  # that the flows leave; 0 if they saturate the link
        self.flow_bytes_per_s = hardware.flow_bytes_per_s  # limit of one outgoing flow
        self.transmitted_bytes = 0
        self.flows: dict[Flow, None] = {}
        self.queued_bytes = 0.0  # at `_updated_s`; negative for the credit of a token bucket
        self._updated_s = 0.0
        self._saturation_start_s = self._saturation_end_s = -math.inf
        self._hardware = hardware

    def set_rate(self, now_s: float, bytes_per_s: float) -> None:
        self.bytes_per_s = self.share_bytes_per_s = bytes_per_s
        self.update_share(now_s)
        for flow in self.flows:
            flow.update_rate()

    def drain_queue(self, now_s: float) -> float:
        """Return `queued_bytes` as of `now_s`."""
        if bytes_per_s := self.free_bytes_per_s:
            min_bytes = -self._hardware.burst_s * self.bytes_per_s
        else:
            bytes_per_s, min_bytes = MAX_BURST_RATIO * self.bytes_per_s, 0.0
        queued_bytes = self.queued_bytes - (now_s - self._updated_s) * bytes_per_s
        self.queued_bytes = queued_bytes = queued_bytes if queued_bytes > min_bytes else min_bytes
        self._updated_s = now_s
        return queued_bytes

    def update_share(self, now_s: float) -> bool:
        """Return whether `share_bytes_per_s` has changed.

        The flows' demands depend on the last shares of their other links. Every segment updates
        the links of its path, so the shares converge without a global computation.
        """
        self.drain_queue(now_s)
        share_bytes_per_s = free_bytes_per_s = self.bytes_per_s
        flow_count = len(self.flows)
        for demand in sorted([flow.get_demand(self) for flow in self.flows]):
            if demand * flow_count >= free_bytes_per_s:
                share_bytes_per_s, free_bytes_per_s = free_bytes_per_s / flow_count, 0.0
                break
            free_bytes_per_s -= demand
            flow_count -= 1
        if free_bytes_per_s and not self.free_bytes_per_s:
            self._saturation_end_s = now_s
        elif self.free_bytes_per_s and not free_bytes_per_s and now_s > self._saturation_end_s:
            self._saturation_start_s = now_s
        self.free_bytes_per_s = free_bytes_per_s
        if abs(share_bytes_per_s / self.share_bytes_per_s - 1) <= SHARE_TOLERANCE:
            return False
        self.share_bytes_per_s = share_bytes_per_s
        return True

    def is_congested(self, now_s: float) -> bool:
        onset_s = self._saturation_start_s + self._hardware.congestion_onset_s
        return not self.free_bytes_per_s and now_s >= onset_s

    def get_queue(self, now_s: float) -> StandingQueue:
        """Return what a packet meets behind the flows that saturate this link."""
        backlogs = [flow.get_backlog_bytes() for flow in self.flows if flow.bottleneck is self]
        if not self.is_congested(now_s):
            delay_s = min(sum(backlogs) / self.bytes_per_s, self._hardware.queue_delay_s)
            return StandingQueue(delay_s, 0.0)
        if not self.is_at_switch:
            size_bytes = sum(min(backlog, self.flow_queue_bytes) for backlog in backlogs)
            return StandingQueue(size_bytes / self.bytes_per_s, 0.0)
        capacity_bytes = self.bytes_per_s * SWITCH_QUEUE_MS / 1e3
        capacity_bytes += compute_burst_bytes(self.bytes_per_s)
        if sum(backlogs) < capacity_bytes:
            return StandingQueue(sum(backlogs) / self.bytes_per_s, 0.0)
        loss_ratio = len(backlogs) * LOSS_FACTOR / (capacity_bytes / PACKET_BYTES) ** LOSS_EXPONENT
        return StandingQueue(SWITCH_QUEUE_MS / 1e3, min(loss_ratio, MAX_LOSS_RATIO))


class Flow:
    """Transmits segments in order, through `links`, of which the first is the sender's.

    `on_transmitted` gets a segment's size, its content, the time that it will spend in queues,
    and the share of its packets that those drop.
    """

    def __init__(
        self,
        driver: Process,
        links: tuple[Link, ...],
        hardware: Hardware,
        on_transmitted: Callable[[int, Any, float, float], None],
    ) -> None:
        self.links = links
        self.limit_bytes_per_s = math.inf  # valid while it has segments
        self.bottleneck: Link | None = None  # the same; None if `limit_bytes_per_s` is lower
        self._pacing_bytes_per_s = math.inf
        self._is_paced = False
        self._hardware = hardware
        self._driver = driver
        self._clock = driver.clock
        self._on_transmitted = on_transmitted
        self._segments: deque[tuple[int, Any]] = deque()
        self._waiting_bytes = 0  # of all segments but the first
        self._preceding_bytes = 0.0  # that the links had queued when the first segment came
        self._bytes_per_s = math.inf
        self._finish_s = 0.0  # of the first segment, at `_bytes_per_s`
        self._timer: Handle | None = None

    def get_backlog_bytes(self) -> float:
        if not self._segments:
            return 0.0
        first_bytes = (self._finish_s - self._clock.now_s) * self._bytes_per_s
        return self._waiting_bytes + min(first_bytes, self._segments[0][0])

    def get_demand(self, link: Link) -> float:
        """Return the rate that this flow would have if `link` were unlimited."""
        bytes_per_s, factor = self.limit_bytes_per_s, 1.0
        for other in self.links:
            if other is link:
                factor = DOWNSTREAM_MARGIN
            elif factor * other.share_bytes_per_s < bytes_per_s:
                bytes_per_s = factor * other.share_bytes_per_s
        return bytes_per_s

    def add_segment(self, size_bytes: int, content: Any) -> None:
        if self._segments:
            self._segments.append((size_bytes, content))
            self._waiting_bytes += size_bytes
            return
        if not self._is_paced or size_bytes <= PACKET_BYTES:
            if self._queue_burst(size_bytes, content):
                return
            for link in self.links:
                if link.free_bytes_per_s:
                    self._preceding_bytes = max(self._preceding_bytes, link.queued_bytes)
                    link.queued_bytes = 0.0
        self._segments.append((size_bytes, content))
        for link in self.links:
            link.flows[self] = None
        self._update_links()

    def _queue_burst(self, size_bytes: int, content: Any) -> bool:
        now_s, delay_s = self._clock.now_s, size_bytes / self.links[0].flow_bytes_per_s
        for link in self.links:
            delay_s = max(delay_s, (link.drain_queue(now_s) + size_bytes) / link.bytes_per_s)
        if size_bytes > PACKET_BYTES and (
            delay_s > self._hardware.window_s
            or any(
                not link.free_bytes_per_s and (link.queued_bytes or link.is_congested(now_s))
                for link in self.links
            )
        ):
            return False
        if size_bytes > PACKET_BYTES:  # so that the order of a broadcast changes no delay
            for link in self.links:
                link.queued_bytes += size_bytes
                for flow in () if link.free_bytes_per_s else link.flows:
                    if flow.bottleneck is link:
                        flow.delay_transmission(size_bytes / link.bytes_per_s)
        self._pass_queues(size_bytes, content, delay_s)
        return True

    def _pass_queues(self, size_bytes: int, content: Any, delay_s: float) -> None:
        now_s, loss_ratio = self._clock.now_s, 0.0
        for link in self.links:
            link.transmitted_bytes += size_bytes
            if not link.free_bytes_per_s and (not self._segments or link.is_congested(now_s)):
                queue = link.get_queue(now_s)
                delay_s += queue.delay_s
                loss_ratio = max(loss_ratio, queue.loss_ratio)
        self._on_transmitted(size_bytes, content, delay_s, loss_ratio)

    def set_pacing_rate(self, bytes_per_s: float) -> None:
        self._pacing_bytes_per_s = bytes_per_s
        self._is_paced = bytes_per_s < self.links[0].bytes_per_s
        if self._segments:
            self._update_links()

    def delay_transmission(self, delay_s: float) -> None:
        assert self._timer is not None
        self._timer.cancel()
        self._finish_s += delay_s
        self._timer = self._driver.call_at(self._finish_s, self._finish_segment)

    def discard_segments(self) -> None:
        if self._timer:
            self._timer.cancel()
            self._segments.clear()
            self._timer, self._waiting_bytes = None, 0
            self._leave_links()

    def update_rate(self) -> None:
        rate, self.bottleneck = self.limit_bytes_per_s, None
        for link in self.links:
            if link.share_bytes_per_s < rate:
                if not self.bottleneck or DOWNSTREAM_MARGIN * link.share_bytes_per_s < rate:
                    self.bottleneck = link
                rate = link.share_bytes_per_s
        if self._timer is None:
            remaining_bytes = self._segments[0][0] + self._preceding_bytes
            self._preceding_bytes = 0.0
        elif rate == self._bytes_per_s:
            return
        else:
            self._timer.cancel()
            remaining_bytes = (self._finish_s - self._clock.now_s) * self._bytes_per_s
        self._bytes_per_s, self._finish_s = rate, self._clock.now_s + remaining_bytes / rate
        self._timer = self._driver.call_at(self._finish_s, self._finish_segment)

    def _update_links(self) -> None:
        self.limit_bytes_per_s = min(self._pacing_bytes_per_s, self.links[0].flow_bytes_per_s)
        for link in [link for link in self.links if link.update_share(self._clock.now_s)]:
            for flow in link.flows:
                flow.update_rate()
        if self._segments:
            self.update_rate()

    def _leave_links(self) -> None:
        for link in self.links:
            del link.flows[self]
        self._update_links()

    def _finish_segment(self) -> None:
        size_bytes, content = self._segments.popleft()
        self._timer = None
        if self._segments:
            self._waiting_bytes -= self._segments[0][0]
            self._update_links()
        else:
            self._leave_links()
        self._pass_queues(size_bytes, content, 0.0)
