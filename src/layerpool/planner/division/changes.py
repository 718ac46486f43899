"""Proposes better divisions: it dissolves, adds and balances pipelines, towards each zone's count.

A proposal is adopted only if it lowers the division's cost, so no rule here can cause a loop.
"""

from __future__ import annotations

from collections.abc import Iterator, Mapping

from layerpool.planner.division.membership import Membership
from layerpool.planner.division.nodes import PoolNodes
from layerpool.planner.division.split import select_stored_route
from layerpool.planner.division.target import Pipelines, get_pipeline_ids
from layerpool.planner.division.zones import SHRINK_RATIO

MAX_SIZE_RATIO = 2.5  # pipelines this much too large are split even if the weights must be fetched
IMBALANCE_RATIO = 1.6  # of total speeds, above which a node changes pipeline
PIPELINES_PER_CHANGE = 4  # at most one of this many dissolves, splits or is balanced at a time
MAX_LEAVING_FRACTION = 0.25  # of a pipeline's nodes, to pipelines on their own switches
MIN_STAYING_NODE_COUNT = 6  # during those moves; the pipeline is then slow enough to get others


class ChangeProposer:
    """Each proposal starts from the target that the caller has adopted so far.

    Without `may_fetch`, a pipeline is added only if its members have its weights on disk. Until
    then they serve in the present pipelines, and so do nodes that join.
    """

    def __init__(
        self,
        nodes: PoolNodes,
        membership: Membership,
        required_token_counts: Mapping[int, int | None],
        may_fetch: bool,
    ) -> None:
        self._nodes = nodes
        self._membership = membership
        self._required_token_counts = required_token_counts
        self._may_fetch = may_fetch
        self._max_change_count = max(1, len(membership.members) // PIPELINES_PER_CHANGE)

    def propose_unassigned_pipelines(self) -> Iterator[Pipelines]:
        """Form pipelines of nodes that are in none, if they are enough."""
        membership, speeds = self._membership, self._nodes.speeds
        names = sorted(membership.list_unassigned_nodes(), key=speeds.__getitem__)
        for zone in membership.target.zones.counts:
            target = membership.target
            free_names, size = target.filter_nodes(names, zone), target.get_pipeline_size(zone)
            max_count = int(len(free_names) / (SHRINK_RATIO * size))
            if (count := min(target.count_missing_pipelines(zone), max_count)) <= 0:
                continue
            taken_count = min(len(free_names), count * (size + 1))
            taken = [free_names[i * len(free_names) // taken_count] for i in range(taken_count)]
            if self._is_split_urgent(zone) or self._select_stored_nodes(taken, zone):
                pipelines = self._nodes.divide_nodes(taken, count, is_first=False)
                yield target.move_nodes(dict(enumerate(pipelines, membership.next_pipeline_id)))

    def propose_dissolutions(self) -> Iterator[Pipelines]:
        """Dissolve those that block a drain, and the slowest of each zone that has too many.

        One that dissolves is kept again if its zone lacks a pipeline.
        """
        nodes, membership = self._nodes, self._membership
        for key, names in membership.members.items():
            target = membership.target
            if key not in target.pipelines:
                if target.count_missing_pipelines(target.zones.find_home(names)) > 0:
                    yield target.move_nodes({key: names})
            elif nodes.blocks_drain(target.pipelines[key]) and any(
                nodes.can_serve(membership.members[other])
                for other in membership.list_kept_ids()
                if other != key
            ):
                yield self._omit_pipeline(key)
        pipelines = membership.target.pipelines
        for key in sorted(
            pipelines, key=lambda key: (key in membership.members, nodes.sum_speeds(pipelines[key]))
        ):
            target = membership.target
            if len(membership.members.keys() - target.pipelines.keys()) >= self._max_change_count:
                return
            if key in target.homes and target.count_missing_pipelines(target.homes[key]) < 0:
                yield self._omit_pipeline(key)

    def propose_moves(self, may_split: bool) -> Iterator[Pipelines]:
        """Propose a split, or else a change of pipeline, in each zone in which no node moves."""
        membership = self._membership
        for zone in membership.target.zones.counts:
            for propose in (self._propose_split, self._propose_returns, self._propose_balance):
                target = membership.target
                if target.filter_nodes(membership.list_moving_nodes(), zone):
                    break
                if propose == self._propose_split and not (
                    may_split or self._is_split_urgent(zone)
                ):
                    continue
                if moves := propose(zone):
                    yield target.move_nodes(moves)

    def _omit_pipeline(self, key: int) -> Pipelines:
        pipelines = dict(self._membership.target.pipelines)
        del pipelines[key]
        return pipelines

    def _count_pipelines(self, zone: str) -> tuple[int, int]:
        """Return how many pipelines `zone` has, and how many it should have."""
        target = self._membership.target
        return len(target.list_pipeline_ids(zone)), target.zones.counts.get(zone, 0)

    def _is_split_urgent(self, zone: str) -> bool:
        """Return whether a pipeline is added at any load, and even with a download."""
        count, expected_count = self._count_pipelines(zone)
        return self._may_fetch or 0 < MAX_SIZE_RATIO * count <= expected_count

    def _list_staying_nodes(self) -> Pipelines:
        membership = self._membership
        return {key: membership.list_staying_nodes(key) for key in membership.list_kept_ids()}

    def _can_spare(self, key: int, staying: list[str]) -> bool:
        return self._nodes.can_serve_full_context(staying, self._required_token_counts.get(key, 0))

    def _take_node(self, key: int, staying: list[str], zone: str, rank: int) -> str | None:
        """Remove and return the node of about the `rank`-th speed that `staying` can spare."""
        nodes = self._nodes
        names = self._membership.target.filter_nodes(nodes.list_useful_nodes(staying), zone)
        names.sort(key=lambda name: (nodes.speeds[name], name))
        offset = rank % max(len(names), 1)
        for name in names[offset:] + names[:offset]:
            if self._can_spare(key, [other for other in staying if other != name]):
                staying.remove(name)
                return name
        return None

    def _select_stored_nodes(self, names: list[str], zone: str) -> list[str] | None:
        """Return those of `names` that can start a pipeline of `zone` without a download."""
        nodes, target, staying = self._nodes, self._membership.target, self._list_staying_nodes()
        size, keys = target.get_pipeline_size(zone), get_pipeline_ids(staying)

        def is_available(name: str, selected: list[str]) -> bool:
            if (key := keys.get(name)) is None:
                return True
            remaining = [other for other in staying[key] if other not in (name, *selected)]
            return len(remaining) >= size - 1 and self._can_spare(key, remaining)

        zone_speed = nodes.sum_speeds(target.filter_nodes(nodes.views, zone)) or 1.0
        layers_per_speed = nodes.manifest.layer_count * target.zones.counts[zone] / zone_speed
        shares = {
            name: layers_per_speed * nodes.speeds[name] for name in nodes.list_useful_nodes(names)
        }
        candidates = sorted(
            (nodes.views[name] for name in shares), key=lambda view: (view.owns_layers, view.name)
        )
        selected = select_stored_route(nodes.manifest, candidates, shares, is_available)
        return selected if selected and len(selected) <= size + 1 else None

    def _propose_split(self, zone: str) -> Pipelines:
        """Return the nodes of one more pipeline, by its id."""
        nodes, membership, target = self._nodes, self._membership, self._membership.target
        count, expected_count = self._count_pipelines(zone)
        split_count = len(target.pipelines.keys() - membership.members.keys())
        if count >= expected_count or split_count >= self._max_change_count:
            return {}
        staying = self._list_staying_nodes()
        candidates = target.filter_nodes(nodes.list_useful_nodes(get_pipeline_ids(staying)), zone)
        names = self._select_stored_nodes(candidates, zone) or []
        if not (names or count == 0 or self._is_split_urgent(zone)):
            return {}
        staying = {key: [name for name in staying[key] if name not in names] for key in staying}
        size = target.get_pipeline_size(zone)
        while len(names) < size or not nodes.can_serve_full_context(names):
            source_ids = [key for key in staying if not set(candidates).isdisjoint(staying[key])]
            key = max(source_ids or staying, key=lambda key: nodes.sum_speeds(staying[key]))
            if (name := self._take_node(key, staying[key], zone, len(names))) is None:
                return {}
            names.append(name)
        return {membership.next_pipeline_id: names}

    def _propose_returns(self, zone: str) -> Pipelines:
        """Return nodes of `zone` that serve in pipelines of others, by their new pipeline."""
        nodes, membership, target = self._nodes, self._membership, self._membership.target
        own_ids = [key for key in membership.list_kept_ids() if target.homes[key] == zone]
        names = []
        for key, staying in self._list_staying_nodes().items():
            while (
                own_ids
                and key not in own_ids
                and key not in membership.unready_ids
                and len(staying) > (1 - MAX_LEAVING_FRACTION) * len(membership.members[key])
                and len(nodes.list_useful_nodes(staying)) > MIN_STAYING_NODE_COUNT
                and (name := self._take_node(key, staying, zone, 0))
            ):
                names.append(name)
        pipelines = {key: list(target.pipelines[key]) for key in own_ids if names}
        nodes.distribute_nodes(names, list(pipelines.values()))
        return pipelines

    def _propose_balance(self, zone: str) -> Pipelines:
        """Return a node of each of the fastest pipelines for the slowest, if those lag far."""
        nodes, target, staying = self._nodes, self._membership.target, self._list_staying_nodes()
        speeds = {
            key: nodes.sum_speeds(target.pipelines[key])
            for key in staying
            if target.homes[key] == zone
        }
        by_speed, moves = sorted(speeds, key=speeds.__getitem__), {}
        for slow, fast in zip(by_speed[: self._max_change_count], by_speed[::-1], strict=False):
            slow_count, fast_count = (
                len(nodes.list_useful_nodes(staying[key])) for key in (slow, fast)
            )
            if fast_count >= slow_count + 3 and speeds[fast] > IMBALANCE_RATIO * speeds[slow]:
                name = self._take_node(fast, staying[fast], zone, len(staying[fast]) // 2)
                if name is not None and 2 * nodes.speeds[name] < speeds[fast] - speeds[slow]:
                    moves[slow] = [name]
        return moves
