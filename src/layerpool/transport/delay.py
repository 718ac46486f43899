"""The queueing delay of frames, from timestamps of a peer whose clock has an unknown offset."""

from __future__ import annotations

import math

MAX_CLOCK_DRIFT_RATIO = 0.001  # covers a clock that NTP slews


class DelayMeter:
    """For one connection. Its fastest frame defines a delay of 0."""

    def __init__(self) -> None:
        self._min_offset_s = math.inf
        self._received_s = 0.0

    def measure_delay_s(self, sent_s: float, received_s: float) -> float:
        """Return a frame's delay above the lowest recent one. `sent_s` is by the peer's clock."""
        drift_s = MAX_CLOCK_DRIFT_RATIO * abs(received_s - self._received_s)
        self._min_offset_s = min(self._min_offset_s + drift_s, received_s - sent_s)
        self._received_s = received_s
        return received_s - sent_s - self._min_offset_s
