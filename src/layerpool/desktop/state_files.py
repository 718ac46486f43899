"""Small JSON files in a worker's data directory."""

import logging
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

import msgspec

from layerpool.errors import LayerpoolError
from layerpool.security.files import write_private_file

T = TypeVar("T")

_WRITER = ThreadPoolExecutor(1, "state-writer")

logger = logging.getLogger(__name__)


def read_state(path: Path, struct_type: type[T]) -> T:
    """Return the content of `path`, or the defaults of `struct_type` if it does not exist."""
    try:
        return msgspec.json.decode(path.read_bytes(), type=struct_type)
    except FileNotFoundError:
        return struct_type()
    except (OSError, msgspec.DecodeError, UnicodeDecodeError) as error:
        raise LayerpoolError(f"cannot read {path}: {error}") from error


def write_state(path: Path, state: object, *, create_directory: bool = True) -> None:
    """Replace `path` atomically and durably with a private file."""
    try:
        if create_directory:
            path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        # After `sudo layerpool pause`, an unprivileged worker must be able to read the file.
        write_private_file(path, msgspec.json.encode(state), inherit_owner=True)
    except OSError as error:
        raise LayerpoolError(f"cannot write {path}: {error.strerror}") from error


def write_state_in_background(path: Path, state: object) -> Future[None]:
    """Return at once, since a disk can hang. Writes keep their order, and failures are logged."""
    return _WRITER.submit(_write_changed_state, path, state)


def _write_changed_state(path: Path, state: object) -> None:
    with suppress(OSError):
        if path.read_bytes() == msgspec.json.encode(state):
            return
    try:
        # A data directory that is gone may be on an absent disk, whose mount point must stay empty.
        write_state(path, state, create_directory=False)
    except LayerpoolError as error:
        logger.warning("%s", error)
