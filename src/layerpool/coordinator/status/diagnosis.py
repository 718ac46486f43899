"""Names the cause of an outage, and what to do about it. No I/O."""

from __future__ import annotations

import math
import time
from bisect import bisect_left
from collections.abc import Collection, Iterator

from msgspec.structs import replace

from layerpool.coordinator.membership.name_conflicts import CLONE_REMEDY
from layerpool.models.interface import ModelManifest
from layerpool.planner.memory import find_retained_owners
from layerpool.planner.packing import can_hold_model, count_missing_bytes
from layerpool.protocol.status import (
    Diagnosis,
    DrainReason,
    NodeState,
    NodeStatus,
    PipelineState,
    format_layers,
)
from layerpool.settings import RUNTIME_ALLOWANCE_BYTES

MAX_LISTED_NODE_COUNT = 3
USABLE_STATES: tuple[NodeState, ...] = ("serving", "spare", "draining")

STORE_UNAVAILABLE = Diagnosis(
    "store_unavailable",
    "This coordinator cannot write to the pool's store.",
    "Start a majority of the coordinators, and check their network and their free disk space.",
)
WEIGHTS_REMEDY = (
    "Restart the coordinators, which import deleted layer files again from their checkpoint, or "
    "start an origin or a desktop that has the weights."
)
LINK_REMEDY = (
    "Open the worker's port in its firewall, and check its advertise_host and its network."
)
DRAIN_REMEDIES: dict[DrainReason, str] = {
    "administrator": "`layerpool drain NODE --undo` ends an administrator's drain.",
    "owner": "`layerpool resume` on the desktop ends its owner's pause.",
    "in_use": "A desktop that is in use returns once it has been idle for its idle_timeout_s.",
    "schedule": "A schedule is in `layerpool pool-limits`, or in the worker's file.",
}
DASHBOARD_DRAIN_REMEDIES: dict[DrainReason, str] = {
    **DRAIN_REMEDIES,
    "administrator": "“Put back” ends an administrator's drain.",
}
NO_LEADER = Diagnosis(
    "no_leader",
    "This coordinator reaches no pipeline's leader.",
    "A failover takes a few seconds. If this lasts, check the network between the coordinators.",
)


def diagnose_outage(
    manifest: ModelManifest,
    nodes: list[NodeStatus],
    isolated_names: Collection[str],
    pipeline_states: Collection[PipelineState | None],
    min_worker_count: int,
    missing_layers: Collection[int],
) -> Diagnosis:
    """Return the cause of an outage and its remedy.

    `pipeline_states` has None for a pipeline without a reachable leader.

    No connected node can supply the weights of `missing_layers`.
    """
    workers = [node for node in nodes if not node.is_origin]
    if not workers:
        return Diagnosis(
            "no_workers",
            "No worker has joined.",
            "`layerpool token create` prints a token for `layerpool worker --join`.",
            dashboard_remedy="Select “Add a desktop” below.",
        )
    usable = [node for node in workers if node.state in USABLE_STATES]
    is_memory_known = all(node.memory_limit_bytes for node in usable)  # not for a starting worker
    if is_memory_known and (missing_bytes := count_missing_memory(manifest, usable)):
        shortage = _diagnose_shortage(workers, isolated_names, bool(usable), missing_bytes)
        return _add_scheduled_end(manifest, workers, shortage)
    # A leader counts only the decode route's layers of a drained worker, unlike `owned_layers`.
    staying = [node for node in usable if not has_pending_drain(node)]
    is_short = set(pipeline_states) == {"insufficient_memory"} and staying != usable
    if is_short and is_memory_known and (missing_bytes := count_missing_memory(manifest, staying)):
        return _diagnose_shortage(workers, isolated_names, True, missing_bytes)
    if error := _diagnose_errors(usable):
        return error
    if not pipeline_states and len(usable) < min_worker_count:
        return Diagnosis(
            "no_workers",
            f"The first plan waits for {min_worker_count} workers, and {len(usable)} can serve.",
            "Start more workers, or lower the coordinator's minimum number of workers.",
        )
    if pipeline_states and not any(pipeline_states):
        return NO_LEADER
    absent = [node for node in nodes if node.state == "unreachable"]
    absence = f" Not connected: {join_names(absent)}." if absent else ""
    if missing_layers and pipeline_states:
        return Diagnosis(
            "weights_missing",
            f"The weights of layers {format_layers(missing_layers)} are missing: no connected "
            f"node has their files.{absence}",
            WEIGHTS_REMEDY,
        )
    return Diagnosis(
        "loading",
        f"The workers are loading layers.{absence}",
        "Requests wait for them. `layerpool status` lists the transfers.",
        dashboard_remedy="“Transfers” below shows their progress.",
    )


