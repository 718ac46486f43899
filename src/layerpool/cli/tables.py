"""Terminal tables for the state of a pool and its API keys."""

from __future__ import annotations

import sys
import time
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

from rich.console import Console
from rich.table import Table

from layerpool.protocol.plans import Stage
from layerpool.protocol.status import (
    LONG_WAIT_S,
    Cutover,
    DrainReason,
    LossEffect,
    NodeStatus,
    PipelineStatus,
    PoolStatus,
    SwitchStatus,
    format_layers,
)

CUTOVER_ROW_COUNT = 8
MOVE_COUNT = 3  # in each row
PIPE_WIDTH = 200
DRAIN_REASON_TEXTS: dict[DrainReason, str] = {
    "administrator": "by an administrator",
    "owner": "paused by its owner",
    "in_use": "paused while in use",
    "schedule": "paused by its schedule",
    "shutdown": "shut down",
}
LOSS_EFFECT_TEXTS: dict[LossEffect, str] = {
    "none": "streams continue",
    "replay": "streams pause",
    "outage": "the pool stops",
}


def _create_console() -> Console:
    width = None if sys.stdout.isatty() else PIPE_WIDTH
    return Console(markup=False, emoji=False, highlight=False, width=width)


def _print_table(headers: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    table = Table(box=None, pad_edge=False)
    for header in headers:
        table.add_column(header, overflow="fold")
    for row in rows:
        table.add_row(*("-" if value is None or value == "" else str(value) for value in row))
    if table.rows:
        _create_console().print("", table)


def _format_share(part: float, total: float) -> str:
    return f"{part / max(total, 1):.0%}"


def _format_state(node: NodeStatus) -> str:
    text: str = node.state
    if node.state == "unreachable" and node.drain_reasons and not node.was_in_service:
        text = "off"
    if node.last_seen_unix_time_s is not None:
        text += time.strftime(" since %b %d %H:%M", time.localtime(node.last_seen_unix_time_s))
    if node.drain_reasons:
        text += f" ({', '.join(DRAIN_REASON_TEXTS[reason] for reason in node.drain_reasons)})"
    text += ", yielding" * node.is_yielding
    return text + ", slow" * node.is_degraded + ", blocked" * node.is_drain_blocked


def _format_readiness(status: PoolStatus) -> str:
    if status.is_ready:
        return "ready"
    return f"not ready (new requests {'wait' if status.is_admitting else 'are refused'})"


def _format_moves(cutover: Cutover) -> str:
    texts = [
        f"{format_layers(range(move.start_layer, move.end_layer))} "
        f"{move.source} > {move.destination}" + (" (prompts)" if move.route == "prompt" else "")
        for move in cutover.moves[:MOVE_COUNT]
    ]
    omitted_count = len(cutover.moves) - MOVE_COUNT
    return ", ".join(texts) + (f", and {omitted_count} more" if omitted_count > 0 else "")


def _create_node_row(node: NodeStatus, pipeline: PipelineStatus | None) -> Sequence[object]:
    def select_layers(stages: list[Stage]) -> set[int]:
        layers = {layer for stage in stages if stage.node == node.name for layer in stage.layers}
        return layers.intersection(node.owned_layers)

    routes = (pipeline.stages, pipeline.prompt_stages) if pipeline else ([], [])
    planned_layers, prompt_layers = map(select_layers, routes)
    # During a move, a node still computes layers that the newest plan has given to another.
    decode_layers = planned_layers | (set(node.owned_layers) - prompt_layers)
    return (
        node.name,
        _format_state(node),
        node.pipeline_id,
        None if node.speed is None else f"{node.speed:.0%}",
        format_layers(decode_layers),
        format_layers(prompt_layers),
        format_layers(node.standby_layers),
        f"{node.memory_used_bytes / 1e9:.1f}/{node.memory_limit_bytes / 1e9:.1f}"
        if node.memory_limit_bytes
        else None,
        node.version,
        node.loss_effect and LOSS_EFFECT_TEXTS[node.loss_effect],
    )


def _create_switch_row(switch: SwitchStatus) -> Sequence[object]:
    rate, effect = switch.uplink_bytes_per_s, switch.loss_effect
    loss_text = effect and LOSS_EFFECT_TEXTS[effect]
    if effect == "replay":
        loss_text = f"streams pause ({switch.replayed_stream_count} now)"
    if effect in ("none", "replay"):
        loss_text = f"{loss_text}; {switch.lost_speed_fraction:.0%} less speed"
    uplink_cells = (
        f"{rate * 8e-6:,.0f} Mb/s, {'measured' if switch.is_uplink_measured else 'assumed'}",
        _format_share(switch.sent_bytes_per_s, rate),
        _format_share(switch.received_bytes_per_s, rate),
    )
    return (
        switch.name,
        *(uplink_cells if rate else (None, None, None)),  # unknown until a worker's link probe
        loss_text,
        ", ".join(switch.nodes),
    )


def _list_hints(status: PoolStatus) -> Iterator[str]:
    """Explain the states that may not end without an action of the administrator."""
    if status.outage:
        yield str(status.outage)
    if (wait := status.first_token_wait).max_wait_s >= LONG_WAIT_S:
        yield (
            f"Requests without a first token: {wait.request_count}. "
            f"The oldest has waited {wait.max_wait_s:.0f} s."
        )
    yield from (f"Warning: {warning}" for warning in status.warnings)
    if not any(node.transfers for node in status.nodes):
        for node in status.nodes:
            is_waiting = node.state == "draining" and not node.is_drain_blocked
            if is_waiting and node.drain_reasons == ["administrator"]:
                yield (
                    f"{node.name} keeps its layers until the other nodes have memory for the "
                    "model and the cache of the running requests."
                )


def print_status(status: PoolStatus) -> None:
    _create_console().print(
        f"{status.model}: {_format_readiness(status)},",
        f"{status.layer_count} layers,",
        f"rebalancing {'on' if status.is_rebalancing_enabled else 'off'}",
        f"\ncoordinators: {', '.join(status.coordinators)}",
    )
    _print_table(
        ("Pipeline", "State", "Epoch", "Leader", "Running", "Waiting", "Cache", "Token gap"),
        (
            (
                pipeline.pipeline_id,
                pipeline.load.state,
                pipeline.epoch,
                pipeline.leader,
                pipeline.load.running_count,
                pipeline.load.waiting_count,
                _format_share(pipeline.load.cache_token_count, pipeline.load.cache_token_capacity),
                f"{pipeline.load.predicted_gap_s:.2f} s",
            )
            for pipeline in status.pipelines
        ),
    )
    pipelines: dict[int | None, PipelineStatus] = {
        pipeline.pipeline_id: pipeline for pipeline in status.pipelines
    }
    nodes = sorted(
        status.nodes,
        key=lambda node: (
            not node.owned_layers,
            node.pipeline_id or 0,
            node.owned_layers,
            node.name,
        ),
    )
    _print_table(
        (
            *("Node", "State", "Pipeline", "Speed"),
            *("Layers", "Prompt layers", "Standby", "Memory (GB)", "Version", "If it is lost"),
        ),
        (_create_node_row(node, pipelines.get(node.pipeline_id)) for node in nodes),
    )
    _print_table(
        ("Switch", "Uplink", "Outgoing", "Incoming", "If it is lost", "Nodes"),
        map(_create_switch_row, status.switches),
    )
    _print_table(
        ("Transfer", "From", "To", "Done"),
        (
            (
                f"{item.kind} of layer {item.layer}",
                item.source,
                node.name,
                _format_share(item.completed_bytes, item.total_bytes),
            )
            for node in nodes
            for item in node.transfers
        ),
    )
    cutovers = [cutover for pipeline in status.pipelines for cutover in pipeline.cutovers]
    _print_table(
        ("Time", "Pipeline", "Epoch", "Moved layers", "Moves", "Reason"),
        (
            (
                time.strftime("%H:%M:%S", time.localtime(cutover.unix_time_s)),
                cutover.pipeline_id,
                cutover.epoch,
                cutover.moved_layer_count,
                _format_moves(cutover),
                cutover.reason,
            )
            for cutover in sorted(cutovers, key=lambda item: item.unix_time_s)[-CUTOVER_ROW_COUNT:]
        ),
    )
    if hints := list(_list_hints(status)):
        _create_console().print("", *hints, sep="\n")


_USAGE_COLUMNS = {
    "Requests": "request_count",
    "Prompt tokens": "prompt_token_count",
    "Cached": "cached_token_count",
    "Output tokens": "completion_token_count",
}


def print_keys(keys: list[dict[str, Any]], current_key_id: str) -> None:
    columns = {
        "Priority": "priority",
        "Cache group": "cache_group",
        "Max concurrent": "max_concurrent_requests",
        "Max tokens a day": "max_tokens_per_day",
        "Tokens today": "today_token_count",
        **_USAGE_COLUMNS,
    }
    _print_table(
        ("Id", "Name", "Access", *columns),
        (
            (
                key["id"],
                key["name"] + " (in use)" * (key["id"] == current_key_id),
                "revoked" if key["is_revoked"] else "admin" if key["is_admin"] else "user",
                *(key[field] for field in columns.values()),
            )
            for key in keys
        ),
    )


def print_usage(rows: list[dict[str, Any]], key_names: dict[str, str]) -> None:
    _print_table(
        ("Day", "Id", "Name", *_USAGE_COLUMNS),
        (
            (
                row["day"],
                row["key_id"],
                key_names.get(row["key_id"]),
                *(row[field] for field in _USAGE_COLUMNS.values()),
            )
            for row in rows
        ),
    )
