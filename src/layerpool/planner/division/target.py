"""The division that a pool has once all its pending moves have ended, and the cost of it."""

from __future__ import annotations

import math
from collections.abc import Iterable, Mapping
from functools import cached_property
from typing import NamedTuple

from layerpool.planner.division.nodes import PoolNodes
from layerpool.planner.division.zones import Zones

Pipelines = dict[int, list[str]]  # the members of each, by its id


class DivisionCost(NamedTuple):
    """Compared in the order of its fields. It depends only on the nodes and the division."""

    blocked_drain_count: int  # of pipelines that need a draining member
    count_error: int  # pipelines that the zones lack, or have too many
    remote_node_count: int  # that serve in another zone's pipeline
    squared_speed_sum: float  # lowest for pipelines of equal speed


class Division:
    def __init__(self, nodes: PoolNodes, pipelines: Pipelines) -> None:
        self.pipelines = pipelines
        self.zones = Zones(
            nodes.manifest, nodes.views, nodes.speeds, pipelines.values(), nodes.fixed_count
        )
        self.homes = {key: self.zones.find_home(members) for key, members in pipelines.items()}
        self._nodes = nodes

    @cached_property
    def cost(self) -> DivisionCost:
        nodes = self._nodes
        return DivisionCost(
            sum(map(nodes.blocks_drain, self.pipelines.values())),
            sum(abs(self.count_missing_pipelines(zone)) for zone in self.zones.counts),
            sum(
                self.zones.get_zone(name) != self.homes[key]
                for key, members in self.pipelines.items()
                for name in nodes.list_useful_nodes(members)
            ),
            math.fsum(nodes.sum_speeds(members) ** 2 for members in self.pipelines.values()),
        )

    def list_pipeline_ids(self, zone: str) -> list[int]:
        return [key for key, home in self.homes.items() if home == zone]

    def count_missing_pipelines(self, zone: str) -> int:
        return self.zones.counts.get(zone, 0) - len(self.list_pipeline_ids(zone))

    def filter_nodes(self, names: Iterable[str], zone: str) -> list[str]:
        views = self._nodes.views
        return [name for name in names if name in views and self.zones.get_zone(name) == zone]

    def get_pipeline_size(self, zone: str) -> int:
        node_count = len(self.filter_nodes(self._nodes.movable_names, zone))
        return max(1, node_count // max(self.zones.counts.get(zone, 0), 1))

    def move_nodes(self, moves: Mapping[int, list[str]]) -> Pipelines:
        """Return the pipelines after `moves`, which has the nodes that each pipeline receives."""
        moved_names = {name for names in moves.values() for name in names}
        pipelines = {
            key: [name for name in members if name not in moved_names]
            for key, members in self.pipelines.items()
        }
        return pipelines | {key: pipelines.get(key, []) + names for key, names in moves.items()}


def get_pipeline_ids(pipelines: Pipelines) -> dict[str, int]:
    return {name: key for key, members in pipelines.items() for name in members}
