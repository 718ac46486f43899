"""The `batch` commands."""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from layerpool.cli.access import (
    ApiKeyOption,
    ClusterOption,
    JsonOption,
    PoolAccess,
    UrlOption,
    find_pool,
)
from layerpool.errors import LayerpoolError

if TYPE_CHECKING:
    from layerpool.cli.batch_client import Batch, BatchClient

POLL_INTERVAL_S = 1.0
LOG_INTERVAL_S = 60.0  # between progress lines if stderr is no terminal
ESTIMATE_PERIOD_S = 1800.0
ENDED_STATUSES = ("completed", "cancelled", "expired", "failed")
WAIT_REASONS = {
    "workers": "waiting for desktops",
    "daily_token_limit": "waiting for the key's daily limit",
    "store_full": "waiting for space in the store",
}

BatchIdArgument = Annotated[str, typer.Argument(metavar="BATCH_ID")]
OutputOption = Annotated[
    Path | None,
    typer.Option(
        "--output",
        "-o",
        help="The file for the answers. Errors go to NAME.errors.jsonl beside it.",
        show_default="NAME.output.jsonl",
    ),
]


def run_batch(
    file: Annotated[Path, typer.Argument(help="JSON Lines in the format of OpenAI's Batch API.")],
    output: OutputOption = None,
    window: Annotated[
        str, typer.Option(help="After this time, the remaining requests expire.")
    ] = "30d",
    is_new: Annotated[
        bool, typer.Option("--new", help="Submit the file even if the pool has a batch of it.")
    ] = False,
    urls: UrlOption = None,
    key: ApiKeyOption = None,
    cluster: ClusterOption = None,
) -> None:
    """Run the requests of FILE, and write their results. After an interruption, run it again."""
    pool = find_pool(urls, key, cluster, is_admin=False)
    output_path = output or file.with_name(f"{file.stem}.output.jsonl")
    if file.resolve() in (output_path.resolve(), _get_error_path(output_path).resolve()):
        raise LayerpoolError(f"--output {output_path} would overwrite the input {file}")

    async def run_file() -> "Batch":
        async with _open_client(pool, output_path) as client:
            batch, was_submitted = await client.submit_file(file, window, is_new)
            text = f"Submitted {batch['id']}. It continues if you stop this command."
            if not was_submitted:
                text = f"Attached to {batch['id']}, which has this file. --new runs it again."
            typer.echo(text, err=True)
            return await _follow_batch(client, batch, output_path)

    _report_end(asyncio.run(run_file()), output_path)


def attach_batch(
    batch_id: BatchIdArgument,
    output: OutputOption = None,
    urls: UrlOption = None,
    key: ApiKeyOption = None,
    cluster: ClusterOption = None,
) -> None:
    """Wait for a batch, and write its results."""
    pool = find_pool(urls, key, cluster, is_admin=False)
    output_path = output or Path(f"{batch_id}.output.jsonl")

    async def follow_id() -> "Batch":
        async with _open_client(pool, output_path) as client:
            return await _follow_batch(client, await client.retrieve_batch(batch_id), output_path)

    _report_end(asyncio.run(follow_id()), output_path)


def list_batches(
    as_json: JsonOption = False,
    urls: UrlOption = None,
    key: ApiKeyOption = None,
    cluster: ClusterOption = None,
) -> None:
    """List the key's batches, newest first."""
    import json

    from layerpool.cli.batch_client import open_batch_client

    async def read_batches() -> list["Batch"]:
        async with open_batch_client(find_pool(urls, key, cluster, is_admin=False)) as client:
            return await client.list_batches()

    batches = asyncio.run(read_batches())
    if as_json:
        typer.echo(json.dumps(batches, indent=2))
    else:
        lines = [f"{batch['id']}  {_format_progress(batch)}" for batch in batches]
        typer.echo("\n".join(lines) or "This key has no batch.")


def cancel_batch(
    batch_id: BatchIdArgument,
    urls: UrlOption = None,
    key: ApiKeyOption = None,
    cluster: ClusterOption = None,
) -> None:
    """Cancel a batch. Its finished results are kept."""
    pool = find_pool(urls, key, cluster, is_admin=False)
    pool.send_request("POST", f"/v1/batches/{batch_id}/cancel")
    typer.echo(f"Cancelled. `layerpool batch attach {batch_id}` writes the finished results.")


