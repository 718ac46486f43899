"""The time that TCP needs to repair the losses of one connection at a full queue.

Other flows use the link meanwhile, so a loss delays a segment and leaves the link's rate unchanged.
Fitted to benchmarks/shaped_links.py in journal/simulated-packet-loss.md.
"""

from __future__ import annotations

import math
import random

from layerpool.simulation.links import PACKET_BYTES

MIN_TIMEOUT_S = 0.2  # Linux adds it to the round trip
TAIL_PACKET_COUNT = 4  # too few packets follow these to trigger a fast retransmission
REPEATED_LOSS_FACTOR = 0.5  # a single retransmitted packet is dropped less often than a burst's


class RetransmissionTimer:
    def __init__(self, generator: random.Random) -> None:
        self._generator = generator
        # Of the loss that is repaired last:
        self._timeout_times_s: list[float] = []
        self._acknowledgement_s = -math.inf

    def draw_delay_s(
        self, now_s: float, size_bytes: int, round_trip_s: float, loss_ratio: float
    ) -> float:
        """Return the additional delay of a segment that is sent at `now_s`."""
        packet_count = max(math.ceil(size_bytes / PACKET_BYTES), 1)
        timeout_ratio = 1 - (1 - loss_ratio) ** min(packet_count, TAIL_PACKET_COUNT)
        delay_s, timeout_s, timeout_times_s = 0.0, MIN_TIMEOUT_S + round_trip_s, []
        while self._generator.random() < timeout_ratio:
            delay_s += timeout_s
            timeout_times_s.append(now_s + delay_s)
            timeout_s, timeout_ratio = 2 * timeout_s, REPEATED_LOSS_FACTOR * loss_ratio
        if (acknowledgement_s := now_s + delay_s + round_trip_s) > self._acknowledgement_s:
            self._timeout_times_s, self._acknowledgement_s = timeout_times_s, acknowledgement_s
        # Losses keep the congestion window small, so a longer segment needs a second round trip.
        return delay_s + round_trip_s * (packet_count > TAIL_PACKET_COUNT)

    def count_timeouts(self, now_s: float) -> int:
        """Return the number of consecutive timeouts without an acknowledgement."""
        return sum(time_s <= now_s < self._acknowledgement_s for time_s in self._timeout_times_s)
