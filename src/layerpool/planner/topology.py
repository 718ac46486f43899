"""The network as a tree: each node's switch, and the traffic that crosses each uplink."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import ArrayLike, NDArray

UPLINK_SHARE = 0.8  # that the pool may use; the rest is left to the office


@dataclass(frozen=True)
class Topology:
    switches: NDArray[np.int64]  # by node: an index into `uplink_rates`
    uplink_rates: NDArray[np.float64]  # usable bytes per second each way; infinite for the core

    @property
    def has_uplinks(self) -> bool:
        """Whether traffic between two nodes can cross an uplink."""
        return len(self.uplink_rates) > 1

    @property
    def members(self) -> NDArray[np.bool_]:
        """By `[switch, node]`."""
        members: NDArray[np.bool_] = self.switches == np.arange(len(self.uplink_rates))[:, None]
        return members

    def sum_uplink_s(
        self, sources: NDArray[np.int64], destinations: NDArray[np.int64], sizes: ArrayLike
    ) -> NDArray[np.float64]:
        """Return the time of transfers by `[outgoing or incoming, switch, plan]`.

        `sources` and `destinations` are nodes, and `sizes` bytes, with the plan as the first axis.
        """
        ends = self.switches[np.array(np.broadcast_arrays(sources, destinations))]
        plan_count, switch_count = ends.shape[1], len(self.uplink_rates)
        weights = np.multiply(ends[0] != ends[1], sizes).ravel()
        cells = ends.reshape(2, plan_count, -1) * plan_count + np.arange(plan_count)[:, None]
        sums = np.array(
            [np.bincount(indexes.ravel(), weights, switch_count * plan_count) for indexes in cells]
        )
        return sums.reshape(2, switch_count, plan_count) / self.uplink_rates[:, None]


def create_topology(uplinks: Sequence[tuple[str, float]], port_rate: float) -> Topology:
    """Return the topology of nodes and switches.

    `uplinks` has each node's switch and its rate. An unknown rate is assumed as `port_rate`.
    """
    rates = {name: (rate or port_rate) * UPLINK_SHARE if name else np.inf for name, rate in uplinks}
    names = sorted(rates)
    return Topology(
        np.array([names.index(name) for name, _ in uplinks]),
        np.array([rates[name] for name in names]),
    )
