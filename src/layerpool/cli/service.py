"""The `service` command."""

import getpass
import sys
from pathlib import Path
from typing import Annotated, cast

import typer
from typer.core import TyperGroup

from layerpool.cli.worker import load_config_from_parameters
from layerpool.desktop.systemd import format_coordinator_unit, format_worker_unit
from layerpool.errors import LayerpoolError
from layerpool.security.interface import Role


def print_service_unit(
    context: typer.Context,
    role: Role,
    account: Annotated[
        str | None, typer.Option(help="Account that runs the service.", show_default="this one")
    ] = None,
    is_user_unit: Annotated[
        bool, typer.Option("--user", help="Print a unit for `systemctl --user`.")
    ] = False,
) -> None:
    """Print a systemd unit that runs `layerpool ROLE` with the options that follow ROLE."""
    root_context = context.find_root()
    role_command = cast(TyperGroup, root_context.command).commands[role]
    parameters = role_command.make_context(role, list(context.args), root_context).params
    if any(argument.partition("=")[0] == "--join" for argument in context.args):
        raise LayerpoolError(
            "every account can read a unit, so it must not hold --join; "
            f"run `layerpool {role} --join TOKEN` once, then create the unit without it"
        )
    for parameter in role_command.params:
        value = parameters.get(parameter.name or "")
        if parameter.name == "model" and value is not None and Path(value).exists():
            value = Path(value)  # otherwise it is the name of a checkpoint
        if isinstance(value, Path) and not value.is_absolute():
            raise LayerpoolError(
                f"{parameter.opts[0]} {value}: a service needs an absolute path, "
                f"such as {value.absolute()}"
            )
    command = [sys.executable, "-P", "-m", "layerpool", role, *context.args]
    account = None if is_user_unit else account or getpass.getuser()
    if role == "worker":
        unit = format_worker_unit(command, account, load_config_from_parameters(parameters))
    else:
        unit = format_coordinator_unit(command, account)
    typer.echo(unit, nl=False)


def register_commands(app: typer.Typer) -> None:
    app.command(
        "service", context_settings={"allow_extra_args": True, "ignore_unknown_options": True}
    )(print_service_unit)
