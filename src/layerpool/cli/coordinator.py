"""The commands on a coordinator's machine: coordinator, token, backup, restore, confirm."""

import asyncio
import logging
import os
import shlex
import time
from datetime import datetime
from pathlib import Path
from typing import Annotated

import typer

from layerpool.cli.access import DEFAULT_CLUSTER_PATH, find_coordinator_directory
from layerpool.coordinator.config import CONFIG_VARIABLE, load_coordinator_config
from layerpool.desktop.logs import log_in_background
from layerpool.errors import LayerpoolError

ConfigOption = Annotated[
    Path | None,
    typer.Option("--config", envvar=CONFIG_VARIABLE, help="The coordinator's TOML file."),
]
DataDirectoryOption = Annotated[
    Path | None,
    typer.Option(
        help="The coordinator's keys and store.", show_default="the user's data directory"
    ),
]
LocalClusterOption = Annotated[
    Path | None,
    typer.Option(
        "--cluster",
        envvar="LAYERPOOL_CLUSTER",
        help="A cluster.json or access.json of a pool on this machine, or its directory.",
    ),
]

logger = logging.getLogger(__name__)


def _check_single_model(models: list[str] | None) -> list[str] | None:
    """Raise `LayerpoolError` if --model has different values.

    An option that is not a list would keep only its last value.
    """
    if models and len(set(models)) > 1:
        raise LayerpoolError(
            f"--model has the values {' and '.join(map(repr, models))}, but a pool serves one "
            "model; pass one, and create another pool for each further model"
        )
    return models


