"""Enforces a desktop's cap on its network rate, like a slower port."""

from __future__ import annotations

import asyncio
import math
from collections import deque

from layerpool.environment import get_time_s


class RateLimit:
    """One direction of a link. Frames get consecutive time slots, whatever their connection."""

    def __init__(self, bytes_per_s: float = math.inf) -> None:
        self.bytes_per_s = bytes_per_s
        self.end_s = -math.inf  # of the last slot

    def reserve_slot(self, size_bytes: int) -> float:
        """Return the start time of a slot for `size_bytes`."""
        start_s = max(self.end_s, get_time_s())
        self.end_s = start_s + size_bytes / self.bytes_per_s
        return start_s


class DelayedFrames:
    """The frames of one connection that wait for their slots, in order."""

    def __init__(self, transport: asyncio.Transport) -> None:
        self.size_bytes = 0
        self._transport = transport
        self._frames: deque[tuple[float, bytes]] = deque()

    def add_frame(self, start_s: float, frame: bytes) -> None:
        self._frames.append((start_s, frame))
        self.size_bytes += len(frame)
        if len(self._frames) == 1:
            self._write_due_frames()

    def _write_due_frames(self) -> None:
        while self._frames and not self._transport.is_closing():
            if (delay_s := self._frames[0][0] - get_time_s()) > 0:
                delay_s = max(delay_s, 0.001)  # the resolution of the event loop's timers
                asyncio.get_running_loop().call_later(delay_s, self._write_due_frames)
                return
            _, frame = self._frames.popleft()
            self.size_bytes -= len(frame)
            self._transport.write(frame)
