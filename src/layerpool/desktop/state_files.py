"""Small JSON files in a worker's data directory."""

from pathlib import Path
from typing import TypeVar

import msgspec

from layerpool.errors import LayerpoolError
from layerpool.security.files import write_private_file

T = TypeVar("T")


def read_state(path: Path, struct_type: type[T]) -> T:
    """Return the content of `path`, or the defaults of `struct_type` if it does not exist."""
    try:
        return msgspec.json.decode(path.read_bytes(), type=struct_type)
    except FileNotFoundError:
        return struct_type()
    except (OSError, msgspec.DecodeError) as error:
        raise LayerpoolError(f"cannot read {path}: {error}") from error


def write_state(path: Path, state: object) -> None:
    """Replace `path` atomically and durably with a private file."""
    try:
        # After `sudo layerpool pause`, an unprivileged worker must be able to read the file.
        write_private_file(path, msgspec.json.encode(state), inherit_owner=True)
    except OSError as error:
        raise LayerpoolError(f"cannot write {path}: {error.strerror}") from error