def run_coordinator(
    context: typer.Context,
    config_path: ConfigOption = None,
    name: Annotated[
        str | None,
        typer.Option(
            help="Unique in the pool.", show_default="the enrolled name, else the host name"
        ),
    ] = None,
    data_directory: DataDirectoryOption = None,
    model: Annotated[
        list[str] | None,
        typer.Option(
            callback=_check_single_model,
            help="Model directory, checkpoint, or Hugging Face NAME[@REVISION].",
        ),
    ] = None,
    max_context_tokens: Annotated[
        int | None,
        typer.Option(
            parser=int, help="Limit of a request's prompt plus output.", show_default="the model's"
        ),
    ] = None,
    host: Annotated[str | None, typer.Option(help="Listen address.", show_default="all")] = None,
    advertise_host: Annotated[
        str | None, typer.Option(help="Address for other nodes.", show_default="the LAN address")
    ] = None,
    port: Annotated[
        int | None,
        typer.Option(help="Port for nodes; the next three are used too.", show_default="7400"),
    ] = None,
    http_port: Annotated[
        int | None, typer.Option(help="Port for clients.", show_default="8000")
    ] = None,
    https_certificate: Annotated[
        Path | None,
        typer.Option(
            help="PEM certificate chain for HTTPS.", show_default="from the pool's authority"
        ),
    ] = None,
    https_key: Annotated[Path | None, typer.Option(help="Its PEM private key.")] = None,
    https_names: Annotated[
        list[str] | None,
        typer.Option("--https-name", help="Another name for the pool's certificate. Repeatable."),
    ] = None,
    plain_http: Annotated[
        bool | None,
        typer.Option("--plain-http", help="Accept unencrypted requests from the network too."),
    ] = None,
    discovery: Annotated[
        bool | None,
        typer.Option("--discovery/--no-discovery", help="Announce by mDNS.", show_default="on"),
    ] = None,
    replicated: Annotated[
        bool | None,
        typer.Option("--replicated", help="Run etcd, so that more coordinators can join."),
    ] = None,
    join: Annotated[
        str | None,
        typer.Option(envvar="LAYERPOOL_COORDINATOR_TOKEN", help="Coordinator token of a pool."),
    ] = None,
    coordinators: Annotated[
        list[str] | None,
        typer.Option("--coordinator", help="HOST:PORT, tried before the token's. Repeatable."),
    ] = None,
    lost_coordinators: Annotated[
        list[str] | None,
        typer.Option(
            "--lost-coordinator",
            help="Recover etcd without this coordinator and the writes only it holds. Repeatable.",
        ),
    ] = None,
    etcd_endpoints: Annotated[
        list[str] | None, typer.Option(help="Comma-separated URLs of an existing etcd cluster.")
    ] = None,
    etcd_authority: Annotated[
        Path | None, typer.Option(help="PEM certificate authority of that cluster.")
    ] = None,
    etcd_certificate: Annotated[
        Path | None, typer.Option(help="PEM client certificate for that cluster.")
    ] = None,
    etcd_key: Annotated[Path | None, typer.Option(help="Its PEM private key.")] = None,
    pipeline_count: Annotated[
        int | None, typer.Option(help="Copies of the model.", show_default="from measurements")
    ] = None,
    standby_mode: Annotated[str | None, typer.Option(help="warm, weights or off.")] = None,
    cutover_mode: Annotated[str | None, typer.Option(help="reroute, barrier or revoke.")] = None,
    prefix_reuse: Annotated[
        bool | None, typer.Option(help="Share cached prompt prefixes.", show_default="on")
    ] = None,
    speculation: Annotated[
        bool | None, typer.Option(help="Verify drafts while the load is light.", show_default="on")
    ] = None,
    draft_model: Annotated[
        str | None, typer.Option(help="A small model with the same tokenizer, given like --model.")
    ] = None,
    min_worker_count: Annotated[
        int | None, typer.Option(help="The first plan waits for this many workers.")
    ] = None,
    failure_timeout_s: Annotated[
        float | None, typer.Option(help="Heartbeat silence after which a worker has failed.")
    ] = None,
    stall_timeout_s: Annotated[
        float | None, typer.Option(help="Time without a token after which a stream fails.")
    ] = None,
    max_waiting_requests: Annotated[
        int | None,
        typer.Option(parser=int, help="Queue length per pipeline; beyond it requests get a 429."),
    ] = None,
    request_retention_s: Annotated[
        float | None, typer.Option(help="Time for which an idle request stays resumable.")
    ] = None,
    result_retention_days: Annotated[
        float | None, typer.Option(help="Time for which a background response's result is kept.")
    ] = None,
    require_pool: Annotated[
        bool, typer.Option("--require-pool", help="Exit instead of creating a new pool.")
    ] = False,
) -> None:
    """Create a pool or join one, and serve its API. Options take precedence over the file."""
    options = {key: value for key, value in context.params.items() if key != "config_path"}
    del options["require_pool"]
    options["model"] = model[0] if model else None
    options["etcd_endpoints"] = [url for urls in etcd_endpoints or () for url in urls.split(",")]
    config = load_coordinator_config(config_path, options)

    from layerpool.coordinator.process import run_coordinator_process
    from layerpool.coordinator.state import STATE_FILE_NAME, AccessFile, read_coordinator_state
    from layerpool.coordinator.storage.policy import format_expiry, get_rolling_expiry_s
    from layerpool.security.https import AUTHORITY_FILE_NAME

    if require_pool and not (
        config.join or os.path.exists(Path(config.data_directory, STATE_FILE_NAME))
    ):
        raise LayerpoolError(
            f"{config.data_directory} has no accessible {STATE_FILE_NAME}; mount its disk, restore "
            "a backup, or omit --require-pool to create a new pool"
        )

    def print_instructions(access: AccessFile, path: Path) -> None:
        typer.echo(f"Serving at {access.url}. Keys and join tokens are in {path}.")
        if read_coordinator_state(path.parent).store_kind == "sqlite":
            typer.echo(
                "This machine's disk has the only copy of the pool's identity and API keys. "
                "`layerpool backup FILE` saves them."
            )
        if access.url.startswith("https:") and config.https_certificate is None:
            authority_path = path.absolute().with_name(AUTHORITY_FILE_NAME)
            quoted_path = shlex.quote(str(authority_path))
            typer.echo(
                f"The pool's certificate authority is in {authority_path}. For curl and the openai "
                "SDK, copy it to the client's machine and run:\n\n"
                f"  export SSL_CERT_FILE={quoted_path} CURL_CA_BUNDLE={quoted_path}\n"
            )
        if access.worker_token is not None:
            typer.echo(
                f"On each desktop, run this before {format_expiry(get_rolling_expiry_s())}; later, "
                f"the dashboard and {path.name} have a new token:\n\n"
                f"  layerpool worker --join {access.worker_token}\n"
            )

    def report_ready(access: AccessFile, path: Path) -> None:
        try:
            print_instructions(access, path)
        except OSError as error:  # a coordinator may outlive its terminal
            logger.warning("cannot print the instructions: %s; the keys are in %s", error, path)

    with log_in_background():
        run_coordinator_process(config, report_ready)


def _get_data_directory(config_path: Path | None, data_directory: Path | None) -> Path:
    config = load_coordinator_config(config_path, {"data_directory": data_directory})
    return Path(config.data_directory)


