"""Commands that operate and try a running pool: status, drain, key and chat."""

import asyncio
import json
import sys
from typing import Annotated, Any
from urllib.parse import quote

import msgspec
import typer

from layerpool.cli.access import (
    AdminKeyOption,
    ApiKeyOption,
    ClusterOption,
    PoolAccess,
    UrlOption,
    find_pool,
)
from layerpool.errors import LayerpoolError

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

    status = find_pool(urls, key, cluster).call("GET", "/admin/status")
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
    find_pool(urls, key, cluster).call("POST", "/admin/drain", {"node": node, "drained": not undo})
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
    created = find_pool(urls, key, cluster).call("POST", "/admin/keys", body)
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

    keys = find_pool(urls, key, cluster).call("GET", "/admin/keys")["keys"]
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
    find_pool(urls, key, cluster).call("DELETE", f"/admin/keys/{quote(key_id, safe='')}")
    typer.echo(f"Revoked {key_id}.")


def run_chat(
    message: Annotated[
        str | None, typer.Argument(help="Answer this message and exit.", show_default=False)
    ] = None,
    system: Annotated[str | None, typer.Option(help="The system prompt.")] = None,
    max_tokens: Annotated[int, typer.Option(help="The limit for each answer.")] = 512,
    temperature: float = 0.7,
    seed: int | None = None,
    urls: UrlOption = None,
    key: ApiKeyOption = None,
    cluster: ClusterOption = None,
) -> None:
    """Hold a conversation with the pool's model. Each input line is one message."""
    pool = find_pool(urls, key, cluster, is_admin=False)
    messages = [{"role": "system", "content": system}] if system else []
    options = {"max_tokens": max_tokens, "temperature": temperature, "seed": seed}

    def send_message(text: str) -> None:
        question = {"role": "user", "content": text}
        answer = asyncio.run(_print_answer(pool, options | {"messages": [*messages, question]}))
        messages.extend([question, {"role": "assistant", "content": answer}])

    if message is not None:
        send_message(message)
    elif not sys.stdin.isatty():
        for line in filter(str.strip, sys.stdin):
            send_message(line.strip())
    else:
        typer.echo("Ctrl-C stops an answer; Ctrl-D exits.", err=True)
        while (text := _read_message()) is not None:
            try:
                if text:
                    send_message(text)
            except KeyboardInterrupt:
                typer.echo()
            except LayerpoolError as error:
                typer.echo(f"error: {error}", err=True)


def _read_message() -> str | None:
    try:
        return input("> ").strip()
    except (EOFError, KeyboardInterrupt):
        typer.echo()
        return None


async def _print_answer(pool: PoolAccess, body: dict[str, Any]) -> str:
    from layerpool.client import AsyncClient

    texts = []
    async with AsyncClient(pool.urls, pool.key) as client:
        async for chunk in client.stream_chat(body):
            texts.append(chunk["choices"][0]["delta"]["content"])
            typer.echo(texts[-1], nl=False)
    typer.echo()
    return "".join(texts)


def register_commands(app: typer.Typer) -> None:
    app.command("status")(show_status)
    app.command("drain")(drain_node)
    app.command("chat")(run_chat)
    key_app = typer.Typer(help="Manage API keys.", no_args_is_help=True)
    key_app.command("create")(create_key)
    key_app.command("list")(list_keys)
    key_app.command("revoke")(revoke_key)
    app.add_typer(key_app, name="key")
