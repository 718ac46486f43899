"""The `service` command."""

import getpass
import os
import shutil
import sys
from dataclasses import replace
from enum import StrEnum
from pathlib import Path
from typing import Annotated, Any, cast

import typer
from typer.core import TyperGroup

from layerpool.cli.worker import load_config_from_parameters
from layerpool.coordinator.config import CoordinatorConfig, load_coordinator_config
from layerpool.desktop.logs import LogLevel
from layerpool.desktop.service_definitions import (
    Service,
    format_launchd_job,
    format_systemd_unit,
    format_windows_task,
)
from layerpool.desktop.service_environment import select_environment
from layerpool.errors import LayerpoolError
from layerpool.security.interface import Role


class ServiceManager(StrEnum):
    SYSTEMD = "systemd"
    LAUNCHD = "launchd"
    WINDOWS = "windows"


_FORMATTERS = {
    ServiceManager.SYSTEMD: format_systemd_unit,
    ServiceManager.LAUNCHD: format_launchd_job,
    ServiceManager.WINDOWS: format_windows_task,
}
_PLATFORM_MANAGERS = {"darwin": ServiceManager.LAUNCHD, "win32": ServiceManager.WINDOWS}
_DEFAULT_MANAGER = _PLATFORM_MANAGERS.get(sys.platform, ServiceManager.SYSTEMD)


def print_service_definition(
    context: typer.Context,
    role: Role,
    account: Annotated[
        str | None, typer.Option(help="Account that runs the service.", show_default="this one")
    ] = None,
    is_user_service: Annotated[
        bool, typer.Option("--user", help="Run in this account's login session.")
    ] = False,
    manager: Annotated[
        ServiceManager, typer.Option(help="The service manager that reads the definition.")
    ] = _DEFAULT_MANAGER,
) -> None:
    """Print a service that runs `layerpool ROLE` with these options and this environment."""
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
        if parameter.name == "model" and value and Path(value[0]).exists():
            value = Path(value[0])  # otherwise it is the name of a checkpoint
        if isinstance(value, Path) and not value.is_absolute():
            raise LayerpoolError(
                f"{parameter.opts[0]} {value}: a service needs an absolute path, "
                f"such as {value.absolute()}"
            )
    is_own_account = not account
    environment = _get_service_environment(role, root_context.params, is_own_account)
    account = account or getpass.getuser()
    service = Service(
        role, sys.executable, [role, *context.args], environment, account, is_user_service
    )
    if role == "worker":
        config = load_config_from_parameters(parameters)
        service = replace(
            service,
            niceness=config.nice,
            shutdown_timeout_s=config.shutdown_timeout_s,
            keep_awake=config.keep_awake,
        )
        data_directory = config.data_directory
    else:
        options = {"data_directory": parameters["data_directory"]}
        data_directory = load_coordinator_config(parameters["config_path"], options).data_directory
        # Another account has another default directory.
        if account == getpass.getuser() or data_directory != CoordinatorConfig().data_directory:
            service = _require_data_directory(service, data_directory)
    if manager != ServiceManager.SYSTEMD:  # only systemd keeps standard error
        environment.setdefault("LAYERPOOL_LOG_FILE", str(Path(data_directory, "layerpool.log")))
    typer.echo(_FORMATTERS[manager](service), nl=False)


def _require_data_directory(service: Service, data_directory: str) -> Service:
    """Keep a coordinator from creating a new pool while its disk is not mounted."""
    from layerpool.coordinator.state import STATE_FILE_NAME

    if os.path.exists(Path(data_directory, STATE_FILE_NAME)):  # False without access
        service = replace(service, arguments=[*service.arguments, "--require-pool"])
    return replace(service, required_mount_path=os.path.abspath(data_directory))


def _get_service_environment(
    role: Role, global_options: dict[str, Any], is_own_account: bool
) -> dict[str, str]:
    variables = dict(os.environ)
    if global_options["log_file"] is not None:
        variables["LAYERPOOL_LOG_FILE"] = str(global_options["log_file"])
    if (log_level := LogLevel(global_options["log_level"])) != LogLevel.INFO:
        variables["LAYERPOOL_LOG_LEVEL"] = log_level.value
    environment, secret_names = select_environment(variables)
    # A service has another PATH.
    if role == "coordinator" and (path := shutil.which(variables.get("LAYERPOOL_ETCD", "etcd"))):
        environment["LAYERPOOL_ETCD"] = str(Path(path).absolute())
    if is_own_account and "HOME" in variables:  # the default data directory depends on it
        environment["HOME"] = variables["HOME"]
    if secret_names:
        typer.echo(
            f"warning: every account can read a service definition, so it omits "
            f"{', '.join(secret_names)}; run `layerpool {role}` once in this terminal to enroll "
            "or to download the model",
            err=True,
        )
    return environment


def register_commands(app: typer.Typer) -> None:
    app.command(
        "service", context_settings={"allow_extra_args": True, "ignore_unknown_options": True}
    )(print_service_definition)
