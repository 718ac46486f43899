"""Turns the workers' reports into the planner's view of each node. No I/O."""

from __future__ import annotations

from collections import deque
from collections.abc import Callable, Collection
from dataclasses import replace
from statistics import median

from layerpool.leader.epochs import EpochManager
from layerpool.leader.members import Member
from layerpool.leader.returned_cache import SurvivingCache
from layerpool.leader.uplinks import divide_uplinks
from layerpool.planner.interface import NodeView, StartedMove
from layerpool.planner.snapshot import get_warm_backlog_limit
from layerpool.protocol.plans import get_owners
from layerpool.protocol.routes import Route
from layerpool.protocol.switches import SwitchMap
from layerpool.scheduler.scheduler import Scheduler

REPORT_AGE_S = 0.3
"""Entries committed within this time are not held against a standby's last report."""

TYPICAL_LINK_RATIO = 1.15
SLOW_LINK_RATIO = 2.0
SLOW_PORT_RATIO = 4.0


class ViewTable:
    """What each healthy member had at the planner's last decision."""

    def __init__(
        self,
        layer_count: int,
        scheduler: Scheduler,
        epochs: EpochManager,
        get_drained_names: Callable[[], Collection[str]],
    ) -> None:
        self.nodes: dict[str, NodeView] = {}
        self.stopped_owners: Collection[Member] = ()  # compute nothing, but send their cache
        self.stopped_nodes: dict[str, NodeView] = {}  # those, during a recovery
        self.leaving_nodes: Collection[str] = ()
        self.missing_layers: frozenset[int] = frozenset()  # no coordinator or origin has them
        self.started_moves: list[StartedMove] = []  # written by `MoveTable`
        self.remote_copy_rates: dict[str, float] = {}  # as in `Assignment`, by member
        self.switch_map = SwitchMap()
        self.get_drained_names = get_drained_names
        self._layer_count = layer_count
        self._scheduler = scheduler
        self._epochs = epochs
        self._typical_link_rate = 0.0
        self._committed_counts: deque[tuple[float, int]] = deque()

    @property
    def all_nodes(self) -> dict[str, NodeView]:
        return self.nodes | self.stopped_nodes

    def update_views(self, now_s: float, healthy: dict[str, Member], needs_recovery: bool) -> None:
        recent_count = self._count_recent_entries(now_s)
        stopped = {member.name: member for member in self.stopped_owners if needs_recovery}
        cache = SurvivingCache(self._scheduler, healthy.values())
        expected_counts = [
            count - recent_count for count in cache.count_expected_entries(needs_recovery)
        ]
        link_rates = self._round_link_rates(healthy | stopped)
        evacuated_layers = {
            layer
            for layer, owner in get_owners(self._epochs.stages).items()
            if owner in self.leaving_nodes and expected_counts[layer] > 0 and not needs_recovery
        }
        self.nodes = {
            name: self._create_view(member, expected_counts, link_rates[name], evacuated_layers)
            for name, member in healthy.items()
        }
        for name in dict.fromkeys(member.name for member in cache.holders.values()):
            layers = frozenset(
                layer for layer, member in cache.holders.items() if member.name == name
            )
            self.nodes[name] = replace(self.nodes[name], surviving_layers=layers)
        self.stopped_nodes = {
            name: self._create_stopped_view(member, expected_counts, link_rates[name])
            for name, member in stopped.items()
        }
        self.remote_copy_rates = divide_uplinks(healthy, self.nodes, needs_recovery)

    def get_link_rate(self, member: Member) -> float:
        view = self._find_view(member.name)
        return view.link_bytes_per_s if view else 0.0

    def get_backlog(self, name: str, layer: int) -> int:
        return self.nodes[name].cache_backlogs.get(layer, self._scheduler.demand.used_token_count)

    def get_warm_layers(self, member: Member) -> frozenset[int]:
        return self.get_node_warm_layers(member.name)

    def get_node_warm_layers(self, name: str) -> frozenset[int]:
        backlogs = view.cache_backlogs if (view := self._find_view(name)) else {}
        demand = self._scheduler.demand
        limit = get_warm_backlog_limit(demand.used_token_count, demand.running_count)
        return frozenset(layer for layer, backlog in backlogs.items() if backlog <= limit)

    def count_lost_entries(self) -> int:
        """Return the most entries that the best copy of a layer lacked at the last decision."""
        backlogs = [self._scheduler.demand.used_token_count] * self._layer_count
        for view in self.all_nodes.values():
            for layer, backlog in view.cache_backlogs.items():
                backlogs[layer] = min(backlogs[layer], backlog)
        return max(backlogs)

    def can_reload_layers(self) -> bool:
        return all(map(self._find_file_holder, self.missing_layers))

    def list_pinned_files(self, member: Member) -> list[int]:
        """Return the `missing_layers` whose files `member` keeps on its disk for the pipeline."""
        return [
            layer
            for layer in sorted(self.missing_layers)
            if self._find_file_holder(layer) == member.name
        ]

    def _find_view(self, name: str) -> NodeView | None:
        return self.nodes.get(name) or self.stopped_nodes.get(name)

    def _find_file_holder(self, layer: int) -> str | None:
        holders = [view for view in self.nodes.values() if layer in view.disk_layers]
        return min(holders, key=lambda view: (view.is_leaving, view.name)).name if holders else None

    def _count_recent_entries(self, now_s: float) -> int:
        counts = self._committed_counts
        counts.append((now_s, self._scheduler.committed_token_count))
        while counts[0][0] < now_s - REPORT_AGE_S:
            counts.popleft()
        return counts[-1][1] - counts[0][1]

    def list_slow_port_nodes(self) -> frozenset[str]:
        max_rate = self._typical_link_rate / SLOW_PORT_RATIO
        return frozenset(
            name for name, view in self.nodes.items() if 0 < view.link_bytes_per_s < max_rate
        )

    def _round_link_rates(self, healthy: dict[str, Member]) -> dict[str, float]:
        """Report one steady rate for all ordinary links, because probes compete with traffic."""
        rates = {name: member.report.link_bytes_per_s for name, member in healthy.items()}
        if measured_rates := [rate for rate in rates.values() if rate]:
            upper_rate = sorted(measured_rates)[len(measured_rates) * 3 // 4]
            # Workers pace their copies by it, so the highest measurements would fill the links.
            ordinary_rate = median(
                rate for rate in measured_rates if rate * SLOW_LINK_RATIO >= upper_rate
            )
            ratio = self._typical_link_rate / ordinary_rate
            if not 1 / TYPICAL_LINK_RATIO < ratio < TYPICAL_LINK_RATIO:
                self._typical_link_rate = ordinary_rate
        return {
            name: rate
            if rate * SLOW_LINK_RATIO < self._typical_link_rate
            else min(self._typical_link_rate, healthy[name].report.network_cap_bytes_per_s)
            for name, rate in rates.items()
        }

    def _create_stopped_view(
        self, member: Member, expected_counts: list[int], link_rate: float
    ) -> NodeView:
        """Return the planner's view of a stopped member.

        It has no memory for any plan, and only the caches that it can send.
        """
        view = self._create_view(member, expected_counts, link_rate, set())
        layers = self._epochs.get_pinned_layers(member, Route.DECODE)
        return replace(
            view,
            memory_bytes=0,
            loaded_layers=frozenset(),
            cache_backlogs={
                layer: count for layer, count in view.cache_backlogs.items() if layer in layers
            },
            is_drained=False,
        )

    def _create_view(
        self,
        member: Member,
        expected_counts: list[int],
        link_rate: float,
        evacuated_layers: set[int],
    ) -> NodeView:
        """Return the planner's view of `member`.

        An empty copy of `evacuated_layers` is cold at any backlog, since its link may be cut.
        """
        report, evicted_caches = member.report, member.evicted_caches
        switch = self.switch_map.get_switch(member.name, report.switch)
        return NodeView(
            name=member.name,
            memory_bytes=member.report.usable_memory_bytes,
            link_bytes_per_s=link_rate,
            is_leaving=report.is_paused or member.name in self.leaving_nodes,
            loaded_layers=report.loaded_layers - member.evicted_layers,
            disk_layers=report.disk_layers,
            cache_backlogs={
                layer: max(expected_counts[layer] - count * member.has_valid_cache, 0)
                for layer, count in report.cached_token_counts.items()
                if (count or layer not in evacuated_layers) and layer not in evicted_caches
            },
            received_weight_bytes={
                transfer.layer: transfer.completed_bytes
                for transfer in report.transfers
                if transfer.kind == "weights"
            },
            disk_bytes_per_s=report.disk_bytes_per_s,
            is_paused=report.is_paused,
            is_yielding=report.is_yielding,
            is_drained=member.name in self.get_drained_names(),
            is_stop_imminent=report.is_stop_imminent,
            round_trip_s=report.round_trip_s,
            failure_domain=report.failure_domain,
            switch=switch,
            uplink_bytes_per_s=self.switch_map.get_uplink_rate(switch),
        )
