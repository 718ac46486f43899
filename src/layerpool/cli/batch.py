"""The `batch` commands."""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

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
    from layerpool.cli.batch_output import ResultFiles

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
WaitOption = Annotated[
    bool,
    typer.Option(
        "--wait/--no-wait",
        help="--no-wait exits at once. Finished results are in NAME.output.partial.jsonl.",
    ),
]


def run_batch(
    file: Annotated[Path, typer.Argument(help="JSON Lines in the format of OpenAI's Batch API.")],
    output: OutputOption = None,
    window: Annotated[
        str, typer.Option(help="After this time, the remaining requests expire.")
    ] = "30d",
    is_new: Annotated[
        bool, typer.Option("--new", help="Run every line again. An earlier output is renamed.")
    ] = False,
    is_retry: Annotated[
        bool,
        typer.Option("--retry", help="Submit only the lines that the output lacks, and add to it."),
    ] = False,
    should_wait: WaitOption = True,
    urls: UrlOption = None,
    key: ApiKeyOption = None,
    cluster: ClusterOption = None,
) -> None:
    """Run the requests of FILE, and write their results. After an interruption, run it again."""
    from layerpool.cli.batch_output import ResultFiles, get_file_stem

    pool = find_pool(urls, key, cluster, is_admin=False)
    files = ResultFiles(output or file.with_name(f"{get_file_stem(file)}.output.jsonl"), is_retry)
    files.read_input(file)

    def check_output() -> None:
        if not (is_new or is_retry):
            files.check_output_is_empty()

    async def submit_file(path: Path, client: "BatchClient") -> "Batch":
        batch, was_submitted = await client.submit_file(
            path, window, is_new, is_retry, check_output
        )
        text = f"Submitted {batch['id']}. It continues if you stop this command."
        if not was_submitted:
            text = f"Attached to {batch['id']}, which has this file. --new runs it again."
        typer.echo(text, err=True)
        if was_submitted:
            files.rename_earlier_answers()
        return batch

    if not is_retry:
        _write_results(pool, partial(submit_file, file), files, should_wait)
        return

    import tempfile

    from layerpool.cli.batch_retry import prepare_retry

    with tempfile.TemporaryDirectory() as directory:
        output_path = files.paths["output"]
        path = prepare_retry(file, output_path, Path(directory))
        if path is None:
            typer.echo(f"{output_path} has an answer for each line.")
        else:
            _write_results(pool, partial(submit_file, path), files, should_wait)


def attach_batch(
    batch_id: BatchIdArgument,
    output: OutputOption = None,
    should_wait: WaitOption = True,
    urls: UrlOption = None,
    key: ApiKeyOption = None,
    cluster: ClusterOption = None,
) -> None:
    """Wait for a batch, and write its results."""
    from layerpool.cli.batch_output import ResultFiles

    pool = find_pool(urls, key, cluster, is_admin=False)
    files = ResultFiles(output or Path(f"{batch_id}.output.jsonl"))
    _write_results(pool, lambda client: client.retrieve_batch(batch_id), files, should_wait)


def list_batches(
    as_json: JsonOption = False,
    urls: UrlOption = None,
    key: ApiKeyOption = None,
    cluster: ClusterOption = None,
) -> None:
    """List the key's batches, newest first."""
    import json

    from layerpool.cli.batch_client import open_batch_client
    from layerpool.cli.batch_output import format_progress

    async def read_batches() -> list["Batch"]:
        async with open_batch_client(find_pool(urls, key, cluster, is_admin=False)) as client:
            return await client.list_batches()

    batches = asyncio.run(read_batches())
    if as_json:
        typer.echo(json.dumps(batches, indent=2))
    else:
        lines = [f"{batch['id']}  {format_progress(batch)}" for batch in batches]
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


def delete_batch_files(
    batch_id: BatchIdArgument,
    urls: UrlOption = None,
    key: ApiKeyOption = None,
    cluster: ClusterOption = None,
) -> None:
    """Delete the input and the results of an ended batch from the pool."""
    from layerpool.cli.batch_client import open_batch_client
    from layerpool.cli.batch_output import ENDED_STATUSES

    async def delete_files() -> None:
        async with open_batch_client(find_pool(urls, key, cluster, is_admin=False)) as client:
            batch = await client.retrieve_batch(batch_id)
            if batch["status"] not in ENDED_STATUSES:
                raise LayerpoolError(f"{batch_id} has not ended; cancel it first")
            for name in "input_file_id", "error_file_id", "output_file_id":
                if batch[name]:
                    await client.delete_file(batch[name])

    asyncio.run(delete_files())
    typer.echo(f"Deleted the files of {batch_id}.")


def _write_results(
    pool: PoolAccess,
    find_batch: Callable[["BatchClient"], Awaitable["Batch"]],
    files: "ResultFiles",
    should_wait: bool,
) -> None:
    from layerpool.cli.batch_client import open_batch_client
    from layerpool.cli.batch_output import follow_batch

    async def download_results() -> "Batch":
        async with open_batch_client(pool) as client:
            batch = await find_batch(client)
            if should_wait:
                return await follow_batch(client, batch, files)
            await files.write_results(client, batch)
            return batch

    files.report_results(asyncio.run(download_results()))


def register_commands(app: typer.Typer) -> None:
    batch_app = typer.Typer(no_args_is_help=True, help="Run a file of requests unattended.")
    batch_app.command("run")(run_batch)
    batch_app.command("attach")(attach_batch)
    batch_app.command("list")(list_batches)
    batch_app.command("cancel")(cancel_batch)
    batch_app.command("delete")(delete_batch_files)
    app.add_typer(batch_app, name="batch")
