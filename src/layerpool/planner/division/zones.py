"""Decides how many pipelines a pool has, and on which switches (journal/pool-division.md).

A zone is a set of nodes that form pipelines among themselves: a switch with enough nodes for one,
or all other nodes together.
"""

from __future__ import annotations

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping

from layerpool.models.interface import ModelManifest
from layerpool.planner.interface import PoolNodeView

SHARED_ZONE = ""

PIPELINE_NODE_COUNT = 16
"""The least number of nodes per pipeline for which the pool adds a pipeline.

By the planner's cost model, 300 nodes deliver 8,354 tokens/s with 10 per pipeline, 8,708 with 16,
8,139 with 20 and 7,520 with 40.
"""
MIN_PIPELINE_NODE_COUNT = 9  # a dissolution idles its nodes for minutes, so small pipelines stay
SWITCH_NODE_DEFICIT = 4  # a switch may lack this many nodes of a further pipeline
COPY_COUNT = 2.75  # of each layer with its cache: the owner's and the standbys'
LONG_PIPELINE_NODE_COUNT, LONG_COPY_COUNT = 20, 2.0  # with little memory, speed beats a third copy
CACHE_TOKENS_PER_NODE = 22_000  # at peak load, with headroom
SHRINK_RATIO = 0.75  # pipelines are dissolved below this share of the memory to add one


class Zones:
    """`counts` has each zone's target number of pipelines; their sum is at least 1.

    `speeds` is 0 for the nodes that add no capacity. `pipelines` has the members of each active
    pipeline, including absent ones, which are not in `nodes`.
    """

    def __init__(
        self,
        manifest: ModelManifest,
        nodes: Mapping[str, PoolNodeView],
        speeds: Mapping[str, float],
        pipelines: Collection[Collection[str]],
        fixed_count: int | None,
    ) -> None:
        self._manifest, self._nodes, self._pipelines = manifest, nodes, pipelines
        self._useful = [view for name, view in nodes.items() if speeds[name] > 0]
        self._home_zones: list[str] = []  # if empty, any zone can be a pipeline's home
        self._switches = {view.switch for view in self._useful}
        if len(self._switches) == 1:
            self._switches = set()
        self._switches = {zone for zone, count in self._count_pipelines().items() if count and zone}
        self.counts = self._count_pipelines()
        if fixed_count is not None and fixed_count < sum(map(bool, self.counts.values())):
            self._switches, self.counts = set(), {SHARED_ZONE: 0}
        if not any(self.counts.values()):
            self.counts[SHARED_ZONE] = 1
        if fixed_count is not None:
            self._apportion_pipelines(fixed_count, speeds)

    def get_zone(self, name: str) -> str:
        switch = self._nodes[name].switch
        return switch if switch in self._switches else SHARED_ZONE

    def find_home(self, members: Iterable[str]) -> str:
        """Return the zone of a pipeline: that of most of its present `members`.

        A fixed count is divided among some zones, and every pipeline counts for one of them.
        """
        counts = Counter(self.get_zone(name) for name in members if name in self._nodes)
        return max(self._home_zones or sorted(counts), key=counts.__getitem__, default=SHARED_ZONE)

    def _count_pipelines(self) -> dict[str, int]:
        """Keep each zone's present number while its nodes support no more, and not far fewer."""
        views, pipelines = defaultdict(list), defaultdict(list)
        for view in self._useful:
            views[self.get_zone(view.name)].append(view)
        for members in self._pipelines:
            pipelines[self.find_home(members)].append(members)
        counts = {}
        for zone in sorted({SHARED_ZONE, *self._switches}):
            memory_bytes = [view.memory_bytes for view in views[zone]]
            full, reduced = (
                self._count_model_copies(memory_bytes, count)
                for count in (COPY_COUNT, LONG_COPY_COUNT)
            )
            node_count = len(memory_bytes) + SWITCH_NODE_DEFICIT * bool(zone)
            supported = max(
                min(node_count / PIPELINE_NODE_COUNT, full),
                min(node_count / LONG_PIPELINE_NODE_COUNT, reduced),
            )
            tolerated = max(
                min(len(memory_bytes) / MIN_PIPELINE_NODE_COUNT, full / SHRINK_RATIO),
                supported / SHRINK_RATIO * (len(memory_bytes) >= MIN_PIPELINE_NODE_COUNT),
            )
            absent_count = sum(
                name not in self._nodes for pipeline in pipelines[zone] for name in pipeline
            )
            tolerated += absent_count / MIN_PIPELINE_NODE_COUNT
            counts[zone] = max(int(supported), min(len(pipelines[zone]), int(tolerated)), 0)
        return counts

    def _count_model_copies(self, memory_bytes: list[int], copy_count: float) -> float:
        """Return how many pipelines fit, with `copy_count` copies of their weights and cache."""
        manifest = self._manifest
        cache_bytes = CACHE_TOKENS_PER_NODE * manifest.layer_count * manifest.cache_bytes_per_token
        spare_bytes = sum(size / copy_count - cache_bytes for size in memory_bytes)
        return spare_bytes / max(manifest.weight_bytes, 1)

    def _apportion_pipelines(self, total_count: int, speeds: Mapping[str, float]) -> None:
        """Start from the present numbers, so that a node's arrival moves no pipeline."""
        zone_speeds = dict.fromkeys((zone for zone, count in self.counts.items() if count), 0.0)
        for view in self._useful:
            if (zone := self.get_zone(view.name)) in zone_speeds:
                zone_speeds[zone] += speeds[view.name]
        self._home_zones = list(zone_speeds)
        homes, counts = Counter(map(self.find_home, self._pipelines)), self.counts
        counts |= {zone: max(homes[zone], 1) for zone in zone_speeds}
        while sum(counts.values()) < total_count:
            counts[max(zone_speeds, key=lambda zone: zone_speeds[zone] / (counts[zone] + 1))] += 1
        while sum(counts.values()) > total_count:
            zones = (zone for zone in zone_speeds if counts[zone] > 1)
            counts[min(zones, key=lambda zone: zone_speeds[zone] / counts[zone])] -= 1
