"""What sets of a pool's nodes can serve, and how fast they are."""

from __future__ import annotations

import math
from collections.abc import Collection, Iterable, Mapping
from statistics import median

from layerpool.models.interface import ModelManifest
from layerpool.planner.estimation.layer_costs import predict_nominal_duration_s
from layerpool.planner.interface import PoolNodeView
from layerpool.planner.memory import can_serve_during_drains
from layerpool.planner.packing import can_hold_model

MIN_RELATIVE_RATE = 0.25  # a node with less of the median speed or link rate adds no capacity
MAX_SWITCH_SPEED_RATIO = 1.15  # to the mean; up to it, a pipeline takes more nodes of its switches


class PoolNodes:
    """The inputs of a division. A name that is not in `views` is that of an absent member."""

    def __init__(
        self,
        manifest: ModelManifest,
        views: dict[str, PoolNodeView],
        draining_names: Collection[str],
        drained_layers: Mapping[str, Collection[int]],
        fixed_count: int | None,
    ) -> None:
        self.manifest, self.views, self.fixed_count = manifest, views, fixed_count
        self.draining_names = frozenset(draining_names)
        self.movable_names = views.keys() - draining_names  # only they may change pipeline
        self._drained_layers = drained_layers
        self.speeds = {
            name: 1 / predict_nominal_duration_s(view.cost) for name, view in views.items()
        }
        self._median_speed = median(self.speeds.values() or [1.0])
        link_rates = [view.link_bytes_per_s for view in views.values() if view.link_bytes_per_s]
        min_link_rate = MIN_RELATIVE_RATE * median(link_rates or [0.0])
        for name, view in views.items():
            is_slow = self.speeds[name] < MIN_RELATIVE_RATE * self._median_speed
            if is_slow or 0 < view.link_bytes_per_s < min_link_rate or name in draining_names:
                self.speeds[name] = 0.0

    def can_serve(self, members: Iterable[str]) -> bool:
        memory_bytes = {
            name: self.views[name].memory_bytes for name in members if name in self.views
        }
        token_count = self.manifest.min_context_tokens
        return can_serve_during_drains(
            self.manifest, memory_bytes, self._drained_layers, token_count
        )

    def can_serve_full_context(self, members: Iterable[str], token_count: int | None = 0) -> bool:
        """Return whether `members` can hold the longest request, and `token_count` tokens.

        This is the condition for dividing nodes.
        """
        if token_count is None:  # the pipeline's leader has not counted its streams
            return False
        sizes = (self.views[name].memory_bytes for name in members if name in self.movable_names)
        token_count = max(token_count, self.manifest.max_context_tokens)
        return can_hold_model(self.manifest, sizes, token_count)

    def can_serve_after_drains(self, members: Iterable[str]) -> bool:
        return self.can_serve(name for name in members if name not in self.draining_names)

    def blocks_drain(self, members: Collection[str]) -> bool:
        """Return whether `members` need a draining node that the whole pool does not need."""
        return (
            not self.draining_names.isdisjoint(members)
            and self.can_serve(members)
            and not self.can_serve_after_drains(members)
            and self.can_serve_after_drains(self.views)
        )

    def sum_speeds(self, members: Iterable[str]) -> float:
        """Return the total speed. A briefly absent member counts as a typical node."""
        return math.fsum(self.speeds.get(name, self._median_speed) for name in members)

    def list_useful_nodes(self, members: Iterable[str]) -> list[str]:
        return [name for name in members if self.speeds.get(name)]

    def distribute_nodes(self, names: list[str], pipelines: list[list[str]]) -> None:
        """Add each node, fastest first, to a pipeline with little speed that lacks its layers.

        If they are on several switches, each switch's nodes stay together as far as possible.
        """
        if not names:
            return
        speeds = [self.sum_speeds(members) for members in pipelines]
        is_serving = [self.can_serve_full_context(members) for members in pipelines]
        member_views = [
            [self.views[name] for name in members if name in self.views] for members in pipelines
        ]
        stored_layers = [
            set[int]().union(*(view.disk_layers for view in views)) for views in member_views
        ]
        switches = [{view.switch for view in views} for views in member_views]
        is_mixed = len({self.views[name].switch for name in names}.union(*switches)) > 1
        mean_speed = (sum(speeds) + self.sum_speeds(names)) / len(pipelines)
        for view in sorted(
            (self.views[name] for name in names),
            key=lambda view: (view.switch, -self.speeds[view.name], -view.memory_bytes, view.name),
        ):
            name, disk_layers = view.name, view.disk_layers
            indexes = [
                index
                for index in range(len(pipelines) if is_mixed and view.switch else 0)
                if view.switch in switches[index]
                and speeds[index] < MAX_SWITCH_SPEED_RATIO * mean_speed
            ]
            indexes = indexes or [index for index, flag in enumerate(is_serving) if not flag]
            indexes = indexes or list(range(len(pipelines)))
            max_speed = min(speeds[index] for index in indexes) + self.speeds[name] / 2
            index = min(
                (index for index in indexes if speeds[index] <= max_speed),
                key=lambda index: (-len(disk_layers - stored_layers[index]), speeds[index]),
            )
            switches[index].add(view.switch)
            pipelines[index].append(name)
            speeds[index] += self.speeds[name]
            stored_layers[index] |= disk_layers
            is_serving[index] = is_serving[index] or self.can_serve_full_context(pipelines[index])

    def divide_nodes(self, names: list[str], max_count: int, is_first: bool) -> list[list[str]]:
        """Return as many new pipelines of `names` as can serve, up to `max_count`.

        If `is_first`, a single one need not hold the longest request.
        """
        for count in range(min(max_count, len(names)), 0, -1):
            pipelines: list[list[str]] = [[] for _ in range(count)]
            self.distribute_nodes(names, pipelines)
            can_serve = self.can_serve if is_first and count == 1 else self.can_serve_full_context
            if all(map(can_serve, pipelines)):
                return pipelines
        return []
