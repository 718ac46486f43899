"""Resolves an event's selectors to host names."""

from __future__ import annotations

import random
from collections.abc import Collection, Mapping

from layerpool.protocol.status import PoolStatus
from layerpool.testbed.scenario import SELECTORS, parse_holders_selector, parse_layer_selector


def is_host_name(selector: str) -> bool:
    has_layers = parse_layer_selector(selector) is not None or parse_holders_selector(selector)
    return selector not in SELECTORS and not has_layers


def resolve_hosts(
    selector: str,
    status: PoolStatus,
    unavailable_hosts: Collection[str],
    connection_counts: Mapping[str, int],
    generator: random.Random,
) -> list[str]:
    """Return the hosts that a selector of any kind names at present."""
    if not (layers := set(parse_holders_selector(selector))):
        host = resolve_selector(selector, status, unavailable_hosts, connection_counts, generator)
        return [host] if host else []
    pipeline_id = min((pipeline.pipeline_id for pipeline in status.pipelines), default=None)
    return [
        node.name
        for node in status.nodes
        if node.pipeline_id == pipeline_id and layers & {*node.owned_layers, *node.standby_layers}
    ]


def resolve_selector(
    selector: str,
    status: PoolStatus,
    unavailable_hosts: Collection[str],
    connection_counts: Mapping[str, int],
    generator: random.Random,
) -> str | None:
    """Resolve any selector but `holders:M-N`. Return None if no host matches at present."""
    if is_host_name(selector):
        return selector
    if selector == "gateway":
        hosts = sorted(set(connection_counts) - set(unavailable_hosts))
        return max(hosts, key=connection_counts.__getitem__, default=None)
    if selector in ("migration_source", "migration_destination"):
        return _find_transfer_end(status, unavailable_hosts, selector == "migration_source")
    first_pipeline = min(status.pipelines, key=lambda item: item.pipeline_id, default=None)
    if first_pipeline is None:
        return None
    if selector == "leader":
        return first_pipeline.leader or None
    if (layer := parse_layer_selector(selector)) is not None:
        return next((stage.node for stage in first_pipeline.stages if layer in stage.layers), None)

    dead_hosts = {*unavailable_hosts, *(n.name for n in status.nodes if n.state == "unreachable")}
    layers_by_node: dict[str, set[int]] = {}
    for pipeline in status.pipelines:
        prompt_stages = () if selector == "most_decode_layers" else pipeline.prompt_stages
        for stage in (*pipeline.stages, *prompt_stages):
            if stage.node not in dead_hosts:
                layers_by_node.setdefault(stage.node, set()).update(stage.layers)
    if not layers_by_node:
        return None
    if selector == "random":
        return generator.choice(sorted(layers_by_node))
    return min((-len(layers), min(layers), node) for node, layers in layers_by_node.items())[2]


def _find_transfer_end(
    status: PoolStatus, unavailable_hosts: Collection[str], is_source: bool
) -> str | None:
    """Take the transfer with the most bytes left, which is least likely to end before the fault."""
    transfers = [
        (transfer.total_bytes - transfer.completed_bytes, transfer.source, node.name)
        for node in status.nodes
        for transfer in node.transfers
        if transfer.source
        and transfer.source not in unavailable_hosts
        and node.name not in unavailable_hosts
    ]
    if not transfers:
        return None
    _, source, destination = max(transfers)
    return source if is_source else destination
