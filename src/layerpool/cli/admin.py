"""Commands that operate a running pool: status, drain and key."""

import json
from typing import Annotated
from urllib.parse import quote

import msgspec
import typer

from layerpool.cli.access import (
    AdminKeyOption,
    ClusterOption,
    UrlOption,
    find_pool,
)

JsonOption = Annotated[bool, typer.Option("--json", help="Print JSON.")]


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


def create_key(
    name: Annotated[str, typer.Argument(help="Who or what uses the key.")],
    admin: Annotated[bool, typer.Option("--admin", help="Allow the admin routes.")] = False,
    urls: UrlOption = None,
    key: AdminKeyOption = None,
    cluster: ClusterOption = None,
) -> None:
    """Create an API key, and print it to standard output."""
    body = {"name": name, "is_admin": admin}
    created = find_pool(urls, key, cluster).send_request("POST", "/admin/keys", body)
    typer.echo(f"Created {created['id']}. The key is shown only once:", err=True)
    typer.echo(created["key"])


def list_keys(
    as_json: JsonOption = False,
    urls: UrlOption = None,
    key: AdminKeyOption = None,
    cluster: ClusterOption = None,
) -> None:
    """List the API keys with their usage."""
    from layerpool.cli.tables import print_keys

    keys = find_pool(urls, key, cluster).send_request("GET", "/admin/keys")["keys"]
    if as_json:
        typer.echo(json.dumps(keys, indent=2))
    else:
        print_keys(keys)


def revoke_key(
    key_id: Annotated[str, typer.Argument(metavar="ID", help="As `layerpool key list` shows it.")],
    urls: UrlOption = None,
    key: AdminKeyOption = None,
    cluster: ClusterOption = None,
) -> None:
    """Revoke an API key, and end its streams."""
    find_pool(urls, key, cluster).send_request("DELETE", f"/admin/keys/{quote(key_id, safe='')}")
    typer.echo(f"Revoked {key_id}.")


def register_commands(app: typer.Typer) -> None:
    app.command("status")(show_status)
    app.command("drain")(drain_node)
    key_app = typer.Typer(help="Manage API keys.", no_args_is_help=True)
    key_app.command("create")(create_key)
    key_app.command("list")(list_keys)
    key_app.command("revoke")(revoke_key)
    app.add_typer(key_app, name="key")
