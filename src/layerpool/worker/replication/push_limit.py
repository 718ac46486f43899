"""Keeps the pushes for a worker's standbys from filling its incoming link. No I/O.

The flows on a full link get equal shares, so activations would get too little beside many sources.
"""

from __future__ import annotations

import math
from collections.abc import Collection, Sequence

from layerpool.protocol.plans import Holding

WINDOW_S = 1.0
ACTIVATION_DECAY_S = 10.0  # of the activations' peak rate; the rest of the link is the budget
MIN_BUDGET_SHARE = 0.25  # of the link
PACED_PUSH_SHARE = 0.9  # of the budget: the most that the sources may send together
MAX_PUSH_SHARE = 0.7  # above it for FULL_WINDOW_COUNT windows, standbys are suspended
RESUMPTION_PUSH_SHARE = 0.55  # up to which suspended standbys resume; above it, pacing starts
FULL_WINDOW_COUNT = 4  # a suspended standby needs a copy, while pacing only delays a burst
PACING_DURATION_S = 10.0
MIN_SOURCE_COUNT = 3  # fewer leave the activations a third of a full link
MAX_FULL_SUSPENSION_S = 30.0  # of a holding with weights, which a move may wait for


class PushLimiter:
    def __init__(self) -> None:
        self.suspended_at_s: dict[int, float] = {}  # by layer, in the order of suspension
        self.max_bytes_per_s = math.inf  # of all pushes together
        self._window_start_s = -math.inf
        self._received_bytes = 0
        self._source_names: set[str] = set()
        self._activation_bytes = 0
        self._activation_bytes_per_s = 0.0  # the decaying peak of the windows
        self._paced_until_s = -math.inf
        self._full_window_count = 0

    def record_activations(self, size_bytes: int) -> None:
        self._activation_bytes += size_bytes

    def record_push(self, source_name: str, size_bytes: int) -> None:
        self._received_bytes += size_bytes
        self._source_names.add(source_name)

    def is_due(self, now_s: float) -> bool:
        return now_s - self._window_start_s >= WINDOW_S

    def update_suspensions(
        self,
        now_s: float,
        link_bytes_per_s: float,
        standbys: Sequence[Holding],
        live_layers: Collection[int],
    ) -> None:
        """End the window. The last of `standbys` that is in `live_layers` is suspended first."""
        duration_s, source_count = now_s - self._window_start_s, len(self._source_names)
        budget_bytes_per_s = self._update_budget(duration_s, link_bytes_per_s or math.inf)
        share = self._received_bytes / duration_s / budget_bytes_per_s
        if share > RESUMPTION_PUSH_SHARE and source_count >= MIN_SOURCE_COUNT:
            self._paced_until_s = now_s + PACING_DURATION_S
        is_paced = now_s < self._paced_until_s
        self.max_bytes_per_s = PACED_PUSH_SHARE * budget_bytes_per_s if is_paced else math.inf
        self._window_start_s, self._received_bytes, self._source_names = now_s, 0, set()
        timeouts_s = {
            holding.layer: MAX_FULL_SUSPENSION_S if holding.has_weights else math.inf
            for holding in standbys
        }
        suspended = self.suspended_at_s = {
            layer: time_s
            for layer, time_s in self.suspended_at_s.items()
            if now_s - time_s < timeouts_s.get(layer, 0.0)
        }
        layers = [holding.layer for holding in standbys if holding.layer in live_layers]
        fitting_count = len(layers) * RESUMPTION_PUSH_SHARE / share if share else math.inf
        self._full_window_count = self._full_window_count + 1 if share > MAX_PUSH_SHARE else 0
        if self._full_window_count >= FULL_WINDOW_COUNT and source_count >= MIN_SOURCE_COUNT:
            self._full_window_count = 0
            suspended |= dict.fromkeys(reversed(layers[math.ceil(fitting_count) :]), now_s)
        elif share < RESUMPTION_PUSH_SHARE:
            for _ in range(math.ceil(min(max(fitting_count - len(layers), 1), len(suspended)))):
                suspended.popitem()

    def _update_budget(self, duration_s: float, link_bytes_per_s: float) -> float:
        """Return the rate that the activations leave, after a window of `duration_s`."""
        self._activation_bytes_per_s = max(
            self._activation_bytes / duration_s,
            self._activation_bytes_per_s * math.exp(-duration_s / ACTIVATION_DECAY_S),
        )
        self._activation_bytes = 0
        free_bytes_per_s = link_bytes_per_s - self._activation_bytes_per_s
        return max(free_bytes_per_s, MIN_BUDGET_SHARE * link_bytes_per_s)
