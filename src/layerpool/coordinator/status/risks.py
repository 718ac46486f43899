"""What a serving pool would lose at the next failure, and what it cannot do now. No I/O."""

from __future__ import annotations

from collections import Counter
from collections.abc import Collection, Iterator

from msgspec.structs import replace

from layerpool.coordinator.status.diagnosis import (
    LINK_REMEDY,
    USABLE_STATES,
    WEIGHTS_REMEDY,
    can_nodes_serve,
    count_missing_memory,
    format_memory,
    has_pending_drain,
    join_names,
)
from layerpool.models.interface import ModelManifest
from layerpool.protocol.status import (
    Diagnosis,
    DrainObstacle,
    NodeStatus,
    PipelineStatus,
    PoolStatus,
    format_layers,
)

REBALANCING_OFF = Diagnosis(
    "rebalancing_off",
    "Rebalancing is off: layers stay on a desktop that slows down.",
    'Send `{"enabled": true}` to `POST /admin/rebalancing`, or use the dashboard.',
    dashboard_remedy="Select “Turn rebalancing on” below.",
)

DRAIN_OBSTACLES: dict[DrainObstacle, tuple[str, str]] = {  # the cause and the remedy
    "cut_link": ("the other desktops cannot reach each other", LINK_REMEDY),
    "running_requests": (
        "its layers can move only while no request is running",
        "The drain continues when the running requests have ended. New ones wait until then.",
    ),
    "weights_missing": (
        "the other desktops must exchange layers, and no disk has the files of some",
        WEIGHTS_REMEDY,
    ),
}


def add_risks(manifest: ModelManifest, status: PoolStatus) -> PoolStatus:
    """Complete a status that has the leaders' view of every node."""
    usable = [node for node in status.nodes if node.state in USABLE_STATES]
    pipelines = [
        replace(pipeline, single_copy_layers=_list_single_copies(manifest, pipeline, usable))
        for pipeline in status.pipelines
    ]
    warnings = list(status.warnings)
    if status.outage is None and all(node.memory_limit_bytes for node in usable):
        _set_loss_effects(manifest, usable, pipelines[0].relay_nodes if len(pipelines) == 1 else [])
        warnings += _diagnose_drains(manifest, usable)
        warnings += _diagnose_deferred_drains(manifest, pipelines, usable)
        warnings += _diagnose_drain_obstacles(pipelines, usable)
        warnings += _diagnose_redundancy(pipelines, usable)
    if not status.is_rebalancing_enabled:
        warnings.append(REBALANCING_OFF)
    return replace(status, pipelines=pipelines, warnings=warnings)


def _list_single_copies(
    manifest: ModelManifest, pipeline: PipelineStatus, usable: list[NodeStatus]
) -> list[int]:
    copy_counts = Counter(
        layer
        for node in usable
        if node.pipeline_id == pipeline.pipeline_id
        for layer in {*node.owned_layers, *node.standby_layers}
    )
    return [layer for layer in range(manifest.layer_count) if copy_counts[layer] == 1]


def _set_loss_effects(
    manifest: ModelManifest, usable: list[NodeStatus], relay_names: Collection[str] = ()
) -> None:
    """Set the `loss_effect` of each node in `usable`.

    If the pool can spare a node's memory, it can spare that of every smaller node.

    A drained node has memory only for its own layers, so that says nothing about others.
    """
    may_stop = True
    receivers = {
        node.name: node for node in usable if node.state != "draining" or node.owned_layers
    }
    for node in sorted(usable, key=lambda node: -node.memory_limit_bytes):
        is_receiver = node.name in receivers  # a recovery uses no other node's memory
        is_needed = False
        if is_receiver and (may_stop or has_pending_drain(node)):
            others = [receiver for receiver in receivers.values() if receiver is not node]
            is_needed = not can_nodes_serve(manifest, others)
            may_stop &= is_needed or has_pending_drain(node)
        if is_needed or node.name in relay_names:
            node.loss_effect = "outage"
        elif node.loss_effect is None and node.survives_loss is not None:
            node.loss_effect = "none" if node.survives_loss else "replay"


def _list_drained_nodes(usable: list[NodeStatus]) -> list[NodeStatus]:
    """Return the nodes that drain only because an administrator requested it.

    An owner's pause and a schedule stop a worker anyway, so only a drain can be blocked.
    """
    return [
        node
        for node in usable
        if node.state == "draining" and node.drain_reasons == ["administrator"]
    ]


