"""Limits set on the desktop itself. They are stored in a file, so they survive restarts.

The name of an empty marker file repeats them. A name needs no data block, so it can be written to
a full disk, and outlasts a corrupt block. A pending marker is newer than the file.
"""

import logging
from contextlib import suppress
from pathlib import Path
from typing import Annotated, Literal

import msgspec

from layerpool.desktop.disk import DiskError, describe_disk_error
from layerpool.desktop.schedule import CpuFraction
from layerpool.desktop.state_files import read_state, write_state
from layerpool.durability import sync_directory
from layerpool.errors import LayerpoolError

FILE_NAME = "overrides.json"
MARKER_PREFIX = "overrides.v1."
PENDING_MARKER_PREFIX = MARKER_PREFIX + "pending."
SAVED_MARKER_PREFIX = MARKER_PREFIX + "saved."

logger = logging.getLogger(__name__)


class Overrides(msgspec.Struct, frozen=True):
    """Each value other than None replaces the configured cap."""

    memory_bytes: Annotated[int, msgspec.Meta(ge=0)] | None = None
    disk_bytes: Annotated[int, msgspec.Meta(ge=0)] | None = None
    cpu_fraction: CpuFraction | None = None
    is_paused: bool = False
    format_version: Literal[1] = 1
    # Last, because a marker's name lists the fields in order.
    network_bytes_per_s: Annotated[int, msgspec.Meta(gt=0)] | None = None


def read_overrides(data_directory: Path) -> Overrides:
    pending_overrides = _read_marker(data_directory, PENDING_MARKER_PREFIX)
    return pending_overrides or read_state(data_directory / FILE_NAME, Overrides)


def read_or_recover_overrides(data_directory: Path) -> Overrides:
    """Use the marker if the file is no JSON object. Another format version remains an error."""
    try:
        read_state(data_directory / FILE_NAME, dict)
    except LayerpoolError as error:
        overrides = (
            _read_marker(data_directory, PENDING_MARKER_PREFIX)
            or _read_marker(data_directory, SAVED_MARKER_PREFIX)
            or Overrides()
        )
        logger.warning("%s; using %s", error, overrides)
        return overrides
    return read_overrides(data_directory)


def update_overrides(data_directory: Path, **changes: float | None) -> None:
    """Change the named fields of `Overrides`. A running worker applies them within a second."""
    overrides = msgspec.structs.replace(read_or_recover_overrides(data_directory), **changes)
    _save_overrides(data_directory, overrides)


def _save_overrides(data_directory: Path, overrides: Overrides) -> None:
    _write_marker(data_directory, PENDING_MARKER_PREFIX, overrides)
    with suppress(LayerpoolError):  # the pending marker stays in force
        write_state(data_directory / FILE_NAME, overrides)
        _write_marker(data_directory, SAVED_MARKER_PREFIX, overrides)


def _read_marker(data_directory: Path, prefix: str) -> Overrides | None:
    with suppress(OSError, msgspec.DecodeError):
        for path in data_directory.glob(f"{prefix}*"):
            values = msgspec.json.decode(f"[{path.name.removeprefix(prefix)}]")
            fields = dict(zip(Overrides.__struct_fields__, values, strict=False))
            return msgspec.convert(fields, Overrides)
    return None


def _write_marker(data_directory: Path, prefix: str, overrides: Overrides) -> None:
    """Rename the previous marker, which is atomic and needs no free inode."""
    values = msgspec.json.encode(msgspec.structs.astuple(overrides)).decode().strip("[]")
    path = data_directory / (prefix + values)
    try:
        data_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        for previous_path in list(data_directory.glob(f"{MARKER_PREFIX}*")):
            with suppress(FileNotFoundError):  # a concurrent command has renamed it
                previous_path.replace(path)
        if not path.exists():
            path.touch(mode=0o600)
        sync_directory(data_directory)
    except OSError as error:
        error.filename = data_directory
        raise DiskError(f"cannot write to {describe_disk_error(error, data_directory)}") from error