def list_warnings(
    nodes: list[NodeStatus], isolated_names: Collection[str], has_weight_source: bool
) -> list[Diagnosis]:
    """Return the faults that need an administrator, although the pool serves."""
    faults = _diagnose_absences([node for node in nodes if not node.is_origin], isolated_names)
    usable = [node for node in nodes if node.state in USABLE_STATES]
    errors, links = _diagnose_errors(usable), _diagnose_cut_links(usable)
    weights = _diagnose_weight_sources(nodes, has_weight_source)
    memory = _diagnose_memory_faults(nodes)
    warnings = (*faults, errors, memory, *diagnose_clones(nodes), links, weights)
    return [warning for warning in warnings if warning and warning.cause != "workers_drained"]


def _diagnose_weight_sources(nodes: list[NodeStatus], has_weight_source: bool) -> Diagnosis | None:
    effect = "Only the desktops have the model's weights, so losing one can stop the pool."
    if origins := [node for node in nodes if node.is_origin and node.state != "origin"]:
        return Diagnosis(
            "origin_unreachable",
            f"An origin is not connected: {join_names(origins)}."
            + ("" if has_weight_source else f" {effect}"),
            "Start it, or run `layerpool remove NODE` if it will not return.",
            dashboard_remedy="Start it, or select “Remove” if it will not return.",
        )
    if has_weight_source:
        return None
    message = f"A coordinator's layer files are missing. {effect}"
    return Diagnosis("weights_missing", message, WEIGHTS_REMEDY)


def _diagnose_shortage(
    workers: list[NodeStatus], isolated_names: Collection[str], has_memory: bool, missing_bytes: int
) -> Diagnosis:
    """Return why the usable workers lack `missing_bytes`, and the remedies.

    Workers that are out of service come first; more memory is the last remedy.
    """
    amount = format_memory(missing_bytes)
    causes = list(_diagnose_absences(workers, isolated_names))
    if not causes:
        return Diagnosis(
            "insufficient_memory",
            f"The workers' memory cannot hold the model: {amount} are missing.",
            "Add a worker with that much memory, or raise a worker's memory_gb by that amount.",
            missing_bytes,
        )
    effect = f"The other workers lack {amount} to hold the model."
    messages = [
        *(cause.message for cause in causes),
        effect if has_memory else "No worker is left.",
    ]
    remedy = " ".join(cause.remedy for cause in causes)
    dashboard_remedy = " ".join(cause.dashboard_remedy or cause.remedy for cause in causes)
    return Diagnosis(causes[0].cause, " ".join(messages), remedy, missing_bytes, dashboard_remedy)


