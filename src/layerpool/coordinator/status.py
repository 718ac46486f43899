"""Describes nodes from their reports and their leaders' view."""

from __future__ import annotations

from layerpool.coordinator.control_state import ControlState
from layerpool.coordinator.workers import WorkerSession
from layerpool.protocol.messages import MemberStatus
from layerpool.protocol.status import NodeState, NodeStatus

UNKNOWN_MEMBER = MemberStatus(None, False, True, [], [])


def describe_nodes(
    state: ControlState, sessions: dict[str, WorkerSession], members: dict[str, MemberStatus]
) -> list[NodeStatus]:
    pipeline_ids = state.layout.get_pipeline_ids()
    nodes = []
    for name in sorted({*sessions, *pipeline_ids, *state.drained_nodes}):
        session, member = sessions.get(name), members.get(name, UNKNOWN_MEMBER)
        report = session.report if session else None
        owned_layers = sorted(report.owned_layers) if report else []
        statistics = report.statistics if report else {}
        node_state: NodeState = "serving" if owned_layers else "spare"
        if name in state.drained_nodes or (report and report.is_paused):
            node_state = "draining" if owned_layers else "drained"
        elif not (session and session.is_responsive and member.is_healthy):
            node_state = "unreachable"
        elif session.registration.is_origin:
            node_state, statistics = "origin", {"weight_bytes_sent": session.origin_sent_bytes}
        nodes.append(
            NodeStatus(
                name=name,
                state=node_state,
                address=str(session.registration.address) if session else "",
                pipeline_id=pipeline_ids.get(name),
                speed=member.speed,
                is_degraded=member.is_degraded,
                link_bytes_per_s=report.link_bytes_per_s if report else 0.0,
                memory_limit_bytes=report.memory_limit_bytes if report else 0,
                memory_used_bytes=report.memory_used_bytes if report else 0,
                owned_layers=owned_layers,
                standby_layers=member.standby_layers,
                assigned_layers=member.assigned_layers,
                transfers=report.transfers if report else [],
                statistics=statistics,
                failure_domain=report.failure_domain if report else "",
                survives_loss=member.survives_loss,
            )
        )
    return nodes
