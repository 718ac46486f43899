"""Corrects the predicted cost of draft tokens by the round trips of the rows that had them.

The planner's cost is linear, but a real kernel hides a few tokens behind the reading of its
weights. So the first draft tokens can cost half as much as it predicts.
"""

from __future__ import annotations

from dataclasses import dataclass

AVERAGED_SAMPLE_COUNT = 200
PRIOR_VARIANCE = 0.15  # the sum of squares that the prediction's own shape counts as
MAX_DEVIATION_RATIO = 1.5  # of one sample from the fit; a stall is no cost of its draft
MIN_SLOPE_RATIO, MAX_SLOPE_RATIO = 0.25, 4.0


@dataclass
class RoundTripFit:
    """A least-squares line through the recent round trips, over their predicted added time.

    Both are multiples of the predicted round trip without drafts.
    """

    count: int = 0
    mean_added: float = 0.0
    mean_measured: float = 1.0
    variance: float = 0.0
    covariance: float = 0.0

    def record_round_trip(self, added: float, measured: float) -> None:
        if self.count:
            base_factor, added_factor = self.compute_factors()
            expected = base_factor + added_factor * added
            measured = min(measured, MAX_DEVIATION_RATIO * expected)
        self.count = min(self.count + 1, AVERAGED_SAMPLE_COUNT)
        weight = 1 / self.count
        added_error, measured_error = added - self.mean_added, measured - self.mean_measured
        self.mean_added += weight * added_error
        self.mean_measured += weight * measured_error
        self.variance = (1 - weight) * (self.variance + weight * added_error**2)
        self.covariance = (1 - weight) * (self.covariance + weight * added_error * measured_error)

    def compute_factors(self) -> tuple[float, float]:
        """Return the factors of the predicted time without drafts, and of what they add."""
        ratio = max(self.mean_measured / (1 + self.mean_added), 1e-3)
        slope = (self.count * self.covariance + PRIOR_VARIANCE * ratio) / (
            self.count * self.variance + PRIOR_VARIANCE
        )
        slope = min(max(slope, MIN_SLOPE_RATIO * ratio), MAX_SLOPE_RATIO * ratio)
        return max(self.mean_measured - slope * self.mean_added, ratio / MAX_SLOPE_RATIO), slope
