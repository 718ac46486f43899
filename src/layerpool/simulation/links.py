"""One direction of a host's link, and the flows that share it."""

from __future__ import annotations

import math
from collections import deque
from collections.abc import Callable
from typing import Any

from layerpool.simulation.clock import Handle
from layerpool.simulation.process import Process

PACKET_BYTES = 1500


class Link:
    """Flows get equal rates, as under TCP; what a limited flow leaves goes to the others."""

    def __init__(self, bytes_per_s: float, burst_s: float = 0.0) -> None:
        self.bytes_per_s = bytes_per_s
        self.share_bytes_per_s = bytes_per_s  # the highest rate of one flow
        self.is_saturated = False
        self.transmitted_bytes = 0
        self.flows: dict[Flow, None] = {}
        self.saturated_s = -math.inf  # the last time that its token bucket was empty
        self._burst_s = burst_s

    def set_rate(self, bytes_per_s: float) -> None:
        self.bytes_per_s = bytes_per_s
        self.update_share()
        for flow in self.flows:
            flow.update_rate()

    def update_share(self) -> None:
        free_bytes_per_s, count = self.bytes_per_s, len(self.flows)
        share_bytes_per_s = free_bytes_per_s
        for limit in sorted([flow.limit_bytes_per_s for flow in self.flows]):
            share_bytes_per_s = free_bytes_per_s / count
            if limit >= share_bytes_per_s:
                break
            free_bytes_per_s -= limit
            count -= 1
        self.share_bytes_per_s, self.is_saturated = share_bytes_per_s, count > 0

    def get_burst_bytes(self, now_s: float) -> float:
        if self.is_saturated:
            return 0.0
        return min(now_s - self.saturated_s, self._burst_s) * self.bytes_per_s

    def get_queue_delay_s(self, max_delay_s: float) -> float:
        """Return the wait of a packet behind the flows that saturate this link."""
        if not self.is_saturated:
            return 0.0
        share = self.share_bytes_per_s
        size_bytes = sum(f.get_backlog_bytes() for f in self.flows if f.limit_bytes_per_s >= share)
        return min(size_bytes / self.bytes_per_s, max_delay_s)


class Flow:
    """Transmits segments in order, through the sender's link and the receiver's."""

    def __init__(
        self,
        driver: Process,
        links: tuple[Link, Link],
        limit_bytes_per_s: float,
        on_transmitted: Callable[[int, Any], None],
    ) -> None:
        self.links = links
        self.limit_bytes_per_s = limit_bytes_per_s
        self._driver = driver
        self._clock = driver.clock
        self._on_transmitted = on_transmitted
        self._segments: deque[tuple[int, Any]] = deque()
        self._waiting_bytes = 0  # of all segments but the first
        self._burst_bytes = 0.0  # of the first segment, which take no time
        self._bytes_per_s = math.inf
        self._finish_s = 0.0  # of the first segment, at `_bytes_per_s`
        self._timer: Handle | None = None

    def get_backlog_bytes(self) -> float:
        if not self._segments:
            return 0.0
        return self._waiting_bytes + (self._finish_s - self._clock.now_s) * self._bytes_per_s

    def add_segment(self, size_bytes: int, content: Any) -> None:
        uplink, downlink = self.links
        if self._segments:
            self._segments.append((size_bytes, content))
            self._waiting_bytes += size_bytes
        elif size_bytes <= PACKET_BYTES:
            uplink.transmitted_bytes += size_bytes
            downlink.transmitted_bytes += size_bytes
            self._on_transmitted(size_bytes, content)
        else:
            self._segments.append((size_bytes, content))
            if self.limit_bytes_per_s >= min(uplink.bytes_per_s, downlink.bytes_per_s):
                now_s = self._clock.now_s
                self._burst_bytes = min(
                    uplink.get_burst_bytes(now_s), downlink.get_burst_bytes(now_s)
                )
            uplink.flows[self] = downlink.flows[self] = None
            self._update_links()

    def set_limit(self, bytes_per_s: float) -> None:
        self.limit_bytes_per_s = bytes_per_s
        if self._segments:
            self._update_links()

    def discard_segments(self) -> None:
        if self._timer:
            self._timer.cancel()
            self._segments.clear()
            self._timer, self._waiting_bytes = None, 0
            self._leave_links()

    def update_rate(self) -> None:
        uplink, downlink = self.links
        rate = min(self.limit_bytes_per_s, uplink.share_bytes_per_s, downlink.share_bytes_per_s)
        now_s = self._clock.now_s
        if self._timer is None:
            remaining_bytes = max(self._segments[0][0] - self._burst_bytes, 0.0)
            self._burst_bytes = 0.0
        elif rate == self._bytes_per_s:
            return
        else:
            self._timer.cancel()
            remaining_bytes = (self._finish_s - now_s) * self._bytes_per_s
        self._bytes_per_s, self._finish_s = rate, now_s + remaining_bytes / rate
        self._timer = self._driver.call_at(self._finish_s, self._finish_segment)

    def _update_links(self) -> None:
        uplink, downlink = self.links
        uplink.update_share()
        downlink.update_share()
        for flow in uplink.flows | downlink.flows:
            flow.update_rate()

    def _leave_links(self) -> None:
        for link in self.links:
            del link.flows[self]
            if link.is_saturated:
                link.saturated_s = self._clock.now_s
        self._update_links()

    def _finish_segment(self) -> None:
        size_bytes, content = self._segments.popleft()
        self._timer = None
        for link in self.links:
            link.transmitted_bytes += size_bytes
        if self._segments:
            self._waiting_bytes -= self._segments[0][0]
            self.update_rate()
        else:
            self._leave_links()
        self._on_transmitted(size_bytes, content)
