"""Small JSON files in a worker's data directory."""

import os
import sys
import tempfile
from pathlib import Path
from typing import TypeVar

import msgspec

from layerpool.errors import LayerpoolError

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
        path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        with tempfile.NamedTemporaryFile(dir=path.parent, suffix=".tmp", delete=False) as file:
            file.write(msgspec.json.encode(state))
            file.flush()
            os.fsync(file.fileno())
        if sys.platform != "win32" and os.geteuid() == 0:
            # After `sudo layerpool pause`, an unprivileged worker must be able to read the file.
            directory_status = path.parent.stat()
            os.chown(file.name, directory_status.st_uid, directory_status.st_gid)
        os.replace(file.name, path)
    except OSError as error:
        raise LayerpoolError(f"cannot write {path}: {error.strerror}") from error