def _find_data_directory(
    config_path: Path | None, data_directory: Path | None, cluster_path: Path | None
) -> Path:
    """Return the directory of an existing pool. `cluster_path` yields to the other two."""
    from layerpool.coordinator.state import STATE_FILE_NAME

    path = _get_data_directory(config_path, data_directory)
    if config_path or data_directory:
        return path
    if not cluster_path and DEFAULT_CLUSTER_PATH.exists() and not (path / STATE_FILE_NAME).exists():
        cluster_path = DEFAULT_CLUSTER_PATH
        typer.echo(f"{path} has no pool, so this applies to that of {cluster_path}.", err=True)
    return find_coordinator_directory(cluster_path) if cluster_path else path


def create_token(
    config_path: ConfigOption = None,
    data_directory: DataDirectoryOption = None,
    cluster: LocalClusterOption = None,
    is_coordinator: Annotated[
        bool, typer.Option("--coordinator", help="For a coordinator: gives full control.")
    ] = False,
    label: Annotated[str, typer.Option(help="Shown by `layerpool token list`.")] = "",
    valid_hours: Annotated[
        int,
        typer.Option(
            parser=int, min=0, max=1_000_000, help="Time in which it enrolls. 0 for no expiry."
        ),
    ] = 24,
) -> None:
    """Print a new join token."""
    from layerpool.coordinator.commands import call_local_coordinator
    from layerpool.coordinator.identity.access import CreateToken

    path = _find_data_directory(config_path, data_directory, cluster)
    validity_s = 3600 * valid_hours or None
    request = CreateToken("coordinator" if is_coordinator else "worker", label, validity_s)
    typer.echo(asyncio.run(call_local_coordinator(path, request, str)))


def list_tokens(
    config_path: ConfigOption = None,
    data_directory: DataDirectoryOption = None,
    cluster: LocalClusterOption = None,
) -> None:
    """List the join tokens, and the nodes that have enrolled."""
    from rich.console import Console
    from rich.table import Table

    from layerpool.coordinator.commands import call_local_coordinator
    from layerpool.coordinator.identity.access import AccessListing, ListAccess
    from layerpool.coordinator.storage.policy import format_expiry
    from layerpool.security.authority import get_token_id

    path = _find_data_directory(config_path, data_directory, cluster)
    listing = asyncio.run(call_local_coordinator(path, ListAccess(), AccessListing))
    states = {False: "valid", True: "revoked"}
    tokens = Table("token", "role", "created", "expires", "state", "label", box=None)
    for token in listing.policy.tokens:
        created = f"{datetime.fromtimestamp(token.created_at_s):%Y-%m-%d %H:%M}"
        state, expiry = states[token.is_revoked], "never"
        if token.expires_at_s is not None:
            if token is listing.policy.find_valid_token(token.role):
                expiry = "renewed daily"
            else:
                expiry = format_expiry(token.expires_at_s)
                if not token.is_revoked and token.expires_at_s <= time.time():
                    state = "expired"
        tokens.add_row(token.token_id, token.role, created, expiry, state, token.label)
    nodes = Table("node", "role", "token", "state", box=None)
    for name in listing.policy.coordinators:
        nodes.add_row(name, "coordinator", "", "valid")
    for worker in listing.workers:
        state = states[listing.policy.is_revoked(worker)]
        nodes.add_row(worker.name, worker.role, get_token_id(worker), state)
    Console(markup=False, emoji=False).print(tokens, "", nodes)


def revoke_token(
    token_id: Annotated[str, typer.Argument(help="As shown by `layerpool token list`.")],
    config_path: ConfigOption = None,
    data_directory: DataDirectoryOption = None,
    cluster: LocalClusterOption = None,
) -> None:
    """Refuse further enrollments with a token. Nodes that have enrolled stay in the pool."""
    from layerpool.coordinator.commands import call_local_coordinator
    from layerpool.coordinator.identity.access import RevokeToken

    path = _find_data_directory(config_path, data_directory, cluster)
    asyncio.run(call_local_coordinator(path, RevokeToken(token_id), object))
    typer.echo(f"Revoked token {token_id}.")


