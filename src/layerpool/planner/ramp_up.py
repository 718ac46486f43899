"""The layers that idle nodes fetch, whatever the target.

A target must be reached soon, and each event replaces it. A node that needs minutes for its share
would thus start again and again, although its link delays no other move.
"""

from __future__ import annotations

from typing import NamedTuple

import numpy as np

from layerpool.planner.cost_model import BoolArray
from layerpool.planner.interface import Routes
from layerpool.planner.snapshot import Snapshot

MAX_IDLE_SHARE = 0.35  # of a node's time that the running plan uses


class RampUp(NamedTuple):
    routes: Routes = Routes()  # the best plan if the nodes of `names` needed no transfers
    names: frozenset[str] = frozenset()

    def get_owner_masks(self, snapshot: Snapshot) -> BoolArray:
        """Return by `[route, node, layer]` the layers of those nodes that can still use them."""
        is_included = _find_healthy_nodes(snapshot) & [
            n in self.names for n in snapshot.model.nodes
        ]
        masks = snapshot.get_owner_masks(snapshot.model.encode_routes(self.routes))
        return masks & is_included[:, None]

    def find_pending_nodes(self, snapshot: Snapshot) -> BoolArray:
        is_decode, is_prompt = self.get_owner_masks(snapshot)
        is_missing = ((is_decode | is_prompt) > snapshot.is_loaded) | (
            is_decode > snapshot.is_cached
        )
        return np.asarray(is_missing.any(axis=1))


def find_idle_nodes(snapshot: Snapshot) -> BoolArray:
    """Shares are those of the typical owner, since all nodes wait while one is throttled."""
    if not (snapshot.prediction and snapshot.view.demand.running_count):
        return np.zeros(len(snapshot.nodes), np.bool_)
    busy_s = snapshot.prediction.busy_s.sum(axis=0)
    is_idle: BoolArray = busy_s < MAX_IDLE_SHARE * np.median(busy_s[busy_s > 0])
    return is_idle & _find_healthy_nodes(snapshot)


def _find_healthy_nodes(snapshot: Snapshot) -> BoolArray:
    model = snapshot.model
    return ~(snapshot.is_leaving | model.is_degraded | model.has_slow_port)
