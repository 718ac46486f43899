"""Terminal tables for the state of a pool and its API keys."""

from __future__ import annotations

import itertools
import sys
import time
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

from rich.console import Console
from rich.table import Table

from layerpool.protocol.status import Cutover, DrainReason, NodeStatus, PoolStatus

CUTOVER_ROW_COUNT = 8
MOVE_COUNT = 3  # in each row
PIPE_WIDTH = 200
DRAIN_REASON_TEXTS: dict[DrainReason, str] = {
    "administrator": "by an administrator",
    "owner": "paused by its owner",
    "schedule": "paused by its schedule",
    "shutdown": "shut down",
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


def _format_share(part: int, total: int) -> str:
    return f"{part / max(total, 1):.0%}"


def format_layers(layers: list[int]) -> str:
    """Return inclusive ranges, such as `0-3,7`."""
    ranges = []
    for _, group in itertools.groupby(enumerate(sorted(layers)), lambda pair: pair[1] - pair[0]):
        first, *others = (layer for _, layer in group)
        ranges.append(f"{first}-{others[-1]}" if others else str(first))
    return ",".join(ranges)


def _format_state(node: NodeStatus) -> str:
    text: str = node.state
    if node.last_seen_unix_time_s is not None:
        text += time.strftime(" since %b %d %H:%M", time.localtime(node.last_seen_unix_time_s))
    if node.drain_reasons:
        text += f" ({', '.join(DRAIN_REASON_TEXTS[reason] for reason in node.drain_reasons)})"
    return text + (", slow" if node.is_degraded else "")


def _format_moves(cutover: Cutover) -> str:
    texts = [
        f"{format_layers(list(range(move.start_layer, move.end_layer)))} "
        f"{move.source} > {move.destination}" + (" (prompts)" if move.route == "prompt" else "")
        for move in cutover.moves[:MOVE_COUNT]
    ]
    omitted_count = len(cutover.moves) - MOVE_COUNT
    return ", ".join(texts) + (f", and {omitted_count} more" if omitted_count > 0 else "")


def _create_node_row(node: NodeStatus) -> Sequence[object]:
    return (
        node.name,
        _format_state(node),
        node.pipeline_id,
        None if node.speed is None else f"{node.speed:.0%}",
        format_layers(node.owned_layers),
        format_layers(node.standby_layers),
        f"{node.memory_used_bytes / 1e9:.1f}/{node.memory_limit_bytes / 1e9:.1f}",
    )


def _list_hints(status: PoolStatus) -> Iterator[str]:
    """Explain the states that may not end without an action of the administrator."""
    yield from map(str, filter(None, [status.outage, *status.warnings]))
    if not any(node.transfers for node in status.nodes):
        for node in status.nodes:
            if node.state == "draining" and node.drain_reasons == ["administrator"]:
                yield (
                    f"{node.name} keeps its layers until the other nodes have memory for the "
                    "model and its cache."
                )


def print_status(status: PoolStatus) -> None:
    _create_console().print(
        f"{status.model}: {'ready' if status.is_ready else 'not ready'},",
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
        ("Node", "State", "Pipeline", "Speed", "Layers", "Standby", "Memory (GB)"),
        map(_create_node_row, nodes),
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


def print_keys(keys: list[dict[str, Any]]) -> None:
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
                key["name"],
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
