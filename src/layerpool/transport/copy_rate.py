"""Finds the rate that the path of a copy has left, from the delay of its chunks. No I/O.

It needs no estimate of a link, and also yields to the traffic of a shared uplink
(journal/copy-rate.md).
"""

from __future__ import annotations

import math

INTERVAL_S = 0.15
MIN_INTERVAL_CHUNK_COUNT = 3
GROWTH_FACTOR = 1.02  # in each interval
FAST_GROWTH_FACTOR = 1.2  # until the first queue, and back to the backoff from an earlier one
LIMIT_DECAY_FACTOR = 0.85  # for each queue at a lower rate
BACKOFF_FACTOR = 0.8
MIN_USED_RATIO = 0.7  # of the rate; a copy that delivers less has another limit, and does not grow
MAX_BACKOFF_DIVISOR = 3.0
PACING_FACTOR = 1.15  # so that a chunk has left its source's socket before the next is requested
PROCESSING_S_PER_BYTE = 1.5e-9  # at both ends; a chunk in flight spends this time off the link


class CopyRate:
    """For one connection. Only a queue that every chunk of an interval meets lowers the rate."""

    def __init__(self) -> None:
        self.bytes_per_s = 0.0  # 0 until the first interval has ended
        self._fast_growth_limit = math.inf
        self._paced_until_s = -math.inf  # when the last chunk would have left an idle link
        self._start_s = self._min_delay_s = math.inf  # of the present interval
        self._received_bytes = self._chunk_count = 0

    def record_chunk(
        self,
        sent_s: float,
        received_s: float,
        size_bytes: int,
        bytes_per_s: float,
        max_delay_s: float,
    ) -> None:
        """Record a received chunk, and adjust the rate.

        `bytes_per_s` is the rate at which the chunk was requested.
        """
        pacing_s = size_bytes / (PACING_FACTOR * bytes_per_s)
        self._paced_until_s = max(self._paced_until_s, sent_s) + pacing_s
        delay_s = received_s - self._paced_until_s - size_bytes * PROCESSING_S_PER_BYTE
        self._min_delay_s = min(self._min_delay_s, delay_s)
        self._start_s = min(self._start_s, sent_s)
        self._received_bytes += size_bytes
        self._chunk_count += 1
        duration_s = received_s - self._start_s
        if duration_s < INTERVAL_S or self._chunk_count < MIN_INTERVAL_CHUNK_COUNT:
            return
        delivered_rate = min(self._received_bytes / duration_s, bytes_per_s)
        if self._min_delay_s > max_delay_s:
            rate = max(BACKOFF_FACTOR * delivered_rate, bytes_per_s / MAX_BACKOFF_DIVISOR)
            limit = LIMIT_DECAY_FACTOR * self._fast_growth_limit
            self.bytes_per_s = rate
            self._fast_growth_limit = max(rate, limit) if limit < math.inf else rate
        elif delivered_rate >= MIN_USED_RATIO * bytes_per_s:
            fast_rate = min(FAST_GROWTH_FACTOR * bytes_per_s, self._fast_growth_limit)
            self.bytes_per_s = max(GROWTH_FACTOR * bytes_per_s, fast_rate)
        self._start_s, self._min_delay_s = received_s, math.inf
        self._received_bytes = self._chunk_count = 0
