"""Follows a batch: shows its progress, and writes its results to local files."""

from __future__ import annotations

import asyncio
import contextlib
import math
import tempfile
from datetime import timedelta
from pathlib import Path

import typer
from rich.console import Console
from rich.progress import BarColumn, Progress, TextColumn, TimeRemainingColumn

from layerpool.cli.batch_client import Batch, BatchClient, FileError, NoCoordinatorError
from layerpool.errors import LayerpoolError

POLL_INTERVAL_S = 1.0
LOG_INTERVAL_S = 60.0  # between progress lines if stderr is no terminal
ESTIMATE_PERIOD_S = 1800.0
# Each update downloads the partial files whole, because a restored backup can shorten them.
MIN_PARTIAL_INTERVAL_S = 30.0
MAX_PARTIAL_TIME_FRACTION = 0.02
ENDED_STATUSES = ("completed", "cancelled", "expired", "failed")
WAIT_REASONS = {
    "workers": "waiting for desktops",
    "daily_token_limit": "waiting for the key's daily limit",
    "store_full": "waiting for space in the store",
}


class ResultFiles:
    """The output and error files are always whole. Until the end, only partial ones are written."""

    def __init__(self, output_path: Path) -> None:
        """Check the directory first, so that a typo does not surface in the morning."""
        try:
            if output_path.is_dir():
                raise LayerpoolError(f"--output {output_path} is a directory; name a file")
            tempfile.TemporaryFile(dir=output_path.parent).close()
        except OSError as error:
            raise FileError("write", output_path, error) from error
        error_name = f"{output_path.stem.removesuffix('.output')}.errors.jsonl"
        self.paths = {"output": output_path, "error": output_path.with_name(error_name)}
        self.partial_paths = {
            name: path.with_stem(f"{path.stem}.partial") for name, path in self.paths.items()
        }
        self.earlier_output_path: Path | None = None  # whose answers the output file keeps

    def check_input(self, input_path: Path) -> None:
        paths = *self.paths.values(), *self.partial_paths.values()
        if input_path.resolve() in [path.resolve() for path in paths]:
            output_path = self.paths["output"]
            raise LayerpoolError(f"--output {output_path} would overwrite the input {input_path}")

    async def write_results(self, client: BatchClient, batch: Batch) -> None:
        has_ended = batch["status"] in ENDED_STATUSES
        for name, path in (self.paths if has_ended else self.partial_paths).items():
            file_id = batch[f"{name}_file_id" if has_ended else f"partial_{name}_file_id"]
            if has_ended and name == "output":
                await client.download_file(file_id, path, self.earlier_output_path)
            elif file_id or path.exists():
                await client.download_file(file_id, path)
        for path in self.partial_paths.values() if has_ended else ():
            with contextlib.suppress(OSError):  # on Windows, while a program has it open
                path.unlink()

    def report_results(self, batch: Batch) -> None:
        """Print the result files. Raise `LayerpoolError` if an ended batch lacks an answer."""
        counts = batch["request_counts"]
        if batch["status"] not in ENDED_STATUSES:
            typer.echo(format_progress(batch))
            for name, path in self.partial_paths.items():
                if batch[f"partial_{name}_file_id"]:
                    typer.echo(f"Wrote {path}.")
            return
        output_path, verb = self.paths["output"], "Added" if self.earlier_output_path else "Wrote"
        typer.echo(f"{verb} {counts['completed']} of {counts['total']} answers to {output_path}.")
        if counts["failed"]:
            causes = [error["message"] for error in (batch["errors"] or {"data": []})["data"]]
            status = ": ".join([batch["status"], *causes])
            raise LayerpoolError(
                f"{counts['failed']} requests have no answer (batch {status}); "
                f"see {self.paths['error']}. `layerpool batch run FILE --retry` submits them again"
            )


class _PartialWriter:
    """Its errors are only warnings, because the final files do not depend on it."""

    def __init__(self, client: BatchClient, files: ResultFiles) -> None:
        self._client = client
        self._files = files
        self._result_count: int | None = None
        self._due_s = -math.inf

    async def update_files(self, batch: Batch) -> None:
        loop, result_count = asyncio.get_running_loop(), _count_results(batch)
        if result_count == self._result_count or (start_s := loop.time()) < self._due_s:
            return
        try:
            await self._files.write_results(self._client, batch)
            self._result_count = result_count
        except LayerpoolError as error:
            typer.echo(f"warning: the partial results are not up to date: {error}", err=True)
        if self._result_count != 0:  # the first results are written at once
            interval_s = (loop.time() - start_s) / MAX_PARTIAL_TIME_FRACTION
            self._due_s = start_s + max(interval_s, MIN_PARTIAL_INTERVAL_S)


def format_progress(batch: Batch) -> str:
    counts = batch["request_counts"]
    status = WAIT_REASONS.get(batch["wait_reason"], batch["status"].replace("_", " "))
    return f"{status}: {counts['completed']} of {counts['total']} done, {counts['failed']} failed"


def _count_results(batch: Batch) -> int:
    return int(batch["request_counts"]["completed"] + batch["request_counts"]["failed"])


async def follow_batch(client: BatchClient, batch: Batch, files: ResultFiles) -> Batch:
    """Wait through any outage of the pool, and return the batch once its files are written."""
    console, loop, logged_s = Console(stderr=True), asyncio.get_running_loop(), -math.inf
    columns = BarColumn(), TextColumn("{task.description}", markup=False), TimeRemainingColumn()
    is_disabled, partial_writer = not console.is_terminal, _PartialWriter(client, files)
    with Progress(
        *columns, console=console, speed_estimate_period=ESTIMATE_PERIOD_S, disable=is_disabled
    ) as progress:
        line_count = batch["request_counts"]["total"]
        task_id = progress.add_task("", total=line_count, completed=_count_results(batch))
        while True:
            try:
                batch = await client.retrieve_batch(batch["id"])
                text = format_progress(batch)
                progress.update(task_id, completed=_count_results(batch), description=text)
                if batch["status"] in ENDED_STATUSES:
                    await files.write_results(client, batch)
                    return batch
                await partial_writer.update_files(batch)
            except NoCoordinatorError as error:
                progress.update(task_id, description=(text := f"retrying: {error}"))
            if is_disabled and loop.time() - logged_s >= LOG_INTERVAL_S:
                logged_s, remaining_s = loop.time(), progress.tasks[0].time_remaining
                estimate = f"; about {timedelta(seconds=remaining_s)} left" if remaining_s else ""
                typer.echo(text + estimate, err=True)
            await asyncio.sleep(POLL_INTERVAL_S)
