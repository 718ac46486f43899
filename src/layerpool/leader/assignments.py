"""Tells each worker its plans, holdings and peers whenever they change. No I/O."""

from __future__ import annotations

from collections.abc import Callable
from itertools import islice

from layerpool.leader.members import Member
from layerpool.leader.settlement import SettlementStep
from layerpool.leader.term import Phase, Term
from layerpool.protocol.messages import Assignment, Fence
from layerpool.protocol.routes import get_all_stages

NEAR_PEER_COUNT = 2
PROBE_PEER_COUNT = 8  # until a plan has owners, the members measure their links with these


class AssignmentSender:
    def __init__(self, term: Term, create_fence: Callable[[Member], Fence]) -> None:
        self.layout_version = 0
        self.serial = 0  # of the last assignment to any worker
        self._term = term
        self._create_fence = create_fence

    def send_assignment(self, member: Member, is_pinned: bool) -> None:
        """Send the member's instructions if they have changed."""
        term, is_stopped = self._term, self._term.phase is Phase.RECOVERING
        plans, connected = term.epochs.live_plans, term.members.connected
        needs_fence = member.sent_revocation_epoch != plans[-1].revocation_epoch
        if member.has_timed_out and not needs_fence:
            return
        holdings = term.reconciler.get_assigned_holdings(member, is_pinned)
        owners = {stage.node for plan in plans for stage in get_all_stages(plan)}
        standby_sources = term.reconciler.get_standby_sources(member)
        peers = {*(owners or sorted(connected)[:PROBE_PEER_COUNT]), *standby_sources.values()}
        views = term.views.nodes
        switches = {name: view.switch for name, view in views.items() if view.switch}
        if switch := switches.get(member.name):  # other peers would measure the uplink
            near_names = (
                name
                for name in sorted(switches)
                if switches[name] == switch and name != member.name
            )
            peers.update(islice(near_names, NEAR_PEER_COUNT))
        addresses = {name: other.address for name, other in connected.items() if name in peers}
        degraded_nodes = frozenset(
            filter(term.placement.planner.is_degraded, (*addresses, member.name))
        )
        link_rate = term.views.get_link_rate(member)
        uplink_rate = views[member.name].uplink_bytes_per_s if member.name in views else 0.0
        remote_rate = term.views.remote_copy_rates.get(member.name, 0.0)
        slow_port_nodes = term.views.list_slow_port_nodes()
        rates = (link_rate, uplink_rate, remote_rate)
        is_shedding = term.reconciler.is_shedding(member)
        pacing = (degraded_nodes, slow_port_nodes, is_shedding, is_stopped, switches, rates)
        incarnations = frozenset(other.incarnation for other in connected.values())
        settlement = term.epochs.settlement
        is_catching_up = settlement is not None and settlement.step is SettlementStep.CATCHING_UP
        state = (plans, holdings, standby_sources, addresses, pacing, incarnations, is_catching_up)
        if (self.layout_version, state) == member.sent_state:
            return
        fence = self._create_fence(member) if needs_fence else None
        self.serial += 1
        member.sent_state, member.sent_serial = (self.layout_version, state), self.serial
        member.record_sent_holdings(holdings)
        member.sent_epoch = plans[-1].epoch
        member.sent_revocation_epoch = plans[-1].revocation_epoch
        assignment = Assignment(
            term.create_stamp(),
            self.layout_version,
            self.serial,
            plans,
            holdings,
            addresses,
            degraded_nodes,
            fence,
            is_stopped,
            link_rate,
            incarnations,
            switches=switches,
            uplink_bytes_per_s=uplink_rate,
            remote_copy_bytes_per_s=remote_rate,
            standby_sources=standby_sources,
            accepted_drafts=tuple(term.scheduler.list_accepted_drafts()),
            slow_port_nodes=slow_port_nodes,
            is_shedding=is_shedding,
        )
        term.port.send_to_worker(member.name, assignment)
