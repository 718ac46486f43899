"""Translates between the workers' reports and the planner. No I/O."""

from __future__ import annotations

import math
from collections import deque
from collections.abc import Callable, Collection
from dataclasses import replace
from typing import Any

from layerpool.leader.epochs import EpochManager
from layerpool.leader.members import Member
from layerpool.leader.slowdowns import SlowdownMonitor
from layerpool.models.interface import ModelManifest
from layerpool.planner.cut_links import Link
from layerpool.planner.interface import Decision, NodeView, PipelineView, Routes
from layerpool.planner.memory import (
    can_serve_during_drains,
    count_cache_capacity,
    count_pipeline_capacity,
)
from layerpool.planner.packing import count_max_tokens
from layerpool.planner.pipeline import PipelinePlanner
from layerpool.planner.snapshot import get_warm_backlog_limit
from layerpool.protocol.messages import MemberStatus
from layerpool.protocol.plans import Holding, get_owners
from layerpool.protocol.routes import Route
from layerpool.scheduler.scheduler import Scheduler
from layerpool.settings import PoolSettings

REPORT_AGE_S = 0.3
"""Entries committed within this time are not held against a standby's last report."""

PREEMPTION_DELAY_S = 6.0
"""A lower capacity preempts only after this time, in which layers can leave instead."""

TYPICAL_LINK_RATIO = 1.3
SLOW_LINK_RATIO = 2.0