def revoke_node(
    name: Annotated[str, typer.Argument(help="A worker's or coordinator's name.")],
    config_path: ConfigOption = None,
    data_directory: DataDirectoryOption = None,
    cluster: LocalClusterOption = None,
) -> None:
    """Remove a node from the pool. Only a token created afterwards enrolls that name again."""
    from layerpool.coordinator.commands import call_local_coordinator
    from layerpool.coordinator.identity.access import RevokeNode

    path = _find_data_directory(config_path, data_directory, cluster)
    if not asyncio.run(call_local_coordinator(path, RevokeNode(name), bool)):
        typer.echo(
            f"The pool has no record of {name}. Check the spelling, unless it enrolled after the "
            "restored backup was taken."
        )
    typer.echo(f"Revoked node {name}. Revoke its token too, or it can enroll under another name.")


def back_up_pool(
    backup_path: Annotated[Path, typer.Argument(metavar="FILE", help="A new file.")],
    config_path: ConfigOption = None,
    data_directory: DataDirectoryOption = None,
    cluster: LocalClusterOption = None,
) -> None:
    """Save the pool's state and certificate authority, while it serves."""
    from layerpool.coordinator.administration.backup import write_backup

    asyncio.run(
        write_backup(_find_data_directory(config_path, data_directory, cluster), backup_path)
    )
    typer.echo(f"Wrote {backup_path}. Keep it private: it holds private keys and recent prompts.")


def restore_pool(
    backup_path: Annotated[Path, typer.Argument(metavar="FILE", exists=True, dir_okay=False)],
    config_path: ConfigOption = None,
    data_directory: DataDirectoryOption = None,
    is_replacement: Annotated[
        bool,
        typer.Option("--replace", help="Keep the pool's identity, and take its workers."),
    ] = False,
    is_trial: Annotated[
        bool, typer.Option("--trial", help="Create another pool, which takes none of its workers.")
    ] = False,
) -> None:
    """Restore a backup into an empty data directory, with --replace or --trial."""
    from layerpool.coordinator.administration.backup import restore_backup
    from layerpool.coordinator.administration.ownership import inherit_directory_owner

    if is_replacement == is_trial:
        raise LayerpoolError(
            "pass either --replace, which takes the pool's workers and stops its coordinators, or "
            "--trial, which creates another pool with the same API keys and requests"
        )
    path = _get_data_directory(config_path, data_directory)
    with inherit_directory_owner(path):
        policy = asyncio.run(restore_backup(backup_path, path, is_trial))
    typer.echo(f"Restored into {path}. Start a coordinator there with model {policy.model_name}.")
    if is_trial:
        typer.echo("It is another pool, with its own join tokens and authority.pem, and no worker.")


def confirm_store(
    config_path: ConfigOption = None,
    data_directory: DataDirectoryOption = None,
    cluster: LocalClusterOption = None,
    is_replacement: Annotated[
        bool,
        typer.Option("--replace", help="Even if it is outdated; discards what other copies hold."),
    ] = False,
) -> None:
    """Confirm that the running coordinator's store is current, while no worker can."""
    from layerpool.coordinator.commands import call_local_coordinator
    from layerpool.coordinator.storage.store_guard import ConfirmStore

    path = _find_data_directory(config_path, data_directory, cluster)
    asyncio.run(call_local_coordinator(path, ConfirmStore(is_replacement), object))
    if is_replacement:
        typer.echo("This store replaces every other copy, and takes the pool's workers.")
    else:
        typer.echo("The coordinator serves, unless a worker shows that its store is outdated.")


def change_model(
    model: Annotated[
        str, typer.Argument(help="Model directory, checkpoint directory or Hugging Face name.")
    ],
    config_path: ConfigOption = None,
    data_directory: DataDirectoryOption = None,
    cluster: LocalClusterOption = None,
) -> None:
    """Switch the pool to another model. Keys and enrolled nodes stay; running requests end."""
    from layerpool.coordinator.administration.model_change import request_model_change

    path = _find_data_directory(config_path, data_directory, cluster)
    identity = asyncio.run(request_model_change(path, model))
    typer.echo(f"The pool's model is {identity.name}. `layerpool status` shows when it is loaded.")


def register_commands(app: typer.Typer) -> None:
    app.command("coordinator")(run_coordinator)
    token_app = typer.Typer(no_args_is_help=True, help="Manage join tokens and revoke nodes.")
    token_app.command("create")(create_token)
    token_app.command("list")(list_tokens)
    token_app.command("revoke")(revoke_token)
    token_app.command("revoke-node")(revoke_node)
    app.add_typer(token_app, name="token")
    app.command("change-model")(change_model)
    app.command("backup")(back_up_pool)
    app.command("restore")(restore_pool)
    app.command("confirm")(confirm_store)
