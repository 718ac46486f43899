"""Paces bulk transfers and cache updates, so that they build no queue in front of activations."""

from __future__ import annotations

import math

from layerpool.protocol.messages import Assignment

MIN_CHUNK_BYTES = 16 * 2**10
MAX_CHUNK_BYTES = 8 * 2**20

URGENT_DELAY_S = 0.012
STOPPED_PIPELINE_DELAY_S = 0.05
BACKGROUND_DELAY_S = 0.007
BACKGROUND_IDLE_RATIO = 0.4
# A throttled source runs only for a part of each scheduler period. Chunks that outlast the period
# keep its link busy while it is descheduled.
THROTTLED_SOURCE_DELAY_S = 0.15
# The link is idle for a round trip between chunks. Above this round trip, the urgent and the
# background delay grow in proportion, up to the given factor (journal/real-size.md).
SHORT_ROUND_TRIP_S = 0.001
MAX_DELAY_FACTOR = 3.0

MAX_UPDATE_DELAY_S = 0.2
MIN_UPDATE_LINK_SHARE = 0.05
# Two writers' bursts must fit into one follower's link, beside its activations.
MAX_BURST_LINK_SHARE = 0.4
MEAN_RATE_WINDOW_S = 1.0
MEAN_RATE_MARGIN = 1.5


class UpdatePacer:
    """Spreads a standby's updates over the time between them (journal/replication.md).

    The decaying sum of the sizes is an upper bound of the unsent bytes, so the rate sends each
    update within MAX_UPDATE_DELAY_S, unless that takes more than MAX_BURST_LINK_SHARE. Only a
    high mean rate raises that limit.
    """

    def __init__(self) -> None:
        self._recent_bytes = 0.0
        self._mean_rate = 0.0
        self._updated_at_s = -math.inf

    def record_update(self, now_s: float, size_bytes: int, link_bytes_per_s: float) -> float:
        """Return the rate at which to send; unlimited until the link is measured."""
        self._recent_bytes *= math.exp((self._updated_at_s - now_s) / MAX_UPDATE_DELAY_S)
        self._recent_bytes += size_bytes
        self._mean_rate *= math.exp((self._updated_at_s - now_s) / MEAN_RATE_WINDOW_S)
        self._mean_rate += size_bytes / MEAN_RATE_WINDOW_S
        self._updated_at_s = now_s
        link_rate = link_bytes_per_s or math.inf
        max_rate = max(MAX_BURST_LINK_SHARE * link_rate, MEAN_RATE_MARGIN * self._mean_rate)
        rate = min(self._recent_bytes / MAX_UPDATE_DELAY_S, max_rate)
        return max(rate, MIN_UPDATE_LINK_SHARE * link_rate)


class ChunkPacer:
    """Sizes the single outstanding chunk of a transfer, whatever the link's present rate."""

    def __init__(self) -> None:
        self.chunk_bytes = MIN_CHUNK_BYTES
        self.typical_round_trip_s = 0.0
        self._round_trip_s = math.inf

    def record_chunk(
        self,
        size_bytes: int,
        duration_s: float,
        is_urgent: bool,
        source: str,
        assignment: Assignment,
    ) -> float:
        """Adapt `chunk_bytes` to the last chunk, and return the delay before the next."""
        self._round_trip_s = min(self._round_trip_s, duration_s)
        factor = min(max(self.typical_round_trip_s / SHORT_ROUND_TRIP_S, 1.0), MAX_DELAY_FACTOR)
        urgent_delay_s = URGENT_DELAY_S * factor
        if not is_urgent:
            delay_s = BACKGROUND_DELAY_S * factor
        elif source in assignment.degraded_nodes:
            delay_s = THROTTLED_SOURCE_DELAY_S
        else:
            delay_s = STOPPED_PIPELINE_DELAY_S if assignment.is_stopped else urgent_delay_s
        if size_bytes >= self.chunk_bytes // 2:
            ratio = min(max((self._round_trip_s + delay_s) / max(duration_s, 1e-6), 0.7), 1.25)
            # Other traffic also delays a chunk; the floor keeps it from starving the transfer.
            floor_bytes = assignment.link_bytes_per_s * min(delay_s, urgent_delay_s)
            chunk_bytes = max(self.chunk_bytes * ratio, floor_bytes, MIN_CHUNK_BYTES)
            self.chunk_bytes = int(min(chunk_bytes, MAX_CHUNK_BYTES))
        return 0.0 if is_urgent else min(duration_s, 4 * delay_s) * BACKGROUND_IDLE_RATIO
