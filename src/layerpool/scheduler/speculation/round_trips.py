"""Measures the cost of a draft token, as a share of a round trip without drafts.

The planner's cost is linear, but a real kernel hides a few tokens behind the reading of its
weights, so its prediction errs by a factor of 2 either way. See journal/speculation.md.
"""

from __future__ import annotations

from dataclasses import dataclass

DECAY = 1 - 1 / 300  # for each round trip
PRIOR_WEIGHT = 3.0  # in pairs of round trips that differ by one draft token
MAX_DURATION_RATIO = 1.5  # beyond what the difference of two drafts can explain
MIN_PRIOR_SHARE = 0.25  # a few noisy pairs must not make drafts look free


@dataclass
class RoundTripFit:
    """Solves `duration = base * (1 + ratio * draft_count)` for consecutive round trips.

    Each pair has its own base, so a change of a node's speed or of the context disturbs only one.
    """

    last_count: float = 0.0
    last_duration_s: float = 0.0
    numerator: float = 0.0
    denominator: float = 0.0

    def record_round_trip(self, draft_count: float, duration_s: float) -> None:
        """Update the fit of a round trip's duration against its count of drafts.

        `draft_count` is the mean of the microbatch's rows.
        """
        (short_count, short_s), (long_count, long_s) = sorted(
            [(self.last_count, self.last_duration_s), (draft_count, duration_s)]
        )
        self.last_count, self.last_duration_s = draft_count, duration_s
        self.numerator *= DECAY
        self.denominator *= DECAY
        max_ratio = MAX_DURATION_RATIO * (1 + long_count) / (1 + short_count)
        if short_s / MAX_DURATION_RATIO < long_s < max_ratio * short_s:  # otherwise, a stall
            weight = (long_count - short_count) / (short_s + long_s) * 2
            self.numerator += weight * (long_s - short_s)
            self.denominator += weight * (short_s * long_count - long_s * short_count)

    def estimate_ratio(self, prior_ratio: float) -> float:
        numerator = self.numerator + PRIOR_WEIGHT * prior_ratio
        ratio = numerator / max(self.denominator + PRIOR_WEIGHT, 1e-9)
        return min(max(ratio, MIN_PRIOR_SHARE * prior_ratio), 1.0)
