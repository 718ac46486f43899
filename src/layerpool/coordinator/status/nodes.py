"""Describes nodes from their reports, their stored records and their leaders' view."""

from __future__ import annotations

from layerpool.coordinator.membership.node_directory import NodeRecord, is_in_service
from layerpool.coordinator.membership.workers import WorkerSession
from layerpool.coordinator.storage.control_state import ControlState
from layerpool.environment import get_time_s, get_unix_time_s
from layerpool.protocol.messages import MemberHealth, MemberStatus
from layerpool.protocol.status import DrainReason, NodeState, NodeStatus

UNKNOWN_MEMBER = MemberStatus(None, False, True, [], [])


def describe_nodes(
    state: ControlState,
    sessions: dict[str, WorkerSession],
    records: dict[str, NodeRecord],
    healths: dict[str, MemberHealth],
    members: dict[str, MemberStatus],
) -> list[NodeStatus]:
    """Return the status of each connected, recorded or drained node.

    `healths` has the members of the pipelines whose leader is known.
    """
    pipeline_ids = state.layout.get_pipeline_ids()
    live_names = {name for name, session in sessions.items() if session.is_responsive}
    nodes = []
    for name in sorted({*live_names, *records, *state.drained_nodes}):
        record, health = records.get(name, NodeRecord()), healths.get(name)
        node = _describe_absent_node(name, record, pipeline_ids.get(name))
        pause_reason = record.pause_reason
        if session := sessions.get(name):
            _apply_session(node, session, members.get(name, UNKNOWN_MEMBER))
            node.was_in_service = is_in_service(session, state.drained_nodes)
            report = session.report
            pause_reason = report.pause_reason if report and report.is_paused else None
        is_drained = name in state.drained_nodes
        reasons: list[DrainReason | None] = ["administrator" if is_drained else None, pause_reason]
        node.drain_reasons = [reason for reason in reasons if reason]
        if health:
            node.failure_count = health.failure_count
            node.explanation = health.explanation or node.explanation
            is_in_use = not (health.is_excluded or health.has_timed_out)
            node.has_cut_link = is_in_use and bool(health.explanation)
        if session and session.report and session.report.has_hung_job:
            node.explanation = f"a computation on {name} does not end; restart that worker"
        elif session and name in live_names and not (health and health.has_timed_out):
            node.state = _get_live_state(node, session, health)
            node.last_seen_unix_time_s, node.was_in_service = None, False
        if node.state in ("unreachable", "drained"):
            node.owned_layers, node.standby_layers = [], []
            node.survives_loss, node.is_degraded = None, False
        nodes.append(node)
    return nodes


def _describe_absent_node(name: str, record: NodeRecord, pipeline_id: int | None) -> NodeStatus:
    return NodeStatus(
        name=name,
        state="incompatible" if record.incompatibility else "unreachable",
        address=record.address,
        pipeline_id=pipeline_id,
        speed=None,
        is_degraded=False,
        link_bytes_per_s=0.0,
        memory_limit_bytes=0,
        memory_used_bytes=0,
        owned_layers=[],
        standby_layers=[],
        assigned_layers=[],
        transfers=[],
        statistics={},
        last_seen_unix_time_s=record.last_seen_unix_time_s,
        explanation=record.incompatibility,
        failure_domain=record.failure_domain,
        is_origin=record.is_origin,
        was_in_service=record.is_in_service,
        switch=record.switch,
        version=record.version,
    )


def _apply_session(node: NodeStatus, session: WorkerSession, member: MemberStatus) -> None:
    node.state, node.explanation = "unreachable", ""  # until its heartbeats are judged
    node.address = str(session.registration.address)
    node.last_seen_unix_time_s = get_unix_time_s() - (get_time_s() - session.last_report_s)
    node.speed, node.is_degraded = member.speed, member.is_degraded
    node.standby_layers, node.assigned_layers = member.standby_layers, member.assigned_layers
    node.survives_loss = member.survives_loss
    node.is_origin = session.registration.is_origin
    node.switch, node.version = session.registration.switch, session.connection.peer_version
    if node.is_origin:
        node.statistics = {"weight_bytes_sent": session.origin_sent_bytes}
    if report := session.report:
        node.link_bytes_per_s = report.link_bytes_per_s
        node.memory_limit_bytes = report.memory_limit_bytes
        node.memory_used_bytes = report.memory_used_bytes
        node.owned_layers = sorted(report.owned_layers)
        node.transfers, node.statistics = report.transfers, report.statistics
        node.explanation, node.failure_domain = report.error, report.failure_domain
        node.memory_fault_count = report.memory_fault_count + report.cache_fault_count
        node.is_yielding = report.is_yielding
        if report.pause_end_delay_s is not None:  # in whole minutes, which hides the report's delay
            end_s = node.last_seen_unix_time_s + report.pause_end_delay_s
            node.pause_end_unix_time_s = 60.0 * round(end_s / 60)
    node.clone_hosts = sorted(set(session.claims.find_clones(session.last_report_s).values()))


def _get_live_state(
    node: NodeStatus, session: WorkerSession, health: MemberHealth | None
) -> NodeState:
    if session.registration.is_origin:
        return "origin"
    if node.drain_reasons:
        # Only the leader knows that no plan which is being written gives layers to the node.
        may_be_needed = "administrator" in node.drain_reasons and node.pipeline_id is not None
        is_drained = health.is_drained if health else not (node.owned_layers or may_be_needed)
        # `owned_layers` is unknown until the first report of a new session.
        return "drained" if is_drained and session.report else "draining"
    if health and health.is_excluded:
        return "excluded"
    return "serving" if node.owned_layers else "spare"
