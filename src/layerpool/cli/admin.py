"""Commands that operate a running pool: status, drain, remove, pool-limits and key."""

import json
from pathlib import Path
from typing import Annotated, Any
from urllib.parse import quote

import msgspec
import typer

from layerpool.cli.access import (
    AdminKeyOption,
    ClusterOption,
    JsonOption,
    UrlOption,
    find_pool,
)
from layerpool.cli.keys import key_app
from layerpool.configuration import check_utf8_text, read_toml
from layerpool.desktop.pool_limits import PoolLimits
from layerpool.errors import LayerpoolError

CONDITIONS = {
    "owner": "its owner runs `layerpool resume`",
    "in_use": "its desktop is idle",
    "schedule": "its scheduled pause ends",
    "unreachable": "it connects",
    "excluded": "its exclusion ends",
    "incompatible": "it can run the model",
}
"""What a node with this state or drain reason still waits for."""


def show_status(
    as_json: JsonOption = False,
    urls: UrlOption = None,
    key: AdminKeyOption = None,
    cluster: ClusterOption = None,
) -> None:
    """Show pipelines, nodes, transfers and recent layer moves."""
    from layerpool.cli.tables import print_status
    from layerpool.protocol.status import PoolStatus

    status = find_pool(urls, key, cluster).send_request("GET", "/admin/status")
    if as_json:
        typer.echo(json.dumps(status, indent=2))
    else:
        print_status(msgspec.convert(status, PoolStatus))


def drain_node(
    node: Annotated[str, typer.Argument(help="The worker's name.")],
    undo: Annotated[bool, typer.Option("--undo", help="Let the node take layers again.")] = False,
    urls: UrlOption = None,
    key: AdminKeyOption = None,
    cluster: ClusterOption = None,
) -> None:
    """Move all layers off a worker, and keep them off across restarts."""
    pool = find_pool(urls, key, cluster)
    pool.send_request("POST", "/admin/drain", {"node": node, "drained": not undo})
    status = pool.send_request("GET", "/admin/status")
    nodes = status["nodes"]
    if not undo:
        typer.echo(f"Draining {node}. Turn it off once `layerpool status` shows it as drained.")
        # The loss of the only holder of some weights is an outage too, but its drain can end.
        has_weights = all(warning["cause"] != "weights_missing" for warning in status["warnings"])
        if any(
            entry["is_drain_blocked"] or (has_weights and entry["loss_effect"] == "outage")
            for entry in nodes
            if entry["name"] == node
        ):
            typer.echo(
                "The other workers cannot hold the model, so it keeps its layers until memory is "
                "added. `layerpool status` says how much."
            )
        return
    conditions = [
        CONDITIONS[key]
        for entry in nodes
        if entry["name"] == node
        for key in (entry["state"], *entry["drain_reasons"])
        if key in CONDITIONS
    ]
    if conditions:
        typer.echo(
            f"{node} is no longer drained, but takes no layers until {' and '.join(conditions)}."
        )
    else:
        typer.echo(f"{node} may take layers again.")


def remove_node(
    node: Annotated[str, typer.Argument(help="The worker's name.")],
    urls: UrlOption = None,
    key: AdminKeyOption = None,
    cluster: ClusterOption = None,
) -> None:
    """Remove a worker that is not connected from the status, and end its drain."""
    check_utf8_text(node)
    find_pool(urls, key, cluster).send_request("DELETE", f"/admin/nodes/{quote(node, safe='')}")
    typer.echo(
        f"Removed {node}. It can connect again, unless `layerpool token revoke-node` is run."
    )


def _format_toml_keys(table: dict[str, Any]) -> str:
    return "\n".join(f"{key} = {json.dumps(value)}" for key, value in table.items())


def limit_pool(
    path: Annotated[
        Path | None,
        typer.Argument(metavar="[FILE]", help="TOML file that replaces all limits of the pool."),
    ] = None,
    reset: Annotated[bool, typer.Option("--reset", help="Remove all limits of the pool.")] = False,
    urls: UrlOption = None,
    key: AdminKeyOption = None,
    cluster: ClusterOption = None,
) -> None:
    """Set the caps and the schedule of all desktops, and print them in the format of FILE."""
    if path and reset:
        raise LayerpoolError("pass either FILE or --reset")
    body = msgspec.to_builtins(read_toml(path, PoolLimits)) if path else {} if reset else None
    pool = find_pool(urls, key, cluster)
    limits = pool.send_request("GET" if body is None else "PUT", "/admin/limits", body)
    windows = [
        f"[[schedule]]\n{_format_toml_keys(window)}" for window in limits.pop("schedule", ())
    ]
    paragraphs = filter(None, [_format_toml_keys(limits), *windows])
    typer.echo("\n\n".join(paragraphs) or "# The pool has no limits.")


def register_commands(app: typer.Typer) -> None:
    app.command("status")(show_status)
    app.command("drain")(drain_node)
    app.command("remove")(remove_node)
    app.command("pool-limits")(limit_pool)
    app.add_typer(key_app, name="key")
