"""The only writer of holdings: selects what each member keeps in memory. No I/O."""

from __future__ import annotations

from msgspec.structs import replace

from layerpool.leader.copy_queue import CopyQueue
from layerpool.leader.epochs import EpochManager
from layerpool.leader.members import Member, MemberTable
from layerpool.leader.moves import MoveTable
from layerpool.leader.views import ViewTable
from layerpool.models.interface import ModelManifest
from layerpool.planner.interface import Decision
from layerpool.planner.memory import count_cache_capacity
from layerpool.protocol.plans import Holding
from layerpool.scheduler.scheduler import Scheduler

CATCH_UP_TIMEOUT_S = 20.0
"""For the caches of a worker that returns. Meanwhile it fetches no other layer."""


class Reconciler:
    def __init__(
        self,
        manifest: ModelManifest,
        scheduler: Scheduler,
        epochs: EpochManager,
        members: MemberTable,
        views: ViewTable,
    ) -> None:
        self.moves = MoveTable(manifest, epochs, views)
        self._copies = CopyQueue(manifest.cache_bytes_per_token, epochs, views)
        self._manifest = manifest
        self._scheduler = scheduler
        self._epochs = epochs
        self._members = members
        self._views = views

    def record_return(self, now_s: float, member: Member) -> None:
        """Start the catch-up of `member`, which reports again after a timeout or reconnection."""
        member.returned_s, member.catch_up_deadline_s = now_s, now_s + CATCH_UP_TIMEOUT_S

    def release_member(self, member: Member) -> None:
        """Clear the holdings of `member`, which belongs to another pipeline now, or to none."""
        member.holdings = ()

    def reconcile_holdings(
        self, now_s: float, decision: Decision, healthy: dict[str, Member], is_recovering: bool
    ) -> None:
        """Set each connected member's holdings. `decision` is for the members in `healthy`."""
        returning = () if is_recovering else self._find_returning_members(now_s, healthy)
        released = self._find_released_members(decision, healthy, is_recovering)
        for name, member in self._members.connected.items():
            if member in released:
                member.holdings = ()
            elif member in returning:
                member.holdings = None
            elif name in healthy and self._follows_decision(member, decision):
                member.holdings = decision.holdings.get(name, ())
        self.moves.update_moves(self._members.connected.values(), decision.target)
        self._copies.update_queue(
            now_s, healthy.values(), decision.target, self.moves.list_moves(), is_recovering
        )
        self._copies.select_urgent_downloads(() if is_recovering else healthy.values())

    def get_holdings(self, member: Member, is_pinned: bool) -> tuple[Holding, ...]:
        """Return what `member` keeps in memory; with `is_pinned`, all that live plans need too."""
        return self._complete_holdings(member, member.holdings, is_pinned)

    def get_assigned_holdings(self, member: Member, is_pinned: bool) -> tuple[Holding, ...]:
        """Return `get_holdings` with the copies' order, and the files that `member` must keep."""
        deferred_layers = self._copies.deferred_layers.get(member, ())
        urgent_layer = self._copies.urgent_downloads.get(member)
        holdings = tuple(
            replace(
                holding,
                is_deferred=holding.layer in deferred_layers,
                is_download_urgent=holding.layer == urgent_layer,
            )
            for holding in self.get_holdings(member, is_pinned)
        )
        return holdings + tuple(
            Holding(layer, has_cache=False, has_weights=False)
            for layer in self._views.list_pinned_files(member)
            if all(holding.layer != layer for holding in holdings)
        )

    def is_shedding(self, member: Member) -> bool:
        return member in self._copies.shedding_members

    def get_standby_sources(self, member: Member) -> dict[int, str]:
        return self._copies.standby_sources.get(member, {})

    def _follows_decision(self, member: Member, decision: Decision) -> bool:
        """Return whether the holdings of `member` are taken from `decision`.

        While the model does not fit, holdings stay for the moment when nodes return.
        """
        is_leaving = self._views.nodes[member.name].is_leaving
        return decision.fits or (is_leaving and not self._epochs.get_pinned_layers(member))

    def _find_returning_members(self, now_s: float, healthy: dict[str, Member]) -> set[Member]:
        """Return the members whose caches catch up after a return, and end the other catch-ups.

        The planner would evict them as cold, although they lack only a few seconds of transfers.
        """
        returning = set()
        for name, member in healthy.items():
            if now_s >= member.catch_up_deadline_s:
                continue
            view = self._views.nodes[name]
            holdings = self._complete_holdings(member, None, is_pinned=True)
            capacity = count_cache_capacity(self._manifest, view.memory_bytes, holdings)
            is_warm = self._views.get_warm_layers(member).issuperset(view.cache_backlogs)
            is_warm &= member.has_valid_cache
            if is_warm or view.is_leaving or capacity < self._scheduler.demand.used_token_count:
                member.catch_up_deadline_s = now_s
            else:
                returning.add(member)
        return returning

    def _find_released_members(
        self, decision: Decision, healthy: dict[str, Member], is_recovering: bool
    ) -> set[Member]:
        """Return the draining members that the planner does not see, and so never releases."""
        members = self._members
        unhealthy = (member for name, member in members.connected.items() if name not in healthy)
        drained = set(filter(members.is_drained, unhealthy))
        if is_recovering and decision.fits:  # stopped owners send their cache
            return {member for member in drained if not member.report.owned_layers}
        return drained.union(
            member
            for member, _ in members.list_excluded_members()
            if members.is_draining(member) and not members.is_healthy(member)
            if not self._epochs.is_planned_owner(member.name)  # its return may end the outage
        )

    def _complete_holdings(
        self, member: Member, holdings: tuple[Holding, ...] | None, is_pinned: bool
    ) -> tuple[Holding, ...]:
        """Return `holdings`, extended to the member's pinned layers if `is_pinned`.

        `holdings` of None stands for those that `member` reports.
        """
        if holdings is None:
            cached, loaded = member.report.cached_token_counts, member.report.loaded_layers
            holdings = tuple(
                Holding(layer, layer in cached, has_weights=layer in loaded)
                for layer in sorted(loaded.union(cached))
            )
        by_layer, missing = {holding.layer: holding for holding in holdings}, {}
        for pinned in self._epochs.get_pinned_holdings(member) if is_pinned else ():
            held = by_layer.get(pinned.layer, Holding(pinned.layer, False, has_weights=False))
            if not held.has_weights or held.has_cache < pinned.has_cache:
                missing[pinned.layer] = Holding(pinned.layer, held.has_cache or pinned.has_cache)
        return (
            *missing.values(),
            *(holding for holding in holdings if holding.layer not in missing),
        )
