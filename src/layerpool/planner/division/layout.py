"""Divides a pool into pipelines, and adapts the division as nodes join and leave."""

from __future__ import annotations

import math
from collections import Counter
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass, field
from statistics import median

from layerpool.models.interface import ModelManifest
from layerpool.planner.division.split import select_stored_route
from layerpool.planner.division.zones import SHRINK_RATIO, Zones
from layerpool.planner.estimation.layer_costs import predict_nominal_duration_s
from layerpool.planner.interface import PoolNodeView
from layerpool.planner.memory import can_serve_during_drains
from layerpool.planner.packing import can_hold_model
from layerpool.protocol.plans import PipelineMembers, PoolLayout

MIN_RELATIVE_RATE = 0.25  # a node with less of the median speed or link rate adds no capacity
ABSENCE_TIMEOUT_S = 120.0
RESTART_TIMEOUT_S = 10.0  # wait for absent members before removing a pipeline that cannot run
MAX_SIZE_RATIO = 2.5  # pipelines this much too large are split even if the weights must be fetched
IMBALANCE_RATIO = 1.6  # of total speeds, above which a node changes pipeline
MAX_SWITCH_SPEED_RATIO = 1.15  # to the mean; up to it, a pipeline takes more nodes of its switches
PIPELINES_PER_CHANGE = 4  # at most one of this many dissolves, splits or is balanced at a time
MAX_LEAVING_FRACTION = 0.25  # of a pipeline's nodes, to pipelines on their own switches
MIN_STAYING_NODE_COUNT = 6  # during those moves; the pipeline is then slow enough to get others


@dataclass(eq=False)
class _Pipeline:
    nodes: list[str] = field(default_factory=list)
    leaving_nodes: list[str] = field(default_factory=list)
    is_dissolving: bool = False
    is_ready: bool = True  # its leader serves
    required_token_count: int | None = 0  # the cache of its admitted streams, with their growth

    @property
    def staying_nodes(self) -> list[str]:
        return [node for node in self.nodes if node not in self.leaving_nodes]


