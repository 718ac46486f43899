"""Divides a pool into pipelines, and adapts the division as nodes join and leave."""

from __future__ import annotations

from bisect import bisect_left
from collections.abc import Iterable
from dataclasses import dataclass, field
from statistics import median

from layerpool.models.interface import ModelManifest
from layerpool.planner.cost_model import predict_nominal_duration_s
from layerpool.planner.interface import PoolNodeView
from layerpool.planner.memory import can_hold_model
from layerpool.protocol.plans import PipelineMembers, PoolLayout

PIPELINE_NODE_COUNT = 16
"""The least number of nodes per pipeline for which the pool adds a pipeline.

Short pipelines lose less to whole layers, but their standbys cannot absorb a fault. In the fluid
model, 300 nodes deliver 6,576 tokens/s with 25 per pipeline, 7,100 with 16, and 7,289 with 12.
After a crash, every pipeline of 17 or more tested was back at 80% within 10 s; with 12 nodes,
between 17% and 67% of the crashes took longer. See journal/planner.md.
"""

SHRINK_RATIO = 0.75  # pipelines are dissolved below this share of the nodes or memory to add one
COPY_COUNT = 2.75  # of each layer with its cache: the owner's and the standbys'
CACHE_TOKENS_PER_NODE = 22_000  # at peak load, with headroom
MIN_RELATIVE_RATE = 0.25  # a node with less of the median speed or link rate adds no capacity
ABSENCE_TIMEOUT_S = 120.0
RESTART_TIMEOUT_S = 10.0  # wait for absent members before merging pipelines of which none can run
IMBALANCE_RATIO = 1.6  # of total speeds, above which a node changes pipeline


def count_missing_bytes(manifest: ModelManifest, memory_bytes: list[int]) -> int:
    """Return the least memory of one more node with which the nodes can hold the model."""
    token_count = manifest.min_context_tokens
    cache_bytes = manifest.layer_count * token_count * manifest.cache_bytes_per_token
    return bisect_left(
        range(manifest.weight_bytes + cache_bytes),
        True,
        key=lambda added_bytes: can_hold_model(manifest, [*memory_bytes, added_bytes], token_count),
    )


@dataclass
class _Pipeline:
    nodes: list[str] = field(default_factory=list)
    leaving_nodes: list[str] = field(default_factory=list)
    is_dissolving: bool = False

    @property
    def staying_nodes(self) -> list[str]:
        return [node for node in self.nodes if node not in self.leaving_nodes]


