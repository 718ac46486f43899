"""Reads and extends the user's files of results. No function drops an answer that a file has."""

from __future__ import annotations

import itertools
import math
import os
import shutil
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path
from typing import NamedTuple

import msgspec
from filelock import FileLock

from layerpool.durability import sync_file
from layerpool.errors import LayerpoolError
from layerpool.gateway.batches.lines import Line, LineSplitter, label_line, parse_envelope
from layerpool.gateway.batches.upload import check_file_size

READ_BYTES = 2**20


class _Label(msgspec.Struct):
    id: str
    custom_id: str  # empty in the error of a line that the store has damaged
    prompt_digest: str | None = None


class Result(NamedTuple):
    result_id: str
    custom_id: str
    prompt_digest: str | None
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
        yield Result(label.id, label.custom_id or label.id, label.prompt_digest, data)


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


def read_prompt_digests(input_path: Path) -> dict[str, str | None]:
    """Return the digest of each line's prompt, by its `custom_id`."""
    check_file_size(input_path.stat().st_size)
    lines = (label_line(line, parse_envelope(line)) for line in read_lines(input_path))
    return {line.custom_id: line.prompt_digest for line in lines}


def list_verified_ids(path: Path, prompt_digests: Mapping[str, str | None]) -> set[str]:
    """Return the `custom_id`s whose answers in `path` are known to be of the input's prompts.

    Raises `LayerpoolError` if one is known to be of another prompt.
    """
    custom_ids = set()
    for result in read_results(path):
        if result.prompt_digest and (digest := prompt_digests.get(result.custom_id)):
            if result.prompt_digest != digest:
                problem = f"{path} answers another prompt for the custom_id {result.custom_id!r}"
                raise LayerpoolError(f"{problem}; remove that answer, or pass --output or --new")
            custom_ids.add(result.custom_id)
    return custom_ids


def merge_answers(
    source_path: Path, path: Path, prompt_digests: Mapping[str, str | None], is_retry: bool
) -> set[str]:
    """Add a batch's answers that `path` lacks. Return the ids of its lines that then have one.

    The earlier answers count for that batch in a retry, or if one of them is from it.
    Otherwise this raises `LayerpoolError` if both answer the same `custom_id`.
    """
    with FileLock(get_lock_path(path)):
        verified_ids = list_verified_ids(path, prompt_digests)
        known_ids, source_ids = read_result_ids(path), read_result_ids(source_path)
        common_ids = known_ids.keys() & source_ids.keys()
        is_related = is_retry or known_ids.items() & source_ids.items()
        if common_ids and not is_related:
            problem = f"{path} has another batch's answer for the custom_id {min(common_ids)!r}"
            raise LayerpoolError(f"{problem}; move that file, or pass --output")
        if len(common_ids) < len(source_ids) or not path.exists():
            added = (item for item in read_results(source_path) if item.custom_id not in known_ids)
            replace_results(path, itertools.chain(read_results(path), added))
    return source_ids.keys() | (known_ids.keys() if is_related else verified_ids)


def get_lock_path(path: Path) -> Path:
    return (path := path.resolve()).with_name(f".{path.name}.lock")


def has_content(path: Path) -> bool:
    return path.exists() and next(read_lines(path), None) is not None


def rename_to_unused_name(path: Path) -> Path:
    """Rename `a.jsonl` to the first of `a.1.jsonl`, `a.2.jsonl` and so on that does not exist."""
    paths = (path.with_stem(f"{path.stem}.{index}") for index in itertools.count(1))
    return path.rename(next(other for other in paths if not os.path.lexists(other)))
