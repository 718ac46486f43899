"""Selects the lines of a batch's input that have no answer in an earlier output file."""

from __future__ import annotations

from pathlib import Path

from layerpool.cli.batch_results import read_lines, read_result_ids
from layerpool.errors import LayerpoolError
from layerpool.gateway.batches.lines import parse_envelope


def prepare_retry(input_path: Path, output_path: Path, directory: Path) -> Path | None:
    """Return a file in `directory` with the unanswered lines, if there are any.

    Blank lines replace the answered ones, so that each keeps its number.
    """
    retry_path, last_number = directory / "retry.jsonl", 0
    try:
        output_path.stat()
        answered_ids = read_result_ids(output_path)
        with retry_path.open("wb") as destination:
            for line in read_lines(input_path):
                if parse_envelope(line).custom_id not in answered_ids:
                    destination.write(b"\n" * (line.number - max(last_number, 1)))
                    destination.write(line.text.encode())
                    last_number = line.number
    except OSError as error:
        raise LayerpoolError(f"--retry needs the input and an earlier output: {error}") from error
    return retry_path if last_number else None