def _diagnose_drains(manifest: ModelManifest, usable: list[NodeStatus]) -> Iterator[Diagnosis]:
    drained = _list_drained_nodes(usable)
    staying = [node for node in usable if node.state != "draining"]
    if not drained or not (missing_bytes := count_missing_memory(manifest, staying)):
        return
    for node in drained:
        node.is_drain_blocked = True
    addition = "Add a desktop with that much memory, or raise a worker's memory_gb by that amount"
    yield Diagnosis(
        "drain_blocked",
        f"{join_names(drained)} cannot be taken out: the other desktops lack "
        f"{format_memory(missing_bytes)} of memory to hold the model.",
        f"{addition}, or run `layerpool drain NODE --undo`. Turning it off now stops the pool.",
        missing_bytes,
        f"{addition}, or select “Put back”. Turning it off now stops the pool.",
    )


def _diagnose_deferred_drains(
    manifest: ModelManifest, pipelines: list[PipelineStatus], usable: list[NodeStatus]
) -> Iterator[Diagnosis]:
    """Report the drains that wait for running requests to release their cache."""
    drained = [
        node
        for node in _list_drained_nodes(usable)
        if node.owned_layers and not node.is_drain_blocked
    ]
    deferred: list[NodeStatus] = []
    max_missing_bytes = 0
    for pipeline in pipelines:
        pipeline_id, load = pipeline.pipeline_id, pipeline.load
        owners = [node for node in drained if node.pipeline_id == pipeline_id]
        if not (owners and load.cache_token_count):
            continue
        staying = [
            node for node in usable if node.pipeline_id == pipeline_id and node.state != "draining"
        ]
        token_count = load.cache_token_count + load.growth_token_count
        if missing_bytes := count_missing_memory(manifest, staying, token_count):
            deferred += owners
            max_missing_bytes = max(max_missing_bytes, missing_bytes)
    if deferred:
        yield Diagnosis(
            "drain_blocked",
            f"{join_names(deferred)} cannot be taken out yet: the other desktops lack "
            f"{format_memory(max_missing_bytes)} of memory for the running requests.",
            "The drain continues when enough of them have ended. New requests may wait until then.",
            max_missing_bytes,
        )


def _diagnose_drain_obstacles(
    pipelines: list[PipelineStatus], usable: list[NodeStatus]
) -> Iterator[Diagnosis]:
    obstacles = {
        name: obstacle
        for pipeline in pipelines
        for name, obstacle in pipeline.drain_obstacles.items()
    }
    drained = [node for node in _list_drained_nodes(usable) if not node.is_drain_blocked]
    for obstacle, (cause, remedy) in DRAIN_OBSTACLES.items():
        if nodes := [node for node in drained if obstacles.get(node.name) == obstacle]:
            for node in nodes:
                node.is_drain_blocked = obstacle != "running_requests"
            message = f"{join_names(nodes)} cannot be taken out yet: {cause}."
            yield Diagnosis("drain_blocked", message, remedy)


def _diagnose_redundancy(
    pipelines: list[PipelineStatus], usable: list[NodeStatus]
) -> Iterator[Diagnosis]:
    exposed = [pipeline for pipeline in pipelines if pipeline.single_copy_layers]
    critical = [node for node in usable if node.loss_effect == "outage"]
    sentences = []
    if len(exposed) > 1:
        sentences.append(f"{len(exposed)} pipelines have layers with only one copy.")
    elif exposed:
        layers = exposed[0].single_copy_layers
        scope = f" of pipeline {exposed[0].pipeline_id}" if len(pipelines) > 1 else ""
        noun, verb = ("Layers", "have") if len(layers) > 1 else ("Layer", "has")
        sentences.append(f"{noun} {format_layers(layers)}{scope} {verb} only one copy.")
    if critical:
        subject = "any of " * (len(critical) > 1) + join_names(critical)
        sentences.append(f"The pool stops if {subject} is lost.")
    elif exposed:
        sentences.append("Streams pause for a replay if that copy's desktop is lost.")
    if not sentences:
        return
    remedy = "Add a desktop or memory for standbys, and keep standby_mode at warm."
    if not critical and all(pipeline.pending_layer_count for pipeline in exposed):
        remedy = f"Copies are being made. If this lasts: {remedy[0].lower()}{remedy[1:]}"
    yield Diagnosis("single_copy", " ".join(sentences), remedy)
