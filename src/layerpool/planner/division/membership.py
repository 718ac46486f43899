"""The present members of each pipeline, and the division that they are moving towards."""

from __future__ import annotations

import math
from collections.abc import Collection, Mapping

from layerpool.planner.division.nodes import PoolNodes
from layerpool.planner.division.target import Division, Pipelines, get_pipeline_ids
from layerpool.protocol.plans import PipelineMembers, PoolLayout

ABSENCE_TIMEOUT_S = 120.0
RESTART_TIMEOUT_S = 10.0  # wait for absent members before removing a pipeline that cannot run


class Membership:
    """A pipeline that only `members` has dissolves. One that only `target` has is being formed.

    With constant inputs, only `adopt_if_cheaper` changes `target`. So its cost never rises, no
    target recurs, and the layout converges (journal/division-convergence.md).
    """

    def __init__(
        self,
        layout: PoolLayout,
        nodes: PoolNodes,
        absent_durations_s: Mapping[str, float],
        idle_ids: Collection[int],
        unready_ids: Collection[int],
        may_add_pipelines: bool,
    ) -> None:
        self.members = {key: list(members.nodes) for key, members in layout.pipelines.items()}
        self.next_pipeline_id = layout.next_pipeline_id
        self.unready_ids = unready_ids
        self._nodes = nodes
        self._may_add_pipelines = may_add_pipelines
        dissolving_ids = {key for key, members in layout.pipelines.items() if members.is_dissolving}
        self._remove_absent_nodes(absent_durations_s)
        for key in dissolving_ids.intersection(idle_ids):
            del self.members[key]
        self._remove_failed_pipelines(absent_durations_s)
        removed_ids = layout.pipelines.keys() - self.members.keys()
        if not self.members:
            self._create_first_pipelines()
        pipelines: Pipelines = {key: [] for key in self.members if key not in dissolving_ids}
        for members in layout.pipelines.values():
            for name, key in members.destinations.items():
                if key not in removed_ids and key not in dissolving_ids:
                    pipelines.setdefault(key, []).append(name)
        self.target = self._complete_division(pipelines)

    def list_unassigned_nodes(self) -> list[str]:
        return sorted(self._nodes.movable_names - get_pipeline_ids(self.members).keys())

    def list_kept_ids(self) -> list[int]:
        """Return the pipelines that exist and do not dissolve."""
        return [key for key in self.members if key in self.target.pipelines]

    def list_staying_nodes(self, key: int) -> list[str]:
        return [name for name in self.members[key] if name in self.target.pipelines[key]]

    def list_moving_nodes(self) -> list[str]:
        keys = get_pipeline_ids(self.members)
        destinations = get_pipeline_ids(self.target.pipelines)
        return [name for name, key in destinations.items() if keys.get(name) != key]

    def adopt_if_cheaper(self, pipelines: Pipelines) -> None:
        division = self._complete_division(pipelines)
        if division.cost < self.target.cost:
            self.target = division
            self.next_pipeline_id = max(self.next_pipeline_id, max(division.pipelines) + 1)

    def apply_ready_moves(self) -> None:
        """Move the unassigned and the evacuated nodes. Those of a new pipeline move together."""
        keys, views = get_pipeline_ids(self.members), self._nodes.views
        for key, names in self.target.pipelines.items():
            arriving = [name for name in names if keys.get(name) != key]
            ready = [
                name
                for name in arriving
                if name not in keys
                or (keys[name] in self.target.pipelines and not views[name].owns_layers)
            ]
            if key in self.members or ready == arriving:
                self.members.setdefault(key, []).extend(ready)
                for name in keys.keys() & ready:
                    self.members[keys[name]].remove(name)

    def describe_pipelines(self) -> dict[int, PipelineMembers]:
        destinations, described = get_pipeline_ids(self.target.pipelines), {}
        for key, names in self.members.items():
            moves = {
                name: destinations[name] for name in names if destinations.get(name, key) != key
            }
            is_dissolving = key not in self.target.pipelines
            leaving_names = () if is_dissolving else tuple(moves)
            described[key] = PipelineMembers(tuple(names), leaving_names, is_dissolving, moves)
        return described

    def _complete_division(self, pipelines: Pipelines) -> Division:
        """Return `pipelines` without the moves that would stop service, and with every node.

        A division that this has returned stays unchanged, also after any of its moves.
        """
        nodes, keys = self._nodes, get_pipeline_ids(self.members)
        destinations = {
            name: key
            for name, key in get_pipeline_ids(pipelines).items()
            if name in nodes.movable_names
        }
        kept_ids = self.members.keys() & pipelines.keys()
        restored_ids: set[int] = set()
        if kept_ids.issubset(self.unready_ids):  # no pipeline would take requests
            restored_ids = self.members.keys() - self.unready_ids
        restored_ids = restored_ids if kept_ids | restored_ids else set(self.members)
        for key in kept_ids:
            staying = [name for name in self.members[key] if destinations.get(name, key) == key]
            if staying != self.members[key] and not nodes.can_serve_after_drains(staying):
                restored_ids.add(key)
        destinations = {
            name: key for name, key in destinations.items() if keys.get(name) not in restored_ids
        }
        completed: Pipelines = {key: [] for key in self.members if key in kept_ids | restored_ids}
        source_ids = set(completed)
        for key in sorted(pipelines.keys() - self.members.keys()):
            names = [name for name in pipelines[key] if name in destinations]
            sources = set(map(keys.get, names))
            may_form = self._may_add_pipelines and (sources <= source_ids or sources == {None})
            if may_form and nodes.can_serve_full_context(names):
                completed[key] = []
        free_names = []
        for name in [*keys, *self.list_unassigned_nodes()]:
            if destinations.get(name) in completed:
                completed[destinations[name]].append(name)
            elif keys.get(name) in completed:
                completed[keys[name]].append(name)
            elif name in nodes.movable_names:
                free_names.append(name)
        return self._assign_nodes(free_names, Division(nodes, completed))

    def _assign_nodes(self, names: list[str], division: Division) -> Division:
        """Distribute `names` among the existing pipelines of their zones.

        The nodes of a zone without a pipeline serve in those of other zones.
        """
        if not names:
            return division
        pipelines = {key: list(members) for key, members in division.pipelines.items()}
        existing_ids = [key for key in pipelines if key in self.members]
        for zone in division.zones.counts:
            keys = [key for key in existing_ids if division.homes[key] == zone] or existing_ids
            zone_names = division.filter_nodes(names, zone)
            self._nodes.distribute_nodes(zone_names, [pipelines[key] for key in keys])
        return Division(self._nodes, pipelines)

    def _create_first_pipelines(self) -> None:
        names, division = self.list_unassigned_nodes(), Division(self._nodes, {})
        pipelines: list[list[str]] = []
        for zone, count in division.zones.counts.items():
            zone_names = division.filter_nodes(names, zone)
            pipelines += self._nodes.divide_nodes(zone_names, count, is_first=not pipelines)
        self.members = dict(enumerate(pipelines or [names], self.next_pipeline_id))
        self.next_pipeline_id += len(self.members)

    def _remove_absent_nodes(self, absent_durations_s: Mapping[str, float]) -> None:
        """Remove the members that have been absent for `ABSENCE_TIMEOUT_S`.

        A pipeline that cannot run keeps its absent members, which may return with its cache.
        """
        for key, names in self.members.items():
            expired_names = {
                name
                for name in set(names).difference(self._nodes.views)
                if absent_durations_s.get(name, 0.0) >= ABSENCE_TIMEOUT_S
            }
            if expired_names and self._nodes.can_serve(names):
                self.members[key] = [name for name in names if name not in expired_names]

    def _remove_failed_pipelines(self, absent_durations_s: Mapping[str, float]) -> None:
        """Remove those that cannot hold the model, even with the unassigned nodes."""
        nodes, unassigned = self._nodes, self.list_unassigned_nodes()
        failed_ids = []
        for key, names in self.members.items():
            if not nodes.can_serve([*names, *unassigned]):
                failed_ids.append(key)
                continue
            while unassigned and not nodes.can_serve(names):
                names.append(unassigned.pop())
        if failed_ids and len(failed_ids) == len(self.members):
            is_restarting = any(
                duration_s < RESTART_TIMEOUT_S for duration_s in absent_durations_s.values()
            )
            if is_restarting or not nodes.can_serve(nodes.views):
                return
            failed_ids.remove(
                max(failed_ids, key=lambda key: len(nodes.views.keys() & self.members[key]))
            )
        for key in failed_ids:
            durations_s = (absent_durations_s.get(name, math.inf) for name in self.members[key])
            if all(duration_s >= RESTART_TIMEOUT_S for duration_s in durations_s):
                del self.members[key]
