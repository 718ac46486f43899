"""The link rates, the topology and the round trip to plan for."""

from __future__ import annotations

from statistics import median

from layerpool.planner.interface import PipelineView
from layerpool.planner.parameters import PlannerParameters
from layerpool.planner.topology import Topology, create_topology

DEFAULT_LINK_BYTES_PER_S = 117e6  # until a link is measured
MAX_ROUND_TRIP_S = 0.05
SLOW_PORT_RATIO = 0.3  # of the typical rate; other traffic can halve the measurement of a port


class NetworkEstimator:
    """A plan lasts for minutes, so it counts on no more than the typical link's recent average."""

    def __init__(self, parameters: PlannerParameters) -> None:
        self.round_trip_s = 0.0  # typical, between workers
        self._window_s = parameters.load_window_s
        self._byte_s = self._average_byte_s = 0.0  # of the typical link; 0 until it is measured
        self._link_rates: dict[str, float] = {}
        self._uplinks: dict[str, tuple[str, float]] = {}  # by node: its switch and uplink rate
        self._recorded_s = self._measured_s = 0.0

    def record_view(self, now_s: float, view: PipelineView) -> None:
        elapsed_s, self._recorded_s = min(now_s - self._recorded_s, 1.0), now_s
        self._link_rates = {name: node.link_bytes_per_s for name, node in view.nodes.items()}
        self._uplinks = {
            node.name: (node.switch, node.uplink_bytes_per_s) for node in view.nodes.values()
        }
        if rates := sorted(rate for rate in self._link_rates.values() if rate):
            self._byte_s = 1 / rates[len(rates) * 3 // 4]
            if view.is_rebalancing_enabled and elapsed_s > 0:
                self._measured_s = min(self._measured_s + elapsed_s, self._window_s)
                weight = elapsed_s / self._measured_s
                self._average_byte_s += weight * (self._byte_s - self._average_byte_s)
        round_trips_s = [node.round_trip_s for node in view.nodes.values() if node.round_trip_s]
        self.round_trip_s = min(median(round_trips_s or [0.0]), MAX_ROUND_TRIP_S)

    def get_link_rate(self, node: str) -> float:
        typical_rate = self._get_typical_rate()
        return min(self._link_rates.get(node) or typical_rate, typical_rate)

    def has_slow_port(self, node: str) -> bool:
        return self.get_link_rate(node) < SLOW_PORT_RATIO * self._get_typical_rate()

    def get_topology(self, nodes: list[str]) -> Topology:
        uplinks = [self._uplinks.get(node, ("", 0.0)) for node in nodes]
        return create_topology(uplinks, self._get_typical_rate())

    def _get_typical_rate(self) -> float:
        byte_s = max(self._byte_s, self._average_byte_s)
        return 1 / byte_s if byte_s else DEFAULT_LINK_BYTES_PER_S
