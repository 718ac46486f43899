"""The `key` commands."""

import json
from enum import StrEnum
from typing import Annotated, Any

import typer

from layerpool.cli.access import (
    AdminKeyOption,
    ClusterOption,
    JsonOption,
    PoolAccess,
    UrlOption,
    find_pool,
)
from layerpool.errors import LayerpoolError


class Priority(StrEnum):
    INTERACTIVE = "interactive"
    BATCH = "batch"


_SETTING_NAMES = (
    "name",
    "priority",
    "cache_group",
    "max_concurrent_requests",
    "max_tokens_per_day",
)

KeyArgument = Annotated[
    str, typer.Argument(metavar="KEY", help="Its name or id, as `layerpool key list` shows them.")
]
PriorityOption = Annotated[
    Priority | None, typer.Option(help="Batch requests yield to interactive ones.")
]
CacheGroupOption = Annotated[
    str | None, typer.Option(help="Keys of one group share cached prefixes. '' for no group.")
]
# Without `parser=int`, Typer reads 10.000 as 10.
ConcurrencyOption = Annotated[
    int | None, typer.Option(parser=int, min=0, help="Over all coordinators. 0 for no limit.")
]
DailyTokensOption = Annotated[
    int | None,
    typer.Option(parser=int, min=0, help="Prompt and output tokens in a UTC day. 0 for no limit."),
]

key_app = typer.Typer(help="Manage API keys.", no_args_is_help=True)


def _collect_settings(context: typer.Context) -> dict[str, Any]:
    """Return the settings that were passed. The API clears a setting with null."""
    values = {name: context.params[name] for name in _SETTING_NAMES}
    return {name: value or None for name, value in values.items() if value is not None}


def _find_key_id(pool: PoolAccess, name_or_id: str) -> str:
    """Return the id of the key with this id or name. Stored keys may share a name."""
    rows = pool.send_request("GET", "/admin/keys?usage=false")["keys"]
    if any(row["id"] == name_or_id for row in rows):
        return name_or_id
    key_ids: list[str] = [
        row["id"] for row in rows if row["name"] == name_or_id and not row["is_revoked"]
    ]
    if not key_ids:
        raise LayerpoolError(
            f"no API key has the id {name_or_id!r}, and no unrevoked key has that name"
        )
    if len(key_ids) > 1:
        raise LayerpoolError(f"{name_or_id!r} names {' and '.join(key_ids)}; pass one of these ids")
    return key_ids[0]


@key_app.command("create")
def create_key(
    context: typer.Context,
    name: Annotated[str, typer.Argument(help="Who or what uses the key.")],
    admin: Annotated[bool, typer.Option("--admin", help="Allow the admin routes.")] = False,
    priority: PriorityOption = None,
    cache_group: CacheGroupOption = None,
    max_concurrent_requests: ConcurrencyOption = None,
    max_tokens_per_day: DailyTokensOption = None,
    urls: UrlOption = None,
    key: AdminKeyOption = None,
    cluster: ClusterOption = None,
) -> None:
    """Create an API key, and print it to standard output."""
    body = _collect_settings(context) | {"is_admin": admin}
    created = find_pool(urls, key, cluster).send_request("POST", "/admin/keys", body)
    renaming = f" as {created['name']!r}, since its name is in use" * (created["name"] != name)
    typer.echo(f"Created {created['id']}{renaming}. The key is shown only once:", err=True)
    typer.echo(created["key"])


@key_app.command("update")
def update_key(
    context: typer.Context,
    name_or_id: KeyArgument,
    name: Annotated[str | None, typer.Option(help="Who or what uses the key.")] = None,
    priority: PriorityOption = None,
    cache_group: CacheGroupOption = None,
    max_concurrent_requests: ConcurrencyOption = None,
    max_tokens_per_day: DailyTokensOption = None,
    urls: UrlOption = None,
    key: AdminKeyOption = None,
    cluster: ClusterOption = None,
) -> None:
    """Change the given settings of an API key, for new requests."""
    changes = _collect_settings(context)
    if not changes:
        raise LayerpoolError("pass at least one setting; see `layerpool key update --help`")
    pool = find_pool(urls, key, cluster)
    key_id = _find_key_id(pool, name_or_id)
    pool.send_request("PATCH", f"/admin/keys/{key_id}", changes)
    typer.echo(f"Updated {key_id}.")


@key_app.command("list")
def list_keys(
    as_json: JsonOption = False,
    urls: UrlOption = None,
    key: AdminKeyOption = None,
    cluster: ClusterOption = None,
) -> None:
    """List the API keys with their settings and total usage."""
    from layerpool.cli.tables import print_keys

    listing = find_pool(urls, key, cluster).send_request("GET", "/admin/keys")
    if as_json:
        typer.echo(json.dumps(listing["keys"], indent=2))
    else:
        print_keys(listing["keys"], listing["current_key_id"])


@key_app.command("usage")
def list_usage(
    days: Annotated[int, typer.Option(help="UTC days, today included.")] = 7,
    as_json: JsonOption = False,
    urls: UrlOption = None,
    key: AdminKeyOption = None,
    cluster: ClusterOption = None,
) -> None:
    """List the usage by day and key."""
    from layerpool.cli.tables import print_usage

    pool = find_pool(urls, key, cluster)
    rows = pool.send_request("GET", f"/admin/usage?days={days}")["usage"]
    if as_json:
        typer.echo(json.dumps(rows, indent=2))
    else:
        keys = pool.send_request("GET", "/admin/keys")["keys"]
        print_usage(rows, {item["id"]: item["name"] for item in keys})


@key_app.command("revoke")
def revoke_key(
    name_or_id: KeyArgument,
    urls: UrlOption = None,
    key: AdminKeyOption = None,
    cluster: ClusterOption = None,
) -> None:
    """Revoke an API key, and end its streams."""
    pool = find_pool(urls, key, cluster)
    key_id = _find_key_id(pool, name_or_id)
    pool.send_request("DELETE", f"/admin/keys/{key_id}")
    typer.echo(f"Revoked {key_id}.")
