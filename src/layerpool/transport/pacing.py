"""Paces cache updates, so that they build no queue in front of activations."""

from __future__ import annotations

import math

MAX_UPDATE_DELAY_S = 0.2
MIN_UPDATE_LINK_SHARE = 0.05
# Two writers' bursts must fit into one follower's link, beside its activations.
MAX_BURST_LINK_SHARE = 0.4
MEAN_RATE_WINDOW_S = 1.0
MEAN_RATE_MARGIN = 1.5


class UpdatePacer:
    """Spreads a follower's updates over the time between them (journal/replication.md).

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