def _add_scheduled_end(
    manifest: ModelManifest, workers: list[NodeStatus], outage: Diagnosis
) -> Diagnosis:
    """Add the first time at which the workers whose scheduled pause has ended hold the model."""
    staying = [
        worker
        for worker in workers
        if worker.state in USABLE_STATES and not worker.pause_end_unix_time_s
    ]
    returning = [
        (node.pause_end_unix_time_s, node)
        for node in workers
        if node.pause_end_unix_time_s and node.state in ("draining", "drained")
        if "administrator" not in node.drain_reasons
    ]

    def can_serve_at(time_s: float) -> bool:
        return can_nodes_serve(
            manifest, staying + [node for end_s, node in returning if end_s <= time_s]
        )

    times_s = sorted({end_s for end_s, _ in returning})
    if (index := bisect_left(times_s, True, key=can_serve_at)) == len(times_s):
        return outage
    text = time.strftime("%Y-%m-%d %H:%M %Z", time.localtime(times_s[index]))
    message = f"Service returns at {text}, when a scheduled pause ends. {outage.message}"
    return replace(outage, message=message, end_unix_time_s=times_s[index])


def _describe_drain_remedies(nodes: list[NodeStatus], remedies: dict[DrainReason, str]) -> str:
    reasons = {reason for node in nodes for reason in node.drain_reasons}
    texts = [text for reason, text in remedies.items() if reason in reasons]
    if "shutdown" in reasons or any(map(is_switched_off, nodes)):
        texts.append("Start those that are off.")
    return " ".join(texts)


def _diagnose_absences(
    nodes: list[NodeStatus], isolated_names: Collection[str]
) -> Iterator[Diagnosis]:
    excluded = [node for node in nodes if node.state == "excluded"]
    if isolated := [node for node in excluded if node.name in isolated_names]:
        yield Diagnosis(
            "workers_excluded",
            f"Workers cannot reach each other: {_join_explanations(isolated)}.",
            LINK_REMEDY,
        )
    connected = [node for node in excluded if node.name not in isolated_names]
    if faulty := [node for node in connected if node.memory_fault_count > 1]:
        yield Diagnosis(
            "workers_excluded",
            f"Workers are excluded: {_join_explanations(faulty)}.",
            "Repair the memory of those desktops, and restart their workers.",
        )
    if unreliable := [node for node in connected if node not in faulty]:
        yield Diagnosis(
            "workers_excluded",
            f"Workers keep failing: {_join_explanations(unreliable)}.",
            "Check the load and the logs of those desktops; they return after a period without a "
            "failure.",
        )
    if incompatible := [node for node in nodes if node.state == "incompatible"]:
        yield Diagnosis(
            "workers_incompatible",
            f"Workers cannot run the model: {_join_explanations(incompatible)}.",
            "Install the coordinators' version of layerpool there, or run `layerpool remove NODE`.",
            dashboard_remedy="Install the coordinators' version of layerpool there, or select "
            "“Remove”.",
        )
    unreachable = [node for node in nodes if node.state == "unreachable"]
    if down := [node for node in unreachable if not is_switched_off(node)]:
        yield Diagnosis(
            "workers_unreachable",
            f"Not connected: {join_names(down)}.",
            "Start those desktops and their workers, or run `layerpool remove NODE` for one that "
            "will not return.",
            dashboard_remedy="Start those desktops and their workers, or select “Remove” for one "
            "that will not return.",
        )
    if drained := [
        node
        for node in nodes
        if node.state == "drained" or has_pending_drain(node) or is_switched_off(node)
    ]:
        items = [f"{node.name} ({', '.join(node.drain_reasons)})" for node in drained]
        yield Diagnosis(
            "workers_drained",
            f"Drained or paused: {_join_items(items, ', ')}.",
            _describe_drain_remedies(drained, DRAIN_REMEDIES),
            dashboard_remedy=_describe_drain_remedies(drained, DASHBOARD_DRAIN_REMEDIES),
        )


def _diagnose_errors(nodes: list[NodeStatus]) -> Diagnosis | None:
    if items := [
        f"{node.name}: {node.explanation}"
        for node in nodes
        if node.explanation and not node.has_cut_link
    ]:
        return Diagnosis(
            "worker_error",
            f"Workers report errors: {_join_items(items, '; ')}.",
            "Remove the cause; the workers retry by themselves.",
        )
    return None


