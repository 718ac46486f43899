"""Tells each worker its plans, holdings and peers whenever they change. No I/O."""

from __future__ import annotations

from collections.abc import Callable

from layerpool.leader.epochs import EpochManager
from layerpool.leader.members import Member, MemberTable
from layerpool.leader.placement import PlannerAdapter
from layerpool.protocol.epochs import Stamp
from layerpool.protocol.messages import Assignment, Fence, Message
from layerpool.protocol.routes import get_all_stages


class AssignmentSender:
    def __init__(
        self,
        epochs: EpochManager,
        members: MemberTable,
        placement: PlannerAdapter,
        create_stamp: Callable[[], Stamp],
        create_fence: Callable[[], Fence],
        send_to_worker: Callable[[str, Message], None],
    ) -> None:
        self.layout_version = 0
        self.serial = 0  # of the last assignment to any worker
        self._epochs = epochs
        self._members = members
        self._placement = placement
        self._create_stamp = create_stamp
        self._create_fence = create_fence
        self._send_to_worker = send_to_worker

    def send_assignment(self, member: Member, is_pinned: bool, is_stopped: bool) -> None:
        """Send the member's instructions if they have changed."""
        plans, connected = self._epochs.live_plans, self._members.connected
        needs_fence = member.sent_revocation_epoch != plans[-1].revocation_epoch
        if member.has_timed_out and not needs_fence:
            return
        holdings = self._placement.get_holdings(member, is_pinned)
        owners = {stage.node for plan in plans for stage in get_all_stages(plan)}
        addresses = {name: m.address for name, m in connected.items() if name in owners}
        degraded_nodes = frozenset(filter(self._placement.planner.is_degraded, addresses))
        link_rate = self._placement.get_link_rate(member)
        pacing = (degraded_nodes, is_stopped, link_rate)
        incarnations = frozenset(other.incarnation for other in connected.values())
        state = (plans, holdings, addresses, pacing, incarnations, self._epochs.handoff_serial)
        if (self.layout_version, state) == member.sent_state:
            return
        fence = self._create_fence() if needs_fence else None
        self.serial += 1
        member.sent_state, member.sent_serial = (self.layout_version, state), self.serial
        member.record_sent_holdings(holdings)
        member.sent_revocation_epoch = plans[-1].revocation_epoch
        assignment = Assignment(
            self._create_stamp(),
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
        )
        self._send_to_worker(member.name, assignment)
