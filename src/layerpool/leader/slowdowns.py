"""Shows changes of speed in the status while rebalancing is off. No I/O."""

from __future__ import annotations

import math

from layerpool.planner.pipeline import PipelinePlanner
from layerpool.protocol.measurements import StageSample

WINDOW_S = 1.0  # of compute time
MIN_SPEED_RATIO = 2.0  # a smaller change may be an error of the prediction


class SlowdownMonitor:
    """Compares samples with the planner's estimates, which do not change meanwhile."""

    def __init__(self, planner: PipelinePlanner) -> None:
        self._planner = planner
        self._durations_s: dict[str, tuple[float, float]] = {}  # measured and predicted, by node

    def remove_samples(self, node: str) -> None:
        self._durations_s.pop(node, None)

    def record_samples(self, node: str, samples: list[StageSample]) -> None:
        measured_s, predicted_s = self._durations_s.get(node, (0.0, 0.0))
        for sample in samples:
            duration_s = sum(sample.layer_durations_s)
            decay = math.exp(-duration_s / WINDOW_S)
            measured_s = measured_s * decay + duration_s
            predicted_s = predicted_s * decay + self._planner.predict_duration_s(node, sample)
        self._durations_s[node] = measured_s, predicted_s

    def describe_speed(self, node: str, speed: float | None) -> tuple[float | None, bool]:
        """Return the planner's `speed` as the samples correct it, and whether `node` is slow."""
        is_degraded = self._planner.is_degraded(node)
        measured_s, predicted_s = self._durations_s.get(node, (0.0, 0.0))
        if speed is not None and measured_s > WINDOW_S / 2:
            if measured_s > MIN_SPEED_RATIO * predicted_s:
                return speed * predicted_s / measured_s, True
            if is_degraded and predicted_s > MIN_SPEED_RATIO * measured_s:
                return min(speed * predicted_s / measured_s, 1.0), False
        return speed, is_degraded