class PlannerAdapter:
    def __init__(
        self,
        manifest: ModelManifest,
        settings: PoolSettings,
        scheduler: Scheduler,
        epochs: EpochManager,
        get_drained_names: Callable[[], Collection[str]],
    ) -> None:
        self.planner = PipelinePlanner(manifest, settings.standby_mode)
        self.is_rebalancing_enabled = True
        self.slowdowns = SlowdownMonitor(self.planner)
        self.leaving_nodes: Collection[str] = ()
        self.missing_layers: frozenset[int] = frozenset()  # no coordinator or origin has them
        self._leaving_names: set[str] = set()  # at the last decision with an admission limit
        self._manifest = manifest
        self._scheduler = scheduler
        self._epochs = epochs
        self._get_drained_names = get_drained_names
        self._views: dict[str, NodeView] = {}
        self._timing_key: object = None  # of the scheduler's timing, which takes 1 ms to compute
        self._typical_link_rate = 0.0
        self._memory_bytes: list[int] = []  # for which the scheduler's `max_capacity` is computed
        self._committed_counts: deque[tuple[float, int]] = deque()
        self._capacities: deque[tuple[float, int]] = deque()

    def decide_placement(
        self, now_s: float, healthy: dict[str, Member], needs_recovery: bool
    ) -> Decision:
        """Ask the planner, and adopt its holdings."""
        scheduler = self._scheduler
        recent_count = self._count_recent_entries(now_s)
        expected_counts = [count - recent_count for count in scheduler.count_trusted_entries()]
        link_rates = self._round_link_rates(healthy)
        vacated_layers = {
            layer
            for layer, owner in get_owners(self._epochs.stages).items()
            if owner in self.leaving_nodes and expected_counts[layer] > 0 and not needs_recovery
        }
        self._views = {
            name: self._create_view(member, expected_counts, link_rates[name], vacated_layers)
            for name, member in healthy.items()
        }
        is_unsettled = len(self._epochs.live_plans) > 1 and not needs_recovery
        decision = self.planner.compute_decision(
            now_s,
            PipelineView(
                nodes=self._views,
                stages=self._epochs.stages,
                needs_recovery=needs_recovery,
                pinned_holdings={
                    name: self._get_pinned_holdings(member)
                    for name, member in healthy.items()
                    if is_unsettled
                },
                demand=scheduler.demand,
                is_rebalancing_enabled=self.is_rebalancing_enabled,
                prompt_stages=self._epochs.prompt_stages,
                computed_token_count=scheduler.committed_token_count,
                generated_token_count=scheduler.generated_token_count,
                missing_layers=self.missing_layers,
            ),
        )
        self._set_admission_limit(decision.admission_limit)
        for name, member in healthy.items():
            # Otherwise everything stays, for the moment when nodes return.
            if decision.fits or (
                not self._epochs.get_pinned_layers(member) and self._views[name].is_leaving
            ):
                member.holdings = decision.holdings.get(name, ())
        return decision

    def can_hold_model(self, members: list[Member]) -> bool:
        memory_bytes = {member.name: member.report.usable_memory_bytes for member in members}
        layers = Routes(self._epochs.stages).get_layers()
        drained_layers = {name: layers.get(name, frozenset()) for name in self._get_drained_names()}
        token_count = self._manifest.min_context_tokens
        return can_serve_during_drains(self._manifest, memory_bytes, drained_layers, token_count)

    def can_reload_layers(self) -> bool:
        return all(map(self._find_file_holder, self.missing_layers))

    def list_pinned_files(self, member: Member) -> list[int]:
        """Return the `missing_layers` whose files `member` keeps on its disk for the pipeline."""
        return [i for i in sorted(self.missing_layers) if self._find_file_holder(i) == member.name]

    def _find_file_holder(self, layer: int) -> str | None:
        holders = [view for view in self._views.values() if layer in view.disk_layers]
        return min(holders, key=lambda view: (view.is_leaving, view.name)).name if holders else None

    def list_idle_links(self, healthy: dict[str, Member]) -> set[Link]:
        """Return the links of the copies of cache that a move waits for without any progress."""
        if not self.planner.has_idle_copies():
            return set()
        owners = get_owners(self._epochs.stages)
        return {
            Link((name, owners[layer]))
            for name, member in healthy.items()
            for layer in {h.layer for h in member.holdings or () if h.has_cache}
            - self._get_warm_layers(member)
            if owners[layer] != name and owners[layer] in healthy
        }

    def _set_admission_limit(self, limit: int | None) -> None:
        """A drain does not wait for the growth of sequences that were admitted under its limit."""
        scheduler, previous_names = self._scheduler, self._leaving_names
        first_id = scheduler.capacity.first_limited_sequence_id
        if limit is None:
            first_id, self._leaving_names = math.inf, set()
        else:
            self._leaving_names = {name for name, view in self._views.items() if view.is_leaving}
            if self._leaving_names - previous_names:
                first_id = scheduler.next_sequence_id
        self._update_capacity(admission_limit=limit, first_limited_sequence_id=first_id)

    def _update_capacity(self, **changes: Any) -> None:
        self._scheduler.set_capacity(replace(self._scheduler.capacity, **changes))

    def get_holdings(self, member: Member, is_pinned: bool) -> tuple[Holding, ...]:
        """Return the planner's holdings, or else the member's own, with its pinned layers."""
        holdings = member.holdings
        if holdings is None:
            cached, loaded = member.report.cached_token_counts, member.report.loaded_layers
            holdings = tuple(
                Holding(layer, layer in cached, has_weights=layer in loaded)
                for layer in sorted(loaded.union(cached))
            )
        by_layer, missing = {holding.layer: holding for holding in holdings}, {}
        for pinned in self._get_pinned_holdings(member) if is_pinned else ():
            held = by_layer.get(pinned.layer, Holding(pinned.layer, False, has_weights=False))
            if not held.has_weights or held.has_cache < pinned.has_cache:
                missing[pinned.layer] = Holding(pinned.layer, held.has_cache or pinned.has_cache)
        return (*missing.values(), *(h for h in holdings if h.layer not in missing))

    def _get_pinned_holdings(self, member: Member) -> tuple[Holding, ...]:
        """A layer that is pinned only on the prompt route needs its weights, and no replica."""
        decode_layers = self._epochs.get_pinned_layers(member, Route.DECODE)
        layers = sorted(self._epochs.get_pinned_layers(member))
        return tuple(Holding(layer, layer in decode_layers) for layer in layers)

    def retain_returned_holdings(self, now_s: float, healthy: dict[str, Member]) -> None:
        """Override the last decision for each member whose caches catch up after its return.

        The planner would evict them as cold, although they lack only a few seconds of transfers.
        """
        for name, member in healthy.items():
            if now_s >= member.catch_up_deadline_s:
                continue
            planned_holdings, member.holdings = member.holdings, None
            holdings, view = self.get_holdings(member, is_pinned=True), self._views[name]
            capacity = count_cache_capacity(self._manifest, view.memory_bytes, holdings)
            is_warm = self._get_warm_layers(member).issuperset(view.cache_backlogs)
            if is_warm or view.is_leaving or capacity < self._scheduler.demand.used_token_count:
                member.holdings, member.catch_up_deadline_s = planned_holdings, now_s

    def count_lost_entries(self) -> int:
        """Return the most entries that the best copy of a layer lacked at the last decision."""
        backlogs = [self._scheduler.demand.used_token_count] * self._manifest.layer_count
        for view in self._views.values():
            for layer, backlog in view.cache_backlogs.items():
                backlogs[layer] = min(backlogs[layer], backlog)
        return max(backlogs)

    def get_link_rate(self, member: Member) -> float:
        return view.link_bytes_per_s if (view := self._views.get(member.name)) else 0.0

    def count_capacity(self, healthy: dict[str, Member], is_pinned: bool) -> int:
        """Return the cache entries per layer that fit beside every member's holdings."""
        nodes = (
            (member.report.usable_memory_bytes, self.get_holdings(member, is_pinned))
            for member in healthy.values()
        )
        return count_pipeline_capacity(self._manifest, nodes)

    def update_prefix_pull_time(self, healthy: dict[str, Member]) -> None:
        self._update_capacity(prefix_pull_token_s=self._predict_prefix_pull_s(healthy))

    def _predict_prefix_pull_s(self, healthy: dict[str, Member]) -> float:
        """Return the time in which the prompt route's owners pull one token of a reused prefix."""
        duration_s = 0.0
        for stage in self._epochs.prompt_stages:
            if not (member := healthy.get(stage.node)):
                return math.inf
            cold_count = len(set(stage.layers) - self._get_warm_layers(member))
            size_bytes = cold_count * self._manifest.cache_bytes_per_token
            duration_s += size_bytes / max(self.get_link_rate(member), 1.0)
        return duration_s

    def update_scheduler(
        self, now_s: float, healthy: dict[str, Member], is_pinned: bool = True
    ) -> None:
        """Give the scheduler the timing of the current stages and the cache that memory allows."""
        capacity = self.count_capacity(healthy, is_pinned)
        self._capacities.append((now_s, capacity))
        while self._capacities[0][0] < now_s - PREEMPTION_DELAY_S:
            self._capacities.popleft()
        max_count = max(count for _, count in self._capacities)
        self._update_capacity(admission_token_count=capacity, preemption_token_count=max_count)
        memory_bytes = [member.report.usable_memory_bytes for member in healthy.values()]
        if memory_bytes != self._memory_bytes:
            self._memory_bytes = memory_bytes
            self._update_capacity(max_token_count=count_max_tokens(self._manifest, memory_bytes))
        routes = Routes(self._epochs.stages, self._epochs.prompt_stages)
        timing_key = (routes, self.planner.evaluated_at_s)
        if timing_key != self._timing_key and (timings := self.planner.get_timings(routes)):
            self._timing_key = timing_key
            self._update_capacity(
                timing=timings[0], prompt_timing=timings[1] if routes.prompt else None
            )

    def describe_members(self, members: Collection[Member]) -> dict[str, MemberStatus]:
        speeds = self.planner.get_speeds()
        return {
            member.name: MemberStatus(
                *self.slowdowns.describe_speed(member.name, speeds.get(member.name)),
                member.name in self._views,
                sorted(self._get_warm_layers(member) - member.report.owned_layers),
                sorted(holding.layer for holding in member.holdings or ()),
                self.planner.survives_loss(member.name),
            )
            for member in members
        }

    def count_pending_layers(self, members: Collection[Member]) -> int:
        """Count the holdings that are incomplete; a search that may add some counts as one."""
        count = int(self.planner.is_searching() or self.planner.is_moving())
        for member in members:
            cached, loaded = self._get_warm_layers(member), member.report.loaded_layers
            count += sum(
                (h.has_cache and h.layer not in cached) or (h.has_weights and h.layer not in loaded)
                for h in member.holdings or ()
            )
        return count

    def _get_warm_layers(self, member: Member) -> frozenset[int]:
        backlogs = view.cache_backlogs if (view := self._views.get(member.name)) else {}
        scheduler = self._scheduler
        limit = get_warm_backlog_limit(
            scheduler.demand.used_token_count, scheduler.demand.running_count
        )
        return frozenset(layer for layer, backlog in backlogs.items() if backlog <= limit)

    def _count_recent_entries(self, now_s: float) -> int:
        counts = self._committed_counts
        counts.append((now_s, self._scheduler.committed_token_count))
        while counts[0][0] < now_s - REPORT_AGE_S:
            counts.popleft()
        return counts[-1][1] - counts[0][1]

    def _round_link_rates(self, healthy: dict[str, Member]) -> dict[str, float]:
        """Report one steady rate for all ordinary links, because probes compete with traffic."""
        rates = {name: member.report.link_bytes_per_s for name, member in healthy.items()}
        if measured_rates := [rate for rate in rates.values() if rate]:
            # Traffic only ever lowers a measurement.
            upper_rate = sorted(measured_rates)[len(measured_rates) * 3 // 4]
            if (
                not 1 / TYPICAL_LINK_RATIO
                < self._typical_link_rate / upper_rate
                < TYPICAL_LINK_RATIO
            ):
                self._typical_link_rate = upper_rate
        return {
            name: rate
            if rate * SLOW_LINK_RATIO < self._typical_link_rate
            else self._typical_link_rate
            for name, rate in rates.items()
        }

    def _create_view(
        self, member: Member, expected_counts: list[int], link_rate: float, vacated_layers: set[int]
    ) -> NodeView:
        """An empty copy of `vacated_layers` is cold at any backlog, since its link may be cut."""
        report = member.report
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
                if count or layer not in vacated_layers
            },
            received_weight_bytes={
                t.layer: t.completed_bytes for t in report.transfers if t.kind == "weights"
            },
            disk_bytes_per_s=report.disk_bytes_per_s,
            is_paused=report.is_paused,
            is_drained=member.name in self._get_drained_names(),
            is_stop_imminent=report.is_stop_imminent,
            round_trip_s=report.round_trip_s,
            failure_domain=report.failure_domain,
        )
