"""Follows a batch: shows its progress, and writes its results to local files."""

from __future__ import annotations

import asyncio
import contextlib
import math
import tempfile
from collections.abc import Iterator
from datetime import timedelta
from pathlib import Path

import typer
from rich.console import Console
from rich.progress import BarColumn, Progress, TextColumn, TimeRemainingColumn

from layerpool.cli.batch_client import Batch, BatchClient, FileError, NoCoordinatorError
from layerpool.cli.batch_results import (
    get_lock_path,
    has_content,
    list_verified_ids,
    merge_answers,
    read_prompt_digests,
    read_result_ids,
    read_results,
    rename_to_unused_name,
    replace_results,
)
from layerpool.errors import LayerpoolError

POLL_INTERVAL_S = 1.0
LOG_INTERVAL_S = 60.0  # between progress lines if stderr is no terminal
ESTIMATE_PERIOD_S = 1800.0
# Each update downloads the partial files whole, because a restored backup can shorten them.
MIN_PARTIAL_INTERVAL_S = 30.0
MAX_PARTIAL_TIME_FRACTION = 0.02
ENDED_STATUSES = ("completed", "cancelled", "expired", "failed")
TEXT_SUFFIXES = (".jsonl", ".ndjson", ".json", ".txt", ".csv", ".tsv")
WAIT_REASONS = {
    "workers": "waiting for desktops",
    "daily_token_limit": "waiting for the key's daily limit",
    "store_full": "waiting for space in the store",
}


def get_file_stem(path: Path) -> str:
    """Remove only the extension of a text format, so that `a.00` and `a.01` stay distinct."""
    return path.stem if path.suffix.lower() in TEXT_SUFFIXES else path.name


class ResultFiles:
    """The output and error files are always whole. Until the end, only partial ones are written."""

    def __init__(self, output_path: Path, is_retry: bool = False) -> None:
        """Check the directory first, so that a typo does not surface in the morning."""
        with _convert_file_errors(output_path):
            if output_path.exists() and not output_path.is_file():
                kind = "a directory" if output_path.is_dir() else "not a regular file"
                raise LayerpoolError(f"--output {output_path} is {kind}; name a file")
            tempfile.TemporaryFile(dir=output_path.parent).close()
        error_name = f"{get_file_stem(output_path).removesuffix('.output')}.errors.jsonl"
        self.paths = {"output": output_path, "error": output_path.with_name(error_name)}
        self.partial_paths = {
            name: path.with_stem(f"{path.stem}.partial") for name, path in self.paths.items()
        }
        self._is_retry = is_retry
        self._prompt_digests: dict[str, str | None] = {}  # of the input, if it is known
        self._error_count = 0  # of the lines that the output does not answer

    def read_input(self, input_path: Path) -> None:
        paths = *self.paths.values(), *self.partial_paths.values()
        if input_path.resolve() in [path.resolve() for path in paths]:
            output_path = self.paths["output"]
            raise LayerpoolError(f"--output {output_path} would overwrite the input {input_path}")
        if input_path.exists() and not input_path.is_file():
            raise LayerpoolError(f"{input_path} is not a regular file; save the requests in one")
        try:  # it may change while its batch runs
            self._prompt_digests = read_prompt_digests(input_path)
        except OSError as error:
            raise FileError("read", input_path, error) from error
        if self._is_retry:
            with _convert_file_errors(self.paths["output"]):
                list_verified_ids(self.paths["output"], self._prompt_digests)

    def check_output_is_empty(self) -> None:
        with _convert_file_errors(path := self.paths["output"]):
            if has_content(path):
                raise LayerpoolError(
                    f"{path} is not empty, and the pool has no batch of this input. Pass --new "
                    "to rename that file and run every line, or --output to name another one. "
                    "If it has answers to this input, --retry adds the missing ones"
                )

    def rename_earlier_answers(self) -> None:
        """Call this for a new batch, whose answers must not be mixed with those of another."""
        paths = [] if self._is_retry else [self.paths["output"]]
        for path in *paths, self.partial_paths["output"]:
            with _convert_file_errors(path):
                if has_content(path):
                    typer.echo(f"Renamed {path} to {rename_to_unused_name(path)}.", err=True)

    async def write_results(self, client: BatchClient, batch: Batch) -> None:
        has_ended = batch["status"] in ENDED_STATUSES
        paths, prefix = (self.paths, "") if has_ended else (self.partial_paths, "partial_")
        file_ids = {name: batch[f"{prefix}{name}_file_id"] for name in paths}
        with (
            _convert_file_errors(paths["output"]),
            tempfile.TemporaryDirectory(dir=paths["output"].parent) as directory,
        ):
            for name, file_id in file_ids.items():
                await client.download_file(file_id, Path(directory, name))
            answered_ids: set[str] = set()
            if has_ended or file_ids["output"]:
                source_path = Path(directory, "output")
                answered_ids = merge_answers(
                    source_path, paths["output"], self._prompt_digests, self._is_retry
                )
            errors = read_results(Path(directory, "error"))
            open_errors = [error for error in errors if error.custom_id not in answered_ids]
            if open_errors or paths["error"].exists():
                replace_results(paths["error"], open_errors)
            self._error_count = len(open_errors)
        if has_ended:
            self._delete_partial_files(answered_ids)

    def _delete_partial_files(self, answered_ids: set[str]) -> None:
        """Keep them if they have an answer that the output lacks, as after a restored backup."""
        with contextlib.suppress(OSError, LayerpoolError):  # Windows refuses to delete an open file
            if read_result_ids(self.partial_paths["output"]).keys() <= answered_ids:
                lock_path = get_lock_path(self.partial_paths["output"])
                for path in *self.partial_paths.values(), lock_path:
                    path.unlink(missing_ok=True)

    def report_results(self, batch: Batch) -> None:
        """Print the result files. Raise `LayerpoolError` if the output lacks an answer."""
        total_count = batch["request_counts"]["total"]
        if batch["status"] not in ENDED_STATUSES:
            typer.echo(format_progress(batch))
            for name, path in self.partial_paths.items():
                if batch[f"partial_{name}_file_id"]:
                    typer.echo(f"Wrote {path}.")
            return
        verb, count = "Added" if self._is_retry else "Wrote", total_count - self._error_count
        typer.echo(f"{verb} {count} of {total_count} answers to {self.paths['output']}.")
        if self._error_count:
            causes = [error["message"] for error in (batch["errors"] or {"data": []})["data"]]
            status = ": ".join([batch["status"], *causes])
            raise LayerpoolError(
                f"{self._error_count} requests have no answer (batch {status}); "
                f"see {self.paths['error']}. `layerpool batch run FILE --retry` submits them again"
            )


@contextlib.contextmanager
def _convert_file_errors(path: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise FileError("write", path, error) from error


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
