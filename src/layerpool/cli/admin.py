"""Commands that operate a running pool: status, drain and key."""

import json
from typing import Annotated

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
    find_pool(urls, key, cluster).send_request(
        "POST", "/admin/drain", {"node": node, "drained": not undo}
    )
    if undo:
        typer.echo(f"{node} may take layers again.")
    else:
        typer.echo(f"Draining {node}. Turn it off once `layerpool status` shows it as drained.")


def register_commands(app: typer.Typer) -> None:
    app.command("status")(show_status)
    app.command("drain")(drain_node)
    app.add_typer(key_app, name="key")
