"""Asks the planner for its decisions, and describes its state. No I/O."""

from __future__ import annotations

from collections.abc import Collection

from layerpool.leader.epochs import EpochManager
from layerpool.leader.members import Member
from layerpool.leader.slowdowns import SlowdownMonitor
from layerpool.leader.views import ViewTable
from layerpool.leader.yielding import Contribution, select_spared_names
from layerpool.models.interface import ModelManifest
from layerpool.planner.cut_links import Link
from layerpool.planner.interface import Decision, PipelineView, Routes
from layerpool.planner.memory import can_serve_during_drains
from layerpool.planner.pipeline import PipelinePlanner
from layerpool.protocol.messages import MemberStatus
from layerpool.protocol.plans import get_owners
from layerpool.scheduler.scheduler import Scheduler
from layerpool.settings import StandbyMode


class PlannerAdapter:
    def __init__(
        self,
        manifest: ModelManifest,
        standby_mode: StandbyMode,
        scheduler: Scheduler,
        epochs: EpochManager,
        views: ViewTable,
    ) -> None:
        self.planner = PipelinePlanner(manifest, standby_mode)
        self.is_rebalancing_enabled = True
        self.capacity_tokens_per_s = 0.0  # of the last plan that ran
        self.slowdowns = SlowdownMonitor(self.planner)
        self._spared_names: set[str] = set()
        self._manifest = manifest
        self._scheduler = scheduler
        self._epochs = epochs
        self._views = views

    def decide_placement(
        self, now_s: float, healthy: dict[str, Member], needs_recovery: bool
    ) -> Decision:
        """Update the views, and ask the planner. The caller carries the decision out."""
        scheduler, epochs = self._scheduler, self._epochs
        self._views.update_views(now_s, healthy, needs_recovery)
        is_unsettled = len(epochs.live_plans) > 1 and not needs_recovery
        view = PipelineView(
            nodes=self._views.all_nodes,
            stages=epochs.stages,
            needs_recovery=needs_recovery,
            pinned_holdings={
                name: epochs.get_pinned_holdings(member)
                for name, member in healthy.items()
                if is_unsettled
            },
            demand=scheduler.demand,
            is_rebalancing_enabled=self.is_rebalancing_enabled,
            prompt_stages=epochs.prompt_stages,
            computed_token_count=scheduler.committed_token_count,
            generated_token_count=scheduler.generated_token_count,
            missing_layers=self._views.missing_layers,
            capacity_tokens_per_s=self.capacity_tokens_per_s,
            started_moves=tuple(move for move in self._views.started_moves if move.node in healthy),
        )
        return self.planner.compute_decision(now_s, view)

    def can_hold_model(self, members: list[Member]) -> bool:
        memory_bytes = {member.name: member.report.usable_memory_bytes for member in members}
        layers = Routes(self._epochs.stages).get_layers()
        drained_layers = {
            name: layers.get(name, frozenset()) for name in self._views.get_drained_names()
        }
        token_count = self._manifest.min_context_tokens
        return can_serve_during_drains(self._manifest, memory_bytes, drained_layers, token_count)

    def update_spared_names(self, members: Collection[Member]) -> set[str]:
        """Return the yielding ones of `members` that leave. While rebalancing is off, none does."""
        contributions = {}
        if self.is_rebalancing_enabled and any(member.report.is_yielding for member in members):
            speeds = self.planner.get_speeds()
            contributions = {
                member.name: Contribution(
                    member.report.usable_memory_bytes,
                    speeds[member.name],
                    self.planner.get_slowdown(member.name),
                    member.report.is_yielding,
                )
                for member in members
                if member.name in speeds
            }
        token_count = self._scheduler.demand.desired_token_count
        self._spared_names = select_spared_names(
            self._manifest, contributions, self._spared_names, token_count
        )
        return self._spared_names

    def list_idle_links(self, healthy: dict[str, Member]) -> set[Link]:
        """Return the links of the copies of cache that a move waits for without any progress."""
        if not self.planner.has_idle_copies():
            return set()
        owners = get_owners(self._epochs.stages)
        return {
            Link((name, owners[layer]))
            for name, member in healthy.items()
            for layer in {holding.layer for holding in member.holdings or () if holding.has_cache}
            - self._views.get_warm_layers(member)
            if owners[layer] != name and owners[layer] in healthy
        }

    def describe_members(self, members: Collection[Member]) -> dict[str, MemberStatus]:
        speeds = self.planner.get_speeds()
        return {
            member.name: MemberStatus(
                *self.slowdowns.describe_speed(member.name, speeds.get(member.name)),
                member.name in self._views.nodes,
                sorted(self._views.get_warm_layers(member) - member.report.owned_layers),
                sorted(holding.layer for holding in member.holdings or ()),
                self.planner.survives_loss(member.name),
            )
            for member in members
        }

    def count_pending_layers(self, members: Collection[Member]) -> int:
        """Count the holdings that are incomplete; a search that may add some counts as one."""
        count = int(self.planner.is_searching() or self.planner.is_moving())
        for member in members:
            cached, loaded = self._views.get_warm_layers(member), member.report.loaded_layers
            count += sum(
                (holding.has_cache and holding.layer not in cached)
                or (holding.has_weights and holding.layer not in loaded)
                for holding in member.holdings or ()
            )
        return count
