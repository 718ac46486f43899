"""Selects the lines of a batch's input that have no answer in an earlier output file."""

from __future__ import annotations

import shutil
from pathlib import Path

import msgspec

from layerpool.errors import LayerpoolError
from layerpool.gateway.batches.lines import LineSplitter, parse_envelope

READ_BYTES = 2**20


class _Answer(msgspec.Struct):
    custom_id: str


def prepare_retry(input_path: Path, output_path: Path, directory: Path) -> tuple[Path | None, Path]:
    """Return a file of the unanswered lines, if there are any, and a copy of the output.

    Both are in `directory`. Blank lines replace the answered ones, so that each keeps its number.
    """
    retry_path, copy_path = directory / "retry.jsonl", directory / "output.jsonl"
    splitter, last_number = LineSplitter(), 0
    try:
        shutil.copyfile(output_path, copy_path)
        with copy_path.open("rb") as file:
            answered_ids = {msgspec.json.decode(line, type=_Answer).custom_id for line in file}
        with input_path.open("rb") as source, retry_path.open("wb") as destination:
            while True:
                for line in splitter.split_data(data := source.read(READ_BYTES)):
                    if parse_envelope(line).custom_id not in answered_ids:
                        destination.write(b"\n" * (line.number - max(last_number, 1)))
                        destination.write(line.text.encode())
                        last_number = line.number
                if not data:
                    return retry_path if last_number else None, copy_path
    except OSError as error:
        raise LayerpoolError(f"--retry needs the input and an earlier output: {error}") from error
    except msgspec.DecodeError as error:
        raise LayerpoolError(f"{output_path} is not the output of a batch: {error}") from error
