"""Reads and extends the user's files of results. No function drops an answer that a file has."""

from __future__ import annotations

import itertools
import math
import os
import shutil
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec

from layerpool.durability import sync_file
from layerpool.errors import LayerpoolError
from layerpool.gateway.batches.lines import Line, LineSplitter

READ_BYTES = 2**20


class _Label(msgspec.Struct):
    id: str
    custom_id: str


class Result(NamedTuple):
    result_id: str
    custom_id: str
    data: bytes  # in UTF-8, without a line ending


def read_lines(path: Path) -> Iterator[Line]:
    splitter = LineSplitter(max_line_bytes=math.inf)  # an answer can exceed the limit of a request
    with path.open("rb") as file:
        while data := file.read(READ_BYTES):
            yield from splitter.split_data(data)
    yield from splitter.split_data(b"")


def read_results(path: Path) -> Iterator[Result]:
    """Yield nothing if `path` does not exist."""
    for line in read_lines(path) if path.exists() else ():
        try:
            label = msgspec.json.decode(data := line.text.encode(), type=_Label)
        except (msgspec.DecodeError, UnicodeEncodeError, RecursionError) as error:
            problem = f"line {line.number} of {path} is no result of a batch in UTF-8: {error}"
            raise LayerpoolError(f"{problem}; correct that line, or pass --output") from None
        yield Result(label.id, label.custom_id, data)


def read_result_ids(path: Path) -> dict[str, str]:
    """Return the id of each result, by its `custom_id`."""
    return {result.custom_id: result.result_id for result in read_results(path)}


def replace_results(path: Path, results: Iterable[Result]) -> None:
    """Replace the content of `path` in one step. `results` may be read from it meanwhile."""
    path = path.resolve()
    temporary_path = path.with_name(f"{path.name}.{os.getpid()}.tmp")
    try:
        with temporary_path.open("wb") as file:
            if path.exists():
                shutil.copymode(path, temporary_path)
            file.writelines(result.data + b"\n" for result in results)
        sync_file(temporary_path)
        temporary_path.replace(path)
    finally:
        temporary_path.unlink(missing_ok=True)


def merge_answers(source_path: Path, path: Path, is_retry: bool) -> set[str]:
    """Add the answers that `path` lacks, and return the `custom_id`s that it then has.

    Without `is_retry`, raise `LayerpoolError` if `path` answers the same ids for another batch.
    """
    known_ids, source_ids = read_result_ids(path), read_result_ids(source_path)
    common_ids = known_ids.keys() & source_ids.keys()
    if common_ids and not is_retry and not known_ids.items() & source_ids.items():
        problem = f"{path} has another batch's answer for the custom_id {min(common_ids)!r}"
        raise LayerpoolError(f"{problem}; move that file, or pass --output")
    if len(common_ids) < len(source_ids) or not path.exists():
        added = (item for item in read_results(source_path) if item.custom_id not in known_ids)
        replace_results(path, itertools.chain(read_results(path), added))
    return known_ids.keys() | source_ids.keys()


def has_content(path: Path) -> bool:
    return path.exists() and next(read_lines(path), None) is not None


def rename_to_unused_name(path: Path) -> Path:
    """Rename `a.jsonl` to the first of `a.1.jsonl`, `a.2.jsonl` and so on that does not exist."""
    paths = (path.with_stem(f"{path.stem}.{index}") for index in itertools.count(1))
    return path.rename(next(other for other in paths if not os.path.lexists(other)))