class _PoolPlanner:
    zones: Zones  # from `set_zones` on

    def __init__(
        self,
        layout: PoolLayout,
        nodes: dict[str, PoolNodeView],
        draining_names: Collection[str],
        drained_layers: Mapping[str, Collection[int]],
        manifest: ModelManifest,
        unready_ids: Collection[int],
        required_token_counts: Mapping[int, int | None],
    ) -> None:
        self.nodes, self.draining_names, self.manifest = nodes, draining_names, manifest
        self.drained_layers = drained_layers
        self.next_pipeline_id = layout.next_pipeline_id
        self.pipelines = {
            pipeline_id: _Pipeline(
                list(members.nodes),
                list(members.leaving_nodes),
                members.is_dissolving,
                pipeline_id not in unready_ids,
                required_token_counts.get(pipeline_id, 0),
            )
            for pipeline_id, members in layout.pipelines.items()
        }
        self.speeds = {
            name: 1 / predict_nominal_duration_s(view.cost) for name, view in nodes.items()
        }
        self.median_speed = median(self.speeds.values() or [1.0])
        link_rates = [view.link_bytes_per_s for view in nodes.values() if view.link_bytes_per_s]
        min_link_rate = MIN_RELATIVE_RATE * median(link_rates or [0.0])
        for name, view in nodes.items():
            is_slow = self.speeds[name] < MIN_RELATIVE_RATE * self.median_speed
            if is_slow or 0 < view.link_bytes_per_s < min_link_rate or name in draining_names:
                self.speeds[name] = 0.0

    @property
    def active_pipelines(self) -> list[_Pipeline]:
        return [pipeline for pipeline in self.pipelines.values() if not pipeline.is_dissolving]

    def can_serve(self, members: Iterable[str]) -> bool:
        memory_bytes = {
            name: self.nodes[name].memory_bytes for name in members if name in self.nodes
        }
        token_count = self.manifest.min_context_tokens
        return can_serve_during_drains(
            self.manifest, memory_bytes, self.drained_layers, token_count
        )

    def can_serve_full_context(self, members: Iterable[str], token_count: int | None = 0) -> bool:
        """Return whether `members` can hold the longest request, and `token_count` tokens.

        This is the condition for dividing nodes.
        """
        if token_count is None:  # the pipeline's leader has not counted its streams
            return False
        names = (name for name in members if name in self.nodes and name not in self.draining_names)
        memory_bytes = (self.nodes[name].memory_bytes for name in names)
        token_count = max(token_count, self.manifest.max_context_tokens)
        return can_hold_model(self.manifest, memory_bytes, token_count)

    def can_serve_after_drains(self, members: Iterable[str]) -> bool:
        return self.can_serve(node for node in members if node not in self.draining_names)

    def blocks_drain(self, pipeline: _Pipeline) -> bool:
        """Return whether `pipeline` needs a draining member that the whole pool does not need."""
        return (
            any(node in self.draining_names for node in pipeline.nodes)
            and self.can_serve(pipeline.nodes)
            and not self.can_serve_after_drains(pipeline.nodes)
            and self.can_serve_after_drains(self.nodes)
            and any(
                other is not pipeline and self.can_serve(other.nodes)
                for other in self.active_pipelines
            )
        )

    def sum_speeds(self, members: Iterable[str]) -> float:
        """Return the total speed. A briefly absent member counts as a typical node."""
        return sum(self.speeds.get(node, self.median_speed) for node in members)

    def get_unassigned_nodes(self) -> list[str]:
        assigned = {node for pipeline in self.pipelines.values() for node in pipeline.nodes}
        return [
            name for name in self.nodes if name not in assigned and name not in self.draining_names
        ]

    def set_zones(self, fixed_count: int | None) -> None:
        pipelines = [pipeline.staying_nodes for pipeline in self.active_pipelines]
        self.zones = Zones(self.manifest, self.nodes, self.speeds, pipelines, fixed_count)

    def limit_pipeline_counts(self) -> None:
        """Add no pipeline. One that dissolves may still become active again."""
        homes = Counter(
            self.zones.find_home(pipeline.staying_nodes) for pipeline in self.pipelines.values()
        )
        self.zones.counts = {
            zone: min(count, homes[zone]) for zone, count in self.zones.counts.items()
        }

    def list_pipelines(self, zone: str) -> list[_Pipeline]:
        return [
            pipeline
            for pipeline in self.active_pipelines
            if self.zones.find_home(pipeline.staying_nodes) == zone
        ]

    def count_missing_pipelines(self, zone: str) -> int:
        return self.zones.counts[zone] - len(self.list_pipelines(zone))

    def filter_nodes(self, names: Iterable[str], zone: str) -> list[str]:
        return [name for name in names if name in self.nodes and self.zones.get_zone(name) == zone]

    def list_leaving_nodes(self, zone: str) -> list[str]:
        return self.filter_nodes(
            (name for pipeline in self.pipelines.values() for name in pipeline.leaving_nodes), zone
        )

    @property
    def max_change_count(self) -> int:
        return max(1, len(self.pipelines) // PIPELINES_PER_CHANGE)

    def remove_absent_nodes(self, absent_durations_s: dict[str, float]) -> None:
        """Remove the members that have been absent for `ABSENCE_TIMEOUT_S`.

        A pipeline that cannot run keeps its absent members, which may return with its cache.
        """
        for pipeline in self.pipelines.values():
            timeout_s = ABSENCE_TIMEOUT_S if self.can_serve(pipeline.nodes) else math.inf
            pipeline.nodes = [
                node
                for node in pipeline.nodes
                if node in self.nodes or absent_durations_s.get(node, 0.0) < timeout_s
            ]
            pipeline.leaving_nodes = [
                name for name in pipeline.leaving_nodes if name in pipeline.nodes
            ]
            if pipeline.leaving_nodes and not self.can_serve_after_drains(pipeline.staying_nodes):
                pipeline.leaving_nodes = []

    def remove_pipelines(
        self, idle_pipeline_ids: frozenset[int], absent_durations_s: dict[str, float]
    ) -> None:
        """Remove the dissolved pipelines, and those that cannot hold the model."""
        for pipeline_id in idle_pipeline_ids & self.pipelines.keys():
            if self.pipelines[pipeline_id].is_dissolving:
                del self.pipelines[pipeline_id]
        failed_ids = [
            pipeline_id
            for pipeline_id, pipeline in self.pipelines.items()
            if not self.can_serve(pipeline.nodes)
        ]
        unassigned = self.get_unassigned_nodes() if failed_ids else []
        for pipeline_id in list(failed_ids):
            members = self.pipelines[pipeline_id].nodes
            if self.can_serve([*members, *unassigned]):
                while not self.can_serve(members):
                    members.append(unassigned.pop())
                failed_ids.remove(pipeline_id)
        if failed_ids and len(failed_ids) == len(self.pipelines):
            is_restarting = any(
                duration_s < RESTART_TIMEOUT_S for duration_s in absent_durations_s.values()
            )
            if is_restarting or not self.can_serve(self.nodes):
                return
            failed_ids.remove(
                max(
                    failed_ids,
                    key=lambda pipeline_id: len(
                        self.nodes.keys() & self.pipelines[pipeline_id].nodes
                    ),
                )
            )
        for pipeline_id in failed_ids:
            members = self.pipelines[pipeline_id].nodes
            if all(absent_durations_s.get(name, math.inf) >= RESTART_TIMEOUT_S for name in members):
                del self.pipelines[pipeline_id]

    def distribute_nodes(self, names: list[str], pipelines: list[_Pipeline]) -> None:
        """Give each node, fastest first, to a pipeline with little speed that lacks its layers.

        If they are on several switches, each switch's nodes stay together as far as possible.
        """
        if not names:
            return
        speeds = [self.sum_speeds(pipeline.staying_nodes) for pipeline in pipelines]
        is_serving = [self.can_serve_full_context(pipeline.staying_nodes) for pipeline in pipelines]
        stored_layers = [
            set[int]().union(
                *(self.nodes[name].disk_layers for name in pipeline.nodes if name in self.nodes)
            )
            for pipeline in pipelines
        ]
        switches = [
            {self.nodes[name].switch for name in pipeline.nodes if name in self.nodes}
            for pipeline in pipelines
        ]
        is_mixed = len({self.nodes[name].switch for name in names}.union(*switches)) > 1
        mean_speed = (sum(speeds) + self.sum_speeds(names)) / len(pipelines)
        for view in sorted(
            (self.nodes[name] for name in names),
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
            pipelines[index].nodes.append(name)
            speeds[index] += self.speeds[name]
            stored_layers[index] |= disk_layers
            is_serving[index] = is_serving[index] or self.can_serve_full_context(
                pipelines[index].staying_nodes
            )

    def assign_nodes(self, names: list[str]) -> None:
        """Distribute `names` among the pipelines of their zones.

        The nodes of a zone without a pipeline serve in those of other zones.
        """
        for zone in self.zones.counts:
            pipelines = self.list_pipelines(zone) or self.active_pipelines
            self.distribute_nodes(self.filter_nodes(names, zone), pipelines)

    def create_layout(self) -> None:
        names = sorted(self.get_unassigned_nodes())
        for zone, count in self.zones.counts.items():
            self.create_pipelines(self.filter_nodes(names, zone), count)
        if not self.pipelines:
            self.add_pipeline(_Pipeline(names))
        self.assign_nodes(self.get_unassigned_nodes())

    def create_pipelines(self, names: list[str], max_count: int) -> bool:
        """Divide `names` into as many pipelines as can serve, and return whether any can."""
        for count in range(min(max_count, len(names)), 0, -1):
            created = [_Pipeline() for _ in range(count)]
            self.distribute_nodes(names, created)
            is_only_pipeline = count == 1 and not self.pipelines
            can_serve = self.can_serve if is_only_pipeline else self.can_serve_full_context
            if all(can_serve(pipeline.nodes) for pipeline in created):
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
                pipeline.leaving_nodes = [
                    name for name in pipeline.leaving_nodes if name not in names
                ]

    def list_useful_nodes(self, pipeline: _Pipeline) -> list[str]:
        return [node for node in pipeline.staying_nodes if self.speeds.get(node)]

    def select_leaving_node(self, pipeline: _Pipeline, zone: str, rank: int) -> str | None:
        """Return the member of about the `rank`-th speed that `pipeline` can serve without."""
        members = self.filter_nodes(self.list_useful_nodes(pipeline), zone)
        members.sort(key=lambda name: (self.speeds[name], name))
        offset = rank % max(len(members), 1)
        for node in members[offset:] + members[:offset]:
            remaining = (name for name in pipeline.staying_nodes if name != node)
            if self.can_serve_full_context(remaining, pipeline.required_token_count):
                return node
        return None

    def get_pipeline_size(self, zone: str) -> int:
        names = self.filter_nodes(self.nodes.keys() - self.draining_names, zone)
        return max(1, len(names) // max(self.zones.counts[zone], 1))

    def select_stored_nodes(self, names: list[str], zone: str) -> list[str] | None:
        """Return those of `names` that can start a pipeline of `zone` without a download."""
        size = self.get_pipeline_size(zone)
        pipelines = {
            node: pipeline for pipeline in self.active_pipelines for node in pipeline.nodes
        }

        def is_available(name: str, selected: list[str]) -> bool:
            if (pipeline := pipelines.get(name)) is None:
                return True
            remaining = [node for node in pipeline.staying_nodes if node not in (name, *selected)]
            token_count = pipeline.required_token_count
            return len(remaining) >= size - 1 and self.can_serve_full_context(
                remaining, token_count
            )

        zone_speed = self.sum_speeds(self.filter_nodes(self.nodes, zone)) or 1.0
        layers_per_speed = self.manifest.layer_count * self.zones.counts[zone] / zone_speed
        shares = {name: layers_per_speed * self.speeds[name] for name in names if self.speeds[name]}
        candidates = sorted(
            (self.nodes[name] for name in shares), key=lambda view: (view.owns_layers, view.name)
        )
        selected = select_stored_route(self.manifest, candidates, shares, is_available)
        return selected if selected and len(selected) <= size + 1 else None

    def group_free_nodes(self, zone: str, may_fetch: bool) -> None:
        """Form pipelines of nodes that are in none, if they are enough."""
        free_nodes = self.filter_nodes(self.get_unassigned_nodes(), zone)
        size, missing_count = self.get_pipeline_size(zone), self.count_missing_pipelines(zone)
        if not (ready_count := min(missing_count, int(len(free_nodes) / (SHRINK_RATIO * size)))):
            return
        by_speed = sorted(free_nodes, key=lambda node: (self.speeds[node], node))
        taken_count = min(len(by_speed), ready_count * (size + 1))
        taken = [by_speed[index * len(by_speed) // taken_count] for index in range(taken_count)]
        if may_fetch or self.select_stored_nodes(taken, zone):
            self.create_pipelines(taken, ready_count)

    def start_split(self, zone: str, may_fetch: bool) -> bool:
        """Start to evacuate the nodes of one more pipeline, and return whether there are any."""
        pipelines = self.active_pipelines
        members = self.filter_nodes(
            (name for pipeline in pipelines for name in self.list_useful_nodes(pipeline)), zone
        )
        names = self.select_stored_nodes(members, zone)
        if names is None and not may_fetch:
            return False
        names = names or []
        for pipeline in pipelines:
            pipeline.leaving_nodes += [node for node in pipeline.nodes if node in names]
        while len(names) < self.get_pipeline_size(zone) or not self.can_serve_full_context(names):
            sources = [
                pipeline
                for pipeline in pipelines
                if not set(members).isdisjoint(pipeline.staying_nodes)
            ]
            source = max(
                sources or pipelines, key=lambda pipeline: self.sum_speeds(pipeline.staying_nodes)
            )
            if (node := self.select_leaving_node(source, zone, len(names))) is None:
                for pipeline in pipelines:
                    pipeline.leaving_nodes = [
                        name for name in pipeline.leaving_nodes if name not in names
                    ]
                return False
            source.leaving_nodes.append(node)
            names.append(node)
        return True

    def finish_moves(self, zone: str) -> None:
        """Release evacuated nodes. Those of a split wait for each other, and form a pipeline."""
        leaving = self.list_leaving_nodes(zone)
        evacuated = [node for node in leaving if not self.nodes[node].owns_layers]
        is_enough = len(leaving) >= SHRINK_RATIO * self.get_pipeline_size(zone)
        is_split = is_enough and self.count_missing_pipelines(zone) > 0
        if not (is_split and (evacuated != leaving or self.create_pipelines(evacuated, 1))):
            self.release_nodes(evacuated)

    def dissolve_pipelines(self) -> None:
        """Dissolve those that block a drain, and the slowest of each zone that has too many."""
        for pipeline in self.pipelines.values():
            if self.blocks_drain(pipeline):
                pipeline.is_dissolving, pipeline.leaving_nodes = True, []
            elif pipeline.is_dissolving:
                zone = self.zones.find_home(pipeline.staying_nodes)
                pipeline.is_dissolving = self.count_missing_pipelines(zone) <= 0
        for pipeline in sorted(
            self.active_pipelines, key=lambda pipeline: self.sum_speeds(pipeline.nodes)
        ):
            active_count = len(self.active_pipelines)
            if active_count == 1 or len(self.pipelines) - active_count >= self.max_change_count:
                break
            if self.count_missing_pipelines(self.zones.find_home(pipeline.staying_nodes)) < 0:
                pipeline.is_dissolving, pipeline.leaving_nodes = True, []
        if not any(pipeline.is_ready for pipeline in self.active_pipelines):
            for pipeline in self.pipelines.values():
                pipeline.is_dissolving &= not pipeline.is_ready

    def balance_pipelines(self, zone: str) -> None:
        """Evacuate one node of each of the fastest pipelines, if the slowest are far behind."""
        by_speed = sorted(
            self.list_pipelines(zone), key=lambda pipeline: self.sum_speeds(pipeline.nodes)
        )
        for slow, fast in zip(by_speed[: self.max_change_count], by_speed[::-1], strict=False):
            has_more = len(self.list_useful_nodes(fast)) >= len(self.list_useful_nodes(slow)) + 3
            low_speed, high_speed = self.sum_speeds(slow.nodes), self.sum_speeds(fast.nodes)
            if has_more and high_speed > IMBALANCE_RATIO * low_speed:
                node = self.select_leaving_node(fast, zone, len(fast.nodes) // 2)
                if node is not None and 2 * self.speeds[node] < high_speed - low_speed:
                    fast.leaving_nodes.append(node)

    def evacuate_remote_nodes(self, zone: str) -> None:
        """Evacuate the nodes of `zone` that serve in pipelines of others, if it has one itself."""
        if not (own_pipelines := self.list_pipelines(zone)):
            return
        for pipeline in self.active_pipelines:
            while (
                pipeline not in own_pipelines
                and pipeline.is_ready
                and len(pipeline.leaving_nodes) < MAX_LEAVING_FRACTION * len(pipeline.nodes)
                and len(self.list_useful_nodes(pipeline)) > MIN_STAYING_NODE_COUNT
                and (node := self.select_leaving_node(pipeline, zone, 0))
            ):
                pipeline.leaving_nodes.append(node)

    def adapt_pipelines(self, may_fetch: bool, may_split: bool) -> None:
        """Dissolve, add and balance pipelines, towards each zone's count.

        Without `may_fetch`, a pipeline is added only if its members have its weights on disk.

        Until then they serve in the present pipelines, and so do nodes that join.
        """
        self.dissolve_pipelines()
        moving_zones = {zone for zone in self.zones.counts if self.list_leaving_nodes(zone)}
        split_count = sum(self.count_missing_pipelines(zone) > 0 for zone in moving_zones)
        dissolving = (pipeline for pipeline in self.pipelines.values() if pipeline.is_dissolving)
        moving_zones |= {self.zones.find_home(pipeline.nodes) for pipeline in dissolving}
        for zone, count in self.zones.counts.items():
            own_count = len(self.list_pipelines(zone))
            may_fetch_zone = may_fetch or count >= MAX_SIZE_RATIO * own_count
            self.finish_moves(zone)
            if self.count_missing_pipelines(zone) > 0:
                self.group_free_nodes(zone, may_fetch_zone and (may_fetch or own_count > 0))
            self.assign_nodes(free_nodes := self.filter_nodes(self.get_unassigned_nodes(), zone))
            if zone in moving_zones:
                continue
            is_allowed = (
                may_fetch or (may_fetch_zone and own_count) or (may_split and not free_nodes)
            )
            if (
                is_allowed
                and self.count_missing_pipelines(zone) > 0
                and split_count < self.max_change_count
                and self.start_split(zone, may_fetch_zone)
            ):
                split_count += 1
                continue
            self.evacuate_remote_nodes(zone)
            if not self.list_leaving_nodes(zone):
                self.balance_pipelines(zone)


def plan_pool(
    layout: PoolLayout,
    nodes: dict[str, PoolNodeView],
    absent_durations_s: dict[str, float],
    idle_pipeline_ids: frozenset[int],
    manifest: ModelManifest,
    pipeline_count: int | None,
    draining_names: Collection[str] = (),
    may_split: bool = True,
    drained_layers: Mapping[str, Collection[int]] | None = None,
    unready_ids: Collection[int] = (),
    required_token_counts: Mapping[int, int | None] | None = None,
    may_add_pipelines: bool = True,
) -> PoolLayout:
    """Return `layout` itself if nothing should change, and otherwise its next version.

    `absent_durations_s` is for the members of `layout` that are not in `nodes`. A fixed
    `pipeline_count` is reached as far as each pipeline can hold the model. `draining_names` add no
    capacity. `may_split` says that the pool can spare the nodes of a new pipeline for a minute.
    The memory of each node in `drained_layers` counts only for those layers. A pipeline that serves
    is dissolved only while one that is not in `unready_ids` remains, and gives up nodes only if the
    others hold its entry of `required_token_counts`, which is None while it is unknown.
    """
    planner = _PoolPlanner(
        layout,
        nodes,
        draining_names,
        drained_layers or {},
        manifest,
        unready_ids,
        required_token_counts or {},
    )
    planner.remove_absent_nodes(absent_durations_s)
    planner.remove_pipelines(idle_pipeline_ids, absent_durations_s)
    planner.set_zones(pipeline_count)
    if planner.pipelines:
        if not may_add_pipelines:
            planner.limit_pipeline_counts()
        is_idle = idle_pipeline_ids >= planner.pipelines.keys()
        planner.adapt_pipelines(is_idle or pipeline_count is not None, may_split)
    else:
        planner.create_layout()
    pipelines = {
        pipeline_id: PipelineMembers(
            tuple(pipeline.nodes), tuple(pipeline.leaving_nodes), pipeline.is_dissolving
        )
        for pipeline_id, pipeline in planner.pipelines.items()
    }
    if pipelines == layout.pipelines:
        return layout
    return PoolLayout(
        version=layout.version + 1, next_pipeline_id=planner.next_pipeline_id, pipelines=pipelines
    )