class _PoolPlanner:
    def __init__(
        self, layout: PoolLayout, nodes: dict[str, PoolNodeView], manifest: ModelManifest
    ) -> None:
        self.nodes, self.manifest = nodes, manifest
        self.next_pipeline_id = layout.next_pipeline_id
        self.pipelines = {
            pipeline_id: _Pipeline(list(m.nodes), list(m.leaving_nodes), m.is_dissolving)
            for pipeline_id, m in layout.pipelines.items()
        }
        self.speeds = {n: 1 / predict_nominal_duration_s(view.cost) for n, view in nodes.items()}
        self.median_speed = median(self.speeds.values() or [1.0])
        link_rates = [view.link_bytes_per_s for view in nodes.values() if view.link_bytes_per_s]
        min_link_rate = MIN_RELATIVE_RATE * median(link_rates or [0.0])
        for name, view in nodes.items():
            is_slow = self.speeds[name] < MIN_RELATIVE_RATE * self.median_speed
            if is_slow or 0 < view.link_bytes_per_s < min_link_rate:
                self.speeds[name] = 0.0

    @property
    def active_pipelines(self) -> list[_Pipeline]:
        return [pipeline for pipeline in self.pipelines.values() if not pipeline.is_dissolving]

    def can_serve(self, members: Iterable[str]) -> bool:
        memory_bytes = (self.nodes[node].memory_bytes for node in members if node in self.nodes)
        return can_hold_model(self.manifest, memory_bytes, self.manifest.min_context_tokens)

    def sum_speeds(self, members: Iterable[str]) -> float:
        """Return the total speed. A briefly absent member counts as a typical node."""
        return sum(self.speeds.get(node, self.median_speed) for node in members)

    def get_unassigned_nodes(self) -> list[str]:
        assigned = {node for pipeline in self.pipelines.values() for node in pipeline.nodes}
        return [node for node in self.nodes if node not in assigned]

    def estimate_capacity(self) -> float:
        """Return how many pipelines the nodes and their memory support, with warm standbys."""
        useful = [view for name, view in self.nodes.items() if self.speeds[name] > 0]
        if not useful:
            return 0.0
        layer_count = self.manifest.layer_count
        cache_bytes = CACHE_TOKENS_PER_NODE * layer_count * self.manifest.cache_bytes_per_token
        spare_bytes = sum(view.memory_bytes / COPY_COUNT - cache_bytes for view in useful)
        return min(
            len(useful) / PIPELINE_NODE_COUNT, spare_bytes / max(self.manifest.weight_bytes, 1)
        )

    def choose_pipeline_count(self, fixed_count: int | None) -> int:
        if fixed_count is not None:
            return fixed_count
        capacity = self.estimate_capacity()
        members = [node for pipeline in self.pipelines.values() for node in pipeline.nodes]
        absent_count = sum(node not in self.nodes for node in members)
        tolerated = (capacity + absent_count / PIPELINE_NODE_COUNT) / SHRINK_RATIO
        if len(self.active_pipelines) > tolerated:
            return max(1, int(tolerated))
        return max(1, int(capacity), len(self.active_pipelines))

    def remove_absent_nodes(self, absent_durations_s: dict[str, float]) -> None:
        for pipeline in self.pipelines.values():
            pipeline.nodes = [
                node
                for node in pipeline.nodes
                if node in self.nodes or absent_durations_s.get(node, 0.0) < ABSENCE_TIMEOUT_S
            ]
            pipeline.leaving_nodes = [n for n in pipeline.leaving_nodes if n in pipeline.nodes]
            if pipeline.leaving_nodes and not self.can_serve(pipeline.staying_nodes):
                pipeline.leaving_nodes = []

    def remove_pipelines(
        self, idle_pipeline_ids: frozenset[int], absent_durations_s: dict[str, float]
    ) -> None:
        """Remove the dissolved pipelines, and those that cannot hold the model."""
        for pipeline_id in idle_pipeline_ids & self.pipelines.keys():
            if self.pipelines[pipeline_id].is_dissolving:
                del self.pipelines[pipeline_id]
        failed_ids = [i for i, p in self.pipelines.items() if not self.can_serve(p.nodes)]
        unassigned = self.get_unassigned_nodes() if failed_ids else []
        for pipeline_id in list(failed_ids):
            members = self.pipelines[pipeline_id].nodes
            if self.can_serve([*members, *unassigned]):
                while not self.can_serve(members):
                    members.append(unassigned.pop())
                failed_ids.remove(pipeline_id)
        if failed_ids and len(failed_ids) == len(self.pipelines):
            is_restarting = any(t < RESTART_TIMEOUT_S for t in absent_durations_s.values())
            if is_restarting or not self.can_serve(self.nodes):
                return
            failed_ids.remove(
                max(failed_ids, key=lambda i: len(self.nodes.keys() & self.pipelines[i].nodes))
            )
        for pipeline_id in failed_ids:
            del self.pipelines[pipeline_id]

    def distribute_nodes(self, names: list[str], pipelines: list[_Pipeline]) -> None:
        """Give each node, fastest first, to a pipeline with little speed that lacks its layers."""
        if not names:
            return
        speeds = [self.sum_speeds(pipeline.staying_nodes) for pipeline in pipelines]
        is_serving = [self.can_serve(pipeline.staying_nodes) for pipeline in pipelines]
        stored_layers = [
            set[int]().union(*(self.nodes[n].disk_layers for n in p.nodes if n in self.nodes))
            for p in pipelines
        ]
        for name in sorted(names, key=lambda n: (-self.speeds[n], -self.nodes[n].memory_bytes, n)):
            disk_layers = self.nodes[name].disk_layers
            indexes = [i for i, flag in enumerate(is_serving) if not flag] or range(len(pipelines))
            max_speed = min(speeds[i] for i in indexes) + self.speeds[name] / 2
            index = min(
                (i for i in indexes if speeds[i] <= max_speed),
                key=lambda i: (-len(disk_layers - stored_layers[i]), speeds[i]),
            )
            pipelines[index].nodes.append(name)
            speeds[index] += self.speeds[name]
            stored_layers[index] |= disk_layers
            is_serving[index] = is_serving[index] or self.can_serve(pipelines[index].staying_nodes)

    def create_pipelines(self, names: list[str], max_count: int) -> bool:
        """Divide `names` into as many pipelines as can serve, and return whether any can."""
        for count in range(min(max_count, len(names)), 0, -1):
            created = [_Pipeline() for _ in range(count)]
            self.distribute_nodes(names, created)
            if all(self.can_serve(pipeline.nodes) for pipeline in created):
                self.release_nodes(names)
                for pipeline in created:
                    self.add_pipeline(pipeline)
                return True
        return False

    def add_pipeline(self, pipeline: _Pipeline) -> None:
        self.pipelines[self.next_pipeline_id] = pipeline
        self.next_pipeline_id += 1

    def release_nodes(self, names: list[str]) -> None:
        for pipeline in self.pipelines.values():
            if pipeline.leaving_nodes:
                pipeline.nodes = [node for node in pipeline.nodes if node not in names]
                pipeline.leaving_nodes = [n for n in pipeline.leaving_nodes if n not in names]

    def select_donor(self, pipeline: _Pipeline, rank: int) -> str | None:
        """Return the member of about the `rank`-th speed that `pipeline` can serve without."""
        members = [node for node in pipeline.staying_nodes if self.speeds.get(node)]
        members.sort(key=lambda node: (self.speeds[node], node))
        offset = rank % max(len(members), 1)
        for node in members[offset:] + members[:offset]:
            if self.can_serve(other for other in pipeline.staying_nodes if other != node):
                return node
        return None

    def add_pipelines(self, count: int, free_nodes: list[str]) -> bool:
        """Add pipelines, or start to vacate nodes for them. Return False if neither is possible."""
        missing_count = count - len(self.active_pipelines)
        size = max(1, len(self.nodes) // count)
        ready_count = min(missing_count, int(len(free_nodes) / (SHRINK_RATIO * size)))
        if ready_count:
            by_speed = sorted(free_nodes, key=lambda node: (self.speeds[node], node))
            taken_count = min(len(by_speed), ready_count * (size + 1))
            taken = [by_speed[i * len(by_speed) // taken_count] for i in range(taken_count)]
            if self.create_pipelines(taken, ready_count):
                return True
        donations: list[tuple[_Pipeline, str]] = []
        names = list(free_nodes)
        while len(names) < size or not self.can_serve(names):
            pipeline = max(self.active_pipelines, key=lambda p: self.sum_speeds(p.staying_nodes))
            if (donor := self.select_donor(pipeline, len(donations))) is None:
                for pipeline, node in donations:
                    pipeline.leaving_nodes.remove(node)
                return False
            pipeline.leaving_nodes.append(donor)
            donations.append((pipeline, donor))
            names.append(donor)
        return bool(donations) or self.create_pipelines(names, 1)

    def dissolve_pipelines(self, count: int) -> None:
        """Dissolve the slowest pipelines, at most a quarter of all at a time."""
        dissolving_count = len(self.pipelines) - len(self.active_pipelines)
        limit = max(1, len(self.pipelines) // 4) - dissolving_count
        by_speed = sorted(
            self.active_pipelines, key=lambda pipeline: self.sum_speeds(pipeline.nodes)
        )
        for pipeline in by_speed[: max(0, min(len(by_speed) - count, limit))]:
            pipeline.is_dissolving, pipeline.leaving_nodes = True, []

    def balance_pipelines(self) -> None:
        """Vacate one node of the fastest pipeline if the slowest is far behind."""
        by_speed = sorted(
            self.active_pipelines, key=lambda pipeline: self.sum_speeds(pipeline.nodes)
        )
        slowest, fastest = by_speed[0], by_speed[-1]
        has_more_nodes = len(fastest.nodes) >= len(slowest.nodes) + 3
        low_speed, high_speed = self.sum_speeds(slowest.nodes), self.sum_speeds(fastest.nodes)
        if has_more_nodes and high_speed > IMBALANCE_RATIO * low_speed:
            donor = self.select_donor(fastest, len(fastest.nodes) // 2)
            if donor is not None and 2 * self.speeds[donor] < high_speed - low_speed:
                fastest.leaving_nodes.append(donor)

    def adapt_pipelines(self, count: int) -> None:
        for pipeline in self.pipelines.values():
            if pipeline.is_dissolving and len(self.active_pipelines) < count:
                pipeline.is_dissolving = False
        self.dissolve_pipelines(count)
        leaving = [n for p in self.pipelines.values() for n in p.leaving_nodes if n in self.nodes]
        vacated = [node for node in leaving if not self.nodes[node].owns_layers]
        free_nodes = [*self.get_unassigned_nodes(), *vacated]
        is_vacating = len(vacated) < len(leaving)
        if len(self.active_pipelines) < count and (
            is_vacating or self.add_pipelines(count, free_nodes)
        ):
            return
        self.release_nodes(vacated)
        self.distribute_nodes(free_nodes, self.active_pipelines)
        if not leaving and len(self.active_pipelines) == len(self.pipelines):
            self.balance_pipelines()


def plan_pool(
    layout: PoolLayout,
    nodes: dict[str, PoolNodeView],
    absent_durations_s: dict[str, float],
    idle_pipeline_ids: frozenset[int],
    manifest: ModelManifest,
    pipeline_count: int | None,
) -> PoolLayout:
    """Return `layout` itself if nothing should change, and otherwise its next version.

    `absent_durations_s` is for the members of `layout` that are not in `nodes`. A fixed
    `pipeline_count` is reached as far as each pipeline can hold the model.
    """
    planner = _PoolPlanner(layout, nodes, manifest)
    planner.remove_absent_nodes(absent_durations_s)
    planner.remove_pipelines(idle_pipeline_ids, absent_durations_s)
    count = planner.choose_pipeline_count(pipeline_count)
    if planner.pipelines:
        planner.adapt_pipelines(count)
    elif not planner.create_pipelines(sorted(nodes), count):
        planner.add_pipeline(_Pipeline(sorted(nodes)))
    pipelines = {
        pipeline_id: PipelineMembers(tuple(p.nodes), tuple(p.leaving_nodes), p.is_dissolving)
        for pipeline_id, p in planner.pipelines.items()
    }
    if pipelines == layout.pipelines:
        return layout
    return PoolLayout(
        version=layout.version + 1, next_pipeline_id=planner.next_pipeline_id, pipelines=pipelines
    )
