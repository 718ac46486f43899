"""The link rates and the round trip to plan for."""

from __future__ import annotations

from statistics import median

from layerpool.planner.estimation.window import WindowMaximum
from layerpool.planner.interface import PipelineView
from layerpool.planner.parameters import PlannerParameters

DEFAULT_LINK_BYTES_PER_S = 117e6  # until a link is measured
MAX_ROUND_TRIP_S = 0.05


class NetworkEstimator:
    """A plan lasts for minutes, so it counts on no more than the typical link's recent worst."""

    def __init__(self, parameters: PlannerParameters) -> None:
        self.round_trip_s = 0.0  # typical, between workers
        self._byte_times_s = WindowMaximum(2 * parameters.load_window_s)
        self._link_rates: dict[str, float] = {}
        self._recorded_s = self._measured_s = 0.0

    def record_view(self, now_s: float, view: PipelineView) -> None:
        elapsed_s, self._recorded_s = min(now_s - self._recorded_s, 1.0), now_s
        self._measured_s += elapsed_s * view.is_rebalancing_enabled
        self._link_rates = {name: node.link_bytes_per_s for name, node in view.nodes.items()}
        if rates := [rate for rate in self._link_rates.values() if rate]:
            self._byte_times_s.record_value(self._measured_s, 1 / median(rates))
        round_trips_s = [node.round_trip_s for node in view.nodes.values() if node.round_trip_s]
        self.round_trip_s = min(median(round_trips_s or [0.0]), MAX_ROUND_TRIP_S)

    def get_link_rate(self, node: str) -> float:
        byte_s = self._byte_times_s.value
        typical_rate = 1 / byte_s if byte_s else DEFAULT_LINK_BYTES_PER_S
        return min(self._link_rates.get(node) or typical_rate, typical_rate)
