"""Names the cause of an outage, and what to do about it. No I/O."""

from __future__ import annotations

from collections.abc import Collection, Iterator

from layerpool.models.interface import ModelManifest
from layerpool.planner.pool import count_missing_bytes
from layerpool.protocol.status import Diagnosis, NodeState, NodeStatus, PipelineState
from layerpool.settings import RUNTIME_ALLOWANCE_BYTES

MAX_LISTED_NODE_COUNT = 3
USABLE_STATES: tuple[NodeState, ...] = ("serving", "spare", "draining")

STORE_UNAVAILABLE = Diagnosis(
    "store_unavailable",
    "This coordinator cannot write to the pool's store.",
    "Start a majority of the coordinators, and check their network and their free disk space.",
)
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
) -> Diagnosis:
    """`pipeline_states` has None for a pipeline without a reachable leader."""
    workers = [node for node in nodes if node.state != "origin"]
    if not workers:
        return Diagnosis(
            "no_workers",
            "No worker has joined.",
            "`layerpool token create` prints a token for `layerpool worker --join`.",
        )
    usable = [node for node in workers if node.state in USABLE_STATES]
    if all(node.memory_limit_bytes for node in usable):  # a starting worker has not reported it
        memory_bytes = [max(n.memory_limit_bytes - RUNTIME_ALLOWANCE_BYTES, 0) for n in usable]
        if missing_bytes := count_missing_bytes(manifest, memory_bytes):
            missing_bytes += RUNTIME_ALLOWANCE_BYTES
            return _diagnose_shortage(workers, isolated_names, bool(usable), missing_bytes)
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
    absent_names = [node.name for node in nodes if node.state == "unreachable"]
    absence = f" Not connected: {_join_items(absent_names, ', ')}." if absent_names else ""
    return Diagnosis(
        "loading",
        f"The workers are loading layers.{absence}",
        "`layerpool status` lists the transfers. Without any, start a node that has the weights.",
    )


def list_warnings(nodes: list[NodeStatus], isolated_names: Collection[str]) -> list[Diagnosis]:
    """Return the faults that need an administrator, although the pool serves."""
    faults = _diagnose_absences(nodes, isolated_names)
    errors = _diagnose_errors([node for node in nodes if node.state in USABLE_STATES])
    return [d for d in (*faults, errors) if d and d.cause != "workers_drained"]


def _diagnose_shortage(
    workers: list[NodeStatus], isolated_names: Collection[str], has_memory: bool, missing_bytes: int
) -> Diagnosis:
    """Workers that are out of service come first; more memory is the last remedy."""
    amount = f"{missing_bytes / 1e9:.2f} GB ({missing_bytes} bytes)"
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
    return Diagnosis(causes[0].cause, " ".join(messages), remedy, missing_bytes)


def _diagnose_absences(
    nodes: list[NodeStatus], isolated_names: Collection[str]
) -> Iterator[Diagnosis]:
    excluded = [node for node in nodes if node.state == "excluded"]
    if isolated := [node for node in excluded if node.name in isolated_names]:
        yield Diagnosis(
            "workers_excluded",
            f"Workers cannot reach each other: {_join_explanations(isolated)}.",
            "Open the worker's port in its firewall, and check its advertise_host and its network.",
        )
    if unreliable := [node for node in excluded if node.name not in isolated_names]:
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
        )
    unreachable = [node for node in nodes if node.state == "unreachable"]
    if down := [node for node in unreachable if "administrator" not in node.drain_reasons]:
        yield Diagnosis(
            "workers_unreachable",
            f"Not connected: {_join_items([node.name for node in down], ', ')}.",
            "Start those desktops and their workers, or run `layerpool remove NODE` for one that "
            "will not return.",
        )
    drained = [n for n in nodes if n.state == "drained" or (n in unreachable and n not in down)]
    if drained:
        items = [f"{node.name} ({', '.join(node.drain_reasons)})" for node in drained]
        yield Diagnosis(
            "workers_drained",
            f"Drained or paused: {_join_items(items, ', ')}.",
            "`layerpool drain NODE --undo` ends an administrator's drain, and `layerpool resume` "
            "on the desktop ends its owner's pause.",
        )


def _diagnose_errors(nodes: list[NodeStatus]) -> Diagnosis | None:
    if items := [f"{node.name}: {node.explanation}" for node in nodes if node.explanation]:
        return Diagnosis(
            "worker_error",
            f"Workers report errors: {_join_items(items, '; ')}.",
            "Remove the cause; the workers retry by themselves.",
        )
    return None


def _join_explanations(nodes: list[NodeStatus]) -> str:
    return _join_items([node.explanation for node in nodes], "; ")


def _join_items(items: list[str], separator: str) -> str:
    text = separator.join(items[:MAX_LISTED_NODE_COUNT])
    omitted_count = len(items) - MAX_LISTED_NODE_COUNT
    return f"{text}, and {omitted_count} more" if omitted_count > 0 else text
