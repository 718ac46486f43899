"""One direction of a host's link, and the flows that share it.

A short frame enters the link's queue at once, as a TCP sender's window allows. Anything else is
transmitted at a rate: its pacing rate, or an equal share of the link.
"""

from __future__ import annotations

import math
from collections import deque
from collections.abc import Callable
from typing import Any

from layerpool.simulation.clock import Handle
from layerpool.simulation.hardware import Hardware
from layerpool.simulation.process import Process

PACKET_BYTES = 1500
MAX_BURST_RATIO = 0.5  # of a saturated link; further short frames share the rate


class Link:
    def __init__(self, bytes_per_s: float, hardware: Hardware) -> None:
        self.bytes_per_s = bytes_per_s
        self.share_bytes_per_s = bytes_per_s  # the highest rate of one flow
        self.free_bytes_per_s = bytes_per_s  # that the flows leave; 0 if they saturate the link
        self.flow_bytes_per_s = hardware.flow_bytes_per_s  # limit of one outgoing flow
        self.transmitted_bytes = 0
        self.flows: dict[Flow, None] = {}
        self.queued_bytes = 0.0  # at `_updated_s`; negative for the credit of a token bucket
        self._updated_s = 0.0
        self._hardware = hardware

    def set_rate(self, now_s: float, bytes_per_s: float) -> None:
        self.bytes_per_s = bytes_per_s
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

    def update_share(self, now_s: float) -> None:
        self.drain_queue(now_s)
        free_bytes_per_s, count = self.bytes_per_s, len(self.flows)
        for limit in sorted([flow.limit_bytes_per_s for flow in self.flows]):
            if limit * count >= free_bytes_per_s:
                self.share_bytes_per_s, self.free_bytes_per_s = free_bytes_per_s / count, 0.0
                return
            free_bytes_per_s -= limit
            count -= 1
        self.share_bytes_per_s, self.free_bytes_per_s = self.bytes_per_s, free_bytes_per_s

    def get_saturation_delay_s(self) -> float:
        """Return the wait of a packet behind the flows that saturate this link."""
        share = self.share_bytes_per_s
        size_bytes = sum(f.get_backlog_bytes() for f in self.flows if f.limit_bytes_per_s >= share)
        return min(size_bytes / self.bytes_per_s, self._hardware.queue_delay_s)


class Flow:
    """Transmits segments in order, through `links`, of which the first is the sender's.

    `on_transmitted` gets a segment's size, its content and the time that it will spend in queues.
    """

    def __init__(
        self,
        driver: Process,
        links: tuple[Link, ...],
        hardware: Hardware,
        on_transmitted: Callable[[int, Any, float], None],
    ) -> None:
        self.links = links
        self.limit_bytes_per_s = math.inf  # valid while it has segments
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
            or any(link.queued_bytes and not link.free_bytes_per_s for link in self.links)
        ):
            return False
        for link in self.links:
            link.transmitted_bytes += size_bytes
            if not link.free_bytes_per_s:
                delay_s += link.get_saturation_delay_s()
            if size_bytes > PACKET_BYTES:  # so that the order of a broadcast changes no delay
                link.queued_bytes += size_bytes
                for flow in () if link.free_bytes_per_s else link.flows:
                    flow.delay_transmission(size_bytes / link.bytes_per_s)
        self._on_transmitted(size_bytes, content, delay_s)
        return True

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
        rate = min(self.limit_bytes_per_s, *[link.share_bytes_per_s for link in self.links])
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
        changed_links = []
        for link in self.links:
            share_bytes_per_s = link.share_bytes_per_s
            link.update_share(self._clock.now_s)
            if link.share_bytes_per_s != share_bytes_per_s:
                changed_links.append(link)
        for link in changed_links:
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
        self._timer, delay_s = None, 0.0
        if self._segments:
            self._waiting_bytes -= self._segments[0][0]
            self.update_rate()
        else:
            self._leave_links()
        for link in self.links:
            link.transmitted_bytes += size_bytes
            if not link.free_bytes_per_s and not self._segments:
                delay_s += link.get_saturation_delay_s()
        self._on_transmitted(size_bytes, content, delay_s)
