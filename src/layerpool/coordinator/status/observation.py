"""Describes one second of the pool for its history. No I/O."""

from __future__ import annotations

from collections.abc import Iterator

from layerpool.gateway.first_token_waits import FirstTokenWaits
from layerpool.gateway.keys.api_keys import ApiKeys
from layerpool.history.recorder import Fact
from layerpool.protocol.history import Measures
from layerpool.protocol.messages import CoordinatorReport
from layerpool.protocol.status import Cutover, Diagnosis, FirstTokenWait, NodeStatus, format_layers

MAX_LISTED_MOVE_COUNT = 3  # of one cutover
MIN_KEY_WAITING_COUNT, MAX_LISTED_KEY_COUNT = 5, 3
DRAIN_DETAILS = {
    "administrator": "An administrator took it out.",
    "owner": "Its owner paused it.",
    "in_use": "Someone used it.",
    "schedule": "Its schedule paused it.",
    "shutdown": "It was shut down.",
}


def sum_first_token_waits(reports: list[CoordinatorReport]) -> FirstTokenWait:
    waits = [report.first_token_wait for report in reports]
    return FirstTokenWait(
        sum(wait.request_count for wait in waits), max(wait.max_wait_s for wait in waits)
    )


def measure_pool(reports: list[CoordinatorReport], conditions: list[Fact]) -> Measures:
    """Return the pool's measures for one sample of its history.

    Requests in a pipeline that does not serve make no progress, so they count as waiting.
    """
    loads = {
        pipeline.pipeline_id: pipeline.load for report in reports for pipeline in report.pipelines
    }.values()
    running_count = sum(load.running_count for load in loads if load.state == "serving")
    request_count = sum(load.running_count + load.waiting_count for load in loads)
    cache_token_count = sum(load.cache_token_count for load in loads)
    cache_capacity = sum(load.cache_token_capacity for load in loads)
    return Measures(
        max_running_count=running_count,
        max_waiting_count=request_count - running_count,
        max_wait_s=sum_first_token_waits(reports).max_wait_s,
        max_cache_ratio=min(cache_token_count / max(cache_capacity, 1), 1.0),
        max_slow_count=sum(
            condition.kind in ("desktop_slow", "desktop_busy") for condition in conditions
        ),
        max_down_count=sum(
            condition.kind in ("desktop_down", "desktop_excluded") for condition in conditions
        ),
    )


def list_key_conditions(waits: FirstTokenWaits, api_keys: ApiKeys, coordinator: str) -> list[Fact]:
    """Name the keys with the most requests in the queue."""
    return [
        Fact("key_waiting", api_keys.get_name(key_id), f"At {coordinator}.", count)
        for key_id, count in waits.count_by_key().most_common(MAX_LISTED_KEY_COUNT)
        if count >= MIN_KEY_WAITING_COUNT
    ]


def list_pool_conditions(
    reports: list[CoordinatorReport], nodes: list[NodeStatus], is_rebalancing_enabled: bool
) -> Iterator[Fact]:
    if not is_rebalancing_enabled:
        yield Fact("rebalancing_off", "")
    states = {
        pipeline.pipeline_id: pipeline.load.state
        for report in reports
        for pipeline in report.pipelines
    }
    if "serving" in states.values():  # otherwise the pool's outage has the cause
        for pipeline_id, state in states.items():
            if state != "serving":
                detail = (
                    "It loads weights." if state == "loading" else "It lacks desktops or memory."
                )
                yield Fact("pipeline_stopped", f"pipeline {pipeline_id}", detail)
    slow_names = {name for report in reports for name in report.degraded_nodes}
    for node in nodes:
        if node.is_origin:
            continue
        if node.drain_reasons:
            yield Fact("desktop_paused", node.name, DRAIN_DETAILS.get(node.drain_reasons[0], ""))
        elif node.state == "unreachable":
            yield Fact("desktop_down", node.name)
        elif node.state in ("excluded", "incompatible"):
            yield Fact("desktop_excluded", node.name, node.explanation)
        elif node.is_yielding:
            yield Fact("desktop_busy", node.name)
        elif node.name in slow_names:
            yield Fact("desktop_slow", node.name)


def describe_outage(outage: Diagnosis | None, coordinator: str) -> Fact:
    """Return the fact that `coordinator` does not serve, with the cause.

    A coordinator without a diagnosis has no request ledger, or its etcd member cannot vote.
    """
    if outage is None:
        return Fact(
            "not_serving", "no_leader", f"{coordinator} waited for the request ledger or the store."
        )
    return Fact(
        "not_serving", outage.cause, outage.message.replace("This coordinator", coordinator)
    )


def describe_cutover(cutover: Cutover) -> Fact:
    texts = [
        f"{format_layers(range(move.start_layer, move.end_layer))} "
        f"{move.source} → {move.destination}"
        for move in cutover.moves[:MAX_LISTED_MOVE_COUNT]
    ]
    if (omitted_count := len(cutover.moves) - MAX_LISTED_MOVE_COUNT) > 0:
        texts.append(f"and {omitted_count} more")
    return Fact("move", ", ".join(texts), cutover.reason, cutover.moved_layer_count)