def diagnose_clones(nodes: list[NodeStatus]) -> Iterator[Diagnosis]:
    """Yield a diagnosis if workers were refused for having cloned credentials.

    It is also a warning during an outage, since the pool may lack the clones' memory.
    """
    if items := [f"{host} (as {node.name})" for node in nodes for host in node.clone_hosts]:
        yield Diagnosis(
            "credentials_cloned",
            f"Refused for having a connected worker's credentials: {_join_items(items, ', ')}.",
            CLONE_REMEDY,
        )


def _diagnose_memory_faults(nodes: list[NodeStatus]) -> Diagnosis | None:
    if faulty := [node for node in nodes if node.memory_fault_count]:
        return Diagnosis(
            "memory_fault",
            f"Weights or cache changed in the memory of {join_names(faulty)}, and were discarded.",
            "Test the memory of those desktops. Repeated faults within 24 hours exclude a worker.",
        )
    return None


def _diagnose_cut_links(nodes: list[NodeStatus]) -> Diagnosis | None:
    if ends := [node for node in nodes if node.has_cut_link]:
        return Diagnosis("link_cut", f"A link is cut: {_join_explanations(ends)}.", LINK_REMEDY)
    return None


def has_pending_drain(node: NodeStatus) -> bool:
    return node.state == "draining" and "administrator" in node.drain_reasons


def is_switched_off(node: NodeStatus) -> bool:
    """Return whether `node` was out of service before it disconnected, and so is no fault."""
    return node.state == "unreachable" and bool(set(node.drain_reasons) - {"shutdown"})


def can_nodes_serve(manifest: ModelManifest, nodes: list[NodeStatus]) -> bool:
    token_count = manifest.min_context_tokens
    memory_bytes, retained_layers = _divide_memory(manifest, nodes, token_count)
    return can_hold_model(manifest, memory_bytes, token_count, retained_layers)


def _divide_memory(
    manifest: ModelManifest, nodes: list[NodeStatus], token_count: int
) -> tuple[list[int], Collection[int]]:
    """Return the memory that any layer may use, and the layers that drained nodes can keep."""
    sizes = {node.name: max(node.memory_limit_bytes - RUNTIME_ALLOWANCE_BYTES, 0) for node in nodes}
    drained_layers = {node.name: node.owned_layers for node in nodes if has_pending_drain(node)}
    memory_bytes = [size for name, size in sizes.items() if name not in drained_layers]
    return memory_bytes, find_retained_owners(manifest, sizes, drained_layers, token_count)


def count_missing_memory(
    manifest: ModelManifest, nodes: list[NodeStatus], token_count: int = 0
) -> int:
    """Return the memory limit of a worker that `nodes` lack for the model and its cache, or 0."""
    token_count = max(token_count, manifest.min_context_tokens)
    memory_bytes, retained_layers = _divide_memory(manifest, nodes, token_count)
    missing_bytes = count_missing_bytes(manifest, memory_bytes, token_count, retained_layers)
    return missing_bytes and missing_bytes + RUNTIME_ALLOWANCE_BYTES


def format_memory(size_bytes: int) -> str:
    """Round up, so that the amount is enough."""
    return f"{math.ceil(size_bytes / 1e7) / 100:.2f} GB"


def join_names(nodes: list[NodeStatus]) -> str:
    return _join_items([node.name for node in nodes], ", ")


def _join_explanations(nodes: list[NodeStatus]) -> str:
    return _join_items([node.explanation for node in nodes], "; ")


def _join_items(items: list[str], separator: str) -> str:
    text = separator.join(items[:MAX_LISTED_NODE_COUNT])
    omitted_count = len(items) - MAX_LISTED_NODE_COUNT
    return f"{text}, and {omitted_count} more" if omitted_count > 0 else text
