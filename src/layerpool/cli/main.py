"""The `layerpool` command."""

import sys
from pathlib import Path
from typing import Annotated

import typer

from layerpool import __version__
from layerpool.cli import (
    admin,
    batch,
    chat,
    coordinator,
    model,
    service,
    simulation,
    testbed,
    worker,
)
from layerpool.cli.process_title import hide_secret_arguments
from layerpool.desktop.logs import LogLevel, configure_logging
from layerpool.errors import LayerpoolError


def _print_version(is_requested: bool) -> None:
    if is_requested:
        typer.echo(f"layerpool {__version__}")
        raise typer.Exit


def _apply_global_options(
    log_level: Annotated[
        LogLevel, typer.Option(envvar="LAYERPOOL_LOG_LEVEL", case_sensitive=False)
    ] = LogLevel.INFO,
    log_file: Annotated[
        Path | None,
        typer.Option(
            envvar="LAYERPOOL_LOG_FILE", help="Write rotated JSON logs here instead of to stderr."
        ),
    ] = None,
    version: Annotated[
        bool,
        typer.Option(
            "--version", callback=_print_version, is_eager=True, help="Print the version."
        ),
    ] = False,
) -> None:
    """One language model on a pool of uneven desktops."""
    configure_logging(log_level, log_file)


def create_app() -> typer.Typer:
    # Pretty tracebacks can print local variables, which hold prompts and keys.
    app = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)
    app.callback()(_apply_global_options)
    for module in (coordinator, worker, service, admin, chat, batch, model, testbed, simulation):
        module.register_commands(app)
    return app


def _find_expected_error(error: BaseException) -> LayerpoolError | None:
    """Return the first error of a task group whose errors are all expected ones."""
    if isinstance(error, BaseExceptionGroup):
        nested_errors = [_find_expected_error(nested) for nested in error.exceptions]
        return nested_errors[0] if None not in nested_errors else None
    return error if isinstance(error, LayerpoolError) else None


def main() -> None:
    hide_secret_arguments()
    try:
        create_app()(prog_name="layerpool")
    except (LayerpoolError, ExceptionGroup) as error:
        expected_error = _find_expected_error(error)
        if expected_error is None:
            raise
        typer.echo(f"error: {expected_error}", err=True)
        sys.exit(1)