@contextlib.asynccontextmanager
async def _open_client(pool: PoolAccess, output_path: Path) -> AsyncIterator["BatchClient"]:
    """Check the output's directory first, so that a typo does not surface in the morning."""
    import tempfile

    from layerpool.cli.batch_client import open_batch_client

    try:
        if output_path.is_dir():
            raise LayerpoolError(f"--output {output_path} is a directory; name a file")
        tempfile.TemporaryFile(dir=output_path.parent).close()
    except OSError as error:
        raise LayerpoolError(f"cannot write {output_path}: {error.strerror}") from error
    async with open_batch_client(pool) as client:
        yield client


def _get_error_path(output_path: Path) -> Path:
    return output_path.with_name(f"{output_path.stem.removesuffix('.output')}.errors.jsonl")


def _format_progress(batch: dict[str, Any]) -> str:
    counts = batch["request_counts"]
    status = WAIT_REASONS.get(batch["wait_reason"], batch["status"].replace("_", " "))
    return f"{status}: {counts['completed']} of {counts['total']} done, {counts['failed']} failed"


async def _follow_batch(client: "BatchClient", batch: "Batch", output_path: Path) -> "Batch":
    """Wait through any outage of the pool, and return the batch once its files are written."""
    import math
    from datetime import timedelta

    from rich.console import Console
    from rich.progress import BarColumn, Progress, TextColumn, TimeRemainingColumn

    from layerpool.cli.batch_client import NoCoordinatorError

    console, loop, logged_s = Console(stderr=True), asyncio.get_running_loop(), -math.inf
    columns = BarColumn(), TextColumn("{task.description}", markup=False), TimeRemainingColumn()
    is_disabled = not console.is_terminal
    with Progress(
        *columns, console=console, speed_estimate_period=ESTIMATE_PERIOD_S, disable=is_disabled
    ) as progress:
        counts = batch["request_counts"]
        done_count = counts["completed"] + counts["failed"]
        task_id = progress.add_task("", total=counts["total"], completed=done_count)
        while True:
            try:
                batch = await client.retrieve_batch(batch["id"])
                counts, text = batch["request_counts"], _format_progress(batch)
                progress.update(task_id, completed=counts["completed"] + counts["failed"])
                if batch["status"] in ENDED_STATUSES:
                    progress.update(task_id, description=text)
                    await client.download_file(batch["output_file_id"], output_path)
                    error_path = _get_error_path(output_path)
                    if batch["error_file_id"] or error_path.exists():  # of an earlier batch
                        await client.download_file(batch["error_file_id"], error_path)
                    return batch
            except NoCoordinatorError as error:
                text = f"retrying: {error}"
            progress.update(task_id, description=text)
            if is_disabled and loop.time() - logged_s >= LOG_INTERVAL_S:
                logged_s, remaining_s = loop.time(), progress.tasks[0].time_remaining
                estimate = f"; about {timedelta(seconds=remaining_s)} left" if remaining_s else ""
                typer.echo(text + estimate, err=True)
            await asyncio.sleep(POLL_INTERVAL_S)


def _report_end(batch: "Batch", output_path: Path) -> None:
    counts = batch["request_counts"]
    typer.echo(f"Wrote {counts['completed']} of {counts['total']} answers to {output_path}.")
    if counts["failed"]:
        causes = [error["message"] for error in (batch["errors"] or {"data": []})["data"]]
        status = ": ".join([batch["status"], *causes])
        raise LayerpoolError(
            f"{counts['failed']} requests have no answer (batch {status}); "
            f"see {_get_error_path(output_path)}"
        )


def register_commands(app: typer.Typer) -> None:
    batch_app = typer.Typer(no_args_is_help=True, help="Run a file of requests unattended.")
    batch_app.command("run")(run_batch)
    batch_app.command("attach")(attach_batch)
    batch_app.command("list")(list_batches)
    batch_app.command("cancel")(cancel_batch)
    app.add_typer(batch_app, name="batch")
