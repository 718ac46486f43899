"""Describes each switch for `status`: its workers, its uplink's load, and the cost of its loss."""

from __future__ import annotations

from collections import defaultdict
from statistics import median

from msgspec.structs import replace

from layerpool.coordinator.membership.workers import WorkerRegistry
from layerpool.coordinator.status.diagnosis import USABLE_STATES, can_nodes_serve
from layerpool.models.interface import ModelManifest
from layerpool.planner.estimation.layer_costs import predict_nominal_duration_s
from layerpool.protocol.messages import WorkerReport
from layerpool.protocol.status import LossEffect, NodeStatus, PoolStatus, SwitchStatus


def add_switches(
    manifest: ModelManifest, status: PoolStatus, workers: WorkerRegistry
) -> PoolStatus:
    """Return `status` with a description of each switch.

    The nodes of `status` have their labels; those without one get their inferred groups.
    """
    labels, switch_map = {node.switch for node in status.nodes}, workers.switch_map
    nodes = [
        replace(node, switch=switch_map.get_switch(node.name, node.switch)) for node in status.nodes
    ]
    usable = [node for node in nodes if node.state in USABLE_STATES]
    reports = {
        name: session.report
        for name, session in workers.sessions.items()
        if session.is_responsive and session.report
    }
    sent_rates, received_rates = _sum_uplink_rates(nodes, reports)
    port_rate = median([node.link_bytes_per_s for node in usable if node.link_bytes_per_s] or [0.0])
    speeds = {
        node.name: report.probe.sustained_ratio / predict_nominal_duration_s(report.probe.cost)
        for node in usable
        if (report := reports.get(node.name)) and report.probe
    }
    switches = []
    for name in sorted({node.switch for node in nodes} - {""}):
        members = [node.name for node in nodes if node.switch == name]
        remaining = [node for node in usable if node.switch != name]
        loss_effect, stream_count = _predict_loss(manifest, status, remaining)
        lost_speed = sum(speeds.get(member, 0.0) for member in members)
        switch = SwitchStatus(
            name=name,
            nodes=members,
            is_inferred=name not in labels,
            uplink_bytes_per_s=switch_map.get_uplink_rate(name) or port_rate,
            is_uplink_measured=switch_map.get_uplink_rate(name) > 0,
            sent_bytes_per_s=sent_rates[name],
            received_bytes_per_s=received_rates[name],
            loss_effect=loss_effect,
            lost_speed_fraction=lost_speed / (sum(speeds.values()) or 1.0),
            replayed_stream_count=stream_count,
        )
        switches.append(switch)
    return replace(status, nodes=nodes, switches=switches)


def _sum_uplink_rates(
    nodes: list[NodeStatus], reports: dict[str, WorkerReport]
) -> tuple[dict[str, float], dict[str, float]]:
    """Return the outgoing and the incoming rates by switch."""
    switches = {node.name: node.switch for node in nodes}
    sent_rates, received_rates = defaultdict[str, float](float), defaultdict[str, float](float)
    for name, report in reports.items():
        for peer, rate in report.received_bytes_per_s.items():
            if (source := switches.get(peer, "")) != (destination := switches.get(name, "")):
                sent_rates[source] += rate
                received_rates[destination] += rate
    return sent_rates, received_rates


def _predict_loss(
    manifest: ModelManifest, status: PoolStatus, remaining: list[NodeStatus]
) -> tuple[LossEffect | None, int]:
    """Return the effect of keeping only `remaining`, and the streams that would be replayed."""
    if status.outage:
        return None, 0
    layers: dict[int | None, set[int]] = defaultdict(set)
    for node in remaining:
        layers[node.pipeline_id].update(node.owned_layers, node.standby_layers)
    exposed = [
        pipeline
        for pipeline in status.pipelines
        if len(layers[pipeline.pipeline_id]) < manifest.layer_count
    ]
    stream_count = sum(pipeline.load.running_count for pipeline in exposed)
    if not can_nodes_serve(manifest, remaining):
        return "outage", stream_count
    return "replay" if exposed else "none", stream_count
